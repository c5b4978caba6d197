//! Decides what leaves and when, and builds each 1-RTT packet from what is most urgent at that moment.

use std::num::NonZeroUsize;
use std::time::Instant;

use bytes::Bytes;

use super::Quic;
use crate::ack_request::AckRequest;
use crate::cid::LocalIds;
use crate::coding::put_varints;
use crate::config::SecondPath;
use crate::congestion::Room;
use crate::ecn::EcnCodepoint;
use crate::frame::{self, Content, Control, PathControl, Role, StripingWish};
use crate::mtu::BASE_MTU;
use crate::packet::SpaceId;
use crate::packet_builder::{Draft, HeaderFields, PacketBuilder};
use crate::path::{FourTuple, Purpose, Transmit};
use crate::path_id::PathId;
use crate::scheduler::Care;
use crate::time::{Span, earliest};

/// A packet with less room left than this is padded if more follow, so that they can share a system call.
pub(super) const NEARLY_FULL_BYTES: usize = 64;
/// A client sends little, so it looks for room for longer packets only once it has sent this much.
const CLIENT_MTU_SEARCH_AFTER: u64 = 128 * 1024;
/// The most copies on its own path for a frame that takes a second one at once.
const COPIES_BESIDE_A_SECOND_PATH: u8 = 3;

/// A 1-RTT packet that is written, and not yet protected.
#[derive(Clone, Copy)]
pub(super) struct ShortDraft {
    pub(super) draft: Draft,
    pub(super) has_ack: bool,
    pub(super) purpose: Purpose,
    /// It is the only one to leave now, and has room to spare.
    pub(super) is_alone: bool,
}

/// See [`Quic::hold_bulk`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum BulkHold {
    Off,
    On,
    /// It has kept back data that could have left.
    Binding,
}

impl ShortDraft {
    pub(super) fn passive(draft: Draft, has_ack: bool) -> Self {
        Self { draft, has_ack, purpose: Purpose::Passive, is_alone: false }
    }
}

