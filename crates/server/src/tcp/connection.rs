//! What the requests of one TCP connection share, in either protocol.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use http::header::{self, HeaderValue};
use http::uri::Authority;
use http::{Request, Response};
use http_body::{Frame, SizeHint};
use http_body_util::{Either, Full};
use larkwire_h3::{Config, Profile, Timeouts};
use larkwire_runtime::shedding::GUESS;
use larkwire_runtime::{Body, BoxError, driver, order, own_answers, semantics};
use tokio::time::sleep_until;
use tower_service::Service;

use super::front::Front;
use super::last_word::{BodyGuard, Debt};
use super::rewrite;
use super::socket::Limits;
use crate::admission::Quota;
use crate::batching::Errand;
use crate::controller::Class;
use crate::handover::tenure::{Retirement, Tenure};
use crate::memory::Hold;
use crate::request_head::Arrived;
use crate::roster::Member;
use crate::seldom::seldom;
use crate::{Allowance, Peer, Software, heads};

/// What a running request is taken to hold in hyper or h2 and in the service, and for each of its fields.
const REQUEST_BYTES: usize = 48 * 1024;
const FIELD_BYTES: usize = 256;
/// A field is held as it was read, as it was parsed, and as a proxy passes it on.
const FIELD_COPIES: usize = 3;
/// A host's name and a port.
const LONGEST_AUTHORITY: usize = 260;

pub(super) type ResponseBody<B> = Either<Running<B>, Full<Bytes>>;

pub(super) struct TcpConnection<S> {
    front: Rc<Front<S>>,
    pub(super) config: Config,
    peer: Peer,
    software: Software,
    quota: RefCell<Quota>,
    /// The authority that the last request named, and its `alt-svc`.
    last_offer: RefCell<Option<(Box<[u8]>, HeaderValue)>>,
    pub(super) member: Arc<Member>,
    pub(super) limits: Rc<Limits>,
}

/// A request's memory, and its count as running. Both last until its last byte has left hyper or h2.
pub(super) struct Admission {
    hold: Hold,
    class: Class,
    member: Arc<Member>,
    debt: Option<Debt>,
    _errand: Option<Errand>,
}

impl Admission {
    pub(super) fn is_owed_a_head(&self) -> bool {
        self.debt.is_some()
    }

    pub(super) fn is_interactive(&self) -> bool {
        self.hold.is_interactive()
    }
}

impl Drop for Admission {
    fn drop(&mut self) {
        self.member.on_request(-1);
    }
}

pin_project_lite::pin_project! {
    /// A response body, whose request counts as running until it is dropped.
    pub(super) struct Running<B> {
        #[pin]
        body: B,
        guard: Option<BodyGuard>,
        _admission: Rc<Admission>,
    }
}

/// Siblings may come on other connections, so any GET with no priority is taken for one of a burst, unless its client has
/// made a guess.
fn profile(request: &Request<Body>) -> Profile {
    let profile = semantics::profile(request.method(), request.uri(), request.headers());
    let is_bulk = request
        .headers()
        .get(GUESS)
        .map_or(profile.effect == larkwire_h3::Effect::Fetch, |guess| guess == "bulk");
    if is_bulk { profile.or_bulk() } else { profile }
}

impl<S> TcpConnection<S> {
    pub(super) fn new(
        front: Rc<Front<S>>,
        config: Config,
        peer: Peer,
        software: Software,
        member: Arc<Member>,
        limits: Rc<Limits>,
    ) -> Self {
        let quota = RefCell::new(Quota::new(member.account.clone(), driver::now()));
        Self { front, config, peer, software, quota, last_offer: RefCell::default(), member, limits }
    }

