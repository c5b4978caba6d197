//! The edge takes a whole body before it calls a backend, within its limits.

use std::time::Duration;

use http::{HeaderMap, Response};
use http_body::Frame;
use larkwire::Body;
use larkwire::payment::Verdict::{Invalid, Mismatch, Replayed, Unavailable, Unknown};
use larkwire_edge::Edge;

use crate::http2::Backend;
use crate::support::{
    Answer, Mock, Site, channel, config, connect, eventually, folder, long_channel, one_route, payment,
    request, soon,
};

/// No two places in it are alike, so a piece that is lost, repeated or moved shows.
fn counting(length: usize) -> Vec<u8> {
    (0u32..).flat_map(u32::to_be_bytes).take(length).collect()
}

fn unsized_body(data: Vec<u8>, trailers: Option<HeaderMap>) -> Body {
    let (sender, body) = channel();
    sender.send(Frame::data(data.into())).unwrap();
    trailers.into_iter().for_each(|trailers| sender.send(Frame::trailers(trailers)).unwrap());
    body
}

async fn site_with(settings: &str, rules: &str) -> (Site, Mock) {
    let backend = Mock::start();
    (Site::start(&format!("{settings}\n{}", one_route(&[&backend.url], rules))).await, backend)
}

pub(crate) async fn spooled_bytes(site: &Site) -> u64 {
    let metrics = site.admin("/metrics").await;
    metrics.lines().find_map(|line| line.strip_prefix("larkwire_spool_bytes ")).unwrap().parse().unwrap()
}

#[tokio::test]
async fn a_body_of_any_size_arrives_whole_with_a_length_however_little_memory_there_is() {
    let edges = [4096, 8192, 65_536, 262_144].into_iter().flat_map(|at| [at - 1, at, at + 1]);
    for settings in ["", "memory_budget = '1MiB'"] {
        let (site, mut backend) = site_with(settings, "").await;
        for length in edges.clone().chain([0, 1, 5_000_003]) {
            for body in [counting(length).into(), unsized_body(counting(length), None)] {
                let answer = site.send(request("POST", "/", &[], body));
                let exchange = backend.next().await;
                assert!(exchange.lines().contains(&format!("content-length: {length}")));
                assert!(exchange.ok("").await == counting(length), "{length}");
                assert_eq!(answer.await.unwrap().status, 200);
            }
        }
        site.metric("larkwire_spool_bytes 0").await;
    }
}

#[tokio::test]
async fn an_http2_backend_gets_a_length_too_and_small_trailers() {
    let (site, mut backend) = Backend::with_site("").await;
    let trailers =
        |size| HeaderMap::from_iter([("x-sum".parse().unwrap(), "s".repeat(size).parse().unwrap())]);
    for (length, sent) in [(0, None), (0, Some(trailers(9))), (9, None), (2 << 20, Some(trailers(9)))] {
        let answer = site.send(request("POST", "/", &[], unsized_body(counting(length), sent.clone())));
        let (mut request, mut respond) = backend.next().await;
        assert_eq!(request.headers()["content-length"], length.to_string());
        let mut read = Vec::new();
        while let Some(data) = soon("the body", request.body_mut().data()).await {
            let data = data.unwrap();
            request.body_mut().flow_control().release_capacity(data.len()).unwrap();
            read.extend(data);
        }
        assert!(read == counting(length));
        assert_eq!(request.body_mut().trailers().await.unwrap(), sent);
        respond.send_response(Response::new(()), true).unwrap();
        assert_eq!(answer.await.unwrap().status, 200);
    }
    let large = unsized_body(counting(9), Some(trailers(12_000)));
    assert_eq!(site.ask(request("POST", "/", &[], large)).await.gist(), (501, Some(Invalid)));
}

#[tokio::test]
async fn trailers_for_an_http1_backend_are_refused_unless_cleaning_leaves_none() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("");
    for (name, gist, requests) in [("x-sum", (501, Some(Invalid)), 0), ("x-real-ip", (200, None), 1)] {
        let trailers = HeaderMap::from_iter([(name.parse().unwrap(), 7.into())]);
        let answer = site.ask(request("POST", "/", &[], unsized_body(counting(9), Some(trailers)))).await;
        assert_eq!((answer.gist(), backend.requests()), (gist, requests));
    }
}

#[tokio::test]
async fn a_body_past_a_limit_gets_413_before_it_is_invited_or_has_ended() {
    for (settings, rules) in [("", "max_body = '1MB'"), ("spool_budget = '2MB'", "")] {
        let (site, backend) = site_with(settings, rules).await;
        let head = "PUT / HTTP/1.1\r\nhost: a\r\nexpect: 100-continue\r\ncontent-length: 1000001\r\n\r\n";
        assert!(site.send_http1(head).await.unwrap().starts_with("HTTP/1.1 413"));
        for head in [request("PUT", "/", &[], ()), payment()] {
            let (sender, body) = channel();
            sender.send(Frame::data(counting(1_000_001).into())).unwrap();
            assert_eq!(site.ask(head.map(|_| body)).await.gist(), (413, Some(Invalid)));
        }
        assert_eq!(backend.requests(), 0);
    }
}

