//! An HTTP/2 connection to a backend, which runs as a task and which many requests share.

use std::future::poll_fn;
use std::os::fd::{AsRawFd, RawFd};
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use h2::client::{self, ResponseFuture, SendRequest};
use h2::{Ping, PingPong, Reason, SendStream};
use http::header::CONTENT_LENGTH;
use http::uri::{Authority, InvalidUri, PathAndQuery, Scheme};
use http::{HeaderMap, Method, Request, Uri};
use http_body::{Body as _, Frame, SizeHint};
use larkwire_runtime::net::unacknowledged;
use larkwire_runtime::{Body, BoxError, semantics};
use larkwire_server::http2_credit::{CONNECTION_WINDOW, Credit, LARGEST_WINDOW};
use larkwire_server::{
    Http2Body, has_declined, mark_never_indexed, observe_http2, receive_growing_http2_body, send_http2_body,
};
use percent_encoding::{CONTROLS, utf8_percent_encode};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep};
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use super::http1::MAX_HEAD_BYTES;
use super::lingering::{Linger, Lingering};
use super::pulse::{Ear, Patient, Pulse};
use super::response_head::ResponseHead;
use super::transport::{Io, SendError, Uploaded};
use crate::buffer::SMALL_BODY_BYTES;
use crate::head::Head;
use crate::progress::unless_stalled;

/// A response's first window, and so the most that is read ahead of a client that has always been slow.
pub(super) const WINDOW_BYTES: u32 = 32 * 1024;
/// A window grows if it is read within two round trips. To a near backend, those are mostly a busy worker's own turns.
const LEAST_ROUND_TRIP: Duration = Duration::from_millis(6);
/// The least that RFC 9113 section 6.5.2 recommends a server to allow. More requests get another connection.
///
/// A stream that is reset keeps its place for good, so this also bounds the resets on a connection. Netty ends one at 201.
const STREAMS: u32 = 100;
/// How much of an upload may wait for the socket. The least that a streamed request is charged covers it.
const SEND_BUFFER_BYTES: usize = 8 * 1024;
/// The same for a body that the edge has whole, whose pieces are paid for already.
const LONG_SEND_BUFFER_BYTES: usize = 64 * 1024;
/// h2 charges each short frame up to 256 bytes until its stream gathers it, and ends the connection past this. It lets
/// every stream's window be filled in one burst with messages of 16 bytes.
const SHORT_FRAME_BYTES: usize = (STREAMS * (WINDOW_BYTES / 16) * 256) as usize;
/// Servers end a whole connection over a head that is too large for them, and need not say what that is. The least
/// that is known by default is 4 KiB for one field, in nginx before 1.19.7.
const HARMLESS_HEAD_BYTES: usize = 4096;
/// RFC 9113 section 6.5.2
const FIELD_BYTES: usize = 32;
/// RFC 7541 appendix B
const LONGEST_CODE_BYTES: usize = 4;
/// How long a request that was given up may stay unacknowledged, and how often that is looked at.
const WITHDRAWAL: Duration = Duration::from_secs(2);
const ACK_LOOK: Duration = Duration::from_millis(5);

/// What a connection is opened for.
#[derive(Clone, Copy, Default)]
pub(super) struct Purpose {
    /// It is closed if it ignores a ping for so long, and so does its TCP, while the backend takes new ones.
    pub(super) silence_limit: Option<Duration>,
    /// Whether its requests' bodies are long, and none is a stream.
    pub(super) has_long_bodies: bool,
}

/// A share of a connection. Each but the one that its lane keeps stands for a stream.
pub(super) struct Http2 {
    sender: SendRequest<Bytes>,
    shared: Arc<Shared>,
    is_stream: bool,
}

struct Shared {
    scheme: Scheme,
    /// It is sent in place of each request's own.
    host: Option<Authority>,
    /// Closed once the connection has ended.
    alive: oneshot::Sender<()>,
    /// Its TCP socket, until then.
    socket: Option<RawFd>,
    /// Resets the connection.
    cut: Arc<Notify>,
    linger: Linger,
    credit: Credit,
    pulse: Arc<Pulse>,
    open: AtomicUsize,
    /// Streams that are open, or did not end well.
    places_taken: AtomicUsize,
}

