//! Gets urgent data through a lossy link without waiting for a retransmission.
//!
//! [`plan`] says how many [`copies`] a frame gets, and [`parity`] protects the end of a burst of bulk data, and is
//! the [`shield`] of a long urgent message.
//! [`detours`] are the copies that take a second path.

mod budget;
mod copies;
mod detours;
mod fades;
mod losses;
mod parity;
mod plan;
mod shield;

use std::collections::vec_deque;

use self::budget::CopyBudget;
use self::copies::{Copies, Plan};
pub(crate) use self::detours::Detours;
use self::losses::Losses;
pub(crate) use self::losses::Radio;
pub(crate) use self::parity::Decoder;
use self::parity::{MAX_BLOCK_PACKETS, protect};
use self::plan::{Traffic, Volley};
use self::shield::Shield;
use crate::congestion::Controller;
use crate::frame::{Content, Role, SentFrame};
use crate::packet_builder::PacketBuilder;
use crate::recovery::{SentPacket, SentPackets};
use crate::scheduler::Care;
use crate::stream::Streams;
use crate::time::{Span, Time};

/// The round trips that a burst must have lasted for its end to get parity or, at a peer that takes none,
/// copies of retransmissions. Shorter bursts are on time even with a loss.
const PARITY_AFTER: f64 = 2.5;
const PARITY_AMONG_LONG_RUNS_AFTER: f64 = 4.0;
const COPIES_AFTER: f64 = 3.5;
/// With none, loss alone would put the slowest small requests past a second.
const COPIES_WHILE_PAUSED: u8 = 1;
const COPIES_IN_A_STALL: u8 = 1;
const COPIES_BETWEEN_STALLS: u8 = 2;
/// An urgent frame gets no early copy on a link that has lost nothing. Its overdue acknowledgement is the first sign that
/// the link does lose, so each copy is then a group of this many (journal/lone-pushes.md).
const FIRST_LOSS_GROUP: u8 = 4;
/// PING frames after a burst: enough for the packet threshold of three, with one lost.
const TRAILING_PINGS: u8 = 4;
/// The most that a 1-RTT header and its tag take, with the peer's connection ID at its longest.
const PACKET_OVERHEAD: usize = 1 + 20 + 4 + 16;

/// The sending side of repair.
#[derive(Debug)]
pub(crate) struct Repair {
    enabled: bool,
    /// The application has no time for repair just now.
    pub(crate) paused: bool,
    /// The peer can use parity.
    pub(crate) sends_parity: bool,
    /// Bulk data has been sent since the sender last ran dry.
    tail_exposed: bool,
    copies: Copies,
    /// PARITY frames that wait for their turn, the first at the end.
    parity: Vec<Vec<u8>>,
    /// When bulk data began to flow, if some is still in flight.
    burst_since: Option<Time>,
    /// Bytes of bulk data sent for the first time since the last parity.
    uncovered: u64,
    shield: Shield,
    budget: CopyBudget,
}

/// What repair's choices depend on.
#[derive(Clone, Copy)]
pub(crate) struct Conditions<'a> {
    pub(crate) now: Time,
    pub(crate) controller: &'a Controller,
    pub(crate) radio: &'a Radio,
    pub(crate) streams: &'a Streams,
    pub(crate) mtu: u16,
    /// How long an acknowledgement may take before it is overdue.
    pub(crate) ack_timeout: Span,
    /// The link has stalled, with all that was sent still in its queue.
    pub(crate) stalled: bool,
    /// The packet at hand is the only one to leave now, and has room to spare.
    pub(crate) alone: bool,
    /// The most early copies that its frames may have.
    pub(crate) max_copies: u8,
}

impl Conditions<'_> {
    fn losses(&self) -> Losses {
        self.radio.losses(self.controller.radio_loss())
    }

    /// A copy saves one round trip at best. Where the link keeps packets for longer, it mostly stands in the way of
    /// the next request.
    fn affordable_copies(&self, care: Care) -> u8 {
        let most = match (self.stalled, self.controller.is_erratic(self.now)) {
            (false, false) => u8::MAX,
            _ if care != Care::Urgent => 0,
            (true, _) => COPIES_IN_A_STALL,
            (false, true) => COPIES_BETWEEN_STALLS,
        };
        most.min(self.max_copies)
    }
}

impl Repair {
    pub(crate) fn new(enabled: bool) -> Self {
        Self {
            enabled,
            paused: false,
            sends_parity: false,
            tail_exposed: false,
            copies: Copies::default(),
            parity: Vec::new(),
            burst_since: None,
            uncovered: 0,
            shield: Shield::default(),
            budget: CopyBudget::default(),
        }
    }

    pub(crate) fn is_enabled(&self) -> bool {
        self.enabled
    }

