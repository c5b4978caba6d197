//! A response's head that is sent many times.

use crate::message::{Head, Malformed};
use crate::{Field, qpack};

/// A head that has been checked and encoded once, for
/// [`send_prepared_response`](crate::Connection::send_prepared_response) on any connection.
#[derive(Debug)]
pub struct PreparedHead {
    fields: Box<[Field]>,
    /// The fields as the lines of a plain block.
    lines: Box<[u8]>,
    raw_size: usize,
    status: u16,
    content_length: Option<u64>,
    priority: Option<Box<[u8]>>,
}

impl PreparedHead {
    /// `fields` begin with `:status`.
    pub fn new(fields: Vec<Field>) -> Result<Self, Malformed> {
        let Head { status, content_length, priority, .. } = Head::response(&fields)?;
        let priority = priority.map(Box::from);
        let raw_size = fields.iter().map(|field| field.name.len() + field.value.len()).sum();
        let mut lines = Vec::with_capacity(raw_size + 32);
        qpack::write_plain_lines(&fields, &mut lines);
        Ok(Self { fields: fields.into(), lines: lines.into(), raw_size, status, content_length, priority })
    }

    /// Those that it was made of.
    pub fn fields(&self) -> &[Field] {
        &self.fields
    }

    /// The length that it states for the body.
    pub fn content_length(&self) -> Option<u64> {
        self.content_length
    }

    pub(crate) fn lines(&self) -> &[u8] {
        &self.lines
    }

    pub(crate) fn raw_size(&self) -> usize {
        self.raw_size
    }

    pub(crate) fn head(&self) -> Head<'_> {
        Head::of_response(self.status, self.content_length, self.priority.as_deref())
    }
}
