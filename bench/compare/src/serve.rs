//! What the peers' servers have in common: their flags, their lifetime and the way to the backend.

use std::net::SocketAddr;
use std::path::PathBuf;

use bytes::Bytes;
use http::{Request, Response, StatusCode, Version};
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;

/// Where a server listens and what it stands in front of.
#[derive(Clone, clap::Args)]
pub struct Args {
    /// The UDP address to serve HTTP/3 on
    #[arg(long, default_value = "127.0.0.1:0")]
    pub listen: SocketAddr,
    /// The address of an HTTP/1.1 backend
    #[arg(long)]
    pub backend: SocketAddr,
    /// The certificate chain, as PEM
    #[arg(long)]
    pub cert: PathBuf,
    /// The private key, as PEM
    #[arg(long)]
    pub key: PathBuf,
}

/// Pooled connections to the backend.
#[derive(Clone)]
pub struct Backend {
    address: SocketAddr,
    client: Client<HttpConnector, Full<Bytes>>,
}

impl Backend {
    /// Connects when it is first used.
    pub fn new(address: SocketAddr) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        Self { address, client: Client::builder(TokioExecutor::new()).build(connector) }
    }

    /// The backend's whole answer, or a 502.
    pub async fn forward(&self, request: Request<Bytes>) -> Response<Bytes> {
        self.try_forward(request).await.unwrap_or_else(|error| {
            let mut response = Response::new(format!("{error:#}").into());
            *response.status_mut() = StatusCode::BAD_GATEWAY;
            response
        })
    }

    async fn try_forward(&self, mut request: Request<Bytes>) -> anyhow::Result<Response<Bytes>> {
        let path = request.uri().path_and_query().map_or("/", |path| path.as_str());
        *request.uri_mut() = format!("http://{}{path}", self.address).parse()?;
        *request.version_mut() = Version::HTTP_11;
        let (mut head, body) = self.client.request(request.map(Full::new)).await?.into_parts();
        head.headers.remove(http::header::TRANSFER_ENCODING);
        Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
    }
}

/// Prints the line that says a server is ready.
pub fn announce(address: SocketAddr) {
    println!("listening on {address}");
}

/// Gives a server a receive buffer that a burst from every phone fits in.
pub fn bind(address: SocketAddr) -> std::io::Result<std::net::UdpSocket> {
    let socket = std::net::UdpSocket::bind(address)?;
    socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20)?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}
