//! The fallback for networks that block UDP: HTTP/2 or HTTP/1.1 over TLS, with the limits and outcomes of HTTP/3.

mod backlog;
mod errors;
mod flushes;
mod framing;
mod hesitant;
mod http1;
mod http2;
mod liveness;
mod progress;
mod receipts;
mod silence;

use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::future::{BoxFuture, Either, OptionFuture};
use http::header::CONTENT_LENGTH;
use http::{Method, Request, Response};
use http_body::Body as _;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::sync::oneshot;
use tokio::time::Instant;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::sync::CancellationToken;

use self::backlog::Backlog;
pub(super) use self::errors::LeftOut;
use self::errors::unsent;
use self::hesitant::Hesitant;
use self::http1::Http1;
use self::http2::Http2;
use self::liveness::{Liveness, WatchedStream};
use self::progress::{Progress, WatchedBody};
use self::silence::Silence;
use super::context::Context;
use super::peer_kind::PeerKind;
use crate::controls::Controls;
use crate::deadline::Deadline;
use crate::delivery::{Delivery, undelivered};
use crate::naming::{DIRECT_H2, release_name};
use crate::net::Network;
use crate::tls::ClientTls;
use crate::untimed::LiftLimit;
use crate::{Body, Error, ErrorKind, Outcome, Timeouts, semantics};

/// A handshake whose round trips took longer may have waited out a tunnel or a suspension.
const DOUBTFUL_RTT: Duration = Duration::from_secs(1);

/// An HTTP/2 connection, or the HTTP/1.1 connections that stand in for one.
pub(super) struct Tcp {
    dialer: Dialer,
    version: Version,
    handshake_rtt: Duration,
    pub(super) kind: PeerKind,
}

/// The dial that the navigator has asked for. HTTP/1.1 makes others by itself.
pub(super) struct FirstDial {
    /// Told when TCP has connected.
    pub(super) on_reach: oneshot::Sender<()>,
    pub(super) follows_a_silence: bool,
}

enum Version {
    Http2(Http2),
    Http1(Http1),
}

struct Dialer {
    network: Arc<dyn Network>,
    address: SocketAddr,
    name: ServerName<'static>,
    tls: TlsConnector,
    /// Those of the first connection, which speak for all.
    certificates: OnceLock<Vec<CertificateDer<'static>>>,
    limit: Duration,
    most_fields: usize,
    liveness: Arc<Liveness>,
    going_away: CancellationToken,
    closing: CancellationToken,
}

