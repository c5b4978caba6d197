//! Shows and lifts the bar on a route's voids.

use super::Operator;
use crate::Error;
use crate::bars::{self, Bars};
use crate::store::Table;

impl Operator {
    /// How many routes' voids are [barred](crate::Ledger::bar_voids). The ledger knows them only by hashes of their names.
    pub async fn barred_routes(&mut self) -> Result<usize, Error> {
        Ok(self.bars().await?.count())
    }

    /// Lets edges believe the voids of `route` again, and returns whether they were barred.
    ///
    /// It is the operator's word that each of the route's handlers keeps its rows now, and that no open claim went to
    /// one that did not.
    pub async fn allow_voids(&mut self, route: &str) -> Result<bool, Error> {
        let liftings = Vec::from_iter(self.bars().await?.liftings(route).into_iter().map(bars::write));
        self.stores.on_all(&liftings).await?;
        Ok(!liftings.is_empty())
    }

    async fn bars(&mut self) -> Result<Bars, Error> {
        let mut bars = Bars::default();
        for shard in self.stores.shards() {
            let rows = self.stores.scan(shard, Table::Kept, bars::ADDRESSES).await?;
            bars.learn(rows.into_iter().map(|(address, _)| address));
        }
        Ok(bars)
    }
}
