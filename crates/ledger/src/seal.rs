//! Keeps a record from everyone but its caller, even from someone who holds a copy of the ledger.
//!
//! Each claim draws a random [`RecordKey`], which encrypts the response and keys the request's
//! fingerprint. The ledger keeps it only in a [`Lock`], masked once by each proof that the caller gave.
//! So the ledger holds no credential, and nothing that it holds can be read without one.

use std::fmt;

use ring::aead;
use serde::{Deserialize, Serialize};

use crate::hash::hash;
use crate::key::{KeyId, User};
use crate::payment::Payment;
use crate::token::Token;

/// The proofs that an attempt comes from whoever made the first. Any one of them is enough.
#[derive(Clone)]
pub struct Caller {
    credentials: Vec<Proof>,
    secret: Option<Proof>,
}

#[derive(Clone, Copy)]
struct Proof {
    hash: [u8; 32],
    /// Two users cannot both have it: it is the retry secret, or covers the token that names a user.
    is_personal: bool,
}

impl Caller {
    /// Hashes all that tells the caller from others, as names and values in a fixed order, and the retry secret.
    ///
    /// Empty values prove nothing. A caller with no proof at all can claim a key, but nobody is ever
    /// given its response again.
    pub fn new<'a>(
        credentials: impl IntoIterator<Item = (&'a str, &'a [u8])>,
        retry_secret: Option<&[u8]>,
    ) -> Self {
        let secret = retry_secret.filter(|secret| !secret.is_empty());
        let secret = secret.map(|secret| Proof { hash: hash("secret", [secret]), is_personal: true });
        Self { credentials: Vec::from_iter(proof_of(credentials)), secret }
    }

    /// Adds other credentials that are as good as the first.
    #[must_use]
    pub fn or<'a>(mut self, credentials: impl IntoIterator<Item = (&'a str, &'a [u8])>) -> Self {
        self.credentials.extend(proof_of(credentials));
        self
    }

    /// Ties the proofs that several users may share to one of them.
    pub(crate) fn as_user(&self, user: Option<User<'_>>) -> Self {
        let mut caller = self.clone();
        if let Some(User { claim, name, issuer }) = user {
            for proof in caller.credentials.iter_mut().filter(|proof| !proof.is_personal) {
                proof.hash = hash("user's credentials", [&proof.hash[..], claim, name, issuer]);
            }
        }
        caller
    }

    /// Leaves those proofs out.
    pub(crate) fn in_person(&self) -> Self {
        let credentials = self.credentials.iter().copied().filter(|proof| proof.is_personal).collect();
        Self { credentials, secret: self.secret }
    }

    pub(crate) fn by_secret(&self) -> Self {
        Self { credentials: Vec::new(), secret: self.secret }
    }

    fn without_secret(&self) -> Self {
        Self { credentials: self.credentials.clone(), secret: None }
    }

    /// The hash of its retry secret.
    pub(crate) fn secret(&self) -> Option<&[u8; 32]> {
        self.secret.as_ref().map(|proof| &proof.hash)
    }

    fn proofs(&self) -> impl Iterator<Item = &Proof> {
        self.credentials.iter().chain(&self.secret)
    }
}

fn proof_of<'a>(credentials: impl IntoIterator<Item = (&'a str, &'a [u8])>) -> Option<Proof> {
    let parts: Vec<&[u8]> = credentials
        .into_iter()
        .filter(|(_, value)| !value.is_empty())
        .flat_map(|(name, value)| [name.as_bytes(), value])
        .collect();
    let is_personal = parts.iter().step_by(2).any(|name| name == b"authorization");
    (!parts.is_empty()).then(|| Proof { hash: hash("credentials", parts), is_personal })
}

impl fmt::Debug for Caller {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Caller").finish_non_exhaustive()
    }
}

/// The part of a record that says whose it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lock {
    pub(crate) masked_keys: Vec<[u8; 16]>,
    /// Recognises the right key. It also salts the masks, so none repeats when a key is claimed anew.
    check: [u8; 16],
}

impl Lock {
    pub(crate) fn new(id: KeyId, caller: &Caller) -> (Self, RecordKey) {
        let key = match caller.proofs().next() {
            Some(_) => RecordKey(rand::random()),
            None => RecordKey::PUBLIC,
        };
        let check = key.derive("check", &id.0);
        let masked_keys = caller.proofs().map(|proof| mask(key.0, proof, &check)).collect();
        (Self { masked_keys, check }, key)
    }

    /// Returns `None` to a stranger.
    pub(crate) fn open(&self, id: KeyId, caller: &Caller) -> Option<RecordKey> {
        if self.is_anonymous() {
            return Some(RecordKey::PUBLIC);
        }
        let unmask =
            |proof| self.masked_keys.iter().map(move |&key| RecordKey(mask(key, proof, &self.check)));
        caller.proofs().flat_map(unmask).find(|key| key.derive("check", &id.0) == self.check)
    }

