//! Every answer that the edge gives by itself in place of a backend's.

use std::time::Duration;

use http::header::{CACHE_CONTROL, CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use http::{HeaderValue, Response, StatusCode};
use larkwire_runtime::Body;
use larkwire_runtime::payment::{REASON, VERDICT, Verdict};

/// What a client is told.
pub(crate) type Answer = Result<Response<Body>, Refusal>;

/// Why a request gets no response from a backend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Refusal {
    pub(crate) verdict: Verdict,
    status: u16,
    /// Names it in the response, in metrics and in logs.
    pub(crate) reason: &'static str,
    message: &'static str,
    /// In seconds, for a verdict that invites a retry.
    retry_after: u32,
}

macro_rules! refusals {
    ($($name:ident: $verdict:ident, $status:literal, $reason:literal, $message:literal;)*) => {
        impl Refusal {
            $(pub(crate) const $name: Self =
                Self { verdict: Verdict::$verdict, status: $status, reason: $reason, message: $message, retry_after: 1 };)*

            pub(crate) const ALL: &[Self] = &[$(Self::$name),*];
        }
    };
}

impl Refusal {
    /// Whether its verdict is that the request ran at no backend.
    pub(crate) fn says_unprocessed(&self) -> bool {
        matches!(self.verdict, Verdict::Invalid | Verdict::Unavailable)
    }
}

