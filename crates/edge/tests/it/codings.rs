//! Compressed payments, and compressed replays.

use std::io::Write;

use flate2::write::ZlibEncoder;
use flate2::{Compression, GzBuilder};
use larkwire::payment::Verdict::{Mismatch, Replayed};

use crate::retries::{paying_site, verdict_on};
use crate::support::{Answer, Site, payment, with};

pub(crate) fn gzip(time: u32, data: &[u8]) -> Vec<u8> {
    let mut encoder = GzBuilder::new().mtime(time).write(Vec::new(), Compression::default());
    encoder.write_all(data).unwrap();
    encoder.finish().unwrap()
}

fn deflate(data: &[u8]) -> Vec<u8> {
    let mut encoder = ZlibEncoder::new(Vec::new(), Compression::default());
    encoder.write_all(data).unwrap();
    encoder.finish().unwrap()
}

/// One uncompressed block (RFC 8878 section 3.1.1).
fn zstd(data: &[u8]) -> Vec<u8> {
    let block = ((data.len() as u32) << 3 | 1).to_le_bytes();
    [b"\x28\xb5\x2f\xfd\x20", &[data.len() as u8][..], &block[..3], data].concat()
}

/// The same (RFC 7932 section 9.2).
fn br(data: &[u8]) -> Vec<u8> {
    [&((data.len() as u32 - 1) << 4 | 1 << 20).to_le_bytes()[..3], data, b"\x03"].concat()
}

async fn replay_of(coding: &str, coded: &[u8]) -> Answer {
    let (site, mut backend) = Site::with_mock("").await;
    let first = site.open(with(payment(), &[("accept-encoding", coding)]));
    let head =
        format!("HTTP/1.1 200 \r\ncontent-encoding: {coding}\r\ncontent-length: {}\r\n\r\n", coded.len());
    backend.next().await.respond([head.as_bytes(), coded].concat()).await;
    first.await.unwrap().unwrap();
    site.ask(payment()).await
}

#[tokio::test]
async fn a_decoded_replay_has_every_frame() {
    let skippable = b"\x50\x2a\x4d\x18\x02\0\0\0ab".to_vec();
    let frames = [skippable.clone(), zstd(b"amount: 1"), zstd(b""), zstd(b"000"), skippable].concat();
    let replay = replay_of("zstd", &frames).await;
    assert_eq!((&*replay.body, replay.headers["content-length"].as_bytes()), ("amount: 1000", &b"12"[..]));
}

#[tokio::test]
async fn a_replay_is_decoded_however_much_it_grows() {
    let replay = replay_of("gzip", &gzip(0, &vec![b'r'; 9 << 20])).await;
    assert_eq!((replay.body.len(), replay.headers.get("content-encoding")), (9 << 20, None));
}

#[tokio::test]
async fn a_retry_may_differ_in_any_compression_but_not_in_content() {
    let site = paying_site("").await;
    let (small, other) = (&b"10 EUR"[..], &b"10 EUR0"[..]);
    let (dense, large) = (b"[1],".repeat(20_000), b"[1],".repeat(200_000));
    let cases = [
        (("br", br(small)), ("identity", small.into()), Replayed),
        (("zstd", zstd(small)), ("gzip", gzip(0, small)), Replayed),
        (("zstd", [zstd(b"10 "), zstd(b"EUR")].concat()), ("deflate", deflate(small)), Replayed),
        (("br, gzip", gzip(0, &br(small))), ("identity", small.into()), Replayed),
        (("gzip", gzip(1, &dense)), ("identity", dense.clone()), Replayed),
        (("gzip", gzip(1, &large)), ("gzip", gzip(2, &large)), Replayed),
        (("gzip", gzip(1, &large)), ("gzip", gzip(1, &[&large[..], b"0"].concat())), Mismatch),
        (("br", br(small)), ("br", br(other)), Mismatch),
        (("zstd", zstd(small)), ("zstd", [zstd(small), zstd(b"0")].concat()), Mismatch),
        (("br", br(small)), ("br", [br(small), br(b"0")].concat()), Mismatch),
        (("deflate", deflate(small)), ("deflate", [deflate(small), deflate(b"0")].concat()), Mismatch),
    ];
    for (index, (first, second, verdict)) in cases.into_iter().enumerate() {
        let [first, second] = [first, second]
            .map(|(coding, body)| with(payment(), &[("content-encoding", coding)]).map(|_| body.into()));
        assert_eq!(verdict_on(&site, first, second).await, Some(verdict), "case {index}");
    }
}

#[tokio::test]
async fn a_long_retry_may_differ_in_its_compression() {
    let site = paying_site("").await;
    let noise = Vec::from_iter(
        (0..20_000_u32)
            .flat_map(|n| ring::digest::digest(&ring::digest::SHA256, &n.to_be_bytes()).as_ref().to_vec()),
    );
    for body in [vec![b'a'; 300 << 10], noise] {
        let plain = || payment().map(|_| body.clone().into());
        let coded =
            |body: &[u8]| with(payment(), &[("content-encoding", "gzip")]).map(|_| gzip(0, body).into());
        assert_eq!(verdict_on(&site, plain(), coded(&body)).await, Some(Replayed));
        assert_eq!(verdict_on(&site, plain(), coded(&body[1..])).await, Some(Mismatch));
    }
}

