//! What clients of HTTP/2 and HTTP/1.1 rely on.

use std::future::poll_fn;

use bytes::Bytes;
use h2::client::SendRequest;
use http::{HeaderMap, Response};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::http2::Backend;
use crate::support::{Mock, PAID, Site, client_tls, folder, get, one_route, payment, request, soon};

pub(crate) async fn dial(site: &Site, alpn: &[u8]) -> TlsStream<TcpStream> {
    let tcp = TcpStream::connect(site.edge.local_addr()).await.unwrap();
    let tls = TlsConnector::from(client_tls(site.folder.path()).config(&[alpn]));
    tls.connect("localhost".try_into().unwrap(), tcp).await.unwrap()
}

pub(crate) async fn http2(site: &Site) -> SendRequest<Bytes> {
    let mut builder = h2::client::Builder::new();
    let handshake = builder.initial_connection_window_size(1 << 24).handshake(dial(site, b"h2").await);
    let (sender, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    sender
}

async fn read_until(stream: &mut TlsStream<TcpStream>, end: &str) -> String {
    let mut read = Vec::new();
    while !read.ends_with(end.as_bytes()) {
        read.push(soon(end, stream.read_u8()).await.unwrap());
    }
    String::from_utf8_lossy(&read).into()
}

#[tokio::test]
async fn a_target_reaches_the_backend_byte_for_byte() {
    let (site, mut backend) = Site::with_mock("").await;
    for target in [&br#"/stops?lines=["7","12"]"#[..], b"/a<b>`?q=<\xe9>"] {
        let block = [&b"\x82\x87\x01\x01a\x44"[..], &[target.len() as u8], target].concat();
        let start = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
        let http2 = [&start[..], &[0, 0, block.len() as u8, 1, 5, 0, 0, 0, 1], &block].concat();
        let line = [b"GET ", target, b" HTTP/1.1\r\n"].concat();
        for (alpn, bytes) in [(&b"h2"[..], http2), (b"http/1.1", [&line[..], b"host: a\r\n\r\n"].concat())] {
            let mut client = dial(&site, alpn).await;
            client.write_all(&bytes).await.unwrap();
            let exchange = backend.next().await;
            assert!(exchange.head.starts_with(&line), "{:?}", exchange.lines());
            assert!(!exchange.lines().iter().any(|line| line.starts_with("larkwire")));
            exchange.ok("").await;
            read_until(&mut client, if alpn == b"h2" { "\x01\x05\0\0\0\x01" } else { "\r\n\r\n" }).await;
        }
    }
}

#[tokio::test]
async fn a_client_cannot_name_another_target_than_the_one_that_is_routed() {
    let (site, mut backend) = Site::with_mock("").await;
    let _response = site.send_http1("GET /open HTTP/1.1\r\nhost: a\r\nlarkwire-target: /admin?\"\r\n\r\n");
    assert_eq!(backend.next().await.lines()[0], "GET /open HTTP/1.1");
}

#[tokio::test]
async fn interim_responses_reach_an_http2_client() {
    let (site, mut backend) = Site::with_mock("").await;
    let head = request("PUT", "/", &[("expect", "100-continue"), ("content-length", "2")], ());
    let (mut response, mut upload) = http2(&site).await.send_request(head.map(drop), false).unwrap();
    let mut interim =
        async || soon("a 1xx", poll_fn(|cx| response.poll_informational(cx))).await.unwrap().unwrap();
    assert_eq!(interim().await.status(), 100);
    upload.send_data("go".into(), true).unwrap();
    backend.next().await.respond(format!("HTTP/1.1 103 \r\nlink: </a.css>\r\n\r\n{PAID}")).await;
    assert_eq!(interim().await.headers()["link"], "</a.css>");
    assert_eq!(response.await.unwrap().status(), 201);
}

#[tokio::test]
async fn a_paused_download_ends_alone() {
    let (site, mut backend) = Site::with_mock("body_timeout = '2s'").await;
    let mut client = http2(&site).await;
    let (paid, mut body) = client.send_request(payment().map(drop), false).unwrap();
    body.send_data("10 EUR".into(), true).unwrap();
    let paying = backend.next().await;
    let (_paused, mut stream) = client.send_request(get("/map").map(drop), true).unwrap();
    backend.next().await.ok(&"m".repeat(200_000)).await;
    soon("a reset", poll_fn(|cx| stream.poll_reset(cx))).await.unwrap();
    paying.respond(PAID).await;
    assert_eq!(paid.await.unwrap().status(), 201);
}

#[tokio::test]
async fn an_upload_in_tiny_frames_arrives_whole() {
    let (site, mut backend) = Site::with_mock("").await;
    let mut client = http2(&site).await;
    for piece in [1, 20] {
        let head = request("PUT", "/", &[("content-length", "120000")], ()).map(drop);
        let (response, mut upload) = client.send_request(head, false).unwrap();
        (0..120_000 / piece).for_each(|_| upload.send_data(vec![b'u'; piece].into(), false).unwrap());
        upload.send_data(Bytes::new(), true).unwrap();
        assert_eq!(backend.next().await.ok("").await.len(), 120_000);
        assert_eq!(response.await.unwrap().status(), 200);
    }
}

#[tokio::test]
async fn uploads_that_a_backend_leaves_unread_hold_up_no_other_request() {
    let (site, mut backend) = Site::with_mock("").await;
    let (mut client, mut stalled) = (http2(&site).await, Vec::new());
    for _ in 0..4 {
        let (response, mut upload) =
            client.send_request(request("PUT", "/", &[], ()).map(drop), false).unwrap();
        upload.send_data(vec![0; 16 << 20].into(), true).unwrap();
        stalled.push((response, upload, backend.next().await));
    }
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    let (paid, mut body) = client.send_request(payment().map(drop), false).unwrap();
    body.send_data("10 EUR".into(), true).unwrap();
    backend.next().await.respond(PAID).await;
    assert_eq!(paid.await.unwrap().status(), 201);
}

#[tokio::test]
async fn a_head_past_the_limit_gets_431_and_its_connection_goes_on() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("fine");
    let mut client = http2(&site).await;
    for (fields, status) in [(60, 200), (70, 431), (1, 200)] {
        let head = request("GET", "/", &vec![("x-long", &*"v".repeat(1000)); fields], ()).map(drop);
        assert_eq!(client.send_request(head, true).unwrap().0.await.unwrap().status(), status);
    }
}

