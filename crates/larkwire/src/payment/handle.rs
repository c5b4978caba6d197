//! What an app keeps in order to retry a payment.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use http::{HeaderMap, HeaderValue};
use serde::{Deserialize, Serialize};

use super::{KEY, ParseError, SECRET, STAMP, Slots, Stamp};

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

    /// The same, with a key that hashes to one of `slots` if there are any.
    pub(crate) fn within(slots: Option<Slots>, stamp: Option<Stamp>) -> Self {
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

    /// Sets the headers of an attempt or a [`Query::Status`](super::Query::Status).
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
