//! A request body that can be sent more than once.

mod declared;
mod read_ahead;

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_util::stream;
use http::HeaderMap;
use http_body::{Body as _, Frame, SizeHint};
use http_body_util::StreamBody;
use larkwire_runtime::file::Snapshot;
use parking_lot::Mutex;
use tokio::time::Instant;

use self::declared::held_to_its_length;
use self::read_ahead::read_ahead;
use super::record::Log;
use crate::{Body, Error, ErrorKind, Outcome};

/// The most bytes of a streamed body that are kept so that its request can be sent again.
///
/// Past this, a request whose edge fails ends in an error. A body in memory or [from a file](Body::from_file)
/// has no such limit.
pub const REPLAY_LIMIT: usize = 256 * 1024;

/// Neighbours that are this short together are kept as one, so that their handles take little.
const JOINED_BYTES: usize = 512;

/// A request extension that replaces [`REPLAY_LIMIT`].
#[derive(Clone, Copy, Debug)]
pub struct ReplayLimit(pub usize);

impl Default for ReplayLimit {
    fn default() -> Self {
        Self(REPLAY_LIMIT)
    }
}

/// Whether a request's body can be sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Replay {
    /// Any number of attempts can have it at once.
    Shared,
    /// Its source is still open, so a new attempt takes the rest from those before it.
    Exclusive,
    Gone,
}

#[derive(Clone)]
pub(super) enum Upload {
    Memory(Bytes),
    File(Snapshot),
    /// A stream is passed on as it comes, and its first [`ReplayLimit`] bytes are kept.
    Stream(Arc<Mutex<Recording>>),
}

pub(super) struct Recording {
    source: Body,
    length: Option<u64>,
    /// All that `source` has given, or `None` once that is too much or it has failed.
    kept: Option<Vec<Kept>>,
    /// How much `source` has given.
    kept_bytes: usize,
    limit: usize,
    ended: bool,
    /// Only the latest attempt may read, or two would each get a part of the stream.
    attempt: u32,
    /// That attempt still has its body.
    is_read: bool,
}

#[derive(Clone)]
enum Kept {
    Data(Bytes),
    Trailers(HeaderMap),
}

impl Default for Upload {
    fn default() -> Self {
        Self::Memory(Bytes::new())
    }
}

impl Upload {
    /// Holds `body` to its length, and takes it into memory where that is cheap.
    pub(super) async fn settle(body: Body, headers: &HeaderMap, deadline: Instant) -> Result<Body, Error> {
        if body.as_file().is_some() {
            return Ok(body);
        }
        let body = held_to_its_length(body, headers);
        match (body.as_bytes(), body.size_hint().exact()) {
            (None, Some(length)) => Box::pin(read_ahead(body, length, deadline)).await,
            _ => Ok(body),
        }
    }

    pub(super) fn new(source: Body, ReplayLimit(limit): ReplayLimit) -> Self {
        if let Some(bytes) = source.as_bytes() {
            return Self::Memory(bytes.clone());
        }
        if let Some(file) = source.as_file() {
            return Self::File(file.clone());
        }
        let length = source.size_hint().exact();
        let recording = Recording {
            source,
            length,
            kept: Some(Vec::new()),
            kept_bytes: 0,
            limit,
            ended: false,
            attempt: 0,
            is_read: false,
        };
        Self::Stream(Arc::new(Mutex::new(recording)))
    }

