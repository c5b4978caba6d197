//! Applies a request's conditions to a stored response, and its range also to one that is still on its way.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use http::{Method, Response, StatusCode};
use http_body::{Body as HttpBody, Frame, SizeHint};
use http_range_header::{ParsedRanges, StartPosition, parse_range_header};
use larkwire_h3::Field;
use larkwire_runtime::{Body, BoxError};
use larkwire_server::ResponseHead;

use crate::fields::{self, Fields, date, is_coded};
use crate::head::Head;
use crate::outgoing::Outgoing;

/// What a `range` selects.
enum Part {
    All,
    /// The first and the last byte.
    Bytes(u64, u64),
    Nothing,
}

/// The response to a request with no condition and no range.
struct Selected<'a>(&'a ResponseHead);

/// Some bytes from within a body.
struct Slice {
    whole: Body,
    to_skip: u64,
    to_give: u64,
}

/// For a stored response. Goes by the order of RFC 9110 section 13.2.2.
pub(crate) fn narrow(request: &Head, mut response: Outgoing) -> Outgoing {
    if response.head.status().is_success() && Selected(&response.head).is_known_to(request) {
        response.head.set_status(StatusCode::NOT_MODIFIED);
        response.head.edit().retain(|field| {
            !matches!(
                &field.name[..],
                b"content-encoding" | b"content-language" | b"content-length" | b"content-type"
            )
        });
        return response.map_body(|_| Body::empty());
    }
    cut(request, response, u64::MAX)
}

/// Applies only the range. Any range allows the whole, which is given if it has no length or too much to skip.
pub(crate) fn cut(request: &Head, mut response: Outgoing, most_skipped: u64) -> Outgoing {
    let Some(whole) = response.head.content_length() else { return response };
    let (range, length) = match Selected(&response.head).part(request, whole) {
        Part::All => return response,
        Part::Bytes(first, _) if first > most_skipped => return response,
        Part::Bytes(first, last) => {
            let length = last - first + 1;
            response = response.map_body(|body| match body.as_bytes() {
                Some(bytes) if bytes.len() as u64 == whole => {
                    bytes.slice(first as usize..=last as usize).into()
                }
                _ => Body::new(Slice { whole: body, to_skip: first, to_give: length }),
            });
            response.head.set_status(StatusCode::PARTIAL_CONTENT);
            response
                .head
                .edit()
                .retain(|field| field.name != "content-digest" && field.name != "content-md5");
            (format!("bytes {first}-{last}/{whole}"), length)
        }
        Part::Nothing => {
            // With the response's fields, a later cache might keep this in its place.
            response = Response::new(Body::empty()).into();
            response.head.set_status(StatusCode::RANGE_NOT_SATISFIABLE);
            (format!("bytes */{whole}"), 0)
        }
    };
    let news = [Field::new("content-length", length.to_string()), Field::new("content-range", range)];
    fields::update(response.head.edit(), &news);
    response
}

/// Whether each of a request's ranges is sure to begin within a body's first `bytes`. `fits` says that the whole does.
pub(crate) fn begins_within(request: &Head, bytes: u64, fits: bool) -> bool {
    ranges(request).iter().flat_map(|list| &list.ranges).all(|range| match range.start {
        StartPosition::Index(first) => first < bytes,
        StartPosition::FromLast(_) => fits,
    })
}

fn ranges(request: &Head) -> Option<ParsedRanges> {
    parse_range_header(str::from_utf8(only(request, b"range")?).ok()?).ok()
}

impl Selected<'_> {
    /// RFC 9111 section 4.3.2.
    fn is_known_to(&self, request: &Head) -> bool {
        let lines = request.values(b"if-none-match");
        let mut tags =
            lines.flat_map(|line| line.split(|&byte| byte == b',')).map(<[u8]>::trim_ascii).peekable();
        if tags.peek().is_some() {
            let own = self.0.only("etag").map(opaque_tag);
            return tags.any(|tag| tag == b"*" || Some(opaque_tag(tag)) == own);
        }
        let since = only(request, b"if-modified-since").and_then(date);
        let modified = self.0.only("last-modified").or_else(|| self.0.only("date")).and_then(date);
        since.zip(modified).is_some_and(|(since, modified)| modified <= since)
    }

    /// A range that cannot be read, and a list of several, get the whole (RFC 9110 section 14.2).
    fn part(&self, request: &Head, length: u64) -> Part {
        if self.0.status() != StatusCode::OK || request.method != Method::GET || length == 0 {
            return Part::All;
        }
        // Its bytes may differ each time that it is made, and a client takes its range to be of the plain ones.
        if is_coded(self.0) {
            return Part::All;
        }
        if !request.values(b"if-range").all(|validator| self.is_exactly(validator)) {
            return Part::All;
        }
        match ranges(request) {
            Some(list) if list.ranges.len() == 1 => {
                match list.validate(length).as_deref() {
                    Ok([range]) => Part::Bytes(*range.start(), *range.end()),
                    // The library refuses a suffix that is longer than the body, which means all of it.
                    _ if matches!(list.ranges[0].start, StartPosition::FromLast(_)) => {
                        Part::Bytes(0, length - 1)
                    }
                    _ => Part::Nothing,
                }
            }
            _ => Part::All,
        }
    }

    /// Whether a validator proves that a client's part is of these very bytes (RFC 9110 sections 8.8.2.2 and 13.1.5).
    fn is_exactly(&self, validator: &[u8]) -> bool {
        if validator.starts_with(b"\"") {
            return self.0.only("etag") == Some(validator);
        }
        let sent = self.0.only("date").and_then(date);
        self.0.only("last-modified") == Some(validator)
            && date(validator).zip(sent).is_some_and(|(modified, sent)| modified < sent)
    }
}

/// An entity tag as a weak comparison sees it (RFC 9110 section 8.8.3.2).
pub(crate) fn opaque_tag(tag: &[u8]) -> &[u8] {
    tag.strip_prefix(b"W/").unwrap_or(tag)
}

fn only<'a>(request: &'a Head, name: &'a [u8]) -> Option<&'a [u8]> {
    let mut values = request.values(name);
    let first = values.next();
    if values.next().is_none() { first } else { None }
}

impl HttpBody for Slice {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        let Self { whole, to_skip, to_give } = self.get_mut();
        while *to_give > 0 {
            let frame = ready!(Pin::new(&mut *whole).poll_frame(cx)).transpose()?;
            let mut data =
                frame.and_then(|it| it.into_data().ok()).ok_or("the body is shorter than its length")?;
            let skipped = (*to_skip).min(data.len() as u64);
            *to_skip -= skipped;
            data.advance(skipped as usize);
            data.truncate((*to_give).min(data.len() as u64) as usize);
            *to_give -= data.len() as u64;
            if !data.is_empty() {
                return Poll::Ready(Some(Ok(Frame::data(data))));
            }
        }
        Poll::Ready(None)
    }

    fn is_end_stream(&self) -> bool {
        self.to_give == 0
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.to_give)
    }
}