/// A response, and a wait that tells whether its server has got the whole upload or has declined the rest.
type Answer = (Response<Body>, BoxFuture<'static, bool>);
type Stream = TlsStream<WatchedStream>;

impl Tcp {
    pub(super) async fn connect(
        address: SocketAddr,
        name: &str,
        tls: Arc<rustls::ClientConfig>,
        context: &Context,
        first: FirstDial,
    ) -> Result<Self, Error> {
        let options = &context.quic;
        let name = ServerName::try_from(name.to_owned()).map_err(|error| unsent(ErrorKind::Tls, error))?;
        let (certificates, liveness, going_away, closing) = Default::default();
        let limit = options.handshake_timeout;
        // Each field counts for 32 bytes or more (RFC 9114 section 4.2.2).
        let most_fields = options.protocol.headers.section_bytes / 32;
        let dialer = Dialer {
            network: options.network.clone(),
            address,
            name,
            tls: tls.into(),
            certificates,
            limit,
            most_fields,
            liveness,
            going_away,
            closing,
        };
        let started = Instant::now();
        let stream = dialer.dial(Some(first)).await?;
        // TCP and TLS took a round trip each.
        let handshake_rtt = started.elapsed() / 2;
        let kind = PeerKind::admit(stream.get_ref().1.alpn_protocol() == Some(DIRECT_H2), address, context)?;
        let version = match stream.get_ref().1.alpn_protocol() {
            Some(DIRECT_H2 | b"h2") => {
                Version::Http2(Http2::start(stream, &dialer, &options.protocol).await?)
            }
            _ => Version::Http1(Http1::start(stream, &dialer).await?),
        };
        // Requests may not correct it, since their backends can be slow.
        if kind == PeerKind::Edge && handshake_rtt > DOUBTFUL_RTT {
            dialer.liveness.measure();
        }
        Ok(Self { dialer, version, handshake_rtt, kind })
    }

    pub(super) async fn send(
        &self,
        mut request: Request<Body>,
        controls: &Controls,
        timeouts: Timeouts,
    ) -> Result<Response<Body>, Error> {
        state_length(&mut request)?;
        let is_edge = self.kind == PeerKind::Edge;
        if is_edge && let Some(guess) = controls.guess {
            let guess = if guess == larkwire_h3::Guess::Bulk { "bulk" } else { "interactive" };
            request.headers_mut().insert(crate::shedding::GUESS, http::HeaderValue::from_static(guess));
        }
        // By default a gRPC server ends the connection at the third ping between two messages.
        if !is_edge && semantics::is_grpc(request.headers()) {
            self.dialer.liveness.stop_pinging();
        }
        let (open, progress) = (self.dialer.liveness.open_request(), Progress::start());
        let owes_delivery = Delivery::is_owed_for(request.body());
        let silence = controls.silence().filter(|_| self.can_ping()).map(|(limit, on_silence)| Silence {
            limit,
            on_silence,
            liveness: self.dialer.liveness.clone(),
        });
        let mut request = request.map(|body| progress.watch(body));
        if let Some(upload) = controls.progress.clone() {
            // Another server may take frequent pings for abuse, and a body that leaves with its head is worth none.
            let edge = match &self.version {
                Version::Http2(http2) if is_edge && owes_delivery => Some(http2.server()),
                _ => None,
            };
            request = request.map(|body| receipts::follow(body, upload, edge));
        }
        let asked = Instant::now();
        let place = async {
            Ok::<_, Error>(match &self.version {
                Version::Http1(http1) => {
                    let request = framing::frame(request).await?;
                    let is_read =
                        crate::semantics::is_read(request.method(), request.uri(), request.headers());
                    let connection = http1.place(is_read, &self.dialer).await?;
                    Either::Left(http1.exchange(connection, request, open))
                }
                Version::Http2(http2) => Either::Right(http2.place(open).await?.exchange(
                    request,
                    controls,
                    timeouts.body_stall,
                    is_edge,
                )),
            })
        };
        let placed = progress.bound(timeouts.head, place).await;
        // An upload's progress starts the limit again, which must not give back the wait for a place.
        let left = timeouts.head.saturating_sub(asked.elapsed());
        let exchange = match placed {
            Some(exchange) if !left.is_zero() => exchange?,
            _ => return Err(unsent(ErrorKind::Timeout, "no stream was free before the deadline")),
        };
        progress.advance();
        let response = tokio::select! {
            biased;
            response = progress.bound(left, exchange) => response,
            Some(error) = OptionFuture::from(silence.clone().map(Silence::fails)) => return Err(error),
        };
        let late = || {
            Error::new(Outcome::OutcomeUnknown, ErrorKind::Timeout, "no response came before the deadline")
        };
        let (mut response, delivered) = response.ok_or_else(late)??;
        self.dialer.liveness.on_answer_to(asked);
        let timeouts = controls.timeouts_after(response.headers(), timeouts).unwrap_or(timeouts);
        if owes_delivery {
            let delivered = async { delivered.await.then_some(()).ok_or_else(undelivered) };
            response.extensions_mut().insert(Delivery::new(progress.moved(), delivered));
        }
        let is_lifted = controls.is_untimed.then(Arc::<AtomicBool>::default);
        if let Some(is_lifted) = is_lifted.clone() {
            response.extensions_mut().insert(LiftLimit(Arc::new(move || is_lifted.store(true, Relaxed))));
        }
        if let Some(silence) = silence {
            response = response.map(|body| silence.watch(body));
        }
        Ok(response.map(|body| WatchedBody::wrap(body, progress, timeouts.body_stall, is_lifted)))
    }

    /// Ends it now, with whatever is open on it.
    pub(super) fn close(&self) {
        self.dialer.going_away.cancel();
        self.dialer.closing.cancel();
    }

    /// Cancelled once the connection takes no new requests.
    pub(super) fn going_away(&self) -> &CancellationToken {
        &self.dialer.going_away
    }

    pub(super) fn liveness(&self) -> &Liveness {
        &self.dialer.liveness
    }

    pub(super) fn protocol(&self) -> http::Version {
        match self.version {
            Version::Http2(_) => http::Version::HTTP_2,
            Version::Http1(_) => http::Version::HTTP_11,
        }
    }

    pub(super) fn can_ping(&self) -> bool {
        matches!(self.version, Version::Http2(_)) && self.dialer.liveness.may_ping()
    }

    pub(super) fn owed_since(&self) -> Option<Instant> {
        match self.version {
            Version::Http2(_) => self.dialer.liveness.owed_since(),
            // HTTP/1.1 has no ping, so a dead server cannot be told from a slow one.
            Version::Http1(_) => None,
        }
    }

    pub(super) fn certificates(&self) -> Vec<CertificateDer<'static>> {
        self.dialer.certificates.get().cloned().unwrap_or_default()
    }

    /// The least that has been seen, since an outage or a backend can only add to a round trip.
    pub(super) fn rtt(&self) -> Duration {
        self.dialer.liveness.quickest_answer().map_or(self.handshake_rtt, |it| it.min(self.handshake_rtt))
    }

    pub(super) fn open_requests(&self) -> usize {
        self.dialer.liveness.open_requests()
    }
}

