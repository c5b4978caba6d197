//! Keeps a record from everyone but its caller, even from someone who holds a copy of the ledger.
//!
//! Each claim draws a random [`RecordKey`], which encrypts the response and keys the request's
//! fingerprint. The ledger keeps it only in a [`Lock`], masked once by each proof that the caller gave.
//! So the ledger holds no credential, and nothing that it holds can be read without one.

use std::fmt;

use ring::aead;
use serde::{Deserialize, Serialize};

use crate::hash::hash;
use crate::key::KeyId;
use crate::payment::Payment;
use crate::token::Token;

/// The proofs that an attempt comes from whoever made the first. Any one of them is enough.
#[derive(Clone)]
pub struct Caller {
    proofs: Vec<[u8; 32]>,
    /// Opens only the locks of 0.1.0, which took a request's headers whole.
    whole_headers: Option<[u8; 32]>,
}

impl Caller {
    /// Hashes the caller's credentials, as names and values in a fixed order, and the retry secret.
    ///
    /// Empty values prove nothing. A caller with no proof at all can claim a key, but nobody is ever
    /// given its response again.
    pub fn new<'a>(
        credentials: impl IntoIterator<Item = (&'a str, &'a [u8])>,
        retry_secret: Option<&[u8]>,
    ) -> Self {
        let secret = retry_secret.filter(|secret| !secret.is_empty()).map(|secret| hash("secret", [secret]));
        Self { proofs: proof_of(credentials).into_iter().chain(secret).collect(), whole_headers: None }
    }

    /// Adds the headers by which 0.1.0 knew this caller, so that its records still open. If they hold all of
    /// the caller's credentials, they also open a new record, so that a 0.1.0 edge can replay it.
    #[must_use]
    pub fn with_whole_headers<'a>(
        mut self,
        headers: impl IntoIterator<Item = (&'a str, &'a [u8])>,
        hold_all_credentials: bool,
    ) -> Self {
        match proof_of(headers).filter(|proof| !self.proofs.contains(proof)) {
            Some(proof) if hold_all_credentials => self.proofs.push(proof),
            proof => self.whole_headers = proof,
        }
        self
    }
}

fn proof_of<'a>(credentials: impl IntoIterator<Item = (&'a str, &'a [u8])>) -> Option<[u8; 32]> {
    let parts: Vec<&[u8]> = credentials
        .into_iter()
        .filter(|(_, value)| !value.is_empty())
        .flat_map(|(name, value)| [name.as_bytes(), value])
        .collect();
    (!parts.is_empty()).then(|| hash("credentials", parts))
}

impl fmt::Debug for Caller {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Caller").field("proofs", &self.proofs.len()).finish()
    }
}

/// The part of a record that says whose it is and what it is for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Lock {
    masked_keys: Vec<[u8; 16]>,
    /// Recognises the right key. It also salts the masks, so none repeats when a key is claimed anew.
    check: [u8; 16],
    fingerprint: [u8; 16],
    /// The fingerprint of the request's canonical form. A lock that 0.1.0 wrote has none.
    #[serde(skip)]
    pub(crate) meaning: Option<[u8; 16]>,
}

impl Lock {
    pub(crate) fn new(id: KeyId, caller: &Caller, payment: &Payment) -> (Self, RecordKey) {
        let key = if caller.proofs.is_empty() { RecordKey::PUBLIC } else { RecordKey(rand::random()) };
        let check = key.derive("check", &id.0);
        let masked_keys = caller.proofs.iter().map(|proof| mask(key.0, proof, &check)).collect();
        let [fingerprint, meaning] =
            [payment.digest, payment.meaning].map(|it| key.derive("fingerprint", &it));
        (Self { masked_keys, check, fingerprint, meaning: Some(meaning) }, key)
    }

    /// Returns `None` to a stranger.
    pub(crate) fn open(&self, id: KeyId, caller: &Caller) -> Option<RecordKey> {
        if self.is_anonymous() {
            return Some(RecordKey::PUBLIC);
        }
        let unmask =
            |proof| self.masked_keys.iter().map(move |&key| RecordKey(mask(key, proof, &self.check)));
        let proofs =
            caller.proofs.iter().chain(caller.whole_headers.iter().filter(|_| self.meaning.is_none()));
        proofs.flat_map(unmask).find(|key| key.derive("check", &id.0) == self.check)
    }

    /// Whether the first caller gave no proof. Anyone may follow such a record, but it keeps no response.
    pub(crate) fn is_anonymous(&self) -> bool {
        self.masked_keys.is_empty()
    }

    pub(crate) fn is_for(&self, key: &RecordKey, payment: &Payment) -> bool {
        key.derive("fingerprint", &payment.digest) == self.fingerprint
            || Some(key.derive("fingerprint", &payment.meaning)) == self.meaning
    }
}

/// The secret of one record.
pub(crate) struct RecordKey([u8; 16]);

impl RecordKey {
    const PUBLIC: Self = Self([0; 16]);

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
fn mask(key: [u8; 16], proof: &[u8; 32], salt: &[u8; 16]) -> [u8; 16] {
    let pad = hash("mask", [&proof[..], salt]);
    std::array::from_fn(|i| key[i] ^ pad[i])
}