struct Pinged {
    pings: PingPong,
    streams: Weak<Shared>,
}

/// Proof that a stream was never opened, or that the backend's GOAWAY left it out (RFC 9113 section 8.7).
pub(super) struct Refused(Option<Body>);

/// A request body that fails at trailers over which a backend might end the connection.
struct SmallTrailers(Body);

/// A request that has been started.
pub(super) struct Stream {
    response: Incoming,
    /// Joins frames as they come. h2 would keep each apart, at many times the size of a short message.
    _gatherer: Option<AbortOnDropHandle<()>>,
    remaining: Option<u64>,
    is_bodiless: bool,
    /// The task that sends a body which did not go out at once. Dropping it resets the stream.
    upload: Option<AbortOnDropHandle<Result<Uploaded, BoxError>>>,
}

enum Incoming {
    Head(ResponseFuture),
    Body(Http2Body),
}

impl Http2 {
    /// Gives the first place on a new connection. That is closed if a ping is overdue until `give_up` has returned.
    /// If the backend ends it over resets, that is noted in `minds_resets`.
    pub(super) async fn open<F: Future<Output = ()> + Send>(
        io: Io,
        scheme: Scheme,
        host: Option<Authority>,
        purpose: Purpose,
        minds_resets: Arc<AtomicBool>,
        give_up: impl Fn() -> F + Send + Sync + 'static,
    ) -> Result<Self, BoxError> {
        let pulse = Arc::new(Pulse::new());
        let socket = io.tcp().map(AsRawFd::as_raw_fd);
        let cut = Arc::new(Notify::new());
        let linger = Linger::default();
        let credit = Credit::with_least_round_trip(WINDOW_BYTES, LEAST_ROUND_TRIP);
        let (sender, mut connection) = client::Builder::new()
            .enable_push(false)
            .max_header_list_size(MAX_HEAD_BYTES as u32)
            .max_send_buffer_size(if purpose.has_long_bodies {
                LONG_SEND_BUFFER_BYTES
            } else {
                SEND_BUFFER_BYTES
            })
            .initial_window_size(LARGEST_WINDOW)
            .initial_connection_window_size(CONNECTION_WINDOW)
            .data_frame_budget(SHORT_FRAME_BYTES)
            .initial_max_send_streams(0)
            // Each frame that crosses a reset can count as an error, and h2 would end the connection over those.
            .max_local_error_reset_streams(None)
            .handshake(observe_http2(
                Lingering::new(io, linger.clone()),
                MAX_HEAD_BYTES,
                Ear(pulse.clone()),
                credit.clone(),
            ))
            .await?;
        // A burst sent before the backend has stated its limit would be refused, or wait unsent.
        poll_fn(|cx| match Pin::new(&mut connection).poll(cx) {
            Poll::Ready(Err(error)) if error.is_io() => {
                Poll::Ready(Err(format!("the connection failed ({error}): does the backend speak HTTP/2, and accept the pool's `cert`?")))
            }
            Poll::Ready(_) => Poll::Ready(Err("the backend closed the connection: does it speak HTTP/2?".into())),
            Poll::Pending if sender.current_max_send_streams() > 0 => Poll::Ready(Ok(())),
            Poll::Pending => Poll::Pending,
        })
        .await?;
        let (alive, ended) = oneshot::channel();
        let shared = Arc::new(Shared {
            scheme,
            host,
            alive,
            socket,
            cut: cut.clone(),
            linger,
            credit,
            pulse: pulse.clone(),
            open: 1.into(),
            places_taken: 1.into(),
        });
        let pinged = Pinged {
            pings: connection.ping_pong().expect("it is taken once"),
            streams: Arc::downgrade(&shared),
        };
        tokio::spawn(async move {
            let _ended = ended;
            let streams = pinged.streams.clone();
            tokio::select! {
                biased;
                ended = connection => {
                    let was_told_to_calm_down = ended.is_err_and(|error| error.reason() == Some(Reason::ENHANCE_YOUR_CALM));
                    if was_told_to_calm_down && streams.upgrade().is_some_and(|shared| shared.resets() > 1) {
                        minds_resets.store(true, Relaxed);
                    }
                }
                () = pulse.watch(pinged, give_up) => {}
                () = cut.notified() => {}
            }
            pulse.on_end();
        });
        Ok(Self { sender, shared, is_stream: true })
    }

