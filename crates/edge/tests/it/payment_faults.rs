//! What a key comes to when the phone, the backend, the ledger or the edge fails.

use http_body::Frame;
use larkwire::payment::Stamp;
use larkwire::payment::Verdict::{Absent, Replayed, Running, Unavailable, Unknown};
use larkwire_edge::{Config, Edge};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tokio_util::task::AbortOnDropHandle;

use crate::payments::status_query;
use crate::support::{
    Answer, Mock, PAID, PREAMBLE, Site, Vacancy, acceptor, channel, connect, eventually, folder, get,
    one_route, payment, request, with,
};

/// The ledger learns of an abandoned claim just after the phone does, so a retry may have to wait.
const PATIENT: &str = "running_wait = '1h'";

#[tokio::test]
async fn a_payment_finishes_after_the_phone_has_gone() {
    let (site, mut backend) = Site::with_mock("").await;
    let _response = site.open(payment());
    let exchange = backend.next().await;
    let _tile = site.open(get("/tile"));
    let tile = backend.next().await;
    site.phone.close();
    tile.closed().await;

    exchange.respond(PAID).await;
    let site = Site { phone: connect(site.edge.local_addr(), site.folder.path()).await.unwrap(), ..site };
    assert_eq!(site.ask(payment()).await.gist(), (201, Some(Replayed)));
}

#[tokio::test]
async fn half_a_request_claims_nothing() {
    let (site, backend) = Site::with_mock("body_timeout = '50ms'").await;
    let (upload, body) = channel();
    upload.send(Frame::data("10".into())).unwrap();
    assert_eq!(site.ask(payment().map(|_| body)).await.gist(), (408, Some(Unavailable)));
    assert_eq!((site.ask(status_query()).await.verdict, backend.requests()), (Some(Absent), 0));
}

#[tokio::test]
async fn a_backend_that_dies_at_any_point_leaves_doubt_and_no_second_backend_is_tried() {
    for sent in ["", "HTTP/1.1 20", "HTTP/1.1 200 \r\ncontent-length: 4\r\n\r\npa"] {
        let (mut dying, spare) = (Mock::start(), Mock::start());
        let site = Site::start(&one_route(&[&dying.url, &spare.url], PATIENT)).await;
        let first = site.send(payment());
        dying.next().await.write(sent).await;
        assert_eq!(first.await.unwrap().gist(), (502, Some(Unknown)));
        assert_eq!(site.ask(payment()).await.gist(), (502, Some(Unknown)));
        assert_eq!((dying.requests(), spare.requests()), (1, 0));
        site.metric("larkwire_payments_left_in_doubt_total 1").await;
    }
}

/// What an operator does who takes the edge for dead.
const FREE_ALL: &str = "DELETE FROM unsettled; COMMIT";

#[tokio::test]
async fn the_result_of_a_key_that_was_freed_meanwhile_is_stored() {
    for is_ledger_down in [false, true] {
        let (site, mut backend) = Site::with_mock("").await;
        let first = site.send(payment());
        let exchange = backend.next().await;
        site.lock_ledger().execute_batch(FREE_ALL).unwrap();
        let lock = is_ledger_down.then(|| site.lock_ledger());
        exchange.respond(PAID).await;
        let first =
            if is_ledger_down { after_a_wait_for_the_ledger(first).await } else { first.await.unwrap() };
        assert_eq!(first.gist(), if is_ledger_down { (409, Some(Running)) } else { (201, None) });
        drop(lock);
        eventually("a result", async || matches!(site.ask(status_query()).await.status, 201 | 410)).await;
        assert_eq!((site.ask(payment()).await.gist(), backend.requests()), ((201, Some(Replayed)), 1));
    }
}

#[tokio::test]
async fn a_claim_that_has_grown_old_is_read_again_before_its_payment_leaves() {
    for is_freed in [true, false] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let site = Site::start(&format!(
            "[pool.api]\nbackends = ['https://{}']\nca = 'cert.pem'\nserver_name = 'localhost'\n\
             connect_timeout = '1m'\n[[route]]\nhead_timeout = '1m'",
            listener.local_addr().unwrap()
        ))
        .await;
        let answer = site.send(payment());
        site.metric("larkwire_payments_at_step{step=\"backend\"} 1").await;
        // The backend's handshake holds the payment up.
        tokio::time::sleep(std::time::Duration::from_secs(6)).await;
        if is_freed {
            site.lock_ledger().execute_batch(FREE_ALL).unwrap();
        }
        let acceptor = acceptor(site.folder.path(), b"http/1.1");
        let _backend = AbortOnDropHandle::new(tokio::spawn(async move {
            loop {
                let handshake = acceptor.accept(listener.accept().await.unwrap().0);
                tokio::spawn(async move {
                    let mut tls = handshake.await?;
                    while tls.read(&mut [0; 4096]).await? > 0 {
                        tls.write_all(PAID.as_bytes()).await?;
                    }
                    std::io::Result::Ok(())
                });
            }
        }));
        assert_eq!(
            answer.await.unwrap().gist(),
            if is_freed { (503, Some(Unavailable)) } else { (201, None) }
        );
    }
}

