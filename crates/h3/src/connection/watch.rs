//! Requests that state how soon a silent peer must be noticed.
//!
//! A stream with nothing to say looks like one whose peer has gone, and only a ping tells which it is.

use std::time::{Duration, Instant};

use super::Connection;
use super::request::Phase;
use crate::error::{Cause, ConnectionError, Failure};
use crate::quic::StreamId;

/// However short a limit is, it makes us ping no faster than this.
const SHORTEST_INTERVAL: Duration = Duration::from_millis(100);
/// What QUIC's own probes may take to leave and be answered, beyond two round trips.
const PROBE_SLACK: Duration = Duration::from_millis(50);

/// What follows when a request's peer has been silent for its limit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OnSilence {
    /// By then a ping is overdue, which the caller can see. The request stays open.
    Notice,
    /// The request fails.
    Fail,
}

pub(super) struct Watch {
    id: StreamId,
    limit: Duration,
    on_silence: OnSilence,
}

impl Connection {
    /// Pings so that a silence of `limit` shows, for as long as this request is open. Returns whether it is.
    pub fn set_max_silence(&mut self, id: StreamId, limit: Duration, on_silence: OnSilence) -> bool {
        self.watches.retain(|watch| watch.id != id && self.requests.contains_key(&watch.id));
        let is_open = self.requests.contains_key(&id);
        if is_open {
            self.watches.push(Watch { id, limit, on_silence });
        }
        is_open
    }

    /// How much later than usual an answer may be before it means anything.
    ///
    /// While streams only listen, the one packet in flight is a ping, and its loss delays nobody. So QUIC's probes
    /// get their turn before the caller spends a search on it.
    pub fn leeway(&self) -> Duration {
        match self.open_watches().map(|watch| watch.limit).min() {
            Some(limit) if self.only_listens() => self.leeway_within(limit),
            _ => Duration::ZERO,
        }
    }

    /// Whether every open request has its head, and has stated its limit.
    pub(super) fn only_listens(&self) -> bool {
        let is_listening = |watch: &&Watch| {
            watch.on_silence == OnSilence::Notice && self.requests[&watch.id].inbound.phase != Phase::Head
        };
        self.open_watches().filter(is_listening).count() == self.requests.len()
    }

    /// The longest quiet after which a ping still shows a silence in time.
    pub(super) fn watch_interval(&self) -> Option<Duration> {
        let interval = |watch: &Watch| match watch.on_silence {
            OnSilence::Notice => {
                let to_notice = self.quic.rtt() + self.leeway_within(watch.limit);
                watch.limit.saturating_sub(to_notice).max(watch.limit / 2)
            }
            OnSilence::Fail => watch.limit / 2,
        };
        Some(self.open_watches().map(interval).min()?.max(SHORTEST_INTERVAL))
    }

    pub(super) fn watch_deadline(&self) -> Option<Instant> {
        self.open_watches().filter_map(|watch| self.fails_at(watch)).min()
    }

    pub(super) fn end_unheard_requests(&mut self, now: Instant) {
        let ended = self.open_watches().filter(|watch| self.fails_at(watch).is_some_and(|at| at <= now));
        for id in Vec::from_iter(ended.map(|watch| watch.id)) {
            self.fail(
                id,
                self.giving_up_code(id),
                Failure::unknown(Cause::Connection(ConnectionError::Silent)),
            );
        }
    }

    /// The peer must have been asked, and have had half of the limit to answer.
    fn fails_at(&self, watch: &Watch) -> Option<Instant> {
        if watch.on_silence == OnSilence::Notice {
            return None;
        }
        let unanswered = self.silence_began()?.checked_add(watch.limit / 2)?;
        Some(unanswered.max(self.liveness.last_heard().checked_add(watch.limit)?))
    }

    fn leeway_within(&self, limit: Duration) -> Duration {
        (2 * self.quic.rtt() + PROBE_SLACK).min(limit / 4)
    }

    fn open_watches(&self) -> impl Iterator<Item = &Watch> {
        self.watches.iter().filter(|watch| self.requests.contains_key(&watch.id))
    }
}
