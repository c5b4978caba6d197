//! Draining with GOAWAY, and closing (RFC 9114 sections 5.2 and 5.3).

use std::time::{Duration, Instant};

use bytes::Bytes;

use super::request::{Phase, Request};
use super::{Connection, Event, LAST_WORD_TIME};
use crate::error::{Cause, Code, ConnectionError, Failure};
use crate::profile::Effect;
use crate::quic::StreamId;

/// The GOAWAY that refuses nothing, and only says to open no more requests.
const NO_REQUEST_REFUSED: u64 = (1 << 62) - 4;
/// Each step of a drain lasts long enough for its GOAWAY to be lost and sent again.
const STEP_ROUND_TRIPS: u32 = 4;
const SHORTEST_STEP: Duration = Duration::from_millis(100);
const LONGEST_STEP: Duration = Duration::from_secs(4);
/// Enough for a handshake that loses a few packets.
const REDIAL_TIME: Duration = Duration::from_secs(2);
/// A client that has sent no request for this long is taken to have none waiting.
const IDLE_TIME: Duration = Duration::from_secs(1);
/// How long a client that has been told to go away leaves the close to its server.
const LONGEST_LINGER: Duration = Duration::from_secs(10);
/// For how long after a drain begins a client that has no request is waited for, to acknowledge its GOAWAY.
const GOAWAY_PATIENCE: Duration = Duration::from_secs(3);
/// For how long a peer may be silent while messages to it are unacknowledged, if it could ask for them again.
const DELIVERY_PATIENCE: Duration = Duration::from_secs(15);

/// How far a connection is on its way to closing.
#[derive(Debug, Clone, Copy)]
pub(super) enum Shutdown {
    Open,
    /// The client has time to make another connection before it is sent GOAWAY.
    Forewarned {
        until: Instant,
        last_call: Instant,
    },
    /// The client has been told to stop, and is served while it stays busy. It may have opened more requests than it has
    /// had room to send.
    Announcing {
        next_look: Instant,
        last_call: Instant,
        /// The ID that was next at the last look, if the connection was idle then.
        was_idle_at: Option<u64>,
    },
    /// The client has been told to stop. Requests already on their way are still served.
    Announced {
        until: Instant,
    },
    /// The server has sent GOAWAY, and requests may still be open.
    Told {
        at: Instant,
    },
    /// The client has answered with a GOAWAY: it has no request left, and awaits nothing.
    Released {
        at: Instant,
    },
    /// No request from `first_refused` on is served. The connection closes when the rest are over, though
    /// not before `linger`.
    Draining {
        first_refused: u64,
        linger: Instant,
        /// Until when it also waits for its GOAWAY to be acknowledged, if its patience is brief.
        tell_until: Instant,
        patience: Patience,
    },
    /// Every request has been given up. The connection closes once the client has a head for each write.
    Closing {
        until: Instant,
    },
}

/// How long a peer that has gone silent is waited for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Patience {
    Brief,
    /// Until the silence limit.
    Full,
}

impl Shutdown {
    fn of_client(now: Instant, linger: Instant) -> Self {
        Self::Draining {
            first_refused: NO_REQUEST_REFUSED,
            linger,
            tell_until: now,
            patience: Patience::Brief,
        }
    }

    pub(super) fn admits(self, id: StreamId) -> bool {
        match self {
            Self::Draining { first_refused, .. } => u64::from(id) < first_refused,
            // The client may have been told that this one would not run.
            Self::Released { .. } | Self::Closing { .. } => false,
            _ => true,
        }
    }
}

impl Connection {
    /// Takes no more requests, lets the open ones finish, and then closes.
    pub fn go_away(&mut self, now: Instant) {
        let announced = Shutdown::Announced { until: now + self.step() };
        let is_server = self.is_server();
        let is_forewarned = self.is_asked_to_redial();
        match &mut self.shutdown {
            Shutdown::Open | Shutdown::Forewarned { .. } if is_server => {
                self.ours.send_goaway(&mut self.quic, NO_REQUEST_REFUSED);
                self.shutdown = announced;
            }
            Shutdown::Open if is_forewarned => self.shutdown = Shutdown::Told { at: now },
            Shutdown::Open => self.shutdown = Shutdown::of_client(now, now),
            Shutdown::Announcing { .. } => self.shutdown = announced,
            Shutdown::Draining { patience, .. } => *patience = Patience::Brief,
            Shutdown::Forewarned { .. }
            | Shutdown::Announced { .. }
            | Shutdown::Told { .. }
            | Shutdown::Released { .. }
            | Shutdown::Closing { .. } => {}
        }
    }

