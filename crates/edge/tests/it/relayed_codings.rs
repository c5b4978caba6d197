//! What the end mark tells proxies that store responses, or undo their codings.

use std::io::Read;

use http::Response;
use http_body_util::BodyExt;
use larkwire::{Body, end_mark};

use crate::support::{Site, payment, request, with};

/// The backend's `accept-encoding`, and the response as a proxy that always asks for gzip gets it. The body has not ended.
async fn relay(phone: &[(&'static str, &str)], status: u16, fields: &str) -> (String, Response<Body>) {
    let (site, mut backend) = Site::with_mock("").await;
    let mut read = request("GET", "/file", phone, ());
    end_mark::ask(read.headers_mut());
    read.headers_mut().insert("accept-encoding", "gzip".parse().unwrap());
    let response = site.open(read);
    let mut exchange = backend.next().await;
    let lines = exchange.lines();
    let offer = lines.iter().find_map(|line| line.strip_prefix("accept-encoding: ")).unwrap();
    let rest = if status == 304 { "\r\n" } else { "transfer-encoding: chunked\r\n\r\n1\r\na\r\n" };
    exchange.write(format!("HTTP/1.1 {status} \r\n{fields}{rest}")).await;
    (offer.to_owned(), response.await.unwrap().unwrap())
}

fn field<'a>(response: &'a Response<Body>, name: &str) -> Option<&'a str> {
    response.headers().get(name).map(|value| value.to_str().unwrap())
}

#[tokio::test]
async fn no_proxy_may_store_a_coded_response_but_the_app_may() {
    for own in [None, Some("public,max-age=60"), Some("no-store")] {
        let line = own.map(|own| format!("cache-control: {own}\r\n")).unwrap_or_default();
        let (_, response) = relay(&[], 200, &line).await;
        assert!(field(&response, "cache-control").unwrap().contains("no-store, no-transform"));
        assert_eq!(field(&end_mark::require(response).unwrap(), "cache-control"), own);
    }
}

#[tokio::test]
async fn no_field_for_proxies_lets_them_store_a_coded_response() {
    for (name, own, expected) in [
        ("surrogate-control", "max-age=60", "no-store"),
        ("edge-control", "cache-maxage=60s", "no-store"),
        ("cdn-cache-control", "max-age=60", "no-store"),
        ("example-cache-control", "max-age=60", "no-store"),
        ("x-accel-expires", "60", "0"),
    ] {
        let (_, coded) = relay(&[], 200, &format!("{name}: {own}\r\n").repeat(2)).await;
        assert_eq!(Vec::from_iter(coded.headers().get_all(name)), [expected], "{name}");
        let (_, plain) = relay(&[], 304, &format!("{name}: {own}\r\n")).await;
        assert_eq!(field(&plain, name), Some(own));
    }
}

#[tokio::test]
async fn a_coded_response_varies_by_the_phones_codings() {
    let fields = "content-encoding: gzip\r\nvary: accept-encoding\r\n";
    let (_, response) = relay(&[("accept-encoding", "gzip")], 200, fields).await;
    assert_eq!(field(&response, "vary"), Some("accept-encoding, larkwire-end, larkwire-codings"));
    assert_eq!(field(&end_mark::require(response).unwrap(), "vary"), Some("accept-encoding"));
}

#[tokio::test]
async fn a_304_takes_nothing_from_a_stored_vary() {
    let (_, response) = relay(&[], 304, "vary: origin\r\n").await;
    assert_eq!(field(&response, "vary"), Some("origin, larkwire-end, larkwire-codings"));
    assert_eq!(field(&end_mark::require(response).unwrap(), "vary"), Some("origin"));
    assert_eq!(field(&relay(&[], 304, "").await.1, "vary"), None);
}

