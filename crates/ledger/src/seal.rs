//! Keeps a record from everyone but its caller, even from someone who holds a copy of the ledger.
//!
//! Each claim draws a random [`RecordKey`], which encrypts the response and keys the request's
//! fingerprint. The ledger keeps it only in a [`Lock`], masked once by each proof that the caller gave.
//! So the ledger holds no credential, and nothing that it holds can be read without one.

use std::fmt;

use bytes::Bytes;
use ring::aead;
use serde::{Deserialize, Serialize};

use crate::Key;
use crate::hash::hash;
use crate::key::KeyId;
use crate::payment::Payment;
use crate::scope::{Endpoint, Scope};
use crate::token::Token;

/// The proofs that an attempt comes from whoever made the first. Any one of them is enough.
#[derive(Clone)]
pub struct Caller {
    credentials: Vec<Proof>,
    secret: Option<Proof>,
    /// How earlier releases knew this caller. They looked at less, so these open no lock of a later one.
    earlier: Vec<(Release, Proof)>,
    /// Namings and names. They prove nothing.
    aliases: Vec<[Bytes; 2]>,
    /// Of what tells it from others but is no secret.
    traits: [u8; 32],
}

/// Who may be given a redirect again, besides the caller that got it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    /// The same verified user. If the caller had neither that nor credentials, whoever has all its traits.
    Sender,
    /// Anyone with the key and the request, since the redirect says nothing that the request does not.
    Anyone,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Proof {
    hash: [u8; 32],
    /// Two users cannot both have it: it is the retry secret, or covers the token that names a user.
    is_personal: bool,
}

/// A release whose records may still be on the ledger, and whose edges may still share it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Release {
    /// 0.1.0
    First,
    /// 0.2.0
    Second,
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
        Self {
            credentials: Vec::from_iter(proof_of(credentials)),
            secret,
            earlier: Vec::new(),
            aliases: Vec::new(),
            traits: hash("traits", []),
        }
    }

    /// Says what tells the caller from others but is no secret, in a fixed order. It opens no response.
    #[must_use]
    pub fn with_traits<'a>(self, traits: impl IntoIterator<Item = (&'a str, &'a [u8])>) -> Self {
        let parts = traits.into_iter().flat_map(|(name, value)| [name.as_bytes(), value]);
        Self { traits: hash("traits", parts), ..self }
    }

    pub(crate) fn has_secret(&self) -> bool {
        self.secret.is_some()
    }

    /// Whether it has no credentials.
    pub(crate) fn is_guest(&self) -> bool {
        self.credentials.is_empty()
    }

    /// Adds other credentials that are as good as the first.
    #[must_use]
    pub fn or<'a>(mut self, credentials: impl IntoIterator<Item = (&'a str, &'a [u8])>) -> Self {
        self.credentials.extend(proof_of(credentials));
        self
    }

    /// Adds the credentials by which `release` knows this caller, so that its records still open, and so that its
    /// edges can replay new ones.
    #[must_use]
    pub fn known_to<'a>(
        mut self,
        release: Release,
        credentials: impl IntoIterator<Item = (&'a str, &'a [u8])>,
    ) -> Self {
        self.earlier.extend(proof_of(credentials).map(|proof| (release, proof)));
        self
    }

    /// Adds the user that a key would belong to if it were [named by](Key::named_by) `naming`. An earlier attempt may
    /// have been, so its record is looked for there too, at the cost of a read. This opens no record.
    #[must_use]
    pub fn also_named(mut self, naming: &str, user: &[u8]) -> Self {
        self.aliases.push([naming.as_bytes(), user].map(Bytes::copy_from_slice));
        self
    }

    pub(crate) fn aliases(&self) -> impl Iterator<Item = [&[u8]; 2]> {
        self.aliases.iter().map(|[naming, user]| [&naming[..], user])
    }

    /// Leaves out the proofs that several users may share.
    pub(crate) fn in_person(&self) -> Self {
        Self {
            credentials: self.credentials.iter().copied().filter(|proof| proof.is_personal).collect(),
            earlier: self.earlier.iter().copied().filter(|(_, proof)| proof.is_personal).collect(),
            secret: self.secret,
            aliases: Vec::new(),
            traits: self.traits,
        }
    }
}

/// Proofs that open only the note of a redirect. Each covers the request, which a copy of the ledger does not show.
impl Proof {
    fn of_anyone(payment: &Payment) -> Self {
        Self { hash: hash("request", [&payment.meaning[..]]), is_personal: false }
    }

    fn of_user(name: &Key, payment: &Payment) -> Option<Self> {
        let parts = |[naming, user]: [_; 2]| [&payment.meaning[..], naming, user, name.issuer()];
        Some(Self { hash: hash("user's request", parts(name.named_user()?)), is_personal: true })
    }

    fn of_guest(caller: &Caller, payment: &Payment) -> Self {
        Self { hash: hash("guest's request", [&payment.meaning[..], &caller.traits]), is_personal: false }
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
    /// A lock that 0.1.0 or 0.2.0 wrote has none.
    #[serde(skip)]
    pub(crate) annex: Option<Annex>,
}

/// The part of a lock that earlier releases do not read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Annex {
    /// How many of the masked keys count. The rest are for edges of earlier releases.
    proofs: usize,
    /// The fingerprint of the headers that name the request's operation, if it has any.
    operation: Option<[u8; 16]>,
    /// The key as the first attempt wrote it, unless that was bare. Only a claim keeps it.
    pub(crate) spelling: Option<Bytes>,
    /// The claim may yet be given up to the request that follows a redirect.
    pub(crate) may_redirect: bool,
    /// This is the [note](Key::note_id) of a redirect.
    pub(crate) is_redirect: bool,
    /// This row repeats another: a user's, at the key's address without a user.
    pub(crate) is_copy: bool,
    /// No stamp dates the key, so it leaves a [proof](crate::proof) when it expires.
    pub(crate) leaves_proof: bool,
    pub(crate) scope: Scope,
}