    /// Whether it is on, and the link has shown itself to be lossy.
    pub(crate) fn is_needed(&self, radio: &Radio) -> bool {
        self.enabled && !self.paused && radio.has_lost()
    }

    pub(crate) fn copies_due(&self) -> Option<Time> {
        self.copies.due()
    }

    /// Whether it has a use for room that no data wants.
    pub(crate) fn has_tail(&self) -> bool {
        self.tail_exposed || self.has_parity()
    }

    pub(crate) fn has_parity(&self) -> bool {
        !self.parity.is_empty() || self.has_urgent_parity()
    }

    #[inline]
    pub(crate) fn on_acked(&mut self, frame: &SentFrame, sent_at: Time) {
        if frame.role != Role::First(Care::Bulk) {
            self.copies.on_acked(frame.content, sent_at);
        }
    }

    /// Everything is acknowledged, and nothing waits.
    pub(crate) fn on_idle(&mut self) {
        (self.burst_since, self.uncovered, self.parity) = (None, 0, Vec::new());
        self.shield = Shield::default();
    }

    /// Gives back all room that is not in use.
    pub(crate) fn rest(&mut self) {
        self.copies.rest();
    }

    /// Parity names packets by their numbers, which mean others on another path.
    pub(crate) fn on_new_main_path(&mut self) {
        self.on_idle();
    }

    /// Takes in the frames of a packet that has just left, and plans their copies.
    #[inline]
    pub(crate) fn on_sent(&mut self, frames: vec_deque::Iter<'_, SentFrame>, link: Conditions<'_>) {
        let enabled = self.enabled;
        // Any number of streams may wait for credit, so it gets a copy whatever the link, and with repair off too.
        for &SentFrame { content, role } in frames.filter(|frame| enabled || frame.content.is_credit()) {
            let care = match (role, content) {
                (Role::First(Care::Bulk), Content::Stream(range)) => {
                    self.on_new_bulk(link.now, range.len.into());
                    continue;
                }
                (Role::Retransmission(Care::Bulk), _) => {
                    self.on_bulk(link.now);
                    if self.sends_parity || link.streams.is_busy() || !self.burst_is_older(COPIES_AFTER, link)
                    {
                        continue;
                    }
                    Care::Bulk
                }
                (Role::First(Care::Shielded), Content::Stream(range)) => {
                    if self.sends_parity && !self.paused && link.streams.has_run_dry(range.stream) {
                        self.shield.ended = Some(range.stream);
                    }
                    self.on_bulk(link.now);
                    continue;
                }
                (Role::Copy | Role::First(Care::Bulk), _) => continue,
                (Role::Retransmission(_), _) if self.copies.covers(content) => continue,
                (Role::First(care) | Role::Retransmission(care), _) => care,
            };
            if !self.paused || care == Care::Urgent {
                let mut volley = self.volley(care, copies::frame_len(content), link);
                if self.paused {
                    volley.copies = volley.copies.min(COPIES_WHILE_PAUSED);
                }
                volley.copies = volley.copies.min(link.affordable_copies(care));
                if content.is_credit() && (volley.copies <= 1 || !enabled) {
                    volley = Volley::ONE_CLOSE_COPY;
                }
                let is_unprotected = care == Care::Urgent && volley.copies == 0 && !link.radio.has_lost();
                let overdue_group = if is_unprotected { FIRST_LOSS_GROUP } else { 1 };
                let plan = Plan { care, volley, ack_timeout: link.ack_timeout, overdue_group };
                self.copies.watch(link.now, content, plan);
            }
        }
    }

    /// Writes the copies that are due, and returns their length. If packets `are_late`, an overdue one is most likely
    /// still in the link's queue, and gets none.
    pub(crate) fn put_copies(
        &mut self,
        now: Time,
        rate: f64,
        are_late: bool,
        streams: &mut Streams,
        packet: &mut PacketBuilder<'_>,
    ) -> usize {
        let (before, link_is_free) = (packet.room(), !streams.has_waiting());
        self.budget.refill(now, rate);
        self.copies.put(now, streams, packet, |care, len, is_overdue| {
            !(are_late && is_overdue)
                && (care != Care::Bulk || link_is_free)
                && self.budget.spend(len, care == Care::Urgent)
        });
        if packet.room() < before {
            // It marks the frames before it as copies, which parity does not cover.
            packet.put_ping();
        }
        before - packet.room()
    }

    /// Makes the parity for an urgent message whose last packet has just left, if one has.
    #[inline]
    pub(crate) fn raise_shield(&mut self, sent: &SentPackets, link: Conditions<'_>) {
        self.shield.raise(sent, &mut self.budget, link);
    }

