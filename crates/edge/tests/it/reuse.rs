//! Writes with no key share HTTP/1.1 connections, and none is sent twice or gets another's answer.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::future::join_all;
use larkwire::payment::Verdict::Unknown;
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::support::{Answer, Site, eventually, one_route, request};

/// Answers with the request's target and its connection's number. It leaves the body unread under `/refuse`, `/login`
/// and `/repeated`, and for a GET, and takes whatever comes next for a request. Under `/crash` it closes.
/// It also closes at the head of the first `POST /once`.
#[derive(Default)]
struct Careless {
    skips_probes_bodies: bool,
    /// Has it answer OPTIONS with a bare 204, and send this once the next request has begun.
    after_204: Option<&'static str>,
    connections: AtomicUsize,
    open: AtomicUsize,
    /// The first line of each request.
    lines: Mutex<Vec<String>>,
}

impl Careless {
    async fn start(self, rules: &str) -> (Site, Arc<Self>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let this = Arc::new(self);
        let server = this.clone();
        tokio::spawn(async move {
            while let Ok((tcp, _)) = listener.accept().await {
                let server = server.clone();
                tokio::spawn(async move {
                    server.open.fetch_add(1, SeqCst);
                    server.serve(BufReader::new(tcp), server.connections.fetch_add(1, SeqCst)).await;
                    server.open.fetch_sub(1, SeqCst);
                });
            }
        });
        (Site::start(&one_route(&[&url], rules)).await, this)
    }

    async fn serve(&self, mut tcp: BufReader<TcpStream>, number: usize) -> Option<()> {
        tcp.get_ref().set_nodelay(true).unwrap();
        loop {
            let mut head = String::new();
            while !head.ends_with("\r\n\r\n") {
                tcp.read_line(&mut head).await.ok().filter(|&read| read > 0)?;
            }
            let line = head.lines().next()?;
            self.lines.lock().push(line.into());
            let (status, target) = match line.split(' ').collect::<Vec<_>>()[..] {
                [_, target, _] if target.starts_with("/refuse") => (401, target),
                [_, target, _] if target.starts_with("/login/302") => (302, target),
                [_, target, _] if target.starts_with("/login/303") => (303, target),
                [_, target, _] => (200, target),
                _ => (400, "?"),
            };
            if target == "/once" && self.count("POST /once") == 1 {
                return None;
            }
            if head.contains("expect: 100-continue") {
                tcp.write_all(b"HTTP/1.1 100 \r\n\r\n").await.ok()?;
            }
            let skips = line.starts_with("GET")
                || target == "/repeated"
                || self.skips_probes_bodies && line.starts_with("OPTIONS");
            if status == 200 && !skips {
                let length =
                    head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
                tcp.read_exact(&mut vec![0; length.unwrap_or(0)]).await.ok()?;
            }
            if target.starts_with("/crash") {
                return None;
            }
            if let Some(stray) = self.after_204
                && line.starts_with("OPTIONS")
            {
                tcp.write_all(b"HTTP/1.1 204 \r\n\r\n").await.ok()?;
                tcp.fill_buf().await.ok()?;
                tcp.write_all(stray.as_bytes()).await.ok()?;
                continue;
            }
            let text = format!("{target} {number}");
            let response = format!("HTTP/1.1 {status} \r\ncontent-length: {}\r\n\r\n{text}", text.len());
            tcp.write_all(response.as_bytes()).await.ok()?;
        }
    }

    fn count(&self, start: &str) -> usize {
        self.lines.lock().iter().filter(|line| line.starts_with(start)).count()
    }
}

async fn put(site: &Site, target: &str, body: &str) -> Answer {
    site.ask(request("PUT", target, &[], body.to_owned())).await
}

/// How many connections `count` writes in turn open.
async fn connections_for(site: &Site, backend: &Careless, count: usize, body: &str) -> usize {
    let before = backend.connections.load(SeqCst);
    for _ in 0..count {
        assert_eq!(put(site, "/ride", body).await.status, 200);
    }
    backend.connections.load(SeqCst) - before
}

#[tokio::test]
async fn writes_share_connections_at_a_backend_that_passes_the_check() {
    let (site, backend) = Careless::default().start("").await;
    for body in ["", "here", &"u".repeat(100_000)] {
        assert!(connections_for(&site, &backend, 100, body).await < 25);
    }
}

#[tokio::test]
async fn they_share_none_at_one_that_fails_it_or_after_a_body_that_spells_a_request() {
    let (site, backend) = Careless { skips_probes_bodies: true, ..Careless::default() }.start("").await;
    assert_eq!(connections_for(&site, &backend, 30, "here").await, 30);
    let (site, backend) = Careless::default().start("").await;
    assert_eq!(connections_for(&site, &backend, 30, "GET / HTTP/1.1").await, 30);
    eventually("every connection closed", async || backend.open.load(SeqCst) == 0).await;
}

#[tokio::test]
async fn a_route_whose_handlers_read_first_shares_connections_only_after_the_same_check() {
    for rules in ["", "\npool.expect_continue = false"] {
        let rules = format!("backend_reads_body_first = true{rules}");
        let (site, backend) = Careless::default().start(&rules).await;
        assert!(connections_for(&site, &backend, 100, "here").await < 25);
        let (site, backend) =
            Careless { skips_probes_bodies: true, ..Careless::default() }.start(&rules).await;
        assert_eq!(connections_for(&site, &backend, 30, "here").await, 30);
    }
}

