//! The fetches of one response, read side by side.
//!
//! Each is checked against all that the app has read, and dropped if it differs. So whichever ends the body, what
//! the app has read is exactly that one's response.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use http::header::{AGE, ALT_SVC, CACHE_STATUS, CONTENT_LENGTH, DATE};
use http::{HeaderMap, Response, StatusCode};
use http_body::{Body as _, Frame};

use super::link::Link;
use super::upload::REPLAY_LIMIT;
use crate::payment::VERDICT;
use crate::semantics;
use crate::shedding::{FULL, SHEDDING};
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
    /// What is left of the length that the app was told, where `body` has stated none of its own.
    owed: Option<u64>,
    /// Whether it is read to its end first. Passing any of it on would drop an older source, which may be the only
    /// one of the right length.
    is_on_trial: bool,
    /// What it brought on trial, with `None` for its end.
    read_ahead: VecDeque<Option<Frame<Bytes>>>,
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
        for name in [DATE, AGE, ALT_SVC, CACHE_STATUS, FULL, SHEDDING, VERDICT] {
            headers.remove(name);
        }
        let length = headers.remove(CONTENT_LENGTH).as_ref().and_then(semantics::number);
        Self { status: response.status(), headers, length }
    }

    fn admits(&self, other: &Self) -> bool {
        (self.status, &self.headers) == (other.status, &other.headers)
            && self.length.zip(other.length).is_none_or(|(own, others)| own == others)
    }
}

impl Sources {
    pub(super) fn new(identity: Identity, body: Body, link: Link, is_repeatable: bool) -> Self {
        let open = vec![Source::new(link, body, VecDeque::new(), None)];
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
        self.open.push(Source::new(link, response.into_body(), to_skip, owed));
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
    fn new(link: Link, body: Body, to_skip: VecDeque<Bytes>, owed: Option<u64>) -> Self {
        let is_on_trial = owed.is_some_and(|length| length <= REPLAY_LIMIT as u64);
        Self { link, body, to_skip, owed, is_on_trial, read_ahead: VecDeque::new() }
    }

    fn poll_read(&mut self, cx: &mut Context<'_>) -> Poll<Read> {
        Poll::Ready(loop {
            match ready!(self.poll_after_trial(cx)) {
                Err(loss) => break loss,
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

    fn poll_after_trial(&mut self, cx: &mut Context<'_>) -> Poll<Result<Option<Frame<Bytes>>, Read>> {
        while self.is_on_trial {
            let frame = ready!(self.poll_within_length(cx))?;
            self.is_on_trial = frame.is_some();
            self.read_ahead.push_back(frame);
        }
        self.read_ahead
            .pop_front()
            .map_or_else(|| self.poll_within_length(cx), |frame| Poll::Ready(Ok(frame)))
    }

    fn poll_within_length(&mut self, cx: &mut Context<'_>) -> Poll<Result<Option<Frame<Bytes>>, Read>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(cx)).transpose();
        let frame = frame.map_err(|error| Read::Failed(self.link.clone(), error))?;
        if let Some(owed) = &mut self.owed {
            match frame.as_ref().and_then(Frame::data_ref) {
                Some(data) => *owed = owed.checked_sub(data.len() as u64).ok_or(Read::Differed)?,
                None if *owed > 0 => return Poll::Ready(Err(Read::Differed)),
                None => {}
            }
        }
        Poll::Ready(Ok(frame))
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
