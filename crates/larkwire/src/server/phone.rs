//! What a worker keeps for each HTTP/3 connection.

use std::sync::Arc;
use std::time::Instant;

use larkwire_proto::{Config, StreamId};

use super::admission::{Share, Standing};
use super::allowance::{Charge, Pool};
use super::backlog::{Backlog, Turn};
use super::budget::{Account, SendBuffer};
use super::exchange::Exchange;
use super::heads::Mapped;
use super::{Common, Peer, Protocol};
use crate::driver::{Head, Receiver, Sender, Session, State};

pub(super) struct Phone {
    pub(super) session: Arc<Session>,
    pub(super) handshaking: bool,
    pub(super) standing: Standing,
    send_buffer: SendBuffer,
    /// Only where a connection's memory is limited.
    backlog: Option<Backlog>,
    mapped: Mapped,
}

impl Phone {
    pub(super) fn new(
        session: Arc<Session>,
        account: Arc<Account>,
        config: &Config,
        common: &Common,
        now: Instant,
    ) -> Self {
        if common.connection_memory.is_some() {
            session.lock().h3.decode_on_demand();
        }
        Self {
            session,
            handshaking: true,
            send_buffer: SendBuffer::new(&account, config.quic.send_buffer),
            backlog: common.connection_memory.map(|limit| Backlog::new(Pool::new(limit, config))),
            mapped: common.mapped,
            standing: Standing::new(account, now),
        }
    }

    /// Starts a request, keeps it until the connection has room, or rejects it as not processed.
    pub(super) fn admit(
        &mut self,
        share: &Arc<Share>,
        state: &mut State,
        now: Instant,
        id: StreamId,
        head: Head,
    ) -> Option<Exchange> {
        let Some(backlog) = &mut self.backlog else { return self.start(share, state, now, id, head, None) };
        let turn = backlog.offer(&mut state.h3, now, id, head)?;
        self.take_turn(share, state, now, turn)
    }

    /// Starts the requests for which there is room by now, and says whether it has rejected any.
    pub(super) fn resume(
        &mut self,
        share: &Arc<Share>,
        state: &mut State,
        now: Instant,
        started: &mut Vec<Exchange>,
    ) -> bool {
        let mut rejected = false;
        while let Some(turn) = self.backlog.as_mut().and_then(|backlog| backlog.next(&mut state.h3, now)) {
            let exchange = self.take_turn(share, state, now, turn);
            rejected |= exchange.is_none();
            started.extend(exchange);
        }
        rejected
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

    fn take_turn(
        &mut self,
        share: &Arc<Share>,
        state: &mut State,
        now: Instant,
        turn: Turn,
    ) -> Option<Exchange> {
        match turn {
            Turn::Start(id, head, charge) => self.start(share, state, now, id, head, Some(charge)),
            Turn::Shed { id, interactive } => {
                share.count_shed(interactive);
                state.h3.reject(id);
                None
            }
        }
    }

    fn start(
        &mut self,
        share: &Arc<Share>,
        state: &mut State,
        now: Instant,
        id: StreamId,
        head: Head,
        charge: Option<Charge>,
    ) -> Option<Exchange> {
        let admitted = self.standing.admit(share, now, head.fields.len(), head.interactive);
        let (Some((loan, lane)), Some(addr)) = (admitted, state.h3.quic().remote_address()) else {
            if let Some(until) = self.standing.refuses_bulk_until() {
                state.h3.refuse_bulk_until(until);
            }
            state.h3.reject(id);
            return None;
        };
        Some(Exchange {
            peer: Peer::new(addr, Protocol::Http3),
            receiver: (!head.end).then(|| Receiver::new(&self.session, state, id)),
            sender: Sender::new(&self.session, state, id),
            head,
            loan,
            lane,
            charge,
            mapped: self.mapped,
            share: share.clone(),
        })
    }
}
