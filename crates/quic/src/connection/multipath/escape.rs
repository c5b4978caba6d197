//! Saves a connection whose network dies in the round trip after its handshake, before a second path can open.
//!
//! The client moves its one path to the other network, with its Finished. RFC 9000 section 9 allows no move that
//! early, and there may be no spare ID yet, so this is only between two Larkwire ends that have offered multipath.

use crate::connection::Quic;
use crate::connection::receive::Datagram;
use crate::packet::{Header, SpaceId};
use crate::path::{BackOff, Stage};
use crate::path_id::PathId;
use crate::time::Time;

/// The wait between moves to and fro doubles so many times. They go on, since only one network may ever return.
const MOST_DOUBLINGS: u8 = 3;

#[derive(Debug)]
pub(super) struct Escapes {
    /// When the handshake finished, or the path last moved.
    since: Time,
    count: u8,
}

impl Escapes {
    pub(super) fn new(now: Time) -> Self {
        Self { since: now, count: 0 }
    }
}

impl Quic {
    /// When a client moves, unless it has been given an ID for a second path by then.
    pub(super) fn escape_at(&self) -> Option<Time> {
        let Escapes { since, count } = self.multipath.as_ref()?.escapes;
        let is_stranded = self.local_addresses.len() > 1
            && self
                .other_paths()
                .iter()
                .all(|path| path.standing.stage == Stage::Unused && path.peer_ids.is_awaited());
        if !is_stranded || !self.allows_escapes() {
            return None;
        }
        let earliest = since + self.path.failing_after() * (1 << count);
        Some(if self.is_confirmed() { earliest.max(self.path.failing_at()?) } else { earliest })
    }

    pub(super) fn escape(&mut self) {
        let Some(multipath) = &mut self.multipath else { return };
        multipath.escapes =
            Escapes { since: self.now, count: (multipath.escapes.count + 1).min(MOST_DOUBLINGS) };
        let here = self.path.route.addresses.local_ip;
        self.path.route.addresses.local_ip =
            self.local_addresses.iter().copied().find(|ip| Some(*ip) != here);
        self.start_afresh_with_finished();
    }

    /// Whether a client may send from a new address now, though not as [`Quic::can_move`] has it: its handshake has
    /// finished, but the server's answer to that has yet to come.
    pub fn can_escape(&self) -> bool {
        self.side.is_client()
            && self.established
            && self.path.id == PathId::FIRST
            && self.allows_escapes()
            && !(self.is_confirmed() && self.path.peer_ids.has_had_a_spare())
    }

    pub(in crate::connection) fn start_afresh_with_finished(&mut self) {
        self.start_afresh();
        self.resend_oldest(usize::MAX);
        if let Some(finished) = self.crypto_mut(SpaceId::Handshake) {
            finished.rewind();
        }
    }

    /// Has a server take in a datagram from a new address, before its handshake is confirmed.
    ///
    /// Only a Handshake packet is read, and it moves nothing. It proves the first address, to which alone the
    /// server has sent. What follows it counts only if it has ended the handshake, and is then a move like any other.
    pub(in crate::connection) fn on_datagram_of_escape(
        &mut self,
        datagram: Datagram,
        bytes: &mut [u8],
    ) -> bool {
        let len = match Header::parse(bytes) {
            Some(header) if header.space() == Some(SpaceId::Handshake) && self.allows_escapes() => header.len,
            _ => return false,
        };
        let (packet, rest) = bytes.split_at_mut(len);
        let is_genuine = self.read_datagram(datagram, packet);
        if self.is_confirmed() && !rest.is_empty() {
            self.read_datagram(datagram, rest);
        }
        is_genuine
    }

    fn allows_escapes(&self) -> bool {
        self.can_have_paths() && self.path.back_off == BackOff::Bounded
    }
}
