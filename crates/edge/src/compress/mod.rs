//! Compresses responses, on the routes that ask for it.
//!
//! `rule` says which, with no I/O. A short body is compressed in place. Any other is compressed on other threads, a piece
//! at a time, so that it holds up neither its worker nor another body. The cache keeps what is made of its own bodies.

mod encoder;
mod rule;

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_util::stream;
use http::HeaderMap;
use http_body::{Body as _, Frame};
use http_body_util::StreamBody;
use larkwire_runtime::{Body, BoxError, semantics};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub(crate) use self::encoder::Effort;
use self::encoder::{Encoder, Then};
pub(crate) use self::rule::{choose, label};
use crate::fields::Fields;
use crate::offer::{Coding, Offer};
use crate::outgoing::Outgoing;

/// A quick encoder takes about 0.1 ms for it, which a worker can spare.
const SHORT_BYTES: usize = 4 << 10;
/// What a thread compresses in one turn.
const PIECE_BYTES: usize = 64 << 10;
/// For each worker. An encoder takes 1 to 3 MiB, for as long as its client takes to read.
const ENCODERS: usize = 32;

/// One edge's means to compress.
#[derive(Clone)]
pub(crate) struct Compressor {
    encoders: Arc<Semaphore>,
    threads: Arc<Semaphore>,
}

/// A body whose compression has begun.
pub(crate) enum Packed {
    Whole(Bytes),
    /// It is compressed as it is read.
    Coming(Body),
}

struct Packing {
    /// `None` once the coded bytes have ended.
    encoder: Option<Encoder>,
    plain: Plain,
    threads: Arc<Semaphore>,
    _place: OwnedSemaphorePermit,
}

/// The body that is being compressed.
struct Plain {
    body: Body,
    /// What is left of its last frame.
    rest: Bytes,
    trailers: Option<HeaderMap>,
    /// The encoder may hold bytes that the client has not been given.
    is_unflushed: bool,
}

impl Compressor {
    pub(crate) fn new(workers: usize) -> Self {
        Self {
            encoders: Semaphore::new(ENCODERS * workers).into(),
            threads: Semaphore::new(workers.div_ceil(2)).into(),
        }
    }

    /// For a response that is sent once. It goes as it is while all encoders are taken.
    pub(crate) fn apply(&self, offer: Option<Offer>, mut response: Outgoing) -> Outgoing {
        let Some(offer) = offer else { return response };
        let length = match response.body.as_bytes() {
            Some(whole) if !whole.is_empty() => Some(whole.len() as u64),
            _ => response.head.content_length(),
        };
        let Some(coding) = choose(&offer, &mut response.head, length, Effort::Quick) else { return response };
        match self.pack(coding, Effort::Quick, &mut response.body, length) {
            Some(Packed::Whole(packed)) if Some(packed.len() as u64) < length => {
                label(&mut response.head, coding, Some(packed.len()));
                response.body = packed.into();
            }
            Some(Packed::Coming(packed)) => {
                label(&mut response.head, coding, None);
                response.body = packed;
            }
            Some(Packed::Whole(_)) | None => {}
        }
        response
    }

    /// Takes `body` only if the result is [`Packed::Coming`]. `None` means that all encoders are taken.
    pub(crate) fn pack(
        &self,
        coding: Coding,
        effort: Effort,
        body: &mut Body,
        length: Option<u64>,
    ) -> Option<Packed> {
        // A client waits for it, and the last few percent take five times as long.
        let effort = if self.threads.available_permits() == 0 { Effort::Quick } else { effort };
        let mut encoder = Encoder::new(coding, effort, length);
        if effort == Effort::Quick
            && let Some(whole) = body.as_bytes()
            && whole.len() <= SHORT_BYTES
        {
            return encoder.encode(std::slice::from_ref(whole), Then::End).ok().map(Packed::Whole);
        }
        let packing = Packing {
            _place: self.encoders.clone().try_acquire_owned().ok()?,
            encoder: Some(encoder),
            plain: Plain {
                body: std::mem::take(body),
                rest: Bytes::new(),
                trailers: None,
                is_unflushed: false,
            },
            threads: self.threads.clone(),
        };
        Some(Packed::Coming(Body::new(StreamBody::new(stream::try_unfold(packing, Packing::next)))))
    }
}

impl Packing {
    /// A body that fails is never given its coded end, so no client takes it for whole.
    async fn next(mut self) -> Result<Option<(Frame<Bytes>, Self)>, BoxError> {
        while let Some(mut encoder) = self.encoder.take() {
            let (pieces, then) = poll_fn(|cx| self.plain.poll_pieces(cx)).await?;
            let turn = self.threads.clone().acquire_owned().await?;
            let encode = move || {
                let _until_done = turn;
                let coded = encoder.encode(&pieces, then);
                (coded, (then != Then::End).then_some(encoder))
            };
            let coded;
            (coded, self.encoder) = tokio::task::spawn_blocking(encode).await?;
            let coded = coded?;
            if !coded.is_empty() {
                return Ok(Some((Frame::data(coded), self)));
            }
        }
        Ok(self.plain.trailers.take().map(|trailers| (Frame::trailers(trailers), self)))
    }
}

impl Plain {
    /// Takes what has come. When the backend pauses, the client is given all that it has sent.
    fn poll_pieces(&mut self, cx: &mut Context<'_>) -> Poll<Result<(Vec<Bytes>, Then), BoxError>> {
        let mut pieces = Vec::new();
        let mut room = PIECE_BYTES;
        let then = loop {
            if !self.rest.is_empty() {
                if room == 0 {
                    break Then::More;
                }
                let piece = self.rest.split_to(room.min(self.rest.len()));
                room -= piece.len();
                pieces.push(piece);
                self.is_unflushed = true;
                continue;
            }
            let polled = Pin::new(&mut self.body).poll_frame(cx);
            if polled.is_pending() && self.is_unflushed {
                self.is_unflushed = false;
                break Then::Flush;
            }
            match ready!(polled).transpose()?.map(Frame::into_data) {
                Some(Ok(data)) => self.rest = data,
                Some(Err(frame)) => {
                    let mut trailers = frame.into_trailers().unwrap_or_default();
                    semantics::remove_in_order(&mut trailers, |name| rule::is_of_plain_bytes(name.as_ref()));
                    self.trailers = Some(trailers).filter(|trailers| !trailers.is_empty());
                    break Then::End;
                }
                None => break Then::End,
            }
        };
        Poll::Ready(Ok((pieces, then)))
    }
}
