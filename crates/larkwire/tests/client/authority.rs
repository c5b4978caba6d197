//! An edge gets requests only for hosts that its certificate names, or that the app lists.

use std::sync::Arc;

use http::{Request, Response};
use larkwire::client::{Builder, EdgeHost, ForeignHost, Keyed};
use larkwire::payment::{Handle, LedgerId, Stamp};
use larkwire::tls::ServerTls;
use larkwire::{Body, Client, Error, Outcome, Server};
use parking_lot::Mutex;

use crate::Firewall;

struct Edge {
    server: Server,
    root: String,
    hosts_seen: Arc<Mutex<Vec<String>>>,
}

impl Edge {
    fn named(names: &[&str]) -> Self {
        let names: Vec<_> = names.iter().chain(&["127.0.0.1"]).map(|name| name.to_string()).collect();
        let made = rcgen::generate_simple_self_signed(names).unwrap();
        let root = made.cert.pem();
        let tls = ServerTls::from_pem(root.as_bytes(), made.signing_key.serialize_pem().as_bytes()).unwrap();
        let hosts_seen = Arc::<Mutex<Vec<String>>>::default();
        let seen = hosts_seen.clone();
        let service = tower::service_fn(move |request: Request<Body>| {
            seen.lock().push(request.uri().host().unwrap().to_owned());
            async { Response::builder().body(Body::empty()) }
        });
        let server = Server::builder(tls).workers(1).tcp(true).bind(([127, 0, 0, 1], 0).into()).unwrap();
        Self { server: server.serve(service).unwrap(), root, hosts_seen }
    }

    /// Over QUIC, and over TCP.
    fn clients(&self) -> [Builder; 2] {
        let builder = Client::builder().edge(self.server.local_addr()).root_pem(&self.root);
        let over_tcp = builder.clone().network(Arc::new(Firewall::blocking())).tcp_fallback(true);
        [builder.tcp_fallback(false), over_tcp]
    }
}

fn get(host: &str) -> Request<()> {
    Request::get(format!("https://{host}/account")).body(()).unwrap()
}

#[track_caller]
fn assert_foreign<T>(ended: Result<T, Error>, outcome: Outcome) {
    let error = ended.map(drop).unwrap_err();
    assert!(error.cause().is::<ForeignHost>() && error.outcome() == outcome, "{error}");
}

#[tokio::test]
async fn an_edge_is_sent_the_hosts_that_are_named_or_listed_also_in_a_resumed_session() {
    let edge = Edge::named(&["api.test", "*.tiles.test", "::1"]);
    let hosts =
        ["api.test", "API.test.:8443", "a.tiles.test", "127.0.0.1", "[::1]", "listed.test", "Listed.Test."];
    for builder in edge.clients() {
        let client = builder.edge_host(" LISTED.test.\r\n").build().unwrap();
        for _full_then_resumed in 0..2 {
            for host in hosts {
                client.send(get(host)).await.expect(host);
            }
            let mut vouched_for = get("other.test");
            vouched_for.extensions_mut().insert(EdgeHost);
            client.send(vouched_for).await.unwrap();
            client.close().await;
        }
    }
    assert_eq!(edge.hosts_seen.lock().len(), 4 * (hosts.len() + 1));
}

#[tokio::test]
async fn nothing_of_a_request_for_another_host_reaches_an_edge() {
    let edge = Edge::named(&["api.test", "*.tiles.test"]);
    let handle = Handle::new(Some(Stamp { ledger: LedgerId::new(7).unwrap(), time: 1 }));
    for builder in edge.clients() {
        let client = builder.edge_host("listed.test").build().unwrap();
        for host in
            ["other.test", "a.api.test", "tiles.test", "a.b.tiles.test", "a.listed.test", "127.0.0.2", "a!b"]
        {
            let post =
                || Request::post(format!("https://{host}/pay")).extension(Keyed).body("12.50").unwrap();
            let by_header = Request::get("https://api.test/").header("host", host).body(()).unwrap();
            assert_foreign(client.send(get(host)).await, Outcome::NotProcessed);
            assert_foreign(client.send(by_header).await, Outcome::NotProcessed);
            assert_foreign(client.send(post()).await, Outcome::NotProcessed);
            assert_foreign(client.prepare(&mut post()).await, Outcome::NotProcessed);
            assert_foreign(client.peer(&post()).await, Outcome::NotProcessed);
            assert_foreign(client.resume(&handle, post()).await, Outcome::OutcomeUnknown);
            assert_foreign(client.status(&handle, post()).await, Outcome::OutcomeUnknown);
        }
    }
    assert_eq!(*edge.hosts_seen.lock(), [""; 0]);
}

