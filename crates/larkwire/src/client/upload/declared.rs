//! Holds a request's source to the length that it has declared, so that no part of it passes for the whole.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http::HeaderMap;
use http::header::CONTENT_LENGTH;
use http_body::{Body as _, Frame, SizeHint};
use larkwire_runtime::last_piece::held_until_the_end;

use crate::{Body, Error, ErrorKind, Outcome, semantics};

/// A body that fails where `source` gives more or less than its own hint says, or else its `content-length`.
pub(super) fn held_to_its_length(source: Body, headers: &HeaderMap) -> Body {
    let hinted = source.size_hint().exact();
    match hinted.or_else(|| headers.get(CONTENT_LENGTH).and_then(semantics::number)) {
        Some(left) if source.as_bytes().is_none() => {
            held_until_the_end(Body::new(Declared { source, left, is_hinted: hinted.is_some() }), left)
        }
        _ => source,
    }
}

struct Declared {
    source: Body,
    left: u64,
    is_hinted: bool,
}

impl http_body::Body for Declared {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        let fail =
            |cause| Poll::Ready(Some(Err(Error::new(Outcome::OutcomeUnknown, ErrorKind::Body, cause))));
        let frame = ready!(Pin::new(&mut self.source).poll_frame(cx)?);
        match frame.as_ref().and_then(Frame::data_ref).map(|data| data.len() as u64) {
            Some(length) if length > self.left => return fail("the body is longer than its declared length"),
            Some(length) => self.left -= length,
            None if self.left > 0 => return fail("the body is shorter than its declared length"),
            None => {}
        }
        Poll::Ready(frame.map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.left == 0 && self.source.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        if self.is_hinted { SizeHint::with_exact(self.left) } else { SizeHint::default() }
    }
}
