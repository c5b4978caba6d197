//! The listener with no TLS. It answers ACME's challenges, and sends every other request to https. None reaches a route.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::header::{CONTENT_TYPE, HOST, LOCATION};
use http::uri::Authority;
use http::{Method, Request, Response, StatusCode};
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use larkwire_runtime::payment::{VERDICT, Verdict};
use socket2::{Domain, Socket, Type};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::config::{Config, Networks};
use crate::{followed_file, headers};

/// RFC 8555 section 8.3.
const CHALLENGES: &str = "/.well-known/acme-challenge/";
const MOST_CHALLENGE_BYTES: usize = 1 << 20;
/// One more replaces the oldest, so that silent ones keep nobody out, and use up none of the edge's descriptors.
const MOST_CONNECTIONS: usize = 512;
/// For all of a connection, which has one request.
const TIME_LIMIT: Duration = Duration::from_secs(10);

pub(crate) struct PlainHttp {
    listener: TcpListener,
    site: Arc<Site>,
}

struct Site {
    acme_root: Option<PathBuf>,
    https_port: u16,
    balancers: Networks,
}

impl PlainHttp {
    /// In a take-over both edges listen until the old one has yielded. Any other edge finds the port taken.
    pub(crate) fn bind(
        address: SocketAddr,
        config: &Config,
        https_port: u16,
        is_successor: bool,
    ) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.set_reuse_address(true)?;
        socket.set_reuse_port(is_successor)?;
        socket.bind(&address.into())?;
        socket.listen(1024)?;
        socket.set_reuse_port(true)?;
        socket.set_nonblocking(true)?;
        let balancers = config.settings.proxy_protocol_from.clone();
        let site = Site { acme_root: config.acme_root.clone(), https_port, balancers };
        Ok(Self { listener: TcpListener::from_std(socket.into())?, site: site.into() })
    }

    pub(crate) fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Accepts `until` then, and goes on serving the connections that it has.
    pub(crate) async fn serve(self, until: impl Future<Output = ()>) {
        let Self { listener, site } = self;
        let mut open = VecDeque::<AbortOnDropHandle<_>>::new();
        let mut take = |stream, peer| {
            if open.len() == MOST_CONNECTIONS {
                open.retain(|connection| !connection.is_finished());
            }
            if open.len() == MOST_CONNECTIONS {
                open.pop_front();
            }
            open.push_back(AbortOnDropHandle::new(tokio::spawn(timeout(
                TIME_LIMIT,
                site.clone().serve(stream, peer),
            ))));
        };
        let accepting = async {
            loop {
                match listener.accept().await {
                    Ok((stream, peer)) => take(stream, peer),
                    // Most likely the process is out of file descriptors, so trying again at once would spin.
                    Err(_) => sleep(Duration::from_millis(100)).await,
                }
            }
        };
        tokio::select! {
            () = accepting => {}
            () = until => {}
        }
        // Closing would reset the connections that wait in this listener's queue.
        if let Ok(listener) = listener.into_std() {
            for (stream, peer) in std::iter::from_fn(|| listener.accept().ok()).take(MOST_CONNECTIONS) {
                if let Ok(stream) = stream.set_nonblocking(true).and_then(|()| TcpStream::from_std(stream)) {
                    take(stream, peer);
                }
            }
        }
        futures_util::future::join_all(open).await;
    }
}

impl Site {
    async fn serve(self: Arc<Self>, mut stream: TcpStream, peer: SocketAddr) {
        if self.balancers.contains(peer.ip())
            && larkwire_server::read_proxy_header(&mut stream).await.is_err()
        {
            return;
        }
        let service = service_fn(async |request| Ok::<_, Infallible>(self.answer(&request).await));
        let mut builder = http1::Builder::new();
        builder.keep_alive(false).header_read_timeout(None).max_buf_size(64 << 10);
        if let Ok(ended) = builder.serve_connection(TokioIo::new(stream), service).without_shutdown().await {
            // A close with a body unread would be a reset, which can cost the client its answer.
            let mut stream = ended.io.into_inner();
            _ = tokio::io::AsyncWriteExt::shutdown(&mut stream).await;
            _ = tokio::io::copy(&mut stream, &mut tokio::io::sink()).await;
        }
    }

    async fn answer(&self, request: &Request<Incoming>) -> Response<Full<Bytes>> {
        let is_read = matches!(*request.method(), Method::GET | Method::HEAD);
        let answer = Response::builder().header(VERDICT, Verdict::Invalid);
        let answer = match (request.uri().path().strip_prefix(CHALLENGES), &self.acme_root) {
            (Some(token), Some(root)) if is_read => match challenge(root.clone(), token).await {
                Some(proof) => answer.header(CONTENT_TYPE, "application/octet-stream").body(proof.into()),
                None => answer.status(StatusCode::NOT_FOUND).body(Full::default()),
            },
            _ => match self.location(request) {
                // After a 301 a client may turn a POST into a GET.
                Some(location) => answer.status(if is_read { 301 } else { 308 }).header(LOCATION, location),
                None => answer.status(StatusCode::BAD_REQUEST),
            }
            .body(Full::default()),
        };
        answer.expect("a URL is a valid value")
    }

    /// A client that came to port 80 goes to 443, whatever those are mapped to. Any other goes to the edge's own port.
    fn location(&self, request: &Request<Incoming>) -> Option<String> {
        let uri = request.uri();
        let stated = || Authority::try_from(headers::only(request.headers(), HOST)?.as_bytes()).ok();
        let site = uri.authority().cloned().or_else(stated)?;
        if site.host().is_empty() || site.as_str().contains('@') || !uri.path().starts_with('/') {
            return None;
        }
        let port = match site.port_u16() {
            Some(port) if port != 80 && self.https_port != 443 => format!(":{}", self.https_port),
            Some(_) | None => String::new(),
        };
        let query = uri.query().map(|query| format!("?{query}")).unwrap_or_default();
        Some(format!("https://{}{port}{}{query}", site.host(), uri.path()))
    }
}

/// A token is in base64url, so it can name no other file.
async fn challenge(root: PathBuf, token: &str) -> Option<Vec<u8>> {
    if token.is_empty() || !token.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte)) {
        return None;
    }
    let path = root.join(&CHALLENGES[1..]).join(token);
    tokio::task::spawn_blocking(move || followed_file::read(&path, MOST_CHALLENGE_BYTES)).await.ok()?.ok()
}
