//! Forwards a payment once, and says what is then known. Nothing else decides how a claim ends.

use std::sync::Arc;

use http::header::{LOCATION, SERVER, VIA};
use http::uri::PathAndQuery;
use http::{Response, StatusCode, Uri};
use larkwire_ledger::{Author, Claim};
use larkwire_runtime::payment::{VERDICT, Verdict};
use larkwire_runtime::safeguard::Safeguard;
use tokio::sync::Notify;

use super::marks::Marks;
use super::streaming::{Ended, Reply};
use super::turns::Lane;
use super::{Buffered, grpc};
use crate::backend::{Delivery, Relayed, Upload};
use crate::buffer::Buffer;
use crate::head::Head;
use crate::headers::RESULT;
use crate::refusal::Refusal;
use crate::routes::Route;
use crate::whole::Whole;

/// What is known of one trip to the backend.
pub(super) enum Trip {
    /// It was not sent, or the backend refused it. The key stays as it was: free, or in doubt after a takeover.
    NotRun(Buffered),
    /// It has a result, which `is_named` if the backend has said that it is this attempt's.
    Answered { ended: Ended, is_named: bool },
    /// It may have run. `objection` is the backend's response, if that found fault with the request.
    Unknown { cause: Refusal, objection: Option<Response<Buffer>> },
}

/// A response that has yet to be read.
pub(super) struct Arrival<'a, L> {
    pub(super) claim: &'a Claim,
    pub(super) head: &'a Head,
    pub(super) is_grpc_call: bool,
    pub(super) route: &'a Route,
    pub(super) reply: &'a mut Reply,
    /// It is awaited only if it is needed.
    pub(super) lane: L,
}

impl Trip {
    /// For a request that has brought no response.
    pub(super) fn failed(refusal: Refusal) -> Self {
        match refusal.verdict {
            Verdict::Unavailable | Verdict::Invalid => Self::NotRun(Err(refusal)),
            _ if !Safeguard::UnknownKeepsKey.holds() => Self::NotRun(Err(refusal)),
            _ => Self::unknown(refusal),
        }
    }

    fn unknown(cause: Refusal) -> Self {
        Self::Unknown { cause, objection: None }
    }
}

