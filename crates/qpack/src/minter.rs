//! IDs that look random to everyone else, but that a compact block can name by a counter.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use siphasher::sip128::SipHasher24;

/// A source of trace IDs, span IDs and request IDs that cost about a byte each on the wire.
///
/// An ID is SipHash-2-4-128 of a counter under the minter's key. An [`Encoder`](crate::Encoder)
/// that holds a clone recognises recent IDs in any field, as hex, UUID or decimal text, and sends
/// the key once and then only counters. The decoder rebuilds the same bytes.
///
/// **Every peer learns the key**, and with it all past and future IDs. Never mint idempotency
/// keys or secrets.
#[derive(Debug, Clone)]
pub struct Minter {
    key: Key,
    recent: Arc<Mutex<Recent>>,
}

impl Minter {
    /// A minter with a key that must be random, and fresh in each process.
    pub fn new(key: [u8; 16]) -> Self {
        Self { key: Key(key), recent: Arc::default() }
    }

    /// A 128-bit trace ID.
    pub fn trace_id(&self) -> [u8; 16] {
        self.mint().to_be_bytes()
    }

    /// A 64-bit span ID.
    pub fn span_id(&self) -> [u8; 8] {
        (self.mint() as u64).to_be_bytes()
    }

    /// The bytes of a version 4 UUID.
    pub fn uuid(&self) -> [u8; 16] {
        as_uuid(self.mint()).to_be_bytes()
    }

    pub(crate) fn key(&self) -> Key {
        self.key
    }

    /// The counter of a recent ID that `narrow` turns into `id`.
    pub(crate) fn recognise(&self, id: u128, narrow: impl Fn(u128) -> u128) -> Option<u64> {
        let recent = self.recent.lock();
        let counter = recent
            .next
            .checked_sub(1 + recent.endings.iter().position(|&ending| ending == id as u32)? as u64)?;
        (narrow(self.key.id(counter)) == id).then_some(counter)
    }

    fn mint(&self) -> u128 {
        let mut recent = self.recent.lock();
        let id = self.key.id(recent.next);
        recent.next += 1;
        recent.endings.truncate(REMEMBERED - 1);
        recent.endings.push_front(id as u32);
        id
    }
}

/// The secret that both ends derive IDs from.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Key(pub(crate) [u8; 16]);

impl std::fmt::Debug for Key {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Key(..)")
    }
}

impl Key {
    pub(crate) fn id(&self, counter: u64) -> u128 {
        SipHasher24::new_with_key(&self.0).hash(&counter.to_le_bytes()).as_u128()
    }
}

/// Sets the version and variant bits (RFC 9562 section 5.4).
pub(crate) fn as_uuid(id: u128) -> u128 {
    id & !(0xf << 76 | 0b11 << 62) | 4 << 76 | 0b10 << 62
}

/// An older ID is still right, but travels in full.
const REMEMBERED: usize = 1024;

#[derive(Debug, Default)]
struct Recent {
    next: u64,
    /// The low bits of the latest IDs, newest first. Every form of an ID keeps them.
    endings: VecDeque<u32>,
}
