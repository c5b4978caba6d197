//! An HTTP/3 client and reverse proxy on s2n-quic, with its default settings.

mod http3;

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::process::ExitCode;

use anyhow::Context;
use bytes::Bytes;
use clap::Parser;
use compare::serve::Backend;
use compare::{IDLE_TIMEOUT, replay, serve};
use http::{Request, Response};
use larkwire_qpack::Field;
use s2n_quic::client::Connect;
use s2n_quic::connection::Handle;
use s2n_quic::provider::endpoint_limits;
use s2n_quic::provider::limits::Limits;
use s2n_quic::stream::BidirectionalStream;

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Replays a workload
    Replay(replay::Args),
    /// Runs a reverse proxy
    Serve {
        #[command(flatten)]
        args: serve::Args,
        /// Answer every new connection with a Retry
        #[arg(long)]
        retry: bool,
    },
}

#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<ExitCode> {
    larkwire_lab::stage::exit_with_parent();
    match Command::parse() {
        Command::Replay(args) => replay::run(&args, Client(args.clone())).await,
        Command::Serve { args, retry } => proxy(args, retry).await.map(|()| ExitCode::SUCCESS),
    }
}

fn limits() -> anyhow::Result<Limits> {
    Ok(Limits::new().with_max_idle_timeout(IDLE_TIMEOUT)?.with_max_handshake_duration(IDLE_TIMEOUT)?)
}

struct Client(replay::Args);

impl replay::Client for Client {
    type Connection = Handle;

    async fn connect(&self, _phone: u32) -> anyhow::Result<Handle> {
        let Self(args) = self;
        let any =
            if args.edge.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let client = s2n_quic::Client::builder()
            .with_tls(args.ca.as_path())?
            .with_io(SocketAddr::new(any, 0))?
            .with_limits(limits()?)?
            .start()?;
        let connection = client.connect(Connect::new(args.edge).with_server_name(&*args.server_name)).await?;
        Ok(http3::start(connection).await?.0)
    }

    async fn send(&self, connection: &Handle, request: Request<Bytes>) -> anyhow::Result<Response<Vec<u8>>> {
        let (request, body) = request.into_parts();
        let pseudo = [
            (":method", request.method.as_str()),
            (":scheme", "https"),
            (":authority", &self.0.server_name),
            (":path", request.uri.path_and_query().context("no path")?.as_str()),
        ];
        let mut stream = connection.clone().open_bidirectional_stream().await?;
        http3::write(&mut stream, &pseudo, &request.headers, body).await?;
        let (fields, body) = http3::read(&mut stream).await?;
        let head =
            fields.iter().fold(Response::builder(), |head, Field { name, value, .. }| match &name[..] {
                b":status" => head.status(&value[..]),
                name => head.header(name, &value[..]),
            });
        Ok(head.body(body)?)
    }
}

async fn proxy(args: serve::Args, retry: bool) -> anyhow::Result<()> {
    let handshakes = if retry { 0 } else { usize::MAX };
    let mut server = s2n_quic::Server::builder()
        .with_tls((args.cert.as_path(), args.key.as_path()))?
        .with_io(args.listen)?
        .with_limits(limits()?)?
        .with_endpoint_limits(
            endpoint_limits::Default::builder().with_inflight_handshake_limit(handshakes)?.build()?,
        )?
        .start()?;
    serve::announce(server.local_addr()?);
    let backend = Backend::new(args.backend);
    // A connection or request that fails is counted by the client, so its task's result is not needed here.
    while let Some(connection) = server.accept().await {
        let backend = backend.clone();
        tokio::spawn(async move {
            let (_, mut requests) = http3::start(connection).await?;
            while let Some(stream) = requests.accept_bidirectional_stream().await? {
                tokio::spawn(respond(backend.clone(), stream));
            }
            anyhow::Ok(())
        });
    }
    Ok(())
}

async fn respond(backend: Backend, mut stream: BidirectionalStream) -> anyhow::Result<()> {
    let (fields, body) = http3::read(&mut stream).await?;
    let head = fields.iter().fold(Request::builder(), |head, Field { name, value, .. }| match &name[..] {
        b":method" => head.method(&value[..]),
        b":path" => head.uri(&value[..]),
        [b':', ..] => head,
        name => head.header(name, &value[..]),
    });
    let (response, body) = backend.forward(head.body(body.into())?).await.into_parts();
    http3::write(&mut stream, &[(":status", response.status.as_str())], &response.headers, body).await
}
