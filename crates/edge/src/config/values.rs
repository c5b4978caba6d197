//! Settings that check themselves while the file is read, so that an error keeps its line.

use std::net::Ipv6Addr;
use std::ops::Deref;
use std::time::Duration;

use bytesize::ByteSize;
use http::uri::{Authority, PathAndQuery};
use http::{HeaderName, StatusCode};
use serde::{Deserialize, Deserializer, de};

/// Declares a wrapper that is read as `$raw` and checked by `$check`.
macro_rules! checked {
    ($(#[$doc:meta])* $name:ident($inner:ty) from $raw:literal, |$value:ident: $raw_type:ty| $check:block) => {
        $(#[$doc])*
        #[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
        #[serde(try_from = $raw)]
        pub(crate) struct $name(pub(crate) $inner);

        impl TryFrom<$raw_type> for $name {
            type Error = String;

            fn try_from($value: $raw_type) -> Result<Self, String> {
                $check.map(Self)
            }
        }

        impl Deref for $name {
            type Target = $inner;

            fn deref(&self) -> &$inner {
                &self.0
            }
        }
    };
}

checked! {
    /// A length of time with its unit.
    Span(Duration) from "toml::Value", |value: toml::Value| {
        const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);
        let text = value.as_str().ok_or("write a time with its unit and in quotes, such as \"30s\"")?;
        humantime::parse_duration(text)
            .ok()
            .filter(|span| !span.is_zero() && *span <= YEAR)
            .ok_or_else(|| format!("`{text}` is not a time above zero and up to a year, such as \"30s\""))
    }
}

impl Span {
    pub(crate) const fn secs(secs: u64) -> Self {
        Self(Duration::from_secs(secs))
    }
}

checked! {
    /// The size of a header table.
    TableBytes(usize) from "ByteSize", |size: ByteSize| {
        (u16::try_from(size.as_u64()).map(usize::from)).map_err(|_| "a table must be under 64 KiB".into())
    }
}

checked! {
    /// The cache's memory.
    CacheBudget(usize) from "ByteSize", |size: ByteSize| {
        if size < ByteSize::mib(1) {
            Err(format!("{size} is under 1 MiB: write a size such as \"2GiB\""))
        } else {
            Ok(size.as_u64().try_into().unwrap_or(usize::MAX))
        }
    }
}

checked! {
    /// The name of a query's parameter.
    Parameter(String) from "String", |text: String| {
        if !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic() && !b"&=?#;*".contains(&byte)) {
            Ok(text)
        } else {
            Err(format!("`{text}` is not the name of one parameter, such as \"access_token\""))
        }
    }
}

checked! {
    /// A host name in the form that requests are compared in.
    Host(String) from "String", |text: String| {
        match text.parse::<Authority>() {
            Ok(authority) if authority.host() == text && is_host_name(&text) => {
                Ok(host_name(&authority).to_ascii_lowercase())
            }
            _ => Err(format!("`{text}` is not a host name with no scheme, port or wildcard")),
        }
    }
}

checked! {
    /// The value of a `host` header.
    HostAndPort(Authority) from "String", |text: String| {
        let is_plain = |it: &Authority| {
            let port = it.port_u16().map(|port| format!(":{port}")).unwrap_or_default();
            !it.host().is_empty() && !text.contains(['*', '$']) && format!("{}{port}", it.host()) == text
        };
        (text.parse().ok().filter(is_plain))
            .ok_or_else(|| format!("`{text}` is not a host such as \"api.internal\" or \"api.internal:8080\""))
    }
}

checked! {
    /// A [`Host`], or `*.` and a name, which stands for every name below that.
    Hosts(String) from "String", |text: String| {
        let name = text.strip_prefix("*.").unwrap_or(&text);
        match Host::try_from(name.to_owned()) {
            Ok(host) if name == text => Ok(host.0),
            Ok(host) if !host.is_empty() && !host.starts_with(['.', '[']) => Ok(format!("*.{}", host.0)),
            _ => Err(format!("`{text}` is not a host name with no scheme or port, or a wildcard such as \"*.example.com\"")),
        }
    }
}

impl Hosts {
    pub(crate) fn matches(&self, host: &str) -> bool {
        let Some(suffix) = self.strip_prefix('*') else { return self.eq_ignore_ascii_case(host) };
        host.len() > suffix.len()
            && host.as_bytes()[host.len() - suffix.len()..].eq_ignore_ascii_case(suffix.as_bytes())
    }

    /// Of two that match a host, the narrower has the higher rank.
    pub(crate) fn rank(&self) -> usize {
        if self.starts_with('*') { self.len() } else { usize::MAX }
    }
}

/// Whether it is a name of the DNS or an IP address. A URI's host may also have a comma, an escape, or any text in
/// brackets (RFC 3986 section 3.2.2), which a backend may read as another host than the edge does.
pub(crate) fn is_host_name(text: &str) -> bool {
    if let Some(address) = text.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
        return address.parse::<Ipv6Addr>().is_ok();
    }
    let is_label = |label: &str| {
        !label.is_empty() && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
    };
    text.trim_end_matches('.').split('.').all(is_label)
}

