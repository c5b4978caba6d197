//! The connection between an edge and a gatherer: postcard messages, each after its length, over TLS.
//!
//! Both ends present the same certificate and trust no other. They get it and its key from the primary,
//! so a link is open only to those who may write to the ledger anyway.

use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use futures_util::TryFutureExt;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::Error;
use crate::store::postgres::target::crypto_provider;
use crate::store::postgres::timeout::with_timeout;

/// Change it with the layout of any message. An edge and a gatherer that differ do without each other.
const PROTOCOL: &[u8] = b"larkwire-gather/8";
const NAME: &str = "gatherer.invalid";

pub(in crate::store::postgres) struct Link {
    pub(super) stream: TlsStream<TcpStream>,
    pub(super) peer: SocketAddr,
}

/// A self-signed certificate and its key, in DER. It is valid for centuries, so no clock matters.
pub(super) struct Credential {
    pub(super) certificate: Vec<u8>,
    pub(super) key: Vec<u8>,
}

impl Link {
    pub(super) async fn connect(peer: SocketAddr, credential: &Credential) -> Result<Self, Error> {
        let (connector, name) = (credential.connector()?, ServerName::try_from(NAME).map_err(unavailable)?);
        let connect = async {
            let socket = TcpStream::connect(peer).await?;
            socket.set_nodelay(true)?;
            let mut link = Self { stream: connector.connect(name, socket).await?.into(), peer };
            // A client's handshake ends before the server has checked it (RFC 8446, section 2).
            receive::<()>(&mut link.stream).await?;
            io::Result::Ok(link)
        };
        with_timeout(&format!("the gatherer at {peer}"), connect.map_err(unavailable)).await
    }

    pub(super) async fn accept(socket: TcpStream, acceptor: &TlsAcceptor) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        let peer = socket.peer_addr()?;
        let mut link = Self { stream: acceptor.accept(socket).await?.into(), peer };
        send(&mut link.stream, &()).await?;
        Ok(link)
    }
}

pub(super) async fn send(stream: &mut (impl AsyncWrite + Unpin), message: &impl Serialize) -> io::Result<()> {
    let mut frame = postcard::to_extend(message, vec![0; 4]).map_err(io::Error::other)?;
    let length = u32::try_from(frame.len() - 4).map_err(io::Error::other)?;
    frame[..4].copy_from_slice(&length.to_be_bytes());
    stream.write_all(&frame).await?;
    stream.flush().await
}

pub(super) async fn receive<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    let mut frame = vec![0; stream.read_u32().await? as usize];
    stream.read_exact(&mut frame).await?;
    postcard::from_bytes(&frame).map_err(io::Error::other)
}

impl Credential {
    pub(super) fn generate() -> Result<Self, Error> {
        let made = rcgen::generate_simple_self_signed([NAME.into()]).map_err(unavailable)?;
        Ok(Self { certificate: made.cert.der().to_vec(), key: made.signing_key.serialize_der() })
    }

    pub(super) fn acceptor(&self) -> Result<TlsAcceptor, Error> {
        let provider = crypto_provider();
        let verifier = WebPkiClientVerifier::builder_with_provider(self.roots()?, provider.clone());
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .map_err(unavailable)?
            .with_client_cert_verifier(verifier.build().map_err(unavailable)?)
            .with_single_cert(vec![self.certificate()], PrivatePkcs8KeyDer::from(self.key.clone()).into())
            .map_err(unavailable)?;
        config.alpn_protocols = vec![PROTOCOL.into()];
        Ok(Arc::new(config).into())
    }

    fn connector(&self) -> Result<TlsConnector, Error> {
        let mut config = ClientConfig::builder_with_provider(crypto_provider())
            .with_protocol_versions(&[&TLS13])
            .map_err(unavailable)?
            .with_root_certificates(self.roots()?)
            .with_client_auth_cert(
                vec![self.certificate()],
                PrivatePkcs8KeyDer::from(self.key.clone()).into(),
            )
            .map_err(unavailable)?;
        config.alpn_protocols = vec![PROTOCOL.into()];
        Ok(Arc::new(config).into())
    }

    fn roots(&self) -> Result<Arc<RootCertStore>, Error> {
        let mut roots = RootCertStore::empty();
        roots.add(self.certificate()).map_err(unavailable)?;
        Ok(Arc::new(roots))
    }

    fn certificate(&self) -> CertificateDer<'static> {
        self.certificate.clone().into()
    }
}

fn unavailable(error: impl Display) -> Error {
    Error::Unavailable(error.to_string())
}