    pub(super) fn start(&mut self, head: &Head, body: Body) -> Result<Stream, SendError<Refused>> {
        let uri = head.backend_uri();
        let escaped = escaped_target(&uri);
        let mut uri = uri.into_owned().into_parts();
        uri.scheme = Some(self.shared.scheme.clone());
        if let Some(host) = &self.shared.host {
            uri.authority = Some(host.clone());
        }
        if let Some(escaped) = escaped {
            uri.path_and_query = Some(escaped.map_err(|error| SendError::Failed(Box::new(error)))?);
        }
        let mut request = Request::new(());
        *request.method_mut() = head.method.clone();
        *request.uri_mut() = Uri::from_parts(uri).expect("an absolute URI stays one");
        *request.headers_mut() = head.header_map();
        larkwire_runtime::http2::keep_out_of_table(request.headers_mut(), &http::Extensions::new());
        request
            .headers_mut()
            .extend(head.length_to_state(&body).map(|length| (CONTENT_LENGTH, length.into())));

        let Ok((response, mut sending)) = self.sender.send_request(request, body.is_end_stream()) else {
            return Err(SendError::NotProcessed(Refused(Some(body))));
        };
        self.shared.pulse.on_request();
        let upload = match body.as_bytes() {
            Some(bytes) if bytes.is_empty() => None,
            Some(bytes) if bytes.len() <= SMALL_BODY_BYTES => {
                // The response tells of a failure.
                let _ = sending.send_data(bytes.clone(), true);
                None
            }
            _ => Some(AbortOnDropHandle::new(tokio::spawn(upload(sending, body)))),
        };
        let is_bodiless = head.method == Method::HEAD;
        Ok(Stream {
            response: Incoming::Head(response),
            _gatherer: None,
            remaining: None,
            is_bodiless,
            upload,
        })
    }

    /// Returns once nothing that was sent so far can reach the backend later: its TCP has taken it all, or the
    /// connection has been reset.
    pub(super) async fn withdraw(&self) {
        let Shared { alive, socket: Some(socket), cut, .. } = &*self.shared else { return };
        let queued = || if alive.is_closed() { 0 } else { unacknowledged(socket) };
        let drain = async {
            // The second time is for what the socket had no room for at first.
            for _ in 0..2 {
                sleep(ACK_LOOK).await;
                let mut before = queued();
                let mut owed = before;
                while owed > 0 {
                    sleep(ACK_LOOK).await;
                    // Other streams add to the queue, so it may never be empty.
                    let now = queued();
                    owed = owed.saturating_sub(before.saturating_sub(now));
                    before = now;
                }
            }
        };
        if unless_stalled(WITHDRAWAL, || false, drain).await.is_none() {
            cut.notify_one();
            while !alive.is_closed() {
                sleep(ACK_LOOK).await;
            }
        }
    }

    /// Leaves it to the backend to close the connection, once the edge has no more use for it.
    pub(super) fn linger(&self, drain: &TaskTracker, limit: Duration) {
        let mut linger = self.shared.linger.lock();
        let until = Instant::now() + limit;
        match &mut *linger {
            Some((latest, _)) => *latest = until.max(*latest),
            none => *none = Some((until, drain.token())),
        }
    }

    pub(super) fn streams(&self) -> usize {
        self.shared.open.load(Relaxed)
    }

    pub(super) fn has_room(&self) -> bool {
        self.shared.places_taken.load(Relaxed) < STREAMS as usize
            && !self.shared.pulse.is_in_question()
            && self.streams() < self.sender.current_max_send_streams()
    }

    /// The share that a lane keeps.
    pub(super) fn handle(&self) -> Self {
        Self { sender: self.sender.clone(), shared: self.shared.clone(), is_stream: false }
    }

