//! A response body on its way from a backend, read only as fast as the client takes it.
//!
//! A backend may answer before it has read the request. The rest of the request then still goes to it, and a success
//! ends only once it has.

use std::future::pending;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http::header::{CONNECTION, CONTENT_LENGTH, UPGRADE};
use http::{HeaderValue, Method, Response, StatusCode};
use http_body::{Body as HttpBody, Frame, SizeHint};
use larkwire::semantics;
use larkwire::server::{Allowance, Hold, Protocol};
use larkwire::upload_mark::{OVER, UNSIZED, UPLOAD};
use larkwire::{Body, BoxError, Timeouts};
use tokio::time::Instant;

use super::connection::Connection;
use super::delivery::Delivery;
use super::last_byte::LastByte;
use super::late_upload::{LateUpload, Link, stalled};
use super::told_upload::{ReadOn, Relaying, ToldUpload};
use super::transport::LATE_UPLOAD;
use super::tunnel;
use super::upload::Upload;
use super::upstream::Slot;
use crate::config::RouteSettings;
use crate::head::Head;
use crate::headers::{self, Removed};
use crate::progress::{Progress, unless_stalled};

/// How long a backend has to read a body, if its client may have dropped the response in order to stop it. Nothing
/// shows the edge which backends still need the time, so each cancellation can be this late.
const BEFORE_CANCELLING: Duration = Duration::from_secs(5);

type Polled = Poll<Option<Result<Frame<Bytes>, BoxError>>>;

/// A response's head, and where its body will come from.
pub(super) struct Answer(pub(super) Response<()>, pub(super) Connection, pub(super) Slot);

/// An extension of a response that only a bare close ends, so that its end looks the same as a crash.
#[derive(Clone, Copy)]
pub(crate) struct EndsByClose;

/// A cleaned response. Its body holds the connection and the slot until it ends.
pub(super) enum Relayed {
    Now(Response<Body>),
    /// The client would take the head for the whole, so the head must wait for the end of this body.
    AfterBody(Response<Body>),
}

struct Relay {
    /// What has been read and not yet passed on.
    early: Option<Result<Frame<Bytes>, BoxError>>,
    /// `None` once the body has ended.
    source: Option<Link>,
    /// Whether the backend gave a length. A client that is given another could take an early answer for ended.
    has_length: bool,
    removed: Removed,
    allowance: Option<Allowance>,
    _read_ahead: Option<Hold>,
    stall_limit: Duration,
    /// Runs while the backend is the one being waited for.
    stall: Option<BoxFuture<'static, Option<()>>>,
    progress: Progress,
    rest: Rest,
    late_upload: Option<LateUpload>,
    /// When the response began, or its late upload ended.
    uploaded: Instant,
}

/// What becomes of the rest of a request when its response has ended.
#[derive(Clone, Copy, PartialEq)]
enum Rest {
    /// The backend has refused the request (RFC 9112 section 9.5).
    Dropped,
    /// It is a series of messages that the client may keep open.
    Sent,
    /// The response does not end before it.
    Awaited,
}

/// Whether a client would take its request for done.
fn is_success(status: StatusCode) -> bool {
    matches!(status.as_u16(), 200..=299 | 302 | 303)
}

