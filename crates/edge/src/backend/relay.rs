//! A response body on its way from a backend, read only as fast as the phone takes it.

use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use http::Response;
use http_body::{Body as HttpBody, Frame, SizeHint};
use larkwire::server::{Allowance, Hold};
use larkwire::{Body, BoxError, Timeouts};
use tokio::time::{Sleep, sleep};

use super::connection::Connection;
use super::lane::Slot;
use crate::config::RouteSettings;
use crate::headers::{self, Removed};

type Polled = Poll<Option<Result<Frame<Bytes>, BoxError>>>;
/// `None` once the body has ended.
type Source = Option<(Connection, Slot)>;

/// Cleans a backend's response. Its body holds the connection and the slot until it ends.
pub(super) fn response(
    mut response: Response<()>,
    connection: Connection,
    mut slot: Slot,
    allowance: Option<&Allowance>,
    rules: &RouteSettings,
) -> Response<Body> {
    slot.answered();
    let mut removed = headers::clean_response(&mut response);
    // Before a payment's response is stored, so that each replay is the same.
    headers::date(response.headers_mut());
    let mut source = Some((connection, slot));
    // Most bodies arrive with their head. Those free the connection now, whatever the phone does.
    let early =
        match poll_backend(&mut source, &mut removed, &mut Context::from_waker(Waker::noop()), allowance) {
            Poll::Ready(None) => return response.map(Body::from),
            Poll::Ready(Some(Ok(frame))) if frame.is_data() && source.is_none() => {
                return response.map(|()| frame.into_data().unwrap_or_default().into());
            }
            Poll::Ready(early) => early,
            Poll::Pending => None,
        };

    let is_stream = headers::is_stream(response.headers());
    let stall_limit = if is_stream { *rules.stream_timeout } else { *rules.body_timeout };
    response.extensions_mut().insert(Timeouts { head: *rules.head_timeout, body_stall: stall_limit });
    // A series of messages lasts long and seldom fills a buffer, so counting one would only crowd others out.
    let read_ahead =
        source.as_ref().filter(|_| !is_stream).map_or(0, |(connection, _)| connection.read_ahead());
    let _read_ahead = allowance.map(|allowance| allowance.count(read_ahead));
    let relay = Relay {
        early,
        source,
        removed,
        allowance: allowance.cloned(),
        _read_ahead,
        stall_limit,
        stall: None,
    };
    response.map(|()| Body::new(relay))
}

struct Relay {
    /// What was read together with the head.
    early: Option<Result<Frame<Bytes>, BoxError>>,
    source: Source,
    removed: Removed,
    allowance: Option<Allowance>,
    _read_ahead: Option<Hold>,
    stall_limit: Duration,
    /// Runs while the backend is the one being waited for.
    stall: Option<Pin<Box<Sleep>>>,
}

fn poll_backend(
    source: &mut Source,
    removed: &mut Removed,
    cx: &mut Context<'_>,
    allowance: Option<&Allowance>,
) -> Polled {
    let Some((connection, _)) = source else { return Poll::Ready(None) };
    let mut frame = ready!(connection.poll_frame(cx, allowance))?;
    if let Some(trailers) = frame.as_mut().and_then(Frame::trailers_mut) {
        removed.clean_trailers(trailers);
    }
    if let Some((connection, slot)) =
        source.take_if(|(connection, _)| frame.is_none() || connection.has_ended())
    {
        slot.finish(connection);
    }
    Poll::Ready(frame.map(Ok))
}

impl HttpBody for Relay {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Polled {
        let this = self.get_mut();
        if let Some(early) = this.early.take() {
            return Poll::Ready(Some(early));
        }
        if let Poll::Ready(frame) =
            poll_backend(&mut this.source, &mut this.removed, cx, this.allowance.as_ref())
        {
            this.stall = None;
            return Poll::Ready(frame);
        }
        ready!(this.stall.get_or_insert_with(|| Box::pin(sleep(this.stall_limit))).as_mut().poll(cx));
        Poll::Ready(Some(Err("the backend stalled in mid-body".into())))
    }

    fn is_end_stream(&self) -> bool {
        self.early.is_none() && self.source.is_none()
    }

    fn size_hint(&self) -> SizeHint {
        let early = self.early.iter().flatten().filter_map(Frame::data_ref).map(Bytes::len).sum::<usize>();
        let rest = self.source.as_ref().map_or(Some(0), |(connection, _)| connection.remaining());
        rest.map_or_else(SizeHint::default, |rest| SizeHint::with_exact(rest + early as u64))
    }
}
