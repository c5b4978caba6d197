//! A read that has come before the end of its handshake, and so may be a copy (RFC 8470).

use http::request::Parts;
use http::{Request, Response, StatusCode};
use larkwire::server::EarlyData;
use larkwire::{Body, Field, HeaderList};
use tower_service::Service;

const EARLY_DATA: &str = "early-data";

/// Tries the read at once, with the mark, if by its route it `may_run_twice`. Otherwise, or if its backend finds it too
/// early, it goes as an ordinary request once the handshake has ended.
pub(super) async fn serve<B, S: Service<Request<Body>, Response = Response<B>>>(
    mut proxy: S,
    head: Parts,
    early: EarlyData,
    may_run_twice: bool,
) -> Result<Response<B>, S::Error> {
    if may_run_twice {
        let mut marked = head.clone();
        let was_marked = mark(&mut marked);
        let response = proxy.call(Request::from_parts(marked, Body::empty())).await?;
        // Our handshake says nothing of an earlier hop's (section 5.2).
        if response.status() != StatusCode::TOO_EARLY || was_marked {
            return Ok(response);
        }
    }
    early.handshake().await;
    proxy.call(Request::from_parts(head, Body::empty())).await
}

/// Says whether the request had the mark already.
fn mark(head: &mut Parts) -> bool {
    let HeaderList(fields) = head.extensions.get_mut().expect("only HTTP/3 has early data");
    let was_marked = fields.iter().any(|field| field.name == EARLY_DATA);
    fields.retain(|field| field.name != EARLY_DATA);
    fields.push(Field::new(EARLY_DATA, "1"));
    was_marked
}