    /// As [`go_away`](Self::go_away), for a server whose end nobody waits for: a client in a tunnel loses nothing.
    ///
    /// Another server must have its address already. Larkwire's client is first asked to dial that. A client that goes on
    /// sending requests is refused none before `last_call`.
    pub fn go_away_patiently(&mut self, now: Instant, last_call: Instant) {
        if !self.is_server() || self.is_going_away() {
            return;
        }
        let mut until = now;
        if self.is_peer_larkwire() {
            self.ours.send_redial(&mut self.quic);
            until += REDIAL_TIME.max(2 * self.step());
        }
        self.shutdown = Shutdown::Forewarned { until, last_call };
    }

    /// Whether either end has begun to drain the connection.
    pub fn is_going_away(&self) -> bool {
        !matches!(self.shutdown, Shutdown::Open)
    }

    /// Closes. Open requests fail at once, with their outcome unknown.
    ///
    /// A server first tells a third party of its writes, as [`cancel`](Self::cancel) does, for up to [`LAST_WORD_TIME`].
    pub fn close(&mut self, now: Instant) {
        if !self.owes_last_words(now) {
            return self.close_at_once(now);
        }
        match self.shutdown {
            Shutdown::Closing { .. } => return,
            Shutdown::Draining { .. } => {}
            _ => self.ours.send_goaway(&mut self.quic, self.next_request),
        }
        self.shutdown = Shutdown::Closing { until: now + LAST_WORD_TIME };
        for id in self.request_ids() {
            let failure = Failure::unknown(Cause::Connection(ConnectionError::Closed));
            self.fail(id, self.giving_up_code(id), failure);
        }
        self.close_if_heard(now);
    }

    /// The same with no wait, for a caller that will run the connection no longer.
    pub fn close_at_once(&mut self, now: Instant) {
        self.terminate(now, ConnectionError::Closed);
    }

    pub(super) fn is_closing(&self) -> bool {
        matches!(self.shutdown, Shutdown::Closing { .. })
    }

    pub(super) fn close_if_heard(&mut self, now: Instant) {
        if self.is_closing() && !self.owes_last_words(now) {
            self.close_at_once(now);
        }
    }

    /// Ends it as the silence limit would, for a caller who knows that the silence is the peer's.
    pub fn give_up(&mut self, now: Instant) {
        self.terminate(now, ConnectionError::Silent);
    }

    /// Both directions of a request are over, though QUIC may still be delivering ours.
    pub(super) fn on_request_over(&mut self, id: StreamId, request: &Request) {
        if self.is_server() && request.profile.effect == Effect::Write {
            self.note_answered_write(id);
        }
    }

    pub(super) fn note_answered_write(&mut self, id: StreamId) {
        if self.answered_writes.len() == self.answered_writes.capacity() {
            self.answered_writes.retain(|id| self.quic.is_delivering(*id));
            self.answered_writes.reserve(self.answered_writes.len());
        }
        self.answered_writes.push(id);
    }

    /// The server sent GOAWAY.
    pub(super) fn on_goaway(&mut self, now: Instant, first_refused: u64) {
        if !self.is_going_away() {
            self.events.push_back(Event::GoingAway);
        }
        self.shutdown = Shutdown::Told { at: now };
        for id in self.request_ids() {
            // A response that has begun proves that its request ran, whatever the GOAWAY says.
            if u64::from(id) >= first_refused && self.requests[&id].inbound.phase == Phase::Head {
                self.fail(id, Code::REQUEST_CANCELLED, Failure::refused(Cause::GoingAway));
            }
        }
    }

    /// From other clients it speaks only of pushes.
    pub(super) fn on_client_goaway(&mut self, now: Instant) {
        if self.is_going_away() && self.is_peer_larkwire() {
            self.shutdown = Shutdown::Released { at: now };
        }
    }

    pub(super) fn is_peer_larkwire(&self) -> bool {
        self.peer_settings.as_ref().is_some_and(|settings| settings.decoder_limits().compact)
    }

    pub(super) fn shutdown_due(&self) -> Option<Instant> {
        match self.shutdown {
            Shutdown::Open => None,
            Shutdown::Forewarned { until: due, .. }
            | Shutdown::Announcing { next_look: due, .. }
            | Shutdown::Announced { until: due, .. }
            | Shutdown::Closing { until: due } => Some(due),
            Shutdown::Told { at: due }
            | Shutdown::Released { at: due }
            | Shutdown::Draining { linger: due, .. } => self.requests.is_empty().then_some(due),
        }
    }

