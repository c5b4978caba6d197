//! One HTTP/2 connection, which h2 speaks, under the limits of HTTP/3's [`Config`].

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use h2::client::{Connection, ResponseFuture, SendRequest};
use h2::{RecvStream, SendStream};
use http::header::CONTENT_LENGTH;
use http::{Method, Request, Response, StatusCode};
use http_body::{Body as _, Frame, SizeHint};
use http_body_util::BodyExt;
use larkwire_h3::Config;
use larkwire_runtime::sickness::{SICK, TELL};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::errors::{from_response, from_stream, unsent};
use super::liveness::{OpenRequest, Pings};
use super::progress::PIECE_BYTES;
use super::receipts::RoundTrip;
use super::{Answer, Dialer, Stream};
use crate::controls::Controls;
use crate::delivery::Delivery;
use crate::http2::credit::{CONNECTION_WINDOW, Credit, LARGEST_WINDOW};
use crate::http2::sections::observe_http2;
use crate::http2::send::{STALLED, send_in_turn};
use crate::http2::{has_declined, mark_never_indexed, receive};
use crate::{Body, Error, ErrorKind, Outcome, semantics};

/// What a server is taken to allow until it has said. It would refuse any that are past its limit.
const FIRST_STREAMS: usize = 1;
/// h2 charges up to 256 bytes for each short frame until its stream gathers it, and ends the connection past this.
/// It may read all that the socket holds before any stream has a turn.
const SHORT_FRAME_BYTES: usize = 64 << 20;

pub(super) struct Http2 {
    /// The connection ends after its last request once this has been dropped.
    sender: Arc<SendRequest<Bytes>>,
    shared: Arc<Shared>,
}

struct Shared {
    streams: AtomicUsize,
    /// A stream has ended, or the server's limit has changed.
    room: Notify,
    going_away: CancellationToken,
    /// Why the client has ended the connection, which h2 would report as a broken pipe.
    ending: OnceLock<Error>,
    has_ended_well: AtomicBool,
    pings: Pings,
    windows: Windows,
}

/// As over HTTP/3, a response's window starts small, and grows only as it is read.
struct Windows {
    credit: Credit,
    /// The bytes by which all of them together may still grow.
    growth: Arc<Semaphore>,
    largest: usize,
}

/// One of the streams that the server allows, until both of its directions have ended.
struct Place {
    shared: Arc<Shared>,
    _open: OpenRequest,
}

impl Http2 {
    pub(super) async fn start(stream: Stream, dialer: &Dialer, config: &Config) -> Result<Self, Error> {
        let windows = Windows::new(&config.quic);
        let (sender, mut connection) = h2::client::Builder::new()
            .enable_push(false)
            .initial_max_send_streams(FIRST_STREAMS)
            // Each stream's own window bounds what it holds, so the connection's need hold up none.
            .initial_window_size(LARGEST_WINDOW)
            .initial_connection_window_size(CONNECTION_WINDOW)
            .max_header_list_size(config.headers.section_bytes.try_into().unwrap_or(u32::MAX))
            .max_send_buffer_size(4 * PIECE_BYTES)
            .data_frame_budget(SHORT_FRAME_BYTES)
            // Each answer that crosses a cancellation can count as an error, and h2 would end the connection over those.
            .max_local_error_reset_streams(None)
            .handshake(observe_http2(stream, config.headers.section_bytes, (), windows.credit.clone()))
            .await
            .map_err(|error| unsent(ErrorKind::Connect, error))?;
        let (streams, room, ending, has_ended_well) = Default::default();
        let pings = Pings::new(connection.ping_pong().expect("it is taken once"));
        let shared = Arc::new(Shared {
            streams,
            room,
            ending,
            has_ended_well,
            pings,
            windows,
            going_away: dialer.going_away.clone(),
        });
        let this = Self { sender: Arc::new(sender), shared: shared.clone() };

        let (sender, liveness, closing) =
            (Arc::downgrade(&this.sender), dialer.liveness.clone(), dialer.closing.clone());
        let (gone, silence_limit) =
            (shared.going_away.clone().drop_guard(), config.effective_silence_limit());
        tokio::spawn(async move {
            let (kind, cause) = tokio::select! {
                biased;
                () = shared.drive(&mut connection, sender) => return,
                () = closing.cancelled() => (ErrorKind::ConnectionLost, "the client was closed"),
                () = liveness.ping_until_silent(&shared.pings, silence_limit) => (ErrorKind::Silent, "the server stopped answering"),
            };
            _ = shared.ending.set(Error::new(Outcome::OutcomeUnknown, kind, cause));
            drop((gone, connection));
        });
        Ok(this)
    }

    pub(super) fn server(&self) -> impl RoundTrip + use<> {
        self.shared.clone()
    }