    /// Says that no further attempt will come. A stream's source is then dropped as soon as the last has let go of it,
    /// which tells whoever feeds it.
    pub(super) fn end_replays(&self) {
        if let Self::Stream(recording) = self {
            Recording::update(recording, |recording| recording.kept = None);
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        matches!(self, Self::Memory(bytes) if bytes.is_empty())
    }

    pub(super) fn state(&self) -> Replay {
        let Self::Stream(recording) = self else { return Replay::Shared };
        let recording = recording.lock();
        match recording.kept {
            None => Replay::Gone,
            Some(_) if recording.has_ended() => Replay::Shared,
            Some(_) => Replay::Exclusive,
        }
    }

    /// Whether it can be sent again however much of it is read.
    pub(super) fn is_sure_to_be_kept(&self) -> bool {
        let Self::Stream(recording) = self else { return true };
        let recording = recording.lock();
        recording.kept.is_some()
            && (recording.has_ended()
                || recording.length.is_some_and(|length| length <= recording.limit as u64))
    }

    /// Whether the source has given all that it has, so that two attempts need not share it.
    pub(super) fn has_ended(&self) -> bool {
        match self {
            Self::Memory(_) | Self::File(_) => true,
            Self::Stream(recording) => recording.lock().has_ended(),
        }
    }

    /// The body from its start, unless that is gone. `log` is told how much of it is read.
    pub(super) fn replay(&self, log: &Log) -> Result<Body, Error> {
        match self {
            Self::Memory(bytes) => {
                log.note_upload(bytes.len() as u64);
                Ok(bytes.clone().into())
            }
            Self::File(file) => {
                file.check().map_err(|error| error.with_outcome(Outcome::NotProcessed))?;
                let log = log.clone();
                Ok(Body::new(file.read(move |bytes| log.note_upload(bytes))))
            }
            Self::Stream(shared) => {
                let mut recording = shared.lock();
                let Some(kept) = recording.kept.clone() else {
                    let cause = "the body is too long to send again";
                    return Err(Error::new(Outcome::NotProcessed, ErrorKind::TooLarge, cause));
                };
                recording.attempt += 1;
                recording.is_read = true;
                let reader = Reader {
                    recording: shared.clone(),
                    attempt: recording.attempt,
                    backlog: kept.into_iter(),
                    remaining: recording.length,
                    log: log.clone(),
                };
                drop(recording);
                Ok(Body::new(reader))
            }
        }
    }
}

impl Recording {
    /// Makes `change`, and drops the source if nothing can read it any more.
    fn update(shared: &Mutex<Self>, change: impl FnOnce(&mut Self)) {
        let mut recording = shared.lock();
        change(&mut recording);
        if recording.kept.is_none() && !recording.is_read && !recording.has_ended() {
            let closed =
                Error::new(Outcome::OutcomeUnknown, ErrorKind::Body, "the request's body was cut short");
            let closed = Body::new(StreamBody::new(stream::iter([Err::<Frame<Bytes>, _>(closed)])));
            let source = std::mem::replace(&mut recording.source, closed);
            drop(recording);
            drop(source);
        }
    }

    fn has_ended(&self) -> bool {
        self.ended || self.source.is_end_stream()
    }

    fn keep(&mut self, frame: Option<&Result<Frame<Bytes>, Error>>) {
        let kept = match frame {
            None => return self.ended = true,
            Some(Err(_)) => None,
            Some(Ok(frame)) => match frame.data_ref() {
                Some(data) if data.is_empty() => return,
                Some(data) => {
                    self.kept_bytes = self.kept_bytes.saturating_add(data.len());
                    (self.kept_bytes <= self.limit).then(|| Kept::Data(data.clone()))
                }
                None => frame.trailers_ref().cloned().map(Kept::Trailers),
            },
        };
        match (&mut self.kept, kept) {
            (Some(all), Some(kept)) => match (all.last_mut(), &kept) {
                (Some(Kept::Data(last)), Kept::Data(data)) if last.len() + data.len() <= JOINED_BYTES => {
                    *last = [&last[..], data].concat().into();
                }
                _ => all.push(kept),
            },
            _ => self.kept = None,
        }
    }
}

/// One attempt's view of a stream: what earlier attempts read, and then the rest.
struct Reader {
    recording: Arc<Mutex<Recording>>,
    attempt: u32,
    backlog: std::vec::IntoIter<Kept>,
    remaining: Option<u64>,
    log: Log,
}

impl Reader {
    fn poll_next(&mut self, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        match self.backlog.next() {
            Some(Kept::Data(data)) => return Poll::Ready(Some(Ok(Frame::data(data)))),
            Some(Kept::Trailers(trailers)) => return Poll::Ready(Some(Ok(Frame::trailers(trailers)))),
            None => {}
        }
        let mut recording = self.recording.lock();
        if recording.attempt != self.attempt {
            let cause = "a later attempt has taken over the request's body";
            return Poll::Ready(Some(Err(Error::new(Outcome::OutcomeUnknown, ErrorKind::Body, cause))));
        }
        if recording.ended {
            return Poll::Ready(None);
        }
        let frame = ready!(Pin::new(&mut recording.source).poll_frame(cx));
        recording.keep(frame.as_ref());
        self.log.note_upload(recording.kept_bytes as u64);
        Poll::Ready(frame)
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        Recording::update(&self.recording, |recording| {
            recording.is_read &= recording.attempt != self.attempt
        });
    }
}

impl http_body::Body for Reader {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        self.poll_next(cx).map_ok(|frame| {
            let read = frame.data_ref().map_or(0, |data| data.len() as u64);
            self.remaining = self.remaining.map(|remaining| remaining.saturating_sub(read));
            frame
        })
    }

    fn is_end_stream(&self) -> bool {
        let recording = self.recording.lock();
        let is_current = recording.attempt == self.attempt;
        is_current && self.backlog.len() == 0 && recording.has_ended()
    }

    fn size_hint(&self) -> SizeHint {
        self.remaining.map(SizeHint::with_exact).unwrap_or_default()
    }
}
