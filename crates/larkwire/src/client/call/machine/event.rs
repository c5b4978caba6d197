//! What a call's machine is told.

use std::net::SocketAddr;
use std::time::Duration;

use http::header::RETRY_AFTER;
use http::{HeaderMap, Response, StatusCode};
use tokio::time::Instant;

use super::pace::Remedy;
use crate::ErrorKind;
use crate::client::shed::RetryBudget;
use crate::payment::{REASON, SLOTS, Verdict};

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

/// Whether a request's body can be sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(in crate::client) enum Replay {
    /// Any number of attempts can have it at once.
    Shared,
    /// Its source is still open, so a new attempt takes the rest from those before it.
    Exclusive,
    Gone,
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

/// An edge's word on one attempt.
#[derive(Clone, Copy, Debug)]
pub(in crate::client) struct Ruling {
    pub(in crate::client) verdict: Verdict,
    pub(in crate::client) reason: Reason,
    pub(in crate::client) retry_after: Duration,
    pub(in crate::client) slots: Slots,
}

/// Why an edge has refused, as far as that decides anything which its verdict does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::client) enum Reason {
    LedgerDown,
    /// The edge or its backends are overloaded, down or set up wrongly.
    CannotServe,
    StaleStamp,
    MayBeLost,
    /// It may be any of the others.
    NotKnown,
}

/// What a refusal says of the slots to draw keys from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::client) enum Slots {
    Unnamed,
    Named,
    /// It names some, and this payment's key is in none of them.
    ShutKeyOut,
}

impl Ruling {
    pub(in crate::client) fn of<B>(response: &Response<B>) -> Option<Self> {
        let headers = response.headers();
        let verdict = Verdict::from_headers(headers)?;
        let reason = match headers.get(REASON).map(AsRef::as_ref).unwrap_or_default() {
            b"ledger_down" => Reason::LedgerDown,
            b"edge_busy" | b"no_room" | b"backend_busy" | b"route_busy" | b"no_backends"
            | b"backend_down" | b"ledger_unnamed" | b"ledger_settings" => Reason::CannotServe,
            b"wrong_ledger" | b"too_old" => Reason::StaleStamp,
            b"may_be_lost" => Reason::MayBeLost,
            _ => Reason::NotKnown,
        };
        Some(Self {
            verdict,
            reason,
            retry_after: retry_after(headers),
            slots: if headers.contains_key(SLOTS) { Slots::Named } else { Slots::Unnamed },
        })
    }
}

pub(in crate::client) fn retry_after(refusal: &HeaderMap) -> Duration {
    let seconds = refusal.get(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
    Duration::from_secs(seconds.map_or(0, |seconds: u32| seconds.into()))
}
