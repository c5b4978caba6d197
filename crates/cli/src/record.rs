//! A request's record, as `larkwire request --record` prints it.

use std::time::Duration;

use larkwire::client::{Attempt, AttemptResult, Ending, Record};
use larkwire::{ErrorKind, Outcome};
use serde_json::{Value, json};

pub(crate) fn to_json(record: &Record) -> Value {
    let (ending, failure) = match record.ending {
        Some(Ending::Complete) => ("complete", None),
        Some(Ending::Failed(Outcome::NotProcessed, kind)) => ("not_processed", Some(kind)),
        Some(Ending::Failed(Outcome::OutcomeUnknown, kind)) => ("outcome_unknown", Some(kind)),
        Some(Ending::Cancelled) | None => ("cancelled", None),
    };
    json!({
        "method": record.method.as_str(),
        "url": record.uri.to_string(),
        "ending": ending,
        "failure": failure.map(name),
        "status": record.status.map(u16::from),
        "head_ms": record.head.map(ms),
        "ended_ms": record.ended.map(ms),
        "request_header_bytes": record.request_header_bytes,
        "request_body_bytes": record.request_body_bytes,
        "response_header_bytes": record.response_header_bytes,
        "response_body_bytes": record.response_body_bytes,
        "attempts": Vec::from_iter(record.attempts.iter().map(attempt)),
    })
}

fn attempt(attempt: &Attempt) -> Value {
    let (status, failure) = match attempt.result {
        None => (None, None),
        Some(AttemptResult::Answered(status)) => (Some(status.as_u16()), None),
        Some(AttemptResult::Failed(kind)) => (None, Some(kind)),
    };
    json!({
        "edge": attempt.edge.to_string(),
        "protocol": format!("{:?}", attempt.protocol).trim_end_matches(".0"),
        "round_trip_ms": attempt.round_trip.map(ms),
        "reused_connection": attempt.reused_connection,
        "began_ms": ms(attempt.began),
        "connected_ms": ms(attempt.connected),
        "sent_ms": ms(attempt.sent),
        "ended_ms": attempt.ended.map(ms),
        "status": status,
        "failure": failure.map(name),
    })
}

fn name(kind: ErrorKind) -> String {
    format!("{kind:?}")
}

fn ms(time: Duration) -> f64 {
    time.as_micros() as f64 / 1000.0
}