#[tokio::test]
async fn a_timeout_before_the_head_or_in_the_body_frees_no_key() {
    for (limit, sent) in [("head", ""), ("body", "HTTP/1.1 200 \r\ncontent-length: 4\r\n\r\npa")] {
        let (site, mut backend) = Site::with_mock(&format!("{PATIENT}\n{limit}_timeout = '2s'")).await;
        let first = site.send(payment());
        let mut stalled = backend.next().await;
        stalled.write(sent).await;
        assert_eq!(first.await.unwrap().gist(), (504, Some(Unknown)));
        assert_eq!((site.ask(payment()).await.gist(), backend.requests()), ((502, Some(Unknown)), 1));
    }
}

#[tokio::test]
async fn a_claim_whose_edge_stopped_dead_is_not_forwarded_again() {
    let (site, mut backend) = Site::with_mock("").await;
    let sibling = site.sibling(&one_route(&[&backend.url], PATIENT)).await;
    let _first = site.open(payment());
    let _exchange = backend.next().await;
    drop(site.edge);
    assert_eq!((sibling.ask(payment()).await.gist(), backend.requests()), ((502, Some(Unknown)), 1));
}

#[tokio::test]
async fn a_backend_that_deduplicates_gets_a_claim_in_doubt_again() {
    let (site, mut backend) = Site::with_mock(&format!("{PATIENT}\nbackend_deduplicates = true")).await;
    let first = site.send(payment());
    drop(backend.next().await);
    assert_eq!(first.await.unwrap().verdict, Some(Unknown));
    backend.always("paid");
    assert_eq!(site.ask(payment()).await.gist(), (200, None));
    assert_eq!(site.ask(payment()).await.gist(), (200, Some(Replayed)));
}

#[tokio::test]
async fn a_refusal_does_not_hide_the_doubt_about_an_earlier_attempt() {
    let rules = format!("{PATIENT}\nbackend_deduplicates = true\nrefused_statuses = [429]");
    let (site, mut backend) = Site::with_mock(&rules).await;
    let first = site.send(payment());
    drop(backend.next().await);
    first.await.unwrap();
    let second = site.send(payment());
    backend.next().await.respond("HTTP/1.1 429 \r\ncontent-length: 0\r\n\r\n").await;
    assert_eq!(second.await.unwrap().gist(), (429, Some(Unknown)));
    assert_eq!(site.ask(status_query()).await.gist(), (502, Some(Unknown)));
}

#[tokio::test]
async fn a_backend_that_is_still_at_work_on_the_first_attempt_does_not_use_up_the_key() {
    let (site, mut backend) = Site::with_mock(&format!("{PATIENT}\nbackend_deduplicates = true")).await;
    let first = site.send(payment());
    drop(backend.next().await);
    first.await.unwrap();
    let second = site.send(payment());
    backend.next().await.respond("HTTP/1.1 409 \r\ncontent-length: 0\r\n\r\n").await;
    assert_eq!(second.await.unwrap().gist(), (409, Some(Unknown)));
    backend.always("paid");
    assert_eq!(site.ask(payment()).await.gist(), (200, None));
}

#[tokio::test]
async fn a_payment_does_not_invite_a_response_that_only_a_close_would_end() {
    let (site, mut backend) = Site::with_mock("body_timeout = '5s'").await;
    let answer = site.send(payment());
    let mut exchange = backend.next().await;
    assert!(!exchange.lines().iter().any(|line| line.starts_with("connection")));
    exchange.body().await;
    exchange.write(PAID).await;
    assert_eq!(answer.await.unwrap().gist(), (201, None));
    exchange.closed().await;
}

#[tokio::test]
async fn a_payment_that_was_given_up_leaves_nothing_for_the_kernel_to_send() {
    let (site, mut backend) = Site::with_mock("head_timeout = '2s'").await;
    let _answer = site.send(payment());
    assert!(backend.next().await.was_reset().await);
}

#[tokio::test]
async fn a_payment_that_reached_no_backend_frees_its_key() {
    let dead = Vacancy::new();
    let site = Site::start(&one_route(&[&dead.url], "")).await;
    assert_eq!(site.ask(payment()).await.gist(), (503, Some(Unavailable)));
    dead.listen().always("paid");
    assert_eq!(site.ask(payment()).await.gist(), (200, None));
}

#[tokio::test]
async fn a_payment_never_takes_a_connection_that_could_be_stale() {
    let (site, mut backend) = Site::with_mock("").await;
    let tile = site.send(get("/"));
    backend.next().await.ok("").await;
    tile.await.unwrap();
    let _payment = site.send(payment());
    assert!(!backend.next().await.reused);
}

