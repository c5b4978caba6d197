//! What a client and an edge say to each other so that a keyed request runs at most once.
//!
//! Everything travels in headers, so it is the same over HTTP/3 and TCP.
//!
//! 1. The edge announces a [`Stamp`]: its ledger's identity and that ledger's clock. It does so in
//!    HTTP/3 SETTINGS, in answer to [`Query::Stamp`], and with every [`Verdict::Stale`].
//! 2. Before the first attempt the client fixes a [`Handle`]: a key, a secret and the latest stamp.
//!    Every attempt carries the same three.
//! 3. The ledger runs a key that it does not know only if the stamp is its own and is newer than
//!    every record it has expired. Otherwise an earlier attempt may have run and been forgotten.
//!
//! The phone's clock takes no part, so it may be wrong or jump.

use std::fmt;
use std::num::NonZeroU64;
use std::str::FromStr;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use http::{HeaderMap, HeaderName, HeaderValue, Method};
use serde::{Deserialize, Serialize};

/// Request header: names one payment across all of its attempts.
pub const KEY: HeaderName = HeaderName::from_static("idempotency-key");
/// Request header: proves that a retry comes from the first sender. It never reaches a backend.
pub const SECRET: HeaderName = HeaderName::from_static("larkwire-secret");
/// A [`Stamp`]: on a request the handle's, and on a response the edge's current one.
pub const STAMP: HeaderName = HeaderName::from_static("larkwire-stamp");
/// Request header: a [`Query`].
pub const QUERY: HeaderName = HeaderName::from_static("larkwire-query");
/// Response header: a [`Verdict`]. The edge strips it from backends' responses.
pub const VERDICT: HeaderName = HeaderName::from_static("larkwire-verdict");

/// The shortest key or secret that an edge takes. Shorter ones would collide among many phones.
pub const MIN_KEY_BYTES: usize = 16;
/// The longest key or secret that an edge takes.
pub const MAX_KEY_BYTES: usize = 255;

/// The HTTP/3 setting that holds [`Stamp::ledger`]. Every edge sends it and no other server does.
/// Zero means that the edge has not reached its ledger yet: ask with [`Query::Stamp`].
pub const SETTING_LEDGER_ID: u64 = 0x1a4c_1d01;
/// The HTTP/3 setting that holds [`Stamp::time`].
pub const SETTING_LEDGER_TIME: u64 = 0x1a4c_1d02;

/// Everything needed to retry a payment or ask about it, even after the app has restarted.
///
/// It holds a secret: store it as you would a session token.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Handle {
    key: HeaderValue,
    secret: HeaderValue,
    stamp: Option<Stamp>,
}

impl Handle {
    /// Makes a handle with a fresh key and secret.
    pub fn new(stamp: Option<Stamp>) -> Self {
        let key = HeaderValue::try_from(uuid::Uuid::new_v4().to_string()).expect("a UUID is ASCII");
        Self::with_key(key, stamp)
    }

    /// Makes a handle for a key that the app chose, with a fresh secret.
    pub fn with_key(key: HeaderValue, stamp: Option<Stamp>) -> Self {
        let secret = URL_SAFE_NO_PAD.encode(rand::random::<[u8; 16]>());
        Self { key, secret: HeaderValue::try_from(secret).expect("base64 is ASCII"), stamp }
    }

    /// The idempotency key.
    pub fn key(&self) -> &HeaderValue {
        &self.key
    }

    /// The stamp from before the first attempt. Without one, nothing is known to deduplicate the
    /// request, and an attempt whose outcome is unknown must not be repeated.
    pub fn stamp(&self) -> Option<Stamp> {
        self.stamp
    }

    /// The same key and secret under another stamp.
    ///
    /// This is safe only if no attempt can have run and no copy of the old handle will be used
    /// again. Otherwise two ledgers could each run the payment once.
    #[must_use]
    pub fn restamped(self, stamp: Option<Stamp>) -> Self {
        Self { stamp, ..self }
    }

    /// Sets the headers of an attempt or a [`Query::Status`].
    ///
    /// Without a stamp only the key is sent, since another server would pass the secret on.
    pub fn apply(&self, headers: &mut HeaderMap) {
        headers.insert(KEY, self.key.clone());
        if let Some(stamp) = self.stamp {
            let mut secret = self.secret.clone();
            secret.set_sensitive(true);
            headers.insert(SECRET, secret);
            headers.insert(STAMP, stamp.into());
        }
    }
}

impl fmt::Debug for Handle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Handle").field("key", &self.key).field("stamp", &self.stamp).finish_non_exhaustive()
    }
}

