//! The headers and cookies that may differ between two attempts of one caller, since no backend knows a caller by them.
//!
//! A name that is missing here costs a replay. One too many can give a response to a stranger. Stored
//! records depend on these lists, so they never change: a route sets `caller_headers` instead.

use super::name::{Name, OPERATION_HEADERS, words};

/// What libraries, browsers and proxies write by themselves, to say how a message is written, carried or traced.
const HEADERS: &[&str] = &[
    "accept",
    "accept-charset",
    "accept-encoding",
    "accept-language",
    "amz-sdk-request",
    "b3",
    "baggage",
    "cache-control",
    "cdn-loop",
    "cf-connecting-ip",
    "cf-ipcountry",
    "cf-ray",
    "cf-visitor",
    "content-digest",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-length",
    "content-md5",
    "content-transfer-encoding",
    "content-type",
    "date",
    "digest",
    "dnt",
    "dpop",
    "early-data",
    "fastly-ff",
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
    "sec-gpc",
    "sentry-trace",
    "signature-input",
    "singularityheader",
    "sw8",
    "sw8-correlation",
    "sw8-x",
    "te",
    "trailer",
    "via",
    "x-amz-cf-id",
    "x-amz-date",
    "x-azure-ref",
    "x-dynatrace",
    "x-firebase-appcheck",
    "x-honeycomb-trace",
    "x-newrelic-transaction",
    "x-requested-with",
    "x-varnish",
    "x-vercel-id",
];
/// What browsers and CDNs say of the network: RFC 7838 section 5, the client hints of the Network Information API, and
/// the viewer's address and port. 0.4.0 counted these, so a caller has that proof too.
pub(super) const OF_THE_NETWORK: [&str; 5] =
    ["alt-used", "cloudfront-viewer-address", "downlink", "ect", "rtt"];
const HEADER_STARTS: &[&str] = &[
    "ot-tracer-",
    "sec-ch-",
    "sec-fetch-",
    "x-b3-",
    "x-datadog-",
    "x-envoy-",
    "x-forwarded-",
    "x-instana-",
    "x-stainless-",
];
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
    "spancontext",
    "spanid",
    "timestamp",
    "tracecontext",
    "traceid",
    "traceparent",
    "tracestate",
    "useragent",
    "xsrftoken",
];
/// The names of load balancers' and CDNs' cookies. Their logins have names that start alike.
const COOKIES: &[&str] = &[
    "applicationgatewayaffinity",
    "applicationgatewayaffinitycors",
    "arraffinity",
    "arraffinitysamesite",
    "awsalb",
    "awsalbapp",
    "awsalbcors",
    "awsalbtg",
    "awsalbtgcors",
    "awselb",
    "awselbcors",
    "cfbm",
    "cfclearance",
    "cflb",
    "cfobinfo",
    "cfruid",
    "cfuseob",
    "cfuvid",
    "gcilb",
    "gclb",
    "haproxycookie",
    "traefiklbcookie",
];
/// How those start whose names end in a pool's or a challenge's.
const COOKIE_STARTS: &[&str] = &["bigipserver", "cfchl", "ingresscookie", "stickysession", "xmapping"];
/// The first words by which analytics mark their cookies.
const COOKIE_MAKERS: &[&str] = &["fbp", "ga", "gat", "gcl", "gid", "utm"];
/// The words for a server or a preference. A name must have no others, since an app may use any of these in its own.
const COOKIE_WORDS: &[&str] = &[
    "affinity",
    "backend",
    "balanceid",
    "balancer",
    "consent",
    "dc",
    "do",
    "haproxy",
    "ingress",
    "lang",
    "language",
    "lb",
    "locale",
    "node",
    "pool",
    "region",
    "route",
    "routeid",
    "server",
    "serverid",
    "srv",
    "srvid",
    "sticky",
    "theme",
    "traefik",
    "tz",
    "upstream",
];

/// Those that name the operation are part of the request instead.
pub(super) fn is_header(name: &str) -> bool {
    HEADERS.contains(&name)
        || OPERATION_HEADERS.contains(&name)
        || HEADER_STARTS.iter().any(|start| name.starts_with(start))
        || Name::new(name).ends_in_any(PER_ATTEMPT_ENDS)
}

pub(super) fn is_cookie(label: &str) -> bool {
    let (name, words) = (Name::new(label), words(label));
    COOKIES.contains(&words.concat().as_str())
        || name.starts_with_any(COOKIE_STARTS)
        || name.ends_in_any(PER_ATTEMPT_ENDS)
        || words.first().is_some_and(|first| {
            COOKIE_MAKERS.contains(&first.as_str())
                || words.iter().all(|word| COOKIE_WORDS.contains(&word.as_str()))
        })
}

/// The part of a signature's header that names the signer (RFC 9421 section 2.3, and its drafts). With several, it is
/// all of the header.
pub(super) fn signer<'a>(name: &str, value: &'a [u8]) -> Option<&'a [u8]> {
    let is_key_id = |part: &&[u8]| part.get(..6).is_some_and(|name| name.eq_ignore_ascii_case(b"keyid="));
    let mut signers = value.split(|byte| b";,".contains(byte)).map(<[u8]>::trim_ascii).filter(is_key_id);
    let first = signers.next().filter(|_| matches!(name, "signature" | "signature-input"))?;
    Some(if signers.next().is_some() { value } else { first })
}
