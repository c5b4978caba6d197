//! Which keys a sharded ledger had best be given right now.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use http::{HeaderMap, HeaderValue};
use ring::digest::{SHA256, digest};

use super::{SETTING_AVOIDED_SLOTS, SLOTS};

/// The most ranges that settings carry, at 8 bytes each. A ledger of three shards needs one or two, and quiche refuses
/// a SETTINGS frame of over 256 bytes.
const MAX_RANGES: u64 = 8;

/// A set of slots. Every key hashes to one slot, and the ledger keeps each slot on one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slots([u8; Self::COUNT / 8]);

impl Slots {
    /// How many slots there are, whatever the number of shards.
    pub const COUNT: usize = 1024;

    /// The slot of a key that is not in quotes: the first ten bits of the address that the ledger gives it.
    pub fn of(key: &[u8]) -> usize {
        let input = [&3u64.to_be_bytes()[..], b"key", &(key.len() as u64).to_be_bytes(), key].concat();
        let hash = digest(&SHA256, &input);
        usize::from(u16::from_be_bytes([hash.as_ref()[0], hash.as_ref()[1]]) >> 6)
    }

    /// The slots that pass `test`.
    pub fn matching(test: impl Fn(usize) -> bool) -> Self {
        Self(std::array::from_fn(|byte| {
            (0..8).fold(0, |bits, bit| bits << 1 | u8::from(test(8 * byte + bit)))
        }))
    }

    /// Reads the [`SLOTS`] header, if it is there and well formed.
    pub fn from_headers(headers: &HeaderMap) -> Option<Self> {
        URL_SAFE_NO_PAD.decode(headers.get(SLOTS)?).ok()?.try_into().ok().map(Self)
    }

    /// Reads a server's HTTP/3 settings, given a function that looks one up. `None` if they rule out no slot.
    pub fn from_settings(setting: impl Fn(u64) -> Option<u64>) -> Option<Self> {
        let values = (SETTING_AVOIDED_SLOTS..SETTING_AVOIDED_SLOTS + MAX_RANGES).map_while(setting);
        let avoided: Vec<_> =
            values.map(|value| value / Self::COUNT as u64..=value % Self::COUNT as u64).collect();
        (!avoided.is_empty())
            .then(|| Self::matching(|slot| !avoided.iter().any(|range| range.contains(&(slot as u64)))))
    }

    /// The HTTP/3 settings that rule out the other slots, or the longest ranges of them.
    pub fn to_settings(self) -> Vec<(u64, u64)> {
        let avoided: Vec<_> = (0..Self::COUNT).filter(|&slot| !self.contains(slot)).collect();
        let mut ranges: Vec<_> = avoided.chunk_by(|before, after| before + 1 == *after).collect();
        ranges.sort_by_key(|range| std::cmp::Reverse(range.len()));
        let values = ranges.iter().map(|range| (range[0] * Self::COUNT + range[range.len() - 1]) as u64);
        (SETTING_AVOIDED_SLOTS..SETTING_AVOIDED_SLOTS + MAX_RANGES).zip(values).collect()
    }

    /// Whether `key` hashes to one of these slots.
    pub fn take(&self, key: &HeaderValue) -> bool {
        self.contains(Self::of(key.as_bytes()))
    }

    /// Whether there is no slot in the set.
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&bits| bits == 0)
    }

    fn contains(&self, slot: usize) -> bool {
        self.0[slot / 8] & 0x80 >> (slot % 8) != 0
    }
}

impl From<Slots> for HeaderValue {
    fn from(slots: Slots) -> Self {
        Self::try_from(URL_SAFE_NO_PAD.encode(slots.0)).expect("base64 is ASCII")
    }
}
