//! `compress`. Each body is read by another library than made it, where there is one.

use std::future::pending;
use std::io::{Read, Write};

use bytes::Bytes;
use http::{HeaderMap, Request};
use http_body_util::BodyExt;
use larkwire::Body;
use larkwire::client::REPLAY_LIMIT;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::cache::{PUBLIC, response};
use crate::support::{Mock, Site, next_data, payment, request, with};

const JSON: &str = "content-type: application/json";
const MODIFIED: &str = "Wed, 21 Oct 2015 07:28:00 GMT";
const ANY: (&str, &str) = ("accept-encoding", "gzip, deflate, br, zstd");

struct Got {
    status: u16,
    headers: HeaderMap,
    sent: Bytes,
}

impl Got {
    async fn of(response: http::Response<Body>) -> Self {
        let (head, body) = response.into_parts();
        Self {
            status: head.status.as_u16(),
            headers: head.headers,
            sent: body.bytes(usize::MAX).await.unwrap(),
        }
    }

    fn field(&self, name: &str) -> String {
        Vec::from_iter(self.headers.get_all(name).iter().map(|value| value.to_str().unwrap())).join(", ")
    }

    fn coding(&self) -> String {
        self.field("content-encoding")
    }

    fn text(&self) -> String {
        let sent = &self.sent[..];
        let mut reader: Box<dyn Read> = match &*self.coding() {
            "" => Box::new(sent),
            "gzip" => Box::new(flate2::read::GzDecoder::new(sent)),
            "br" => Box::new(brotli_decompressor::Decompressor::new(sent, 4096)),
            "zstd" => Box::new(ruzstd::decoding::StreamingDecoder::new(sent).unwrap()),
            other => panic!("nobody has asked for {other}"),
        };
        let mut text = String::new();
        reader.read_to_string(&mut text).unwrap();
        text
    }
}

fn text(length: usize) -> String {
    let mut random = StdRng::seed_from_u64(length as u64);
    let mut text = String::new();
    while text.len() < length {
        text += &format!("{{\"stop\":{},\"open\":true}},", random.random_range(0..5000));
    }
    text.truncate(length);
    text
}

fn get(target: &str, headers: &[(&str, &str)]) -> Request<Body> {
    request("GET", target, headers, ())
}

async fn forward(site: &Site, backend: &mut Mock, request: Request<Body>, reply: &str) -> Got {
    let response = site.open(request);
    let read = async { Got::of(response.await.unwrap().unwrap()).await };
    tokio::join!(async { backend.next().await.respond(reply).await }, read).1
}

async fn hit(site: &Site, request: Request<Body>) -> Got {
    let got = Got::of(site.phone.send(request).await.unwrap()).await;
    assert_eq!(got.field("cache-status"), "larkwire; hit");
    got
}

#[tokio::test]
async fn a_body_of_any_length_arrives_whole_in_each_coding_with_a_head_that_is_true_of_it() {
    let (site, mut backend) = Site::with_mock("compress = true").await;
    let fields = format!("{JSON}\r\netag: \"7\"\r\naccept-ranges: bytes\r\ncontent-md5: x\r\nvary: origin");
    for length in [256, 4096, 4097, 65_536, 65_537, 700_000] {
        for (method, coding) in [("GET", "gzip"), ("GET", "br"), ("POST", "zstd")] {
            let asked = request(method, "/stops", &[("accept-encoding", coding)], ());
            let got = forward(&site, &mut backend, asked, &response(200, &fields, &text(length))).await;
            assert_eq!(got.coding(), coding);
            assert!(got.text() == text(length) && got.sent.len() < length / 2, "{length} in {coding}");
            let head = ["etag", "vary", "accept-ranges", "content-md5"].map(|name| got.field(name));
            assert_eq!(head, ["W/\"7\"", "origin, accept-encoding", "", ""]);
        }
    }
}

#[tokio::test]
async fn the_coding_is_one_that_the_client_likes_best() {
    let (site, mut backend) = Site::with_mock("compress = true").await;
    let cases = [
        ("gzip, br, zstd", "zstd"),
        ("GZIP", "gzip"),
        ("zstd;q=0, gzip", "gzip"),
        ("br;q=0.4, gzip; q=0.8", "gzip"),
        ("*", "gzip"),
        ("*, gzip;q=0", ""),
        ("gzip;q=0.5, identity", ""),
        ("gzip;q=NaN", ""),
        ("deflate, gzipped", ""),
        ("", ""),
    ];
    for (accepted, coding) in cases {
        let asked = get("/stops", &[("accept-encoding", accepted)]);
        let got = forward(&site, &mut backend, asked, &response(200, JSON, &text(2000))).await;
        assert_eq!([got.coding(), got.field("vary"), got.text()], [coding, "accept-encoding", &text(2000)]);
    }
}

