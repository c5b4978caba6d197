//! One HTTP/1.1 connection, which hyper speaks, and the tunnel that it may become.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::stream;
use http::header::{CONNECTION, CONTENT_LENGTH, HeaderValue, UPGRADE};
use http::{Method, Request, Response, StatusCode};
use http_body::{Body as _, Frame, SizeHint};
use http_body_util::{BodyExt, Either, Empty, StreamBody};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use larkwire_runtime::rewritten::Rewritten;
use larkwire_runtime::{Body, BoxError, semantics};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tower_service::Service;

use super::connection::{ResponseBody, TcpConnection};
use super::flushed::Flushed;
use super::rewrite::{self, Answering, MAX_FIELDS, Position};
use super::trailers::{self, Trailed};
use super::{BUFFER_BYTES, Stream};
use crate::Upgrade;
use crate::handover::tenure::Retirement;
use crate::seldom::seldom;

/// Only a response can tell a client of a drain. So one that is sending a request after another has time for the next.
const NEXT_REQUEST: Duration = Duration::from_secs(1);

/// A TLS record with the alert `internal_error`, which ends a broken response that has neither a length nor chunks. nginx
/// takes even a reset for the end of such a response. rustls cannot send a chosen alert, so this one is not encrypted, and
/// a client's TLS fails on it for either reason.
const FATAL_ALERT: [u8; 7] = [21, 3, 3, 0, 2, 2, 80];

/// The two directions of a connection that has switched protocols.
type Tunnel<B> = (ResponseBody<B>, mpsc::Sender<Bytes>);

/// How long a client's direction of a tunnel may stall, once the service's has ended.
struct Patience {
    /// While the service still takes what comes.
    while_wanted: Duration,
    /// After that, so that the close is no reset.
    linger: Duration,
}

/// A request's body, which tells when all of it has been read.
struct Upload {
    body: Incoming,
    has_ended: Arc<AtomicBool>,
}

pub(super) async fn serve<S, B>(client: Rc<TcpConnection<S>>, stream: Stream) -> Result<(), BoxError>
where
    S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>> + Clone + 'static,
    B: http_body::Body<Data = Bytes, Error: Into<BoxError>> + 'static,
{
    let (position, requests, tunnel) = (Rc::<Position>::default(), Cell::new(0), RefCell::new(None));
    let service = hyper::service::service_fn(|request| {
        requests.update(|requests| requests + 1);
        Box::pin(answer(&client, request, requests.get(), Answering::begin(position.clone()), &tunnel))
    });
    let (linger, head_limit) = (&client.limits.linger, client.config.headers.section_bytes);
    let stream = TokioIo::new(Rewritten::new(stream, rewrite::Http1::new(head_limit, position.clone())));
    let mut builder = http1::Builder::new();
    builder.header_read_timeout(None).max_headers(MAX_FIELDS).max_buf_size(BUFFER_BYTES.max(head_limit));
    let mut connection = builder.serve_connection(stream, service);
    let drained = async {
        client.dismissed_at(Retirement::last_call).await;
        if position.heads.get() == 0 {
            // A client connects in order to send a request.
            _ = timeout(client.config.handshake_limit, client.member.first_request.notified()).await;
        }
        client.idle_for(NEXT_REQUEST).await;
        while position.is_in_head.get() {
            client.idle_for(NEXT_REQUEST).await;
        }
    };
    let is_idle = tokio::select! {
        biased;
        result = &mut connection => result.map(|()| false),
        () = client.idle_for(client.config.quic.idle_timeout) => Ok(true),
        () = seldom(drained) => Ok(true),
    };
    if let Some(status) = position.own_answer.get() {
        client.count_unreadable(status);
    }
    let is_idle = match is_idle {
        Err(error) if error.is_user() => {
            // A response has broken. With an upload unread, a close at once would be a reset, and lose its start.
            let mut stream = connection.into_parts().io.into_inner().into_inner();
            if client.limits.resets.get() {
                stream.flush().await?;
                stream.get_mut().0.write_all(&FATAL_ALERT).await?;
            }
            stream.into_inner().0.shutdown().await?;
            return Err(error.into());
        }
        is_idle => is_idle?,
    };
    if is_idle {
        // An idle client is sending nothing, and would hold up a drain by not noticing the close.
        linger.set(None);
        Pin::new(&mut connection).graceful_shutdown();
        tokio::select! {
            result = &mut connection => result?,
            () = client.idle_for(client.config.handshake_limit) => return Ok(()),
        }
    }
    let Some(tunnel) = tunnel.take() else { return Ok(()) };
    let parts = connection.into_parts();
    // The tunnel reads on by itself, where lingering would take its bytes.
    linger.set(None);
    let patience =
        Patience { while_wanted: client.limits.stall.get(), linger: client.config.handshake_limit };
    carry(tunnel, parts.read_buf, parts.io.into_inner(), patience, seldom(client.dismissed())).await
}

