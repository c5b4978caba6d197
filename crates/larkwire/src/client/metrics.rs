//! What an app can measure: each response's timings and sizes, and a client's counts.

use std::net::SocketAddr;
use std::time::Duration;

use http::Version;

use super::record::{Ending, Log, Record};

/// A response extension that gives the request's [`Metrics`]. A clone goes on counting while the body is read.
///
/// ```no_run
/// # async fn run(response: http::Response<larkwire::Body>) -> Result<(), larkwire::Error> {
/// let meter = response.extensions().get::<larkwire::client::Meter>().unwrap().clone();
/// response.into_body().bytes(1 << 20).await?;
/// println!("{:?} over {:?}", meter.read().finished, meter.read().protocol);
/// # Ok(()) }
/// ```
#[derive(Clone, Debug)]
pub struct Meter(Log);

/// A summary of an answered request's [`Record`]. Each time runs from when the client accepted the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Metrics {
    /// The server that sent the response, or the latest one if its body was fetched again.
    pub edge: SocketAddr,
    /// The HTTP version spoken with that server.
    pub protocol: Version,
    /// How many times the request was sent.
    pub attempts: u32,
    /// Whether the first attempt found a connection that was already open.
    pub reused_connection: bool,
    /// Until the first attempt had a connection: DNS, the handshake, and any wait for a network.
    pub sent: Duration,
    /// Until the response's head had arrived.
    pub head: Duration,
    /// Until the app had read the body to its end.
    pub finished: Option<Duration>,
    /// The request's header bytes as sent: compressed over HTTP/3, and names plus values over TCP.
    pub request_header_bytes: u64,
    /// The bytes of the request's body, counted once however often they were sent.
    pub request_body_bytes: u64,
    /// The names plus values of the response's headers.
    pub response_header_bytes: u64,
    /// The bytes of the response's body that the app has read.
    pub response_body_bytes: u64,
}

impl Meter {
    pub(super) fn of(log: Log) -> Self {
        Self(log)
    }

    /// The figures so far.
    pub fn read(&self) -> Metrics {
        let record = self.0.record();
        let (Some(answered_by), Some(head)) = (record.answered_by, record.head) else {
            unreachable!("only a response has a meter")
        };
        Metrics {
            edge: record.attempts[answered_by].edge,
            protocol: record.attempts[answered_by].protocol,
            attempts: record.attempts.len() as u32,
            reused_connection: record.attempts[0].reused_connection,
            sent: record.attempts[0].connected,
            head,
            finished: match record.ending {
                None | Some(Ending::Complete) => record.ended,
                Some(Ending::Failed(..) | Ending::Cancelled) => None,
            },
            request_header_bytes: record.request_header_bytes,
            request_body_bytes: record.request_body_bytes,
            response_header_bytes: record.response_header_bytes,
            response_body_bytes: record.response_body_bytes,
        }
    }

    /// All that is known of the request so far, with each of its attempts.
    pub fn record(&self) -> Record {
        self.0.record().clone()
    }
}

/// A response extension: how many attempts it took to get the response's head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempts(pub u32);

/// What a [`Client`](crate::Client) has had to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Stats {
    /// Handshakes started, over QUIC or TCP.
    pub dials: u64,
    /// Connections put to use.
    pub connections: u64,
    /// Those of them that ran over TCP.
    pub tcp_connections: u64,
    /// Times that a silent edge was left for one that answered.
    pub moves: u64,
    /// Attempts after a request's first.
    pub retries: u64,
}
