//! A stored response, and the answers that are made of it.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use http::{Method, StatusCode};
use larkwire_h3::{Field, PreparedHead};
use larkwire_runtime::{Body, message};
use larkwire_server::ResponseHead;
use tokio::time::Instant;

use super::packings::Packings;
use super::policy::{Arrival, Ground, Policy, Terms};
use super::record::Record;
use super::room::{Charge, Full, Room};
use super::wish::{Extent, Wish};
use crate::fields::{self, Fields, codings};
use crate::head::Head;
use crate::narrow::{narrow, opaque_tag};
use crate::outgoing::Outgoing;

/// What an entry and each of its fields take besides their text, rounded up.
const ENTRY_BYTES: usize = 512;
const FIELD_BYTES: usize = 96;

/// The head of a response that may be shared.
pub(super) struct SharedHead {
    status: StatusCode,
    /// `:status` is first.
    fields: Vec<Field>,
    policy: Policy,
    arrived: Instant,
    charge: Charge,
}

/// A whole response that may be shared. What it says never changes.
pub(super) struct Entry {
    status: StatusCode,
    /// With a length and no `age`. It is encoded already, so a hit reads none of its fields.
    head: Arc<PreparedHead>,
    /// What its backend said of its age.
    ages: Box<[Field]>,
    body: Bytes,
    packings: OnceLock<Arc<Packings>>,
    /// The origin was asked for that body at this time or later, if that is known. A 304 does not move it.
    fetched: Option<Instant>,
    /// When the origin was asked, if the response may change unseen. It then serves only requests that had come by then.
    provisional: Option<Instant>,
    policy: Policy,
    arrived: Instant,
    charge: Charge,
}

impl SharedHead {
    pub(super) fn new(
        status: StatusCode,
        fields: &[Field],
        policy: Policy,
        room: &Arc<Room>,
    ) -> Result<Self, Full> {
        // The text is held once as it is, and once encoded.
        let bytes = fields.iter().map(|field| FIELD_BYTES + 2 * (field.name.len() + field.value.len()));
        let charge = room.charge(ENTRY_BYTES + bytes.sum::<usize>())?;
        // A field shares its memory with all that was read with it.
        Ok(Self { status, fields: message::copy_of(fields), policy, arrived: Instant::now(), charge })
    }

    /// `body` must be all of it. `None` if the head is not well formed, or states another length.
    pub(super) fn with_body(self, body: Bytes, fetched: Option<Instant>) -> Option<Entry> {
        let Self { status, mut fields, policy, arrived, charge } = self;
        if status != StatusCode::NO_CONTENT && !fields.has("content-length") {
            fields.push(Field::new("content-length", body.len().to_string()));
        }
        let ages = fields.extract_if(.., |field| field.name == "age").collect();
        let head = PreparedHead::new(fields).ok()?;
        if head.content_length().unwrap_or(0) != body.len() as u64 {
            return None;
        }
        let packings = OnceLock::new();
        Some(Entry {
            status,
            head: Arc::new(head),
            ages,
            body,
            packings,
            fetched,
            provisional: None,
            policy,
            arrived,
            charge,
        })
    }
}

impl Entry {
    /// `None` if this edge would not have stored it, or has no room.
    pub(super) fn from_record(record: &Record, body: &[u8], room: &Arc<Room>) -> Option<Self> {
        let (status, fields) = record.head()?;
        let arrival =
            Arrival { time: SystemTime::now().checked_sub(record.stored_for())?, delay: Duration::ZERO };
        let default_lifetime = record.default_lifetime_us.map(Duration::from_micros);
        let terms = Terms { takes_unmarked: record.takes_unmarked, default_lifetime };
        let policy = Policy::of(status, &fields, arrival, terms)?
            .at_least_as_old_as(Duration::from_micros(record.initial_age_us));
        let mut head = SharedHead::new(status, &fields, policy, room).ok()?;
        head.arrived = head.arrived.checked_sub(record.stored_for())?;
        let fetched =
            record.fetched_ago_us.and_then(|ago| Instant::now().checked_sub(Duration::from_micros(ago)));
        head.with_body(room.adopt(Bytes::copy_from_slice(body)).ok()?, fetched)
    }

    /// All of its record but the key.
    pub(super) fn record(&self) -> Record {
        let terms = self.policy.terms();
        Record {
            status: self.status.as_u16().into(),
            fields: self.fields()[1..].iter().chain(&self.ages).map(Into::into).collect(),
            stored_for_us: self.arrived.elapsed().as_micros() as u64,
            initial_age_us: self.policy.age_after(Duration::ZERO).as_micros() as u64,
            body_bytes: self.body.len() as u32,
            fetched_ago_us: self.fetched.map(|fetched| fetched.elapsed().as_micros() as u64),
            takes_unmarked: terms.takes_unmarked,
            default_lifetime_us: terms.default_lifetime.map(|lifetime| lifetime.as_micros() as u64),
            ..Record::default()
        }
    }

