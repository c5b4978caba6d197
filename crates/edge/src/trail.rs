//! Where a request has been and how long each step took, for its line in the access log and its span.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// It is shared, since a write's call can outlast its client's request.
#[derive(Clone, Debug, Default)]
pub(crate) struct Trail(Arc<Mutex<Walked>>);

/// What a request can wait for, between its turn at the worker and its response.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Step {
    /// The ledger, before a payment is forwarded.
    Claim,
    Backend,
    /// The ledger, before a payment is answered.
    Store,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Walked {
    /// The one that has answered, or else the last that was asked.
    pub(crate) backend: Option<String>,
    stays: [Option<Stay>; Step::ALL.len()],
    /// The step that it is at, and since when.
    current: Option<(Step, Instant)>,
}

/// All of a request's time at one step, to which a payment may come more than once.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stay {
    pub(crate) began: Instant,
    pub(crate) ended: Instant,
    pub(crate) took: Duration,
}

impl Step {
    pub(crate) const ALL: [Self; 3] = [Self::Claim, Self::Backend, Self::Store];

    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Claim => "claim",
            Self::Backend => "backend",
            Self::Store => "store",
        }
    }
}

impl Trail {
    pub(crate) fn note(&self, backend: &str) {
        self.0.lock().backend = Some(backend.into());
    }

    /// It changes nothing while the request is at a step.
    pub(crate) fn enter(&self, step: Step, now: Instant) {
        self.0.lock().current.get_or_insert((step, now));
    }

    pub(crate) fn leave(&self, now: Instant) {
        self.0.lock().leave(now);
    }

    /// As it would be if the request ended `now`.
    pub(crate) fn until(&self, now: Instant) -> Walked {
        let mut walked = self.0.lock().clone();
        walked.leave(now);
        walked
    }
}

impl Walked {
    pub(crate) fn stay(&self, step: Step) -> Option<Stay> {
        self.stays[step as usize]
    }

    fn leave(&mut self, now: Instant) {
        let Some((step, since)) = self.current.take() else { return };
        let stay =
            self.stays[step as usize].get_or_insert(Stay { began: since, ended: now, took: Duration::ZERO });
        stay.ended = now;
        stay.took += now.saturating_duration_since(since);
    }
}