/// Answers the connection's request of this `number`, counted from 1.
async fn answer<S, B>(
    client: &TcpConnection<S>,
    request: Request<Incoming>,
    number: u64,
    answering: Answering,
    tunnel: &RefCell<Option<Tunnel<B>>>,
) -> Result<Response<Either<Flushed<Trailed<ResponseBody<B>>>, Empty<Bytes>>>, BoxError>
where
    S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>> + Clone,
    B: http_body::Body<Data = Bytes, Error: Into<BoxError>>,
{
    let position = answering.0.clone();
    let has_ended = Arc::new(AtomicBool::new(request.body().is_end_stream()));
    let mut request = request.map(|body| Body::new(Upload { body, has_ended: has_ended.clone() }));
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
    let (takes_trailers, is_head) = (trailers::are_asked_for(&request), request.method() == Method::HEAD);
    let has_chunks = request.version() == http::Version::HTTP_11;
    let admission = client.admit(&request, 0);
    position.unflushed.borrow_mut().extend(admission.clone().map(|admission| admission as _));
    let mut response = client.answer(request, admission).await?;
    client.limits.stall.set(client.stall_limit(&response));
    let has_length =
        response.headers().contains_key(CONTENT_LENGTH) || response.body().size_hint().exact().is_some();
    client.limits.resets.set(!has_chunks && !has_length);
    // hyper closes the connection if the rest of a body is not read, whatever the response has said. It takes time
    // that is quadratic in the length of a head that does not come whole.
    let is_lost = position.is_lost.get() && number >= position.heads.get();
    let is_last =
        client.is_draining() || client.member.closing.is_cancelled() || !has_ended.load(Relaxed) || is_lost;
    let switches = response.status() == StatusCode::SWITCHING_PROTOCOLS;
    position.on_answer(number, switches);
    if is_last && !switches {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    Ok(match incoming.filter(|_| switches) {
        Some(incoming) => response.map(|body| {
            tunnel.replace(Some((body, incoming)));
            Either::Right(Empty::new())
        }),
        None => {
            let may_trail = takes_trailers && !semantics::is_bodiless(is_head, response.status());
            trailers::allow(response, may_trail.then(|| position.clone()))
                .map(|body| Either::Left(Flushed::new(body, answering)))
        }
    })
}

impl http_body::Body for Upload {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(cx)).transpose()?;
        if frame.as_ref().is_none_or(Frame::is_trailers) || self.body.is_end_stream() {
            self.has_ended.store(true, Relaxed);
        }
        Poll::Ready(frame.map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

fn names_upgrade(connection: &HeaderValue) -> bool {
    connection
        .as_bytes()
        .split(|&byte| byte == b',')
        .any(|option| option.trim_ascii().eq_ignore_ascii_case(b"upgrade"))
}

/// Carries bytes both ways. `early` came with the request. Once `dismissed`, a half-closed tunnel only lingers.
async fn carry<B>(
    (outgoing, incoming): Tunnel<B>,
    early: Bytes,
    stream: impl AsyncRead + AsyncWrite,
    patience: Patience,
    dismissed: impl Future<Output = ()>,
) -> Result<(), BoxError>
where
    B: http_body::Body<Data = Bytes, Error: Into<BoxError>>,
{
    let (mut reader, mut writer) = tokio::io::split(stream);
    let moved = &Cell::new(false);
    // It must not keep the service from seeing the end.
    let wanted = incoming.downgrade();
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
    let while_wanted = async {
        let Some(incoming) = wanted.upgrade().filter(|_| written.is_ok()) else { return false };
        let mut dismissed = pin!(dismissed);
        loop {
            tokio::select! {
                () = &mut read => return true,
                () = &mut dismissed => return false,
                () = incoming.closed() => return false,
                () = sleep(patience.while_wanted) => if !moved.take() { return false },
            }
        }
    };
    let has_ended = while_wanted.await;
    while !has_ended && timeout(patience.linger, &mut read).await.is_err() && moved.take() {}
    written
}

#[cfg(test)]
mod tests {
    use http_body_util::Full;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_half_closed_tunnel_stays_while_its_service_wants_what_the_client_sends() {
        let (mut client, stream) = tokio::io::duplex(100);
        let (incoming, mut service) = mpsc::channel(1);
        let patience = Patience { while_wanted: Duration::from_secs(300), linger: Duration::from_secs(10) };
        let began = tokio::time::Instant::now();
        let tunnel: Tunnel<Body> = (Either::Right(Full::from("last")), incoming);
        let ends = async {
            sleep(Duration::from_secs(50)).await;
            client.write_all(b"bye").await.unwrap();
            assert_eq!(service.recv().await.unwrap(), "bye");
            service.close();
        };
        tokio::join!(carry(tunnel, Bytes::new(), stream, patience, std::future::pending()), ends).0.unwrap();
        assert!(began.elapsed() < Duration::from_secs(100), "it outlived its service");
    }

    #[tokio::test(start_paused = true)]
    async fn a_half_closed_tunnel_with_a_silent_client_holds_up_no_drain() {
        let (_client, stream) = tokio::io::duplex(100);
        let (incoming, _service) = mpsc::channel(1);
        let patience = Patience { while_wanted: Duration::from_secs(300), linger: Duration::from_secs(10) };
        let began = tokio::time::Instant::now();
        let tunnel: Tunnel<Body> = (Either::Right(Full::from("last")), incoming);
        carry(tunnel, Bytes::new(), stream, patience, sleep(Duration::from_secs(5))).await.unwrap();
        assert_eq!(began.elapsed(), Duration::from_secs(15));
    }
}
