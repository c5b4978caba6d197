//! An HTTP/2 connection to a backend, which runs as a task and which many requests share.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use h2::client::{self, SendRequest};
use h2::{Ping, PingPong, Reason, RecvStream};
use http::header::CONTENT_LENGTH;
use http::uri::Scheme;
use http::{Method, Request, Response, Uri};
use http_body::Frame;
use larkwire::semantics;
use larkwire::server::send_http2_body;
use larkwire::{Body, BoxError};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::http1::MAX_HEAD_BYTES;
use super::lingering::Lingering;
use super::transport::{Io, SendError};
use crate::buffer::SMALL_BODY_BYTES;
use crate::head::Head;
use crate::headers;

/// The most that is read ahead of a slow client.
pub(super) const WINDOW_BYTES: u32 = 32 * 1024;
/// The least that RFC 9113 section 6.5.2 recommends a server to allow. More requests get another connection.
const STREAMS: u32 = 100;
/// How much of an upload may wait for the socket. The least that a streamed request is charged covers it.
const SEND_BUFFER_BYTES: usize = 8 * 1024;
/// h2 charges each short frame that lies unread up to 256 bytes, and ends the connection past this. The windows
/// bound them anyway, and this lets every stream fill its own with messages of 16 bytes.
const SHORT_FRAME_BYTES: usize = (STREAMS * (WINDOW_BYTES / 16) * 256) as usize;
const PING_EVERY: Duration = Duration::from_secs(300);
const PING_LIMIT: Duration = Duration::from_secs(20);

/// A share of a connection. Each clone stands for one stream.
#[derive(Clone)]
pub(super) struct Http2 {
    sender: SendRequest<Bytes>,
    shared: Arc<Shared>,
}

struct Shared {
    scheme: Scheme,
    /// Closed once the connection has ended.
    alive: oneshot::Sender<()>,
    linger: Arc<AtomicBool>,
}

/// A request whose response has begun.
pub(super) struct Stream {
    body: RecvStream,
    remaining: Option<u64>,
    /// The task that sends a body which did not go out at once. Dropping it resets the stream.
    upload: Option<AbortOnDropHandle<Result<(), BoxError>>>,
}

impl Http2 {
    pub(super) async fn open(io: Io, scheme: Scheme) -> Result<Self, BoxError> {
        let linger = Arc::new(AtomicBool::new(false));
        let (sender, mut connection) = client::Builder::new()
            .enable_push(false)
            .max_header_list_size(MAX_HEAD_BYTES as u32)
            .max_send_buffer_size(SEND_BUFFER_BYTES)
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(2 * STREAMS * WINDOW_BYTES)
            .data_frame_budget(SHORT_FRAME_BYTES)
            .initial_max_send_streams(0)
            .handshake(Lingering::new(io, linger.clone()))
            .await?;
        // A burst sent before the backend has stated its limit would be refused, or wait unsent.
        poll_fn(|cx| match Pin::new(&mut connection).poll(cx) {
            Poll::Ready(_) => Poll::Ready(Err("the backend closed the connection: does it speak HTTP/2?")),
            Poll::Pending if sender.current_max_send_streams() > 0 => Poll::Ready(Ok(())),
            Poll::Pending => Poll::Pending,
        })
        .await?;
        let (pings, (alive, ended)) = (connection.ping_pong().expect("it is taken once"), oneshot::channel());
        let shared = Arc::new(Shared { scheme, alive, linger });
        let streams = Arc::downgrade(&shared);
        tokio::spawn(async move {
            let _ended = ended;
            tokio::select! {
                _ = connection => {}
                () = keep_alive(pings, || streams.strong_count() > 1) => {}
            }
        });
        Ok(Self { sender, shared })
    }

