//! What a worker keeps for each HTTP/3 connection.

use std::sync::Arc;
use std::time::Instant;

use larkwire_h3::{Field, StreamId, quic};
use larkwire_runtime::driver::{Head, Receiver, Sender, Session, State};
use larkwire_runtime::own_answers;

use super::admission::{Quota, Resources};
use super::admitted::{Exchange, Responder};
use super::controller::Class;
use super::memory::Account;
use super::{EarlyData, Peer, Protocol, Software};

/// What a running request holds beside its head: its future, the service's, and a socket's registration.
const REQUEST_BYTES: usize = 4096;
/// A service may read a body of this size whole.
const SMALL_BODY_BYTES: usize = 4096;
/// Of a longer one it may hold a piece, and on the way on a copy of that, or this much if it is more.
const GATHERED_BYTES: usize = 8 * 1024;

pub(super) struct Connection {
    pub(super) session: Arc<Session>,
    pub(super) handshaking: bool,
    /// What its early requests wait on, from the first of them until the handshake ends.
    pub(super) early: Option<EarlyData>,
    pub(super) quota: Quota,
    /// It waits for its turn to send bulk data.
    pub(super) is_in_line: bool,
}

impl Connection {
    pub(super) fn new(session: Arc<Session>, account: Arc<Account>, now: Instant) -> Self {
        {
            let h3 = &mut session.lock().h3;
            h3.decode_on_demand();
            h3.mark_refusals(&own_answers::UNREADABLE_FIELD);
            h3.set_stand_in(&own_answers::CUT_OFF);
        }
        Self { session, handshaking: true, early: None, quota: Quota::new(account, now), is_in_line: false }
    }

    pub(super) fn on_handshake(&mut self, resources: &Resources, state: &State) {
        debug_assert!(!state.h3.is_reading_early());
        if let Some(early) = self.early.take() {
            early.on_handshake();
        }
        resources.census.lock().count(Software::of(state.h3.quic()));
        resources.tally.count(|stats| {
            stats.handshakes += 1;
            stats.early_handshakes += u64::from(state.h3.quic().early_data() == quic::EarlyData::Accepted);
        });
    }

    /// Finds the memory for a request and its place in the queue, or rejects it as not processed.
    pub(super) fn admit(
        &mut self,
        resources: &Resources,
        state: &mut State,
        now: Instant,
        id: StreamId,
        head: Head,
    ) -> Option<(Exchange, Class)> {
        let piece = self.quota.account.piece_bytes();
        let admitted =
            self.quota.admit(resources, now, cost(&head, piece), head.profile, state.h3.is_rationed());
        let Some((hold, class)) = admitted else {
            if let Some(until) = self.quota.panner.refused_until() {
                state.h3.refuse_bulk_until(until);
            }
            state.h3.reject(id);
            return None;
        };
        let early = state.h3.is_reading_early().then(|| self.early.get_or_insert_default().clone());
        let software = Software::of(state.h3.quic());
        let exchange = Exchange {
            peer: Peer::new(state.h3.quic().proven_address(), Protocol::Http3),
            receiver: (!head.end).then(|| Receiver::new(&self.session, state, id).in_pieces_of(piece)),
            responder: Responder { sender: Sender::new(&self.session, state, id), hold, early, software },
            head,
            arrived: now,
        };
        Some((exchange, class))
    }
}

/// What a request is taken to hold while it runs.
fn cost(head: &Head, piece: usize) -> usize {
    let list: usize = head.fields.iter().map(|it| it.name.len() + it.value.len() + size_of::<Field>()).sum();
    let length = || {
        let field = head.fields.iter().find(|field| field.name == "content-length")?;
        str::from_utf8(&field.value).ok()?.parse().ok()
    };
    let streamed = piece + piece.max(GATHERED_BYTES);
    let body = if head.end { 0 } else { length().filter(|&it| it <= SMALL_BODY_BYTES).unwrap_or(streamed) };
    REQUEST_BYTES + list + body
}
