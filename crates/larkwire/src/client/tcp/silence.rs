//! A request's [`MaxSilence`] over TCP.

use std::future::pending;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http_body::{Frame, SizeHint};
use larkwire_h3::OnSilence;

use super::liveness::Liveness;
use crate::deadline::Deadline;
use crate::{Body, Error, ErrorKind, MaxSilence, Outcome};

/// How soon a limit that the app has shortened takes effect.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// One request's limit.
#[derive(Clone)]
pub(super) struct Silence {
    pub(super) limit: MaxSilence,
    pub(super) on_silence: OnSilence,
    pub(super) liveness: Arc<Liveness>,
}

struct Watched {
    body: Body,
    failure: BoxFuture<'static, Error>,
}

impl Silence {
    /// Waits until the request has to fail.
    pub(super) async fn fails(self) -> Error {
        if self.on_silence == OnSilence::Notice {
            return pending().await;
        }
        loop {
            // As over QUIC, the server must have been asked, and have had half of the limit to answer.
            let limit = self.limit.get();
            let unheard = limit.saturating_sub(self.liveness.quiet_for().unwrap_or_default());
            let left = unheard.max((limit / 2).saturating_sub(self.liveness.ping_age()));
            if left.is_zero() {
                let cause = format!("nothing has come from the server for {limit:?}");
                return Error::new(Outcome::OutcomeUnknown, ErrorKind::Silent, cause);
            }
            Deadline::after(left.min(LOOK_INTERVAL)).await;
        }
    }

    pub(super) fn watch(self, body: Body) -> Body {
        let listener = (self.on_silence == OnSilence::Notice).then(|| self.liveness.listen(&self.limit));
        let failure = Box::pin(async move {
            let _listener = listener;
            self.fails().await
        });
        Body::new(Watched { body, failure })
    }
}

impl http_body::Body for Watched {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        if let Poll::Ready(next) = Pin::new(&mut self.body).poll_frame(cx) {
            return Poll::Ready(next);
        }
        let error = ready!(self.failure.as_mut().poll(cx));
        self.body = Body::new(http_body_util::StreamBody::new(futures_util::stream::repeat_with({
            let error = error.clone();
            move || Err::<Frame<Bytes>, _>(error.clone())
        })));
        Poll::Ready(Some(Err(error)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
