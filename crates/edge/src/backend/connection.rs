//! One connection to a backend, in either protocol.

use std::error::Error as _;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::{Arc, Weak};
use std::task::Context;
use std::time::Duration;

use http::header::{CONNECTION, CONTENT_LENGTH, HOST, TE, TRANSFER_ENCODING};
use http::request::Parts;
use http::uri::Scheme;
use http::{HeaderValue, Method, Request, Response, StatusCode, Uri};
use hyper::body::Incoming;
use hyper::client::conn::{TrySendError, http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use larkwire::server::Interim;
use larkwire::{Body, BoxError};
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;

use super::Delivery;
use super::short_reads::ShortReads;
use crate::config::{BackendUrl, PoolConfig};
use crate::headers;

/// The longest response head, and the most that HTTP/2 reads ahead of a slow phone.
const BUFFER_BYTES: u32 = 32 * 1024;
/// The least that RFC 9113 section 6.5.2 recommends a server to allow. More requests get another connection.
const HTTP2_STREAMS: u32 = 100;
/// hyper gives no signal when a backend's settings arrive, so a new connection looks this often.
const HTTP2_SETTINGS_POLL: Duration = Duration::from_millis(1);
const HTTP2_PING_AFTER: Duration = Duration::from_secs(300);

type Io = Either<TcpStream, Box<TlsStream<TcpStream>>>;
type Http2Driver = http2::Connection<TokioIo<Io>, Body, TokioExecutor>;

/// Opens connections to one backend.
pub(super) struct Dialer {
    pub(super) url: BackendUrl,
    tls: Option<(TlsConnector, String)>,
    pub(super) timeout: Duration,
}

/// The right to send one request.
pub(super) enum Connection {
    Http1(Box<Http1>),
    Http2(Http2),
}

/// The request that uses this connection also drives it. That saves two task switches a request, and
/// dropping the request closes the socket at once.
pub(super) struct Http1 {
    sender: http1::SendRequest<Body>,
    driver: Option<http1::Connection<TokioIo<ShortReads<Io>>, Body>>,
    /// A request that took a connection of its own leaves none behind, or idle ones would pile up.
    single_use: bool,
}

/// A share of a connection that runs as a task. Each clone stands for one stream.
#[derive(Clone)]
pub(super) struct Http2 {
    sender: http2::SendRequest<Body>,
    scheme: Arc<Scheme>,
    /// Only the driver knows the backend's limit on streams.
    driver: Weak<Mutex<Http2Driver>>,
}

pub(super) enum SendError {
    /// The backend provably did not act on the request. The body comes back if it was never read.
    NotProcessed(Option<Body>),
    /// It may have.
    Failed(BoxError),
}

impl Dialer {
    pub(super) fn new(url: &BackendUrl, pool: &PoolConfig) -> Self {
        let tls = pool.tls.as_ref().filter(|_| url.tls).map(|tls| {
            let name = pool.settings.server_name.as_ref().map_or(url.host(), |name| name.as_str());
            (tls.config(&[if url.http2 { b"h2" } else { b"http/1.1" }]).into(), name.to_owned())
        });
        Self { url: url.clone(), tls, timeout: *pool.settings.connect_timeout }
    }

    pub(super) async fn dial(&self) -> io::Result<Connection> {
        let open = async {
            let io = self.open_io().await?;
            let connection = if self.url.http2 { self.http2(io).await } else { Self::http1(io).await };
            connection.map_err(io::Error::other)
        };
        tokio::time::timeout(self.timeout, open).await?
    }

    async fn open_io(&self) -> io::Result<Io> {
        let tcp = TcpStream::connect((self.url.host(), self.url.port())).await?;
        tcp.set_nodelay(true)?;
        // After a plain close the kernel would go on sending a request that the edge has given up, perhaps
        // until an operator has settled it as not run. It would also hold the port for a minute.
        tcp.set_zero_linger()?;
        let Some((connector, name)) = &self.tls else { return Ok(Either::Left(tcp)) };
        let tls =
            connector.connect(ServerName::try_from(name.clone()).map_err(io::Error::other)?, tcp).await?;
        if self.url.http2 && tls.get_ref().1.alpn_protocol() != Some(b"h2") {
            return Err(io::Error::other("the backend does not offer HTTP/2: use https:// for it"));
        }
        Ok(Either::Right(Box::new(tls)))
    }

    async fn http1(io: Io) -> Result<Connection, BoxError> {
        let io = TokioIo::new(ShortReads::new(io));
        let (sender, driver) =
            http1::Builder::new().max_buf_size(BUFFER_BYTES as usize).handshake(io).await?;
        Ok(Connection::Http1(Box::new(Http1 { sender, driver: Some(driver), single_use: false })))
    }

    async fn http2(&self, io: Io) -> Result<Connection, BoxError> {
        let (sender, driver) = http2::Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .keep_alive_interval(HTTP2_PING_AFTER)
            .max_header_list_size(BUFFER_BYTES)
            .max_send_buf_size(BUFFER_BYTES as usize)
            .initial_stream_window_size(BUFFER_BYTES)
            // Room for every stream's window, so that a slow phone holds up no other.
            .initial_connection_window_size(BUFFER_BYTES * HTTP2_STREAMS)
            .initial_max_send_streams(0)
            .handshake(TokioIo::new(io))
            .await?;
        let running = Arc::new(Mutex::new(driver));
        let driver = Arc::downgrade(&running);
        tokio::spawn(poll_fn(move |cx| Pin::new(&mut *running.lock()).poll(cx)));
        let scheme = Arc::new(if self.url.tls { Scheme::HTTPS } else { Scheme::HTTP });
        let connection = Http2 { sender, scheme, driver };
        // A burst sent before the backend has stated its limit would be refused, or wait unsent.
        while connection.stream_limit() == 0 {
            if connection.is_closed() {
                return Err("the backend closed the connection: does it speak HTTP/2?".into());
            }
            tokio::time::sleep(HTTP2_SETTINGS_POLL).await;
        }
        Ok(Connection::Http2(connection))
    }
}

impl Connection {
    /// Sends a request with an absolute URI and a `host` field, once.
    pub(super) async fn send(
        &mut self,
        head: &Parts,
        body: Body,
        delivery: Delivery,
    ) -> Result<Response<Incoming>, SendError> {
        let mut request = Request::new(body);
        *request.method_mut() = head.method.clone();
        *request.headers_mut() = head.headers.clone();
        let response = match self {
            Self::Http1(connection) => {
                Http1::adapt(&mut request, head);
                // `connection: close` would let the backend end its body with a close, as a crash does.
                connection.single_use = delivery == Delivery::AtMostOnce;
                let mut response = pin!(connection.sender.try_send_request(request));
                poll_fn(|cx| {
                    connection.drive(cx);
                    response.as_mut().poll(cx)
                })
                .await?
            }
            Self::Http2(connection) => {
                connection.adapt(&mut request, head);
                connection.sender.try_send_request(request).await?
            }
        };
        if response.status() == StatusCode::SWITCHING_PROTOCOLS {
            return Err(SendError::Failed("the backend switched protocols unasked".into()));
        }
        Ok(response)
    }
}

impl Http1 {
    /// Lets hyper read and write. Its errors reach the response or its body.
    pub(super) fn drive(&mut self, cx: &mut Context<'_>) {
        if self.driver.as_mut().is_some_and(|driver| Pin::new(driver).poll(cx).is_ready()) {
            self.driver = None;
        }
    }

    pub(super) fn is_reusable(&self) -> bool {
        !self.single_use && self.driver.is_some() && self.sender.is_ready()
    }

    fn adapt(request: &mut Request<Body>, head: &Parts) {
        *request.uri_mut() = head.uri.path_and_query().cloned().map_or_else(Uri::default, Uri::from);
        let length = request.body().as_bytes().map(|bytes| bytes.len());
        let headers = request.headers_mut();
        match length {
            // Without this hyper drops the body of a GET.
            None if !headers.contains_key(CONTENT_LENGTH) => {
                headers.insert(TRANSFER_ENCODING, HeaderValue::from_static("chunked"));
            }
            // RFC 9110 section 8.6
            Some(0) if matches!(head.method, Method::POST | Method::PUT | Method::PATCH) => {
                headers.insert(CONTENT_LENGTH, HeaderValue::from_static("0"));
            }
            _ => {}
        }
        if headers.contains_key(TE) {
            // RFC 9110 section 10.1.4
            headers.append(CONNECTION, HeaderValue::from_static("te"));
        }
        if let Some(interim) = head.extensions.get::<Interim>().cloned() {
            hyper::ext::on_informational(request, move |early| {
                let mut response = Response::new(());
                *response.status_mut() = early.status();
                *response.headers_mut() = early.headers().clone();
                headers::clean_response(response.headers_mut());
                interim.send(response);
            });
        }
    }
}

impl Http2 {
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
        backends.min(HTTP2_STREAMS as usize)
    }

    fn adapt(&self, request: &mut Request<Body>, head: &Parts) {
        let mut uri = head.uri.clone().into_parts();
        uri.scheme = Some(Scheme::clone(&self.scheme));
        *request.uri_mut() = Uri::from_parts(uri).expect("only the scheme of an absolute URI changed");
        request.headers_mut().remove(HOST);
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
