//! The bar on a route's voids. A handler that keeps no row makes them false, and shows that by a success that names no
//! attempt.
//!
//! A bar and its lifting are each one address that is kept for good, on every shard that was in reach. These are only
//! ever added, so shards that have missed some agree once theirs are taken together.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use futures_util::future::join_all;
use parking_lot::Mutex;

use crate::driver::{Driver, IfLate};
use crate::hash::hash;
use crate::key::KeyId;
use crate::store::{Day, KeyOp, Op, Page, Table};
use crate::{Error, Ledger};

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
    fn raise(&mut self, route: &str, now: i64) -> KeyId {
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
pub(super) async fn read(driver: &Driver, bars: &Mutex<Bars>) -> Result<(), Error> {
    driver.check()?;
    let mut next = Some(Page::new(Table::Kept, ADDRESSES));
    while let Some(page) = next {
        let rows = driver.submit(Op::Read(page.clone()), IfLate::Drop).await?.1.into_rows()?;
        next = page.after(&rows);
        bars.lock().learn(rows.into_iter().map(|(address, _)| address));
    }
    Ok(())
}

impl Ledger {
    /// Has no edge believe a void on `route` until an operator [allows](crate::operator::Operator::allow_voids) that.
    ///
    /// A new bar is queued at once, so it commits before any work that is submitted later. If one is known to stand,
    /// the future looks whether an operator has lifted it since, and then raises another.
    pub fn bar_voids(&self, route: &str) -> impl Future<Output = ()> + use<> {
        let is_new = self.raise_bar(route);
        let ledger = self.clone();
        let route = route.to_owned();
        async move {
            if !is_new {
                let in_reach = ledger.shards.drivers.iter().filter(|driver| driver.reach().is_some());
                join_all(in_reach.map(|driver| read(driver, &ledger.bars))).await;
                ledger.raise_bar(&route);
            }
        }
    }

    /// Whether the route's voids were barred when this process last looked. It looks with each
    /// [sweep](Self::sweep).
    pub fn are_voids_barred(&self, route: &str) -> bool {
        self.bars.lock().is_barred(route)
    }

    /// Unless a bar is known to stand, has one written to every shard, however long that takes. Returns whether it did.
    fn raise_bar(&self, route: &str) -> bool {
        let now = self.shards.layout().map_or(0, |layout| layout.now());
        let mut bars = self.bars.lock();
        if bars.is_barred(route) {
            return false;
        }
        let bar = bars.raise(route, now);
        self.shards.drivers.iter().for_each(|driver| driver.send(write(bar)));
        true
    }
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
