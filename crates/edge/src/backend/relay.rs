//! A response on its way from a backend. Its body is read only as fast as the client takes it.
//!
//! A backend may answer before it has read the request. A success then waits until the request has been written
//! (`early`). If that is a declared stream only the success's end waits, and the two directions run side by side.

use std::future::pending;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http::header::{CONNECTION, CONTENT_LENGTH, UPGRADE};
use http::{HeaderValue, Method, Response, StatusCode};
use http_body::{Body as HttpBody, Frame, SizeHint};
use larkwire::server::{Allowance, Hold, Protocol};
use larkwire::{Body, BoxError, Timeouts, semantics};

use super::connection::Connection;
use super::delivery::Delivery;
use super::late_upload::{LateUpload, Link, stalled};
use super::transport::{Ending, piece_bytes};
use super::upload::Content;
use super::upstream::{Afterwards, Slot};
use super::{early, tunnel};
use crate::config::RouteSettings;
use crate::head::{Head, Reservation};
use crate::headers::{self, Removed};
use crate::progress::{Progress, unless_stalled};
use crate::refusal::Refusal;
use crate::spool::Share;

type Polled = Poll<Option<Result<Frame<Bytes>, BoxError>>>;

/// A response's head, and where its body will come from.
pub(super) struct Answer {
    pub(super) head: Response<()>,
    pub(super) connection: Connection,
    pub(super) slot: Slot,
}

/// A request that a backend has answered.
pub(super) struct Answered<'a> {
    pub(super) head: &'a Head,
    pub(super) content: Content,
    pub(super) progress: Progress,
    pub(super) delivery: Delivery,
    pub(super) is_repeat: bool,
    pub(super) rules: &'a RouteSettings,
}

/// A cleaned response. Its body holds the connection and the slot until it ends.
pub(crate) struct Relayed {
    pub(crate) response: Response<Body>,
    pub(crate) ending: Ending,
    /// An earlier copy of the request broke off, and may have run.
    pub(crate) is_repeat: bool,
}

/// Marks a success whose upload may yet be lost. Nothing shows that an HTTP/2 handler has read a body, and its server
/// discards what it has not when the stream is reset. Only the response's end rules that reset out.
#[derive(Clone)]
pub(crate) struct UploadAtRisk;

struct Relay {
    /// What came while the request was still being written.
    start: Body,
    /// What has been read since, and not yet passed on.
    next: Option<Result<Frame<Bytes>, BoxError>>,
    /// `None` once the body has ended.
    source: Option<Link>,
    length: Length,
    removed: Removed,
    /// Tells how much the client has room for.
    allowance: Option<Allowance>,
    reservation: Option<Reservation>,
    _read_ahead: Option<Hold>,
    stall_limit: Duration,
    /// Runs while the backend is the one being waited for.
    stall: Option<BoxFuture<'static, Option<()>>>,
    progress: Progress,
    rest: Rest,
    late_upload: Option<LateUpload>,
}

#[derive(Clone, Copy, PartialEq)]
enum Length {
    Stated,
    /// To an HTTP/1.1 client the last byte of a length is the end, and nothing can then tell it of a failed upload.
    Withheld,
}

/// What becomes of the rest of a request when its response has ended.
#[derive(Clone, Copy, PartialEq)]
enum Rest {
    /// The backend has refused the request (RFC 9112 section 9.5).
    Dropped,
    /// It is a gRPC call, whose status says what arrived, and which the client may keep open.
    Sent,
    /// The response does not end before it.
    Awaited,
}

