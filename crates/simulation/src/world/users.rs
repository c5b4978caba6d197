//! Users, and their tokens, which expire.

use std::rc::Rc;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use ring::signature::{Ed25519KeyPair, KeyPair};
use serde_json::json;

use crate::{draw, kernel};

pub(crate) struct Issuer(Ed25519KeyPair);

/// One token of a user's.
#[derive(Clone, PartialEq)]
pub(crate) struct Login {
    pub(crate) user: Rc<str>,
    pub(crate) authorization: Rc<str>,
    /// By the run's clock.
    pub(crate) expires_at: Duration,
}

impl Issuer {
    pub(crate) fn new() -> Self {
        Self(
            Ed25519KeyPair::from_seed_unchecked(&rand::random::<[u8; 32]>())
                .expect("any 32 bytes are a seed"),
        )
    }

    pub(crate) fn key_set(&self) -> String {
        let key = json!({ "kty": "OKP", "crv": "Ed25519", "x": URL_SAFE_NO_PAD.encode(self.0.public_key()) });
        json!({ "keys": [key] }).to_string()
    }

    pub(crate) fn log_in(&self, user: &Rc<str>, lifetime: Duration) -> Login {
        let expires_at = Duration::from_secs((kernel::elapsed() + lifetime).as_secs());
        let expiry = (kernel::WALL_START + expires_at).as_secs();
        let claims =
            json!({ "sub": &**user, "exp": expiry, "iss": "issuer.test", "session": draw::text(200) });
        let [header, claims] =
            [json!({ "alg": "EdDSA" }), claims].map(|it| URL_SAFE_NO_PAD.encode(it.to_string()));
        let signed = format!("{header}.{claims}");
        let signature = URL_SAFE_NO_PAD.encode(self.0.sign(signed.as_bytes()));
        Login { user: user.clone(), authorization: format!("Bearer {signed}.{signature}").into(), expires_at }
    }
}

impl Login {
    pub(crate) fn has_expired(&self) -> bool {
        kernel::elapsed() >= self.expires_at
    }
}
