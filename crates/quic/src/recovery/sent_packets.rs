//! One packet number space's sent packets, and the frames that they carried, until their fates are known.

use std::collections::{VecDeque, vec_deque};

use crate::congestion::Sent;
use crate::error::{TransportError, TransportErrorCode as Code, ensure};
use crate::frame::{Ack, Content, Role, SentFrame};
use crate::packet_builder::Draft;
use crate::path_id::MAX_PATHS;
use crate::prefetch::prefetch_ends;
use crate::time::{Span, Time};

/// RFC 9002 section 6.1.1.
const PACKET_THRESHOLD: u64 = 3;
/// How many of an ACK frame's ranges are read, which bounds its cost. Older ones were in earlier frames.
const MAX_RANGES: usize = 32;
/// A packet with nothing to send again is remembered only while the ring is shorter than this. No window limits
/// such packets, and the peer can ask for any number of them.
const SHORT_RING: usize = 512;
const FRAMES_PER_PACKET: usize = 4;
/// The room that each ring keeps while nothing is in flight.
const IDLE_ENTRIES: usize = 8;
/// However short they are, no more packets are remembered than this, and one for so many unacknowledged bytes.
const FEW_PACKETS: usize = 1024;
const BYTES_PER_PACKET: usize = 256;

/// What a hostile peer can make the records of all paths take while so many bytes are unacknowledged.
pub const fn record_bytes(unacked: usize) -> usize {
    // Each ring doubles as it grows.
    2 * MAX_PATHS
        * (FEW_PACKETS + unacked / BYTES_PER_PACKET)
        * (size_of::<SentPacket>() + FRAMES_PER_PACKET * size_of::<SentFrame>())
}

