//! Errors of attempts, and of the questions that go before them.

use std::time::Duration;

use bytes::Bytes;
use http::Response;

use super::machine::{Edge, LinkState, Remedy, Ruling, Setback};
use crate::client::link::Link;
use crate::deadline::Deadline;
use crate::payment::Handle;
use crate::{Body, Error, ErrorKind, Outcome};

/// How long to wait for an edge's explanation of its verdict, and the most of it that is read.
const EXPLANATION: (Duration, usize) = (Duration::from_millis(250), 1024);

/// An error, and what to do about it if another attempt is safe.
pub(super) struct Failure {
    pub(super) error: Error,
    pub(super) remedy: Remedy,
}

impl Failure {
    /// For an error of `link`, or of a stream on it.
    pub(super) fn on(link: &Link, error: Error) -> Self {
        let state = if !link.takes_requests() {
            LinkState::Retired
        } else if link.is_past_silence_limit() {
            LinkState::PastSilenceLimit
        } else {
            LinkState::Open
        };
        Self { remedy: Remedy::for_error(error.kind(), error.outcome(), state), error }
    }

    /// For an error that another attempt would meet too.
    pub(super) fn lasting(error: Error) -> Self {
        Self { error, remedy: Remedy::None }
    }

    /// For an edge's own answer to a question about its ledger, if that is a refusal.
    pub(super) async fn of_question(refusal: Response<Body>) -> Self {
        let remedy = match Ruling::of(&refusal) {
            Some(ruling) if ruling.verdict == crate::payment::Verdict::Unavailable => {
                Remedy::for_unavailable(refusal.status(), ruling, true)
            }
            _ => Remedy::None,
        };
        Self { error: edge_error(Outcome::NotProcessed, refusal).await, remedy }
    }

    pub(super) fn setback(&self, link: &Link) -> Setback {
        Setback {
            kind: self.error.kind(),
            remedy: self.remedy,
            edge: edge_of(link),
            quiet_since: link.quiet_since(),
        }
    }
}

pub(super) fn edge_of(link: &Link) -> Edge {
    Edge {
        address: link.target.address,
        round_trip: link.next_round_trip(),
        can_be_probed: link.can_be_probed(),
    }
}

/// The end of an attempt whose link was abandoned.
pub(in crate::client) fn left_behind() -> Error {
    Error::new(Outcome::OutcomeUnknown, ErrorKind::Silent, "the edge stopped answering")
}

/// Turns an attempt's error into the whole request's. Another process may have paid with a shared handle.
pub(in crate::client) fn conclude(error: Error, outcome: Outcome, handle: Option<&Handle>) -> Error {
    let outcome = if handle.is_some_and(Handle::is_shared) { Outcome::OutcomeUnknown } else { outcome };
    let error = error.with_outcome(outcome);
    match (outcome, handle) {
        (Outcome::OutcomeUnknown, Some(handle)) => error.with_handle(handle.clone()),
        _ => error,
    }
}

/// An error in the words of the edge that sent `response`. Its body starts with its reason, and is left out if it is late.
pub(super) async fn edge_error(outcome: Outcome, response: Response<Body>) -> Error {
    let (head, body) = response.into_parts();
    let (wait, limit) = EXPLANATION;
    let body: Bytes =
        Deadline::after(wait).bound(body.bytes(limit)).await.and_then(Result::ok).unwrap_or_default();
    let status = head.status;
    let cause = match body.trim_ascii() {
        [] => format!("the edge answered {status}"),
        words => format!("the edge answered {status}: {}", words.escape_ascii()),
    };
    Error::new(outcome, ErrorKind::Rejected, cause).with_status(status).with_refusal(head.headers, body)
}
