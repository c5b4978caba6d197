//! The edge's side of what it and a backend say about attempts: the fields of a forward, and one question at the
//! route's `settle_path`. `docs/reference/settling.md` has the backend's side.

use std::sync::Arc;

use bytes::Bytes;
use http::{HeaderValue, Method, Response, Uri};
use larkwire_ledger::{AttemptId, Author, Ending, PaymentId, Question, Word};
use larkwire_runtime::Body;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout_at};

use super::grpc;
use super::keyed::Keyed;
use super::marks::Marks;
use super::streaming::Reply;
use super::turns::Turns;
use crate::backend::{Delivery, Relayed, Upload};
use crate::head::Head;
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
    /// Present only if a client waits for it, it is the attempt's own, and all of it has come.
    pub(super) response: Option<Response<Body>>,
}

/// One question.
pub(super) struct Asking<'a> {
    pub(super) question: &'a Question,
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

impl Asking<'_> {
    pub(super) async fn ask(self) -> Heard {
        let Some((head, body)) = self.request() else { return Heard::Nothing };
        let stall = Arc::new(Notify::new());
        let call =
            self.route.send(&head, Upload::whole(body).reporting_stall(stall.clone()), Delivery::Keyed);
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
        let key = self.question.key();
        let path = self.route.rules.payments.settle_path.as_ref()?;
        let uri = Uri::builder().scheme("https").authority(key.host()).path_and_query(path.0.clone());
        let mut head = Head::bare(Method::POST, uri.build().ok()?);
        head.set("larkwire-settle", self.question.attempt().to_string());
        head.set("larkwire-payment", self.question.payment().to_string());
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

    /// The whole answer is read before any of it is given out, since in gRPC only its end says whose it is.
    async fn read(&self, Relayed { mut response, ending: end, .. }: Relayed) -> Heard {
        let attempt = self.question.attempt();
        let mut marks = Marks::take(response.headers_mut());
        let mut ending = Ending { status: response.status().as_u16(), grpc_status: None };
        let is_grpc = grpc::has_status(&response);
        let is_wanted = self.client.is_some() && marks.author(attempt) == Some(Author::This);
        let mut whole = None;
        if is_grpc || is_wanted {
            let peer = self.client.map_or(NO_PEER, |keyed| keyed.peer);
            let allowance = self.client.and_then(|keyed| keyed.allowance.clone());
            let (sender, held) = oneshot::channel();
            let held = self.client.and(Some(held));
            let mut reply = Reply::new(sender, self.route.share_of(peer, allowance));
            let lane = self.turns.lane(peer);
            match reply.collect(response, end, &self.route.rules, lane).await {
                Ok(mut ended) => {
                    ending = ended.ending();
                    marks = marks.or(std::mem::take(&mut ended.marks));
                    reply.finish(Ok(ended.response));
                    if let Some(held) = held {
                        whole = held.await.ok().and_then(Result::ok);
                    }
                }
                Err(_) if is_grpc => return Heard::Nothing,
                Err(_) => {}
            }
        }
        match marks.judge(attempt, ending) {
            Word::Ran(Author::This) => Heard::Ran(Ran { author: Author::This, ending, response: whole }),
            Word::Ran(Author::Another) => Heard::Ran(Ran { author: Author::Another, ending, response: None }),
            Word::Void => Heard::Void,
            Word::Nothing => Heard::Nothing,
        }
    }
}
