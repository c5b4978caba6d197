//! One HTTP/1.1 connection, which hyper speaks, and the tunnel that it may become.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::stream;
use http::header::{CONNECTION, HeaderValue, UPGRADE};
use http::{Request, Response, StatusCode};
use http_body::Frame;
use http_body_util::{BodyExt, Either, Empty, StreamBody};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tower_service::Service;

use super::connection::{ResponseBody, TcpConnection};
use super::rewrite::{self, MAX_FIELDS, Rewritten};
use super::watchdog::Watchdog;
use super::{BUFFER_BYTES, Stream};
use crate::server::Upgrade;
use crate::{Body, BoxError};

const STALLED: &str = "the client stopped reading a response";

/// The two directions of a connection that has switched protocols.
type Tunnel<B> = (Watchdog<ResponseBody<B>>, mpsc::Sender<Bytes>);

pub(super) async fn serve<S, B>(client: Rc<TcpConnection<S>>, stream: Stream) -> Result<(), BoxError>
where
    S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>> + Clone + 'static,
    B: http_body::Body<Data = Bytes, Error: Into<BoxError>> + 'static,
{
    let (stalled, tunnel) = (CancellationToken::new(), RefCell::new(None));
    let service = hyper::service::service_fn(|request| Box::pin(answer(&client, request, &stalled, &tunnel)));
    let (linger, head_limit) = (stream.get_ref().0.limit(), client.config.headers.section_bytes);
    let stream = TokioIo::new(Rewritten::new(stream, rewrite::Http1::new(head_limit)));
    let mut builder = http1::Builder::new();
    builder.header_read_timeout(None).max_headers(MAX_FIELDS).max_buf_size(BUFFER_BYTES.max(head_limit));
    let mut connection = builder.serve_connection(stream, service);
    let run = async {
        tokio::select! {
            result = &mut connection => result?,
            () = client.should_close() => {
                // An idle client is sending nothing, and would hold up a drain by not noticing the close.
                if client.is_idle() {
                    linger.set(None);
                }
                std::pin::Pin::new(&mut connection).graceful_shutdown();
                tokio::select! {
                    result = &mut connection => result?,
                    () = client.must_close() => return Ok(()),
                }
            }
        }
        let Some(tunnel) = tunnel.take() else { return Ok(()) };
        let parts = connection.into_parts();
        // The tunnel reads on by itself, where lingering would take its bytes.
        linger.set(None);
        carry(tunnel, parts.read_buf, parts.io.into_inner(), client.config.handshake_limit).await
    };
    stalled.run_until_cancelled(run).await.ok_or(STALLED)?
}

async fn answer<S, B>(
    client: &TcpConnection<S>,
    request: Request<Incoming>,
    stalled: &CancellationToken,
    tunnel: &RefCell<Option<Tunnel<B>>>,
) -> Result<Response<Either<Watchdog<ResponseBody<B>>, Empty<Bytes>>>, BoxError>
where
    S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>> + Clone,
    B: http_body::Body<Data = Bytes, Error: Into<BoxError>>,
{
    let mut request = request.map(Body::new);
    let asks_upgrade = request.headers().contains_key(UPGRADE)
        && request.headers().get_all(CONNECTION).iter().any(names_upgrade)
        && request.version() == http::Version::HTTP_11
        && request.body().as_bytes().is_some();
    let incoming = asks_upgrade.then(|| {
        let (sender, mut receiver) = mpsc::channel(1);
        let frames = stream::poll_fn(move |cx| {
            receiver.poll_recv(cx).map(|data| data.map(Frame::data).map(Ok::<_, Infallible>))
        });
        request.extensions_mut().insert(Upgrade::new(Body::new(StreamBody::new(frames))));
        sender
    });
    let admission = client.admit(&request, 0);
    let response = client.answer(request, admission).await?;
    let limit = client.stall_limit(&response);
    let response = response.map(|body| Watchdog::new(body, limit, stalled.clone()));
    Ok(match incoming.filter(|_| response.status() == StatusCode::SWITCHING_PROTOCOLS) {
        Some(incoming) => response.map(|body| {
            tunnel.replace(Some((body, incoming)));
            Either::Right(Empty::new())
        }),
        None => response.map(Either::Left),
    })
}

fn names_upgrade(connection: &HeaderValue) -> bool {
    connection
        .as_bytes()
        .split(|&byte| byte == b',')
        .any(|option| option.trim_ascii().eq_ignore_ascii_case(b"upgrade"))
}

/// Carries bytes both ways. `early` came with the request.
///
/// Once the service's side has ended, the client's may go on until the service has taken nothing for `linger`.
async fn carry<B>(
    (outgoing, incoming): Tunnel<B>,
    early: Bytes,
    stream: impl AsyncRead + AsyncWrite,
    linger: Duration,
) -> Result<(), BoxError>
where
    B: http_body::Body<Data = Bytes, Error: Into<BoxError>>,
{
    let (mut reader, mut writer) = tokio::io::split(stream);
    let moved = &Cell::new(false);
    let mut read = pin!(async move {
        let mut data = BytesMut::from(early);
        loop {
            // What the service no longer wants is still read. Left unread, it would make the close a reset.
            if !data.is_empty() && incoming.send(data.split().freeze()).await.is_ok() {
                moved.set(true);
            }
            data.reserve(4096);
            if !matches!(reader.read_buf(&mut data).await, Ok(1..)) {
                break;
            }
        }
    });
    let mut write = pin!(async move {
        let mut outgoing = pin!(outgoing);
        while let Some(frame) = outgoing.frame().await {
            writer.write_all(&frame?.into_data().unwrap_or_default()).await?;
            writer.flush().await?;
        }
        Ok(writer.shutdown().await?)
    });
    let written = tokio::select! {
        written = &mut write => written,
        () = &mut read => return write.await,
    };
    while timeout(linger, &mut read).await.is_err() && moved.take() {}
    written
}
