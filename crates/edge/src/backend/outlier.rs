//! Ejects a backend that fails or lags far more than its peers, and readmits it after trial requests.
//!
//! It has no I/O and no clock. Each judgement is a comparison with a peer that is in, so one always stays.

use std::ops::AddAssign;
use std::time::{Duration, Instant};

/// What is left of a backend's history after each look, as long as that is [`KEPT_REQUESTS`] or more.
const DECAY: f64 = 0.8;
const KEPT_REQUESTS: f64 = 20.0;
/// Fewer say nothing of a backend.
const LEAST_REQUESTS: f64 = 3.0;
/// Waits are compared by their geometric mean within these bounds, so that long polls do not decide it.
const WAIT_MS: (f64, f64) = (10.0, 2000.0);
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);
/// A backend that is ejected again within this time is left out for longer.
const RELAPSE: Duration = Duration::from_secs(60);
const TRIALS_TO_PASS: u32 = 5;

/// What became of some requests to one backend.
#[derive(Clone, Copy, Default)]
pub(super) struct Sample {
    errors: f64,
    /// The requests that did not fail, and the sums of their waits' logarithms and of the squares of those.
    waits: f64,
    log_sum: f64,
    log_squares: f64,
}

/// A backend's place in its pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    In,
    Out(Cause),
    /// It is out, and due one request.
    Trial(Cause),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cause {
    Errors,
    Latency,
}

/// The record of each backend of a pool.
pub(super) struct Outliers(Vec<Member>);

#[derive(Clone, Default)]
struct Member {
    recent: Sample,
    /// Whether it passes its probes. One that does not is no measure for others.
    is_alive: bool,
    ejection: Option<Ejection>,
    /// When it last returned, and the pause that it had reached.
    returned: Option<(Instant, Duration)>,
}

#[derive(Clone, Copy)]
struct Ejection {
    cause: Cause,
    pause: Duration,
    next_trial: Instant,
    passed: u32,
}

impl Sample {
    pub(super) fn add_error(&mut self) {
        self.errors += 1.0;
    }

    pub(super) fn add_wait(&mut self, waited: Duration) {
        let ms = waited.as_secs_f64() * 1000.0;
        let log = if ms <= WAIT_MS.0 { 0.0 } else { (ms.min(WAIT_MS.1) / WAIT_MS.0).ln() };
        *self += Self { errors: 0.0, waits: 1.0, log_sum: log, log_squares: log * log };
    }

    pub(super) fn is_empty(&self) -> bool {
        self.requests() == 0.0
    }

    fn requests(&self) -> f64 {
        self.errors + self.waits
    }

    fn error_rate(&self) -> f64 {
        self.errors / self.requests()
    }

    fn mean_log(&self) -> f64 {
        self.log_sum / self.waits
    }

    /// The square of the standard error of [`Self::mean_log`].
    fn uncertainty(&self) -> f64 {
        (self.log_squares / self.waits - self.mean_log().powi(2)).max(0.0) / self.waits
    }

    fn decay(&mut self) {
        let kept = (KEPT_REQUESTS / self.requests()).clamp(DECAY, 1.0);
        for sum in [&mut self.errors, &mut self.waits, &mut self.log_sum, &mut self.log_squares] {
            *sum *= kept;
        }
    }

    /// Twice the peer's rate and a tenth of all requests more, by a margin that chance seldom gives.
    fn fails_more_than(&self, peer: &Self) -> bool {
        let expected = self.requests() * (peer.errors + 0.5) / (peer.requests() + 1.0);
        self.errors >= 4.0 + 2.0 * expected + 0.1 * self.requests()
    }

    /// Three times as slow as the peer and 50 ms more.
    fn is_slower_than(&self, peer: &Self) -> bool {
        self.mean_log().exp() > 3.0 * peer.mean_log().exp() + 50.0 / WAIT_MS.0
    }

    fn is_surely_slower_than(&self, peer: &Self) -> bool {
        let error = (self.uncertainty() + peer.uncertainty()).sqrt();
        self.waits >= 5.0 && self.is_slower_than(peer) && self.mean_log() - peer.mean_log() > 4.0 * error
    }
}

