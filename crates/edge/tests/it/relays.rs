//! Who may come through an HTTP proxy, and which phones the edge refuses.

use http::Request;
use larkwire::Body;
use larkwire::naming::DIRECT_H2;
use larkwire::payment::{Handle, Stamp, Verdict};
use larkwire::proto::quic::Release;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::support::{PREAMBLE, Site, client_tls, folder, get, one_route, payment, request, with};
use crate::tcp_clients::dial;

/// The status, verdict and reason of an answer.
type Gist = (u16, Option<Verdict>, Option<String>);

const PAID: Gist = (200, None, None);

fn refusal(verdict: Verdict, reason: &str) -> Gist {
    (501, Some(verdict), Some(reason.to_owned()))
}

/// Sends a request's head over HTTP/2, as a peer that states no version.
async fn ask_as(site: &Site, alpn: &[u8], request: Request<Body>) -> Gist {
    let (mut sender, connection) = h2::client::handshake(dial(site, alpn).await).await.unwrap();
    tokio::spawn(connection);
    let answer = sender.send_request(request.map(drop), true).unwrap().0.await.unwrap();
    let reason = answer.headers().get("larkwire-reason").map(|reason| reason.to_str().unwrap().to_owned());
    (answer.status().as_u16(), Verdict::from_headers(answer.headers()), reason)
}

fn stamp_query() -> Request<Body> {
    request("OPTIONS", "/", &[("larkwire-query", "stamp")], ())
}

/// A new payment, as a phone resumes one that 0.4.0 stored.
async fn stamped(site: &Site) -> Request<Body> {
    let mut request = payment();
    Handle::new(Stamp::from_headers(&site.ask(stamp_query()).await.headers)).apply(request.headers_mut());
    request
}

#[tokio::test]
async fn a_phone_of_0_5_0_is_refused_through_a_proxy_and_served_directly() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("paid");
    let [end, wary] = [("larkwire-end", "?1"), ("larkwire-wary", "?1")];
    for request in [
        with(get("/"), &[end]),
        request("PUT", "/", &[end], ()),
        with(stamp_query(), &[wary]),
        with(stamped(&site).await, &[end, wary]),
    ] {
        assert_eq!(ask_as(&site, b"h2", request).await, refusal(Verdict::Invalid, "through_proxy"));
    }
    assert_eq!(backend.requests(), 0);
    let reading = site.ask(stamp_query()).await.headers["larkwire-reading"].to_str().unwrap().to_owned();
    let new = with(stamped(&site).await, &[("larkwire-drawn", "steerable"), ("larkwire-reading", &reading)]);
    assert_eq!(ask_as(&site, DIRECT_H2, new).await, PAID);
}

#[tokio::test]
async fn an_older_phone_is_refused_wherever_it_differs_from_0_5_0() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("paid");
    let mut with_no_origin = stamped(&site).await;
    with_no_origin.headers_mut().remove("larkwire-drawn");
    for (alpn, request) in [
        (&b"h2"[..], stamped(&site).await),
        (DIRECT_H2, with_no_origin),
        (DIRECT_H2, with(stamped(&site).await, &[("larkwire-drawn", "steerable")])),
        (DIRECT_H2, with(stamped(&site).await, &[("larkwire-drawn", "fixed")])),
        (DIRECT_H2, request("OPTIONS", "/pay", &[("larkwire-query", "key")], ())),
        (DIRECT_H2, request("PUT", "/", &[("larkwire-upload", "tell")], ())),
    ] {
        assert_eq!(ask_as(&site, alpn, request).await, refusal(Verdict::Unknown, "client_too_old"));
    }
    assert_eq!(backend.requests(), 0);
}

#[tokio::test]
async fn a_third_party_pays_through_a_proxy_with_its_key_and_with_a_stamp_if_it_names_itself() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("paid");
    for request in [payment(), with(stamped(&site).await, &[("larkwire-client", "acme/2")])] {
        assert_eq!(ask_as(&site, b"h2", with(request, &[("via", "1.1 proxy")])).await, PAID);
    }
    assert_eq!(backend.requests(), 2);
}

