//! Moves slots between shards while edges go on paying.
//!
//! A slot moves in two changes of the charter. After the first, its old shard takes no new key, and edges look for a key
//! there before they run it on the new one. Once the old shard holds no claim in the slot, its other rows are
//! copied, and the second change ends the looking. Each step can be cut short and taken up again.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::stores::Stores;
use crate::Error;
use crate::charter::{Charter, Slot};
use crate::key::KeyId;
use crate::safeguard::Safeguard;
use crate::store::{Day, KeyOp, Op, Page, Row, Table};

/// The longest wait for payments that are running.
const RUNNING_LIMIT: Duration = Duration::from_secs(150);
const POLL: Duration = Duration::from_millis(100);
/// How often the charter is told of finished slots. Every change has the claims that are on their way start again.
const PROGRESS_PERIOD: Duration = Duration::from_secs(60);
/// The most slots that are copied as one piece.
const PIECE: usize = 16;
/// The bounds of what one batch copies. A batch has a time limit, so each failure takes it to a quarter.
const MOST_BYTES: usize = 1 << 20;
const LEAST_BYTES: usize = 4 << 10;
/// About what a row takes on the way, besides its record.
const ROW_BYTES: usize = 1024;

/// Neighbouring slots that make the same move.
struct Piece {
    slots: RangeInclusive<usize>,
    from: usize,
    home: usize,
}

pub(super) async fn spread(stores: &mut Stores) -> Result<(), Error> {
    let mut charter = stores.charter()?.clone();
    charter.check_all_listed(stores.shards().len())?;
    // The migration reads from each shard when 0.4.0 last used it, which a slot would not take along.
    if charter.format_3.is_none() {
        return Err(Error::Unusable(
            "it is in format 2, so no key can move; run `larkwire ledger migrate` first".into(),
        ));
    }
    stores.publish().await?;
    check_no_loss(stores).await?;
    super::bars::share(stores).await?;
    // A shard's clock stands still from when it joins until an edge lists it.
    let now = stores.layout()?.now();
    for shard in stores.shards().filter(|&shard| !charter.shards[shard].has_slots) {
        stores.bring_in_step(shard, now).await?;
    }
    if charter.even_out() {
        stores.change(charter).await?;
    }
    let mut finished = Vec::new();
    let mut told = Instant::now();
    let mut waiting_since = None;
    let mut bytes = MOST_BYTES;
    loop {
        let mut is_worth_waiting = false;
        for piece in pieces(stores.charter()?, &finished) {
            // Claims come first: one that is settled after this is then among the keys that are copied.
            let claims = stores.scan(piece.from, Table::Unsettled, KeyId::in_slots(&piece.slots)).await?;
            let view = stores.view(piece.from).caught_up();
            is_worth_waiting |=
                claims.iter().any(|(_, row)| matches!(row, Row::Claim(row) if row.is_running(&view)));
            let held = BTreeSet::from_iter(claims.iter().map(|(id, _)| id.slot()));
            let free = Vec::from_iter(
                piece.slots.filter(|slot| !(held.contains(slot) && Safeguard::HeldSlot.holds())),
            );
            for run in free.chunk_by(|a, b| a + 1 == *b) {
                copy(stores, &Piece { slots: run[0]..=run[run.len() - 1], ..piece }, &mut bytes).await?;
            }
            finished.extend(free);
            if told.elapsed() > PROGRESS_PERIOD {
                end_moves(stores, &std::mem::take(&mut finished)).await?;
                told = Instant::now();
            }
        }
        if !is_worth_waiting || waiting_since.get_or_insert_with(Instant::now).elapsed() > RUNNING_LIMIT {
            return end_moves(stores, &finished).await;
        }
        sleep(POLL).await;
    }
}

/// Another shard would not know to refuse the keys that may have been lost.
async fn check_no_loss(stores: &mut Stores) -> Result<(), Error> {
    match stores.on_all(&[]).await?.iter().position(|view| view.is_lost) {
        Some(shard) if Safeguard::MovedLoss.holds() => Err(Error::Unusable(format!(
            "shard {shard} has lost commits; give `larkwire ledger import` the keys that the backends have paid, \
             and then run `larkwire ledger identity --accept-loss`"
        ))),
        _ => Ok(()),
    }
}

fn pieces(charter: &Charter, finished: &[usize]) -> Vec<Piece> {
    let left =
        Vec::from_iter(charter.slots.iter().enumerate().filter(|(index, _)| !finished.contains(index)));
    let runs = left.chunk_by(|a, b| a.0 + 1 == b.0 && a.1 == b.1).flat_map(|run| run.chunks(PIECE));
    let piece = |run: &[(usize, &Slot)]| {
        let (first, slot) = run[0];
        Some(Piece { slots: first..=first + run.len() - 1, from: slot.from?, home: slot.home })
    };
    runs.filter_map(piece).collect()
}

/// `bytes` is what a batch may carry.
async fn copy(stores: &mut Stores, piece: &Piece, bytes: &mut usize) -> Result<(), Error> {
    for table in [Table::Results, Table::Old, Table::Kept] {
        let mut left = Some(KeyId::in_slots(&piece.slots));
        while let Some(range) = left.clone() {
            let page = Page { table, range, rows: *bytes / ROW_BYTES, bytes: *bytes };
            match copy_page(stores, piece, &page).await {
                Ok(next) => left = next.map(|page| page.range),
                Err(Error::Unavailable(_)) if *bytes > LEAST_BYTES => *bytes /= 4,
                Err(error) => return Err(error),
            }
        }
    }
    Ok(())
}

/// Returns the next page.
async fn copy_page(stores: &mut Stores, piece: &Piece, page: &Page) -> Result<Option<Page>, Error> {
    let rows = stores.apply(piece.from, Op::Read(page.clone())).await?.into_rows()?;
    let next = page.after(&rows);
    let write = |(id, row)| match row {
        Row::Settled(row) => Ok(Op::Key(id, KeyOp::Put(row))),
        Row::Kept(day) => Ok(Op::Key(id, KeyOp::Keep(day))),
        Row::Claim(_) => Err(Error::Damaged),
    };
    if !rows.is_empty() {
        stores.commit(piece.home, &rows.into_iter().map(write).collect::<Result<Vec<_>, _>>()?).await?;
    }
    Ok(next)
}

async fn end_moves(stores: &mut Stores, slots: &[usize]) -> Result<(), Error> {
    if slots.is_empty() {
        return Ok(());
    }
    let mut charter = stores.charter()?.clone();
    let mut moves = BTreeSet::new();
    for &slot in slots {
        let Slot { home, from } = &mut charter.slots[slot];
        moves.extend(from.take().map(|from| (from, *home)));
    }
    for (from, home) in moves {
        // The notes of hosts go with their keys, since the old shard may be lost one day.
        let notes = stores.scan(from, Table::Kept, KeyId::HOSTS).await?;
        for some in notes.chunks(MOST_BYTES / ROW_BYTES) {
            stores
                .commit(
                    home,
                    &Vec::from_iter(some.iter().map(|&(id, _)| Op::Key(id, KeyOp::Keep(Day::FOR_GOOD)))),
                )
                .await?;
        }
        if Safeguard::MovedHorizon.holds() {
            charter.horizon = charter.horizon.max(stores.view(from).clock.horizon);
        }
    }
    check_no_loss(stores).await?;
    charter.history.moved_at = stores.layout()?.now();
    stores.change(charter).await
}
