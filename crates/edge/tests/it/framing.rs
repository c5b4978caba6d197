//! Only HTTP's framing shows that a body is whole, or that a connection is clean.

use std::time::Duration;

use http_body::Frame;
use larkwire::payment::Verdict::{Unavailable, Unknown};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::cache::{PUBLIC, Rig};
use crate::support::{Mock, Site, acceptor, folder, get, long_channel, one_route, payment, request};

#[tokio::test]
async fn a_connection_is_not_kept_after_a_head_that_a_stray_body_may_follow() {
    for (method, head, is_kept) in [
        ("HEAD", "200 \r\ncontent-length: 5", false),
        ("HEAD", "200 \r\ntransfer-encoding: chunked", false),
        ("HEAD", "404 ", false),
        ("GET", "304 \r\ncontent-length: 5", false),
        ("GET", "304 ", false),
        ("DELETE", "204 ", false),
        ("HEAD", "200 \r\ncontent-length: 0", true),
        ("DELETE", "204 \r\ncontent-length: 0", true),
    ] {
        let (site, mut backend) = Site::with_mock("").await;
        let first = site.send(request(method, "/", &[], ()));
        backend.next().await.respond(format!("HTTP/1.1 {head}\r\n\r\n")).await;
        assert_eq!(first.await.unwrap().verdict, None);
        let _second = site.open(get("/"));
        assert_eq!(backend.next().await.reused, is_kept, "{method} {head}");
    }
}

/// An edge whose backend is behind a TLS terminator, which closes in good order whatever became of that backend.
async fn behind_a_terminator() -> Rig {
    let backend = Mock::start();
    let folder = folder();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    let tls = acceptor(folder.path(), b"http/1.1");
    let plain = backend.url.replace("http://", "");
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let front = tls.accept(stream);
            let mut back = TcpStream::connect(&plain).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut front.await?, &mut back).await });
        }
    });
    let rules = "cache = true\npool.ca = 'cert.pem'\npool.server_name = 'localhost'";
    Rig(Site::start_in(folder, &one_route(&[&url], rules)).await, backend)
}

#[tokio::test]
async fn a_body_that_only_a_tls_close_ends_is_neither_cached_nor_a_payments_result() {
    let mut rig = behind_a_terminator().await;
    for (sent, gist) in [(get("/t"), (200, None)), (payment(), (502, Some(Unknown)))] {
        let answer = rig.0.send(sent);
        let mut exchange = rig.1.next().await;
        exchange.body().await;
        exchange.write(format!("HTTP/1.1 200 \r\n{PUBLIC}\r\n\r\nthe first ha")).await;
        drop(exchange);
        assert_eq!(answer.await.unwrap().gist(), gist);
    }
    rig.miss("/t", &[], PUBLIC, "all of it").await;
}

#[tokio::test]
async fn a_stream_gets_a_length_unless_its_pool_reads_chunks() {
    for (rules, framing) in [
        ("", "content-length: 4104"),
        ("streaming = true", "content-length: 4104"),
        ("pool.reads_chunks = true", "transfer-encoding: chunked"),
    ] {
        let (site, mut backend) = Site::with_mock(rules).await;
        let (sender, body) = long_channel();
        let _answer = site.open(request("POST", "/", &[("larkwire-stream", "?1")], body));
        sleep(Duration::from_millis(50)).await;
        sender.send(Frame::data("end".into())).unwrap();
        drop(sender);
        let mut exchange = backend.next().await;
        assert!(exchange.lines().iter().any(|line| line == framing), "{rules}: {:?}", exchange.lines());
        exchange.read_until("end").await;
    }
}

#[tokio::test]
async fn a_stream_that_waits_for_its_answer_in_vain_is_told_what_its_pool_must_state() {
    let (site, backend) = Site::with_mock("streaming = true\nbody_timeout = '1s'").await;
    let (_sender, body) = long_channel();
    let answer = site.ask(request("POST", "/", &[], body)).await;
    assert_eq!((answer.gist(), backend.requests()), ((408, Some(Unavailable)), 0));
    assert!(answer.body.contains("reads_chunks"));
}

/// Which sizes lie between the two kernels depends on their buffers.
#[tokio::test]
async fn an_upload_that_got_a_success_is_there_however_late_its_backend_reads() {
    let play = async |length: usize| {
        let (site, mut backend) = Site::with_mock("body_timeout = '1s'").await;
        let opened = site.open(request("PUT", "/", &[], vec![b'u'; length]));
        let mut exchange = backend.next().await;
        exchange.write("HTTP/1.1 200 \r\ntransfer-encoding: chunked\r\n\r\n").await;
        let status = opened.await.unwrap().unwrap().status();
        sleep(Duration::from_secs(3)).await;
        let read = exchange.rest().await.len();
        assert!(status == 504 || read == length, "{status} for {read} of {length} bytes");
        status
    };
    let statuses = futures_util::future::join_all((20_000..300_000).step_by(20_000).map(play)).await;
    assert!(statuses.iter().all(|status| *status == 504), "{statuses:?}");
}