impl Answered<'_> {
    pub(super) async fn relay(
        &self,
        mut answer: Answer,
        share: impl FnOnce() -> Share,
    ) -> Result<Relayed, Refusal> {
        let mut removed = match self.delivery {
            Delivery::Keyed => headers::clean_payments_response(&mut answer.head),
            Delivery::Repeatable(_) | Delivery::AtMostOnce => headers::clean_response(&mut answer.head),
        };
        // Before a payment's response is stored, so that each replay is the same.
        headers::date(answer.head.headers_mut());
        let status = answer.head.status();
        if status == StatusCode::SWITCHING_PROTOCOLS {
            return self.tunnel(answer);
        }
        let ending = answer.connection.ending();
        let rest = self.rest(status);
        // With no body to follow, the head is the response's end.
        let head_is_success = self.content != Content::Stream
            || semantics::is_bodiless(self.head.method == Method::HEAD, status);
        let mut start = Body::empty();
        if rest == Rest::Awaited && head_is_success && answer.connection.is_uploading() {
            let write = early::write_to_end(
                &mut answer.connection,
                &self.progress,
                share(),
                *self.rules.body_timeout,
            );
            let mut early = Box::pin(write).await?;
            early.trailers.iter_mut().for_each(|trailers| removed.clean_trailers(trailers));
            start = early.bytes.into_body(early.trailers);
        }
        Ok(Relayed {
            response: self.response(answer, start, removed, rest),
            ending,
            is_repeat: self.is_repeat,
        })
    }

    fn rest(&self, status: StatusCode) -> Rest {
        if !semantics::is_success(status) {
            Rest::Dropped
        } else if self.content == Content::Stream && semantics::is_grpc(&self.head.header_map()) {
            Rest::Sent
        } else {
            Rest::Awaited
        }
    }

    fn tunnel(&self, Answer { mut head, connection, slot }: Answer) -> Result<Relayed, Refusal> {
        let (Connection::Http1(connection), Some(upgrade)) = (connection, &self.head.upgrade) else {
            return Err(Refusal::BACKEND_FAILED);
        };
        let fields = [(CONNECTION, "upgrade"), (UPGRADE, "websocket")];
        head.headers_mut().extend(fields.map(|(name, value)| (name, HeaderValue::from_static(value))));
        head.extensions_mut().insert(self.timeouts(*self.rules.stream_timeout));
        let response = head.map(|()| tunnel::open(*connection, slot, upgrade.incoming(), self.rules));
        Ok(Relayed { response, ending: Ending::ByClose, is_repeat: self.is_repeat })
    }

    fn response(&self, answer: Answer, start: Body, removed: Removed, rest: Rest) -> Response<Body> {
        let Answer { mut head, connection, slot } = answer;
        let body_timeout = *self.rules.body_timeout;
        let is_stream = semantics::is_stream(head.headers());
        let stall_limit = if is_stream { *self.rules.stream_timeout } else { body_timeout };
        // A gRPC response ends with its handler's status, and some gRPC servers never close a connection themselves.
        let afterwards = if rest == Rest::Dropped
            || self.content == Content::Empty
            || semantics::is_grpc(head.headers())
        {
            Afterwards::Nothing
        } else {
            Afterwards::MayReadBody(body_timeout)
        };
        let is_http1 = self.head.peer.is_some_and(|peer| peer.protocol == Protocol::Http1);
        let length = if is_http1 && self.content == Content::Stream && rest == Rest::Awaited {
            semantics::remove_in_order(head.headers_mut(), |name| name == CONTENT_LENGTH);
            Length::Withheld
        } else {
            Length::Stated
        };
        let is_uploading = connection.is_uploading();
        let reset_loses_upload =
            matches!(connection, Connection::Http2(..)) && matches!(afterwards, Afterwards::MayReadBody(_));
        let read_ahead = connection.read_ahead();
        let link = Link::new(connection, slot, afterwards);
        let progress = self.progress.clone();
        let mut relay = Relay {
            start,
            next: None,
            late_upload: is_uploading
                .then(|| LateUpload::start(link.clone(), progress.clone(), body_timeout)),
            source: Some(link),
            length,
            removed,
            // A payment's response is read whatever room its client has.
            allowance: if self.delivery == Delivery::Keyed { None } else { self.head.allowance.clone() },
            reservation: self.head.reservation.clone(),
            _read_ahead: None,
            stall_limit,
            stall: None,
            progress,
            rest,
        };
        // Most bodies arrive with their head. Those free the connection now, whatever the client does.
        let first = relay.poll_backend(&mut Context::from_waker(Waker::noop()));
        let is_whole = relay.is_end_stream();
        relay.next = match first {
            Poll::Ready(None) if is_whole => return head.map(Body::from),
            Poll::Ready(Some(Ok(frame))) if is_whole && frame.is_data() => {
                return head.map(|()| frame.into_data().unwrap_or_default().into());
            }
            Poll::Ready(first) => first,
            Poll::Pending => None,
        };
        head.extensions_mut().insert(self.timeouts(stall_limit));
        if reset_loses_upload {
            head.extensions_mut().insert(UploadAtRisk);
        }
        if relay.source.is_some() {
            relay._read_ahead = self.head.allowance.as_ref().map(|allowance| allowance.count(read_ahead));
        }
        head.map(|()| Body::new(relay))
    }

    fn timeouts(&self, body_stall: Duration) -> Timeouts {
        Timeouts { head: self.rules.head_timeout(), body_stall }
    }
}

impl Relay {
    fn poll_backend(&mut self, cx: &mut Context<'_>) -> Polled {
        let Some(link) = &self.source else { return Poll::Ready(None) };
        let room = || piece_bytes(self.allowance.as_ref(), self.reservation.as_ref());
        let mut frame = ready!(link.with(|connection| connection.poll_frame(cx, room)))?;
        if let Some(trailers) = frame.as_mut().and_then(Frame::trailers_mut) {
            self.removed.clean_trailers(trailers);
        }
        if let Some(link) = self.source.take_if(|link| frame.is_none() || link.with(|it| it.has_ended())) {
            link.finish();
            if let Some(upload) = &mut self.late_upload
                && self.rest != Rest::Dropped
            {
                upload.go_on();
            }
            if self.rest != Rest::Awaited {
                self.late_upload = None;
            }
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
        self.late_upload = None;
        if outcome.is_err() && (self.rest == Rest::Awaited || self.progress.has_failed()) {
            self.source = None;
            self.next = None;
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
        if !this.start.is_end_stream() {
            let frame = ready!(Pin::new(&mut this.start).poll_frame(cx)).transpose()?;
            if this.start.is_end_stream() {
                // Its file is freed now, however long the rest takes.
                this.start = Body::empty();
            }
            return Poll::Ready(frame.map(Ok));
        }
        let _is_under_way = this.poll_upload(cx)?;
        if this.next.is_none() {
            this.next = ready!(this.poll_in_time(cx));
        }
        // Trailers end a response too.
        if this.next.as_ref().is_none_or(|frame| frame.as_ref().is_ok_and(Frame::is_trailers)) {
            ready!(this.poll_upload(cx))?;
        }
        Poll::Ready(this.next.take())
    }

    fn is_end_stream(&self) -> bool {
        self.start.is_end_stream()
            && self.next.is_none()
            && self.source.is_none()
            && self.late_upload.is_none()
    }

    fn size_hint(&self) -> SizeHint {
        if self.length == Length::Withheld {
            return SizeHint::default();
        }
        let next = self.next.iter().flatten().filter_map(Frame::data_ref).map(Bytes::len).sum::<usize>();
        let read = self.start.size_hint().lower() + next as u64;
        let unread = self.source.as_ref().map_or(Some(0), |link| link.with(|it| it.remaining()));
        unread.map_or_else(SizeHint::default, |unread| SizeHint::with_exact(read + unread))
    }
}