    /// `None` if the server is too busy. Up to `window` bytes of the request's body may arrive unread.
    pub(super) fn admit(&self, request: &Request<Body>, window: usize) -> Option<Rc<Admission>> {
        let (uri, headers) = (request.uri(), request.headers());
        let text = headers.iter().map(|(name, value)| name.as_str().len() + value.len()).sum::<usize>()
            + request.method().as_str().len()
            + uri.authority().map_or(0, |it| it.as_str().len())
            + uri.path_and_query().map_or(0, |it| it.as_str().len());
        let bytes = REQUEST_BYTES + section_cost(headers.len(), text) + window;
        let profile = profile(request);
        let admitted =
            self.quota.borrow_mut().admit(&self.front.resources, driver::now(), bytes, profile, false);
        self.member.on_request(admitted.is_some().into());
        self.report_breach();
        let (hold, class) = admitted?;
        let repeats_in_silence = self.software == Software::Other && !profile.is_read();
        let debt = repeats_in_silence.then(|| Debt::new(self.member.clone()));
        let _errand = self.front.resources.errands.begin(profile);
        Some(Rc::new(Admission { hold, class, member: self.member.clone(), debt, _errand }))
    }

    pub(super) fn count_unreadable(&self, status: http::StatusCode) {
        self.front.resources.tally.count_unreadable(self.peer, status);
    }

    pub(super) fn report_breach(&self) {
        self.front.resources.report_breach();
    }

    pub(super) async fn answer<B>(
        &self,
        mut request: Request<Body>,
        admission: Option<Rc<Admission>>,
    ) -> Result<Response<ResponseBody<B>>, BoxError>
    where
        S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>> + Clone,
    {
        let alt_svc = self.alt_svc(&request);
        request.extensions_mut().insert(Arrived(driver::now()));
        let mut response = if order::asks_for_time(&request) {
            own_answers::time().map(|()| Either::Right(Full::default()))
        } else if let Some(admission) = admission
            && self.front.resources.take_turn(admission.class).await
        {
            rewrite::restore(&mut request);
            request.extensions_mut().insert(self.peer);
            if !request.method().is_safe() {
                request.extensions_mut().insert(self.software);
            }
            let allowance = Allowance::new(&admission.hold, profile(&request), None);
            request.extensions_mut().insert(allowance);
            if request.headers().contains_key(GUESS) {
                semantics::remove_in_order(request.headers_mut(), |name| name == GUESS);
            }
            heads::join_cookies(request.headers_mut())?;
            let mut service = self.front.service.clone();
            let call = pin!(async {
                poll_fn(|cx| service.poll_ready(cx).map_err(Into::into)).await?;
                service.call(request).await.map_err(Into::into)
            });
            let response = match &admission.debt {
                Some(debt) => debt.call(call).await,
                None => Some(call.await?),
            };
            match response {
                Some(response) => response.map(|body| {
                    let guard = admission.debt.as_ref().map(Debt::guard_body);
                    Either::Left(Running { body, guard, _admission: admission })
                }),
                None => own_answers::cut_off().map(|text| Either::Right(Full::new(text))),
            }
        } else {
            self.refusal(&request).map(|text| Either::Right(Full::new(text)))
        };
        self.limits
            .max_silence
            .set(Duration::from_secs(self.member.account.max_silence.load(Relaxed).into()));
        // Another client may be a cache, which would repeat the warning. And on an error it would mark a refusal.
        if self.software != Software::Other
            && response.status().as_u16() < 400
            && let Some((name, value)) = self.front.resources.warning()
        {
            response.headers_mut().insert(name, HeaderValue::from_static(value));
        }
        response.headers_mut().entry(header::ALT_SVC).or_insert(alt_svc);
        Ok(response)
    }

    /// Tells the client that its request was not processed.
    pub(super) fn refusal(&self, request: &Request<Body>) -> Response<Bytes> {
        let mut response = own_answers::busy();
        response.headers_mut().insert(header::ALT_SVC, self.alt_svc(request));
        response
    }