impl Lock {
    /// `spelling` is the key as the backend gets it.
    pub(crate) fn new(
        (id, name): (KeyId, &Key),
        caller: &Caller,
        spelling: &[u8],
        payment: &Payment,
    ) -> (Self, RecordKey) {
        let mut proofs: Vec<_> = caller.credentials.iter().chain(&caller.secret).collect();
        let key = if proofs.is_empty() { RecordKey::PUBLIC } else { RecordKey(rand::random()) };
        let annex = Annex {
            proofs: proofs.len(),
            operation: key.operation(payment),
            spelling: (Key::bare_text(spelling) != spelling).then(|| Bytes::copy_from_slice(spelling)),
            may_redirect: payment.may_redirect,
            is_redirect: false,
            is_copy: false,
            leaves_proof: false,
            scope: Scope::new(name),
        };
        for (_, proof) in &caller.earlier {
            if annex.proofs > 0 && !proofs.contains(&proof) {
                proofs.push(proof);
            }
        }
        let check = key.derive("check", &id.0);
        let masked_keys = proofs.into_iter().map(|proof| mask(key.0, proof, &check)).collect();
        let [fingerprint, meaning] =
            [payment.digest, payment.meaning].map(|it| key.derive("fingerprint", &it));
        (Self { masked_keys, check, fingerprint, meaning: Some(meaning), annex: Some(annex) }, key)
    }

    /// Makes this the lock of a redirect, which also opens to `audience`. Nothing has run, and the next URL may yet refuse
    /// the caller's credentials, so a retry should need them only if nothing else tells it from a stranger's request.
    pub(crate) fn turn_to_redirect(
        &mut self,
        key: &mut RecordKey,
        (id, name): (KeyId, &Key),
        (caller, audience): (&Caller, Audience),
        payment: &Payment,
    ) {
        let proof = match audience {
            Audience::Anyone => Some(Proof::of_anyone(payment)),
            Audience::Sender => Proof::of_user(name, payment)
                .or_else(|| caller.is_guest().then(|| Proof::of_guest(caller, payment))),
        };
        if self.is_anonymous() {
            let former = self.annex.take();
            let sender = Caller { credentials: Vec::from_iter(proof), ..Caller::new([], None) };
            (*self, *key) = Self::new((id, name), &sender, name.text(), payment);
            if let (Some(annex), Some(former)) = (&mut self.annex, former) {
                (annex.is_copy, annex.leaves_proof) = (former.is_copy, former.leaves_proof);
            }
        } else if let (Some(annex), Some(proof)) = (&mut self.annex, proof) {
            self.masked_keys.insert(0, mask(key.0, &proof, &self.check));
            annex.proofs += 1;
        }
        self.annex.iter_mut().for_each(|annex| annex.is_redirect = true);
    }

    /// Opens the note of a redirect to its [`Audience`].
    pub(crate) fn open_redirect(
        &self,
        (id, name): (KeyId, &Key),
        caller: &Caller,
        payment: &Payment,
    ) -> Option<RecordKey> {
        let proofs = [Proof::of_anyone(payment), Proof::of_guest(caller, payment)];
        proofs.iter().chain(&Proof::of_user(name, payment)).find_map(|it| self.open_with(id, it))
    }

    /// Returns `None` to a stranger.
    pub(crate) fn open(&self, id: KeyId, caller: &Caller) -> Option<RecordKey> {
        if self.is_anonymous() {
            return Some(RecordKey::PUBLIC);
        }
        // A lock that 0.1.0 has taken over or settled has lost its later parts.
        let may_have_written = |release| match release {
            Release::First => self.meaning.is_none(),
            Release::Second => self.annex.is_none(),
        };
        let earlier = caller.earlier.iter().filter(|(release, _)| may_have_written(*release));
        let mut proofs = caller.credentials.iter().chain(&caller.secret).chain(earlier.map(|it| &it.1));
        proofs.find_map(|proof| self.open_with(id, proof))
    }

    pub(crate) fn has_secret_of(&self, id: KeyId, caller: &Caller) -> bool {
        caller.secret.is_some_and(|secret| self.open_with(id, &secret).is_some())
    }

    /// Whether the first caller gave no proof. Anyone may follow such a record, but it keeps no response.
    pub(crate) fn is_anonymous(&self) -> bool {
        self.masked_keys.is_empty()
    }

    pub(crate) fn is_redirect(&self) -> bool {
        self.annex.as_ref().is_some_and(|annex| annex.is_redirect)
    }

    pub(crate) fn endpoint(&self) -> Endpoint {
        self.annex.as_ref().map_or(Endpoint::ANY, |annex| annex.scope.endpoint())
    }

    pub(crate) fn is_for(&self, key: &RecordKey, payment: &Payment) -> bool {
        self.annex.as_ref().is_none_or(|annex| annex.operation == key.operation(payment))
            && (key.derive("fingerprint", &payment.digest) == self.fingerprint
                || Some(key.derive("fingerprint", &payment.meaning)) == self.meaning)
    }

    fn open_with(&self, id: KeyId, proof: &Proof) -> Option<RecordKey> {
        let masked = self.masked_keys.iter().take(self.annex.as_ref().map_or(usize::MAX, |it| it.proofs));
        let mut keys = masked.map(|&key| RecordKey(mask(key, proof, &self.check)));
        keys.find(|key| key.derive("check", &id.0) == self.check)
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

    fn operation(&self, payment: &Payment) -> Option<[u8; 16]> {
        payment.operation.map(|operation| self.derive("fingerprint", &operation))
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
