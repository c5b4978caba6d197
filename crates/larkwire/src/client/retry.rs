//! Attempts that bring no response, and how soon and how often they are followed by another.

use std::net::SocketAddr;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use http::header::RETRY_AFTER;
use http::{HeaderMap, Response, StatusCode};

use super::backoff::{doubled, jittered};
use super::link::Link;
use crate::deadline::Deadline;
use crate::payment::{REASON, SLOTS};
use crate::{Body, Error, ErrorKind, Outcome};

/// How many connections may fail under one request. It could be the request that brings them down.
const MAX_LOST_LINKS: usize = 8;
/// How many times a request may be turned away before the app is told.
const MAX_REFUSALS: u32 = 4;
/// The mean pause after a refusal doubles from the first of these to the second.
const REFUSAL_PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(2)];
/// How long to wait for an edge's explanation of its verdict, and the most of it that is read.
const EXPLANATION: (Duration, usize) = (Duration::from_millis(250), 1024);

/// An attempt that brought no response for the app, and what to do about it if another is safe.
pub(super) struct Failure {
    pub(super) error: Error,
    pub(super) remedy: Remedy,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Remedy {
    /// Another attempt would end the same way.
    None,
    /// Try at once, on whatever link there is.
    Resend,
    /// The connection was retired before this had its turn, so this did it no harm. Try the next, however many it takes.
    Requeue,
    /// The edge is up but did not serve this. Pause at least so long, and try another if there is one.
    BackOff(Duration),
    /// The edge is overloaded. Back off, and only within the [`RetryBudget`].
    Shed,
    /// Back off, for as long as the deadline allows. Only payments get this, and a failover ends within their deadline.
    AwaitLedger(Duration),
    /// Ask the same edge after so long: an earlier attempt is still running, or the client is over a rate limit.
    AskAgain(Duration),
}

impl Failure {
    pub(super) fn on(link: &Link, error: Error) -> Self {
        let remedy = match (error.kind(), link.takes_requests()) {
            (ErrorKind::Rejected, true) => Remedy::Shed,
            (ErrorKind::Rejected | ErrorKind::ConnectionLost, false)
                if error.outcome() == Outcome::NotProcessed =>
            {
                Remedy::Requeue
            }
            // The link is kept for younger requests, and no other edge has answered.
            (ErrorKind::Silent, true) if link.is_past_silence_limit() => Remedy::None,
            (ErrorKind::Reset, true) => Remedy::BackOff(Duration::ZERO),
            // One stream's fault can end the connection, and with it the requests that did nothing wrong.
            (ErrorKind::Rejected | ErrorKind::Reset | ErrorKind::Protocol, false)
            | (ErrorKind::Connect | ErrorKind::Silent | ErrorKind::ConnectionLost, _) => Remedy::Resend,
            _ => Remedy::None,
        };
        Self { error, remedy }
    }

