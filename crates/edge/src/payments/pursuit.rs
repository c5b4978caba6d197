//! How one request waits for an open claim, its own or another's: when it asks the backend, when it looks at the ledger
//! again, and what it is told in the end. It has no I/O and no clock.
//!
//! Safety rests on none of this, since a backend may be asked at any time. It decides only how soon a payment ends.

use std::time::Duration;

use larkwire_ledger::Status;
use tokio::time::Instant;

/// The time between one request's questions.
pub(super) const ASK_EVERY: Duration = Duration::from_millis(250);
/// A question has at least this long, however little is left of the request's wait.
const LEAST_PATIENCE: Duration = Duration::from_secs(1);
/// The shortest and the longest pause between looks at the ledger.
const PAUSES: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(100)];
/// A claim that its edge has left counts as running until it is this old, since it is expected to settle by itself.
const SETTLING_TIME: Duration = Duration::from_secs(60);

pub(super) struct Pursuit {
    deadline: Instant,
    pause: Duration,
    /// `None` until it has met a claim that can be asked about.
    next_question: Option<Instant>,
    /// Another request has voided this one's attempt, and made its own. If this voided that in turn, a handler that
    /// inserts its row late would never get to run.
    is_voided: bool,
}

/// A claim that is in a request's way.
#[derive(Clone, Copy, Debug)]
pub(super) struct OpenClaim {
    /// Its edge is alive, and has not given it up.
    pub(super) is_running: bool,
    /// Its age, if its backend can be asked about it.
    pub(super) askable_age: Option<Duration>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Next {
    /// Ask the backend, and wait for its answer until then.
    Ask { until: Instant },
    /// Look again at that time.
    Wait(Instant),
    /// Give the client this status.
    Tell(Status),
}

impl OpenClaim {
    /// What a client is told that waits no longer.
    pub(super) fn status(self) -> Status {
        match self.askable_age {
            _ if self.is_running => Status::Running,
            Some(age) if age < SETTLING_TIME => Status::Running,
            Some(_) | None => Status::InDoubt,
        }
    }
}

impl Pursuit {
    /// For a request that may `wait` so long for an earlier attempt.
    pub(super) fn new(now: Instant, wait: Duration) -> Self {
        Self { deadline: now + wait, pause: PAUSES[0], next_question: None, is_voided: false }
    }

    /// For a request whose attempt has given way to another's. It waits for that one as it would have for its own.
    pub(super) fn voided(now: Instant, head_timeout: Duration) -> Self {
        Self { is_voided: true, ..Self::new(now, head_timeout) }
    }

    pub(super) fn deadline(&self) -> Instant {
        self.deadline
    }

    /// The ledger has shown another request's claim.
    pub(super) fn on_claim(&mut self, now: Instant, claim: OpenClaim) -> Next {
        let Some(age) = claim.askable_age else {
            return if claim.is_running { self.look_again(now, claim) } else { Next::Tell(claim.status()) };
        };
        if self.is_voided && claim.is_running {
            return self.look_again(now, claim);
        }
        // An attempt that has only just left needs a moment to reach its handler.
        let head_start = if claim.is_running { ASK_EVERY.saturating_sub(age) } else { Duration::ZERO };
        let due = *self.next_question.get_or_insert(now + head_start);
        if now >= due && due <= self.deadline { self.ask(now) } else { self.look_again(now, claim) }
    }

    /// The request's own call has brought no result, or a question has settled nothing.
    pub(super) fn on_no_result(&mut self, now: Instant) -> Next {
        match *self.next_question.get_or_insert(now) {
            due if due > self.deadline => Next::Tell(Status::Running),
            due if due > now => Next::Wait(due),
            _ => self.ask(now),
        }
    }

    fn ask(&mut self, now: Instant) -> Next {
        self.next_question = Some(now + ASK_EVERY);
        Next::Ask { until: self.deadline.max(now + LEAST_PATIENCE) }
    }