    /// Offers HTTP/3 on the port that the client used, which behind a port mapping is not the server's own.
    fn alt_svc(&self, request: &Request<Body>) -> HeaderValue {
        let named = match request.uri().authority() {
            Some(authority) => authority.as_str().as_bytes(),
            None => request.headers().get(header::HOST).map_or(&[][..], HeaderValue::as_bytes),
        };
        let mut last = self.last_offer.borrow_mut();
        if let Some((authority, offer)) = &*last
            && **authority == *named
        {
            return offer.clone();
        }
        let port = Authority::try_from(named).ok().and_then(|authority| authority.port_u16()).unwrap_or(443);
        let offer = HeaderValue::try_from(format!("h3=\":{port}\"; ma=86400")).expect("a port is digits");
        *last = (named.len() <= LONGEST_AUTHORITY).then(|| (named.into(), offer.clone()));
        offer
    }

    /// Counts a request that the client cancelled before its answer.
    pub(super) fn on_cancel(&self) {
        self.quota.borrow_mut().on_cancel(driver::now());
    }

    /// How long the client may take nothing of this response.
    pub(super) fn stall_limit<B>(&self, response: &Response<B>) -> Duration {
        response.extensions().get::<Timeouts>().unwrap_or(&self.config.timeouts).body_stall
    }

    pub(super) fn is_draining(&self) -> bool {
        let common = &self.front.common;
        common.draining.is_cancelled() || matches!(*common.tenure.borrow(), Tenure::Retiring(_))
    }

    /// Returns once the server drains, or retires and this client's turn to go has come.
    pub(super) async fn dismissed(&self) {
        self.dismissed_at(|retirement| retirement.moment(self.member.account.turn_to_move)).await;
    }

    /// The same, with that turn at `moment`.
    pub(super) async fn dismissed_at(&self, moment: impl Fn(&Retirement) -> std::time::Instant) {
        let mut tenure = self.front.common.tenure.subscribe();
        loop {
            let turn = match &*tenure.borrow_and_update() {
                Tenure::Retiring(retirement) => Some(moment(retirement)),
                _ => None,
            };
            tokio::select! {
                () = self.draining() => return,
                () = sleep_until(turn.unwrap_or_else(driver::now).into()), if turn.is_some() => return,
                _ = tenure.changed() => {}
            }
        }
    }

    /// Returns once the server drains.
    pub(super) async fn draining(&self) {
        // Polling a token takes its lock.
        self.front.common.draining.child_token().cancelled().await;
    }

    /// Returns once no request has run for `limit`, from now on. That also bounds a head that trickles in.
    pub(super) fn idle_for(&self, limit: Duration) -> impl Future<Output = ()> {
        seldom(self.member.idle_for(limit))
    }
}

/// What a head or trailers are charged, which have so many fields and bytes.
pub(super) fn section_cost(fields: usize, bytes: usize) -> usize {
    fields * FIELD_BYTES + bytes * FIELD_COPIES
}

impl<B: http_body::Body<Error: Into<BoxError>>> http_body::Body for Running<B> {
    type Data = B::Data;
    type Error = BoxError;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<B::Data>, BoxError>>> {
        let this = self.project();
        let poll_frame = |cx: &mut Context<'_>| this.body.poll_frame(cx).map_err(Into::into);
        match this.guard {
            Some(guard) => guard.poll(cx, poll_frame),
            None => poll_frame(cx),
        }
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_fetch_is_taken_for_bulk_unless_its_client_has_made_a_guess() {
        for (method, header, is_interactive) in [
            ("GET", ("accept", "*/*"), false),
            ("GET", ("larkwire-guess", "interactive"), true),
            ("PUT", ("accept", "*/*"), true),
            ("PUT", ("larkwire-guess", "bulk"), false),
            ("OPTIONS", ("accept", "*/*"), true),
        ] {
            let request = Request::builder().method(method).header(header.0, header.1);
            let profile = profile(&request.body(Body::empty()).unwrap());
            assert_eq!(profile.is_interactive(), is_interactive, "{method} {header:?}");
        }
    }
}
