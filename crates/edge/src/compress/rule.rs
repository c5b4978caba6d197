//! Which responses are compressed, and what their heads then say. A payment and a declared stream never come here.

use http::StatusCode;
use larkwire_h3::Field;
use larkwire_runtime::semantics;
use larkwire_server::ResponseHead;

use super::encoder::Effort;
use crate::fields::Fields;
use crate::offer::{Coding, Offer, forbids_transforms};

/// A shorter body fits in a packet with its head, and gains a few bytes at best.
const LEAST_BYTES: u64 = 256;
/// Besides `text/*`, and those that end in `json` or `xml`.
const TYPES: [&str; 17] = [
    "application/javascript",
    "application/protobuf",
    "application/vnd.google.protobuf",
    "application/vnd.mapbox-vector-tile",
    "application/vnd.maplibre-tile",
    "application/vnd.maplibre-vector-tile",
    "application/vnd.ms-fontobject",
    "application/vnd.quantized-mesh",
    "application/wasm",
    "application/x-javascript",
    "application/x-protobuf",
    "application/yaml",
    "font/otf",
    "font/ttf",
    "image/bmp",
    "image/vnd.microsoft.icon",
    "image/x-icon",
];

/// The coding to apply, if any. Where another request could get another, `head` comes to say that it varies.
pub(crate) fn choose(
    offer: &Offer,
    head: &mut ResponseHead,
    length: Option<u64>,
    effort: Effort,
) -> Option<Coding> {
    let coding = offer.choose(effort.order());
    // It has no type to go by, and a client puts its fields in the place of those that it has.
    if head.status() == StatusCode::NOT_MODIFIED {
        say_it_varies(head);
        if coding.is_some() && offer.has_weak_tag {
            weaken_tag(head);
        }
        return None;
    }
    if matches!(head.status().as_u16(), ..200 | 204..=206)
        || length.is_some_and(|length| length < LEAST_BYTES)
        || !head.only("content-type").is_some_and(shrinks)
        || head.has("content-encoding")
        || head.has("content-range")
        || forbids_transforms(head)
    {
        return None;
    }
    say_it_varies(head);
    // A body's coded length can give away a secret in it to whoever can put text beside that (RFC 9110 section 17.6).
    if offer.has_credentials && !is_public(head) {
        return None;
    }
    coding
}

/// Has `head` describe its body under `coding`, which has this `length` if that is known.
pub(crate) fn label(head: &mut ResponseHead, coding: Coding, length: Option<usize>) {
    head.edit().retain(|field| !is_of_plain_bytes(&field.name));
    weaken_tag(head);
    head.push(Field::new("content-encoding", coding.name()));
    if let Some(length) = length {
        head.push(Field::new("content-length", itoa::Buffer::new().format(length).to_owned()));
    }
}

pub(super) fn is_of_plain_bytes(name: &[u8]) -> bool {
    matches!(
        name,
        b"accept-ranges"
            | b"content-digest"
            | b"content-length"
            | b"content-md5"
            | b"digest"
            | b"repr-digest"
    )
}

fn shrinks(content_type: &[u8]) -> bool {
    let name = content_type.split(|&byte| byte == b';').next().unwrap_or_default().trim_ascii();
    let is =
        |part: Option<&[u8]>, text: &str| part.is_some_and(|it| it.eq_ignore_ascii_case(text.as_bytes()));
    let ends_in = |end: &str| is(name.get(name.len().wrapping_sub(end.len())..), end);
    !semantics::is_stream_type(name)
        && (is(name.get(..5), "text/")
            || ends_in("json")
            || ends_in("xml")
            || TYPES.iter().any(|listed| is(Some(name), listed)))
}

fn is_public(head: &ResponseHead) -> bool {
    let says = |word: &str| {
        let mut names = head.list("cache-control").filter_map(|item| item.split(|&byte| byte == b'=').next());
        names.any(|name| name.eq_ignore_ascii_case(word.as_bytes()))
    };
    says("public") && !says("private")
}

fn say_it_varies(head: &mut ResponseHead) {
    if !head.list("vary").any(|name| name == b"*" || name.eq_ignore_ascii_case(b"accept-encoding")) {
        head.push(Field::new("vary", "accept-encoding"));
    }
}

/// A strong tag stands for exact bytes (RFC 9110 section 8.8.3.3).
fn weaken_tag(head: &mut ResponseHead) {
    for field in head.edit().iter_mut().filter(|field| field.name == "etag") {
        if !field.value.starts_with(b"W/") {
            field.value = [b"W/", &field.value[..]].concat().into();
        }
    }
}
