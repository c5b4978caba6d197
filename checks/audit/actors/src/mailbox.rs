//! Mailboxes of offers, as docs/reference/subscriptions.md asks of a backend.
//!
//! The clock fills them, so all backends agree with nothing stored: offer N is made N tenths of a second after 1970.

use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http::{HeaderMap, Response};
use http_body::Frame;
use http_body_util::StreamBody;
use larkwire::{Body, BoxError};
use tokio::time::sleep;

use crate::record::now;

const OFFERS_A_SECOND: f64 = 10.0;

/// A stream ends within 20 s, so that a backend can drain.
pub(crate) fn offers(owner: &str, request: &HeaderMap) -> Result<Response<Body>, BoxError> {
    let present = (now() * OFFERS_A_SECOND) as u64;
    let (opening, last) = match request.get("last-event-id") {
        Some(id) => (String::new(), id.to_str()?.parse()?),
        None => (format!("id: {present}\n\n"), present),
    };
    let owner = owner.to_owned();
    let events = stream::iter(last + 1..present + rand::random_range(2..200)).then(move |number| {
        let event = format!("id: {number}\nevent: offer\ndata: {owner}\ndata: {number}\n\n");
        async move {
            sleep(Duration::from_secs_f64((number as f64 / OFFERS_A_SECOND - now()).max(0.0))).await;
            event
        }
    });
    let frames =
        stream::iter([opening]).chain(events).map(|text| Ok::<_, BoxError>(Frame::data(Bytes::from(text))));
    Ok(Response::builder()
        .header("content-type", "text/event-stream")
        .body(Body::new(StreamBody::new(frames)))?)
}
