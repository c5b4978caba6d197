//! The idle timeout, the probe timeout, and the quicker probes of a lossy link.

use std::time::{Duration, Instant};

use super::Quic;
use crate::error::ConnectionError;
use crate::time::{Span, Time, earliest};

/// How often a client that hears nothing probes, so that it notices soon when an outage ends.
const PROBE_INTERVAL: Span = Span::from_millis(250);
/// After this much silence, the peer is most likely gone.
const PROBE_FOR: Span = Span::from_secs(60);
/// A peer that has sent nothing for this long is taken to be waiting for nothing.
const REST: Span = Span::from_secs(2);
/// How many quick probes follow an overdue acknowledgement.
const NUDGES: u8 = 4;
/// How many follow a new request on a silent link. They must outnumber any likely run of losses.
const NUDGES_FOR_REQUEST: u8 = 14;
/// So many probe timeouts in a row send data again. After that the link has most likely stalled with all of it in
/// its queue, and a bare PING does as well.
const TIMEOUTS_WITH_DATA: u8 = 2;
/// Data must arrive this soon after an outage. A peer that is not waiting will not say when it ends.
const RECOVERY: Span = Span::from_millis(1400);
/// The probe timeout towards a peer that seems gone backs off to this, or to a quarter of the silence.
const GONE_PROBE_TIMEOUT: Span = Span::from_secs(2);
/// On a link that has had no stall, this many unanswered packets are more likely lost than held.
const LIKELY_RUN: u32 = 10;

#[derive(Debug)]
pub(super) struct Timers {
    /// When there is next something to send, short of news from the peer or the application.
    pub(super) wake_at: Option<Time>,
    /// When the pacer lets go of the data that waits.
    pub(super) data_at: Option<Time>,
    /// When a genuine packet last came.
    heard_at: Time,
    /// That, or the first ack-eliciting packet sent since (RFC 9000 section 10.1).
    idle_since: Time,
    has_sent_since_heard: bool,
    /// Zero for none.
    idle_timeout: Span,
    /// When the first ack-eliciting packet left, since the peer's last ACK frame.
    unanswered_since: Option<Time>,
    /// When that frame came.
    answered_at: Time,
    /// When the newest packet that the peer has acknowledged left.
    pub(super) acked_sent_at: Time,
    /// Probe timeouts in a row.
    timeouts: u8,
    /// Packets that may leave whatever the window (RFC 9002 section 7.5).
    pub(super) probes: u8,
    /// A PING must leave.
    pub(super) pings: bool,
    /// Quick probes that are left, until the peer is heard again.
    nudges: u8,
}

impl Timers {
    pub(super) fn new(idle_timeout: Span) -> Self {
        Self {
            wake_at: None,
            data_at: None,
            heard_at: Time::START,
            idle_since: Time::START,
            has_sent_since_heard: false,
            idle_timeout,
            unanswered_since: None,
            answered_at: Time::START,
            acked_sent_at: Time::START,
            timeouts: 0,
            probes: 0,
            pings: false,
            nudges: NUDGES,
        }
    }

    /// The lower of the two ends' limits holds.
    pub(super) fn limit_idle_timeout(&mut self, peers: Span) {
        let limits = [self.idle_timeout, peers].into_iter().filter(|limit| *limit > Span::ZERO);
        self.idle_timeout = limits.min().unwrap_or_default();
    }

    pub(super) fn on_received(&mut self, now: Time) {
        (self.heard_at, self.idle_since, self.has_sent_since_heard, self.nudges) = (now, now, false, NUDGES);
    }

    pub(super) fn on_eliciting_sent(&mut self, now: Time) {
        self.unanswered_since.get_or_insert(now);
        if !std::mem::replace(&mut self.has_sent_since_heard, true) {
            self.idle_since = now;
        }
    }

    pub(super) fn is_peer_at_rest(&self, now: Time) -> bool {
        now > self.heard_at + REST
    }

    /// The peer has shown that it hears us.
    pub(super) fn on_answer(&mut self, now: Time) {
        (self.unanswered_since, self.answered_at) = (None, now);
    }

    /// RFC 9002 section 6.2.1.
    pub(super) fn on_progress(&mut self) {
        self.timeouts = 0;
    }

    pub(super) fn back_off(&mut self) {
        self.timeouts = self.timeouts.saturating_add(1);
    }

    /// If the link has been silent, a new request would like to know at once whether it is back.
    pub(super) fn on_request(&mut self) {
        self.nudges = NUDGES_FOR_REQUEST;
    }