    /// Whether parity waits that goes ahead of bulk data.
    pub(crate) fn has_urgent_parity(&self) -> bool {
        !self.shield.frames.is_empty()
    }

    /// Writes the next PARITY frame, and returns its length.
    pub(crate) fn put_parity(&mut self, packet: &mut PacketBuilder<'_>) -> usize {
        let frames = if self.has_urgent_parity() { &mut self.shield.frames } else { &mut self.parity };
        // One that was made for a wider path is dropped.
        let frame = frames.pop_if(|frame| packet.fits(frame.len()) || packet.is_empty());
        let Some(frame) = frame.filter(|frame| frame.len() <= packet.room()) else { return 0 };
        packet.put_unreliable(&frame);
        frame.len()
    }

    /// No data waits, and the link has room. Protects the end of the burst that has just left, if one has.
    pub(crate) fn cover_tail(&mut self, sent: &SentPackets, link: Conditions<'_>) {
        if !std::mem::take(&mut self.tail_exposed) || self.paused {
            return;
        }
        let losses = link.losses();
        let after = if losses.has_long_runs() { PARITY_AMONG_LONG_RUNS_AFTER } else { PARITY_AFTER };
        if self.sends_parity && self.burst_is_older(after, link) && !link.controller.is_congested() {
            self.encode_parity(sent, losses, link);
        }
        let mut volley = self.volley(Care::Modest, 0, link);
        if self.parity.is_empty() && volley.copies > 0 {
            // The loss of the last packets then shows as a gap after one round trip, and not as a timeout after three.
            volley.copies = TRAILING_PINGS;
            self.copies.forget(Content::Ping);
            self.copies.watch(
                link.now,
                Content::Ping,
                Plan { care: Care::Bulk, volley, ack_timeout: Span::from_secs(1), overdue_group: 1 },
            );
        }
    }

    /// Computes parity over the newest packets in flight, if most of them have had none.
    fn encode_parity(&mut self, sent: &SentPackets, losses: Losses, link: Conditions<'_>) {
        if losses.among(MAX_BLOCK_PACKETS) < 2 || self.uncovered < sent.bytes_in_flight() / 2 {
            return;
        }
        self.parity = self.parity_for(sent, link);
        self.uncovered = 0;
    }

    /// The PARITY frames for a path's newest packets in flight, the first at the end.
    pub(crate) fn parity_for(&self, sent: &SentPackets, link: Conditions<'_>) -> Vec<Vec<u8>> {
        let losses = link.losses();
        if !self.sends_parity
            || self.paused
            || link.controller.is_congested()
            || losses.among(MAX_BLOCK_PACKETS) < 2
        {
            return Vec::new();
        }
        let recent =
            sent.in_flight().filter(|packet| sent.next_number() - packet.number <= MAX_BLOCK_PACKETS as u64);
        let sources: Vec<_> = recent.filter_map(|packet| source(sent, packet, link)).collect();
        let room = usize::from(link.mtu) - PACKET_OVERHEAD;
        let mut frames = protect(&sources, losses.among(sources.len()).min(sources.len() / 3), room);
        frames.reverse();
        frames
    }

    /// So many `bytes` of bulk data have left for the first time.
    pub(crate) fn on_new_bulk(&mut self, now: Time, bytes: u64) {
        self.uncovered += bytes;
        self.on_bulk(now);
    }

    fn on_bulk(&mut self, now: Time) {
        self.burst_since.get_or_insert(now);
        self.tail_exposed = true;
    }

    fn burst_is_older(&self, round_trips: f64, link: Conditions<'_>) -> bool {
        self.burst_since.is_some_and(|since| link.now - since > link.controller.rtt().mul_f64(round_trips))
    }

    fn volley(&self, care: Care, len: usize, link: Conditions<'_>) -> Volley {
        let packet_rate =
            if link.streams.is_busy() { link.controller.rate() / f64::from(link.mtu) } else { 0.0 };
        link.losses().volley(
            care,
            len,
            Traffic { alone: link.alone, packet_rate, rtt: link.controller.base_rtt() },
        )
    }
}

/// A packet's number and the STREAM frames that parity covers, if their bytes are still held.
fn source(sent: &SentPackets, packet: &SentPacket, link: Conditions<'_>) -> Option<(u64, Vec<u8>)> {
    let mut ranges = sent.frames_of(packet).filter_map(|frame| match frame.content {
        Content::Stream(range) if frame.role != Role::Copy => Some(range),
        _ => None,
    });
    let mut frames = Vec::with_capacity(link.mtu.into());
    let is_whole = ranges.all(|range| link.streams.put_again(range, &mut frames));
    (is_whole && !frames.is_empty()).then_some((packet.number, frames))
}
