//! Tells a ledger from its copies and its past, which share its identity and may honour its stamps.
//!
//! A *reading* goes out beside each stamp. It has two numbers for each shard: the giver's run there, and its last confirmed
//! batch. A copy that was made before that batch lacks it. Zeros say nothing of their shard.

use std::borrow::Cow;

use super::layout::Layout;
use crate::clock::Mark;
use crate::driver::{Driver, IfLate};
use crate::store::Op;
use crate::{Attempt, Error, Stamp};

pub(crate) fn take(layout: &Layout, shards: usize) -> Vec<u64> {
    let marks = (0..shards).map(|shard| layout.last_batch(shard).unwrap_or_default());
    marks.flat_map(|mark| [mark.run, mark.sequence]).map(i64::cast_unsigned).collect()
}

/// The attempt, with a stamp of no ledger if a shard that may hold its key lacks the batch that its reading names.
pub(crate) async fn judge<'a>(
    drivers: &[Driver],
    layout: &Layout,
    attempt: &'a Attempt,
) -> Result<Cow<'a, Attempt>, Error> {
    if attempt.reading.is_empty() {
        return Ok(Cow::Borrowed(attempt));
    }
    for shard in layout.route(attempt.key.bare().id().slot()).holders() {
        let Some(&[run @ (1..), sequence]) = attempt.reading.as_chunks().0.get(shard) else { continue };
        let mark = Mark { run: run.cast_signed(), sequence: sequence.cast_signed() };
        // If the store loses a batch of this process, it changes its identity.
        if layout
            .last_batch(shard)
            .is_some_and(|own| own.run == mark.run && mark.is_within(Some(own.sequence)))
        {
            continue;
        }
        drivers[shard].check()?;
        let (_, outcome) = drivers[shard].submit(Op::LastBatch(mark.run), IfLate::Drop).await?;
        if !mark.is_within(outcome.into_numbers()?.pop()) {
            let stamp = attempt.stamp.map(|stamp| Stamp { ledger: 0, ..stamp });
            return Ok(Cow::Owned(Attempt { stamp, ..attempt.clone() }));
        }
    }
    Ok(Cow::Borrowed(attempt))
}
