//! The body of a neighbour's request, which is empty in a probe. `succession::message` has the rule for changing it.

use bytes::Bytes;
use http::{HeaderName, HeaderValue, Uri};
use larkwire_h3::{Priority, Profile};
use prost::Message;

use crate::cache::record::Field;
use crate::head::Head;

/// Of an ask, or of a loan without its bodies. A head has 64 KiB at most.
pub(super) const MOST_BYTES: usize = 512 << 10;

/// A GET that has passed its first edge's guards and steps.
#[derive(Message)]
pub(super) struct Ask {
    /// The route's name.
    #[prost(string, tag = "1")]
    pub(super) route: String,
    /// The text of its key. An owner whose settings give another lends nothing.
    #[prost(bytes, tag = "2")]
    pub(super) resource: Vec<u8>,
    /// The origin must have been asked for the response within this time.
    #[prost(uint64, tag = "3")]
    pub(super) unchanged_for_us: u64,
    #[prost(string, tag = "4")]
    uri: String,
    #[prost(bytes, tag = "5")]
    target: Vec<u8>,
    #[prost(string, tag = "6")]
    backend_uri: String,
    #[prost(bytes, tag = "7")]
    backend_target: Vec<u8>,
    #[prost(message, repeated, tag = "8")]
    fields: Vec<Field>,
    #[prost(bool, tag = "9")]
    has_no_credentials: bool,
    /// The name of the coding that its client is to get, if any.
    #[prost(string, tag = "10")]
    pub(super) coding: String,
    /// The hashes of some of its pool's backends. An owner whose pool has none of them lends nothing.
    #[prost(fixed64, repeated, tag = "11")]
    pub(super) backends: Vec<u64>,
}

impl Ask {
    /// All of it that `head` says.
    pub(super) fn of(head: &Head) -> Self {
        let mut ask = Self {
            uri: head.uri.to_string(),
            target: head.target().into(),
            fields: head.as_fields().iter().map(Into::into).collect(),
            has_no_credentials: !head.has_credentials,
            ..Self::default()
        };
        if head.backend_target() != head.target() {
            ask.backend_uri = head.backend_uri().to_string();
            ask.backend_target = head.backend_target().into();
        }
        ask
    }

    /// `None` if it is not one that a client could have sent.
    pub(super) fn head(&self) -> Option<Head> {
        let url = |uri: &str, target: &[u8]| {
            let uri = uri.parse::<Uri>().ok().filter(|uri| uri.authority().is_some())?;
            let is_target =
                target.starts_with(b"/") && target.iter().all(|&byte| byte > b' ' && byte != 0x7f);
            is_target.then(|| (uri, Bytes::copy_from_slice(target)))
        };
        let rewritten = match self.backend_uri.is_empty() {
            true => None,
            false => Some(url(&self.backend_uri, &self.backend_target)?),
        };
        let mut head = Head::of_neighbour(url(&self.uri, &self.target)?, rewritten, !self.has_no_credentials);
        for field in self.fields.iter().map(larkwire_h3::Field::from) {
            HeaderName::from_lowercase(&field.name).ok()?;
            HeaderValue::from_bytes(&field.value).ok()?;
            head.push(field);
        }
        let priority = Priority::from_lines(
            head.as_fields().iter().filter(|it| it.name == "priority").map(|it| &it.value),
        );
        head.profile = Profile::new(larkwire_h3::Effect::Fetch, priority);
        Some(head)
    }
}
