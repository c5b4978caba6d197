//! Serves a tower service over HTTP/3.

use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use http::{Request, Response};
use larkwire_runtime::{Body, BoxError};
use tower_service::Service;

use super::heads::Mapped;
use super::{Content, Handler, Rejected, RequestHead, Responder};

/// The handler that stands for a service.
pub(super) struct Tower<S> {
    pub(super) service: S,
    pub(super) mapped: Mapped,
}

/// A call to a service.
enum Call<S, F> {
    Made(F),
    /// The service was not ready.
    Due(Box<(S, Request<Body>)>),
}

impl<S, B> Handler for Tower<S>
where
    S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>> + Clone,
    B: http_body::Body<Data = Bytes, Error: Into<BoxError>>,
{
    /// Calls the service now if it is ready. The future sends its response, unless the client cancels first.
    fn handle(
        &self,
        head: RequestHead,
        body: Body,
        mut responder: Responder,
    ) -> Option<impl Future<Output = ()> + use<S, B>> {
        let peer = head.peer;
        let Ok(request) = head.into_request(self.mapped) else {
            responder.refuse_as_unreadable(peer);
            return None;
        };
        let request = request.map(|()| body);
        let mut service = self.service.clone();
        let call = match service.poll_ready(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(ready) => {
                succeeded(ready.map_err(Into::into)).map(|()| Call::Made(service.call(request)))?
            }
            Poll::Pending => Call::Due(Box::new((service, request))),
        };
        Some(async move {
            let response = match call {
                Call::Made(response) => response,
                Call::Due(mut due) => {
                    let ready = pin!(poll_fn(|cx| due.0.poll_ready(cx).map_err(Into::into)));
                    let Some(()) = responder.unless_cancelled(ready).await.and_then(succeeded) else {
                        return;
                    };
                    due.0.call(due.1)
                }
            };
            let body = {
                let response = responder.unless_cancelled(pin!(response)).await;
                let Some(response) = response.and_then(|it| succeeded(it.map_err(Into::into))) else {
                    return;
                };
                let (head, body) = response.into_parts();
                if head.extensions.get::<Rejected>().is_some() {
                    return responder.reject();
                }
                if !responder.respond((&head).into(), Content::of(&body)) {
                    return;
                }
                body
            };
            let mut body = pin!(body);
            poll_fn(|cx| responder.poll_body(cx, body.as_mut())).await;
        })
    }
}

/// After a failure the responder is left unfinished, which resets the stream: the outcome is unknown.
fn succeeded<T>(result: Result<T, BoxError>) -> Option<T> {
    result.inspect_err(|error| tracing::debug!(%error, "the service failed")).ok()
}
