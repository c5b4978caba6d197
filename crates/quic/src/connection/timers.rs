//! The connection's timers: which is due next, what each does, and the idle timeout.

use std::time::{Duration, Instant};

use super::Quic;
use crate::config::SecondPath;
use crate::error::ConnectionError;
use crate::path::Probe;
use crate::time::{Span, Time, earliest};

/// A timer that is this late tells of a suspended process, and not of a busy one.
const SUSPENSION: Span = Span::from_secs(1);

/// Ends a connection that has been silent for too long (RFC 9000 section 10.1).
#[derive(Debug)]
pub(super) struct IdleTimer {
    /// When a genuine packet last came, or the first ack-eliciting packet left after that.
    since: Time,
    has_sent_since_heard: bool,
    limit: Option<Span>,
}

impl IdleTimer {
    /// A `limit` of zero is none.
    pub(super) fn new(limit: Span) -> Self {
        let mut timer = Self { since: Time::START, has_sent_since_heard: false, limit: None };
        timer.limit_to(limit);
        timer
    }

    /// The lower of the two ends' limits holds.
    pub(super) fn limit_to(&mut self, limit: Span) {
        if limit > Span::ZERO {
            self.limit = Some(self.limit.map_or(limit, |ours| ours.min(limit)));
        }
    }

    pub(super) fn on_received(&mut self, now: Time) {
        self.since = now;
        self.has_sent_since_heard = false;
    }

    pub(super) fn on_eliciting_sent(&mut self, now: Time) {
        if !self.has_sent_since_heard {
            self.since = now;
            self.has_sent_since_heard = true;
        }
    }
}

impl Quic {
    /// When [`Quic::handle_timeout`] and [`Quic::poll_transmit`] are next due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.next_timer().map(|due| self.clock.instant(due))
    }

    /// Call it before the connection's time moves on to `now`.
    #[inline]
    pub(super) fn notice_suspension(&mut self, now: Time) {
        if now >= self.now + SUSPENSION && self.next_timer().is_some_and(|due| now >= due + SUSPENSION) {
            self.woke_at = now;
        }
    }

    fn next_timer(&self) -> Option<Time> {
        if self.is_closed() {
            self.state.due()
        } else {
            let ours = earliest(self.wake_at, self.idle_deadline());
            earliest(
                earliest(ours, self.loss_timeout()),
                earliest(self.handshake_timeout(), self.path.validation_deadline()),
            )
        }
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
        if is_due(self.path.validation_deadline()) {
            self.on_validation_failed();
        }
        if is_due(self.handshake_timeout()) {
            self.on_handshake_timeout();
        }
        if is_due(self.path.sent.loss_at()) {
            self.detect_losses(None);
        } else if is_due(self.loss_timeout()) {
            match self.path.on_probe_timeout(now) {
                Probe::Ping => {}
                Probe::Data { packets } => self.resend_oldest(packets.into()),
            }
            self.repeat_abandonments();
        }
    }

    /// Asks the peer for an acknowledgement at once, even if the window is full.
    pub fn ping(&mut self) {
        if !self.is_confirmed() {
            // The peer may be unable to read it until the handshake's last flight has been sent again.
            self.path.contact.on_progress();
        }
        self.path.contact.pings = true;
        // A write may be waiting for the answer.
        if self.peer.second_path == SecondPath::Always {
            self.paths_mut().filter(|path| path.can_send()).for_each(|path| path.contact.pings = true);
        }
    }

    /// When the first packet that asks for an answer was sent, since the peer's last ACK frame.
    pub fn unanswered_since(&self) -> Option<Instant> {
        // An answer by any path shows that the peer is there.
        let since = self.path.contact.unanswered_since?;
        Some(self.clock.instant(since.max(self.greatest(|path| path.contact.answered_at))))
    }

    /// The same, but counting the packets that the last ACK frame came too early for. While such frames keep
    /// coming, it stays within a third of a round trip of now, however long the queue.
    ///
    /// The silence of one path of two says nothing of the peer. So it is no earlier than when the other is asked,
    /// which may be yet to come.
    pub fn awaiting_since(&self) -> Option<Instant> {
        let floor = self.answered_at().checked_sub(self.rtt() / 3);
        let since = self.path.awaited_since().map(|since| self.clock.instant(since));
        let since = since
            .map(|since| since.max(floor.unwrap_or(since)))
            .into_iter()
            .chain(self.unanswered_since())
            .min()?;
        Some(self.second_path_asked_at().map_or(since, |asked| since.max(self.clock.instant(asked))))
    }

    /// When the newest packet that the peer has acknowledged left.
    pub fn acked_sent_at(&self) -> Instant {
        self.clock.instant(self.greatest(|path| path.contact.acked_sent_at))
    }

    /// When the peer last showed that it hears us.
    pub fn answered_at(&self) -> Instant {
        self.clock.instant(self.greatest(|path| path.contact.answered_at))
    }

    /// Whether the path has of late kept packets for a round trip or more, and then delivered them.
    pub fn is_erratic(&self) -> bool {
        self.path.controller.is_erratic(self.now)
    }

    /// When a genuine packet last came.
    pub fn heard_at(&self) -> Instant {
        self.clock.instant(self.greatest(|path| path.contact.heard_at))
    }

    /// How long the connection may be silent: the lower of the two ends' limits (RFC 9000 section 10.1).
    pub fn idle_timeout(&self) -> Duration {
        self.idle.limit.map_or(Duration::MAX, Duration::from)
    }

    /// An ack-eliciting packet has left.
    pub(super) fn on_eliciting_sent(&mut self) {
        self.idle.on_eliciting_sent(self.now);
        self.path.contact.on_eliciting_sent(self.now);
    }

    /// When to send a PING, if the peer stays silent.
    pub(super) fn quick_probe_at(&self) -> Option<Time> {
        if !self.is_confirmed() || self.repair.paused {
            return None;
        }
        self.path.quick_probe_at(self.now, self.side, self.repair.is_needed(&self.path.radio))
    }

    /// RFC 9000 section 10.1.
    fn idle_deadline(&self) -> Option<Time> {
        Some(self.idle.since + self.idle.limit?.max(3 * self.path.probe_timeout()))
    }

    /// When a 1-RTT packet next counts as lost, or else the probe timeout (RFC 9002 section 6.2.1).
    fn loss_timeout(&self) -> Option<Time> {
        match self.path.sent.loss_at() {
            None if self.is_confirmed() => self.path.probe_at(self.repair.paused),
            loss_at => loss_at,
        }
    }
}
