//! One pass over a request's fields, which finds the kinds that some rule must look at.
//!
//! Most requests have none of them. A mark decides nothing: where it is set, the rule reads the fields as it would anyway.
//! Each is set by the very test that its rule uses, so a rule that is skipped would have found nothing.

use std::ops::BitOr;

use larkwire_h3::{Field, overrides_method};
use larkwire_runtime::semantics;

use crate::headers;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Marks(u8);

impl Marks {
    /// A field that stops at the edge. All that frame a message or manage its connection do.
    pub(crate) const STOPS: Self = Self(1);
    /// A field of Larkwire's own protocol, or a key.
    pub(crate) const OWN: Self = Self(1 << 1);
    /// A cookie, or a value with whitespace around it.
    pub(crate) const UNTIDY: Self = Self(1 << 2);
    /// It names a method for a backend to run instead.
    pub(crate) const OVERRIDE: Self = Self(1 << 3);
    /// It accepts an event stream.
    pub(crate) const EVENTS: Self = Self(1 << 4);
    /// Credentials that log in a whole connection.
    pub(crate) const LOGIN: Self = Self(1 << 5);

    /// For a request with these fields, and this query.
    pub(crate) fn of(fields: &[Field], uri: &http::Uri) -> Self {
        let in_query = Self::OVERRIDE.only_if(semantics::methods_in_query(uri).next().is_some());
        fields.iter().map(Self::of_field).fold(in_query, Self::bitor)
    }

    pub(crate) fn of_field(field: &Field) -> Self {
        let Field { name, value, .. } = field;
        if name.starts_with(b":") {
            return Self::default();
        }
        Self::STOPS.only_if(headers::stops_in_request(name))
            | Self::OWN.only_if(is_own(name))
            | Self::UNTIDY.only_if(*name == "cookie" || value.trim_ascii().len() < value.len())
            | Self::OVERRIDE.only_if(overrides_method(name))
            | Self::EVENTS.only_if(accepts_events(field))
            | Self::LOGIN.only_if(logs_in_connection(field))
    }

    pub(crate) fn has_any(self, marks: Self) -> bool {
        self.0 & marks.0 != 0
    }

    /// `fields`, whose marks these are, unless none of them can have one of `marks`.
    pub(crate) fn sift(self, marks: Self, fields: &[Field]) -> &[Field] {
        if self.has_any(marks) { fields } else { &[] }
    }

    fn only_if(self, holds: bool) -> Self {
        if holds { self } else { Self::default() }
    }
}

impl BitOr for Marks {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

pub(crate) fn is_own(name: &[u8]) -> bool {
    name.starts_with(b"larkwire-") || name == b"idempotency-key"
}

pub(crate) fn accepts_events(field: &Field) -> bool {
    let is_event_stream = |media_range: &[u8]| {
        let media_type = media_range.split(|&byte| byte == b';').next().unwrap_or_default();
        media_type.trim_ascii().eq_ignore_ascii_case(b"text/event-stream")
    };
    field.name == "accept" && field.value.split(|&byte| byte == b',').any(is_event_stream)
}

/// RFC 9110 section 3.3, RFC 4559. A gateway may take credentials from a field such as `x-original-authorization`.
pub(crate) fn logs_in_connection(field: &Field) -> bool {
    const SCHEMES: [&[u8]; 4] = [b"ntlm", b"nego", b"kerberos", b"pku2u"];
    let has_scheme = |scheme: &&[u8]| {
        let start = field.value.trim_ascii_start().get(..scheme.len());
        start.is_some_and(|start| start.eq_ignore_ascii_case(scheme))
    };
    field.name.ends_with(b"authorization") && SCHEMES.iter().any(has_scheme)
}
