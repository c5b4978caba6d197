//! A head that the server cannot read gets an answer with a verdict, so that no client takes it for its payment's.

use bytes::Bytes;
use http::{Request, Response};
use larkwire::Body;
use larkwire::payment::Verdict;
use tokio::io::AsyncReadExt;

use crate::raw::*;
use crate::support::*;

const VERDICT: &str = "\r\nlarkwire-verdict: invalid\r\n";
/// As a body, it looks like the server's own answer in every piece.
const LOOKALIKE: &str = "HTTP/1.1 400 Bad Request\r\nx:\r\n\r\n";

fn lookalikes() -> Handler {
    handler(async |request: Request<Body>| {
        let count: usize = request.uri().path()[1..].parse().unwrap();
        Response::new(Body::from(LOOKALIKE.repeat(count)))
    })
}

fn bad_heads() -> Vec<(u16, String)> {
    vec![
        (431, format!("POST /0 HTTP/1.1\r\nhost: a\r\nx: {}\r\n\r\n", "a".repeat(200_000))),
        (431, format!("POST /0 HTTP/1.1\r\nhost: a\r\n{}\r\n", "x: y\r\n".repeat(1100))),
        (400, "POST /0 HTTP/1.1\r\nhost: a\r\nbad name: 1\r\n\r\n".into()),
        (400, "POST /0 HTTP/1.1\r\nhost: a\r\ncontent-length: 1\r\ncontent-length: 2\r\n\r\n".into()),
        (400, "POST /0 HTTP/1.1\r\nhost: a\r\ntransfer-encoding: gzip\r\n\r\n".into()),
        (400, "\x01\x02\x03\r\n\r\n".into()),
    ]
}

#[tokio::test]
async fn over_http1_it_has_one_first_or_behind_a_response_that_is_left_unchanged() {
    let edge = Edge::start(lookalikes(), |builder| builder);
    for (status, bad) in bad_heads() {
        for count in [None, Some(0), Some(1), Some(300_000)] {
            let mut client = edge.http1().await;
            let good =
                count.map_or(String::new(), |count| format!("GET /{count} HTTP/1.1\r\nhost: a\r\n\r\n"));
            send(&mut client, format!("{good}{bad}").as_bytes()).await;
            if let Some(count) = count {
                let head = read_head(&mut client).await;
                assert!(head.starts_with("HTTP/1.1 200") && !head.contains(VERDICT), "{head}");
                let mut body = vec![0; count * LOOKALIKE.len()];
                client.read_exact(&mut body).await.unwrap();
                assert!(body == LOOKALIKE.repeat(count).as_bytes());
            }
            let head = read_head(&mut client).await;
            assert!(head.starts_with(&format!("HTTP/1.1 {status}")), "{head}");
            assert_eq!(head.matches(VERDICT).count(), 1, "{head}");
        }
    }
}

#[tokio::test]
async fn over_http2_it_has_one_and_the_connection_goes_on() {
    let edge = Edge::start(lookalikes(), |builder| builder);
    let (mut client, connection) = h2::client::handshake(edge.try_dial(b"h2").await.unwrap()).await.unwrap();
    tokio::spawn(connection);
    for method in ["POST", "HEAD"] {
        for (fields, status, verdict) in [(40, 431, Some(Verdict::Invalid)), (1, 200, None)] {
            let mut request = Request::builder().method(method).uri("https://a/0");
            for _ in 0..fields {
                request = request.header("x-long", "v".repeat(1000));
            }
            let (response, mut body) = client.send_request(request.body(()).unwrap(), false).unwrap();
            body.send_data(Bytes::from_static(b"10 EUR"), true).unwrap();
            let response = response.await.unwrap();
            assert_eq!(
                (response.status().as_u16(), Verdict::from_headers(response.headers())),
                (status, verdict)
            );
        }
    }
}
