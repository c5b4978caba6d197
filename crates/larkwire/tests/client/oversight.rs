//! What an app can see of a request's attempts before they leave.

use http::Request;
use larkwire::client::{CheckPeer, Keyed, SentHandle};
use larkwire::{Client, ErrorKind, Outcome};

use crate::{Firewall, Site};

#[tokio::test]
async fn a_request_goes_only_to_a_server_that_its_check_accepts() {
    for firewall in [Firewall::default(), Firewall::blocking()] {
        let mut site = Site::new();
        let server = site.serve(false);
        let client = site.client_behind(&firewall, &[server.local_addr()]);
        // The second connection resumes the first one's session.
        for _ in 0..2 {
            let request = |path, is_accepted: bool| {
                let certificate = site.identity.cert.der().clone();
                let check = CheckPeer::new(move |peer| {
                    assert_eq!(peer.certificates, std::slice::from_ref(&certificate));
                    std::future::ready(if is_accepted { Ok(()) } else { Err("not this one".into()) })
                });
                Request::get(format!("https://localhost{path}")).extension(check).body(()).unwrap()
            };
            assert_eq!(client.peer(&request("/", true)).await.unwrap().address, server.local_addr());
            client.send(request("/", true)).await.unwrap();
            let refusal = client.send(request("/first-hangs", false)).await.unwrap_err();
            assert_eq!((refusal.outcome(), refusal.kind()), (Outcome::NotProcessed, ErrorKind::Tls));
            client.close().await;
        }
        assert!(site.arrivals.try_recv().is_err());
    }
}

#[tokio::test]
async fn a_dropped_payment_leaves_its_handle() {
    let mut site = Site::new();
    let server = site.serve(true);
    let (client, sent) = (site.client().edge(server.local_addr()).build().unwrap(), SentHandle::default());
    let payment = Request::post("https://localhost/first-hangs").extension(Keyed).extension(sent.clone());
    let [key, _] = tokio::select! {
        _ = client.send(payment.body("12.50").unwrap()) => panic!("it was to hang"),
        arrival = site.arrivals.recv() => arrival.unwrap(),
    };
    assert_eq!(Some(sent.get().unwrap().key()), key.as_ref());
}

#[tokio::test]
async fn a_forgotten_certificate_is_not_resumed_under_another_edges_name() {
    let (old, new) = (Site::new(), Site::new());
    let server = old.serve(false);
    server.set_tls(old.tls().with_secret(b"fleet"));
    let edges = ["localhost", "127.0.0.1"].map(|name| format!("{name}:{}", server.local_addr().port()));
    let client = Client::builder().root_pem(old.identity.cert.pem() + &new.identity.cert.pem());
    let client = client.edge(&edges[0]).build().unwrap();
    let request = || Request::get("https://api.test/").body(()).unwrap();
    for edge in &edges {
        client.set_edges([edge]).unwrap();
        client.send(request()).await.unwrap();
    }
    let stale = client.peer(&request()).await.unwrap();
    client.set_edges(&edges).unwrap();
    server.set_tls(new.tls().with_secret(b"fleet"));

    client.forget_peer(&stale);
    client.set_edges([&edges[0]]).unwrap();
    assert_eq!(client.peer(&request()).await.unwrap().certificates, [new.identity.cert.der().clone()]);
}
