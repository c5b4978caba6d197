//! HTTP/2 and HTTP/1.1 over TLS, for networks that block UDP.

mod connection;
mod flushed;
mod forward;
mod front;
mod http1;
mod http2;
mod last_word;
mod rewrite;
mod socket;
mod streams;
mod trailers;

use std::net::SocketAddr;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use http::{Request, Response};
use larkwire_h3::{Config, LAST_WORD_TIME};
use rustls::server::Acceptor;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;
use tower_service::Service;

use self::connection::TcpConnection;
pub(super) use self::front::Front;
use self::socket::Socket;
use super::handover::tenure::Tenure;
use super::roster::{Member, Roster};
use super::seldom::seldom;
use super::{Peer, Protocol, Software, proxy_protocol};
use larkwire_runtime::naming::{DIRECT_H2, release_in};
use larkwire_runtime::{Body, BoxError};

/// TLS records, the buffers of hyper or h2, and the header tables.
const CONNECTION_BYTES: usize = 192 * 1024;
/// What they may buffer of one message.
const BUFFER_BYTES: usize = 32 * 1024;

type Stream = TlsStream<Socket>;

/// Takes a connection off the roster, also if its service panics.
struct Listed<'a>(&'a Roster, &'a Arc<Member>);

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        self.0.leave(self.1);
    }
}

impl<S, B> Front<S>
where
    S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>> + Clone + 'static,
    B: http_body::Body<Data = Bytes, Error: Into<BoxError>> + 'static,
{
    /// Accepts connections while the server is in charge of its port, until it drains or retires.
    pub(super) async fn accept(self, listener: TcpListener) {
        let front = Rc::new(self);
        let mut tenure = front.common.tenure.subscribe();
        loop {
            let is_in_charge = match *tenure.borrow_and_update() {
                Tenure::Waiting => false,
                Tenure::Serving => true,
                Tenure::Retiring(_) | Tenure::Left => return,
            };
            tokio::select! {
                biased;
                () = front.common.draining.cancelled() => return,
                _ = tenure.changed() => {}
                () = front.accept_all(&listener), if is_in_charge => {}
            }
        }
    }

    async fn accept_all(self: &Rc<Self>, listener: &TcpListener) {
        loop {
            match listener.accept().await {
                Ok((stream, addr)) => drop(tokio::task::spawn_local(self.clone().connection(stream, addr))),
                Err(error) => {
                    // Most often there are no file descriptors left, which takes time to mend.
                    tracing::warn!(%error, "cannot accept a TCP connection");
                    sleep(Duration::from_millis(100)).await;
                }
            }
            // A crowd of handshakes takes turns with the clients already here.
            tokio::task::yield_now().await;
        }
    }

    async fn connection(self: Rc<Self>, stream: TcpStream, addr: SocketAddr) {
        let Some(account) = self.resources.open(CONNECTION_BYTES).await else {
            return self.resources.tally.count(|stats| stats.refused_connections += 1);
        };
        self.resources.tally.count(|stats| stats.tcp_connections += 1);
        let member = self.resources.roster.join(account, self.common.closing.child_token());
        let _listed = Listed(&self.resources.roster, &member);
        let mut serving = pin!(self.serve(stream, addr, member.clone()));
        let served = tokio::select! {
            biased;
            () = seldom(member.closing.cancelled()) => match member.has_debts() {
                true => timeout(LAST_WORD_TIME, serving).await.ok(),
                // It has one more turn, to say that it closes.
                false => serving.now_or_never(),
            },
            served = &mut serving => Some(served),
        };
        if let Some(Err(error)) = served {
            tracing::debug!(%error, %addr, "a TCP connection failed");
        }
        self.resources.tally.count(|stats| stats.tcp_connections -= 1);
    }

    async fn serve(
        self: &Rc<Self>,
        mut stream: TcpStream,
        mut addr: SocketAddr,
        member: Arc<Member>,
    ) -> Result<(), BoxError> {
        let settings = self.common.settings.lock().clone();
        let config = &settings.protocol;
        if self.common.balancers.0(addr.ip().to_canonical()) {
            addr = timeout(config.handshake_limit, proxy_protocol::read_client(&mut stream))
                .await??
                .unwrap_or(addr);
        }
        let socket = Socket::new(stream, config)?;
        let handshake = async {
            let start = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
            let release = start.client_hello().alpn().and_then(|mut names| names.find_map(release_in));
            start.into_stream(settings.tcp_tls.clone()).await.map(|stream| (stream, release))
        };
        let (stream, release) = timeout(config.handshake_limit, handshake).await??;
        member.is_shaking_hands.store(false, Relaxed);
        self.resources.tally.count(|stats| stats.handshakes += 1);

        let limits = stream.get_ref().0.limits();
        let software = Software::new(stream.get_ref().1.alpn_protocol() == Some(DIRECT_H2), release);
        self.common.census.lock().count(software);
        let client = |protocol| {
            Rc::new(TcpConnection::new(
                self.clone(),
                Config::clone(config),
                Peer::new(addr, protocol),
                software,
                member,
                limits,
            ))
        };
        // Boxed, or each would carry the room for the other.
        match stream.get_ref().1.alpn_protocol() {
            Some(DIRECT_H2 | b"h2") => Box::pin(http2::serve(client(Protocol::Http2), stream)).await,
            _ => Box::pin(http1::serve(client(Protocol::Http1), stream)).await,
        }
    }
}
