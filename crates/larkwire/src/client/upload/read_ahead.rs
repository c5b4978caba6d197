//! Takes a body of known length into memory where that is cheap, so that it is treated alike whatever its type.

use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures_util::FutureExt;
use http_body::{Body as _, Frame, SizeHint};
use http_body_util::BodyExt;
use tokio::time::Instant;

use super::REPLAY_LIMIT;
use crate::deadline::Deadline;
use crate::{Body, Error, ErrorKind, Outcome};

/// A short body is waited for. A long one is taken only if it gives all of itself at once.
pub(super) async fn read_ahead(mut body: Body, length: u64, deadline: Instant) -> Result<Body, Error> {
    let unsent = |error: Error| error.with_outcome(Outcome::NotProcessed);
    if length <= REPLAY_LIMIT as u64 {
        let cause = "the request's body was not ready in time";
        let late = || Error::new(Outcome::NotProcessed, ErrorKind::Timeout, cause);
        let collected =
            Deadline::at(deadline).bound(body.collect()).await.ok_or_else(late)?.map_err(unsent)?;
        let has_trailers = collected.trailers().is_some();
        return Ok(if has_trailers { Body::new(collected) } else { collected.to_bytes().into() });
    }
    let Some(Some(first)) = body.frame().now_or_never() else { return Ok(body) };
    let first = first.map_err(unsent)?;
    Ok(match first.data_ref() {
        Some(data) if data.len() as u64 == length && body.is_end_stream() => data.clone().into(),
        _ => Body::new(Begun { first: Some(first), length, rest: body }),
    })
}

/// A body whose first frame has been read.
struct Begun {
    first: Option<Frame<Bytes>>,
    length: u64,
    rest: Body,
}

impl http_body::Body for Begun {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        match self.first.take() {
            Some(first) => Poll::Ready(Some(Ok(first))),
            None => Pin::new(&mut self.rest).poll_frame(cx),
        }
    }

    fn is_end_stream(&self) -> bool {
        self.first.is_none() && self.rest.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        if self.first.is_some() { SizeHint::with_exact(self.length) } else { self.rest.size_hint() }
    }
}
