//! Attempts that stay open on a link that has been left.
//!
//! Silence is only a suspicion. The edge may yet answer, and it may be the only one that can: the others could be
//! down or overloaded, or unable to replay a payment's response.

use std::future::poll_fn;
use std::task::{Context, Poll};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use http::Response;
use http_body::Body as _;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use super::link::Link;
use super::repeat::Safeguard;
use super::worth::{Terms, Worth};
use crate::payment::Verdict;
use crate::{Body, Error, Outcome};

/// A response, and the link that its body is on.
pub(super) type Answer = (Response<Body>, Link);

/// One request's attempts. Dropping it cancels them.
#[derive(Default)]
pub(super) struct Hedges(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    open: Vec<BoxFuture<'static, End>>,
    /// Of the others together.
    end: Option<End>,
}

/// What came of an attempt, or of several.
pub(super) enum End {
    Answered(Answer),
    /// A payment has provably not run. The response is one that its app would get, if no other attempt ran either.
    Refused(Option<Answer>),
    Unknown,
}

impl Hedges {
    /// Takes over an attempt. It wakes nobody: the same task must go on to poll for an answer.
    pub(super) fn keep(
        &self,
        attempt: BoxFuture<'static, Result<Response<Body>, Error>>,
        link: Link,
        terms: Terms,
        deadline: Instant,
    ) {
        self.0.lock().open.push(Box::pin(async move {
            let is_a_payment = terms.safeguard == Safeguard::Ledger;
            let response = match attempt.await {
                Ok(response) => response,
                Err(error) if is_a_payment && error.outcome() == Outcome::NotProcessed => {
                    return End::Refused(None);
                }
                Err(_) => return End::Unknown,
            };
            let end: fn(Answer) -> End = match terms.weigh(&link, &response) {
                Worth::Result | Worth::Verdict(Verdict::Replayed) => End::Answered,
                Worth::Verdict(Verdict::Invalid) if is_a_payment && !response.status().is_redirection() => {
                    |answer| End::Refused(Some(answer))
                }
                Worth::Verdict(Verdict::Unavailable) if is_a_payment && !terms.has_own_key => {
                    return End::Refused(None);
                }
                Worth::Verdict(_) | Worth::MayHideARun => return End::Unknown,
            };
            if !response.body().is_end_stream() {
                // A deaf edge can send a head, but may never finish the body.
                _ = timeout_at(deadline, link.silence_ends()).await;
            }
            end((response, link))
        }));
    }

    /// Ends every attempt kept so far.
    pub(super) fn cancel(&self) {
        let mut kept = self.0.lock();
        if !kept.open.is_empty() {
            *kept = Kept { open: Vec::new(), end: Some(End::Unknown) };
        }
    }

    /// Waits for an answer, for ever if there is none.
    pub(super) async fn answer(&self) -> Answer {
        poll_fn(|cx| self.0.lock().poll(cx).map_or(Poll::Pending, Poll::Ready)).await
    }

    /// Waits for an answer, or until every attempt has ended.
    pub(super) async fn last_chance(&self) -> End {
        poll_fn(|cx| {
            let mut kept = self.0.lock();
            match kept.poll(cx) {
                Some(answer) => Poll::Ready(End::Answered(answer)),
                None if kept.open.is_empty() => Poll::Ready(kept.end.take().unwrap_or(End::Unknown)),
                None => Poll::Pending,
            }
        })
        .await
    }
}

impl Kept {
    fn poll(&mut self, cx: &mut Context<'_>) -> Option<Answer> {
        let mut first = None;
        self.open.retain_mut(|attempt| {
            let Poll::Ready(end) = attempt.poll_unpin(cx) else { return true };
            self.end = Some(match (self.end.take(), end) {
                (_, End::Answered(answer)) => {
                    first.get_or_insert(answer);
                    End::Unknown
                }
                (None, end) => end,
                (Some(End::Refused(earlier)), End::Refused(later)) => End::Refused(earlier.or(later)),
                (Some(_), _) => End::Unknown,
            });
            false
        });
        first
    }
}
