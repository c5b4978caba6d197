//! Reads the start of a body into memory, and hands the whole body on afterwards.

use std::mem;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http::HeaderMap;
use http_body::{Body as _, Frame};
use http_body_util::{BodyExt, BodyStream, StreamBody};
use larkwire_runtime::{Body, Error};

/// A request body up to this size leaves with its head.
pub(crate) const SMALL_BODY_BYTES: usize = 4096;

pub(crate) struct Buffer {
    pub(crate) data: Vec<u8>,
    pub(crate) trailers: Option<HeaderMap>,
    /// What is left to read, or `None` once the body has ended.
    rest: Option<Body>,
}

impl Buffer {
    pub(crate) fn new(body: Body) -> Self {
        Self { data: Vec::new(), trailers: None, rest: (!body.is_end_stream()).then_some(body) }
    }

    pub(crate) fn whole(data: Vec<u8>, trailers: Option<HeaderMap>) -> Self {
        Self { data, trailers, rest: None }
    }

    pub(crate) fn is_whole(&self) -> bool {
        self.rest.is_none()
    }

    /// Reads until the body ends or more than `limit` bytes are held. Cancelling it loses nothing.
    pub(crate) async fn fill(&mut self, limit: usize) -> Result<(), Error> {
        while self.data.len() <= limit
            && let Some(rest) = &mut self.rest
        {
            match rest.frame().await.transpose()?.map(Frame::into_data) {
                Some(Ok(data)) => self.data.extend_from_slice(&data),
                Some(Err(frame)) => self.trailers = frame.into_trailers().ok(),
                None => self.rest = None,
            }
        }
        Ok(())
    }
}

/// A whole body without trailers becomes an in-memory one, which can be sent again.
impl From<Buffer> for Body {
    fn from(mut buffer: Buffer) -> Self {
        let data = Bytes::from(mem::take(&mut buffer.data));
        if buffer.is_whole() && buffer.trailers.is_none() {
            return data.into();
        }
        let data = (!data.is_empty()).then(|| Frame::data(data));
        let read = data.into_iter().chain(buffer.trailers.map(Frame::trailers)).map(Ok);
        Body::new(StreamBody::new(stream::iter(read).chain(BodyStream::new(buffer.rest.unwrap_or_default()))))
    }
}