impl<L: Future<Output = Lane>> Arrival<'_, L> {
    /// For a claim that was made under `settle_path`. An error is a result only if it names the attempt. A success is
    /// one anyway, and `on_unnamed_success` hears of it as soon as that is known.
    pub(super) async fn judge_by_contract(self, relayed: Relayed, on_unnamed_success: impl Fn()) -> Trip {
        let Self { claim, head, is_grpc_call, route, reply, lane } = self;
        let Relayed { mut response, ending, is_repeat, .. } = relayed;
        let in_head = Marks::take(response.headers_mut());
        let status = response.status();
        let is_grpc = grpc::has_status(&response);
        match in_head.author(claim.attempt()) {
            // Both copies have the attempt's name, so the second's error says nothing of the first.
            Some(Author::This) if is_repeat && status.as_u16() >= 400 => {
                return Trip::unknown(Refusal::BACKEND_FAILED);
            }
            Some(Author::This) => {}
            Some(Author::Another) => return Trip::unknown(Refusal::IN_DOUBT),
            None if is_refused(route, status) && !is_repeat => {
                return Trip::NotRun(Ok(response.map(Buffer::new)));
            }
            None if status.as_u16() >= 400 && Safeguard::UnnamedError.holds() => {
                // A 409 is the contract's answer to an attempt that another request has voided.
                let is_objection = status.is_client_error() && status != StatusCode::CONFLICT && !is_repeat;
                let objection = is_objection.then(|| response.map(Buffer::new));
                return Trip::Unknown { cause: Refusal::GATEWAY_FAILED, objection };
            }
            None if is_grpc || only_mends_slashes(head, &response) => {}
            None if is_grpc_call => {
                on_unnamed_success();
                return Trip::unknown(Refusal::GATEWAY_FAILED);
            }
            None => on_unnamed_success(),
        }
        let ended = match reply.collect(response, ending, &route.rules, lane).await {
            Ok(ended) => ended,
            Err(refusal) => return Trip::unknown(refusal),
        };
        match ended.marks(in_head, is_ok).author(claim.attempt()) {
            Some(Author::Another) => Trip::unknown(Refusal::IN_DOUBT),
            _ if ended.grpc == grpc::Status::Unread && status.is_success() => {
                Trip::unknown(Refusal::BACKEND_FAILED)
            }
            Some(Author::This) if is_repeat && ended.ending().is_error() => {
                Trip::unknown(Refusal::BACKEND_FAILED)
            }
            Some(Author::This) => Trip::Answered { ended, is_named: true },
            None if is_refused_call(route, &ended, reply) && !is_repeat => Trip::NotRun(Ok(ended.response)),
            None if !is_grpc => Trip::Answered { ended, is_named: false },
            None if ended.grpc == grpc::Status::Code(grpc::OK) => {
                on_unnamed_success();
                Trip::Answered { ended, is_named: false }
            }
            None => {
                let is_objection = ended.grpc.finds_fault_with_request() && !is_repeat && reply.is_waiting();
                Trip::Unknown {
                    cause: Refusal::GATEWAY_FAILED,
                    objection: is_objection.then_some(ended.response),
                }
            }
        }
    }

    /// For any other claim. What a proxy may have made is a result only if it names an attempt.
    pub(super) async fn judge_by_status(self, relayed: Relayed) -> Trip {
        let Self { claim, is_grpc_call, route, reply, lane, .. } = self;
        let Relayed { mut response, ending, is_repeat, .. } = relayed;
        let in_head = Marks::take(response.headers_mut());
        let is_named = in_head.author(claim.attempt()).is_some();
        // An earlier copy or attempt may have run, and few answers speak for that one too. A mark says only that this
        // answer is no proxy's.
        let follows_another = claim.is_reclaimed() || is_repeat;
        if is_refused(route, response.status()) || follows_another && !may_end_a_doubt(&response) {
            return match is_repeat {
                true => Trip::unknown(Refusal::BACKEND_FAILED),
                false => Trip::NotRun(Ok(response.map(Buffer::new))),
            };
        }
        let is_direct = route.rules.payments.backend_is_direct && !shows_a_proxy(&response);
        // A proxy may be set to answer a failure with a page, or with a redirect to one.
        let is_a_page = is_grpc_call && !grpc::has_status(&response) && response.status().as_u16() < 400;
        if !is_named && (may_be_a_gateways(response.status(), is_direct) || is_a_page && !is_direct) {
            return Trip::unknown(Refusal::GATEWAY_FAILED);
        }
        let ended = match reply.collect(response, ending, &route.rules, lane).await {
            Ok(ended) => ended,
            Err(refusal) => return Trip::unknown(refusal),
        };
        let is_named = ended.marks(in_head, is_ok).author(claim.attempt()).is_some();
        match (follows_another, ends_a_doubt(&ended)) {
            (false, _) if is_refused_call(route, &ended, reply) => Trip::NotRun(Ok(ended.response)),
            (false, _) if !is_direct && may_be_a_grpc_gateways(&ended, is_named) => {
                Trip::unknown(Refusal::GATEWAY_FAILED)
            }
            (false, _) | (true, true) => Trip::Answered { ended, is_named: false },
            (true, false) if is_repeat => Trip::unknown(Refusal::BACKEND_FAILED),
            (true, false) if reply.is_waiting() => Trip::NotRun(Ok(ended.response)),
            (true, false) => Trip::NotRun(Err(Refusal::IN_DOUBT)),
        }
    }
}

fn is_ok(status: grpc::Status) -> bool {
    status == grpc::Status::Code(grpc::OK)
}

/// Whether it redirects to the request's own path with slashes added or removed, as a router does before any handler runs.
fn only_mends_slashes<B>(head: &Head, response: &Response<B>) -> bool {
    let from = head.backend_uri();
    let location = response.headers().get(LOCATION);
    let Some(to) = location.and_then(|location| super::target::resolve(location.as_bytes(), from.path()))
    else {
        return false;
    };
    response.status().is_redirection() && super::target::differ_only_in_slashes(from.path(), to.path())
}

