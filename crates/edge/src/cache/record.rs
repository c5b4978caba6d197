//! The cache's part of a take-over, as Protocol Buffers. `succession::message` has the rule for changing them.

use std::time::Duration;

use http::StatusCode;
use larkwire_h3::Sensitivity;
use prost::Message;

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
    /// The terms on which it was stored. Its resource's text has them too, so only a route with the same finds it.
    #[prost(bool, tag = "8")]
    pub(super) takes_unmarked: bool,
    #[prost(uint64, optional, tag = "9")]
    pub(super) default_lifetime_us: Option<u64>,
    /// A snapshot's first record has this in place of a response.
    #[prost(message, optional, tag = "10")]
    pub(super) preface: Option<Preface>,
}

/// What held for a cache as its snapshot began.
#[derive(Message)]
pub(super) struct Preface {
    /// The text of the purge list, as far as it had been applied.
    #[prost(bytes, tag = "1")]
    pub(super) purge_list: Vec<u8>,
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

/// What an old edge says of its cache as it yields. The default vouches for nothing.
#[derive(Clone, Message)]
pub(super) struct Handover {
    /// What has changed since the snapshot began.
    #[prost(message, repeated, tag = "1")]
    pub(super) outdated: Vec<ScopeRecord>,
    #[prost(bool, tag = "2")]
    pub(super) lists_all_outdated: bool,
    #[prost(message, repeated, tag = "3")]
    pub(super) areas: Vec<AreaRecord>,
}

#[derive(Clone, Message)]
pub(super) struct AreaRecord {
    #[prost(message, required, tag = "1")]
    pub(super) scope: ScopeRecord,
    #[prost(bool, tag = "2")]
    pub(super) is_cached: bool,
    #[prost(bool, tag = "3")]
    pub(super) is_written: bool,
}

#[derive(Clone, Message)]
pub(super) struct ScopeRecord {
    #[prost(string, optional, tag = "1")]
    pub(super) host: Option<String>,
    #[prost(bytes, tag = "2")]
    pub(super) prefix: Vec<u8>,
}

impl Record {
    /// The fields begin with `:status`, and have yet to be checked.
    pub(super) fn head(&self) -> Option<(StatusCode, Vec<larkwire_h3::Field>)> {
        let status = StatusCode::from_u16(self.status.try_into().ok()?).ok()?;
        let mut fields = vec![larkwire_h3::Field::new(":status", status.as_str().to_owned())];
        for Field { name, value, is_sensitive } in &self.fields {
            let sensitivity = if *is_sensitive { Sensitivity::NeverIndex } else { Sensitivity::Normal };
            fields.push(larkwire_h3::Field::new(name.clone(), value.clone()).with_sensitivity(sensitivity));
        }
        Some((status, fields))
    }

    pub(super) fn stored_for(&self) -> Duration {
        Duration::from_micros(self.stored_for_us)
    }
}

impl From<&larkwire_h3::Field> for Field {
    fn from(field: &larkwire_h3::Field) -> Self {
        Self {
            name: String::from_utf8_lossy(&field.name).into(),
            value: field.value.to_vec(),
            is_sensitive: field.sensitivity == Sensitivity::NeverIndex,
        }
    }
}
