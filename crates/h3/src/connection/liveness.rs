//! Deadlines, pings and the silence limit, which together leave no request hanging.

use std::ops::Range;
use std::time::{Duration, Instant};

use super::Connection;
use super::request::{Phase, Request};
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

/// How soon a client first pings, once a request has been acknowledged and not answered. An edge that dies just
/// then owes nothing, so only a ping can show it.
const FIRST_PING: Duration = Duration::from_millis(100);
/// After a silence this long, a client pings at that pace for as long again, while it awaits answers. The peer's timers
/// have backed off, and only an acknowledgement shows it a loss soon.
const CONVALESCENCE: Duration = Duration::from_secs(2);
/// Short enough to keep a NAT mapping alive.
const LONGEST_PING_INTERVAL: Duration = Duration::from_secs(20);
/// A silence this long is the link's doing, and no stall of a response.
const OUTAGE: Duration = Duration::from_secs(2);
/// How long a stall is remembered.
const STALL_MEMORY: Duration = Duration::from_secs(300);
/// After this many silence limits a client's connection ends, however young its requests are.
const MAX_SILENCE: u32 = 6;
/// Longer than a request's usual deadline. Only streams wait so long, and they are in less of a hurry.
const LONG_SILENCE: Duration = Duration::from_secs(80);
const LONG_SILENCE_PING_INTERVAL: Duration = Duration::from_secs(5);
const LONGEST_HANDSHAKE: Duration = Duration::from_secs(60);
/// However short an idle timeout the peer asks for, it cannot make us ping faster than this.
const SHORTEST_PING_INTERVAL: Duration = Duration::from_millis(500);