#[tokio::test]
async fn only_codings_that_the_phone_reads_are_offered() {
    for (own, reads_gzip) in
        [(None, false), (Some("br"), false), (Some("*, gzip;q=0"), false), (Some("br, GZIP"), true)]
    {
        let phone = own.map(|own| ("accept-encoding", own));
        let (offer, response) = relay(phone.as_slice(), 200, "content-encoding: gzip\r\n").await;
        let expected = (if reads_gzip { "gzip" } else { "identity" }, "gzip, larkwire-end");
        assert_eq!((&offer[..], field(&response, "content-encoding").unwrap()), expected);
    }
}

#[tokio::test]
async fn what_a_cache_got_without_framing_is_not_for_phones_that_want_a_mark() {
    let (site, mut backend) = Site::with_mock("").await;
    let response = site.send_http1("GET /file HTTP/1.0\r\nhost: api.test\r\n\r\n");
    let mut exchange = backend.next().await;
    exchange.write("HTTP/1.1 200 \r\ntransfer-encoding: chunked\r\n\r\n200000\r\n").await;
    exchange.write(vec![b'x'; 2 << 20]).await;
    exchange.write("\r\n0\r\n\r\n").await;
    assert!(response.await.unwrap().contains("vary: larkwire-end, larkwire-codings\r\n"));
}

/// What a proxy that accepts `proxys` gets for a phone that accepts no coding.
async fn relay_whole(proxys: &'static str, fields: &str, body: &[u8], has_length: bool) -> Response<Body> {
    let (site, mut backend) = Site::with_mock("").await;
    let fields_of_read = [("larkwire-end", "?1"), ("accept-encoding", proxys)];
    let response = site.open(request("GET", "/file", &fields_of_read, ()));
    let mut exchange = backend.next().await;
    let length = body.len();
    let framing = if has_length {
        format!("content-length: {length}\r\n")
    } else {
        format!("transfer-encoding: chunked\r\n\r\n{length:x}")
    };
    exchange.write([format!("HTTP/1.1 200 \r\n{fields}{framing}\r\n").as_bytes(), body].concat()).await;
    let (head, body) = response.await.unwrap().unwrap().into_parts();
    if !has_length {
        exchange.write("\r\n0\r\n\r\n").await;
    }
    // It hides a failure, as HAProxy 2.6 does.
    Response::from_parts(head, body.bytes(usize::MAX).await.unwrap_or_default().into())
}

#[tokio::test]
async fn proxies_may_store_a_response_with_a_length_but_not_recode_it() {
    for own in [None, Some("public,max-age=60")] {
        let line = own.map(|own| format!("cache-control: {own}\r\n")).unwrap_or_default();
        let response = relay_whole("gzip", &line, b"text", true).await;
        let rules = field(&response, "cache-control").unwrap();
        assert!(rules.contains("no-transform") && !rules.contains("no-store"));
        assert_eq!(field(&response, "content-encoding"), Some("identity"));
        assert_eq!(field(&response, "vary"), None);
        let response = end_mark::require(response).unwrap();
        assert_eq!(field(&response, "cache-control"), own);
        assert_eq!(field(&response, "content-encoding"), None);
        assert_eq!(field(&response, "content-length"), Some("4"));
        assert_eq!(response.into_body().bytes(9).await.unwrap(), "text");
    }
}

#[tokio::test]
async fn a_gzip_that_the_phone_did_not_ask_for_keeps_its_bytes_and_validators() {
    let sent = [&gzip(&b"ride ".repeat(100_000))[..], b"\n"].concat();
    let kept = ["etag", "content-digest", "repr-digest", "content-md5", "digest", "last-modified"];
    let fields = format!("content-encoding: gzip\r\n{}: \"v1\"\r\n", kept.join(": \"v1\"\r\n"));
    for (proxys, has_length, codings) in [
        ("identity", false, "gzip, larkwire-end"),
        ("gzip", false, "gzip, larkwire-end"),
        ("gzip", true, "gzip, larkwire-end"),
        ("identity", true, "gzip"),
    ] {
        let response = relay_whole(proxys, &fields, &sent, has_length).await;
        assert_eq!(field(&response, "content-encoding"), Some(codings));
        let response = end_mark::require(response).unwrap();
        assert_eq!(field(&response, "content-encoding"), Some("gzip"));
        assert_eq!(kept.map(|name| field(&response, name)), [Some("\"v1\""); 6]);
        assert_eq!(response.into_body().bytes(usize::MAX).await.unwrap(), sent);
    }
}