#[derive(Debug, Default)]
pub(crate) struct SentPackets {
    /// In order of number. A settled packet stays until it is first.
    packets: VecDeque<SentPacket>,
    /// Their frames, in the same order.
    frames: VecDeque<SentFrame>,
    /// How many frames have left the front of that ring.
    dropped_frames: u32,
    next_number: u64,
    largest_acked: Option<u64>,
    /// So many of the first packets are known to be out of flight.
    landed: usize,
    in_flight: u32,
    bytes_in_flight: u64,
    /// When the probe timeout began: at the last ack-eliciting packet, or the last timeout.
    pub(crate) timed_from: Option<Time>,
    /// When the next overtaken packet is lost.
    loss_at: Option<Time>,
    /// The number that was last left out on purpose.
    skipped: Option<u64>,
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct SentPacket {
    pub(crate) number: u64,
    pub(crate) sent: Sent,
    pub(crate) status: Status,
    pub(crate) is_marked: bool,
    pub(crate) is_mtu_probe: bool,
    /// Counted from the first frame ever.
    first_frame: u32,
    frames: u16,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Status {
    InFlight,
    /// Not in flight. It is kept only for the round trip that its acknowledgement would show.
    Passive,
    /// Its frames are being sent again, but it may only have been overtaken.
    Suspect,
    Settled,
}

impl SentPacket {
    pub(crate) fn new(draft: &Draft, sent: Sent, status: Status) -> Self {
        let (number, frames) = (draft.number, draft.recorded);
        Self { number, sent, status, is_marked: false, is_mtu_probe: false, first_frame: 0, frames }
    }
}

impl SentPackets {
    /// The next packet's number, the largest that is acknowledged, and where to record the packet's frames.
    pub(crate) fn next_packet(&mut self) -> ((u64, Option<u64>), &mut VecDeque<SentFrame>) {
        ((self.next_number, self.largest_acked), &mut self.frames)
    }

    pub(crate) fn prefetch(&self) {
        prefetch_ends(&self.packets);
        prefetch_ends(&self.frames);
    }

    pub(crate) fn next_number(&self) -> u64 {
        self.next_number
    }

    pub(crate) fn largest_acked(&self) -> Option<u64> {
        self.largest_acked
    }

    /// Leaves a number out, which only a peer that acknowledges blindly will name (RFC 9000 section 21.4).
    pub(crate) fn skip_number(&mut self) {
        self.skipped = Some(self.next_number);
        self.next_number += 1;
    }

    /// The frames of the packet that was built last.
    pub(crate) fn newest_frames(&self, draft: &Draft) -> vec_deque::Iter<'_, SentFrame> {
        self.frames.range(self.frames.len() - usize::from(draft.recorded)..)
    }

    /// Whether a packet would be remembered, were it ack-eliciting.
    pub(crate) fn would_keep(&self, draft: &Draft) -> bool {
        draft.recorded > 0 || self.packets.len() < SHORT_RING
    }

    #[inline]
    pub(crate) fn push(&mut self, mut packet: SentPacket) {
        self.next_number = packet.number + 1;
        if packet.status == Status::InFlight {
            (self.in_flight, self.timed_from) = (self.in_flight + 1, Some(packet.sent.at));
            self.bytes_in_flight += u64::from(packet.sent.size);
            let is_before =
                |last: &&mut SentPacket| last.number + 1 == packet.number && last.status == packet.status;
            self.packets
                .back_mut()
                .filter(is_before)
                .into_iter()
                .for_each(|last| last.sent.precede(&mut packet.sent));
        } else if self.in_flight == 0 || self.packets.len() >= SHORT_RING {
            return;
        }
        packet.first_frame =
            self.dropped_frames.wrapping_add((self.frames.len() - usize::from(packet.frames)) as u32);
        self.packets.push_back(packet);
    }

    /// How many packets are remembered, or how many their frames are worth. A peer that acknowledges in patches can
    /// have each packet carry two hundred.
    pub(crate) fn len(&self) -> usize {
        self.packets.len().max(self.frames.len() / FRAMES_PER_PACKET)
    }

    pub(crate) fn is_full(&self, unacked: usize) -> bool {
        self.len() >= FEW_PACKETS + unacked / BYTES_PER_PACKET
    }

    pub(crate) fn bytes_in_flight(&self) -> u64 {
        self.bytes_in_flight
    }

    pub(crate) fn packets_in_flight(&self) -> u32 {
        self.in_flight
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.in_flight == 0
    }

    pub(crate) fn loss_at(&self) -> Option<Time> {
        self.loss_at
    }

    /// The packet that has been in flight longest.
    pub(crate) fn oldest(&self) -> Option<&Sent> {
        self.in_flight().next().map(|packet| &packet.sent)
    }

    pub(crate) fn in_flight(&self) -> impl DoubleEndedIterator<Item = &SentPacket> {
        self.packets.range(self.landed..).filter(|packet| packet.status == Status::InFlight)
    }

    pub(crate) fn frames_of(&self, packet: &SentPacket) -> vec_deque::Iter<'_, SentFrame> {
        self.frames.range(self.place_of(packet))
    }

