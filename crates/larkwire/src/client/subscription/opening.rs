//! Asks for one stream, and judges the answer.

use std::sync::Arc;
use std::time::Duration;

use http::header::{ACCEPT, ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_TYPE};
use http::request::Parts;
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, Response, StatusCode};
use http_body::Body as _;

use super::follower::Miss;
use super::{FreshHeaders, Reopening};
use crate::client::call::retry_after;
use crate::client::link::{Link, ServedBy};
use crate::client::route::Route;
use crate::client::timeouts;
use crate::deadline::Deadline;
use crate::max_silence::Subscribed;
use crate::{Body, Client, Error, ErrorKind, MaxSilence, Outcome, Timeouts, semantics};

pub(super) const LAST_EVENT_ID: HeaderName = HeaderName::from_static("last-event-id");
/// How long the app may take over its fresh headers.
const HEADERS_LIMIT: Duration = Duration::from_secs(30);

/// What all the streams of a subscription share.
pub(super) struct Template {
    client: Client,
    head: Parts,
    fresh_headers: Option<FreshHeaders>,
}

/// What is known when a stream is asked for.
pub(super) struct Ask {
    pub(super) last_id: String,
    /// What got a 401 at the last try.
    pub(super) unauthorized: Option<Unauthorized>,
    /// An earlier stream has opened, so the settings are right.
    pub(super) has_worked: bool,
}

pub(super) struct Unauthorized {
    fresh: HeaderMap,
    pub(super) error: Error,
}

pub(super) enum Answer {
    Opened {
        body: Body,
        link: Link,
        route: Arc<Route>,
    },
    /// The backend has no more events, and wants no other try.
    NoContent,
    Unauthorized(Unauthorized),
    Missed(Miss, Error),
}

impl Template {
    /// Also gives the ID that the app has asked to begin after.
    pub(super) fn new(client: Client, request: Request<Body>) -> Result<(Self, String), Error> {
        let (mut head, body) = request.into_parts();
        if head.method != Method::GET || !body.is_end_stream() {
            return Err(invalid(
                "a subscription's request is sent many times, so it must be a GET with no body",
            ));
        }
        let last_id = match head.headers.remove(LAST_EVENT_ID) {
            Some(id) => String::from_utf8(id.as_bytes().to_vec())
                .map_err(|_| invalid("`last-event-id` must be UTF-8, as an event's ID is"))?,
            None => String::new(),
        };
        let stated = head.extensions.get().copied().or(client.routes.context().timeouts);
        let head_limit = stated.map_or(timeouts::ORDINARY, |stated: Timeouts| stated.head);
        head.extensions.insert(Timeouts { head: head_limit, body_stall: Duration::MAX });
        head.extensions.insert(Subscribed);
        let fresh_headers = head.extensions.remove();
        Ok((Self { client, head, fresh_headers }, last_id))
    }

    pub(super) fn max_silence(&self) -> &MaxSilence {
        self.head.extensions.get().expect("every subscription has one")
    }

    pub(super) async fn open(self: Arc<Self>, ask: Ask) -> Answer {
        let fresh = match self.fresh_headers(ask.unauthorized.is_some()).await {
            Ok(fresh) => fresh,
            Err(error) => return Answer::Missed(Miss::Passing(Duration::ZERO), error),
        };
        if let Some(refused) = ask.unauthorized.filter(|refused| refused.fresh == fresh) {
            return Answer::Missed(Miss::Lasting, refused.error);
        }
        let answer = async {
            let request = self.request(fresh.clone(), &ask.last_id)?;
            Ok::<_, Error>((self.client.send(request).await?, self.client.routes.select(&self.head.uri)?))
        };
        match answer.await {
            Ok((response, route)) => judge(response, route, fresh),
            Err(error) if error.status() == Some(StatusCode::UNAUTHORIZED) => {
                Answer::Unauthorized(Unauthorized { fresh, error })
            }
            Err(error) => {
                let miss = match error.kind() {
                    ErrorKind::InvalidRequest | ErrorKind::TooLarge => Miss::Lasting,
                    // Later it is most likely a hotspot's login page.
                    ErrorKind::Tls if !ask.has_worked => Miss::Lasting,
                    _ => Miss::Passing(
                        error.refusal().map_or(Duration::ZERO, |(fields, _)| retry_after(fields)),
                    ),
                };
                Answer::Missed(miss, error)
            }
        }
    }

    async fn fresh_headers(&self, was_unauthorized: bool) -> Result<HeaderMap, Error> {
        let Some(FreshHeaders(source)) = &self.fresh_headers else { return Ok(HeaderMap::new()) };
        let fresh = Deadline::after(HEADERS_LIMIT).bound(source(Reopening { was_unauthorized })).await;
        fresh.unwrap_or_else(|| Err(format!("it took over {HEADERS_LIMIT:?}").into())).map_err(|cause| {
            Error::new(Outcome::NotProcessed, ErrorKind::Body, format!("the app gave no headers: {cause}"))
        })
    }

    fn request(&self, fresh: HeaderMap, last_id: &str) -> Result<Request<()>, Error> {
        let mut request = Request::from_parts(self.head.clone(), ());
        let headers = request.headers_mut();
        headers.extend(fresh);
        if !semantics::asks_for_stream(headers) {
            headers.append(ACCEPT, HeaderValue::from_static("text/event-stream"));
        }
        headers.insert(ACCEPT_ENCODING, HeaderValue::from_static("identity"));
        headers.remove(LAST_EVENT_ID);
        if !last_id.is_empty() {
            let id = HeaderValue::from_bytes(last_id.as_bytes()).map_err(|_| {
                invalid("the last event's ID has a control character, so no header can ask for the events after it")
            })?;
            headers.insert(LAST_EVENT_ID, id);
        }
        Ok(request)
    }
}

fn judge(response: Response<Body>, route: Arc<Route>, fresh: HeaderMap) -> Answer {
    let (mut head, body) = response.into_parts();
    let status = head.status;
    let error = |kind, cause: String| Error::new(Outcome::OutcomeUnknown, kind, cause).with_status(status);
    let refusal =
        || error(ErrorKind::Rejected, format!("the server answered the subscription with {status}"));
    match status.as_u16() {
        200 if !semantics::is_event_stream(&head.headers) => {
            let kind = head.headers.get(CONTENT_TYPE).map_or(&b"nothing"[..], HeaderValue::as_bytes);
            let cause = format!("the response's type is {}, and not text/event-stream", kind.escape_ascii());
            Answer::Missed(Miss::Lasting, error(ErrorKind::Protocol, cause))
        }
        200 if head.headers.get_all(CONTENT_ENCODING).iter().any(|coding| !is_identity(coding)) => {
            let cause = "the events are compressed, although the request did not allow that".to_owned();
            Answer::Missed(Miss::Lasting, error(ErrorKind::Protocol, cause))
        }
        200 => {
            let ServedBy(link) = head.extensions.remove().expect("a link names itself to a subscription");
            Answer::Opened { body, link, route }
        }
        204 => Answer::NoContent,
        401 => Answer::Unauthorized(Unauthorized { fresh, error: refusal() }),
        408 | 425 | 429 | 500..=599 => Answer::Missed(Miss::Passing(retry_after(&head.headers)), refusal()),
        _ => Answer::Missed(Miss::Lasting, refusal()),
    }
}

fn is_identity(coding: &HeaderValue) -> bool {
    coding.as_bytes().eq_ignore_ascii_case(b"identity")
}

fn invalid(cause: &'static str) -> Error {
    Error::new(Outcome::NotProcessed, ErrorKind::InvalidRequest, cause)
}
