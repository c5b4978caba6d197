//! The fetches of one response, read side by side.
//!
//! Each is checked against all that the app has read, and dropped if it differs. So whichever ends the body, what
//! the app has read is exactly that one's response.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use futures_util::stream;
use http::header::{AGE, ALT_SVC, CONTENT_LENGTH, DATE};
use http::{HeaderMap, Response, StatusCode};
use http_body::{Body as _, Frame};
use http_body_util::StreamBody;

use super::link::Link;
use super::{REPLAY_LIMIT, SHEDDING};
use crate::payment::VERDICT;
use crate::{Body, Error, ErrorKind, Outcome};

pub(super) struct Sources {
    /// Oldest first. All but the newest are on links that have been left.
    open: Vec<Source>,
    identity: Identity,
    /// All that the app has read, or `None` once that cannot be matched against another response.
    delivered: Option<Vec<Bytes>>,
    delivered_bytes: usize,
}

/// What reading brought.
pub(super) enum Read {
    /// What the app has not read before, or the body's end.
    Next(Option<Frame<Bytes>>),
    /// The newest source has failed, and is gone.
    Failed(Link, Error),
    /// The newest source is not the same response, and is gone.
    Differed,
}

struct Source {
    link: Link,
    body: Body,
    /// What the app has read and `body` has yet to repeat.
    to_skip: VecDeque<Bytes>,
    /// What `body` has brought, while it has yet to prove a length that the app was told and it has not stated.
    /// Passing any of it on would drop an older source that may be the only one to fit.
    unproved: Option<Unproved>,
}

struct Unproved {
    frames: Vec<Frame<Bytes>>,
    owed: u64,
}

/// A head, less the fields that say only when and how it was delivered. Any other, such as a cookie or a
/// signature, may belong with the body of its own execution.
pub(super) struct Identity {
    status: StatusCode,
    headers: HeaderMap,
    /// An edge adds it if it happens to have read the whole response, so one fetch may have it and another not.
    length: Option<u64>,
}

impl Identity {
    pub(super) fn of(response: &Response<Body>) -> Self {
        let mut headers = response.headers().clone();
        for name in [DATE, AGE, ALT_SVC, SHEDDING, VERDICT] {
            headers.remove(name);
        }
        let length = headers.remove(CONTENT_LENGTH).and_then(|length| length.to_str().ok()?.parse().ok());
        Self { status: response.status(), headers, length }
    }

    fn admits(&self, other: &Self) -> bool {
        let length_fits = match (self.length, other.length) {
            (None, _) => true,
            (Some(own), Some(others)) => own == others,
            // The other is held in memory until its end.
            (Some(own), None) => own <= REPLAY_LIMIT as u64,
        };
        length_fits && (self.status, &self.headers) == (other.status, &other.headers)
    }
}

impl Sources {
    pub(super) fn new(identity: Identity, body: Body, link: Link, is_repeatable: bool) -> Self {
        let open = vec![Source { link, body, to_skip: VecDeque::new(), unproved: None }];
        Self { open, identity, delivered: is_repeatable.then(Vec::new), delivered_bytes: 0 }
    }

    /// The link of the newest source, unless none is left.
    pub(super) fn link(&self) -> Option<&Link> {
        self.open.last().map(|source| &source.link)
    }

    /// Whether another fetch could still be checked.
    pub(super) fn takes_more(&self) -> bool {
        self.delivered.is_some()
    }

    pub(super) fn add(&mut self, response: Response<Body>, link: Link) -> Result<(), Error> {
        let identity = Identity::of(&response);
        let delivered = self.delivered.as_ref().filter(|_| self.identity.admits(&identity));
        let to_skip = delivered.ok_or_else(changed)?.iter().cloned().collect();
        let owed = self.identity.length.filter(|_| identity.length.is_none());
        let unproved = owed.map(|owed| Unproved { frames: Vec::new(), owed });
        self.open.push(Source { link, body: response.into_body(), to_skip, unproved });
        Ok(())
    }

