//! One call of an app to its client, followed to the backend and back. The checks that hold for every kind are here.
//!
//! A request names its [`Call`] in a header, and a response its [`Answer`]. So each end can compare what it has got with
//! what was sent.

use std::cell::Cell;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::LocalBoxFuture;
use futures_util::{FutureExt, StreamExt, stream};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, Response, StatusCode};
use http_body::Frame;
use http_body_util::StreamBody;
use larkwire::client::{Ending as RecordedEnding, NoIndexing, Record, Recorder, SafeToRunLate};
use larkwire::payment::Verdict;
use larkwire::{Body, Error, ErrorKind, Outcome, Timeouts};
use tokio::task::spawn_local;
use tokio::time::sleep;

use crate::draw::{self, below, one_in, spell};
use crate::world::edge::MOST_SKEW;
use crate::world::phone::App;
use crate::world::users::Login;
use crate::world::{gateway, is_stormy, world};
use crate::{kernel, story};

const CALL: &str = "x-call";
const ANSWER: &str = "x-answer";

pub(crate) struct Call {
    pub(crate) id: usize,
    /// Calls of one subject, such as a tile or a purchase, may get each other's answers.
    pub(crate) subject: Rc<str>,
    pub(crate) phone: usize,
    pub(crate) login: Login,
    pub(crate) began: Duration,
    pub(crate) request: Request<Bytes>,
    pub(crate) handler: Box<dyn Fn(Visit) -> LocalBoxFuture<'static, Response<Body>>>,
    pub(crate) runs: Cell<usize>,
    /// The app has been told that it did not run.
    pub(crate) is_disowned: Cell<bool>,
    pub(crate) recorder: Recorder,
}

/// One arrival of a call, with all of its body.
#[derive(Clone)]
pub(crate) struct Visit {
    pub(crate) call: Rc<Call>,
    pub(crate) edge: usize,
    /// With those that the client and the edge have added.
    pub(crate) headers: HeaderMap,
    /// Whether its response is to break off.
    pub(crate) is_breaking: bool,
}

/// What a backend has answered.
pub(crate) struct Answer {
    pub(crate) id: usize,
    pub(crate) call: Rc<Call>,
    /// The one that asked.
    pub(crate) edge: usize,
    pub(crate) made: Duration,
    pub(crate) response: Response<Bytes>,
}

/// What an app makes of a call.
pub(crate) enum Ending {
    /// With all of a backend's answer.
    Answered(Rc<Answer>),
    /// The edge has answered in its place.
    Refused(StatusCode, Verdict),
    NotProcessed,
    Unknown,
}

