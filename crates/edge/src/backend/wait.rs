//! What to do while an attempt is late: when to hedge, when to say so, and when to give it up. It has no I/O and no clock.

use std::time::{Duration, Instant};

use super::condition::{Condition, Health};
use super::hedge::Hedges;
use crate::progress::LAST_LOOK;

/// The first look comes no later than this, since the backend may have been ejected.
const FIRST_LOOK: Duration = Duration::from_millis(250);
/// The next comes after a quarter of the attempt's age, within these bounds.
const SOONEST_LOOK: Duration = Duration::from_millis(50);
const LATEST_LOOK: Duration = Duration::from_secs(1);
/// A hedge that takes this long too is given up, unless the first backend is out. It is most likely a long poll.
pub(super) const HEDGE_LIMIT: Duration = Duration::from_secs(2);

pub(super) struct Wait {
    rules: Rules,
    started: Instant,
    /// When the request or its body last moved.
    moved: Instant,
    looked: Instant,
    /// When the time limit runs out, as of the last look.
    limit_at: Instant,
    hedged_at: Instant,
    /// There is one hedge for being late, and one more if the backend is then ejected.
    was_late: bool,
    was_out: bool,
    has_said_sick: bool,
    /// What the next look ends it with.
    expired: Option<Expiry>,
}

/// What holds for all of an attempt.
#[derive(Clone, Copy)]
pub(super) struct Rules {
    pub(super) head_limit: Duration,
    /// Takes its place for a request that may be answered with a series of messages, while the backend is alive.
    pub(super) stream_head_limit: Option<Duration>,
    /// How long the client may send nothing of its body.
    pub(super) upload_limit: Duration,
    pub(super) is_harmless: bool,
    pub(super) may_hedge: bool,
    /// It is to find out how an ejected backend is doing.
    pub(super) is_trial: bool,
}

/// What one look sees.
#[derive(Clone, Copy, Default)]
pub(super) struct Sight {
    /// When the request began to go out.
    pub(super) sent: Option<Instant>,
    /// Whether its body has moved since the last look.
    pub(super) has_moved: bool,
    /// Whether it is the client that owes bytes.
    pub(super) is_starved: bool,
    pub(super) backend: Condition,
    /// Whether another backend is healthy.
    pub(super) has_peer: bool,
    /// Whether none of the pool's backends is expected to answer.
    pub(super) is_pool_sick: bool,
    /// Whether it is a payment that another edge could settle.
    pub(super) can_be_settled: bool,
    /// Whether others may soon need its place, which a later look may free.
    pub(super) is_in_the_way: bool,
    pub(super) has_hedge: bool,
    /// Whether a hedge has had an answer that this attempt may yet better.
    pub(super) has_fallback: bool,
}

#[derive(Debug, PartialEq)]
pub(super) enum Step {
    Go(Orders),
    TakeFallback,
    /// Nothing has been sent, and the backend is not worth it.
    Leave,
    Expired(Expiry),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Expiry {
    Backend,
    Client,
}

#[derive(Debug, PartialEq)]
pub(super) struct Orders {
    pub(super) next_look: Instant,
    pub(super) hedge: Hedging,
    /// Tell the client that it may do better at another edge.
    pub(super) say_sick: bool,
    /// The backend has stopped answering, while another could.
    pub(super) report_stall: bool,
}

#[derive(Debug, PartialEq)]
pub(super) enum Hedging {
    AsItIs,
    Start,
    Cancel,
}

/// How long after its start an attempt counts as late enough for a [`Wait`].
pub(super) fn first_look(hedges: &Hedges, head_limit: Duration, is_in_the_way: bool) -> Duration {
    hedges.delay().min(if is_in_the_way { SOONEST_LOOK } else { FIRST_LOOK }).min(head_limit)
}

impl Wait {
    pub(super) fn new(started: Instant, rules: Rules) -> Self {
        Self {
            rules,
            started,
            moved: started,
            looked: started,
            limit_at: started,
            hedged_at: started,
            was_late: false,
            was_out: false,
            has_said_sick: false,
            expired: None,
        }
    }

