//! What became of each request, whether it was answered, failed or was cancelled.

use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderMap, Method, Response, StatusCode, Uri, Version};
use http_body::{Body as _, Frame, SizeHint};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::broadcast;
use tokio::sync::broadcast::error::RecvError;
use tokio::time::Instant;

use crate::{Body, Error, ErrorKind, Outcome};

/// How many records wait for a reader that is behind.
const BACKLOG: usize = 4096;

/// How one request went. Each time runs from when the client accepted it.
///
/// [`Client::records`](crate::Client::records) gives that of every request, and a [`Recorder`] that of one.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Record {
    /// The request's method.
    pub method: Method,
    /// The request's URI. Its query may hold a credential.
    pub uri: Uri,
    /// Each time that it was sent, the first first. There is none if it never left.
    pub attempts: Vec<Attempt>,
    /// The index of the attempt that gave the app its response, or the last part of its body.
    pub answered_by: Option<usize>,
    /// The status of that response.
    pub status: Option<StatusCode>,
    /// Until that response's head had arrived.
    pub head: Option<Duration>,
    /// Until the request had ended, with its response's body.
    pub ended: Option<Duration>,
    /// How it ended, or `None` while it is open.
    pub ending: Option<Ending>,
    /// The request's header bytes: compressed if it was answered over HTTP/3, and else names plus values.
    pub request_header_bytes: u64,
    /// The bytes of the request's body that have been handed to a connection, counted once however often they were sent.
    pub request_body_bytes: u64,
    /// The names plus values of the response's headers.
    pub response_header_bytes: u64,
    /// The bytes of the response's body that the app has been given.
    pub response_body_bytes: u64,
}

/// How a request ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The app got a whole response, of any status.
    Complete,
    /// The app got an error, in place of the response or within its body.
    Failed(Outcome, ErrorKind),
    /// The app dropped the request, or its response's body before the end.
    Cancelled,
}

/// One sending of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Attempt {
    /// The server that it went to.
    pub edge: SocketAddr,
    /// The HTTP version spoken with that server.
    pub protocol: Version,
    /// The connection's round trip when the attempt ended, or else when it left. Early data leaves before that is known.
    pub round_trip: Option<Duration>,
    /// Whether the connection was older than the request.
    pub reused_connection: bool,
    /// Until it began to wait for a connection, after any pause or earlier attempt.
    pub began: Duration,
    /// Until it had one: DNS, the handshake, and any wait for a network.
    pub connected: Duration,
    /// Until it left, after any question that had to be answered first.
    pub sent: Duration,
    /// Until it had a response's head, or had failed.
    pub ended: Option<Duration>,
    /// What came of it, or `None` if it is open or was dropped.
    pub result: Option<AttemptResult>,
}

/// What came of an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttemptResult {
    /// A response, which may have been an edge's refusal that the app never saw.
    Answered(StatusCode),
    /// No response.
    Failed(ErrorKind),
}

/// A request extension that gives the request's [`Record`], also once it has failed or been dropped. Keep a clone of it.
#[derive(Clone, Debug, Default)]
pub struct Recorder(Arc<Mutex<Option<Log>>>);

/// The records of a client's requests, in the order of their ends. See [`Client::records`](crate::Client::records).
#[derive(Debug)]
pub struct Records {
    receiver: broadcast::Receiver<Arc<Record>>,
    missed: u64,
}

/// Where one client's records go. It holds nothing until an app asks for them.
#[derive(Clone, Default)]
pub(super) struct Readers(Arc<OnceLock<broadcast::Sender<Arc<Record>>>>);

/// One request's record, while it is written.
#[derive(Clone, Debug)]
pub(super) struct Log(Arc<(Instant, Mutex<Record>)>);

/// Ends a record, exactly once. If it is dropped first, the request has been cancelled.
pub(super) struct Closer {
    log: Log,
    /// `None` once the record has ended.
    readers: Option<Readers>,
}

/// A response's body, whose end is that of its record.
struct Recorded {
    body: Body,
    closer: Closer,
}

impl Recorder {
    /// The record so far, or `None` until the request has been sent. Of a request's clones, it follows the last to be sent.
    pub fn read(&self) -> Option<Record> {
        self.0.lock().as_ref().map(|log| log.record().clone())
    }

    pub(super) fn follow(&self, log: &Log) {
        *self.0.lock() = Some(log.clone());
    }
}

impl Records {
    /// Waits for the next request's end. It gives `None` once the client and its requests are gone.
    pub async fn next(&mut self) -> Option<Record> {
        loop {
            match self.receiver.recv().await {
                Ok(record) => return Some(Arc::unwrap_or_clone(record)),
                Err(RecvError::Lagged(missed)) => self.missed += missed,
                Err(RecvError::Closed) => return None,
            }
        }
    }

    /// How many records have been skipped, since more than 4,096 were waiting.
    pub fn missed(&self) -> u64 {
        self.missed
    }
}

