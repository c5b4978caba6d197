//! The bar on a route's voids. A handler that keeps no row makes them false, and shows that by a success that names no
//! attempt.
//!
//! A bar and its lifting are each one address that is kept for good, on every shard that was in reach. These are only
//! ever added, so shards that have missed some agree once theirs are taken together.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use parking_lot::Mutex;

use crate::Error;
use crate::driver::{Driver, IfLate};
use crate::hash::hash;
use crate::key::KeyId;
use crate::store::{Day, KeyOp, Op, Page, Table};

/// The first half of each address. The second holds a hash of the route, a serial number, and a bit for a lifting.
const TAG: u128 = 0xffff_fffe << 64;
const LIFTED: u128 = 1;
pub(crate) const ADDRESSES: RangeInclusive<KeyId> = address(TAG)..=address(TAG | u64::MAX as u128);

/// The bars and liftings that have been seen.
#[derive(Default)]
pub(crate) struct Bars(BTreeSet<u128>);

impl Bars {
    pub(crate) fn learn(&mut self, addresses: impl IntoIterator<Item = KeyId>) {
        self.0.extend(addresses.into_iter().map(|id| u128::from_be_bytes(id.0)));
    }

    pub(crate) fn is_barred(&self, route: &str) -> bool {
        self.standing(range_of(route)).next().is_some()
    }

    /// How many routes are barred.
    pub(crate) fn count(&self) -> usize {
        BTreeSet::from_iter(self.standing(0..=u128::MAX).map(|bar| bar >> 32)).len()
    }

    /// The addresses that lift the route's bars.
    pub(crate) fn liftings(&self, route: &str) -> Vec<KeyId> {
        self.standing(range_of(route)).map(|bar| address(bar | LIFTED)).collect()
    }

    /// A new bar is numbered by the minute, so that it differs from any that only an unseen shard knows to be lifted.
    pub(crate) fn raise(&mut self, route: &str, now: i64) -> KeyId {
        let range = range_of(route);
        let of_this_minute = range.start() + 2 * u128::from((now / 60_000).cast_unsigned());
        let after_the_last = self.0.range(range.clone()).next_back().map_or(0, |last| (last | LIFTED) + 1);
        let bar = of_this_minute.max(after_the_last);
        debug_assert!(range.contains(&bar) && bar & LIFTED == 0);
        self.0.insert(bar);
        address(bar)
    }

    fn standing(&self, range: RangeInclusive<u128>) -> impl Iterator<Item = u128> {
        self.0.range(range).copied().filter(|bar| !self.0.contains(&(bar | LIFTED)))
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

/// Adds what one shard has to `bars`.
pub(crate) async fn read(driver: &Driver, bars: &Mutex<Bars>) -> Result<(), Error> {
    driver.check()?;
    let mut next = Some(Page::new(Table::Kept, ADDRESSES));
    while let Some(page) = next {
        let rows = driver.submit(Op::Read(page.clone()), IfLate::Drop).await?.1.into_rows()?;
        next = page.after(&rows);
        bars.lock().learn(rows.into_iter().map(|(address, _)| address));
    }
    Ok(())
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
