//! Asks an edge for an excerpt of its directory.

use std::time::Duration;

use http::{HeaderValue, StatusCode};
use tokio::time::timeout;

use crate::client::context::Context;
use crate::client::link::Link;
use crate::directory::{Excerpt, Question};
use crate::{Body, Timeouts, semantics};

/// An open request keeps a silent link pinged, and the app may have none of its own.
const MOST_TIME: Duration = Duration::from_secs(5);

pub(super) async fn ask(context: &Context, link: &Link, question: Question) -> Option<Excerpt> {
    let exchange = async {
        let mut head = question.to_head(&link.authority(context))?;
        // An urgent answer would be sent three times over.
        head.headers.insert("priority", HeaderValue::from_static("u=4"));
        let profile = semantics::profile(&head.method, &head.headers);
        let response = link.send(&head, profile, Body::empty(), Timeouts::default()).await.ok()?;
        if response.status() != StatusCode::OK {
            return None;
        }
        Excerpt::decode(&response.into_body().bytes(Excerpt::MOST_BYTES).await.ok()?)
    };
    timeout(MOST_TIME, exchange).await.ok()?
}
