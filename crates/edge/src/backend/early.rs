//! A success that comes before the backend has been sent all of the request.
//!
//! It is not passed on until then. Its body is read meanwhile, since a backend may write before it reads on.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use http::HeaderMap;
use http_body::Frame;
use larkwire::BoxError;

use super::connection::Connection;
use crate::progress::Progress;
use crate::refusal::Refusal;
use crate::spool::{Share, Spooled, Tape};

/// What came of a response's body while its request was written.
pub(super) struct Early {
    pub(super) bytes: Spooled,
    pub(super) trailers: Option<HeaderMap>,
}

enum Event {
    Written,
    Read(Option<Frame<Bytes>>),
}

/// Returns once the backend has all of the request, or has declined the rest. It may stall for `limit`.
pub(super) async fn write_to_end(
    connection: &mut Connection,
    progress: &Progress,
    share: Share,
    limit: Duration,
) -> Result<Early, Refusal> {
    match progress.timeout(limit, exchange(connection, Tape::new(share, None))).await {
        Some(Ok(early)) => Ok(early),
        Some(Err(_)) if progress.has_failed() => Err(Refusal::UPLOAD_FAILED),
        Some(Err(_)) => Err(Refusal::BACKEND_FAILED),
        None if progress.is_starved() => Err(Refusal::UPLOAD_STALLED),
        None => Err(Refusal::BODY_UNREAD),
    }
}

async fn exchange(connection: &mut Connection, mut tape: Tape) -> Result<Early, BoxError> {
    let mut trailers = None;
    let mut reads = true;
    loop {
        let event = poll_fn(|cx| match connection.poll_upload(cx) {
            Poll::Ready(written) => Poll::Ready(written.map(|()| Event::Written)),
            Poll::Pending if reads => connection.poll_frame(cx, None).map_ok(Event::Read),
            Poll::Pending => Poll::Pending,
        });
        match event.await? {
            Event::Written => return Ok(Early { bytes: tape.take(), trailers }),
            Event::Read(None) => reads = false,
            Event::Read(Some(frame)) => match frame.into_data() {
                // Without room the rest waits at the backend, which may yet read the request.
                Ok(data) => reads = tape.push(data).await.is_ok(),
                Err(frame) => trailers = frame.into_trailers().ok(),
            },
        }
    }
}
