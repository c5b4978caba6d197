//! The headers and cookies that may differ between two attempts of one caller, since no backend knows a caller by them.
//!
//! A name that is missing here costs a replay. One too many can give a response to a stranger.

use super::name::{Name, OPERATION_HEADERS};

/// What libraries, browsers and proxies write by themselves, to say how a message is written, carried or traced.
const HEADERS: &[&str] = &[
    "accept",
    "amz-sdk-request",
    "b3",
    "baggage",
    "cache-control",
    "cdn-loop",
    "cf-connecting-ip",
    "cf-ipcountry",
    "cf-ray",
    "cf-visitor",
    "date",
    "digest",
    "dnt",
    "dpop",
    "early-data",
    "grpc-accept-encoding",
    "grpc-encoding",
    "grpc-previous-rpc-attempts",
    "grpc-timeout",
    "grpc-trace-bin",
    "idempotency-key",
    "newrelic",
    "pragma",
    "priority",
    "referer",
    "repr-digest",
    "request-context",
    "save-data",
    "sentry-trace",
    "signature-input",
    "te",
    "traceparent",
    "tracestate",
    "trailer",
    "via",
    "x-amz-date",
    "x-cloud-trace-context",
    "x-firebase-appcheck",
    "x-requested-with",
];
const HEADER_STARTS: &[&str] =
    &["accept-", "content-", "sec-", "x-b3-", "x-datadog-", "x-envoy-", "x-forwarded-", "x-stainless-"];
/// How the names of values end that are made anew for each attempt.
const PER_ATTEMPT_ENDS: &[&str] = &[
    "attempt",
    "attempts",
    "captchatoken",
    "correlationid",
    "csrf",
    "csrftoken",
    "invocationid",
    "nonce",
    "requestid",
    "requeststart",
    "retries",
    "retry",
    "retrycount",
    "signature",
    "spanid",
    "timestamp",
    "traceid",
    "useragent",
    "xsrftoken",
];
/// Words in the names of cookies that load balancers, CDNs and analytics set, and that hold preferences.
const COOKIE_WORDS: &[&str] = &[
    "backend", "cf", "cfruid", "cflb", "cfuvid", "consent", "dc", "fbp", "ga", "gat", "gcl", "gclb", "gcilb",
    "gid", "lang", "language", "lb", "locale", "node", "nsc", "pool", "region", "route", "routeid", "server",
    "serverid", "srv", "srvid", "theme", "tz", "upstream", "utm",
];
/// The same, for what can be any part of such a name.
pub(super) const COOKIE_PARTS: &[&str] = &[
    "affinity",
    "awsalb",
    "awselb",
    "balanc",
    "bigipserver",
    "haproxy",
    "ingress",
    "sticky",
    "traefik",
    "xmapping",
];

/// Those that name the operation are part of the request instead.
pub(super) fn is_header(name: &str) -> bool {
    HEADERS.contains(&name)
        || OPERATION_HEADERS.contains(&name)
        || HEADER_STARTS.iter().any(|start| name.starts_with(start))
        || Name::new(name).ends_in_any(PER_ATTEMPT_ENDS)
}

pub(super) fn is_cookie(label: &str) -> bool {
    let name = Name::new(label);
    has_cookie_word(label) || name.has_any(COOKIE_PARTS) || name.ends_in_any(PER_ATTEMPT_ENDS)
}

pub(super) fn has_cookie_word(label: &str) -> bool {
    let mut words = label.split(|letter: char| !letter.is_ascii_alphabetic());
    words.any(|word| COOKIE_WORDS.iter().any(|it| it.eq_ignore_ascii_case(word)))
}
