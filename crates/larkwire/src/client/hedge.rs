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
use crate::payment::Verdict;
use crate::{Body, Error};

/// A response, and the link that its body is on.
pub(super) type Answer = (Response<Body>, Link);

/// One request's attempts. Dropping it cancels them.
#[derive(Default)]
pub(super) struct Hedges(Mutex<Vec<BoxFuture<'static, Option<Answer>>>>);

impl Hedges {
    /// Takes over an attempt. It wakes nobody: the same task must go on to poll for an answer.
    pub(super) fn keep(
        &self,
        attempt: BoxFuture<'static, Result<Response<Body>, Error>>,
        link: Link,
        safeguard: Safeguard,
        deadline: Instant,
    ) {
        self.0.lock().push(Box::pin(async move {
            let response = attempt.await.ok()?;
            // Anything else is about this attempt alone, and a later one has already taken its place.
            match Verdict::from_headers(response.headers()) {
                None if safeguard == Safeguard::Ledger && link.may_be_a_proxys_own(&response) => return None,
                None if !safeguard.may_hide_a_run(response.status()) => {}
                Some(Verdict::Replayed) => {}
                _ => return None,
            }
            if !response.body().is_end_stream() {
                // A deaf edge can send a head, but may never finish the body.
                _ = timeout_at(deadline, link.silence_ends()).await;
            }
            Some((response, link))
        }));
    }

    /// Ends every attempt kept so far.
    pub(super) fn cancel(&self) {
        self.0.lock().clear();
    }

    /// Waits for an answer, for ever if there is none.
    pub(super) async fn answer(&self) -> Answer {
        poll_fn(|cx| self.poll(cx).map_or(Poll::Pending, Poll::Ready)).await
    }

    /// Waits for an answer, or until every attempt has failed.
    pub(super) async fn last_chance(&self) -> Option<Answer> {
        poll_fn(|cx| match self.poll(cx) {
            None if !self.0.lock().is_empty() => Poll::Pending,
            answer => Poll::Ready(answer),
        })
        .await
    }

    fn poll(&self, cx: &mut Context<'_>) -> Option<Answer> {
        let mut first = None;
        self.0.lock().retain_mut(|attempt| {
            attempt.poll_unpin(cx).map(|answer| first = first.take().or(answer)).is_pending()
        });
        first
    }
}
