//! What the tap reports: packets leaving, arriving and lost.

use std::time::Instant;

use bytes::BytesMut;
use noq_proto::{Dir, StreamId};

use super::{NUDGES, Sender};
use crate::quic::class::Care;
use crate::quic::flight::Cargo;
use crate::quic::stock::Heard;
use crate::quic::wire::PeerParams;
use crate::quic::wire::frame::{Ack, Frame, PADDING, Piece, frames};

const PATH_CHALLENGE: u8 = 0x1a;
const PATH_RESPONSE: u8 = 0x1b;
/// How many probes are padded after a PATH_RESPONSE. The run of losses that took it may take the first ones too.
const PADDED_PROBES: u8 = 4;
/// How much less than a packet's frames noq lets a DATAGRAM frame be, at the most.
const DATAGRAM_MARGIN: usize = 12;

impl Sender {
    pub(in crate::quic) fn on_peer_params(&mut self, peer: PeerParams) {
        self.peer = peer;
        self.schedule.on_initial_max_data(peer.max_data);
    }

    pub(in crate::quic) fn on_new_path(&mut self) {
        self.controller.on_new_path(self.now);
        self.radio = Default::default();
    }

    pub(in crate::quic) fn on_handshake_packet(&mut self) {
        self.heard_handshake = true;
        self.unanswered_since = None;
    }

    /// A packet of `size` bytes in all is about to be encrypted.
    pub(in crate::quic) fn on_sealing(&mut self, number: u64, size: usize, payload: &mut [u8]) {
        // An MTU probe. noq reports no verdict on those.
        if size > self.mtu.into() {
            return;
        }
        self.overhead = (size - payload.len()) as u64;
        self.parcel_room = usize::from(self.mtu) - self.overhead as usize - DATAGRAM_MARGIN;
        let (mut placeholders, mut eliciting, mut pings) = (Vec::new(), 0, 0);
        let (mut challenges, mut padding) = (false, 0..0);
        for (place, frame) in frames(payload) {
            eliciting += usize::from(frame.is_ack_eliciting());
            match frame {
                Frame::Stream(piece, data) => self.on_stream_frame(number, piece, data),
                Frame::MaxData(_) | Frame::MaxStreamData(..) | Frame::MaxStreams(..) => {
                    if let Frame::MaxStreams(Dir::Bi, limit) = frame {
                        self.announced = limit;
                    }
                    self.watch(number, None, &payload[place], Care::Modest);
                }
                Frame::Ack(_) => {
                    self.acking = true;
                    self.lift.on_ack_sent();
                }
                Frame::Datagram => placeholders.push(place),
                Frame::Ping => pings += 1,
                Frame::Other if payload[place.start] == PATH_RESPONSE && self.side.is_client() => {
                    self.padded_probes = PADDED_PROBES;
                }
                Frame::Other => challenges |= payload[place.start] == PATH_CHALLENGE,
                Frame::Silent if payload[place.start] == PADDING => padding = place,
                _ => {}
            }
        }
        for place in placeholders {
            self.repair_bytes += if eliciting == 1 { size } else { place.len() } as u64;
            self.unpack_parcel(number, &mut payload[place]);
        }
        if challenges
            && !self.acking
            && let Some(ack) = self.receipts.ack_frame(self.now)
            && let Some(room) = payload[padding].get_mut(..ack.len())
        {
            room.copy_from_slice(&ack);
        }
        if eliciting == 0 {
            return;
        }
        if self.prompter.on_sent(self.now, self.controller.base_rtt()) && eliciting == pings {
            // Were these few bytes counted as in flight, the connection would never be idle.
            self.repair_bytes += size as u64;
        } else {
            let sent = self.controller.on_sent(self.now, size as u16, self.flight.bytes());
            self.flight.push(number, sent);
            self.sent_at = self.now;
            self.unanswered_since.get_or_insert(self.now);
        }
    }

    /// A packet has been decrypted, and noq is about to read it. Returns false if it must not.
    pub(in crate::quic) fn on_opened(&mut self, number: u64, payload: &mut BytesMut) -> bool {
        // noq would drop it unread, and so would not close the connection over a false acknowledgement in it.
        if self.arrivals.is_duplicate(number) {
            return false;
        }
        let arrival = self.arrivals.place(number);
        if !self.established {
            self.finished_overtaken = true;
            self.receipts.on_packet(self.now, arrival, false);
            return true;
        }
        let silence = self.now - self.heard_at;
        (self.heard_at, self.nudges) = (self.now, NUDGES);
        self.radio.on_heard(arrival);
        if let Some(recovery) = &mut self.recovery {
            recovery.on_packet(self.now, number, payload, self.radio.has_lost());
        }
        let admitted = self.intake.admit(arrival, payload);
        self.receipts.on_packet(self.now, arrival, admitted);
        if !admitted {
            // An answer counts even in a packet that there is no room for.
            self.unanswered_since
                .take_if(|_| frames(payload).any(|(_, frame)| matches!(frame, Frame::Ack(_))));
            return false;
        }
        let mut heard = Heard::default();
        for (_, frame) in frames(payload) {
            heard.non_probing |= matches!(frame, Frame::Ack(_) | Frame::Stream(..));
            heard.eliciting |= frame.is_ack_eliciting();
            match frame {
                Frame::Stream(piece, _) => heard.asks |= piece.stream.dir() == Dir::Bi,
                Frame::Ack(ack) => self.on_ack(&ack),
                Frame::MaxData(limit) => self.schedule.on_max_data(limit),
                Frame::MaxStreams(Dir::Bi, limit) => {
                    self.peer.max_streams_bidi = self.peer.max_streams_bidi.max(limit);
                }
                Frame::MaxStreamData(id, limit) if self.schedule.contains(id) || self.awaits_accept(id) => {
                    self.schedule.allow(id, limit);
                }
                _ => {}
            }
        }
        if heard.eliciting {
            self.lift.on_eliciting(self.now);
        }
        self.help_with(arrival, payload, heard);
        // The peer is back from an outage. One acknowledged packet will show noq that the rest were lost.
        // Meanwhile there is room for a few answers.
        let long = 2 * self.patience();
        if silence > long && self.flight.oldest().is_some_and(|oldest| self.now - oldest.at > long) {
            self.probe = true;
            self.written_off = self.flight.bytes().saturating_sub(self.window());
        }
        true
    }