refusals! {
    BAD_HOST: Invalid, 400, "bad_host", "Name exactly one host.";
    BAD_PATH: Invalid, 400, "bad_path", "The path has a dot segment, or spells a route's prefix in another way.";
    LONG_TARGET: Invalid, 414, "long_target", "The path and query may be 64 KiB at most, once they are percent-encoded.";
    BAD_METHOD: Invalid, 501, "bad_method", "The edge opens no tunnels.";
    BAD_UPGRADE: Invalid, 501, "bad_upgrade", "A WebSocket needs a backend that speaks HTTP/1.1.";
    BAD_CODING: Invalid, 501, "bad_coding", "The only transfer-encoding is chunked. Name any other coding in content-encoding.";
    BAD_BODY: Invalid, 400, "bad_body", "The request body broke off.";
    BAD_QUERY: Invalid, 400, "bad_query", "A larkwire-query is `stamp` or `status`, sent with OPTIONS.";
    THROUGH_PROXY: Invalid, 501, "through_proxy", "This app's client has come through an HTTP proxy, which can repeat or cut a request. Have the balancer pass TLS through to the edge, for TCP too. This attempt was not processed.";
    STRAY_HANDLE: Invalid, 400, "stray_handle", "This payment has not passed through Larkwire's client, so it has no key. Send it with a URLSession that has `install`.";
    NO_ROUTE: Invalid, 404, "no_route", "No route matches this host and path.";
    NO_FILE: Invalid, 404, "no_file", "This route has no such file.";
    SETTLE_PATH: Invalid, 404, "settle_path", "Only the edge itself may use this path.";
    CLOSED_PATH: Invalid, 403, "closed_path", "A backend may take this path for one that a route has closed.";
    BAD_ADDRESS: Invalid, 403, "bad_address", "This route takes no requests from this address. This attempt was not processed.";
    WRONG_METHOD: Invalid, 405, "wrong_method", "This route does not take this method, or one that the request names in its place. This attempt was not processed.";
    UNCLEAR_FORM: Invalid, 415, "unclear_form", "This route has `methods`, so it must read a form's `_method`. Send the form with one content-type, one boundary if it is multipart, and no content-encoding but gzip. Send JSON as UTF-8. This attempt was not processed.";
    BAD_ORIGIN: Invalid, 403, "bad_origin", "This route lets no page of this origin call it.";
    NO_KEY: Invalid, 400, "no_key", "This route requires an idempotency-key header, such as a random UUID. Keep it for retries.";
    BAD_KEY: Invalid, 400, "bad_key", "Send one idempotency-key of 16 to 255 bytes, such as a random UUID. Only a host that keeps keys for each user takes shorter ones.";
    BAD_HANDLE: Invalid, 400, "bad_handle", "The larkwire-secret, larkwire-stamp or larkwire-reading header is malformed, or came without an idempotency-key.";
    BAD_TOKEN: Invalid, 401, "bad_token", "This route needs a valid bearer token. This attempt was not processed, but an earlier one may have been: renew the token, and keep any idempotency-key.";
    WRONG_ACCOUNT: Invalid, 403, "wrong_account", "This payment was stored for another account than the token's user. An outbox's account must be its user's ID, as the token has it. This attempt was not processed.";
    BAD_API_KEY: Invalid, 401, "bad_api_key", "This route needs one of its API keys, and no other. This attempt was not processed.";
    BAD_PASSWORD: Invalid, 401, "bad_password", "This route needs a user and a password. This attempt was not processed.";
    TOO_LARGE: Invalid, 413, "too_large", "The request body is longer than this route's max_body, or than half of spool_budget. It was not processed.";
    NO_LENGTH: Invalid, 411, "no_length", "This stream has no length and has not ended, so it was not processed. Send a content-length, or set the pool's `reads_chunks` if its backends read chunked bodies.";
    BAD_TRAILERS: Invalid, 501, "bad_trailers", "These trailers cannot reach the backend, so the request was not processed. Send them as headers.";

    SLOW_BODY: Unavailable, 408, "slow_body", "The request body did not arrive in time. It was not processed.";
    HELD_STREAM: Unavailable, 408, "held_stream", "This stream stalled, and was not processed. It has no length, so it must end before a backend gets it, unless the pool has `reads_chunks`.";
    RATE_LIMITED: Unavailable, 429, "rate_limited", "This client has passed the route's rate limit. This attempt was not processed.";
    EDGE_BUSY: Unavailable, 503, "edge_busy", "The edge is overloaded. This attempt was not processed.";
    EDGE_REPLACED: Unavailable, 503, "edge_replaced", "Another edge has taken over, so send this write on a new connection. This attempt was not processed.";
    NO_KEYS: Unavailable, 503, "no_keys", "The edge has yet to read the keys that verify this route's tokens. This attempt was not processed.";
    NO_ROOM: Unavailable, 503, "no_room", "The edge has no room for the request body now. This attempt was not processed.";
    BACKEND_BUSY: Unavailable, 503, "backend_busy", "The backends are overloaded. This attempt was not processed.";
    ROUTE_BUSY: Unavailable, 503, "route_busy", "This route has used up its share of the backends. This attempt was not processed.";
    NO_BACKENDS: Unavailable, 503, "no_backends", "This route's pool has no backends: its list, file or DNS names give none. This attempt was not processed.";
    BACKEND_DOWN: Unavailable, 503, "backend_down", "No backend can be reached. This attempt was not processed.";
    NO_RESULT: Unavailable, 503, "backend_down", "The backend gave no result, and has said that this attempt will never run.";
    LEDGER_DOWN: Unavailable, 503, "ledger_down", "The key cannot be checked now. This attempt was not processed.";
    DRAW_AGAIN: Unavailable, 503, "draw_again", "A key from the slots that are named here would be quicker. This attempt was not processed.";
    LEDGER_UNNAMED: Unavailable, 503, "ledger_unnamed", "The edge takes this kind of key only once its `ledger` setting, or --ledger, names a ledger. This attempt was not processed.";
    LEDGER_SETTINGS: Unavailable, 503, "ledger_settings", "This route's settings disagree with the ledger, as the edge's log explains. This attempt was not processed.";

    WRONG_LEDGER: Stale, 412, "wrong_ledger", "This request began on another ledger, so its outcome cannot be checked.";
    MAY_BE_LOST: Stale, 412, "may_be_lost", "The ledger has lost keys, and this may be one of them, so its outcome cannot be checked.";
    TOO_OLD: Stale, 412, "too_old", "This request began before the oldest key on record, so its outcome cannot be checked.";
    MISMATCH: Mismatch, 422, "mismatch", "This key was used with another method, path, query, body or operation. That request may have run: ask for its status before paying with a new key.";
    TAKEN: Taken, 403, "taken", "This key is in use under other credentials, headers or cookies. If that request was yours, it may have run. The route's `caller_headers` can name the only headers that must stay the same.";
    RUNNING: Running, 409, "running", "An earlier attempt is still running. Ask again with the same key.";
    COMPLETED: Completed, 410, "completed", "This request ran, but its response was not kept.";
    WITHHELD: Completed, 410, "withheld", "A request with this key has run. Send that request again, with its key, to get its response.";
    ABSENT: Absent, 404, "absent", "No request with this key has run so far.";

    BACKEND_FAILED: Unknown, 502, "backend_failed", "The backend broke off. The request may have run.";
    BACKEND_TIMEOUT: Unknown, 504, "backend_timeout", "The backend did not answer in time. The request may have run.";
    GATEWAY_FAILED: Unknown, 502, "gateway_failed", "A proxy before the backend may have answered in its place, as with a 5xx or a 404 that has no larkwire-result. The payment may have run.";
    UPLOAD_STALLED: Unknown, 504, "upload_stalled", "The request body stopped coming. The backend has its start, so the request may have run.";
    UPLOAD_FAILED: Unknown, 502, "upload_failed", "The request body broke off, or passed the route's max_body. The backend has its start, so the request may have run.";
    BODY_UNREAD: Unknown, 504, "body_unread", "The backend answered, but neither read nor declined the rest of the request body. The request may have run.";
    UNFRAMED: Unknown, 502, "unframed", "The backend gave its response neither a length nor chunks, so it may have been cut short. The request may have run.";
    NEEDS_CHUNKS: Unknown, 502, "needs_chunks", "The response has no length, and the edge has no room to find it out. Ask in HTTP/1.1, as with nginx's proxy_http_version. The request may have run.";
    CLIENT_TOO_OLD: Unknown, 501, "client_too_old", "This app's client is older than 0.5.0, and must be upgraded. Any other client that sends a larkwire-stamp must name itself in larkwire-client. This attempt was not processed, but another may have been.";
    FORGOTTEN: Unknown, 410, "forgotten", "This key has been used, and its record has expired. If that request was yours, it ran.";
    REDIRECTED: Unknown, 502, "redirected", "An earlier release of the edge redirected this request, and it may have run there. Send it with its key to where it was last redirected.";
    KEY_IN_USE: Unknown, 409, "key_in_use", "A request with this key has run here, and this route now answers by itself. Ask for the payment's status, and do not send it elsewhere.";
    NOT_ON_RECORD: Unknown, 409, "not_on_record", "The ledger has no request with this key, but on this route only the backend can tell that none has run. Send the request again, with its key.";
    IN_DOUBT: Unknown, 502, "in_doubt", "This request may have run, and no response is on record. Do not send it with a new key.";
}

