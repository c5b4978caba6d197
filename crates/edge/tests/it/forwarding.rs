use http::{HeaderMap, HeaderValue};
use http_body::Frame;

use crate::support::{KEY, Site, channel, get, payment, request, with};

const ADDED: [&str; 5] = [
    "x-forwarded-for: 127.0.0.1",
    "x-forwarded-proto: https",
    "x-forwarded-host: api.test",
    "via: 3 larkwire",
    "host: api.test",
];

#[tokio::test]
async fn headers_keep_their_order_repeats_and_bytes() {
    let (site, mut backend) = Site::with_mock("").await;
    let headers =
        [("z", "1"), ("z", "1"), ("cookie", "a=1"), ("cookie", "b=2"), ("m", ""), ("a", "x,  \"y\"")];
    let mut sent = request("GET", "/a%20b?c=d&e", &headers, ());
    sent.headers_mut().insert("latin", HeaderValue::from_bytes(b"caf\xe9").unwrap());
    let answer = site.send(sent);

    let exchange = backend.next().await;
    let own = b"GET /a%20b?c=d&e HTTP/1.1\r\nz: 1\r\nz: 1\r\ncookie: a=1; b=2\r\nm: \r\na: x,  \"y\"\r\nlatin: caf\xe9\r\n";
    assert_eq!(exchange.head, [own, ADDED.join("\r\n").as_bytes(), b"\r\n\r\n"].concat());
    exchange.respond(b"HTTP/1.1 204 \r\nZ: caf\xe9\r\nSet-Cookie: a\r\nSet-Cookie: b\r\nA: 1\r\n\r\n").await;

    let answer = answer.await.unwrap();
    let got: Vec<_> = answer.headers.iter().map(|(name, value)| (name.as_str(), value.as_bytes())).collect();
    assert_eq!(got[..4], [("z", &b"caf\xe9"[..]), ("set-cookie", b"a"), ("set-cookie", b"b"), ("a", b"1")]);
}

#[tokio::test]
async fn a_phone_cannot_speak_for_the_edge() {
    let (site, mut backend) = Site::with_mock("").await;
    let forged = [
        "forwarded",
        "x-forwarded-for",
        "x_forwarded_for",
        "x-forwarded-user",
        "x-real-ip",
        "x-original-url",
        "proxy-authorization",
        "larkwire-secret",
        "larkwire-verdict",
    ];
    let headers =
        [&[("first", "1")][..], &forged.map(|name| (name, "forged")), &[("b", "2"), ("a", "3")]].concat();
    let _answer = site.send(request("GET", "/", &headers, ()));
    assert_eq!(backend.next().await.lines()[1..], [&["first: 1", "b: 2", "a: 3"][..], &ADDED].concat());
}

#[tokio::test]
async fn a_backend_cannot_speak_for_the_edge() {
    let (site, mut backend) = Site::with_mock("").await;
    let answer = site.send(get("/"));
    let response = "HTTP/1.1 503 \r\nlarkwire-verdict: unavailable\r\nlarkwire-stamp: 1.1\r\nalt-svc: clear\r\n\
        transfer-encoding: chunked\r\n\r\n0\r\nlarkwire-verdict: replayed\r\nsum: 1\r\n\r\n";
    backend.next().await.respond(response).await;

    let answer = answer.await.unwrap();
    assert_eq!(answer.gist(), (503, None));
    assert!(!answer.headers.contains_key("larkwire-stamp") && !answer.headers.contains_key("alt-svc"));
    assert_eq!(answer.trailers.unwrap().keys().collect::<Vec<_>>(), ["sum"]);
}

#[tokio::test]
async fn hop_by_hop_headers_stop_at_the_edge_both_ways() {
    let (site, mut backend) = Site::with_mock("").await;
    let response = site.send_http1(
        "GET / HTTP/1.1\r\nHost: api.test\r\nConnection: close, Mine, x-forwarded-for\r\nMine: 1\r\n\
         Keep-Alive: timeout=5\r\nUpgrade: websocket\r\nTE: gzip, trailers\r\nKept: 1\r\n\r\n",
    );
    let exchange = backend.next().await;
    let added = ADDED.map(|line| line.replace("via: 3", "via: 1.1"));
    let added = added.each_ref().map(String::as_str);
    assert_eq!(
        exchange.lines()[1..],
        [&["kept: 1", "te: trailers"][..], &added, &["connection: te"]].concat()
    );
    exchange
        .respond("HTTP/1.1 204 \r\nconnection: theirs\r\ntheirs: 1\r\nkeep-alive: 5\r\nkept: 2\r\n\r\n")
        .await;

    let response = response.await.unwrap();
    assert!(response.contains("kept: 2") && !response.contains("theirs") && !response.contains("keep-alive"));
}

#[tokio::test]
async fn a_head_response_keeps_its_length() {
    let (site, mut backend) = Site::with_mock("").await;
    let answer = site.send(request("HEAD", "/tile", &[], ()));
    backend.next().await.respond("HTTP/1.1 200 \r\ncontent-length: 6000\r\n\r\n").await;
    let answer = answer.await.unwrap();
    assert_eq!((&answer.headers["content-length"], &*answer.body), (&HeaderValue::from(6000), ""));
}

#[tokio::test]
async fn a_post_without_a_body_still_declares_a_length() {
    let (site, mut backend) = Site::with_mock("").await;
    let _answer = site.send(request("POST", "/", &[], ()));
    assert!(backend.next().await.lines().contains(&"content-length: 0".into()));
}

