//! Brings a ledger of format 2, which 0.4.0 and 0.5.0 wrote, to format 3. It rewrites no row, and this release's edges
//! go on paying.
//!
//! 1. Each store [shuts out](crate::store::Session::upgrade) the programs of format 2.
//! 2. Once all have, the charter says so, and from which stamp on no handle can have met one of those.
//!
//! Each step is one transaction on one store, so the whole can be cut short and run again.

use std::time::Duration;

use tokio::time::sleep;

use crate::Error;
use crate::charter::{Charter, Format3};
use crate::clock::{HEARTBEAT, MAX_LEAD, SILENCE};
use crate::shards::Stores;

const POLL: Duration = Duration::from_millis(100);

/// Whether an edge of 0.4.0 or 0.5.0 is at work, so that a [migration](crate::migrate) would leave its payments in doubt. It
/// watches for a few heartbeats if one was lately, and finds none on a ledger of format 1.
pub async fn has_an_earlier_edge(location: &str) -> Result<bool, Error> {
    // The migration says what is wrong with a ledger that cannot be opened.
    let Ok(mut stores) = Stores::open_whole(location).await else { return Ok(false) };
    if stores.charter()?.format_3.is_some() {
        return Ok(false);
    }
    let mut lately = Vec::new();
    for shard in stores.shards() {
        let runs = stores.earlier_runs(shard).await?;
        if !stores.view(shard).caught_up().is_silent(Some(runs.last_heard)) {
            lately.push((shard, runs.batches));
        }
    }
    if !lately.is_empty() {
        sleep(3 * HEARTBEAT).await;
    }
    for (shard, batches) in lately {
        if stores.earlier_runs(shard).await?.batches > batches {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns false if an earlier run had come as far as the charter.
pub(crate) async fn upgrade(stores: &mut Stores) -> Result<bool, Error> {
    let charter = stores.charter()?.clone();
    if charter.format_3.is_some() {
        stores.publish().await?;
        // An earlier release of this format may have installed the stores' functions.
        for shard in stores.shards() {
            stores.upgrade(shard).await?;
        }
        return Ok(false);
    }
    charter.check_all_listed(stores.shards().len())?;
    let mut last_unnoted = Vec::new();
    for shard in stores.shards() {
        last_unnoted.push(stores.upgrade(shard).await?);
    }

    // Every stamp that a program of format 2 has met was read from one of these clocks, before it was shut out.
    let views = stores.on_all(&[]).await?;
    let unpinned_until = views.iter().map(|view| view.clock.now).max().unwrap_or(0);
    let mut unnoted_until = charter.migration.map_or(0, |old| old.until);
    // A run is dated by its own shard's clock, which may have been further behind the others then than it is now.
    let slack = if views.len() > 1 { MAX_LEAD } else { SILENCE };
    for (view, heard) in views.iter().zip(last_unnoted) {
        if heard > 0 {
            let lag = unpinned_until - view.clock.now;
            unnoted_until = unnoted_until.max(heard + lag + slack);
        }
    }
    let format_3 = Format3 { unpinned_until, unnoted_until: unnoted_until.min(unpinned_until) };
    stores.change(Charter { format_3: Some(format_3), ..charter }).await?;
    Ok(true)
}

/// Returns once new stamps are later than the migration. They count whole seconds, by a clock that stands still while no
/// edge runs. So the first handles afterwards would otherwise pass for earlier ones.
pub(crate) async fn outlast_earlier_stamps(stores: &mut Stores) -> Result<(), Error> {
    let until = stores.charter()?.format_3.map_or(0, |format_3| format_3.unpinned_until);
    let next_second = (until / 1000 + 1) * 1000;
    loop {
        let views = stores.on_all(&[]).await?;
        let (shard, view) =
            views.iter().enumerate().max_by_key(|(_, view)| view.clock.now).ok_or(Error::Damaged)?;
        let step = next_second - view.clock.now;
        // A longer step shows a restore, whose stamps are judged by its loss.
        if step <= 0 || step > 1000 {
            return Ok(());
        }
        // The clock must not run ahead of real time, by which claims are held.
        if (view.wall - view.clock.ticked_at).abs() >= step {
            stores.set_clock(shard, next_second).await?;
        } else {
            sleep(POLL).await;
        }
    }
}
