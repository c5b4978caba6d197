//! Ends a connection (RFC 9000 section 10).

use std::time::Instant;

use bytes::Bytes;

use super::Quic;
use super::transmit::ShortDraft;
use crate::coding::{VarInt, put_varints};
use crate::error::{
    ApplicationClose, ConnectionClose, ConnectionError, TransportError, TransportErrorCode as Code,
};
use crate::frame::{self, Frame};
use crate::mtu::BASE_MTU;
use crate::packet::SpaceId;
use crate::packet_builder::{Draft, PacketBuilder};
use crate::path::Transmit;
use crate::time::{Span, Time};

/// So that a CONNECTION_CLOSE frame in each of the three spaces fits one datagram.
const MAX_REASON_BYTES: usize = 200;
/// A type, a code, the type of the frame at fault, and a length.
const CLOSE_HEADER_BYTES: usize = 1 + 8 + 1 + 2;
/// How long a client whose server has fallen silent goes on answering it with the close.
/// A server that was paused or cut off would otherwise wait about so long for it, in a drain too.
const UNHEARD_CLOSING: Span = Span::from_secs(80);
/// The longest time between two answers with the close, while datagrams keep coming.
const SLOWEST_ANSWERS: Span = Span::from_secs(1);

/// How often a client sends its close again unasked. A server that missed it would take the client for one in a tunnel, and
/// hold up a drain for it.
const UNASKED_REPEATS: u8 = 3;

#[derive(Debug)]
pub(super) enum State {
    Open,
    /// We have closed, and tell the peer again if it goes on sending.
    Closing(Box<Closing>),
    /// The peer has closed, and nothing is sent. Its last packets are absorbed until then.
    Draining(Time),
    Drained,
}

#[derive(Debug)]
pub(super) struct Closing {
    is_application: bool,
    code: u64,
    reason: Bytes,
    until: Time,
    is_owed: bool,
    /// Datagrams that have come since.
    received: u64,
    answered_at: Time,
    repeats_left: u8,
    repeat_gap: Span,
}

impl State {
    pub(super) fn is_open(&self) -> bool {
        matches!(self, Self::Open)
    }

    pub(super) fn due(&self) -> Option<Time> {
        match self {
            Self::Closing(closing) if closing.repeats_left > 0 => {
                Some(closing.until.min(closing.answered_at + closing.repeat_gap))
            }
            _ => self.ends_at(),
        }
    }

    fn ends_at(&self) -> Option<Time> {
        match self {
            Self::Closing(closing) => Some(closing.until),
            Self::Draining(until) => Some(*until),
            Self::Open | Self::Drained => None,
        }
    }

    pub(super) fn on_time(&mut self, now: Time) {
        if self.ends_at().is_some_and(|end| end <= now) {
            *self = Self::Drained;
        } else if self.due().is_some_and(|due| due <= now)
            && let Self::Closing(closing) = self
        {
            closing.repeats_left -= 1;
            closing.is_owed = true;
            closing.answered_at = now;
        }
    }
}

impl Closing {
    fn draft(&self, id: SpaceId, packet: PacketBuilder<'_>) -> Option<Draft> {
        // RFC 9000 section 10.2.3: what an application says must not go where anyone could read it.
        let is_masked = self.is_application && id != SpaceId::Data;
        let reason = if is_masked { &[][..] } else { &self.reason[..] };
        let Some(room) = packet.room().checked_sub(CLOSE_HEADER_BYTES) else {
            packet.abandon();
            return None;
        };
        match self.is_application {
            true if is_masked => {
                put_varints(&[frame::CONNECTION_CLOSE, Code::APPLICATION_ERROR.0, 0], packet.out)
            }
            true => put_varints(&[frame::APPLICATION_CLOSE, self.code], packet.out),
            false => put_varints(&[frame::CONNECTION_CLOSE, self.code, 0], packet.out),
        }
        let reason = &reason[..reason.len().min(room).min(MAX_REASON_BYTES)];
        put_varints(&[reason.len() as u64], packet.out);
        packet.out.extend_from_slice(reason);
        Some(packet.finish())
    }
}

impl Quic {
    /// Closes the connection at once, with an application's error code.
    pub fn close(&mut self, now: Instant, code: VarInt, reason: Bytes) {
        self.advance(now);
        self.start_closing(true, code.0, reason);
    }

    /// Whether the connection has ended, for whatever reason.
    pub fn is_closed(&self) -> bool {
        !self.state.is_open()
    }

    /// Whether it has also sent and absorbed its last packets, so that [`Endpoint::remove`](crate::Endpoint::remove)
    /// is due.
    pub fn is_drained(&self) -> bool {
        matches!(self.state, State::Drained)
    }

    /// Closes because the peer broke a rule (RFC 9000 section 11.1).
    pub(super) fn fail(&mut self, error: TransportError) {
        if self.start_closing(false, error.code.0, error.reason.to_string().into()) {
            self.error = Some(Box::new(error.into()));
        }
    }

