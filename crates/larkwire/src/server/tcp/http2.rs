//! One HTTP/2 connection, which h2 speaks. Each stream is a task, and can end without the others.

use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::time::SystemTime;

use bytes::Bytes;
use h2::server::SendResponse;
use h2::{Reason, RecvStream};
use http::header::{CONTENT_LENGTH, DATE};
use http::{HeaderValue, Method, Request, Response};
use http_body::Body as _;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tower_service::Service;

use super::connection::{Admission, TcpConnection};
use super::rewrite::{self, Rewritten, STEPS_PER_TURN};
use super::{BUFFER_BYTES, Stream};
use crate::http2::receive;
use crate::semantics;
use crate::server::{Interim, send_http2_body};
use crate::{Body, BoxError, message};

const STREAMS: u32 = 256;
/// It is charged when a request with a body is admitted. The connection's window has room for all of them, so an
/// upload that is left unread holds up no other.
const STREAM_WINDOW_BYTES: u32 = 96 * 1024;
/// h2 charges up to 256 bytes for each short frame, until its stream gathers it within a few turns.
const SHORT_FRAME_BYTES: usize = 32 * STEPS_PER_TURN * 256;
/// Further 1xx responses to one request are left out, since flow control does not hold them back.
const MAX_INTERIM: usize = 8;

pub(super) async fn serve<S, B>(client: Rc<TcpConnection<S>>, stream: Stream) -> Result<(), BoxError>
where
    S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>> + Clone + 'static,
    B: http_body::Body<Data = Bytes, Error: Into<BoxError>> + 'static,
{
    let section_limit = client.config.headers.section_bytes;
    let handshake = h2::server::Builder::new()
        .max_concurrent_streams(STREAMS)
        // Behind a lost segment, a burst of requests can arrive together with its cancellations, and h2 would end
        // the connection at 20. `Quota` is what limits a client that only cancels.
        .max_pending_accept_reset_streams(STREAMS as usize)
        .max_header_list_size(section_limit.try_into()?)
        .initial_connection_window_size(2 * STREAMS * STREAM_WINDOW_BYTES)
        .initial_window_size(STREAM_WINDOW_BYTES)
        .data_frame_budget(SHORT_FRAME_BYTES)
        .max_send_buffer_size(BUFFER_BYTES)
        .handshake(Rewritten::new(stream, rewrite::Http2::new(section_limit)));
    let mut should_close = pin!(client.should_close());
    let mut connection = tokio::select! {
        connection = handshake => connection?,
        () = &mut should_close => return Ok(()),
    };
    let (mut must_close, mut is_closing, mut streams) = (pin!(client.must_close()), false, JoinSet::new());
    loop {
        tokio::select! {
            accepted = connection.accept() => {
                let Some((request, respond)) = accepted.transpose()? else { return Ok(()) };
                streams.spawn_local(exchange(client.clone(), request, respond));
            }
            Some(_) = streams.join_next() => {}
            () = &mut should_close, if !is_closing => {
                is_closing = true;
                connection.graceful_shutdown();
            }
            () = &mut must_close, if is_closing => return Ok(()),
        }
    }
}

async fn exchange<S, B>(
    client: Rc<TcpConnection<S>>,
    request: Request<RecvStream>,
    mut respond: SendResponse<Bytes>,
) where
    S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>> + Clone,
    B: http_body::Body<Data = Bytes, Error: Into<BoxError>>,
{
    let (head, stream) = request.into_parts();
    let length = head.headers.get(CONTENT_LENGTH).and_then(semantics::number);
    let (body, receive) = receive::start(stream, length);
    let body = Body::new(body);
    let window = body.size_hint().upper().unwrap_or(u64::MAX).min(STREAM_WINDOW_BYTES.into());
    let request = Request::from_parts(head, body);
    let admission = client.admit(&request, window as usize);
    // An upload may outlast its response.
    let _admission = admission.clone();
    let answer = async move {
        if let Err(error) = answer(&client, request, admission, &mut respond).await {
            tracing::debug!(%error, "an HTTP/2 request failed");
            respond.send_reset(Reason::INTERNAL_ERROR);
        }
    };
    tokio::join!(biased; receive, answer);
}

async fn answer<S, B>(
    client: &TcpConnection<S>,
    mut request: Request<Body>,
    admission: Option<Rc<Admission>>,
    respond: &mut SendResponse<Bytes>,
) -> Result<(), BoxError>
where
    S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>> + Clone,
    B: http_body::Body<Data = Bytes, Error: Into<BoxError>>,
{
    let (queue, mut interim) = mpsc::channel(MAX_INTERIM);
    request.extensions_mut().insert(Interim::http2(queue));
    let is_head = request.method() == Method::HEAD;
    let (mut answer, mut interim_sent) = (pin!(client.answer(request, admission)), 0);
    let mut response = None;
    while response.is_none() || !interim.is_empty() && interim_sent < MAX_INTERIM {
        // Cancellation is checked first, so a request that was reset on arrival never reaches the service.
        tokio::select! {
            biased;
            _ = poll_fn(|cx| respond.poll_reset(cx)) => {
                client.on_cancel();
                return Ok(());
            }
            Some(head) = interim.recv(), if interim_sent < MAX_INTERIM => {
                interim_sent += 1;
                respond.send_informational(head)?;
            }
            answered = &mut answer, if response.is_none() => response = Some(answered?),
        }
    }
    let response = response.expect("the loop ends only with one");
    let stall_limit = client.stall_limit(&response);
    let (mut head, body) = response.into_parts();
    if head.status.is_informational() {
        return Err("a service's final response cannot be a 1xx".into());
    }
    let bodiless = semantics::is_bodiless(is_head, head.status);
    message::remove_hop_by_hop(&mut head.headers, false);
    if let Some(length) = body.size_hint().exact().filter(|_| !bodiless) {
        head.headers.entry(CONTENT_LENGTH).or_insert(length.into());
    }
    if !head.headers.contains_key(DATE) {
        head.headers.insert(DATE, HeaderValue::try_from(httpdate::fmt_http_date(SystemTime::now()))?);
    }
    let end = bodiless || body.is_end_stream();
    let mut stream = respond.send_response(Response::from_parts(head, ()), end)?;
    if end { Ok(()) } else { send_http2_body(&mut stream, body, Some(stall_limit)).await }
}
