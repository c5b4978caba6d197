//! The client's half of payments: giving a request its handle, and learning whether a server has a ledger.

use http::header::{CONTENT_LENGTH, LOCATION};
use http::request::Parts;
use http::{Request, Response, StatusCode, Uri};

use super::announcement::Announcement;
use super::link::Link;
use super::prepared::Prepared;
use super::retry::edge_error;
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
    /// Its key belongs to another caller.
    Taken,
    /// Nothing can be said: it is in doubt until an operator settles it, or its record would be in another
    /// ledger or have expired, or its server keeps no ledger.
    Unknown,
}

impl Status {
    pub(super) async fn from_answer(response: Response<Body>, handle: &Handle) -> Result<Self, Error> {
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

pub(super) fn status_query<B>(handle: &Handle, request: Request<B>) -> Request<Body> {
    let mut query = request.map(|_| Body::empty());
    *query.method_mut() = Query::METHOD;
    query.headers_mut().remove(CONTENT_LENGTH);
    // A map that is full is refused later, for its size.
    _ = query.headers_mut().try_insert(payment::QUERY, Query::Status.into());
    query.extensions_mut().insert(Prepared::resumed(handle.clone()));
    query
}

/// The handle of a request for which the app has prepared none, if the app has marked it as a payment.
pub(super) fn implicit_handle(head: &Parts) -> Option<Handle> {
    if head.method.is_safe() {
        return None;
    }
    if let Some(key) = head.headers.get(payment::KEY) {
        return Some(Handle::with_key(key.clone(), None).at(&head.uri));
    }
    head.extensions.get::<Keyed>().map(|Keyed| Handle::new(None).at(&head.uri))
}

/// The handle that goes with `response`. A redirect that has freed the key moves the payment to its host.
pub(super) fn handle_after(response: &Response<Body>, handle: Handle) -> Handle {
    let has_freed = response.status().is_redirection()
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

/// Notes what an edge's own answer says about its ledger.
pub(super) fn hear(link: &Link, answer: &Response<Body>) {
    if let Some(announcement) = &mut *link.announcement.lock() {
        announcement.hear(answer.headers());
    }
}

/// Like [`stamp_of`], for a handle that can never take another: the stamp is new, and so is the list of shards that work.
pub(super) async fn stamp_and_slots_of(
    link: &Link,
    uri: &Uri,
    timeouts: Timeouts,
) -> Result<Option<Stamp>, Error> {
    if link.announcement.lock().is_some_and(|announcement| announcement.may_be_outdated()) {
        return Box::pin(ask(link.clone(), uri.clone(), timeouts)).await;
    }
    stamp_of(link, uri, timeouts).await
}

/// The stamp of the ledger behind `link`, or `None` if it has none. A failure says nothing of any payment.
pub(super) async fn stamp_of(link: &Link, uri: &Uri, timeouts: Timeouts) -> Result<Option<Stamp>, Error> {
    let known = *link.announcement.lock();
    let Some(known @ Announcement { stamp, heard, .. }) = known else {
        return Box::pin(ask(link.clone(), uri.clone(), timeouts)).await;
    };
    if stamp.is_some() && heard.elapsed() >= Stamp::REFRESH_AFTER {
        // An old stamp is safe, so this payment does not wait for the new one.
        *link.announcement.lock() = Some(known.renewed());
        tokio::spawn(ask(link.clone(), uri.clone(), timeouts));
    }
    Ok(stamp)
}

async fn ask(link: Link, uri: Uri, timeouts: Timeouts) -> Result<Option<Stamp>, Error> {
    let (mut head, body) = Request::new(Body::empty()).into_parts();
    head.method = Query::METHOD;
    head.uri = uri;
    head.headers.insert(payment::QUERY, Query::Stamp.into());
    let answer =
        link.send(&head, crate::semantics::profile(&head.method, &head.headers), body, timeouts).await;
    let answer = answer.map_err(|error| error.with_outcome(Outcome::NotProcessed))?;
    if Verdict::from_headers(answer.headers()).is_some() {
        return Err(edge_error(Outcome::NotProcessed, answer).await);
    }
    // These speak of this one question, and an edge or a proxy in front of it can give them too.
    match answer.status().as_u16() {
        414 | 431 => {
            let cause = "the request's URI is too long for its server";
            return Err(
                Error::new(Outcome::NotProcessed, ErrorKind::TooLarge, cause).with_status(answer.status())
            );
        }
        400 | 408 | 429 | 500 | 502..=504 => return Ok(None),
        _ => {}
    }
    let stamp = Stamp::from_headers(answer.headers()).filter(|_| answer.status() == StatusCode::NO_CONTENT);
    *link.announcement.lock() = Some(Announcement::new(stamp));
    if stamp.is_some() {
        hear(&link, &answer);
    }
    Ok(stamp)
}
