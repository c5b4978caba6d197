//! What a worker keeps for each HTTP/3 connection, and how it admits that connection's requests.

use std::sync::Arc;
use std::time::{Duration, Instant};

use larkwire_proto::StreamId;

use super::budget::{Account, SendBuffer};
use super::exchange::Exchange;
use super::worker::Share;
use super::{Peer, Protocol};
use crate::driver::{Head, Receiver, Sender, Session, State};

/// A map that is flung about cancels whole screens of tiles, so the allowance is wide: this many at once...
const CANCEL_BURST: u32 = 1000;
/// ...and then one in each of these.
const CANCEL_INTERVAL: Duration = Duration::from_millis(5);

pub(super) struct Phone {
    pub(super) session: Arc<Session>,
    pub(super) handshaking: bool,
    account: Arc<Account>,
    send_buffer: SendBuffer,
    /// When the connection will have paid off its cancellations.
    cancels_paid_at: Instant,
}

impl Phone {
    pub(super) fn new(session: Arc<Session>, account: Arc<Account>, send_buffer: u32, now: Instant) -> Self {
        Self {
            session,
            handshaking: true,
            send_buffer: SendBuffer::new(&account, send_buffer),
            account,
            cancels_paid_at: now,
        }
    }

    /// Takes a request on, or rejects it as not processed.
    pub(super) fn admit(
        &mut self,
        share: &Share,
        state: &mut State,
        now: Instant,
        id: StreamId,
        head: Head,
    ) -> Option<Exchange> {
        // Stream limits do not bound the work of a peer that resets each request as soon as it has begun.
        let loan = if self.cancels_paid_at > now + CANCEL_BURST * CANCEL_INTERVAL {
            share.tally.count(|stats| stats.shed_resetting += 1);
            None
        } else {
            share.admit(&self.account, head.interactive)
        };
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
        })
    }

    /// A request that was still running has been cancelled.
    pub(super) fn on_cancel(&mut self, now: Instant) {
        self.cancels_paid_at = self.cancels_paid_at.max(now) + CANCEL_INTERVAL;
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