#[tokio::test]
async fn one_phone_cannot_fill_the_edge_with_keyed_bodies() {
    let mut backend = Mock::start();
    let site = Site::start(&format!(
        "spool_budget = '1000kB'\n[http3]\nconnection_memory = '2MiB'\n{}",
        one_route(&[&backend.url], "")
    ))
    .await;
    let large =
        |n: u8| with(payment(), &[("idempotency-key", &format!("{n:020}"))]).map(|_| vec![n; 200_000].into());
    let mut held = Vec::new();
    let refusal = loop {
        let mut answer = site.send(large(held.len() as u8));
        tokio::select! {
            exchange = backend.next() => held.push((answer, exchange)),
            refusal = &mut answer => break refusal.unwrap(),
        }
    };
    // A quarter of its memory, and half of the disk's budget.
    assert!((2..=5).contains(&held.len()), "{}", held.len());
    assert_eq!(refusal.gist(), (503, Some(Unavailable)));
    backend.always("paid");
    assert_eq!(site.ask(payment()).await.body, "paid");
}

#[tokio::test]
async fn an_edge_that_starts_without_its_ledger_refuses_payments_and_serves_the_rest() {
    let (folder, database, mut backend) = (folder(), Vacancy::new(), Mock::start());
    backend.always("tile");
    let url = database.url.replace("http://", "postgres://edge@") + "/ledger";
    let settings = PREAMBLE.replace("ledger.db", &url) + &one_route(&[&backend.url], "");
    let edge = Edge::start(Config::parse(&settings, folder.path()).unwrap()).await.unwrap();
    let site = Site { phone: connect(edge.local_addr(), folder.path()).await.unwrap(), edge, folder };

    assert_eq!(Stamp::from_settings(|id| site.phone.peer_setting(id)), None);
    for needs_ledger in
        [payment(), status_query(), request("OPTIONS", "/", &[("larkwire-query", "stamp")], ())]
    {
        assert_eq!(site.ask(needs_ledger).await.gist(), (503, Some(Unavailable)));
    }
    assert_eq!((&*site.ask(get("/")).await.body, backend.requests()), ("tile", 1));
    assert!(site.admin("/ready").await.starts_with("HTTP/1.1 200"));
    site.metric("larkwire_ledger_up 0").await;
}

/// The answer to a payment whose backend has just responded, while the ledger takes no write.
pub(crate) async fn after_a_wait_for_the_ledger(mut sent: JoinHandle<Answer>) -> Answer {
    let early = tokio::time::timeout(std::time::Duration::from_millis(500), &mut sent).await;
    assert!(early.is_err(), "it did not wait for the ledger");
    sent.await.unwrap()
}

#[tokio::test]
async fn a_response_that_a_stalled_ledger_lacks_is_withheld_and_replayed_later() {
    let (site, mut backend) = Site::with_mock("").await;
    let first = site.send(payment());
    let exchange = backend.next().await;
    let lock = site.lock_ledger();
    exchange.respond(PAID).await;
    assert_eq!(after_a_wait_for_the_ledger(first).await.gist(), (409, Some(Running)));

    drop(lock);
    eventually("a replay", async || site.ask(payment()).await.gist() == (201, Some(Replayed))).await;
    assert_eq!(backend.requests(), 1);
}

#[tokio::test]
async fn a_response_held_for_a_ledger_that_needs_a_person_is_not_in_doubt() {
    let (site, mut backend) = Site::with_mock("").await;
    let first = site.send(payment());
    let exchange = backend.next().await;
    let [home, away] = ["ledger.db", "moved.db"].map(|name| site.folder.path().join(name));
    std::fs::rename(&home, &away).unwrap();
    exchange.respond(PAID).await;
    assert_eq!(after_a_wait_for_the_ledger(first).await.gist(), (409, Some(Running)));

    std::fs::rename(away, home).unwrap();
    eventually("a replay", async || site.ask(payment()).await.gist() == (201, Some(Replayed))).await;
}

#[tokio::test]
async fn retries_that_wait_for_one_key_keep_out_no_other_payment() {
    let (site, mut backend) = Site::with_mock(&format!("{PATIENT}\nhead_timeout = '1h'")).await;
    let _first = (site.open(payment()), backend.next().await);
    let mut phones = Vec::new();
    for round in 1..=16 {
        let phone = connect(site.edge.local_addr(), site.folder.path()).await.unwrap();
        for _ in 0..512 {
            tokio::spawn(phone.send(payment()));
        }
        phones.push(phone);
        site.metric(&format!("larkwire_payments_at_step{{step=\"claim\"}} {}", round * 512)).await;
    }
    backend.always("paid");
    let other = with(payment(), &[("idempotency-key", "another-key-0123456789")]);
    assert_eq!(site.ask(other).await.gist(), (200, None));
}

#[tokio::test]
async fn a_drain_sits_out_a_failover_of_the_ledger_for_a_response_that_it_holds() {
    let (site, mut backend) = Site::with_mock("").await;
    let first = site.send(payment());
    let exchange = backend.next().await;
    let lock = site.lock_ledger();
    exchange.respond(PAID).await;
    assert_eq!(after_a_wait_for_the_ledger(first).await.gist(), (409, Some(Running)));
    site.phone.close();

    let mut drain = std::pin::pin!(site.edge.drain());
    assert!(tokio::time::timeout(std::time::Duration::from_secs(15), &mut drain).await.is_err());
    drop(lock);
    drain.await;
    let ledger = site.lock_ledger();
    assert_eq!(ledger.query_row("SELECT count(*) FROM results", [], |row| row.get(0)), Ok(1));
}
