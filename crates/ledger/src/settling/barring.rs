//! How an edge raises the [bar](crate::bars) on a route's voids.

use std::collections::BTreeSet;

use futures_util::future::join_all;

use crate::clock::View;
use crate::driver::IfLate;
use crate::store::{Op, Page, Table};
use crate::{Error, Ledger, bars};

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
                let drivers = &ledger.shards.drivers;
                let in_reach = (0..drivers.len()).filter(|&shard| drivers[shard].reach().is_some());
                join_all(in_reach.map(|shard| read(&ledger, shard))).await;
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
        let mut known = self.bars.lock();
        if known.is_barred(route) {
            return false;
        }
        let bar = known.raise(route, now);
        self.shards.drivers.iter().for_each(|driver| driver.send(bars::write(bar)));
        true
    }
}

/// Has an edge learn what one shard has, and give it what it lacks. Returns the view of the first reading.
pub(super) async fn read(ledger: &Ledger, shard: usize) -> Result<View, Error> {
    let driver = &ledger.shards.drivers[shard];
    driver.check()?;
    let mut held = BTreeSet::new();
    let mut first_view = None;
    let mut next = Some(Page::new(Table::Kept, bars::ADDRESSES));
    while let Some(page) = next {
        let (view, outcome) = driver.submit(Op::Read(page.clone()), IfLate::Drop).await?;
        first_view.get_or_insert(view);
        let rows = outcome.into_rows()?;
        next = page.after(&rows);
        held.extend(rows.into_iter().map(|(address, _)| address));
    }
    let mut bars = ledger.bars.lock();
    bars.learn(held.iter().copied());
    bars.note_read(shard);
    // A store that has yet to join must stay empty.
    if ledger.shards.layout()?.check_place(shard).is_ok() {
        bars.lacking(&held).into_iter().for_each(|op| driver.send(op));
    }
    Ok(first_view.expect("a page was read"))
}
