//! The time limits of a request that neither the app nor the builder has given any.
//!
//! A dead edge is noticed by its silence, so these only bound a backend that is slow. They are above an edge's
//! own, so that its verdict arrives first.

use std::time::Duration;

use http::HeaderMap;

use crate::Timeouts;
use crate::semantics::asks_for_stream;

pub(super) const ORDINARY: Duration = Duration::from_secs(75);
pub(super) const STREAM: Duration = Duration::from_secs(3600 + 15);

/// A series of messages may pause for long, also before its first. A payment is none, and its key may have yet to
/// join its headers.
pub(super) fn default_for(headers: &HeaderMap, has_key: bool) -> Timeouts {
    let limit = if asks_for_stream(headers) && !has_key { STREAM } else { ORDINARY };
    Timeouts { head: limit, body_stall: limit }
}

#[cfg(test)]
mod tests {
    use http::header::ACCEPT;

    use super::*;

    #[test]
    fn an_event_stream_gets_its_long_limit_wherever_accept_lists_it() {
        let limit = |accept: &str| {
            default_for(&HeaderMap::from_iter([(ACCEPT, accept.parse().unwrap())]), false).body_stall
        };
        for accept in
            ["text/event-stream", "application/json, text/event-stream", "*/*,Text/Event-Stream;q=0.9"]
        {
            assert_eq!(limit(accept), STREAM, "{accept}");
        }
        assert_eq!(limit("application/json, */*"), ORDINARY);
    }
}
