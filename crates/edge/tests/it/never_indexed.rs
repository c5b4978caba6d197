//! A field that may never be indexed stays so across the edge (RFC 7541 section 7.1.3, RFC 9204 section 7.1.3).

use http::{HeaderMap, HeaderValue, Response};
use larkwire::proto::qpack::hpack::Decoder;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::http2::Backend;
use crate::support::{Answer, Site, get, one_route, payment, request, soon};
use crate::tcp_clients::http2;

fn fields() -> HeaderMap {
    let mut secret = HeaderValue::from_static("an account number of some length");
    secret.set_sensitive(true);
    HeaderMap::from_iter([("x-account".parse().unwrap(), secret), ("x-open".parse().unwrap(), 1.into())])
}

/// The fields that a test has added, each with whether it may never be indexed.
fn marks(fields: &HeaderMap) -> Vec<(&str, bool)> {
    let added =
        fields.iter().filter(|(name, _)| name.as_str().starts_with("x-") || name.as_str().contains("never"));
    added.map(|(name, value)| (name.as_str(), value.is_sensitive())).collect()
}

const MARKS: [(&str, bool); 2] = [("x-account", true), ("x-open", false)];

#[tokio::test]
async fn from_an_http2_client_to_an_http2_backend() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let site = Site::start(&one_route(&[&format!("h2c://{}", listener.local_addr().unwrap())], "")).await;
    let mut head = request("POST", "/", &[], ()).map(drop);
    head.headers_mut().extend(fields());
    let (_response, mut upload) = http2(&site).await.send_request(head, false).unwrap();
    upload.send_trailers(fields()).unwrap();

    // h2 would not report the bit.
    let mut backend = soon("a connection", listener.accept()).await.unwrap().0;
    backend.write_all(b"\0\0\0\x04\0\0\0\0\0").await.unwrap();
    backend.read_exact(&mut [0; 24]).await.unwrap();
    let (mut decoder, mut seen) = (Decoder::default(), Vec::new());
    while seen.len() < 4 {
        let mut header = [0; 9];
        soon("a frame", backend.read_exact(&mut header)).await.unwrap();
        let mut payload = vec![0; u16::from_be_bytes([header[1], header[2]]).into()];
        backend.read_exact(&mut payload).await.unwrap();
        if header[3] == 1 {
            let note = |name: &[u8], _: &[u8], is_never_indexed| {
                assert!(!name.starts_with(b"larkwire"));
                let known = MARKS.iter().find(|(known, _)| known.as_bytes() == name);
                seen.extend(known.map(|(name, _)| (*name, is_never_indexed)));
            };
            decoder.decode(&payload, note).unwrap();
        }
    }
    assert_eq!(seen, [MARKS, MARKS].concat());
}

#[tokio::test]
async fn from_an_http2_backend_to_a_phone_and_in_a_replay() {
    let (site, mut backend) = Backend::with_site("").await;
    let mut answers = Vec::new();
    for request in [get("/"), payment()] {
        let response = site.open(request);
        let (_request, mut respond) = backend.next().await;
        let mut head = Response::new(());
        *head.headers_mut() = fields();
        respond.send_response(head, false).unwrap().send_trailers(fields()).unwrap();
        answers.push(Answer::read(response.await.unwrap().unwrap()).await);
    }
    for answer in answers {
        assert_eq!(marks(&answer.headers), MARKS, "{:?}", answer.verdict);
        assert_eq!(marks(&answer.trailers.unwrap()), MARKS);
    }
    let replay = site.ask(payment()).await;
    assert_eq!([marks(&replay.headers)[0], marks(&replay.trailers.unwrap())[0]], [MARKS[0]; 2]);
}

#[tokio::test]
async fn in_the_plain_head_of_a_long_response_and_from_the_cache() {
    let (site, mut backend) = Backend::with_site("cache = true").await;
    let long = "t".repeat(50_000);
    for (target, control) in [("/own", "private"), ("/shared", "public, max-age=600")] {
        let answer = site.send(get(target));
        let (_request, mut respond) = backend.next().await;
        let head = Response::builder().header("cache-control", control).header("content-length", long.len());
        let mut head = head.body(()).unwrap();
        head.headers_mut().extend(fields());
        respond.send_response(head, false).unwrap().send_data(long.clone().into(), true).unwrap();
        assert_eq!(marks(&answer.await.unwrap().headers), MARKS);
    }
    let hit = site.ask(get("/shared")).await;
    assert_eq!((marks(&hit.headers), &hit.body), (MARKS.into(), &long));
}