impl Quic {
    /// Appends up to `max_datagrams` datagrams to `out`.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        max_datagrams: NonZeroUsize,
        out: &mut Vec<u8>,
    ) -> Option<Transmit> {
        self.advance(now);
        let transmit = if self.multipath.is_some() {
            self.transmit_on_any_path(max_datagrams.get(), out)
        } else {
            let transmit = self.next_transmit(max_datagrams.get(), out);
            self.count_sent(transmit)
        };
        if transmit.is_none() && !self.is_closed() {
            self.on_drained();
        }
        transmit
    }

    /// Keeps back data that nobody is taken to be waiting for, or lets it go again. It is for a sender that is short of time.
    pub fn hold_bulk(&mut self, holds: bool) {
        self.bulk_hold = match (holds, self.bulk_hold) {
            (false, _) => BulkHold::Off,
            (true, BulkHold::Off) => BulkHold::On,
            (true, held) => held,
        };
    }

    /// Whether data waits for the end of [`Quic::hold_bulk`]. No timer is set for it.
    pub fn has_held_bulk(&self) -> bool {
        self.bulk_hold == BulkHold::Binding
    }

    /// Charges what was just written to the path at hand.
    #[inline]
    pub(super) fn count_sent(&mut self, transmit: Option<Transmit>) -> Option<Transmit> {
        let Transmit { size, destination, .. } = transmit?;
        self.stats.sent_bytes += size as u64;
        if FourTuple::from_remote(destination).has_same_remote(&self.path.route.addresses) {
            self.path.route.on_sent(size);
        }
        transmit
    }

    pub(super) fn next_transmit(&mut self, max_datagrams: usize, out: &mut Vec<u8>) -> Option<Transmit> {
        if let Some(keys) = self.keys.as_mut().filter(|_| self.handshake.is_none() && self.state.is_open())
            && let Err(error) = keys.prepare(
                &mut self.path.key_marks,
                self.path.sent.next_number(),
                self.path.sent.largest_acked(),
            )
        {
            self.fail(error);
        }
        if self.is_closed() {
            return self.transmit_close(out);
        }
        if self.handshake.is_some() {
            let transmit = self.transmit_handshake(out);
            if transmit.is_some() || self.is_flight_pending() {
                return transmit;
            }
        }
        if let Some(transmit) = self.path.migration.is_some().then(|| self.transmit_path_frame(out)).flatten()
        {
            return Some(transmit);
        }
        let mut room = self.room();
        let (start, mtu) = (out.len(), usize::from(self.path.mtu.current()));
        // By the clock, since pings put the probe timeout off.
        if self
            .path
            .contact
            .unanswered_since
            .is_some_and(|since| self.now > since + 2 * self.path.probe_timeout())
        {
            self.path.ecn.on_silence();
        }
        let ecn = self.path.ecn.codepoint().filter(|_| self.is_confirmed());
        let mut count = 0;
        while count < max_datagrams {
            // A probe is short enough to show an MTU black hole for what it is.
            let limit = if self.path.contact.probes > 0 { BASE_MTU.into() } else { mtu };
            let limit = limit.min(self.path.route.allow(out.len() - start + limit) - (out.len() - start));
            let packet = self.draft_short(limit, room, count + 1 < max_datagrams, out);
            let Some(mut packet) = packet.or_else(|| (count == 0).then(|| self.draft_mtu_probe(out))?) else {
                break;
            };
            packet.is_alone &= count == 0;
            self.send_short(packet, ecn, out);
            let size = packet.draft.size;
            room = Room {
                bulk: room.bulk.saturating_sub(size as u64),
                urgent: room.urgent.saturating_sub(size as u64),
            };
            count += 1;
            if size != mtu {
                break;
            }
        }
        let segment_size = (count > 1).then_some(mtu);
        (count > 0).then(|| Transmit {
            ecn,
            segment_size,
            ..self.path.route.addresses.transmit(out.len() - start)
        })
    }

    /// How much may leave now. Also readies what waits for such room: probes, lingering streams and parity.
    pub(super) fn room(&mut self) -> Room {
        let now = self.now;
        if let Some(due) = self.path.data_at.take_if(|due| *due <= now && self.bulk_hold == BulkHold::Off) {
            self.path.controller.on_woken(now, due);
        }
        if self.quick_probe_at().is_some_and(|at| at <= now) {
            self.path.contact.nudge();
        }
        let can_coalesce = self.path.contact.pings || self.are_copies_due();
        let has_lingered = self.streams.linger_until().is_some_and(|until| until <= now);
        let has_work = can_coalesce || has_lingered || self.has_control() || self.streams.has_waiting();
        let is_ring_full = self.path.sent.is_full(self.streams.held() as usize);
        let mut room = match (has_work || self.repair.has_tail()) && !is_ring_full {
            true => self.path.controller.room(now, self.path.in_flight(), self.path.mtu.current()),
            false => Room { bulk: 0, urgent: 0 },
        };
        if room.bulk > 0 && self.path.is_stalled(self.now) {
            room.bulk = 0;
        }
        if room.bulk > 0 && self.bulk_hold != BulkHold::Off && self.streams.is_bulk_next() {
            self.bulk_hold = BulkHold::Binding;
            room.bulk = 0;
        }
        if room.bulk > 0 {
            self.review_ack_request();
            self.review_saved_capacity();
        }
        self.streams.release_lingering(now, |it| {
            can_coalesce || it.has_urgent() || it.has_waiting() && room.bulk > 0
        });
        if self.repair.has_tail() && room.bulk > 0 && !self.streams.has_waiting() {
            self.repair.cover_tail(&self.path.sent, self.path.conditions(now, &self.streams));
        }
        room
    }

    /// A change leaves with the data that is about to.
    fn review_ack_request(&mut self) {
        if !self.peer.takes_ack_frequency || !self.is_confirmed() {
            return;
        }
        let controller = &self.path.controller;
        let windows = self.streams.held() as f64 / controller.window() as f64;
        if self.ack_request.review(controller.may_save_work(self.now), windows) {
            self.control.push(Control::AckFrequency);
        }
    }

    /// Writes a packet of at most `limit` bytes, if anything is due that `room` allows.
    pub(super) fn draft_short(
        &mut self,
        limit: usize,
        room: Room,
        may_pad: bool,
        out: &mut Vec<u8>,
    ) -> Option<ShortDraft> {
        let (now, mtu, is_probe) =
            (self.now, u64::from(self.path.mtu.current()), self.path.contact.probes > 0);
        let (urgent, bulk) = (is_probe || room.urgent >= mtu, is_probe || room.bulk >= mtu);
        let (ack_at, pings, prompts) =
            (self.path.ack_due(self.now, self.side), self.path.contact.pings, self.prompter.is_due(now));
        let (is_ack_due, has_control) = (ack_at.is_some_and(|at| at <= now), self.has_control());
        let has_urgent = urgent && self.streams.has_urgent();
        // Copies go first, but never take the last of the room from what they would copy.
        let has_copies = urgent && self.are_copies_due() && (room.urgent >= 2 * mtu || !has_urgent);
        let are_late =
            has_copies && (self.path.controller.is_erratic(now) || self.path.is_surely_stalled(self.now));
        // The parity of an urgent message passes the pacer, but leaves room for a small message.
        let has_shield =
            (bulk || urgent && room.urgent >= 3 * mtu) && !has_urgent && self.repair.has_urgent_parity();
        let has_bulk = has_shield || bulk && (self.streams.has_waiting() || self.repair.has_parity());
        if !(is_ack_due || pings || prompts || urgent && has_control || has_urgent || has_copies || has_bulk)
        {
            return None;
        }

        let hurries = has_bulk
            && self.peer.takes_ack_frequency
            && self.streams.held() > self.path.controller.window()
            && self.path.controller.poll_hurry(now);
        let destination = &self.path.peer_ids.current;
        let header = match &self.keys {
            Some(keys) => HeaderFields::Short { destination, key_phase: keys.phase() },
            None => {
                let handshake = self.handshake.as_ref()?;
                handshake.zero_rtt.header(destination, &handshake.setup.local_id)?
            }
        };
        let (numbers, record) = self.path.sent.next_packet();
        let mut packet = PacketBuilder::new(out, record, header, numbers, limit)?;
        let received = &self.path.received;
        let has_ack = received.wants_a_ride() && received.write(now, packet.room() - 1, packet.out);
        let ping = [if self.peer.takes_ack_frequency { frame::IMMEDIATE_ACK } else { frame::PING } as u8];
        if pings || hurries {
            packet.put_unreliable(&ping);
        }
        if urgent && has_control {
            let token_bytes = self.token.as_ref().map_or(0, Bytes::len);
            while let Some(control) =
                self.control.pop_if(|control| packet.fits(control.most_bytes(token_bytes)))
            {
                put_control(
                    control,
                    &self.local_ids,
                    self.token.as_deref(),
                    self.ack_request,
                    self.striping,
                    self.path.peer_ack_delay,
                    &mut packet,
                );
            }
            self.streams.put_controls(now, self.path.rtt.smoothed(), &mut packet);
            if self.crypto.is_due() {
                self.crypto.fill(&mut packet);
            }
        }
        let had_its_own = packet.is_eliciting();
        let mut repair_bytes = 0;
        if has_copies {
            repair_bytes += self.repair.put_copies(
                now,
                self.path.controller.rate(),
                are_late,
                &mut self.streams,
                &mut packet,
            );
        }
        if has_shield {
            repair_bytes += self.repair.put_parity(&mut packet);
        }
        let room_for_data = packet.room();
        if urgent {
            self.streams.fill(&mut packet, bulk);
        }
        let (is_awaited, is_more_waiting) =
            (had_its_own || packet.room() < room_for_data, self.streams.has_waiting());
        if bulk && !is_more_waiting {
            repair_bytes += self.repair.put_parity(&mut packet);
        }
        // Were a prompt counted as in flight, the connection would never be idle.
        let is_prompt = prompts && !packet.is_eliciting() && packet.fits(1);
        if is_prompt {
            packet.put_unreliable(&ping);
        }
        // An acknowledgement that is not due leaves only with something, or to make room for it.
        if !(packet.is_eliciting() || has_ack && (is_ack_due || packet.overflowed)) {
            packet.abandon();
            return None;
        }
        let is_nearly_full = packet.room() < NEARLY_FULL_BYTES;
        if is_nearly_full && may_pad && (is_more_waiting || self.repair.has_parity()) {
            packet.pad();
        }
        let draft = packet.finish();
        self.stats.repair_bytes +=
            if draft.eliciting && !is_awaited { draft.size } else { repair_bytes } as u64;
        (self.path.contact.pings, self.path.contact.probes) =
            (false, self.path.contact.probes.saturating_sub(1));
        let is_alone = !is_nearly_full && !is_more_waiting;
        Some(ShortDraft {
            purpose: if draft.eliciting && !is_prompt { Purpose::Awaited } else { Purpose::Passive },
            is_alone,
            ..ShortDraft::passive(draft, has_ack)
        })
    }

    /// Protects a packet, and records that it has left.
    pub(super) fn send_short(&mut self, packet: ShortDraft, ecn: Option<EcnCodepoint>, out: &mut [u8]) {
        let draft = packet.draft;
        let now = self.now;
        let keys = match (&mut self.keys, &self.handshake) {
            (Some(keys), _) => keys.use_local(),
            (None, Some(handshake)) if let Some(keys) = handshake.zero_rtt.sending_keys() => {
                (&*keys.header, &*keys.packet)
            }
            (None, _) => return,
        };
        self.qlog.packet_sent(now, SpaceId::Data, draft.number, draft.size, draft.payload(out));
        draft.seal_on(self.path.id, keys, out);
        self.stats.sent_packets += 1;
        if packet.has_ack {
            self.path.received.on_sent(now, draft.number, !draft.eliciting);
            self.stats.sent_frames.acks += 1;
        }
        let is_passive = packet.purpose == Purpose::Passive;
        if draft.eliciting {
            self.prompter.on_sent(now, is_passive, || self.path.controller.base_rtt());
        }
        if !is_passive {
            self.on_eliciting_sent();
        }
        self.path.on_sent(now, &draft, packet.purpose, ecn);
        if draft.recorded > 0 {
            self.on_frames_sent(&packet);
        }
        self.path.skip_number_if_due(&mut self.random);
    }

    fn on_frames_sent(&mut self, packet: &ShortDraft) {
        let frames = self.path.sent.newest_frames(&packet.draft);
        let mut new_bulk_bytes = Some(0);
        for frame in frames.clone() {
            if let Content::Stream(range) = frame.content {
                self.stats.sent_frames.stream += 1;
                self.sent_log.iter_mut().for_each(|log| log.push(range));
            }
            new_bulk_bytes = match (frame.role, frame.content) {
                (Role::First(Care::Bulk), Content::Stream(range)) => {
                    new_bulk_bytes.map(|sum| sum + u64::from(range.len))
                }
                _ => None,
            };
        }
        let is_main = self.multipath.as_ref().is_none_or(|multipath| multipath.is_main(self.path.id));
        // Most packets are such, and nothing about the link changes what becomes of them.
        if let Some(bytes) = new_bulk_bytes {
            if is_main && self.repair.is_enabled() {
                self.repair.on_new_bulk(self.now, bytes);
            }
            return;
        }
        let mut link = self.path.conditions(self.now, &self.streams);
        link.alone = packet.is_alone;
        if link.alone && self.has_third_party_client() && self.is_confirmed() {
            link.max_copies = self.prompter.copies_allowed();
        }
        // Nobody has just asked for what a server pushes, and each copy would keep the client's radio awake.
        if self.side.is_server() && !link.radio.has_lost() && self.path.contact.is_peer_at_rest(self.now) {
            link.max_copies = 0;
        }
        if let Some(multipath) = &mut self.multipath
            && self.repair.is_enabled()
            && !self.repair.paused
        {
            if self.peer.second_path == SecondPath::Always && multipath.has_sound_spare(self.now) {
                link.max_copies = link.max_copies.min(COPIES_BESIDE_A_SECOND_PATH);
            }
            let late_at = self.now + self.path.late_after();
            for frame in frames.clone() {
                multipath.detours.on_sent(self.now, frame, late_at, self.peer.second_path);
            }
        }
        // The rest of repair leaves on the main path, where parity over another's packets would rebuild wrong bytes.
        if !is_main {
            return;
        }
        self.repair.on_sent(frames, link);
        self.repair.raise_shield(&self.path.sent, link);
    }

    /// A padded PING, when nothing else may leave (RFC 9000 section 14.4).
    fn draft_mtu_probe(&mut self, out: &mut Vec<u8>) -> Option<ShortDraft> {
        let is_worthwhile = self.side.is_server() || self.stats.sent_bytes > CLIENT_MTU_SEARCH_AFTER;
        let has_room = self.path.in_flight() + u64::from(BASE_MTU) < self.path.controller.window();
        let size = (is_worthwhile && has_room && self.is_confirmed() && self.path.route.is_validated())
            .then(|| self.path.mtu.poll_probe(self.now))??;
        let mut packet = self.build_short(None, size.into(), out)?;
        packet.put_ping();
        packet.pad();
        Some(ShortDraft { purpose: Purpose::MtuProbe, ..ShortDraft::passive(packet.finish(), false) })
    }

    /// Starts a 1-RTT packet of at most `room` bytes, for the peer's current ID unless another is given.
    pub(super) fn build_short<'a>(
        &'a mut self,
        destination: Option<&[u8]>,
        room: usize,
        out: &'a mut Vec<u8>,
    ) -> Option<PacketBuilder<'a>> {
        let destination = destination.unwrap_or(&self.path.peer_ids.current);
        let header = HeaderFields::Short { destination, key_phase: self.keys.as_ref()?.phase() };
        let (numbers, record) = self.path.sent.next_packet();
        PacketBuilder::new(out, record, header, numbers, room)
    }

    /// Nothing more can be sent for now. Works out when that changes. What is due and still could not leave waits
    /// for the peer, and not for a timer.
    fn on_drained(&mut self) {
        let (now, in_flight, is_waiting) = (self.now, self.path.in_flight(), self.streams.has_waiting());
        self.path.contact.probes = 0;
        if !is_waiting && !self.repair.has_parity() {
            self.on_dry();
        }
        let is_urgent = self.has_control() || self.streams.has_urgent();
        let wants_room = is_urgent || is_waiting || self.repair.has_tail();
        let next_send = wants_room.then(|| self.path.controller.next_send(in_flight, is_urgent)).flatten();
        self.path.data_at = match next_send {
            Some(at) if at > now => Some(at),
            // The pacer makes up for the wait.
            _ if self.has_held_bulk() => Some(self.path.data_at.map_or(now, |due| due.min(now))),
            _ => None,
        };
        let copies_at = self.repair.copies_due().and_then(|due| match due > now {
            true => Some(due),
            false => self.path.controller.next_send(in_flight, true),
        });
        let times = [
            self.path.data_at,
            copies_at,
            self.path.ack_due(self.now, self.side),
            self.streams.linger_until(),
            self.quick_probe_at(),
            self.prompter.ping_at(),
            self.path.challenge_due(),
            if self.multipath.is_some() { self.other_paths_wake_at() } else { None },
        ];
        self.wake_at = times.into_iter().map(|at| at.filter(|at| *at > now)).fold(None, earliest);
    }

    fn on_dry(&mut self) {
        self.path.controller.on_dry(self.now);
        if self.path.sent.is_idle() {
            self.path.controller.on_idle();
            self.repair.on_idle();
            self.path.sent.shrink();
            self.streams.shrink();
        }
    }

    fn has_control(&self) -> bool {
        self.streams.has_control() || !self.control.is_empty() || self.crypto.is_due()
    }

    /// While the amplification limit holds a server's handshake back, what it may send is better spent on that.
    fn are_copies_due(&self) -> bool {
        (self.established || self.path.route.is_validated())
            && self.repair.copies_due().is_some_and(|due| due <= self.now)
    }
}

