//! Payments whose answer may come from a proxy that stands between the edge and the backend.

use http::Request;
use larkwire::client::Keyed;
use larkwire::{Body, Outcome};

use crate::support::{Site, request};

fn keyed() -> Request<Body> {
    let mut request = request("POST", "/pay", &[("authorization", "Bearer ann")], "10 EUR");
    request.extensions_mut().insert(Keyed);
    request
}

#[tokio::test]
async fn a_backends_error_is_still_the_result() {
    for own in [402, 500, 503] {
        let (site, mut backend) = Site::with_mock("backend_is_direct = true").await;
        let client = site.client();
        let declined = format!("HTTP/1.1 {own} No\r\ncontent-length: 0\r\n\r\n");
        let (result, _) =
            tokio::join!(client.send(keyed()), async { backend.next().await.respond(declined).await });
        assert_eq!(result.unwrap().status(), own);
        assert_eq!(backend.requests(), 1);
    }
}

/// The mock stands for a sidecar that has passed the payment on, lost its connection, and does not name itself.
async fn result_after_a_sidecars(status: u16) -> Result<http::StatusCode, Outcome> {
    let (site, mut sidecar) = Site::with_mock("").await;
    let client = site.client();
    let own = format!("HTTP/1.1 {status} Failed\r\ncontent-length: 0\r\n\r\n");
    let (result, _) = tokio::join!(client.send(keyed()), async { sidecar.next().await.respond(&own).await });
    result.map(|it| it.status()).map_err(|it| it.outcome())
}

#[tokio::test]
async fn a_503_from_a_proxy_before_the_backend_is_not_a_payments_result() {
    assert_eq!(result_after_a_sidecars(503).await, Err(Outcome::OutcomeUnknown));
}

#[tokio::test]
async fn nor_is_such_a_proxys_500() {
    assert_eq!(result_after_a_sidecars(500).await, Err(Outcome::OutcomeUnknown));
}

#[tokio::test]
async fn nor_is_the_404_of_its_missing_error_page() {
    assert_eq!(result_after_a_sidecars(404).await, Err(Outcome::OutcomeUnknown));
}

/// Here the mock is the backend, and nothing has failed. Unless it names the attempt, the edge cannot tell it from that
/// sidecar.
#[tokio::test]
async fn a_backends_own_503_is_a_doubt_unless_it_names_the_attempt_or_the_route_says_more() {
    assert_eq!(result_after_a_sidecars(503).await, Err(Outcome::OutcomeUnknown));
    for status in [400, 402, 409, 422] {
        assert_eq!(result_after_a_sidecars(status).await.map(|it| it.as_u16()), Ok(status));
    }
}

#[tokio::test]
async fn a_503_that_shows_a_proxy_leaves_a_doubt_unless_the_route_lists_it() {
    for sign in ["server: istio-envoy", "x-envoy-overloaded: true", "via: 1.1 mesh", "proxy-status: mesh"] {
        for (route, expected) in [
            ("backend_is_direct = true", Err(Outcome::OutcomeUnknown)),
            ("", Err(Outcome::OutcomeUnknown)),
            ("refused_statuses = [503]", Ok(503)),
        ] {
            let (site, mut sidecar) = Site::with_mock(route).await;
            let client = site.client();
            let own = format!("HTTP/1.1 503 \r\n{sign}\r\ncontent-length: 0\r\n\r\n");
            let (result, _) =
                tokio::join!(client.send(keyed()), async { sidecar.next().await.respond(own).await });
            assert_eq!(result.map(|it| it.status().as_u16()).map_err(|it| it.outcome()), expected, "{sign}");
        }
    }
}
