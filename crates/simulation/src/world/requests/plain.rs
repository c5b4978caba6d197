//! Reads, writes with no key, and uploads. Every [`Call`]'s own checks are all that these need.

use std::rc::Rc;

use bytes::Bytes;
use http::{Method, Request, Response};
use larkwire::Body;
use larkwire::client::Streaming;

use super::{perhaps_cancelled, url};
use crate::draw::{self, below, one_in, pick};
use crate::world::call::{Call, Ending, Visit, trickle};
use crate::world::phone::App;
use crate::world::world;

pub(super) async fn read(app: App) {
    let call = new_call(&app, "read", Method::GET, Bytes::new());
    let _open = world().open(&call.subject);
    perhaps_cancelled(&call.subject, call.make(&app)).await;
}

pub(super) async fn write(app: App) {
    let method = pick(&[Method::POST, Method::PUT, Method::PATCH, Method::DELETE]);
    let call = new_call(&app, "write", method, draw::bytes(draw::size(3000) - 1));
    let _open = world().open(&call.subject);
    perhaps_cancelled(&call.subject, call.make(&app)).await;
}

/// The body is streamed, and its source may fail. The longest wait on the edge's disk.
pub(super) async fn upload(app: App) {
    let mut body = draw::bytes(if one_in(12) { 260_000 + below(60_000) } else { draw::size(60_000) });
    let call = new_call(&app, "upload", Method::POST, body.clone());
    let _open = world().open(&call.subject);
    let mut request = call.to_send();
    let has_length = one_in(2);
    if has_length {
        request.headers_mut().insert(http::header::CONTENT_LENGTH, body.len().into());
    }
    if one_in(4) {
        request.extensions_mut().insert(Streaming);
    }
    let mut pieces = Vec::new();
    while !body.is_empty() {
        pieces.push(Ok(body.split_to(1 + below(body.len()))));
    }
    if one_in(6) {
        pieces.pop();
        // With a length, a source that ends early has failed too.
        if !has_length || one_in(2) {
            pieces.push(Err(std::io::Error::other("the file is damaged")));
        }
    }
    *request.body_mut() = trickle(pieces, 500);
    perhaps_cancelled(&call.subject, async { call.end(app.client.send(request).await).await }).await;
}

pub(super) async fn must_read(app: &App) {
    let call = new_call(app, "read", Method::GET, Bytes::new());
    let _open = world().open(&call.subject);
    let is_answered = matches!(call.make(app).await, Ending::Answered(answer) if answer.is_success());
    check!(call.subject, is_answered, "a read has failed, long after the last fault");
}

pub(super) fn new_call(app: &App, kind: &str, method: Method, body: Bytes) -> Rc<Call> {
    let request =
        Request::builder().method(method).uri(url(format_args!("/rides/{}?v={}", below(50), draw::text(4))));
    Call::new(app, &world().new_subject(kind), request, body, serve)
}

async fn serve(visit: Visit) -> Response<Body> {
    visit.call.run();
    tokio::time::sleep(draw::spell(500)).await;
    visit.answer(Response::builder(), draw::bytes(draw::size(if one_in(20) { 300_000 } else { 5000 }) - 1))
}