    pub(super) fn take_place(&self) -> Self {
        self.shared.places_taken.fetch_add(1, Relaxed);
        self.shared.open.fetch_add(1, Relaxed);
        Self { sender: self.sender.clone(), shared: self.shared.clone(), is_stream: true }
    }

    /// Its stream has ended with no reset from the edge.
    pub(super) fn leave_place(self) {
        self.shared.places_taken.fetch_sub(1, Relaxed);
    }

    pub(super) fn pulse(&self) -> &Pulse {
        &self.shared.pulse
    }

    /// Whether it has ended, or has lost half of its places to resets.
    pub(super) fn is_spent(&self) -> bool {
        self.shared.alive.is_closed() || self.shared.resets() >= STREAMS as usize / 2
    }

    pub(super) fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.shared, &other.shared)
    }
}

impl Shared {
    fn resets(&self) -> usize {
        self.places_taken.load(Relaxed).saturating_sub(self.open.load(Relaxed))
    }
}

impl Drop for Http2 {
    fn drop(&mut self) {
        self.shared.open.fetch_sub(self.is_stream.into(), Relaxed);
    }
}

/// Whether a request for `uri` can be written.
pub(super) fn has_room_for(uri: &Uri) -> bool {
    escaped_target(uri).is_none_or(|target| target.is_ok())
}

/// The path and query with their bytes beyond ASCII percent-encoded, if they have any. That may make them too long.
///
/// No URI has such bytes (RFC 3986 section 2), and some servers end all streams of a connection over them.
fn escaped_target(uri: &Uri) -> Option<Result<PathAndQuery, InvalidUri>> {
    let target = uri.path_and_query().filter(|target| !target.as_str().is_ascii())?;
    Some(utf8_percent_encode(target.as_str(), CONTROLS).to_string().try_into())
}

impl Stream {
    pub(super) fn poll_head(
        &mut self,
        cx: &mut Context<'_>,
        connection: &Http2,
        request: &Head,
    ) -> Poll<Result<ResponseHead, SendError<Refused>>> {
        let Incoming::Head(response) = &mut self.response else { unreachable!("there is one final head") };
        while let Some(interim) = ready!(response.poll_informational(cx)) {
            request.pass_on_interim(head_of(interim.map_err(judge)?.into_parts().0).into_interim());
        }
        let (head, body) = ready!(Pin::new(response).poll(cx)).map_err(judge)?.into_parts();
        let head = head_of(head);
        self.is_bodiless = semantics::is_bodiless(self.is_bodiless, head.status);
        self.remaining = if self.is_bodiless { Some(0) } else { head.content_length() };
        let allowance = request.allowance.clone();
        let spare = move |bytes| allowance.as_ref()?.spare(bytes);
        let (body, gather) = receive_growing_http2_body(body, None, &connection.shared.credit, spare);
        self.response = Incoming::Body(body);
        let mut gather = Box::pin(gather);
        // Most bodies have come with their head, and need no task.
        if gather.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            self._gatherer = Some(AbortOnDropHandle::new(tokio::spawn(gather)));
        }
        Poll::Ready(Ok(head))
    }

    pub(super) fn poll_frame(
        &mut self,
        cx: &mut Context<'_>,
        room: usize,
    ) -> Poll<Result<Option<Frame<Bytes>>, BoxError>> {
        let Incoming::Body(body) = &mut self.response else { unreachable!("the head comes first") };
        if self.is_bodiless {
            // The head was all of it. h2 takes an end that falls short of its `content-length` for an error, which
            // RFC 9113 section 8.1.1 does not.
            while let Some(Ok(_)) = ready!(Pin::new(&mut *body).poll_frame(cx)) {}
            return Poll::Ready(Ok(None));
        }
        let frame = ready!(body.poll_piece(cx, room)).transpose()?;
        let length = frame.as_ref().and_then(Frame::data_ref).map_or(0, Bytes::len);
        self.remaining = self.remaining.map(|remaining| remaining.saturating_sub(length as u64));
        Poll::Ready(Ok(frame))
    }

    pub(super) fn remaining(&self) -> Option<u64> {
        self.remaining
    }

    pub(super) fn has_ended(&self) -> bool {
        matches!(&self.response, Incoming::Body(body) if body.is_end_stream())
    }

    /// Until [`Self::poll_upload`] has told of its end.
    pub(super) fn is_uploading(&self) -> bool {
        self.upload.is_some()
    }

    pub(super) fn poll_upload(&mut self, cx: &mut Context<'_>) -> Poll<Result<Uploaded, BoxError>> {
        let Some(task) = &mut self.upload else { return Poll::Ready(Ok(Uploaded::Whole)) };
        let ended = ready!(Pin::new(task).poll(cx));
        self.upload = None;
        Poll::Ready(ended?)
    }
}

