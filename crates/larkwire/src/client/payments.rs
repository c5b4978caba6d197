//! The client's half of payments: giving a request its handle, and learning whether a server has a ledger.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use http::request::Parts;
use http::{HeaderMap, Method, Request, Response, StatusCode, Uri};

use super::announcement::Announcement;
use super::link::Link;
use super::retry::edge_error;
use super::upload::REPLAY_LIMIT;
use crate::payment::{self, Handle, Query, Stamp, Verdict};
use crate::{Body, Error, Outcome, Timeouts};

/// A request extension that stops the client from adding an idempotency key.
///
/// An edge reads a keyed request whole and stores its response, which suits payments but not uploads or
/// streams. So the client also adds no key to gRPC, or to a body of unknown length or over [`REPLAY_LIMIT`].
/// A POST without a key is never repeated once it may have run, and an edge takes it only on a route that
/// does not require keys.
#[derive(Clone, Copy, Debug)]
pub struct Unkeyed;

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
    query.headers_mut().insert(payment::QUERY, Query::Status.into());
    query.extensions_mut().insert(Prepared::sent(handle.clone()));
    query
}

/// A request extension: the handle that the app holds for this request.
#[derive(Clone)]
pub(super) struct Prepared {
    handle: Handle,
    /// Shared with the request's clones, of which only one can be the first to be sent.
    sent: Arc<AtomicBool>,
}

impl Prepared {
    pub(super) fn unsent(handle: Handle) -> Self {
        Self { handle, sent: Arc::new(AtomicBool::new(false)) }
    }

    pub(super) fn sent(handle: Handle) -> Self {
        Self { handle, sent: Arc::new(AtomicBool::new(true)) }
    }

    pub(super) fn handle(&self) -> &Handle {
        &self.handle
    }

    /// Marks the request as sent, and tells whether it already was.
    pub(super) fn mark_sent(&self) -> bool {
        self.sent.swap(true, Ordering::Relaxed)
    }
}

/// Whether a request has a key or should be given one.
pub(super) fn wants_handle(head: &Parts, body: &Body) -> bool {
    if head.headers.contains_key(payment::KEY) {
        return !head.method.is_safe();
    }
    let is_grpc =
        head.headers.get(CONTENT_TYPE).is_some_and(|kind| kind.as_bytes().starts_with(b"application/grpc"));
    matches!(head.method, Method::POST | Method::PATCH)
        && head.extensions.get::<Unkeyed>().is_none()
        && body.as_bytes().is_some_and(|bytes| bytes.len() <= REPLAY_LIMIT)
        && !is_grpc
}

pub(super) fn new_handle(headers: &HeaderMap, stamp: Option<Stamp>) -> Handle {
    match headers.get(payment::KEY) {
        Some(key) => Handle::with_key(key.clone(), stamp),
        None => Handle::new(stamp),
    }
}

/// The stamp of the ledger behind `link`, or `None` if it has none. A failure says nothing of any payment.
pub(super) async fn stamp_of(link: &Link, uri: &Uri, timeouts: Timeouts) -> Result<Option<Stamp>, Error> {
    let known = *link.announcement.lock();
    let Some(Announcement { stamp, heard }) = known else {
        return Box::pin(ask(link.clone(), uri.clone(), timeouts)).await;
    };
    if stamp.is_some() && heard.elapsed() >= Stamp::REFRESH_AFTER {
        // An old stamp is safe, so this payment does not wait for the new one.
        *link.announcement.lock() = Some(Announcement::new(stamp));
        tokio::spawn(ask(link.clone(), uri.clone(), timeouts));
    }
    Ok(stamp)
}

async fn ask(link: Link, uri: Uri, timeouts: Timeouts) -> Result<Option<Stamp>, Error> {
    let (mut query, body) = Request::new(Body::empty()).into_parts();
    (query.method, query.uri) = (Query::METHOD, uri);
    query.headers.insert(payment::QUERY, Query::Stamp.into());
    let answer =
        link.send(&query, body, timeouts).await.map_err(|error| error.with_outcome(Outcome::NotProcessed))?;
    if Verdict::from_headers(answer.headers()).is_some() {
        return Err(edge_error(Outcome::NotProcessed, answer).await);
    }
    let stamp = Stamp::from_headers(answer.headers()).filter(|_| answer.status() == StatusCode::NO_CONTENT);
    *link.announcement.lock() = Some(Announcement::new(stamp));
    Ok(stamp)
}
