//! The right to forward one payment once.

use std::fmt;

use bytes::Bytes;

use crate::driver::{Driver, IfLate};
use crate::key::KeyId;
use crate::record::{self, SettledRecord, Stored};
use crate::seal::{Lock, RecordKey};
use crate::store::{KeyOp, Op, Outcome, Row, Token};
use crate::{Error, Response};

/// A durable claim on a key. Its holder may forward the request once.
///
/// Dropping it puts the key in doubt and tells operators that this process will send nothing more. So
/// keep it for as long as the request could still leave.
///
/// The methods that end a claim keep trying in the background after [`Error::Unavailable`], until the
/// ledger is back.
#[must_use = "dropping a claim leaves its key in doubt"]
pub struct Claim {
    pub(crate) driver: Driver,
    pub(crate) id: KeyId,
    pub(crate) token: Token,
    pub(crate) lock: Lock,
    pub(crate) key: RecordKey,
    pub(crate) reclaimed: bool,
    pub(crate) on_drop: Option<KeyOp>,
}

impl Claim {
    /// Stores the response. Answer with it only if this succeeds.
    ///
    /// A response over the size limit still settles the key, as [`Status::Unstored`](crate::Status::Unstored).
    pub async fn complete(self, response: &Response) -> Result<(), Error> {
        if response.size() > self.driver.options.max_response_bytes || self.lock.is_anonymous() {
            return self.complete_unstored(response.status).await;
        }
        let data = self.key.seal(self.token, record::encode(response)).into();
        let stored = Stored::Sealed { token: self.token, data };
        self.settle(response.status, stored).await
    }

    /// Records that the request ran and got `status`, without its response.
    pub async fn complete_unstored(self, status: u16) -> Result<(), Error> {
        self.settle(status, Stored::Nothing).await
    }

    /// Frees the key. Call it only if this attempt provably did not run.
    ///
    /// A claim that was taken over goes back into doubt instead, since an earlier attempt may have run.
    pub async fn release(self) -> Result<(), Error> {
        let op = self.undo();
        self.finish(op).await.map(drop)
    }

    /// Puts the key in doubt, as dropping the claim does.
    pub fn abandon(self) {}

    /// Whether this claim took over from one in doubt, which may have run.
    pub fn is_reclaimed(&self) -> bool {
        self.reclaimed
    }

    pub(crate) fn undo(&self) -> KeyOp {
        if self.reclaimed {
            KeyOp::Abandon { token: self.token }
        } else {
            KeyOp::Release { token: self.token }
        }
    }

    async fn settle(self, status: u16, response: Stored) -> Result<(), Error> {
        let record =
            Bytes::from(record::encode(&SettledRecord { lock: self.lock.clone(), status, response }));
        let op = KeyOp::Settle { token: self.token, record: record.clone() };
        match self.finish(op).await? {
            Outcome::Applied => Ok(()),
            // An earlier try committed, and its answer was lost.
            Outcome::Found(Some(Row::Settled(stored))) if stored == record => Ok(()),
            _ => Err(Error::Superseded),
        }
    }

    async fn finish(mut self, op: KeyOp) -> Result<Outcome, Error> {
        self.on_drop = None;
        Ok(self.driver.submit(Op::Key(self.id, op), IfLate::Persist).await?.1)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if let Some(op) = self.on_drop.take() {
            self.driver.send(Op::Key(self.id, op));
        }
    }
}

impl fmt::Debug for Claim {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Claim").field("reclaimed", &self.reclaimed).finish_non_exhaustive()
    }
}