/// The host without its port or the dot of a fully qualified name.
pub(crate) fn host_name(authority: &Authority) -> &str {
    authority.host().trim_end_matches('.')
}

checked! {
    /// Whole path segments with no slash at the end, so the root is empty.
    Prefix(String) from "String", |text: String| {
        let prefix = text.strip_suffix('/').unwrap_or(&text);
        let plain = |segment: &str| {
            !matches!(segment, "" | "." | "..")
                && segment.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._~:@+=,!$&".contains(&byte))
        };
        if text.starts_with('/') && prefix.split('/').skip(1).all(plain) {
            Ok(prefix.to_owned())
        } else {
            Err(format!("`{text}` is not a plain path prefix such as \"/v2/payments\" (no wildcard or escape)"))
        }
    }
}

checked! {
    /// Plain path segments, with any slash at the end.
    ExactPath(String) from "String", |text: String| {
        Prefix::try_from(text.clone()).map(|_| text)
    }
}

checked! {
    /// A path to request.
    Target(PathAndQuery) from "String", |text: String| {
        (text.parse().ok())
            .filter(|_| text.starts_with('/'))
            .ok_or_else(|| format!("`{text}` is not a path such as \"/health\""))
    }
}

checked! {
    /// Plain path segments, with or without a slash at the end.
    SettlePath(PathAndQuery) from "String", |text: String| {
        match (Prefix::try_from(text.clone()), text.parse()) {
            (Ok(prefix), Ok(path)) if !prefix.is_empty() => Ok(path),
            _ => Err(format!("`{text}` is not a plain path such as \"/settle\" (no host, query or escape)")),
        }
    }
}

impl SettlePath {
    /// The paths that no client may reach start with this.
    pub(crate) fn prefix(&self) -> &str {
        self.path().trim_end_matches('/')
    }
}

checked! {
    /// A PostgreSQL URL or a file's path.
    Location(String) from "String", |text: String| {
        larkwire_ledger::check_location(&text).map(|()| text).map_err(|error| error.to_string())
    }
}

/// One [`Location`], or a list with one for each shard.
#[derive(Clone)]
pub(crate) struct Locations(pub(crate) Vec<Location>);

impl<'de> Deserialize<'de> for Locations {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged, expecting = "a location, or a list with one for each shard")]
        enum Written {
            One(String),
            Shards(Vec<String>),
        }
        let texts = match Written::deserialize(deserializer)? {
            Written::One(text) => vec![text],
            Written::Shards(texts) if texts.is_empty() => return Err(de::Error::custom("the list is empty")),
            Written::Shards(texts) => texts,
        };
        texts
            .into_iter()
            .map(|text| text.try_into().map_err(de::Error::custom))
            .collect::<Result<_, _>>()
            .map(Self)
    }
}

checked! {
    /// The name of a header.
    Header(HeaderName) from "String", |text: String| {
        text.parse().map_err(|_| format!("`{text}` is not a header name"))
    }
}

/// A status with which a backend can refuse a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "toml::Value")]
pub(crate) enum RefusedStatus {
    Http(StatusCode),
    /// gRPC's. It is apart from 401, since many handlers pass it on from a later call of their own.
    Unauthenticated,
}

impl TryFrom<u16> for RefusedStatus {
    type Error = String;

    fn try_from(code: u16) -> Result<Self, String> {
        match StatusCode::from_u16(code) {
            Ok(status) if status.is_client_error() || status.is_server_error() => Ok(Self::Http(status)),
            Ok(status @ (StatusCode::TEMPORARY_REDIRECT | StatusCode::PERMANENT_REDIRECT)) => {
                Ok(Self::Http(status))
            }
            Ok(status) if status.is_redirection() => Err(format!(
                "{code} is a redirect, which is stored as the payment's result: take it out, and pay at the final URL"
            )),
            _ => Err(format!("{code} is not an error status (400 to 599)")),
        }
    }
}

impl TryFrom<toml::Value> for RefusedStatus {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        if value.as_str() == Some("UNAUTHENTICATED") {
            return Ok(Self::Unauthenticated);
        }
        let code = value.as_integer().and_then(|code| u16::try_from(code).ok());
        code.ok_or("write an HTTP status as a number, such as 401, or gRPC's as \"UNAUTHENTICATED\"")?
            .try_into()
    }
}

impl From<StatusCode> for RefusedStatus {
    fn from(status: StatusCode) -> Self {
        Self::Http(status)
    }
}

checked! {
    /// A header whose values anyone may read in `/metrics`.
    LabelHeader(HeaderName) from "Header", |header: Header| {
        if matches!(header.as_str(), "authorization" | "cookie" | "idempotency-key") || header.as_str().starts_with("larkwire-") {
            Err(format!("`{}` would show credentials in /metrics: name a header such as \"x-app-version\"", *header))
        } else {
            Ok(header.0)
        }
    }
}

checked! {
    /// The number of a QUIC-LB configuration.
    ConfigId(u8) from "i64", |id: i64| {
        u8::try_from(id).ok().filter(|&id| id <= 6).ok_or_else(|| "QUIC-LB's configurations are numbered from 0 to 6".into())
    }
}
