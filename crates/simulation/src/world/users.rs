//! Users, and their tokens, which expire.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use ring::signature::{Ed25519KeyPair, KeyPair};
use serde_json::json;
use tokio::time::sleep;

use crate::world::{is_stormy, world};
use crate::{draw, kernel, story};

pub(crate) const KEY_FILE: &str = "keys.json";

/// It signs with the last of its keys.
pub(crate) struct Issuer(RefCell<Vec<Key>>);

struct Key {
    id: String,
    pair: Ed25519KeyPair,
}

/// One token of a user's.
#[derive(Clone, PartialEq)]
pub(crate) struct Login {
    pub(crate) user: Rc<str>,
    pub(crate) authorization: Rc<str>,
    /// By the run's clock.
    pub(crate) expires_at: Duration,
}

impl Key {
    fn new() -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(&rand::random::<[u8; 32]>());
        Self { id: draw::text(8), pair: pair.expect("any 32 bytes are a seed") }
    }
}

impl Issuer {
    pub(crate) fn new() -> Self {
        Self(vec![Key::new()].into())
    }

    pub(crate) fn key_set(&self) -> String {
        let jwk = |Key { id, pair }: &Key| json!({ "kty": "OKP", "crv": "Ed25519", "kid": id, "x": URL_SAFE_NO_PAD.encode(pair.public_key()) });
        json!({ "keys": Vec::from_iter(self.0.borrow().iter().map(jwk)) }).to_string()
    }

    /// Now and then it writes a new key into the edges' file, and signs with that at once.
    pub(crate) async fn keep_rotating(&self) {
        let folder = world().edges[0].machine.folder.get().expect("an edge has one");
        let file = folder.with_file_name(KEY_FILE);
        loop {
            sleep(draw::up_to(40_000)).await;
            if !is_stormy() {
                return;
            }
            self.0.borrow_mut().push(Key::new());
            std::fs::write(&file, self.key_set()).expect("the folder can be written in");
            story::count(format_args!("the issuer takes a new key"));
        }
    }

    pub(crate) fn log_in(&self, user: &Rc<str>, lifetime: Duration) -> Login {
        let expires_at = Duration::from_secs((kernel::elapsed() + lifetime).as_secs());
        let expiry = (kernel::WALL_START + expires_at).as_secs();
        let claims =
            json!({ "sub": &**user, "exp": expiry, "iss": "issuer.test", "session": draw::text(200) });
        let keys = self.0.borrow();
        let key = keys.last().expect("it has one");
        let [header, claims] = [json!({ "alg": "Ed25519", "kid": key.id }), claims]
            .map(|it| URL_SAFE_NO_PAD.encode(it.to_string()));
        let signed = format!("{header}.{claims}");
        let signature = URL_SAFE_NO_PAD.encode(key.pair.sign(signed.as_bytes()));
        Login { user: user.clone(), authorization: format!("Bearer {signed}.{signature}").into(), expires_at }
    }
}

impl Login {
    pub(crate) fn has_expired(&self) -> bool {
        kernel::elapsed() >= self.expires_at
    }
}
