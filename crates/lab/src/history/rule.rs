//! The promises that histories are held to.

use serde::Serialize;

/// A promise that histories are held to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// Every accepted request ended exactly once, within its deadline.
    EndsOnce,
    /// Every header list and body was exact.
    Exact,
    /// No key was executed twice, and no write under two keys or under none, unless it is marked as safe to run late.
    AtMostOnce,
    /// All responses for a key agree.
    Agreement,
    /// A confirmed payment was executed.
    ConfirmedRan,
    /// A confirmed payment stays replayable.
    Replayable,
    /// Nothing reported as not processed was executed.
    NotProcessed,
    /// No stored response went to another caller.
    Private,
    /// A payment was left in doubt only by a fault that could reach its edge while it ran.
    DoubtHasCause,
    /// A request failed only under a fault that may fail it: see [`Reach`](super::Reach).
    FailureHasCause,
    /// No process crashed, the system recovered from each fault, and each scene's own checks held.
    Recovers,
    /// A payment with no answer has a handle, and resuming it gives the answer unless the ledger lists it as in doubt.
    Resumable,
    /// An edge took every new connection while it was taken over.
    NoneRefused,
    /// Blocked streams, memory and header bytes kept to their limits.
    Bounded,
}

/// One breach of a rule.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    /// The rule.
    pub rule: Rule,
    /// Where to look, and what happened.
    pub detail: String,
}

impl Rule {
    /// The rules of any run, in the order of the report.
    pub(super) const OF_CALLS: [Self; 8] = [
        Self::EndsOnce,
        Self::Exact,
        Self::AtMostOnce,
        Self::Agreement,
        Self::ConfirmedRan,
        Self::Replayable,
        Self::NotProcessed,
        Self::Private,
    ];

    /// Those of a run with a conductor, besides.
    pub(super) const OF_FAULTS: [Self; 3] = [Self::DoubtHasCause, Self::FailureHasCause, Self::Recovers];
    /// Those of a whole fleet, besides.
    pub(super) const OF_FLEETS: [Self; 3] = [Self::Resumable, Self::NoneRefused, Self::Bounded];

    pub(super) fn promise(self) -> &'static str {
        match self {
            Self::EndsOnce => "every request ended exactly once, within its deadline",
            Self::Exact => "every header list and body was exact",
            Self::AtMostOnce => "no key was executed twice, nor any write that is not marked",
            Self::Agreement => "all responses for a key agree",
            Self::ConfirmedRan => "every confirmed payment was executed",
            Self::Replayable => "every confirmed payment could be replayed",
            Self::NotProcessed => "nothing reported as not processed was executed",
            Self::Private => "no stored response went to another caller",
            Self::DoubtHasCause => "only a fault at its edge or behind it left a payment in doubt",
            Self::FailureHasCause => "no request failed that its fault must spare",
            Self::Recovers => "nothing crashed, every fault was mended, and every scene's own check held",
            Self::Resumable => "every unanswered payment could be resumed, or is listed as in doubt",
            Self::NoneRefused => "no connection was refused during a take-over",
            Self::Bounded => "blocked streams, memory and header bytes kept to their limits",
        }
    }

    pub(super) fn needs(self) -> &'static str {
        match self {
            Self::Replayable => "fleet --audit",
            Self::AtMostOnce => "backend --history",
            Self::ConfirmedRan | Self::NotProcessed => "both fleet --history and backend --history",
            Self::EndsOnce | Self::Exact | Self::Agreement | Self::Private => "fleet --history",
            Self::DoubtHasCause | Self::FailureHasCause => "fleet --history",
            Self::Resumable => "fleet --audit",
            Self::Recovers | Self::NoneRefused | Self::Bounded => "a conductor that records it",
        }
    }
}
