//! A gateway's steps on every route, for the seeds that draw them, and what they promise both ends.
//!
//! Each start or reload picks a version, which is both the prefix that paths are given and a header. So a payment's retry
//! often meets other steps than its first attempt did.

use std::fs;

use http::request::Parts;
use http::{HeaderMap, HeaderName, HeaderValue, Method, Uri};

use larkwire::client::REPLAY_LIMIT;

use crate::story::{self, WORLD};
use crate::world::world;

const VERSION: &str = "gate-version";
const USER: &str = "gate-user";
const GRANT: &str = "access-control-allow-origin";
/// What every app sends, and no backend may get.
const FORGED: [(&str, &str); 4] =
    [(VERSION, "9"), ("gate_version", "9"), (USER, "mallory"), ("gate.user", "mallory")];
/// Ways to paths that no phone may reach.
pub(crate) const FENCED: [&str; 6] =
    ["/fenced/a", "/fenced.json", "/open/fenced/a", "/open/%66enced", "/open/shut/a", "/moved"];

pub(crate) const OPEN_FILE: &str = "/static/open.bin";
/// The names of a file that no phone may get.
pub(crate) const CLOSED_FILE: [&str; 3] = ["/static/index.html", "/static/%69ndex.html", "/static"];
pub(crate) const LOCKS: [Lock; 2] = [
    Lock { path: "/partners", header: "x-api-key", right: "key-1", wrong: "key-2" },
    // These are `ann:one` and `ann:two`.
    Lock {
        path: "/staff",
        header: "authorization",
        right: "Basic YW5uOm9uZQ==",
        wrong: "Basic YW5uOnR3bw==",
    },
];

/// A route that asks for a secret in a header.
#[derive(Clone, Copy)]
pub(crate) struct Lock {
    pub(crate) path: &'static str,
    pub(crate) header: &'static str,
    pub(crate) right: &'static str,
    pub(crate) wrong: &'static str,
}

/// Writes the files that [`tables`] names.
pub(crate) fn write_files() {
    fs::create_dir("static").expect("the folder can be written in");
    for (name, content) in [
        ("api-keys", &b"key-1"[..]),
        ("passwords", b"ann:{PLAIN}one"),
        (&OPEN_FILE[1..], &open_file()),
        (&CLOSED_FILE[0][1..], b"secret"),
    ] {
        fs::write(name, content).expect("the folder can be written in");
    }
}

/// It is so long that only a range can continue it.
pub(crate) fn open_file() -> Vec<u8> {
    (0..REPLAY_LIMIT as u32 / 3).flat_map(u32::to_le_bytes).collect()
}

/// For each route that calls use.
pub(crate) fn route_lines(version: Option<u8>, path: &str) -> String {
    version.map_or_else(String::new, |version| {
        format!("presets = ['gate']\nrewrite_prefix = '/v{version}{path}'")
    })
}

/// For a route's `user`.
pub(crate) fn claim_header(version: Option<u8>) -> String {
    version.map_or_else(String::new, |_| format!(", header = '{USER}'"))
}

/// For the end of an edge's file.
pub(crate) fn tables(version: Option<u8>, host: &str) -> String {
    let Some(version) = version else { return String::new() };
    let route = |path| format!("[[route]]\nhost = '{host}'\npool = 'main'\npath = '{path}'");
    let [partners, staff] =
        LOCKS.map(|lock| format!("{}\n{}", route(lock.path), route_lines(Some(version), lock.path)));
    format!(
        "{partners}
        api_keys = {{ file = '../api-keys' }}
        {staff}
        passwords = '../passwords'
        {}
        files = '../static'
        [[route]]
        host = '{host}'
        exact_path = '{}'
        respond = {{ status = 404 }}
        {}
        allow_from = ['192.0.2.0/24']
        {}
        rewrite_prefix = '/'
        {}
        respond = {{ status = 404 }}
        {}
        respond = {{ status = 308, headers = {{ location = '/' }} }}
        [preset.gate]
        methods = ['GET', 'POST', 'PUT', 'PATCH', 'DELETE']
        cors = {{ origins = ['https://*.app.test'] }}
        request_headers = {{ set = {{ {VERSION} = '{version}' }} }}",
        route("/static"),
        CLOSED_FILE[0],
        route("/fenced"),
        route("/open"),
        route("/shut"),
        route("/moved"),
    )
}

/// Adds what an app sends besides its call's own headers.
pub(crate) fn forge(headers: &mut HeaderMap, phone: usize) {
    if world().settings.has_steps {
        headers.extend(
            FORGED.map(|(name, value)| (HeaderName::from_static(name), HeaderValue::from_static(value))),
        );
        headers.insert("origin", origin(phone).parse().expect("it is a value"));
    }
}

/// Checks that a request has had its steps, once, and gives it its client's path again.
pub(crate) fn arrive(head: &mut Parts, settle_path: &str) {
    let is_probe =
        matches!((&head.method, head.uri.path()), (&Method::OPTIONS, "/") | (&Method::GET, "/health"));
    if !world().settings.has_steps || is_probe {
        return;
    }
    let is_forged =
        FORGED.iter().any(|(name, value)| head.headers.get_all(*name).iter().any(|it| it == value));
    check!(WORLD, !is_forged, "a forged header has reached a backend: {head:?}");
    let [version] = Vec::from_iter(head.headers.get_all(VERSION))[..] else {
        story::fail(WORLD, format_args!("a request has not had its steps once: {head:?}"))
    };
    if head.uri.path() != settle_path {
        let prefix = format!("/v{}", version.to_str().expect("it is a digit"));
        let target = head.uri.path_and_query().and_then(|target| target.as_str().strip_prefix(&prefix));
        let Some(target) = target else {
            story::fail(WORLD, format_args!("a path is not under {prefix}: {head:?}"))
        };
        head.uri = target.parse().expect("it is a path");
    }
}

/// For a call that `user` has sent to `uri`, and that has reached a backend with these headers.
pub(crate) fn check_claim(subject: &str, uri: &Uri, user: &str, headers: &HeaderMap) {
    let settings = &world().settings;
    let has_user = uri.host().is_some_and(|host| settings.checks_user_at(host))
        && ["/payments", "/tiles"].iter().any(|prefix| uri.path().starts_with(prefix));
    let expected = Vec::from_iter((settings.has_steps && has_user).then_some(user));
    let claims = Vec::from_iter(headers.get_all(USER));
    check!(subject, claims == expected, "a call has come as {claims:?}, and not as {expected:?}");
}

/// A backend's own idea of who may read its response.
pub(crate) fn grant_all(headers: &mut HeaderMap) {
    if world().settings.has_steps {
        headers.insert(GRANT, HeaderValue::from_static("*"));
    }
}

/// For a backend's answer that has reached an app, from whichever store.
pub(crate) fn check_grant(subject: &str, phone: usize, headers: &HeaderMap) {
    let grants = Vec::from_iter(headers.get_all(GRANT));
    check!(subject, grants.iter().all(|it| **it == origin(phone)), "phone-{phone} is granted {grants:?}");
    if !grants.is_empty() {
        story::count(format_args!("a response has had its steps"));
    }
}

fn origin(phone: usize) -> String {
    format!("https://p{phone}.app.test")
}
