//! Whatever its protocol, a request gets the same answer and reaches its backend the same.
//!
//! Three edges are set up alike, and each is sent the same seeded requests over one protocol.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use h2::client::SendRequest;
use http::HeaderMap;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rcgen::{KeyPair, PKCS_ED25519};
use serde_json::json;

use crate::support::{Exchange, Mock, Site, request, soon};
use crate::tcp_clients::http2;
use crate::users::{claims, per_user, public_key, token};

const ROUTES: &str = "
[[route]]
path = '/open'
[[route]]
path = '/cached'
cache = true
[[route]]
path = '/cached/own'
cache = true
user = { jwks = 'jwks.json', audience = 'pay' }
[[route]]
path = '/cached/few'
cache = true
rate_limit = { requests = 20, per = '1000h', by = 'address' }
[[route]]
path = '/pay'
require_key = true
refused_statuses = []
";

const METHODS: &[&str] =
    &["GET", "GET", "GET", "GET", "GET", "GET", "HEAD", "OPTIONS", "POST", "PUT", "DELETE"];
const PREFIXES: &[&str] = &["/open", "/cached", "/cached", "/cached", "/cached/own", "/cached/few", "/pay"];
const ODD_PREFIXES: &[&str] = &[
    "/none",
    "/cached/OWN",
    "/cached/own.json",
    "/cached/%6fwn",
    "/open/../pay",
    "/cached;a/own",
    "/cached/a.php/own",
];
const QUERIES: &[&str] = &["?v=2", "?_method=POST", "?a=1;_method=get"];
const FIELDS: &[(&str, &[&str])] = &[
    ("accept", &["*/*", "a/b, Text/Event-Stream;q=1"]),
    ("accept-language", &["de", "en"]),
    ("authorization", &["Bearer none", "NTLM abc"]),
    ("cache-control", &["no-cache", "no-store", "max-age=100000", "min-fresh=100000"]),
    ("cookie", &["a=1", "b=2; c=3"]),
    ("if-match", &["\"1\""]),
    ("if-none-match", &["\"1\"", "W/\"2\", \"3\"", "*"]),
    ("if-range", &["\"1\"", "\"2\""]),
    ("range", &["bytes=2-9", "bytes=-5", "bytes=999999-", "bytes=0-1,4-5"]),
    ("te", &["trailers"]),
    ("x-http-method-override", &["DELETE", "GET"]),
    ("x_method.override", &["post"]),
    ("x-request-id", &["1", "2"]),
    ("larkwire-order", &["7"]),
    ("larkwire-handle", &["h"]),
    ("larkwire-query", &["padding", "other"]),
    ("larkwire-secret", &["the-secret-of-ann"]),
    ("larkwire-wary", &["?1"]),
];
/// No backend may see this value.
const FORGED: &str = "forged";
const FORGEABLE: &[&str] = &[
    "x-forwarded-for",
    "x_forwarded_host",
    "x-real-ip",
    "forwarded",
    "proxy-authorization",
    "script_name",
    "larkwire-user",
];
const RESPONSES: &[&str] = &[
    "200 \r\ncache-control: public, max-age=3600\r\netag: \"1\"",
    "200 \r\ncache-control: public, max-age=3600\r\nvary: accept-language\r\nx-two: a\r\nx-two: b",
    "200 \r\ncache-control: s-maxage=3600\r\nage: 7200\r\netag: \"1\"",
    "200 \r\ncache-control: private\r\nlarkwire-verdict: forged\r\nkeep-alive: forged",
    "404 \r\ncache-control: public, max-age=3600\r\nconnection: x-hop\r\nx-hop: forged",
    "500 \r\nset-cookie: a=1",
];

#[derive(Debug)]
struct Asked {
    method: &'static str,
    target: String,
    fields: Vec<(&'static str, String)>,
    body: &'static str,
}

/// Each name with its values in order.
type Named = BTreeMap<String, Vec<String>>;

#[derive(Debug, PartialEq)]
struct Outcome {
    status: u16,
    fields: Named,
    body: Vec<u8>,
    /// The request line, fields and body of each request that the backend got.
    forwarded: Vec<(String, Named, Vec<u8>)>,
}

enum Door {
    Http3,
    Http2(SendRequest<Bytes>),
    Http1,
}

type Seen = Arc<Mutex<Vec<(String, Named, Vec<u8>)>>>;

struct Rig {
    site: Site,
    door: Door,
    seen: Seen,
    _backend: Mock,
}

fn draw(random: &mut StdRng, token: &str) -> Asked {
    let method = *METHODS.choose(random).unwrap();
    let prefix = if random.random_bool(0.1) { ODD_PREFIXES } else { PREFIXES }.choose(random).unwrap();
    let query = if random.random_bool(0.1) { QUERIES.choose(random).unwrap() } else { "" };
    let mut fields = Vec::new();
    for _ in 0..random.random_range(0..4) {
        let (name, values) = FIELDS.choose(random).unwrap();
        fields.push((*name, values.choose(random).unwrap().to_string()));
    }
    if random.random_bool(0.3) {
        fields.push((*FORGEABLE.choose(random).unwrap(), FORGED.into()));
    }
    if random.random_bool(0.4) {
        fields.push(("authorization", token.into()));
    }
    let body = if matches!(method, "POST" | "PUT") { "a body" } else { "" };
    Asked { method, target: format!("{prefix}/{}{query}", random.random_range(0..12)), fields, body }
}

fn named<'a>(fields: impl Iterator<Item = (&'a str, &'a [u8])>, left_out: &[&str]) -> Named {
    let mut named = Named::new();
    for (name, value) in fields.filter(|(name, _)| !left_out.contains(name)) {
        named.entry(name.into()).or_default().push(String::from_utf8_lossy(value).into());
    }
    named
}