const UPGRADE: &str =
    "GET /live HTTP/1.1\r\nhost: a\r\nconnection: keep-alive, Upgrade\r\nupgrade: WebSocket\r\n\r\n";

#[tokio::test]
async fn a_websocket_carries_bytes_both_ways_until_either_end_closes() {
    let (site, mut backend) = Site::with_mock("").await;
    for client_closes in [true, false] {
        let mut client = dial(&site, b"http/1.1").await;
        client.write_all(format!("{UPGRADE}early").as_bytes()).await.unwrap();
        let mut exchange = backend.next().await;
        assert!(exchange.lines().contains(&"upgrade: websocket".into()));
        exchange
            .write("HTTP/1.1 101 \r\nconnection: upgrade\r\nupgrade: websocket\r\nx-accept: 7\r\n\r\nhi!")
            .await;
        let head = read_until(&mut client, "\r\n\r\nhi!").await;
        assert!(
            ["HTTP/1.1 101", "upgrade: websocket", "x-accept: 7"].iter().all(|it| head.contains(it)),
            "{head}"
        );
        assert_eq!(exchange.read_until("early").await, "early");
        let last = "z".repeat(300_000);
        if client_closes {
            let close = async {
                client.write_all(last.as_bytes()).await.unwrap();
                client.shutdown().await.unwrap();
            };
            assert!(tokio::join!(close, exchange.rest()).1 == last.as_bytes());
        } else {
            let mut rest = String::new();
            let close = async { drop((exchange.write(&last).await, exchange)) };
            tokio::join!(close, client.read_to_string(&mut rest)).1.unwrap();
            assert!(rest == last);
        }
    }
    site.metric(&format!("larkwire_backend_open{{backend=\"{}\",pool=\"main\"}} 0", backend.url)).await;
}

