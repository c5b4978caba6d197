//! Sends a body on an HTTP/2 stream.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use h2::{Reason, SendStream};
use http_body::{Body, Frame};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::BoxError;

/// How many frames of a stream may wait in h2. Its own limit counts only their payload, and a peer that gives credit
/// a byte at a time would have each byte take some 300.
const QUEUED_FRAMES: usize = 4;
pub const STALLED: &str = "the peer stopped reading";

/// The payload of a frame, which keeps its place until h2 drops it.
struct Queued {
    data: Bytes,
    _place: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Queued {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

/// Sends `body` as fast as the peer takes it, until its end or until the peer resets the stream.
///
/// If the body fails, or the peer takes nothing for `stall`, the stream is reset and no other. A proxy can use this
/// towards its backends.
pub async fn send_http2_body<B>(
    stream: &mut SendStream<Bytes>,
    body: B,
    stall: Option<Duration>,
) -> Result<(), BoxError>
where
    B: Body<Data = Bytes, Error: Into<BoxError>>,
{
    let sent = send_in_turn(stream, body, stall.unwrap_or(Duration::MAX), || 0).await;
    if sent.is_err() {
        stream.send_reset(Reason::INTERNAL_ERROR);
    }
    sent
}

/// The same, but the reset is left to the caller. Frames that wait behind those of other streams have not stalled while
/// `progress` changes.
pub async fn send_in_turn<B>(
    stream: &mut SendStream<Bytes>,
    body: B,
    stall: Duration,
    progress: impl Fn() -> u64,
) -> Result<(), BoxError>
where
    B: Body<Data = Bytes, Error: Into<BoxError>>,
{
    let sent = send(stream, body, stall, progress).await;
    if sent.is_err() {
        // After a reset from the peer, sending fails in several ways, and the reset says what it meant.
        if let Poll::Ready(Ok(_)) = poll_fn(|cx| Poll::Ready(stream.poll_reset(cx))).await {
            return Ok(());
        }
    }
    sent
}

/// Whether the peer has declined the rest of a body. Only a reset that reports no fault does (RFC 9113 section 8.1), and any
/// other is an error.
pub fn has_declined(stream: &mut SendStream<Bytes>) -> Result<bool, h2::Error> {
    match stream.poll_reset(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(Ok(Reason::NO_ERROR | Reason::CANCEL)) => Ok(true),
        Poll::Ready(Ok(reason)) => Err(reason.into()),
        Poll::Ready(Err(_)) | Poll::Pending => Ok(false),
    }
}

/// Gives `None` once `work` has waited through a whole `stall` in which `progress` did not change.
pub async fn unless_stalled<T>(
    stall: Duration,
    progress: impl Fn() -> u64,
    work: impl Future<Output = T>,
) -> Option<T> {
    let (mut work, mut seen) = (pin!(work), progress());
    loop {
        let done = timeout(stall, &mut work).await.ok();
        if done.is_some() || std::mem::replace(&mut seen, progress()) == seen {
            return done;
        }
    }
}

async fn send<B>(
    stream: &mut SendStream<Bytes>,
    body: B,
    stall: Duration,
    progress: impl Fn() -> u64,
) -> Result<(), BoxError>
where
    B: Body<Data = Bytes, Error: Into<BoxError>>,
{
    let (mut body, places) = (pin!(body), Arc::new(Semaphore::new(QUEUED_FRAMES)));
    loop {
        let next = poll_fn(|cx| match stream.poll_reset(cx) {
            Poll::Ready(reason) => Poll::Ready(Some(Err(reason.map_or_else(|e| e, h2::Error::from).into()))),
            Poll::Pending => body.as_mut().poll_frame(cx).map_err(Into::<BoxError>::into),
        });
        let mut data = match next.await.transpose()?.map(Frame::into_data) {
            Some(Ok(data)) => data,
            Some(Err(frame)) => {
                let mut trailers = frame.into_trailers().unwrap_or_default();
                super::keep_out_of_table(&mut trailers, &http::Extensions::new());
                return Ok(stream.send_trailers(trailers)?);
            }
            None => return Ok(stream.send_data(Bytes::new(), true)?),
        };
        // Credit is claimed only for data in hand, or a quiet stream would keep it from the others.
        while !data.is_empty() {
            // A reset empties the stream's queue.
            let place = match places.clone().try_acquire_owned() {
                Ok(place) => place,
                Err(_) => unless_stalled(stall, &progress, places.clone().acquire_owned())
                    .await
                    .ok_or(STALLED)??,
            };
            stream.reserve_capacity(data.len());
            while stream.capacity() == 0 {
                let is_queued = places.available_permits() + 1 < QUEUED_FRAMES;
                let seen = progress();
                match timeout(stall, poll_fn(|cx| stream.poll_capacity(cx))).await {
                    Ok(credit) => _ = credit.ok_or("the stream has closed")??,
                    Err(_) if is_queued && progress() != seen => {}
                    Err(_) => return Err(STALLED.into()),
                }
            }
            let piece = data.split_to(data.len().min(stream.capacity()));
            let piece = Bytes::from_owner(Queued { data: piece, _place: place });
            let is_last = data.is_empty() && body.is_end_stream();
            stream.send_data(piece, is_last)?;
            if is_last {
                return Ok(());
            }
        }
    }
}
