//! One of a gatherer's connections, which commits several edges' batches as one transaction.

use tokio::sync::oneshot;
use tokio_postgres::Statement;

use super::directory;
use crate::Error;
use crate::store::postgres::columns;
use crate::store::postgres::connection::Connection;
use crate::store::{Answer, Batch};

/// The batches of one edge that have arrived since its last commit.
pub(super) struct Job {
    pub(super) batches: Vec<Batch>,
    pub(super) reply: oneshot::Sender<Vec<Answer>>,
}

pub(super) struct Committer {
    connection: Connection,
    apply: Statement,
    /// Its connection has announced the gatherer.
    is_listed: bool,
}

impl Committer {
    pub(super) async fn new(connection: Connection, is_listed: bool) -> Result<Self, Error> {
        Ok(Self { apply: connection.prepare_apply().await?, connection, is_listed })
    }

    /// Commits `jobs`, if there are any, and gives the committer back unless its connection is lost.
    ///
    /// A job that is left unanswered loses its link. A batch that was held up on the way fails the whole transaction
    /// once its sender has gone on without it, so the others are then tried again.
    pub(super) async fn carry(self, mut jobs: Vec<Job>) -> Result<Self, Error> {
        while !jobs.is_empty() {
            let batches = Vec::from_iter(jobs.iter().flat_map(|job| &job.batches));
            let commit = columns::commit(&self.connection, &self.apply, &batches);
            match self.connection.within_timeout(commit).await {
                Ok(answers) => {
                    let mut answers = answers.into_iter();
                    for job in jobs {
                        // An edge may have left.
                        let _ = job.reply.send(answers.by_ref().take(job.batches.len()).collect());
                    }
                    return Ok(self);
                }
                Err(error) => tracing::warn!(edges = jobs.len(), "a commit failed: {error}"),
            }
            let count = jobs.len();
            self.drop_overtaken(&mut jobs).await?;
            if jobs.len() == count {
                jobs.clear();
            }
        }
        self.connection.check().await?;
        if self.is_listed {
            directory::check_listed(&self.connection).await?;
        }
        Ok(self)
    }

    /// A commit that took effect although it failed has overtaken them all.
    async fn drop_overtaken(&self, jobs: &mut Vec<Job>) -> Result<(), Error> {
        let runs = jobs.iter().flat_map(|job| &job.batches).map(|batch| batch.header.run);
        let runs = Vec::from_iter(runs);
        for (run, batches) in self.connection.last_batches(&runs).await? {
            let is_overtaken =
                |batch: &Batch| batch.header.run == run && batch.header.sequence <= batches.last;
            jobs.retain(|job| !job.batches.iter().any(is_overtaken));
        }
        Ok(())
    }
}