    pub(super) fn status(&self) -> StatusCode {
        self.status
    }

    pub(super) fn body(&self) -> &Bytes {
        &self.body
    }

    pub(super) fn values(&self) -> impl Iterator<Item = &[u8]> {
        self.fields().iter().map(|field| &field.value[..])
    }

    pub(super) fn codings(&self) -> impl Iterator<Item = &[u8]> {
        codings(self.fields())
    }

    pub(super) fn provisional(self, asked: Instant) -> Self {
        Self { provisional: Some(asked), ..self }
    }

    pub(super) fn is_provisional(&self) -> bool {
        self.provisional.is_some()
    }

    pub(super) fn packings(&self) -> &Arc<Packings> {
        self.packings.get_or_init(Arc::default)
    }

    /// For one whose body is that of `earlier`.
    pub(super) fn succeeding(self, earlier: &Self) -> Self {
        Self { packings: earlier.packings.clone(), fetched: earlier.fetched, ..self }
    }

    pub(super) fn policy(&self) -> &Policy {
        &self.policy
    }

    pub(super) fn bytes(&self) -> usize {
        self.charge.bytes() + self.body.len() + self.packings.get().map_or(0, |packings| packings.bytes())
    }

    /// Its age, if both its backend and the request let it be used on this ground.
    pub(super) fn age_if_usable(&self, wish: &Wish, ground: Ground) -> Option<Duration> {
        if self.provisional.is_some_and(|asked| wish.came.is_none_or(|came| asked < came)) {
            return None;
        }
        let policy = self.policy();
        let age = policy.age_after(self.arrived.elapsed());
        let lasts = wish.min_fresh.is_none_or(|more| policy.allows(Ground::Fresh, age + more));
        (policy.allows(ground, age) && age < wish.max_age && lasts && self.was_fetched_in_time(wish))
            .then_some(age)
    }

    pub(super) fn was_fetched_in_time(&self, wish: &Wish) -> bool {
        wish.fetched_after.is_none_or(|limit| self.fetched.is_some_and(|fetched| fetched >= limit))
    }

    /// The answer to a request. `age` is `None` for the one whose own fetch brought it.
    pub(super) fn respond(&self, request: &Head, extent: Extent, age: Option<Duration>) -> Outgoing {
        let mut head = ResponseHead::prepared(self.status, self.head.clone());
        match age {
            Some(age) => {
                let seconds = Bytes::copy_from_slice(itoa::Buffer::new().format(age.as_secs()).as_bytes());
                head.push(Field::new("age", seconds));
            }
            None => self.ages.iter().for_each(|age| head.push(age.clone())),
        }
        let mut response = Outgoing::new(head, self.body.clone());
        if extent != Extent::Whole {
            response = narrow(request, response);
        }
        if request.method == Method::HEAD {
            response.body = Body::empty();
        }
        response
    }

    /// The field that asks a backend whether this is still its response (RFC 9111 section 4.3.1).
    pub(super) fn condition(&self) -> Option<(&'static [u8], &[u8])> {
        // An origin ignores conditions unless it would answer with a success (RFC 9110 section 13.2.1).
        if !self.status.is_success() {
            return None;
        }
        match (self.fields().only("etag"), self.fields().only("last-modified")) {
            (Some(tag), _) => Some((b"if-none-match", tag)),
            (None, Some(modified)) => Some((b"if-modified-since", modified)),
            (None, None) => None,
        }
    }

    /// The fields that a 304 replaces, unless it speaks of another response (RFC 9111 sections 3.2 and 4.3.4).
    pub(super) fn news_in(&self, confirmation: &[Field]) -> Option<Vec<Field>> {
        let validator = if self.fields().only("etag").is_some() { "etag" } else { "last-modified" };
        let stored = self.fields().only(validator)?;
        if confirmation.values(validator).any(|new| opaque_tag(new) != opaque_tag(stored)) {
            return None;
        }
        let mut news = confirmation.to_vec();
        news.retain(|it| {
            !matches!(&it.name[..], b":status" | b"content-encoding" | b"content-length" | b"etag")
        });
        // The body was chosen by the fields that it came with, so a 304 can only add to them.
        if news.has("vary") {
            for name in self.policy.vary() {
                if !news.list("vary").any(|listed| listed.eq_ignore_ascii_case(name.as_ref())) {
                    news.push(Field::new("vary", name.to_string()));
                }
            }
        }
        Some(news)
    }

    /// Its fields once a 304 has brought `news`.
    pub(super) fn updated(&self, news: &[Field]) -> Vec<Field> {
        let mut fields = self.fields().to_vec();
        fields.push(Field::new("age", "0"));
        fields::update(&mut fields, news);
        fields
    }

    fn fields(&self) -> &[Field] {
        self.head.fields()
    }
}