    pub(super) async fn send(
        &mut self,
        head: &Head,
        body: Body,
    ) -> Result<(Response<()>, Stream), SendError> {
        let mut uri = head.uri.clone().into_parts();
        uri.scheme = Some(self.shared.scheme.clone());
        let mut request = Request::new(());
        *request.method_mut() = head.method.clone();
        *request.uri_mut() = Uri::from_parts(uri).expect("only the scheme of an absolute URI changed");
        *request.headers_mut() = head.header_map();
        let length = body.as_bytes().map(Bytes::len);
        let stated = head.length.or(length.filter(|&length| length > 0).map(|length| length as u64));
        request.headers_mut().extend(stated.map(|length| (CONTENT_LENGTH, length.into())));

        let Ok((mut response, mut sending)) = self.sender.send_request(request, length == Some(0)) else {
            return Err(SendError::NotProcessed(Some(body)));
        };
        let upload = match body.as_bytes() {
            Some(bytes) if bytes.is_empty() => None,
            Some(bytes) if bytes.len() <= SMALL_BODY_BYTES => {
                // The response tells of a failure.
                let _ = sending.send_data(bytes.clone(), true);
                None
            }
            _ => Some(AbortOnDropHandle::new(tokio::spawn(async move {
                send_http2_body(&mut sending, body, None).await
            }))),
        };
        while let Some(interim) = poll_fn(|cx| response.poll_informational(cx)).await {
            head.pass_on_interim(interim?);
        }
        let (response, body) = response.await?.into_parts();
        let bodiless = semantics::is_bodiless(head.method == Method::HEAD, response.status);
        let remaining = if bodiless { Some(0) } else { headers::content_length(&response.headers) };
        Ok((Response::from_parts(response, ()), Stream { body, remaining, upload }))
    }

    /// Leaves it to the backend to close the connection, once the edge has no more use for it.
    pub(super) fn linger(&self) {
        self.shared.linger.store(true, Relaxed);
    }

    pub(super) fn streams(&self) -> usize {
        Arc::strong_count(&self.shared) - 1
    }

    pub(super) fn has_room(&self) -> bool {
        self.streams() < self.sender.current_max_send_streams().min(STREAMS as usize)
    }

    pub(super) fn is_closed(&self) -> bool {
        self.shared.alive.is_closed()
    }

    pub(super) fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.shared, &other.shared)
    }
}

impl Stream {
    pub(super) fn poll_frame(
        &mut self,
        cx: &mut Context<'_>,
    ) -> Poll<Result<Option<Frame<Bytes>>, BoxError>> {
        let Some(data) = ready!(self.body.poll_data(cx)).transpose()? else {
            return Poll::Ready(Ok(ready!(self.body.poll_trailers(cx))?.map(Frame::trailers)));
        };
        self.body.flow_control().release_capacity(data.len())?;
        self.remaining = self.remaining.map(|remaining| remaining.saturating_sub(data.len() as u64));
        // A chunk is kept until the client acknowledges it, and would keep h2's read buffer with it.
        Poll::Ready(Ok(Some(Frame::data(Bytes::copy_from_slice(&data)))))
    }

    pub(super) fn remaining(&self) -> Option<u64> {
        self.remaining
    }

    pub(super) fn has_ended(&self) -> bool {
        self.body.is_end_stream()
    }

    pub(super) fn is_uploading(&self) -> bool {
        self.upload.as_ref().is_some_and(|task| !task.is_finished())
    }

    pub(super) async fn upload(&mut self) -> Result<(), BoxError> {
        match self.upload.take() {
            Some(task) => task.await?,
            None => Ok(()),
        }
    }
}

/// Returns once the backend has left a ping unanswered. gRPC servers end an idle connection that pings.
async fn keep_alive(mut pings: PingPong, is_busy: impl Fn() -> bool) {
    loop {
        sleep(PING_EVERY).await;
        if is_busy() && timeout(PING_LIMIT, pings.ping(Ping::opaque())).await.is_err() {
            return;
        }
    }
}

impl From<h2::Error> for SendError {
    fn from(error: h2::Error) -> Self {
        // RFC 9113 section 8.7. h2 fails a stream with the peer's GOAWAY only if it is past the last ID.
        let refused =
            error.is_remote() && (error.is_go_away() || error.reason() == Some(Reason::REFUSED_STREAM));
        if refused { Self::NotProcessed(None) } else { Self::Failed(error.into()) }
    }
}
