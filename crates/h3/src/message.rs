//! The rules that make a field section a well-formed request, response or trailers (RFC 9114 section 4).
//!
//! They apply to what we send as well as to what we receive.

use std::borrow::Cow;

use thiserror::Error;

use crate::Field;
use crate::priority::Priority;
use crate::profile::{Effect, Profile};

/// The rule of HTTP that a message breaks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Malformed {
    #[error("a field name is empty, or has a capital letter or another character that names may not have")]
    FieldName,
    #[error("a field value has a control character")]
    FieldValue,
    #[error("a field belongs to one HTTP/1.1 connection, such as `connection` or `transfer-encoding`")]
    ConnectionSpecific,
    #[error("a pseudo-header is unknown, repeated, or out of place")]
    MisplacedPseudoHeader,
    #[error("the method is missing or invalid")]
    Method,
    #[error("the scheme is missing or invalid")]
    Scheme,
    #[error("the path is missing or invalid")]
    Path,
    #[error("the authority is missing or invalid, or differs from `host`")]
    Authority,
    #[error("the status is missing or invalid")]
    Status,
    #[error("`content-length` is not one number")]
    ContentLength,
    #[error("the body's length differs from the declared one")]
    BodyLength,
    #[error("the message ends before its head")]
    NoHead,
}

/// What the connection needs to know of a well-formed head.
#[derive(Debug, Default)]
pub(crate) struct Head<'a> {
    pub(crate) method: &'a [u8],
    pub(crate) path: &'a [u8],
    pub(crate) status: u16,
    pub(crate) content_length: Option<u64>,
    pub(crate) priority: Option<Cow<'a, [u8]>>,
    effect: Effect,
    host: Option<&'a [u8]>,
    te: bool,
}

impl<'a> Head<'a> {
    /// Checks a request's head (section 4.3.1).
    pub(crate) fn request(fields: &'a [Field]) -> Result<Self, Malformed> {
        let ([method, scheme, authority, path], mut head) =
            split(fields, [":method", ":scheme", ":authority", ":path"])?;
        head.method = method.filter(|method| is_token(method)).ok_or(Malformed::Method)?;
        if authority.zip(head.host).is_some_and(|(authority, host)| authority != host) {
            return Err(Malformed::Authority);
        }
        let needs_authority = if head.method == b"CONNECT" {
            // Section 4.4.
            require(scheme.is_none() && path.is_none(), Malformed::MisplacedPseudoHeader)?;
            require(authority.is_some(), Malformed::Authority)?;
            true
        } else {
            let scheme = scheme.filter(|scheme| is_scheme(scheme)).ok_or(Malformed::Scheme)?;
            head.path = path.filter(|path| is_path(path)).ok_or(Malformed::Path)?;
            let web = scheme.eq_ignore_ascii_case(b"https") || scheme.eq_ignore_ascii_case(b"http");
            let asterisk = head.path == b"*" && head.method == b"OPTIONS";
            require(!web || asterisk || head.path.starts_with(b"/"), Malformed::Path)?;
            web
        };
        require(authority.or(head.host).map_or(!needs_authority, is_authority), Malformed::Authority)?;
        let query = head.path.splitn(2, |&byte| byte == b'?').nth(1).unwrap_or_default();
        head.effect = Effect::of(head.method, query, fields.iter().map(|field| &field.name[..]));
        Ok(head)
    }

    /// Checks an interim or final response's head (section 4.3.2).
    pub(crate) fn response(fields: &'a [Field]) -> Result<Self, Malformed> {
        let ([status], mut head) = split(fields, [":status"])?;
        require(!head.te, Malformed::ConnectionSpecific)?;
        let status = status.filter(|digits| digits.len() == 3).and_then(number);
        // HTTP/3 has no 101 (section 4.5).
        head.status = status.filter(|&code| code >= 100 && code != 101).ok_or(Malformed::Status)? as u16;
        Ok(head)
    }

    /// What was found in a response's head that has been checked before.
    pub(crate) fn of_response(status: u16, content_length: Option<u64>, priority: Option<&'a [u8]>) -> Self {
        Self { status, content_length, priority: priority.map(Cow::from), ..Self::default() }
    }

    /// A request's profile by itself, given the priority that holds for it.
    pub(crate) fn profile(&self, priority: Priority) -> Profile {
        Profile::new(self.effect, priority)
    }

    pub(crate) fn is_interim(&self) -> bool {
        (100..200).contains(&self.status)
    }

    /// The length that the body must have. Some responses have none, whatever they declare (section 4.1.2).
    pub(crate) fn body_length(&self, answers_head_request: bool) -> BodyLength {
        let empty = answers_head_request || matches!(self.status, 204 | 304);
        BodyLength(if empty { Some(0) } else { self.content_length })
    }
}

/// Whether `fields` may end any well-formed head, and change nothing that the connection knows of it.
pub(crate) fn are_incidental(fields: &[Field]) -> bool {
    split(fields, []).is_ok_and(|([], head)| {
        head.content_length.is_none() && head.priority.is_none() && head.host.is_none() && !head.te
    })
}