#[tokio::test]
async fn a_phone_cannot_pass_max_body_by_declaring_a_stream() {
    let (site, mut backend) = Site::with_mock("pool.reads_chunks = true\nmax_body = '10kB'").await;
    let flagged = |body| request("PUT", "/", &[("larkwire-stream", "?1")], body);
    assert_eq!(site.ask(flagged(counting(10_001).into())).await.gist(), (413, Some(Invalid)));
    let (sender, body) = long_channel();
    let answer = site.send(flagged(body));
    let exchange = backend.next().await;
    sender.send(Frame::data(counting(10_000).into())).unwrap();
    assert_eq!(answer.await.unwrap().gist(), (502, Some(Unknown)));
    assert!(!exchange.rest().await.ends_with(b"0\r\n\r\n"));
}

#[tokio::test]
async fn a_phone_that_has_used_its_share_of_the_disk_gets_503_and_others_do_not() {
    let (site, mut backend) = site_with("spool_budget = '8MB'", "").await;
    let put = |body| request("PUT", "/", &[], body);
    let _held = (site.send(put(counting(3_500_000).into())), backend.next().await);
    backend.always("");
    let (_unsent, body) = channel();
    let declared = request("PUT", "/", &[("content-length", "1000000")], body);
    assert_eq!(site.ask(declared).await.gist(), (503, Some(Unavailable)));
    assert_eq!(site.ask(put(unsized_body(counting(1_000_000), None))).await.gist(), (503, Some(Unavailable)));
    assert_eq!(site.ask(put("a ride".into())).await.status, 200);
    let other = connect(site.edge.local_addr(), site.folder.path()).await.unwrap();
    assert_eq!(other.send(put(counting(1_000_000).into())).await.unwrap().status(), 200);
}

#[tokio::test]
async fn unfinished_uploads_that_take_the_disk_in_turn_give_way_to_a_newcomer() {
    let (site, mut backend) = site_with("spool_budget = '16MB'", "body_timeout = '1h'").await;
    backend.always("");
    let mut greedy = Vec::new();
    for length in [7_900_000, 3_900_000, 1_900_000, 900_000] {
        let before = spooled_bytes(&site).await;
        let phone = connect(site.edge.local_addr(), site.folder.path()).await.unwrap();
        let (sender, body) = channel();
        sender.send(Frame::data(vec![b'u'; length].into())).unwrap();
        greedy.push((tokio::spawn(phone.send(request("PUT", "/", &[], body))), sender));
        let has_come = async || {
            greedy[0].0.is_finished() || spooled_bytes(&site).await > before + length as u64 - 70_000
        };
        eventually("the upload on disk", has_come).await;
    }
    let refusal = Answer::read(soon("the first to give way", &mut greedy[0].0).await.unwrap().unwrap()).await;
    assert_eq!(refusal.gist(), (503, Some(Unavailable)));
    eventually("its file to be freed", async || spooled_bytes(&site).await < 7_000_000).await;
    assert_eq!(site.ask(request("PUT", "/", &[], counting(2_000_000))).await.status, 200);
    assert!(greedy[1..].iter().all(|upload| !upload.0.is_finished()));
    assert_eq!(backend.requests(), 1);
}

#[tokio::test]
async fn a_disk_that_fails_refuses_only_long_bodies_and_is_used_again_once_it_works() {
    let scratch = tempfile::TempDir::new().unwrap();
    let (site, mut backend) = site_with(&format!("spool_dir = {:?}", scratch.path()), "").await;
    backend.always("");
    let put = |length| site.ask(request("PUT", "/", &[], counting(length)));
    std::fs::remove_dir(scratch.path()).unwrap();
    assert_eq!((put(1_000_000).await.gist(), backend.requests()), ((503, Some(Unavailable)), 0));
    assert_eq!(put(200_000).await.status, 200);
    std::fs::create_dir(scratch.path()).unwrap();
    assert_eq!(put(1_000_000).await.status, 200);
    site.metric("larkwire_spool_bytes 0").await;
}

#[tokio::test]
async fn an_edge_with_nowhere_to_keep_bodies_says_so_at_its_start() {
    let folder = folder();
    let settings = format!("spool_dir = 'missing'\n{}", one_route(&["http://127.0.0.1:1"], ""));
    let config = config(folder.path(), &settings);
    assert!(Edge::check(&config).unwrap_err().to_string().contains("set `spool_dir`"));
    assert!(Edge::start(config).await.is_err());
}