    /// Pending for ever while there is no source.
    pub(super) fn poll_read(&mut self, cx: &mut Context<'_>) -> Poll<Read> {
        for index in (0..self.open.len()).rev() {
            match self.open[index].poll_read(cx) {
                Poll::Pending => {}
                Poll::Ready(Read::Next(frame)) => {
                    frame.iter().for_each(|frame| self.record(index, frame));
                    return Poll::Ready(Read::Next(frame));
                }
                Poll::Ready(loss) => {
                    self.open.remove(index);
                    if index == self.open.len() {
                        return Poll::Ready(loss);
                    }
                }
            }
        }
        Poll::Pending
    }

    /// Notes that the source at `index` has got ahead of the others with `frame`.
    fn record(&mut self, index: usize, frame: &Frame<Bytes>) {
        self.open.drain(..index);
        self.delivered_bytes = self.delivered_bytes.saturating_add(frame.data_ref().map_or(0, Bytes::len));
        match (&mut self.delivered, frame.data_ref()) {
            (Some(delivered), Some(data)) if self.delivered_bytes <= REPLAY_LIMIT => {
                delivered.push(data.clone());
                self.open[1..].iter_mut().for_each(|newer| newer.to_skip.push_back(data.clone()));
            }
            _ => {
                self.delivered = None;
                self.open.truncate(1);
            }
        }
    }
}

impl Source {
    fn poll_read(&mut self, cx: &mut Context<'_>) -> Poll<Read> {
        if let Err(loss) = ready!(self.poll_prove(cx)) {
            return Poll::Ready(loss);
        }
        Poll::Ready(loop {
            match ready!(Pin::new(&mut self.body).poll_frame(cx)).transpose() {
                Err(error) => break Read::Failed(self.link.clone(), error),
                Ok(frame) => match frame.map(Frame::into_data) {
                    Some(Ok(data)) => match self.skip(data) {
                        None => break Read::Differed,
                        Some(rest) if rest.is_empty() => {}
                        Some(rest) => break Read::Next(Some(Frame::data(rest))),
                    },
                    _ if !self.to_skip.is_empty() => break Read::Differed,
                    Some(Err(trailers)) => break Read::Next(Some(trailers)),
                    None => break Read::Next(None),
                },
            }
        })
    }

    /// Reads an unproved body to its end, and if its length is right, sets it back to its start.
    fn poll_prove(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Read>> {
        while let Some(Unproved { frames, owed }) = &mut self.unproved {
            let frame = ready!(Pin::new(&mut self.body).poll_frame(cx)).transpose();
            match frame.map_err(|error| Read::Failed(self.link.clone(), error))? {
                Some(frame) => {
                    let length = frame.data_ref().map_or(0, Bytes::len);
                    *owed = owed.checked_sub(length as u64).ok_or(Read::Differed)?;
                    frames.push(frame);
                }
                None if *owed > 0 => return Poll::Ready(Err(Read::Differed)),
                None => {
                    let frames = std::mem::take(frames).into_iter().map(Ok::<_, Error>);
                    (self.body, self.unproved) = (Body::new(StreamBody::new(stream::iter(frames))), None);
                }
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Returns the part of `data` that the app has not read, or `None` if the other part differs.
    fn skip(&mut self, mut data: Bytes) -> Option<Bytes> {
        while let Some(old) = self.to_skip.front_mut().filter(|_| !data.is_empty()) {
            let overlap = old.len().min(data.len());
            if old.split_to(overlap) != data[..overlap] {
                return None;
            }
            data.advance(overlap);
            self.to_skip.pop_front_if(|old| old.is_empty());
        }
        Some(data)
    }
}

pub(super) fn changed() -> Error {
    let cause = "the response was cut short, and was different when fetched again";
    Error::new(Outcome::OutcomeUnknown, ErrorKind::ConnectionLost, cause)
}
