//! One form for all the ways in which libraries write the same request.
//!
//! An app that builds its request again gets members in another order, other spaces and escapes, or a new multipart
//! boundary. Only differences that carry no meaning are taken out. The backend always gets the request as it came.

use std::fmt;

use bytes::Bytes;
use http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use http::uri::PathAndQuery;
use http::{HeaderMap, Method, Uri};
use http_body_util::BodyExt;
use larkwire_ledger::Payment;
use ring::digest::{Context, Digest, SHA256};
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::grpc;
use super::keyed::Keyed;
use super::name::OPERATION_HEADERS;
use super::target::{fields, in_order_of_names, join, target};
use super::turns::Turns;
use crate::buffer::SMALL_BODY_BYTES;
use crate::coding;
use crate::head::Head;
use crate::refusal::Refusal;
use crate::whole::Whole;

/// A body up to this long is compared by its meaning. A longer one must have the same bytes.
const MAX_BODY_BYTES: usize = 256 * 1024;
/// Each level of JSON is read once more, so deeper values count as they are written.
const MAX_DEPTH: usize = 24;
/// The same for multipart bodies within parts.
const MAX_NESTING: usize = 3;
/// A compressed body that becomes larger than this counts as it is written.
const MAX_INFLATED_BYTES: usize = 8 << 20;

/// A large or compressed body takes milliseconds and megabytes, so it waits for its turn.
pub(super) async fn payment(
    head: &Head,
    keyed: &Keyed,
    body: &Whole,
    turns: &Turns,
) -> Result<Payment, Refusal> {
    let is_coded = [CONTENT_ENCODING, grpc::ENCODING].iter().any(|name| keyed.formats.contains_key(name));
    let limit = if is_coded { MAX_INFLATED_BYTES } else { MAX_BODY_BYTES };
    if body.len() > limit as u64 {
        return long(head, &keyed.formats, body).await;
    }
    if let Some(body) = body.bytes.in_memory()
        && body.len() <= SMALL_BODY_BYTES
        && !is_coded
    {
        return Ok(digest(&head.method, &head.uri, &keyed.formats, body));
    }
    let lane = turns.lane(keyed.peer).await;
    let body = body.open().bytes(limit).await.map_err(|_| Refusal::NO_ROOM)?;
    let (method, uri, headers) = (head.method.clone(), head.uri.clone(), keyed.formats.clone());
    lane.run(move || digest(&method, &uri, &headers, &body)).await
}

/// A payment whose body is too long to be read for its meaning. Other requests take their turns between its pieces.
async fn long(head: &Head, headers: &HeaderMap, body: &Whole) -> Result<Payment, Refusal> {
    let mut body = body.open();
    let mut context = Context::new(&SHA256);
    while let Some(frame) = body.frame().await {
        if let Some(data) = frame.map_err(|_| Refusal::NO_ROOM)?.data_ref() {
            context.update(data);
        }
    }
    let sha256 = context.finish();
    Ok(of_parts(&head.method, &head.uri, headers, &stand_in(sha256), "long", sha256.as_ref()))
}

/// No short body is this long, so none can pass for a long one's hash.
fn stand_in(sha256: Digest) -> Vec<u8> {
    [&[0; MAX_BODY_BYTES], sha256.as_ref()].concat()
}

fn digest(method: &Method, uri: &Uri, headers: &HeaderMap, body: &Bytes) -> Payment {
    let kind = headers.get(CONTENT_TYPE).and_then(|kind| kind.to_str().ok()).unwrap_or_default();
    let inflated = match &coding::applied(headers)[..] {
        [] => grpc::decode(headers, body, MAX_INFLATED_BYTES),
        codings => coding::decode(codings, body.clone(), MAX_INFLATED_BYTES),
    };
    let content = inflated.as_deref().unwrap_or(body);
    let (form, canonical) = canonical_content(kind, content);
    let stand_in = (body.len() > MAX_BODY_BYTES).then(|| stand_in(ring::digest::digest(&SHA256, body)));
    of_parts(
        method,
        uri,
        headers,
        stand_in.as_deref().unwrap_or(body),
        form,
        canonical.as_deref().unwrap_or(content),
    )
}