impl crate::Client {
    /// For a wrapper that waits for a [peer](Self::peer) before it sends: the record of a request that has ended in that wait.
    #[doc(hidden)]
    pub fn record_unsent(&self, method: &Method, uri: &Uri, waited: Duration, ending: Ending) {
        let log = Log::new(method, uri);
        log.record().ended = Some(waited);
        Closer::new(log, self.routes.context().readers.clone()).end(ending);
    }
}

impl Readers {
    pub(super) fn add(&self) -> Records {
        let sender = self.0.get_or_init(|| broadcast::Sender::new(BACKLOG));
        Records { receiver: sender.subscribe(), missed: 0 }
    }

    fn tell(&self, record: &Record) {
        if let Some(sender) = self.0.get()
            && sender.receiver_count() > 0
        {
            _ = sender.send(Arc::new(record.clone()));
        }
    }
}

impl Log {
    pub(super) fn new(method: &Method, uri: &Uri) -> Self {
        let record = Record {
            method: method.clone(),
            uri: uri.clone(),
            attempts: Vec::new(),
            answered_by: None,
            status: None,
            head: None,
            ended: None,
            ending: None,
            request_header_bytes: 0,
            request_body_bytes: 0,
            response_header_bytes: 0,
            response_body_bytes: 0,
        };
        Self(Arc::new((Instant::now(), Mutex::new(record))))
    }

    pub(super) fn accepted(&self) -> Instant {
        self.0.0
    }

    pub(super) fn elapsed(&self) -> Duration {
        self.accepted().elapsed()
    }

    pub(super) fn record(&self) -> MutexGuard<'_, Record> {
        self.0.1.lock()
    }

    /// Gives the attempt's index.
    pub(super) fn add(&self, attempt: Attempt) -> usize {
        let attempts = &mut self.record().attempts;
        // Nearly every request has one.
        attempts.reserve_exact(usize::from(attempts.is_empty()));
        attempts.push(attempt);
        attempts.len() - 1
    }

    pub(super) fn end_attempt(&self, index: usize, result: AttemptResult, round_trip: Duration) {
        let attempt = &mut self.record().attempts[index];
        attempt.ended = Some(self.elapsed());
        attempt.result = Some(result);
        attempt.round_trip = Some(round_trip);
    }

    /// Notes that so much of the request's body has been read, by any one attempt.
    pub(super) fn note_upload(&self, bytes: u64) {
        let mut record = self.record();
        record.request_body_bytes = record.request_body_bytes.max(bytes);
    }
}

impl Closer {
    pub(super) fn new(log: Log, readers: Readers) -> Self {
        Self { log, readers: Some(readers) }
    }

    /// Ends the record with `result`, or has its body do so.
    pub(super) fn follow(mut self, result: Result<Response<Body>, Error>) -> Result<Response<Body>, Error> {
        let response = result.inspect_err(|error| self.fail(error))?;
        let length = match response.body().as_bytes() {
            Some(bytes) => bytes.len(),
            None if response.body().is_end_stream() => 0,
            None => return Ok(response.map(|body| Body::new(Recorded { body, closer: self }))),
        };
        self.log.record().response_body_bytes = length as u64;
        self.end(Ending::Complete);
        Ok(response)
    }

    fn fail(&mut self, error: &Error) {
        self.end(Ending::Failed(error.outcome(), error.kind()));
    }

    fn end(&mut self, ending: Ending) {
        let Some(readers) = self.readers.take() else { return };
        let mut record = self.log.record();
        record.ended.get_or_insert_with(|| self.log.elapsed());
        record.ending = Some(ending);
        readers.tell(&record);
    }
}

impl Drop for Closer {
    fn drop(&mut self) {
        self.end(Ending::Cancelled);
    }
}

impl http_body::Body for Recorded {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        let Self { body, closer } = self.get_mut();
        let next = ready!(Pin::new(&mut *body).poll_frame(cx));
        match &next {
            Some(Ok(frame)) => {
                closer.log.record().response_body_bytes += frame.data_ref().map_or(0, Bytes::len) as u64;
                // A reader that knows the length may stop here, and so may one that has the trailers.
                if body.size_hint().exact() == Some(0) || frame.is_trailers() {
                    closer.log.record().ended = Some(closer.log.elapsed());
                }
            }
            Some(Err(error)) => closer.fail(error),
            None => closer.end(Ending::Complete),
        }
        Poll::Ready(next)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for Recorded {
    fn drop(&mut self) {
        if self.body.size_hint().exact() == Some(0) || self.closer.log.record().ended.is_some() {
            self.closer.end(Ending::Complete);
        }
    }
}

/// Names plus values.
pub(super) fn raw_size(headers: &HeaderMap) -> u64 {
    headers.iter().map(|(name, value)| (name.as_str().len() + value.len()) as u64).sum()
}