pub(crate) fn check_trailers(fields: &[Field]) -> Result<(), Malformed> {
    let ([], head) = split(fields, [])?;
    require(!head.te, Malformed::ConnectionSpecific)
}

/// The bytes that a body still owes, where its length was declared.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct BodyLength(pub(crate) Option<u64>);

impl BodyLength {
    /// What is owed after `bytes` more, which are the last if `end`.
    pub(crate) fn after(self, bytes: usize, end: bool) -> Result<Self, Malformed> {
        let Some(owed) = self.0 else { return Ok(self) };
        let left = owed.checked_sub(bytes as u64).filter(|&left| !end || left == 0);
        Ok(Self(Some(left.ok_or(Malformed::BodyLength)?)))
    }
}

/// The values of the allowed pseudo-headers, in the order in which they were asked for.
type PseudoHeaders<'a, const N: usize> = [Option<&'a [u8]>; N];

/// Takes the pseudo-headers off the front and checks the fields behind them (sections 4.2 and 4.3).
fn split<'a, const N: usize>(
    fields: &'a [Field],
    allowed: [&str; N],
) -> Result<(PseudoHeaders<'a, N>, Head<'a>), Malformed> {
    let (pseudo, regular) = fields.split_at(fields.iter().take_while(|f| f.name.starts_with(b":")).count());
    let mut values = [None; N];
    for field in pseudo {
        let slot = allowed.iter().position(|name| field.name == name.as_bytes());
        let first = slot.is_some_and(|slot| values[slot].replace(&field.value[..]).is_none());
        require(first, Malformed::MisplacedPseudoHeader)?;
    }

    let mut head = Head::default();
    for field in regular {
        let (name, value) = (&field.name[..], &field.value[..]);
        require(!name.starts_with(b":"), Malformed::MisplacedPseudoHeader)?;
        require(!name.is_empty() && all(name, |byte| NAME_BYTES[usize::from(byte)]), Malformed::FieldName)?;
        require(all(value, |byte| (byte >= b' ' && byte != 0x7f) || byte == b'\t'), Malformed::FieldValue)?;
        match name {
            b"connection" | b"keep-alive" | b"proxy-connection" | b"transfer-encoding" | b"upgrade" => {
                return Err(Malformed::ConnectionSpecific);
            }
            b"te" => {
                require(value.eq_ignore_ascii_case(b"trailers"), Malformed::ConnectionSpecific)?;
                head.te = true;
            }
            b"content-length" => {
                let length = number(value).ok_or(Malformed::ContentLength)?;
                require(*head.content_length.get_or_insert(length) == length, Malformed::ContentLength)?;
            }
            b"host" => require(head.host.replace(value).is_none(), Malformed::Authority)?,
            // The lines of a structured field are parsed as one (RFC 8941 section 4.2).
            b"priority" => match &mut head.priority {
                Some(earlier) => earlier.to_mut().extend(b",".iter().chain(value)),
                None => head.priority = Some(value.into()),
            },
            _ => {}
        }
    }
    Ok((values, head))
}

/// RFC 9110's token characters, less the capital letters.
const NAME_BYTES: [bool; 256] = {
    let allowed = b"!#$%&'*+-.^_`|~0123456789abcdefghijklmnopqrstuvwxyz";
    let (mut table, mut i) = ([false; 256], 0);
    while i < allowed.len() {
        table[allowed[i] as usize] = true;
        i += 1;
    }
    table
};

fn is_token(bytes: &[u8]) -> bool {
    !bytes.is_empty() && all(bytes, |byte| NAME_BYTES[usize::from(byte.to_ascii_lowercase())])
}

fn is_scheme(bytes: &[u8]) -> bool {
    bytes.first().is_some_and(u8::is_ascii_alphabetic)
        && all(bytes, |byte| byte.is_ascii_alphanumeric() || matches!(byte, b'+' | b'-' | b'.'))
}

fn is_authority(bytes: &[u8]) -> bool {
    !bytes.is_empty()
        && all(bytes, |byte| byte.is_ascii_graphic() && !matches!(byte, b'@' | b'/' | b'\\' | b'?' | b'#'))
}

/// A fragment is no part of a request, and parsers differ on whether to cut it off.
fn is_path(bytes: &[u8]) -> bool {
    all(bytes, |byte| byte > b' ' && byte != 0x7f && byte != b'#')
}

/// Unlike `Iterator::all` this has no early exit, which lets it check a long token in vector registers.
fn all(bytes: &[u8], allowed: impl Fn(u8) -> bool) -> bool {
    bytes.iter().fold(true, |ok, &byte| ok & allowed(byte))
}

fn number(digits: &[u8]) -> Option<u64> {
    // `parse` alone would take a leading plus sign.
    digits.first().filter(|first| first.is_ascii_digit())?;
    str::from_utf8(digits).ok()?.parse().ok()
}

fn require(holds: bool, otherwise: Malformed) -> Result<(), Malformed> {
    if holds { Ok(()) } else { Err(otherwise) }
}
