//! Ejects a backend that fails or lags far more than its peers, and readmits it after trial requests.
//!
//! It has no I/O and no clock. Each judgement is a comparison with a peer that is in, so one always stays.

use std::f64::consts::LN_2;
use std::ops::AddAssign;
use std::time::{Duration, Instant};

/// What is left of a backend's history after each look, as long as that is [`KEPT_REQUESTS`] or more.
const DECAY: f64 = 0.8;
const KEPT_REQUESTS: f64 = 20.0;
/// Fewer say nothing of a backend.
const LEAST_REQUESTS: f64 = 3.0;
/// Waits are compared by their geometric mean within these bounds, so that long polls do not decide it.
const WAIT_MS: (f64, f64) = (10.0, 2000.0);
/// A backend is not slower than its peer by less than this.
pub(super) const SLOW_MARGIN: Duration = Duration::from_millis(50);
/// Waits are also counted by octave within those bounds.
const OCTAVES: usize = 8;
/// Those counts span about this many looks, however busy a backend is.
const SPAN_LOOKS: u32 = 100;
/// Two error rates differ once they are this many standard errors apart.
const SURE_ERRORS: f64 = 4.2;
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
    by_wait: Histogram,
    /// The sum of the squares of the requests' weights, which fall as they age.
    weight_squares: f64,
}

/// How many answers came after each length of wait.
#[derive(Clone, Copy, Default)]
struct Histogram([f64; OCTAVES]);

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
    /// Over the same time for every member, so that counts can be compared.
    by_wait: Histogram,
    /// How many looks it has been in for, up to [`SPAN_LOOKS`].
    seniority: u32,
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
        self.weight_squares += 1.0;
    }

    pub(super) fn add_wait(&mut self, waited: Duration) {
        let ms = waited.as_secs_f64() * 1000.0;
        let log = if ms <= WAIT_MS.0 { 0.0 } else { (ms.min(WAIT_MS.1) / WAIT_MS.0).ln() };
        self.waits += 1.0;
        self.weight_squares += 1.0;
        self.log_sum += log;
        self.log_squares += log * log;
        self.by_wait.0[Histogram::octave(log)] += 1.0;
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
        self.weight_squares *= kept * kept;
    }

    /// Twice the peer's rate and a tenth of all requests more, by a margin that chance seldom gives.
    fn fails_more_than(&self, peer: &Self) -> bool {
        let expected = self.requests() * (peer.errors + 0.5) / (peer.requests() + 1.0);
        // The peer's rate is as uncertain as its own, and the peer was picked for having been lucky.
        let rate = (self.errors + peer.errors) / (self.requests() + peer.requests());
        let variance = |of: &Self| rate * (1.0 - rate) * of.weight_squares / of.requests().powi(2);
        self.errors >= 4.0 + 2.0 * expected + 0.1 * self.requests()
            && self.error_rate() - peer.error_rate() > SURE_ERRORS * (variance(self) + variance(peer)).sqrt()
    }

    /// Three times as slow as the peer and [`SLOW_MARGIN`] more.
    fn is_slower_than(&self, peer: &Self) -> bool {
        self.mean_log().exp() > 3.0 * peer.mean_log().exp() + SLOW_MARGIN.as_millis() as f64 / WAIT_MS.0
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
        self.weight_squares += other.weight_squares;
        self.log_sum += other.log_sum;
        self.log_squares += other.log_squares;
        self.by_wait.add(&other.by_wait);
    }
}

impl Histogram {
    fn octave(log: f64) -> usize {
        ((log / LN_2) as usize).min(OCTAVES - 1)
    }

    fn add(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(count, more)| *count += more);
    }
}

impl Outliers {
    pub(super) fn new(backends: usize) -> Self {
        Self(vec![Member::default(); backends])
    }

    /// The pool has changed. Each of its backends is given by where it was before, unless it is new.
    pub(super) fn rearrange(&mut self, places: &[Option<usize>]) {
        self.0 =
            places.iter().map(|place| place.map_or_else(Member::default, |it| self.0[it].clone())).collect();
    }

    /// Takes in what has happened at each backend since the last look, which should be 100 ms ago, and whether it is alive.
    pub(super) fn judge(&mut self, now: Instant, looks: &[(Sample, bool)]) -> Vec<Standing> {
        // All are brought up to date first, or a change that strikes all would eject those that are judged early.
        for (member, &(sample, is_alive)) in self.0.iter_mut().zip(looks) {
            member.record(sample, is_alive);
        }
        looks.iter().enumerate().map(|(index, (sample, _))| self.judge_one(now, index, sample)).collect()
    }

