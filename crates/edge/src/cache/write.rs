//! A write removes what is stored for its target (RFC 9111 section 4.4).
//!
//! It lasts until its response ends, since a handler may send its head before it saves. If it may take effect later still,
//! its target is [unsettled](super::unsettled) for a time.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http::StatusCode;
use http_body::{Body as HttpBody, Frame, SizeHint};
use larkwire_runtime::payment::Verdict;
use larkwire_runtime::{Body, Error};

use super::areas::{Permit, Writes};
use super::key::Url;
use super::reach::Reached;
use super::store::{Store, Writing};
use super::unsettled::{CANCELLED, LATE};
use crate::answered::Answered;
use crate::config::CacheSettings;
use crate::head::Head;
use crate::refusal::Refusal;
use crate::routes::Route;

/// A write that has yet to leave for a backend.
pub(crate) struct Unsent {
    target: Target,
    permit: Permit,
    /// What it comes to if no answer is heard.
    unanswered: Effect,
}

/// Dropping it applies its effect.
pub(crate) struct Write {
    target: Arc<Target>,
    effect: Effect,
    /// Absent in the one that only stands for the client.
    permit: Option<Permit>,
}

struct Target {
    store: Arc<Store>,
    url: Url,
    /// Of its own route.
    rules: CacheSettings,
}

/// What a write has done to its resource, as far as the edge can know.
#[derive(Clone, Copy, PartialEq)]
enum Effect {
    Refused,
    /// Whatever it did, it has done.
    Over,
    /// It may yet take effect.
    Late,
    /// The same, but any stranger can end a write so. It counts only at an origin that has accepted one.
    Cancelled,
}

/// The body of a write's response. The write ends before its last frame is passed on.
struct Answering {
    body: Body,
    open: Option<(Write, Vec<Writing>)>,
}

impl Unsent {
    /// `None` if a new edge may already store there.
    pub(super) fn new(store: &Arc<Store>, writes: &Writes, head: &Head, route: &Route) -> Option<Self> {
        let url = Url::of(head);
        Some(Self {
            permit: writes.begin(&url)?,
            target: Target { store: store.clone(), url, rules: route.rules.caching.clone() },
            unanswered: if head.is_open_ended() { Effect::Cancelled } else { Effect::Late },
        })
    }

    /// Has `call` end it, which may outlast the client. A client that leaves may read next, so that removes too.
    pub(crate) async fn run<F: Future>(self, call: impl FnOnce(Write) -> F) -> F::Output {
        let target = Arc::new(self.target);
        let mut for_client = Write { target: target.clone(), effect: Effect::Over, permit: None };
        let answer = call(Write { target, effect: self.unanswered, permit: Some(self.permit) }).await;
        for_client.effect = Effect::Refused;
        answer
    }
}

impl Write {
    /// Has it end with `answer`. The stored responses stay only if it was refused.
    pub(crate) fn end<R: Answered>(mut self, mut answer: Result<R, Refusal>) -> Result<R, Refusal> {
        self.hear(answer.as_ref().map(Answered::status));
        if let Ok(response) = &mut answer
            && self.effect != Effect::Refused
        {
            response.follow_body(|body| {
                let Target { store, .. } = &*self.target;
                let names = self.target.reached().names;
                let writings = names.iter().map(|name| store.begin_write(name)).collect();
                names.iter().for_each(|name| store.invalidate(name, None));
                Body::new(Answering { body, open: Some((self, writings)) })
            });
        }
        answer
    }

    /// The same, for an answer that its backend has ended already.
    pub(crate) fn end_with(mut self, answer: Result<StatusCode, &Refusal>) {
        self.hear(answer);
    }

    fn hear(&mut self, answer: Result<StatusCode, &Refusal>) {
        if answer.is_ok_and(|status| status.as_u16() < 400) {
            self.target.reached().note_accepted();
        }
        self.effect = match answer.map(|status| status.as_u16()) {
            Ok(400..500) => Effect::Refused,
            Ok(202 | 502..=504) => Effect::Late,
            Ok(_) => Effect::Over,
            Err(refusal) if refusal.says_unprocessed() => Effect::Refused,
            Err(refusal) if refusal.verdict == Verdict::Unknown => self.effect,
            Err(_) => Effect::Over,
        };
    }
}

impl Target {
    fn reached(&self) -> Reached {
        self.store.reach().of(&self.url, &self.rules)
    }
}

impl Drop for Write {
    fn drop(&mut self) {
        if self.effect == Effect::Refused {
            return;
        }
        let reached = self.target.reached();
        let unsettled_for = match self.effect {
            _ if !self.target.rules.cache => None,
            Effect::Late => Some(LATE),
            Effect::Cancelled if reached.takes_writes() => Some(CANCELLED),
            Effect::Cancelled | Effect::Over | Effect::Refused => None,
        };
        reached.names.iter().for_each(|name| self.target.store.invalidate(name, unsettled_for));
        self.permit.iter().for_each(Permit::mark_written);
    }
}

impl HttpBody for Answering {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        let this = self.get_mut();
        let frame = ready!(Pin::new(&mut this.body).poll_frame(cx));
        let has_more = !this.body.is_end_stream() && this.body.size_hint().exact() != Some(0);
        match &frame {
            Some(Ok(frame)) if frame.is_data() && has_more => {}
            Some(Err(_)) => this.break_off(),
            Some(Ok(_)) | None => this.open = None,
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.open.is_none() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Answering {
    fn break_off(&mut self) {
        if let Some((write, _)) = &mut self.open
            && write.effect == Effect::Over
        {
            write.effect = Effect::Cancelled;
        }
        self.open = None;
    }
}

impl Drop for Answering {
    fn drop(&mut self) {
        self.break_off();
    }
}
