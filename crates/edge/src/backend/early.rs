//! A success that comes before the backend has been sent all of the request.
//!
//! It is not passed on until then. Its body is read meanwhile, since a backend may write before it reads on.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use http::HeaderMap;
use http_body::Frame;
use larkwire_runtime::BoxError;

use super::connection::Connection;
use super::transport::{BLIND_READ_BYTES, Uploaded};
use crate::progress::Progress;
use crate::refusal::Refusal;
use crate::spool::{Share, Spooled, Tape};

/// What came of a response's body while its request was written.
pub(super) struct Early {
    pub(super) bytes: Spooled,
    pub(super) trailers: Option<HeaderMap>,
}

#[derive(Clone, Copy, PartialEq)]
enum Reading {
    On,
    NoRoom,
    Ended,
}

enum Event {
    Written(Uploaded),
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
    let mut reading = Reading::On;
    let mut is_declined = false;
    loop {
        match reading {
            Reading::Ended if is_declined => break,
            Reading::NoRoom if is_declined => return Err("no room to see the response's end".into()),
            _ => {}
        }
        let event =
            poll_fn(|cx| match if is_declined { Poll::Pending } else { connection.poll_upload(cx) } {
                Poll::Ready(written) => Poll::Ready(written.map(Event::Written)),
                Poll::Pending if reading == Reading::On => {
                    connection.poll_frame(cx, || BLIND_READ_BYTES).map_ok(Event::Read)
                }
                Poll::Pending => Poll::Pending,
            });
        match event.await? {
            Event::Written(Uploaded::Whole) => break,
            Event::Written(Uploaded::Declined) => is_declined = true,
            Event::Read(None) => reading = Reading::Ended,
            Event::Read(Some(frame)) => match frame.into_data() {
                // Without room the rest waits at the backend, which may yet read the request.
                Ok(data) => reading = tape.push(data).await.map_or(Reading::NoRoom, |()| Reading::On),
                Err(frame) => trailers = frame.into_trailers().ok(),
            },
        }
    }
    Ok(Early { bytes: tape.take(), trailers })
}
