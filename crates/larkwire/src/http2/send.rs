//! Sends a body on an HTTP/2 stream.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use h2::{Reason, SendStream};
use http_body::{Body, Frame};
use tokio::time::timeout;

use crate::BoxError;

/// Sends `body` as fast as the peer takes it, until its end or until the peer declines the rest.
///
/// If the body fails, or the peer takes nothing for `stall`, the stream is reset and no other. A proxy can use this
/// towards its backends.
#[cfg_attr(not(feature = "server"), expect(unreachable_pub, reason = "the server exports it"))]
pub async fn send_http2_body<B>(
    stream: &mut SendStream<Bytes>,
    body: B,
    stall: Option<Duration>,
) -> Result<(), BoxError>
where
    B: Body<Data = Bytes, Error: Into<BoxError>>,
{
    let sent = send(stream, body, stall.unwrap_or(Duration::MAX)).await;
    if sent.is_err() {
        // After a reset from the peer, sending fails in several ways, and the reset says what it meant.
        if let Poll::Ready(Ok(_)) = poll_fn(|cx| Poll::Ready(stream.poll_reset(cx))).await {
            return Ok(());
        }
        stream.send_reset(Reason::INTERNAL_ERROR);
    }
    sent
}

async fn send<B>(stream: &mut SendStream<Bytes>, body: B, stall: Duration) -> Result<(), BoxError>
where
    B: Body<Data = Bytes, Error: Into<BoxError>>,
{
    let mut body = pin!(body);
    loop {
        let next = poll_fn(|cx| match stream.poll_reset(cx) {
            Poll::Ready(reason) => Poll::Ready(Some(Err(reason.map_or_else(|e| e, h2::Error::from).into()))),
            Poll::Pending => body.as_mut().poll_frame(cx).map_err(Into::<BoxError>::into),
        });
        let mut data = match next.await.transpose()?.map(Frame::into_data) {
            Some(Ok(data)) => data,
            Some(Err(frame)) => return Ok(stream.send_trailers(frame.into_trailers().unwrap_or_default())?),
            None => return Ok(stream.send_data(Bytes::new(), true)?),
        };
        // Credit is claimed only for data in hand, or a quiet stream would keep it from the others.
        while !data.is_empty() {
            stream.reserve_capacity(data.len());
            while stream.capacity() == 0 {
                let credit = timeout(stall, poll_fn(|cx| stream.poll_capacity(cx))).await;
                credit.map_err(|_| "the peer stopped reading")?.ok_or("the stream has closed")??;
            }
            let piece = data.split_to(data.len().min(stream.capacity()));
            let is_last = data.is_empty() && body.is_end_stream();
            stream.send_data(piece, is_last)?;
            if is_last {
                return Ok(());
            }
        }
    }
}
