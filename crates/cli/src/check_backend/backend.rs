//! Sends an edge's two requests to one backend. Each has a new connection, so that a balancer spreads them.

use std::fmt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use bstr::ByteSlice;
use bytes::Bytes;
use http::header::{CONTENT_LENGTH, CONTENT_TYPE, HOST, TE, TRANSFER_ENCODING};
use http::uri::{Authority, PathAndQuery};
use http::{HeaderMap, HeaderValue, Method, Request, StatusCode, Uri, Version};
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use larkwire::tls::ClientTls;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;

use super::exchange::{Attempt, Exchange, GRPC_STATUS, Reply, Role};

const KEY_MARK: &str = "{key}";
const EMPTY_GRPC_MESSAGE: [u8; 5] = [0; 5];
const MAX_RESPONSE_BYTES: usize = 64 << 20;

/// The payment to make, and how to ask about it.
pub(super) struct Sample {
    pub(super) method: Method,
    pub(super) headers: HeaderMap,
    pub(super) body: Vec<u8>,
    pub(super) settle_path: PathAndQuery,
    pub(super) settle_is_grpc: bool,
    pub(super) user: Option<HeaderValue>,
    pub(super) timeout: Duration,
}

pub(super) struct Backend<'a> {
    sample: &'a Sample,
    authority: Authority,
    target: String,
    is_http2: bool,
    tls: Option<(TlsConnector, ServerName<'static>)>,
}

/// A request whose connection is open, so that it leaves the moment it is sent.
pub(super) struct Ready {
    sender: Sender,
    request: Request<Full<Bytes>>,
    role: Role,
    attempt: Attempt,
    timeout: Duration,
    /// The method and the URL.
    line: String,
}

enum Sender {
    Http1(http1::SendRequest<Full<Bytes>>),
    Http2(http2::SendRequest<Full<Bytes>>),
}

impl<'a> Backend<'a> {
    pub(super) fn new(url: &Uri, sample: &'a Sample, ca: Option<&Path>, name: Option<&str>) -> Result<Self> {
        let (is_http2, has_tls, authority) = match (url.scheme_str(), url.authority()) {
            (Some("http"), Some(authority)) => (false, false, authority),
            (Some("https"), Some(authority)) => (false, true, authority),
            (Some("h2c"), Some(authority)) => (true, false, authority),
            (Some("h2"), Some(authority)) => (true, true, authority),
            _ => bail!(
                "a URL must begin with http://, https://, h2c:// or h2://, as in http://127.0.0.1:8080/pay"
            ),
        };
        if authority.as_str().contains('@') {
            bail!("a URL may have no user or password: send them with -H 'authorization: ...'");
        }
        let tls = || {
            let roots = match ca {
                Some(path) => ClientTls::from_pem_file(path).context("cannot use --ca")?,
                None => ClientTls::platform()?,
            };
            let config = roots.config(&[if is_http2 { b"h2" } else { b"http/1.1" }]);
            let name = name.unwrap_or_else(|| bare_host(authority)).to_owned();
            anyhow::Ok((config.into(), name.try_into().context("cannot use that server name")?))
        };
        Ok(Self {
            sample,
            authority: authority.clone(),
            target: url.path_and_query().map_or("/", PathAndQuery::as_str).to_owned(),
            is_http2,
            tls: has_tls.then(tls).transpose()?,
        })
    }

    pub(super) async fn pay(&self, attempt: &Attempt) -> Result<Exchange> {
        Ok(self.prepare(Role::Pay, attempt).await?.send().await)
    }

    pub(super) async fn settle(&self, attempt: &Attempt) -> Result<Exchange> {
        Ok(self.prepare(Role::Settle, attempt).await?.send().await)
    }

    pub(super) async fn prepare(&self, role: Role, attempt: &Attempt) -> Result<Ready> {
        let mut request = self.request(role, attempt)?;
        let line = format!("{} {self}{}", request.method(), request.uri().path());
        let host = match self.sample.headers.get(HOST) {
            Some(host) => host.clone(),
            None => self.authority.as_str().parse()?,
        };
        if self.is_http2 {
            let scheme = if self.tls.is_some() { "https" } else { "http" };
            *request.uri_mut() = format!("{scheme}://{}{}", host.to_str()?, request.uri()).parse()?;
            request.headers_mut().remove(HOST);
            request.headers_mut().insert(TE, HeaderValue::from_static("trailers"));
        } else {
            request.headers_mut().insert(HOST, host);
        }
        let limit = self.sample.timeout;
        let sender = timeout(limit, self.connect()).await.unwrap_or_else(|_| Err(anyhow!("it timed out")));
        let sender = sender.with_context(|| format!("cannot connect to {self}"))?;
        Ok(Ready { sender, request, role, attempt: attempt.clone(), timeout: limit, line })
    }