#[tokio::test]
async fn bytes_after_a_refused_upgrade_are_a_request_like_any_other() {
    let (site, mut backend) = Site::with_mock("").await;
    let responses =
        site.send_http1(&format!("{UPGRADE}GET /../x HTTP/1.1\r\nhost: a\r\nconnection: close\r\n\r\n"));
    backend.next().await.ok("no socket").await;
    let responses = responses.await.unwrap();
    assert!(responses.contains("no socket") && responses.contains("bad_path"), "{responses}");
}

#[tokio::test]
async fn the_certificate_is_picked_by_the_name_that_the_client_asks_for() {
    let (folder, mut settings) = (folder(), String::new());
    for (file, name) in [("any", "*.rides.test"), ("pay", "pay.rides.test")] {
        let made = rcgen::generate_simple_self_signed([name.to_owned()]).unwrap();
        std::fs::write(folder.path().join(file), made.cert.pem() + &made.signing_key.serialize_pem())
            .unwrap();
        settings += &format!("[[certificate]]\ncert = '{file}'\nkey = '{file}'\n");
    }
    let backend = crate::support::Mock::start();
    let site = Site::start_in(folder, &(settings + &one_route(&[&backend.url], ""))).await;
    for (name, root) in [("maps.rides.test", "any"), ("PAY.rides.test", "pay"), ("localhost", "cert.pem")] {
        let tls = larkwire::tls::ClientTls::from_pem_file(site.folder.path().join(root)).unwrap();
        let tcp = TcpStream::connect(site.edge.local_addr()).await.unwrap();
        TlsConnector::from(tls.config(&[b"h2"])).connect(name.try_into().unwrap(), tcp).await.unwrap();
        let options = larkwire::ConnectOptions::new(tls);
        larkwire::Connection::connect(site.edge.local_addr(), name, &options).await.unwrap();
    }
}

#[tokio::test]
async fn the_trailers_of_a_writes_response_with_a_length_reach_an_http1_client() {
    let (site, mut backend) = Backend::with_site("").await;
    for text in ["hello", ""] {
        let head = "POST / HTTP/1.1\r\nhost: a\r\nte: trailers\r\nconnection: close\r\ncontent-length: 2";
        let response = site.send_http1(&format!("{head}\r\n\r\nhi"));
        let (_request, mut respond) = backend.next().await;
        let head = Response::builder().header("content-length", text.len()).body(()).unwrap();
        let mut stream = respond.send_response(head, false).unwrap();
        stream.send_data(text.into(), false).unwrap();
        stream.send_trailers(HeaderMap::from_iter([("x-result".parse().unwrap(), 7.into())])).unwrap();
        let response = response.await.unwrap();
        let chunks = response.split_once("\r\n\r\n").unwrap().1.strip_suffix("0\r\nx-result: 7\r\n\r\n");
        assert_eq!(chunks.expect(&response).lines().skip(1).step_by(2).collect::<String>(), text);
    }
}

/// With a length, the client would have the whole of a success, and stop sending.
#[tokio::test]
async fn an_early_answer_in_chunks_ends_only_with_an_http1_clients_upload() {
    let (site, mut backend) = Site::with_mock("pool.reads_chunks = true\nstreaming = true").await;
    for chunks in ["2\r\nok\r\n", ""] {
        let mut client = dial(&site, b"http/1.1").await;
        client.write_all(b"PUT / HTTP/1.1\r\nhost: a\r\ncontent-length: 5000\r\n\r\n").await.unwrap();
        let mut exchange = backend.next().await;
        exchange.write(format!("HTTP/1.1 200 \r\ntransfer-encoding: chunked\r\n\r\n{chunks}0\r\n\r\n")).await;
        let head = read_until(&mut client, "\r\n\r\n").await;
        assert!(!head.contains("content-length"), "{head}");
        client.write_all(&[b'u'; 5000]).await.unwrap();
        assert_eq!(exchange.body().await.len(), 5000);
        assert_eq!(read_until(&mut client, "0\r\n\r\n").await, format!("{chunks}0\r\n\r\n"));
    }
}

