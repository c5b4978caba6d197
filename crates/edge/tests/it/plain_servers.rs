//! What the client sends to a peer that has not named itself, such as an HTTP proxy, and what it believes of it.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;

use http::{HeaderMap, Method, Request, Response};
use hyper_util::rt::TokioIo;
use larkwire::client::{Keyed, NotAnEdge};
use larkwire::tls::ServerTls;
use larkwire::{Body, Client, ErrorKind, Outcome, Server};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::support::{Site, acceptor, client_tls, get, payment, request, soon};

/// The requests that a server has had.
type Seen = Arc<Mutex<Vec<(Method, HeaderMap)>>>;

/// What a proxy passes on from an edge that refuses a copy of a write, though another copy has run.
fn refusal(seen: &Seen, method: &Method, headers: &HeaderMap) -> Response<Body> {
    seen.lock().push((method.clone(), headers.clone()));
    let head = Response::builder().status(503).header("larkwire-verdict", "unavailable");
    head.header("larkwire-shedding", "?1").body(Body::empty()).unwrap()
}

/// An HTTP/1.1 server with the edge's certificate, which answers everything with that refusal.
async fn over_tcp(site: &Site, seen: &Seen) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.2:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let (tls, seen) = (acceptor(site.folder.path(), b"http/1.1"), seen.clone());
    let service = hyper::service::service_fn(move |request: Request<hyper::body::Incoming>| {
        std::future::ready(Ok::<_, Infallible>(refusal(&seen, request.method(), request.headers())))
    });
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let (stream, service) = (tls.accept(stream), service.clone());
            tokio::spawn(async move {
                let stream = TokioIo::new(stream.await.ok()?);
                hyper::server::conn::http1::Builder::new().serve_connection(stream, service).await.ok()
            });
        }
    });
    address
}

/// The same over HTTP/3.
fn over_quic(site: &Site, seen: &Seen) -> Server {
    let folder = site.folder.path();
    let tls = ServerTls::from_pem_files(folder.join("cert.pem"), folder.join("key.pem")).unwrap();
    let mut config = larkwire::proto::Config::server().standard();
    config.quic.anonymous = true;
    let seen = seen.clone();
    let answer =
        async move |request: axum::extract::Request| refusal(&seen, request.method(), request.headers());
    let builder = Server::builder(tls).protocol(config).workers(1).tcp(false);
    builder.bind("127.0.0.2:0".parse().unwrap()).unwrap().serve(axum::Router::new().fallback(answer)).unwrap()
}

fn phone(site: &Site) -> larkwire::client::Builder {
    Client::builder().edge_host("api.test").server_name("localhost").tls(client_tls(site.folder.path()))
}

fn post() -> Request<Body> {
    request("POST", "/pay", &[("authorization", "Bearer ann")], "10 EUR")
}

fn keyed() -> Request<Body> {
    let mut request = post();
    request.extensions_mut().insert(Keyed);
    request
}

fn to(address: SocketAddr, mut request: Request<Body>) -> Request<Body> {
    request.headers_mut().insert("host", "api.test".parse().unwrap());
    *request.uri_mut() = format!("https://{address}/pay").parse().unwrap();
    request
}

#[tokio::test]
async fn a_client_with_named_edges_sends_nothing_to_any_other_peer() {
    let ((site, _backend), seen) = (Site::with_mock("").await, Seen::default());
    let server = over_quic(&site, &seen);
    for address in [over_tcp(&site, &seen).await, server.local_addr()] {
        let client = phone(&site).edge(address).build().unwrap();
        let sent =
            futures_util::future::join_all([get("/"), post(), keyed(), payment()].map(|it| client.send(it)));
        // The wait is shorter than the requests' deadline.
        for error in soon("the errors", sent).await.into_iter().map(Result::unwrap_err) {
            assert_eq!((error.outcome(), error.kind()), (Outcome::NotProcessed, ErrorKind::Tls), "{error}");
            assert!(
                error.cause().is::<NotAnEdge>() && error.to_string().contains("pass TLS through"),
                "{error}"
            );
        }
        assert!(client.prepare(&mut post()).await.unwrap_err().cause().is::<NotAnEdge>());
    }
    assert_eq!(*seen.lock(), []);
}

