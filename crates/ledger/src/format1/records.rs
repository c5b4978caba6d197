//! The records of format 1. 0.2.0 put a request's meaning after what 0.1.0 wrote, and 0.3.0 an annex after that.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::charter::Scope;
use crate::claimant::Claimant;
use crate::hash::hash;
use crate::key::KeyId;
use crate::record::{self, SettledRecord, Stored};
use crate::seal::{Fingerprint, Lock, RecordKey};
use crate::store::Settled;
use crate::{Error, Key, Payment};

/// An unsettled key.
pub(crate) struct OldClaim {
    pub(crate) lock: OldLock,
    pub(crate) key: Key,
    pub(crate) summary: String,
    pub(crate) claimant: Claimant,
    pub(crate) claimed_at: u64,
    pub(crate) reclaimed: bool,
}

/// A settled key, or the note of a redirect.
pub(crate) struct OldResult {
    pub(crate) lock: OldLock,
    pub(crate) record: SettledRecord,
}

#[derive(Debug)]
pub(crate) struct OldLock {
    pub(crate) lock: Lock,
    head: Head,
    meaning: Option<[u8; 16]>,
    annex: Option<Annex>,
}

/// Whose a row is, to an attempt with the same text.
pub(super) enum Kin {
    /// It has the attempt's host and user.
    Same,
    /// It has the attempt's host, and a user that may be the same one, or none.
    Maybe,
    /// It is another host's, or on a per-user host another user's.
    Stranger,
    /// It is of 0.1.0 or 0.2.0, and does not say.
    Unknown,
}

#[derive(Debug, Serialize, Deserialize)]
struct Head {
    lock: Lock,
    digest: [u8; 16],
}

#[derive(Debug, Serialize, Deserialize)]
struct Annex {
    /// How many of the masked keys count. The rest were for edges of earlier releases.
    proofs: usize,
    operation: Option<[u8; 16]>,
    spelling: Option<Bytes>,
    may_redirect: bool,
    is_redirect: bool,
    /// This row repeats another: a user's, at the key's address without a user.
    is_copy: bool,
    leaves_proof: bool,
    /// From here on, fingerprints that are salted with the key's text.
    host: [u8; 8],
    endpoint: [u8; 4],
    user: Option<User>,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct User {
    claim: [u8; 8],
    name: [u8; 16],
    issuer: [u8; 8],
}

#[derive(Serialize, Deserialize)]
struct Process {
    machine: String,
    pid: u32,
    /// Its boot, its namespaces, and when it started.
    incarnation: Option<(String, String, u64)>,
}

impl OldClaim {
    pub(crate) fn read(bytes: &[u8]) -> Result<Self, Error> {
        let (lock, (key, summary, process, claimed_at, reclaimed)) = read::<(_, _, Process, _, _)>(bytes)?;
        // An edge of 0.3.0 logged this as it started.
        let id = u64::from_be_bytes(start_of(hash("claimant", [&record::encode(&process)[..]])));
        let claimant = Claimant { machine: process.machine, pid: process.pid, id };
        Ok(Self { lock, key, summary, claimant, claimed_at, reclaimed })
    }

    /// Whether the row at `id` is no payment of its own. Its writer held the key's own row too, or else ran nothing.
    pub(super) fn repeats(&self, id: KeyId, others: &[(KeyId, Self)]) -> bool {
        let own = self.key.bare().id();
        let is_of_own_writer = |(at, other): &(KeyId, Self)| *at == own && other.claimant == self.claimant;
        id != own
            && (self.lock.is_of_last_release() && !self.reclaimed || others.iter().any(is_of_own_writer))
    }
}

impl OldResult {
    pub(crate) fn read(bytes: &[u8]) -> Result<Self, Error> {
        let (lock, (status, response)) = read(bytes)?;
        let record = SettledRecord {
            is_final: false,
            is_earlier: false,
            grpc_status: None,
            lock: lock.lock.clone(),
            fingerprint: lock.fingerprint(),
            status,
            response,
            owner: None,
        };
        Ok(Self { lock, record })
    }
}

impl OldLock {
    /// The row that ends a doubt. Nothing shows that its key was dated.
    pub(crate) fn settle(&self, status: u16, response: Stored) -> Settled {
        let mut bytes = record::encode(&(&self.head, status, response));
        bytes.extend(self.meaning.iter().flatten());
        bytes.extend(self.annex.iter().flat_map(record::encode));
        Settled { record: bytes.into(), at: 0, is_kept: true, is_old: true }
    }

    pub(crate) fn is_copy(&self) -> bool {
        self.annex.as_ref().is_some_and(|annex| annex.is_copy)
    }

    pub(super) fn is_of_last_release(&self) -> bool {
        self.annex.is_some()
    }

    pub(super) fn kin(&self, key: &Key, scope: Scope) -> Kin {
        let Some(annex) = &self.annex else { return Kin::Unknown };
        let salt = Key::bare_text(key.text());
        let of = |part: &[u8]| hash("scope", [&salt[..], part]);
        let user = key.named_user().map(|user| User {
            claim: start_of(of(user.claim)),
            name: start_of(of(user.name)),
            issuer: start_of(of(user.issuer)),
        });
        match (&annex.user, &user) {
            _ if annex.host != start_of(of(key.host().as_bytes())) => Kin::Stranger,
            (theirs, ours) if theirs == ours => Kin::Same,
            (Some(theirs), Some(ours))
                if scope == Scope::PerUser && theirs.claim == ours.claim && theirs.name != ours.name =>
            {
                Kin::Stranger
            }
            _ => Kin::Maybe,
        }
    }

    pub(super) fn is_for(&self, key: &RecordKey, payment: &Payment) -> bool {
        let mut asked = Fingerprint::new(key, payment);
        if self.annex.is_none() {
            asked.operation = None;
        }
        self.fingerprint().matches(&asked)
    }

    fn fingerprint(&self) -> Fingerprint {
        let digest = self.head.digest;
        let operation = self.annex.as_ref().and_then(|annex| annex.operation);
        Fingerprint { digest, meaning: self.meaning.unwrap_or(digest), operation }
    }
}

/// A record's lock, and the fields between its parts.
fn read<T: DeserializeOwned>(bytes: &[u8]) -> Result<(OldLock, T), Error> {
    let ((head, fields), rest): ((Head, T), _) =
        postcard::take_from_bytes(bytes).map_err(|_| Error::Damaged)?;
    let (meaning, annex): (_, Option<Annex>) = match rest.split_first_chunk() {
        None => (None, None),
        Some((meaning, [])) => (Some(*meaning), None),
        Some((meaning, annex)) => (Some(*meaning), Some(record::decode(annex)?)),
    };
    let mut lock = head.lock.clone();
    if let Some(annex) = &annex {
        lock.masked_keys.truncate(annex.proofs);
    }
    Ok((OldLock { lock, head, meaning, annex }, fields))
}

fn start_of<const N: usize>(hash: [u8; 32]) -> [u8; N] {
    *hash.first_chunk().expect("32 bytes")
}
