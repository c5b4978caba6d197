//! One of a gatherer's connections, which commits several edges' batches as one transaction.

use tokio::sync::oneshot;
use tokio_postgres::Statement;
use tokio_postgres::types::ToSql;

use super::batch::Batch;
use crate::Error;
use crate::store::postgres::columns::{Columns, lock_order, outcome, view};
use crate::store::postgres::connection::{Connection, checked_call};
use crate::store::{Answer, Op, Outcome, steps};

/// Calls `larkwire.apply` once for each operation, in order. Calling it once for each batch would take
/// the keys' locks out of order, and two edges' retries could then deadlock.
const APPLY_EACH: &str = "
    unnest($1::bigint[], $2::bigint[], $3::bigint[], $4::bigint[], $6::text[], $7::uuid[], $9::bytea[])
            WITH ORDINALITY AS call (sender, batch, confirmed, spare_identity, kind, key, record, step),
        larkwire.apply(sender, batch, confirmed, spare_identity, NEEDS_STANDBY,
            ARRAY[kind], ARRAY[key], ($8::bigint[])[4 * step - 3 : 4 * step], ARRAY[record])
";

pub(super) struct Job {
    pub(super) batch: Batch,
    pub(super) reply: oneshot::Sender<Answer>,
}

pub(super) struct Committer {
    connection: Connection,
    apply_each: Statement,
}

/// One call of `larkwire.apply`.
struct Step<'a> {
    /// The index of its job.
    job: usize,
    /// The operation and its index in the batch, unless the batch is only a heartbeat.
    op: Option<(usize, &'a Op)>,
}

impl Committer {
    pub(super) async fn new(connection: Connection) -> Result<Self, Error> {
        let apply_each = connection.prepare(&checked_call(APPLY_EACH, "step", connection.replicated)).await?;
        Ok(Self { connection, apply_each })
    }

    /// Commits `jobs`, if there are any, and gives the committer back unless its connection is lost.
    ///
    /// A failed commit leaves its jobs unanswered, which closes only their own links. It may be one edge's
    /// doing: a batch that was held up on the way fails once its sender has gone on without it.
    pub(super) async fn carry(self, jobs: Vec<Job>) -> Result<Self, Error> {
        if !jobs.is_empty() {
            match self.commit(&jobs).await {
                Ok(answers) => {
                    // An edge may have left.
                    jobs.into_iter().zip(answers).for_each(|(job, answer)| _ = job.reply.send(answer));
                    return Ok(self);
                }
                Err(error) => tracing::warn!(edges = jobs.len(), "a commit failed: {error}"),
            }
        }
        drop(jobs);
        self.connection.check().await?;
        Ok(self)
    }

    async fn commit(&self, jobs: &[Job]) -> Result<Vec<Answer>, Error> {
        let order = in_lock_order(jobs);
        let mut headers: Vec<_> = jobs.iter().map(|job| job.batch.header).collect();
        headers.iter_mut().zip(jobs).for_each(|(header, job)| header.sequence -= steps(&job.batch.ops));

        let [mut senders, mut sequences, mut confirmed, mut spare_identities] = [const { Vec::new() }; 4];
        let mut columns = Columns::default();
        for step in &order {
            let header = &mut headers[step.job];
            header.sequence += 1;
            senders.push(header.session);
            sequences.push(header.sequence);
            confirmed.push(header.confirmed);
            spare_identities.push(header.spare_identity);
            match step.op {
                Some((_, op)) => columns.push(op),
                None => columns.push_blank(),
            }
        }
        let arguments: [&(dyn ToSql + Sync); _] = [
            &senders,
            &sequences,
            &confirmed,
            &spare_identities,
            &self.connection.replicated,
            &columns.kinds,
            &columns.keys,
            &columns.numbers,
            &columns.records,
        ];
        let rows = self.connection.commit(&self.apply_each, &arguments).await?;
        answers(jobs, &order, &rows).ok_or(Error::Damaged)
    }
}

/// The sort is stable, so a batch's operations on one key stay in order.
fn in_lock_order(jobs: &[Job]) -> Vec<Step<'_>> {
    let mut order = Vec::new();
    for (job, Job { batch, .. }) in jobs.iter().enumerate() {
        order.extend(batch.ops.iter().enumerate().map(|op| Step { job, op: Some(op) }));
        if batch.ops.is_empty() {
            order.push(Step { job, op: None });
        }
    }
    order.sort_by_key(|step| step.op.map(|(_, op)| lock_order(op)));
    order
}

/// Each step gives its outcome and then the ledger's state. A batch gets the state after its last step.
fn answers(jobs: &[Job], order: &[Step], rows: &[tokio_postgres::Row]) -> Option<Vec<Answer>> {
    let (pairs, []) = rows.as_chunks::<2>() else { return None };
    let mut answers: Vec<_> =
        jobs.iter().map(|job| (None, vec![Outcome::Applied; job.batch.ops.len()])).collect();
    for (index, step) in order.iter().enumerate() {
        let is_this_step = |row: &tokio_postgres::Row| row.try_get("step").ok() == Some(index as i64 + 1);
        let [result, state] = pairs.get(index).filter(|pair| pair.iter().all(is_this_step))?;
        let (last_view, outcomes) = &mut answers[step.job];
        *last_view = Some(view(state)?);
        if let Some((position, _)) = step.op {
            outcomes[position] = outcome(result)?;
        }
    }
    answers.into_iter().map(|(view, outcomes)| Some((view?, outcomes))).collect()
}
