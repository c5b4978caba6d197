//! Rate limits, and clients behind balancers.

use std::net::SocketAddr;

use larkwire::payment::Verdict::{Absent, Unavailable};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};
use tokio::sync::watch;
use tokio_rustls::TlsConnector;

use crate::discovery::saying;
use crate::scopes::{Issuer, SUB, question, to};
use crate::support::{
    Answer, Mock, Site, client_tls, config, connect, eventually, get, one_route, payment, request, with,
};

const BY_CONNECTION: &str = ", by = 'connection'";

fn limit(more: &str) -> String {
    format!("rate_limit = {{ requests = 2, per = '10h'{more} }}")
}

async fn site_with(top: &str, rules: &str) -> (Site, Mock) {
    let backend = Mock::start();
    (Site::start(&format!("{top}\n{}", one_route(&[&backend.url], rules))).await, backend)
}

async fn client_of(backend: &mut Mock) -> String {
    let exchange = backend.next().await;
    let lines = exchange.lines();
    exchange.ok("").await;
    lines.iter().filter_map(|line| line.strip_prefix("x-forwarded-for: ")).collect()
}

#[tokio::test]
async fn a_payment_past_the_limit_claims_no_key_and_holds_up_no_other_phone() {
    let backend = saying("done");
    let settings = one_route(&[&backend.url], &limit(", writes_only = true, by = 'connection'"));
    let site = Site::start(&settings).await;
    for _ in 0..2 {
        assert_eq!(site.ask(request("POST", "/rides", &[], "7")).await.status, 200);
    }
    site.edge.reload(&config(site.folder.path(), &settings)).unwrap();
    let refused = site.ask(payment()).await;
    assert_eq!(refused.gist(), (429, Some(Unavailable)));
    let wait: u32 = refused.headers["retry-after"].to_str().unwrap().parse().unwrap();
    assert!((17_000..=18_000).contains(&wait), "{wait}");
    assert_eq!(site.ask(question(payment())).await.verdict, Some(Absent));
    assert_eq!(site.ask(get("/tile")).await.status, 200);
    let other = connect(site.edge.local_addr(), site.folder.path()).await.unwrap();
    assert_eq!(Answer::read(other.send(payment()).await.unwrap()).await.gist(), (200, None));
}

#[tokio::test]
async fn a_users_limit_spans_connections_and_tokens() {
    let (issuer, backend) = (Issuer::new(), saying("done"));
    let site = Site::start(&issuer.route(&backend, &format!("{SUB}\n{}", limit("")))).await;
    for (user, status) in [("7", 200), ("7", 200), ("7", 429), ("8", 200)] {
        let mut write = issuer.payment_of(user);
        write.headers_mut().remove("idempotency-key");
        let phone = connect(site.edge.local_addr(), site.folder.path()).await.unwrap();
        assert_eq!(phone.send(write).await.unwrap().status(), status);
    }
    for token in ["Bearer a", "Bearer b", "Bearer c"] {
        assert_eq!(site.ask(with(get("/"), &[("authorization", token)])).await.status, 401);
    }
}

#[tokio::test]
async fn no_other_spelling_of_a_routes_path_escapes_its_limit() {
    let backend = saying("done");
    let site = Site::start(&one_route(
        &[&backend.url],
        &format!("[[route]]\npath = '/login'\n{}", limit(BY_CONNECTION)),
    ))
    .await;
    for (path, status) in [("/login.json", 200), ("/index.php/login", 200), ("/login", 429), ("/a.json", 200)]
    {
        assert_eq!(site.ask(to(path, get("/"))).await.status, status, "{path}");
    }
}

#[tokio::test]
async fn only_listed_balancers_are_believed_about_the_client() {
    let (site, mut backend) = site_with("forwarded_for_from = ['127.0.0.1', '10.0.0.0/8']", "").await;
    for (lines, client) in [
        (&["198.51.100.1, 192.0.2.7, 10.1.1.1"][..], "192.0.2.7"),
        (&["198.51.100.1", "[2001:db8::7]:5000"], "2001:db8::7"),
        (&["192.0.2.7, nonsense"], "127.0.0.1"),
        (&["[2001:db8::7]"], "2001:db8::7"),
        (&["192.0.2.7, , 10.1.1.1,"], "192.0.2.7"),
        (&[], "127.0.0.1"),
    ] {
        let headers: Vec<_> = lines.iter().map(|line| ("x-forwarded-for", *line)).collect();
        let _answer = site.send(request("GET", "/", &headers, ()));
        assert_eq!(client_of(&mut backend).await, client);
    }
    let (site, mut backend) = site_with("forwarded_for_from = ['10.0.0.0/8']", "").await;
    let _answer = site.send(with(get("/"), &[("x-forwarded-for", "192.0.2.7")]));
    assert_eq!(client_of(&mut backend).await, "127.0.0.1");
}