/// Writes a frame of at most [`Control::most_bytes`], unless it has nothing to say any more.
fn put_control(
    control: Control,
    ids: &LocalIds,
    token: Option<&[u8]>,
    ack_request: AckRequest,
    striping: StripingWish,
    ack_delay: Span,
    packet: &mut PacketBuilder<'_>,
) {
    let out = &mut *packet.out;
    match control {
        Control::HandshakeDone => put_varints(&[frame::HANDSHAKE_DONE], out),
        Control::RetireConnectionId(PathId::FIRST, sequence) => {
            put_varints(&[frame::RETIRE_CONNECTION_ID, sequence], out)
        }
        Control::RetireConnectionId(path, sequence) => {
            put_varints(&[frame::PATH_RETIRE_CONNECTION_ID, path.into(), sequence], out)
        }
        Control::AckFrequency => ack_request.put(ack_delay, out),
        Control::Striping => put_varints(&[frame::STRIPING, striping.0], out),
        Control::NewToken => {
            let Some(token) = token else { return };
            put_varints(&[frame::NEW_TOKEN, token.len() as u64], out);
            out.extend_from_slice(token);
        }
        Control::NewConnectionId(path, sequence) => {
            if !put_new_id(ids, path, sequence, out) {
                return;
            }
        }
        Control::Path(control) => control.put(out),
    }
    let care = match control {
        // A client recovers no 1-RTT packet by a timeout until it has HANDSHAKE_DONE (RFC 9002 section 6.2.1).
        Control::HandshakeDone => Care::Urgent,
        // Until these arrive, the peer sends into a path that has failed.
        Control::Path(PathControl::Status { .. } | PathControl::Abandon(..)) => Care::Urgent,
        _ => Care::Bulk,
    };
    packet.record(Content::Control(control), Role::First(care));
}

/// Announces one of our IDs. Returns false if it has been retired.
pub(super) fn put_new_id(ids: &LocalIds, path: PathId, sequence: u64, out: &mut Vec<u8>) -> bool {
    let Some(issued) = ids.get(path, sequence) else { return false };
    match path {
        PathId::FIRST => put_varints(&[frame::NEW_CONNECTION_ID], out),
        _ => put_varints(&[frame::PATH_NEW_CONNECTION_ID, path.into()], out),
    }
    put_varints(&[sequence, 0, issued.id.len() as u64], out);
    out.extend_from_slice(&issued.id);
    out.extend_from_slice(&issued.reset_token.0);
    true
}
