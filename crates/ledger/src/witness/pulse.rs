//! Tells a running edge's store from a copy of it, where that edge gives no testimony.
//!
//! Every edge moves its stores' clocks each second, and nobody moves a copy's.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{sleep, timeout};

use crate::Error;
use crate::store::{self, IfMissing, Session};

const LOOKS: usize = 50;
const PAUSE: Duration = Duration::from_millis(100);
/// A store that takes longer over one look is out of reach.
const PATIENCE: Duration = Duration::from_secs(3);

/// Fails if no edge is at work on a store that holds slots. Call it before this process opens the ledger.
/// It says nothing of a store that is out of reach, or that already refuses what it may have lost.
pub(crate) async fn check_in_use(location: &str) -> Result<(), Error> {
    let locations = store::shard_locations(location)?;
    let watches = locations.iter().map(|location| is_deserted(location));
    match join_all(watches).await.iter().position(|&is_deserted| is_deserted == Some(true)) {
        None => Ok(()),
        Some(shard) => Err(Error::Refuted(format!(
            "no edge is at work on {}, so it may be a copy or another ledger, and a payment could run on both; name the \
             store that the running edge has, or stop that edge first",
            store::name(locations[shard])?
        ))),
    }
}

async fn is_deserted(location: &str) -> Option<bool> {
    let mut session = Session::new(location, IfMissing::Fail).ok()?;
    let mut first = None;
    for _ in 0..LOOKS {
        let (seen, _) = timeout(PATIENCE, session.commit(&[])).await.ok()?.ok()?;
        let member = seen.membership?;
        let has_slots = member.charter.shards.get(member.index)?.has_slots;
        if !has_slots || seen.view.is_lost || *first.get_or_insert(seen.view.clock) != seen.view.clock {
            return Some(false);
        }
        sleep(PAUSE).await;
    }
    Some(true)
}
