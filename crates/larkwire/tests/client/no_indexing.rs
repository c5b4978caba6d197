//! A request with a stranger's text is spelled out on every wire, so its size confirms no guess.

use http::{HeaderValue, Request, Response, Version};
use larkwire::client::{Meter, NoIndexing};
use larkwire::proto::{Field, Sensitivity};
use larkwire::{Body, Client, HeaderList};

use crate::Site;

const SECRET: &str = "margaret-4821-0937-5566";
/// The same characters, and so as long in Huffman's code.
const WRONG: &str = "tergaram-1248-7390-6655";

fn visit(account: &str) -> Request<Body> {
    let request = Request::get(format!("https://api.test/users/{account}/trips"));
    request.header("x-account", account).body(Body::empty()).unwrap()
}

fn marked(mut request: Request<Body>) -> Request<Body> {
    request.extensions_mut().insert(NoIndexing);
    request
}

/// A client that has sent the secret often enough to have it in its table, and a server that answers 200 only if every
/// header came never-indexed.
async fn used(site: &Site, wire: Version, standard: bool) -> (Client, larkwire::Server) {
    let server = site.serve_with(async |request: Request<Body>| {
        let is_spelled = request.headers().values().all(HeaderValue::is_sensitive);
        Response::builder().status(if is_spelled { 200 } else { 202 }).body(Body::empty()).unwrap()
    });
    let client = site.over(wire, server.local_addr()).standard(standard).build().unwrap();
    for _ in 0..8 {
        assert_eq!(client.send(visit(SECRET)).await.unwrap().status(), 202);
    }
    (client, server)
}

#[tokio::test]
async fn a_right_guess_costs_as_much_as_a_wrong_one_in_compact_and_standard_blocks() {
    for standard in [false, true] {
        let site = Site::new();
        let (client, _server) = used(&site, Version::HTTP_3, standard).await;
        let size = async |request| {
            let response = client.send(request).await.unwrap();
            response.extensions().get::<Meter>().unwrap().read().request_header_bytes
        };
        // Some requests take a few bytes more, whichever guess they hold.
        let (mut right, mut wrong) = (u64::MAX, u64::MAX);
        for _ in 0..20 {
            right = right.min(size(marked(visit(SECRET))).await);
            wrong = wrong.min(size(marked(visit(WRONG))).await);
        }
        assert_eq!(right, wrong);
        assert!(size(visit(SECRET)).await < size(visit(WRONG)).await, "with no mark, the size tells");
    }
}

#[tokio::test]
async fn a_value_that_the_table_has_still_comes_never_indexed() {
    for wire in [Version::HTTP_3, Version::HTTP_2] {
        let site = Site::new();
        let (client, _server) = used(&site, wire, false).await;
        let response = client.send(marked(visit(SECRET))).await.unwrap();
        assert_eq!((response.version(), response.status().as_u16()), (wire, 200));
    }
}

#[tokio::test]
async fn a_short_secret_comes_never_indexed_over_http2_in_both_directions() {
    fn marks(headers: &http::HeaderMap) -> [bool; 3] {
        ["x-otp", "x-account", "x-note"].map(|name| headers[name].is_sensitive())
    }
    fn with_secrets(headers: &mut http::HeaderMap) -> HeaderList {
        for name in ["x-otp", "x-account", "x-note"] {
            headers.insert(name, HeaderValue::from_static("481516"));
        }
        HeaderList(vec![Field::new("x-account", "481516").with_sensitivity(Sensitivity::Sensitive)])
    }
    let site = Site::new();
    let server = site.serve_with(async |request: Request<Body>| {
        let mut response = Response::new(Body::from(format!("{:?}", marks(request.headers()))));
        let list = with_secrets(response.headers_mut());
        response.extensions_mut().insert(list);
        response
    });
    let client = site.over(Version::HTTP_2, server.local_addr()).build().unwrap();
    let mut request = Request::get("https://api.test/").body(Body::empty()).unwrap();
    let list = with_secrets(request.headers_mut());
    request.extensions_mut().insert(list);
    let response = client.send(request).await.unwrap();
    assert_eq!(marks(response.headers()), [true, true, false]);
    assert_eq!(response.into_body().bytes(100).await.unwrap(), "[true, true, false]");
}

#[tokio::test]
async fn the_clients_own_question_does_not_carry_the_apps_path() {
    let (tell, mut targets) = tokio::sync::mpsc::unbounded_channel();
    let site = Site::new();
    let service = tower::service_fn(move |request: Request<Body>| {
        tell.send(request.uri().to_string()).unwrap();
        async { Response::builder().body(Body::empty()) }
    });
    let server = larkwire::Server::builder(site.tls()).workers(1).tcp(true);
    let server = server.bind(([127, 0, 0, 1], 0).into()).unwrap().serve(service).unwrap();
    let client = site.over(Version::HTTP_2, server.local_addr()).build().unwrap();
    let mut payment =
        marked(Request::post(format!("https://api.test/pay/{SECRET}?a")).body(Body::empty()).unwrap());
    client.prepare(&mut payment).await.ok();
    assert_eq!(targets.try_recv().unwrap(), "https://api.test/");
}
