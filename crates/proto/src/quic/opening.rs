//! Repair of the handshake: which flight is owed an answer, and how much may be sent.

use std::time::Instant;

use noq_proto::{Connection, PathId, Side, Transmit};

use super::repair::Replay;
use super::sender::Sender;

/// RFC 9000 section 8.1.
const AMPLIFICATION_LIMIT: u64 = 3;
/// noq's statistics leave out the datagram that started a connection, which is at least this long.
const FIRST_DATAGRAM_BYTES: u64 = 1200;

/// What a connection keeps until both ends have finished the handshake.
pub(super) struct Opening {
    repair: bool,
    replay: Option<Replay>,
    /// The client's `replay` is its Finished.
    finishing: bool,
    address_proven: bool,
    crypto_frames: u64,
    replayed_bytes: u64,
    /// What may still be sent to an address that is not proven. noq does not know of the replays.
    allowance: u64,
}

impl Opening {
    pub(super) fn new(repair: bool, address_proven: bool) -> Self {
        Self {
            repair,
            replay: None,
            finishing: false,
            address_proven,
            crypto_frames: 0,
            replayed_bytes: 0,
            allowance: 0,
        }
    }

    /// Catches up with the handshake. Returns false once it is over.
    pub(super) fn update(&mut self, noq: &mut Connection, heard_handshake: bool, confirmed: bool) -> bool {
        let Some(stats) = noq.path_stats(PathId::ZERO) else { return false };
        self.address_proven |= heard_handshake;
        self.allowance = match self.address_proven {
            true => u64::MAX,
            false => (AMPLIFICATION_LIMIT * (FIRST_DATAGRAM_BYTES + stats.udp_rx.bytes))
                .saturating_sub(stats.udp_tx.bytes + self.replayed_bytes),
        };
        let over = match noq.side() {
            Side::Client => {
                // RFC 9001 section 4.9.1: no more Initial packets.
                self.replay.take_if(|_| heard_handshake && !self.finishing);
                confirmed
            }
            Side::Server => !noq.is_handshaking(),
        };
        !over && !noq.is_closed()
    }

    /// Whether replays have used up what noq thinks that it may still send.
    pub(super) fn holds_back(&self, mtu: u16) -> bool {
        self.replayed_bytes > 0 && self.allowance < mtu.into()
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.replay.as_ref()?.due(self.allowance)
    }

    pub(super) fn poll_transmit(
        &mut self,
        now: Instant,
        sender: &mut Sender,
        buf: &mut Vec<u8>,
    ) -> Option<Transmit> {
        let transmit = self.replay.as_mut()?.poll_transmit(now, self.allowance, buf)?;
        self.replayed_bytes += transmit.size as u64;
        sender.replayed_bytes += transmit.size as u64;
        Some(transmit)
    }

    /// Takes in what noq has just sent. Returns whether it carried part of the handshake.
    pub(super) fn on_transmit(
        &mut self,
        now: Instant,
        noq: &mut Connection,
        transmit: &Transmit,
        bytes: &[u8],
    ) -> bool {
        let crypto_frames = noq.path_stats(PathId::ZERO).map_or(0, |stats| stats.frame_tx.crypto);
        if std::mem::replace(&mut self.crypto_frames, crypto_frames) == crypto_frames {
            return false;
        }
        if !self.repair || self.finishing {
            return true;
        }
        if !noq.is_handshaking() {
            (self.replay, self.finishing) = (Some(Replay::finished(now, transmit, bytes)), true);
            return true;
        }
        let replay = self.replay.get_or_insert_with(|| Replay::hello(now, transmit));
        if noq.side().is_client() {
            // A later hello follows a Retry or a timeout. It inherits the replays that are left, so that
            // an edge which is down or overloaded gets no more than one round of them.
            replay.supersede(now);
        } else if self.replayed_bytes > 0 {
            return true;
        }
        // A server's flight may leave in parts, as the client's packets allow.
        replay.record(transmit, bytes);
        true
    }
}
