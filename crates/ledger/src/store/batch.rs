//! The operations that a batch is made of, and what each can come to.

use bytes::Bytes;
use futures_util::future::BoxFuture;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::clock::{Clock, View};
use crate::key::KeyId;
use crate::token::Token;

/// A transaction takes on no more work once it holds this many operations, or this many [bytes](Op::bytes).
pub(super) const MAX_BATCH_OPS: usize = 256;
const MAX_BATCH_BYTES: usize = 4 << 20;
/// Any number of users may have one key, and each address that is listed costs a read.
pub(super) const MAX_LISTED: i64 = 8;
/// The most keys that one [`Op::Expire`] removes.
pub(super) const EXPIRY_STEP: i64 = 512;
/// The milliseconds of silence after which [`Op::Expire`] removes a row of `sessions`. A process that
/// wakes later still takes that for a rollback, which is safe.
pub(super) const SESSION_LIFE: i64 = 30 * 86_400_000;

/// The ledger's state after a batch, and the outcome of each operation.
pub(crate) type Answer = (View, Vec<Outcome>);

/// The answer to a batch that has been sent.
pub(super) type Pending = BoxFuture<'static, Result<Answer, Error>>;

/// Who sends a batch, and what it knows.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Header {
    pub(super) session: i64,
    /// The last of the batch's numbers. It has one for each of its [`steps`].
    pub(super) sequence: i64,
    /// The last batch that is known to be durable.
    pub(super) confirmed: i64,
    /// The ledger's next identity, should the store turn out to have lost that batch.
    pub(super) spare_identity: i64,
}

/// One step of a batch. Doing it twice is the same as doing it once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Op {
    Key(KeyId, KeyOp),
    /// Sets the clock, unless someone else has since the tick at `previous`.
    Tick {
        previous: i64,
        next: Clock,
    },
    /// Removes the oldest keys beyond the horizon. It counts as applied if more may be left.
    Expire,
    /// Counts the claims that are abandoned, or whose holder is silent.
    CountInDoubt,
    SetIdentity(i64),
    /// Gives up to [`MAX_LISTED`] addresses that hold a row, and [start as this one does](KeyId::alike).
    List(KeyId),
}

impl Op {
    /// The size of the response that it stores. All else is small.
    fn bytes(&self) -> usize {
        match self {
            Self::Key(_, KeyOp::Settle { record, .. }) => record.len(),
            _ => 0,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum KeyOp {
    Read,
    /// Adds a claim if the key has no row.
    Claim {
        token: Token,
        record: Bytes,
    },
    /// Replaces a claim.
    Reclaim {
        previous: Token,
        token: Token,
        record: Bytes,
    },
    /// Marks a claim as given up by its holder.
    Abandon {
        token: Token,
    },
    /// Removes a claim.
    Release {
        token: Token,
    },
    /// Turns a claim into a settled key, dated by the ledger's clock.
    Settle {
        token: Token,
        record: Bytes,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Outcome {
    Applied,
    /// Nothing was written. For a [`KeyOp`], this is the key's row.
    Found(Option<Row>),
    Count(i64),
    Listed(Vec<KeyId>),
}

impl Outcome {
    pub(crate) fn into_row(self) -> Option<Row> {
        match self {
            Self::Applied | Self::Count(_) | Self::Listed(_) => None,
            Self::Found(row) => row,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Row {
    Claim(ClaimRow),
    Settled(Bytes),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ClaimRow {
    pub(crate) token: Token,
    pub(crate) abandoned: bool,
    /// The ledger's clock at the holder's last batch.
    pub(crate) last_heard: Option<i64>,
    pub(crate) record: Bytes,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Table {
    Claims,
    Settled,
}

impl Table {
    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Claims => "claims",
            Self::Settled => "settled",
        }
    }
}

/// How many of some pieces of work, from the first on, one transaction takes.
pub(crate) fn batch_len<'a>(pieces: impl Iterator<Item = &'a [Op]>) -> usize {
    let (mut count, mut bytes) = (0, 0);
    let fits = |ops: &&[Op]| {
        let has_room = count < MAX_BATCH_OPS && bytes < MAX_BATCH_BYTES;
        count += ops.len();
        bytes += ops.iter().map(Op::bytes).sum::<usize>();
        has_room
    };
    pieces.take_while(fits).count()
}

/// How many sequence numbers a batch uses up. A gatherer applies each operation as a batch of its own.
pub(super) fn steps(ops: &[Op]) -> i64 {
    ops.len().max(1) as i64
}
