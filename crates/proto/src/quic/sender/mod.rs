//! Decides what leaves and when: the schedule, the controller and repair, joined up.
//!
//! This file decides. [`packets`] takes in what the tap reports, [`repairing`] adds copies and parity,
//! and [`helping`] helps stock clients.

mod helping;
mod packets;
mod repairing;

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use noq_proto::{Connection, Side, StreamId};

use super::Config;
use super::arrivals::Arrivals;
use super::class::Lane;
use super::congestion::{Controller, Room};
use super::flight::Flight;
use super::intake::Intake;
use super::lift::Lift;
use super::receipts::Receipts;
use super::repair::{Budget, Copies, Parcel, Radio, Recovery};
use super::schedule::Schedule;
use super::stock::{Prompter, Uplink};
use super::stream_limit::StreamLimit;
use super::wire::PeerParams;
use super::wire::frame::Piece;

/// A 1-RTT packet's header and tag, with the longest connection ID that we issue. The tap corrects it.
const PACKET_OVERHEAD: u64 = 32;
/// Left free in each transmit for an ACK frame, which would otherwise spill data into a packet of its own.
const ACK_ROOM: u64 = 32;
/// How often a client that hears nothing probes, so that it notices soon when an outage ends.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// How many quick probes follow an overdue acknowledgement.
const NUDGES: u8 = 4;
/// How many follow a new request on a silent link. They must outnumber any likely run of losses.
const NUDGES_FOR_REQUEST: u8 = 14;
/// After this much silence, probing is left to noq's slower timer.
const PROBE_FOR: Duration = Duration::from_secs(60);

pub(super) struct Sender {
    pub(super) side: Side,
    /// The time of the call into noq that is under way.
    pub(super) now: Instant,
    pub(super) schedule: Schedule,
    pub(super) controller: Controller,
    pub(super) intake: Intake,
    lift: Lift,
    arrivals: Arrivals,
    receipts: Receipts,
    prompter: Prompter,
    uplink: Uplink,
    /// TLS has finished. noq drops the 1-RTT packets that come before.
    pub(super) established: bool,
    /// The peer has sent a Handshake packet, which proves its address (RFC 9000 section 8.1).
    pub(super) heard_handshake: bool,
    /// A 1-RTT packet has come before the peer's Finished.
    pub(super) finished_overtaken: bool,
    /// The peer has acknowledged a 1-RTT packet, so it has finished the handshake too.
    pub(super) confirmed: bool,
    /// noq has sent an ACK frame since this was last cleared.
    pub(super) acking: bool,
    /// noq may send only acknowledgements and loss probes.
    pub(super) gate_shut: bool,
    pub(super) unanswered_since: Option<Instant>,
    pub(super) repair_bytes: u64,
    /// Bytes of handshake datagrams sent again, which noq has not counted.
    pub(super) replayed_bytes: u64,
    /// The pieces sent since this was last emptied, if someone wants them.
    pub(super) log: Option<Vec<Piece>>,
    pub(super) peer: PeerParams,
    /// How many of the peer's bidirectional streams the application has accepted.
    accepted: u64,
    bidi_streams: u64,
    /// How many of them the peer has been told that it may open.
    announced: u64,
    flight: Flight,
    /// Room in the window that packets give up until the next acknowledgement, as they have left the link.
    written_off: u64,
    mtu: u16,
    overhead: u64,
    repair: bool,
    /// The application has no time for repair just now.
    pub(super) repair_paused: bool,
    copies: Copies,
    /// What the placeholders in noq's queue stand for.
    parcels: VecDeque<Parcel>,
    /// What noq reports as free in that queue when it is empty.
    empty_queue_space: usize,
    /// The most that a parcel can hold.
    parcel_room: usize,
    radio: Radio,
    budget: Budget,
    /// The peer can use parity.
    pub(super) send_parity: bool,
    /// PARITY frames that wait for their turn, the first at the end.
    parity: Vec<Vec<u8>>,
    /// Present on a client that has offered to use parity.
    recovery: Option<Box<Recovery>>,
    /// When bulk data began to flow, if some is still in flight.
    burst_since: Option<Instant>,
    /// Bulk data has been sent since the sender last ran dry.
    tail_exposed: bool,
    /// Bytes of bulk data sent for the first time since the last parity.
    uncovered: usize,
    /// noq holds a retransmission that must not wait for the pacer.
    urgent_backlog: bool,
    /// One packet is about to leave, with room to spare, and no more wait.
    alone: bool,
    /// A PING must go out, whatever the window.
    probe: bool,
    /// Quick probes that are left, until the peer is heard again.
    nudges: u8,
    /// Probes that are still to be padded, as nothing has been acknowledged since a PATH_RESPONSE left.
    padded_probes: u8,
    /// When the last ack-eliciting packet left.
    sent_at: Instant,
    heard_at: Instant,
    /// When the pacer lets go of the data that waits.
    data_at: Option<Instant>,
    wake_at: Option<Instant>,
}

