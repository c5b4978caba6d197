//! What a response is stored under, and the folded name by which it is removed.
//!
//! A backend may tell two spellings apart, so only the exact one is served. It may also not, so all are removed together.

use http::HeaderName;
use http::uri::Authority;
use larkwire_runtime::safeguard::Safeguard;

use super::terms;
use crate::config::{CacheSettings, RouteSettings, host_name};
use crate::head::Head;
use crate::headers::may_be_read_as;
use crate::paths::{loose_segments, unescape};
use crate::routes::Route;

/// No host, target or field holds it, so keys of different parts never read alike.
const END: u8 = b'\n';

/// The host, the target less any ignored parameters, the pool and the route's terms. A variant's key goes on with the fields that chose it.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Key {
    text: Vec<u8>,
    resource_bytes: usize,
}

/// The fields by which one resource's responses differ.
pub(super) struct Vary {
    /// Never used twice, so that its variants cannot be found once it has been removed.
    pub(super) id: u64,
    pub(super) names: Vec<HeaderName>,
}

/// What all spellings of a resource have in common, in every pool.
#[derive(Hash, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Name {
    host: String,
    target: Vec<u8>,
}

/// What a request names, as it spells it.
pub(super) struct Url {
    host: Option<Authority>,
    target: Vec<u8>,
}

/// Whether a name is in a scope.
pub(super) type Matcher = Box<dyn Fn(&Name) -> bool + Send + Sync>;

/// The same on every edge and in every release: FNV-1a, and then the last step of SplitMix64.
#[derive(Clone, Copy)]
struct StableHasher(u64);

/// Names of one host that lie side by side in their order: those with this target, or all whose targets begin with it.
pub(super) enum Stretch {
    Exactly(Vec<u8>),
    From(Vec<u8>),
}

/// The responses that a purge is for.
#[derive(Clone, PartialEq)]
pub(crate) struct Scope {
    /// Without a port. `None` stands for every host.
    pub(crate) host: Option<String>,
    /// Whole segments, and perhaps a query.
    pub(crate) prefix: Vec<u8>,
}

impl Key {
    pub(super) fn new(head: &Head, route: &Route) -> Self {
        let rules = &route.rules;
        let host = head.uri.authority().map_or("", Authority::as_str);
        let target = terms::without(head.target(), &rules.caching);
        let mut text = [host.as_bytes(), &target, route.origin.as_bytes()].join(&END);
        terms::spell(head, rules, &mut text);
        Self { resource_bytes: text.len(), text }
    }

    /// The key of a resource whose [text](Self::parts) another edge has given.
    pub(super) fn of_resource(text: Vec<u8>) -> Self {
        Self { resource_bytes: text.len(), text }
    }

    /// The text of its resource, and that of the fields that chose its variant.
    pub(super) fn parts(&self) -> (&[u8], &[u8]) {
        let (resource, variant) = self.text.split_at(self.resource_bytes);
        (resource, variant.get(size_of::<u64>()..).unwrap_or_default())
    }

    /// The variant whose [text](Self::parts) is `choice`.
    pub(super) fn with_choice(mut self, vary: &Vary, choice: &[u8]) -> Self {
        debug_assert_eq!(self.text.len(), self.resource_bytes);
        self.text.extend(vary.id.to_le_bytes());
        self.text.extend_from_slice(choice);
        self
    }

    /// The key that all variants of this resource share.
    pub(super) fn resource(&self) -> Self {
        Self { text: self.text[..self.resource_bytes].to_vec(), resource_bytes: self.resource_bytes }
    }

    pub(super) fn variant(mut self, vary: &Vary, head: &Head) -> Self {
        debug_assert_eq!(self.text.len(), self.resource_bytes);
        self.text.reserve(64);
        self.text.extend(vary.id.to_le_bytes());
        for varied in vary.names.iter().filter(|_| Safeguard::Variants.holds()) {
            for (name, value) in head.fields().filter(|(name, _)| may_be_read_as(name, varied.as_str())) {
                for part in [name, b":", value, &[END]] {
                    self.text.extend_from_slice(part);
                }
            }
        }
        self
    }

    pub(super) fn bytes(&self) -> usize {
        self.text.capacity()
    }

    pub(super) fn name(&self) -> Name {
        let mut parts = self.text.split(|&byte| byte == END);
        let host = Authority::try_from(parts.next().unwrap_or_default());
        Name::new(host.ok().as_ref(), parts.next().unwrap_or_default())
    }
}

impl Url {
    pub(super) fn of(head: &Head) -> Self {
        Self { host: head.uri.authority().cloned(), target: head.target().into() }
    }

    /// On a route with these `rules`.
    pub(super) fn name(&self, rules: &CacheSettings) -> Name {
        Name::new(self.host.as_ref(), &terms::without(&self.target, rules))
    }
}

impl Name {
    fn new(host: Option<&Authority>, target: &[u8]) -> Self {
        Self {
            host: host.map(|host| host_name(host).to_ascii_lowercase()).unwrap_or_default(),
            target: fold(target),
        }
    }

