//! The client's half of payments: giving a request its handle, and learning whether a server has a ledger.

use http::header::{CONTENT_LENGTH, LOCATION};
use http::request::Parts;
use http::{Request, Response, StatusCode, Uri};

use super::failure::{Failure, edge_error};
use crate::client::announcement::{Announcement, LastReading};
use crate::client::link::Link;
use crate::client::peer_kind::PeerKind;
use crate::client::prepared::Prepared;
use crate::controls::Controls;
use crate::payment::{self, Handle, Query, Slots, Stamp, Verdict};
use crate::{Body, Error, ErrorKind, Outcome, Timeouts};

/// A request extension that makes a request a payment, under an idempotency key that the client draws.
///
/// An edge reads a keyed request whole, and runs it at most once however often it is sent. So the client can
/// retry it, and recover a response that was lost. Its [`Handle`] is in the response's extensions, and in an
/// error whose outcome is unknown.
///
/// A request is also a payment if it has a key or a handle from the app. Nothing else makes it one: a route that
/// requires a key answers any other POST with 400 `no_key`.
#[derive(Clone, Copy, Debug)]
pub struct Keyed;

/// What the ledger knows of a payment.
#[derive(Debug)]
pub enum Status {
    /// It ran, and this was its response.
    Answered(Response<Body>),
    /// It ran, but its response is not available.
    Completed,
    /// It is running now.
    Running,
    /// It has not run so far. An attempt that is still on its way yet may, so resume it: do not start anew.
    Absent,
    /// Its key is in use, and this handle has not shown that the payment is its own. Resuming it can.
    Taken,
    /// Nothing can be said: it is in doubt until an operator settles it, or its record would be in another
    /// ledger or have expired, or its server keeps no ledger.
    Unknown,
}

impl Status {
    pub(in crate::client) async fn from_answer(
        response: Response<Body>,
        handle: &Handle,
    ) -> Result<Self, Error> {
        Ok(match Verdict::from_headers(response.headers()) {
            Some(Verdict::Replayed) => Self::Answered(response),
            Some(Verdict::Completed) => Self::Completed,
            Some(Verdict::Running) => Self::Running,
            Some(Verdict::Absent) => Self::Absent,
            Some(Verdict::Taken) => Self::Taken,
            Some(Verdict::Unknown | Verdict::Stale) => Self::Unknown,
            Some(Verdict::Unavailable | Verdict::Invalid | Verdict::Mismatch) | None => {
                return Err(edge_error(Outcome::OutcomeUnknown, response).await.with_handle(handle.clone()));
            }
        })
    }
}

pub(in crate::client) fn status_query<B>(handle: &Handle, request: Request<B>) -> Request<Body> {
    let mut query = request.map(|_| Body::empty());
    *query.method_mut() = Query::METHOD;
    query.headers_mut().remove(CONTENT_LENGTH);
    // A map that is full is refused later, for its size.
    _ = query.headers_mut().try_insert(payment::QUERY, Query::Status.into());
    query.extensions_mut().insert(Prepared::resumed(handle.clone()));
    query
}

/// The handle of a request for which the app has prepared none, if the app has marked it as a payment.
pub(super) fn implicit_handle(head: &Parts, is_keyed: bool) -> Option<Handle> {
    if head.method.is_safe() {
        return None;
    }
    if let Some(key) = head.headers.get(payment::KEY) {
        return Some(Handle::with_key(key.clone(), None).at(&head.uri));
    }
    is_keyed.then(|| Handle::new(None).at(&head.uri))
}

/// The handle that goes with `response`. A redirect that has freed the key, and that keeps the method, moves the
/// payment to its host.
pub(super) fn handle_after(response: &Response<Body>, handle: Handle) -> Handle {
    let has_freed = matches!(response.status().as_u16(), 307 | 308)
        && Verdict::from_headers(response.headers()) == Some(Verdict::Invalid);
    let location = response.headers().get(LOCATION).filter(|_| has_freed);
    match location.and_then(|location| authority_of(location.as_bytes())) {
        Some(authority) => handle.at(&authority),
        None => handle,
    }
}

