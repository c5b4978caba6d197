//! The listener with no TLS.

use std::fs;

use larkwire_edge::{Config, Edge};
use tokio::net::TcpStream;

use crate::support::{Mock, PREAMBLE, Site, folder, one_route, round_trip};

const HTTP: &str = "[http]\nlisten = '127.0.0.1:0'\nacme_root = '.'\n";

/// The status, and the `location` or else the body.
async fn ask(edge: &Edge, request: &str) -> (u16, String) {
    let text = round_trip(TcpStream::connect(edge.http_addr().unwrap()).await.unwrap(), request).await;
    let location = text.lines().find_map(|line| line.strip_prefix("location: "));
    (text[9..12].parse().unwrap(), location.unwrap_or(text.split_once("\r\n\r\n").unwrap().1).into())
}

#[tokio::test]
async fn every_request_is_sent_to_https_and_none_reaches_a_backend() {
    let backend = Mock::start();
    let site = Site::start(&format!("{HTTP}{}", one_route(&[&backend.url], ""))).await;
    let own_port = format!("https://[::1]:{}/", site.edge.local_addr().port());
    let upload = format!(
        "POST /pay HTTP/1.1\r\nhost: a.test:80\r\ncontent-length: 900000\r\n\r\n{}",
        ".".repeat(900_000)
    );
    for (request, status, location) in [
        ("GET /a//b?c=%20 HTTP/1.1\r\nhost: a.test\r\n\r\n", 301, "https://a.test/a//b?c=%20"),
        ("HEAD http://b.test?c HTTP/1.1\r\nhost: a.test\r\n\r\n", 301, "https://b.test/?c"),
        ("GET / HTTP/1.1\r\nhost: [::1]:8080\r\n\r\n", 301, &own_port),
        (&upload, 308, "https://a.test/pay"),
        ("GET / HTTP/1.0\r\n\r\n", 400, ""),
        ("GET / HTTP/1.1\r\nhost: a.test@b.test\r\n\r\n", 400, ""),
        ("GET / HTTP/1.1\r\nhost: a.test/b\r\n\r\n", 400, ""),
        ("OPTIONS * HTTP/1.1\r\nhost: a.test\r\n\r\n", 400, ""),
    ] {
        assert_eq!(ask(&site.edge, request).await, (status, location.into()), "{request:.60}");
    }
    assert_eq!(backend.requests(), 0);
}

#[tokio::test]
async fn a_challenge_is_served_from_its_folder_and_no_other_file_is() {
    let settings =
        format!("proxy_protocol_from = ['127.0.0.1']\n{HTTP}{}", one_route(&["http://127.0.0.1:1"], ""));
    let site = Site::start(&settings).await;
    let challenges = site.folder.path().join(".well-known/acme-challenge");
    fs::create_dir_all(&challenges).unwrap();
    fs::write(challenges.join("to-Ken_1"), "proof").unwrap();
    // More than it keeps.
    let mut silent = Vec::new();
    for _ in 0..600 {
        silent.push(TcpStream::connect(site.edge.http_addr().unwrap()).await.unwrap());
    }
    for (token, status, body) in [
        ("to-Ken_1?a", 200, "proof"),
        ("other", 404, ""),
        ("", 404, ""),
        ("../../key.pem", 404, ""),
        ("%2e%2e", 404, ""),
    ] {
        let request = format!(
            "PROXY TCP4 192.0.2.7 192.0.2.1 5000 80\r\nGET /.well-known/acme-challenge/{token} HTTP/1.1\r\nhost: a\r\n\r\n"
        );
        assert_eq!(ask(&site.edge, &request).await, (status, body.into()), "{token}");
    }
}

#[tokio::test]
async fn only_an_edge_that_takes_over_can_have_the_same_port() {
    let routes = one_route(&["http://127.0.0.1:1"], "");
    let old = Site::start(&format!("{HTTP}{routes}")).await;
    let same_port = format!("{PREAMBLE}[http]\nlisten = '{}'\n{routes}", old.edge.http_addr().unwrap());
    let elsewhere = folder();
    let error = Edge::start(Config::parse(&same_port, elsewhere.path()).unwrap()).await.err().unwrap();
    assert!(error.to_string().contains("plain HTTP"), "{error}");
    let text = same_port.replacen("127.0.0.1:0", &old.edge.local_addr().to_string(), 1);
    let new = Edge::take_over(Config::parse(&text, old.folder.path()).unwrap(), || ()).await.unwrap();
    old.edge.yielded().await;
    // The old one would look for a file.
    let challenge = "GET /.well-known/acme-challenge/a HTTP/1.1\r\nhost: a\r\n\r\n";
    crate::support::eventually("the new edge's answer", async || ask(&new, challenge).await.0 == 301).await;
}