impl Refusal {
    /// Nothing says that the next attempt will fare no better.
    pub(crate) const VOIDED: Self = Self { retry_after: 0, ..Self::NO_RESULT };

    /// For the payer, whose response with `status` was not kept. An error keeps its status, or it would pass for a success.
    pub(crate) fn unstored(status: u16) -> Self {
        match status {
            400..=999 => Self {
                status,
                message: "This request ran, and ended with this error status. The rest of its response was not kept.",
                ..Self::COMPLETED
            },
            _ => Self::COMPLETED,
        }
    }

    /// For an operator.
    pub(crate) fn describe(self) -> String {
        format!("{} {}: {}", self.status, self.reason, self.message)
    }

    pub(crate) fn lasting(self, wait: Duration) -> Self {
        Self { retry_after: wait.as_secs_f64().ceil() as u32, ..self }
    }
}

impl From<Refusal> for Response<Body> {
    fn from(refusal: Refusal) -> Self {
        let mut response = Response::new(format!("{}: {}\n", refusal.reason, refusal.message).into());
        *response.status_mut() =
            StatusCode::from_u16(refusal.status).expect("the table holds valid statuses");
        let headers = response.headers_mut();
        headers.insert(VERDICT, refusal.verdict.into());
        headers.insert(REASON, HeaderValue::from_static(refusal.reason));
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("text/plain; charset=utf-8"));
        headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
        if matches!(refusal.verdict, Verdict::Running | Verdict::Unavailable) {
            headers.insert(RETRY_AFTER, refusal.retry_after.into());
        } else if refusal == Refusal::BAD_TOKEN {
            headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static(r#"Bearer realm="larkwire""#));
        } else if refusal == Refusal::BAD_PASSWORD {
            headers.insert(
                WWW_AUTHENTICATE,
                HeaderValue::from_static(r#"Basic realm="larkwire", charset="UTF-8""#),
            );
        } else if refusal == Refusal::BAD_API_KEY {
            headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static(r#"ApiKey realm="larkwire""#));
        }
        response
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// By default Chromium or OkHttp send a request again after these, whatever its method. curl and nginx do so after none.
    const INVITING: [u16; 8] = [307, 308, 401, 407, 408, 421, 425, 503];

    #[test]
    fn a_request_that_may_have_run_gets_no_status_that_invites_a_repeat() {
        for refusal in Refusal::ALL.iter().filter(|refusal| !refusal.says_unprocessed()) {
            assert!(!INVITING.contains(&refusal.status), "{}", refusal.describe());
        }
    }
}
