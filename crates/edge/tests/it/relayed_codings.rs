//! What the end mark tells proxies that store responses, or undo their codings.

use std::io::Read;

use http::Response;
use larkwire::{Body, end_mark};

use crate::support::{Site, request};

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
async fn only_codings_that_the_phone_reads_are_offered_or_put_under_the_mark() {
    for (own, reads_gzip) in
        [(None, false), (Some("br"), false), (Some("*, gzip;q=0"), false), (Some("br, GZIP"), true)]
    {
        let phone = own.map(|own| ("accept-encoding", own));
        let (offer, response) = relay(phone.as_slice(), 200, "content-encoding: gzip\r\n").await;
        let expected = if reads_gzip { ("gzip", "gzip, larkwire-end") } else { ("identity", "larkwire-end") };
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
async fn a_gzip_that_the_phone_did_not_ask_for_is_undone_and_marked() {
    let text = b"ride ".repeat(100_000);
    let mut packed = Vec::new();
    flate2::read::GzEncoder::new(&text[..], flate2::Compression::fast()).read_to_end(&mut packed).unwrap();
    for (proxys, has_length) in [("identity", false), ("gzip", false), ("gzip", true)] {
        for (sent, expected) in
            [(packed.repeat(2), Some(text.repeat(2))), (packed[..packed.len() - 1].into(), None)]
        {
            if has_length && expected.is_none() {
                // Its failure could overtake its head.
                continue;
            }
            let response = relay_whole(proxys, "content-encoding: gzip\r\n", &sent, has_length).await;
            assert_eq!(field(&response, "content-encoding"), Some("larkwire-end"));
            let read = end_mark::require(response).unwrap().into_body().bytes(usize::MAX).await;
            assert!(read.ok().as_deref() == expected.as_deref());
        }
    }
    let response = relay_whole("identity", "content-encoding: gzip\r\n", &packed, true).await;
    assert_eq!(end_mark::require(response).unwrap().into_body().bytes(usize::MAX).await.unwrap(), packed);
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

#[tokio::test]
async fn an_unpacked_body_has_no_digest_or_strong_validator_of_the_packed_one() {
    for tag in ["\"v1\"", "W/\"v1\""] {
        let gone = ["content-digest", "repr-digest", "content-md5", "digest", "last-modified"];
        let fields = format!("content-encoding: gzip\r\netag: {tag}\r\n{}: x\r\n", gone.join(": x\r\n"));
        let response = relay_whole("identity", &fields, &gzip(b"ride"), false).await;
        assert_eq!(field(&response, "etag"), Some("W/\"v1\""));
        assert_eq!(gone.map(|name| field(&response, name)), [None; 5]);
    }
}

#[tokio::test]
async fn stray_text_after_a_gzip_is_dropped_but_no_member_is() {
    let packed = gzip(b"ride");
    for (rest, expected) in [
        (&b"\n"[..], Some("ride")),
        (b"\0\0\r\n<!-- 3 ms -->", Some("ride")),
        (&[b"\n", &packed[..], b"\n"].concat(), Some("rideride")),
        (&packed[..1], None),
        (&packed[..packed.len() - 1], None),
        (&packed[1..], None),
        (&[&packed[..packed.len() - 1], b"\n\n"].concat(), None),
    ] {
        let (site, mut backend) = Site::with_mock("").await;
        let response = site.open(request("GET", "/file", &[("larkwire-end", "?1")], ()));
        let mut exchange = backend.next().await;
        let head = "HTTP/1.1 200 \r\ncontent-encoding: gzip\r\ntransfer-encoding: chunked\r\n\r\n";
        exchange
            .write([format!("{head}{:x}\r\n", packed.len() + rest.len()).as_bytes(), &packed].concat())
            .await;
        let response = response.await.unwrap().unwrap();
        exchange.write([rest, b"\r\n0\r\n\r\n"].concat()).await;
        let read = end_mark::require(response).unwrap().into_body().bytes(usize::MAX).await;
        assert_eq!(read.ok().as_deref(), expected.map(str::as_bytes), "{rest:?}");
    }
}
