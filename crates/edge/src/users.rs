//! Finds the verified user that a key belongs to.
//!
//! The edge trusts nothing that a client merely says, so the user's ID comes from a signed JSON Web Token.

use std::path::{Path, PathBuf};

use http::HeaderMap;
use http::header::AUTHORIZATION;
use jsonwebtoken::jwk::{AlgorithmParameters, JwkSet};
use jsonwebtoken::{Algorithm, DecodingKey, Validation};
use larkwire::BoxError;
use serde::Deserialize;
use serde_json::{Map, Value};
use toml::Spanned;

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct UserSettings {
    pub(crate) jwks: Spanned<PathBuf>,
    pub(crate) claim: Option<String>,
    pub(crate) issuer: Option<String>,
    pub(crate) audience: Option<String>,
}

pub(crate) struct Users {
    /// Public keys, each with its `kid`.
    keys: Vec<(Option<String>, DecodingKey)>,
    claim: String,
    validation: Validation,
}

impl Users {
    /// Reads a JWK Set (RFC 7517 section 5).
    pub(crate) fn load(jwks: &Path, settings: &UserSettings) -> Result<Self, BoxError> {
        let text = std::fs::read_to_string(jwks)?;
        let set: JwkSet = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
        let secret = set.keys.iter().any(|key| matches!(key.algorithm, AlgorithmParameters::OctetKey(_)));
        if set.keys.is_empty() || secret {
            return Err("it must hold public keys, and no shared secret".into());
        }
        let keys = set.keys.iter().map(|key| Ok((key.common.key_id.clone(), DecodingKey::from_jwk(key)?)));

        let mut validation = Validation::default();
        validation.validate_nbf = true;
        validation.validate_aud = settings.audience.is_some();
        if let Some(audience) = &settings.audience {
            validation.set_audience(&[audience]);
            validation.required_spec_claims.insert("aud".into());
        }
        if let Some(issuer) = &settings.issuer {
            validation.set_issuer(&[issuer]);
            validation.required_spec_claims.insert("iss".into());
        }
        let claim = settings.claim.clone().unwrap_or_else(|| "sub".into());
        Ok(Self { keys: keys.collect::<Result<_, BoxError>>()?, claim, validation })
    }

    /// The user of the request's bearer token, if that is valid.
    pub(crate) fn verify(&self, headers: &HeaderMap) -> Option<String> {
        let (scheme, token) = crate::headers::only(headers, AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
        let header =
            jsonwebtoken::decode_header(token).ok().filter(|_| scheme.eq_ignore_ascii_case("bearer"))?;
        // RFC 8725 section 2.1: a public key must never serve as a shared secret.
        if matches!(header.alg, Algorithm::HS256 | Algorithm::HS384 | Algorithm::HS512) {
            return None;
        }
        let mut validation = self.validation.clone();
        validation.algorithms = vec![header.alg];
        let mut token = (self.keys.iter())
            .filter(|(id, _)| header.kid.is_none() || *id == header.kid)
            .find_map(|(_, key)| jsonwebtoken::decode::<Map<String, Value>>(token, key, &validation).ok())?;
        match token.claims.remove(&self.claim)? {
            Value::String(user) if !user.is_empty() => Some(user),
            Value::Number(user) => Some(user.to_string()),
            _ => None,
        }
    }
}