/// `content` is the canonical `body`, in the format that `form` names.
fn of_parts(
    method: &Method,
    uri: &Uri,
    headers: &HeaderMap,
    body: &[u8],
    form: &str,
    content: &[u8],
) -> Payment {
    let [path, query] = target(uri);
    let values = |name| headers.get_all(name).into_iter().map(move |value| (name, value.as_bytes()));
    Payment::new(method.as_str(), uri.path_and_query().map_or("/", PathAndQuery::as_str), body)
        .meaning([method.as_str().as_bytes(), &path, &query, form.as_bytes(), content])
        .operation(OPERATION_HEADERS.into_iter().flat_map(values))
}

/// The name of the body's format, and the body in its canonical form if that format has one.
fn canonical_content(kind: &str, content: &[u8]) -> (&'static str, Option<Vec<u8>>) {
    let (essence, parameters) = kind.split_once(';').unwrap_or((kind, ""));
    let essence = essence.trim().to_ascii_lowercase();
    let is = |name| essence == name;
    if content.len() > MAX_BODY_BYTES {
        ("long", Some(ring::digest::digest(&SHA256, content).as_ref().into()))
    } else if let Some(json) = json(content) {
        // Whatever its type: curl and its like label every body as a form.
        ("json", Some(json))
    } else if is("application/x-www-form-urlencoded") {
        ("form", Some(fields(content)))
    } else if essence.starts_with("multipart/")
        && !preamble_may_hold_a_part(parameters, content)
        && let Some(parts) = multipart(parameters, content, is("multipart/form-data"), 0)
    {
        (if is("multipart/form-data") { "multipart" } else { "parts" }, Some(parts))
    } else {
        ("bytes", None)
    }
}

/// RFC 2046 section 5.1. Only the parts of a form have names, by which they may be sorted (RFC 7578).
fn multipart(parameters: &str, content: &[u8], is_form: bool, depth: usize) -> Option<Vec<u8>> {
    let boundary = parameter(parameters, "boundary").filter(|boundary| !boundary.is_empty())?;
    let (delimiter, content) = (format!("\r\n--{boundary}"), [b"\r\n", content].concat());
    let starts: Vec<_> = memchr::memmem::find_iter(&content, &delimiter).collect();
    content[starts.last()? + delimiter.len()..].starts_with(b"--").then_some(())?;
    let part = |bounds: &[usize]| {
        let part = content[bounds[0] + delimiter.len()..bounds[1]].strip_prefix(b"\r\n")?;
        let mut lines = [httparse::EMPTY_HEADER; 8];
        let httparse::Status::Complete((length, lines)) = httparse::parse_headers(part, &mut lines).ok()?
        else {
            return None;
        };
        let disposition = lines.iter().find(|line| line.name.eq_ignore_ascii_case("content-disposition"));
        let name = if is_form { parameter(str::from_utf8(disposition?.value).ok()?, "name")? } else { "" };
        let mut kinds = lines.iter().filter(|line| line.name.eq_ignore_ascii_case("content-type"));
        let kind = kinds.next().filter(|_| kinds.next().is_none() && depth < MAX_NESTING);
        let inner = kind.and_then(|kind| nested(kind.value, &part[length..], depth + 1));
        let lines = lines.iter().filter(|line| {
            let is = |name| line.name.eq_ignore_ascii_case(name);
            !(is("content-length") || is("content-type") && inner.is_some())
        });
        let lines = lines.map(|line| (line.name.to_ascii_lowercase().into_bytes(), line.value.to_vec()));
        let head = in_order_of_names(lines.map(|(name, value)| (name.clone(), join([name, value]))));
        let value = || vec![json(&part[length..]).unwrap_or_else(|| part[length..].into())];
        Some((name.into(), join([head].into_iter().chain(inner.map_or_else(value, Vec::from)))))
    };
    Some(in_order_of_names(starts.windows(2).map(part).collect::<Option<Vec<_>>>()?.into_iter()))
}

