//! A write removes what is stored for its target (RFC 9111 section 4.4).
//!
//! It lasts until its response ends, since a handler may send its head before it saves, or until the edge gives up on it.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http_body::{Body as HttpBody, Frame, SizeHint};
use larkwire_runtime::{Body, Error};

use super::areas::Permit;
use super::key::Key;
use super::store::{Store, Writing};
use crate::answered::Answered;
use crate::refusal::Refusal;

/// A write that has yet to leave for a backend.
pub(crate) struct Unsent {
    pub(super) store: Arc<Store>,
    pub(super) target: Key,
    pub(super) permit: Permit,
}

/// Dropping it removes its target, unless it was refused.
pub(crate) struct Write {
    store: Arc<Store>,
    target: Option<Key>,
    /// Absent in the one that only stands for the client.
    permit: Option<Permit>,
}

/// The body of a write's response. The write ends before its last frame is passed on.
struct Answering {
    body: Body,
    open: Option<(Write, Writing)>,
}

impl Unsent {
    /// Has `call` end it, which may outlast the client. A client that leaves may read next, so that removes too.
    pub(crate) async fn run<F: Future>(self, call: impl FnOnce(Write) -> F) -> F::Output {
        let Self { store, target, permit } = self;
        let mut for_client = Write { store: store.clone(), target: Some(target.clone()), permit: None };
        let answer = call(Write { store, target: Some(target), permit: Some(permit) }).await;
        for_client.target = None;
        answer
    }
}

impl Write {
    /// Has it end with `answer`. The stored responses stay only if it was refused.
    pub(crate) fn end<R: Answered>(mut self, mut answer: Result<R, Refusal>) -> Result<R, Refusal> {
        let is_refused = match &answer {
            Ok(response) => response.status().is_client_error(),
            Err(refusal) => refusal.says_unprocessed(),
        };
        if is_refused {
            self.target = None;
        }
        if let Ok(response) = &mut answer
            && !is_refused
        {
            response.follow_body(|body| {
                let target = self.target.as_ref().expect("only a refusal takes it");
                let writing = self.store.begin_write(self.store.resource(target));
                self.store.invalidate(target);
                Body::new(Answering { body, open: Some((self, writing)) })
            });
        }
        answer
    }
}

impl Drop for Write {
    fn drop(&mut self) {
        if let Some(target) = &self.target {
            self.store.invalidate(target);
            self.permit.iter().for_each(Permit::mark_written);
        }
    }
}

impl HttpBody for Answering {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        let Self { body, open } = self.get_mut();
        let frame = ready!(Pin::new(&mut *body).poll_frame(cx));
        let has_more = !body.is_end_stream() && body.size_hint().exact() != Some(0);
        if !(has_more && matches!(&frame, Some(Ok(frame)) if frame.is_data())) {
            *open = None;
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