#[tokio::test]
async fn it_goes_on_to_an_edge_that_is_named_beside_such_a_peer() {
    let ((site, mut backend), seen) = (Site::with_mock("").await, Seen::default());
    backend.always("paid");
    let server = over_quic(&site, &seen);
    let builder = phone(&site).edge(over_tcp(&site, &seen).await).edge(server.local_addr());
    let clients = [(); 8].map(|()| builder.clone().edge(site.edge.local_addr()).build().unwrap());
    for response in futures_util::future::join_all(clients.iter().map(|client| client.send(keyed()))).await {
        assert_eq!(response.unwrap().status(), 200);
    }
    assert_eq!((backend.requests(), seen.lock().len()), (8, 0));
}

#[tokio::test]
async fn a_plain_server_gets_a_write_once_and_its_answer_is_the_result() {
    let ((site, _backend), seen) = (Site::with_mock("").await, Seen::default());
    let server = over_quic(&site, &seen);
    for address in [over_tcp(&site, &seen).await, server.local_addr()] {
        for builder in [phone(&site), phone(&site).edge(address).may_name_plain_servers()] {
            let client = builder.build().unwrap();
            for write in [post(), keyed(), payment()] {
                assert_eq!(client.send(to(address, write)).await.unwrap().status(), 503);
                let [(method, headers)] = &std::mem::take(&mut *seen.lock())[..] else {
                    panic!("not one request")
                };
                assert_eq!(method, Method::POST);
                assert!(!headers.keys().any(|name| name.as_str().starts_with("larkwire")), "{headers:?}");
            }
        }
    }
}

#[tokio::test]
async fn a_plain_server_gives_no_handle_and_is_sent_none() {
    let ((site, _backend), seen) = (Site::with_mock("").await, Seen::default());
    let address = over_tcp(&site, &seen).await;
    let client = phone(&site).build().unwrap();
    let error = client.prepare(&mut to(address, post())).await.unwrap_err();
    assert_eq!((error.outcome(), error.kind()), (Outcome::NotProcessed, ErrorKind::InvalidRequest));

    let mut prepared = post();
    let handle = site.client().prepare(&mut prepared).await.unwrap();
    assert_eq!(client.send(to(address, prepared)).await.unwrap_err().outcome(), Outcome::NotProcessed);
    let error = client.resume(&handle, to(address, post())).await.unwrap_err();
    assert!(
        error.outcome() == Outcome::OutcomeUnknown && error.to_string().contains("takes no handle"),
        "{error}"
    );
    assert!(client.status(&handle, to(address, post())).await.is_err());
    assert_eq!(*seen.lock(), []);
}

/// The server stands for a proxy that passes on each request, and then says in its GOAWAY that it took none.
#[tokio::test]
async fn a_plain_servers_goaway_does_not_have_a_write_sent_again() {
    const HEADERS: u8 = 1;
    const SETTINGS: [u8; 9] = [0, 0, 0, 4, 0, 0, 0, 0, 0];
    const GOAWAY: [u8; 17] = [0, 0, 8, 7, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];

    let (site, _backend) = Site::with_mock("").await;
    let listener = TcpListener::bind("127.0.0.2:0").await.unwrap();
    let (client, address) = (phone(&site).build().unwrap(), listener.local_addr().unwrap());
    let tls = acceptor(site.folder.path(), b"h2");
    let mut taken = Vec::new();
    let take_two = async {
        while taken.len() < 2 {
            let mut stream = tls.accept(listener.accept().await.unwrap().0).await.unwrap();
            stream.write_all(&SETTINGS).await.unwrap();
            stream.read_exact(&mut [0; 24]).await.unwrap();
            let mut frame = [0; 9];
            while frame[3] != HEADERS {
                stream.read_exact(&mut frame).await.unwrap();
                let length = u16::from_be_bytes([frame[1], frame[2]]);
                stream.read_exact(&mut vec![0; length.into()]).await.unwrap();
            }
            stream.write_all(&GOAWAY).await.unwrap();
            taken.push(stream);
        }
    };
    tokio::select! {
        sent = client.send(to(address, post())) => assert_eq!(sent.unwrap_err().outcome(), Outcome::OutcomeUnknown),
        () = take_two => panic!("it was sent again"),
    }
}