/// A limit. These are the bytes of an old phone, and also those of a supported client.
#[tokio::test]
async fn an_older_phone_is_served_where_it_looks_like_a_supported_client() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("paid");
    // Any old phone's write with no key, behind a proxy, is a browser's.
    assert_eq!(ask_as(&site, b"h2", request("PUT", "/", &[("via", "1.1 proxy")], ())).await, PAID);
    // A phone of 0.4.0 resumes its handle directly just as one of 0.5.0 resumes a handle that 0.4.0 stored.
    assert_eq!(ask_as(&site, DIRECT_H2, stamped(&site).await).await, PAID);
}

#[tokio::test]
async fn connections_are_counted_by_their_clients_version_under_a_bounded_set_of_labels() {
    let (site, _backend) = Site::with_mock("").await;
    let counted = async |version: &str, count: u32| {
        site.metric(&format!("larkwire_client_connections_total{{version=\"{version}\"}} {count}")).await;
    };
    let connect = async |names: &[&[u8]]| {
        let tcp = TcpStream::connect(site.edge.local_addr()).await.unwrap();
        let tls = TlsConnector::from(client_tls(site.folder.path()).config(names));
        let mut stream = tls.connect("localhost".try_into().unwrap(), tcp).await.unwrap();
        // The server's first frame follows its count.
        tokio::io::AsyncReadExt::read_u8(&mut stream).await.unwrap();
    };
    let current = Release::CURRENT.to_string();
    counted(&current, 1).await;
    connect(&[DIRECT_H2, &larkwire::naming::release_name()]).await;
    counted(&current, 2).await;
    connect(&[b"h2"]).await;
    counted("none", 1).await;
    connect(&[DIRECT_H2]).await;
    connect(&[DIRECT_H2, b"larkwire/1\"} 7\n"]).await;
    counted("unstated", 2).await;
    for patch in 0..100 {
        connect(&[DIRECT_H2, format!("larkwire/900.0.{patch}").as_bytes()]).await;
    }
    counted("900.0.60", 1).await;
    counted("unlisted", 39).await;
}

#[test]
fn the_setting_for_proxies_is_refused_with_its_upgrade_step() {
    for value in [true, false] {
        let routes = one_route(&["http://127.0.0.1:1"], "");
        let settings = format!("{PREAMBLE}balancers_send_writes_once = {value}\n{routes}");
        let error = larkwire_edge::Config::parse(&settings, folder().path()).err().unwrap();
        assert!(error.to_string().contains("pass TLS through, for TCP too"), "{error}");
    }
}

/// A limit. A proxy that ends a broken body cleanly, as HAProxy 2.6 can, passes on what it would for a shorter whole one.
#[tokio::test]
async fn an_upload_with_no_length_that_a_proxy_has_cut_and_ended_is_whole_to_the_edge() {
    let (site, mut backend) = Site::with_mock("").await;
    let mut proxy = crate::tcp_clients::http2(&site).await;
    let (_answer, mut upload) = proxy.send_request(request("PUT", "/", &[], ()).map(drop), false).unwrap();
    // Its client meant to send `cents=1250`.
    upload.send_data("cents=12".into(), true).unwrap();
    assert_eq!(backend.next().await.body().await, b"cents=12");
}

/// The same limit, on the way back. The edge tells the proxy, and can tell the proxy's client nothing.
#[tokio::test]
async fn a_cut_response_with_no_length_differs_from_a_whole_one_only_in_the_end_that_a_proxy_must_pass_on() {
    let (site, mut backend) = Site::with_mock("").await;
    let mut seen = Vec::new();
    for end in ["0\r\n\r\n", ""] {
        let (answer, _) =
            crate::tcp_clients::http2(&site).await.send_request(get("/").map(drop), true).unwrap();
        let mut exchange = backend.next().await;
        exchange.write("HTTP/1.1 200 \r\ntransfer-encoding: chunked\r\nconnection: close\r\n\r\n").await;
        let (mut head, mut body) = answer.await.unwrap().into_parts();
        head.headers.remove("date");
        exchange.write("3\r\n1,2\r\n").await;
        let data = body.data().await.unwrap().unwrap();
        exchange.write(end).await;
        drop(exchange);
        let ending = loop {
            match body.data().await {
                Some(Ok(more)) => assert!(more.is_empty()),
                ending => break ending,
            }
        };
        assert_eq!(ending.is_some(), end.is_empty());
        seen.push((head.status, head.headers, data));
    }
    assert_eq!(seen[0], seen[1]);
}
