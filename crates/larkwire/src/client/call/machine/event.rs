//! What a call's machine is told.

use std::net::SocketAddr;
use std::time::Duration;

use http::StatusCode;
use tokio::time::Instant;

use super::remedy::Remedy;
use super::ruling::Ruling;
use crate::ErrorKind;
use crate::client::shed::RetryBudget;
use crate::client::upload::Replay;

/// Tells one call's attempts apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(in crate::client) struct AttemptId(pub(in crate::client) usize);

#[derive(Clone, Copy, Debug)]
pub(in crate::client) enum Event {
    Start,
    /// A copy has left as early data. Whatever its server says, another may have read it.
    SentEarly,
    /// An attempt is leaving. With a stamp, a ledger holds it to one run.
    Sent {
        attempt: AttemptId,
        has_stamp: bool,
    },
    /// No link could be had for the next attempt.
    Unreachable,
    /// The next attempt has its link, but cannot leave.
    Hindered(Setback),
    /// A response's head has come.
    Answered(AttemptId, Answer),
    /// The connection proves that the attempt did not run.
    Refused(AttemptId, Setback),
    /// The attempt has ended with no answer and no proof.
    Broken(AttemptId, Setback),
    /// The latest attempt's edge has fallen silent, or has said that it is sick. That is only a suspicion, so the attempt
    /// stays open.
    Silent(Setback),
    /// The time that was waited for has come.
    Time,
    /// A request that waited in line has its turn.
    Turn,
    /// The body of the response that the app holds has broken off. Another head must come by the deadline.
    Cut {
        setback: Setback,
        deadline: Instant,
        has_advanced: bool,
    },
}

/// What can change between two events without the machine's doing.
#[derive(Clone, Copy, Debug)]
pub(in crate::client) struct Facts {
    pub(in crate::client) now: Instant,
    pub(in crate::client) body: Replay,
    /// Another call has taken the same handle.
    pub(in crate::client) has_other_calls: bool,
    /// The route's.
    pub(in crate::client) budget: RetryBudget,
    /// What a pause is multiplied by, so that clients which failed together do not return together.
    pub(in crate::client) jitter: f64,
}

/// Why an attempt has brought nothing for the app.
#[derive(Clone, Copy, Debug)]
pub(in crate::client) struct Setback {
    pub(in crate::client) kind: ErrorKind,
    pub(in crate::client) remedy: Remedy,
    pub(in crate::client) edge: Edge,
    /// Since when requests have waited on its link without a sign of life.
    pub(in crate::client) quiet_since: Instant,
}

/// The server that an attempt has met.
#[derive(Clone, Copy, Debug)]
pub(in crate::client) struct Edge {
    pub(in crate::client) address: SocketAddr,
    pub(in crate::client) round_trip: Duration,
    /// Probes can show whether others have room.
    pub(in crate::client) can_be_probed: bool,
}

/// All of a response's head that decides anything.
#[derive(Clone, Copy, Debug)]
pub(in crate::client) struct Answer {
    pub(in crate::client) edge: Edge,
    pub(in crate::client) status: StatusCode,
    /// Only if it is known to be the server's own. A library server can pass on that of a call of its own.
    pub(in crate::client) ruling: Option<Ruling>,
}
