//! The fallback for networks that block UDP: HTTP/2 or HTTP/1.1 over TLS, with the outcomes of HTTP/3.

mod errors;
mod liveness;

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use http::header::HOST;
use http::{HeaderValue, Request, Response, Uri};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio::time::Instant;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::sync::CancellationToken;

use self::errors::{from_unsent, unsent};
use self::liveness::{Liveness, PING_AFTER, WatchedBody, WatchedStream};
use crate::deadline::{Deadline, Deadlines, after};
use crate::{Body, Error, ErrorKind, Outcome, Timeouts};

pub(super) const ALPN: &[&[u8]] = &[b"h2", b"http/1.1"];
/// How many idle HTTP/1.1 connections are kept.
const MAX_IDLE: usize = 8;
/// How much of an upload the kernel may hold unsent, ahead of pings and other requests.
#[cfg(any(target_os = "android", target_os = "linux"))]
const MAX_UNSENT_BYTES: u32 = 16 * 1024;

/// An HTTP/2 connection, or the HTTP/1.1 connections that stand in for one.
pub(super) struct Tcp {
    dialer: Dialer,
    version: Version,
    rtt: Duration,
    going_away: CancellationToken,
}

enum Version {
    Http2(http2::SendRequest<Body>),
    Http1 { idle: Arc<Mutex<Vec<http1::SendRequest<Body>>>> },
}

struct Dialer {
    address: SocketAddr,
    name: ServerName<'static>,
    tls: TlsConnector,
    limit: Duration,
    liveness: Arc<Liveness>,
}

type Stream = TlsStream<WatchedStream>;

impl Tcp {
    pub(super) async fn connect(
        address: SocketAddr,
        name: &str,
        tls: Arc<rustls::ClientConfig>,
        dial_limit: Duration,
        silence_limit: Duration,
    ) -> Result<Self, Error> {
        let name = ServerName::try_from(name.to_owned()).map_err(|error| unsent(ErrorKind::Tls, error))?;
        let dialer = Dialer { address, name, tls: tls.into(), limit: dial_limit, liveness: Arc::default() };
        let started = Instant::now();
        let stream = dialer.dial().await?;
        // TCP and TLS took a round trip each.
        let rtt = started.elapsed() / 2;
        let going_away = CancellationToken::new();
        let version = if stream.get_ref().1.alpn_protocol() == Some(b"h2") {
            let (sender, connection) = http2::Builder::new(TokioExecutor::new())
                .timer(Deadlines)
                .keep_alive_interval(PING_AFTER)
                .keep_alive_timeout(silence_limit.saturating_sub(PING_AFTER).max(PING_AFTER))
                .handshake(TokioIo::new(stream))
                .await
                .map_err(|error| unsent(ErrorKind::Connect, error))?;
            let gone = going_away.clone().drop_guard();
            tokio::spawn(async move { drop((connection.await, gone)) });
            Version::Http2(sender)
        } else {
            Version::Http1 { idle: Arc::new(Mutex::new(vec![start_http1(stream).await?])) }
        };
        Ok(Self { dialer, version, rtt, going_away })
    }

    pub(super) async fn send(
        &self,
        request: Request<Body>,
        timeouts: Timeouts,
    ) -> Result<Response<Body>, Error> {
        let open = self.dialer.liveness.open_request();
        // As in HTTP/3, the wait for the head starts again whenever a streamed upload advances.
        let advanced = Arc::new(Mutex::new(Instant::now()));
        let request = request.map(|body| match body.as_bytes() {
            Some(_) => body,
            None => {
                let advanced = advanced.clone();
                Body::new(body.inspect_frame(move |_| *advanced.lock() = Instant::now()))
            }
        });
        let mut response = pin!(self.exchange(request));
        loop {
            let since = *advanced.lock();
            match Deadline::at(after(since, timeouts.head)).bound(&mut response).await {
                Some(response) => {
                    return Ok(response?.map(|body| WatchedBody::wrap(body, timeouts.body_stall, open)));
                }
                None if *advanced.lock() > since => {}
                None => {
                    let cause = "no response came before the deadline";
                    return Err(Error::new(Outcome::OutcomeUnknown, ErrorKind::Timeout, cause));
                }
            }
        }
    }

