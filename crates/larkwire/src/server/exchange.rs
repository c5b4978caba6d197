//! One HTTP/3 request, from a server's side.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::{Arc, Weak};
use std::task::Poll;

use bytes::Bytes;
use http::{Method, Request, Response, StatusCode, header};
use larkwire_proto::{StreamId, Timeouts};
use tower_service::Service;

use super::admission::Share;
use super::budget::Loan;
use super::{Peer, Rejected, heads};
use crate::driver::{Head, Receiver, Sender, Session};
use crate::{Body, BoxError};

/// A request extension that sends 1xx responses, such as 103 Early Hints. Only HTTP/3 requests have one.
#[derive(Clone)]
pub struct Interim {
    session: Weak<Session>,
    id: StreamId,
}

/// A request that has been admitted.
pub(super) struct Exchange {
    pub(super) head: Head,
    pub(super) peer: Peer,
    /// Absent if the request has no body.
    pub(super) receiver: Option<Receiver>,
    pub(super) sender: Sender,
    pub(super) loan: Loan,
    pub(super) share: Arc<Share>,
}

impl Interim {
    /// Sends `response` if it is a 1xx, the final response has not begun, and the client is keeping up.
    pub fn send(&self, response: Response<()>) {
        let Some(session) = self.session.upgrade().filter(|_| response.status().is_informational()) else {
            return;
        };
        let fields = heads::response_fields(&response.into_parts().0, None);
        if let Err(error) = session.update(|state, now| state.h3.send_response(now, self.id, &fields, false))
        {
            tracing::debug!(%error, "an interim response was left out");
        }
    }
}

impl std::fmt::Debug for Interim {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Interim").field("id", &self.id).finish_non_exhaustive()
    }
}

impl Exchange {
    /// Runs the service and sends its response, unless the client cancels first.
    pub(super) async fn answer<S, B>(self, service: S)
    where
        S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>>,
        B: http_body::Body<Data = Bytes, Error: Into<BoxError>>,
    {
        let Self { head, peer, receiver, mut sender, loan: _loan, share } = self;
        match unless_stopped(&sender, pin!(share.take_turn(head.interactive))).await {
            Some(true) => {}
            Some(false) => return sender.reject(),
            None => return,
        }
        let Ok(request) = request(head, peer, receiver, &sender) else {
            return send_status(&mut sender, StatusCode::BAD_REQUEST);
        };
        let is_head = request.method() == Method::HEAD;
        let Some(response) = unless_stopped(&sender, pin!(call(service, request))).await else { return };
        let Some(body) = send_head(&mut sender, response.map(|it| share.warn_if_shedding(it)), is_head)
        else {
            return;
        };
        let mut body = pin!(body);
        poll_fn(|cx| sender.poll_body(cx, body.as_mut())).await;
    }
}

/// Waits until `service` is ready, and calls it.
pub(super) async fn call<S, B>(mut service: S, request: Request<Body>) -> Result<Response<B>, BoxError>
where
    S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>>,
{
    poll_fn(|cx| service.poll_ready(cx).map_err(Into::into)).await?;
    service.call(request).await.map_err(Into::into)
}

/// Cancellation is checked first, so a request that was reset on arrival never reaches the service.
async fn unless_stopped<F: Future>(sender: &Sender, mut work: Pin<&mut F>) -> Option<F::Output> {
    poll_fn(|cx| match sender.poll_stopped(cx) {
        Poll::Ready(()) => Poll::Ready(None),
        Poll::Pending => work.as_mut().poll(cx).map(Some),
    })
    .await
}

fn request(
    head: Head,
    peer: Peer,
    receiver: Option<Receiver>,
    sender: &Sender,
) -> Result<Request<Body>, http::Error> {
    let mut request = heads::request(head.fields)?;
    let (session, id) = sender.session();
    request.extensions_mut().insert(peer);
    request.extensions_mut().insert(Interim { session: Arc::downgrade(session), id });
    let body = receiver.map(|receiver| receiver.into_body(request.headers().get(header::CONTENT_LENGTH)));
    Ok(request.map(|()| body.unwrap_or_default()))
}

/// Sends the head of a service's response, and returns the body if one is to follow.
///
/// After a failure the sender is left unfinished, which resets the stream: the outcome is unknown.
fn send_head<B: http_body::Body>(
    sender: &mut Sender,
    response: Result<Response<B>, BoxError>,
    is_head: bool,
) -> Option<B> {
    let (head, body) =
        response.inspect_err(|error| tracing::debug!(%error, "the service failed")).ok()?.into_parts();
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
    send_head(sender, Ok(response), false);
}
