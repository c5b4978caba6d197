//! Which header fields cross the edge, and how to read the few that it acts on.
//!
//! Fields that cross keep their order, and their bytes less any whitespace around a value. Where they pass
//! through a [`HeaderMap`] the repeats of a name move up behind the first, which RFC 9110 section 5.3 allows.

use std::cell::RefCell;
use std::time::SystemTime;

use bytes::Bytes;
use http::header::{CONNECTION, CONTENT_LENGTH, DATE};
use http::{HeaderMap, HeaderName, HeaderValue};

/// In a backend's response: the attempt that made it.
pub(crate) const RESULT: HeaderName = HeaderName::from_static("larkwire-result");
/// In a backend's answer at a `settle_path`: the attempt that will never run.
pub(crate) const VOID: HeaderName = HeaderName::from_static("larkwire-void");

/// The fields of one message that stop at the edge.
pub(crate) struct Removed {
    /// Those that the message itself marks as hop-by-hop.
    named: Vec<HeaderName>,
    message: Message,
}

#[derive(Clone, Copy)]
enum Message {
    Request,
    Response,
    /// It keeps [`RESULT`] and [`VOID`], which its reader takes out.
    PaymentsResponse,
}

impl Removed {
    /// For a request whose `connection` lists these `options`. With a `transfer-encoding` it `is_coded`.
    pub(crate) fn from_request<'a>(options: impl Iterator<Item = &'a [u8]>, is_coded: bool) -> Self {
        let mut named = Vec::from_iter(options.filter_map(|name| HeaderName::from_bytes(name).ok()));
        if is_coded {
            // RFC 9112 section 6.3
            named.push(CONTENT_LENGTH);
        }
        Self { named, message: Message::Request }
    }

    /// For a response whose `connection` lists these `options`.
    pub(crate) fn from_response<'a>(options: impl Iterator<Item = &'a [u8]>, is_payments: bool) -> Self {
        let unusual = options.filter(|option| !option.eq_ignore_ascii_case(b"keep-alive"));
        Self {
            named: unusual.filter_map(|name| HeaderName::from_bytes(name).ok()).collect(),
            message: if is_payments { Message::PaymentsResponse } else { Message::Response },
        }
    }

    pub(crate) fn has(&self, name: &[u8]) -> bool {
        is_hop_by_hop(name)
            || match self.message {
                Message::Request => is_the_edges_to_say(name),
                Message::Response => is_the_edges_to_answer(name),
                Message::PaymentsResponse => {
                    is_the_edges_to_answer(name) && !matches!(name, b"larkwire-result" | b"larkwire-void")
                }
            }
            || self.named.iter().any(|named| named.as_str().as_bytes() == name)
    }

    /// Framing may not follow a body (RFC 9110 section 6.5.1).
    pub(crate) fn clean_trailers(&mut self, trailers: &mut HeaderMap) {
        self.named.extend(names(trailers, CONNECTION).into_iter().chain([CONTENT_LENGTH]));
        self.strip(trailers);
    }

    fn strip(&self, headers: &mut HeaderMap) {
        larkwire_runtime::semantics::remove_in_order(headers, |name| self.has(name.as_ref()));
        headers.values_mut().for_each(larkwire_runtime::semantics::trim);
    }
}

/// Drops what a client may not tell a backend.
pub(crate) fn clean_request_trailers(trailers: &mut HeaderMap) {
    Removed { named: Vec::new(), message: Message::Request }.clean_trailers(trailers);
}

/// Whether a request's field stops at the edge whatever the rest of its head says. Each connection frames for itself.
pub(crate) fn stops_in_request(name: &[u8]) -> bool {
    is_hop_by_hop(name) || is_the_edges_to_say(name) || name == b"content-length"
}

/// Gives a response the time now, unless it has a date (RFC 9110 section 6.6.1).
pub(crate) fn date(headers: &mut HeaderMap) {
    if !headers.contains_key(DATE) {
        headers.insert(DATE, HeaderValue::from_maybe_shared(date_now()).expect("a date is ASCII"));
    }
}

/// The time now, as `date` spells it.
pub(crate) fn date_now() -> Bytes {
    thread_local! {
        static LATEST: RefCell<(u64, Bytes)> = const { RefCell::new((0, Bytes::new())) };
    }
    let now = SystemTime::now();
    let second = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs() + 1;
    LATEST.with_borrow_mut(|(spelt_at, date)| {
        if std::mem::replace(spelt_at, second) != second {
            *date = httpdate::fmt_http_date(now).into();
        }
        date.clone()
    })
}

/// Whether a body has a transfer coding that would be left on it, with no label (RFC 9112 section 6.1).
pub(crate) fn has_other_coding<'a>(codings: impl Iterator<Item = &'a [u8]>) -> bool {
    let mut codings = codings.filter(|coding| !coding.is_empty());
    codings.next().is_some_and(|first| !first.eq_ignore_ascii_case(b"chunked") || codings.next().is_some())
}

/// The value of a field that appears exactly once.
pub(crate) fn only(headers: &HeaderMap, name: HeaderName) -> Option<&HeaderValue> {
    let mut values = headers.get_all(name).into_iter();
    values.next().filter(|_| values.next().is_none())
}

