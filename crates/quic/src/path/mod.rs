//! One path of a connection: its packet numbers, connection IDs and timers, and all that was measured of its link.
//!
//! Streams, keys and the frames that wait to be sent belong to the connection, and may take any path.

mod address;
mod contact;
mod standing;
mod validation;

use std::net::IpAddr;

pub(crate) use self::address::{AMPLIFICATION_FACTOR, Route};
pub use self::address::{FourTuple, Transmit};
use self::contact::Contact;
pub(crate) use self::contact::{BackOff, Probe};
pub(crate) use self::standing::Stage;
use self::standing::Standing;
use self::validation::Migration;
pub(crate) use self::validation::{PathFrame, Validation};
use crate::ack::{MAX_ACK_DELAY, ReceivedPackets};
use crate::cid::{LocalId, PeerIds};
use crate::congestion::{Controller, Sent};
use crate::ecn::{EcnCodepoint, EcnSender};
use crate::keys::{KeyMarks, Numbering};
use crate::mtu::{BASE_MTU, MtuDiscovery};
use crate::packet_builder::Draft;
use crate::path_id::PathId;
use crate::random::Random;
use crate::recovery::{RttEstimator, SentPacket, SentPackets, Status};
use crate::repair::{Conditions, Decoder, Radio};
use crate::stream::Streams;
use crate::stream_id::Side;
use crate::time::{Span, Time};

/// On a link that has had no stall, this many unanswered packets are more likely lost than held.
const LIKELY_RUN: u32 = 10;

/// It outlives a change of address, which starts its measurements afresh but keeps its packet numbers.
pub(crate) struct Path {
    pub(crate) id: PathId,
    pub(crate) standing: Standing,
    pub(crate) route: Route,
    pub(crate) migration: Option<Box<Migration>>,
    pub(crate) peer_ids: PeerIds,
    /// The ID by which the peer last addressed us.
    pub(crate) addressed_as: LocalId,
    /// The two halves of its space of 1-RTT packets.
    pub(crate) sent: SentPackets,
    pub(crate) received: ReceivedPackets,
    pub(crate) key_marks: KeyMarks,
    /// Present on a client that has offered to use parity.
    pub(crate) decoder: Option<Box<Decoder>>,
    /// The packet number that will be left out next.
    skip_at: u64,
    /// Packets below this number took an earlier route, and say nothing of this one (RFC 9000 section 9.4).
    pub(crate) first_on_route: u64,
    pub(crate) contact: Contact,
    pub(crate) back_off: BackOff,
    /// The peer's `max_ack_delay`.
    pub(crate) peer_ack_delay: Span,
    pub(crate) rtt: RttEstimator,
    pub(crate) controller: Controller,
    /// When the pacer lets go of the data that waits.
    pub(crate) data_at: Option<Time>,
    /// Room in the window that packets give up until the next acknowledgement, as they have left the link.
    pub(crate) written_off: u64,
    pub(crate) radio: Radio,
    pub(crate) mtu: MtuDiscovery,
    pub(crate) ecn: EcnSender,
}

/// What a sent packet is to recovery.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// Nothing waits for its acknowledgement.
    Passive,
    /// It counts as in flight, and the probe timeout waits for it.
    Awaited,
    /// The same, but its loss is no sign of congestion (RFC 9000 section 14.4).
    MtuProbe,
}

impl Path {
    pub(crate) fn new(route: Route, local_id: LocalId, initial_window: u64, random: &mut Random) -> Self {
        Self {
            id: PathId::FIRST,
            standing: Standing::new(Stage::Open),
            route,
            migration: None,
            peer_ids: PeerIds::default(),
            addressed_as: local_id,
            sent: SentPackets::default(),
            received: ReceivedPackets::new(MAX_ACK_DELAY),
            key_marks: KeyMarks::default(),
            decoder: None,
            skip_at: 16 + random.draw() % 48,
            first_on_route: 0,
            contact: Contact::new(),
            back_off: BackOff::Doubling,
            peer_ack_delay: Span::ZERO,
            rtt: RttEstimator::default(),
            controller: Controller::new(Time::START, initial_window),
            data_at: None,
            written_off: 0,
            radio: Radio::default(),
            mtu: MtuDiscovery::new(BASE_MTU),
            ecn: EcnSender::default(),
        }
    }

    /// An unused path to the same peer. It shares what the peer has asked for, and nothing that was measured.
    pub(crate) fn sibling(&self, now: Time, id: PathId, random: &mut Random) -> Self {
        Self {
            id,
            standing: Standing::new(Stage::Unused),
            peer_ids: PeerIds::awaited(),
            received: self.received.sibling(id),
            decoder: self.decoder.is_some().then(Box::default),
            back_off: self.back_off,
            peer_ack_delay: self.peer_ack_delay,
            controller: self.controller.sibling(now),
            mtu: self.mtu.afresh(),
            ..Self::new(Route::new(self.route.addresses, false), LocalId::default(), 0, random)
        }
    }