impl Call {
    /// Adds the app's usual headers to `request`. A backend runs `handler` each time that the request reaches it.
    pub(crate) fn new<F: Future<Output = Response<Body>> + 'static>(
        app: &App,
        subject: &Rc<str>,
        request: http::request::Builder,
        body: Bytes,
        handler: impl Fn(Visit) -> F + 'static,
    ) -> Rc<Self> {
        let id = world().calls.borrow().len();
        let login = app.login();
        let mut request = request.header(CALL, id).header("x-request-id", id);
        if request.headers_ref().is_none_or(|headers| !headers.contains_key("authorization")) {
            request = request.header("authorization", &*login.authorization);
        }
        let mut request = request.body(body).expect("the request is valid");
        app.add_headers(request.headers_mut());
        if one_in(10) {
            request.extensions_mut().insert(NoIndexing);
        }
        if one_in(10) && is_stormy() {
            request.extensions_mut().insert(Timeouts { head: spell(10_000), body_stall: spell(10_000) });
        }
        note!(
            subject,
            "call {id}: {} {} as {}, with {} bytes",
            request.method(),
            request.uri(),
            login.user,
            request.body().len()
        );
        let call = Rc::new(Self {
            id,
            subject: subject.clone(),
            phone: app.phone.index,
            login,
            began: kernel::elapsed(),
            request,
            handler: Box::new(move |visit| handler(visit).boxed_local()),
            runs: 0.into(),
            is_disowned: false.into(),
            recorder: Recorder::default(),
        });
        world().calls.borrow_mut().push(call.clone());
        call
    }

    /// The request, for the client.
    pub(crate) fn to_send(&self) -> Request<Body> {
        let mut request = self.request.clone().map(Body::from);
        gateway::forge(request.headers_mut(), self.phone);
        request.extensions_mut().insert(self.recorder.clone());
        request
    }

    /// What the client has recorded of it.
    pub(crate) fn record(&self) -> Record {
        self.recorder.read().expect("the call has been made")
    }

    /// Sends it as it is, and reads the response.
    pub(crate) async fn make(&self, app: &App) -> Ending {
        self.end(app.client.send(self.to_send()).await).await
    }

    /// The call that a backend has got the head of. It must be as it was sent.
    pub(crate) fn arriving(head: &http::request::Parts) -> Option<Rc<Self>> {
        let call = world().calls.borrow()[number(&head.headers, CALL)?].clone();
        let sent = &call.request;
        let is_same =
            head.method == sent.method() && head.uri.path_and_query() == sent.uri().path_and_query();
        check!(call.subject, is_same, "call {} has arrived as {} {}", call.id, head.method, head.uri);
        call.compare(sent.headers(), &head.headers);
        gateway::check_claim(&call.subject, sent.uri(), &call.login.user, &head.headers);
        if head.headers.contains_key("early-data") {
            story::count(format_args!("a read runs as early data"));
            let is_read = head.method == Method::GET && !head.headers.contains_key("idempotency-key");
            check!(call.subject, is_read, "call {} has run as early data", call.id);
        }
        Some(call)
    }

    /// For one that has passed a route's `user`.
    pub(crate) fn check_token(&self) {
        let is_valid = self.began < self.login.expires_at + MOST_SKEW + Duration::from_secs(1);
        check!(self.subject, is_valid, "call {} has passed under a token that had expired", self.id);
    }

    /// Notes that a backend has acted on it.
    pub(crate) fn run(&self) {
        let Self { id, subject, .. } = self;
        note!(subject, "call {id} runs");
        check!(subject, !self.is_disowned.get(), "call {id} has run, after it was reported as not processed");
        self.runs.set(self.runs.get() + 1);
        check!(subject, self.runs.get() == 1 || self.may_repeat(), "call {id} has run twice");
    }

    /// Checks the client's result and its record, and reads all of its body.
    pub(crate) async fn end(&self, result: Result<Response<Body>, Error>) -> Ending {
        let ending = self.read(result).await;
        // A bare connection keeps no record.
        let Some(record) = self.recorder.read() else { return ending };
        check!(
            self.subject,
            self.is_told_by(&record, &ending),
            "call {} has the wrong record: {record:?}",
            self.id
        );
        ending
    }

    fn is_told_by(&self, record: &Record, ending: &Ending) -> bool {
        let has_its_ending = match (ending, record.ending) {
            (Ending::Answered(answer), Some(RecordedEnding::Complete)) => {
                // A record counts a body before the app unpacks it.
                let may_be_packed = self.request.headers().contains_key(http::header::ACCEPT_ENCODING);
                (may_be_packed || record.response_body_bytes == answer.response.body().len() as u64)
                    && record.status == Some(answer.response.status())
                    && record.answered_by.is_some_and(|attempt| attempt < record.attempts.len())
            }
            (Ending::NotProcessed, Some(RecordedEnding::Failed(Outcome::NotProcessed, _))) => true,
            (Ending::Unknown, Some(RecordedEnding::Failed(Outcome::OutcomeUnknown, _))) => true,
            // The app reads no refusal's body.
            (Ending::Refused(..), Some(_)) => true,
            _ => false,
        };
        let is_in_order = record.attempts.iter().all(|attempt| {
            [attempt.began, attempt.connected, attempt.sent, attempt.ended.unwrap_or(Duration::MAX)]
                .is_sorted()
        });
        has_its_ending && is_in_order && (self.runs.get() == 0 || !record.attempts.is_empty())
    }

    async fn read(&self, result: Result<Response<Body>, Error>) -> Ending {
        let (answer, body) = match self.begin(result) {
            Ok(begun) => begun,
            Err(ending) => return ending,
        };
        if one_in(20) && is_stormy() {
            // The app is slow to read.
            sleep(spell(10_000)).await;
        }
        match body.bytes(usize::MAX).await {
            Ok(body) => {
                let sent = answer.response.body();
                let lengths = (body.len(), sent.len());
                check!(
                    self.subject,
                    body == sent,
                    "call {} has another body than was sent: {lengths:?} bytes",
                    self.id
                );
                self.note_end("an answer", format_args!("answer {}", answer.id));
                Ending::Answered(answer)
            }
            Err(error) => self.fail(&error),
        }
    }

    /// The same, but leaves the body of a backend's answer to the caller.
    pub(crate) fn begin(&self, result: Result<Response<Body>, Error>) -> Result<(Rc<Answer>, Body), Ending> {
        let Self { id, subject, .. } = self;
        let response = result.map_err(|error| self.fail(&error))?;
        let status = response.status();
        story::count(format_args!("a response comes over {:?}", response.version()));
        let answer =
            number(response.headers(), ANSWER).map(|number| world().answers.borrow()[number].clone());
        if let Some(answer) = &answer {
            let other = &answer.call.subject;
            check!(
                subject,
                other == subject,
                "call {id} has got answer {}, which was for {other}",
                answer.id
            );
        }
        match (Verdict::from_headers(response.headers()), answer) {
            (None | Some(Verdict::Replayed), Some(answer)) => {
                check!(
                    subject,
                    status == answer.response.status(),
                    "call {id} has got {status} for answer {}",
                    answer.id
                );
                self.compare(answer.response.headers(), response.headers());
                gateway::check_grant(subject, self.phone, response.headers());
                Ok((answer, response.into_body()))
            }
            (None | Some(Verdict::Replayed), None) => story::fail(
                subject,
                format_args!("call {id} has got a response that no backend gave: {response:?}"),
            ),
            (Some(verdict), _) => {
                self.note_end(&format!("{verdict:?}"), format_args!("{status}, {:?}", response.headers()));
                // A verdict is about one attempt, and such a call may have had an earlier one that ran.
                if matches!(verdict, Verdict::Unavailable | Verdict::Invalid) && !self.may_repeat() {
                    self.disown();
                }
                Err(Ending::Refused(status, verdict))
            }
        }
    }

    pub(crate) fn fail(&self, error: &Error) -> Ending {
        self.note_end(&format!("{} ({:?})", error.outcome(), error.kind()), error.cause());
        check!(
            self.subject,
            error.kind() != ErrorKind::InvalidRequest,
            "call {} follows the manual, and is refused as invalid",
            self.id
        );
        let is_cut = matches!(error.kind(), ErrorKind::ConnectionLost | ErrorKind::Reset);
        check!(
            self.subject,
            !is_cut || !world().settings.is_gentle,
            "call {} was cut by a reload or a take-over",
            self.id
        );
        if error.outcome() == Outcome::NotProcessed {
            self.disown();
            return Ending::NotProcessed;
        }
        let verdict = error.refusal().and_then(|(headers, _)| Verdict::from_headers(headers));
        error
            .status()
            .zip(verdict)
            .map_or(Ending::Unknown, |(status, verdict)| Ending::Refused(status, verdict))
    }

    fn may_repeat(&self) -> bool {
        self.request.method() == Method::GET || self.request.extensions().get::<SafeToRunLate>().is_some()
    }

    pub(crate) fn disown(&self) {
        check!(
            self.subject,
            self.runs.get() == 0,
            "call {} has run, and is reported as not processed",
            self.id
        );
        self.is_disowned.set(true);
    }

    fn note_end(&self, how: &str, detail: impl std::fmt::Display) {
        note!(self.subject, "call {} ends with {how}: {detail}", self.id);
        story::count(format_args!("{} ends with {how}", self.subject.split(' ').next().unwrap_or_default()));
    }

    /// Each field that was sent must have arrived, with its values in their order. The edge adds some, but none like ours.
    fn compare(&self, sent: &HeaderMap, got: &HeaderMap) {
        let is_like_ours = |name: &&HeaderName| {
            name.as_str().starts_with("x-") && !name.as_str().starts_with("x-forwarded-")
        };
        for name in sent.keys().chain(got.keys().filter(is_like_ours)) {
            let [sent, got] = [sent, got].map(|headers| Vec::from_iter(headers.get_all(name)));
            check!(
                self.subject,
                sent == got,
                "in call {}, `{name}` was sent as {sent:?} and has come as {got:?}",
                self.id
            );
        }
    }
}

