//! Whether a request may say who sent it. The cache and compression are then more careful with its response.
//!
//! A backend may know its caller by any field, so only those that are known to name nobody are passed over.

use crate::config::RouteSettings;
use crate::head::Head;

/// How the names of such fields begin, besides those in [`names_nobody`].
const STARTS: [&str; 8] =
    ["accept", "access-control-", "if-", "sec-ch-", "sec-fetch-", "x-b3-", "x-datadog-", "x-forwarded-"];
/// How the name of a credential in a query ends. Only compression needs these, since a query is part of the cache's key.
const PARAMETER_ENDS: [&str; 9] =
    ["auth", "credential", "jwt", "key", "secret", "session", "sig", "signature", "token"];

/// For a head that no step has changed yet.
pub(crate) fn are_in(head: &Head, rules: &RouteSettings) -> bool {
    let payments = &rules.payments;
    let is_ignored = |name: &[u8]| payments.ignored_headers.iter().any(|it| it.as_str().as_bytes() == name);
    let mut listed = payments.credential_headers.iter().chain(&payments.caller_headers).flatten();
    let mut parameters =
        head.uri.query().unwrap_or_default().split('&').filter_map(|pair| pair.split_once('='));
    rules.checks_callers()
        || head.fields().any(|(name, _)| !names_nobody(name) && !is_ignored(name))
        || listed.any(|name| head.values(name.as_ref()).next().is_some())
        || parameters.any(|(name, _)| is_credential(name.as_bytes()))
}

/// Adds to `text` each setting by which a request that has credentials under other settings may count as having none.
pub(crate) fn spell(rules: &RouteSettings, text: &mut Vec<u8>) {
    let payments = &rules.payments;
    let ignored = payments.ignored_headers.iter().map(|name| (b'-', name));
    let listed = payments.credential_headers.iter().chain(&payments.caller_headers).flatten();
    for (sign, name) in ignored.chain(listed.map(|name| (b'+', name))) {
        text.extend([b' ', sign]);
        text.extend_from_slice(name.as_str().as_bytes());
    }
}

/// What browsers, libraries and tracers write by themselves.
fn names_nobody(name: &[u8]) -> bool {
    matches!(
        name,
        b"b3"
            | b"baggage"
            | b"cache-control"
            | b"cdn-loop"
            | b"content-encoding"
            | b"content-type"
            | b"date"
            | b"dnt"
            | b"early-data"
            | b"origin"
            | b"pragma"
            | b"priority"
            | b"range"
            | b"referer"
            | b"save-data"
            | b"sec-gpc"
            | b"sec-purpose"
            | b"sentry-trace"
            | b"te"
            | b"traceparent"
            | b"tracestate"
            | b"upgrade-insecure-requests"
            | b"user-agent"
            | b"via"
            | b"x-amzn-trace-id"
            | b"x-correlation-id"
            | b"x-request-id"
            | b"x-requested-with"
    ) || STARTS.iter().any(|start| name.starts_with(start.as_bytes()))
}

fn is_credential(name: &[u8]) -> bool {
    let ends_in = |end: &str| {
        name.len() >= end.len() && name[name.len() - end.len()..].eq_ignore_ascii_case(end.as_bytes())
    };
    PARAMETER_ENDS.into_iter().any(ends_in)
}
