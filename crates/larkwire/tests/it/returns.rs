//! A client that comes back after its connection has ended, to an edge that may have changed meanwhile.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use http::Response;
use larkwire::client::{Attempts, CheckPeer, SavedState};
use larkwire::tls::ServerTls;
use larkwire::{Body, Client, ErrorKind, Outcome, Server};
use larkwire_h3::quic::EarlyData;
use tokio::time::sleep;

use crate::support::*;

pub(crate) const OTHER: SocketAddr = SocketAddr::new(EDGE.ip(), 444);

/// Edges that answer with the request's path.
pub(crate) struct Fleet {
    pub(crate) identity: Identity,
    pub(crate) wire: Wire,
    pub(crate) runs: Arc<AtomicUsize>,
}

impl Fleet {
    pub(crate) fn new() -> Self {
        Self { identity: Identity::new(), wire: Wire::default(), runs: Arc::default() }
    }

    pub(crate) fn serve(&self, address: SocketAddr, tls: ServerTls) -> Server {
        self.serve_with(address, Server::builder(tls.with_secret(b"fleet")))
    }

    pub(crate) fn serve_with(&self, address: SocketAddr, builder: larkwire::server::Builder) -> Server {
        let runs = self.runs.clone();
        let service = handler(move |request| {
            runs.fetch_add(1, Relaxed);
            std::future::ready(Response::new(Body::from(request.uri().path().to_owned())))
        });
        self.wire.serve(builder, address, service)
    }

    pub(crate) fn client(&self) -> larkwire::client::Builder {
        self.client_of(EDGE)
    }

    pub(crate) fn client_of(&self, edge: SocketAddr) -> larkwire::client::Builder {
        let builder = Client::builder().edge(edge).server_name(NAME).tls(self.identity.client());
        builder.tcp_fallback(false).bypass_proxy(true).network(Arc::new(self.wire.clone()))
    }

    /// A client that has been to the edge.
    async fn visitor(&self) -> Client {
        let client = self.client().build().unwrap();
        assert_eq!(visit(&client).await, EarlyData::Unused);
        self.runs.store(0, Relaxed);
        client
    }
}

pub(crate) async fn read(client: &Client, path: &str) -> u32 {
    let response = client.send(get(path)).await.unwrap();
    let Attempts(attempts) = *response.extensions().get().unwrap();
    assert_eq!(response.into_body().bytes(100).await.unwrap(), path);
    attempts
}

async fn visit(client: &Client) -> EarlyData {
    read(client, "/").await;
    let early_data = client.connection().unwrap().stats().quic.early_data;
    sleep(Duration::from_secs(1)).await;
    client.close().await;
    sleep(Duration::from_secs(1)).await;
    early_data
}

#[tokio::test(start_paused = true)]
async fn each_return_sends_its_read_early_and_once_to_the_same_edge() {
    let fleet = Fleet::new();
    let edge = fleet.serve(EDGE, fleet.identity.server());
    let _other = fleet.serve(OTHER, fleet.identity.server());
    let client = fleet.visitor().await;
    client.set_edges([EDGE, OTHER]).unwrap();
    for _ in 0..20 {
        assert_eq!(visit(&client).await, EarlyData::Accepted);
    }
    assert_eq!((fleet.runs.load(Relaxed), edge.stats().early_handshakes), (20, 20));
}

#[tokio::test(start_paused = true)]
async fn an_edge_that_has_restarted_with_other_settings_loses_no_request() {
    let fleet = Fleet::new();
    let _before = fleet.serve(EDGE, fleet.identity.server());
    let client = fleet.visitor().await;
    let mut protocol = larkwire_h3::Config::server().standard();
    protocol.headers.table_bytes = 256;
    protocol.quic.bidi_streams = 8;
    let _after = fleet.serve_with(EDGE, Server::builder(fleet.identity.server()).protocol(protocol));

    let paths = Vec::from_iter((0..100).map(|number| format!("/{number}")));
    let (attempts, written) =
        tokio::join!(join_all(paths.iter().map(|path| read(&client, path))), client.send(post("x")));
    assert_eq!((attempts, written.unwrap().status().as_u16()), (vec![2; 100], 200));
    assert_eq!(client.connection().unwrap().stats().quic.early_data, EarlyData::Rejected);
    assert_eq!(fleet.runs.load(Relaxed), 101);
}