#[tokio::test]
async fn a_phone_gets_one_valid_length_or_none() {
    let (site, mut backend) = Site::with_mock("").await;
    for (method, response, lengths) in [
        ("GET", "200 \r\ncontent-length: 2\r\ncontent-length: 2\r\n\r\nab", &["2"][..]),
        ("HEAD", "200 \r\ncontent-length: -1\r\n\r\n", &[]),
        ("GET", "304 \r\ncontent-length: 5, 5\r\n\r\n", &["5"]),
        ("GET", "304 \r\ncontent-length: 5, 6\r\n\r\n", &[]),
        ("GET", "204 \r\ncontent-length: 5\r\n\r\n", &[]),
    ] {
        let answer = site.send(request(method, "/", &[], ()));
        backend.next().await.respond(format!("HTTP/1.1 {response}")).await;
        let headers = answer.await.unwrap().headers;
        assert_eq!(headers.get_all("content-length").iter().collect::<Vec<_>>(), lengths, "{response}");
    }
}

#[tokio::test]
async fn trailers_lose_framing_and_what_the_head_marked_as_hop_by_hop() {
    let (site, mut backend) = Site::with_mock("").await;
    let answer = site.send(get("/"));
    let response = "HTTP/1.1 200 \r\nconnection: hop\r\ntransfer-encoding: chunked\r\n\r\n\
        0\r\nhop: 1\r\ncontent-length: 0\r\nsum: 1\r\n\r\n";
    backend.next().await.respond(response).await;
    assert_eq!(answer.await.unwrap().trailers.unwrap().keys().collect::<Vec<_>>(), ["sum"]);
}

#[tokio::test]
async fn trailers_of_which_nothing_is_left_are_not_sent() {
    let (site, mut backend) = Site::with_mock("").await;
    let answer = site.send(get("/"));
    let response = "HTTP/1.1 200 \r\ntransfer-encoding: chunked\r\n\r\n0\r\nalt-svc: clear\r\n\r\n";
    backend.next().await.respond(response).await;
    assert_eq!(answer.await.unwrap().trailers, None);
}

#[tokio::test]
async fn whitespace_around_a_value_is_no_part_of_it() {
    let (site, mut backend) = Site::with_mock("pool.reads_chunks = true\nstreaming = true").await;
    let (upload, body) = channel();
    let headers = [("a", " 1 2\t"), ("cookie", " "), ("cookie", "b=1 "), ("cookie", ""), ("trailer", "sum")];
    let _answer = site.send(request("PUT", "/", &headers, body));
    upload
        .send(Frame::trailers(HeaderMap::from_iter([("sum".parse().unwrap(), " 1 ".parse().unwrap())])))
        .unwrap();
    let mut exchange = backend.next().await;
    assert_eq!(exchange.lines()[1..3], ["a: 1 2", "cookie: b=1"]);
    assert_eq!(exchange.read_until("\r\n\r\n").await, "0\r\nsum: 1\r\n\r\n");
}

#[tokio::test]
async fn a_padded_key_is_the_same_key_over_every_protocol() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("paid");
    let padded = format!("{KEY} ");
    assert_eq!(site.ask(with(payment(), &[("idempotency-key", &padded)])).await.gist(), (200, None));
    let retry = site.send_http1(&format!(
        "POST /pay HTTP/1.1\r\nhost: api.test\r\nidempotency-key: {padded}\r\nauthorization: Bearer ann\r\n\
         content-length: 6\r\nconnection: close\r\n\r\n10 EUR"
    ));
    let retry = retry.await.unwrap();
    assert_eq!((retry.contains("larkwire-verdict: replayed"), backend.requests()), (true, 1), "{retry}");
}

#[tokio::test]
async fn every_response_has_one_date() {
    let (site, mut backend) = Site::with_mock("").await;
    let old = "Sun, 06 Nov 1994 08:49:37 GMT";
    for (line, is_kept) in [(format!("date: {old}\r\n"), true), (String::new(), false)] {
        let answer = site.send(get("/"));
        backend.next().await.respond(format!("HTTP/1.1 204 \r\n{line}\r\n")).await;
        let headers = answer.await.unwrap().headers;
        assert_eq!(headers.get_all("date").iter().map(|date| date == old).collect::<Vec<_>>(), [is_kept]);
    }
    let refusal = site.ask(get("/../refused")).await;
    assert_eq!((refusal.status, refusal.headers.get_all("date").iter().count()), (400, 1));
}

#[tokio::test]
async fn a_request_with_an_unclear_host_reaches_no_backend() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("");
    for (start, status) in [
        ("/ HTTP/1.1\r\nhost: api.test:other.test", 400),
        ("/ HTTP/1.1\r\nhost: :443", 400),
        ("/ HTTP/1.1\r\nhost: api.test:1@api.test", 400),
        ("https://api.test/ HTTP/1.1\r\nhost: api.test\r\nhost: other.test", 400),
        ("/ HTTP/1.1\r\nhost: api.test:", 200),
        ("/ HTTP/1.1\r\nhost: [::1]:8443", 200),
    ] {
        let response = site.send_http1(&format!("GET {start}\r\nconnection: close\r\n\r\n")).await.unwrap();
        assert!(response.starts_with(&format!("HTTP/1.1 {status} ")), "{start}: {response}");
    }
    assert_eq!(backend.requests(), 2);
}
