//! How soon and how often a failed attempt is followed by another.

use std::net::SocketAddr;
use std::time::Duration;

use http::StatusCode;

use super::event::{Reason, Ruling, Setback, Slots};
use crate::client::backoff::doubled;
use crate::{ErrorKind, Outcome};

/// How many connections may fail under one request. It could be the request that brings them down.
const MAX_LOST_LINKS: usize = 8;
/// How many times a request may be turned away before the app is told.
const MAX_REFUSALS: u32 = 4;
/// The mean pause after a refusal doubles from the first of these to the second.
const REFUSAL_PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(2)];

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

/// One request's failures so far.
#[derive(Default)]
#[cfg_attr(test, derive(Clone, Debug, PartialEq, Eq, Hash))]
pub(super) struct Pace {
    lost_links: usize,
    /// A bad network can silence any number of connections to these, through no fault of the request.
    silent_edges: Vec<SocketAddr>,
    refusals: u32,
    ledger_waits: u32,
    requeues: usize,
}

impl Pace {
    pub(super) fn has_been_refused(&self) -> bool {
        self.refusals > 0
    }

    /// A wait in line takes as long as several pauses.
    pub(super) fn on_wait_in_line(&mut self) {
        self.refusals += 1;
    }

    /// Counts a failure, and returns how long to pause, or `None` to give up.
    pub(super) fn pause_after(
        &mut self,
        setback: Setback,
        is_patient: bool,
        jitter: f64,
    ) -> Option<Duration> {
        let grown = |times| doubled(REFUSAL_PAUSES, times).mul_f64(jitter);
        let at_least = match setback.remedy {
            Remedy::None => return None,
            Remedy::Resend => {
                if setback.kind != ErrorKind::Silent {
                    self.lost_links += 1;
                } else if !self.silent_edges.contains(&setback.edge.address) {
                    self.silent_edges.push(setback.edge.address);
                }
                let has_links_left = self.lost_links + self.silent_edges.len() <= MAX_LOST_LINKS;
                return has_links_left.then_some(Duration::ZERO);
            }
            Remedy::Requeue => {
                self.requeues += 1;
                if self.requeues <= MAX_LOST_LINKS {
                    return Some(Duration::ZERO);
                }
                return Some(grown((self.requeues / MAX_LOST_LINKS - 1) as u32));
            }
            Remedy::AskAgain(at_least) => return Some(at_least + grown(0)),
            Remedy::AwaitLedger(at_least) => {
                self.ledger_waits += 1;
                return Some(at_least + grown(self.ledger_waits - 1));
            }
            Remedy::BackOff(at_least) => at_least,
            Remedy::Shed => Duration::ZERO,
        };
        let pause = at_least + grown(self.refusals);
        self.refusals += 1;
        (self.refusals <= MAX_REFUSALS || is_patient).then_some(pause)
    }
}
