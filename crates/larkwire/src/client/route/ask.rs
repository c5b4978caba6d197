//! Asks an edge for an excerpt of its directory.

use std::time::Duration;

use http::HeaderValue;
use tokio::time::timeout;

use crate::client::context::Context;
use crate::client::link::Link;
use crate::directory::{Excerpt, Question};

/// An open request keeps a silent link pinged, and the app may have none of its own.
const MOST_TIME: Duration = Duration::from_secs(5);

pub(super) async fn ask(context: &Context, link: &Link, question: Question) -> Option<Excerpt> {
    let mut head = question.to_head(&link.authority(context))?;
    // An urgent answer would be sent three times over.
    head.headers.insert("priority", HeaderValue::from_static("u=4"));
    timeout(MOST_TIME, link.ask(&head, Excerpt::MOST_BYTES))
        .await
        .ok()?
        .and_then(|bytes| Excerpt::decode(&bytes))
}