/// Of a reference that names one (RFC 3986 section 4.2). Its path may be one that `Uri` refuses.
fn authority_of(reference: &[u8]) -> Option<Uri> {
    let mut parts = reference.split(|byte| b"?#".contains(byte)).next()?.split(|byte| *byte == b'/');
    let (scheme, between) = (parts.next()?, parts.next()?);
    let names_one = between.is_empty() && (scheme.is_empty() || scheme.ends_with(b":"));
    Uri::try_from(parts.next().filter(|_| names_one)?).ok()
}

pub(super) fn open_slots(link: &Link) -> Option<Slots> {
    link.announcement.lock().as_ref()?.open_slots()
}

pub(super) fn last_reading(link: &Link) -> LastReading {
    link.announcement.lock().as_ref().map(|announcement| announcement.reading.clone()).unwrap_or_default()
}

/// Notes what an edge's own answer says about its ledger.
pub(super) fn hear(link: &Link, answer: &Response<Body>) {
    if let Some(announcement) = &mut *link.announcement.lock() {
        announcement.hear(answer.headers());
    }
}

/// Notes an answer to the question for a stamp, if it has one.
fn hear_stamp(link: &Link, answer: &Response<Body>) -> Option<Stamp> {
    if answer.status() != StatusCode::NO_CONTENT {
        return None;
    }
    let stamp = Stamp::from_headers(answer.headers())?;
    link.announcement.lock().get_or_insert_with(|| Announcement::new(None)).hear(answer.headers());
    Some(stamp)
}

/// The question for a stamp. Its answer is `None` from a server that keeps no ledger, and its failure says nothing of any
/// payment.
#[derive(Clone)]
pub(super) struct Question {
    pub(super) uri: Uri,
    pub(super) timeouts: Timeouts,
}

/// How new the answer to a [`Question`] must be.
#[derive(Clone, Copy)]
pub(super) enum Freshness {
    /// It only has to say whether there is a ledger.
    Any,
    /// A payment is to start with it.
    Unexpired,
    /// It is for a handle that can never take another stamp, nor another shard.
    New,
}

impl Question {
    pub(super) async fn answer(self, link: &Link, freshness: Freshness) -> Result<Option<Stamp>, Failure> {
        let is_too_old = |known: &Announcement| match freshness {
            Freshness::Any => false,
            Freshness::Unexpired => known.has_expired(),
            Freshness::New => known.may_be_outdated(),
        };
        if link.announcement.lock().as_ref().is_some_and(is_too_old) {
            return Box::pin(self.ask(link.clone())).await;
        }
        let known = link.announcement.lock().as_mut().map(|known| (known.stamp, known.take_turn_to_ask()));
        let Some((stamp, should_ask)) = known else {
            return Box::pin(self.ask(link.clone())).await;
        };
        if should_ask {
            // Only a retry needs the answer, so this payment does not wait for it.
            tokio::spawn(self.ask(link.clone()));
        }
        Ok(stamp)
    }

    async fn ask(self, link: Link) -> Result<Option<Stamp>, Failure> {
        debug_assert_eq!(link.kind, PeerKind::Edge);
        let (mut head, body) = Request::new(Body::empty()).into_parts();
        head.method = Query::METHOD;
        head.uri = crate::client::own_questions::root_of(&self.uri);
        head.headers.insert(payment::QUERY, Query::Stamp.into());
        let profile = crate::semantics::profile(&head.method, &head.uri, &head.headers);
        let answer = link.send(&head, &Controls::default(), profile, body, self.timeouts).await;
        let answer = answer.map_err(|error| Failure::on(&link, error.with_outcome(Outcome::NotProcessed)))?;
        if Verdict::from_headers(answer.headers()).is_some() {
            return Err(Failure::of_question(answer).await);
        }
        if let Some(stamp) = hear_stamp(&link, &answer) {
            return Ok(Some(stamp));
        }
        let status = answer.status();
        if matches!(status.as_u16(), 414 | 431) {
            let cause = "the request's URI is too long for its server";
            let error = Error::new(Outcome::NotProcessed, ErrorKind::TooLarge, cause).with_status(status);
            return Err(Failure::lasting(error));
        }
        *link.announcement.lock() = Some(Announcement::new(None));
        Ok(None)
    }
}
