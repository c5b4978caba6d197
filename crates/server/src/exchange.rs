//! One HTTP/3 request, from a server's side.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use http::{Method, Request, Response, StatusCode, header, response};
use http_body_util::{Either, Full};
use larkwire_h3::{SendError, Timeouts};
use larkwire_runtime::driver::{Head, Receiver, Sender};
use larkwire_runtime::{Body, BoxError, order, semantics};
use tower_service::Service;

use super::admission::Resources;
use super::admitted::{Exchange, Responder};
use super::heads::Mapped;
use super::{Allowance, Interim, Peer, Rejected, UploadLimit, heads, own_answers};

/// A call to a service.
enum Call<S, F> {
    Made(F),
    /// The service was not ready.
    Due(Box<(S, Request<Body>)>),
}

impl Exchange {
    /// Calls the service now if it is ready, while the request is still in the cache. The future sends its response,
    /// unless the client cancels first.
    pub(super) fn start<S, B>(
        self,
        mut service: S,
        mapped: Mapped,
        resources: Arc<Resources>,
    ) -> Option<impl Future<Output = ()> + use<S, B>>
    where
        S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>>,
        B: http_body::Body<Data = Bytes, Error: Into<BoxError>>,
    {
        let Self { head, peer, receiver, mut responder } = self;
        let Ok(request) = responder.request(head, peer, receiver, mapped) else {
            resources.tally.count_unreadable(peer, StatusCode::BAD_REQUEST);
            let refusal = own_answers::unreadable(StatusCode::BAD_REQUEST).map(|()| Body::empty());
            send_head(&mut responder.sender, refusal, false);
            return None;
        };
        if order::asks_for_time(&request) {
            send_head(&mut responder.sender, own_answers::time().map(|()| Body::empty()), false);
            return None;
        }
        let is_head = request.method() == Method::HEAD;
        let call = match service.poll_ready(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(ready) => {
                succeeded(ready.map_err(Into::into)).map(|()| Call::Made(service.call(request)))?
            }
            Poll::Pending => Call::Due(Box::new((service, request))),
        };
        Some(async move {
            let Responder { sender, hold, .. } = &mut responder;
            let response = match call {
                Call::Made(response) => response,
                Call::Due(mut due) => {
                    let ready = pin!(poll_fn(|cx| due.0.poll_ready(cx).map_err(Into::into)));
                    let Some(()) = unless_stopped(sender, ready).await.and_then(succeeded) else { return };
                    due.0.call(due.1)
                }
            };
            // Many responses can be written between two visits to their connections, and each must see what the
            // others took.
            let settle = |sender: &Sender| hold.account().settle(&mut sender.session().0.lock().h3);
            let body = (unless_stopped(sender, pin!(response)).await)
                .and_then(|response| succeeded(response.map_err(Into::into)))
                .map(|response| resources.warn_if_shedding(response))
                .and_then(|response| send_head(sender, response, is_head));
            let Some(body) = body else { return };
            let mut body = pin!(body);
            poll_fn(|cx| {
                settle(sender);
                let sent = sender.poll_body(cx, body.as_mut());
                settle(sender);
                sent
            })
            .await;
        })
    }
}

impl Responder {
    fn request(
        &self,
        head: Head,
        peer: Peer,
        receiver: Option<Receiver>,
        mapped: Mapped,
    ) -> Result<Request<Body>, http::Error> {
        let mut request = heads::request(head.fields, mapped)?;
        let (session, id) = self.sender.session();
        let is_safe = request.method().is_safe();
        let extensions = request.extensions_mut();
        extensions.insert(peer);
        if !is_safe {
            extensions.insert(self.software);
        }
        extensions.insert(Interim::http3(Arc::downgrade(session), id));
        extensions.insert(Allowance::new(&self.hold, head.profile, Some((Arc::downgrade(session), id))));
        if let Some(early) = &self.early {
            extensions.insert(early.clone());
        }
        if receiver.is_some() {
            extensions.insert(UploadLimit(Arc::downgrade(session), id));
        }
        let length = request.headers().get(header::CONTENT_LENGTH);
        let body = receiver.map(|receiver| receiver.into_body(length));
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
fn send_head<B: http_body::Body<Data = Bytes, Error: Into<BoxError>>>(
    sender: &mut Sender,
    response: Response<B>,
    is_head: bool,
) -> Option<Either<B, Full<Bytes>>> {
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
    let sent = match try_head(sender, &head, Either::Left(body), is_head) {
        Err(SendError::TooLarge) => {
            tracing::warn!("a service's response has a larger head than its client takes");
            let (head, text) = own_answers::head_too_large().into_parts();
            try_head(sender, &head, Either::Right(Full::new(text)), is_head)
        }
        sent => sent,
    };
    match sent {
        Ok(body) => body,
        Err(SendError::Closed) => None,
        Err(error) => {
            tracing::warn!(%error, "a service's response cannot be sent");
            None
        }
    }
}

fn try_head<B: http_body::Body>(
    sender: &mut Sender,
    head: &response::Parts,
    body: B,
    is_head: bool,
) -> Result<Option<B>, SendError> {
    let bodiless = semantics::is_bodiless(is_head, head.status);
    let end = bodiless || body.is_end_stream();
    let fields = heads::response_fields(head, body.size_hint().exact().filter(|_| !bodiless));
    sender.send_response(&fields, end).map(|()| (!end).then_some(body))
}
