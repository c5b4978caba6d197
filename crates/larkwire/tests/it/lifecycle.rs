//! Connections that end, move or outlive their server.

use std::time::Duration;

use http::Response;
use larkwire::server::Builder;
use larkwire::server::Peer;
use larkwire::tls::ServerTls;
use larkwire::{Connection, ErrorKind, Outcome, Server};
use tokio::time::{Instant, sleep, timeout};

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);

#[tokio::test(start_paused = true)]
async fn a_connection_closes_once_its_last_handle_and_body_are_gone() {
    let site = Site::new(echo());
    let (feed, body) = fed_body();
    let response = site.connect().await.send(post(body)).await.unwrap();
    sleep(5 * SECOND).await;
    assert_eq!(site.server.stats().connections, 1);
    drop(feed);
    response.into_body().bytes(0).await.unwrap();
    sleep(5 * SECOND).await;
    let stats = site.server.stats();
    assert_eq!((stats.connections, stats.memory_reserved, stats.memory_lent), (0, 0, 0));
    assert!(stats.sent_bytes > 0, "a closed connection still counts in the totals");
}

#[tokio::test(start_paused = true)]
async fn a_drain_under_load_fails_no_request_that_was_sent() {
    let site = Site::new(handler(async |_| {
        sleep(SECOND).await;
        Response::new(vec![7; 20_000].into())
    }));
    let connection = site.connect().await;
    let mut sent = Vec::new();
    let load = async {
        while !connection.is_going_away() {
            let connection = connection.clone();
            sent.push(tokio::spawn(async move { fetch(&connection, get("/")).await }));
            sleep(DELAY / 3).await;
        }
        assert_eq!(connection.send(get("/")).await.unwrap_err().outcome(), Outcome::NotProcessed);
        assert_eq!(site.try_connect().await.unwrap_err().kind(), ErrorKind::Rejected);
    };
    let began = Instant::now();
    tokio::join!(load, async {
        sleep(SECOND / 2).await;
        site.server.drain(60 * SECOND).await;
    });
    assert!(began.elapsed() < 10 * SECOND, "the drain ends with its last request");
    assert_eq!(site.server.stats().requests, sent.len() as u64);
    drop(site);
    for request in sent {
        assert_eq!(request.await.unwrap().unwrap().len(), 20_000);
    }
}

#[tokio::test(start_paused = true)]
async fn a_drain_closes_what_outlasts_its_grace() {
    let (service, mut requests) = by_hand();
    let site = Site::new(service);
    let response = tokio::spawn(site.connect().await.send(get("/")));
    let (_request, mut answer) = requests.recv().await.unwrap();
    let began = Instant::now();
    site.server.drain(3 * SECOND).await;
    let error = response.await.unwrap().unwrap_err();
    assert_eq!((error.outcome(), error.kind()), (Outcome::OutcomeUnknown, ErrorKind::ConnectionLost));
    answer.closed().await;
    assert_eq!(began.elapsed().as_secs(), 3);
}

#[tokio::test(start_paused = true)]
async fn dropping_a_server_fails_open_requests_at_once() {
    let (service, mut requests) = by_hand();
    let site = Site::new(service);
    let response = tokio::spawn(site.connect().await.send(get("/")));
    let _call = requests.recv().await.unwrap();
    drop(site);
    let error = timeout(SECOND, response).await.unwrap().unwrap().unwrap_err();
    assert_eq!(error.outcome(), Outcome::OutcomeUnknown);
}

#[test]
fn a_request_fails_when_its_connections_runtime_is_gone() {
    let runtime =
        || tokio::runtime::Builder::new_current_thread().enable_all().start_paused(true).build().unwrap();
    let first = runtime();
    let (_site, connection) = first.block_on(async {
        let site = Site::new(echo());
        let connection = site.connect().await;
        (site, connection)
    });
    drop(first);
    assert_eq!(runtime().block_on(connection.send(get("/"))).unwrap_err().outcome(), Outcome::NotProcessed);
}

#[tokio::test(start_paused = true)]
async fn requests_fail_ten_seconds_into_a_silence() {
    let site = Site::new(echo());
    let mut options = site.options();
    std::sync::Arc::make_mut(&mut options.protocol).silence_limit = 10 * SECOND;
    let connection = Connection::connect(EDGE, NAME, &options).await.unwrap();
    sleep(SECOND).await;
    site.wire.set_cut(true);
    let sent = Instant::now();
    let error = connection.send(get("/")).await.unwrap_err();
    assert_eq!((error.outcome(), error.kind()), (Outcome::OutcomeUnknown, ErrorKind::Silent));
    assert_eq!(sent.elapsed().as_secs(), 10);
    assert_eq!(site.try_connect().await.unwrap_err().kind(), ErrorKind::Connect);
}

/// Kills the site's server unseen and puts `successor` at its address. Returns how a request then fails on
/// each of 200 old connections.
async fn failures_after_replacing(edge: u16, successor: u16) -> Vec<ErrorKind> {
    let named = |id| move |tls| Server::builder(tls).edge_id(id);
    failures_between(named(edge), named(successor)).await
}

