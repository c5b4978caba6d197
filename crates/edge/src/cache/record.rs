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
    /// The origin was asked for its body this long ago at most. 0.5.0 does not say.
    #[prost(uint64, optional, tag = "11")]
    pub(super) fetched_ago_us: Option<u64>,
}

/// What held for a cache as its snapshot began.
#[derive(Message)]
pub(super) struct Preface {
    /// The text of the purge list, as far as it had been applied.
    #[prost(bytes, tag = "1")]
    pub(super) purge_list: Vec<u8>,
    /// Present if the cache was shared, and the edge saw every change.
    #[prost(message, optional, tag = "3")]
    pub(super) changes: Option<ChangesRecord>,
}

#[derive(Message)]
pub(super) struct ChangesRecord {
    #[prost(uint64, tag = "1")]
    pub(super) start_ago_us: u64,
    /// Of two with one mark, the later comes last.
    #[prost(message, repeated, tag = "2")]
    pub(super) changes: Vec<Change>,
    #[prost(uint64, tag = "3")]
    pub(super) longest_prefix: u64,
}

#[derive(Message)]
pub(super) struct Change {
    #[prost(fixed64, tag = "1")]
    pub(super) mark: u64,
    #[prost(uint64, tag = "2")]
    pub(super) ago_us: u64,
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
    #[prost(message, required, tag = "4")]
    pub(super) unsettled: UnsettledRecord,
}

/// See [`super::unsettled`].
#[derive(Clone, Message)]
pub(super) struct UnsettledRecord {
    /// One for each bucket, up to the last that is unsettled.
    #[prost(bytes, tag = "1")]
    pub(super) bits: Vec<u8>,
    /// Until the last of them is settled.
    #[prost(uint64, tag = "2")]
    pub(super) for_us: u64,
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
        fields.extend(self.fields.iter().map(Into::into));
        Some((status, fields))
    }

    /// For one that may have been on its way for so long.
    pub(super) fn allow_for_delay(&mut self, delay_us: u64) {
        self.fetched_ago_us = self.fetched_ago_us.map(|ago| ago.saturating_add(delay_us));
    }

    pub(super) fn stored_for(&self) -> Duration {
        Duration::from_micros(self.stored_for_us)
    }
}

impl From<&Field> for larkwire_h3::Field {
    fn from(Field { name, value, is_sensitive }: &Field) -> Self {
        let sensitivity = if *is_sensitive { Sensitivity::NeverIndex } else { Sensitivity::Normal };
        Self::new(name.clone(), value.clone()).with_sensitivity(sensitivity)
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
