//! One HTTP/2 connection, which h2 speaks. Each stream is a task, and can end without the others.

use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use h2::server::SendResponse;
use h2::{Reason, RecvStream};
use http::header::{CONTENT_LENGTH, DATE};
use http::{HeaderValue, Method, Request, Response, StatusCode};
use http_body::Body as _;
use larkwire_runtime::http2::credit::{CONNECTION_WINDOW, Credit, LARGEST_WINDOW};
use larkwire_runtime::http2::sections::{Observer, TOO_LARGE};
use larkwire_runtime::http2::send::{STALLED, send_in_turn, unless_stalled};
use larkwire_runtime::http2::{keep_out_of_table, mark_never_indexed, receive};
use larkwire_runtime::rewritten::{Rewritten, STEPS_PER_TURN};
use larkwire_runtime::semantics;
use larkwire_runtime::{Body, BoxError, message, own_answers};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tower_service::Service;

use super::connection::{Admission, TcpConnection};
use super::rewrite;
use super::streams::Streams;
use super::{BUFFER_BYTES, Stream};
use crate::Interim;
use crate::interim::Queue;
use crate::seldom::seldom;

const STREAMS: u32 = 256;
/// A stream's first window. It is charged when a request with a body is admitted.
const STREAM_WINDOW_BYTES: u32 = 96 * 1024;
/// h2 charges up to 256 bytes for each short frame, until its stream gathers it within a few turns.
const SHORT_FRAME_BYTES: usize = 32 * STEPS_PER_TURN * 256;
/// Only the connection's end is sure to free [abandoned](Streams::abandoned) streams. After so many the client is asked
/// to use a new one...
const ABANDONED_TO_RENEW: usize = 1024;
/// ...and after so many it has not listened.
const ABANDONED_TO_CLOSE: usize = 4096;
/// h2 ends a connection, with all that is open on it, after so many [errors](Streams::errors) in its life. So at half
/// of them the client is asked to use a new one.
const ERRORS_TO_CLOSE: usize = 1024;
/// What the task that throws a refused request's body away takes.
const DISCARD_BYTES: usize = 2048;

