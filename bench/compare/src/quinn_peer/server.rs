//! A reverse proxy that sends urgent responses first.

use std::sync::Arc;

use bytes::{BufMut, Bytes};
use compare::serve::{self, Backend};
use compare::urgency;
use h3::server::RequestResolver;
use quinn::crypto::rustls::QuicServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use super::prioritized::{Connection, URGENCY};
use super::{Tuning, transport};

pub(crate) async fn run(args: serve::Args, tuning: Tuning) -> anyhow::Result<()> {
    let chain = CertificateDer::pem_file_iter(&args.cert)?.collect::<Result<_, _>>()?;
    let key = PrivateKeyDer::from_pem_file(&args.key)?;
    let mut tls = rustls::ServerConfig::builder_with_provider(larkwire::tls::provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)?;
    tls.alpn_protocols = vec![b"h3".to_vec()];
    // rustls takes early data only with tickets that it keeps itself.
    tls.session_storage = rustls::server::ServerSessionMemoryCache::new(1 << 16);
    tls.max_early_data_size = u32::MAX;
    let mut config = quinn::ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls)?));
    config.transport_config(transport(Some(tuning))?);
    let socket = serve::bind(args.listen)?;
    let endpoint =
        quinn::Endpoint::new(Default::default(), Some(config), socket, Arc::new(quinn::TokioRuntime))?;

    serve::announce(endpoint.local_addr()?);
    let backend = Backend::new(args.backend);
    // A connection or request that fails is counted by the client, so its task's result is not needed here.
    while let Some(incoming) = endpoint.accept().await {
        tokio::spawn(connection(incoming, backend.clone()));
    }
    Ok(())
}

async fn connection(incoming: quinn::Incoming, backend: Backend) -> anyhow::Result<()> {
    let quic = match incoming.accept()?.into_0rtt() {
        Ok((early, _)) => early,
        Err(connecting) => connecting.await?,
    };
    let mut connection = h3::server::Connection::new(Connection::new(quic)).await?;
    while let Some(resolver) = connection.accept().await? {
        tokio::spawn(request(resolver, backend.clone()));
    }
    Ok(())
}

async fn request(resolver: RequestResolver<Connection, Bytes>, backend: Backend) -> anyhow::Result<()> {
    let (request, mut stream) = URGENCY.scope(0, resolver.resolve_request()).await?;
    let urgency = urgency(request.headers());
    let mut body = Vec::new();
    while let Some(chunk) = stream.recv_data().await? {
        body.put(chunk);
    }
    let (head, body) = backend.forward(request.map(|()| body.into())).await.into_parts();
    let responding = async {
        stream.send_response(http::Response::from_parts(head, ())).await?;
        stream.send_data(body).await?;
        stream.finish().await
    };
    Ok(URGENCY.scope(urgency, responding).await?)
}