#[tokio::test]
async fn a_grpc_retry_may_differ_in_its_compression() {
    let site = paying_site("backend_is_direct = true").await;
    let call = |coding, flags: u8, message: &[u8]| {
        let body = [&[flags][..], &(message.len() as u32).to_be_bytes(), message].concat();
        with(payment(), &[("content-type", "application/grpc"), ("grpc-encoding", coding)])
            .map(|_| body.into())
    };
    for (amount, verdict) in [(b"10", Replayed), (b"11", Mismatch)] {
        let retry = call("gzip", 1, &gzip(0, amount));
        assert_eq!(verdict_on(&site, call("identity", 0, b"10"), retry).await, Some(verdict));
    }
}

#[tokio::test]
async fn a_compressed_grpc_web_status_counts_as_a_plain_one_does() {
    let frame = |flags: u8, data: &[u8]| [&[flags], &(data.len() as u32).to_be_bytes()[..], data].concat();
    let in_doubt = (502, Some(larkwire::payment::Verdict::Unknown));
    for (code, expected) in [(14, in_doubt), (0, (200, Some(Replayed)))] {
        let trailers = format!("grpc-status: {code}\r\n").into_bytes();
        for (field, body) in [
            ("grpc-encoding", frame(0x81, &gzip(0, &trailers))),
            ("content-encoding", gzip(0, &frame(0x80, &trailers))),
        ] {
            let (site, mut backend) = Site::with_mock("running_wait = '1h'").await;
            let first = site.open(payment());
            let length = body.len();
            let head = format!(
                "HTTP/1.1 200 \r\ncontent-type: application/grpc-web\r\n{field}: gzip\r\ncontent-length: {length}\r\n\r\n"
            );
            backend.next().await.respond([head.into_bytes(), body].concat()).await;
            first.await.unwrap().unwrap();
            let again = site.open(payment()).await.unwrap().unwrap();
            let verdict = larkwire::payment::Verdict::from_headers(again.headers());
            assert_eq!((again.status().as_u16(), verdict), expected, "{code} with {field}");
        }
    }
}

#[tokio::test]
async fn a_grpc_call_is_settled_only_by_a_status_that_was_read_and_is_no_gateways() {
    use base64::Engine;
    use larkwire::payment::Verdict::{self, Completed, Unknown};

    let frame = |flags: u8, data: &[u8]| [&[flags], &(data.len() as u32).to_be_bytes()[..], data].concat();
    let end = |code: u8| frame(0x80, format!("grpc-status: {code}\r\n").as_bytes());
    let long = |bytes: usize, code| [frame(0, &vec![b'r'; bytes]), end(code)].concat();
    let many = |code| [frame(0, b"").repeat(20_000), end(code)].concat();
    let text = |body: Vec<u8>| base64::engine::general_purpose::STANDARD.encode(body).into_bytes();
    let packed = "grpc-web\r\ncontent-encoding: gzip";
    // The last is the verdict on a retry, unless the backend is direct.
    let cases = [
        (200, "grpc", frame(0, b"r"), Unknown),
        (200, "grpc-web", frame(0, b"r"), Unknown),
        (200, "grpc-web", end(13), Unknown),
        (200, "grpc-web", end(9), Replayed),
        (401, "grpc", Vec::new(), Replayed),
        (200, "grpc-web", long(70_000, 14), Unknown),
        (200, "grpc-web", long(70_000, 0), Completed),
        (200, "grpc-web", many(0), Completed),
        (200, "grpc-web", long(5 << 20, 14), Unknown),
        (200, "grpc-web", long(5 << 20, 0), Completed),
        (200, "grpc-web-text", text(long(5 << 20, 0)), Completed),
        (200, "grpc-web-text", text(long(70_000, 14)), Unknown),
        (200, "grpc-web-text", [text(frame(0, &[0; 70_001])), text(end(0))].concat(), Completed),
        (200, packed, gzip(0, &long(70_000, 14)), Unknown),
        (200, packed, gzip(0, &long(70_000, 0)), Replayed),
        (200, packed, gzip(0, &long(5 << 20, 14)), Unknown),
    ];
    for is_direct in [false, true] {
        let route = format!("running_wait = '1h'\nbackend_is_direct = {is_direct}");
        let (site, mut backend) = Site::with_mock(&route).await;
        for (index, (status, kind, body, verdict)) in cases.iter().enumerate() {
            let key = format!("{}-{index}", crate::support::KEY);
            let call = || with(payment(), &[("idempotency-key", &key)]);
            let first = site.open(call());
            let length = body.len();
            let head = format!(
                "HTTP/1.1 {status} \r\ncontent-type: application/{kind}\r\ncontent-length: {length}\r\n\r\n"
            );
            let serve = async { backend.next().await.respond([head.as_bytes(), body].concat()).await };
            // The reset that breaks a long response can overtake its head.
            let is_such_a_reset = |error: &larkwire::Error| {
                assert!(
                    length > 64 << 10 && error.outcome() == larkwire::Outcome::OutcomeUnknown,
                    "{index}: {error}"
                );
            };
            let read = async {
                first.await.unwrap().inspect_err(is_such_a_reset)?.into_body().bytes(usize::MAX).await
            };
            let is_settled = is_direct || *verdict != Unknown;
            assert_eq!(tokio::join!(serve, read).1.is_ok_and(|got| got == body), is_settled, "{index}");
            let again = Verdict::from_headers(site.open(call()).await.unwrap().unwrap().headers()).unwrap();
            assert!(if is_direct { again != Unknown } else { again == *verdict }, "{index}: {again:?}");
        }
    }
}