pub(super) async fn serve<S, B>(client: Rc<TcpConnection<S>>, stream: Stream) -> Result<(), BoxError>
where
    S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>> + Clone + 'static,
    B: http_body::Body<Data = Bytes, Error: Into<BoxError>> + 'static,
{
    let section_limit = client.config.headers.section_bytes;
    let streams = Rc::new(Streams::new(client.member.account.clone()));
    let credit = Credit::new(STREAM_WINDOW_BYTES);
    let handshake = h2::server::Builder::new()
        .max_concurrent_streams(STREAMS)
        // Behind a lost segment, a burst of requests can arrive together with its cancellations, and h2 would end
        // the connection at 20. `Quota` is what limits a client that only cancels.
        .max_pending_accept_reset_streams(STREAMS as usize)
        .max_local_error_reset_streams(Some(ERRORS_TO_CLOSE))
        .max_header_list_size(section_limit.try_into()?)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .initial_window_size(LARGEST_WINDOW)
        .data_frame_budget(SHORT_FRAME_BYTES)
        .max_send_buffer_size(BUFFER_BYTES)
        .handshake(Rewritten::new(stream, rewrite::http2(section_limit, streams.clone(), credit.clone())));
    // Requests come with the preface, so a drain must wait for it too.
    let mut connection = timeout(client.config.quic.idle_timeout, handshake).await??;
    client.limits.linger.set(Some(client.config.silence_limit));
    let mut draining = pin!(seldom(client.dismissed()));
    let mut closing = pin!(seldom(client.member.closing.cancelled()));
    let mut idle = pin!(client.idle_for(client.config.quic.idle_timeout));
    let mut unheeded = pin!(client.idle_for(client.config.handshake_limit));
    let (mut is_draining, mut is_announced, mut is_final, mut tasks) = (false, false, false, JoinSet::new());
    poll_fn(|cx| {
        while let Poll::Ready(Some(_)) = tasks.poll_join_next(cx) {}
        if !is_draining && draining.as_mut().poll(cx).is_ready() {
            is_draining = true;
            // Only its close shows that the client has the last response and the last GOAWAY.
            client.limits.linger.set(Some(Duration::MAX));
        }
        loop {
            let abandoned = streams.abandoned();
            let is_worn = abandoned >= ABANDONED_TO_RENEW || streams.errors() >= ERRORS_TO_CLOSE / 2;
            if !is_announced && (is_draining || is_worn || idle.as_mut().poll(cx).is_ready()) {
                is_announced = true;
                connection.graceful_shutdown();
            }
            // h2 names the last stream only once its PING is answered. A client that is asleep needs that too, as
            // proof that what it sends on waking has not run.
            let is_spent = abandoned >= ABANDONED_TO_CLOSE;
            if !is_final
                && (is_spent
                    || closing.as_mut().poll(cx).is_ready() && !client.member.has_debts()
                    || is_announced && unheeded.as_mut().poll(cx).is_ready())
            {
                is_final = true;
                connection.abrupt_shutdown(if is_spent {
                    Reason::ENHANCE_YOUR_CALM
                } else {
                    Reason::NO_ERROR
                });
            }
            match connection.poll_accept(cx)? {
                Poll::Ready(Some((request, respond))) => {
                    start(&client, &streams, &credit, &mut tasks, request, respond)
                }
                Poll::Ready(None) => return Poll::Ready(Ok(())),
                Poll::Pending if streams.abandoned() == abandoned => return Poll::Pending,
                Poll::Pending => {
                    client.report_breach();
                    cx.waker().wake_by_ref();
                    return Poll::Pending;
                }
            }
        }
    })
    .await
}

/// Finds room for a request, or drops its head, before the next one is read.
fn start<S, B>(
    client: &Rc<TcpConnection<S>>,
    streams: &Rc<Streams>,
    credit: &Credit,
    tasks: &mut JoinSet<()>,
    request: Request<RecvStream>,
    mut respond: SendResponse<Bytes>,
) where
    S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>> + Clone + 'static,
    B: http_body::Body<Data = Bytes, Error: Into<BoxError>> + 'static,
{
    let id = respond.stream_id().as_u32();
    let gone = streams.accept(id);
    let (mut head, stream) = request.into_parts();
    mark_never_indexed(&mut head.headers);
    let (length, has_body) =
        (head.headers.get(CONTENT_LENGTH).and_then(semantics::number), !stream.is_end_stream());
    let account = client.member.account.clone();
    let (body, receive) = receive::start_growing(stream, length, credit, move |bytes| account.spare(bytes));
    let body = Body::new(body);
    let window = body.size_hint().upper().unwrap_or(u64::MAX).min(STREAM_WINDOW_BYTES.into());
    let request = Request::from_parts(head, body);
    let admitted = if request.headers().contains_key(TOO_LARGE) {
        client.count_unreadable(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE);
        Err(own_answers::unreadable(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE).map(|()| Bytes::new()))
    } else {
        client.admit(&request, window as usize).ok_or_else(|| client.refusal(&request))
    };
    let admission = match admitted {
        Ok(admission) => admission,
        Err(refusal) => {
            let (mut head, text) = refusal.into_parts();
            let is_bare = text.is_empty() || request.method() == Method::HEAD;
            head.headers.insert(DATE, date());
            streams.on_answer(id);
            let sent = respond.send_response(Response::from_parts(head, ()), is_bare);
            let sent =
                sent.and_then(|mut stream| if is_bare { Ok(()) } else { stream.send_data(text, true) });
            if sent.is_ok() && has_body {
                let hold = client.member.account.count(DISCARD_BYTES, false);
                tasks.spawn_local(async move { drop((receive.await, hold)) });
            }
            return;
        }
    };
    if admission.is_owed_a_head() {
        streams.owe_a_head(id);
    }
    if has_body {
        streams.begin_upload(id, admission.is_interactive());
    }
    let (client, streams) = (client.clone(), streams.clone());
    // The runtime would copy the future several times.
    tasks.spawn_local(Box::pin(async move {
        let answer = async {
            if let Err(error) =
                answer(&client, &streams, request, admission.clone(), &mut respond, gone).await
            {
                tracing::debug!(%error, "an HTTP/2 request failed");
                if admission.is_owed_a_head() {
                    streams.head_read(id).await;
                }
                respond.send_reset(Reason::INTERNAL_ERROR);
                streams.on_answer(id);
                streams.on_reset(id);
            }
            // With its last handle gone, h2 can reset a stream whose upload nobody wants.
            drop(respond);
        };
        // An upload may outlast its response.
        tokio::join!(biased; receive, answer);
        streams.end_upload(id);
    }));
}

