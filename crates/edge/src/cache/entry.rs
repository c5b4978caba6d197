//! A stored response, and the answers that are made of it.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use http::header::{
    AGE, CONTENT_ENCODING, CONTENT_LANGUAGE, CONTENT_LENGTH, CONTENT_RANGE, CONTENT_TYPE, DATE, ETAG,
    LAST_MODIFIED, VARY,
};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Response, StatusCode};
use larkwire::{Body, semantics};
use tokio::time::Instant;

use super::policy::{Arrival, Ground, Policy, date};
use super::record::Record;
use super::room::{Charge, Full, Room};
use super::wish::{Extent, Wish};
use crate::head::Head;
use crate::headers;

/// What an entry and each of its fields take besides their text, rounded up.
const ENTRY_BYTES: usize = 512;
const FIELD_BYTES: usize = 256;

/// The head of a response that may be shared.
pub(super) struct SharedHead {
    status: StatusCode,
    fields: HeaderMap,
    policy: Policy,
    arrived: Instant,
    charge: Charge,
}

/// A whole response that may be shared. It never changes.
pub(super) struct Entry {
    head: SharedHead,
    body: Bytes,
}

/// What a `range` selects.
enum Part {
    All,
    /// The first and the last byte.
    Bytes(usize, usize),
    Nothing,
}

impl SharedHead {
    pub(super) fn new(
        status: StatusCode,
        fields: &HeaderMap,
        policy: Policy,
        room: &Arc<Room>,
    ) -> Result<Self, Full> {
        let bytes = fields.iter().map(|(name, value)| FIELD_BYTES + name.as_str().len() + value.len());
        let charge = room.charge(ENTRY_BYTES + bytes.sum::<usize>())?;
        // A value shares its memory with all that was read with it.
        let copy = |(name, value): (&HeaderName, &HeaderValue)| {
            let mut copy = HeaderValue::from_bytes(value.as_bytes()).expect("it is a value already");
            copy.set_sensitive(value.is_sensitive());
            (name.clone(), copy)
        };
        Ok(Self {
            status,
            fields: fields.iter().map(copy).collect(),
            policy,
            arrived: Instant::now(),
            charge,
        })
    }

    /// `body` must be all of it.
    pub(super) fn with_body(mut self, body: Bytes) -> Entry {
        debug_assert!(headers::content_length(&self.fields).is_none_or(|length| length == body.len() as u64));
        if self.status != StatusCode::NO_CONTENT {
            self.fields.entry(CONTENT_LENGTH).or_insert_with(|| body.len().into());
        }
        Entry { head: self, body }
    }
}

impl Entry {
    /// `None` if this edge would not have stored it, or has no room.
    pub(super) fn from_record(record: &Record, body: &[u8], room: &Arc<Room>) -> Option<Self> {
        let (status, fields) = record.head()?;
        let arrival =
            Arrival { time: SystemTime::now().checked_sub(record.stored_for())?, delay: Duration::ZERO };
        let policy = Policy::of(status, &fields, arrival)?
            .at_least_as_old_as(Duration::from_micros(record.initial_age_us));
        let mut head = SharedHead::new(status, &fields, policy, room).ok()?;
        head.arrived = head.arrived.checked_sub(record.stored_for())?;
        let mut kept = room.keep(body.len()).ok()?;
        kept.push(body, body.len()).ok()?;
        Some(head.with_body(kept.into_bytes()))
    }

    /// All of its record but the key.
    pub(super) fn record(&self) -> Record {
        Record {
            status: self.head.status.as_u16().into(),
            fields: self.head.fields.iter().map(Into::into).collect(),
            stored_for_us: self.head.arrived.elapsed().as_micros() as u64,
            initial_age_us: self.policy().age_after(Duration::ZERO).as_micros() as u64,
            body_bytes: self.body.len() as u32,
            ..Record::default()
        }
    }

    pub(super) fn body(&self) -> &[u8] {
        &self.body
    }

    pub(super) fn policy(&self) -> &Policy {
        &self.head.policy
    }

    pub(super) fn bytes(&self) -> usize {
        self.head.charge.bytes() + self.body.len()
    }

    /// Its age, if both its backend and the request let it be used on this ground.
    pub(super) fn age_if_usable(&self, wish: &Wish, ground: Ground) -> Option<Duration> {
        let policy = self.policy();
        let age = policy.age_after(self.head.arrived.elapsed());
        let lasts = wish.min_fresh.is_none_or(|more| policy.allows(Ground::Fresh, age + more));
        (policy.allows(ground, age) && age < wish.max_age && lasts).then_some(age)
    }

    /// The answer to a request. `age` is `None` for the one whose own fetch brought it.
    pub(super) fn respond(&self, request: &Head, extent: Extent, age: Option<Duration>) -> Response<Body> {
        let mut response = self.whole();
        if let Some(age) = age {
            response.headers_mut().insert(AGE, age.as_secs().into());
        }
        if extent != Extent::Whole {
            self.narrow(request, &mut response);
        }
        response.map(|body| if request.method == Method::HEAD { Body::empty() } else { body.into() })
    }

    /// The field that asks a backend whether this is still its response (RFC 9111 section 4.3.1).
    pub(super) fn condition(&self) -> Option<(&'static [u8], &[u8])> {
        match (self.field(ETAG), self.field(LAST_MODIFIED)) {
            (Some(tag), _) => Some((b"if-none-match", tag)),
            (None, Some(modified)) => Some((b"if-modified-since", modified)),
            (None, None) => None,
        }
    }