/// Less what depends on the moment or on the protocol.
fn of_response<'a>(fields: impl Iterator<Item = (&'a str, &'a [u8])>) -> Named {
    let mut named = named(fields, &["alt-svc", "connection", "transfer-encoding", "server"]);
    for name in ["date", "age", "retry-after"] {
        named.entry(name.into()).and_modify(|values| values.fill(String::new()));
    }
    named
}

fn of_map(map: &HeaderMap) -> Named {
    of_response(map.iter().map(|(name, value)| (name.as_str(), value.as_bytes())))
}

fn unchunked(mut text: &str) -> Vec<u8> {
    let mut body = Vec::new();
    while let Some((size, rest)) = text.split_once("\r\n") {
        let (chunk, rest) = rest.split_at(usize::from_str_radix(size, 16).unwrap());
        body.extend(chunk.bytes());
        text = &rest[2..];
    }
    body
}

/// Its answer depends only on the path and on the edge's condition.
async fn play_backend(mut exchange: Exchange, seen: Seen) {
    let lines = exchange.lines();
    let fields = lines[1..].iter().map(|line| line.split_once(": ").unwrap());
    let fields = named(fields.map(|(name, value)| (name, value.as_bytes())), &["via"]);
    let is_confirmed = fields.get("if-none-match").is_some_and(|tags| tags == &["\"1\""]);
    let upload = exchange.body().await;
    seen.lock().unwrap().push((lines[0].clone(), fields, upload));
    let target = lines[0].split(' ').nth(1).unwrap();
    let mut random = StdRng::seed_from_u64(BuildHasherDefault::<DefaultHasher>::new().hash_one(target));
    let head = RESPONSES.choose(&mut random).unwrap();
    let body = format!("{target} ").repeat(*[0, 3, 400].choose(&mut random).unwrap());
    let response = if is_confirmed && head.contains("etag") {
        "HTTP/1.1 304 \r\netag: \"1\"\r\nage: 7200\r\nconnection: close\r\n\r\n".into()
    } else {
        let sent = if lines[0].starts_with("HEAD") { "" } else { &body };
        format!("HTTP/1.1 {head}\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{sent}", body.len())
    };
    exchange.write(response).await;
    exchange.rest().await;
}

impl Rig {
    async fn start(issuer: &KeyPair, door: impl AsyncFnOnce(&Site) -> Door) -> Self {
        let folder = per_user().await;
        std::fs::write(folder.path().join("jwks.json"), json!({"keys": [public_key(issuer)]}).to_string())
            .unwrap();
        let mut backend = Mock::start();
        let site =
            Site::start_in(folder, &format!("[pool.main]\nbackends = ['{}']\n{ROUTES}", backend.url)).await;
        let seen = Seen::default();
        let (mut exchanges, noted) = (backend.take_exchanges(), seen.clone());
        tokio::spawn(async move {
            while let Some(exchange) = exchanges.recv().await {
                tokio::spawn(play_backend(exchange, noted.clone()));
            }
        });
        Self { door: door(&site).await, site, seen, _backend: backend }
    }

