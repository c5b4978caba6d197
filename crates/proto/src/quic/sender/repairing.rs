//! Where the sender adds copies and parity to what noq sends.

use bytes::Bytes;
use noq_proto::Connection;

use super::Sender;
use crate::quic::class::Care;
use crate::quic::flight::Cargo;
use crate::quic::repair::{Losses, MAX_BLOCK_PACKETS, Parcel, Plan, Traffic, Volley, protect};
use crate::quic::wire::frame::{Frame, PADDING, PING, Piece, frames, varint_len};

/// The round trips that a burst must have lasted for its end to get parity or, at a peer that takes none,
/// copies of retransmissions. Shorter bursts are on time even with a loss.
const PARITY_AFTER: f64 = 2.5;
const PARITY_AMONG_LONG_RUNS_AFTER: f64 = 4.0;
const COPIES_AFTER: f64 = 3.5;
/// PING frames after a burst: enough for noq's threshold of three, with one lost.
const TRAILING_PINGS: u8 = 4;
/// A challenge fills 1,200 bytes, and a new address gets three for each that it has sent (RFC 9000 section 8.2.1).
/// Bare probes would take over a second to earn one.
const CHALLENGE_CREDIT: usize = 400;
/// The most that a STREAM frame adds to its data.
const STREAM_HEADER_BYTES: usize = 19;

static PLACEHOLDER: [u8; 1500] = [0; 1500];

impl Sender {
    /// Takes in a STREAM frame that noq has written to packet `number`.
    pub(super) fn care_for(
        &mut self,
        number: u64,
        piece: Piece,
        data: &[u8],
        care: Option<Care>,
        again: bool,
    ) {
        let Some(care) = care.filter(|_| self.repair) else { return };
        if care == Care::Bulk {
            self.burst_since.get_or_insert(self.now);
            self.tail_exposed = true;
            if !again {
                self.uncovered += data.len();
            }
            if !again || self.send_parity || self.schedule.is_busy() || !self.burst_is_older(COPIES_AFTER) {
                return;
            }
        }
        if piece.frame_len() <= self.parcel_room {
            return self.watch(number, Some(piece), data, care);
        }
        let (head, tail) = data.split_at(self.parcel_room - STREAM_HEADER_BYTES);
        let first = Piece { len: head.len() as u16, fin: false, ..piece };
        self.watch(number, Some(first), head, care);
        self.watch(number, Some(Piece { offset: first.end(), len: tail.len() as u16, ..piece }), tail, care);
    }

    /// Has a frame of packet `number` copied until it is acknowledged.
    pub(super) fn watch(&mut self, number: u64, piece: Option<Piece>, bytes: &[u8], care: Care) {
        if !self.repair {
            return;
        }
        let plan = Plan { care, volley: self.volley(care, bytes.len()), patience: self.patience() };
        let watched = if self.repair_paused { None } else { self.copies.watch(self.now, piece, bytes, plan) };
        match (watched, piece) {
            (Some(id), _) => self.flight.load(number, Cargo::Watched(id)),
            (None, Some(piece)) => self.schedule.on_unwatched(piece.stream),
            (None, None) => {}
        }
    }

    /// Queues the copies that are due, and returns their length.
    pub(super) fn post_copies(&mut self, noq: &mut Connection) -> u64 {
        if !self.parcels.is_empty() {
            return 0;
        }
        let Self { now, copies, budget, schedule, .. } = self;
        let link_is_free = !schedule.has_waiting();
        budget.refill(*now, self.controller.rate());
        let allow =
            |care, len| (care != Care::Bulk || link_is_free) && budget.spend(len, care == Care::Urgent);
        let mut parcel = Parcel::default();
        copies.pack(*now, self.parcel_room, &mut parcel, allow, |stream| schedule.on_unwatched(stream));
        if parcel.frames.is_empty() {
            return 0;
        }
        // It marks the frames before it as copies, which parity does not cover.
        parcel.frames.push(PING);
        self.post(noq, parcel)
    }

    /// Uses `packets` of room that no data wants, to protect the end of a burst.
    pub(super) fn post_parity(&mut self, noq: &mut Connection, packets: u64) {
        if self.schedule.has_waiting() || !self.parcels.is_empty() {
            return;
        }
        if std::mem::take(&mut self.tail_exposed) && !self.repair_paused {
            let after =
                if self.losses().has_long_runs() { PARITY_AMONG_LONG_RUNS_AFTER } else { PARITY_AFTER };
            if self.send_parity && self.burst_is_older(after) && !self.controller.is_congested() {
                self.encode_parity();
            }
            let mut volley = self.volley(Care::Modest, 0);
            if self.parity.is_empty() && volley.copies > 0 {
                volley.copies = TRAILING_PINGS;
                self.copies.trail(self.now, volley);
            }
        }
        for _ in 0..packets {
            let Some(frames) = self.parity.pop() else { break };
            self.post(noq, Parcel { frames, ids: Vec::new() });
        }
    }

