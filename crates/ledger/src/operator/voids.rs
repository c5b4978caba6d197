//! Shows the bars on voids, and allows a route's.

use super::Operator;
use crate::settling::era;
use crate::shards::bars::gather;
use crate::{Error, bars};

impl Operator {
    /// How many routes' voids are [barred](crate::Ledger::bar_voids). The ledger knows them only by hashes of their names.
    pub async fn barred_routes(&mut self) -> Result<usize, Error> {
        Ok(gather(&mut self.stores).await?.count())
    }

    /// Whether the voids of `route` are barred.
    pub async fn are_voids_barred(&mut self, route: &str) -> Result<bool, Error> {
        Ok(gather(&mut self.stores).await?.is_barred(route))
    }

    /// Lets edges believe the voids of `route` with no proof of its handlers, and returns whether they were barred. That
    /// lasts until a new bar, or until the ledger loses commits.
    ///
    /// It is the operator's word that each of the route's handlers keeps its rows now, and that no open claim went to
    /// one that did not.
    pub async fn allow_voids(&mut self, route: &str) -> Result<bool, Error> {
        let liftings = gather(&mut self.stores).await?.liftings(route);
        for shard in self.stores.shards() {
            let era = era(self.stores.charter()?, shard, &self.stores.view(shard));
            let addresses = liftings.iter().copied().chain([bars::allowance(route, era)]);
            self.stores.commit(shard, &Vec::from_iter(addresses.map(bars::write))).await?;
        }
        Ok(!liftings.is_empty())
    }
}