/// Returns once the last frame of the response has left h2.
async fn answer<S, B>(
    client: &TcpConnection<S>,
    streams: &Streams,
    mut request: Request<Body>,
    admission: Rc<Admission>,
    respond: &mut SendResponse<Bytes>,
    gone: oneshot::Receiver<()>,
) -> Result<(), BoxError>
where
    S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>> + Clone,
    B: http_body::Body<Data = Bytes, Error: Into<BoxError>>,
{
    let interim = Queue::default();
    let sender = Interim::http2(&interim, request.headers());
    request.extensions_mut().insert(sender);
    let (id, is_head) = (respond.stream_id().as_u32(), request.method() == Method::HEAD);
    let mut answer = pin!(client.answer(request, Some(admission)));
    let mut response = None;
    while response.is_none() || !interim.is_empty() {
        // Cancellation is checked first, so a request that was reset on arrival never reaches the service.
        tokio::select! {
            biased;
            _ = poll_fn(|cx| respond.poll_reset(cx)) => {
                client.on_cancel();
                return Ok(());
            }
            head = poll_fn(|cx| interim.poll_next(cx)) => {
                streams.on_answer(id);
                let (mut head, ()) = head.into_parts();
                keep_out_of_table(&mut head.headers, &head.extensions);
                respond.send_informational(Response::from_parts(head, ()))?;
            }
            answered = &mut answer, if response.is_none() => response = Some(answered?),
        }
    }
    let response = response.expect("the loop ends only with one");
    let stall_limit = client.stall_limit(&response);
    // The socket is shared, so it allows the longest pause that any response has.
    client.limits.stall.set(client.limits.stall.get().max(stall_limit));
    let (mut head, body) = response.into_parts();
    if head.status.is_informational() {
        return Err("a service's final response cannot be a 1xx".into());
    }
    let bodiless = semantics::is_bodiless(is_head, head.status);
    message::remove_hop_by_hop(&mut head.headers, false);
    if let Some(length) = body.size_hint().exact().filter(|_| !bodiless) {
        head.headers.entry(CONTENT_LENGTH).or_insert(length.into());
    }
    head.headers.entry(DATE).or_insert_with(date);
    keep_out_of_table(&mut head.headers, &head.extensions);
    let end = bodiless || body.is_end_stream();
    streams.on_answer(id);
    let mut stream = respond.send_response(Response::from_parts(head, ()), end)?;
    streams.on_final_head(id);
    match end {
        true => drop(body),
        false => send_in_turn(&mut stream, body, stall_limit, || streams.progress()).await?,
    }
    unless_stalled(stall_limit, || streams.progress(), gone).await.map(drop).ok_or(STALLED.into())
}

fn date() -> HeaderValue {
    HeaderValue::try_from(httpdate::fmt_http_date(SystemTime::now())).expect("a date is ASCII")
}
