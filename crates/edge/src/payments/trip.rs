//! Forwards a payment once, and says what is then known. Nothing else decides how a claim ends.

use http::{Response, StatusCode};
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
    (head, body): (&Head, Whole),
    route: &Route,
    reply: &mut Reply,
    lane: impl Future<Output = Lane>,
) -> Trip {
    let upload = Upload::claimed(body, claim.tenure());
    let Relayed { response, ending } = match route.send(head, upload, Delivery::Keyed).await {
        Ok(relayed) => relayed,
        Err(refusal) if matches!(refusal.verdict, Verdict::Unavailable | Verdict::Invalid) => {
            return Trip::NotRun(Err(refusal));
        }
        Err(refusal) => return Trip::Unknown(refusal),
    };
    if route.rules.refuses_with(response.status()) || claim.is_reclaimed() && !may_end_a_doubt(&response) {
        return Trip::NotRun(Ok(response.map(Buffer::new)));
    }
    match reply.collect(response, ending, &route.rules, lane).await {
        Err(refusal) => Trip::Unknown(refusal),
        Ok(ended) if !claim.is_reclaimed() || ends_a_doubt(&ended) => Trip::Answered(ended),
        Ok(ended) if reply.is_waiting() => Trip::NotRun(Ok(ended.response)),
        Ok(_) => Trip::NotRun(Err(Refusal::IN_DOUBT)),
    }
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
fn ends_a_doubt(Ended { response, is_all }: &Ended) -> bool {
    let Buffer { data, trailers, .. } = response.body();
    let mut sections = trailers.iter().chain([response.headers()]);
    match sections.find_map(|fields| fields.get(grpc::STATUS)) {
        Some(code) => code == "0",
        None => match grpc::Framing::of(response.headers()) {
            Some(framing) => *is_all && framing.ends_in_success(data),
            None => true,
        },
    }
}
