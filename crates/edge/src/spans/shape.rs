//! The spans of one request: the edge's own, and one under it for each step. Attributes have the names of OpenTelemetry's
//! conventions for HTTP.

use std::borrow::Cow;
use std::time::{Instant, SystemTime};

use http::Method;
use larkwire_server::Protocol;
use opentelemetry::trace::{SpanContext, SpanId, SpanKind, Status, TraceFlags, TraceState};
use opentelemetry::{InstrumentationScope, KeyValue};
use opentelemetry_sdk::trace::SpanData;

use super::Ids;
use crate::record::{End, Record};
use crate::trail::Step;

/// Any other would make a name of a client's choosing.
const KNOWN_METHODS: [Method; 8] = [
    Method::GET,
    Method::HEAD,
    Method::POST,
    Method::PUT,
    Method::PATCH,
    Method::DELETE,
    Method::OPTIONS,
    Method::TRACE,
];

pub(super) fn add_spans(spans: &mut Vec<SpanData>, record: Record, ids: Ids) {
    let (now, wall_now) = (larkwire_runtime::driver::now(), SystemTime::now());
    let wall = |moment: Instant| wall_now - now.saturating_duration_since(moment);
    let span = |name: Cow<'static, str>, id: u64, began, ended| SpanData {
        span_context: SpanContext::new(
            ids.trace.into(),
            id.into(),
            TraceFlags::new(ids.flags),
            false,
            TraceState::NONE,
        ),
        parent_span_id: ids.edge.into(),
        parent_span_is_remote: false,
        span_kind: SpanKind::Internal,
        name,
        start_time: wall(began),
        end_time: wall(ended),
        attributes: Vec::new(),
        dropped_attributes_count: 0,
        events: Default::default(),
        links: Default::default(),
        status: Status::Unset,
        instrumentation_scope: InstrumentationScope::builder("larkwire").build(),
    };
    let new_id = || rand::random::<u64>().max(1);
    let arrived = record.arrived;
    spans.push(span("queue".into(), new_id(), arrived, arrived + record.queued));
    for step in Step::ALL {
        let Some(stay) = record.walked.stay(step) else { continue };
        let mut child = span(step.name().into(), new_id(), stay.began, stay.ended);
        if step == Step::Backend {
            child = span(child.name, ids.backend, stay.began, stay.ended);
            child.span_kind = SpanKind::Client;
            child
                .attributes
                .extend(record.walked.backend.clone().map(|url| KeyValue::new("larkwire.backend", url)));
        }
        spans.push(child);
    }
    let mut ended = arrived + record.whole;
    if let (Some(head), Some(delivery)) = (&record.head, record.delivery) {
        ended = ended.max(arrived + delivery.took);
        spans.push(span("delivery".into(), new_id(), arrived + head.waited, ended));
    }
    let method = if KNOWN_METHODS.contains(&record.method) { record.method.as_str() } else { "HTTP" };
    let name = record.route.as_ref().map_or_else(|| method.to_owned(), |route| format!("{method} {route}"));
    let has_failed =
        record.end == End::Cut || record.head.as_ref().is_some_and(|it| it.status.is_server_error());
    spans.push(SpanData {
        parent_span_id: ids.client.map_or(SpanId::INVALID, SpanId::from),
        parent_span_is_remote: ids.client.is_some(),
        span_kind: SpanKind::Server,
        status: if has_failed { Status::error("") } else { Status::Unset },
        attributes: attributes(record),
        ..span(name.into(), ids.edge, arrived, ended)
    });
}

fn attributes(record: Record) -> Vec<KeyValue> {
    let method = if KNOWN_METHODS.contains(&record.method) { record.method.as_str() } else { "_OTHER" };
    let version = match record.protocol {
        Protocol::Http3 => "3",
        Protocol::Http2 => "2",
        Protocol::Http1 => "1.1",
    };
    let mut all = vec![
        KeyValue::new("http.request.method", method.to_owned()),
        KeyValue::new("url.scheme", "https"),
        KeyValue::new("url.path", record.path),
        KeyValue::new("network.protocol.version", version),
        KeyValue::new("client.address", record.peer.ip().to_string()),
        KeyValue::new("http.response.body.size", record.bytes as i64),
        KeyValue::new("larkwire.request_id", record.id),
        KeyValue::new("larkwire.end", record.end.name()),
    ];
    all.extend(record.host.map(|host| KeyValue::new("server.address", host)));
    all.extend(record.route.map(|route| KeyValue::new("http.route", route)));
    all.extend(record.delivery.map(|it| KeyValue::new("larkwire.rtt_us", it.rtt.as_micros() as i64)));
    if let Some(head) = record.head {
        all.push(KeyValue::new("http.response.status_code", i64::from(head.status.as_u16())));
        all.extend(head.verdict.map(|verdict| KeyValue::new("larkwire.verdict", verdict.as_str())));
        all.extend(head.reason.map(|reason| KeyValue::new("larkwire.reason", reason)));
        all.extend(head.cache.map(|outcome| KeyValue::new("larkwire.cache", outcome)));
    }
    all
}
