//! The bar on a route's voids, and an operator's allowance of them. A handler that keeps no row makes voids false, and
//! shows that by a success that names no attempt.
//!
//! A bar, its lifting and an allowance are each one address that is kept for good. These are only ever added, so whoever
//! finds that a shard lacks one writes it there.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use crate::hash::{hash, short_hash};
use crate::key::KeyId;
use crate::store::{Day, KeyOp, Op};

/// The first half of each address. The second holds a hash of the route, a serial number, and a bit for a lifting.
const TAG: u128 = 0xffff_fffe << 64;
const LIFTED: u128 = 1;
/// The same for an allowance. The second half hashes the route and the ledger's identity.
const ALLOWED: u128 = 0xffff_fffd << 64;
pub(crate) const ADDRESSES: RangeInclusive<KeyId> = address(ALLOWED)..=address(TAG | u64::MAX as u128);

/// The bars, liftings and allowances that have been seen.
#[derive(Default)]
pub(crate) struct Bars {
    known: BTreeSet<u128>,
    read_shards: BTreeSet<usize>,
}

impl Bars {
    pub(crate) fn learn(&mut self, addresses: impl IntoIterator<Item = KeyId>) {
        self.known.extend(addresses.into_iter().map(|id| u128::from_be_bytes(id.0)));
    }

    pub(crate) fn is_barred(&self, route: &str) -> bool {
        self.standing(range_of(route)).next().is_some()
    }

    pub(crate) fn is_allowed(&self, route: &str, era: i64) -> bool {
        self.known.contains(&u128::from_be_bytes(allowance(route, era).0))
    }

    pub(crate) fn note_read(&mut self, shard: usize) {
        self.read_shards.insert(shard);
    }

    pub(crate) fn has_read(&self, shard: usize) -> bool {
        self.read_shards.contains(&shard)
    }

    /// The writes that give a shard which has `held` all that is known.
    pub(crate) fn lacking(&self, held: &BTreeSet<KeyId>) -> Vec<Op> {
        self.known.iter().copied().map(address).filter(|known| !held.contains(known)).map(write).collect()
    }

    /// How many routes are barred.
    pub(crate) fn count(&self) -> usize {
        BTreeSet::from_iter(self.standing(TAG..=u128::MAX).map(|bar| bar >> 32)).len()
    }

    /// The addresses that lift the route's bars.
    pub(crate) fn liftings(&self, route: &str) -> Vec<KeyId> {
        self.standing(range_of(route)).map(|bar| address(bar | LIFTED)).collect()
    }

    /// A new bar is numbered by the minute, so that it differs from any that only an unseen shard knows to be lifted.
    pub(crate) fn raise(&mut self, route: &str, now: i64) -> KeyId {
        let range = range_of(route);
        let of_this_minute = range.start() + 2 * u128::from((now / 60_000).cast_unsigned());
        let after_the_last =
            self.known.range(range.clone()).next_back().map_or(0, |last| (last | LIFTED) + 1);
        let bar = of_this_minute.max(after_the_last);
        debug_assert!(range.contains(&bar) && bar & LIFTED == 0);
        self.known.insert(bar);
        address(bar)
    }

    fn standing(&self, range: RangeInclusive<u128>) -> impl Iterator<Item = u128> {
        self.known.range(range).copied().filter(|bar| !self.known.contains(&(bar | LIFTED)))
    }
}

const fn address(number: u128) -> KeyId {
    KeyId(number.to_be_bytes())
}

fn range_of(route: &str) -> RangeInclusive<u128> {
    let name = u32::from_be_bytes(*hash("route", [route.as_bytes()]).first_chunk().expect("32 bytes"));
    let first = TAG | u128::from(name) << 32;
    first..=first | u128::from(u32::MAX)
}

pub(crate) fn write(address: KeyId) -> Op {
    Op::Key(address, KeyOp::Keep(Day::FOR_GOOD))
}

pub(crate) fn allowance(route: &str, era: i64) -> KeyId {
    address(ALLOWED | u128::from(short_hash("allowance", [route.as_bytes(), &era.to_be_bytes()])))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bar_stands_until_it_is_lifted_and_can_be_raised_again_within_the_minute() {
        let mut bars = Bars::default();
        for _ in 0..3 {
            let bar = bars.raise("/pay/", 1_800_000_000_000);
            assert!(ADDRESSES.contains(&bar));
            assert!(bars.is_barred("/pay/") && !bars.is_barred("/tip/"));
            assert_eq!(bars.count(), 1);
            bars.learn(bars.liftings("/pay/"));
            assert!(!bars.is_barred("/pay/"));
            assert_eq!(bars.count(), 0);
        }
    }
}
