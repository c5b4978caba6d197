//! One connection to a backend, in either protocol.

use std::future::{pending, poll_fn};
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http::uri::{Authority, Scheme};
use http_body::Frame;
use larkwire_runtime::net::Network;
use larkwire_runtime::{Body, BoxError};
use parking_lot::Mutex;
use tokio::net::{TcpStream, UnixStream};
use tokio::time::sleep;

use super::endpoint::Endpoint;
use super::expect::Expect;
use super::http1::{Http1, Unread};
use super::http2::{Http2, Purpose, Refused, Stream, WINDOW_BYTES};
use super::pulse::is_retransmitting;
use super::response_head::ResponseHead;
use super::tls::{self, Tls};
use super::transport::{Ending, Io, SendError, Uploaded};
use crate::config::{Address, PoolConfig};
use crate::head::Head;
use crate::progress::unless_stalled;

/// How much of a request may wait unsent in the kernel. With megabytes there, a slow reader would look stalled.
const UNSENT_BYTES: u32 = 32 * 1024;
/// It ends a quiet stream 40 s after its backend's machine has died. The kernel answers for a backend that is only paused.
const KEEPALIVE: socket2::TcpKeepalive = socket2::TcpKeepalive::new()
    .with_time(Duration::from_secs(15))
    .with_interval(Duration::from_secs(5))
    .with_retries(5);
/// A Unix socket whose queue is full turns a connection down, where TCP would try again.
const QUEUE_PAUSE: Duration = Duration::from_millis(10);

/// Opens connections to one backend.
pub(super) struct Dialer {
    pub(super) endpoint: Endpoint,
    /// The pool's `host`.
    host: Option<Authority>,
    /// The edge's end of its latest connection.
    own_address: Mutex<IpAddr>,
    manner: Mutex<Manner>,
    /// What stands in for TCP.
    network: Option<Arc<dyn Network>>,
    /// Whether a backend of its pool has ended a connection over fewer resets than any may see. Tomcat does at about four.
    pub(super) minds_resets: Arc<AtomicBool>,
}

/// What a reload can change of a [`Dialer`].
struct Manner {
    tls: Option<Arc<Tls>>,
    timeout: Duration,
}

/// The right to send one request, and then the source of its response's body.
pub(super) enum Connection {
    Http1(Box<Http1>),
    Http2(Http2, Option<Box<Stream>>),
}

/// Proof that a backend did not act on a request. No status and no error can be turned into one.
pub(super) enum Unprocessed {
    Http1(Unread),
    Http2(Refused),
    /// It did not accept the edge's certificate, for this reason.
    Handshake(io::Error),
}

impl Unprocessed {
    /// The request's body, if it was never read.
    pub(super) fn into_body(self) -> Option<Body> {
        match self {
            Self::Http1(proof) => Some(proof.into_body()),
            Self::Http2(proof) => proof.into_body(),
            Self::Handshake(_) => None,
        }
    }
}

impl Manner {
    fn new(endpoint: &Endpoint, pool: &PoolConfig) -> Self {
        let mut manner = Self { tls: None, timeout: *pool.settings.connect_timeout };
        if endpoint.scheme.tls
            && let Some(tls) = &pool.tls
        {
            let name = pool.settings.server_name.as_ref().map_or(endpoint.host(), |name| name.as_str());
            let protocol: &[u8] = if endpoint.scheme.http2 { b"h2" } else { b"http/1.1" };
            manner.tls = Some(Arc::new(Tls::new(tls, pool.identity.clone(), name, protocol)));
        }
        manner
    }
}

impl Dialer {
    pub(super) fn new(endpoint: Endpoint, pool: &PoolConfig, minds_resets: Arc<AtomicBool>) -> Self {
        let manner = Manner::new(&endpoint, pool).into();
        Self {
            host: pool.settings.host.as_deref().cloned(),
            own_address: Mutex::new(Ipv4Addr::LOCALHOST.into()),
            manner,
            network: pool.network.clone(),
            endpoint,
            minds_resets,
        }
    }

    pub(super) fn own_address(&self) -> IpAddr {
        *self.own_address.lock()
    }

    pub(super) fn configure(&self, pool: &PoolConfig) {
        *self.manner.lock() = Manner::new(&self.endpoint, pool);
    }

