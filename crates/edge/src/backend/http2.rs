//! An HTTP/2 connection to a backend, which hyper runs as a task and many requests share.

use std::error::Error as _;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use http::header::CONTENT_LENGTH;
use http::uri::Scheme;
use http::{Request, Response, Uri};
use hyper::body::Incoming;
use hyper::client::conn::{TrySendError, http2};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use larkwire::{Body, BoxError};
use parking_lot::Mutex;

use super::http1::MAX_HEAD_BYTES;
use super::transport::{Io, NoShutdown, SendError};
use crate::head::Head;

/// The most that is read ahead of a slow phone.
pub(super) const WINDOW_BYTES: u32 = 32 * 1024;
/// The least that RFC 9113 section 6.5.2 recommends a server to allow. More requests get another connection.
const STREAMS: u32 = 100;
/// Room for every stream's window, so that a slow phone holds up no other. It is far wider than that because h2
/// charges each short frame that lies unread 256 bytes, and ends the connection at half of this. So all streams
/// can fill their windows with messages of 16 bytes.
const CONNECTION_WINDOW_BYTES: u32 = 2 * STREAMS * (WINDOW_BYTES / 16) * 256;
/// hyper gives no signal when a backend's settings arrive, so a new connection looks this often.
const SETTINGS_POLL: Duration = Duration::from_millis(1);
const PING_AFTER: Duration = Duration::from_secs(300);

type Driver = http2::Connection<TokioIo<NoShutdown>, Body, TokioExecutor>;

/// A share of a connection. Each clone stands for one stream.
#[derive(Clone)]
pub(super) struct Http2 {
    sender: http2::SendRequest<Body>,
    scheme: Arc<Scheme>,
    /// Only the driver knows the backend's limit on streams.
    driver: Weak<Mutex<Driver>>,
}

impl Http2 {
    pub(super) async fn open(io: Io, scheme: Scheme) -> Result<Self, BoxError> {
        let (sender, driver) = http2::Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .keep_alive_interval(PING_AFTER)
            .max_header_list_size(MAX_HEAD_BYTES as u32)
            .max_send_buf_size(WINDOW_BYTES as usize)
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .initial_max_send_streams(0)
            .handshake(TokioIo::new(NoShutdown(io)))
            .await?;
        let running = Arc::new(Mutex::new(driver));
        let driver = Arc::downgrade(&running);
        tokio::spawn(poll_fn(move |cx| Pin::new(&mut *running.lock()).poll(cx)));
        let connection = Self { sender, scheme: Arc::new(scheme), driver };
        // A burst sent before the backend has stated its limit would be refused, or wait unsent.
        while connection.stream_limit() == 0 {
            if connection.is_closed() {
                return Err("the backend closed the connection: does it speak HTTP/2?".into());
            }
            tokio::time::sleep(SETTINGS_POLL).await;
        }
        Ok(connection)
    }

    pub(super) async fn send(&mut self, head: &Head, body: Body) -> Result<Response<Incoming>, SendError> {
        let mut uri = head.uri.clone().into_parts();
        uri.scheme = Some(Scheme::clone(&self.scheme));
        let mut request = Request::new(body);
        *request.method_mut() = head.method.clone();
        *request.uri_mut() = Uri::from_parts(uri).expect("only the scheme of an absolute URI changed");
        *request.headers_mut() = head.header_map();
        request.headers_mut().extend(head.length.map(|length| (CONTENT_LENGTH, length.into())));
        Ok(self.sender.try_send_request(request).await?)
    }

    pub(super) fn streams(&self) -> usize {
        Arc::strong_count(&self.scheme) - 1
    }

    pub(super) fn has_room(&self) -> bool {
        self.streams() < self.stream_limit()
    }

    pub(super) fn is_closed(&self) -> bool {
        self.sender.is_closed()
    }

    pub(super) fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.scheme, &other.scheme)
    }

    fn stream_limit(&self) -> usize {
        let backends = self.driver.upgrade().map_or(0, |driver| driver.lock().current_max_send_streams());
        backends.min(STREAMS as usize)
    }
}

impl From<TrySendError<Request<Body>>> for SendError {
    fn from(mut error: TrySendError<Request<Body>>) -> Self {
        if let Some(unsent) = error.take_message() {
            return Self::NotProcessed(Some(unsent.into_body()));
        }
        let error = error.into_error();
        // RFC 9113 section 8.7. h2 fails a stream with the peer's GOAWAY only if it is past the last ID.
        let refused =
            (error.source().and_then(|source| source.downcast_ref::<h2::Error>())).is_some_and(|h2| {
                h2.is_remote() && (h2.is_go_away() || h2.reason() == Some(h2::Reason::REFUSED_STREAM))
            });
        if refused { Self::NotProcessed(None) } else { Self::Failed(error.into()) }
    }
}
