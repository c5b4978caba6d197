//! What becomes of a write with no key when its client leaves.
//!
//! Nothing shows whether a backend has read the body that it was sent, and a reset would lose it. So a body that has
//! begun to go is written to its end. The backend then has `body_timeout` to end its response, which is thrown away.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http_body::{Body as HttpBody, Frame, SizeHint};
use http_body_util::BodyExt;
use larkwire_runtime::{Body, Error};
use larkwire_server::Allowance;
use tokio::runtime::Handle;
use tokio::time::sleep;

use super::pool::Pool;
use super::upload::{Departure, Upload};
use crate::answered::Answered;
use crate::head::Head;
use crate::progress::unless_stalled;
use crate::refusal::Refusal;

/// What a request's task holds besides its head and its body.
const TASK_BYTES: usize = 4096;
/// Past this much of a response that nobody wants, each piece is followed by a pause. Some never end.
const FREE_DISCARD_BYTES: usize = 8 << 20;
const DISCARD_PAUSE: Duration = Duration::from_millis(10);

/// What carries on for a client that has left.
pub(crate) struct Caretaker {
    pool: Arc<Pool>,
    departure: Departure,
    limit: Duration,
    allowance: Option<Allowance>,
    /// The request's own charge ends when its client leaves.
    charge: usize,
}

/// A call that goes on in a task if it is dropped.
struct Calling<R: Answered + Send + 'static>(Option<(Call<R>, Caretaker)>);

type Call<R> = BoxFuture<'static, Result<R, Refusal>>;

/// A response's body that is read on in a task if it is dropped.
struct Relaying {
    body: Body,
    /// `None` once the body has ended.
    caretaker: Option<Caretaker>,
}

impl Caretaker {
    pub(crate) fn new(pool: &Arc<Pool>, head: &Head, upload: &mut Upload, limit: Duration) -> Self {
        Self {
            pool: pool.clone(),
            departure: upload.departure(),
            limit,
            allowance: head.allowance.clone(),
            charge: TASK_BYTES + head.held_bytes(),
        }
    }

    /// Runs `call`, which sends the upload that this was made for.
    pub(crate) fn watch<R: Answered + Send + 'static>(
        self,
        call: Call<R>,
    ) -> impl Future<Output = Result<R, Refusal>> {
        Calling(Some((call, self)))
    }

    fn take_over(self, rest: impl Future<Output = ()> + Send + 'static) {
        let Some(sent) = self.departure.bytes() else { return };
        // The edge itself is stopping.
        let Ok(runtime) = Handle::try_current() else { return };
        let Self { pool, departure, limit, allowance, charge } = self;
        let task = async move {
            // In the request's own class if it fits, so that cancelling gets a client no more requests at backends.
            let _charge = match &allowance {
                Some(it) => Some(it.reserve(charge).await.unwrap_or_else(|| it.count(charge))),
                None => None,
            };
            let seen = AtomicUsize::new(sent);
            let has_moved = || departure.bytes().is_some_and(|now| seen.swap(now, Relaxed) != now);
            unless_stalled(limit, has_moved, rest).await;
        };
        pool.tasks().spawn_on(task, &runtime);
    }
}

async fn discard(mut body: Body) {
    let mut discarded = 0;
    while let Some(Ok(frame)) = body.frame().await {
        discarded += frame.data_ref().map_or(0, Bytes::len);
        if discarded > FREE_DISCARD_BYTES {
            sleep(DISCARD_PAUSE).await;
        }
    }
}

impl<R: Answered + Send> Future for Calling<R> {
    type Output = Result<R, Refusal>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        let mut answer = ready!(self.0.as_mut().expect("it is not polled after its end").0.as_mut().poll(cx));
        let (_, caretaker) = self.0.take().expect("it was just polled");
        if let Ok(response) = &mut answer {
            response.follow_body(|body| Body::new(Relaying { body, caretaker: Some(caretaker) }));
        }
        Poll::Ready(answer)
    }
}

impl<R: Answered + Send> Drop for Calling<R> {
    fn drop(&mut self) {
        // A call that has panicked must not be polled again.
        if let Some((call, caretaker)) = self.0.take()
            && !std::thread::panicking()
        {
            caretaker.take_over(async move {
                if let Ok(body) = call.await.map(|mut response| std::mem::take(response.body_mut())) {
                    discard(body).await;
                }
            });
        }
    }
}

impl HttpBody for Relaying {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(cx));
        if !matches!(frame, Some(Ok(_))) {
            self.caretaker = None;
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for Relaying {
    fn drop(&mut self) {
        if let Some(caretaker) = self.caretaker.take()
            && !self.body.is_end_stream()
        {
            caretaker.take_over(discard(std::mem::take(&mut self.body)));
        }
    }
}