    pub(super) async fn dial(self: &Arc<Self>, purpose: Purpose) -> io::Result<Connection> {
        let open = async {
            let io = self.open_io().await?;
            if let Some(Ok(address)) = io.tcp().map(TcpStream::local_addr) {
                *self.own_address.lock() = address.ip();
            }
            if !self.endpoint.scheme.http2 {
                return Ok(Connection::Http1(Box::new(Http1::new(io).for_host(self.host.clone()))));
            }
            let scheme = if self.endpoint.scheme.tls { Scheme::HTTPS } else { Scheme::HTTP };
            let dialer = self.clone();
            let watched = purpose.silence_limit.zip(io.tcp().map(AsRawFd::as_raw_fd));
            let give_up = move || dialer.clone().outlive(watched);
            let open =
                Http2::open(io, scheme, self.host.clone(), purpose, self.minds_resets.clone(), give_up);
            // Boxed, or every dial would carry the room for this handshake.
            Ok(Connection::Http2(Box::pin(open).await.map_err(io::Error::other)?, None))
        };
        self.in_time(open).await?
    }

    /// Returns once a limit has passed, a socket is lost, and a new connection has opened. Until then the backend may only
    /// be paused, or one of its workers busy.
    fn outlive(self: Arc<Self>, watched: Option<(Duration, RawFd)>) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            let Some((mut pause, socket)) = watched else { return pending().await };
            loop {
                sleep(pause).await;
                if is_retransmitting(socket)
                    && self.dial(Purpose::default()).await.is_ok()
                    && is_retransmitting(socket)
                {
                    return;
                }
                pause *= 2;
            }
        })
    }

    /// Waits for `connect_timeout`, not counting a pause of the edge.
    pub(super) async fn in_time<T>(&self, step: impl Future<Output = T>) -> io::Result<T> {
        let timeout = self.manner.lock().timeout;
        unless_stalled(timeout, || false, step).await.ok_or(io::ErrorKind::TimedOut.into())
    }

    /// The most that a connection reads ahead of a response's client.
    pub(super) fn read_ahead(&self) -> usize {
        if self.endpoint.scheme.http2 || self.endpoint.scheme.tls { WINDOW_BYTES as usize } else { 0 }
    }

    async fn open_io(&self) -> io::Result<Io> {
        let address = match &self.endpoint.address {
            Address::Tcp(address) => *address,
            Address::Unix(path) => loop {
                match UnixStream::connect(path).await {
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => sleep(QUEUE_PAUSE).await,
                    opened => return opened.map(Io::Unix),
                }
            },
        };
        if !self.endpoint.scheme.tls {
            return match &self.network {
                None => open_tcp(address).await.map(Io::Tcp),
                Some(network) => network.connect(address).await.map(Io::Simulated),
            };
        }
        // Boxed, or every dial would carry the room for this handshake.
        Box::pin(self.open_tls(address)).await
    }

    async fn open_tls(&self, address: SocketAddr) -> io::Result<Io> {
        let Some(tls) = self.manner.lock().tls.clone() else {
            return Err(io::Error::other("the system has no roots for TLS: set the pool's `ca`"));
        };
        if let Some(network) = &self.network {
            return Ok(Io::Simulated(Box::new(tls.connect(|| network.connect(address)).await?)));
        }
        let mut stream = tls.connect(|| open_tcp(address)).await?;
        // Over HTTP/2 the backend's SETTINGS show the same.
        if !self.endpoint.scheme.http2 {
            let limit = self.manner.lock().timeout / 4;
            tls.until_accepted(&mut stream, limit).await?;
        }
        if self.endpoint.scheme.http2 && stream.get_ref().1.alpn_protocol() != Some(b"h2") {
            return Err(io::Error::other("the backend does not offer HTTP/2: use https:// for it"));
        }
        Ok(Io::Tls(Box::new(stream)))
    }
}

async fn open_tcp(address: SocketAddr) -> io::Result<TcpStream> {
    let tcp = TcpStream::connect(address).await?;
    tcp.set_nodelay(true)?;
    socket2::SockRef::from(&tcp).set_tcp_notsent_lowat(UNSENT_BYTES)?;
    socket2::SockRef::from(&tcp).set_tcp_keepalive(&KEEPALIVE)?;
    // After a plain close the kernel would go on sending a request that the edge has given up, perhaps
    // until an operator has settled it as not run. It would also hold the port for a minute.
    tcp.set_zero_linger()?;
    Ok(tcp)
}

impl Connection {
    /// Sends a request, once, and waits for the response's head.
    pub(super) async fn send(
        &mut self,
        head: &Head,
        body: Body,
        expect: Expect,
    ) -> Result<ResponseHead, SendError<Unprocessed>> {
        let mut unsent = Some(body);
        poll_fn(|cx| {
            if let Some(body) = unsent.take() {
                self.start(cx, head, body, expect)?;
            }
            self.poll_head(cx, head)
        })
        .await
    }

