//! The stock client, and the tuned one.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::{BufMut, Bytes};
use compare::{connection_id, replay, urgency};
use h3::client::SendRequest;
use http::{Request, Response};
use quinn::crypto::rustls::QuicClientConfig;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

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
    config: quinn::ClientConfig,
    adapt: fn(quinn::Connection) -> C,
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
        // Phones do not share session tickets.
        tls.resumption = rustls::client::Resumption::disabled();
        let mut config = quinn::ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls)?));
        config.transport_config(transport(tuning)?);
        Ok(Self { args: args.clone(), config, adapt })
    }
}

impl<C> replay::Client for Client<C>
where
    C: h3::quic::Connection<
            Bytes,
            OpenStreams: Clone + Send + Sync,
            SendStream: Send,
            RecvStream: Send,
            BidiStream: Send,
        > + Send
        + 'static,
{
    type Connection = SendRequest<C::OpenStreams, Bytes>;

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
        let quic =
            endpoint.connect_with(self.config.clone(), self.args.edge, &self.args.server_name)?.await?;
        let (mut driver, sender) = h3::client::new((self.adapt)(quic)).await?;
        tokio::spawn(async move { driver.wait_idle().await });
        Ok(sender)
    }

    async fn send(
        &self,
        sender: &Self::Connection,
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
}