    /// Waits for a stream. h2 would queue the request itself, and send its head even after it had been cancelled.
    pub(super) async fn place(&self, open: OpenRequest) -> Result<Sender, Error> {
        let Shared { streams, room, going_away, .. } = &*self.shared;
        loop {
            let (changed, limit) = (room.notified(), self.sender.current_max_send_streams());
            if going_away.is_cancelled() {
                return Err(unsent(ErrorKind::ConnectionLost, "the connection takes no more requests"));
            }
            if streams.fetch_update(Relaxed, Relaxed, |open| (open < limit).then_some(open + 1)).is_ok() {
                let place = Arc::new(Place { shared: self.shared.clone(), _open: open });
                return Ok(Sender { sender: SendRequest::clone(&self.sender), place });
            }
            going_away.run_until_cancelled(changed).await;
        }
    }
}

impl Shared {
    /// Runs the connection to its end, and passes on what h2 learns but wakes nobody for.
    async fn drive(
        &self,
        connection: &mut Connection<impl AsyncRead + AsyncWrite + Unpin>,
        sender: Weak<SendRequest<Bytes>>,
    ) {
        let mut limit = FIRST_STREAMS;
        poll_fn(|cx| {
            let polled = Pin::new(&mut *connection).poll(cx);
            if let Some(mut sender) = sender.upgrade().as_deref().cloned() {
                if matches!(sender.poll_ready(cx), Poll::Ready(Err(_))) {
                    self.going_away.cancel();
                }
                if std::mem::replace(&mut limit, sender.current_max_send_streams()) < limit {
                    self.room.notify_waiters();
                }
            }
            polled.map(|ended| self.has_ended_well.store(ended.is_ok(), Relaxed))
        })
        .await;
    }

    fn explain(&self, error: Error) -> Error {
        let is_cut = error.outcome() == Outcome::OutcomeUnknown && error.kind() == ErrorKind::ConnectionLost;
        self.ending.get().filter(|_| is_cut).cloned().unwrap_or(error)
    }
}

impl Windows {
    fn new(config: &larkwire_h3::quic::Config) -> Self {
        Self {
            credit: Credit::new(config.unread_stream_window.min(config.stream_window).min(LARGEST_WINDOW)),
            growth: Arc::new(Semaphore::new(Semaphore::MAX_PERMITS.min(config.stream_growth_limit as usize))),
            largest: config.stream_window as usize,
        }
    }

    /// Sets aside the room for a window of some size to double.
    fn spare(&self) -> impl Fn(usize) -> Option<OwnedSemaphorePermit> + use<> {
        let growth = self.growth.clone();
        let largest = self.largest;
        move |size| {
            if 2 * size <= largest { growth.clone().try_acquire_many_owned(size as u32).ok() } else { None }
        }
    }
}

impl RoundTrip for Arc<Shared> {
    async fn round_trip(&self) -> bool {
        self.pings.round_trip().await
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.shared.streams.fetch_sub(1, Relaxed);
        self.shared.room.notify_one();
    }
}

/// The right to send one request.
pub(super) struct Sender {
    sender: SendRequest<Bytes>,
    place: Arc<Place>,
}

