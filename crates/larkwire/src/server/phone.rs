//! What a worker keeps for each HTTP/3 connection.

use std::sync::Arc;
use std::time::Instant;

use larkwire_proto::StreamId;

use super::admission::{Share, Standing};
use super::budget::{Account, SendBuffer};
use super::exchange::Exchange;
use super::{Peer, Protocol};
use crate::driver::{Head, Receiver, Sender, Session, State};

pub(super) struct Phone {
    pub(super) session: Arc<Session>,
    pub(super) handshaking: bool,
    pub(super) standing: Standing,
    send_buffer: SendBuffer,
}

impl Phone {
    pub(super) fn new(session: Arc<Session>, account: Arc<Account>, send_buffer: u32, now: Instant) -> Self {
        Self {
            session,
            handshaking: true,
            send_buffer: SendBuffer::new(&account, send_buffer),
            standing: Standing::new(account, now),
        }
    }

    /// Takes a request on, or rejects it as not processed.
    pub(super) fn admit(
        &mut self,
        share: &Arc<Share>,
        state: &mut State,
        now: Instant,
        id: StreamId,
        head: Head,
    ) -> Option<Exchange> {
        let loan = self.standing.admit(share, now, head.fields.len(), head.interactive);
        let (Some(loan), Some(addr)) = (loan, state.h3.quic().remote_address()) else {
            state.h3.reject(id);
            return None;
        };
        Some(Exchange {
            peer: Peer::new(addr, Protocol::Http3),
            receiver: (!head.end).then(|| Receiver::new(&self.session, state, id)),
            sender: Sender::new(&self.session, state, id),
            head,
            loan,
            share: share.clone(),
        })
    }

    /// Fits the send buffer to the budget. It runs before a new request can write anything.
    pub(super) fn settle(&mut self, state: &mut State) {
        let (unacked, queued) = (state.h3.quic().unacked_bytes(), state.h3.queued_bytes());
        if unacked + queued == 0 && !state.has_streams() {
            self.send_buffer.release();
        } else if let Some(bytes) = self.send_buffer.renew(unacked, queued) {
            state.h3.quic_mut().set_send_buffer(bytes);
        }
    }
}
