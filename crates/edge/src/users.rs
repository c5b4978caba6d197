//! Finds the verified user of a request.
//!
//! The edge trusts nothing that a client merely says, so the user's ID comes from a signed JSON Web Token.

use std::collections::BTreeMap;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bytes::Bytes;
use http::HeaderMap;
use jsonwebtoken::Validation;
use larkwire_h3::Field;
use percent_encoding::{AsciiSet, CONTROLS, percent_encode};
use quick_cache::sync::Cache;
use ring::digest::{SHA256, digest};
use serde_json::value::RawValue;
use serde_json::{Map, Value};

use crate::config::UserSettings;
use crate::head::Head;
use crate::headers::bearer_token;
use crate::key_set::PublicKey;

/// Several for each phone of a full edge.
const ADMITTED_TOKENS: usize = 100_000;
/// How long before its `nbf` a token is taken. One that is new would otherwise fail if its issuer's clock is ahead.
const EARLY_SECONDS: u64 = 60;

pub(crate) struct Users {
    keys: Arc<[PublicKey]>,
    claim: String,
    header: Option<Bytes>,
    validation: Validation,
    /// The SHA-256 of each `authorization` that a request has lately shown, its token's `exp`, and its user.
    admitted: Cache<[u8; 32], (u64, Identity)>,
}

/// The SHA-256 of a user's issuer and ID.
pub(crate) type UserHash = [u8; 32];

#[derive(Clone)]
pub(crate) struct Identity {
    pub(crate) hash: UserHash,
    /// Present if backends are told the claim.
    pub(crate) field: Option<Field>,
}

pub(crate) struct User {
    pub(crate) id: String,
    /// A token that names none has its signing key for one.
    pub(crate) issuer: String,
    /// When its token expires, in seconds since 1970.
    expiry: u64,
}

impl Users {
    pub(crate) fn new(keys: Arc<[PublicKey]>, settings: &UserSettings) -> Self {
        let mut validation = Validation::default();
        validation.validate_nbf = true;
        validation.leeway = EARLY_SECONDS;
        validation.validate_aud = settings.audience.is_some();
        if let Some(audience) = &settings.audience {
            validation.set_audience(&[audience]);
            validation.required_spec_claims.insert("aud".into());
        }
        if let Some(issuer) = &settings.issuer {
            validation.set_issuer(&[issuer]);
            validation.required_spec_claims.insert("iss".into());
        }
        let header = settings.header.as_ref().map(|name| name.as_str().to_owned().into());
        Self {
            keys,
            claim: settings.claim().into(),
            header,
            validation,
            admitted: Cache::new(ADMITTED_TOKENS),
        }
    }

    pub(crate) fn claim(&self) -> &str {
        &self.claim
    }

    /// What tells a backend the user whose claim is [spelt](spell_claim) so, if the route asks for that.
    pub(crate) fn field(&self, claim: Bytes) -> Option<Field> {
        Some(Field::new(self.header.clone()?, claim))
    }

    /// The user of a valid token. A signature costs more than a whole hit, so each is checked once.
    pub(crate) fn identify(&self, head: &Head) -> Option<Identity> {
        let mut values = head.values(b"authorization");
        let (Some(value), None) = (values.next(), values.next()) else { return None };
        let hash: [u8; 32] = digest(&SHA256, value).as_ref().try_into().expect("SHA-256 has 32 bytes");
        if let Some((expiry, user)) = self.admitted.get(&hash)
            && jsonwebtoken::get_current_timestamp() < expiry
        {
            return Some(user);
        }
        let User { id, issuer, expiry } = self.verify(&head.header_map())?;
        let user = digest(&SHA256, format!("{issuer:?}{id}").as_bytes())
            .as_ref()
            .try_into()
            .expect("it has 32 bytes");
        let user = Identity { hash: user, field: self.field(spell_claim(id.as_bytes())) };
        self.admitted.insert(hash, (expiry, user.clone()));
        Some(user)
    }

    /// The user of the request's bearer token, if that is valid.
    pub(crate) fn verify(&self, headers: &HeaderMap) -> Option<User> {
        let token = bearer_token(headers)?;
        let header = jsonwebtoken::decode_header(token).ok()?;
        // RFC 7515 section 4.1.11. The edge understands no extension, and the library does not look for one.
        let fields = URL_SAFE_NO_PAD.decode(token.split('.').next()?).ok()?;
        if serde_json::from_slice::<Map<String, Value>>(&fields).ok()?.contains_key("crit") {
            return None;
        }
        let mut validation = self.validation.clone();
        validation.algorithms = vec![header.alg];
        let (claims, signer) = (self.keys.iter())
            .filter(|key| header.kid.is_none() || key.id == header.kid)
            // So a public key never serves as a shared secret (RFC 8725 section 2.1).
            .filter(|key| key.algorithms.contains(&header.alg))
            .find_map(|key| {
                Some((jsonwebtoken::decode::<Claims>(token, &key.key, &validation).ok()?.claims, key))
            })?;
        has_valid_types(&claims).then_some(())?;
        let issuer = claims.get("iss").and_then(|issuer| serde_json::from_str(issuer.get()).ok());
        let expiry = claims.get("exp")?.get().parse::<f64>().ok()? as u64;
        // The library would give `exp` the leeway that only `nbf` is meant to have.
        if jsonwebtoken::get_current_timestamp() >= expiry {
            return None;
        }
        Some(User {
            id: user_id(claims.get(&self.claim)?)?,
            expiry,
            issuer: issuer.unwrap_or_else(|| signer.text.clone()),
        })
    }
}

/// A token may name its user by any text, which a field cannot hold.
pub(crate) fn spell_claim(claim: &[u8]) -> Bytes {
    const ESCAPED: &AsciiSet = &CONTROLS.add(b' ').add(b'%');
    percent_encode(claim, ESCAPED).to_string().into()
}

fn user_id(claim: &RawValue) -> Option<String> {
    match serde_json::from_str(claim.get()).ok()? {
        Value::String(id) if !id.is_empty() => Some(id),
        Value::Number(_) => Some(claim.get().into()),
        _ => None,
    }
}

/// As they are written, since a float would make two large numbers one.
type Claims = BTreeMap<String, Box<RawValue>>;

/// RFC 7519 sections 4.1.1 and 4.1.5. The library passes over an `nbf` that it cannot read, and takes a list of issuers.
fn has_valid_types(claims: &Claims) -> bool {
    let is_time = |text: &str| text.parse().is_ok_and(|time: f64| time < u64::MAX as f64);
    claims.get("nbf").is_none_or(|time| is_time(time.get()))
        && claims.get("iss").is_none_or(|issuer| issuer.get().starts_with('"'))
}
