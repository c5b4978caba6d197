//! A server ends no write in silence over TCP either. [`larkwire_h3::Connection::cancel`] has the rule for HTTP/3.
//!
//! A third party's write that has been admitted is a [`Debt`] of its connection. Whatever ends the write, its client
//! gets a response or a 502, and a failure of the body comes after the head. A connection that must close stays for that.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use futures_util::FutureExt;
use larkwire_runtime::BoxError;
use tokio_util::sync::WaitForCancellationFutureOwned;

use crate::roster::Member;

/// The answer that a connection owes to one write.
pub(super) struct Debt(Arc<Member>);

/// Makes an error of whatever would end a write's response body unannounced.
pub(super) struct BodyGuard {
    member: Arc<Member>,
    /// Made once the body has had to wait, which most never do.
    closing: Option<Pin<Box<WaitForCancellationFutureOwned>>>,
}

impl Debt {
    pub(super) fn new(member: Arc<Member>) -> Self {
        member.debts.fetch_add(1, Relaxed);
        Self(member)
    }

    /// Gives `None` if the service fails or panics, or if the connection must close first.
    pub(super) async fn call<T>(&self, service: impl Future<Output = Result<T, BoxError>>) -> Option<T> {
        // A panic has been printed.
        let answered =
            self.0.closing.run_until_cancelled(AssertUnwindSafe(service).catch_unwind()).await?.ok()?;
        answered.inspect_err(|error| tracing::debug!(%error, "the service failed")).ok()
    }

    pub(super) fn guard_body(&self) -> BodyGuard {
        BodyGuard { member: self.0.clone(), closing: None }
    }
}

impl Drop for Debt {
    fn drop(&mut self) {
        let before = self.0.debts.fetch_sub(1, Relaxed);
        debug_assert!(before > 0);
    }
}

impl BodyGuard {
    pub(super) fn poll<T>(
        &mut self,
        cx: &mut Context<'_>,
        poll_frame: impl FnOnce(&mut Context<'_>) -> Poll<Option<Result<T, BoxError>>>,
    ) -> Poll<Option<Result<T, BoxError>>> {
        match catch_unwind(AssertUnwindSafe(|| poll_frame(cx))) {
            Ok(Poll::Pending) if self.poll_closing(cx).is_ready() => {
                Poll::Ready(Some(Err("the connection is closing".into())))
            }
            Ok(polled) => polled,
            Err(_) => Poll::Ready(Some(Err("the body panicked".into()))),
        }
    }

    fn poll_closing(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let closing = || Box::pin(self.member.closing.clone().cancelled_owned());
        self.closing.get_or_insert_with(closing).as_mut().poll(cx)
    }
}
