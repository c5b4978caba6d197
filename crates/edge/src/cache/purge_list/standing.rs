//! Whether a cache knows enough of the list to serve a hit. It has no I/O and no clock.
//!
//! An edge cannot tell a list that is down from its own absence, except that an absent edge gets no requests. So hits wait
//! for the list only when both have been lacking: after a start, a pause or a cut. While requests keep coming, none waits.

use std::time::{Duration, Instant};

/// A reading that began this recently is as good as a new one.
const FRESH: Duration = Duration::from_secs(1);
/// An edge that has served no request for this long may have been away.
const SILENCE: Duration = Duration::from_secs(1);
/// How long requests wait for a reading, and how long if the last one failed.
const WAIT: Duration = Duration::from_secs(2);
const WAIT_IF_FAILING: Duration = Duration::from_millis(500);
/// A wait that ends later than this has itself been paused.
const LATE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Standing {
    /// When the latest good reading began.
    read_at: Option<Instant>,
    served_at: Option<Instant>,
    hold: Option<Hold>,
    is_failing: bool,
}

#[derive(Clone, Copy)]
struct Hold {
    since: Instant,
    until: Instant,
}

#[derive(Debug, PartialEq)]
pub(super) enum Verdict {
    Serve,
    /// Ask again after the next reading, or at this time.
    Wait(Instant),
}

impl Standing {
    pub(super) fn on_request(&mut self, now: Instant) -> Verdict {
        let is_current = self.read_at.is_some_and(|at| now < at + FRESH);
        let is_unbroken = self.served_at.is_some_and(|at| now < at + SILENCE);
        if !is_current && !is_unbroken {
            let hold = match self.hold {
                Some(hold) if now <= hold.until + LATE => hold,
                _ => {
                    let wait = if self.is_failing { WAIT_IF_FAILING } else { WAIT };
                    *self.hold.insert(Hold { since: now, until: now + wait })
                }
            };
            if now < hold.until {
                return Verdict::Wait(hold.until);
            }
            self.is_failing = true;
        }
        self.serve(now);
        Verdict::Serve
    }

    /// A reading has failed, or has been applied in full.
    pub(super) fn on_reading(&mut self, began: Instant, now: Instant, is_good: bool) {
        if is_good {
            self.read_at = self.read_at.max(Some(began));
        }
        self.is_failing = !is_good;
        if self.hold.is_some_and(|hold| hold.since <= began && now <= hold.until + LATE) {
            self.serve(now);
        }
    }

    /// Whether requests wait for a later reading than the one that began last.
    pub(super) fn wants_reading(&self, last_began: Instant) -> bool {
        self.hold.is_some_and(|hold| hold.since > last_began)
    }

    pub(super) fn read_at(&self) -> Option<Instant> {
        self.read_at
    }

    fn serve(&mut self, now: Instant) {
        self.hold = None;
        self.served_at = self.served_at.max(Some(now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn clock() -> impl Fn(u64) -> Instant {
        let start = Instant::now();
        move |millis| start + Duration::from_millis(millis)
    }

    #[test]
    fn after_a_start_or_a_pause_only_a_reading_that_began_since_lets_hits_go_on() {
        let at = clock();
        let mut standing = Standing::default();
        assert_eq!(standing.on_request(at(0)), Verdict::Wait(at(2000)));
        standing.on_reading(at(0), at(5), true);
        assert_eq!(standing.on_request(at(5)), Verdict::Serve);

        assert_eq!(standing.on_request(at(9000)), Verdict::Wait(at(11_000)));
        assert!(standing.wants_reading(at(500)));
        standing.on_reading(at(500), at(9001), true);
        assert_eq!(standing.on_request(at(9002)), Verdict::Wait(at(11_000)));
        standing.on_reading(at(9001), at(10_500), true);
        assert_eq!(standing.on_request(at(10_500)), Verdict::Serve);
    }

    #[test]
    fn a_pause_during_the_wait_begins_it_anew() {
        let at = clock();
        let mut standing = Standing::default();
        standing.on_request(at(0));
        standing.on_reading(at(1), at(9000), true);
        assert_eq!(standing.on_request(at(9000)), Verdict::Wait(at(11_000)));
    }

    #[test]
    fn a_list_that_hangs_delays_no_hit_while_requests_keep_coming_and_others_briefly() {
        let at = clock();
        let mut standing = Standing::default();
        standing.on_reading(at(0), at(5), true);
        for millis in (10..60_000).step_by(900) {
            assert_eq!(standing.on_request(at(millis)), Verdict::Serve);
        }
        standing.on_reading(at(50_000), at(60_000), false);
        assert_eq!(standing.on_request(at(70_000)), Verdict::Wait(at(70_500)));
        assert_eq!(standing.on_request(at(70_500)), Verdict::Serve);
    }
}
