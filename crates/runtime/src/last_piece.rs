//! Keeps the piece that completes a body's stated length until the body has ended well.
//!
//! A server takes a body for whole at its last stated byte. After that, nothing could tell it that the source had more, or
//! had failed.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http_body::{Frame, SizeHint};

use crate::{Body, Error};

/// `source` must fail by itself if it has other than `length` bytes.
pub fn held_until_the_end(source: Body, length: u64) -> Body {
    Body::new(Holding { source, left: length, last: None, trailers: None })
}

struct Holding {
    source: Body,
    /// How much has yet to come from the source.
    left: u64,
    last: Option<Bytes>,
    trailers: Option<Frame<Bytes>>,
}

impl http_body::Body for Holding {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        let Self { source, left, last, trailers } = self.get_mut();
        while !source.is_end_stream()
            && let Some(frame) =
                ready!(Pin::new(&mut *source).poll_frame(cx)).transpose().inspect_err(|_| *last = None)?
        {
            match frame.into_data() {
                Ok(data) if (data.len() as u64) < *left => {
                    *left -= data.len() as u64;
                    return Poll::Ready(Some(Ok(Frame::data(data))));
                }
                Ok(data) if data.is_empty() => {}
                Ok(data) => {
                    *left = 0;
                    *last = Some(data);
                }
                Err(frame) => *trailers = Some(frame),
            }
        }
        *source = Body::empty();
        Poll::Ready(last.take().map(Frame::data).or_else(|| trailers.take()).map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.last.is_none() && self.trailers.is_none() && self.source.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let held = self.last.as_ref().map_or(0, Bytes::len) as u64;
        self.source
            .size_hint()
            .exact()
            .map_or_else(SizeHint::default, |rest| SizeHint::with_exact(rest + held))
    }
}
