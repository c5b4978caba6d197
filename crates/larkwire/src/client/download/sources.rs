//! The fetches of one response, read side by side.
//!
//! Each is checked against all that the app has read, and dropped if it differs. So whichever ends the body, what
//! the app has read is exactly that one's response. Past [`REPLAY_LIMIT`] a strong validator has to vouch for that, and
//! only the last bytes are checked. If the validator is one that two versions can share, the response is fetched from its
//! start, and checked against a hash.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use http::header::RETRY_AFTER;
use http::{HeaderMap, Response};
use http_body::{Body as _, Frame};
use ring::digest::{self, Digest, SHA256};

use super::identity::Identity;
use super::ranges::{Fit, Version};
use crate::client::link::Link;
use crate::client::upload::REPLAY_LIMIT;
use crate::{Body, Error, ErrorKind, Outcome};

/// How much of a long body is kept, and fetched twice. It may show a validator that two versions share, and it keeps the
/// range from being empty.
const OVERLAP_BYTES: usize = 4096;

pub(super) struct Sources {
    /// Oldest first. All but the newest are on links that have been left.
    open: Vec<Source>,
    identity: Identity,
    /// All that the app has read, or the end of a long body. `None` once it cannot be matched against another response.
    kept: Option<VecDeque<Bytes>>,
    kept_bytes: usize,
    /// The hash of all that came before `kept`, if the validator cannot vouch for that.
    earlier: Option<digest::Context>,
    delivered_bytes: u64,
}

/// What reading brought.
pub(super) enum Read {
    /// What the app has not read before, or the body's end.
    Next(Option<Frame<Bytes>>),
    /// The newest source has repeated more of what the app has read, as it was asked to.
    Repeated,
    /// The newest source has failed, and is gone.
    Failed(Link, Error),
    /// The newest source has given all of a part that ends before the body does, and is gone.
    Spent(Link),
    /// The newest source is not the same response, and is gone.
    Differed,
}

struct Source {
    link: Link,
    body: Body,
    /// How much the app had read when it was added.
    joined_at: u64,
    /// How much `body` has yet to repeat that can no longer be checked.
    unchecked: u64,
    /// What those bytes are checked against all the same, once they have all come.
    proof: Option<Proof>,
    /// What the app has read after that, and `body` has yet to repeat.
    to_skip: VecDeque<Bytes>,
    /// What is left of the length that it must have, where no `content-length` holds it to that.
    owed: Option<u64>,
    /// Its end is not the body's.
    is_short: bool,
    /// Whether it is read to its end first. Passing any of it on would drop an older source, which may be the only
    /// one of the right length.
    is_on_trial: bool,
    /// What it brought on trial, with `None` for its end.
    read_ahead: VecDeque<Option<Frame<Bytes>>>,
}

/// The bytes that a source must begin with, though they are no longer kept.
struct Proof {
    due: Digest,
    so_far: digest::Context,
}

impl Sources {
    pub(super) fn new(identity: Identity, body: Body, link: Link, is_repeatable: bool) -> Self {
        let open = vec![Source::new(link, body)];
        let needs_proof = identity.version.as_ref().is_some_and(Version::is_made_of_metadata);
        let earlier = needs_proof.then(|| digest::Context::new(&SHA256));
        let kept = is_repeatable.then(VecDeque::new);
        Self { open, identity, kept, kept_bytes: 0, earlier, delivered_bytes: 0 }
    }

    /// The link of the newest source, unless none is left.
    pub(super) fn link(&self) -> Option<&Link> {
        self.open.last().map(|source| &source.link)
    }

    /// Whether another fetch could still be checked.
    pub(super) fn takes_more(&self) -> bool {
        self.kept.is_some()
    }

    pub(super) fn delivered_bytes(&self) -> u64 {
        self.delivered_bytes
    }

    /// Where the bytes begin that another fetch is checked against.
    fn kept_from(&self) -> u64 {
        self.delivered_bytes - self.kept_bytes as u64
    }

    /// Whether the app has read so much that only a range can continue it.
    pub(super) fn is_long(&self) -> bool {
        self.takes_more() && self.kept_from() > 0
    }

    /// Whether the response is long or may turn out so, and can go on at any point.
    pub(super) fn may_be_long(&self) -> bool {
        let Identity { version, length, .. } = &self.identity;
        self.takes_more() && version.is_some() && length.is_none_or(|length| length > REPLAY_LIMIT as u64)
    }

    /// The headers for another fetch. A short response is asked for whole, which any cache can answer.
    pub(super) fn ask_for_the_rest(&self) -> HeaderMap {
        match &self.identity.version {
            Some(version) if self.is_long() && self.earlier.is_none() => version.ask_from(self.kept_from()),
            _ => HeaderMap::new(),
        }
    }

