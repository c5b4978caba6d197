//! A request with a stranger's text is spelled out on every wire, so its size confirms no guess.

use http::{HeaderValue, Request, Response, Version};
use larkwire::client::{Meter, NoIndexing};
use larkwire::{Body, Client};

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