#[tokio::test(start_paused = true)]
async fn a_return_to_a_dead_edge_resumes_at_another_and_loses_no_request() {
    let fleet = Fleet::new();
    let _first = fleet.serve(EDGE, fleet.identity.server());
    // The phone does not trust its certificate, so only resumption can succeed.
    let _second = fleet.serve(OTHER, Identity::new().server());
    let client = fleet.visitor().await;
    client.set_edges([EDGE, OTHER]).unwrap();
    fleet.wire.unplug(EDGE);
    assert_eq!(read(&client, "/tile").await, 2);
    assert_eq!((client.connection().unwrap().remote_addr(), fleet.runs.load(Relaxed)), (OTHER, 1));
}

#[tokio::test(start_paused = true)]
async fn early_data_outlasts_a_rotation_of_the_secret_only_with_the_old_one_at_hand() {
    for (old, expected) in [(&b"fleet"[..], EarlyData::Accepted), (b"another", EarlyData::Rejected)] {
        let fleet = Fleet::new();
        let _before = fleet.serve(EDGE, fleet.identity.server());
        let client = fleet.visitor().await;
        let tls = fleet.identity.server().with_secret(b"new").with_old_secret(old);
        let _rotated = fleet.serve_with(EDGE, Server::builder(tls));
        assert_eq!(visit(&client).await, expected);
        let _after = fleet.serve_with(EDGE, Server::builder(fleet.identity.server().with_secret(b"new")));
        assert_eq!(visit(&client).await, EarlyData::Accepted);
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_drain_the_edges_successor_takes_early_data() {
    let fleet = Fleet::new();
    let before = fleet.serve(EDGE, fleet.identity.server());
    let client = fleet.visitor().await;
    read(&client, "/").await;
    before.drain(Duration::from_secs(30)).await;
    let _after = fleet.serve(EDGE, Identity::new().server());
    assert_eq!(visit(&client).await, EarlyData::Accepted);
    assert_eq!(visit(&client).await, EarlyData::Accepted);
}

#[tokio::test(start_paused = true)]
async fn an_address_that_keeps_turning_early_data_down_is_seldom_offered_it() {
    let fleet = Fleet::new();
    // Servers that share no secret, and do not call their tickets portable.
    let serve = |secret: u8| {
        let mut protocol = larkwire_h3::Config::server();
        protocol.quic.anonymous = true;
        let tls = fleet.identity.server().with_secret(&[secret]);
        fleet.serve_with(EDGE, Server::builder(tls).protocol(protocol))
    };
    let _first = serve(255);
    let client = fleet.visitor().await;
    let mut rejected = Vec::new();
    for number in 0..20 {
        let _next = serve(number);
        if visit(&client).await == EarlyData::Rejected {
            rejected.push(number);
        }
    }
    assert_eq!(rejected, [0, 1, 16]);
}

#[tokio::test(start_paused = true)]
async fn with_no_answer_a_read_that_went_early_may_have_run_and_a_write_has_not() {
    let fleet = Fleet::new();
    let _edge = fleet.serve(EDGE, fleet.identity.server());
    let client = fleet.visitor().await;
    fleet.wire.set_cut(true);
    let (read, write) = tokio::join!(client.send(get("/")), client.send(post("x")));
    assert_eq!(read.unwrap_err().outcome(), Outcome::OutcomeUnknown);
    assert_eq!(write.unwrap_err().outcome(), Outcome::NotProcessed);
}

#[tokio::test(start_paused = true)]
async fn a_read_goes_neither_early_nor_again_to_a_certificate_that_its_check_refuses() {
    for accepts_the_first in [false, true] {
        let mut fleet = Fleet::new();
        let renewed = Identity::new();
        let _before = fleet.serve(EDGE, fleet.identity.server());
        fleet.identity.certificate += &renewed.certificate;
        let client = fleet.client().build().unwrap();
        let first = client.peer(&get("/")).await.unwrap();
        visit(&client).await;
        let _after = accepts_the_first.then(|| fleet.serve_with(EDGE, Server::builder(renewed.server())));

        let mut request = get("/");
        request.extensions_mut().insert(CheckPeer::new(move |peer| {
            std::future::ready(if accepts_the_first && peer == first { Ok(()) } else { Err("no".into()) })
        }));
        let error = client.send(request).await.unwrap_err();
        assert_eq!(
            (error.kind(), error.outcome() == Outcome::OutcomeUnknown),
            (ErrorKind::Tls, accepts_the_first)
        );
        sleep(Duration::from_secs(1)).await;
        assert_eq!(fleet.runs.load(Relaxed), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_secret_retires_the_tickets_for_early_data_too() {
    let fleet = Fleet::new();
    let edge = fleet.serve(EDGE, fleet.identity.server());
    let client = fleet.visitor().await;
    edge.set_tls(fleet.identity.server().with_secret(b"fleet"));
    assert_eq!(visit(&client).await, EarlyData::Accepted);
    edge.set_tls(fleet.identity.server().with_secret(b"another"));
    assert_eq!(visit(&client).await, EarlyData::Rejected);
}

#[tokio::test(start_paused = true)]
async fn a_saved_token_spares_the_next_process_a_retry() {
    let fleet = Fleet::new();
    // With so little memory, every address must be proved first.
    let edge = fleet.serve_with(EDGE, Server::builder(fleet.identity.server()).memory_budget(3 << 20));
    fleet.wire.keep_ip_address();
    let saved = serde_json::to_string(&fleet.visitor().await.save()).unwrap();
    let retries = edge.stats().retries;
    assert!(retries > 0);
    let saved: SavedState = serde_json::from_str(&saved).unwrap();
    read(&fleet.client().restore(saved.clone()).build().unwrap(), "/").await;
    assert_eq!(edge.stats().retries, retries);
    // An app that restores the same state again only loses that.
    read(&fleet.client().restore(saved).build().unwrap(), "/").await;
    assert!(edge.stats().retries > retries);
}

#[tokio::test(start_paused = true)]
async fn a_launch_takes_two_round_trips_with_a_chain_of_10_kb_or_one_that_compresses_to_that() {
    for compresses in [false, true] {
        let mut params = rcgen::CertificateParams::new([NAME.to_owned()]).unwrap();
        let padding = if compresses { vec![7; 30_000] } else { rand::random_iter().take(9_000).collect() };
        params
            .custom_extensions
            .push(rcgen::CustomExtension::from_oid_content(&[1, 3, 6, 1, 4, 1, 32473], padding));
        let key = rcgen::KeyPair::generate().unwrap();
        let identity =
            Identity { certificate: params.self_signed(&key).unwrap().pem(), key: key.serialize_pem() };
        let fleet = Fleet { identity, ..Fleet::new() };
        let _edge = fleet.serve(EDGE, fleet.identity.server());
        let began = tokio::time::Instant::now();
        read(&fleet.client().build().unwrap(), "/").await;
        assert!(began.elapsed() < 6 * DELAY, "{:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn the_server_of_an_early_read_is_known_with_no_wait_and_that_of_a_write_is_not() {
    let fleet = Fleet::new();
    let _edge = fleet.serve(EDGE, fleet.identity.server());
    for (request, waits) in [(get("/"), false), (post("x"), true)] {
        let client = fleet.visitor().await;
        let began = tokio::time::Instant::now();
        let peer = client.early_peer(&request).await.unwrap();
        assert_eq!(began.elapsed() >= DELAY, waits);
        assert_eq!(client.peer(&request).await.unwrap(), peer);
    }
}
