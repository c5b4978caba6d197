//! Learns whether a backend answers `expect: 100-continue`, so that a body can wait for that.
//!
//! It is sent only where every handler needs the body. There a request whose body never left has not run.

use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::config::RouteSettings;

/// How long a body waits at a backend that has never been seen to ask for one.
const FIRST_WAIT: Duration = Duration::from_secs(1);

const UNKNOWN: u8 = 0;
const ASKS: u8 = 1;
const IGNORES: u8 = 2;
const REFUSES: u8 = 3;

/// How one request uses `expect: 100-continue` (RFC 9110 section 10.1.1).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Expect {
    No,
    /// It is sent, and the body follows at once. That costs no wait if the backend ignores it.
    Ask,
    /// The body waits for the answer, for this long at most. No handler acts without it.
    Hold(Duration),
}

/// What a backend made of the expectation.
#[derive(Clone, Copy)]
pub(super) enum Reaction {
    Asked,
    /// It let the wait run out, or succeeded without asking.
    Ignored,
    Refused,
}

/// What is known of one backend.
#[derive(Default)]
pub(super) struct Habit(AtomicU8);

impl Habit {
    /// The wait has to outlast the queue of a backend that is overloaded, and to leave one that has stopped asking
    /// the time to answer.
    pub(super) fn expect(&self, rules: &RouteSettings) -> Expect {
        let limit = rules.head_timeout() / 3;
        match self.0.load(Relaxed) {
            _ if !rules.payments.backend_reads_body_first => Expect::No,
            UNKNOWN => Expect::Hold(limit.min(FIRST_WAIT)),
            ASKS => Expect::Hold(limit),
            IGNORES => Expect::Ask,
            _ => Expect::No,
        }
    }

    pub(super) fn learn(&self, reaction: Reaction) {
        let habit = match reaction {
            Reaction::Asked => ASKS,
            Reaction::Ignored => IGNORES,
            Reaction::Refused => REFUSES,
        };
        // Every worker reads this for every payment, so it is written only when it changes.
        if self.0.load(Relaxed) != habit {
            self.0.store(habit, Relaxed);
        }
    }
}
