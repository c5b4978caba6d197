//! Reads a payment's response for the ledger, and lets the client have the start of one that turns out to be a stream.
//!
//! A head alone proves nothing, since a backend may send it before it commits. So an ordinary response is held
//! back whole. Of a stream only the end is.

use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http::Response;
use http::header::CONTENT_TYPE;
use http_body::Body as _;
use http_body_util::{BodyStream, StreamBody};
use larkwire::semantics;
use larkwire::{Body, Error, ErrorKind, Outcome};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout, timeout_at};

use super::stored::MAX_STORED_BYTES;
use crate::buffer::Buffer;
use crate::refusal::{Answer, Refusal};

/// A body of unknown length that is still growing this long after its head is a stream, whatever its type.
const STREAM_AGE: Duration = Duration::from_secs(1);
/// How long what looks like a stream has to turn out whole after all.
const GRACE: Duration = Duration::from_millis(50);
const STREAM_TYPES: [&str; 6] = ["grpc", "json-seq", "jsonl", "ndjson", "stream+json", "x-mixed-replace"];

/// The way back to the client, which may have gone.
pub(super) enum Reply {
    Waiting(oneshot::Sender<Answer>),
    /// The head has left, with this many bytes of the body.
    Streaming(mpsc::UnboundedSender<Piece>, usize),
}

pub(super) enum Piece {
    Data(Bytes),
    Rest(Body),
}

impl Reply {
    /// Reads until the body is whole or too long to store, or is a stream that has outlasted `limit`.
    pub(super) async fn collect(
        &mut self,
        response: Response<Body>,
        limit: Duration,
    ) -> Result<Response<Buffer>, Refusal> {
        let may_stream = response.body().size_hint().exact().is_none();
        let mut response = response.map(Buffer::new);
        if semantics::is_event_stream(response.headers()) {
            return Ok(response);
        }
        let began = Instant::now();
        let mut looks_like_stream = may_stream && has_stream_type(&response);
        loop {
            let (is_streaming, held) = (matches!(self, Self::Streaming(..)), response.body().data.len());
            if response.body().is_whole()
                || held > MAX_STORED_BYTES
                || is_streaming && began.elapsed() > limit
            {
                return Ok(response);
            }
            let read = if looks_like_stream && !is_streaming {
                let read = timeout(GRACE, response.body_mut().fill(MAX_STORED_BYTES)).await;
                read.unwrap_or_else(|_| {
                    self.begin_stream(&response);
                    Ok(())
                })
            } else {
                let deadline = if is_streaming { Instant::now() } else { began } + limit;
                let read = timeout_at(deadline, response.body_mut().fill(held)).await;
                read.ok()
                    .filter(|read| read.is_ok() || Instant::now() < deadline)
                    .ok_or(Refusal::BACKEND_TIMEOUT)?
            };
            read.map_err(|_| Refusal::BACKEND_FAILED)?;
            looks_like_stream |= may_stream && began.elapsed() > STREAM_AGE;
            if let Self::Streaming(pieces, sent) = self {
                let data = &response.body().data;
                let _ = pieces.send(Piece::Data(Bytes::copy_from_slice(&data[*sent..])));
                *sent = data.len();
            }
        }
    }

    /// Gives the client the answer, or what it still lacks of it.
    pub(super) fn finish(self, answer: Result<Response<Buffer>, Refusal>) {
        match (self, answer) {
            (Self::Waiting(client), answer) => drop(client.send(answer.map(|it| it.map(Body::from)))),
            (Self::Streaming(pieces, sent), Ok(response)) => {
                let mut rest = response.into_body();
                rest.data.drain(..sent);
                let _ = pieces.send(Piece::Rest(rest.into()));
            }
            (Self::Streaming(..), Err(_)) => {}
        }
    }

    fn begin_stream(&mut self, response: &Response<Buffer>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let bodies = stream::unfold(Some(receiver), async |receiver| {
            let mut receiver = receiver?;
            Some(match receiver.recv().await {
                Some(Piece::Data(data)) => (Body::from(data), Some(receiver)),
                Some(Piece::Rest(rest)) => (rest, None),
                None => (broken(), None),
            })
        });
        let mut early = Response::new(Body::new(StreamBody::new(bodies.flat_map(BodyStream::new))));
        *early.status_mut() = response.status();
        *early.headers_mut() = response.headers().clone();
        *early.extensions_mut() = response.extensions().clone();
        if let Self::Waiting(client) = std::mem::replace(self, Self::Streaming(sender, 0)) {
            let _ = client.send(Ok(early));
        }
    }
}

fn has_stream_type(response: &Response<Buffer>) -> bool {
    let kind = response.headers().get(CONTENT_TYPE).and_then(|kind| kind.to_str().ok());
    kind.map(str::to_ascii_lowercase).is_some_and(|kind| STREAM_TYPES.iter().any(|name| kind.contains(name)))
}

fn broken() -> Body {
    let error =
        Error::new(Outcome::OutcomeUnknown, ErrorKind::Body, "the response broke off or was not stored");
    Body::new(StreamBody::new(stream::iter([Err::<http_body::Frame<Bytes>, _>(error)])))
}