    fn look_again(&mut self, now: Instant, claim: OpenClaim) -> Next {
        if now >= self.deadline {
            return Next::Tell(claim.status());
        }
        let mut time = self.deadline.min(now + self.pause);
        if let Some(due) = self.next_question
            && due > now
        {
            time = time.min(due);
        }
        self.pause = (self.pause * 2).min(PAUSES[1]);
        Next::Wait(time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WAIT: Duration = Duration::from_secs(1);
    const OLD: Option<Duration> = Some(Duration::from_secs(3));

    /// The milliseconds at which it asks, if no answer settles anything, and what it says in the end.
    fn questions(mut next: impl FnMut(Instant) -> Next, start: Instant) -> (Vec<u128>, Status) {
        let mut now = start;
        let mut asked = Vec::new();
        loop {
            match next(now) {
                Next::Ask { .. } => asked.push((now - start).as_millis()),
                Next::Wait(time) => {
                    assert!(time > now);
                    now = time;
                }
                Next::Tell(status) => return (asked, status),
            }
        }
    }

    fn meeting(claim: OpenClaim, pursuit: fn(Instant, Duration) -> Pursuit) -> (Vec<u128>, Status) {
        let start = Instant::now();
        let mut pursuit = pursuit(start, WAIT);
        questions(|now| pursuit.on_claim(now, claim), start)
    }

    #[test]
    fn a_retry_asks_at_once_and_every_250_ms_even_if_the_claims_edge_looks_alive() {
        let claim = OpenClaim { is_running: true, askable_age: OLD };
        assert_eq!(meeting(claim, Pursuit::new), (vec![0, 250, 500, 750, 1000], Status::Running));
    }

    #[test]
    fn a_retry_gives_a_new_attempt_250_ms() {
        let claim = OpenClaim { is_running: true, askable_age: Some(Duration::from_millis(50)) };
        assert_eq!(meeting(claim, Pursuit::new).0, [200, 450, 700, 950]);
    }

    #[test]
    fn an_edge_asks_about_its_own_call_at_once() {
        let start = Instant::now();
        let mut pursuit = Pursuit::new(start, WAIT);
        let asked = questions(|now| pursuit.on_no_result(now), start);
        assert_eq!(asked, (vec![0, 250, 500, 750, 1000], Status::Running));
    }

    #[test]
    fn a_voided_request_asks_only_once_its_successor_has_been_left() {
        let running = OpenClaim { is_running: true, askable_age: OLD };
        assert_eq!(meeting(running, Pursuit::voided), (vec![], Status::Running));
        assert_eq!(meeting(OpenClaim { is_running: false, ..running }, Pursuit::voided).0.len(), 5);
    }

    /// Two copies of a payment whose handler takes `delay` to insert its row. Returns whether it has run within a minute.
    fn two_copies_end(delay: u64, lag: u64, after_void: fn(Instant, Duration) -> Pursuit) -> bool {
        enum Copy {
            Waiting(Pursuit, u64),
            AtHandler { since: u64 },
        }
        let start = Instant::now();
        let time = |millis| start + Duration::from_millis(millis);
        let patience = Duration::from_secs(60);
        let mut copies = [Copy::AtHandler { since: 0 }, Copy::Waiting(Pursuit::new(start, patience), lag)];
        let (mut holder, mut claimed_at) = (0, 0);
        for now in 0..60_000 {
            for (number, copy) in copies.iter_mut().enumerate() {
                match copy {
                    Copy::AtHandler { since } if now < *since + delay => {}
                    Copy::AtHandler { .. } if holder == number => return true,
                    Copy::AtHandler { .. } => *copy = Copy::Waiting(after_void(time(now), patience), now),
                    Copy::Waiting(_, next) if now < *next => {}
                    Copy::Waiting(pursuit, next) => {
                        let askable_age = Some(Duration::from_millis(now - claimed_at));
                        match pursuit.on_claim(time(now), OpenClaim { is_running: true, askable_age }) {
                            Next::Ask { .. } => {
                                (holder, claimed_at) = (number, now);
                                *copy = Copy::AtHandler { since: now };
                            }
                            Next::Wait(until) => *next = (until - start).as_millis() as u64,
                            Next::Tell(_) => return false,
                        }
                    }
                }
            }
        }
        false
    }

    #[test]
    fn two_live_copies_do_not_void_each_other_for_ever_as_they_would_if_the_voided_one_asked() {
        let cases = || (0..3000).step_by(170).flat_map(|delay| [0, 90, 600].map(|lag| (delay, lag)));
        assert!(cases().all(|(delay, lag)| two_copies_end(delay, lag, Pursuit::voided)));
        assert!(!cases().all(|(delay, lag)| two_copies_end(delay, lag, Pursuit::new)));
    }

    #[test]
    fn a_claim_from_before_the_setting_is_never_asked_about() {
        for (is_running, status) in [(true, Status::Running), (false, Status::InDoubt)] {
            assert_eq!(meeting(OpenClaim { is_running, askable_age: None }, Pursuit::new), (vec![], status));
        }
    }

    #[test]
    fn a_claim_that_was_left_is_running_for_a_minute_and_then_unknown() {
        let left = |secs| OpenClaim { is_running: false, askable_age: Some(Duration::from_secs(secs)) };
        assert_eq!(meeting(left(59), Pursuit::new).1, Status::Running);
        assert_eq!(meeting(left(60), Pursuit::new).1, Status::InDoubt);
    }
}