#[tokio::test]
async fn a_thousand_slow_uploads_hold_no_backend_and_pass_no_budget() {
    let (site, mut backend) =
        site_with("memory_budget = '256MiB'\nspool_budget = '200MB'", "pool.max_open = 4").await;
    let mut uploads = Vec::new();
    for _ in 0..50 {
        let phone = connect(site.edge.local_addr(), site.folder.path()).await.unwrap();
        for _ in 0..20 {
            let (sender, body) = channel();
            sender.send(Frame::data(vec![b'u'; 100_000].into())).unwrap();
            let head = [("content-length", "1000000"), ("priority", "u=5")];
            uploads.push((
                sender,
                tokio::spawn(phone.send(request("PUT", "/photo", &head, body))),
                phone.clone(),
            ));
        }
    }
    let all_have_come = async {
        while spooled_bytes(&site).await < 50_000_000 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    soon("the uploads on disk", all_have_come).await;
    let newcomer = connect(site.edge.local_addr(), site.folder.path()).await.unwrap();
    for phone in [&newcomer, &uploads[0].2] {
        let ride = tokio::spawn(phone.send(request("PUT", "/ride", &[("priority", "u=1")], "here")));
        assert_eq!(backend.next().await.ok("").await, b"here");
        assert_eq!(ride.await.unwrap().unwrap().status(), 200);
    }
    assert!(uploads.iter().all(|upload| !upload.1.is_finished()));
    assert!(spooled_bytes(&site).await <= 1000 * (100_000 + 4096));
    uploads.iter().for_each(|upload| upload.1.abort());
    site.metric("larkwire_spool_bytes 0").await;
    assert_eq!(backend.requests(), 2);
}

#[tokio::test]
async fn streams_are_counted_for_each_connection_and_not_for_their_address() {
    let (site, mut backend) =
        Site::with_mock("pool.max_open = 8\npool.reads_chunks = true\nstreaming = true").await;
    let mut open = Vec::new();
    for _ in 0..5 {
        let phone = connect(site.edge.local_addr(), site.folder.path()).await.unwrap();
        let (sender, body) = long_channel();
        let response = tokio::spawn(phone.send(request("PUT", "/", &[], body)));
        open.push((phone, sender, response, backend.next().await));
    }
    assert_eq!(backend.requests(), 5);
}

#[tokio::test]
async fn a_long_payment_runs_once_and_its_retry_must_have_the_same_bytes() {
    let (site, mut backend) = Site::with_mock("").await;
    let json = |space: &str| format!("{{{space}\"photo\":\"{}\"}}", "p".repeat(3_000_000));
    let pay = |text: String| site.send(payment().map(|_| text.into()));
    let answer = pay(json(""));
    assert!(backend.next().await.ok("paid").await == json("").as_bytes());
    assert_eq!(answer.await.unwrap().gist(), (200, None));
    let without_length = payment().map(|_| unsized_body(json("").into(), None));
    assert_eq!(site.ask(without_length).await.gist(), (200, Some(Replayed)));
    for other in [json(" "), json("").replace("p\"}", "q\"}")] {
        assert_eq!(pay(other).await.unwrap().gist(), (422, Some(Mismatch)));
    }
    assert_eq!(backend.requests(), 1);
}

#[tokio::test]
async fn a_payment_that_memory_had_no_room_for_is_still_compared_by_its_meaning() {
    let (site, mut backend) = site_with("memory_budget = '1MiB'", "").await;
    backend.always("paid");
    for (space, verdict) in [("", None), (" ", Some(Replayed))] {
        let text = format!("{{{space}\"photo\":\"{}\"}}", "p".repeat(200_000));
        assert_eq!(site.ask(payment().map(|_| text.into())).await.gist(), (200, verdict));
    }
}

#[tokio::test]
async fn a_body_past_the_disks_free_space_may_be_sent_again() {
    let (site, _backend) = site_with("", "max_body = '900PB'").await;
    let (_unsent, body) = channel();
    let declared = request("PUT", "/", &[("content-length", "800000000000000000")], body);
    assert_eq!(site.ask(declared).await.gist(), (503, Some(Unavailable)));
}

#[tokio::test]
async fn payments_whose_responses_are_not_read_leave_room_for_uploads() {
    let (site, mut backend) = site_with("spool_budget = '16MB'", "body_timeout = '1h'").await;
    let mut payers = Vec::new();
    for number in 0..6 {
        let phone = connect(site.edge.local_addr(), site.folder.path()).await.unwrap();
        let key = format!("the-key-of-payment-{number}");
        let unread = tokio::spawn(phone.send(request("POST", "/pay", &[("idempotency-key", &key)], ())));
        let mut exchange = backend.next().await;
        exchange.write("HTTP/1.1 200 \r\ncontent-length: 99000000\r\n\r\n").await;
        let piece = vec![b'r'; 100_000];
        while tokio::time::timeout(std::time::Duration::from_secs(1), exchange.write(&piece)).await.is_ok() {}
        payers.push((phone, unread, exchange));
    }
    assert!(spooled_bytes(&site).await > 4_000_000);
    backend.always("");
    assert_eq!(site.ask(request("PUT", "/", &[], counting(3_000_000))).await.status, 200);
}
