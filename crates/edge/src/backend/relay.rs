//! A response body on its way from a backend, read only as fast as the client takes it.
//!
//! A backend may answer before it has read the request. The rest of the request then still goes to it, and a client
//! that is uploading sees a success end only once it has.

use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use http::header::{CONNECTION, UPGRADE};
use http::{HeaderValue, Response, StatusCode};
use http_body::{Body as HttpBody, Frame, SizeHint};
use larkwire::semantics;
use larkwire::server::{Allowance, Hold};
use larkwire::{Body, BoxError, Timeouts};
use tokio::time::{Sleep, sleep};

use super::connection::Connection;
use super::transport::LATE_UPLOAD;
use super::upstream::Slot;
use crate::config::RouteSettings;
use crate::head::Head;
use crate::headers::{self, Removed};
use crate::progress::Progress;

type Polled = Poll<Option<Result<Frame<Bytes>, BoxError>>>;
/// Ends once the backend has the rest of a request, or has declined it. Dropping it does not stop the upload.
type LateUpload = BoxFuture<'static, Result<(), BoxError>>;

struct Relay {
    /// What was read together with the head.
    early: Option<Result<Frame<Bytes>, BoxError>>,
    /// `None` once the body has ended.
    source: Option<(Connection, Slot)>,
    removed: Removed,
    allowance: Option<Allowance>,
    _read_ahead: Option<Hold>,
    stall_limit: Duration,
    /// Runs while the backend is the one being waited for.
    stall: Option<Pin<Box<Sleep>>>,
    progress: Progress,
    rest: Rest,
    late_upload: Option<LateUpload>,
}

/// What becomes of the rest of a request when its response has ended.
#[derive(Clone, Copy, PartialEq)]
enum Rest {
    /// The backend has refused the request (RFC 9112 section 9.5).
    Dropped,
    /// It is in memory, or is a series of messages that the client may keep open.
    Sent,
    /// The client might leave, and take it along.
    Awaited,
}

/// Cleans a backend's response. Its body holds the connection and the slot until it ends.
///
/// A response that can have no body must wait for the upload that comes with it.
pub(super) fn response(
    mut response: Response<()>,
    connection: Connection,
    slot: Slot,
    request: &Head,
    progress: Progress,
    rules: &RouteSettings,
) -> (Response<Body>, Option<LateUpload>) {
    let (status, removed) = (response.status(), headers::clean_response(&mut response));
    // Before a payment's response is stored, so that each replay is the same.
    headers::date(response.headers_mut());
    let is_tunnel = status == StatusCode::SWITCHING_PROTOCOLS;
    if is_tunnel {
        let fields = [(CONNECTION, "upgrade"), (UPGRADE, "websocket")];
        response.headers_mut().extend(fields.map(|(name, value)| (name, HeaderValue::from_static(value))));
    }
    let is_stream = is_tunnel || semantics::is_stream(response.headers());
    let rest = match status.as_u16() {
        200..=299 | 302 | 303 if progress.is_streamed() && !semantics::is_stream(&request.header_map()) => {
            Rest::Awaited
        }
        200..=299 | 302 | 303 => Rest::Sent,
        _ => Rest::Dropped,
    };
    let mut relay = Relay {
        early: None,
        source: Some((connection, slot)),
        removed,
        allowance: request.allowance.clone(),
        _read_ahead: None,
        stall_limit: if is_stream { *rules.stream_timeout } else { *rules.body_timeout },
        stall: None,
        progress,
        rest,
        late_upload: None,
    };
    // Most bodies arrive with their head. Those free the connection now, whatever the client does.
    let early = relay.poll_backend(&mut Context::from_waker(Waker::noop()));
    let late_upload = relay.late_upload.take_if(|_| status == StatusCode::NO_CONTENT);
    let is_whole = relay.is_end_stream();
    relay.early = match early {
        Poll::Ready(None) if is_whole => return (response.map(Body::from), late_upload),
        Poll::Ready(Some(Ok(frame))) if is_whole && frame.is_data() => {
            return (response.map(|()| frame.into_data().unwrap_or_default().into()), late_upload);
        }
        Poll::Ready(early) => early,
        Poll::Pending => None,
    };

    response.extensions_mut().insert(Timeouts { head: rules.head_timeout(), body_stall: relay.stall_limit });
    let read_ahead = relay.source.as_ref().map_or(0, |(connection, _)| connection.read_ahead());
    relay._read_ahead = request.allowance.as_ref().map(|allowance| allowance.count(read_ahead));
    (response.map(|()| Body::new(relay)), late_upload)
}

impl Relay {
    fn poll_backend(&mut self, cx: &mut Context<'_>) -> Polled {
        let Some((connection, _)) = &mut self.source else { return Poll::Ready(None) };
        let mut frame = ready!(connection.poll_frame(cx, self.allowance.as_ref()))?;
        if let Some(trailers) = frame.as_mut().and_then(Frame::trailers_mut) {
            self.removed.clean_trailers(trailers);
        }
        if let Some((connection, slot)) =
            self.source.take_if(|(connection, _)| frame.is_none() || connection.has_ended())
        {
            if self.rest == Rest::Dropped || !connection.is_uploading() {
                slot.finish(connection);
            } else {
                let limit = self.stall_limit.min(LATE_UPLOAD);
                let task = tokio::spawn(finish_upload(connection, slot, self.progress.clone(), limit));
                self.late_upload = (self.rest == Rest::Awaited).then(|| async { task.await? }.boxed());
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
            ready!(self.stall.get_or_insert_with(|| Box::pin(sleep(self.stall_limit))).as_mut().poll(cx));
            if !self.progress.take_moved() {
                return Poll::Ready(Some(Err("the backend stalled in mid-body".into())));
            }
            self.stall = None;
        }
    }
}

async fn finish_upload(
    mut connection: Connection,
    slot: Slot,
    progress: Progress,
    limit: Duration,
) -> Result<(), BoxError> {
    progress.timeout(limit, connection.upload()).await.ok_or("the upload stalled after its response")??;
    slot.finish(connection);
    Ok(())
}

impl HttpBody for Relay {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Polled {
        let this = self.get_mut();
        if this.early.is_none() {
            this.early = ready!(this.poll_in_time(cx));
        }
        // Trailers end a response too.
        let is_end = this.early.as_ref().is_none_or(|frame| frame.as_ref().is_ok_and(Frame::is_trailers));
        if let Some(upload) = this.late_upload.as_mut().filter(|_| is_end) {
            let outcome = ready!(upload.poll_unpin(cx));
            this.late_upload = None;
            outcome?;
        }
        Poll::Ready(this.early.take())
    }

    fn is_end_stream(&self) -> bool {
        self.early.is_none() && self.source.is_none() && self.late_upload.is_none()
    }

    fn size_hint(&self) -> SizeHint {
        let early = self.early.iter().flatten().filter_map(Frame::data_ref).map(Bytes::len).sum::<usize>();
        let rest = self.source.as_ref().map_or(Some(0), |(connection, _)| connection.remaining());
        rest.map_or_else(SizeHint::default, |rest| SizeHint::with_exact(rest + early as u64))
    }
}