    fn judge_one(&mut self, now: Instant, index: usize, sample: &Sample) -> Standing {
        let has_requests = |peer: &Member| peer.recent.requests() >= LEAST_REQUESTS;
        let reliable = self.good_peer(index, has_requests, Sample::error_rate).map(|peer| peer.recent);
        // One that has just come in looks quick, as only its quick answers have arrived.
        let seniority = self.0.iter().map(|member| member.seniority).max();
        let has_waits =
            |peer: &Member| peer.recent.waits >= LEAST_REQUESTS && Some(peer.seniority) == seniority;
        let quick = self.good_peer(index, has_waits, Sample::mean_log).cloned();
        // Slow backends still carry load, which the rest may not be able to take over.
        let serving = self.0.iter().filter(|member| member.is_in()).count();
        let can_spare = serving * 2 > self.0.len();
        let member = &mut self.0[index];
        if serving == 0 && member.is_alive {
            // It was only worse than its peers, and none of those is left.
            member.readmit(now);
        } else if member.ejection.is_some() {
            let failed = sample.errors > 0.0 || quick.is_some_and(|peer| peer.is_seldom_as_slow_as(sample));
            member.on_trial(now, (!sample.is_empty()).then_some(!failed));
        } else if reliable.is_some_and(|peer| member.recent.fails_more_than(&peer)) {
            member.eject(now, Cause::Errors);
        } else if can_spare && quick.is_some_and(|peer| member.lags(&peer)) {
            member.eject(now, Cause::Latency);
        }
        member.ejection.map_or(Standing::In, |Ejection { cause, next_trial, .. }| {
            if now < next_trial || !member.is_alive { Standing::Out(cause) } else { Standing::Trial(cause) }
        })
    }

    /// The peer at the best quartile of `measure`. The very best of many would be so by luck.
    fn good_peer(
        &self,
        index: usize,
        is_known: impl Fn(&Member) -> bool,
        measure: fn(&Sample) -> f64,
    ) -> Option<&Member> {
        let peers = self.0.iter().enumerate().filter(|&(at, member)| at != index && member.is_in());
        let mut peers: Vec<_> = peers.map(|(_, member)| member).filter(|peer| is_known(peer)).collect();
        let rank = peers.len().checked_sub(1)? / 4;
        Some(*peers.select_nth_unstable_by(rank, |a, b| measure(&a.recent).total_cmp(&measure(&b.recent))).1)
    }
}

impl Member {
    fn is_in(&self) -> bool {
        self.is_alive && self.ejection.is_none()
    }

    fn record(&mut self, sample: Sample, is_alive: bool) {
        self.is_alive = is_alive;
        if self.is_in() {
            self.recent.decay();
            self.recent += sample;
            self.by_wait.0.iter_mut().for_each(|count| *count -= *count / f64::from(SPAN_LOOKS));
            self.by_wait.add(&sample.by_wait);
            self.seniority = SPAN_LOOKS.min(self.seniority + 1);
        } else {
            // Its probes or its trials decide, and it returns with a clean record.
            (self.recent, self.by_wait, self.seniority) = Default::default();
        }
    }

    /// Means alone would mislead. Requests go to the backend with the fewest waiting, so one that holds a slow request
    /// more than its peers gets none of the quick ones. But its peers then give as many slow answers as it does.
    fn lags(&self, peer: &Self) -> bool {
        let mut slow = Histogram::octave(self.recent.mean_log())..OCTAVES;
        self.recent.is_surely_slower_than(&peer.recent)
            && slow.any(|octave| self.by_wait.0[octave] > 2.0 * peer.by_wait.0[octave] + 4.0)
    }

    /// A trial may happen to be one of the requests that are slow everywhere.
    fn is_seldom_as_slow_as(&self, trial: &Sample) -> bool {
        let alike = self.by_wait.0[Histogram::octave(trial.mean_log())];
        trial.is_slower_than(&self.recent) && alike < 0.05 * self.by_wait.0.iter().sum::<f64>()
    }

    fn eject(&mut self, now: Instant, cause: Cause) {
        let relapse = self.returned.filter(|&(at, _)| now - at < RELAPSE);
        let pause = relapse.map_or(FIRST_PAUSE, |(_, pause)| longer(pause));
        self.ejection = Some(Ejection { cause, pause, next_trial: now + pause, passed: 0 });
    }

    fn readmit(&mut self, now: Instant) {
        self.returned = self.ejection.take().map(|ejection| (now, ejection.pause));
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
            Some(true) => self.readmit(now),
        }
    }
}

fn longer(pause: Duration) -> Duration {
    (pause * 2).min(LONGEST_PAUSE)
}

#[cfg(test)]
mod tests;