    /// For an edge's word that it cannot take a request or a question now. The reason decides whether to wait or move.
    pub(super) async fn unavailable(refusal: Response<Body>, needs_ledger: bool) -> Self {
        let wait = retry_after(refusal.headers());
        let names_slots = refusal.headers().contains_key(SLOTS);
        let error = edge_error(Outcome::NotProcessed, refusal).await;
        let is_ledger_down = match Reason::of(&error) {
            Reason::LedgerDown => true,
            Reason::NotKnown => needs_ledger && error.status() == Some(StatusCode::SERVICE_UNAVAILABLE),
            Reason::CannotServe | Reason::StaleStamp | Reason::MayBeLost => false,
        };
        let remedy = match error.status() {
            // Another edge would grant a new burst.
            Some(StatusCode::TOO_MANY_REQUESTS) => Remedy::AskAgain(wait.max(Duration::from_secs(1))),
            _ if is_ledger_down || names_slots => Remedy::AwaitLedger(wait),
            _ => Remedy::BackOff(wait),
        };
        Self { error, remedy }
    }
}

/// Why an edge has refused, as far as that decides anything which its verdict does not.
#[derive(Clone, Copy)]
pub(super) enum Reason {
    LedgerDown,
    /// The edge or its backends are overloaded, down or set up wrongly.
    CannotServe,
    StaleStamp,
    MayBeLost,
    /// It may be any of the others.
    NotKnown,
}

impl Reason {
    /// For an [`edge_error`].
    pub(super) fn of(error: &Error) -> Self {
        let Some(name) = error.refusal().and_then(|(headers, _)| headers.get(REASON)) else {
            return Self::NotKnown;
        };
        match name.as_bytes() {
            b"ledger_down" => Self::LedgerDown,
            b"edge_busy" | b"no_room" | b"backend_busy" | b"route_busy" | b"no_backends"
            | b"backend_down" | b"ledger_unnamed" | b"ledger_settings" => Self::CannotServe,
            b"wrong_ledger" | b"too_old" => Self::StaleStamp,
            b"may_be_lost" => Self::MayBeLost,
            _ => Self::NotKnown,
        }
    }
}

/// One request's failures so far.
#[derive(Default)]
pub(super) struct RetryPolicy {
    lost_links: usize,
    /// A bad network can silence any number of connections to these, through no fault of the request.
    silent_edges: Vec<SocketAddr>,
    pub(super) refusals: u32,
    ledger_waits: u32,
    requeues: usize,
}

impl RetryPolicy {
    /// Counts a failure, and returns how long to pause, or `None` to give up.
    pub(super) fn pause_for(
        &mut self,
        edge: SocketAddr,
        kind: ErrorKind,
        remedy: Remedy,
        is_patient: bool,
    ) -> Option<Duration> {
        let at_least = match remedy {
            Remedy::None => return None,
            Remedy::Resend => {
                if kind != ErrorKind::Silent {
                    self.lost_links += 1;
                } else if !self.silent_edges.contains(&edge) {
                    self.silent_edges.push(edge);
                }
                return (self.lost_links + self.silent_edges.len() <= MAX_LOST_LINKS)
                    .then_some(Duration::ZERO);
            }
            Remedy::Requeue => {
                self.requeues += 1;
                return Some(if self.requeues <= MAX_LOST_LINKS {
                    Duration::ZERO
                } else {
                    jittered(doubled(REFUSAL_PAUSES, (self.requeues / MAX_LOST_LINKS - 1) as u32))
                });
            }
            Remedy::AskAgain(at_least) => return Some(at_least + jittered(REFUSAL_PAUSES[0])),
            Remedy::AwaitLedger(at_least) => {
                self.ledger_waits += 1;
                return Some(at_least + jittered(doubled(REFUSAL_PAUSES, self.ledger_waits - 1)));
            }
            Remedy::BackOff(at_least) => at_least,
            Remedy::Shed => Duration::ZERO,
        };
        let pause = doubled(REFUSAL_PAUSES, self.refusals);
        self.refusals += 1;
        (self.refusals <= MAX_REFUSALS || is_patient).then(|| at_least + jittered(pause))
    }
}

/// Holds the retries of shed requests to one for every ten responses, after a burst of five. Turning a request
/// away costs an edge a good part of serving it, so free retries would keep it overloaded.
#[derive(Default)]
pub(super) struct RetryBudget {
    /// How many responses it will take to pay for the retries so far.
    deficit: AtomicU32,
}

impl RetryBudget {
    const RETRY: u32 = 10;
    const MAX_DEFICIT: u32 = 5 * Self::RETRY;

    pub(super) fn spend(&self) -> bool {
        let borrow = |deficit| Some(deficit + Self::RETRY).filter(|deficit| *deficit <= Self::MAX_DEFICIT);
        self.deficit.fetch_update(Relaxed, Relaxed, borrow).is_ok()
    }

    pub(super) fn earn(&self) {
        _ = self.deficit.fetch_update(Relaxed, Relaxed, |deficit| deficit.checked_sub(1));
    }
}

/// The end of an attempt whose link was abandoned.
pub(super) fn left_behind() -> Error {
    Error::new(Outcome::OutcomeUnknown, ErrorKind::Silent, "the edge stopped answering")
}

/// An error in the words of the edge that sent `response`.
pub(super) async fn edge_error(outcome: Outcome, response: Response<Body>) -> Error {
    let (status, headers) = (response.status(), response.headers().clone());
    let body = explanation(response).await;
    refused(outcome, status, &body).with_refusal(headers, body)
}

/// The body of an edge's own answer, which starts with its reason. It is empty if it comes late.
async fn explanation(response: Response<Body>) -> Bytes {
    let (wait, limit) = EXPLANATION;
    Deadline::after(wait)
        .bound(response.into_body().bytes(limit))
        .await
        .and_then(Result::ok)
        .unwrap_or_default()
}

fn refused(outcome: Outcome, status: StatusCode, explanation: &[u8]) -> Error {
    let cause = match explanation.trim_ascii() {
        [] => format!("the edge answered {status}"),
        words => format!("the edge answered {status}: {}", words.escape_ascii()),
    };
    Error::new(outcome, ErrorKind::Rejected, cause).with_status(status)
}

pub(super) fn retry_after(refusal: &HeaderMap) -> Duration {
    let seconds = refusal.get(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
    Duration::from_secs(seconds.map_or(0, |seconds: u32| seconds.into()))
}
