//! What an app keeps in order to retry a payment.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use http::{HeaderMap, HeaderValue, Uri};
use serde::{Deserialize, Serialize};

use super::{DRAWN, Drawn, KEY, ParseError, READING, Reading, SECRET, STAMP, Slots, Stamp, dated_key};

/// Everything needed to retry a payment or ask about it, even after the app has restarted.
///
/// It holds a secret: store it as you would a session token.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Handle {
    key: HeaderValue,
    secret: HeaderValue,
    stamp: Option<Stamp>,
    /// The one that came with the stamp.
    reading: Option<Reading>,
    /// The app chose the key, and may have used it before the stamp.
    key_is_the_apps: bool,
    /// A key belongs to a host. Handles of the first format do not name theirs.
    host: Option<String>,
    shared: Shared,
}

/// Whether a handle or any clone of it has been stored or resumed. That is no part of its value.
#[derive(Clone, Default)]
struct Shared(Arc<AtomicBool>);

impl PartialEq for Shared {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Shared {}

impl Handle {
    /// Makes a handle with a fresh key and secret.
    pub fn new(stamp: Option<Stamp>) -> Self {
        let key = HeaderValue::try_from(dated_key::draw(stamp).to_string()).expect("a UUID is ASCII");
        Self { key_is_the_apps: false, ..Self::with_key(key, stamp) }
    }

    /// The same, with a key that hashes to one of `slots` if there are any.
    #[doc(hidden)]
    pub fn within(slots: Option<Slots>, stamp: Option<Stamp>) -> Self {
        loop {
            let handle = Self::new(stamp);
            if slots.is_none_or(|slots| slots.is_empty() || slots.take(&handle.key)) {
                return handle;
            }
        }
    }

    /// Makes a handle for a key that the app chose, with a fresh secret.
    pub fn with_key(key: HeaderValue, stamp: Option<Stamp>) -> Self {
        let secret = URL_SAFE_NO_PAD.encode(rand::random::<[u8; 16]>());
        let secret = HeaderValue::try_from(secret).expect("base64 is ASCII");
        Self {
            key,
            secret,
            stamp,
            reading: None,
            key_is_the_apps: true,
            host: None,
            shared: Shared::default(),
        }
    }

    /// The same handle, for the host of `uri` and no other.
    #[doc(hidden)]
    pub fn at(self, uri: &Uri) -> Self {
        Self { host: host_of(uri), ..self }
    }

    /// The host that it is for, if that is known not to be the host of `uri`.
    #[doc(hidden)]
    pub fn other_host_than(&self, uri: &Uri) -> Option<&str> {
        self.host.as_deref().filter(|_| self.host != host_of(uri))
    }

    /// Whether something that the first call cannot see may send it, so that that call's failure proves nothing.
    #[doc(hidden)]
    pub fn is_shared(&self) -> bool {
        self.shared.0.load(SeqCst)
    }

    /// Makes it and its clones [shared](Self::is_shared) for good. With no stamp nothing else can send it.
    #[doc(hidden)]
    pub fn share(&self) {
        if self.stamp.is_some() {
            self.shared.0.store(true, SeqCst);
        }
    }

    /// A copy whose storing does not make this one shared. Its keeper must let nothing send it during the first call.
    #[doc(hidden)]
    pub fn for_sole_keeper(&self) -> Self {
        Self { shared: Shared::default(), ..self.clone() }
    }

    /// The idempotency key.
    pub fn key(&self) -> &HeaderValue {
        &self.key
    }

    /// Whether `key` is its key, in quotes or bare.
    #[doc(hidden)]
    pub fn has_key(&self, key: &HeaderValue) -> bool {
        let [own, other] = [&self.key, key].map(|key| match key.as_bytes() {
            [b'"', bare @ .., b'"'] => bare,
            bare => bare,
        });
        own == other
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
        Self { stamp, reading: None, ..self }
    }

    /// The same handle, with what the edge that gave its stamp had seen committed.
    #[doc(hidden)]
    pub fn with_reading(self, reading: Option<Reading>) -> Self {
        Self { reading, ..self }
    }

