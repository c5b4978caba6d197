//! When a worker has its clients keep their interactive requests, and spare it their copies and pings.
//!
//! Under a ration a client sends its next requests as the last ones are answered. So no more come than the worker serves,
//! however many clients there are, and there is no share to steer. What is left to decide is when it begins and ends.

use std::time::{Duration, Instant};

/// A ration begins once the worker has gone this long without catching up. Bulk requests get no time meanwhile.
const SWAMPED: Duration = Duration::from_millis(400);
/// It ends once the worker has been on time for a while. That may be the ration's own doing, so the while doubles from
/// the first of these to the second if the next one follows soon.
const TRIALS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(16)];
const SOON: Duration = Duration::from_secs(4);

pub(super) struct Ration {
    state: State,
    trial: Duration,
}

#[derive(Clone, Copy)]
enum State {
    Off { since: Option<Instant> },
    On { late_at: Instant, full_at: Instant },
}

/// How the worker is doing.
#[derive(Clone, Copy)]
pub(super) struct Symptoms {
    /// For how long it has been working without catching up.
    pub(super) delay: Duration,
    pub(super) is_late: bool,
    /// Bulk requests stand in line.
    pub(super) is_full: bool,
}

impl Ration {
    pub(super) fn new() -> Self {
        Self { state: State::Off { since: None }, trial: TRIALS[0] }
    }

    pub(super) fn review(&mut self, now: Instant, symptoms: Symptoms) {
        let [shortest, longest] = TRIALS;
        let is_on = self.is_on(now);
        match &mut self.state {
            State::Off { since } if symptoms.delay >= SWAMPED => {
                let is_relapse = since.is_some_and(|since| now < since + SOON);
                self.trial = if is_relapse { longest.min(2 * self.trial) } else { shortest };
                self.state = State::On { late_at: now, full_at: now };
            }
            State::Off { .. } => {}
            State::On { late_at, full_at } if symptoms.is_late => (*late_at, *full_at) = (now, now),
            State::On { .. } if !is_on => self.state = State::Off { since: Some(now) },
            State::On { full_at, .. } if symptoms.is_full => *full_at = now,
            State::On { .. } => {}
        }
    }

    /// A worker that has time for its bulk requests too needs only the shortest trial.
    pub(super) fn is_on(&self, now: Instant) -> bool {
        match self.state {
            State::On { late_at, full_at } => now < late_at + self.trial && now < full_at + TRIALS[0],
            State::Off { .. } => false,
        }
    }
}