    /// Begins to send a request, once.
    pub(super) fn start(
        &mut self,
        cx: &mut Context<'_>,
        head: &Head,
        body: Body,
        expect: Expect,
    ) -> Result<(), SendError<Unprocessed>> {
        match self {
            Self::Http1(connection) => {
                connection.start(cx, head, body, expect).map_err(|error| error.map(Unprocessed::Http1))
            }
            Self::Http2(connection, stream) => {
                let started = connection.start(head, body).map_err(|error| error.map(Unprocessed::Http2))?;
                *stream = Some(Box::new(started));
                Ok(())
            }
        }
    }

    /// Sends on, and gives the final head of the response to the `request` that was started.
    pub(super) fn poll_head(
        &mut self,
        cx: &mut Context<'_>,
        request: &Head,
    ) -> Poll<Result<ResponseHead, SendError<Unprocessed>>> {
        match self {
            Self::Http1(connection) => connection.poll_head(cx, request).map_err(|error| match error {
                SendError::Failed(error)
                    if connection.is_unheard() && tls::is_refusal_of_identity(&error) =>
                {
                    SendError::NotProcessed(Unprocessed::Handshake(tls::refused(&error)))
                }
                error => error.map(Unprocessed::Http1),
            }),
            Self::Http2(connection, stream) => {
                let stream = stream.as_mut().expect("a request has been started");
                stream.poll_head(cx, connection, request).map_err(|error| error.map(Unprocessed::Http2))
            }
        }
    }

    /// Reads what has come of a body into the spare capacity of `block`, if that needs no decoding. Says whether it did.
    pub(super) fn read_straight(
        &mut self,
        cx: &mut Context<'_>,
        block: &mut Vec<u8>,
    ) -> Result<bool, BoxError> {
        match self {
            Self::Http1(connection) => connection.read_straight(cx, block),
            Self::Http2(..) => Ok(false),
        }
    }

    /// Whether some of the request may have yet to be sent.
    pub(super) fn is_uploading(&self) -> bool {
        match self {
            Self::Http1(connection) => connection.is_uploading(),
            Self::Http2(_, stream) => stream.as_ref().is_some_and(|stream| stream.is_uploading()),
        }
    }

    /// Sends the rest of the request, or as much as the backend takes before it declines more.
    pub(super) fn poll_upload(&mut self, cx: &mut Context<'_>) -> Poll<Result<Uploaded, BoxError>> {
        match self {
            Self::Http1(connection) => connection.poll_upload(cx).map_ok(|()| Uploaded::Whole),
            Self::Http2(_, Some(stream)) => stream.poll_upload(cx),
            Self::Http2(_, None) => Poll::Ready(Ok(Uploaded::Whole)),
        }
    }

    /// TLS's own close proves nothing, since a terminator also sends it when the server behind it has crashed.
    pub(super) fn ending(&self) -> Ending {
        match self {
            Self::Http1(connection) if connection.ends_by_close() => Ending::ByClose,
            Self::Http1(_) | Self::Http2(..) => Ending::Framed,
        }
    }

    /// The next part of the response's body.
    pub(super) fn poll_frame(
        &mut self,
        cx: &mut Context<'_>,
        room: impl Fn() -> usize,
    ) -> Poll<Result<Option<Frame<Bytes>>, BoxError>> {
        match self {
            Self::Http1(connection) => connection.poll_frame(cx, room),
            Self::Http2(_, None) => Poll::Ready(Ok(None)),
            Self::Http2(_, Some(stream)) => stream.poll_frame(cx, room()),
        }
    }

    /// How much of the body is still to come, if that is known.
    pub(super) fn remaining(&self) -> Option<u64> {
        match self {
            Self::Http1(connection) => connection.remaining(),
            Self::Http2(_, stream) => stream.as_ref()?.remaining(),
        }
    }

    /// Whether the body has ended, trailers and all.
    pub(super) fn has_ended(&self) -> bool {
        match self {
            Self::Http1(connection) => connection.remaining() == Some(0),
            Self::Http2(_, stream) => stream.as_ref().is_none_or(|stream| stream.has_ended()),
        }
    }

    /// How much of the body may lie in the buffers of HTTP/2 or TLS, unasked.
    pub(super) fn read_ahead(&self) -> usize {
        match self {
            Self::Http1(connection) if !connection.is_tls() => 0,
            _ => self.remaining().unwrap_or(u64::MAX).min(WINDOW_BYTES.into()) as usize,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_kernel_looks_for_a_dead_machine_within_a_minute() {
        let backend = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let tcp = open_tcp(backend.local_addr().unwrap()).await.unwrap();
        let socket = socket2::SockRef::from(&tcp);
        let probing = socket.tcp_keepalive_interval().unwrap() * socket.tcp_keepalive_retries().unwrap();
        assert!(socket.keepalive().unwrap());
        assert!(socket.tcp_keepalive_time().unwrap() + probing < Duration::from_secs(60));
    }
}
