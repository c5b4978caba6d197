//! A request body on its way to a backend, over one or more tries.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use larkwire::Body;

use crate::buffer::SMALL_BODY_BYTES;
use crate::headers;

pub(super) enum Upload {
    Memory(Bytes),
    Stream(Option<Body>, Progress),
}

/// How far a streamed body has come.
#[derive(Clone, Default)]
pub(super) struct Progress(Option<Arc<Gauge>>);

#[derive(Default)]
struct Gauge {
    /// Since the last look.
    moved: AtomicBool,
    bytes: AtomicUsize,
    ended: AtomicBool,
}

/// Lives in the body, which a connection drops once it has sent all of it.
struct Reporter(Arc<Gauge>);

impl Reporter {
    fn report(&self, bytes: usize) {
        self.0.moved.store(true, Relaxed);
        self.0.bytes.fetch_add(bytes, Relaxed);
    }
}

impl Drop for Reporter {
    fn drop(&mut self) {
        self.0.ended.store(true, Relaxed);
    }
}

impl Upload {
    pub(super) fn new(body: Body) -> Self {
        if let Some(bytes) = body.as_bytes() {
            return Self::Memory(bytes.clone());
        }
        let reporter = Reporter(Arc::default());
        let progress = Progress(Some(reporter.0.clone()));
        let body = body.map_frame(move |mut frame| {
            reporter.report(frame.data_ref().map_or(0, Bytes::len));
            if let Some(trailers) = frame.trailers_mut() {
                headers::clean_request_trailers(trailers);
            }
            frame
        });
        Self::Stream(Some(Body::new(body)), progress)
    }

    /// Its progress, unless it is known to be small.
    pub(super) fn if_large(&self) -> Option<Progress> {
        match self {
            Self::Memory(bytes) => (bytes.len() > SMALL_BODY_BYTES).then(Progress::default),
            Self::Stream(_, progress) => Some(progress.clone()),
        }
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
    pub(super) fn ended_small(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.ended.load(Relaxed)) && !self.is_large()
    }

    /// Only of one from [`Upload::if_large`], where a body in memory is always large.
    pub(super) fn is_large(&self) -> bool {
        self.0.as_ref().is_none_or(|it| it.bytes.load(Relaxed) > SMALL_BODY_BYTES)
    }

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
            if !self.0.as_ref().is_some_and(|it| it.moved.swap(false, Relaxed)) {
                return None;
            }
        }
    }
}
