//! A response for an HTTP/1.0 client, such as nginx, which has no chunks.
//!
//! Only a close could end a body with no length, and nginx takes any close for that end, even a reset. So such a body is
//! read to its end first, and sent with its length.

use http::Response;
use http::header::CONTENT_LENGTH;
use http_body::Body as _;
use http_body_util::BodyExt;
use larkwire_runtime::{Body, whole_writes};
use larkwire_server::RequestHead;

use super::route;
use crate::fields::Fields;
use crate::inbound::Inbound;
use crate::refusal::{Answer, Refusal};
use crate::routes::Routes;
use crate::spool::{Share, Tape};

/// Where the response to `request` may wait, unless that is a declared stream.
pub(super) fn share(routes: &Routes, request: &RequestHead) -> Option<Share> {
    let route = route::find(routes, &mut Inbound::new(request.clone())).ok()?;
    let is_flagged =
        request.fields.first_value(whole_writes::STREAM.as_str()) == Some(whole_writes::FLAG.as_bytes());
    if route.rules.streaming || is_flagged {
        return None;
    }
    Some(route.share_of(request.peer.addr, Some(request.allowance.clone())))
}

pub(super) async fn with_length(mut response: Response<Body>, share: Share) -> Answer {
    let headers = response.headers();
    let has_length = headers.contains_key(CONTENT_LENGTH) || response.body().size_hint().exact().is_some();
    // That is how a backend tells nginx of a stream.
    let is_unbuffered = headers.get("x-accel-buffering").is_some_and(|value| value == "no");
    if has_length || is_unbuffered || whole_writes::declares_stream(headers) {
        return Ok(response);
    }
    let mut tape = Tape::backlog(share);
    while let Some(frame) = response.body_mut().frame().await {
        if let Ok(data) = frame.map_err(|_| Refusal::BACKEND_FAILED)?.into_data() {
            tape.push(data).await.map_err(|_| Refusal::NEEDS_CHUNKS)?;
        }
    }
    Ok(response.map(|_| tape.take().into_body(None)))
}
