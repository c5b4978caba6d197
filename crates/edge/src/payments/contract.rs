//! The edge's side of what it and a backend say about attempts: the fields of a forward, and one question at the
//! route's `settle_path`. `docs/reference/settling.md` has the backend's side.

use std::future::pending;
use std::sync::Arc;

use bytes::Bytes;
use http::{HeaderValue, Method, Response, Uri};
use larkwire_ledger::{AttemptId, Author, Ending, Key, PaymentId, Question, Word};
use larkwire_runtime::Body;
use tokio::sync::{Notify, oneshot};
use tokio::task::spawn_local;
use tokio::time::{Instant, timeout, timeout_at};

use super::grpc;
use super::keyed::Keyed;
use super::marks::Marks;
use super::streaming::{Ended, Reply};
use super::turns::Turns;
use crate::backend::{self, Delivery, Relayed, Source, Upload};
use crate::head::Head;
use crate::refusal::Refusal;
use crate::routes::{NO_PEER, Route};
use crate::users::spell_claim;
use crate::whole::Whole;

/// A gRPC message with no fields.
const EMPTY_MESSAGE: &[u8] = &[0; 5];

/// What a question has brought.
pub(super) enum Heard {
    Ran(Ran),
    Void,
    Nothing,
}

pub(super) struct Ran {
    pub(super) author: Author,
    pub(super) ending: Ending,
    pub(super) response: Fetched,
}

/// The response in an answer.
pub(super) enum Fetched {
    /// A client waits for it, and it is the attempt's own.
    Given(Response<Body>),
    /// Another question may bring it.
    NotNow,
    /// Nothing can show that it is whole.
    Never,
}

/// One question.
pub(super) struct Asking<'a> {
    pub(super) key: &'a Key,
    pub(super) payment: PaymentId,
    pub(super) attempt: AttemptId,
    pub(super) route: &'a Route,
    /// How long the answer's head is waited for.
    pub(super) until: Instant,
    /// The request whose client is to have the response.
    pub(super) client: Option<&'a Keyed>,
    pub(super) turns: &'a Turns,
}

/// Names a forward. Cleaning has taken any such fields of the client's out.
pub(super) fn name_forward(head: &mut Head, payment: PaymentId, attempt: AttemptId) {
    head.set("larkwire-payment", payment.to_string());
    head.set("larkwire-attempt", attempt.to_string());
}

impl Heard {
    pub(super) fn word(&self) -> Word {
        match self {
            Self::Ran(ran) => Word::Ran(ran.author),
            Self::Void => Word::Void,
            Self::Nothing => Word::Nothing,
        }
    }
}

impl<'a> Asking<'a> {
    pub(super) fn new(
        question: &'a Question,
        route: &'a Route,
        until: Instant,
        client: Option<&'a Keyed>,
        turns: &'a Turns,
    ) -> Self {
        let (key, payment, attempt) = (question.key(), question.payment(), question.attempt());
        Self { key, payment, attempt, route, until, client, turns }
    }

    pub(super) async fn ask(self) -> Heard {
        self.ask_at(None).await
    }

    /// Asks that one `backend`, or else any of the route's.
    pub(super) async fn ask_at(self, backend: Option<Source>) -> Heard {
        let Some((head, body)) = self.request() else { return Heard::Nothing };
        let stall = Arc::new(Notify::new());
        let upload = Upload::whole(body).reporting_stall(stall.clone()).only_to(backend);
        let call = self.route.send(&head, upload, Delivery::Keyed);
        let relayed = tokio::select! {
            biased;
            relayed = timeout_at(self.until, call) => relayed,
            () = stall.notified() => return Heard::Nothing,
        };
        match relayed {
            Ok(Ok(relayed)) => self.read(relayed).await,
            Ok(Err(_)) | Err(_) => Heard::Nothing,
        }
    }