#[tokio::test]
async fn a_backend_that_skips_the_body_of_a_refusal_gives_no_caller_anothers_answer() {
    let bodies = [
        "GET /smuggled HTTP/1.1\r\nhost: a\r\n\r\n",
        "OPTIONS / HTTP/1.1\r\n\r\nOPTIONS / HTTP/1.1\r\n\r\n",
        "a b c\r\n\r\n",
        "PUT /swallows HTTP/1.1\r\ncontent-length: 40\r\nx: ",
        "{\"at\": 1}\n",
        "x",
        "\r\n",
    ];
    for rules in ["", "backend_reads_body_first = true"] {
        let (site, _backend) = Careless::default().start(rules).await;
        let call = async |caller| {
            for (n, refused) in bodies.iter().cycle().take(35).enumerate() {
                for (method, kind, body) in
                    [("PUT", "refuse", *refused), ("PUT", "ride", "here"), ("GET", "tile", "")]
                {
                    let target = format!("/{kind}/{caller}/{n}");
                    let answer = site.ask(request(method, &target, &[], body)).await;
                    assert_eq!(answer.body.split(' ').next(), Some(&*target), "after {refused:?}");
                }
            }
        };
        join_all((0..4).map(call)).await;
    }
}

#[tokio::test]
async fn a_redirect_or_a_read_that_skips_its_body_spoils_no_request_where_handlers_read_first() {
    for rules in ["", "\npool.expect_continue = false"] {
        let (site, _backend) =
            Careless::default().start(&format!("backend_reads_body_first = true{rules}")).await;
        for (method, target) in
            [("PUT", "/login/302"), ("PUT", "/login/303"), ("GET", "/search"), ("PUT", "/repeated")]
        {
            site.ask(request(method, target, &[], "{ \"at\": 1 }")).await;
            let answer = put(&site, "/ride", "here").await;
            assert_eq!(answer.body.split(' ').next(), Some("/ride"), "after {method} {target}");
        }
    }
}

#[tokio::test]
async fn a_write_whose_kept_connection_breaks_is_not_sent_again() {
    let (site, backend) = Careless::default().start("").await;
    for (n, body) in ["here", ""].into_iter().enumerate() {
        connections_for(&site, &backend, 20, "here").await;
        assert_eq!(put(&site, "/crash", body).await.gist(), (502, Some(Unknown)));
        assert_eq!(backend.count("PUT /crash"), n + 1);
    }
}

#[tokio::test]
async fn each_payment_still_takes_a_new_connection_and_leaves_none() {
    let (site, backend) = Careless::default().start("").await;
    for n in 0..10 {
        connections_for(&site, &backend, 5, "here").await;
        let before = backend.connections.load(SeqCst);
        let key = format!("the-key-of-payment-{n}");
        let answer = site.ask(request("POST", "/pay", &[("idempotency-key", &key)], "10 EUR")).await;
        assert_eq!(answer.body, format!("/pay {before}"));
    }
    eventually("few connections", async || backend.open.load(SeqCst) < 10).await;
}

/// The backend's idle timeout may be near.
#[tokio::test]
async fn rare_writes_take_new_connections_and_leave_only_one() {
    let (site, backend) = Careless::default().start("").await;
    for _ in 0..4 {
        assert_eq!(connections_for(&site, &backend, 1, "").await, 1);
        sleep(Duration::from_millis(1100)).await;
    }
    let settled = eventually("one connection", async || backend.open.load(SeqCst) == 1);
    tokio::time::timeout(Duration::from_secs(15), settled).await.unwrap();
}

/// A gentle close would hold one of the edge's ports for a minute.
#[tokio::test]
async fn a_refused_upload_that_leaves_no_connection_ends_in_a_reset() {
    let (site, mut backend) = Site::with_mock("").await;
    let answer = site.send(request("PUT", "/", &[], "GET / HTTP/1.1".repeat(400)));
    let mut exchange = backend.next().await;
    exchange.body().await;
    exchange.write("HTTP/1.1 429 \r\ncontent-length: 0\r\n\r\n").await;
    assert_eq!(answer.await.unwrap().status, 429);
    assert!(exchange.was_reset().await);
}

#[tokio::test]
async fn a_write_takes_a_connection_only_after_half_the_rest_that_another_has_survived() {
    let (site, backend) = Careless::default().start("").await;
    assert_eq!(connections_for(&site, &backend, 1, "").await, 1);
    sleep(Duration::from_millis(300)).await;
    assert_eq!(connections_for(&site, &backend, 1, "").await, 1);
    assert!(connections_for(&site, &backend, 30, "").await < 10);
}

#[tokio::test]
async fn a_204_passes_the_check_unless_a_body_follows_it() {
    let (site, backend) = Careless { after_204: Some(""), ..Careless::default() }.start("").await;
    assert!(connections_for(&site, &backend, 100, "here").await < 25);
    let (site, backend) = Careless { after_204: Some("No Content"), ..Careless::default() }.start("").await;
    assert_eq!(connections_for(&site, &backend, 30, "here").await, 30);
}

#[tokio::test]
async fn where_handlers_read_first_a_payment_takes_anothers_connection_and_survives_its_end() {
    let (site, backend) = Careless::default().start("backend_reads_body_first = true").await;
    let pay = async |target, n| {
        let key = format!("the-key-of-payment-{n}");
        site.ask(request("POST", target, &[("idempotency-key", &key)], "10 EUR")).await.gist()
    };
    for n in 0..40 {
        assert_eq!(pay("/pay", n).await, (200, None));
    }
    assert!(backend.connections.load(SeqCst) < 20);
    assert_eq!((pay("/once", 40).await, backend.count("POST /once")), ((200, None), 2));
}
