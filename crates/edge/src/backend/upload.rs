//! A request body on its way to a backend, over one or more attempts.

use bytes::Bytes;
use http_body_util::BodyExt;
use larkwire::Body;

use crate::buffer::SMALL_BODY_BYTES;
use crate::headers;
use crate::progress::Progress;

pub(super) enum Upload {
    Memory(Bytes),
    Stream(Option<Body>, Progress),
}

impl Upload {
    pub(super) fn new(body: Body) -> Self {
        if let Some(bytes) = body.as_bytes() {
            return Self::Memory(bytes.clone());
        }
        let (body, progress) = Progress::watch(Body::new(body.map_frame(|mut frame| {
            if let Some(trailers) = frame.trailers_mut() {
                headers::clean_request_trailers(trailers);
            }
            frame
        })));
        Self::Stream(Some(body), progress)
    }

    pub(super) fn is_empty(&self) -> bool {
        matches!(self, Self::Memory(bytes) if bytes.is_empty())
    }

    pub(super) fn progress(&self) -> Progress {
        match self {
            Self::Memory(_) => Progress::default(),
            Self::Stream(_, progress) => progress.clone(),
        }
    }

    /// Its progress, unless it is known to be small.
    pub(super) fn if_large(&self) -> Option<Progress> {
        (!matches!(self, Self::Memory(bytes) if bytes.len() <= SMALL_BODY_BYTES)).then(|| self.progress())
    }

    /// The same body for an attempt beside this one, if it is in memory.
    pub(super) fn copy(&self) -> Option<Self> {
        match self {
            Self::Memory(bytes) => Some(Self::Memory(bytes.clone())),
            Self::Stream(..) => None,
        }
    }

    /// The body for the first attempt, or for one that [`Self::rewind`] allowed.
    pub(super) fn next(&mut self) -> Body {
        match self {
            Self::Memory(bytes) => bytes.clone().into(),
            Self::Stream(body, _) => body.take().expect("a stream is tried once"),
        }
    }

    /// Returns whether there can be another attempt. A stream must have come back `unread`.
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
