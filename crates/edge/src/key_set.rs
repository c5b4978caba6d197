//! Reads the public keys of a JWK Set (RFC 7517).
//!
//! The library takes any bytes for a key, and would fail each token instead. So each key is checked here.

use std::collections::BTreeSet;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bytes::Bytes;
use jsonwebtoken::Algorithm::{self, ES256, ES384, EdDSA, PS256, PS384, PS512, RS256, RS384, RS512};
use jsonwebtoken::DecodingKey;
use larkwire_runtime::BoxError;
use ring::agreement::{self, ECDH_P256, ECDH_P384, EphemeralPrivateKey, UnparsedPublicKey, agree_ephemeral};
use ring::rand::SystemRandom;
use ring::signature::ED25519_PUBLIC_KEY_LEN;
use serde::Deserialize;
use serde_json::Value;

pub(crate) const MOST_BYTES: usize = 1 << 20;

pub(crate) struct KeySet {
    pub(crate) keys: Vec<PublicKey>,
    /// Why the others cannot be used.
    pub(crate) skipped: Vec<String>,
    pub(crate) text: Bytes,
}

pub(crate) struct PublicKey {
    pub(crate) id: Option<String>,
    /// Those that it may be used with.
    pub(crate) algorithms: Vec<Algorithm>,
    pub(crate) key: DecodingKey,
    /// Its JWK, as text.
    pub(crate) text: String,
}

#[derive(Deserialize)]
struct Written {
    keys: Vec<Value>,
}

impl KeySet {
    /// Skips the keys that cannot be used (section 5). A set with none left is valid, and admits nobody.
    pub(crate) fn parse(text: Bytes) -> Result<Self, BoxError> {
        let set: Written = serde_json::from_str(str::from_utf8(&text)?.trim_start_matches('\u{feff}'))?;
        let mut keys = Vec::new();
        let mut skipped = Vec::new();
        for (number, jwk) in (1..).zip(&set.keys) {
            if jwk["kty"] == "oct" {
                return Err("it must hold public keys, and no shared secret".into());
            }
            if is_for_signatures(jwk) {
                match read(jwk) {
                    Ok(key) => keys.push(key),
                    Err(cause) => skipped.push(format!("key {number} cannot be used: {cause}")),
                }
            }
        }
        Ok(Self { keys, skipped, text })
    }

    /// For settings that are being loaded: fails if all of its keys for signatures have been skipped.
    pub(crate) fn usable(self) -> Result<Self, BoxError> {
        if self.keys.is_empty() && !self.skipped.is_empty() {
            return Err(self.skipped.join("; ").into());
        }
        Ok(self)
    }

    pub(crate) fn has(&self, id: &str) -> bool {
        self.keys.iter().any(|key| key.id.as_deref() == Some(id))
    }

    pub(crate) fn has_same_keys(&self, other: &Self) -> bool {
        let [own, others] =
            [self, other].map(|set| BTreeSet::from_iter(set.keys.iter().map(|key| &key.text)));
        own == others
    }
}

/// RFC 9864 gives `EdDSA` over the one curve that the edge takes a name of its own.
pub(crate) fn algorithm(name: &str) -> Option<Algorithm> {
    if name == "Ed25519" { Some(EdDSA) } else { name.parse().ok() }
}

/// Sections 4.2 and 4.3.
fn is_for_signatures(jwk: &Value) -> bool {
    let verifies = |operations: &Value| operations.as_array().is_some_and(|it| it.contains(&"verify".into()));
    jwk.get("use").is_none_or(|it| it == "sig") && jwk.get("key_ops").is_none_or(verifies)
}

fn read(jwk: &Value) -> Result<PublicKey, BoxError> {
    let (key, mut algorithms) = match (jwk["kty"].as_str(), jwk["crv"].as_str()) {
        (Some("RSA"), _) => (rsa(jwk)?, vec![RS256, RS384, RS512, PS256, PS384, PS512]),
        (Some("EC"), Some("P-256")) => (point(jwk, &ECDH_P256, 32)?, vec![ES256]),
        (Some("EC"), Some("P-384")) => (point(jwk, &ECDH_P384, 48)?, vec![ES384]),
        (Some("OKP"), Some("Ed25519")) => (ed25519(jwk)?, vec![EdDSA]),
        _ => return Err("it is not RSA, P-256, P-384 or Ed25519".into()),
    };
    if !jwk["alg"].is_null() {
        let stated = jwk["alg"].as_str().and_then(algorithm);
        algorithms.retain(|&it| Some(it) == stated);
    }
    if algorithms.is_empty() {
        return Err(format!("the `alg` {} makes no signatures with such a key", jwk["alg"]).into());
    }
    Ok(PublicKey { id: jwk["kid"].as_str().map(String::from), algorithms, key, text: jwk.to_string() })
}

fn rsa(jwk: &Value) -> Result<DecodingKey, BoxError> {
    let modulus = number(jwk, "n")?;
    let exponent = number(jwk, "e")?;
    if !(256..=1024).contains(&modulus.len()) || modulus[modulus.len() - 1] % 2 == 0 {
        return Err("its modulus is not an odd number of 2,048 to 8,192 bits".into());
    }
    let value = exponent.iter().fold(0u64, |sum, &byte| sum.saturating_mul(256).saturating_add(byte.into()));
    if !(3..1 << 33).contains(&value) || value % 2 == 0 {
        return Err("its exponent is not an odd number from 3 to 2^33".into());
    }
    Ok(DecodingKey::from_rsa_raw_components(&modulus, &exponent))
}

fn point(jwk: &Value, curve: &'static agreement::Algorithm, width: usize) -> Result<DecodingKey, BoxError> {
    const UNCOMPRESSED: u8 = 4;
    let mut point = vec![UNCOMPRESSED];
    for name in ["x", "y"] {
        let coordinate = number(jwk, name)?;
        point.resize(point.len() + width.saturating_sub(coordinate.len()), 0);
        point.extend(coordinate);
    }
    // ring checks a point only as it uses one.
    EphemeralPrivateKey::generate(curve, &SystemRandom::new())
        .and_then(|own| agree_ephemeral(own, &UnparsedPublicKey::new(curve, &point), |_| ()))
        .map_err(|_| "its point is not on its curve")?;
    Ok(DecodingKey::from_ec_der(&point))
}

fn ed25519(jwk: &Value) -> Result<DecodingKey, BoxError> {
    let key = bytes(jwk, "x")?;
    if key.len() != ED25519_PUBLIC_KEY_LEN {
        return Err("its `x` does not have 32 bytes".into());
    }
    Ok(DecodingKey::from_ed_der(&key))
}

/// With no leading zero, which some issuers write (RFC 7518 section 6.3.1.1).
fn number(jwk: &Value, name: &str) -> Result<Vec<u8>, BoxError> {
    Ok(bytes(jwk, name)?.into_iter().skip_while(|&byte| byte == 0).collect())
}

fn bytes(jwk: &Value, name: &str) -> Result<Vec<u8>, BoxError> {
    let decoded = jwk[name].as_str().and_then(|text| URL_SAFE_NO_PAD.decode(text.trim_end_matches('=')).ok());
    Ok(decoded.ok_or_else(|| format!("its `{name}` is missing, or is not base64url"))?)
}