impl Sender {
    pub(super) async fn exchange(
        self,
        request: Request<Body>,
        controls: &Controls,
        stall: Duration,
        is_edge: bool,
    ) -> Result<Answer, Error> {
        let (Self { mut sender, place }, (mut head, body)) = (self, request.into_parts());
        head.headers.values_mut().for_each(semantics::trim);
        let is_head = head.method == Method::HEAD;
        let is_grpc = semantics::is_grpc(&head.headers);
        let sick_notice = controls.sick_notice.as_deref();
        if sick_notice.is_some() {
            head.headers.insert(SICK, TELL);
        }
        larkwire_runtime::http2::keep_out_of_table(&mut head.headers, &head.extensions);
        let sent = sender.send_request(Request::from_parts(head, ()), body.is_end_stream());
        let (response, mut sending) =
            sent.map_err(|error| match error.reason().is_some() || error.is_io() {
                true => unsent(ErrorKind::ConnectionLost, error),
                false => unsent(ErrorKind::InvalidRequest, error),
            })?;
        let faults = Faults { given_up: Arc::default(), shared: place.shared.clone() };
        let (report, mut sent) = oneshot::channel();
        let written = Arc::<Written>::default();
        // Once it has answered, a server may close before it can be asked. An edge's answer says that it has the body.
        let asks_at_once = !is_edge && !is_grpc && Delivery::is_owed_for(&body);
        let upload = (!body.is_end_stream()).then(|| {
            let (reason, place, written) = (faults.given_up.clone(), place.clone(), written.clone());
            // A failure resets the stream, so the response tells of it.
            AbortOnDropHandle::new(tokio::spawn(async move {
                let is_written = send_body(&mut sending, body, stall, &reason).await;
                *written.stream.lock() = Some(sending);
                _ = report.send(is_written);
                let shared = place.shared.clone();
                drop(place);
                if asks_at_once && shared.pings.round_trip().await && shared.pings.round_trip().await {
                    written.is_read.store(true, Relaxed);
                }
            }))
        });

        let response = final_response(response, sick_notice);
        let (mut head, stream) =
            response.await.map_err(|error| faults.explain(from_response(error)))?.into_parts();
        mark_never_indexed(&mut head.headers);
        let length = head.headers.get(CONTENT_LENGTH).and_then(semantics::number);
        let length = length.filter(|_| !semantics::is_bodiless(is_head, head.status));
        let windows = &faults.shared.windows;
        let (body, gather) = receive::start_growing(stream, length, &windows.credit, windows.spare());
        let gathering =
            AbortOnDropHandle::new(tokio::spawn(async move { drop((pin!(gather).await, place)) }));
        let (shared, ended_in_time) = (faults.shared.clone(), sent.try_recv().ok());
        let download = Download {
            body,
            is_read: false,
            faults,
            upload,
            written: written.clone(),
            _gathering: gathering,
        };
        let delivered = async move {
            // A server that has ended the connection in good order was done with every stream.
            let has_read = async || {
                written.is_read.load(Relaxed)
                    || shared.pings.round_trip().await
                    || shared.has_ended_well.load(Relaxed)
            };
            let is_over = match ended_in_time {
                Some(is_written) => is_written && has_read().await,
                // A ping can overtake the last of a body in h2's buffer, but not twice.
                None => sent.await.unwrap_or(false) && has_read().await && has_read().await,
            };
            is_over && written.stream.lock().as_mut().is_some_and(|stream| has_declined(stream).is_ok())
        };
        // h2 holds a 304 to the length that it declares, if an empty DATA frame ends it.
        let is_void = head.status == StatusCode::NOT_MODIFIED;
        let body = if is_void { Body::empty() } else { Body::new(download) };
        Ok((Response::from_parts(head, body), Box::pin(delivered)))
    }
}

/// Says whether `body` was written. If the client has to give it up, `reason` has why before the stream is reset.
async fn send_body(
    stream: &mut SendStream<Bytes>,
    body: Body,
    stall: Duration,
    reason: &OnceLock<Error>,
) -> bool {
    let body = body.map_err(|error| reason.get_or_init(|| Error::from_source(error)).clone());
    let Err(error) = send_in_turn(stream, body, stall, || 0).await else { return true };
    if error.to_string() == STALLED {
        let cause = format!("the server took none of the request's body for {stall:?}");
        _ = reason.set(Error::new(Outcome::OutcomeUnknown, ErrorKind::Timeout, cause));
    }
    stream.send_reset(h2::Reason::INTERNAL_ERROR);
    false
}

async fn final_response(
    mut response: ResponseFuture,
    sick_notice: Option<&Notify>,
) -> Result<Response<RecvStream>, h2::Error> {
    while let Some(notice) = sick_notice
        && let Some(interim) = poll_fn(|cx| response.poll_informational(cx)).await
    {
        if interim?.headers().contains_key(SICK) {
            notice.notify_one();
        }
    }
    response.await
}

/// What an upload leaves behind.
#[derive(Default)]
struct Written {
    /// The server may yet reset it.
    stream: Mutex<Option<SendStream<Bytes>>>,
    is_read: AtomicBool,
}

/// What the client knows of a stream's failure, and h2 does not.
struct Faults {
    /// Why the client has reset it.
    given_up: Arc<OnceLock<Error>>,
    shared: Arc<Shared>,
}

impl Faults {
    fn explain(&self, error: Error) -> Error {
        self.given_up.get().cloned().unwrap_or_else(|| self.shared.explain(error))
    }
}

/// A response's body. Dropping it before its end cancels both directions.
struct Download {
    body: receive::Reader,
    is_read: bool,
    faults: Faults,
    upload: Option<AbortOnDropHandle<()>>,
    written: Arc<Written>,
    _gathering: AbortOnDropHandle<()>,
}

impl http_body::Body for Download {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        if !std::mem::replace(&mut self.is_read, true) {
            self.body.widen();
        }
        let next = ready!(Pin::new(&mut self.body).poll_frame(cx));
        Poll::Ready(next.map(|frame| frame.map_err(|error| self.faults.explain(from_stream(error)))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for Download {
    fn drop(&mut self) {
        // A server that has answered early may still want the rest.
        if self.body.is_end_stream() || self.body.size_hint().exact() == Some(0) {
            self.upload.take().map(AbortOnDropHandle::detach);
        } else {
            // h2 cancels a stream with its last handle.
            self.written.stream.lock().take();
        }
    }
}