    pub(super) fn add(&mut self, response: Response<Body>, link: Link) -> Result<(), Error> {
        let other = Identity::of(&response, Version::of(&response));
        let Some(fit) = self.fit(&other) else {
            let is_refusal = !response.status().is_success() && response.status() != self.identity.status;
            return Err(if is_refusal { refused(&response) } else { changed() });
        };
        let to_skip = self.kept.clone().ok_or_else(changed)?;
        let unchecked = self.kept_from().checked_sub(fit.start).ok_or_else(changed)?;
        let owed = if other.length.is_some() && other.length == fit.length { None } else { fit.length };
        if fit.is_short && fit.length <= Some(self.delivered_bytes - fit.start) {
            return Err(changed());
        }
        let is_a_part = fit.start > 0;
        let proof = match &self.earlier {
            Some(_) if is_a_part => return Err(changed()),
            Some(earlier) if unchecked > 0 => {
                Some(Proof { due: earlier.clone().finish(), so_far: digest::Context::new(&SHA256) })
            }
            _ => None,
        };
        if is_a_part {
            // It need not catch up, and two would share the link.
            self.open.clear();
        }
        self.open.push(Source {
            joined_at: self.delivered_bytes,
            unchecked,
            proof,
            to_skip,
            owed,
            is_short: fit.is_short,
            is_on_trial: !is_a_part && owed.is_some_and(|length| length <= REPLAY_LIMIT as u64),
            ..Source::new(link, response.into_body())
        });
        Ok(())
    }

    /// A short response is often made for one request, so its head must match too.
    fn fit(&self, other: &Identity) -> Option<Fit> {
        if self.kept_from() == 0 && self.identity.admits(other) {
            return Some(Fit { start: 0, length: self.identity.length.or(other.length), is_short: false });
        }
        if self.identity.length.unwrap_or(self.delivered_bytes) <= REPLAY_LIMIT as u64 {
            return None;
        }
        self.identity.version.as_ref()?.fit(other.version.as_ref()?)
    }

    /// Drops the sources that an older one has left far behind, and says whether there were any.
    pub(super) fn drop_the_outrun(&mut self) -> bool {
        let is_outrun = |source: &Source| self.delivered_bytes - source.joined_at > REPLAY_LIMIT as u64;
        let any = self.open.iter().skip(1).any(is_outrun);
        if any {
            self.open.truncate(1);
        }
        any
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
                Poll::Ready(Read::Repeated) => return Poll::Ready(Read::Repeated),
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
        self.delivered_bytes += frame.data_ref().map_or(0, Bytes::len) as u64;
        let is_long = self.delivered_bytes > REPLAY_LIMIT as u64;
        match (&mut self.kept, frame.data_ref()) {
            (Some(kept), Some(data)) if !is_long || self.identity.version.is_some() => {
                kept.push_back(data.clone());
                self.kept_bytes += data.len();
                while is_long && self.kept_bytes > OVERLAP_BYTES {
                    let first = kept.front_mut().expect("the bytes are in it");
                    let surplus = first.len().min(self.kept_bytes - OVERLAP_BYTES);
                    if let Some(earlier) = &mut self.earlier {
                        earlier.update(&first[..surplus]);
                    }
                    first.advance(surplus);
                    self.kept_bytes -= surplus;
                    kept.pop_front_if(|first| first.is_empty());
                }
                self.open[1..].iter_mut().for_each(|newer| newer.to_skip.push_back(data.clone()));
            }
            _ => {
                self.kept = None;
                self.open.truncate(1);
            }
        }
    }
}

impl Source {
    fn new(link: Link, body: Body) -> Self {
        Self {
            link,
            body,
            joined_at: 0,
            unchecked: 0,
            proof: None,
            to_skip: VecDeque::new(),
            owed: None,
            is_short: false,
            is_on_trial: false,
            read_ahead: VecDeque::new(),
        }
    }

    fn poll_read(&mut self, cx: &mut Context<'_>) -> Poll<Read> {
        Poll::Ready(loop {
            match ready!(self.poll_after_trial(cx)) {
                Err(loss) => break loss,
                Ok(frame) => match frame.map(Frame::into_data) {
                    Some(Ok(data)) => match self.skip(data) {
                        None => break Read::Differed,
                        Some(_) if self.proof.is_some() => break Read::Repeated,
                        Some(rest) if rest.is_empty() => {}
                        Some(rest) => break Read::Next(Some(Frame::data(rest))),
                    },
                    _ if !self.to_skip.is_empty() => break Read::Differed,
                    _ if self.is_short => break Read::Spent(self.link.clone()),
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
        let unchecked = self.unchecked.min(data.len() as u64);
        self.unchecked -= unchecked;
        if let Some(proof) = &mut self.proof {
            proof.so_far.update(&data[..unchecked as usize]);
        }
        if let Some(Proof { due, so_far }) = self.proof.take_if(|_| self.unchecked == 0)
            && so_far.finish().as_ref() != due.as_ref()
        {
            return None;
        }
        data.advance(unchecked as usize);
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

fn refused(response: &Response<Body>) -> Error {
    let cause =
        format!("the response was cut short, and was answered {} when fetched again", response.status());
    let error =
        Error::new(Outcome::OutcomeUnknown, ErrorKind::Rejected, cause).with_status(response.status());
    match response.headers().get(RETRY_AFTER) {
        Some(wait) => error.with_refusal(HeaderMap::from_iter([(RETRY_AFTER, wait.clone())]), Bytes::new()),
        None => error,
    }
}

pub(super) fn changed() -> Error {
    let cause = "the response was cut short, and was different when fetched again";
    Error::new(Outcome::OutcomeUnknown, ErrorKind::ConnectionLost, cause)
}