#[tokio::test]
async fn what_may_not_be_compressed_passes_byte_for_byte() {
    let (site, mut backend) = Site::with_mock("compress = true\ncredential_headers = ['x-badge']").await;
    let with_field = |field| get("/a", &[ANY, field]);
    let cases = [
        (with(payment(), &[ANY]), 200, format!("{JSON}\r\n{PUBLIC}")),
        (get("/a", &[ANY]), 206, format!("{JSON}\r\ncontent-range: bytes 0-1999/9000")),
        (with_field(("range", "bytes=5-")), 200, JSON.into()),
        (get("/a", &[ANY]), 200, "content-type: text/event-stream".into()),
        (with_field(("accept", "text/event-stream")), 200, JSON.into()),
        (get("/a", &[ANY]), 200, "content-type: application/grpc-web+json".into()),
        (get("/a", &[ANY]), 200, format!("{JSON}\r\ncache-control: public, No-Transform")),
        (with_field(("cache-control", "no-transform")), 200, JSON.into()),
        (get("/a", &[ANY]), 200, "content-type: image/png".into()),
        (get("/a", &[ANY]), 200, "x-no: type".into()),
        (get("/a", &[ANY]), 200, format!("{JSON}\r\ncontent-encoding: other")),
        (with_field(("authorization", "Bearer ann")), 200, JSON.into()),
        (with_field(("cookie", "a=1")), 200, format!("{JSON}\r\ncache-control: max-age=60")),
        (with_field(("x-api-key", "1")), 200, format!("{JSON}\r\ncache-control: public, private")),
        (with_field(("x-badge", "1")), 200, JSON.into()),
        (get("/a?access_token=1", &[ANY]), 200, JSON.into()),
    ];
    for (asked, status, fields) in cases {
        let case = format!("{asked:?}, {fields}");
        let reply = response(status, &format!("{fields}\r\netag: \"7\""), &text(2000));
        let got = forward(&site, &mut backend, asked, &reply).await;
        assert!(got.sent == text(2000) && got.status == status && got.field("etag") == "\"7\"", "{case}");
    }
    let short = forward(&site, &mut backend, get("/a", &[ANY]), &response(200, JSON, &text(255))).await;
    assert_eq!(short.sent, text(255));
    let reply = response(200, &format!("{JSON}\r\n{PUBLIC}"), &text(2000));
    assert_eq!(forward(&site, &mut backend, with_field(("cookie", "a=1")), &reply).await.coding(), "zstd");
    let (site, mut backend) = Site::with_mock("").await;
    let by_default = forward(&site, &mut backend, get("/a", &[ANY]), &reply).await;
    assert!(by_default.sent == text(2000) && by_default.field("vary").is_empty());
}

#[tokio::test]
async fn what_a_backend_has_sent_can_be_read_before_it_goes_on_and_a_break_is_an_error() {
    let (site, mut backend) = Site::with_mock("compress = true").await;
    let response = site.open(get("/progress", &[("accept-encoding", "gzip")]));
    let mut exchange = backend.next().await;
    exchange.write(format!("HTTP/1.1 200 \r\n{JSON}\r\ntransfer-encoding: chunked\r\n\r\n")).await;
    let mut body = response.await.unwrap().unwrap().into_body();
    let mut decoder = flate2::write::GzDecoder::new(Vec::new());
    for step in ["first", "other"] {
        exchange.write(format!("5\r\n{step}\r\n")).await;
        while !decoder.get_ref().ends_with(step.as_bytes()) {
            decoder.write_all(&next_data(&mut body).await).unwrap();
            decoder.flush().unwrap();
        }
    }
    drop(exchange);
    assert!(body.collect().await.is_err());
}

#[tokio::test]
async fn a_client_is_told_that_its_compressed_copy_still_holds() {
    let (site, mut backend) = Site::with_mock("compress = true").await;
    for tag in ["W/\"7\"", "\"7\""] {
        let asked = get("/a", &[ANY, ("if-none-match", tag)]);
        let got = forward(&site, &mut backend, asked, "HTTP/1.1 304 \r\netag: \"7\"\r\n\r\n").await;
        assert_eq!((got.status, &*got.field("etag"), &*got.coding()), (304, tag, ""));
    }
}

