//! Holds back a success until its upload has arrived, so that dropping the response cannot cut the upload.

use std::collections::VecDeque;
use std::future::pending;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};

use bytes::{Buf, Bytes};
use http::header::CONTENT_LENGTH;
use http::request::Parts;
use http::{Response, StatusCode};
use http_body::{Frame, SizeHint};
use http_body_util::BodyExt;

use crate::delivery::{Delivery, undelivered};
use crate::upload_mark::{OVER, UNSIZED, UPLOAD};
use crate::{Body, Error, ErrorKind, Outcome, semantics};

/// The most of a response that is kept meanwhile. It has to be read, as a server may write before it reads on.
const MAX_HELD_BYTES: usize = 64 << 20;

/// A request extension for a write whose response may be dropped unread.
///
/// If its body is in memory, a success is handed over only once the backend has been sent all of that, or has
/// declined the rest. An upload that fails before then fails the request. Up to 64 MiB of the response wait in memory.
#[derive(Clone, Copy, Debug)]
pub struct AfterUpload;

pub(super) fn applies(head: &Parts, body: &Body) -> bool {
    head.extensions.get::<AfterUpload>().is_some()
        && !head.method.is_safe()
        && body.as_bytes().is_some_and(|bytes| !bytes.is_empty())
}

/// Returns `response` as its backend wrote it, once its upload is over.
pub(super) async fn wait(mut response: Response<Body>) -> Result<Response<Body>, Error> {
    let (told, delivered) = (response.headers_mut().remove(UPLOAD), Delivery::take(&mut response));
    let (mut head, rest) = response.into_parts();
    let mut held = Held { parts: VecDeque::new(), bytes: 0, last: None, rest, remaining: None };
    match (told, delivered) {
        (Some(length), _) if length == UNSIZED || semantics::number(&length).is_some() => {
            held.read_to_the_mark().await?;
            held.remaining = semantics::number(&length);
            head.headers.extend(held.remaining.map(|length| (CONTENT_LENGTH, length.into())));
        }
        (told, Some(delivered)) if told != Some(OVER) && is_success(head.status) => {
            held.remaining = http_body::Body::size_hint(&held.rest).exact();
            tokio::select! {
                biased;
                delivered = delivered => delivered?,
                too_long = held.read_on() => return Err(too_long),
            }
        }
        _ => return Ok(Response::from_parts(head, held.rest)),
    }
    Ok(Response::from_parts(head, Body::new(held)))
}

/// An edge ends a success only after its upload, and an app has no reason to wait for the end of an empty one.
pub(super) async fn wait_if_empty(response: Response<Body>) -> Result<Response<Body>, Error> {
    if !is_success(response.status()) || http_body::Body::size_hint(response.body()).exact() != Some(0) {
        return Ok(response);
    }
    let (head, body) = response.into_parts();
    let end = body.collect().await.map_err(|error| error.with_outcome(Outcome::OutcomeUnknown))?;
    Ok(Response::from_parts(head, if end.trailers().is_some() { Body::new(end) } else { Body::empty() }))
}

fn is_success(status: StatusCode) -> bool {
    matches!(status.as_u16(), 200..=299 | 302 | 303)
}

/// A body whose start has been read.
struct Held {
    parts: VecDeque<Bytes>,
    bytes: usize,
    /// The trailers or the failure that followed `parts`.
    last: Option<Result<Frame<Bytes>, Error>>,
    rest: Body,
    remaining: Option<u64>,
}

impl Held {
    fn keep(&mut self, data: Bytes) -> Result<(), Error> {
        self.bytes += data.len();
        self.parts.extend((!data.is_empty()).then_some(data));
        let cause = "the server sent over 64 MiB of its response before it had the upload";
        let too_long = || Error::new(Outcome::OutcomeUnknown, ErrorKind::TooLarge, cause);
        (self.bytes <= MAX_HELD_BYTES).then_some(()).ok_or_else(too_long)
    }

    async fn read_to_the_mark(&mut self) -> Result<(), Error> {
        let (mut length, mut owed) = (Vec::with_capacity(8), 0);
        loop {
            let frame = self.rest.frame().await.ok_or_else(undelivered)??;
            let mut data = frame.into_data().map_err(|_| undelivered())?;
            while !data.is_empty() {
                if owed > 0 {
                    let part = data.split_to(owed.min(data.len() as u64) as usize);
                    owed -= part.len() as u64;
                    self.keep(part)?;
                    continue;
                }
                length.push(data.get_u8());
                if let Some(&whole) = length.first_chunk() {
                    owed = u64::from_be_bytes(whole);
                    length.clear();
                    if owed == 0 {
                        return self.keep(data);
                    }
                }
            }
        }
    }

    /// Ends only if there is too much. A failure is for the body's reader.
    async fn read_on(&mut self) -> Error {
        while let Some(frame) = self.rest.frame().await {
            match frame.map(Frame::into_data) {
                Ok(Ok(data)) => match self.keep(data) {
                    Ok(()) => continue,
                    Err(too_long) => return too_long,
                },
                Ok(Err(trailers)) => self.last = Some(Ok(trailers)),
                Err(error) => self.last = Some(Err(error)),
            }
            break;
        }
        pending().await
    }
}

impl http_body::Body for Held {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        let this = self.get_mut();
        let next = match this.parts.pop_front().map(|part| Ok(Frame::data(part))).or_else(|| this.last.take())
        {
            Some(next) => Poll::Ready(Some(next)),
            None => pin!(&mut this.rest).poll_frame(cx),
        };
        next.map_ok(|frame| {
            let read = frame.data_ref().map_or(0, |data| data.len() as u64);
            this.remaining = this.remaining.map(|remaining| remaining.saturating_sub(read));
            frame
        })
    }

    fn size_hint(&self) -> SizeHint {
        self.remaining.map(SizeHint::with_exact).unwrap_or_default()
    }
}