    fn request(&self) -> Option<(Head, Whole)> {
        let key = self.key;
        let path = self.route.rules.payments.settle_path.as_ref()?;
        let uri = Uri::builder().scheme("https").authority(key.host()).path_and_query(path.0.clone());
        let mut head = Head::bare(Method::POST, uri.build().ok()?);
        head.set("larkwire-settle", self.attempt.to_string());
        head.set("larkwire-payment", self.payment.to_string());
        head.set(
            "idempotency-key",
            Bytes::copy_from_slice(HeaderValue::from_bytes(key.text()).ok()?.as_bytes()),
        );
        if let Some(user) = key.user() {
            head.set("larkwire-user", spell_claim(user));
            self.route
                .users
                .iter()
                .flat_map(|users| users.field(spell_claim(user)))
                .for_each(|it| head.push(it));
        }
        // Without this, a backend that insists on TLS would answer with a redirect.
        head.set("x-forwarded-proto", "https");
        // A pool's `host` would otherwise hide whose key this is.
        head.set("x-forwarded-host", key.host().to_owned());
        if let Some(steps) = &self.route.steps {
            steps.ask(&mut head);
        }
        if !self.route.rules.payments.settle_is_grpc {
            return Some((head, Whole::default()));
        }
        head.set("content-type", "application/grpc");
        head.set("te", "trailers");
        head.takes_trailers = true;
        Some((head, Bytes::from_static(EMPTY_MESSAGE).into()))
    }

    async fn read(&self, Relayed { mut response, ending: end, .. }: Relayed) -> Heard {
        let mut marks = Marks::take(response.headers_mut());
        let mut ending = Ending { status: response.status().as_u16(), grpc_status: None };
        let client = self.client.filter(|_| marks.author(self.attempt) == Some(Author::This));
        let mut fetched = Fetched::NotNow;
        if grpc::has_status(&response) {
            // Only its end says whose it is, and how it ended.
            let is_native = grpc::Framing::of(response.headers()) == Some(grpc::Framing::Native);
            let is_trusted =
                |status: grpc::Status| status.is_a_handlers() || status == grpc::Status::Unread && !is_native;
            let note = |ended: &Ended| (ending, marks) = (ended.ending(), ended.marks(marks, is_trusted));
            match self.read_whole(response, end, note).await {
                Ok(whole) => fetched = whole,
                Err(_) => return Heard::Nothing,
            }
        } else if let Some(keyed) = client {
            fetched = match end {
                backend::Ending::ByClose => match self.read_whole(response, end, |_| {}).await {
                    Ok(whole) => whole,
                    Err(Refusal::UNFRAMED) => Fetched::Never,
                    Err(_) => Fetched::NotNow,
                },
                _ => pass_on(response, end, keyed).await,
            };
        }
        match marks.judge(self.attempt, ending) {
            Word::Ran(Author::This) => Heard::Ran(Ran { author: Author::This, ending, response: fetched }),
            Word::Ran(Author::Another) => {
                Heard::Ran(Ran { author: Author::Another, ending, response: Fetched::Never })
            }
            Word::Void => Heard::Void,
            Word::Nothing => Heard::Nothing,
        }
    }

    /// Holds the response for the client, if there is one and the spool has room.
    async fn read_whole(
        &self,
        response: Response<Body>,
        end: backend::Ending,
        note: impl FnOnce(&Ended),
    ) -> Result<Fetched, Refusal> {
        let peer = self.client.map_or(NO_PEER, |keyed| keyed.peer);
        let allowance = self.client.and_then(|keyed| keyed.allowance.clone());
        let (sender, held) = oneshot::channel();
        let held = self.client.and(Some(held));
        let mut reply = Reply::withheld(sender, self.route.share_of(peer, allowance));
        // The response is a saved one, however long a stream of its type may take.
        let reading = reply.collect(response, end, &self.route.rules, self.turns.lane(peer));
        let ended = timeout(self.route.rules.head_timeout(), reading)
            .await
            .map_err(|_| Refusal::BACKEND_TIMEOUT)??;
        note(&ended);
        let Some(held) = held else { return Ok(Fetched::NotNow) };
        if reply.is_lost() {
            return Ok(Fetched::NotNow);
        }
        reply.finish(Ok(ended.response));
        Ok(held.await.ok().and_then(Result::ok).map_or(Fetched::NotNow, Fetched::Given))
    }
}

/// Gives out a framed response that is not of gRPC as a forward's is: whole if it is short, and else as it comes.
async fn pass_on(response: Response<Body>, end: backend::Ending, keyed: &Keyed) -> Fetched {
    let route = keyed.route.clone();
    let (sender, answer) = oneshot::channel();
    let mut reply = Reply::new(sender, route.share_of(keyed.peer, keyed.allowance.clone()));
    spawn_local(async move {
        // Only the other kinds need a lane.
        let ended = reply.collect(response, end, &route.rules, pending()).await;
        reply.finish(ended.map(|ended| ended.response));
    });
    answer.await.ok().and_then(Result::ok).map_or(Fetched::NotNow, Fetched::Given)
}
