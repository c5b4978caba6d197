//! Reads from a request which payment it is, and who asks.

use std::net::SocketAddr;
use std::sync::Arc;

use http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_TYPE};
use http::{HeaderMap, HeaderValue};
use larkwire_ledger::{Attempt, Key, Origin};
use larkwire_runtime::payment::{self, Drawn, Reading, Stamp};
use larkwire_server::{Allowance, Hold};

use super::name::OPERATION_HEADERS;
use super::{credentials, grpc};
use crate::coding;
use crate::config::host_name;
use crate::head::Head;
use crate::headers;
use crate::refusal::Refusal;
use crate::routes::Route;

/// A payment or a question about one.
pub(crate) struct Keyed {
    pub(super) attempt: Attempt,
    pub(super) route: Arc<Route>,
    pub(super) origin: Origin,
    /// The headers that say what it does, how its body is written, and how a replay may be.
    pub(super) formats: HeaderMap,
    /// Stands for its connection.
    pub(super) peer: SocketAddr,
    pub(super) allowance: Option<Allowance>,
}

impl Keyed {
    pub(super) fn accepts(&self, codings: &[Vec<u8>]) -> bool {
        codings.iter().all(|coding| coding::is_accepted(&self.formats, coding))
    }

    /// Charges its connection for `bytes`.
    pub(super) async fn reserve(&self, bytes: usize) -> Result<Option<Hold>, Refusal> {
        let Some(allowance) = &self.allowance else { return Ok(None) };
        allowance.reserve(bytes).await.ok_or(Refusal::EDGE_BUSY).map(Some)
    }
}

/// The parts of a client's handle that cleaning takes out of the request.
pub(crate) struct Proof {
    secret: Option<HeaderValue>,
    stamp: Option<Stamp>,
    reading: Option<Reading>,
    drawn: Option<Drawn>,
    account: Option<HeaderValue>,
}

impl Proof {
    pub(crate) fn read(headers: &HeaderMap) -> Result<Self, Refusal> {
        let secret = headers::only(headers, payment::SECRET);
        let fits =
            |secret: &&HeaderValue| (payment::MIN_KEY_BYTES..=payment::MAX_KEY_BYTES).contains(&secret.len());
        let proof = Self {
            secret: secret.filter(fits).cloned(),
            stamp: Stamp::from_headers(headers),
            reading: Reading::from_headers(headers),
            drawn: Drawn::from_headers(headers),
            account: headers.get(payment::ACCOUNT).cloned(),
        };
        // Ignoring a stamp that cannot be read would let a forgotten payment run again.
        let whole = proof.secret.is_some() == headers.contains_key(payment::SECRET)
            && proof.stamp.is_some() == headers.contains_key(payment::STAMP)
            && proof.reading.is_some() == headers.contains_key(payment::READING);
        whole.then_some(proof).ok_or(Refusal::BAD_HANDLE)
    }

    /// Says which payment a cleaned request is, and who asks.
    pub(crate) fn into_keyed(
        self,
        head: &Head,
        route: &Arc<Route>,
        peer: SocketAddr,
    ) -> Result<Box<Keyed>, Refusal> {
        let mut headers = head.callers_headers();
        // An API key proves its caller wherever it was shown.
        for keys in route.gates.iter().filter_map(|gate| gate.secrets.api_keys.as_ref()) {
            let shown =
                keys.shown(head.as_fields(), &head.uri).and_then(|key| HeaderValue::from_bytes(&key).ok());
            headers.insert(keys.header(), shown.ok_or(Refusal::BAD_API_KEY)?);
        }
        let text = headers::only(&headers, payment::KEY).ok_or(Refusal::BAD_KEY)?;
        let host = host_name(head.uri.authority().ok_or(Refusal::BAD_HOST)?);
        if host.is_empty() {
            return Err(Refusal::BAD_HOST);
        }
        let key = match &route.users {
            None => Key::new(host, None, text.as_bytes()),
            Some(users) => {
                let user = users.verify(head.as_fields())?;
                if self.account.is_some_and(|account| account != payment::account_tag(&user.id)) {
                    return Err(Refusal::WRONG_ACCOUNT);
                }
                let key = Key::new(host, Some(user.id.as_bytes()), text.as_bytes());
                key.map(|key| key.named_by(users.claim()).issued_by(user.issuer.as_bytes()))
            }
        };
        let key = key.map_err(|_| Refusal::BAD_KEY)?;
        let origin = match self.drawn {
            // A stored copy of a fixed key's handle may have run it.
            None | Some(Drawn::Earlier | Drawn::Fixed | Drawn::No) => Origin::Caller,
            Some(Drawn::Steerable) => Origin::Steerable,
        };
        let secret = self.secret.as_ref().map(HeaderValue::as_bytes);
        let caller = credentials::caller(&headers, &route.rules, secret);
        // A stamp vouches for a key's age only if the client says that it drew the key.
        let is_unvouched = self.drawn.is_none() && self.stamp.is_some();
        let attempt = Attempt {
            key,
            caller,
            stamp: self
                .stamp
                .map(|stamp| larkwire_ledger::Stamp { ledger: stamp.ledger.get(), time: stamp.time }),
            reading: self.reading.map(|reading| reading.numbers().into()).unwrap_or_default(),
            key_may_be_older: is_unvouched || self.drawn == Some(Drawn::No),
        };
        let formats = headers.iter().filter(|(name, _)| {
            [ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_TYPE, grpc::ENCODING].contains(name)
                || OPERATION_HEADERS.contains(&name.as_str())
        });
        let formats = formats.map(|(name, value)| (name.clone(), value.clone())).collect();
        Ok(Box::new(Keyed {
            attempt,
            route: route.clone(),
            origin,
            formats,
            peer,
            allowance: head.allowance.clone(),
        }))
    }
}