    /// Settles what an ACK frame newly acknowledges, and shows each such packet to `on_acked`, the oldest first.
    #[inline]
    pub(crate) fn on_ack(
        &mut self,
        ack: &Ack<'_>,
        mut on_acked: impl FnMut(&SentPacket, vec_deque::Iter<'_, SentFrame>),
    ) -> Result<(), TransportError> {
        // RFC 9000 section 13.1.
        let was_sent =
            ack.largest < self.next_number && !self.skipped.is_some_and(|number| ack.contains(number));
        ensure(was_sent, Code::PROTOCOL_VIOLATION, "a packet that was never sent is acknowledged")?;
        self.largest_acked = self.largest_acked.max(Some(ack.largest));
        let Some(oldest) = self.packets.front().map(|packet| packet.number) else { return Ok(()) };
        let (mut ranges, mut count) = ([(0, 0); MAX_RANGES], 0);
        for (range, slot) in ack.ranges().take_while(|range| *range.end() >= oldest).zip(&mut ranges) {
            (*slot, count) = (range.into_inner(), count + 1);
        }
        let mut index = 0;
        for &(smallest, largest) in ranges[..count].iter().rev() {
            while let Some(packet) = self.packets.get(index).filter(|packet| packet.number <= largest) {
                if packet.number >= smallest && packet.status != Status::Settled {
                    on_acked(packet, self.frames_of(packet));
                    self.land(index, Status::Settled);
                }
                index += 1;
            }
        }
        Ok(())
    }

    /// Declares lost each packet that later ones have overtaken by enough (RFC 9002 section 6.1).
    #[inline]
    pub(crate) fn detect_losses(
        &mut self,
        now: Time,
        loss_delay: Span,
        mut on_lost: impl FnMut(&SentPacket, vec_deque::Iter<'_, SentFrame>) -> Status,
    ) {
        self.loss_at = None;
        let Some(largest) = self.largest_acked else { return };
        while let Some(packet) = self.packets.get(self.landed).filter(|packet| packet.number <= largest) {
            match packet.status {
                Status::InFlight
                    if largest - packet.number < PACKET_THRESHOLD && now < packet.sent.at + loss_delay =>
                {
                    self.loss_at = Some(packet.sent.at + loss_delay);
                    break;
                }
                Status::InFlight => self.land(self.landed, on_lost(packet, self.frames_of(packet))),
                _ => {}
            }
            self.landed += 1;
        }
    }

    /// Forgets the first packets, as far as their fates are known. A suspect that left by `overtaken_until` is lost
    /// for good, and shown to `on_lost`.
    #[inline]
    pub(crate) fn trim(&mut self, overtaken_until: Option<Time>, mut on_lost: impl FnMut(&SentPacket)) {
        // A long ring keeps no probe, so no later acknowledgement may come to settle its suspects.
        let is_stuck = self.in_flight == 0 && self.len() >= SHORT_RING;
        let mut frames = 0;
        while let Some(packet) = self.packets.pop_front_if(|packet| match packet.status {
            Status::InFlight => false,
            Status::Suspect => is_stuck || Some(packet.sent.at) <= overtaken_until,
            Status::Passive | Status::Settled => true,
        }) {
            if packet.status == Status::Suspect {
                on_lost(&packet);
            }
            (frames, self.landed) = (frames + usize::from(packet.frames), self.landed.saturating_sub(1));
        }
        self.frames.drain(..frames);
        self.dropped_frames = self.dropped_frames.wrapping_add(frames as u32);
    }

    /// Hands over the frames of the oldest `count` packets in flight that have any, to be sent again before they
    /// are known to be lost. Those that stay become copies.
    pub(crate) fn resend_oldest(&mut self, mut count: usize, mut resend: impl FnMut(Content)) {
        for index in self.landed..self.packets.len() {
            let packet = self.packets[index];
            if count > 0 && packet.status == Status::InFlight {
                let frames = self.frames.range_mut(self.place_of(&packet));
                let due = frames.filter_map(|it| {
                    (std::mem::replace(&mut it.role, Role::Copy) != Role::Copy).then_some(it)
                });
                count -= usize::from(due.map(|frame| resend(frame.content)).count() > 0);
            }
        }
    }

    /// Forgets every packet, but not its number (RFC 9002 section 6.3).
    pub(crate) fn clear(&mut self) {
        *self = Self { next_number: self.next_number, ..Self::default() };
    }

    /// Gives back the room that a burst took, since most connections are idle most of the time.
    pub(crate) fn shrink(&mut self) {
        self.packets.shrink_to(IDLE_ENTRIES);
        self.frames.shrink_to(IDLE_ENTRIES);
    }

    pub(crate) fn rest(&mut self) {
        self.packets.shrink_to_fit();
        self.frames.shrink_to_fit();
    }

    /// The memory that it takes beyond an idle connection's.
    pub(crate) fn burst_bytes(&self) -> usize {
        self.packets.capacity().saturating_sub(IDLE_ENTRIES) * size_of::<SentPacket>()
            + self.frames.capacity().saturating_sub(IDLE_ENTRIES) * size_of::<SentFrame>()
    }

    fn land(&mut self, index: usize, status: Status) {
        let packet = &mut self.packets[index];
        if std::mem::replace(&mut packet.status, status) == Status::InFlight {
            self.in_flight -= 1;
            self.bytes_in_flight -= u64::from(packet.sent.size);
        }
    }

    fn place_of(&self, packet: &SentPacket) -> std::ops::Range<usize> {
        let first = packet.first_frame.wrapping_sub(self.dropped_frames) as usize;
        first..first + usize::from(packet.frames)
    }
}
