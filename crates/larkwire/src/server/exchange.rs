//! One HTTP/3 request, from a server's side.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use http::{Method, Request, Response, StatusCode, header};
use larkwire_proto::Timeouts;
use tower_service::Service;

use super::admission::Share;
use super::heads::Mapped;
use super::memory::Hold;
use super::request_queue::Lane;
use super::{Allowance, Interim, Peer, Rejected, heads};
use crate::driver::{Head, Receiver, Sender};
use crate::{Body, BoxError};

/// A request that has been admitted.
pub(super) struct Exchange {
    pub(super) head: Head,
    pub(super) peer: Peer,
    /// Absent if the request has no body.
    pub(super) receiver: Option<Receiver>,
    pub(super) sender: Sender,
    pub(super) hold: Hold,
    pub(super) lane: Lane,
    pub(super) mapped: Mapped,
    pub(super) share: Arc<Share>,
}

impl Exchange {
    /// Runs the service and sends its response, unless the client cancels first.
    ///
    /// The future works on `self` in place. An `async fn` would keep room for a second copy.
    #[expect(clippy::manual_async_fn)]
    pub(super) fn answer<S, B>(mut self, mut service: S) -> impl Future<Output = ()>
    where
        S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>>,
        B: http_body::Body<Data = Bytes, Error: Into<BoxError>>,
    {
        async move {
            match unless_stopped(&self.sender, pin!(self.share.take_turn(self.lane))).await {
                Some(true) => {}
                Some(false) => return self.sender.reject(),
                None => return,
            }
            let ready = pin!(poll_fn(|cx| service.poll_ready(cx).map_err(Into::into)));
            let Some(()) = unless_stopped(&self.sender, ready).await.and_then(succeeded) else { return };
            let (is_head, response) = match self.request() {
                Ok(request) => (request.method() == Method::HEAD, service.call(request)),
                Err(_) => return send_status(&mut self.sender, StatusCode::BAD_REQUEST),
            };
            let body = (unless_stopped(&self.sender, pin!(response)).await)
                .and_then(|response| succeeded(response.map_err(Into::into)))
                .map(|response| self.share.warn_if_shedding(response))
                .and_then(|response| send_head(&mut self.sender, response, is_head));
            let Some(body) = body else { return };
            let mut body = pin!(body);
            poll_fn(|cx| {
                self.settle();
                let sent = self.sender.poll_body(cx, body.as_mut());
                self.settle();
                sent
            })
            .await;
        }
    }

    /// Many responses can be written between two visits to their connections, and each must see what the others took.
    fn settle(&self) {
        self.hold.account().settle(&mut self.sender.session().0.lock().h3);
    }

    fn request(&mut self) -> Result<Request<Body>, http::Error> {
        let mut request = heads::request(std::mem::take(&mut self.head.fields), self.mapped)?;
        let (session, id) = self.sender.session();
        let extensions = request.extensions_mut();
        extensions.insert(self.peer);
        extensions.insert(Interim::http3(Arc::downgrade(session), id));
        extensions.insert(Allowance::new(&self.hold, Some((Arc::downgrade(session), id))));
        let length = request.headers().get(header::CONTENT_LENGTH);
        let body = self.receiver.take().map(|receiver| receiver.into_body(length));
        Ok(request.map(|()| body.unwrap_or_default()))
    }
}

/// Cancellation is checked first, so a request that was reset on arrival never reaches the service.
async fn unless_stopped<F: Future>(sender: &Sender, mut work: Pin<&mut F>) -> Option<F::Output> {
    poll_fn(|cx| match sender.poll_stopped(cx) {
        Poll::Ready(()) => Poll::Ready(None),
        Poll::Pending => work.as_mut().poll(cx).map(Some),
    })
    .await
}

/// After a failure the sender is left unfinished, which resets the stream: the outcome is unknown.
fn succeeded<T>(result: Result<T, BoxError>) -> Option<T> {
    result.inspect_err(|error| tracing::debug!(%error, "the service failed")).ok()
}

/// Sends the head of a service's response, and returns the body if one is to follow.
fn send_head<B: http_body::Body>(sender: &mut Sender, response: Response<B>, is_head: bool) -> Option<B> {
    let (head, body) = response.into_parts();
    if head.extensions.get::<Rejected>().is_some() {
        sender.reject();
        return None;
    }
    if head.status.is_informational() {
        tracing::warn!(status = %head.status, "a service's final response cannot be a 1xx");
        return None;
    }
    if let Some(&timeouts) = head.extensions.get::<Timeouts>() {
        let (session, id) = sender.session();
        session.update(|state, now| state.h3.set_timeouts(now, id, timeouts));
    }
    // RFC 9110 section 6.4.1
    let bodiless = is_head || matches!(head.status, StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED);
    let end = bodiless || body.is_end_stream();
    let fields = heads::response_fields(&head, body.size_hint().exact().filter(|_| !bodiless));
    match sender.send_response(&fields, end) {
        Ok(()) => (!end).then_some(body),
        Err(larkwire_proto::SendError::Closed) => None,
        Err(error) => {
            tracing::warn!(%error, "a service's response cannot be sent");
            None
        }
    }
}

fn send_status(sender: &mut Sender, status: StatusCode) {
    let mut response = Response::new(Body::empty());
    *response.status_mut() = status;
    send_head(sender, response, false);
}
