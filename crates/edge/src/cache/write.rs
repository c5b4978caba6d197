//! A write removes what is stored for its target (RFC 9111 section 4.4).
//!
//! It lasts until its response ends, since a handler may send its head before it saves. If the edge does not see that
//! end, it lasts for a while longer.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_util::future::OptionFuture;
use http::{Response, StatusCode};
use http_body::{Body as HttpBody, Frame, SizeHint};
use larkwire::payment::Verdict;
use larkwire::{Body, Error};
use tokio::task::JoinHandle;

use super::key::Key;
use super::record::{Removal, Removed};
use super::store::{Effect, Store, Writing};
use crate::refusal::{Answer, Refusal};

/// Dropping it before it has ended says that its outcome is unknown.
pub(crate) struct Write {
    store: Arc<Store>,
    /// `None` once it has ended.
    target: Option<Key>,
    is_route_cached: bool,
    /// Whether another of its kind sees it to its end.
    is_followed: bool,
    /// Its place among the store's open writes.
    id: Option<u64>,
}

/// The body of a write's response. Its last frame waits until the write has ended.
struct Answering {
    body: Body,
    write: Write,
    /// What the response's end will say of the write.
    effect: Effect,
    stage: Stage,
}

enum Stage {
    Open { _writing: Writing },
    Ending { last: Option<Result<Frame<Bytes>, Error>>, spreading: OptionFuture<JoinHandle<()>> },
    Ended,
}

impl Write {
    pub(super) fn new(store: Arc<Store>, target: Key, is_route_cached: bool) -> Self {
        Self { store, target: Some(target), is_route_cached, is_followed: false, id: None }
    }

    /// Has `call` end it, which may outlast the client. A client that leaves may read next, so that removes too.
    pub(crate) async fn run<F: Future<Output = Answer>>(mut self, call: impl FnOnce(Self) -> F) -> Answer {
        let at_backend = Self {
            store: self.store.clone(),
            target: self.target.clone(),
            is_route_cached: self.is_route_cached,
            is_followed: false,
            id: self.target.as_ref().map(|target| self.store.open_write(target)),
        };
        self.is_followed = true;
        let answer = call(at_backend).await;
        self.target = None;
        answer
    }

    /// Has it end with `answer`. The stored responses stay only if it was refused.
    pub(crate) async fn end(mut self, answer: Answer) -> Answer {
        let effect = effect_of(&answer);
        match (answer, effect, &self.target) {
            (Ok(response), Some(effect), Some(target)) if response.body().as_bytes().is_none() => {
                let stage = Stage::Open { _writing: self.store.begin_write(self.store.resource(target)) };
                self.remove(target, Effect::Over).await;
                Ok(response.map(|body| Body::new(Answering { body, write: self, effect, stage })))
            }
            (answer, Some(effect), _) => {
                self.conclude(effect).await;
                answer
            }
            (answer, None, _) => {
                self.target = None;
                answer
            }
        }
    }

    /// Ends it with an `answer` whose body its backend has ended.
    pub(crate) fn finish<B>(mut self, answer: &Result<Response<B>, Refusal>) -> OptionFuture<JoinHandle<()>> {
        self.conclude(effect_of(answer).unwrap_or(Effect::Over))
    }

    fn conclude(&mut self, effect: Effect) -> OptionFuture<JoinHandle<()>> {
        let spreading = self.target.take().map(|target| self.remove(&target, effect)).unwrap_or_default();
        // Only now, so that an edge that exits finds it either open or being spread.
        if let Some(id) = self.id.take() {
            self.store.close_write(id);
        }
        spreading
    }

    /// Removes at once. The result is ready when any other edge that shares the port has done so too.
    ///
    /// A route with no cache may have had one, and get it back with the next reload. It may also have one at an heir.
    fn remove(&self, target: &Key, effect: Effect) -> OptionFuture<JoinHandle<()>> {
        let was_stored = self.store.invalidate(target, effect);
        if !was_stored && !self.is_route_cached && !self.store.lease().has_heir() {
            return None.into();
        }
        let removed = Some(Removed::Resource(target.parts().0.into()));
        self.store.report(Removal { removed, host: None, is_unsettled: effect == Effect::Unsettled }).into()
    }
}

impl Drop for Write {
    fn drop(&mut self) {
        let effect = if self.is_followed { Effect::Over } else { Effect::Unsettled };
        let _spreads_by_itself = self.conclude(effect);
    }
}

/// `None` for a refusal.
fn effect_of<B>(answer: &Result<Response<B>, Refusal>) -> Option<Effect> {
    match answer.as_ref().map(Response::status).map_err(|refusal| refusal.verdict) {
        Ok(status) if status.is_client_error() => None,
        Err(Verdict::Invalid | Verdict::Unavailable) => None,
        // The work has been queued, or a gateway or the edge has stopped waiting for it.
        Ok(StatusCode::ACCEPTED | StatusCode::BAD_GATEWAY | StatusCode::GATEWAY_TIMEOUT)
        | Err(Verdict::Unknown) => Some(Effect::Unsettled),
        Ok(_) | Err(_) => Some(Effect::Over),
    }
}

impl HttpBody for Answering {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        let Self { body, write, effect, stage } = self.get_mut();
        loop {
            match stage {
                Stage::Open { .. } => {
                    let frame = ready!(Pin::new(&mut *body).poll_frame(cx));
                    let has_more = !body.is_end_stream() && body.size_hint().exact() != Some(0);
                    let spreading = match &frame {
                        Some(Ok(data)) if data.is_data() && has_more => return Poll::Ready(frame),
                        Some(Err(_)) => write.conclude(Effect::Unsettled),
                        Some(Ok(_)) | None => write.conclude(*effect),
                    };
                    *stage = Stage::Ending { last: frame, spreading };
                }
                Stage::Ending { last, spreading } => {
                    let _has_spread = ready!(Pin::new(spreading).poll(cx));
                    let last = last.take();
                    *stage = Stage::Ended;
                    return Poll::Ready(last);
                }
                Stage::Ended => return Pin::new(body).poll_frame(cx),
            }
        }
    }

    fn is_end_stream(&self) -> bool {
        matches!(self.stage, Stage::Ended) && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let held = match &self.stage {
            Stage::Ending { last: Some(Ok(frame)), .. } => frame.data_ref().map_or(0, Bytes::len),
            _ => 0,
        };
        let rest = self.body.size_hint().exact();
        rest.map_or_else(SizeHint::default, |rest| SizeHint::with_exact(rest + held as u64))
    }
}