    async fn exchange(&self, mut request: Request<Body>) -> Result<Response<Incoming>, Error> {
        let idle = match &self.version {
            Version::Http1 { idle } => idle,
            Version::Http2(sender) => {
                let sent = sender.clone().try_send_request(request).await;
                return sent.map_err(from_unsent).inspect_err(|error| {
                    if matches!(error.kind(), ErrorKind::ConnectionLost | ErrorKind::Silent) {
                        self.going_away.cancel();
                    }
                });
            }
        };
        to_origin_form(&mut request);
        let reused = {
            let mut idle = idle.lock();
            idle.retain(|sender| !sender.is_closed());
            idle.pop()
        };
        let mut sender = match reused {
            Some(sender) => sender,
            None => {
                let stream = self.dialer.dial().await.inspect_err(|_| self.going_away.cancel())?;
                start_http1(stream).await?
            }
        };
        sender.ready().await.map_err(|error| unsent(ErrorKind::ConnectionLost, error))?;
        let response = sender.try_send_request(request).await.map_err(from_unsent)?;
        let idle = Arc::downgrade(idle);
        tokio::spawn(async move {
            // It is ready again once the response has been read to its end.
            if let (Ok(()), Some(idle)) = (sender.ready().await, idle.upgrade()) {
                let mut idle = idle.lock();
                idle.truncate(MAX_IDLE - 1);
                idle.push(sender);
            }
        });
        Ok(response)
    }

    /// Cancelled once the connection takes no new requests.
    pub(super) fn going_away(&self) -> &CancellationToken {
        &self.going_away
    }

    pub(super) fn silent_for(&self) -> Duration {
        match self.version {
            Version::Http2(_) => self.dialer.liveness.silent_for(),
            // HTTP/1.1 has no ping, so a dead server cannot be told from a slow one.
            Version::Http1 { .. } => Duration::ZERO,
        }
    }

    pub(super) fn rtt(&self) -> Duration {
        self.rtt
    }

    pub(super) fn open_requests(&self) -> usize {
        self.dialer.liveness.open_requests()
    }
}

impl Dialer {
    async fn dial(&self) -> Result<Stream, Error> {
        let dial = async {
            let stream = TcpStream::connect(self.address).await?;
            stream.set_nodelay(true)?;
            #[cfg(any(target_os = "android", target_os = "linux"))]
            socket2::SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
            self.tls.connect(self.name.clone(), WatchedStream::new(stream, self.liveness.clone())).await
        };
        let dialled = Deadline::after(self.limit).bound(dial).await;
        dialled.unwrap_or_else(|| Err(std::io::ErrorKind::TimedOut.into())).map_err(|error| {
            let is_tls = error.get_ref().is_some_and(|cause| cause.is::<rustls::Error>());
            let kind = if is_tls { ErrorKind::Tls } else { ErrorKind::Connect };
            unsent(kind, format!("cannot connect to {} over TCP: {error}", self.address))
        })
    }
}

async fn start_http1(stream: Stream) -> Result<http1::SendRequest<Body>, Error> {
    let started = http1::handshake(TokioIo::new(stream)).await;
    let (sender, connection) = started.map_err(|error| unsent(ErrorKind::Connect, error))?;
    tokio::spawn(connection);
    Ok(sender)
}

/// Moves the authority from the URI to `Host` (RFC 9112 section 3.2.1).
fn to_origin_form(request: &mut Request<Body>) {
    let uri = std::mem::take(request.uri_mut()).into_parts();
    if let Some(host) = uri.authority.and_then(|authority| HeaderValue::from_str(authority.as_str()).ok()) {
        request.headers_mut().insert(HOST, host);
    }
    *request.uri_mut() = uri.path_and_query.map(Uri::from).unwrap_or_default();
}