    async fn ask(&mut self, asked: &Asked) -> Outcome {
        let length = asked.body.len().to_string();
        let mut fields = Vec::from_iter(asked.fields.iter().map(|(name, value)| (*name, value.as_str())));
        fields.extend((!asked.body.is_empty()).then_some(("content-length", &*length)));
        let request = request(asked.method, &asked.target, &fields, asked.body);
        let (status, mut fields, body) = match &mut self.door {
            Door::Http3 => {
                let answer = self.site.ask(request).await;
                (answer.status, of_map(&answer.headers), answer.body.into_bytes())
            }
            Door::Http2(client) => {
                let (response, mut upload) =
                    client.send_request(request.map(drop), asked.body.is_empty()).unwrap();
                if !asked.body.is_empty() {
                    upload.send_data(asked.body.into(), true).ok();
                }
                let (head, mut stream) = response.await.unwrap().into_parts();
                let mut body = Vec::new();
                while let Some(Ok(data)) = stream.data().await {
                    stream.flow_control().release_capacity(data.len()).unwrap();
                    body.extend(data);
                }
                (head.status.as_u16(), of_map(&head.headers), body)
            }
            Door::Http1 => {
                let lines =
                    String::from_iter(fields.iter().map(|(name, value)| format!("{name}: {value}\r\n")));
                let Asked { method, target, body, .. } = asked;
                let text = format!(
                    "{method} {target} HTTP/1.1\r\nhost: api.test\r\nconnection: close\r\n{lines}\r\n{body}"
                );
                let text = self.site.send_http1(&text).await.unwrap();
                let (head, body) = text.split_once("\r\n\r\n").unwrap();
                let fields = head.lines().skip(1).map(|line| line.split_once(": ").unwrap());
                let fields = of_response(fields.map(|(name, value)| (name, value.as_bytes())));
                let is_chunked = head.contains("transfer-encoding: chunked");
                (head[9..12].parse().unwrap(), fields, if is_chunked { unchunked(body) } else { body.into() })
            }
        };
        // Otherwise it only frames the body, as chunks do.
        if asked.method != "HEAD" || fields.contains_key("larkwire-verdict") {
            fields.remove("content-length");
        }
        Outcome { status, fields, body, forwarded: std::mem::take(&mut self.seen.lock().unwrap()) }
    }
}

/// What must hold even if all three protocols went wrong alike.
fn check_guards(asked: &Asked, outcome: &Outcome, token: &str) {
    let sent = outcome.forwarded.iter().map(|(_, fields, _)| fields);
    let mut values = sent.chain([&outcome.fields]).flat_map(Named::values).flatten();
    assert!(!values.any(|value| value == FORGED), "{asked:?}: {outcome:?}");
    let is_served = outcome.fields.contains_key("cache-status") || !outcome.forwarded.is_empty();
    let tokens = Vec::from_iter(asked.fields.iter().filter(|it| it.0 == "authorization").map(|it| &it.1));
    if asked.target.to_lowercase().replace("%6f", "o").contains("/cached/own") && tokens != [token] {
        assert!(!is_served, "{asked:?}: {outcome:?}");
    }
    let means_post = asked.method == "POST"
        || asked.target.ends_with("_method=POST")
        || asked.fields.iter().any(|it| it.0 == "x_method.override");
    if means_post {
        assert!(!outcome.fields.contains_key("cache-status"), "{asked:?}: {outcome:?}");
        assert!(!is_served || !asked.target.starts_with("/pay"), "{asked:?}: {outcome:?}");
    }
}

#[tokio::test]
async fn each_protocol_gets_the_same_answer_and_sends_its_backend_the_same_request() {
    let issuer = KeyPair::generate_for(&PKCS_ED25519).unwrap();
    let token = token(&issuer, &claims("ann"));
    let mut kinds = BTreeMap::<String, usize>::new();
    for seed in 0..3 {
        let mut http3 = Rig::start(&issuer, async |_| Door::Http3).await;
        let mut over_tcp = [
            Rig::start(&issuer, async |site| Door::Http2(http2(site).await)).await,
            Rig::start(&issuer, async |_| Door::Http1).await,
        ];
        let mut random = StdRng::seed_from_u64(seed);
        for _ in 0..500 {
            let asked = draw(&mut random, &token);
            let outcome = soon("an answer", http3.ask(&asked)).await;
            check_guards(&asked, &outcome, &token);
            for (rig, protocol) in over_tcp.iter_mut().zip(["HTTP/2", "HTTP/1.1"]) {
                assert_eq!(
                    soon("an answer", rig.ask(&asked)).await,
                    outcome,
                    "seed {seed}, {protocol}: {asked:?}"
                );
            }
            let said = ["cache-status", "larkwire-reason"].iter().flat_map(|name| outcome.fields.get(*name));
            for kind in said.flatten().cloned().chain([outcome.status.to_string()]) {
                *kinds.entry(kind.replace("larkwire; ", "")).or_default() += 1;
            }
        }
    }
    let of_cache = ["hit", "fwd=miss", "fwd=bypass", "fwd=stale; fwd-status=304", "206", "304", "416"];
    for kind in of_cache.iter().chain(&["bad_token", "bad_path", "no_key", "no_route", "rate_limited"]) {
        assert!(kinds.contains_key(*kind), "no request came to {kind}: {kinds:?}");
    }
}
