//! Bounds the memory that received packets take up while their stream data is unread.
//!
//! Flow control counts stream bytes, but noq keeps the whole packet around each unread frame, duplicates
//! included. So copies, or tiny frames in padded packets, could hold many times the window.

use bytes::BytesMut;
use noq_proto::{Connection, Dir};

use super::arrivals::Arrival;
use super::wire::frame::{Frame, Piece, UNKNOWN, cut, frames};

/// What noq keeps for a frame, and what a packet takes beside its payload.
const FRAME_BYTES: usize = 64;
const PACKET_BYTES: usize = 48;
/// Room past the limit for packets that may let the reader go on.
pub(super) const RESERVE_BYTES: usize = 16 * 1024;
/// Once half of the room is taken, a stream may hold only this many frames shorter than `CRUMB_BYTES`. More
/// are refused, and come back joined up, so that one slow stream of tiny writes cannot take the room of all.
const MAX_CRUMBS: usize = 128;
const CRUMB_BYTES: u16 = 256;
/// How many of the latest frames a new one is compared with.
const LOOKBACK: usize = 256;

/// The STREAM frames that noq may still hold, oldest first.
#[derive(Debug)]
pub(super) struct Intake {
    held: Vec<Held>,
    bytes: usize,
    limit: usize,
    /// Sweeps happen as `held` doubles, so that they cost a constant for each frame.
    sweep_at: usize,
}

#[derive(Debug)]
struct Held {
    piece: Piece,
    packet: u64,
    packet_bytes: u16,
    /// noq has surely taken it. It may ignore a packet that comes out of order, if that is old or repeated.
    certain: bool,
}

impl Intake {
    /// It takes up at most `bytes`.
    pub(super) fn new(bytes: usize) -> Self {
        Self { held: Vec::new(), bytes: 0, limit: bytes - RESERVE_BYTES, sweep_at: 0 }
    }

    pub(super) fn prefetch(&self) {
        crate::cache::prefetch_ends(&self.held);
    }

    /// What it takes up now.
    pub(super) fn bytes(&mut self, noq: &mut Connection) -> usize {
        self.is_within(0, noq);
        self.bytes
    }

    /// Whether it takes up no more than `bytes` now.
    pub(super) fn is_within(&mut self, bytes: usize, noq: &mut Connection) -> bool {
        if self.bytes > bytes {
            self.sweep_at = 0;
            self.sweep(noq);
        }
        self.bytes <= bytes
    }

    /// Cuts out the packet's duplicate frames. Returns false if the packet must be dropped unread and
    /// unacknowledged, which the peer takes for a loss.
    pub(super) fn admit(&mut self, Arrival { number, skipped }: Arrival, payload: &mut BytesMut) -> bool {
        let (before, certain) = (self.held.len(), skipped.is_some());
        let packet_bytes = (payload.len() + PACKET_BYTES).min(u16::MAX.into()) as u16;
        let (mut duplicates, mut unblocks, mut crumbs) = (Vec::new(), false, false);
        let mut understood = 0;
        for (place, frame) in frames(payload) {
            understood = place.end;
            let Frame::Stream(piece, _) = frame else { continue };
            let earlier =
                self.held.iter().rev().take(LOOKBACK).filter(|held| held.piece.stream == piece.stream);
            if earlier.clone().any(|held| held.certain && covers(held.piece, piece)) {
                duplicates.push(place);
                continue;
            }
            let may_unblock = piece.stream.dir() == Dir::Uni
                || earlier.clone().any(|held| held.piece.offset > piece.offset);
            let is_crumb = |piece: Piece| piece.len < CRUMB_BYTES && !piece.fin;
            unblocks |= may_unblock;
            crumbs |= !may_unblock
                && is_crumb(piece)
                && earlier.filter(|held| is_crumb(held.piece)).count() >= MAX_CRUMBS;
            self.held.push(Held { piece, packet: number, packet_bytes, certain });
        }
        let bytes = self.bytes + cost(&self.held[before..]);
        if crumbs && bytes > self.limit / 2
            || bytes > self.bytes && bytes > self.limit + if unblocks { RESERVE_BYTES } else { 0 }
        {
            self.held.truncate(before);
            self.sweep_at = 0;
            return false;
        }
        self.bytes = bytes;
        if let Some(kind) = payload.get_mut(understood) {
            // noq takes one frame of an extension that was never agreed, and would read what follows unmetered.
            *kind = UNKNOWN;
        }
        cut(payload, &duplicates);
        true
    }

    /// Forgets the frames that have been read, when enough have gathered. Call it before each packet.
    pub(super) fn sweep(&mut self, noq: &mut Connection) {
        if self.held.len() < self.sweep_at && self.bytes < self.limit - RESERVE_BYTES / 2 {
            return;
        }
        let side = noq.side();
        self.held.retain(|Held { piece, .. }| {
            // noq panics if asked about a stream on which only this end sends.
            let readable = piece.stream.dir() == Dir::Bi || piece.stream.initiator() != side;
            readable && {
                let stream = noq.recv_stream(piece.stream);
                // The first fails once a stream is stopped, and its buffer cleared.
                stream.is_ordered().is_ok() && stream.bytes_read().is_ok_and(|read| read < piece.end())
            }
        });
        self.bytes = cost(&self.held);
        self.sweep_at = 2 * self.held.len() + 8;
        self.held.shrink_to(2 * self.sweep_at);
    }
}

fn covers(held: Piece, new: Piece) -> bool {
    held.offset <= new.offset && new.end() <= held.end() && (!new.fin || held.fin && held.end() == new.end())
}

fn cost(held: &[Held]) -> usize {
    let packets =
        held.chunk_by(|a, b| a.packet == b.packet).map(|frames| usize::from(frames[0].packet_bytes));
    packets.sum::<usize>() + FRAME_BYTES * held.len()
}

#[cfg(test)]
mod tests {
    use noq_proto::{Side, StreamId};

    use super::*;
    use crate::quic::Config;

    #[test]
    fn no_frame_hides_stream_data_from_the_count() {
        // PING, and noq's PATH_RETIRE_CONNECTION_ID.
        let mut payload = BytesMut::from(&[0x01, 0x7e, 0x79, 0, 0][..]);
        let stream = StreamId::new(Side::Client, Dir::Bi, 0);
        Piece { stream, offset: 0, len: 3, fin: false }.encode(b"abc", &mut payload);
        assert!(
            Intake::new(Config::server().receive_bytes())
                .admit(Arrival { number: 0, skipped: Some(0) }, &mut payload)
        );
        assert_eq!(payload[..2], [0x01, UNKNOWN]);
    }

    #[test]
    fn a_phone_has_room_for_a_whole_window_of_short_frames() {
        let (window, len) = (Config::client().connection_window, 512);
        let mut intake = Intake::new(Config::client().receive_bytes());
        for number in 0..u64::from(window) / u64::from(len) {
            let stream = StreamId::new(Side::Client, Dir::Bi, number % 100);
            let mut payload = BytesMut::new();
            Piece { stream, offset: number / 100 * u64::from(len), len, fin: false }
                .encode(&[0; 512], &mut payload);
            assert!(intake.admit(Arrival { number, skipped: Some(0) }, &mut payload), "packet {number}");
        }
    }
}
