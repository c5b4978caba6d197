//! The cache's part of a take-over, as Protocol Buffers. `succession::message` has the rule for changing them.

use std::time::Duration;

use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use prost::{Message, Oneof};

/// One stored response. Its body follows it.
#[derive(Message)]
pub(super) struct Record {
    #[prost(bytes, tag = "1")]
    pub(super) resource: Vec<u8>,
    /// The request's fields that chose it, as a variant's key has them.
    #[prost(bytes, tag = "2")]
    pub(super) choice: Vec<u8>,
    #[prost(uint32, tag = "3")]
    pub(super) status: u32,
    #[prost(message, repeated, tag = "4")]
    pub(super) fields: Vec<Field>,
    #[prost(uint64, tag = "5")]
    pub(super) stored_for_us: u64,
    #[prost(uint64, tag = "6")]
    pub(super) initial_age_us: u64,
    #[prost(uint32, tag = "7")]
    pub(super) body_bytes: u32,
    /// It is no response, and says that a write may yet take effect. Older edges skip it, since it has no status.
    #[prost(bool, tag = "8")]
    pub(super) is_unsettled: bool,
}

#[derive(Message)]
pub(super) struct Field {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(bytes, tag = "2")]
    value: Vec<u8>,
    #[prost(bool, tag = "3")]
    is_sensitive: bool,
}

/// What a write or a purge has removed. With neither, it stands for everything.
#[derive(Message)]
pub(super) struct Removal {
    #[prost(oneof = "Removed", tags = "1, 2, 10")]
    pub(super) removed: Option<Removed>,
    #[prost(string, optional, tag = "3")]
    pub(super) host: Option<String>,
    /// The write may yet take effect.
    #[prost(bool, tag = "4")]
    pub(super) is_unsettled: bool,
}

#[derive(Oneof)]
pub(super) enum Removed {
    #[prost(bytes, tag = "1")]
    Resource(Vec<u8>),
    #[prost(bytes, tag = "2")]
    Prefix(Vec<u8>),
    /// Nothing is stored for so many milliseconds either. An edge of 0.4.0 only removes everything.
    #[prost(uint32, tag = "10")]
    EverythingFor(u32),
}

impl Record {
    pub(super) fn head(&self) -> Option<(StatusCode, HeaderMap)> {
        let mut fields = HeaderMap::new();
        for field in &self.fields {
            let mut value = HeaderValue::from_bytes(&field.value).ok()?;
            value.set_sensitive(field.is_sensitive);
            fields.try_append(HeaderName::try_from(&field.name).ok()?, value).ok()?;
        }
        Some((StatusCode::from_u16(self.status.try_into().ok()?).ok()?, fields))
    }

    pub(super) fn stored_for(&self) -> Duration {
        Duration::from_micros(self.stored_for_us)
    }
}

impl From<(&HeaderName, &HeaderValue)> for Field {
    fn from((name, value): (&HeaderName, &HeaderValue)) -> Self {
        Self { name: name.to_string(), value: value.as_bytes().into(), is_sensitive: value.is_sensitive() }
    }
}