    /// `timeout`, doubled for each in a row, but not past `longest`.
    pub(super) fn backed_off(&self, timeout: Span, longest: Span) -> Span {
        (timeout * (1 << self.timeouts.min(32))).min(longest.max(timeout))
    }
}

impl Quic {
    /// When [`Quic::handle_timeout`] and [`Quic::poll_transmit`] are next due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let due = if self.is_closed() {
            self.state.ends_at()
        } else {
            let ours = earliest(self.timers.wake_at, self.idle_deadline());
            earliest(
                earliest(ours, self.loss_timeout()),
                earliest(self.handshake_timeout(), self.validation_deadline()),
            )
        };
        due.map(|due| self.clock.instant(due))
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, now: Instant) {
        let now = self.advance(now);
        let is_due = |deadline: Option<Time>| deadline.is_some_and(|deadline| deadline <= now);
        if self.is_closed() {
            return self.state.on_time(now);
        }
        if is_due(self.idle_deadline()) {
            return self.abort(ConnectionError::TimedOut);
        }
        if is_due(self.validation_deadline()) {
            self.on_validation_failed();
        }
        if is_due(self.handshake_timeout()) {
            self.on_handshake_timeout();
        }
        if is_due(self.space.sent.loss_at()) {
            self.detect_losses(None);
        } else if is_due(self.loss_timeout()) {
            self.on_probe_timeout();
        }
    }

    /// Asks the peer for an acknowledgement at once, even if the window is full.
    pub fn ping(&mut self) {
        self.timers.pings = true;
    }

    /// When the first packet that asks for an answer was sent, since the peer's last ACK frame.
    pub fn unanswered_since(&self) -> Option<Instant> {
        self.timers.unanswered_since.map(|since| self.clock.instant(since))
    }

    /// The same, but counting the packets that the last ACK frame came too early for. While such frames keep
    /// coming, it stays within a third of a round trip of now, however long the queue.
    pub fn awaiting_since(&self) -> Option<Instant> {
        let largest = self.space.sent.largest_acked();
        let mut later = self
            .space
            .sent
            .in_flight()
            .filter(|packet| Some(packet.number) > largest && !packet.is_mtu_probe);
        let floor = self.answered_at().checked_sub(self.rtt() / 3);
        let since = later.next().map(|packet| self.clock.instant(packet.sent.at));
        since.map(|since| since.max(floor.unwrap_or(since))).into_iter().chain(self.unanswered_since()).min()
    }

    /// When the newest packet that the peer has acknowledged left.
    pub fn acked_sent_at(&self) -> Instant {
        self.clock.instant(self.timers.acked_sent_at)
    }

    /// When the peer last showed that it hears us.
    pub fn answered_at(&self) -> Instant {
        self.clock.instant(self.timers.answered_at)
    }

    /// Whether the path has of late kept packets for a round trip or more, and then delivered them.
    pub fn is_erratic(&self) -> bool {
        self.controller.is_erratic(self.now)
    }

    /// When a genuine packet last came.
    pub fn heard_at(&self) -> Instant {
        self.clock.instant(self.timers.heard_at)
    }

    /// How long the connection may be silent: the lower of the two ends' limits (RFC 9000 section 10.1).
    pub fn idle_timeout(&self) -> Duration {
        if self.timers.idle_timeout == Span::ZERO { Duration::MAX } else { self.timers.idle_timeout.into() }
    }

    /// RFC 9002 section 6.2.1.
    pub(super) fn probe_timeout(&self) -> Span {
        self.rtt.probe_timeout() + self.peer.max_ack_delay
    }

    /// How long an acknowledgement may take before it is overdue.
    pub(super) fn ack_timeout(&self) -> Span {
        self.controller.slow_rtt() + self.peer.max_ack_delay
    }

    /// Whether the link has stalled. A radio keeps all that it is given meanwhile, in front of whatever comes next.
    pub(super) fn is_stalled(&self) -> bool {
        // One packet that is overdue may just be lost, and a probe of the path's MTU often is.
        let second = self.space.sent.in_flight().filter(|packet| !packet.is_mtu_probe).nth(1);
        second.is_some_and(|packet| self.controller.is_stalled(self.now, packet.sent.at))
    }

    /// Whether it has stalled, and has not just begun a run of losses, in which copies are needed most.
    pub(super) fn is_surely_stalled(&self) -> bool {
        (self.space.sent.packets_in_flight() > LIKELY_RUN || self.controller.has_stalled(self.now))
            && self.is_stalled()
    }

    /// When an ACK frame must leave. Those that queue in a phone's uplink arrive together, and only hold up requests.
    pub(super) fn ack_due(&self) -> Option<Time> {
        let received = &self.space.received;
        let due = received.due()?;
        let is_backed_up = self.side.is_client()
            && self
                .space
                .sent
                .oldest()
                .is_some_and(|oldest| self.controller.is_backed_up(self.now, oldest.at));
        Some(if is_backed_up { due.max(received.thinned_due()) } else { due })
    }

    /// A 1-RTT packet has come. If that ends an outage, one acknowledged packet will show that the rest were lost.
    /// Meanwhile there is room for a few answers.
    #[inline]
    pub(super) fn on_peer_heard(&mut self) {
        let silence = self.now - self.timers.heard_at;
        if silence > 2 * self.peer.max_ack_delay
            && let Some(oldest) = self.space.sent.oldest()
            && silence.min(self.now - oldest.at) > 2 * self.ack_timeout()
        {
            self.timers.pings = true;
            self.written_off = self.space.sent.bytes_in_flight().saturating_sub(self.controller.window());
        }
    }

    /// Has a PING sent if the peer has been silent for too long.
    pub(super) fn poll_quick_probe(&mut self) {
        if self.quick_probe_at().is_some_and(|at| at <= self.now) {
            (self.timers.pings, self.timers.nudges) = (true, self.timers.nudges.saturating_sub(1));
        }
    }

    /// When to send a PING, if the peer stays silent.
    pub(super) fn quick_probe_at(&self) -> Option<Time> {
        let sent_at = self.space.sent.timed_from.filter(|_| self.is_confirmed())?;
        // If the last few acknowledgements were lost, no more will come unless something asks for one.
        let is_exposed =
            self.space.sent.bytes_in_flight() > 4 * u64::from(self.mtu.current()) && self.repair.is_needed();
        if is_exposed
            && self.timers.nudges > 0
            && let Some(oldest) = self.space.sent.oldest()
        {
            let gap = (self.controller.rtt() / 4).max(self.peer.max_ack_delay);
            return Some((sent_at.max(self.timers.heard_at) + gap).max(oldest.at + self.ack_timeout()));
        }
        let since = self.timers.unanswered_since.filter(|_| self.side.is_client())?;
        // A run of losses can take the first few probes after an outage, and a whole flight waits for them.
        let hurries = is_exposed && !self.controller.is_prone_to_stalls(self.now);
        let interval = PROBE_INTERVAL.max(self.controller.rtt() * 3 / 2) / if hurries { 3 } else { 1 };
        Some(sent_at + interval).filter(|at| *at < since + PROBE_FOR)
    }

    /// RFC 9000 section 10.1.
    fn idle_deadline(&self) -> Option<Time> {
        let limit = Some(self.timers.idle_timeout).filter(|limit| *limit > Span::ZERO)?;
        Some(self.timers.idle_since + limit.max(3 * self.probe_timeout()))
    }

    /// When a 1-RTT packet next counts as lost, or else the probe timeout (RFC 9002 section 6.2.1).
    fn loss_timeout(&self) -> Option<Time> {
        let sent = &self.space.sent;
        sent.loss_at().or_else(|| {
            let from = sent.timed_from.filter(|_| !sent.is_idle() && self.is_confirmed())?;
            Some(from + self.timers.backed_off(self.probe_timeout(), self.longest_probe_timeout(from)))
        })
    }

    /// What the probe timeout backs off to, for a packet sent at `sent_at`.
    fn longest_probe_timeout(&self, sent_at: Time) -> Span {
        if self.timers.timeouts < TIMEOUTS_WITH_DATA {
            PROBE_FOR
        } else if self.timers.unanswered_since.is_some_and(|since| sent_at > since + PROBE_FOR) {
            GONE_PROBE_TIMEOUT.max((sent_at - self.timers.heard_at) / 4)
        } else {
            // That leaves time for the probe, its answer and the data, and on a lossy link for a second try.
            let left = RECOVERY - (2 * self.controller.base_rtt()).min(RECOVERY);
            left / if self.repair.has_lost() { 2 } else { 1 }
        }
    }

    /// RFC 9002 section 6.2.4.
    fn on_probe_timeout(&mut self) {
        self.timers.back_off();
        (self.timers.pings, self.space.sent.timed_from) = (true, Some(self.now));
        if self.timers.timeouts <= TIMEOUTS_WITH_DATA {
            if self.controller.is_prone_to_stalls(self.now) || self.controller.is_at_ceiling(self.now) {
                // The data is most likely in the radio's queue, or would be dropped. The PING's answer will show a loss.
                return;
            }
            self.timers.probes = 2;
            self.resend_oldest(2);
        } else {
            self.ecn.on_silence();
        }
    }
}