    pub(super) fn limit_at(&self) -> Instant {
        self.limit_at
    }

    /// A hedge that it orders has been paid for from `hedges`.
    pub(super) fn look(&mut self, now: Instant, sight: Sight, hedges: &Hedges) -> Step {
        self.note_progress(now, sight);
        let (limit, expiry) = self.limit(sight);
        self.limit_at = self.moved + limit;
        let is_over = self.expired.is_some() || now > self.limit_at;
        let is_out = sight.backend.health() != Health::Up && sight.has_peer;
        if sight.has_fallback && (is_out || is_over) {
            return Step::TakeFallback;
        }
        if let Some(expiry) = self.expired {
            return Step::Expired(expiry);
        }
        if is_over {
            self.expired = Some(expiry);
            let next_look = now + LAST_LOOK;
            return Step::Go(Orders {
                next_look,
                hedge: Hedging::AsItIs,
                say_sick: false,
                report_stall: false,
            });
        }
        let is_in_vain = is_out || sight.backend.is_mute && !self.rules.is_harmless;
        if is_in_vain && sight.sent.is_none() && !self.rules.is_trial {
            return Step::Leave;
        }
        // The request stays where it is, since no other edge may be better off.
        let may_go_elsewhere = self.rules.is_harmless || sight.can_be_settled;
        let say_sick = may_go_elsewhere && sight.is_pool_sick && !self.has_said_sick;
        self.has_said_sick |= say_sick;
        let age = now - self.started;
        let is_late = age >= hedges.delay();
        let hedge = self.hedging(now, sight, is_out, is_late, hedges);
        self.was_late |= is_late;
        let next_look = now
            + (age / 4).clamp(SOONEST_LOOK, if sight.is_in_the_way { 2 * SOONEST_LOOK } else { LATEST_LOOK });
        Step::Go(Orders {
            next_look: next_look.min(self.limit_at + Duration::from_nanos(1)),
            hedge,
            say_sick,
            report_stall: is_late && sight.has_peer && sight.backend.is_frozen,
        })
    }

    fn note_progress(&mut self, now: Instant, sight: Sight) {
        // Time in which the edge itself did not run is not the backend's.
        let paused = (now - self.looked).saturating_sub(2 * LATEST_LOOK);
        self.looked = now;
        let moved = match sight.sent {
            Some(sent) if !sight.has_moved => self.moved.max(sent),
            _ => now,
        };
        self.moved = (moved + paused).min(now);
    }

    /// How long nothing may move, and whose fault it then is.
    fn limit(&self, sight: Sight) -> (Duration, Expiry) {
        let Rules { head_limit, stream_head_limit, upload_limit, .. } = self.rules;
        let head_limit = match stream_head_limit {
            Some(limit) if sight.backend.health() <= Health::Ejected => limit,
            _ => head_limit,
        };
        // In a series of messages, a silent client may be waiting for the backend.
        let may_await_backend = stream_head_limit.is_some() && head_limit < upload_limit;
        if sight.is_starved && !may_await_backend {
            (upload_limit, Expiry::Client)
        } else {
            (head_limit, Expiry::Backend)
        }
    }

    fn hedging(
        &mut self,
        now: Instant,
        sight: Sight,
        is_out: bool,
        is_late: bool,
        hedges: &Hedges,
    ) -> Hedging {
        if sight.has_hedge {
            let is_long_poll = !is_out && now - self.hedged_at > HEDGE_LIMIT;
            return if is_long_poll { Hedging::Cancel } else { Hedging::AsItIs };
        }
        if !self.rules.may_hedge || !sight.has_peer {
            return Hedging::AsItIs;
        }
        if is_out && !self.was_out || is_late && !self.was_late && hedges.try_spend() {
            self.hedged_at = now;
            self.was_out = is_out;
            return Hedging::Start;
        }
        Hedging::AsItIs
    }
}

#[cfg(test)]
mod tests;