    /// It comes before every other name of its host.
    pub(super) fn first_of(host: String) -> Self {
        Self { host, target: Vec::new() }
    }

    pub(super) fn host(&self) -> &str {
        &self.host
    }

    /// Stands for this name alone.
    pub(super) fn own_mark(&self) -> u64 {
        !on_host(stable_hash(&self.target), stable_hash(self.host.as_bytes()))
    }

    /// The [mark](Scope::mark) of each scope that has it, and whose folded prefix has at most `longest` bytes.
    pub(super) fn scope_marks(&self, longest: usize) -> impl Iterator<Item = u64> {
        let host = stable_hash(self.host.as_bytes());
        let mut hasher = StableHasher::START;
        let prefixes = (0..=self.target.len().min(longest)).filter_map(move |at| {
            let (prefix, rest) = self.target.split_at(at);
            hasher = prefix.last().into_iter().fold(hasher, StableHasher::step);
            is_whole(prefix, rest).then(|| hasher.finish())
        });
        prefixes.flat_map(move |prefix| [prefix, on_host(prefix, host)])
    }
}

impl Scope {
    /// It has at least the route's names.
    pub(super) fn of_route(route: &RouteSettings) -> Self {
        let host = route.host.as_ref().map(|host| host.as_str()).filter(|host| !host.contains('*'));
        let path = route.exact_path.as_deref().unwrap_or(&route.path);
        Self { host: host.map(Into::into), prefix: path.as_bytes().into() }
    }

    /// The same on every edge. Two scopes whose marks collide merely purge each other.
    pub(super) fn mark(&self) -> u64 {
        let prefix = stable_hash(&self.folded());
        match &self.host {
            Some(host) => on_host(prefix, stable_hash(host.to_ascii_lowercase().as_bytes())),
            None => prefix,
        }
    }

    pub(super) fn folded(&self) -> Vec<u8> {
        fold(&self.prefix)
    }

    pub(super) fn everything() -> Self {
        Self { host: None, prefix: b"/".into() }
    }

    /// Where its names lie. `/a/1` does not have `/a/10`, which stands between two of these.
    pub(super) fn stretches(&self) -> Vec<Stretch> {
        let prefix = fold(&self.prefix);
        if prefix.ends_with(b"/") {
            return vec![Stretch::From(prefix)];
        }
        let then = |end: &[u8]| Stretch::From([&prefix, end].concat());
        vec![then(b"/"), then(b"?"), Stretch::Exactly(prefix)]
    }

    /// Whether a name could be in both, on any host.
    pub(super) fn may_overlap(&self, other: &Self) -> bool {
        let own = fold(&self.prefix);
        let others = fold(&other.prefix);
        own.starts_with(&others) || others.starts_with(&own)
    }

    pub(super) fn matcher(&self) -> Matcher {
        let host = self.host.clone();
        let prefix = fold(&self.prefix);
        Box::new(move |name| {
            let Some(rest) = name.target.strip_prefix(&prefix[..]) else { return false };
            is_whole(&prefix, rest) && host.as_ref().is_none_or(|host| host.eq_ignore_ascii_case(&name.host))
        })
    }
}

impl Stretch {
    /// None of its names comes before this.
    pub(super) fn first(&self, host: &str) -> Name {
        let (Self::Exactly(target) | Self::From(target)) = self;
        Name { host: host.into(), target: target.clone() }
    }

    pub(super) fn has(&self, name: &Name) -> bool {
        match self {
            Self::Exactly(target) => name.target == *target,
            Self::From(start) => name.target.starts_with(start),
        }
    }
}

impl StableHasher {
    const START: Self = Self(0xcbf2_9ce4_8422_2325);

    fn step(self, byte: &u8) -> Self {
        Self((self.0 ^ u64::from(*byte)).wrapping_mul(0x100_0000_01b3))
    }

    fn finish(self) -> u64 {
        let hash = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let hash = (hash ^ hash >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        hash ^ hash >> 31
    }
}

pub(super) fn stable_hash(bytes: &[u8]) -> u64 {
    bytes.iter().fold(StableHasher::START, StableHasher::step).finish()
}

fn on_host(target: u64, host: u64) -> u64 {
    target ^ host.rotate_left(1)
}

/// Whether a target that is cut in these two is cut between segments.
fn is_whole(prefix: &[u8], rest: &[u8]) -> bool {
    prefix.ends_with(b"/") || matches!(rest, [] | [b'/' | b'?', ..])
}

fn fold(target: &[u8]) -> Vec<u8> {
    let mut plain = unescape(target);
    plain.make_ascii_lowercase();
    plain.iter_mut().filter(|byte| **byte == b'+').for_each(|byte| *byte = b' ');
    let (path, query) = plain.split_at(memchr::memchr(b'?', &plain).unwrap_or(plain.len()));
    let mut folded = Vec::with_capacity(plain.len());
    folded.extend(loose_segments(path).flat_map(|name| b"/".iter().chain(name)));
    if query != b"?" {
        folded.extend_from_slice(query);
    }
    folded
}