    /// With the path alone for its URI.
    fn request(&self, role: Role, attempt: &Attempt) -> Result<Request<Full<Bytes>>> {
        let sample = self.sample;
        let mut request = Request::builder();
        let mut body = Vec::new();
        match role {
            Role::Pay => {
                request = request.method(&sample.method).uri(self.target.replace(KEY_MARK, &attempt.key));
                for (name, value) in &sample.headers {
                    request = request.header(name, value.as_bytes().replace(KEY_MARK, &attempt.key));
                }
                body = sample.body.replace(KEY_MARK, &attempt.key);
            }
            Role::Settle => {
                request = request.method(Method::POST).uri(sample.settle_path.clone());
                if sample.settle_is_grpc {
                    request = request.header(CONTENT_TYPE, "application/grpc");
                    body = EMPTY_GRPC_MESSAGE.into();
                }
                if let Some(user) = &sample.user {
                    request = request.header("larkwire-user", user);
                }
            }
        }
        Ok(request
            .header(role.header(), &attempt.name)
            .header("larkwire-payment", &attempt.payment)
            .header("idempotency-key", &attempt.key)
            .header("x-forwarded-proto", "https")
            .header(CONTENT_LENGTH, body.len())
            .body(body.into())?)
    }

    async fn connect(&self) -> Result<Sender> {
        let port = self.authority.port_u16().unwrap_or(if self.tls.is_some() { 443 } else { 80 });
        let tcp = TcpStream::connect((bare_host(&self.authority), port)).await?;
        tcp.set_nodelay(true)?;
        match &self.tls {
            Some((tls, name)) => self.shake_hands(tls.connect(name.clone(), tcp).await?).await,
            None => self.shake_hands(tcp).await,
        }
    }

    async fn shake_hands(&self, io: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) -> Result<Sender> {
        if self.is_http2 {
            let (sender, connection) = http2::handshake(TokioExecutor::new(), TokioIo::new(io)).await?;
            tokio::spawn(connection);
            Ok(Sender::Http2(sender))
        } else {
            let (sender, connection) = http1::handshake(TokioIo::new(io)).await?;
            tokio::spawn(connection);
            Ok(Sender::Http1(sender))
        }
    }
}

impl fmt::Display for Backend<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.authority.fmt(f)
    }
}

impl Ready {
    pub(super) async fn send(self) -> Exchange {
        let Self { sender, request, role, attempt, timeout: limit, line } = self;
        let sent = Instant::now();
        let reply = match timeout(limit, sender.send(request)).await {
            Ok(reply) => reply.map_err(|error| format!("{error:#}")),
            Err(_) => Err(format!("none came within {}", humantime::format_duration(limit))),
        };
        Exchange { role, attempt, line, sent, ended: Instant::now(), reply }
    }
}

impl Sender {
    async fn send(self, request: Request<Full<Bytes>>) -> Result<Reply> {
        let response = match self {
            Self::Http1(mut sender) => sender.send_request(request).await?,
            Self::Http2(mut sender) => sender.send_request(request).await?,
        };
        let (head, body) = response.into_parts();
        let body = Limited::new(body, MAX_RESPONSE_BYTES).collect().await.map_err(|error| anyhow!(error))?;
        let mut fields = head.headers;
        let ends_by_close = head.version < Version::HTTP_2
            && head.status != StatusCode::NO_CONTENT
            && !fields.contains_key(CONTENT_LENGTH)
            && !fields.contains_key(TRANSFER_ENCODING);
        // An edge reads no other trailers.
        if let Some(trailers) = body.trailers()
            && trailers.contains_key(GRPC_STATUS)
        {
            fields.extend(trailers.clone());
        }
        Ok(Reply { status: head.status, fields, body: body.to_bytes(), ends_by_close })
    }
}

/// Without the brackets of an IPv6 address.
fn bare_host(authority: &Authority) -> &str {
    authority.host().trim_matches(['[', ']'])
}
