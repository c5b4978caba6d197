//! Whose payment a row is, as far as that shows without the caller's proof.
//!
//! A route's `user` can change between two attempts. So an attempt also meets rows of other scopes, and has to tell
//! those that may be its own payment from those that cannot be.

use serde::{Deserialize, Serialize};

use crate::Key;
use crate::hash::hash;

/// Fingerprints, salted with the key's text, which no settled row holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Scope {
    host: [u8; 8],
    /// Of the request's path. Two that collide only cost a refusal.
    endpoint: [u8; 4],
    /// With the issuer of its name.
    user: Option<(User, [u8; 8])>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct User {
    naming: [u8; 8],
    name: [u8; 16],
}

/// What a row's scope is to an attempt.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kin {
    /// The same.
    Same,
    /// Another, but the row may be the attempt's own payment.
    Maybe,
    /// Another user's, or another host's.
    OtherUser,
    /// Another route's. A retry has its first attempt's endpoint.
    OtherEndpoint,
}

/// The path at which a key was used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Endpoint(Option<[u8; 4]>);

impl Endpoint {
    /// That of an earlier release's row, which names none, and so bars its key at all.
    pub(crate) const ANY: Self = Self(None);

    /// Whether the key's row bars it at this canonical path, whatever the scope there.
    pub fn bars(self, key: &Key, path: &[u8]) -> bool {
        self.0.is_none_or(|endpoint| endpoint == fingerprint(&Key::bare_text(key.text()), path))
    }
}

impl Scope {
    pub(crate) fn endpoint(&self) -> Endpoint {
        Endpoint(Some(self.endpoint))
    }

    pub(crate) fn new(key: &Key) -> Self {
        let salt = Key::bare_text(key.text());
        let user = key.named_user().map(|user| (User::new(&salt, user), fingerprint(&salt, key.issuer())));
        Self {
            host: fingerprint(&salt, key.host().as_bytes()),
            endpoint: fingerprint(&salt, key.path()),
            user,
        }
    }

    /// Whether its user, if it has one, is named in a way that `key`'s is too.
    pub(crate) fn shares_naming<'a>(
        &self,
        key: &'a Key,
        aliases: impl Iterator<Item = [&'a [u8]; 2]>,
    ) -> bool {
        let (salt, mut names) = (Key::bare_text(key.text()), key.named_user().into_iter().chain(aliases));
        self.user.is_none_or(|(user, _)| names.any(|[naming, _]| fingerprint(&salt, naming) == user.naming))
    }

    /// `aliases` are the other namings and names of `key`'s user.
    pub(crate) fn kin<'a>(&self, key: &'a Key, aliases: impl Iterator<Item = [&'a [u8]; 2]>) -> Kin {
        let salt = Key::bare_text(key.text());
        let own = Self::new(key);
        if self.host != own.host {
            return Kin::OtherUser;
        }
        if self.user == own.user {
            return Kin::Same;
        }
        let mut names = key.named_user().into_iter().chain(aliases).map(|user| User::new(&salt, user));
        match self.user.and_then(|(user, _)| Some(names.find(|it| it.naming == user.naming)? == user)) {
            Some(false) => Kin::OtherUser,
            _ if own.endpoint != self.endpoint => Kin::OtherEndpoint,
            Some(true) | None => Kin::Maybe,
        }
    }
}

impl User {
    fn new(salt: &[u8], [naming, name]: [&[u8]; 2]) -> Self {
        Self { naming: fingerprint(salt, naming), name: fingerprint(salt, name) }
    }
}

fn fingerprint<const N: usize>(salt: &[u8], part: &[u8]) -> [u8; N] {
    *hash("scope", [salt, part]).first_chunk().expect("32 bytes")
}
