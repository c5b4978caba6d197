//! Verifies a JSON Web Token (RFC 7519). The library checks only the signature, since it knows no `alg` of RFC 9864.

use std::borrow::Cow;
use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;
use serde_json::value::RawValue;

use crate::key_set::{self, PublicKey};

/// How long before its `nbf` a token is taken. One that is new would otherwise fail if its issuer's clock is ahead.
const EARLY_SECONDS: u64 = 60;

/// What a route asks of a token.
pub(crate) struct Demands {
    /// The one that names the user.
    pub(crate) claim: String,
    pub(crate) issuer: Option<String>,
    pub(crate) audience: Option<String>,
}

pub(crate) struct User {
    pub(crate) id: String,
    /// A token that names none has its signing key for one.
    pub(crate) issuer: String,
    /// When its token expires, in seconds since 1970.
    pub(crate) expiry: u64,
}

#[derive(Deserialize)]
struct Header<'a> {
    #[serde(borrow)]
    alg: Cow<'a, str>,
    kid: Option<String>,
    #[serde(default, deserialize_with = "present")]
    crit: Option<IgnoredAny>,
}

/// RFC 7519 section 4.1. One of another type, or one that is there twice, fails the token.
#[derive(Deserialize)]
struct Registered {
    exp: f64,
    #[serde(default, deserialize_with = "present")]
    nbf: Option<f64>,
    #[serde(default, deserialize_with = "present")]
    iss: Option<String>,
    aud: Option<Value>,
    #[serde(rename = "sub")]
    _sub: Option<IgnoredAny>,
}

/// A null is not the same as nothing.
fn present<'de, D: serde::Deserializer<'de>, T: Deserialize<'de>>(value: D) -> Result<Option<T>, D::Error> {
    T::deserialize(value).map(Some)
}

/// The `kid` that a token names, if it has a header. Nothing is verified.
pub(crate) fn key_id(token: &str) -> Option<Option<String>> {
    let header = URL_SAFE_NO_PAD.decode(token.split_once('.')?.0).ok()?;
    Some(serde_json::from_slice::<Header<'_>>(&header).ok()?.kid)
}

/// The user of `token`, if that is valid `now`, in seconds since 1970.
pub(crate) fn verify(token: &str, keys: &[PublicKey], demands: &Demands, now: u64) -> Option<User> {
    let (signed, signature) = token.rsplit_once('.')?;
    let (header, claims) = signed.split_once('.')?;
    let header = URL_SAFE_NO_PAD.decode(header).ok()?;
    let header: Header<'_> = serde_json::from_slice(&header).ok()?;
    // RFC 7515 section 4.1.11. The edge understands no extension.
    if header.crit.is_some() {
        return None;
    }
    let algorithm = key_set::algorithm(&header.alg)?;
    let signer = (keys.iter())
        .filter(|key| header.kid.is_none() || key.id == header.kid)
        // So a public key never serves as a shared secret (RFC 8725 section 2.1).
        .filter(|key| key.algorithms.contains(&algorithm))
        .find(|key| {
            matches!(
                jsonwebtoken::crypto::verify(signature, signed.as_bytes(), &key.key, algorithm),
                Ok(true)
            )
        })?;

    let claims = URL_SAFE_NO_PAD.decode(claims).ok()?;
    let Registered { exp, nbf, iss, aud, .. } = serde_json::from_slice(&claims).ok()?;
    let expiry = seconds(exp)?;
    if now >= expiry || nbf.is_some_and(|time| seconds(time).is_none_or(|start| start > now + EARLY_SECONDS))
    {
        return None;
    }
    if demands.issuer.is_some() && iss != demands.issuer {
        return None;
    }
    if let Some(audience) = &demands.audience {
        let aud = aud?;
        let named = aud.as_array().map_or(std::slice::from_ref(&aud), Vec::as_slice);
        named.iter().find(|name| name.as_str() == Some(audience))?;
    }
    // As they are written, since a float would make two large numbers one.
    let claims: BTreeMap<String, &RawValue> = serde_json::from_slice(&claims).ok()?;
    Some(User {
        id: user_id(claims.get(&demands.claim)?)?,
        expiry,
        issuer: iss.unwrap_or_else(|| signer.text.clone()),
    })
}

fn seconds(time: f64) -> Option<u64> {
    (0.0..u64::MAX as f64).contains(&time).then_some(time as u64)
}

fn user_id(claim: &RawValue) -> Option<String> {
    match serde_json::from_str(claim.get()).ok()? {
        Value::String(id) if !id.is_empty() => Some(id),
        Value::Number(_) => Some(claim.get().into()),
        _ => None,
    }
}
