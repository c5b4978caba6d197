//! Reads and spreads the [bars on voids](crate::bars), for an operator.

use std::collections::BTreeSet;

use super::Stores;
use crate::Error;
use crate::bars::{ADDRESSES, Bars};
use crate::store::Table;

/// What all shards have, for an operator.
pub(crate) async fn gather(stores: &mut Stores) -> Result<Bars, Error> {
    let mut bars = Bars::default();
    for shard in stores.shards() {
        let rows = stores.scan(shard, Table::Kept, ADDRESSES).await?;
        bars.learn(rows.into_iter().map(|(address, _)| address));
    }
    Ok(bars)
}

/// Gives every shard what any has. A new shard needs that before its first claim.
pub(super) async fn share(stores: &mut Stores) -> Result<(), Error> {
    let writes = gather(stores).await?.lacking(&BTreeSet::new());
    stores.on_all(&writes).await.map(drop)
}