/// What follows `scheme` in the value of an `authorization` (RFC 9110 section 11.4).
pub(crate) fn credentials_of<'a>(value: &'a [u8], scheme: &str) -> Option<&'a str> {
    let (name, credentials) = str::from_utf8(value.trim_ascii()).ok()?.split_once(' ')?;
    name.eq_ignore_ascii_case(scheme).then_some(credentials.trim_start_matches(' '))
}

/// The length that the head declares for the body, if it is one plain number, however often it is repeated.
pub(crate) fn content_length(headers: &HeaderMap) -> Option<u64> {
    one_number(list(headers, CONTENT_LENGTH))
}

/// The same, for the items of any list.
pub(crate) fn one_number<'a>(mut values: impl Iterator<Item = &'a [u8]>) -> Option<u64> {
    let digits = str::from_utf8(values.next().filter(|&first| values.all(|other| other == first))?).ok()?;
    digits.parse().ok().filter(|_| !digits.starts_with('+'))
}

/// The field names that a field lists.
fn names(headers: &HeaderMap, name: HeaderName) -> Vec<HeaderName> {
    list(headers, name).filter_map(|item| HeaderName::from_bytes(item).ok()).collect()
}

/// The items of a comma-separated field, over all of its lines.
pub(crate) fn list(headers: &HeaderMap, name: HeaderName) -> impl Iterator<Item = &[u8]> {
    items(headers.get_all(name).into_iter().map(HeaderValue::as_bytes))
}

/// The same, given those `lines`.
pub(crate) fn items<'a>(lines: impl Iterator<Item = &'a [u8]>) -> impl Iterator<Item = &'a [u8]> {
    lines.flat_map(|line| line.split(|&byte| byte == b',')).map(<[u8]>::trim_ascii)
}

/// CGI and its heirs take `x_user` for `x-user`.
pub(crate) fn may_be_read_as(name: &[u8], other: &str) -> bool {
    let is_alike = |(a, b): (&u8, u8)| *a == b || !a.is_ascii_alphanumeric() && !b.is_ascii_alphanumeric();
    name.len() == other.len() && name.iter().zip(other.bytes()).all(is_alike)
}

/// RFC 9110 section 7.6.1.
fn is_hop_by_hop(name: &[u8]) -> bool {
    matches!(
        name,
        b"connection"
            | b"keep-alive"
            | b"proxy-authenticate"
            | b"proxy-authorization"
            | b"proxy-connection"
            | b"te"
            | b"transfer-encoding"
            | b"upgrade"
    )
}

/// Fields that the edge acts on itself, or that backends believe to come from a proxy. A latest value's number is for
/// the backend.
fn is_the_edges_to_say(name: &[u8]) -> bool {
    fn listed(name: &[u8]) -> bool {
        name.starts_with(b"x-forwarded-")
            || name.starts_with(b"larkwire-")
            || matches!(
                name,
                b"expect"
                    | b"forwarded"
                    | b"host"
                    | b"proxy"
                    | b"true-client-ip"
                    | b"x-client-ip"
                    | b"x-original-url"
                    | b"x-real-ip"
                    | b"x-rewrite-url"
            )
    }
    // CGI and its heirs spell a hyphen as an underscore. PHP does so with a dot too, and lighttpd with any sign.
    let hyphenate = |&byte: &u8| if byte.is_ascii_alphanumeric() { byte } else { b'-' };
    const IS_RESPELT: [bool; 256] = {
        let (mut table, mut byte) = ([false; 256], 0);
        while byte < 256 {
            table[byte] = !(byte as u8).is_ascii_alphanumeric() && byte as u8 != b'-';
            byte += 1;
        }
        table
    };
    if name.iter().any(|&byte| IS_RESPELT[usize::from(byte)]) {
        is_cgi_variable(name) || listed(&name.iter().map(hyphenate).collect::<Vec<_>>())
    } else {
        listed(name) && name != b"larkwire-order"
    }
}

/// RFC 3875 section 4.1, and the usual additions. A server may let such a field set the variable: gunicorn cuts the value
/// of `script_name` off the path.
pub(crate) fn is_cgi_variable(name: &[u8]) -> bool {
    matches!(
        name,
        b"auth_type"
            | b"content_length"
            | b"content_type"
            | b"document_root"
            | b"document_uri"
            | b"gateway_interface"
            | b"path_info"
            | b"path_translated"
            | b"query_string"
            | b"raw_uri"
            | b"remote_addr"
            | b"remote_host"
            | b"remote_ident"
            | b"remote_port"
            | b"remote_user"
            | b"request_method"
            | b"request_scheme"
            | b"request_uri"
            | b"script_filename"
            | b"script_name"
            | b"server_addr"
            | b"server_name"
            | b"server_port"
            | b"server_protocol"
            | b"server_software"
    )
}

fn is_the_edges_to_answer(name: &[u8]) -> bool {
    name == b"alt-svc" || name.starts_with(b"larkwire-") && name != b"larkwire-order"
}