impl Sender {
    pub(super) fn new(now: Instant, side: Side, config: &Config) -> Self {
        Self {
            side,
            now,
            schedule: Schedule::new(config.send_buffer.into(), StreamLimit::new(config).loan()),
            controller: Controller::new(now, config.initial_window.into()),
            intake: Intake::new(config.receive_bytes()),
            lift: Lift::default(),
            arrivals: Arrivals::default(),
            receipts: Receipts::default(),
            prompter: Prompter::default(),
            uplink: Uplink::default(),
            established: false,
            heard_handshake: false,
            finished_overtaken: false,
            confirmed: false,
            acking: false,
            gate_shut: false,
            unanswered_since: None,
            repair_bytes: 0,
            replayed_bytes: 0,
            log: None,
            peer: PeerParams::default(),
            accepted: 0,
            bidi_streams: config.bidi_streams.into(),
            announced: config.first_bidi_streams().into(),
            flight: Flight::default(),
            written_off: 0,
            mtu: 1200,
            overhead: PACKET_OVERHEAD,
            repair: config.repair,
            repair_paused: false,
            copies: Copies::default(),
            parcels: VecDeque::new(),
            empty_queue_space: 0,
            parcel_room: 0,
            radio: Radio::default(),
            budget: Budget::new(now),
            send_parity: false,
            parity: Vec::new(),
            recovery: (config.repair && side.is_client()).then(Box::default),
            burst_since: None,
            tail_exposed: false,
            uncovered: 0,
            urgent_backlog: false,
            alone: false,
            probe: false,
            nudges: NUDGES,
            padded_probes: 0,
            sent_at: now,
            heard_at: now,
            data_at: None,
            wake_at: None,
        }
    }

    /// How many more bidirectional streams the peer knows that it may open.
    pub(super) fn announced_streams_left(&self) -> u64 {
        self.announced.saturating_sub(self.accepted)
    }

    /// Starts to track the sending half of a stream that the application has opened or accepted.
    pub(super) fn on_stream(&mut self, id: StreamId) {
        if id.initiator() != self.side {
            self.accepted = id.index() + 1;
        } else {
            // If the link has been silent, this request would like to know at once whether it is back.
            self.nudges = NUDGES_FOR_REQUEST;
        }
        self.schedule.open(self.now, id, self.peer.max_stream_data(self.side, id));
    }

    /// Forgets a stream that is fully acknowledged, reset or stopped.
    pub(super) fn forget(&mut self, id: StreamId) {
        self.schedule.remove(id);
        self.copies.forget(id);
    }

    /// Asks for the lists that acknowledgements and sends go through.
    pub(super) fn prefetch(&self) {
        self.flight.prefetch();
        self.copies.prefetch();
        self.intake.prefetch();
        self.controller.prefetch();
    }

    pub(super) fn request_probe(&mut self) {
        self.probe = true;
    }

    pub(super) fn takes_parity(&self) -> bool {
        self.recovery.is_some()
    }

    pub(super) fn window(&self) -> u64 {
        self.controller.window()
    }

    /// When there is next something to send, short of news from the peer or the application.
    pub(super) fn wake_at(&self) -> Option<Instant> {
        self.wake_at
    }

    /// Hands noq what may leave now, and returns how many datagrams it may make of that.
    pub(super) fn prepare(
        &mut self,
        now: Instant,
        noq: &mut Connection,
        max_datagrams: NonZeroUsize,
    ) -> NonZeroUsize {
        self.now = now;
        self.mtu = noq.current_mtu();
        // noq drops placeholders that no longer fit when the path's MTU shrinks.
        if !self.parcels.is_empty() && noq.datagrams().send_buffer_space() == self.empty_queue_space {
            self.parcels.clear();
        }
        let mtu = u64::from(self.mtu);
        let packet = mtu - self.overhead;
        if let Some(due) = self.data_at.take_if(|due| *due <= now) {
            self.controller.on_woken(now, due);
        }
        let room = self.controller.room(now, self.in_flight(), self.mtu);
        let packets = |bytes: u64| (bytes / mtu).min(max_datagrams.get() as u64);
        let probe = std::mem::take(&mut self.probe) || self.probe_at().is_some_and(|at| at <= now);
        let pinging = probe || self.prompter.poll_ping(now);
        if pinging {
            noq.ping();
            self.nudges = self.nudges.saturating_sub(probe.into());
        }
        if probe && self.padded_probes > 0 {
            self.post_padding(noq);
        }

        // What noq still holds leaves before new bulk data, but not before urgent data.
        let backlog = self.schedule.backlog();
        let frames = |packets: u64, taken: u64| (packets * packet).saturating_sub(taken + ACK_ROOM);
        let urgent_room = frames(packets(room.urgent), 0);
        let copies_due = self.copies.due().is_some_and(|due| due <= now);
        let company = copies_due || probe || self.schedule.has_waiting() && room.bulk > 0;
        self.schedule.release_lingering(
            now,
            company || self.schedule.waiting().is_some_and(|lane| lane != Lane::Bulk),
        );
        let mut urgent = self.schedule.feed(noq, Room { urgent: urgent_room, bulk: 0 }, packet, true);
        if copies_due && (urgent == 0 || urgent + packet <= urgent_room) && urgent_room > 0 {
            urgent += self.post_copies(noq);
        }
        let bulk_room = frames(packets(room.bulk), urgent + backlog);
        let bulk = self.schedule.feed(noq, Room { urgent: bulk_room, bulk: bulk_room }, packet, false);
        if room.bulk > 0 && urgent + bulk + backlog == 0 {
            self.post_parity(noq, packets(room.bulk));
        }

        let fed = urgent + bulk;
        self.alone =
            (fed > 0 || pinging) && fed + ACK_ROOM < packet && backlog == 0 && !self.schedule.has_waiting();

        // With no backlog noq has only what it was just given, and small frames of its own.
        let ahead = urgent.div_ceil(packet) + u64::from(probe || self.urgent_backlog && room.urgent >= mtu);
        let allowed = if backlog == 0 { u64::MAX } else { packets(room.bulk).max(ahead) };
        self.gate_shut = allowed == 0;
        self.urgent_backlog &= self.gate_shut;
        max_datagrams.min(NonZeroUsize::new(allowed as usize).unwrap_or(NonZeroUsize::MIN))
    }