    /// Ends without a word or a wait.
    pub(super) fn abort(&mut self, error: ConnectionError) {
        (self.state, self.error) = (State::Drained, Some(Box::new(error)));
    }

    /// RFC 9000 section 10.2.2.
    pub(super) fn drain(&mut self, error: ConnectionError) {
        let until = match self.state {
            State::Open => {
                self.error = Some(Box::new(error));
                self.now + 3 * Self::longest_probe_timeout(&self.path, self.multipath.as_deref())
            }
            State::Closing(ref closing) => closing.until,
            State::Draining(_) | State::Drained => return,
        };
        self.state = State::Draining(until);
    }

    /// Returns true, as the frame's packet was genuine.
    pub(super) fn on_peer_close(&mut self, frame: Frame<'_>) -> bool {
        match frame {
            Frame::ConnectionClose { code, reason } => {
                let close = ConnectionClose { error_code: code, reason: Bytes::copy_from_slice(reason) };
                self.drain(ConnectionError::ConnectionClosed(close));
            }
            Frame::ApplicationClose { code, reason } => {
                let close = ApplicationClose { error_code: code, reason: Bytes::copy_from_slice(reason) };
                self.drain(ConnectionError::ApplicationClosed(close));
            }
            _ => {}
        }
        true
    }

    /// Answers ever more seldom (RFC 9000 section 10.2.1). Returns false, as the datagram is not read.
    pub(super) fn on_datagram_while_closed(&mut self) -> bool {
        if let State::Closing(closing) = &mut self.state {
            closing.received += 1;
            if closing.received.is_power_of_two() || self.now >= closing.answered_at + SLOWEST_ANSWERS {
                closing.is_owed = true;
                closing.answered_at = self.now;
            }
        }
        false
    }

    /// Writes CONNECTION_CLOSE in every space that has keys, since we cannot know which the peer has.
    pub(super) fn transmit_close(&mut self, out: &mut Vec<u8>) -> Option<Transmit> {
        let State::Closing(closing) = &mut self.state else { return None };
        let closing = std::mem::take(&mut closing.is_owed)
            .then(|| Closing { reason: closing.reason.clone(), ..**closing })?;
        let (start, limit) = (out.len(), self.path.route.allow(BASE_MTU.into()));
        let mut drafts = Vec::new();
        for id in [SpaceId::Initial, SpaceId::Handshake, SpaceId::Data] {
            let room = limit - (out.len() - start);
            let packet = if id == SpaceId::Data {
                let ack = self.last_ack(&closing, room);
                let mut packet = self.build_short(None, room, out);
                if let Some(packet) = &mut packet
                    && packet.room() >= ack.len() + CLOSE_HEADER_BYTES
                {
                    packet.out.extend(ack);
                }
                packet
            } else {
                self.build_long(id, room, out)
            };
            drafts.extend(packet.and_then(|packet| closing.draft(id, packet)));
        }
        // RFC 9000 section 14.1.
        if drafts.first()?.space == SpaceId::Initial && self.side.is_client() {
            drafts.last_mut()?.pad_to(start + usize::from(BASE_MTU), out);
        }
        for draft in drafts {
            match draft.space {
                SpaceId::Data => self.send_short(ShortDraft::passive(draft, false), None, out),
                _ => self.send_long(&draft, out),
            }
        }
        Some(self.path.route.addresses.transmit(out.len() - start))
    }

    /// A client that closes as soon as it has its response still acknowledges it, or its server would count that as lost.
    /// A server does the same for an upload that it has answered.
    fn last_ack(&self, closing: &Closing, room: usize) -> Vec<u8> {
        let mut frames = Vec::new();
        if closing.is_application {
            self.path.received.write(self.now, room / 2, &mut frames);
        }
        frames
    }

    /// Returns whether the connection was open.
    fn start_closing(&mut self, is_application: bool, code: u64, reason: Bytes) -> bool {
        let was_open = self.state.is_open();
        if was_open {
            let mut until = self.now + 3 * Self::longest_probe_timeout(&self.path, self.multipath.as_deref());
            let is_unheard = self
                .path
                .contact
                .unanswered_since
                .is_some_and(|since| self.now > since + self.path.probe_timeout());
            if self.side.is_client() && self.is_confirmed() && is_unheard {
                until = until.max(self.now + UNHEARD_CLOSING);
            }
            self.state = State::Closing(Box::new(Closing {
                is_application,
                code,
                reason,
                until,
                is_owed: true,
                received: 0,
                answered_at: self.now,
                repeats_left: if self.side.is_client() && self.is_confirmed() && is_application {
                    UNASKED_REPEATS
                } else {
                    0
                },
                repeat_gap: self.path.probe_timeout() / 2,
            }));
        }
        was_open
    }
}
