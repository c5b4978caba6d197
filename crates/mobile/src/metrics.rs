//! How a request went, for an app's telemetry.

use std::time::Duration;

use larkwire::client::Meter;

/// One request's timings and sizes. Each time runs from when the client accepted the request.
#[derive(uniffi::Record)]
pub struct Metrics {
    /// The server that answered, as `IP:PORT`.
    pub edge: String,
    /// The major version of HTTP spoken with it.
    pub http_version: i32,
    /// How many times the request was sent.
    pub attempts: i64,
    /// Whether the first attempt found a connection that was already open.
    pub reused_connection: bool,
    /// Until the first attempt had a connection: DNS, the handshake, and any wait for a network.
    pub sent_ms: f64,
    /// Until the response's head had arrived.
    pub head_ms: f64,
    /// Until the body had ended, if it has.
    pub finished_ms: Option<f64>,
    /// The request's header bytes as sent: compressed over HTTP/3, and names plus values over TCP.
    pub request_header_bytes: i64,
    /// The bytes of the request's body, counted once however often they were sent.
    pub request_body_bytes: i64,
    /// The names plus values of the response's headers.
    pub response_header_bytes: i64,
    /// The bytes of the response's body so far.
    pub response_body_bytes: i64,
}

impl Metrics {
    pub(crate) fn read(meter: &Meter) -> Self {
        let metrics = meter.read();
        Self {
            edge: metrics.edge.to_string(),
            http_version: major(metrics.protocol),
            attempts: metrics.attempts.into(),
            reused_connection: metrics.reused_connection,
            sent_ms: ms(metrics.sent),
            head_ms: ms(metrics.head),
            finished_ms: metrics.finished.map(ms),
            request_header_bytes: metrics.request_header_bytes.cast_signed(),
            request_body_bytes: metrics.request_body_bytes.cast_signed(),
            response_header_bytes: metrics.response_header_bytes.cast_signed(),
            response_body_bytes: metrics.response_body_bytes.cast_signed(),
        }
    }
}

pub(crate) fn meter<B>(response: &http::Response<B>) -> Meter {
    response.extensions().get::<Meter>().expect("the client gives every response a meter").clone()
}

pub(crate) fn ms(time: Duration) -> f64 {
    time.as_secs_f64() * 1000.0
}

pub(crate) fn major(version: http::Version) -> i32 {
    match version {
        http::Version::HTTP_3 => 3,
        http::Version::HTTP_2 => 2,
        _ => 1,
    }
}
