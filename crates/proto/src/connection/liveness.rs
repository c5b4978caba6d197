//! Deadlines, pings and the silence limit, which together leave no request hanging.

use std::time::{Duration, Instant};

use super::request::{Phase, Request};
use super::{Connection, earliest};
use crate::config::Timeouts;
use crate::error::{Cause, ConnectionError, Failure};
use crate::quic::StreamId;

/// A timer that is this late tells of a suspended process, and not of a busy one.
const SUSPENSION: Duration = Duration::from_secs(1);
/// How long a process that has woken has to read its socket, before any timer runs.
const WAKING: Duration = Duration::from_millis(20);
/// A limit that is found to have passed is put off by as long as it was missed, up to this. The answer may have
/// arrived meanwhile, or be about to come again if the socket's buffer could not hold it.
const GRACE: Duration = Duration::from_secs(2);

/// Short enough to keep a NAT mapping alive.
const RESTING_PING_INTERVAL: Duration = Duration::from_secs(10);
/// However short an idle timeout the peer asks for, it cannot make us ping faster than this.
const SHORTEST_PING_INTERVAL: Duration = Duration::from_millis(500);

/// The clocks of a connection. None of them runs while it is idle.
pub(super) struct Liveness {
    started: Instant,
    /// Silence before this moment does not count: no request was open, or we were not running.
    listening_since: Instant,
    /// When a datagram last arrived or a ping last left.
    last_contact: Instant,
    /// When a request last opened or a body last moved.
    last_progress: Instant,
    /// No request's deadline is earlier. One timer serves them all, since few ever expire.
    next_sweep: Option<Instant>,
    /// No timer runs before this.
    waking_until: Option<Instant>,
    /// No limit ends anything before this.
    grace_until: Option<Instant>,
}

impl Liveness {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            started: now,
            listening_since: now,
            last_contact: now,
            last_progress: now,
            next_sweep: None,
            waking_until: None,
            grace_until: None,
        }
    }

    pub(super) fn heard(&mut self, now: Instant) {
        self.last_contact = now;
    }

    /// When a timer that is due at `due` may run.
    pub(super) fn once_awake(&self, due: Instant) -> Instant {
        self.waking_until.map_or(due, |until| until.max(due))
    }

    pub(super) fn last_contact(&self) -> Instant {
        self.last_contact
    }

    /// An answer cannot be expected before the upload has ended.
    pub(super) fn on_upload(&mut self, now: Instant, request: &mut Request) {
        if request.inbound.phase == Phase::Head {
            request.inbound.deadline = self.after(now, request.timeouts.head);
        }
    }

    pub(super) fn on_write(&mut self, now: Instant, request: &mut Request, progress: bool) {
        if progress {
            self.last_progress = now;
        }
        let outbound = &mut request.outbound;
        if outbound.outbox.is_empty() {
            outbound.deadline = None;
        } else if progress || outbound.deadline.is_none() {
            outbound.deadline = self.after(now, request.timeouts.body_stall);
        }
    }

    pub(super) fn on_read(&mut self, now: Instant, request: &mut Request, starved: bool) {
        let inbound = &mut request.inbound;
        inbound.starved = starved;
        if starved {
            inbound.deadline = inbound.deadline.or_else(|| now.checked_add(request.timeouts.body_stall));
            self.next_sweep = earliest([self.next_sweep, inbound.deadline]);
        } else {
            inbound.deadline = None;
            self.last_progress = now;
        }
    }

    /// A deadline that the sweep will see. A limit too long for the clock never expires.
    fn after(&mut self, now: Instant, limit: Duration) -> Option<Instant> {
        let deadline = now.checked_add(limit);
        self.next_sweep = earliest([self.next_sweep, deadline]);
        deadline
    }
}

impl Request {
    /// A body that the application is not asking for is back-pressure, not a stall.
    fn deadline(&self) -> Option<Instant> {
        let awaited = self.inbound.phase == Phase::Head || self.inbound.starved;
        earliest([self.inbound.deadline.filter(|_| awaited), self.outbound.deadline])
    }
}

impl Connection {
    /// Changes the limits of an open request. Those that are running start again.
    pub fn set_timeouts(&mut self, now: Instant, id: StreamId, timeouts: Timeouts) {
        let Some(request) = self.requests.get_mut(&id) else { return };
        request.timeouts = timeouts;
        request.inbound.deadline = match request.inbound.phase {
            Phase::Head => self.liveness.after(now, timeouts.head),
            _ if request.inbound.starved => self.liveness.after(now, timeouts.body_stall),
            _ => None,
        };
        request.outbound.deadline = None;
        self.liveness.on_write(now, request, false);
    }