    pub(crate) fn can_send(&self) -> bool {
        self.standing.is_live() && !self.peer_ids.is_awaited()
    }

    /// Which of `addresses` it leaves from.
    pub(crate) fn place_among(&self, addresses: &[IpAddr]) -> Option<usize> {
        addresses.iter().position(|address| Some(*address) == self.route.addresses.local_ip)
    }

    #[inline]
    pub(crate) fn numbering(&mut self) -> Numbering<'_> {
        Numbering {
            path: self.id,
            marks: &mut self.key_marks,
            expected: self.received.expected(),
            next_sent: self.sent.next_number(),
        }
    }

    /// The bytes that count against the window.
    pub(crate) fn in_flight(&self) -> u64 {
        self.sent.bytes_in_flight().saturating_sub(self.written_off)
    }

    /// RFC 9002 section 6.2.1.
    pub(crate) fn probe_timeout(&self) -> Span {
        self.rtt.probe_timeout() + self.peer_ack_delay
    }

    /// How long an acknowledgement may take before it is overdue.
    pub(crate) fn ack_timeout(&self) -> Span {
        self.controller.slow_rtt() + self.peer_ack_delay
    }

    /// Whether the link has stalled. A radio keeps all that it is given meanwhile, in front of whatever comes next.
    pub(crate) fn is_stalled(&self, now: Time) -> bool {
        // One packet that is overdue may just be lost, and a probe of the path's MTU often is.
        let second = self.sent.in_flight().filter(|packet| !packet.is_mtu_probe).nth(1);
        second.is_some_and(|packet| self.controller.is_stalled(now, packet.sent.at))
    }

    /// Whether it has stalled, and has not just begun a run of losses, in which copies are needed most.
    pub(crate) fn is_surely_stalled(&self, now: Time) -> bool {
        (self.sent.packets_in_flight() > LIKELY_RUN || self.controller.has_stalled(now))
            && self.is_stalled(now)
    }

    /// When an ACK frame must leave. Those that queue in a phone's uplink arrive together, and only hold up requests.
    pub(crate) fn ack_due(&self, now: Time, side: Side) -> Option<Time> {
        let due = self.received.due()?;
        let is_backed_up = side.is_client()
            && self.sent.oldest().is_some_and(|oldest| self.controller.is_backed_up(now, oldest.at));
        Some(if is_backed_up { due.max(self.received.thinned_due()) } else { due })
    }

    /// What repair goes by, for a packet that is one of several and may have any number of copies.
    #[inline]
    pub(crate) fn conditions<'a>(&'a self, now: Time, streams: &'a Streams) -> Conditions<'a> {
        Conditions {
            now,
            controller: &self.controller,
            radio: &self.radio,
            streams,
            mtu: self.mtu.current(),
            ack_timeout: self.ack_timeout(),
            stalled: self.is_surely_stalled(now),
            alone: false,
            max_copies: u8::MAX,
        }
    }

    /// Records a packet that has left.
    #[inline]
    pub(crate) fn on_sent(&mut self, now: Time, draft: &Draft, purpose: Purpose, ecn: Option<EcnCodepoint>) {
        debug_assert_eq!(draft.number, self.sent.next_number());
        if ecn.is_some() {
            self.ecn.on_marked();
        }
        if purpose != Purpose::Passive {
            self.sent.timed_from = Some(now);
        }
        let is_counted = match purpose {
            Purpose::Passive => false,
            Purpose::Awaited => self.sent.would_keep(draft),
            Purpose::MtuProbe => true,
        };
        let size = draft.size as u16;
        let mut record = if is_counted {
            let sent = self.controller.on_sent(now, size, self.sent.bytes_in_flight());
            SentPacket::new(draft, sent, Status::InFlight)
        } else {
            SentPacket::new(draft, Sent::uncounted(now, size), Status::Passive)
        };
        record.is_marked = ecn.is_some();
        record.is_mtu_probe = purpose == Purpose::MtuProbe;
        self.sent.push(record);
    }

    /// Leaves out the next packet number if its turn has come (RFC 9000 section 21.4).
    #[inline]
    pub(crate) fn skip_number_if_due(&mut self, random: &mut Random) {
        if self.sent.next_number() == self.skip_at {
            self.sent.skip_number();
            // Each is about twice as far as the last, so that a receiver can tell them from losses.
            let from = (self.skip_at + 2).next_power_of_two().max(64);
            self.skip_at = from + 1 + random.draw() % (from - 2);
        }
    }

    /// RFC 9000 section 9.4. What is in flight took the old link, and the answer to a PING will show its fate.
    pub(crate) fn forget_link(&mut self, now: Time) {
        self.controller.on_new_path(now);
        self.radio = Radio::default();
        self.ecn.on_new_path();
        self.rtt = RttEstimator::default();
        self.first_on_route = self.sent.next_number();
        self.written_off = self.sent.bytes_in_flight();
        self.contact.pings = true;
    }
}