impl AddAssign for Sample {
    fn add_assign(&mut self, other: Self) {
        self.errors += other.errors;
        self.waits += other.waits;
        self.log_sum += other.log_sum;
        self.log_squares += other.log_squares;
    }
}

impl Outliers {
    pub(super) fn new(backends: usize) -> Self {
        Self(vec![Member::default(); backends])
    }

    /// Takes in what has happened at backend `index` since the last look, which should be 100 ms ago.
    pub(super) fn judge(&mut self, now: Instant, index: usize, sample: Sample, is_alive: bool) -> Standing {
        let reliable = self.good_peer(index, Sample::requests, Sample::error_rate);
        let quick = self.good_peer(index, |peer| peer.waits, Sample::mean_log);
        // Slow backends still carry load, which the rest may not be able to take over.
        let can_spare = self.0.iter().filter(|member| member.is_in()).count() * 2 > self.0.len();
        let member = &mut self.0[index];
        member.is_alive = is_alive;
        if member.ejection.is_some() {
            let failed = sample.errors > 0.0 || quick.is_some_and(|peer| sample.is_slower_than(&peer));
            member.on_trial(now, (!sample.is_empty()).then_some(!failed));
        } else if is_alive {
            member.recent.decay();
            member.recent += sample;
            if reliable.is_some_and(|peer| member.recent.fails_more_than(&peer)) {
                member.eject(now, Cause::Errors);
            } else if can_spare && quick.is_some_and(|peer| member.recent.is_surely_slower_than(&peer)) {
                member.eject(now, Cause::Latency);
            }
        } else {
            // Its probes decide, and it returns with a clean record.
            member.recent = Sample::default();
        }
        member.ejection.map_or(Standing::In, |Ejection { cause, next_trial, .. }| {
            if now < next_trial { Standing::Out(cause) } else { Standing::Trial(cause) }
        })
    }

    /// The peer at the best quartile of `measure`. The very best of many would be so by luck.
    fn good_peer(
        &self,
        index: usize,
        count: fn(&Sample) -> f64,
        measure: fn(&Sample) -> f64,
    ) -> Option<Sample> {
        let peers = self.0.iter().enumerate().filter(|&(at, member)| at != index && member.is_in());
        let mut peers: Vec<_> =
            peers.map(|(_, member)| member.recent).filter(|peer| count(peer) >= LEAST_REQUESTS).collect();
        let rank = peers.len().checked_sub(1)? / 4;
        Some(*peers.select_nth_unstable_by(rank, |a, b| measure(a).total_cmp(&measure(b))).1)
    }
}

impl Member {
    fn is_in(&self) -> bool {
        self.is_alive && self.ejection.is_none()
    }

    fn eject(&mut self, now: Instant, cause: Cause) {
        let relapse = self.returned.filter(|&(at, _)| now - at < RELAPSE);
        let pause = relapse.map_or(FIRST_PAUSE, |(_, pause)| longer(pause));
        self.ejection = Some(Ejection { cause, pause, next_trial: now + pause, passed: 0 });
        self.recent = Sample::default();
    }

    /// What ends during a pause was sent before the ejection, and counts for nothing.
    fn on_trial(&mut self, now: Instant, passed: Option<bool>) {
        let Some(ejection) = self.ejection.as_mut().filter(|ejection| now > ejection.next_trial) else {
            return;
        };
        match passed {
            None => {}
            Some(false) => {
                ejection.pause = longer(ejection.pause);
                (ejection.next_trial, ejection.passed) = (now + ejection.pause, 0);
            }
            Some(true) if ejection.passed + 1 < TRIALS_TO_PASS => ejection.passed += 1,
            Some(true) => (self.returned, self.ejection) = (Some((now, ejection.pause)), None),
        }
    }
}

fn longer(pause: Duration) -> Duration {
    (pause * 2).min(LONGEST_PAUSE)
}

#[cfg(test)]
mod tests;
