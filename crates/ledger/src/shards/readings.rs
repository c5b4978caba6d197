//! Tells a ledger from its copies and its past, which share its identity and may honour its stamps.
//!
//! A *reading* goes out beside each stamp. It has two numbers for each shard: the giver's run there, and its last confirmed
//! batch. A copy that was made before that batch lacks it. Zeros say nothing of their shard.

use super::layout::Layout;
use crate::clock::Mark;
use crate::driver::{Driver, IfLate};
use crate::store::Op;
use crate::{Attempt, Error};

pub(crate) struct Judged<'a> {
    pub(crate) attempt: &'a Attempt,
    /// A shard that may have held its key lacks the batch that its reading names.
    pub(crate) is_refuted: bool,
}

pub(crate) fn take(layout: &Layout, shards: usize) -> Vec<u64> {
    let marks = (0..shards).map(|shard| match layout.charter().shards.get(shard) {
        Some(seat) if seat.has_slots => layout.last_batch(shard).unwrap_or_default(),
        // The keys that it may get are elsewhere now.
        _ => Mark::default(),
    });
    marks.flat_map(|mark| [mark.run, mark.sequence]).map(i64::cast_unsigned).collect()
}

pub(crate) async fn judge<'a>(
    drivers: &[Driver],
    layout: &Layout,
    attempt: &'a Attempt,
) -> Result<Judged<'a>, Error> {
    if attempt.reading.is_empty() {
        return Ok(Judged { attempt, is_refuted: false });
    }
    let marks = attempt.reading.as_chunks().0;
    let mark_of = |shard: usize| match marks.get(shard) {
        Some(&[run @ (1..), sequence]) => {
            Some(Mark { run: run.cast_signed(), sequence: sequence.cast_signed() })
        }
        _ => None,
    };
    let mut judges = Vec::from_iter(layout.route(attempt.key.bare().id().slot()).holders());
    if judges.iter().any(|&shard| mark_of(shard).is_none()) {
        // The slot may have been on any shard then.
        judges = Vec::from_iter(0..marks.len());
    }
    for shard in judges {
        let Some(mark) = mark_of(shard) else { continue };
        // So old a stamp runs only a key that has been freed.
        let is_outdated = attempt
            .stamp
            .zip(layout.view(shard))
            .is_some_and(|(stamp, view)| view.may_lack_runs_of(stamp.millis()));
        if !is_outdated && !has(drivers, layout, shard, mark).await? {
            return Ok(Judged { attempt, is_refuted: true });
        }
    }
    Ok(Judged { attempt, is_refuted: false })
}

async fn has(drivers: &[Driver], layout: &Layout, shard: usize, mark: Mark) -> Result<bool, Error> {
    let Some(driver) = drivers.get(shard) else { return Ok(false) };
    // If the store loses a batch of this process, it changes its identity.
    if layout.last_batch(shard).is_some_and(|own| own.run == mark.run && mark.is_within(Some(own.sequence))) {
        return Ok(true);
    }
    driver.check()?;
    let (_, outcome) = driver.submit(Op::LastBatch(mark.run), IfLate::Drop).await?;
    Ok(mark.is_within(outcome.into_numbers()?.pop()))
}
