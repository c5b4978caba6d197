//! Sends and receives the packets with long headers, and recovers their losses (RFC 9000 section 17.2).

use bytes::Bytes;
use subtle::ConstantTimeEq;

use super::receive::Datagram;
use super::{EarlyData, Quic};
use crate::cid::ConnectionId;
use crate::congestion::Sent;
use crate::error::{ConnectionError, TransportError, TransportErrorCode as Code, ensure};
use crate::frame::{Ack, Content, Frame, Frames};
use crate::keys::Sealed;
use crate::mtu::BASE_MTU;
use crate::packet::{self, Header, Kind, SpaceId, TAG_BYTES, VERSION};
use crate::packet_builder::{Draft, HeaderFields, PacketBuilder};
use crate::path::Transmit;
use crate::recovery::{SentPacket, Status};
use crate::time::{Span, Time, earliest};

/// How many packets may wait for their keys, and how many KiB: at a server a first flight of requests, and at a
/// client the answers to its early data.
const WAITING_REQUESTS: usize = 32;
const WAITING_ANSWERS: usize = 128;
/// The longest that a handshake's probe timeout backs off to, unless the round trip is longer. The application
/// bounds a handshake, and within that bound a lossy link needs its tries.
const LONGEST_PROBE_TIMEOUT: Span = Span::from_secs(2);
/// The same with repair, unless the handshake is urgent, since then the link may have stalled.
const LONGEST_REPAIRED_TIMEOUT: Span = Span::from_millis(1300);

impl Quic {
    /// Takes in a packet that has no packet number. Returns whether it had an effect.
    pub(super) fn on_unprotected(&mut self, header: &Header<'_>, packet: &[u8]) -> bool {
        // RFC 9000 sections 6.2 and 17.2.5.2: only the first answer to a client can be one of these.
        let Some(handshake) = self.handshake.as_mut().filter(|it| {
            it.setup.side.is_client() && it.peer_source.is_none() && it.setup.retry_source.is_none()
        }) else {
            return false;
        };
        let original = handshake.setup.original_destination;
        match header.kind {
            Kind::VersionNegotiation { versions } if header.source == &*original => {
                let (versions, _) = versions.as_chunks();
                if versions.contains(&VERSION.to_be_bytes()) {
                    return false;
                }
                self.abort(ConnectionError::VersionMismatch);
            }
            Kind::Retry { token } if !token.is_empty() && header.source != &*original => {
                let (body, tag) = packet.split_at(packet.len() - TAG_BYTES);
                let is_genuine: bool = packet::retry_tag(&original, body).as_ref().ct_eq(tag).into();
                let Some(source) = ConnectionId::new(header.source).filter(|_| is_genuine) else {
                    return false;
                };
                (handshake.setup.retry_source, handshake.setup.token) =
                    (Some(source), Bytes::copy_from_slice(token));
                self.path.peer_ids.current = source;
                let keys = handshake.setup.initial_keys();
                let Some(initial) = handshake.level(SpaceId::Initial) else { return false };
                initial.keys = keys;
                initial.space.sent.clear();
                initial.space.crypto.rewind();
                self.path.contact.on_progress();
                self.resend_zero_rtt_packets();
            }
            _ => return false,
        }
        true
    }

    /// Keeps a packet whose keys are still to come, or that must wait for TLS to finish (RFC 9001 section 5.7).
    pub(super) fn keep_early(&mut self, datagram: Datagram, id: SpaceId, packet: &[u8]) {
        let Some(handshake) = &mut self.handshake else { return };
        let kept: usize = handshake.early.iter().map(|(.., packet)| packet.len()).sum();
        let most = if self.side.is_server() { WAITING_REQUESTS } else { WAITING_ANSWERS };
        if handshake.early.len() < most && kept + packet.len() <= most * 1024 {
            handshake.early.push((datagram.arrived, datagram.ecn, packet.to_vec()));
        }
        // Only who has had our answer knows our ID (RFC 9000 section 8.1).
        handshake.has_peer_answered |= id == SpaceId::Data
            && self.side.is_server()
            && packet[1..].starts_with(&handshake.setup.local_id);
    }

