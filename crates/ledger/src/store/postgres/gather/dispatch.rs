//! Decides which of the waiting batches are committed together, when, and on which committer.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::mpsc;
use tokio::time::{Instant, interval, sleep_until};

use super::committer::{Committer, Job};
use crate::Error;
use crate::store::{Op, batch_len};

/// The least time between the starts of two transactions that overlap. Each costs the primary and every
/// standby a sync and several wake-ups, so the sooner that commits come back, the more would go on those.
const SPACING: Duration = Duration::from_micros(500);
/// How often a committer with no work is tried. The server closes idle connections, and a dead one should be noticed.
const KEEP_ALIVE: Duration = Duration::from_secs(2);

/// Commits jobs until a committer is lost.
pub(super) async fn dispatch(
    committers: Vec<Committer>,
    mut inbox: mpsc::UnboundedReceiver<Job>,
) -> Result<Infallible, Error> {
    let mut keep_alive = interval(KEEP_ALIVE / committers.len() as u32);
    // Work goes to the committer that came back last, whose process has warm caches.
    let (mut idle, mut busy) = (VecDeque::from(committers), FuturesUnordered::new());
    let (mut waiting, mut next_start) = (Vec::new(), Instant::now());
    loop {
        tokio::select! {
            Some(committer) = busy.next() => idle.push_back(committer?),
            1.. = inbox.recv_many(&mut waiting, usize::MAX) => {}
            () = sleep_until(next_start), if !waiting.is_empty() && !idle.is_empty() => {}
            _ = keep_alive.tick() => busy.extend(idle.pop_front().map(|committer| committer.carry(Vec::new()))),
        }
        if !waiting.is_empty()
            && (busy.is_empty() || Instant::now() >= next_start)
            && let Some(committer) = idle.pop_back()
        {
            busy.push(committer.carry(take_transaction(&mut waiting)));
            next_start = Instant::now() + SPACING;
        }
    }
}

/// Takes the oldest job, and as many of its kind as fit. So other edges' payments never sit out a sweep.
fn take_transaction(waiting: &mut Vec<Job>) -> Vec<Job> {
    let kind = waiting.first().map(sweeps);
    let is_alike = |job: &Job| Some(sweeps(job)) == kind;
    let count = batch_len(waiting.iter().filter(|job| is_alike(job)).map(ops));
    waiting.extract_if(.., |job| is_alike(job)).take(count).collect()
}

fn ops(job: &Job) -> impl Iterator<Item = &Op> {
    job.batches.iter().flat_map(|batch| &batch.ops)
}

/// Whether a job goes through many rows, which takes milliseconds.
fn sweeps(job: &Job) -> bool {
    ops(job).any(|op| matches!(op, Op::Expire | Op::CountInDoubt))
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;
    use crate::key::KeyId;
    use crate::store::batch::{Batch, Header, KeyOp, MAX_BATCH_OPS};

    const READ: Op = Op::Key(KeyId([0; 16]), KeyOp::Read);

    /// The positions of the batches in each transaction.
    fn transactions(batches: Vec<Vec<Op>>) -> Vec<Vec<i64>> {
        let job = |(run, ops)| Job {
            batches: vec![Batch { header: Header { run, ..Header::default() }, ops }],
            reply: oneshot::channel().0,
        };
        let mut waiting: Vec<Job> = (0..).zip(batches).map(job).collect();
        std::iter::repeat_with(|| take_transaction(&mut waiting))
            .take_while(|jobs| !jobs.is_empty())
            .map(|jobs| jobs.iter().map(|job| job.batches[0].header.run).collect())
            .collect()
    }

    #[test]
    fn sweeps_share_no_transaction_with_other_edges_payments() {
        let batches = vec![vec![READ], vec![READ, Op::Expire], vec![], vec![Op::CountInDoubt], vec![READ]];
        assert_eq!(transactions(batches), [vec![0, 2, 4], vec![1, 3]]);
    }

    #[test]
    fn a_full_transaction_leaves_the_rest_for_the_next() {
        let half = vec![READ; MAX_BATCH_OPS / 2];
        assert_eq!(transactions(vec![half; 3]), [vec![0, 1], vec![2]]);
    }
}
