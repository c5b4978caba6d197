//! A response body on its way from a backend, read only as fast as the phone takes it.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http::Response;
use http_body::{Body as HttpBody, Frame, SizeHint};
use hyper::body::Incoming;
use larkwire::{Body, BoxError, Timeouts};
use tokio::time::{Sleep, sleep};

use super::connection::Connection;
use super::lane::Slot;
use crate::config::RouteSettings;
use crate::headers;

type Polled = Poll<Option<Result<Frame<Bytes>, BoxError>>>;

/// Cleans a backend's response. Its body holds the connection and the slot until it ends.
pub(super) async fn response(
    response: Response<Incoming>,
    connection: Connection,
    mut slot: Slot,
    rules: &RouteSettings,
) -> Response<Body> {
    slot.answered();
    let (mut head, incoming) = response.into_parts();
    headers::clean_response(&mut head.headers);
    let is_stream = headers::is_stream(&head.headers);
    let stall_limit = if is_stream { *rules.stream_timeout } else { *rules.body_timeout };
    let mut relay =
        Relay { early: None, incoming, source: Some((connection, slot)), stall_limit, stall: None };

    // Most bodies arrive with their head. Those free the connection now, whatever the phone does.
    let body = match poll_fn(|cx| Poll::Ready(relay.poll_backend(cx))).await {
        Poll::Ready(None) => Body::empty(),
        Poll::Ready(Some(Ok(frame))) if frame.is_data() && relay.source.is_none() => {
            frame.into_data().unwrap_or_default().into()
        }
        Poll::Ready(early) => Body::new(Relay { early, ..relay }),
        Poll::Pending => Body::new(relay),
    };
    let mut response = Response::new(body);
    *response.status_mut() = head.status;
    *response.headers_mut() = head.headers;
    if response.body().as_bytes().is_none() {
        response.extensions_mut().insert(Timeouts { head: *rules.head_timeout, body_stall: stall_limit });
    }
    response
}

struct Relay {
    /// What was read together with the head.
    early: Option<Result<Frame<Bytes>, BoxError>>,
    incoming: Incoming,
    /// `None` once the body has ended.
    source: Option<(Connection, Slot)>,
    stall_limit: Duration,
    /// Runs while the backend is the one being waited for.
    stall: Option<Pin<Box<Sleep>>>,
}

impl Relay {
    fn poll_backend(&mut self, cx: &mut Context<'_>) -> Polled {
        let Some((connection, _)) = &mut self.source else { return Poll::Ready(None) };
        let mut drive = |cx: &mut Context<'_>| {
            if let Connection::Http1(connection) = connection {
                connection.drive(cx);
            }
        };
        // hyper reads the socket only once the body has asked for more.
        let mut polled = Pin::new(&mut self.incoming).poll_frame(cx);
        if polled.is_pending() {
            drive(cx);
            polled = Pin::new(&mut self.incoming).poll_frame(cx);
        }
        let mut frame = ready!(polled).transpose()?;
        if let Some(trailers) = frame.as_mut().and_then(Frame::trailers_mut) {
            headers::clean_response(trailers);
        }
        if frame.is_none() || self.incoming.is_end_stream() {
            drive(cx);
            if let Some((connection, slot)) = self.source.take() {
                slot.finish(connection);
            }
        }
        // A chunk is kept until the phone acknowledges it, and would keep hyper's whole read buffer with it.
        Poll::Ready(frame.map(|frame| Ok(frame.map_data(|chunk| Bytes::copy_from_slice(&chunk)))))
    }
}

impl HttpBody for Relay {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Polled {
        let this = self.get_mut();
        if let Some(early) = this.early.take() {
            return Poll::Ready(Some(early));
        }
        if let Poll::Ready(frame) = this.poll_backend(cx) {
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
        let rest = self.incoming.size_hint().exact();
        rest.map_or_else(SizeHint::default, |rest| SizeHint::with_exact(rest + early as u64))
    }
}