    pub(super) fn open_request(&mut self, now: Instant, id: StreamId, mut request: Request) {
        let liveness = &mut self.liveness;
        if self.requests.is_empty() {
            (liveness.listening_since, liveness.last_contact, liveness.next_sweep) = (now, now, None);
        }
        liveness.last_progress = now;
        request.inbound.deadline = liveness.after(now, request.timeouts.head);
        self.requests.insert(id, Box::new(request));
    }

    /// Whether timers must wait, since the process has just woken and has yet to read what came meanwhile.
    pub(super) fn is_waking(&mut self, now: Instant) -> bool {
        if self.poll_timeout().is_some_and(|due| now.saturating_duration_since(due) >= SUSPENSION) {
            // The silence was our own.
            self.liveness.listening_since = now;
            self.liveness.waking_until = Some(now + WAKING);
        }
        self.liveness.waking_until.take_if(|until| *until <= now);
        self.liveness.waking_until.is_some()
    }

    pub(super) fn liveness_due(&self) -> Option<Instant> {
        earliest([self.limit_due(), self.ping_due()])
    }

    pub(super) fn check_liveness(&mut self, now: Instant) {
        let passed = |deadline: Option<Instant>| deadline.is_some_and(|deadline| deadline <= now);
        if passed(self.ping_due()) {
            self.quic.ping();
            self.liveness.last_contact = now;
        }
        let Some(late) = self.limit_due().and_then(|due| now.checked_duration_since(due)) else { return };
        let had_grace = self.liveness.grace_until.take().is_some_and(|until| now < until + SUSPENSION);
        if !late.is_zero() && !had_grace {
            self.liveness.grace_until = Some(now + late.min(GRACE));
        } else if passed(self.handshake_deadline()) {
            self.terminate(now, ConnectionError::HandshakeTimeout);
        } else if passed(self.silence_deadline()) {
            self.terminate(now, ConnectionError::Silent);
        } else {
            self.sweep(now);
        }
    }

    fn limit_due(&self) -> Option<Instant> {
        let of_requests = [self.silence_deadline(), self.liveness.next_sweep];
        let of_requests = earliest(of_requests).filter(|_| !self.requests.is_empty());
        earliest([self.handshake_deadline(), of_requests])
            .map(|due| due.max(self.liveness.grace_until.unwrap_or(due)))
    }

    fn sweep(&mut self, now: Instant) {
        let expired =
            self.requests.iter().filter(|(_, request)| request.deadline().is_some_and(|at| at <= now));
        let expired: Vec<_> = expired.map(|(&id, request)| (id, request.inbound.phase)).collect();
        for (id, phase) in expired {
            let cause = if phase == Phase::Head { Cause::HeadTimeout } else { Cause::BodyStalled };
            self.fail(id, self.giving_up_code(id), Failure::unknown(cause));
        }
        self.liveness.next_sweep = earliest(self.requests.values().map(|request| request.deadline()));
    }

    /// A client also waits for SETTINGS. A server can serve without them.
    fn handshake_deadline(&self) -> Option<Instant> {
        let done = self.connected || (self.is_server() && !self.quic.is_handshaking());
        if done {
            return None;
        }
        let mut limit = self.config.handshake_limit;
        if self.is_server() && self.quic.has_peer_answered() {
            // The address is no forgery. A stock client doubles its wait after each loss, and may already have
            // sent requests, which would all fail.
            limit = limit.max(self.config.silence_limit);
        }
        self.liveness.started.checked_add(limit)
    }

    fn ping_due(&self) -> Option<Instant> {
        if self.requests.is_empty() {
            return None;
        }
        let Liveness { last_contact, last_progress, .. } = self.liveness;
        // Only a long poll or an event stream stays quiet past the usual deadline. It must not keep the
        // radio awake, so it is checked less often.
        let resting = last_contact.saturating_duration_since(last_progress) > self.config.timeouts.head;
        let interval = match self.quic.unanswered_since() {
            None if resting => self.config.ping_interval.max(RESTING_PING_INTERVAL),
            _ => self.config.ping_interval,
        };
        // A peer may ask for an idle timeout that is shorter than either (RFC 9114 section 5.1).
        last_contact.checked_add(interval.min((self.quic.idle_timeout() / 3).max(SHORTEST_PING_INTERVAL)))
    }

    fn silence_deadline(&self) -> Option<Instant> {
        self.quic
            .unanswered_since()?
            .max(self.liveness.listening_since)
            .checked_add(self.config.silence_limit)
    }
}
