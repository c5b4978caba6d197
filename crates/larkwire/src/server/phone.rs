//! What a worker keeps for each HTTP/3 connection.

use std::sync::Arc;
use std::time::Instant;

use larkwire_proto::{Field, StreamId};

use super::admission::{Share, Standing};
use super::exchange::Exchange;
use super::heads::Mapped;
use super::memory::Account;
use super::{Peer, Protocol};
use crate::driver::{Head, Receiver, Sender, Session, State};

/// What a running request holds beside its head: its future, the service's, and a socket's registration.
const REQUEST_BYTES: usize = 4096;
/// A service may read a body of this size whole.
const UPLOAD_BYTES: usize = 4096;

pub(super) struct Phone {
    pub(super) session: Arc<Session>,
    pub(super) handshaking: bool,
    pub(super) standing: Standing,
    mapped: Mapped,
}

impl Phone {
    pub(super) fn new(session: Arc<Session>, account: Arc<Account>, mapped: Mapped, now: Instant) -> Self {
        session.lock().h3.decode_on_demand();
        Self { session, handshaking: true, mapped, standing: Standing::new(account, now) }
    }

    /// Starts a request, or rejects it as not processed.
    pub(super) fn admit(
        &mut self,
        share: &Arc<Share>,
        state: &mut State,
        now: Instant,
        id: StreamId,
        head: Head,
    ) -> Option<Exchange> {
        let admitted = self.standing.admit(share, now, cost(&head), head.interactive);
        let Some((hold, lane)) = admitted else {
            if let Some(until) = self.standing.refuses_bulk_until() {
                state.h3.refuse_bulk_until(until);
            }
            state.h3.reject(id);
            return None;
        };
        Some(Exchange {
            peer: Peer::new(state.h3.quic().remote_address(), Protocol::Http3),
            receiver: (!head.end).then(|| Receiver::new(&self.session, state, id)),
            sender: Sender::new(&self.session, state, id),
            head,
            hold,
            lane,
            mapped: self.mapped,
            share: share.clone(),
        })
    }
}

/// What a request is taken to hold while it runs.
fn cost(head: &Head) -> usize {
    let list: usize = head.fields.iter().map(|it| it.name.len() + it.value.len() + size_of::<Field>()).sum();
    REQUEST_BYTES + list + if head.end { 0 } else { UPLOAD_BYTES }
}
