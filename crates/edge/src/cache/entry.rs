//! A stored response, and the answers that are made of it.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use http::header::{AGE, CONTENT_ENCODING, CONTENT_LENGTH, ETAG, LAST_MODIFIED, VARY};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Response, StatusCode};
use larkwire::{Body, semantics};
use tokio::time::Instant;

use super::narrow::{narrow, opaque_tag};
use super::policy::{Arrival, Ground, Policy};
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
        let mut response = self.whole().map(Body::from);
        if let Some(age) = age {
            response.headers_mut().insert(AGE, age.as_secs().into());
        }
        if extent != Extent::Whole {
            response = narrow(request, response);
        }
        response.map(|body| if request.method == Method::HEAD { Body::empty() } else { body })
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

    fn field(&self, name: HeaderName) -> Option<&[u8]> {
        headers::only(&self.head.fields, name).map(HeaderValue::as_bytes)
    }
}