    /// Pads a probe, so that the server may repeat a challenge whose response was lost.
    pub(super) fn post_padding(&mut self, noq: &mut Connection) {
        if self.repair && self.parcels.is_empty() {
            self.padded_probes -= 1;
            let mut frames = vec![PADDING; CHALLENGE_CREDIT];
            frames[0] = PING;
            self.post(noq, Parcel { frames, ids: Vec::new() });
        }
    }

    /// Writes the oldest parcel over its placeholder in packet `number`.
    pub(super) fn unpack_parcel(&mut self, number: u64, placeholder: &mut [u8]) {
        let parcel = self.parcels.pop_front().unwrap_or_default();
        placeholder.fill(PADDING);
        // noq has counted the packet as ack-eliciting, so it must be, whatever the parcel has come to.
        placeholder[0] = PING;
        let mut ids = parcel.ids.into_iter();
        for (place, frame) in frames(&parcel.frames) {
            let id = ids.next();
            let piece = if let Frame::Stream(piece, _) = frame { Some(piece) } else { None };
            // A parcel can wait in noq while a path is validated, and its stream be reset meanwhile.
            if piece.is_some_and(|piece| !self.schedule.contains(piece.stream)) {
                continue;
            }
            let Some(room) = placeholder.get_mut(place.clone()) else { break };
            room.copy_from_slice(&parcel.frames[place]);
            if let Some(id) = id {
                self.flight.load(number, Cargo::Watched(id));
            }
            if let Some(log) = &mut self.log {
                log.extend(piece);
            }
        }
    }

    fn post(&mut self, noq: &mut Connection, parcel: Parcel) -> u64 {
        // The frames take the place of the DATAGRAM frame's type and length as well. An empty one would not
        // show in the queue's size.
        let len = parcel.frames.len();
        let payload = len.saturating_sub(1 + varint_len(len.saturating_sub(3) as u64)).max(1);
        if self.parcels.is_empty() {
            self.empty_queue_space = noq.datagrams().send_buffer_space();
        }
        if noq.datagrams().send(Bytes::from_static(&PLACEHOLDER[..payload]), false).is_err() {
            return 0;
        }
        self.parcels.push_back(parcel);
        len as u64
    }

    /// Computes parity over the newest packets in flight, if most of them have had none.
    fn encode_parity(&mut self) {
        let losses = self.losses();
        if losses.among(MAX_BLOCK_PACKETS) < 2 || (self.uncovered as u64) < self.flight.bytes() / 2 {
            return;
        }
        let mut packets: Vec<(u64, Vec<Piece>)> = Vec::new();
        for (number, piece) in self.flight.pieces() {
            match packets.last_mut() {
                Some((last, pieces)) if *last == number => pieces.insert(0, piece),
                _ => packets.push((number, vec![piece])),
            }
        }
        let newest = packets.first().map_or(0, |(number, _)| *number);
        let recent =
            packets.into_iter().rev().filter(|(number, _)| newest - number < MAX_BLOCK_PACKETS as u64);
        let sources: Vec<_> = recent
            .filter_map(|(number, pieces)| {
                let mut frames = Vec::with_capacity(self.mtu.into());
                pieces
                    .into_iter()
                    .all(|piece| self.schedule.rebuild(piece, &mut frames))
                    .then_some((number, frames))
            })
            .collect();
        self.uncovered = 0;
        self.parity = protect(&sources, losses.among(sources.len()).min(sources.len() / 3), self.parcel_room);
        self.parity.reverse();
    }

    fn burst_is_older(&self, round_trips: f64) -> bool {
        self.burst_since.is_some_and(|since| self.now - since > self.controller.rtt().mul_f64(round_trips))
    }

    fn volley(&self, care: Care, len: usize) -> Volley {
        let packet_rate =
            if self.schedule.is_busy() { self.controller.rate() / f64::from(self.mtu) } else { 0.0 };
        self.losses().volley(
            care,
            len,
            Traffic { alone: self.alone, packet_rate, rtt: self.controller.base_rtt() },
        )
    }

    fn losses(&self) -> Losses {
        self.radio.losses(self.controller.radio_loss())
    }
}
