//! TLS towards one backend.
//!
//! Over HTTP/1.1 many writes need a new connection. Some servers pick P-384 whenever it is offered, which makes each
//! handshake several times as costly. So it is offered only to a backend that has refused a handshake without it.

use std::fmt::Display;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use larkwire_runtime::BoxError;
use larkwire_runtime::tls::ClientTls;
use rustls::client::ResolvesClientCert;
use rustls::pki_types::ServerName;
use rustls::sign::CertifiedKey;
use rustls::{AlertDescription, HandshakeKind, ProtocolVersion, SignatureScheme};
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::progress::unless_stalled;

pub(super) struct Tls {
    name: String,
    quick: Option<TlsConnector>,
    full: TlsConnector,
    needs_full: AtomicBool,
    identity: Arc<Identity>,
    /// Whether the backend has let a wait for its ticket run out, and has resumed no session since.
    is_ticketless: AtomicBool,
}

/// The edge's certificate, if it has one.
#[derive(Debug)]
struct Identity {
    key: Option<Arc<CertifiedKey>>,
    /// Whether the backend has ever asked for it.
    is_wanted: AtomicBool,
}

impl ResolvesClientCert for Identity {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.is_wanted.store(true, Relaxed);
        self.key.clone()
    }

    fn has_certs(&self) -> bool {
        self.key.is_some()
    }
}

impl Tls {
    pub(super) fn new(
        trust: &ClientTls,
        key: Option<Arc<CertifiedKey>>,
        name: &str,
        protocol: &[u8],
    ) -> Self {
        let identity = Arc::new(Identity { key, is_wanted: false.into() });
        let connector = |tls: &ClientTls| {
            // A resumed session shows no certificate, so none may come from a connection with another.
            let mut config = tls.fresh_sessions().config(&[protocol]);
            Arc::make_mut(&mut config).client_auth_cert_resolver = identity.clone();
            config.into()
        };
        Self {
            name: name.into(),
            quick: trust.with_quick_key_exchange().ok().as_ref().map(connector),
            full: connector(trust),
            needs_full: false.into(),
            identity,
            is_ticketless: false.into(),
        }
    }

    /// Waits for up to `limit` until the backend has shown that it accepts the edge's certificate.
    ///
    /// In TLS 1.3 a client has finished its handshake before the server sees that certificate. A server that refuses it may
    /// just close, which under a request looks like a crash. One that has asked for a certificate sends a ticket only once
    /// it has accepted it (RFC 8446 section 4.6.1).
    pub(super) async fn until_accepted(
        &self,
        stream: &mut TlsStream<TcpStream>,
        limit: Duration,
    ) -> io::Result<()> {
        let session = stream.get_ref().1;
        if session.protocol_version() != Some(ProtocolVersion::TLSv1_3)
            || !self.identity.is_wanted.load(Relaxed)
        {
            return Ok(());
        }
        if session.handshake_kind() == Some(HandshakeKind::Resumed) {
            self.is_ticketless.store(false, Relaxed);
            return Ok(());
        }
        if self.is_ticketless.load(Relaxed) {
            return Ok(());
        }
        let verdict = poll_fn(|cx| match Pin::new(&mut *stream).poll_fill_buf(cx).map_ok(<[u8]>::is_empty) {
            _ if stream.get_ref().1.tls13_tickets_received() > 0 => Poll::Ready(Ok(())),
            Poll::Pending => Poll::Pending,
            Poll::Ready(Ok(false)) => Poll::Ready(Ok(())),
            Poll::Ready(Ok(true)) => Poll::Ready(Err(refused(&"it has closed the connection"))),
            Poll::Ready(Err(error)) => Poll::Ready(Err(refused(&error))),
        });
        unless_stalled(limit, || false, verdict).await.unwrap_or_else(|| {
            self.is_ticketless.store(true, Relaxed);
            Ok(())
        })
    }

    pub(super) async fn connect<F, S>(&self, open_tcp: impl Fn() -> F) -> io::Result<TlsStream<S>>
    where
        F: Future<Output = io::Result<S>>,
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let name = ServerName::try_from(self.name.clone()).map_err(io::Error::other)?;
        if !self.needs_full.load(Relaxed)
            && let Some(quick) = &self.quick
        {
            match quick.connect(name.clone(), open_tcp().await?).await {
                Err(error) if !is_bad_certificate(&error) => {}
                done => return done,
            }
        }
        let stream = self.full.connect(name, open_tcp().await?).await?;
        self.needs_full.store(true, Relaxed);
        Ok(stream)
    }
}

pub(super) fn refused(cause: &dyn Display) -> io::Error {
    io::Error::other(format!("it has refused the edge's certificate, so see the pool's `cert`: {cause}"))
}

/// Whether `error`, on a connection that has brought nothing else, says that the backend did not accept the edge's
/// certificate. A backend that sends no tickets shows that only after a request has been written. Its own handshake has
/// then failed, so it has read none of that request (RFC 8446 section 4.4.4).
pub(super) fn is_refusal_of_identity(error: &BoxError) -> bool {
    let cause = error.downcast_ref().and_then(io::Error::get_ref).and_then(|cause| cause.downcast_ref());
    matches!(
        cause,
        Some(rustls::Error::AlertReceived(
            AlertDescription::BadCertificate
                | AlertDescription::CertificateExpired
                | AlertDescription::CertificateRequired
                | AlertDescription::CertificateRevoked
                | AlertDescription::CertificateUnknown
                | AlertDescription::DecryptError
                | AlertDescription::UnknownCA
                | AlertDescription::UnsupportedCertificate
        ))
    )
}

fn is_bad_certificate(error: &io::Error) -> bool {
    matches!(
        error.get_ref().and_then(|cause| cause.downcast_ref()),
        Some(rustls::Error::InvalidCertificate(_))
    )
}

#[cfg(test)]
mod tests {
    use rustls::NamedGroup;
    use rustls::crypto::ring::kx_group::{SECP384R1, X25519};
    use rustls::pki_types::PrivateKeyDer;
    use tokio::net::TcpListener;
    use tokio_rustls::TlsAcceptor;

    use super::*;

    #[tokio::test]
    async fn the_slow_curve_is_used_only_where_there_is_no_other() {
        for (groups, used) in
            [(vec![SECP384R1, X25519], NamedGroup::X25519), (vec![SECP384R1], NamedGroup::secp384r1)]
        {
            let identity = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
            let key = PrivateKeyDer::try_from(identity.signing_key.serialize_der()).unwrap();
            let mut provider = Arc::unwrap_or_clone(larkwire_runtime::tls::provider());
            provider.kx_groups = groups;
            let config = rustls::ServerConfig::builder_with_provider(provider.into());
            let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
            let config = config.with_single_cert(vec![identity.cert.der().clone()], key).unwrap();
            let acceptor = TlsAcceptor::from(Arc::new(config));
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap();
            tokio::spawn(async move {
                while let Ok((tcp, _)) = listener.accept().await {
                    _ = acceptor.accept(tcp).await;
                }
            });
            let trust = ClientTls::from_pem(identity.cert.pem().as_bytes()).unwrap();
            let tls = Tls::new(&trust, None, "localhost", b"http/1.1");
            for _ in 0..2 {
                let stream = tls.connect(|| TcpStream::connect(address)).await.unwrap();
                assert_eq!(stream.get_ref().1.negotiated_key_exchange_group().unwrap().name(), used);
            }
        }
    }
}