pub(super) fn response(
    Answer(mut response, mut connection, slot): Answer,
    (request, upload, delivery): (&Head, &Upload, Delivery),
    rules: &RouteSettings,
) -> Relayed {
    let (status, removed) = (response.status(), headers::clean_response(&mut response));
    // Before a payment's response is stored, so that each replay is the same.
    headers::date(response.headers_mut());
    let is_tunnel = status == StatusCode::SWITCHING_PROTOCOLS;
    let is_stream = is_tunnel || semantics::is_stream(response.headers());
    let stall_limit = if is_stream { *rules.stream_timeout } else { *rules.body_timeout };
    let timeouts = Timeouts { head: rules.head_timeout(), body_stall: stall_limit };
    connection = match (connection, &request.upgrade) {
        (Connection::Http1(connection), Some(upgrade)) if is_tunnel => {
            let fields = [(CONNECTION, "upgrade"), (UPGRADE, "websocket")];
            response
                .headers_mut()
                .extend(fields.map(|(name, value)| (name, HeaderValue::from_static(value))));
            response.extensions_mut().insert(timeouts);
            return Relayed::Now(
                response.map(|()| tunnel::open(*connection, slot, upgrade.incoming(), rules)),
            );
        }
        (connection, _) => connection,
    };
    if connection.ends_by_close() {
        response.extensions_mut().insert(EndsByClose);
    }

    let is_told = request.asks_after_upload && delivery != Delivery::Keyed;
    if is_told {
        response.headers_mut().insert(UPLOAD, OVER);
    }
    let is_open_ended = || {
        !is_told
            && delivery != Delivery::Keyed
            && upload.is_streamed()
            && semantics::is_stream(&request.header_map())
    };
    let (rest, upload_limit) = match is_success(status) {
        true if is_open_ended() => (Rest::Sent, stall_limit.min(LATE_UPLOAD)),
        true => (Rest::Awaited, *rules.body_timeout),
        false => (Rest::Dropped, Duration::ZERO),
    };
    let is_uploading = connection.is_uploading();
    // A gRPC response ends with its handler's status, and some gRPC servers never close a connection themselves.
    let is_over_at_its_end = is_stream && !semantics::is_event_stream(response.headers());
    let may_be_unread = rest != Rest::Dropped && !upload.is_empty() && !is_over_at_its_end;
    let owes_body = may_be_unread || is_uploading && rest != Rest::Dropped && !upload.is_empty();
    let (length, read_ahead) = (connection.remaining(), connection.read_ahead());
    let (link, progress) = (Link::new(connection, slot, may_be_unread), upload.progress());
    let mut relay = Relay {
        early: None,
        late_upload: is_uploading.then(|| LateUpload::start(link.clone(), progress.clone(), upload_limit)),
        uploaded: Instant::now(),
        source: Some(link),
        has_length: length.is_some(),
        removed,
        allowance: request.allowance.clone(),
        _read_ahead: None,
        stall_limit,
        stall: None,
        progress,
        rest,
    };
    // Most bodies arrive with their head. Those free the connection now, whatever the client does.
    let early = relay.poll_backend(&mut Context::from_waker(Waker::noop()));
    let is_whole = relay.is_end_stream();
    relay.early = match early {
        Poll::Ready(None) if is_whole => return Relayed::Now(response.map(Body::from)),
        Poll::Ready(Some(Ok(frame))) if is_whole && frame.is_data() => {
            return Relayed::Now(response.map(|()| frame.into_data().unwrap_or_default().into()));
        }
        Poll::Ready(early) => early,
        Poll::Pending => None,
    };

    response.extensions_mut().insert(timeouts);
    let allowance = request.allowance.as_ref().filter(|_| relay.source.is_some());
    relay._read_ahead = allowance.map(|allowance| allowance.count(read_ahead));
    let is_bodiless = semantics::is_bodiless(request.method == Method::HEAD, status);
    // Any other may be a stream that only a reset ends.
    let is_receipt = is_uploading || status != StatusCode::OK || length.is_some();
    let patience = match delivery {
        Delivery::Keyed => None,
        _ if request.was_held || is_told && is_receipt => Some(LATE_UPLOAD),
        Delivery::AtMostOnce if !is_over_at_its_end => Some(BEFORE_CANCELLING),
        Delivery::AtMostOnce | Delivery::Repeatable(_) => None,
    };
    let reads_on = (relay.source.as_ref().zip(patience).filter(|_| owes_body))
        .map(|(link, patience)| ReadOn { tasks: link.tasks(), patience });
    if is_told && owes_body && !is_bodiless {
        if is_uploading {
            let length = response.headers().get(CONTENT_LENGTH).cloned();
            semantics::remove_in_order(response.headers_mut(), |name| name == CONTENT_LENGTH);
            response.headers_mut().insert(UPLOAD, length.unwrap_or(UNSIZED));
        }
        return Relayed::Now(response.map(|()| Body::new(ToldUpload::new(relay, is_uploading, reads_on))));
    }
    let response = response.map(|()| match reads_on {
        None => Body::new(relay),
        reads_on => Body::new(ToldUpload::new(relay, false, reads_on)),
    });
    // A server that has all it needs for a response drops the body, and would take the request's end with it.
    let is_http1 =
        delivery != Delivery::Keyed && request.peer.is_some_and(|it| it.protocol == Protocol::Http1);
    match length.filter(|_| is_http1) {
        _ if !owes_body => Relayed::Now(response),
        _ if is_bodiless => Relayed::AfterBody(response),
        Some(0) => Relayed::AfterBody(response),
        Some(length) => Relayed::Now(response.map(|body| LastByte::hold(body, length))),
        None => Relayed::Now(response),
    }
}

