//! Tells a ledger from its copies and its past, which share its identity and may honour its stamps.
//!
//! A *reading* goes out beside each stamp. It has two numbers for each shard: the giver's run there, and its last confirmed
//! batch. A copy that was made before that batch lacks it. Zeros say nothing of their shard.

use super::layout::Layout;
use crate::clock::Mark;
use crate::driver::{Driver, IfLate};
use crate::safeguard::Safeguard;
use crate::store::{Batches, Op};
use crate::{Attempt, Error};

/// What the shards that may have held a key say of its reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Judged {
    Sound,
    /// One lacks the batch that it names. Or 0.5.0 took one for a dump that may be later than the reading, and left its
    /// identity alone, so the original honours that too.
    Refuted,
}

pub(crate) fn take(layout: &Layout, shards: usize) -> Vec<u64> {
    let marks = (0..shards).map(|shard| match layout.charter().shards.get(shard) {
        Some(seat) if seat.has_slots => layout.last_batch(shard).unwrap_or_default(),
        // The keys that it may get are elsewhere now.
        _ => Mark::default(),
    });
    marks.flat_map(|mark| [mark.run, mark.sequence]).map(i64::cast_unsigned).collect()
}

pub(super) async fn judge(drivers: &[Driver], layout: &Layout, attempt: &Attempt) -> Result<Judged, Error> {
    let judges = match needs_other_shards(layout, attempt) {
        true => Vec::from_iter(0..attempt.reading.len() / 2),
        false => Vec::from_iter(holders(layout, attempt)),
    };
    if holders(layout, attempt).any(|shard| may_predate_unread_copy(layout, attempt, shard)) {
        return Ok(Judged::Refuted);
    }
    for shard in judges {
        let Some(mark) = mark_of(attempt, shard) else { continue };
        // So old a stamp has expired, and its run's row may have too.
        let is_outdated = attempt
            .stamp
            .zip(layout.view(shard))
            .is_some_and(|(stamp, view)| view.may_lack_runs_of(stamp.millis()));
        if is_outdated {
            continue;
        }
        match batches_with(drivers, layout, shard, mark).await? {
            Some(batches) if !(1..=batches.copied).contains(&mark.sequence) => {}
            _ if !Safeguard::Reading.holds() => {}
            _ => return Ok(Judged::Refuted),
        }
    }
    Ok(Judged::Sound)
}

/// If a reading says nothing of the key's shard, the slot may have been on any shard then.
pub(super) fn needs_other_shards(layout: &Layout, attempt: &Attempt) -> bool {
    !attempt.reading.is_empty() && holders(layout, attempt).any(|shard| mark_of(attempt, shard).is_none())
}

/// If a reading says nothing of a shard, only the stamp can show that it is later than that shard's dump.
fn may_predate_unread_copy(layout: &Layout, attempt: &Attempt, shard: usize) -> bool {
    if attempt.reading.is_empty() || mark_of(attempt, shard).is_some() {
        return false;
    }
    attempt.stamp.is_some_and(|stamp| layout.may_be_copied_since(shard, stamp))
}

fn holders(layout: &Layout, attempt: &Attempt) -> impl Iterator<Item = usize> {
    layout.route(attempt.key.bare().id().slot()).holders()
}

fn mark_of(attempt: &Attempt, shard: usize) -> Option<Mark> {
    let &[run, sequence] = attempt.reading.as_chunks().0.get(shard)?;
    (run != 0).then(|| Mark { run: run.cast_signed(), sequence: sequence.cast_signed() })
}

/// What a shard has of the run of `mark`, if it has that batch.
async fn batches_with(
    drivers: &[Driver],
    layout: &Layout,
    shard: usize,
    mark: Mark,
) -> Result<Option<Batches>, Error> {
    let Some(driver) = drivers.get(shard) else { return Ok(None) };
    let has_mark = |batches: &Batches| mark.is_within(Some(batches.last));
    // If the store loses a batch of this process, it changes its identity.
    if let Some(own) = layout.own_batches(shard, mark.run)
        && has_mark(&own)
    {
        return Ok(Some(own));
    }
    driver.check()?;
    let (_, outcome) = driver.submit(Op::LastBatch(mark.run), IfLate::Drop).await?;
    Ok(outcome.into_batches()?.filter(has_mark))
}