    pub(super) fn check_shutdown(&mut self, now: Instant) {
        if self.closed.is_some() || self.shutdown_due().is_none_or(|due| due > now) {
            return;
        }
        match self.shutdown {
            Shutdown::Open => {}
            Shutdown::Released { .. } | Shutdown::Closing { .. } => self.close_at_once(now),
            Shutdown::Told { .. } => {
                if self.is_peer_larkwire() {
                    self.ours.send_goaway(&mut self.quic, 0);
                }
                // The server closes once all that it sent is acknowledged. If the client closed first and its last packets
                // were lost, nobody would be left to answer the server, which would wait out its whole drain.
                self.shutdown = Shutdown::of_client(now, now + self.config.silence_limit.min(LONGEST_LINGER));
            }
            Shutdown::Forewarned { last_call, .. } => {
                self.ours.send_goaway(&mut self.quic, NO_REQUEST_REFUSED);
                self.shutdown =
                    Shutdown::Announcing { next_look: now + self.step(), last_call, was_idle_at: None };
            }
            Shutdown::Announcing { last_call, was_idle_at, .. } => {
                let has_heard = self.ours.is_control_acknowledged(&self.quic);
                let is_idle =
                    has_heard && self.requests.is_empty() && !self.is_delivering(now, Patience::Full);
                let has_stayed_idle = is_idle && was_idle_at == Some(self.next_request);
                if has_stayed_idle || has_heard && now >= last_call {
                    self.name_last_request(now, Patience::Full);
                } else {
                    let was_idle_at = is_idle.then_some(self.next_request);
                    let next_look = now + self.step().max(IDLE_TIME);
                    self.shutdown = Shutdown::Announcing { next_look, last_call, was_idle_at };
                }
            }
            Shutdown::Announced { .. } => self.name_last_request(now, Patience::Brief),
            Shutdown::Draining { first_refused, tell_until, patience, .. } => {
                // Only the last GOAWAY proves to a client that what it sends next has not run.
                let may_tell = now < tell_until || patience == Patience::Full;
                let is_telling = may_tell && !self.ours.is_control_acknowledged(&self.quic);
                if is_telling || self.is_delivering(now, patience) || self.may_be_reading(now) {
                    let linger = now + SHORTEST_STEP;
                    self.shutdown = Shutdown::Draining { first_refused, linger, tell_until, patience };
                } else {
                    self.close_at_once(now);
                }
            }
        }
    }

    fn name_last_request(&mut self, now: Instant, patience: Patience) {
        self.ours.send_goaway(&mut self.quic, self.next_request);
        self.shutdown = Shutdown::Draining {
            first_refused: self.next_request,
            linger: now + self.step(),
            tell_until: now + GOAWAY_PATIENCE,
            patience,
        };
    }

    /// Whether closing would discard responses, or uploads that were answered early, that may yet arrive.
    fn is_delivering(&self, now: Instant, patience: Patience) -> bool {
        let silence =
            self.quic.unanswered_since().map_or(Duration::ZERO, |since| now.saturating_duration_since(since));
        let has_answered_a_write = self.answered_writes.iter().any(|id| self.quic.is_delivering(*id));
        let limit = if has_answered_a_write || patience == Patience::Full {
            self.config.silence_limit
        } else {
            self.config.silence_limit.min(DELIVERY_PATIENCE)
        };
        self.quic.sending_streams() > self.ours.open_streams() && silence < limit
    }

    /// Ends the connection, and with it every request that can no longer finish.
    pub(super) fn terminate(&mut self, now: Instant, error: ConnectionError) {
        if self.closed.is_some() {
            return;
        }
        let (code, reason) = match &error {
            ConnectionError::Violation { code, reason } => (*code, Bytes::from(reason.clone())),
            _ => (Code::NO_ERROR, Bytes::new()),
        };
        self.quic.close(now, code.into(), reason);

        // The whole message may have arrived while the application was slow to read it. A server has a use
        // for it only if it has already answered.
        let (server, trusted) = (self.is_server(), !matches!(error, ConnectionError::Violation { .. }));
        let may_read_on = |request: &Request| {
            trusted
                && matches!(request.inbound.phase, Phase::Body | Phase::End)
                && (!server || request.outbound.phase == Phase::Over)
        };
        for id in self.request_ids() {
            match self.requests.get(&id) {
                Some(request) if may_read_on(request) => {
                    self.stop_sending(id);
                    self.events.push_back(Event::Readable(id));
                }
                _ => self.fail(id, code, Failure::unknown(Cause::Connection(error.clone()))),
            }
        }
        self.encoder.close();
        self.closed = Some(error.clone());
        self.events.push_back(Event::Closed(error));
    }

    pub(super) fn request_ids(&self) -> Vec<StreamId> {
        let mut ids: Vec<_> = self.requests.keys().copied().collect();
        ids.sort_unstable();
        ids
    }

    /// The smoothed round trip stays long after a pause, since a connection that its client has left takes no samples.
    fn step(&mut self) -> Duration {
        (self.quic.min_rtt() * STEP_ROUND_TRIPS).clamp(SHORTEST_STEP, LONGEST_STEP)
    }
}
