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
//!   commits. The batch then changes the ledger's identity, and the store notes the time of that.
//! - **Heartbeat.** It tells running claims from those in doubt.

mod postgres;
mod sqlite;

use std::ops::RangeInclusive;
use std::path::Path;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, ready};
use serde::{Deserialize, Serialize};

pub use self::postgres::Gatherer;
use crate::clock::{self, Clock, View};
use crate::key::KeyId;
use crate::shards::Membership;
use crate::token::Token;
use crate::{Error, record};

/// The version of the tables and of the records in them.
pub(crate) const FORMAT: i32 = 1;
/// A transaction takes on no more work once it holds this many operations, or this many [bytes](Op::bytes).
const MAX_BATCH_OPS: usize = 256;
const MAX_BATCH_BYTES: usize = 4 << 20;
/// The most keys that one [`Op::Expire`] removes.
const EXPIRY_STEP: i64 = 512;
/// The milliseconds of silence after which [`Op::Expire`] removes a row of `sessions`. A process that
/// wakes later still takes that for a rollback, which is safe.
const SESSION_LIFE: i64 = 30 * 86_400_000;

/// One process's line to the store. Its batches are applied in the order in which they are sent.
pub(crate) struct Session {
    store: Store,
    header: Header,
    /// The ledger's, in the last answer.
    identity: Option<i64>,
}

/// The ledger's state after a batch, and the outcome of each operation.
pub(crate) type Answer = (View, Vec<Outcome>);

/// The answer to a batch that has been sent.
type Pending = BoxFuture<'static, Result<Answer, Error>>;

/// How a batch ended. It is for [`Session::conclude`].
pub(crate) struct Reply {
    header: Header,
    answer: Result<Answer, Error>,
}

enum Store {
    Sqlite(sqlite::Sqlite),
    Postgres(Box<postgres::Postgres>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum IfMissing {
    Create,
    Fail,
    /// Take the store to be unavailable until an edge has created the ledger.
    Wait,
}

/// What a store refuses to programs that know of no map.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Fence {
    /// New claims. They can still settle those that they hold.
    Claims,
    /// Every batch.
    Everything,
}

impl Session {
    pub(crate) fn new(location: &str, if_missing: IfMissing) -> Result<Self, Error> {
        check_one_location(location)?;
        let store = if is_postgres(location) {
            Store::Postgres(Box::new(postgres::Postgres::new(location, if_missing)?))
        } else {
            Store::Sqlite(sqlite::Sqlite::new(Path::new(location), if_missing)?)
        };
        let header = Header { session: rand::random(), sequence: 0, confirmed: 0, spare_identity: 0 };
        Ok(Self { store, header, identity: None })
    }

    /// Applies `ops`, those on one key in order. After an error they may or may not have been applied,
    /// but the next batch that succeeds settles that for good.
    pub(crate) async fn commit(&mut self, ops: &[Op]) -> Result<Answer, Error> {
        let reply = self.send(ops).await.await;
        self.conclude(reply)
    }

    /// The first half of [`commit`](Self::commit). It returns once another batch may follow, which is before
    /// the reply only through a gatherer.
    pub(crate) async fn send(&mut self, ops: &[Op]) -> impl Future<Output = Reply> + Unpin + use<> {
        self.header.sequence += steps(ops);
        self.header.spare_identity = clock::new_identity();
        let header = self.header;
        let pending = match &mut self.store {
            Store::Sqlite(store) => ready(store.commit(&header, ops)).boxed(),
            Store::Postgres(store) => {
                store.send(&header, ops).await.unwrap_or_else(|error| ready(Err(error)).boxed())
            }
        };
        pending.map(move |answer| Reply { header, answer })
    }