    /// Takes in an Initial or Handshake packet. Returns whether it was genuine and new.
    pub(super) fn on_long_packet(
        &mut self,
        datagram: Datagram,
        id: SpaceId,
        (source, number_at): (ConnectionId, usize),
        packet: &mut [u8],
    ) -> Result<bool, TransportError> {
        // RFC 9000 section 7.2.
        let handshake =
            self.handshake.as_mut().filter(|it| it.peer_source.is_none_or(|first| first == source));
        let Some(level) = handshake.and_then(|handshake| handshake.level(id)) else { return Ok(false) };
        let (keys, received, size) = (&level.keys.remote, &level.space.received, packet.len());
        let opened = Sealed::new(&*keys.header, packet, number_at, received.expected())
            .and_then(|sealed| sealed.open(&*keys.packet));
        // RFC 9001 section 6.6.
        level.forgeries += u64::from(opened.is_none());
        ensure(
            level.forgeries < keys.packet.integrity_limit(),
            Code::AEAD_LIMIT_REACHED,
            "too many packets were forged",
        )?;
        let opened = opened.filter(|opened| !received.is_duplicate(opened.number));
        let Some((opened, handshake)) = opened.zip(self.handshake.as_mut()) else { return Ok(false) };
        if handshake.peer_source.replace(source).is_none() {
            self.path.peer_ids.current = source;
        }
        if id == SpaceId::Handshake {
            // RFC 9000 section 8.1, and RFC 9001 section 4.9.1.
            handshake.has_peer_answered = true;
            self.path.contact.on_answer(self.now);
            self.path.route.validate();
            if self.side.is_server() {
                self.discard_initial_keys();
            }
        }
        opened.check()?;
        self.qlog.packet_received(self.now, id, opened.number, size, opened.payload);

        let (mut eliciting, mut is_taken) = (false, true);
        for frame in Frames::new(opened.payload) {
            let frame = frame?;
            eliciting |= frame.is_ack_eliciting();
            match frame {
                Frame::Padding | Frame::Ping => {}
                Frame::Ack(ack) => self.on_handshake_ack(datagram.arrived, id, &ack)?,
                Frame::Crypto { offset, data } => is_taken &= self.on_crypto(id, offset, data)?.is_ok(),
                Frame::ConnectionClose { .. } => return Ok(self.on_peer_close(frame)),
                // RFC 9000 section 12.4.
                _ => return Err(Code::PROTOCOL_VIOLATION.because("a frame is out of place in the handshake")),
            }
        }
        match self.handshake.as_mut().and_then(|it| it.level(id)).map(|level| &mut level.space.received) {
            Some(received) if is_taken => {
                _ = received.insert(datagram.arrived, opened.number, eliciting, datagram.ecn)
            }
            Some(received) => received.refuse(opened.number),
            None => {}
        }
        Ok(true)
    }

    /// Writes the next datagram of the handshake, if there is one, with as many packets as fit.
    pub(super) fn transmit_handshake(&mut self, out: &mut Vec<u8>) -> Option<Transmit> {
        let (start, limit) = (out.len(), self.path.route.allow(BASE_MTU.into()));
        let mut drafts = [None; 2];
        for id in [SpaceId::Initial, SpaceId::Handshake] {
            drafts[id as usize] = self.draft_long(id, limit, limit - (out.len() - start), out);
            if self.crypto_mut(id).is_some_and(|crypto| crypto.is_due()) {
                break;
            }
        }
        let last = drafts.iter_mut().flatten().last()?;
        let mut short = if self.is_flight_pending() {
            None
        } else {
            let room = self.room();
            self.draft_short(limit - (out.len() - start), room, false, out)
        };
        // RFC 9000 section 14.1.
        let (last_space, last_draft) = (last.space, *last);
        if drafts[0].is_some_and(|initial| initial.eliciting || self.side.is_client()) {
            let mut padded = short.map_or(last_draft, |short| short.draft);
            padded.pad_to(start + usize::from(BASE_MTU), out);
            match &mut short {
                Some(short) => short.draft = padded,
                None => drafts[last_space as usize] = Some(padded),
            }
        }
        drafts.iter().flatten().for_each(|draft| self.send_long(draft, out));
        short.into_iter().for_each(|short| self.send_short(short, None, out));
        if self.handshake.as_ref().is_some_and(|handshake| handshake.is_repairing) {
            self.stats.repair_bytes += (out.len() - start) as u64;
        }
        if self.side.is_client() && drafts[1].is_some() {
            // RFC 9001 section 4.9.1.
            self.discard_initial_keys();
        }
        Some(self.path.route.addresses.transmit(out.len() - start))
    }

