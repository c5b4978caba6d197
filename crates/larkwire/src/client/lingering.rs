//! Keeps a dropped response open for a while. Its server may have yet to read the upload, which a reset would discard.

use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use http_body::{Body as _, Frame, SizeHint};
use http_body_util::{BodyExt, Limited};
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::{Body, Error};

/// The most time and bytes that a dropped response is read for.
const LIMITS: (Duration, usize) = (Duration::from_secs(30), 256 << 10);

pub(super) struct Lingering {
    body: Body,
    /// The bindings drop bodies on the app's threads.
    runtime: Handle,
}

impl Lingering {
    pub(super) fn new(body: Body) -> Self {
        Self { body, runtime: Handle::current() }
    }
}

impl http_body::Body for Lingering {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        let body = &mut self.get_mut().body;
        let next = pin!(&mut *body).poll_frame(cx);
        if matches!(next, Poll::Ready(None | Some(Err(_)))) {
            *body = Body::empty();
        }
        next
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for Lingering {
    fn drop(&mut self) {
        if !self.body.is_end_stream() {
            let (time, bytes) = LIMITS;
            let mut rest = Limited::new(std::mem::take(&mut self.body), bytes);
            let read = async move { while let Some(Ok(_)) = rest.frame().await {} };
            self.runtime.spawn(async move { timeout(time, read).await });
        }
    }
}
