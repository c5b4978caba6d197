//! What a call's machine asks for.

use tokio::time::Instant;

use super::event::AttemptId;
use crate::Outcome;
use crate::client::route::Caution;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(in crate::client) enum Action {
    /// Get a link, and make an attempt on it.
    Send(Plan),
    /// Attempts that were left open are heard in every wait, and while one is made ready.
    Wait(Wait),
    /// Go on with the last action.
    Continue,
    Finish(Finish),
}

/// The terms of the next attempt.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(in crate::client) struct Plan {
    pub(in crate::client) deadline: Instant,
    pub(in crate::client) caution: Caution,
    pub(in crate::client) may_change: MayChange,
}

/// How much of a payment's handle may be fitted to the ledger that it is about to meet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::client) enum MayChange {
    Nothing,
    Stamp,
    /// A new key is a new payment, so the old one is known to nobody and will never run.
    KeyAndStamp,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(in crate::client) enum Wait {
    /// For the end of the attempt that has just left.
    Answer(Watch),
    /// For the time of the next attempt, which may have come already.
    Pause(Pause),
    /// In line with other requests that have been turned away.
    Turn(Turn),
    /// For the attempts that were left open. There will be no other.
    OpenAttempts,
}

/// When to stop waiting for an attempt alone.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(in crate::client) struct Watch {
    /// Another attempt would be safe even if this one runs, provided that its body can be had.
    pub(in crate::client) may_repeat: bool,
    /// Since when the call has waited to hear from an edge, if an attempt has failed and the app has stayed awake.
    pub(in crate::client) waiting_since: Option<Instant>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(in crate::client) struct Pause {
    pub(in crate::client) until: Instant,
    pub(in crate::client) way: Way,
    /// The route's retry budget pays for the next attempt.
    pub(in crate::client) is_charged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(in crate::client) struct Turn {
    /// The edge has asked for no attempt before this.
    pub(in crate::client) from: Instant,
    /// With no turn by then, the call fails.
    pub(in crate::client) until: Instant,
    pub(in crate::client) way: Way,
}

/// Where the next attempt goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::client) enum Way {
    /// As the last one went.
    Same,
    Main,
    /// By a detour if the last went to the main edge, and else back there. The fault may be in either edge.
    Other {
        /// A detour that has led to the last edge is to lead to yet another.
        shuns_edge: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::client) enum Finish {
    /// Hand the app this attempt's response, and drop the others.
    Deliver(Delivery),
    /// Give the app the last error, with this outcome.
    Fail(Outcome),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::client) struct Delivery {
    pub(in crate::client) attempt: AttemptId,
    /// It is a ledger's refusal, and no attempt of any call with this handle may have run.
    pub(in crate::client) leaves_handle_unused: bool,
    /// An edge had turned the request away, so others may be waiting in line.
    pub(in crate::client) was_refused: bool,
}