    /// Whether TLS messages wait to be sent. 1-RTT packets must not take their part of the amplification limit.
    pub(super) fn is_flight_pending(&self) -> bool {
        self.handshake
            .iter()
            .flat_map(|it| it.levels.iter().flatten())
            .any(|level| level.space.crypto.is_due())
    }

    /// When the handshake's packets next count as lost, or need a probe (RFC 9002 section 6.2).
    pub(super) fn handshake_timeout(&self) -> Option<Time> {
        let handshake = self.handshake.as_ref()?;
        let spaces = || handshake.levels.iter().flatten().map(|level| &level.space.sent);
        let is_waiting = !handshake.is_validated_by_peer || spaces().any(|sent| !sent.is_idle());
        let longest =
            if handshake.probe_gaps.is_empty() { LONGEST_PROBE_TIMEOUT } else { LONGEST_REPAIRED_TIMEOUT };
        let timeout = self.path.contact.backed_off(self.path.rtt.probe_timeout(), longest);
        let wait =
            handshake.gaps.first().map_or(timeout, |gap| timeout.min(Span::from_millis((*gap).into())));
        let can_send = self.path.route.allow(BASE_MTU.into()) == usize::from(BASE_MTU);
        let probe_at = (is_waiting && can_send).then(|| handshake.sent_at + wait);
        spaces().map(|sent| sent.loss_at()).fold(probe_at, earliest)
    }

    /// Has all of the flight that is not acknowledged sent again, with the 1-RTT data that a server sent beside it.
    pub(super) fn on_handshake_timeout(&mut self) {
        for id in [SpaceId::Initial, SpaceId::Handshake] {
            self.detect_handshake_losses(id);
        }
        if self.handshake_timeout().is_none_or(|due| due > self.now) {
            return;
        }
        let Some(handshake) = &mut self.handshake else { return };
        handshake.is_repairing = handshake.gaps.split_off_first().is_some();
        handshake.sent_at = self.now;
        if !handshake.is_repairing {
            handshake.gaps = handshake.probe_gaps;
            self.path.contact.back_off();
        }
        let mut levels: Vec<_> = handshake.levels.iter_mut().flatten().collect();
        levels.iter_mut().for_each(|level| level.space.crypto.rewind());
        levels.last_mut().into_iter().for_each(|newest| newest.probes = true);
        if self.side.is_server() {
            // The first has SETTINGS. The answers to early data have their own repair.
            self.resend_oldest(if self.early_data() == EarlyData::Accepted { 1 } else { usize::MAX });
        }
    }

    fn on_handshake_ack(&mut self, arrived: Time, id: SpaceId, ack: &Ack<'_>) -> Result<(), TransportError> {
        let delay = if id == SpaceId::Initial { Span::ZERO } else { self.ack_delay(ack) };
        let Some(handshake) = &mut self.handshake else { return Ok(()) };
        handshake.is_validated_by_peer |= id == SpaceId::Handshake;
        let is_validated = handshake.is_validated_by_peer;
        let Some(space) = handshake.level(id).map(|level| &mut level.space) else { return Ok(()) };
        let (mut largest_sent_at, mut is_progress) = (None, false);
        space.sent.on_ack(ack, |packet, frames| {
            largest_sent_at = (packet.number == ack.largest).then_some(packet.sent.at);
            is_progress |= packet.status != Status::Passive;
            for frame in frames {
                if let Content::Crypto { offset, len } = frame.content {
                    space.crypto.on_acked(offset, len);
                }
            }
        })?;
        if let Some(sent_at) = largest_sent_at.filter(|_| is_progress) {
            self.path.contact.acked_sent_at = self.path.contact.acked_sent_at.max(sent_at);
            if sent_at >= self.woke_at {
                self.path.rtt.update(arrived, arrived - sent_at, delay);
                self.path.controller.seed_rtt(self.now, self.path.rtt.smoothed());
            }
        }
        // RFC 9002 section 6.2.1.
        if is_progress && is_validated {
            self.path.contact.on_progress();
        }
        self.detect_handshake_losses(id);
        Ok(())
    }

