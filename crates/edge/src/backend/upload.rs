//! A request body on its way to a backend, over one or more attempts.

use bytes::Bytes;
use http_body_util::BodyExt;
use larkwire::Body;

use super::connection::Unprocessed;
use super::delivery::Harmless;
use crate::buffer::SMALL_BODY_BYTES;
use crate::head::Head;
use crate::headers;
use crate::progress::Progress;

/// Each attempt takes the body, and the next gets it only against proof that the first did no harm.
pub(super) struct Upload {
    next: Option<Body>,
    /// All of it, if it is in memory.
    whole: Option<Bytes>,
    progress: Progress,
    is_empty: bool,
}

impl Upload {
    pub(super) fn new(head: &Head, body: Body) -> Self {
        if let Some(bytes) = body.as_bytes() {
            return Self::in_memory(bytes.clone());
        }
        let (body, progress) = Progress::watch(Body::new(body.map_frame(|mut frame| {
            if let Some(trailers) = frame.trailers_mut() {
                headers::clean_request_trailers(trailers);
            }
            frame
        })));
        Self { next: Some(body), whole: None, progress, is_empty: head.length == Some(0) }
    }

    /// Whether it is known to have no bytes, whatever its trailers.
    pub(super) fn is_empty(&self) -> bool {
        self.is_empty
    }

    /// Whether it comes from the client as it is sent.
    pub(super) fn is_streamed(&self) -> bool {
        self.whole.is_none()
    }

    pub(super) fn progress(&self) -> Progress {
        self.progress.clone()
    }

    /// Its progress, unless it is known to be small.
    pub(super) fn if_large(&self) -> Option<Progress> {
        self.whole.as_ref().is_none_or(|bytes| bytes.len() > SMALL_BODY_BYTES).then(|| self.progress())
    }

    /// The same body for another attempt, beside this one or after it, if it is in memory.
    pub(super) fn copy(&self, _: Harmless) -> Option<Self> {
        self.whole.clone().map(Self::in_memory)
    }

    /// The body for the first attempt, or for one that [`Self::rewind`] allowed.
    pub(super) fn next(&mut self) -> Body {
        self.next.take().expect("a body is sent once")
    }

    /// Returns whether there can be another attempt. A stream must have come back unread.
    pub(super) fn rewind(&mut self, proof: Unprocessed) -> bool {
        match &self.whole {
            Some(bytes) => *self = Self::in_memory(bytes.clone()),
            None => self.next = proof.into_body(),
        }
        self.next.is_some()
    }

    fn in_memory(bytes: Bytes) -> Self {
        let (body, progress) = match bytes.len() > SMALL_BODY_BYTES {
            true => Progress::gauge(bytes.clone().into()),
            false => (bytes.clone().into(), Progress::default()),
        };
        Self { next: Some(body), is_empty: bytes.is_empty(), whole: Some(bytes), progress }
    }
}