/// The stored form, `v1:KEY:SECRET:STAMP`. There is no `Display`, to keep the secret out of logs.
impl From<Handle> for String {
    fn from(handle: Handle) -> Self {
        let [key, secret] = [handle.key, handle.secret].map(|value| URL_SAFE_NO_PAD.encode(value));
        let stamp = handle.stamp.map_or_else(|| "none".into(), |stamp| stamp.to_string());
        format!("v1:{key}:{secret}:{stamp}")
    }
}

impl FromStr for Handle {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        const BAD: ParseError = ParseError("payment handle");
        let value =
            |part| HeaderValue::try_from(URL_SAFE_NO_PAD.decode(part).map_err(|_| BAD)?).map_err(|_| BAD);
        let ["v1", key, secret, stamp] = text.split(':').collect::<Vec<_>>()[..] else {
            return Err(BAD);
        };
        let stamp = if stamp == "none" { None } else { Some(stamp.parse().map_err(|_| BAD)?) };
        Ok(Self { key: value(key)?, secret: value(secret)?, stamp })
    }
}

impl TryFrom<String> for Handle {
    type Error = ParseError;

    fn try_from(text: String) -> Result<Self, ParseError> {
        text.parse()
    }
}

/// A ledger's identity and a reading of its clock. It stands for a payment's first send time.
///
/// An old stamp is never unsafe. It only shortens the time for which a payment can be retried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// The ledger that was read.
    pub ledger: LedgerId,
    /// Seconds since the Unix epoch, by that ledger's clock.
    pub time: u64,
}

impl Stamp {
    /// How long a client should start new payments with one stamp before it asks for another.
    pub const REFRESH_AFTER: Duration = Duration::from_secs(3600);

    /// Reads the [`STAMP`] header, if it is there and well formed.
    pub fn from_headers(headers: &HeaderMap) -> Option<Self> {
        headers.get(STAMP)?.to_str().ok()?.parse().ok()
    }

    /// Reads a server's HTTP/3 settings, given a function that looks one up.
    pub fn from_settings(setting: impl Fn(u64) -> Option<u64>) -> Option<Self> {
        Some(Self {
            ledger: LedgerId::new(setting(SETTING_LEDGER_ID)?)?,
            time: setting(SETTING_LEDGER_TIME)?,
        })
    }

    /// The HTTP/3 settings of an edge whose latest stamp is `stamp`.
    pub fn to_settings(stamp: Option<Self>) -> Vec<(u64, u64)> {
        let (ledger, time) = stamp.map_or((0, 0), |stamp| (stamp.ledger.get(), stamp.time));
        vec![(SETTING_LEDGER_ID, ledger), (SETTING_LEDGER_TIME, time)]
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.ledger, self.time)
    }
}

impl FromStr for Stamp {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let parse = || {
            let (ledger, time) = text.split_once('.')?;
            Some(Self {
                ledger: LedgerId::new(u64::from_str_radix(ledger, 16).ok()?)?,
                time: time.parse().ok()?,
            })
        };
        parse().ok_or(ParseError("ledger stamp"))
    }
}

impl From<Stamp> for HeaderValue {
    fn from(stamp: Stamp) -> Self {
        Self::try_from(stamp.to_string()).expect("a stamp is ASCII")
    }
}

/// The random identity of one ledger. It changes when the ledger is wiped or restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LedgerId(NonZeroU64);

impl LedgerId {
    /// Returns `None` unless `id` is above zero and fits a setting's 62 bits.
    pub fn new(id: u64) -> Option<Self> {
        NonZeroU64::new(id).filter(|_| id < 1 << 62).map(Self)
    }

    /// The identity as a number.
    pub fn get(self) -> u64 {
        self.0.get()
    }
}

impl fmt::Display for LedgerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// A question that the edge answers itself. It is sent with [`Query::METHOD`] and no body, so that it
/// is harmless to a server that does not know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Query {
    /// Asks for a stamp, at any path. An edge answers 204 with [`STAMP`], or [`Verdict::Unavailable`]
    /// if it has never reached its ledger. Any other answer is from a server that keeps no ledger.
    Stamp,
    /// Asks what became of a payment without running it. It goes to the payment's URL with the
    /// payment's handle. The answer always has a [`Verdict`].
    Status,
}

impl Query {
    /// The method of every query.
    pub const METHOD: Method = Method::OPTIONS;

    /// Reads the [`QUERY`] header, if it is there and known.
    pub fn from_headers(headers: &HeaderMap) -> Option<Self> {
        let value = headers.get(QUERY)?;
        [Self::Stamp, Self::Status].into_iter().find(|query| value == query.as_str())
    }

    /// The value of the [`QUERY`] header.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Stamp => "stamp",
            Self::Status => "status",
        }
    }
}

impl From<Query> for HeaderValue {
    fn from(query: Query) -> Self {
        Self::from_static(query.as_str())
    }
}

