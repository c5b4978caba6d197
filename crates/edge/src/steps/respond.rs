//! `respond`, and the head of any other answer that a step gives.

use bytes::Bytes;
use http::{HeaderValue, StatusCode};
use larkwire_h3::Field;
use larkwire_runtime::payment::{REASON, VERDICT, Verdict};
use larkwire_server::ResponseHead;

use super::values::{Facts, Line};
use crate::config::RespondSettings;
use crate::headers::date_now;
use crate::outgoing::Outgoing;

pub(super) struct Respond {
    status: StatusCode,
    start: Vec<Field>,
    lines: Vec<Line>,
    body: Bytes,
}

impl Respond {
    pub(super) fn new(settings: &RespondSettings) -> Self {
        let status = settings.status.0;
        let mut start = start_of(status, "respond");
        if !settings.body.is_empty() && settings.headers.names().all(|name| name.as_str() != "content-type") {
            start.push(Field::new("content-type", "text/plain; charset=utf-8"));
        }
        Self { status, start, lines: Line::all(&settings.headers), body: settings.body.clone().into() }
    }

    pub(super) fn answer(&self, facts: &Facts<'_>) -> Outgoing {
        let fields = self.lines.iter().filter_map(|line| line.field(|| line.fill(facts)));
        Outgoing::new(head(self.status, &self.start, fields), self.body.clone())
    }
}

/// The status, and a verdict which says that no backend was asked. A few statuses ask the client to come again.
pub(super) fn start_of(status: StatusCode, reason: &'static str) -> Vec<Field> {
    let verdict = match status.as_u16() {
        408 | 429 | 503 => Verdict::Unavailable,
        _ => Verdict::Invalid,
    };
    vec![
        Field::new(":status", status.as_str().to_owned()),
        Field::new(VERDICT.as_str().to_owned(), HeaderValue::from(verdict).as_bytes().to_vec()),
        Field::new(REASON.as_str().to_owned(), reason),
    ]
}

pub(super) fn head(status: StatusCode, start: &[Field], more: impl Iterator<Item = Field>) -> ResponseHead {
    let mut fields = Vec::with_capacity(start.len() + 8);
    fields.extend(start.iter().cloned().chain(more));
    if fields.iter().all(|field| field.name != "date") {
        fields.push(Field::new("date", date_now()));
    }
    ResponseHead::new(status, fields)
}