#[tokio::test]
async fn fields_keep_their_order_beside_an_escaped_target_and_a_removed_length() {
    let (site, mut backend) = Site::with_mock("").await;
    let fields = "x-a: 1\r\nx-b: 1\r\nx-c: 1\r\n";
    let start = "GET /?q=\" HTTP/1.1\r\nhost: api.test\r\nconnection: close\r\nte: trailers\r\n";
    let response = site.send_http1(&format!("{start}{fields}\r\n"));
    let exchange = backend.next().await;
    let request = exchange.lines().join("\r\n");
    exchange.respond(format!("HTTP/1.1 200 \r\ncontent-length: 2\r\ndate: now\r\n{fields}\r\nok")).await;
    let response = response.await.unwrap();
    assert!(request.contains(fields), "{request}");
    assert!(response.contains(&format!("date: now\r\n{fields}")), "{response}");
}

/// nginx asks in HTTP/1.0, and takes any close for the end of a body with no length.
#[tokio::test]
async fn an_http_1_0_client_gets_a_length_or_an_error_unless_the_response_is_a_stream() {
    let (site, mut backend) = Site::with_mock("").await;
    for (kind, end, expected) in [
        ("text/plain", Some("0\r\n\r\n"), ["200", "content-length: 4"]),
        ("text/plain", None, ["502", "larkwire-verdict: unknown"]),
        ("text/event-stream", Some(""), ["200", "text/event-stream"]),
    ] {
        let mut client = dial(&site, b"http/1.1").await;
        client.write_all(b"GET / HTTP/1.0\r\nhost: a\r\n\r\n").await.unwrap();
        let mut exchange = backend.next().await;
        let head = format!("HTTP/1.1 200 \r\ncontent-type: {kind}\r\ntransfer-encoding: chunked\r\n\r\n");
        exchange.write(head + "4\r\nhalf\r\n").await;
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        match end {
            Some(end) => exchange.write(end).await,
            None => drop(exchange),
        }
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            head.push(soon("a head", client.read_u8()).await.unwrap().into());
        }
        assert!(expected.iter().all(|part| head.contains(part)), "{head}");
    }
}

#[tokio::test]
async fn a_held_success_that_nobody_reads_leaves_room_for_an_http_1_0_clients_response() {
    const PAGE: usize = 2 << 20;
    let mut backend = Mock::start();
    let site = Site::start(&format!("spool_budget = '16MiB'\n{}", one_route(&[&backend.url], ""))).await;
    let unread = site.open(request("POST", "/", &[], "a question"));
    let mut export = backend.next().await;
    let text = format!("HTTP/1.1 200 \r\ncontent-length: {}\r\n\r\n{}", 64 << 20, "x".repeat(12 << 20));
    tokio::spawn(async move {
        export.write(text).await;
        std::future::pending::<()>().await;
    });
    let _unread = soon("the head", unread).await.unwrap().unwrap();

    let page = site.send_http1("GET / HTTP/1.0\r\nhost: a\r\n\r\n");
    let chunks = format!("{PAGE:x}\r\n{}\r\n0\r\n\r\n", "x".repeat(PAGE));
    backend.next().await.write(format!("HTTP/1.1 200 \r\ntransfer-encoding: chunked\r\n\r\n{chunks}")).await;
    let page = page.await.unwrap();
    let (head, body) = page.split_once("\r\n\r\n").unwrap();
    assert_eq!(body.len(), PAGE, "{head}");
}