impl Refused {
    #[cfg(test)]
    pub(super) fn for_test() -> Self {
        Self(None)
    }

    pub(super) fn into_body(self) -> Option<Body> {
        self.0
    }
}

impl http_body::Body for SmallTrailers {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        let frame = ready!(Pin::new(&mut self.0).poll_frame(cx)).transpose()?;
        if frame.as_ref().and_then(Frame::trailers_ref).is_some_and(are_large) {
            return Poll::Ready(Some(Err(
                "the request's trailers are too large for an HTTP/2 backend".into()
            )));
        }
        Poll::Ready(frame.map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.0.size_hint()
    }
}

fn head_of(mut response: http::response::Parts) -> ResponseHead {
    mark_never_indexed(&mut response.headers);
    ResponseHead::from_map(response.status, &response.headers)
}

async fn upload(mut stream: SendStream<Bytes>, body: Body) -> Result<Uploaded, BoxError> {
    send_http2_body(&mut stream, SmallTrailers(body), None).await?;
    Ok(if has_declined(&mut stream)? { Uploaded::Declined } else { Uploaded::Whole })
}

/// Whether a backend might end the connection over this head's size.
pub(super) fn is_large(head: &Head) -> bool {
    let host = head.uri.authority().map_or("", |host| host.as_str());
    let pseudo = [head.method.as_str().as_bytes(), host.as_bytes(), head.backend_target()];
    let is_large_by = |size: fn(&[u8]) -> usize| {
        let sizes = head.fields().map(|(name, value)| FIELD_BYTES + size(name) + size(value));
        sizes.sum::<usize>() + pseudo.map(size).iter().sum::<usize>() > HARMLESS_HEAD_BYTES
    };
    // Most heads are small whatever their bytes.
    is_large_by(|text| LONGEST_CODE_BYTES * text.len()) && is_large_by(coded_size)
}

/// The same for trailers.
pub(super) fn are_large(trailers: &HeaderMap) -> bool {
    let sizes = trailers
        .iter()
        .map(|(name, value)| FIELD_BYTES + coded_size(name.as_ref()) + coded_size(value.as_ref()));
    sizes.sum::<usize>() > HARMLESS_HEAD_BYTES
}

/// No less than `text` takes, plain or in the Huffman code that h2 always uses (RFC 7541 appendix B).
fn coded_size(text: &[u8]) -> usize {
    let size = |byte: &u8| match byte {
        b' ' | b'%' | b'&' | b'*' | b','..=b';' | b'=' | b'A'..=b'Z' | b'_' | b'a'..=b'z' => 1,
        // These may be percent-encoded first.
        b'"' | b'<' | b'>' | b'`' | b'\\' => 3,
        b'!'..=b'~' => 2,
        _ => LONGEST_CODE_BYTES,
    };
    text.iter().map(size).sum()
}

impl Patient for Pinged {
    fn is_busy(&self) -> bool {
        self.streams.upgrade().is_some_and(|shared| shared.open.load(Relaxed) > 0)
    }

    async fn ping(&mut self) {
        if self.pings.ping(Ping::opaque()).await.is_err() {
            // The connection is ending by itself.
            std::future::pending().await
        }
    }
}

/// REFUSED_STREAM proves nothing, since HAProxy also says it of a request that it has passed on.
fn judge(error: h2::Error) -> SendError<Refused> {
    // h2 fails a stream with the peer's GOAWAY only if it is past the last ID.
    let refused = error.is_remote() && error.is_go_away();
    if refused { SendError::NotProcessed(Refused(None)) } else { SendError::Failed(error.into()) }
}