    /// Takes a later reading, if that can only have more ledgers refuse it. So this is safe even after an attempt has run.
    #[doc(hidden)]
    pub fn catch_up(&mut self, later: &Reading) {
        if self.reading.as_ref().is_some_and(|own| later.covers(own)) {
            self.reading = Some(later.clone());
        }
    }

    /// Sets the headers of an attempt or a [`Query::Status`](super::Query::Status).
    ///
    /// Without a stamp only the key is sent, since another server would pass the secret on.
    pub fn apply(&self, headers: &mut HeaderMap) {
        headers.insert(KEY, self.key.clone());
        headers.remove(DRAWN);
        headers.remove(READING);
        if let Some(stamp) = self.stamp {
            let mut secret = self.secret.clone();
            secret.set_sensitive(true);
            headers.insert(SECRET, secret);
            headers.insert(STAMP, stamp.into());
            if let Some(reading) = &self.reading {
                headers.insert(READING, reading.into());
            }
            headers.insert(DRAWN, if self.key_is_the_apps { Drawn::No } else { Drawn::Earlier }.into());
        }
    }
}

/// As an edge reads it: in lower case, with no port and no final dot.
fn host_of(uri: &Uri) -> Option<String> {
    Some(uri.host()?.trim_end_matches('.').to_ascii_lowercase()).filter(|host| !host.is_empty())
}

impl fmt::Debug for Handle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { key, stamp, host, .. } = self;
        f.debug_struct("Handle")
            .field("key", key)
            .field("host", host)
            .field("stamp", stamp)
            .finish_non_exhaustive()
    }
}

/// The stored form, `v2:KEY:SECRET:HOST:ORIGIN:STAMP`, and then `:READING` if it has one. There is no
/// `Display`, to keep the secret out of logs.
///
/// Any process can pay with that text. So from now on no call with this handle ends as not processed.
impl From<Handle> for String {
    fn from(handle: Handle) -> Self {
        handle.share();
        let [key, secret] = [handle.key, handle.secret].map(|value| URL_SAFE_NO_PAD.encode(value));
        let host = URL_SAFE_NO_PAD.encode(handle.host.unwrap_or_default());
        let origin = if handle.key_is_the_apps { "own" } else { "drawn" };
        let stamp = handle.stamp.map_or_else(|| "none".into(), |stamp| stamp.to_string());
        let reading = handle.reading.map(|reading| format!(":{reading}")).unwrap_or_default();
        format!("v2:{key}:{secret}:{host}:{origin}:{stamp}{reading}")
    }
}

/// It also reads `v1:KEY:SECRET:STAMP`.
impl FromStr for Handle {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        const BAD: ParseError = ParseError("payment handle");
        let bytes = |part| URL_SAFE_NO_PAD.decode(part).map_err(|_| BAD);
        let value = |part| HeaderValue::try_from(bytes(part)?).map_err(|_| BAD);
        let mut parts = text.splitn(7, ':');
        let (key, secret, host, origin, stamp) = match Vec::from_iter(parts.by_ref().take(6))[..] {
            ["v1", key, secret, stamp] => (key, secret, "", "own", stamp),
            ["v2", key, secret, host, origin @ ("own" | "drawn"), stamp] => {
                (key, secret, host, origin, stamp)
            }
            _ => return Err(BAD),
        };
        let key = value(key)?;
        // 0.3.0 and 0.4.0 stored a handle of the first format again as drawn, whatever its key was.
        let was_converted =
            host.is_empty() && stamp != "none" && dated_key::drawn_at(key.as_bytes()).is_none();
        Ok(Self {
            key,
            secret: value(secret)?,
            stamp: if stamp == "none" { None } else { Some(stamp.parse().map_err(|_| BAD)?) },
            reading: parts.next().map(str::parse).transpose().map_err(|_| BAD)?,
            key_is_the_apps: origin == "own" || was_converted,
            host: Some(String::from_utf8(bytes(host)?).map_err(|_| BAD)?).filter(|host| !host.is_empty()),
            shared: Shared::default(),
        })
    }
}

impl TryFrom<String> for Handle {
    type Error = ParseError;

    fn try_from(text: String) -> Result<Self, ParseError> {
        text.parse()
    }
}