#[tokio::test]
async fn each_edge_is_judged_by_its_own_certificate() {
    // A read leaves as early data, which only the first edge could read. So a copy of it may have run there.
    for (method, outcome) in [("POST", Outcome::NotProcessed), ("GET", Outcome::OutcomeUnknown)] {
        let first = Edge::named(&["api.test"]);
        let second = Edge::named(&[]);
        let [builder, _] = first.clients();
        let client = builder.root_pem(first.root.clone() + &second.root).build().unwrap();
        client.send(get("api.test")).await.unwrap();
        // Its tickets have come by the second answer.
        client.send(get("api.test")).await.unwrap();
        client.set_edges([second.server.local_addr()]).unwrap();
        let request = Request::builder().method(method).uri("https://api.test/").body(()).unwrap();
        assert_foreign(client.send(request).await, outcome);
        assert!(second.hosts_seen.lock().is_empty());
    }
}

#[tokio::test]
async fn a_host_that_is_added_to_the_certificate_is_served_and_a_foreign_one_costs_one_handshake() {
    let key = rcgen::KeyPair::generate().unwrap();
    let issue = |name: &str| {
        let names = rcgen::CertificateParams::new(["127.0.0.1".to_owned(), name.to_owned()]).unwrap();
        let root = names.self_signed(&key).unwrap().pem();
        (ServerTls::from_pem(root.as_bytes(), key.serialize_pem().as_bytes()).unwrap(), root)
    };
    let edge = Edge::named(&[]);
    for builder in edge.clients() {
        let [(old, old_root), (new, new_root)] = ["api.test", "new.test"].map(issue);
        let client = builder.root_pem(old_root + &new_root).build().unwrap();
        edge.server.set_tls(old);
        client.send(get("api.test")).await.unwrap();
        assert_foreign(client.send(get("new.test")).await, Outcome::NotProcessed);
        assert_eq!(client.stats().connections, 1);
        edge.server.set_tls(new);
        client.close().await;
        let (first, second) = tokio::join!(client.send(get("new.test")), client.send(get("new.test")));
        first.and(second).unwrap();
        let before = client.stats().connections;
        assert_foreign(client.send(get("other.test")).await, Outcome::NotProcessed);
        assert_eq!(client.stats().connections, before);
    }
}

#[test]
fn a_listed_host_is_one_name() {
    for bad in ["", "https://api.test", "api.test:443", "*.api.test", "a b"] {
        let error = Client::builder().edge("127.0.0.1").edge_host(bad).build().unwrap_err();
        assert!(error.to_string().contains("no scheme, port or wildcard"), "{bad}: {error}");
    }
}

#[cfg(feature = "saved-tickets")]
#[tokio::test]
async fn a_saved_ticket_does_not_hide_a_host_that_the_certificate_has_gained() {
    let key = rcgen::KeyPair::generate().unwrap();
    let [(old, old_root), (new, new_root)] = ["api.test", "new.test"].map(|name| {
        let names = rcgen::CertificateParams::new(["127.0.0.1".to_owned(), name.to_owned()]).unwrap();
        let root = names.self_signed(&key).unwrap().pem();
        (ServerTls::from_pem(root.as_bytes(), key.serialize_pem().as_bytes()).unwrap(), root)
    });
    let edge = Edge::named(&[]);
    let folder = tempfile::tempdir().unwrap();
    let [builder, _] = edge.clients();
    let builder = builder.root_pem(old_root + &new_root).ticket_folder(folder.path());
    for (tls, host) in [(old, "api.test"), (new, "new.test")] {
        edge.server.set_tls(tls);
        let client = builder.clone().build().unwrap();
        client.send(get(host)).await.expect(host);
        client.close().await;
    }
}
