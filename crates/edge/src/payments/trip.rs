//! Forwards a payment once, and says what is then known. Nothing else decides how a claim ends.

use http::header::{LOCATION, SERVER, VIA};
use http::{Response, StatusCode, Uri};
use larkwire::payment::{VERDICT, Verdict};
use larkwire_ledger::Claim;

use super::streaming::{Ended, Reply};
use super::turns::Lane;
use super::{Buffered, grpc};
use crate::backend::{Delivery, Relayed, Upload};
use crate::buffer::Buffer;
use crate::head::Head;
use crate::refusal::Refusal;
use crate::routes::Route;
use crate::whole::Whole;

/// What is known of one trip to the backend.
pub(super) enum Trip {
    /// It was not sent, or the backend refused it. The key stays as it was: free, or in doubt after a takeover.
    NotRun(Buffered),
    Answered(Ended),
    Unknown(Refusal),
}

pub(super) async fn forward(
    claim: &Claim,
    (head, body): (&mut Head, Whole),
    route: &Route,
    reply: &mut Reply,
    lane: impl Future<Output = Lane>,
) -> Trip {
    let Relayed { response, ending } = match send(claim, head, body, route).await {
        Ok(relayed) => relayed,
        Err(refusal) if matches!(refusal.verdict, Verdict::Unavailable | Verdict::Invalid) => {
            return Trip::NotRun(Err(refusal));
        }
        Err(refusal) => return Trip::Unknown(refusal),
    };
    // A redirect frees no key, or the payment could run both here and where it was sent.
    let is_refused = route.rules.refuses_with(response.status()) && !response.status().is_redirection();
    if is_refused || claim.is_reclaimed() && !may_end_a_doubt(&response) {
        return Trip::NotRun(Ok(response.map(Buffer::new)));
    }
    let is_direct = route.rules.backend_is_direct && !shows_a_proxy(&response);
    if may_be_a_gateways(response.status(), is_direct) {
        return Trip::Unknown(Refusal::GATEWAY_FAILED);
    }
    match reply.collect(response, ending, &route.rules, lane).await {
        Err(refusal) => Trip::Unknown(refusal),
        Ok(ended) if !is_direct && !claim.is_reclaimed() && may_be_a_grpc_gateways(&ended) => {
            Trip::Unknown(Refusal::GATEWAY_FAILED)
        }
        Ok(ended) if !claim.is_reclaimed() || ends_a_doubt(&ended) => Trip::Answered(ended),
        Ok(ended) if reply.is_waiting() => Trip::NotRun(Ok(ended.response)),
        Ok(_) => Trip::NotRun(Err(Refusal::IN_DOUBT)),
    }
}

/// Whether a proxy may have made this answer after it passed the payment on. That is what 502 and 504 mean (RFC 9110
/// section 15.6). Envoy and Varnish say 503, and need not name themselves. CDNs have statuses of their own from 520 up.
fn may_be_a_gateways(status: StatusCode, is_direct: bool) -> bool {
    match status.as_u16() {
        502 | 504 => true,
        503 | 520.. => !is_direct,
        _ => false,
    }
}

/// This outranks a statement that there is none.
fn shows_a_proxy<B>(head: &Response<B>) -> bool {
    let fields = head.headers();
    fields.contains_key(VIA)
        || fields.keys().any(|name| name == "proxy-status" || name.as_str().starts_with("x-envoy-"))
        || fields.get_all(SERVER).iter().any(|name| name.as_bytes().ends_with(b"envoy"))
}

/// The same for the statuses into which gRPC turns those. One that is missing may be any of them.
fn may_be_a_grpc_gateways(ended: &Ended) -> bool {
    match ended.grpc {
        grpc::Status::Code(code) => {
            matches!(code, grpc::DEADLINE_EXCEEDED | grpc::UNAVAILABLE)
        }
        // With any other HTTP status, that is the answer.
        grpc::Status::Unread => ended.response.status().is_success(),
        grpc::Status::NotGrpc => false,
    }
}

/// Follows one redirect for a final slash, if the backend is stated to give that status only before it acts.
async fn send(claim: &Claim, head: &mut Head, body: Whole, route: &Route) -> Result<Relayed, Refusal> {
    let upload = |body| Upload::claimed(body, claim.tenure());
    // The cache would not learn of a write to the other path.
    if route.rules.cache
        || !route.rules.refused_statuses.iter().flatten().any(|status| status.is_redirection())
    {
        return route.send(head, upload(body), Delivery::Keyed).await;
    }
    let first = route.send(head, upload(body.clone()), Delivery::Keyed).await?;
    match other_slash(head, &first.response) {
        Some(uri) if route.rules.refuses_with(first.response.status()) => head.uri = uri,
        _ => return Ok(first),
    }
    drop(first);
    route.send(head, upload(body), Delivery::Keyed).await
}

/// Where a redirect leads, if that is the request's own URL but for a final slash, and so on the same route.
/// A backend may not know the scheme and port that the client used, and may spell escapes otherwise.
fn other_slash<B>(head: &Head, redirect: &Response<B>) -> Option<Uri> {
    let from = Uri::try_from(head.target()).ok()?;
    let to = super::target::resolve(redirect.headers().get(LOCATION)?.as_bytes(), from.path())?;
    let mut other = from.path().strip_suffix('/').map_or_else(|| format!("{}/", from.path()), str::to_owned);
    if let Some(query) = from.query() {
        other = format!("{other}?{query}");
    }
    let other = Uri::try_from(other).ok()?;
    if !redirect.status().is_redirection()
        || from.path_and_query() != head.uri.path_and_query()
        || !to.host().or(head.uri.host())?.eq_ignore_ascii_case(head.uri.host()?)
        || super::target::target(&to) != super::target::target(&other)
    {
        return None;
    }
    let mut parts = head.uri.clone().into_parts();
    parts.path_and_query = other.into_parts().path_and_query;
    Uri::from_parts(parts).ok()
}

/// Ends the claim of an attempt that did not run. After a takeover an earlier one may have, and the answer says so.
pub(super) async fn release(claim: Claim, answer: Buffered) -> Buffered {
    let is_in_doubt = claim.is_reclaimed();
    // If this fails the ledger keeps trying.
    _ = claim.release().await;
    match answer {
        Ok(mut refused) => {
            // With no verdict, a backend's refusal would pass for the outcome of every attempt.
            let verdict = if is_in_doubt { Verdict::Unknown } else { Verdict::Invalid };
            refused.headers_mut().insert(VERDICT, verdict.into());
            Ok(refused)
        }
        Err(_) if is_in_doubt => Err(Refusal::IN_DOUBT),
        Err(refusal) => Err(refusal),
    }
}

/// Whether the head of a takeover's answer says that the payment was made, or declined. Any other may come from a
/// backend that is starting, or from a check in front of the handler, after the first attempt has charged.
fn may_end_a_doubt<B>(head: &Response<B>) -> bool {
    (head.status().is_success() || head.status() == StatusCode::PAYMENT_REQUIRED)
        && head.headers().get(grpc::STATUS).is_none_or(|code| code == "0")
}

/// The same for the rest of it. In gRPC every answer is a 200, and a missing status is no success.
fn ends_a_doubt(ended: &Ended) -> bool {
    matches!(ended.grpc, grpc::Status::NotGrpc | grpc::Status::Code(grpc::OK))
}