impl Visit {
    /// Records an answer, and sends it.
    pub(crate) fn answer(&self, response: http::response::Builder, body: Bytes) -> Response<Body> {
        self.send(&Answer::new(self, response, body))
    }

    /// Acts and answers with a success. Some handlers send the head first, and end the body once they have acted.
    pub(crate) async fn act(
        &self,
        delay: Duration,
        effect: impl FnOnce(&Answer) + 'static,
    ) -> Response<Body> {
        let answer = Answer::new(self, Response::builder(), Bytes::from_static(b"saved"));
        let (head, body) = answer.response.clone().into_parts();
        let call = self.call.clone();
        let acting = spawn_local(async move {
            sleep(delay).await;
            call.run();
            effect(&answer);
        });
        if one_in(3) {
            let end = acting.map(|acted| acted.map(|()| Frame::data(body)));
            return Response::from_parts(head, Body::new(StreamBody::new(end.into_stream())));
        }
        _ = acting.await;
        Response::from_parts(head, body.into())
    }

    /// Its body goes at once or in pieces, with a length or without.
    pub(crate) fn send(&self, answer: &Answer) -> Response<Body> {
        let (mut head, mut body) = answer.response.clone().into_parts();
        if body.is_empty() || !self.is_breaking && !one_in(4) {
            return Response::from_parts(head, body.into());
        }
        if one_in(2) {
            head.headers.insert(http::header::CONTENT_LENGTH, body.len().into());
        }
        let first = body.split_to(below(body.len()));
        let rest = if self.is_breaking { Err(io::ErrorKind::ConnectionAborted.into()) } else { Ok(body) };
        Response::from_parts(head, trickle([Ok(first), rest], 300))
    }
}

