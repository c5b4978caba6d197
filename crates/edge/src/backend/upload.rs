//! A request body on its way to a backend, over one or more tries.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use larkwire::Body;

use crate::headers;

pub(super) enum Upload {
    Memory(Bytes),
    Stream(Option<Body>, Progress),
}

/// Tells whether a streamed body has moved since the last look.
#[derive(Clone, Default)]
pub(super) struct Progress(Option<Arc<AtomicBool>>);

impl Upload {
    pub(super) fn new(body: Body) -> Self {
        if let Some(bytes) = body.as_bytes() {
            return Self::Memory(bytes.clone());
        }
        let moved = Arc::new(AtomicBool::new(false));
        let progress = Progress(Some(moved.clone()));
        let body = body.map_frame(move |mut frame| {
            moved.store(true, Relaxed);
            if let Some(trailers) = frame.trailers_mut() {
                headers::clean_request_trailers(trailers);
            }
            frame
        });
        Self::Stream(Some(Body::new(body)), progress)
    }

    /// The body for the first try, or for one that [`Self::rewind`] allowed.
    pub(super) fn next(&mut self) -> (Body, Progress) {
        match self {
            Self::Memory(bytes) => (bytes.clone().into(), Progress::default()),
            Self::Stream(body, progress) => (body.take().expect("a stream is tried once"), progress.clone()),
        }
    }

    /// Returns whether there can be another try. A stream must have come back `unread`.
    pub(super) fn rewind(&mut self, unread: Option<Body>) -> bool {
        match self {
            Self::Memory(_) => true,
            Self::Stream(body, _) => {
                *body = unread;
                body.is_some()
            }
        }
    }
}

impl Progress {
    /// Gives up on `future` after a whole `limit` in which the body did not move.
    pub(super) async fn timeout<F: Future>(
        &self,
        limit: Duration,
        mut future: Pin<&mut F>,
    ) -> Option<F::Output> {
        loop {
            if let Ok(output) = tokio::time::timeout(limit, &mut future).await {
                return Some(output);
            }
            if !self.0.as_ref().is_some_and(|moved| moved.swap(false, Relaxed)) {
                return None;
            }
        }
    }
}