    /// Whether the first caller had the same retry secret.
    pub(crate) fn is_of_handle(&self, id: KeyId, caller: &Caller) -> bool {
        !self.is_anonymous() && self.open(id, &caller.by_secret()).is_some()
    }

    /// Whether the first caller had the same credentials.
    pub(crate) fn has_credentials_of(&self, id: KeyId, caller: &Caller) -> bool {
        !self.is_anonymous() && self.open(id, &caller.without_secret()).is_some()
    }

    /// Whether the first caller gave no proof. Anyone may follow such a record, but it keeps no response.
    pub(crate) fn is_anonymous(&self) -> bool {
        self.masked_keys.is_empty()
    }
}

/// The part of a record that says what it is for. It shows nothing without the record's key.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Fingerprint {
    pub(crate) digest: [u8; 16],
    /// Of the request's canonical form.
    pub(crate) meaning: [u8; 16],
    /// Of the headers that name the request's operation, if it has any.
    pub(crate) operation: Option<[u8; 16]>,
}

impl Fingerprint {
    pub(crate) fn new(key: &RecordKey, payment: &Payment) -> Self {
        let of = |hash: [u8; 32]| key.derive("fingerprint", &hash);
        Self {
            digest: of(payment.digest),
            meaning: of(payment.meaning),
            operation: payment.operation.map(of),
        }
    }

    pub(crate) fn matches(&self, other: &Self) -> bool {
        self.operation == other.operation && (self.digest == other.digest || self.meaning == other.meaning)
    }
}

/// The part of a record that says which user made it. It shows nothing without the record's key.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Owner {
    /// Of the claim and the issuer. Under others, the same person may have another name.
    naming: [u8; 4],
    name: [u8; 8],
}

impl Owner {
    pub(crate) fn new(key: &RecordKey, User { claim, name, issuer }: User<'_>) -> Self {
        Self {
            naming: *hash("naming", [&key.0[..], claim, issuer]).first_chunk().expect("32 bytes"),
            name: *hash("name", [&key.0[..], name]).first_chunk().expect("32 bytes"),
        }
    }

    pub(crate) fn compare(self, other: Self) -> Login {
        match (self.naming == other.naming, self.name == other.name) {
            (true, true) => Login::Payer,
            (true, false) => Login::Another,
            (false, _) => Login::Unproven,
        }
    }
}

/// Who is signed in for an attempt that has opened a record. A handle's secret opens it under any login.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Login {
    /// The user who made the record, or anyone on a route that names no users.
    Payer,
    Another,
    Unproven,
}

/// The secret of one record.
pub(crate) struct RecordKey([u8; 16]);

impl RecordKey {
    const PUBLIC: Self = Self([0; 16]);

    /// That of the pin at `id`, which only the handle with this `secret` can work out.
    pub(crate) fn of_handle(id: KeyId, secret: &[u8]) -> Self {
        Self(*hash("pin's key", [&id.0[..], secret]).first_chunk().expect("32 bytes"))
    }

    /// A key that comes from a secret other than a caller's proofs.
    pub(crate) fn from_secret(purpose: &str, parts: [&[u8]; 2]) -> Self {
        Self(*hash(purpose, parts).first_chunk().expect("32 bytes"))
    }

    /// Locks the key that opens a [letter](crate::letter) to its holder. It is its own inverse.
    pub(crate) fn lock_private_key(&self, private: [u8; 32]) -> [u8; 32] {
        let pad = hash("private key", [&self.0[..]]);
        std::array::from_fn(|i| private[i] ^ pad[i])
    }

    /// Each token seals at most one response, so it serves as the nonce.
    pub(crate) fn seal(&self, token: Token, mut data: Vec<u8>) -> Vec<u8> {
        let (cipher, nonce) = self.cipher(token);
        cipher.seal_in_place_append_tag(nonce, aead::Aad::empty(), &mut data).expect("it is under 64 GiB");
        data
    }

    pub(crate) fn unseal<'a>(&self, token: Token, data: &'a mut [u8]) -> Option<&'a [u8]> {
        let (cipher, nonce) = self.cipher(token);
        Some(cipher.open_in_place(nonce, aead::Aad::empty(), data).ok()?)
    }

    fn cipher(&self, token: Token) -> (aead::LessSafeKey, aead::Nonce) {
        let key = aead::UnboundKey::new(&aead::AES_128_GCM, &self.derive("response", &[]));
        let mut nonce = [0; aead::NONCE_LEN];
        nonce[..8].copy_from_slice(&token.0.to_be_bytes());
        (aead::LessSafeKey::new(key.expect("16 bytes")), aead::Nonce::assume_unique_for_key(nonce))
    }

    fn derive(&self, purpose: &str, input: &[u8]) -> [u8; 16] {
        *hash(purpose, [&self.0[..], input]).first_chunk().expect("32 bytes")
    }
}

/// Its own inverse.
fn mask(key: [u8; 16], proof: &Proof, salt: &[u8; 16]) -> [u8; 16] {
    let pad = hash("mask", [&proof.hash[..], salt]);
    std::array::from_fn(|i| key[i] ^ pad[i])
}