/// A body whose pieces come up to `gap_millis` apart.
pub(crate) fn trickle(pieces: impl IntoIterator<Item = io::Result<Bytes>>, gap_millis: usize) -> Body {
    let frames = stream::iter(Vec::from_iter(pieces)).then(move |piece| async move {
        sleep(spell(gap_millis)).await;
        piece.map(Frame::data)
    });
    Body::new(StreamBody::new(frames))
}

impl Answer {
    pub(crate) fn new(visit: &Visit, response: http::response::Builder, body: Bytes) -> Rc<Self> {
        let id = world().answers.borrow().len();
        let response = response.header(ANSWER, id).header("x-server", "ride-service/4.2");
        let response =
            response.header("x-cost", draw::text(draw::size(40))).body(body).expect("the response is valid");
        note!(
            visit.call.subject,
            "answer {id} to call {} from edge-{}: {}, {} bytes",
            visit.call.id,
            visit.edge,
            response.status(),
            response.body().len()
        );
        let answer = Rc::new(Self {
            id,
            call: visit.call.clone(),
            edge: visit.edge,
            made: kernel::elapsed(),
            response,
        });
        world().answers.borrow_mut().push(answer.clone());
        answer
    }

    pub(crate) fn is_success(&self) -> bool {
        self.response.status().is_success()
    }
}

pub(crate) fn number(headers: &HeaderMap, name: &str) -> Option<usize> {
    headers.get(name).map(HeaderValue::to_str)?.ok()?.parse().ok()
}
