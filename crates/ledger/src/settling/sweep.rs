//! Finds the claims that nobody is seeing to, so that they settle with no phone and no operator.
//!
//! A shard is swept once in each turn of its clock, by one of the edges that settle the same routes at the same
//! backends, so that no service takes another's turns. Each edge looks at
//! a random moment. The first to find the turn free leaves a note, and of several notes the lowest wins. So a fleet
//! of any size reads the claims, and asks about each, about as often as one edge would.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::sleep;

use super::{Inquiry, barring};
use crate::driver::{Driver, IfLate};
use crate::hash::short_hash;
use crate::key::KeyId;
use crate::safeguard::Safeguard;
use crate::store::{KeyOp, Op, Page, Row, Settled, Table};
use crate::{Error, Ledger, random, record};

const TURN_MILLIS: i64 = 2_000;
/// An edge looks again after this, and a random part of it.
const PAUSE: Duration = Duration::from_millis(750);
/// A claim that nothing has settled is asked about less often: one more turn is skipped for each of these of its age.
const BACK_OFF_STEP: Duration = Duration::from_secs(60);
const MOST_SKIPPED_TURNS: u64 = 14;

impl Ledger {
    /// Pauses, and then gives the claims of one shard that this process is to ask about now: those of `routes` whose
    /// edges have given up or fallen silent. It gives none while it is another edge's turn. Call it in a loop.
    ///
    /// `routes` has each one's name, and a description of its backends.
    pub async fn sweep(
        &self,
        shard: usize,
        routes: &BTreeMap<String, String>,
    ) -> Result<Vec<Inquiry>, Error> {
        sleep(PAUSE + random::part_of(PAUSE)).await;
        if routes.is_empty() || !self.can_settle() || !Safeguard::Sweep.holds() {
            return Ok(Vec::new());
        }
        let layout = self.shards.layout()?;
        let Some(view) = layout.view(shard) else { return Ok(Vec::new()) };
        let driver = &self.shards.drivers[shard];
        driver.check()?;
        let turn = (view.clock.now / TURN_MILLIS).cast_unsigned();
        let (read, has_turn) = tokio::join!(barring::read(self, shard), take_turn(driver, routes, turn));
        read?;
        let mut found = Vec::new();
        let mut next = has_turn?.then(|| Page::new(Table::Unsettled, KeyId::ALL));
        while let Some(page) = next {
            let (view, outcome) = driver.submit(Op::Read(page.clone()), IfLate::Drop).await?;
            let rows = outcome.into_rows()?;
            next = page.after(&rows);
            for (id, row) in rows {
                if let Row::Claim(row) = row
                    && let Some(inquiry) = Inquiry::of_row(self, shard, &view, id, &row)
                    && !inquiry.is_running
                    && routes.contains_key(inquiry.route())
                    && is_due(inquiry.age(), turn.wrapping_add(row.token.0.cast_unsigned()))
                {
                    found.push(inquiry);
                }
            }
        }
        // Claims that never settle must not keep later ones waiting.
        found.sort_by_key(|inquiry| std::cmp::Reverse(inquiry.claimed_at));
        Ok(found)
    }
}

/// `turn` is offset for each claim, so that old ones are spread over the turns.
fn is_due(age: Duration, turn: u64) -> bool {
    let skipped = (age.as_secs() / BACK_OFF_STEP.as_secs()).min(MOST_SKIPPED_TURNS);
    turn.is_multiple_of(skipped + 1)
}

/// Each note has an address of its own, since PostgreSQL fails a batch that races another to put the same row.
async fn take_turn(driver: &Driver, routes: &BTreeMap<String, String>, turn: u64) -> Result<bool, Error> {
    let fleet = short_hash(
        "sweep",
        routes.iter().flat_map(|(name, backends)| [name.as_bytes(), backends.as_bytes()]),
    );
    let address = |lot: u32| {
        let second_half = turn << 32 | u64::from(lot);
        KeyId((u128::from(fleet) << 64 | u128::from(second_half)).to_be_bytes())
    };
    let lowest = async || {
        let page = Page { rows: 1, ..Page::new(Table::Results, address(0)..=address(u32::MAX)) };
        let rows = driver.submit(Op::Read(page), IfLate::Drop).await?.1.into_rows()?;
        Ok::<_, Error>(rows.first().map(|(id, _)| *id))
    };
    if lowest().await?.is_some() {
        return Ok(false);
    }
    let own = address(random::number() as u32);
    let note = Settled { record: record::write(&()), at: 0, is_kept: false, is_old: false };
    driver.submit(Op::Key(own, KeyOp::Put(note)), IfLate::Drop).await?;
    Ok(lowest().await? == Some(own))
}
