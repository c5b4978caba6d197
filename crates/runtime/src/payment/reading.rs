//! How far an edge had seen each shard commit, when it gave out a stamp.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use http::{HeaderMap, HeaderValue};
use larkwire_h3::quic::put_varint;

use super::{ParseError, READING, SETTING_READING};

/// A ledger has no more shards.
const MAX_SHARDS: usize = 64;
/// Settings that are this far apart are never those for greasing (RFC 9114 section 7.2.4.1), unless the first is.
const SETTING_STEP: u64 = 0x1f;
/// quiche refuses SETTINGS of over 256 bytes, and those of HTTP/3 itself take up to 44.
const SETTINGS_ROOM: usize = 256 - 44;

/// Two numbers for each shard: an edge's run there, and its last batch. A copy of the ledger shares its stamps, but lacks
/// the batches from after it was made.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reading(Arc<[u64]>);

impl Reading {
    /// A client that starts a payment with an older one asks for another meanwhile, for its retries to carry.
    pub const REFRESH_AFTER: Duration = Duration::from_secs(5);

    /// Returns `None` unless there are two numbers for each of 1 to 64 shards, and each fits a setting's 62 bits.
    pub fn new(numbers: Vec<u64>) -> Option<Self> {
        let is_whole = (2..=2 * MAX_SHARDS).contains(&numbers.len()) && numbers.len().is_multiple_of(2);
        (is_whole && numbers.iter().all(|&number| number < 1 << 62)).then(|| Self(numbers.into()))
    }

    /// The numbers, in the order of the shards.
    pub fn numbers(&self) -> &[u64] {
        &self.0
    }

    /// Whether a ledger that has its batches also has those of `earlier`.
    pub(super) fn covers(&self, earlier: &Self) -> bool {
        let mut shards = self.0.as_chunks().0.iter().zip(earlier.0.as_chunks().0);
        self.0.len() == earlier.0.len()
            && shards.all(|(&[run, batch], &[earlier_run, earlier_batch])| {
                earlier_run == 0 || run == earlier_run && batch >= earlier_batch
            })
    }

    /// Reads the [`READING`] header, if it is there and well formed.
    pub fn from_headers(headers: &HeaderMap) -> Option<Self> {
        headers.get(READING)?.to_str().ok()?.parse().ok()
    }

    /// Reads a server's HTTP/3 settings, given a function that looks one up.
    pub fn from_settings(setting: impl Fn(u64) -> Option<u64>) -> Option<Self> {
        Self::new(setting_ids().map_while(setting).collect())
    }

    /// Whether a server's HTTP/3 settings say that they had no room for its reading, so that a client has to ask.
    pub fn is_left_out(setting: impl Fn(u64) -> Option<u64>) -> bool {
        setting(SETTING_READING).is_some() && Self::from_settings(setting).is_none()
    }

    /// The HTTP/3 settings that announce it, or that it does not fit beside all `others` that the edge adds.
    pub fn to_settings(&self, others: &[(u64, u64)]) -> Vec<(u64, u64)> {
        let settings = Vec::from_iter(setting_ids().zip(self.0.iter().copied()));
        let fits = encoded_len(others) + encoded_len(&settings) <= SETTINGS_ROOM;
        if fits { settings } else { vec![(SETTING_READING, 0)] }
    }
}

fn setting_ids() -> impl Iterator<Item = u64> {
    (0..2 * MAX_SHARDS as u64).map(|index| SETTING_READING + index * SETTING_STEP)
}

fn encoded_len(settings: &[(u64, u64)]) -> usize {
    let mut bytes = Vec::new();
    for &(id, value) in settings {
        put_varint(id, &mut bytes);
        put_varint(value, &mut bytes);
    }
    bytes.len()
}

impl fmt::Display for Reading {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.0.iter().map(|number| format!("{number:x}"))).join("."))
    }
}

impl FromStr for Reading {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let numbers: Option<_> = text.split('.').map(|number| u64::from_str_radix(number, 16).ok()).collect();
        numbers.and_then(Self::new).ok_or(ParseError("ledger reading"))
    }
}

impl From<&Reading> for HeaderValue {
    fn from(reading: &Reading) -> Self {
        Self::try_from(reading.to_string()).expect("a reading is ASCII")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::directory::Directory;
    use crate::payment::{LedgerId, SETTING_LEDGER_SHARDS, Slots, Stamp};

    #[test]
    fn the_longest_of_all_other_settings_leave_room_to_say_that_it_is_left_out() {
        let most = (1 << 62) - 1;
        let mut all = Stamp::to_settings(Some(Stamp { ledger: LedgerId::new(most).unwrap(), time: most }));
        all.extend([(SETTING_LEDGER_SHARDS, MAX_SHARDS as u64), (Directory::new([]).to_setting().0, most)]);
        all.extend(Slots::matching(|slot| slot < 512 || slot % 2 == 0).to_settings());
        all.extend(Reading::new(vec![most; 2]).unwrap().to_settings(&all));
        assert!(encoded_len(&all) <= SETTINGS_ROOM);
    }

    #[test]
    fn only_a_later_reading_of_the_same_runs_covers_another() {
        let covers = |later: &str| later.parse::<Reading>().unwrap().covers(&"a.5.0.0".parse().unwrap());
        assert!(["a.5.0.0", "a.6.b.1"].into_iter().all(covers));
        assert!(!["a.4.b.1", "c.9.0.0", "0.0.b.1", "a.9"].into_iter().any(covers));
    }

    #[test]
    fn it_travels_whole_or_not_at_all() {
        for shards in 1..=MAX_SHARDS {
            let reading = Reading::new((0..2 * shards as u64).map(|n| n << 55).collect()).unwrap();
            assert_eq!(reading.to_string().parse(), Ok(reading.clone()));
            let settings = reading.to_settings(&[]);
            assert!(settings.iter().all(|(id, _)| (id - 0x21) % 0x1f != 0));
            let setting = |id| Some(settings.iter().find(|it| it.0 == id)?.1);
            assert_eq!(Reading::is_left_out(setting), shards > 9);
            assert_eq!(Reading::from_settings(setting), (shards <= 9).then_some(reading));
        }
        for garbled in ["", "1", "1.2.3", "1.x", "1.4000000000000000"] {
            assert!(garbled.parse::<Reading>().is_err());
        }
    }
}
