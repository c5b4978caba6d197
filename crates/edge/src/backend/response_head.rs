//! A response's head as a backend sent it: the ordered list of its fields, which is cleaned in place.

use bytes::Bytes;
use http::{HeaderMap, Response, StatusCode};
use larkwire_h3::Field;
use larkwire_runtime::message;

use crate::headers::{self, Removed};

#[derive(Debug)]
pub(super) struct ResponseHead {
    pub(super) status: StatusCode,
    /// `:status` is first. Names are in lower case, and names and values are valid.
    pub(super) fields: Vec<Field>,
}

/// Who reads a response at the edge.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Audience {
    Client,
    /// They are also left what the backend says of an attempt.
    Payments,
}

impl ResponseHead {
    pub(super) fn from_map(status: StatusCode, headers: &HeaderMap) -> Self {
        let pseudo = [(":status", status.as_str().as_bytes())];
        Self { status, fields: message::fields(&pseudo, headers, None, None) }
    }

    pub(super) fn to_response(&self) -> Response<()> {
        let mut response = Response::new(());
        *response.status_mut() = self.status;
        *response.headers_mut() = message::header_map(&self.fields).expect("the fields were checked");
        response
    }

    /// The value of each field of this name.
    pub(super) fn values(&self, name: &'static str) -> impl Iterator<Item = &[u8]> {
        self.fields.iter().filter(move |field| field.name == name).map(|field| &field.value[..])
    }

    /// The value of a field that appears exactly once.
    pub(super) fn only(&self, name: &'static str) -> Option<&[u8]> {
        let mut values = self.values(name);
        values.next().filter(|_| values.next().is_none())
    }

    pub(super) fn has(&self, name: &'static str) -> bool {
        self.values(name).next().is_some()
    }

    /// The items of a comma-separated field, over all of its lines.
    pub(super) fn list(&self, name: &'static str) -> impl Iterator<Item = &[u8]> {
        headers::items(self.values(name))
    }

    pub(super) fn content_length(&self) -> Option<u64> {
        headers::one_number(self.list("content-length"))
    }

    pub(super) fn content_type(&self) -> &[u8] {
        self.values("content-type").next().unwrap_or_default()
    }

    pub(super) fn remove(&mut self, name: &'static str) {
        self.fields.retain(|field| field.name != name);
    }

    /// Drops what a backend may not tell the `audience`, and returns the rule for the trailers.
    pub(super) fn clean(&mut self, audience: Audience) -> Removed {
        self.settle_length();
        let removed = Removed::from_response(self.list("connection"), audience == Audience::Payments);
        self.fields.retain_mut(|Field { name, value, .. }| {
            if value.trim_ascii().len() < value.len() {
                *value = value.slice_ref(value.trim_ascii());
            }
            // A `host` means nothing here, and HTTP/3 takes two for an error.
            !removed.has(name) && *name != "host"
        });
        removed
    }

    /// Cleans a 1xx response.
    pub(super) fn into_interim(mut self) -> Response<()> {
        self.clean(Audience::Client);
        self.to_response()
    }

    /// Whether it switches to WebSocket, and to nothing else.
    pub(super) fn is_websocket(&self) -> bool {
        self.only("upgrade").is_some_and(|protocol| protocol.eq_ignore_ascii_case(b"websocket"))
    }

    /// Gives it the time now, unless it has a date (RFC 9110 section 6.6.1).
    pub(super) fn date(&mut self) {
        if !self.has("date") {
            self.fields.push(Field::new("date", headers::date_now()));
        }
    }

    /// Leaves one plain `content-length` or none (RFC 9110 section 8.6, RFC 9112 section 6.3). HTTP/3 clients fail a
    /// response that has anything else.
    fn settle_length(&mut self) {
        let may_have_one = !self.status.is_informational()
            && self.status != StatusCode::NO_CONTENT
            && !self.has("transfer-encoding");
        let length = if may_have_one { self.content_length() } else { None };
        match (length, self.list("content-length").count()) {
            (_, 0) | (Some(_), 1) => {}
            (Some(length), _) => {
                let mut first = Some(Bytes::from(length.to_string()));
                self.fields.retain_mut(|field| {
                    field.name != "content-length" || first.take().map(|it| field.value = it).is_some()
                });
            }
            (None, _) => self.remove("content-length"),
        }
    }
}
