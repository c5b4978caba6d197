//! The two ways by which a request comes in and its response goes out. No rule lives here.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll};

use http::{Request, Response, Version};
use larkwire_runtime::Body;
use larkwire_server::{Handler, RequestHead, Responder};

use super::finish::Turn;
use super::{Begun, Proxy, Waiting, unchunked};

/// What is left of an HTTP/3 request after its connection's visit.
enum Rest {
    Answer(Waiting),
    Body(Body),
}

/// HTTP/3.
impl Handler for Proxy {
    fn handle(
        &self,
        head: RequestHead,
        body: Body,
        mut responder: Responder,
    ) -> Option<impl Future<Output = ()> + use<>> {
        let mut rest = match self.begin(head, body, Turn::Only) {
            Begun::Answered(response) => Rest::Body(response.send(&mut responder)?),
            Begun::Waiting(waiting) => Rest::Answer(waiting),
        };
        Some(async move {
            if let Rest::Answer(waiting) = &mut rest {
                let response = responder.unless_cancelled(Pin::new(waiting)).await;
                let Some(body) = response.and_then(|response| response.send(&mut responder)) else { return };
                // A stream may last for hours, and needs nothing of its request.
                rest = Rest::Body(body);
            }
            if let Rest::Body(body) = &mut rest {
                poll_fn(|cx| responder.poll_body(cx, Pin::new(&mut *body))).await;
            }
        })
    }
}

/// HTTP/2 and HTTP/1.1.
impl tower_service::Service<Request<Body>> for Proxy {
    type Response = Response<Body>;
    type Error = Infallible;
    type Future = Pin<Box<dyn Future<Output = Result<Response<Body>, Infallible>>>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        let (parts, body) = request.into_parts();
        let has_chunks = parts.version != Version::HTTP_10;
        let head = RequestHead::of_tcp(parts);
        let share = if has_chunks { None } else { unchunked::share(&self.0.live.lock().routes, &head) };
        if let Some(share) = share {
            let answer = self.answer(head, body, Turn::Only);
            return Box::pin(async move {
                Ok(unchunked::with_length(answer.await.into_response(), share)
                    .await
                    .unwrap_or_else(Into::into))
            });
        }
        match self.begin(head, body, Turn::Only) {
            Begun::Answered(response) => Box::pin(std::future::ready(Ok(response.into_response()))),
            Begun::Waiting(waiting) => Box::pin(async move { Ok(waiting.await.into_response()) }),
        }
    }
}