    fn detect_handshake_losses(&mut self, id: SpaceId) {
        let Some(level) = self.handshake.as_mut().and_then(|handshake| handshake.level(id)) else { return };
        level.space.sent.detect_losses(self.now, self.path.rtt.loss_delay(), |packet, _| {
            self.stats.lost_packets += 1;
            self.qlog.packet_lost(self.now, id, packet.number);
            level.space.crypto.rewind();
            Status::Settled
        });
        level.space.sent.trim(None, |_| {});
    }

    /// RFC 9002 section 6.4.
    fn discard_initial_keys(&mut self) {
        if self.handshake.as_mut().and_then(|it| it.levels[SpaceId::Initial as usize].take()).is_some() {
            self.path.contact.on_progress();
        }
    }

    /// Starts a packet of `id` in at most `room` bytes, if that space has keys.
    pub(super) fn build_long<'a>(
        &'a mut self,
        id: SpaceId,
        room: usize,
        out: &'a mut Vec<u8>,
    ) -> Option<PacketBuilder<'a>> {
        let handshake = self.handshake.as_mut()?;
        let (numbers, record) =
            handshake.levels[id as usize].as_mut().filter(|level| level.can_seal())?.space.sent.next_packet();
        PacketBuilder::new(
            out,
            record,
            long_header(id, &self.path.peer_ids.current, &handshake.setup),
            numbers,
            room,
        )
    }

    /// `limit` is that of the whole datagram.
    fn draft_long(&mut self, id: SpaceId, limit: usize, room: usize, out: &mut Vec<u8>) -> Option<Draft> {
        let handshake = self.handshake.as_mut()?;
        let in_flight: u64 =
            handshake.levels.iter().flatten().map(|it| it.space.sent.bytes_in_flight()).sum();
        let level = handshake.levels[id as usize].as_mut().filter(|level| level.can_seal())?;
        let can_pad = id != SpaceId::Initial || limit >= usize::from(BASE_MTU);
        let has_data = level.space.crypto.is_due() && (in_flight < handshake.window || level.probes);
        let elicits = can_pad && (has_data || level.probes);
        let is_ack_due = level.space.received.due().is_some();
        if !elicits && !is_ack_due {
            return None;
        }
        let (numbers, record) = level.space.sent.next_packet();
        let header = long_header(id, &self.path.peer_ids.current, &handshake.setup);
        let mut packet = PacketBuilder::new(out, record, header, numbers, room)?;
        let has_ack = level.space.received.write(self.now, packet.room(), packet.out);
        if elicits {
            level.space.crypto.fill(&mut packet);
            if level.probes && !packet.is_eliciting() && packet.fits(1) {
                packet.put_ping();
            }
        }
        level.probes &= !packet.is_eliciting();
        // A Retry's token can leave room for an acknowledgement and no data, in every packet.
        if !(packet.is_eliciting() || has_ack && is_ack_due) {
            packet.abandon();
            return None;
        }
        if has_ack {
            level.space.received.on_sent(self.now, numbers.0, false);
            self.stats.sent_frames.acks += 1;
        }
        Some(packet.finish())
    }

    pub(super) fn send_long(&mut self, draft: &Draft, out: &mut [u8]) {
        let Some(handshake) = &mut self.handshake else { return };
        let Some(level) = &mut handshake.levels[draft.space as usize] else { return };
        self.qlog.packet_sent(self.now, draft.space, draft.number, draft.size, draft.payload(out));
        draft.seal((&*level.keys.local.header, &*level.keys.local.packet), out);
        let is_counted = draft.eliciting && level.space.sent.would_keep(draft);
        let status = if is_counted { Status::InFlight } else { Status::Passive };
        level.space.sent.push(SentPacket::new(draft, Sent::uncounted(self.now, draft.size as u16), status));
        if draft.eliciting {
            handshake.sent_at = self.now;
            self.on_eliciting_sent();
        }
        self.stats.sent_packets += 1;
        self.stats.sent_frames.crypto += u64::from(draft.recorded);
    }
}

fn long_header<'a>(space: SpaceId, destination: &'a [u8], setup: &'a super::Setup) -> HeaderFields<'a> {
    HeaderFields::Long { space, destination, source: &setup.local_id, token: &setup.token }
}
