//! Finds a workload's per-request and per-trace IDs, so that minted ones can take their place.
//!
//! An ID is known by its form and by how often it changes. A device ID has the same form as a request ID, but
//! stays the same.

use std::collections::{HashMap, HashSet, VecDeque};
use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use larkwire_qpack::Minter;
use rustc_hash::FxBuildHasher;

use super::{Request, Requests, Workload};

const SAMPLE_PHONES: usize = 32;
const SAMPLE_REQUESTS: usize = 500;
/// A place holds IDs if it gets a new value at least once in this many uses.
const USES_PER_ID: usize = 100;
/// How many swaps a phone remembers, so that the requests of one trace still share their ID.
const REMEMBERED: usize = 32;

/// Swaps the IDs in one phone's requests. Clone an unused one for each phone.
#[derive(Debug, Clone)]
pub struct IdSwapper {
    places: Arc<[Place]>,
    /// The hash of an original and its replacement, latest first.
    recent: VecDeque<(u64, String)>,
}

/// What an ID looks like.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum IdForm {
    /// This many hexadecimal digits, at least 16. A W3C trace ID has 32, and a span ID 16.
    Hex(usize),
    /// A UUID with hyphens.
    Uuid,
}

#[derive(Debug)]
struct Place {
    header: Bytes,
    /// Which of the ID-like words of the value.
    ordinal: usize,
    /// Whether several requests share one ID, as those of a trace do.
    shared: bool,
}

#[derive(Default)]
struct Seen {
    uses: usize,
    phones: HashSet<u32>,
    values: HashSet<Bytes>,
}

impl Workload {
    /// Learns from a sample of the workload where its per-request and per-trace IDs are.
    pub fn id_swapper(&self) -> IdSwapper {
        let mut seen: HashMap<(Bytes, usize), Seen> = HashMap::new();
        let phones = self.phones().into_iter().take(SAMPLE_PHONES);
        for request in phones.flat_map(|phone| self.requests(phone).take(SAMPLE_REQUESTS)) {
            for (name, value) in request.headers.iter().filter(|(name, _)| may_hold_ids(name)) {
                for (ordinal, (range, _)) in id_like(value).enumerate() {
                    let seen = seen.entry((name.clone(), ordinal)).or_default();
                    seen.uses += 1;
                    seen.phones.insert(request.phone);
                    seen.values.insert(value.slice(range));
                }
            }
        }
        seen.retain(|_, seen| {
            // A clock in microseconds is 16 digits too, but never has a letter.
            seen.values.len().saturating_sub(seen.phones.len()) * USES_PER_ID >= seen.uses
                && seen.values.iter().flatten().any(u8::is_ascii_alphabetic)
        });
        let places = seen.into_iter().map(|((header, ordinal), seen)| Place {
            header,
            ordinal,
            shared: seen.values.len() < seen.uses,
        });
        IdSwapper { places: places.collect(), recent: VecDeque::new() }
    }
}

impl IdSwapper {
    /// One phone's `requests`, with each per-request and per-trace ID replaced by a minted one of the same form.
    pub fn mint(mut self, requests: Requests, minter: Minter) -> Requests {
        Box::new(requests.map(move |mut request| {
            self.mint_into(&mut request, &minter);
            request
        }))
    }

    /// The same for one request.
    pub fn mint_into(&mut self, request: &mut Request, minter: &Minter) {
        self.swap(request, |form| match form {
            IdForm::Hex(32) => Some(hex::encode(minter.trace_id())),
            IdForm::Hex(16) => Some(hex::encode(minter.span_id())),
            IdForm::Hex(_) => None,
            IdForm::Uuid => Some(uuid::Uuid::from_bytes(minter.uuid()).to_string()),
        });
    }

    /// Replaces each ID in `request` with one from `mint`, in the original's letter case.
    ///
    /// An ID stays as it is if `mint` has none of that form.
    pub fn swap(&mut self, request: &mut Request, mut mint: impl FnMut(IdForm) -> Option<String>) {
        for (name, value) in &mut request.headers {
            if !self.places.iter().any(|place| place.header == *name) {
                continue;
            }
            let mut swapped = value.to_vec();
            for (ordinal, (range, form)) in id_like(value).enumerate() {
                if let Some(place) = self.places.iter().find(|p| p.header == *name && p.ordinal == ordinal) {
                    self.replace(&mut swapped[range], place.shared, || mint(form));
                }
            }
            *value = swapped.into();
        }
    }

    fn replace(&mut self, id: &mut [u8], shared: bool, mint: impl FnOnce() -> Option<String>) {
        let original = FxBuildHasher.hash_one(&*id);
        let known = self.recent.iter().position(|(hash, _)| *hash == original);
        let minted = known.and_then(|at| self.recent.remove(at)).map(|(_, minted)| minted).or_else(mint);
        let Some(minted) = minted.filter(|minted| minted.len() == id.len()) else { return };
        let upper_case = id.iter().any(u8::is_ascii_uppercase);
        id.copy_from_slice(minted.as_bytes());
        if upper_case {
            id.make_ascii_uppercase();
        }
        if shared {
            self.recent.truncate(REMEMBERED - 1);
            self.recent.push_front((original, minted));
        }
    }
}

/// Secrets and idempotency keys are never minted, and validators come from the server.
fn may_hold_ids(name: &[u8]) -> bool {
    !(name.ends_with(b"authorization")
        || name == b"cookie"
        || name == b"idempotency-key"
        || name.starts_with(b"if-"))
}

/// The whole words of `value` that have the form of an ID.
fn id_like(value: &[u8]) -> impl Iterator<Item = (Range<usize>, IdForm)> {
    let word_ends = |at: usize| !value.get(at).is_some_and(u8::is_ascii_alphanumeric);
    let mut next = 0;
    std::iter::from_fn(move || {
        while next < value.len() {
            let (start, rest) = (next, &value[next..]);
            let hyphenated = rest.get(..36).filter(|text| uuid::Uuid::try_parse_ascii(text).is_ok());
            if hyphenated.is_some() && word_ends(start + 36) {
                next += 36;
                return Some((start..next, IdForm::Uuid));
            }
            let length = rest.iter().take_while(|byte| byte.is_ascii_alphanumeric()).count();
            next += length.max(1);
            if length >= 16 && rest[..length].iter().all(u8::is_ascii_hexdigit) {
                return Some((start..next, IdForm::Hex(length)));
            }
        }
        None
    })
}