    /// noq has declared a packet lost, and will send its frames again, copies aside.
    pub(in crate::quic) fn on_lost(&mut self, number: u64, size: u16) {
        // noq does not say which number space it means. A 1-RTT packet is lost only once a later one has
        // been acknowledged, and by then the handshake is over.
        if !self.confirmed || self.flight.get(number).is_none_or(|sent| sent.size != size) {
            return;
        }
        self.flight.suspect(number);
        for cargo in self.flight.take_cargo(&(number..=number)) {
            if let Cargo::Stream(piece) = cargo {
                self.urgent_backlog |= self.schedule.on_lost(piece);
            }
        }
    }

    pub(in crate::quic) fn on_congestion_mark(&mut self, sent_at: Instant) {
        self.controller.on_congestion_mark(self.now, sent_at);
    }

    fn on_stream_frame(&mut self, number: u64, piece: Piece, data: &[u8]) {
        self.flight.load(number, Cargo::Stream(piece));
        if let Some(log) = &mut self.log {
            log.push(piece);
        }
        let (care, again) = self.schedule.on_sent(piece);
        self.care_for(number, piece, data, care, again);
    }

    fn on_ack(&mut self, ack: &Ack<'_>) {
        // Nothing else is an answer: a peer that has gone deaf still sends probes and data.
        (self.confirmed, self.unanswered_since) = (true, None);
        self.padded_probes = 0;
        let Some(oldest) = self.flight.first_open() else { return };
        let mut newest = None;
        for range in ack.ranges().take_while(|range| *range.end() >= oldest) {
            let acked =
                self.flight.take_packets(&range).inspect(|(_, sent)| self.controller.on_acked(sent)).last();
            newest = newest.or(acked);
            self.flight.take_suspects(&range).for_each(|sent| self.controller.on_acked(&sent));
            for cargo in self.flight.take_cargo(&range) {
                match cargo {
                    Cargo::Stream(piece) => self.schedule.on_acked(piece),
                    Cargo::Watched(id) => self.copies.on_acked(id),
                }
            }
        }
        if let Some((number, sent)) = newest {
            self.written_off = 0;
            // noq retransmits after three later packets, which is quick. The controller waits longer, or
            // reordering would pass for congestion.
            let overtaken_until = sent.at.checked_sub(self.controller.rtt() / 6).unwrap_or(sent.at);
            while let Some((number, lost)) = self.flight.convict(overtaken_until) {
                self.radio.fades.on_lost(number, lost.followed);
                self.controller.on_lost(self.now, &lost);
            }
            // A delay well past the peer's own limit (RFC 9002 section 5.3) is not to be trusted either way.
            let delay = Some(self.peer.ack_delay(ack.delay));
            let delay = delay.filter(|delay| number == ack.largest && *delay <= 2 * self.peer.max_ack_delay);
            let delay = delay.filter(|delay| !self.waited_on_uplink(sent.at, *delay));
            self.controller.on_ack_frame(self.now, &sent, delay);
        }
    }

    /// How long an acknowledgement may take before it is overdue.
    pub(super) fn patience(&self) -> std::time::Duration {
        self.controller.slow_rtt() + self.peer.max_ack_delay
    }

    /// Credit may come for a request that the application has yet to accept.
    fn awaits_accept(&self, id: StreamId) -> bool {
        let allowed = self.accepted..self.accepted + self.bidi_streams;
        id.dir() == Dir::Bi && id.initiator() != self.side && allowed.contains(&id.index())
    }
}

#[cfg(test)]
mod tests {
    use noq_proto::Side;

    use super::*;
    use crate::quic::Config;

    #[test]
    fn a_repeated_or_very_old_packet_number_acknowledges_nothing() {
        let mut sender = Sender::new(Instant::now(), Side::Server, &Config::server());
        sender.established = true;
        let mut ping = [0x01];
        for number in [3, 500, 498] {
            assert!(sender.on_opened(number, &mut BytesMut::from(&ping[..])));
        }
        sender.on_sealing(0, 30, &mut ping);
        let ack_all = || BytesMut::from(&[0x02, 0x81, 0, 0, 0, 0, 0, 0x81, 0, 0, 0][..]);
        for number in [500, 498, 3, 4] {
            assert!(!sender.on_opened(number, &mut ack_all()));
            assert_eq!(sender.flight.bytes(), 30);
        }
        assert!(sender.on_opened(499, &mut BytesMut::from(&[0x02, 0, 0, 0, 0][..])));
        assert_eq!(sender.flight.bytes(), 0);
    }
}
