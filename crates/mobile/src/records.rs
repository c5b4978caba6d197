//! What became of each request, for an app's telemetry.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use larkwire::Outcome;
use larkwire::client::{Attempt, AttemptResult, Ending, Record};
use tokio::sync::Mutex;
use tokio_util::sync::CancellationToken;

use crate::metrics::ms;
use crate::per_process::PerProcess;
use crate::{Cause, Client, metrics, runtime};

/// How one request went. Each time runs from when the client accepted it.
#[derive(uniffi::Record)]
pub struct RequestRecord {
    /// The request's method.
    pub method: String,
    /// The request's URL. Its query may hold a credential.
    pub url: String,
    /// How it has ended.
    pub ending: RequestEnding,
    /// What went wrong, if it has failed.
    pub failure: Option<Cause>,
    /// The status of the response that the app got.
    pub status: Option<i32>,
    /// Each time that it was sent, the first first. There is none if it never left.
    pub attempts: Vec<AttemptRecord>,
    /// Until the response's head had arrived.
    pub head_ms: Option<f64>,
    /// Until the request had ended, with its response's body.
    pub ended_ms: Option<f64>,
    /// The request's header bytes: compressed if it was answered over HTTP/3, and else names plus values.
    pub request_header_bytes: i64,
    /// The bytes of the request's body that have been handed to a connection, counted once however often they were sent.
    pub request_body_bytes: i64,
    /// The names plus values of the response's headers.
    pub response_header_bytes: i64,
    /// The bytes of the response's body so far, before any unpacking.
    pub response_body_bytes: i64,
}

/// How a request has ended.
#[derive(Clone, Copy, uniffi::Enum)]
pub enum RequestEnding {
    /// It has not yet.
    Ongoing,
    /// The app got a whole response, of any status.
    Complete,
    /// It has failed, and provably never ran.
    NotProcessed,
    /// It has failed, and may have run.
    OutcomeUnknown,
    /// The app has cancelled it, or has left its response's body before the end.
    Cancelled,
}

/// One sending of a request.
#[derive(uniffi::Record)]
pub struct AttemptRecord {
    /// The server that it went to, as `IP:PORT`.
    pub edge: String,
    /// The major version of HTTP spoken with it.
    pub http_version: i32,
    /// The connection's round trip. Early data leaves before that is known.
    pub round_trip_ms: Option<f64>,
    /// Whether the connection was older than the request.
    pub reused_connection: bool,
    /// Until it began to wait for a connection, after any pause or earlier attempt.
    pub began_ms: f64,
    /// Until it had one: DNS, the handshake, and any wait for a network.
    pub connected_ms: f64,
    /// Until it left, after any question that had to be answered first.
    pub sent_ms: f64,
    /// Until it had a response's head, or had failed. There is none if it is open or was dropped.
    pub ended_ms: Option<f64>,
    /// That of its response, which may have been an edge's refusal that the app never saw.
    pub status: Option<i32>,
    /// Why it got no response.
    pub failure: Option<Cause>,
}

/// The records of a client's requests, in the order of their ends.
#[derive(uniffi::Object)]
pub struct Records {
    inner: PerProcess<(Mutex<larkwire::client::Records>, CancellationToken)>,
    missed: AtomicI64,
}

#[uniffi::export]
impl Client {
    /// The record of each request that ends from now on, failed and cancelled ones too.
    pub fn records(&self) -> Records {
        let records = Mutex::new(self.inner().records());
        Records { inner: PerProcess::of((records, CancellationToken::new())), missed: AtomicI64::new(0) }
    }

    /// For the bindings' own use: a request has failed while it waited for its server, or with no `failure` was cancelled.
    pub fn record_unsent(&self, method: &str, url: &str, waited_ms: i64, failure: Option<Cause>) {
        let (Ok(method), Ok(uri)) = (method.parse(), url.parse()) else { return };
        let waited = Duration::from_millis(waited_ms.try_into().unwrap_or(0));
        let ending = failure.map_or(Ending::Cancelled, |it| Ending::Failed(Outcome::NotProcessed, it.into()));
        self.inner().record_unsent(&method, &uri, waited, ending);
    }
}

#[uniffi::export]
impl Records {
    /// Waits for the next request's end. It gives nothing after `stop`, after a fork, or once the client is gone.
    pub async fn next_record(&self) -> Option<RequestRecord> {
        let (records, stopped) = self.inner.get()?;
        let next = async {
            let mut records = records.lock().await;
            let record = records.next().await;
            self.missed.store(records.missed().cast_signed(), Relaxed);
            record
        };
        runtime::for_app(stopped.run_until_cancelled(next)).await?.map(RequestRecord::from)
    }

    /// How many records have been skipped, since more than 4,096 were waiting.
    pub fn missed(&self) -> i64 {
        self.missed.load(Relaxed)
    }

    /// Ends every wait for a record.
    pub fn stop(&self) {
        self.inner.get().inspect(|(_, stopped)| stopped.cancel());
    }
}

impl From<Record> for RequestRecord {
    fn from(record: Record) -> Self {
        let (ending, failure) = match record.ending {
            None => (RequestEnding::Ongoing, None),
            Some(Ending::Complete) => (RequestEnding::Complete, None),
            Some(Ending::Cancelled) => (RequestEnding::Cancelled, None),
            Some(Ending::Failed(Outcome::NotProcessed, kind)) => {
                (RequestEnding::NotProcessed, Some(kind.into()))
            }
            Some(Ending::Failed(Outcome::OutcomeUnknown, kind)) => {
                (RequestEnding::OutcomeUnknown, Some(kind.into()))
            }
        };
        Self {
            method: record.method.to_string(),
            url: record.uri.to_string(),
            ending,
            failure,
            status: record.status.map(|status| status.as_u16().into()),
            attempts: record.attempts.into_iter().map(AttemptRecord::from).collect(),
            head_ms: record.head.map(ms),
            ended_ms: record.ended.map(ms),
            request_header_bytes: record.request_header_bytes.cast_signed(),
            request_body_bytes: record.request_body_bytes.cast_signed(),
            response_header_bytes: record.response_header_bytes.cast_signed(),
            response_body_bytes: record.response_body_bytes.cast_signed(),
        }
    }
}

impl From<Attempt> for AttemptRecord {
    fn from(attempt: Attempt) -> Self {
        let (status, failure) = match attempt.result {
            None => (None, None),
            Some(AttemptResult::Answered(status)) => (Some(status.as_u16().into()), None),
            Some(AttemptResult::Failed(kind)) => (None, Some(kind.into())),
        };
        Self {
            edge: attempt.edge.to_string(),
            http_version: metrics::major(attempt.protocol),
            round_trip_ms: attempt.round_trip.map(ms),
            reused_connection: attempt.reused_connection,
            began_ms: ms(attempt.began),
            connected_ms: ms(attempt.connected),
            sent_ms: ms(attempt.sent),
            ended_ms: attempt.ended.map(ms),
            status,
            failure,
        }
    }
}