    /// The fields that a 304 replaces, unless it speaks of another response (RFC 9111 sections 3.2 and 4.3.4).
    pub(super) fn news_in(&self, confirmation: &HeaderMap) -> Option<HeaderMap> {
        let validator = if self.field(ETAG).is_some() { ETAG } else { LAST_MODIFIED };
        let stored = self.field(validator.clone())?;
        if confirmation.get_all(validator).iter().any(|new| opaque_tag(new.as_bytes()) != opaque_tag(stored))
        {
            return None;
        }
        let mut news = confirmation.clone();
        semantics::remove_in_order(&mut news, |name| [CONTENT_ENCODING, CONTENT_LENGTH, ETAG].contains(name));
        // The body was chosen by the fields that it came with, so a 304 can only add to them.
        if news.contains_key(VARY) {
            for name in self.policy().vary() {
                if !headers::list(&news, VARY).any(|listed| listed.eq_ignore_ascii_case(name.as_ref())) {
                    news.append(VARY, name.clone().into());
                }
            }
        }
        Some(news)
    }

    pub(super) fn updated(&self, news: HeaderMap) -> Response<Bytes> {
        let mut response = self.whole();
        response.headers_mut().insert(AGE, 0.into());
        response.headers_mut().extend(news);
        response
    }

    fn whole(&self) -> Response<Bytes> {
        let mut response = Response::new(self.body.clone());
        *response.status_mut() = self.head.status;
        *response.headers_mut() = self.head.fields.clone();
        response
    }

    /// Applies the request's conditions and its range, in the order of RFC 9110 section 13.2.2.
    fn narrow(&self, request: &Head, response: &mut Response<Bytes>) {
        if self.head.status.is_success() && self.is_known_to(request) {
            *response.status_mut() = StatusCode::NOT_MODIFIED;
            *response.body_mut() = Bytes::new();
            let of_content = [CONTENT_ENCODING, CONTENT_LANGUAGE, CONTENT_LENGTH, CONTENT_TYPE];
            return semantics::remove_in_order(response.headers_mut(), |name| of_content.contains(name));
        }
        let range = match self.part(request) {
            Part::All => return,
            Part::Bytes(first, last) => {
                *response.status_mut() = StatusCode::PARTIAL_CONTENT;
                *response.body_mut() = self.body.slice(first..=last);
                let is_of_all = |name: &HeaderName| name == "content-digest" || name == "content-md5";
                semantics::remove_in_order(response.headers_mut(), is_of_all);
                format!("bytes {first}-{last}/{}", self.body.len())
            }
            Part::Nothing => {
                // With the stored fields, a later cache might keep this in the response's place.
                *response = Response::default();
                *response.status_mut() = StatusCode::RANGE_NOT_SATISFIABLE;
                format!("bytes */{}", self.body.len())
            }
        };
        let length = response.body().len();
        response.headers_mut().insert(CONTENT_LENGTH, length.into());
        response.headers_mut().insert(CONTENT_RANGE, range.try_into().expect("it is ASCII"));
    }

    /// RFC 9111 section 4.3.2.
    fn is_known_to(&self, request: &Head) -> bool {
        let lines = request.values(b"if-none-match");
        let mut tags =
            lines.flat_map(|line| line.split(|&byte| byte == b',')).map(<[u8]>::trim_ascii).peekable();
        if tags.peek().is_some() {
            let own = self.field(ETAG).map(opaque_tag);
            return tags.any(|tag| tag == b"*" || Some(opaque_tag(tag)) == own);
        }
        let since = only(request, b"if-modified-since").and_then(date);
        let modified = self.field(LAST_MODIFIED).or_else(|| self.field(DATE)).and_then(date);
        since.zip(modified).is_some_and(|(since, modified)| modified <= since)
    }

    /// A range that cannot be read, and a list of several, get the whole (RFC 9110 section 14.2).
    fn part(&self, request: &Head) -> Part {
        if self.head.status != StatusCode::OK || request.method != Method::GET || self.body.is_empty() {
            return Part::All;
        }
        if !request.values(b"if-range").all(|validator| self.is_exactly(validator)) {
            return Part::All;
        }
        let text = only(request, b"range").and_then(|value| str::from_utf8(value).ok());
        match text.map(http_range_header::parse_range_header) {
            Some(Ok(list)) if list.ranges.len() == 1 => {
                match list.validate(self.body.len() as u64).as_deref() {
                    Ok([range]) => Part::Bytes(*range.start() as usize, *range.end() as usize),
                    // The library refuses a suffix that is longer than the body, which means all of it.
                    _ if matches!(list.ranges[0].start, http_range_header::StartPosition::FromLast(_)) => {
                        Part::Bytes(0, self.body.len() - 1)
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
            return self.field(ETAG) == Some(validator);
        }
        let sent = self.field(DATE).and_then(date);
        self.field(LAST_MODIFIED) == Some(validator)
            && date(validator).zip(sent).is_some_and(|(modified, sent)| modified < sent)
    }

    fn field(&self, name: HeaderName) -> Option<&[u8]> {
        headers::only(&self.head.fields, name).map(HeaderValue::as_bytes)
    }
}

fn only<'a>(request: &'a Head, name: &'a [u8]) -> Option<&'a [u8]> {
    let mut values = request.values(name);
    let first = values.next();
    if values.next().is_none() { first } else { None }
}

/// An entity tag as a weak comparison sees it (RFC 9110 section 8.8.3.2).
fn opaque_tag(tag: &[u8]) -> &[u8] {
    tag.strip_prefix(b"W/").unwrap_or(tag)
}