    /// The time up to which to run noq's timers now, so that an acknowledgement shares the packet about to leave.
    pub(super) fn early_timeout(&self, noq: &Connection) -> Option<Instant> {
        self.alone.then(|| self.lift.early_timeout(noq.poll_timeout()?))?
    }

    /// noq has nothing more to send for now.
    pub(super) fn on_drained(&mut self, now: Instant) {
        let backlog = self.schedule.backlog() > 0;
        if !backlog && !self.schedule.has_waiting() && self.parity.is_empty() {
            self.on_dry();
        }
        // If noq kept what it was free to send, it waits for keys or for a path to be validated, and only
        // the peer can change that.
        let stalled = !self.gate_shut && (backlog || !self.parcels.is_empty());
        let in_flight = self.in_flight();
        let urgent_at = self.controller.next_send(in_flight, true);
        let data_at = match self.schedule.waiting() {
            Some(Lane::Control | Lane::Express) => urgent_at,
            Some(Lane::Bulk) => self.controller.next_send(in_flight, false),
            None => self
                .controller
                .next_send(in_flight, false)
                .filter(|_| backlog || self.tail_exposed || !self.parity.is_empty()),
        };
        self.data_at = data_at.filter(|at| *at > now && !stalled);
        let copies_at = self.copies.due().and_then(|due| if due > now { Some(due) } else { urgent_at });
        let times =
            [data_at, copies_at, self.schedule.linger_until(), self.probe_at(), self.prompter.ping_at()];
        self.wake_at = times.into_iter().flatten().filter(|at| *at > now && !stalled).min();
    }

    /// Nothing may be sent until the peer is heard.
    pub(super) fn on_held_back(&mut self) {
        (self.data_at, self.wake_at) = (None, None);
    }

    fn on_dry(&mut self) {
        self.controller.on_dry();
        if self.flight.bytes() == 0 {
            (self.burst_since, self.uncovered) = (None, 0);
            self.controller.on_idle();
            self.flight.shrink();
            self.schedule.shrink();
            self.parcels.shrink_to_fit();
            self.parity.shrink_to_fit();
        }
    }

    fn in_flight(&self) -> u64 {
        self.flight.bytes().saturating_sub(self.written_off)
    }

    /// Whether extra PING frames are worth sending, to bring losses to light.
    fn pings_for_losses(&self) -> bool {
        self.repair && !self.repair_paused && self.confirmed && self.radio.has_lost()
    }

    /// When to send a PING, if the peer stays silent.
    fn probe_at(&self) -> Option<Instant> {
        let rtt = self.controller.rtt();
        // If the last few acknowledgements were lost, no more will come unless something asks for one.
        let nudge = self.flight.oldest().filter(|_| self.pings_for_losses() && self.nudges > 0);
        if let Some(oldest) = nudge.filter(|_| self.flight.bytes() > 4 * u64::from(self.mtu)) {
            let gap = (rtt / 4).max(self.peer.max_ack_delay);
            return Some((self.sent_at.max(self.heard_at) + gap).max(oldest.at + self.patience()));
        }
        let since = self.unanswered_since.filter(|_| self.confirmed)?;
        let at = self.sent_at + PROBE_INTERVAL.max(rtt + rtt / 2);
        (self.side.is_client() && at < since + PROBE_FOR).then_some(at)
    }
}