/// Whether the boundary first comes with no CRLF before it. Lenient parsers start a part there.
fn preamble_may_hold_a_part(parameters: &str, content: &[u8]) -> bool {
    let find = |boundary| memchr::memmem::find(content, format!("--{boundary}").as_bytes());
    parameter(parameters, "boundary")
        .and_then(find)
        .is_some_and(|at| at > 0 && !content[..at].ends_with(b"\r\n"))
}

/// The type of a part that is itself multipart, without its boundary, and then its parts.
fn nested(kind: &[u8], content: &[u8], depth: usize) -> Option<[Vec<u8>; 2]> {
    let (essence, parameters) = str::from_utf8(kind).ok()?.split_once(';')?;
    let essence = essence.trim().to_ascii_lowercase();
    (essence.starts_with("multipart/") && !preamble_may_hold_a_part(parameters, content)).then_some(())?;
    let parts = multipart(parameters, content, essence == "multipart/form-data", depth)?;
    let others = parameters.split(';').filter(|it| parameter(it, "boundary").is_none());
    Some([join([essence.as_str()].into_iter().chain(others).map(|it| it.trim().into())), parts])
}

fn parameter<'a>(parameters: &'a str, name: &str) -> Option<&'a str> {
    let mut pairs = parameters.split(';').filter_map(|parameter| parameter.split_once('='));
    pairs.find(|pair| pair.0.trim().eq_ignore_ascii_case(name)).map(|pair| pair.1.trim().trim_matches('"'))
}

/// An object or an array.
fn json(content: &[u8]) -> Option<Vec<u8>> {
    let content = content.strip_prefix("\u{feff}".as_bytes()).unwrap_or(content);
    matches!(content.trim_ascii_start(), [b'{' | b'[', ..]).then_some(())?;
    json_value(serde_json::from_slice(content).ok()?, 0).ok()
}

fn json_value(value: &RawValue, depth: usize) -> serde_json::Result<Vec<u8>> {
    let text = value.get();
    let (kind, content) = match text.as_bytes()[0] {
        _ if depth == MAX_DEPTH => (b'?', text.into()),
        b'{' => {
            let mut members = serde_json::Deserializer::from_str(text).deserialize_map(Members)?;
            members.sort_by(|a, b| a.0.cmp(&b.0));
            let member = |(name, value): (String, _)| Ok(join([name.into(), json_value(value, depth + 1)?]));
            (b'{', join(members.into_iter().map(member).collect::<serde_json::Result<Vec<_>>>()?))
        }
        b'[' => {
            let items = serde_json::from_str::<Vec<&RawValue>>(text)?.into_iter();
            (b'[', join(items.map(|item| json_value(item, depth + 1)).collect::<Result<Vec<_>, _>>()?))
        }
        b'"' => (b'"', serde_json::from_str::<String>(text)?.into()),
        b'-' | b'0'..=b'9' => (b'0', number(text).unwrap_or_else(|| text.into()).into()),
        _ => (b'?', text.into()),
    };
    Ok([&[kind], &content[..]].concat())
}

/// Every digit counts, as a float would make two large amounts one.
fn number(text: &str) -> Option<String> {
    let (digits, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (sign, digits) = digits.split_at(usize::from(digits.starts_with('-')));
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let digits = [whole, fraction].concat();
    let significant = digits.trim_end_matches('0');
    let exponent = i64::from(exponent.parse::<i32>().ok()?) + (digits.len() - significant.len()) as i64
        - fraction.len() as i64;
    Some(match significant.trim_start_matches('0') {
        "" => "0".into(),
        significant => format!("{sign}{significant}e{exponent}"),
    })
}

/// Reads an object with all of its members. Parsers differ in which of two with one name they keep.
struct Members;

impl<'de> Visitor<'de> for Members {
    type Value = Vec<(String, &'de RawValue)>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<Self::Value, M::Error> {
        std::iter::from_fn(|| map.next_entry().transpose()).collect()
    }
}
