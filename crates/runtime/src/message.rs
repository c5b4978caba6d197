//! Converts between ordered field lists and the types of the `http` crate.

use std::cell::RefCell;
use std::hash::BuildHasher;

use bytes::{BufMut, Bytes, BytesMut};
use http::header::{self, HeaderMap, HeaderName, HeaderValue};
use http::uri::PathAndQuery;
use http::{Method, Response, StatusCode, Version, request};
use larkwire_h3::{Field, Sensitivity};
use rustc_hash::FxBuildHasher;

use crate::BoxError;

/// A message's fields exactly as they crossed the wire: in order, with duplicates and pseudo-headers.
///
/// Every message received over HTTP/3 has one as an extension. On a message being sent it sets the order of
/// the fields that it names and passes on their [`Sensitivity`], but the `HeaderMap` decides what is sent.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HeaderList(pub Vec<Field>);

/// A request extension for a head that holds text from a stranger, such as a link that the user was sent.
///
/// All of its values, the path too, are spelled out and never indexed (RFC 9204 section 7.1.3). Its size then cannot
/// confirm a guess at what other requests have carried, and no other request's size depends on its values.
#[derive(Clone, Copy, Debug)]
pub struct NoIndexing;

/// The fields of a request whose body has `length` bytes, if that is known.
pub fn request_fields(head: &request::Parts, length: Option<u64>) -> Result<Vec<Field>, BoxError> {
    let authority = (head.headers.get(header::HOST).map(HeaderValue::as_bytes))
        .or(head.uri.authority().map(|authority| authority.as_str().as_bytes()))
        .ok_or("the request names no host; give it an absolute URI")?;
    let path = match head.uri.path_and_query().map_or("", PathAndQuery::as_str) {
        path if path.starts_with(['/', '*']) => path,
        query => &format!("/{query}"),
    };
    let pseudo = [
        (":method", head.method.as_str().as_bytes()),
        (":scheme", head.uri.scheme_str().unwrap_or("https").as_bytes()),
        (":authority", authority),
        (":path", path.as_bytes()),
    ];
    // RFC 9114 section 4.4
    let pseudo = if head.method == Method::CONNECT { &[pseudo[0], pseudo[2]][..] } else { &pseudo };
    let mut fields =
        fields(pseudo, &head.headers, head.extensions.get(), length.filter(|&length| length > 0));
    if head.extensions.get::<NoIndexing>().is_some() {
        fields.iter_mut().for_each(|field| field.sensitivity = Sensitivity::NeverIndex);
    }
    Ok(fields)
}

pub fn trailer_fields(trailers: &HeaderMap) -> Vec<Field> {
    fields(&[], trailers, None, None)
}

/// Builds a response from fields that have passed HTTP/3's checks.
pub fn response(fields: Vec<Field>) -> Result<Response<()>, http::Error> {
    let status = fields.iter().find(|field| field.name == ":status").map_or(&[][..], |field| &field.value);
    let mut response = Response::new(());
    *response.status_mut() = StatusCode::from_bytes(status)?;
    *response.version_mut() = Version::HTTP_3;
    *response.headers_mut() = header_map(&fields)?;
    response.extensions_mut().insert(HeaderList(fields));
    Ok(response)
}

/// The regular fields of a list. Values are shared with it, not copied.
pub fn header_map(fields: &[Field]) -> Result<HeaderMap, http::Error> {
    header_map_of(fields.iter())
}

/// The same, for some of a list's fields.
pub fn header_map_of<'a>(fields: impl Iterator<Item = &'a Field> + Clone) -> Result<HeaderMap, http::Error> {
    let regular = fields.filter(|field| !field.name.starts_with(b":"));
    let mut map = HeaderMap::try_with_capacity(regular.clone().count())?;
    for field in regular {
        let mut value = HeaderValue::from_maybe_shared(field.value.clone())?;
        value.set_sensitive(field.sensitivity == Sensitivity::NeverIndex);
        map.try_append(header_name(&field.name)?, value)?;
    }
    Ok(map)
}

/// The same few names come with every message. Sharing them spares two allocations each.
pub fn header_name(text: &[u8]) -> Result<HeaderName, http::Error> {
    const SLOTS: usize = 256;
    const LONGEST: usize = 64;
    thread_local! {
        static RECENT: RefCell<[Option<HeaderName>; SLOTS]> = const { RefCell::new([const { None }; SLOTS]) };
    }
    RECENT.with_borrow_mut(|recent| match &mut recent[FxBuildHasher.hash_one(text) as usize % SLOTS] {
        Some(name) if name.as_str().as_bytes() == text => Ok(name.clone()),
        _ if text.len() > LONGEST => Ok(HeaderName::from_lowercase(text)?),
        slot => Ok(slot.insert(HeaderName::from_lowercase(text)?).clone()),
    })
}

