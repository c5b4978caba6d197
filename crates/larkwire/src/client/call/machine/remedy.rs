//! What each failure calls for.

use std::time::Duration;

use http::StatusCode;

use super::ruling::{Reason, Ruling, Slots};
use crate::{ErrorKind, Outcome};

/// What to do about a failed attempt, if another is safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::client) enum Remedy {
    /// Another attempt would end the same way.
    None,
    /// Try at once, on whatever link there is.
    Resend,
    /// The connection was retired before this had its turn, so this did it no harm. Try the next, however many it takes.
    Requeue,
    /// The edge is up but did not serve this. Pause at least so long, and try another if there is one. Like a shed
    /// request, it waits in line once the route's retry budget is spent.
    BackOff(Duration),
    /// The edge is overloaded. Back off, and stay: another edge may be as full.
    Shed,
    /// Back off, for as long as the deadline allows. Only payments get this, and a failover ends within their deadline.
    AwaitLedger(Duration),
    /// Ask the same edge after so long: an earlier attempt is still running, or the client is over a rate limit.
    AskAgain(Duration),
}

/// What has become of the link on which an attempt failed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::client) enum LinkState {
    Open,
    /// It is kept for younger requests, but has been silent for as long as one may wait.
    PastSilenceLimit,
    Retired,
}

impl Remedy {
    /// For an error of the stream or the connection.
    pub(in crate::client) fn for_error(kind: ErrorKind, outcome: Outcome, link: LinkState) -> Self {
        let is_retired = link == LinkState::Retired;
        match kind {
            ErrorKind::Rejected if !is_retired => Self::Shed,
            ErrorKind::Rejected | ErrorKind::ConnectionLost
                if is_retired && outcome == Outcome::NotProcessed =>
            {
                Self::Requeue
            }
            // No other edge has answered.
            ErrorKind::Silent if link == LinkState::PastSilenceLimit => Self::None,
            ErrorKind::Reset if !is_retired => Self::BackOff(Duration::ZERO),
            // One stream's fault can end the connection, and with it the requests that did nothing wrong.
            ErrorKind::Rejected | ErrorKind::Reset | ErrorKind::Protocol if is_retired => Self::Resend,
            ErrorKind::Connect | ErrorKind::Silent | ErrorKind::ConnectionLost => Self::Resend,
            _ => Self::None,
        }
    }

    /// For an edge's word that it cannot take a request or a question now. The reason decides whether to wait or move.
    pub(in crate::client) fn for_unavailable(status: StatusCode, ruling: Ruling, needs_ledger: bool) -> Self {
        let is_ledger_down = match ruling.reason {
            Reason::LedgerDown => true,
            Reason::NotKnown => needs_ledger && status == StatusCode::SERVICE_UNAVAILABLE,
            Reason::CannotServe | Reason::StaleStamp | Reason::MayBeLost => false,
        };
        if status == StatusCode::TOO_MANY_REQUESTS {
            // Another edge would grant a new burst.
            Self::AskAgain(ruling.retry_after.max(Duration::from_secs(1)))
        } else if is_ledger_down || ruling.slots != Slots::Unnamed {
            Self::AwaitLedger(ruling.retry_after)
        } else {
            Self::BackOff(ruling.retry_after)
        }
    }
}