impl Relaying for Relay {
    fn poll_during_upload(&mut self, cx: &mut Context<'_>) -> Poll<Result<Option<Bytes>, BoxError>> {
        while self.poll_upload(cx)?.is_pending() {
            match Pin::new(&mut *self).poll_frame(cx)? {
                Poll::Ready(Some(frame)) => match frame.into_data() {
                    Ok(data) if data.is_empty() => {}
                    Ok(data) => return Poll::Ready(Ok(Some(data))),
                    Err(trailers) => self.early = Some(Ok(trailers)),
                },
                Poll::Pending if self.late_upload.is_some() => return Poll::Pending,
                Poll::Pending | Poll::Ready(None) => {}
            }
        }
        Poll::Ready(Ok(None))
    }

    fn uploaded(&self) -> Option<Instant> {
        self.late_upload.is_none().then_some(self.uploaded)
    }
}

impl Relay {
    fn poll_backend(&mut self, cx: &mut Context<'_>) -> Polled {
        let Some(link) = &self.source else { return Poll::Ready(None) };
        let mut frame = ready!(link.with(|connection| connection.poll_frame(cx, self.allowance.as_ref())))?;
        if let Some(trailers) = frame.as_mut().and_then(Frame::trailers_mut) {
            self.removed.clean_trailers(trailers);
        }
        if let Some(link) = self.source.take_if(|link| frame.is_none() || link.with(|it| it.has_ended())) {
            link.finish();
            self.late_upload.iter_mut().filter(|_| self.rest != Rest::Dropped).for_each(LateUpload::go_on);
            self.late_upload.take_if(|_| self.rest != Rest::Awaited);
        }
        Poll::Ready(frame.map(Ok))
    }

    /// The same, within the time limit. An upload that moves is progress too.
    fn poll_in_time(&mut self, cx: &mut Context<'_>) -> Polled {
        if let Poll::Ready(frame) = self.poll_backend(cx) {
            self.stall = None;
            return Poll::Ready(frame);
        }
        loop {
            let stall = || Box::pin(unless_stalled(self.stall_limit, || false, pending())) as _;
            ready!(self.stall.get_or_insert_with(stall).as_mut().poll(cx));
            if !self.progress.take_moved() {
                return Poll::Ready(Some(Err(stalled(&self.progress).into())));
            }
            self.stall = None;
        }
    }

    /// Ready once no upload is under way. Its failure is the response's, if that is a success or the client is at fault.
    fn poll_upload(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), BoxError>> {
        let Some(upload) = &mut self.late_upload else { return Poll::Ready(Ok(())) };
        let outcome = ready!(upload.poll(cx));
        (self.late_upload, self.uploaded) = (None, Instant::now());
        if outcome.is_err() && (self.rest == Rest::Awaited || self.progress.has_failed()) {
            (self.source, self.early) = (None, None);
            return Poll::Ready(outcome);
        }
        Poll::Ready(Ok(()))
    }
}

impl HttpBody for Relay {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Polled {
        let this = self.get_mut();
        let _is_under_way = this.poll_upload(cx)?;
        if this.early.is_none() {
            this.early = ready!(this.poll_in_time(cx));
        }
        // Trailers end a response too.
        if this.early.as_ref().is_none_or(|frame| frame.as_ref().is_ok_and(Frame::is_trailers)) {
            ready!(this.poll_upload(cx))?;
        }
        Poll::Ready(this.early.take())
    }

    fn is_end_stream(&self) -> bool {
        self.early.is_none() && self.source.is_none() && self.late_upload.is_none()
    }

    fn size_hint(&self) -> SizeHint {
        let early = self.early.iter().flatten().filter_map(Frame::data_ref).map(Bytes::len).sum::<usize>();
        let rest = self.source.as_ref().map_or(Some(0), |link| link.with(|it| it.remaining()));
        let rest = rest.filter(|_| self.has_length || self.late_upload.is_none());
        rest.map_or_else(SizeHint::default, |rest| SizeHint::with_exact(rest + early as u64))
    }
}