/// A redirect frees no key, or the payment could run both here and where it was sent.
fn is_refused(route: &Route, status: StatusCode) -> bool {
    route.rules.payments.refuses_with(status) && !status.is_redirection()
}

/// The same for a gRPC call. A handler that has begun a stream has acted.
fn is_refused_call(route: &Route, ended: &Ended, reply: &Reply) -> bool {
    ended.grpc == grpc::Status::Code(grpc::UNAUTHENTICATED)
        && route.rules.payments.refuses_unauthenticated()
        && reply.is_waiting()
}

/// Whether a proxy may have made this answer after it passed the payment on. That is what 502 and 504 mean (RFC 9110
/// section 15.6). Others say 500 or 503, or 404 if their error page is missing, and need not name themselves.
fn may_be_a_gateways(status: StatusCode, is_direct: bool) -> bool {
    match status.as_u16() {
        502 | 504 => Safeguard::GatewayError.holds(),
        404 | 500.. => !is_direct,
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
fn may_be_a_grpc_gateways(ended: &Ended, is_named: bool) -> bool {
    match ended.grpc {
        grpc::Status::Code(code) => {
            !is_named && matches!(code, grpc::DEADLINE_EXCEEDED | grpc::INTERNAL | grpc::UNAVAILABLE)
        }
        // With any other HTTP status, that is the answer.
        grpc::Status::Unread => ended.response.status().is_success(),
        grpc::Status::NotGrpc => false,
    }
}

/// Follows one redirect for a final slash, if the backend is stated to give that status only before it acts. `stall` is told
/// if the backend stops answering.
pub(super) async fn send(
    claim: &Claim,
    head: &mut Head,
    body: Whole,
    route: &Route,
    stall: Option<&Arc<Notify>>,
) -> Result<Relayed, Refusal> {
    let upload = |body| match stall {
        Some(stall) => Upload::claimed(body, claim.tenure()).reporting_stall(stall.clone()),
        None => Upload::claimed(body, claim.tenure()),
    };
    let redirects = [StatusCode::TEMPORARY_REDIRECT, StatusCode::PERMANENT_REDIRECT];
    if !redirects.into_iter().any(|status| route.rules.payments.refuses_with(status)) {
        return route.send(head, upload(body), Delivery::Keyed).await;
    }
    let first = route.send(head, upload(body.clone()), Delivery::Keyed).await?;
    match other_slash(head, &first.response) {
        _ if first.is_repeat || first.response.headers().contains_key(RESULT) => return Ok(first),
        Some(target) if route.rules.payments.refuses_with(first.response.status()) => {
            head.rewrite_target(|_| target.as_str().into())?
        }
        _ => return Ok(first),
    }
    drop(first);
    route.send(head, upload(body), Delivery::Keyed).await
}

/// Where a redirect leads, if that is the request's own URL but for a final slash, and so on the same route.
/// The cache takes both for spellings of one resource, which the payment removes.
/// A backend may not know the scheme and port that the client used, and may spell escapes otherwise.
fn other_slash<B>(head: &Head, redirect: &Response<B>) -> Option<PathAndQuery> {
    let from = Uri::try_from(head.backend_target()).ok()?;
    let to = super::target::resolve(redirect.headers().get(LOCATION)?.as_bytes(), from.path())?;
    let mut other = from.path().strip_suffix('/').map_or_else(|| format!("{}/", from.path()), str::to_owned);
    if let Some(query) = from.query() {
        other = format!("{other}?{query}");
    }
    let other = Uri::try_from(other).ok()?;
    if !redirect.status().is_redirection()
        || from.path_and_query() != head.backend_uri().path_and_query()
        || !to.host().or(head.uri.host())?.eq_ignore_ascii_case(head.uri.host()?)
        || super::target::target(&to) != super::target::target(&other)
    {
        return None;
    }
    other.into_parts().path_and_query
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

/// The same for all of it. In gRPC every answer is a 200, and a missing status is no success.
pub(super) fn ends_a_doubt(ended: &Ended) -> bool {
    may_end_a_doubt(&ended.response)
        && matches!(ended.grpc, grpc::Status::NotGrpc | grpc::Status::Code(grpc::OK))
}
