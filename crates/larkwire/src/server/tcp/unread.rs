//! Lets a short request finish arriving after it has been answered.
//!
//! Dropping an unfinished HTTP/2 body resets its stream with NO_ERROR. RFC 9113 section 8.1 has the client keep
//! the response, but curl 7.88 reports a framing error in its place, and so hides why it was refused.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use http::{Request, Version};
use http_body::{Body as _, Frame, SizeHint};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::Body;

/// The most that is read only to be thrown away.
const DISCARD_BYTES: usize = 256 * 1024;
/// How long that may take.
const DISCARD_TIME: Duration = Duration::from_secs(2);

/// Gives `request` a body that, over HTTP/2, discards what its reader leaves.
pub(super) fn discard_rest(request: Request<Incoming>) -> Request<Body> {
    match request.version() {
        Version::HTTP_2 => request.map(|body| Body::new(Discarding(Some(body)))),
        _ => request.map(Body::new),
    }
}

/// Holds its body until it is dropped.
struct Discarding(Option<Incoming>);

impl http_body::Body for Discarding {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        self.0.as_mut().map_or(Poll::Ready(None), |body| Pin::new(body).poll_frame(cx))
    }

    fn is_end_stream(&self) -> bool {
        self.0.as_ref().is_none_or(Incoming::is_end_stream)
    }

    fn size_hint(&self) -> SizeHint {
        self.0.as_ref().map(Incoming::size_hint).unwrap_or_default()
    }
}

impl Drop for Discarding {
    fn drop(&mut self) {
        if let Some(body) = self.0.take().filter(|body| !body.is_end_stream())
            && let Ok(runtime) = Handle::try_current()
        {
            let mut rest = Limited::new(body, DISCARD_BYTES);
            let discard = async move { while let Some(Ok(_)) = rest.frame().await {} };
            runtime.spawn(async { timeout(DISCARD_TIME, discard).await });
        }
    }
}
