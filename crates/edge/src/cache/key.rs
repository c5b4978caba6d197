//! What a response is stored under.

use http::HeaderName;
use http::uri::Authority;

use crate::config::host_name;
use crate::head::Head;
use crate::headers::may_be_read_as;

/// No host, target or field holds it, so keys of different parts never read alike.
const END: u8 = b'\n';

/// The host and the target exactly as a backend gets them, and its pool. A variant's key goes on with the fields that chose it.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Key {
    text: Vec<u8>,
    resource_bytes: usize,
}

/// The fields by which one resource's responses differ.
pub(super) struct Vary {
    /// Never used twice, so that its variants cannot be found once it has been removed.
    pub(super) id: u64,
    pub(super) names: Vec<HeaderName>,
}

/// The responses that a purge is for.
pub(crate) struct Scope {
    /// Without a port. `None` stands for every host.
    pub(crate) host: Option<String>,
    /// Whole segments, and perhaps a query.
    pub(crate) prefix: Vec<u8>,
}

impl Key {
    pub(super) fn new(head: &Head, pool: &str) -> Self {
        let host = head.uri.authority().map_or("", Authority::as_str);
        let text = [host.as_bytes(), head.target(), pool.as_bytes()].join(&END);
        Self { resource_bytes: text.len(), text }
    }

    /// The key of a resource whose [text](Self::parts) another edge has given.
    pub(super) fn of_resource(text: Vec<u8>) -> Self {
        Self { resource_bytes: text.len(), text }
    }

    /// The text of its resource, and that of the fields that chose its variant.
    pub(super) fn parts(&self) -> (&[u8], &[u8]) {
        let (resource, variant) = self.text.split_at(self.resource_bytes);
        (resource, variant.get(size_of::<u64>()..).unwrap_or_default())
    }

    /// The variant whose [text](Self::parts) is `choice`.
    pub(super) fn with_choice(mut self, vary: &Vary, choice: &[u8]) -> Self {
        debug_assert_eq!(self.text.len(), self.resource_bytes);
        self.text.extend(vary.id.to_le_bytes());
        self.text.extend_from_slice(choice);
        self
    }

    /// The key that all variants of this resource share.
    pub(super) fn resource(&self) -> Self {
        Self { text: self.text[..self.resource_bytes].to_vec(), resource_bytes: self.resource_bytes }
    }

    pub(super) fn pool(&self) -> &[u8] {
        self.text[..self.resource_bytes].splitn(3, |&byte| byte == END).last().unwrap_or_default()
    }

    /// The key of the same resource in another pool.
    pub(super) fn in_pool(&self, pool: &[u8]) -> Self {
        let text = [&self.text[..self.resource_bytes - self.pool().len()], pool].concat();
        Self { resource_bytes: text.len(), text }
    }

    pub(super) fn variant(mut self, vary: &Vary, head: &Head) -> Self {
        debug_assert_eq!(self.text.len(), self.resource_bytes);
        self.text.reserve(64);
        self.text.extend(vary.id.to_le_bytes());
        for varied in &vary.names {
            for (name, value) in head.fields().filter(|(name, _)| may_be_read_as(name, varied.as_str())) {
                for part in [name, b":", value, &[END]] {
                    self.text.extend_from_slice(part);
                }
            }
        }
        self
    }

    pub(super) fn bytes(&self) -> usize {
        self.text.capacity()
    }

    pub(super) fn is_in(&self, scope: &Scope) -> bool {
        let mut parts = self.text.split(|&byte| byte == END);
        let host = parts.next().unwrap_or_default();
        let Some(rest) = parts.next().unwrap_or_default().strip_prefix(&scope.prefix[..]) else {
            return false;
        };
        let is_host = |name: &String| {
            Authority::try_from(host).is_ok_and(|host| host_name(&host).eq_ignore_ascii_case(name))
        };
        (scope.prefix.ends_with(b"/") || matches!(rest, [] | [b'/' | b'?', ..]))
            && scope.host.as_ref().is_none_or(is_host)
    }
}