#[tokio::test]
async fn such_a_gzip_gets_no_mark_at_its_end_if_it_is_cut() {
    for framing in ["content-length: 2097152\r\n", "transfer-encoding: chunked\r\n\r\n200000"] {
        let (site, mut backend) = Site::with_mock("").await;
        let fields = [("larkwire-end", "?1"), ("accept-encoding", "gzip")];
        let response = site.open(request("GET", "/file", &fields, ()));
        let mut exchange = backend.next().await;
        exchange.write(format!("HTTP/1.1 200 \r\ncontent-encoding: gzip\r\n{framing}\r\nride")).await;
        let (head, mut body) = response.await.unwrap().unwrap().into_parts();
        exchange.shut_down().await;
        // It hides the failure, as HAProxy 2.6 does.
        let mut passed = Vec::new();
        while let Some(Ok(frame)) = body.frame().await {
            passed.extend(frame.into_data().unwrap());
        }
        let response = end_mark::require(Response::from_parts(head, passed.into())).unwrap();
        assert!(response.into_body().bytes(usize::MAX).await.is_err(), "{framing}");
    }
}

#[tokio::test]
async fn any_other_coding_that_it_did_not_ask_for_goes_under_the_mark() {
    let response = relay_whole("identity", "content-encoding: br\r\n", b"packed", false).await;
    assert_eq!(field(&response, "content-encoding"), Some("br, larkwire-end"));
}

fn gzip(text: &[u8]) -> Vec<u8> {
    let mut packed = Vec::new();
    flate2::read::GzEncoder::new(text, flate2::Compression::fast()).read_to_end(&mut packed).unwrap();
    packed
}

/// The coding and body of the replay of a receipt in gzip, to a retry with `again`.
async fn replay(first: &[(&'static str, &str)], again: &[(&'static str, &str)]) -> (Option<String>, Vec<u8>) {
    let (site, mut backend) = Site::with_mock("").await;
    let (response, packed) = (site.open(with(payment(), first)), gzip(b"paid"));
    let head = format!("HTTP/1.1 200 \r\ncontent-encoding: gzip\r\ncontent-length: {}\r\n\r\n", packed.len());
    backend.next().await.respond([head.as_bytes(), &packed].concat()).await;
    assert_eq!(field(&response.await.unwrap().unwrap(), "larkwire-verdict"), None);
    let replay = end_mark::require(site.open(with(payment(), again)).await.unwrap().unwrap()).unwrap();
    assert_eq!(Vec::from_iter(replay.headers().get_all("larkwire-verdict")), ["replayed"]);
    let coding = field(&replay, "content-encoding").map(str::to_owned);
    (coding, replay.into_body().bytes(usize::MAX).await.unwrap().into())
}

const ONLY_THE_PROXY_ASKS: &[(&str, &str)] = &[("larkwire-end", "?1"), ("accept-encoding", "gzip")];

#[tokio::test]
async fn a_receipt_that_was_packed_unasked_is_replayed_as_it_came() {
    for fields in [&[], &[("larkwire-end", "?1")][..], ONLY_THE_PROXY_ASKS] {
        assert_eq!(replay(fields, fields).await, (Some("gzip".into()), gzip(b"paid")), "{fields:?}");
    }
}

#[tokio::test]
async fn one_that_was_asked_for_is_unpacked_for_a_retry_whose_proxy_alone_asks() {
    assert_eq!(replay(&[("accept-encoding", "gzip")], ONLY_THE_PROXY_ASKS).await, (None, b"paid".into()));
}