/// The clocks of a connection. None of them runs while it is idle.
pub(super) struct Liveness {
    started: Instant,
    /// A server can afford a long handshake, though the client's address may be forged.
    can_afford_to_wait: bool,
    /// Silence before this moment does not count: no request was open, or we were not running.
    listening_since: Instant,
    /// When a datagram last arrived or a ping last left.
    last_contact: Instant,
    last_heard: Instant,
    /// When a request last opened or a body last moved.
    last_progress: Instant,
    last_opened: Instant,
    has_pinged_since_progress: bool,
    /// The usual gap between the pieces of a body, since the last request opened.
    pace: Duration,
    /// The longest recent silence that the peer ended, and when.
    longest_stall: (Duration, Instant),
    convalescent_until: Instant,
    /// When a server's last outage began and ended.
    last_outage: Option<Range<Instant>>,
    /// The requests that opened before this have been held to the silence limit already.
    silence_checked_to: Instant,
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
            can_afford_to_wait: false,
            listening_since: now,
            last_contact: now,
            last_heard: now,
            last_progress: now,
            last_opened: now,
            has_pinged_since_progress: false,
            pace: Duration::ZERO,
            longest_stall: (Duration::ZERO, now),
            convalescent_until: now,
            last_outage: None,
            silence_checked_to: now,
            next_sweep: None,
            waking_until: None,
            grace_until: None,
        }
    }

    fn on_progress(&mut self, now: Instant) {
        let gap = now.saturating_duration_since(self.last_progress);
        // The pieces of one event say nothing of the time until the next.
        if gap >= FIRST_PING {
            self.pace = gap.max(self.pace * 3 / 4);
        }
        (self.last_progress, self.has_pinged_since_progress) = (now, false);
    }

    /// When a timer that is due at `due` may run.
    pub(super) fn once_awake(&self, due: Instant) -> Instant {
        self.waking_until.map_or(due, |until| until.max(due))
    }

    pub(super) fn last_contact(&self) -> Instant {
        self.last_contact
    }

    pub(super) fn last_heard(&self) -> Instant {
        self.last_heard
    }

    /// An answer cannot be expected before the upload has ended.
    pub(super) fn on_upload(&mut self, now: Instant, request: &mut Request, is_client: bool) {
        if request.inbound.phase == Phase::Head {
            request.inbound.deadline = self.after(now, request.timeouts.head);
        } else if is_client && request.inbound.deadline.is_some() {
            // Nor can the end of an early answer.
            request.inbound.deadline = self.after(now, request.timeouts.body_stall);
        }
    }

    pub(super) fn on_write(&mut self, now: Instant, request: &mut Request, progress: bool) {
        if progress {
            self.on_progress(now);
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
            self.on_progress(now);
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
    fn is_awaited(&self) -> bool {
        self.inbound.phase == Phase::Head || self.inbound.starved
    }

    /// Whether more is sure to come. A body of unknown length may be a stream with nothing to say.
    fn is_incomplete(&self) -> bool {
        self.inbound.phase == Phase::Head || (self.inbound.starved && self.inbound.length.0.is_some())
    }

    fn deadline(&self) -> Option<Instant> {
        earliest([self.inbound.deadline.filter(|_| self.is_awaited()), self.outbound.deadline])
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
        liveness.on_progress(now);
        (liveness.last_opened, liveness.pace, request.opened) = (now, Duration::ZERO, Some(now));
        request.inbound.deadline = liveness.after(now, request.timeouts.head);
        self.requests.insert(id, Box::new(request));
    }

    /// Has a server allow the handshake as long as if the client had answered from its address.
    pub fn wait_long_for_handshake(&mut self) {
        self.liveness.can_afford_to_wait = true;
    }

    /// The longest recent silence that the peer ended.
    pub fn longest_stall(&self) -> Duration {
        self.liveness.longest_stall.0
    }

    /// Since when requests have been open without a break, and the process awake.
    pub fn listening_since(&self) -> Instant {
        self.liveness.listening_since
    }

    /// How long a request may wait in silence.
    pub fn silence_limit(&self) -> Duration {
        if self.is_server() { self.config.silence_limit } else { self.config.effective_silence_limit() }
    }

    /// A datagram has been taken in. Before it, the peer had owed an answer since `unanswered_since`.
    pub(super) fn heard(&mut self, now: Instant, unanswered_since: Option<Instant>) {
        // With no request open, little is sent, and a short run of losses makes a long silence.
        let is_watching = !self.is_server() && !self.requests.is_empty();
        // Acknowledgements are not acknowledged, so a client that only receives would never know that it is heard.
        if is_watching
            && self.quic.unanswered_since().is_none()
            && now.saturating_duration_since(self.quic.answered_at()) > self.idle_ping_interval()
        {
            self.quic.ping();
        }
        let liveness = &mut self.liveness;
        liveness.last_contact = now;
        liveness.last_heard = now;
        if self.quic.side().is_server()
            && let Some(since) = unanswered_since
            && now >= since + OUTAGE
            && self.quic.unanswered_since() != Some(since)
        {
            liveness.last_outage = Some(since..now);
        }
        if let Some(since) =
            unanswered_since.filter(|&since| is_watching && self.quic.unanswered_since() != Some(since))
        {
            let stall = now.saturating_duration_since(since.max(liveness.listening_since));
            if stall >= CONVALESCENCE {
                liveness.convalescent_until = now + CONVALESCENCE;
            }
            let (longest, ended) = liveness.longest_stall;
            if stall >= longest || now > ended + STALL_MEMORY {
                liveness.longest_stall = (stall, now);
            }
        }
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
            (self.liveness.last_contact, self.liveness.has_pinged_since_progress) = (now, true);
        }
        let Some(late) = self.limit_due().and_then(|due| now.checked_duration_since(due)) else { return };
        let had_grace = self.liveness.grace_until.take().is_some_and(|until| now < until + SUSPENSION);
        if !late.is_zero() && !had_grace {
            self.liveness.grace_until = Some(now + late.min(GRACE));
        } else if passed(self.handshake_deadline()) {
            self.terminate(now, ConnectionError::HandshakeTimeout);
        } else if passed(self.silence_deadline()) {
            self.end_silent_requests(now);
        } else if passed(self.watch_deadline()) {
            self.end_unheard_requests(now);
        } else {
            self.sweep(now);
        }
    }

    fn limit_due(&self) -> Option<Instant> {
        let of_requests = [self.silence_deadline(), self.watch_deadline(), self.liveness.next_sweep];
        let of_requests = earliest(of_requests).filter(|_| !self.requests.is_empty());
        earliest([self.handshake_deadline(), of_requests])
            .map(|due| due.max(self.liveness.grace_until.unwrap_or(due)))
    }

    /// A client keeps the connection for the requests that have not waited so long, as it would outlast a tunnel.
    fn end_silent_requests(&mut self, now: Instant) {
        let limit = self.silence_limit();
        let is_old = |request: &Request| request.opened.is_none_or(|opened| now - opened >= limit);
        let oldest_left =
            earliest(self.requests.values().filter(|request| !is_old(request)).map(|request| request.opened));
        let is_hopeless = self
            .silence_began()
            .is_some_and(|since| now - since >= self.config.silence_limit.saturating_mul(MAX_SILENCE));
        let Some(oldest_left) = oldest_left.filter(|_| !self.is_server() && !is_hopeless) else {
            return self.terminate(now, ConnectionError::Silent);
        };
        self.liveness.silence_checked_to = oldest_left;
        let ended = self.requests.iter().filter(|(_, request)| is_old(request) && request.is_awaited());
        for id in Vec::from_iter(ended.map(|(&id, _)| id)) {
            self.fail(
                id,
                self.giving_up_code(id),
                Failure::unknown(Cause::Connection(ConnectionError::Silent)),
            );
        }
    }

    fn sweep(&mut self, now: Instant) {
        let outage = self.outage(now);
        let pause_since = |since: Instant| {
            outage.as_ref().map_or(Duration::ZERO, |it| it.end.saturating_duration_since(it.start.max(since)))
        };
        let is_client = !self.is_server();
        for (&id, request) in &mut self.requests {
            let Timeouts { head, body_stall } = request.timeouts;
            if request.inbound.phase == Phase::Head
                && let Some(opened) = request.opened
                && outage.is_some()
            {
                put_off(&mut request.inbound.deadline, opened + pause_since(opened), head);
            }
            // On a slow link a writer waits long for room, while what it wrote before is still arriving.
            let Some(acked_at) = self.quic.acknowledged_at(id) else { continue };
            put_off(&mut request.outbound.deadline, acked_at + pause_since(acked_at), body_stall);
            if is_client && request.is_upload() {
                let limit = if request.inbound.phase == Phase::Head { head } else { body_stall };
                put_off(&mut request.inbound.deadline, acked_at, limit);
            }
        }
        let expired =
            self.requests.iter().filter(|(_, request)| request.deadline().is_some_and(|at| at <= now));
        let expired: Vec<_> = expired.map(|(&id, request)| (id, request.inbound.phase)).collect();
        for (id, phase) in expired {
            let cause = if phase == Phase::Head { Cause::HeadTimeout } else { Cause::BodyStalled };
            self.fail(id, self.giving_up_code(id), Failure::unknown(cause));
        }
        self.liveness.next_sweep = earliest(self.requests.values().map(|request| request.deadline()));
    }

    /// The latest time for which a server's client was out of reach. The silence limit bounds it, and no earlier one
    /// counts, so a client cannot keep a response for ever by falling silent.
    fn outage(&self, now: Instant) -> Option<Range<Instant>> {
        match self.quic.unanswered_since() {
            Some(since) if self.is_server() && now >= since + OUTAGE => Some(since..now + OUTAGE),
            _ => self.liveness.last_outage.clone(),
        }
    }

    /// A client also waits for SETTINGS. A server can serve without them.
    fn handshake_deadline(&self) -> Option<Instant> {
        let done = self.connected || (self.is_server() && !self.quic.is_handshaking());
        if done {
            return None;
        }
        let mut limit = self.config.handshake_limit;
        if self.is_server() && (self.quic.has_peer_answered() || self.liveness.can_afford_to_wait) {
            // The client may have entered a tunnel, or be one that doubles its wait after each loss. It may already
            // have sent requests, which would all fail.
            limit = limit.max(self.config.silence_limit.min(LONGEST_HANDSHAKE));
        }
        self.liveness.started.checked_add(limit)
    }

    fn ping_due(&self) -> Option<Instant> {
        if self.requests.is_empty() {
            return None;
        }
        let Liveness { last_contact, last_progress, last_opened, has_pinged_since_progress, pace, .. } =
            self.liveness;
        let (usual, quiet) =
            (self.config.ping_interval, last_contact.saturating_duration_since(last_progress));
        let interval = if self.is_server() {
            usual
        } else if last_contact < self.liveness.convalescent_until
            && self.requests.values().any(|request| request.is_incomplete())
        {
            FIRST_PING.min(usual)
        } else if let Some(since) = self.silence_began() {
            if last_contact < since + LONG_SILENCE { usual } else { usual.max(LONG_SILENCE_PING_INTERVAL) }
        } else if self.only_listens() {
            LONGEST_PING_INTERVAL
        } else if !self.requests.values().any(|request| request.is_incomplete()) {
            // Each ping wakes the radio, so a stream is left alone until its next event is overdue.
            let wait =
                if has_pinged_since_progress { quiet * 4 } else { (pace + pace / 8).saturating_sub(quiet) };
            wait.min(LONGEST_PING_INTERVAL).max(usual)
        } else if last_progress == last_opened && !has_pinged_since_progress {
            FIRST_PING.min(usual)
        } else {
            // Noticing a dead edge adds at most a quarter to a long wait.
            (quiet / 4).min(LONGEST_PING_INTERVAL).max(usual)
        };
        let interval = interval.max(self.least_ping_interval());
        let interval = self.watch_interval().map_or(interval, |stated| stated.min(interval));
        // A peer may ask for an idle timeout that is shorter than any of these (RFC 9114 section 5.1).
        last_contact.checked_add(interval.min(self.idle_ping_interval()))
    }

    fn idle_ping_interval(&self) -> Duration {
        (self.quic.idle_timeout() / 3).max(SHORTEST_PING_INTERVAL)
    }

    pub(super) fn silence_began(&self) -> Option<Instant> {
        Some(self.quic.unanswered_since()?.max(self.liveness.listening_since))
    }

    fn silence_deadline(&self) -> Option<Instant> {
        self.silence_began()?.max(self.liveness.silence_checked_to).checked_add(self.silence_limit())
    }
}

/// Has a limit that is running last at least for `limit` after `from`.
fn put_off(deadline: &mut Option<Instant>, from: Instant, limit: Duration) {
    if let Some(old) = *deadline {
        *deadline = from.checked_add(limit).map(|new| new.max(old));
    }
}

pub(super) fn earliest(times: impl IntoIterator<Item = Option<Instant>>) -> Option<Instant> {
    times.into_iter().flatten().min()
}
