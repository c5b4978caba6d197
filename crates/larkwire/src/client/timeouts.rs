//! The time limits of a request that neither the app nor the builder has given any.
//!
//! A dead edge is noticed by its silence, so these only bound a backend that is slow. They are above an edge's
//! own, so that its verdict arrives first.

use std::time::Duration;

use http::HeaderMap;
use http::header::{ACCEPT, CONTENT_TYPE};

use crate::Timeouts;
use crate::payment::KEY;

pub(super) const ORDINARY: Duration = Duration::from_secs(75);
const STREAM: Duration = Duration::from_secs(3600 + 15);

/// A series of messages may pause for long, also before its first.
pub(super) fn default_for(headers: &HeaderMap) -> Timeouts {
    let names = |name, kind: &str| {
        let start = headers.get(name).and_then(|value| value.as_bytes().get(..kind.len()));
        start.is_some_and(|start| start.eq_ignore_ascii_case(kind.as_bytes()))
    };
    let is_stream = names(CONTENT_TYPE, "application/grpc") || names(ACCEPT, "text/event-stream");
    let limit = if is_stream && !headers.contains_key(KEY) { STREAM } else { ORDINARY };
    Timeouts { head: limit, body_stall: limit }
}
