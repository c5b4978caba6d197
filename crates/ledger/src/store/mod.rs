//! The little that a database has to do: apply a batch of conditional writes in one durable transaction.
//!
//! Every batch, even one that only reads keys, also writes its sender's row in `sessions`. That one
//! write does four jobs:
//!
//! - **Barrier.** The commit has to reach the disk and the replicas, behind everything that the batch
//!   read. So no answer rests on a row that a failover can lose, and a deposed primary answers nothing.
//! - **Fence.** A batch applies only if its sequence number is the highest yet. One that was given up
//!   for lost cannot take effect after those that follow it.
//! - **Witness.** A row that is behind its sender's last confirmed batch shows that the store has lost
//!   commits. The batch then changes the ledger's identity.
//! - **Heartbeat.** It tells running claims from those in doubt.

mod postgres;
mod sqlite;

use std::ops::RangeInclusive;
use std::path::Path;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::clock::{self, Clock, View};
use crate::key::KeyId;

/// The version of the tables and of the records in them.
pub(crate) const FORMAT: i32 = 1;
/// The most keys that one [`Op::Expire`] removes.
const EXPIRY_STEP: i64 = 512;
/// The milliseconds of silence after which [`Op::Expire`] removes a row of `sessions`. A process that
/// wakes later still takes that for a rollback, which is safe.
const SESSION_LIFE: i64 = 30 * 86_400_000;

/// One process's line to the store. It sends one batch at a time.
pub(crate) struct Session {
    store: Store,
    header: Header,
}

enum Store {
    Sqlite(sqlite::Sqlite),
    Postgres(Box<postgres::Postgres>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum IfMissing {
    Create,
    Fail,
}

impl Session {
    pub(crate) fn new(location: &str, if_missing: IfMissing) -> Result<Self, Error> {
        let store = if location.starts_with("postgres://") || location.starts_with("postgresql://") {
            Store::Postgres(Box::new(postgres::Postgres::new(location, if_missing)?))
        } else if location.contains(":/") || location.contains("host=") || location.starts_with("postgres:") {
            // Taken as a path, a mistyped URL would give each edge a ledger of its own.
            return Err(Error::Unusable("give a file's path, or a URL that starts with postgres://".into()));
        } else {
            Store::Sqlite(sqlite::Sqlite::new(Path::new(location), if_missing)?)
        };
        let header = Header { session: rand::random(), sequence: 0, confirmed: 0, spare_identity: 0 };
        Ok(Self { store, header })
    }

    /// Applies `ops`, those on one key in order. After an error they may or may not have been applied,
    /// but the next batch that succeeds settles that for good.
    pub(crate) async fn commit(&mut self, ops: &[Op]) -> Result<(View, Vec<Outcome>), Error> {
        self.header.sequence += 1;
        self.header.spare_identity = clock::new_identity();
        let (view, outcomes) = match &mut self.store {
            Store::Sqlite(store) => store.commit(&self.header, ops)?,
            Store::Postgres(store) => store.commit(&self.header, ops).await?,
        };
        if view.identity == self.header.spare_identity {
            tracing::error!(
                "the ledger has lost commits, so its identity was changed and retries of what it forgot are refused"
            );
        }
        self.header.confirmed = self.header.sequence;

        Ok((view, outcomes))
    }

    /// The first `limit` addresses in `range` that hold a row of `table`. It is only a hint of what to read.
    pub(crate) async fn scan(
        &mut self,
        table: Table,
        range: RangeInclusive<KeyId>,
        limit: i64,
    ) -> Result<Vec<KeyId>, Error> {
        match &mut self.store {
            Store::Sqlite(store) => store.scan(table, range, limit),
            Store::Postgres(store) => store.scan(table, range, limit).await,
        }
    }

    /// Whether every process that uses the store runs on this machine.
    pub(crate) fn is_local(&self) -> bool {
        matches!(self.store, Store::Sqlite(_))
    }
}

/// Who sends a batch, and what it knows.
struct Header {
    session: i64,
    sequence: i64,
    /// The last batch that is known to be durable.
    confirmed: i64,
    /// The ledger's next identity, should the store turn out to have lost that batch.
    spare_identity: i64,
}

/// Names one holding of a claim. A write that shows another token does nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Token(#[serde(with = "postcard::fixint::be")] pub(crate) i64);

impl Token {
    pub(crate) fn random() -> Self {
        Self(rand::random())
    }
}

/// One step of a batch. Doing it twice is the same as doing it once.
#[derive(Clone, Debug)]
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
}

#[derive(Clone, Debug)]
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

#[derive(Clone, Debug)]
pub(crate) enum Outcome {
    Applied,
    /// Nothing was written. For a [`KeyOp`], this is the key's row.
    Found(Option<Row>),
    Count(i64),
}

impl Outcome {
    pub(crate) fn into_row(self) -> Option<Row> {
        match self {
            Self::Applied | Self::Count(_) => None,
            Self::Found(row) => row,
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) enum Row {
    Claim(ClaimRow),
    Settled(Bytes),
}

#[derive(Clone, Debug)]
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
    fn name(self) -> &'static str {
        match self {
            Self::Claims => "claims",
            Self::Settled => "settled",
        }
    }
}

fn check_format(format: i32) -> Result<(), Error> {
    if format == FORMAT {
        return Ok(());
    }
    Err(Error::Unusable(format!(
        "it is in format {format}, and this larkwire reads format {FORMAT}; upgrade larkwire"
    )))
}
