//! A WebSocket's bytes. Each direction moves and ends by itself.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::future::{Either, select};
use futures_util::stream;
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use larkwire_runtime::Body;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf, split};
use tokio::sync::mpsc;

use super::http1::Http1;
use super::transport::Io;
use super::upstream::Slot;
use crate::config::RouteSettings;
use crate::progress::unless_stalled;

const READ_BYTES: usize = 8 * 1024;

/// Sends `incoming` to the backend, and returns what the backend sends.
///
/// It may be silent for `stream_timeout`. Once either side has closed, the rest may stall for `body_timeout`.
pub(super) fn open(connection: Http1, slot: Slot, incoming: Body, rules: &RouteSettings) -> Body {
    let (io, early) = connection.into_tunnel();
    let (client, mut outgoing) = mpsc::channel(1);
    let limits = (*rules.stream_timeout, *rules.body_timeout);
    slot.backend().closing.tasks.clone().spawn(async move {
        carry(io, early, (incoming, client), limits).await;
        drop(slot);
    });
    let frames = stream::poll_fn(move |cx| {
        outgoing.poll_recv(cx).map(|data| data.map(Frame::data).map(Ok::<_, Infallible>))
    });
    Body::new(StreamBody::new(frames))
}

async fn carry(
    io: Io,
    early: Bytes,
    (incoming, client): (Body, mpsc::Sender<Bytes>),
    (open_limit, closing_limit): (Duration, Duration),
) {
    let ((reader, writer), moved) = (split(io), AtomicBool::new(false));
    let has_moved = || moved.swap(false, Relaxed);
    let mut up = pin!(to_backend(incoming, writer, &moved));
    let mut down = pin!(to_client(early, reader, client, &moved));
    match unless_stalled(open_limit, has_moved, select(&mut up, &mut down)).await {
        Some(Either::Left((_, rest))) => drop(unless_stalled(closing_limit, has_moved, rest).await),
        Some(Either::Right((_, rest))) => drop(unless_stalled(closing_limit, has_moved, rest).await),
        None => {}
    }
}

async fn to_backend(mut incoming: Body, mut backend: WriteHalf<Io>, moved: &AtomicBool) {
    while let Some(Ok(frame)) = incoming.frame().await {
        let data = frame.into_data().unwrap_or_default();
        if backend.write_all(&data).await.is_err() || backend.flush().await.is_err() {
            return;
        }
        moved.store(true, Relaxed);
    }
    let _ = backend.shutdown().await;
}

/// It reads on after the client has gone. A backend that cannot write may not read either, and closing with its
/// bytes unread would discard those that it has yet to get.
async fn to_client(early: Bytes, mut backend: ReadHalf<Io>, client: mpsc::Sender<Bytes>, moved: &AtomicBool) {
    let mut data = BytesMut::from(early);
    loop {
        if !data.is_empty() && client.send(data.split().freeze()).await.is_ok() {
            moved.store(true, Relaxed);
        }
        data.reserve(READ_BYTES);
        if !matches!(backend.read_buf(&mut data).await, Ok(1..)) {
            return;
        }
    }
}