#[tokio::test]
async fn clients_on_one_balancers_connection_have_limits_of_their_own() {
    let (site, mut backend) = site_with("forwarded_for_from = ['127.0.0.1']", &limit(BY_CONNECTION)).await;
    backend.always("");
    for (client, status) in
        [("2001:db8::1", 200), ("2001:db8::2", 200), ("2001:db8::3", 429), ("192.0.2.7", 200)]
    {
        assert_eq!(site.ask(with(get("/"), &[("x-forwarded-for", client)])).await.status, status);
    }
}

#[tokio::test]
async fn a_proxy_header_is_required_of_listed_balancers_and_taken_from_no_other() {
    const HEADER: &str = "PROXY TCP4 192.0.2.7 192.0.2.1 5000 443\r\n";
    for (listed, header, client) in [
        ("127.0.0.0/8", HEADER, Some("192.0.2.7")),
        ("127.0.0.0/8", "", None),
        ("10.0.0.1", HEADER, None),
        ("10.0.0.1", "", Some("127.0.0.1")),
    ] {
        let (site, mut backend) = site_with(&format!("proxy_protocol_from = ['{listed}']"), "").await;
        let mut tcp = TcpStream::connect(site.edge.local_addr()).await.unwrap();
        tcp.write_all(header.as_bytes()).await.unwrap();
        let tls = TlsConnector::from(client_tls(site.folder.path()).config(&[b"http/1.1"]));
        let opened = tls.connect("localhost".try_into().unwrap(), tcp).await;
        assert_eq!(opened.is_ok(), client.is_some(), "{listed} {header}");
        if let (Ok(mut stream), Some(client)) = (opened, client) {
            stream.write_all(b"GET / HTTP/1.1\r\nhost: a\r\n\r\n").await.unwrap();
            assert_eq!(client_of(&mut backend).await, client);
            assert_eq!(stream.read_u8().await.unwrap(), b'H');
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    Own,
    /// A second address, at which the phone hears nothing.
    Forged,
    Moved,
}

/// Passes a phone's packets to `edge`, from 127.0.0.1 at first and then from 127.0.0.2.
async fn relay_to(edge: SocketAddr) -> (SocketAddr, watch::Sender<Source>) {
    let bind = async |host| UdpSocket::bind((host, 0)).await.unwrap();
    let front = bind("127.0.0.1").await;
    let own = bind("127.0.0.1").await;
    let second = bind("127.0.0.2").await;
    let address = front.local_addr().unwrap();
    let (switch, source) = watch::channel(Source::Own);
    tokio::spawn(async move {
        let phone = front.peek_sender().await.unwrap();
        let [mut up, mut down, mut moved] = [[0; 2048]; 3];
        loop {
            tokio::select! {
                Ok(length) = front.recv(&mut up) => {
                    let socket = if *source.borrow() == Source::Own { &own } else { &second };
                    _ = socket.send_to(&up[..length], edge).await;
                }
                Ok(length) = own.recv(&mut down) => {
                    _ = front.send_to(&down[..length], phone).await;
                }
                Ok(length) = second.recv(&mut moved) => if *source.borrow() == Source::Moved {
                    _ = front.send_to(&moved[..length], phone).await;
                },
            }
        }
    });
    (address, switch)
}

#[tokio::test]
#[cfg_attr(not(target_os = "linux"), ignore = "needs the address 127.0.0.2")]
async fn a_packet_from_a_balancers_address_names_no_client_until_its_sender_has_answered_there() {
    let (site, mut backend) = site_with("forwarded_for_from = ['127.0.0.2/32']", "hedge = false").await;
    let (relay, source) = relay_to(site.edge.local_addr()).await;
    let phone = connect(relay, site.folder.path()).await.unwrap();
    let send = || tokio::spawn(phone.send(with(get("/"), &[("x-forwarded-for", "192.0.2.7")])));
    let first = send();
    assert_eq!(client_of(&mut backend).await, "127.0.0.1");
    first.await.unwrap().unwrap();

    source.send_replace(Source::Forged);
    let _unanswered = send();
    assert_eq!(client_of(&mut backend).await, "127.0.0.1");

    source.send_replace(Source::Moved);
    eventually("the balancer to be believed", async || {
        let _open = send();
        client_of(&mut backend).await == "192.0.2.7"
    })
    .await;
}