/// A field that is about to be sent.
struct Line<'a> {
    name: &'a [u8],
    value: &'a [u8],
    sensitivity: Sensitivity,
}

/// The fields of a message, with a `content-length` of `length` if it has none.
pub fn fields(
    pseudo: &[(&str, &[u8])],
    headers: &HeaderMap,
    order: Option<&HeaderList>,
    length: Option<u64>,
) -> Vec<Field> {
    let plain = |name, value| Line { name: str::as_bytes(name), value, sensitivity: Sensitivity::Normal };
    let is_request = pseudo.first().is_some_and(|&(name, _)| name == ":method");
    // An app marks its token, which must still be compressed. Elsewhere the mark is the bit of an earlier hop.
    let sensitive = if is_request { Sensitivity::Sensitive } else { Sensitivity::NeverIndex };
    let mut digits = itoa::Buffer::new();
    let mut lines = Vec::with_capacity(pseudo.len() + headers.len() + 1);
    lines.extend(pseudo.iter().map(|&(name, value)| plain(name, value)));
    lines.extend(headers.iter().filter(|(name, value)| is_end_to_end(name, value, is_request)).map(
        |(name, value)| Line {
            sensitivity: if value.is_sensitive() { sensitive } else { Sensitivity::Normal },
            ..plain(name.as_str(), value.as_bytes())
        },
    ));
    if let Some(HeaderList(order)) = order {
        arrange(&mut lines[pseudo.len()..], order);
    }
    // A known length lets both ends put small messages first.
    if let Some(length) = length.filter(|_| !headers.contains_key(header::CONTENT_LENGTH)) {
        lines.push(plain("content-length", digits.format(length).as_bytes()));
    }

    copied(&lines)
}

/// The `pseudo` headers and then every field, those that belong to one connection too.
pub fn all_fields(pseudo: &[(&str, &[u8])], headers: &HeaderMap) -> Vec<Field> {
    let mut lines = Vec::with_capacity(pseudo.len() + headers.len());
    for &(name, value) in pseudo {
        lines.push(Line { name: name.as_bytes(), value, sensitivity: Sensitivity::Normal });
    }
    for (name, value) in headers {
        let sensitivity = if value.is_sensitive() { Sensitivity::NeverIndex } else { Sensitivity::Normal };
        lines.push(Line { name: name.as_ref(), value: value.as_bytes(), sensitivity });
    }
    copied(&lines)
}

/// The same fields in memory of their own.
pub fn copy_of(fields: &[Field]) -> Vec<Field> {
    let lines =
        fields.iter().map(|it| Line { name: &it.name, value: &it.value, sensitivity: it.sensitivity });
    copied(&Vec::from_iter(lines))
}

/// `http` will not share its bytes, so they are all copied into one allocation.
fn copied(lines: &[Line<'_>]) -> Vec<Field> {
    let mut text = BytesMut::with_capacity(lines.iter().map(|line| line.name.len() + line.value.len()).sum());
    for line in lines {
        text.put_slice(line.name);
        text.put_slice(line.value);
    }
    let mut text = Bytes::from(text);
    let field = |line: &Line<'_>| Field {
        name: text.split_to(line.name.len()),
        value: text.split_to(line.value.len()),
        sensitivity: line.sensitivity,
    };
    lines.iter().map(field).collect()
}

/// Moves the lines that `order` names to the front, in its order. Lines of one name keep theirs.
fn arrange(mut lines: &mut [Line<'_>], order: &[Field]) {
    for wanted in order {
        let Some(at) = lines.iter().position(|line| line.name == wanted.name) else { continue };
        lines[..=at].rotate_right(1);
        if wanted.sensitivity != Sensitivity::Normal {
            lines[0].sensitivity = wanted.sensitivity;
        }
        lines = &mut lines[1..];
    }
}

/// Takes out of a message what HTTP/2 and HTTP/3 may not carry.
pub fn remove_hop_by_hop(headers: &mut HeaderMap, is_request: bool) {
    if !headers.iter().all(|(name, value)| is_end_to_end(name, value, is_request)) {
        let kept = headers.iter().filter(|(name, value)| is_end_to_end(name, value, is_request));
        *headers = kept.map(|(name, value)| (name.clone(), value.clone())).collect();
    }
}

/// HTTP/3 has no connection-specific fields (RFC 9114 section 4.2), and `:authority` stands for `host`.
fn is_end_to_end(name: &HeaderName, value: &HeaderValue, is_request: bool) -> bool {
    match name.as_str() {
        "connection" | "host" | "keep-alive" | "proxy-connection" | "transfer-encoding" | "upgrade" => false,
        "te" => is_request && value == "trailers",
        _ => true,
    }
}
