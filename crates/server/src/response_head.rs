//! A response's head as a list of fields.

use std::sync::Arc;

use bytes::Bytes;
use http::{Response, StatusCode, response};
use larkwire_h3::{Field, PreparedHead, Timeouts};
use larkwire_runtime::message;

/// A final response's head, as a [`Responder`](super::Responder) takes it.
#[derive(Debug)]
pub struct ResponseHead {
    status: StatusCode,
    /// These come first.
    prepared: Option<Arc<PreparedHead>>,
    fields: Vec<Field>,
    /// In place of the server's own, for the rest of this response.
    pub timeouts: Option<Timeouts>,
}

impl ResponseHead {
    /// `fields` begin with a `:status` that spells `status`.
    pub fn new(status: StatusCode, fields: Vec<Field>) -> Self {
        debug_assert!(fields.first().is_some_and(|it| it.name == ":status" && it.value == status.as_str()));
        Self { status, prepared: None, fields, timeouts: None }
    }

    /// One that is sent many times, and has `status`. More fields can be [pushed](Self::push) at no cost to it.
    pub fn prepared(status: StatusCode, prepared: Arc<PreparedHead>) -> Self {
        debug_assert_eq!(prepared.fields()[0].value, status.as_str());
        Self { status, prepared: Some(prepared), fields: Vec::new(), timeouts: None }
    }

    /// Its status.
    pub fn status(&self) -> StatusCode {
        self.status
    }

    /// Gives it another status.
    pub fn set_status(&mut self, status: StatusCode) {
        self.status = status;
        self.edit()[0].value = Bytes::copy_from_slice(status.as_str().as_bytes());
    }

    /// All of its fields in order, from `:status` on.
    pub fn fields(&self) -> impl Iterator<Item = &Field> + Clone {
        self.prepared.as_deref().map_or(&[][..], PreparedHead::fields).iter().chain(&self.fields)
    }

    /// Adds a field at the end.
    pub fn push(&mut self, field: Field) {
        self.fields.push(field);
    }

    /// The same fields, to change at will but for the first. A prepared head is copied for that.
    pub fn edit(&mut self) -> &mut Vec<Field> {
        if let Some(prepared) = self.prepared.take() {
            self.fields.splice(..0, prepared.fields().iter().cloned());
        }
        &mut self.fields
    }

    /// For a service to return. It fails on a field that HTTP does not allow.
    pub fn to_response(&self) -> Result<Response<()>, http::Error> {
        let mut response = Response::new(());
        *response.status_mut() = self.status;
        *response.headers_mut() = message::header_map_of(self.fields())?;
        if let Some(timeouts) = self.timeouts {
            response.extensions_mut().insert(timeouts);
        }
        Ok(response)
    }

    pub(super) fn parts(&self) -> (Option<&PreparedHead>, &[Field]) {
        (self.prepared.as_deref(), &self.fields)
    }

    pub(super) fn has_length(&self) -> bool {
        self.prepared.as_ref().is_some_and(|it| it.content_length().is_some())
            || self.fields.iter().any(|field| field.name == "content-length")
    }
}

impl From<&response::Parts> for ResponseHead {
    /// Only a 101 keeps the fields that belong to one connection.
    fn from(head: &response::Parts) -> Self {
        let status = [(":status", head.status.as_str().as_bytes())];
        let fields = if head.status == StatusCode::SWITCHING_PROTOCOLS {
            message::all_fields(&status, &head.headers)
        } else {
            message::fields(&status, &head.headers, head.extensions.get(), None)
        };
        Self { timeouts: head.extensions.get().copied(), ..Self::new(head.status, fields) }
    }
}
