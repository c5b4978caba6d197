//! The stock client, and the tuned one.

use std::collections::HashMap;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use bytes::{BufMut, Bytes};
use compare::{H3_NO_ERROR, connection_id, replay, urgency};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use h3::client::SendRequest;
use http::{Request, Response};
use parking_lot::Mutex;
use quinn::crypto::rustls::QuicClientConfig;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::sync::OnceCell;

use super::prioritized::{self, URGENCY};
use super::{Tuning, transport};

/// Replays a workload on `h3` and `h3-quinn` as they come, but for BBR.
pub(crate) async fn stock(args: replay::Args) -> anyhow::Result<ExitCode> {
    replay::run(&args, Client::new(&args, None, h3_quinn::Connection::new)?).await
}

/// Replays a workload with tuned settings, sending urgent requests first.
pub(crate) async fn tuned(args: replay::Args, tuning: Tuning) -> anyhow::Result<ExitCode> {
    replay::run(&args, Client::new(&args, Some(tuning), prioritized::Connection::new)?).await
}

struct Client<C> {
    args: replay::Args,
    tls: rustls::ClientConfig,
    transport: Arc<quinn::TransportConfig>,
    /// Each phone's settings, which hold its tickets and tokens.
    phones: Mutex<HashMap<u32, quinn::ClientConfig>>,
    early_connections: Arc<AtomicU64>,
    adapt: fn(quinn::Connection) -> C,
}

struct Connection<S> {
    quic: quinn::Connection,
    first: S,
    /// Ends with the handshake, and says whether `first` is still good. It is not if its early data was rejected.
    handshake: Shared<BoxFuture<'static, bool>>,
    /// Takes its place then.
    second: OnceCell<S>,
}

/// Makes one phone's connection IDs.
struct Numbered(u32);

impl quinn::ConnectionIdGenerator for Numbered {
    fn generate_cid(&mut self) -> quinn::ConnectionId {
        quinn::ConnectionId::new(&connection_id(self.0))
    }

    fn cid_len(&self) -> usize {
        connection_id(self.0).len()
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

impl<C> Client<C> {
    fn new(
        args: &replay::Args,
        tuning: Option<Tuning>,
        adapt: fn(quinn::Connection) -> C,
    ) -> anyhow::Result<Self> {
        let mut roots = rustls::RootCertStore::empty();
        let root = CertificateDer::from_pem_file(&args.ca);
        roots.add(root.with_context(|| format!("cannot read {}", args.ca.display()))?)?;
        let mut tls = rustls::ClientConfig::builder_with_provider(larkwire::tls::provider())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        tls.alpn_protocols = vec![b"h3".to_vec()];
        tls.enable_early_data = true;
        let transport = transport(tuning)?;
        Ok(Self {
            args: args.clone(),
            tls,
            transport,
            phones: Mutex::default(),
            early_connections: Arc::default(),
            adapt,
        })
    }

    fn config(&self, phone: u32) -> anyhow::Result<quinn::ClientConfig> {
        if let Some(known) = self.phones.lock().get(&phone) {
            return Ok(known.clone());
        }
        let mut tls = self.tls.clone();
        tls.resumption = rustls::client::Resumption::in_memory_sessions(32);
        let mut config = quinn::ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls)?));
        config.transport_config(self.transport.clone());
        self.phones.lock().insert(phone, config.clone());
        Ok(config)
    }
}

/// A QUIC connection that `h3` can use from any task.
trait Transport:
    h3::quic::Connection<
        Bytes,
        OpenStreams: Clone + Send + Sync,
        SendStream: Send,
        RecvStream: Send,
        BidiStream: Send,
    > + Send
    + 'static
{
}

impl Transport for h3_quinn::Connection {}
impl Transport for prioritized::Connection {}

impl<C: Transport> Client<C> {
    async fn start_http3(
        &self,
        quic: &quinn::Connection,
    ) -> anyhow::Result<SendRequest<C::OpenStreams, Bytes>> {
        let (mut driver, sender) = h3::client::new((self.adapt)(quic.clone())).await?;
        tokio::spawn(async move { driver.wait_idle().await });
        Ok(sender)
    }
}

impl<C: Transport> replay::Client for Client<C> {
    type Connection = Connection<SendRequest<C::OpenStreams, Bytes>>;

    async fn connect(&self, phone: u32) -> anyhow::Result<Self::Connection> {
        let any = if self.args.edge.is_ipv4() {
            Ipv4Addr::UNSPECIFIED.into()
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        };
        let mut config = quinn::EndpointConfig::default();
        config.cid_generator(move || Box::new(Numbered(phone)));
        let socket = UdpSocket::bind(SocketAddr::new(any, 0))?;
        let endpoint = quinn::Endpoint::new(config, None, socket, Arc::new(quinn::TokioRuntime))?;
        let connecting =
            endpoint.connect_with(self.config(phone)?, self.args.edge, &self.args.server_name)?;
        let (quic, handshake) = match connecting.into_0rtt() {
            Ok((quic, accepted)) => {
                let count = self.early_connections.clone();
                (
                    quic,
                    accepted.inspect(move |&accepted| _ = count.fetch_add(accepted.into(), Relaxed)).boxed(),
                )
            }
            Err(connecting) => (connecting.await?, std::future::ready(true).boxed()),
        };
        let handshake = handshake.shared();
        tokio::spawn(handshake.clone());
        Ok(Connection { first: self.start_http3(&quic).await?, quic, handshake, second: OnceCell::new() })
    }

    fn close(&self, connection: &Self::Connection) {
        connection.quic.close(H3_NO_ERROR.into(), b"");
    }

    fn forget(&self, phone: u32) {
        self.phones.lock().remove(&phone);
    }

    fn early_connections(&self) -> u64 {
        self.early_connections.load(Relaxed)
    }

    async fn send(
        &self,
        connection: &Self::Connection,
        request: Request<Bytes>,
    ) -> anyhow::Result<Response<Vec<u8>>> {
        let Connection { quic, first, handshake, second } = connection;
        // Early data can be replayed, so only a read goes in it.
        if request.method().is_safe() || handshake.clone().await {
            let response = exchange::<C>(first, request.clone()).await;
            if response.is_ok() || handshake.clone().await {
                return response;
            }
        }
        exchange::<C>(second.get_or_try_init(|| self.start_http3(quic)).await?, request).await
    }
}

async fn exchange<C: Transport>(
    sender: &SendRequest<C::OpenStreams, Bytes>,
    request: Request<Bytes>,
) -> anyhow::Result<Response<Vec<u8>>> {
    let urgency = urgency(request.headers());
    let (head, body) = request.into_parts();
    let sending = async {
        let mut stream = sender.clone().send_request(Request::from_parts(head, ())).await?;
        if !body.is_empty() {
            stream.send_data(body).await?;
        }
        stream.finish().await?;
        anyhow::Ok(stream)
    };
    let mut stream = URGENCY.scope(urgency, sending).await?;
    let mut response = stream.recv_response().await?.map(|()| Vec::new());
    while let Some(chunk) = stream.recv_data().await? {
        response.body_mut().put(chunk);
    }
    Ok(response)
}