async fn failures_between(
    edge: impl Fn(ServerTls) -> Builder,
    successor: impl Fn(ServerTls) -> Builder,
) -> Vec<ErrorKind> {
    let (identity, wire) = (Identity::new(), Wire::default());
    let server = wire.serve(edge(identity.server()), EDGE, echo());
    let mut options = larkwire::ConnectOptions::new(identity.client());
    options.network = std::sync::Arc::new(wire.clone());
    let phones =
        futures_util::future::try_join_all((0..200).map(|_| Connection::connect(EDGE, NAME, &options)));
    let phones = phones.await.unwrap();
    sleep(SECOND).await;
    wire.set_cut(true);
    drop(server);
    sleep(SECOND).await;
    wire.set_cut(false);
    let _server = wire.serve(successor(identity.server()), EDGE, echo());
    let failure = async |phone: &Connection| match timeout(3 * DELAY, phone.send(get("/"))).await {
        Ok(result) => result.unwrap_err().kind(),
        Err(_) => ErrorKind::Silent,
    };
    futures_util::future::join_all(phones.iter().map(failure)).await
}

#[tokio::test(start_paused = true)]
async fn a_restarted_edge_resets_all_its_old_connections_in_one_round_trip() {
    assert_eq!(failures_after_replacing(7, 7).await, [ErrorKind::ConnectionLost; 200]);
}

#[tokio::test(start_paused = true)]
async fn an_edge_that_restarts_with_a_new_secret_resets_its_old_connections_by_the_old_one() {
    let before = |tls: ServerTls| Server::builder(tls.with_secret(b"old"));
    let after = |tls: ServerTls| {
        Server::builder(tls.with_secret(b"new").with_old_secret(b"old")).load_balancer_config(1)
    };
    let failures = failures_between(before, after).await;
    // One ID in 65,536 also passes for one of the new key's, and gets a reset that means nothing.
    assert!(
        failures.iter().filter(|kind| **kind == ErrorKind::ConnectionLost).count() >= 195,
        "{failures:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn an_edge_cannot_reset_the_connections_of_another_with_the_same_secret() {
    assert_eq!(failures_after_replacing(7, 8).await, [ErrorKind::Silent; 200]);
}

#[tokio::test(start_paused = true)]
async fn a_request_survives_a_change_of_address() {
    let (service, mut requests) = by_hand();
    let site = Site::new(service);
    let connection = site.connect().await;
    let response = tokio::spawn(connection.send(get("/")));
    let (_request, answer) = requests.recv().await.unwrap();
    sleep(SECOND).await;
    site.wire.unplug(site.wire.newest_phone());
    answer.send(Response::new(vec![1; 200_000].into())).unwrap();
    sleep(SECOND).await;
    connection.rebind().unwrap();
    assert_eq!(response.await.unwrap().unwrap().into_body().bytes(1 << 20).await.unwrap().len(), 200_000);

    tokio::spawn(connection.send(get("/")));
    let (request, _answer) = requests.recv().await.unwrap();
    assert_eq!(request.extensions().get::<Peer>().unwrap().addr, site.wire.newest_phone());
    assert_eq!(site.server.stats().handshakes, 1);
}

#[tokio::test(start_paused = true)]
async fn a_panic_at_either_end_fails_that_connections_requests_and_no_others() {
    for at_the_server in [true, false] {
        let site = Site::new(echo());
        let (bystander, victim) = (site.connect().await, site.connect().await);
        sleep(5 * SECOND).await;
        site.wire.curse(if at_the_server { site.wire.newest_phone() } else { EDGE });
        let error = timeout(2 * SECOND, fetch(&victim, post("lost"))).await.unwrap().unwrap_err();
        assert_eq!((error.outcome(), error.kind()), (Outcome::OutcomeUnknown, ErrorKind::ConnectionLost));
        victim.closed().await;
        assert_eq!(site.server.stats().panics, u64::from(at_the_server));
        for phone in [bystander, site.connect().await] {
            assert_eq!(fetch(&phone, post("served")).await.unwrap(), "served");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_short_loss_just_as_a_phone_is_done_holds_up_no_drain() {
    for busy_for in [None, Some(15 * SECOND)] {
        let (service, mut requests) = by_hand();
        let site = Site::new(service);
        let phone = site.connect().await;
        sleep(SECOND).await;
        let mut call = None;
        if let Some(time) = busy_for {
            call = Some((time, tokio::spawn(phone.send(get("/"))), requests.recv().await.unwrap().1));
        }
        let lose = async {
            let mut response = None;
            if let Some((time, sent, answer)) = call {
                sleep(time).await;
                answer.send(Response::default()).unwrap();
                response = Some(sent);
            }
            // The server's last packet is on its way, and all that the phone says to it is lost.
            sleep(DELAY / 2).await;
            site.wire.set_cut(true);
            sleep(SECOND).await;
            site.wire.set_cut(false);
            if let Some(response) = response {
                assert_eq!(response.await.unwrap().unwrap().status(), 200);
            }
            Instant::now()
        };
        let ((), mended) = tokio::join!(site.server.drain(100 * SECOND), lose);
        assert!(mended.elapsed() < 5 * SECOND, "{busy_for:?}: {:?}", mended.elapsed());
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
#[should_panic(expected = "known bug F1285")]
async fn an_idle_phone_sends_no_hello_in_a_take_over() {
    let identity = Identity::new();
    let old = Server::builder(identity.server()).workers(2).bind(ANY_PORT).unwrap().serve(echo()).unwrap();
    let builder = larkwire::Client::builder().edge(old.local_addr()).server_name(NAME).tls(identity.client());
    let phone = builder.tcp_fallback(false).build().unwrap();
    phone.send(get("/")).await.unwrap().into_body().bytes(9).await.unwrap();

    let (ports, feeds) = old.offer(2).unwrap();
    let new = Server::builder(identity.server()).workers(2).inherit(ports).unwrap().serve(echo()).unwrap();
    old.retire(feeds, 20 * SECOND);
    new.take_charge();
    for _ in 0..20 {
        sleep(SECOND).await;
        assert_eq!(new.stats().handshakes, 0, "known bug F1285");
    }
}
