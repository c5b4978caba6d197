//! Finds the verified user of a request.
//!
//! The edge trusts nothing that a client merely says, so the user's ID comes from a signed JSON Web Token.

use std::sync::Arc;

use bytes::Bytes;
use jsonwebtoken::get_current_timestamp;
use larkwire_h3::Field;
use percent_encoding::{AsciiSet, CONTROLS, percent_encode};
use quick_cache::sync::Cache;
use ring::digest::{SHA256, digest};

use crate::config::UserSettings;
use crate::fields::Fields;
use crate::headers::credentials_of;
use crate::key_ring::KeyRing;
use crate::refusal::Refusal;
use crate::token::{self, Demands, User};

/// Several for each phone of a full edge.
const ADMITTED_TOKENS: usize = 100_000;

pub(crate) struct Users {
    ring: Arc<KeyRing>,
    demands: Demands,
    header: Option<Bytes>,
    /// By the SHA-256 of each token that a request has lately shown.
    admitted: Cache<[u8; 32], Admitted>,
}

/// The SHA-256 of a user's issuer and ID.
pub(crate) type UserHash = [u8; 32];

#[derive(Clone)]
pub(crate) struct Identity {
    pub(crate) hash: UserHash,
    /// Present if backends are told the claim.
    pub(crate) field: Option<Field>,
}

#[derive(Clone)]
struct Admitted {
    identity: Identity,
    expiry: u64,
    /// The number of the set that verified it. Its key may be gone from the next.
    key_set: u64,
}

impl Users {
    pub(crate) fn new(ring: Arc<KeyRing>, settings: &UserSettings) -> Self {
        Self {
            ring,
            demands: Demands {
                claim: settings.claim().into(),
                issuer: settings.issuer.clone(),
                audience: settings.audience.clone(),
            },
            header: settings.header.as_ref().map(|name| name.as_str().to_owned().into()),
            admitted: Cache::new(ADMITTED_TOKENS),
        }
    }

    pub(crate) fn claim(&self) -> &str {
        &self.demands.claim
    }

    /// What tells a backend the user whose claim is [spelt](spell_claim) so, if the route asks for that.
    pub(crate) fn field(&self, claim: Bytes) -> Option<Field> {
        Some(Field::new(self.header.clone()?, claim))
    }

    /// What a request with these fields should wait for, if its token's key may be about to be read.
    pub(crate) fn awaited_key(&self, fields: &[Field]) -> Option<impl Future<Output = ()> + use<>> {
        self.ring.look_for(token::key_id(bearer_token(fields).ok()?)?.as_deref())
    }

    /// The user of a valid token. A signature costs more than a whole hit, so each is checked once.
    pub(crate) fn identify(&self, fields: &[Field]) -> Result<Identity, Refusal> {
        let hash = sha256(bearer_token(fields)?.as_bytes());
        let key_set = self.ring.keys().as_ref().ok_or(Refusal::NO_KEYS)?.number;
        if let Some(admitted) = self.admitted.get(&hash)
            && admitted.key_set == key_set
            && get_current_timestamp() < admitted.expiry
        {
            return Ok(admitted.identity);
        }
        let User { id, issuer, expiry } = self.verify(fields)?;
        let field = self.field(spell_claim(id.as_bytes()));
        let identity = Identity { hash: sha256(format!("{issuer:?}{id}").as_bytes()), field };
        self.admitted.insert(hash, Admitted { identity: identity.clone(), expiry, key_set });
        Ok(identity)
    }

    /// The user of the request's bearer token, if that is valid.
    pub(crate) fn verify(&self, fields: &[Field]) -> Result<User, Refusal> {
        let token = bearer_token(fields)?;
        let current = self.ring.keys();
        let set = &current.as_ref().ok_or(Refusal::NO_KEYS)?.set;
        token::verify(token, &set.keys, &self.demands, get_current_timestamp()).ok_or(Refusal::BAD_TOKEN)
    }
}

/// A token may name its user by any text, which a field cannot hold.
pub(crate) fn spell_claim(claim: &[u8]) -> Bytes {
    const ESCAPED: &AsciiSet = &CONTROLS.add(b' ').add(b'%');
    percent_encode(claim, ESCAPED).to_string().into()
}

/// RFC 6750 section 2.1.
fn bearer_token(fields: &[Field]) -> Result<&str, Refusal> {
    fields.only("authorization").and_then(|value| credentials_of(value, "bearer")).ok_or(Refusal::BAD_TOKEN)
}

fn sha256(text: &[u8]) -> [u8; 32] {
    digest(&SHA256, text).as_ref().try_into().expect("SHA-256 has 32 bytes")
}