    /// The second half. Give it the replies in order, and after an error drop those that are outstanding.
    pub(crate) fn conclude(&mut self, Reply { header, answer }: Reply) -> Result<Answer, Error> {
        match (&answer, &mut self.store) {
            (Ok((view, _)), _) => {
                if view.identity == header.spare_identity {
                    tracing::error!(
                        "the ledger has lost commits, so keys that may be among them are refused: retries from before now, \
                         and all keys with no stamp until `larkwire ledger identity --accept-loss`"
                    );
                }
                if header.session == self.header.session {
                    self.header.confirmed = header.sequence;
                }
                // A rollback brings back claims that this process is done with. They would look alive for as long as
                // it reported under the same name.
                if self.identity.replace(view.identity).is_some_and(|known| known != view.identity) {
                    self.header = Header { session: rand::random(), confirmed: 0, ..self.header };
                }
            }
            (Err(_), Store::Postgres(store)) => store.disconnect(),
            (Err(_), Store::Sqlite(_)) => {}
        }
        answer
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

    /// Forgets that commits were lost. It is durable once a later batch is.
    pub(crate) async fn accept_loss(&mut self) -> Result<(), Error> {
        match &mut self.store {
            Store::Sqlite(store) => store.accept_loss(),
            Store::Postgres(store) => store.accept_loss().await,
        }
    }

    /// The store's identity, and its place in a sharded ledger, as they were at one moment.
    pub(crate) async fn read_map(&mut self) -> Result<(i64, Option<Membership>), Error> {
        let (identity, membership) = match &mut self.store {
            Store::Sqlite(store) => store.read_map(),
            Store::Postgres(store) => store.read_map().await,
        }?;
        Ok((identity, membership.map(|bytes| record::decode(&bytes)).transpose()?))
    }

    /// Replaces the map if it has the `previous` version. Each batch that writes a claim either commits before this
    /// or reports the new version. It is durable once a later batch is.
    pub(crate) async fn write_map(&mut self, previous: i64, membership: &Membership) -> Result<bool, Error> {
        let (version, record) = (membership.map.version, record::encode(membership));
        match &mut self.store {
            Store::Sqlite(store) => store.write_map(previous, version, &record),
            Store::Postgres(store) => store.write_map(previous, version, &record).await,
        }
    }

    /// Has the store refuse programs that know of no map, even on the connections that they have open.
    pub(crate) async fn fence(&mut self, fence: Fence) -> Result<(), Error> {
        match &mut self.store {
            Store::Sqlite(store) => store.fence(fence),
            Store::Postgres(store) => store.fence(fence).await,
        }?;
        self.commit(&[]).await.map(drop)
    }

    /// Whether every process that uses the store runs on this machine.
    pub(crate) fn is_local(&self) -> bool {
        matches!(self.store, Store::Sqlite(_))
    }
}

/// Who sends a batch, and what it knows.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Header {
    session: i64,
    /// The last of the batch's numbers. It has one for each of its [`steps`].
    sequence: i64,
    /// The last batch that is known to be durable.
    confirmed: i64,
    /// The ledger's next identity, should the store turn out to have lost that batch.
    spare_identity: i64,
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
}

impl Outcome {
    pub(crate) fn into_row(self) -> Option<Row> {
        match self {
            Self::Applied | Self::Count(_) => None,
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
    fn name(self) -> &'static str {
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
fn steps(ops: &[Op]) -> i64 {
    ops.len().max(1) as i64
}

/// Makes one location of several shards' own.
pub fn join_locations(shards: impl IntoIterator<Item: AsRef<str>>) -> Option<String> {
    let shards: Vec<String> = shards.into_iter().map(|shard| shard.as_ref().into()).collect();
    (!shards.is_empty()).then(|| shards.join("\n"))
}

/// Each shard's location. They are on lines of their own, and URLs may also be parted by spaces.
pub(crate) fn locations(location: &str) -> Vec<&str> {
    let mut locations = Vec::new();
    for mut line in location.lines().filter(|line| !line.trim().is_empty()) {
        let next_url = |line: &str| {
            line.match_indices([' ', '\t']).find(|(at, _)| is_postgres(&line[at + 1..])).map(|it| it.0)
        };
        while let Some(at) = next_url(line).filter(|_| is_postgres(line)) {
            locations.push(line[..at].trim_end());
            line = &line[at + 1..];
        }
        locations.push(if is_postgres(line) { line.trim_end() } else { line });
    }
    if locations.is_empty() { vec![location] } else { locations }
}

/// Refuses what is neither a PostgreSQL URL nor plainly a file's path, or a list of those.
///
/// Taken as a path, a mistyped URL would give each edge a ledger of its own.
pub fn check_location(location: &str) -> Result<(), Error> {
    locations(location).into_iter().try_for_each(check_one_location)
}

fn check_one_location(location: &str) -> Result<(), Error> {
    let doubtful = location.is_empty() || location.starts_with(['~', '$']) || location.contains([':', '=']);
    let is_path = !doubtful || (location.starts_with(['/', '.']) && !location.contains("://"));
    if is_postgres(location) || is_path {
        return Ok(());
    }
    Err(Error::Unusable("write a postgres:// URL or a file's plain path".into()))
}

fn is_postgres(location: &str) -> bool {
    location.starts_with("postgres://") || location.starts_with("postgresql://")
}

fn check_format(format: i32) -> Result<(), Error> {
    if format == FORMAT {
        return Ok(());
    }
    Err(Error::Unusable(format!(
        "it is in format {format}, and this larkwire reads format {FORMAT}; upgrade larkwire"
    )))
}