/// The edge's own word on a request, keyed or not. A response without one came fresh from a backend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Verdict {
    /// This attempt was not processed, and another may succeed: the edge is overloaded, or cannot
    /// reach a backend or the ledger (503). It says nothing about earlier attempts.
    Unavailable,
    /// This attempt was not processed, and repeating it at once will not help: it has no route, lacks a key
    /// or breaks a limit (4xx), or its backend turned it down before running it. The response says which.
    Invalid,
    /// This attempt was not processed, as its stamp is another ledger's or is older than the retention
    /// (412). What became of earlier attempts cannot be known. The response has the current stamp.
    Stale,
    /// The key was used with another method, path, query or body (422).
    Mismatch,
    /// The key belongs to another caller (403).
    Taken,
    /// An earlier attempt is still running (409). Ask again after `Retry-After`.
    Running,
    /// The request may have reached a backend, and no response is on record (502 or 504). A keyed
    /// request is not forwarded again, unless its backend deduplicates. If that one turns it down, this
    /// verdict comes on the backend's own response.
    Unknown,
    /// This is the stored response of an earlier attempt, with its own status.
    Replayed,
    /// An earlier attempt ran, but its response was too large to keep or an operator settled it (410).
    Completed,
    /// Answers [`Query::Status`]: no attempt has run so far (404). One still on its way yet may.
    Absent,
}

impl Verdict {
    /// Every verdict, in the order of declaration.
    pub const ALL: [Self; 10] = [
        Self::Unavailable,
        Self::Invalid,
        Self::Stale,
        Self::Mismatch,
        Self::Taken,
        Self::Running,
        Self::Unknown,
        Self::Replayed,
        Self::Completed,
        Self::Absent,
    ];

    /// Reads the [`VERDICT`] header. A value from a newer edge reads as [`Verdict::Unknown`], which
    /// promises nothing.
    pub fn from_headers(headers: &HeaderMap) -> Option<Self> {
        let value = headers.get(VERDICT)?;
        Some(Self::ALL.into_iter().find(|verdict| value == verdict.as_str()).unwrap_or(Self::Unknown))
    }

    /// The value of the [`VERDICT`] header.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Unavailable => "unavailable",
            Self::Invalid => "invalid",
            Self::Stale => "stale",
            Self::Mismatch => "mismatch",
            Self::Taken => "taken",
            Self::Running => "running",
            Self::Unknown => "unknown",
            Self::Replayed => "replayed",
            Self::Completed => "completed",
            Self::Absent => "absent",
        }
    }
}

impl From<Verdict> for HeaderValue {
    fn from(verdict: Verdict) -> Self {
        Self::from_static(verdict.as_str())
    }
}

/// Text that is not a stored [`Handle`] or a [`Stamp`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("not a valid {0}")]
pub struct ParseError(&'static str);

#[cfg(test)]
mod tests {
    use super::*;

    fn stamp() -> Stamp {
        Stamp { ledger: LedgerId::new(0xabc).unwrap(), time: 1_800_000_000 }
    }

    #[test]
    fn a_stored_handle_comes_back_whole_whatever_its_key() {
        for stamp in [None, Some(stamp())] {
            let handle = Handle::with_key(HeaderValue::from_bytes(b"a:b \xff\"").unwrap(), stamp);
            let stored = serde_json::to_string(&handle).unwrap();
            assert_eq!(serde_json::from_str::<Handle>(&stored).unwrap(), handle);
        }
    }

    #[test]
    fn a_handle_of_another_version_or_cut_short_is_refused() {
        let stored = String::from(Handle::new(Some(stamp())));
        assert!(stored.replacen("v1", "v2", 1).parse::<Handle>().is_err());
        assert!(stored[..stored.len() - 11].parse::<Handle>().is_err());
    }

    #[test]
    fn the_secret_goes_only_to_an_edge_and_never_to_a_log() {
        let mut headers = HeaderMap::new();
        Handle::new(None).apply(&mut headers);
        assert!(headers.contains_key(KEY) && !headers.contains_key(SECRET));

        let handle = Handle::new(Some(stamp()));
        handle.apply(&mut headers);
        assert_eq!(Stamp::from_headers(&headers), Some(stamp()));
        assert!(!format!("{handle:?} {headers:?}").contains(headers[SECRET].to_str().unwrap()));
    }

    #[test]
    fn settings_carry_a_stamp_or_the_lack_of_one() {
        for stamp in [None, Some(stamp())] {
            let settings = Stamp::to_settings(stamp);
            let setting = |id| settings.iter().find(|setting| setting.0 == id).map(|setting| setting.1);
            assert_eq!(Stamp::from_settings(setting), stamp);
        }
    }

    #[test]
    fn the_settings_are_not_reserved_for_greasing() {
        // RFC 9114 section 7.2.4.1
        assert!([SETTING_LEDGER_ID, SETTING_LEDGER_TIME].iter().all(|id| (id - 0x21) % 0x1f != 0));
    }
}