#[tokio::test]
async fn one_fetch_serves_every_coding_and_each_is_made_once() {
    let (site, mut backend) = Site::with_mock("cache = true\ncompress = true").await;
    for length in [3000, 300_000] {
        let path = &format!("/{length}");
        let reply = response(
            200,
            &format!("{JSON}\r\n{PUBLIC}\r\netag: \"7\"\r\nlast-modified: {MODIFIED}"),
            &text(length),
        );
        let first = forward(&site, &mut backend, get(path, &[ANY]), &reply).await;
        assert!(first.text() == text(length) && !first.coding().is_empty());
        for coding in ["br", "zstd", "gzip"] {
            let ask = || hit(&site, get(path, &[("accept-encoding", coding)]));
            let [one, other] = <[_; 2]>::from(tokio::join!(ask(), ask()));
            assert!(one.coding() == coding && one.text() == text(length) && one.sent == other.sent);
            // Only a form that is kept has a length before it is made.
            let kept = ask().await;
            assert!(kept.sent == one.sent && kept.field("content-length") == one.sent.len().to_string());
            assert_eq!([kept.field("etag"), kept.field("vary")], ["W/\"7\"", "accept-encoding"]);
        }
        let plain = hit(&site, get(path, &[])).await;
        assert!(plain.sent == text(length) && plain.field("etag") == "\"7\"");
        let part = hit(&site, get(path, &[ANY, ("range", "bytes=10-999")])).await;
        assert!(part.status == 206 && part.sent == text(length)[10..1000]);
        let resumed = hit(&site, get(path, &[ANY, ("range", "bytes=10-"), ("if-range", MODIFIED)])).await;
        assert!(resumed.status == 200 && resumed.text() == text(length));
        let known = hit(&site, get(path, &[ANY, ("if-none-match", "W/\"7\"")])).await;
        assert_eq!((known.status, &*known.field("etag")), (304, "W/\"7\""));
        let head = hit(&site, request("HEAD", path, &[ANY], ())).await;
        assert_eq!([head.coding(), head.field("content-length")], ["", &length.to_string()]);
    }
    assert_eq!(backend.requests(), 2);
    site.admin_with("POST", "/purge?prefix=/").await;
    site.metric("larkwire_cache_bytes 0").await;
    let reply = response(200, &format!("{JSON}\r\n{PUBLIC}"), &text(3001));
    assert_eq!(forward(&site, &mut backend, get("/3000", &[ANY]), &reply).await.text(), text(3001));
}

#[tokio::test]
async fn compressed_forms_count_towards_eviction_so_a_full_cache_goes_on_storing() {
    let backend_rules = "cache = true\ncompress = true";
    let mut backend = Mock::start();
    let routes = crate::support::one_route(&[&backend.url], backend_rules);
    let site = Site::start(&format!("cache_budget = '1MiB'\n{routes}")).await;
    let mut random = StdRng::seed_from_u64(1);
    let dense = String::from_iter((0..20_000).map(|_| random.random_range('a'..='z')));
    let reply = response(200, &format!("{JSON}\r\n{PUBLIC}"), &dense);
    for tile in 0..80 {
        let path = &format!("/{tile}");
        forward(&site, &mut backend, get(path, &[]), &reply).await;
        for coding in ["br", "gzip"] {
            assert_eq!(hit(&site, get(path, &[("accept-encoding", coding)])).await.text(), dense);
        }
    }
}

/// What an app reads of a long download that its backend breaks off once.
async fn broken_download(coding: &str) -> Result<String, larkwire::Error> {
    let (site, mut backend) = Site::with_mock("compress = true").await;
    let reply = response(200, &format!("{JSON}\r\netag: \"7\""), &text(4_000_000));
    let (has_read_much, breaking) = tokio::sync::oneshot::channel();
    tokio::spawn(async move {
        let mut first = backend.next().await;
        tokio::select! {
            _ = async { (first.try_write(&reply[..3_500_000]).await, pending::<()>().await) } => {}
            _ = breaking => drop(first),
        }
        backend.next().await.respond(reply).await;
    });
    let client = site.client();
    let (head, mut body) = client.send(get("/a", &[("accept-encoding", coding)])).await.unwrap().into_parts();
    let mut sent = Vec::new();
    while sent.len() <= REPLAY_LIMIT {
        sent.extend(next_data(&mut body).await);
    }
    has_read_much.send(()).unwrap();
    sent.extend(body.bytes(usize::MAX).await?);
    Ok(Got { status: 200, headers: head.headers, sent: sent.into() }.text())
}

#[tokio::test]
async fn a_download_that_is_left_plain_goes_on_after_a_break() {
    assert!(broken_download("identity").await.unwrap() == text(4_000_000));
}

#[tokio::test]
#[should_panic(expected = "known bug F2762")]
async fn a_compressed_download_goes_on_after_a_break() {
    assert!(broken_download("gzip").await.expect("known bug F2762") == text(4_000_000));
}
