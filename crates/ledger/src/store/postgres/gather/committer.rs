//! One of a gatherer's connections, which commits several edges' batches as one transaction.

use tokio::sync::oneshot;
use tokio_postgres::Statement;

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
}

impl Committer {
    pub(super) async fn new(connection: Connection) -> Result<Self, Error> {
        Ok(Self { apply: connection.prepare_apply().await?, connection })
    }

    /// Commits `jobs`, if there are any, and gives the committer back unless its connection is lost.
    ///
    /// A failed commit leaves its jobs unanswered, which closes only their own links. It may be one edge's
    /// doing: a batch that was held up on the way fails once its sender has gone on without it.
    pub(super) async fn carry(self, jobs: Vec<Job>) -> Result<Self, Error> {
        if !jobs.is_empty() {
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
        }
        drop(jobs);
        self.connection.check().await?;
        Ok(self)
    }
}