impl Dialer {
    async fn dial(&self, first: Option<FirstDial>) -> Result<Stream, Error> {
        let dial = async {
            let mut stream = Backlog::watch(self.network.connect(self.address).await?, &self.liveness);
            if let Some(FirstDial { on_reach, follows_a_silence }) = first {
                _ = on_reach.send(());
                if follows_a_silence {
                    stream = Hesitant::wrap(stream);
                }
            }
            self.tls.connect(self.name.clone(), WatchedStream::new(stream, self.liveness.clone())).await
        };
        let dialled = Deadline::after(self.limit).bound(dial).await;
        let stream =
            dialled.unwrap_or_else(|| Err(std::io::ErrorKind::TimedOut.into())).map_err(|error| {
                let is_tls = error.get_ref().is_some_and(|cause| cause.is::<rustls::Error>());
                let kind = if is_tls { ErrorKind::Tls } else { ErrorKind::Connect };
                unsent(kind, format!("cannot connect to {} over TCP: {error}", self.address))
            })?;
        let presented = stream.get_ref().1.peer_certificates().unwrap_or_default();
        if self.certificates.get_or_init(|| presented.to_vec()) != presented {
            self.going_away.cancel();
            return Err(unsent(ErrorKind::ConnectionLost, format!("{} has a new certificate", self.address)));
        }
        Ok(stream)
    }
}

/// The TLS settings of a client's connections.
pub(super) fn tls_config(tls: &ClientTls) -> Arc<rustls::ClientConfig> {
    tls.config(&[DIRECT_H2, b"h2", b"http/1.1", &release_name()])
}

/// Declares a length that is known. One that is wrong is refused, since HTTP/1.1 would cut the body to it.
fn state_length(request: &mut Request<Body>) -> Result<(), Error> {
    let Some(length) = request.body().size_hint().exact() else { return Ok(()) };
    if request
        .headers()
        .get_all(CONTENT_LENGTH)
        .iter()
        .any(|stated| semantics::number(stated) != Some(length))
    {
        return Err(unsent(ErrorKind::InvalidRequest, "the body's length differs from the declared one"));
    }
    if length > 0 || matches!(*request.method(), Method::POST | Method::PUT | Method::PATCH) {
        request.headers_mut().insert(CONTENT_LENGTH, length.into());
    }
    Ok(())
}
