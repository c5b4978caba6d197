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

mod batch;
mod file;
mod forebears;
mod home;
mod location;
mod postgres;
mod sqlite;

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::ready;

pub(crate) use self::batch::{Answer, ClaimRow, KeyOp, Op, Outcome, Row, Table, batch_len};
use self::batch::{EXPIRY_STEP, Header, MAX_LISTED, Pending, SESSION_LIFE, steps};
pub(crate) use self::forebears::Forebears;
pub(crate) use self::location::locations;
pub use self::location::{check_location, join_locations};
use self::location::{check_one_location, is_postgres};
pub use self::postgres::Gatherer;
use crate::Error;
use crate::clock;
use crate::key::KeyId;

/// The version of the tables and of the records in them.
pub(crate) const FORMAT: i32 = 1;
/// The low 16 bits of a session's number. In releases up to 0.2.0, all of its bits were random.
const SESSION_MARK: i64 = 0x4c33;

/// What a ledger may no longer know of its past.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Gaps {
    /// It has expired a record, or lost commits.
    pub has_dropped_keys: bool,
    /// A release up to 0.2.0 has used it. Those free a doubt without leaving a note.
    pub had_earlier_release: bool,
}

/// One process's line to the store. Its batches are applied in the order in which they are sent.
pub(crate) struct Session {
    store: Store,
    header: Header,
    /// The ledger's, in the last answer.
    identity: Option<i64>,
}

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
    /// An operator's session, which may be idle for any time.
    pub(crate) fn new(location: &str, if_missing: IfMissing) -> Result<Self, Error> {
        Self::with(location, if_missing, None)
    }

    /// An edge's session. Whenever it connects, it has the store keep keys for `retention` at least.
    pub(crate) fn for_edge(location: &str, retention: Duration) -> Result<Self, Error> {
        Self::with(location, IfMissing::Create, Some(retention))
    }

    fn with(location: &str, if_missing: IfMissing, retention: Option<Duration>) -> Result<Self, Error> {
        check_one_location(location)?;
        let store = if is_postgres(location) {
            Store::Postgres(Box::new(postgres::Postgres::new(location, if_missing, retention)?))
        } else {
            Store::Sqlite(sqlite::Sqlite::new(Path::new(location), if_missing, retention)?)
        };
        let header = Header { session: new_session(), sequence: 0, confirmed: 0, spare_identity: 0 };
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
                    self.header = Header { session: new_session(), confirmed: 0, ..self.header };
                    // It also brings back the retention that was on record then.
                    match &mut self.store {
                        Store::Sqlite(store) => store.record_retention_again(),
                        Store::Postgres(store) => store.record_retention_again(),
                    }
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

    /// For each range, whether it has a row of any table.
    pub(crate) async fn holds_any(&mut self, ranges: &[RangeInclusive<KeyId>]) -> Result<Vec<bool>, Error> {
        match &mut self.store {
            _ if ranges.is_empty() => Ok(Vec::new()),
            Store::Sqlite(store) => store.holds_any(ranges),
            Store::Postgres(store) => store.holds_any(ranges).await,
        }
    }

    pub(crate) async fn gaps(&mut self) -> Result<Gaps, Error> {
        let (has_dropped_keys, had_earlier_release) = match &mut self.store {
            Store::Sqlite(store) => store.gaps(),
            Store::Postgres(store) => store.gaps().await,
        }?;
        Ok(Gaps { has_dropped_keys, had_earlier_release })
    }

    /// [`Gaps::had_earlier_release`], for an edge whose batch has just succeeded.
    pub(crate) async fn had_earlier_release(&mut self) -> Option<bool> {
        match &mut self.store {
            Store::Sqlite(store) => store.gaps().ok().map(|(_, had)| had),
            Store::Postgres(store) => store.had_earlier_release().await,
        }
    }

    /// Forgets that commits were lost. It is durable once a later batch is.
    pub(crate) async fn accept_loss(&mut self) -> Result<(), Error> {
        match &mut self.store {
            Store::Sqlite(store) => store.accept_loss(),
            Store::Postgres(store) => store.accept_loss().await,
        }
    }

    /// Gives the loss on record another date, which no loss with an earlier one displaces. It is durable once a later batch is.
    pub(crate) async fn date_loss(&mut self, at: i64) -> Result<(), Error> {
        match &mut self.store {
            Store::Sqlite(store) => store.date_loss(at),
            Store::Postgres(store) => store.date_loss(at).await,
        }
    }

    /// Raises the retention on record to `millis`, and returns what it is then. It is zero until an edge has connected.
    pub(crate) async fn keep_at_least(&mut self, millis: i64) -> Result<i64, Error> {
        self.bound_retention(millis, i64::MAX).await
    }

    /// Brings the retention on record within bounds. It is durable once a later batch is.
    pub(crate) async fn bound_retention(&mut self, least: i64, most: i64) -> Result<i64, Error> {
        match &mut self.store {
            Store::Sqlite(store) => store.bound_retention(least, most),
            Store::Postgres(store) => store.bound_retention(least, most).await,
        }
    }

    /// Reads a whole SQLite file for damage, such as the log of another state of it leaves.
    pub(crate) fn check_intact(&mut self) -> Result<(), Error> {
        match &mut self.store {
            Store::Sqlite(store) => store.check_intact(),
            Store::Postgres(_) => Ok(()),
        }
    }

    /// Moves SQLite's log into its file, if no reader is in the way.
    pub(crate) fn empty_log(&mut self) {
        if let Store::Sqlite(store) = &mut self.store {
            store.empty_log();
        }
    }

    /// The store's identity, and the record of its place in a sharded ledger, as they were at one moment.
    pub(crate) async fn read_map(&mut self) -> Result<(i64, Option<Vec<u8>>), Error> {
        match &mut self.store {
            Store::Sqlite(store) => store.read_map(),
            Store::Postgres(store) => store.read_map().await,
        }
    }

    /// Whether the store was found to be a copy, and has been given no map since.
    pub(crate) fn is_copy(&mut self) -> Result<bool, Error> {
        match &mut self.store {
            Store::Sqlite(store) => store.is_copy(),
            Store::Postgres(_) => Ok(false),
        }
    }

    /// As the last batch found them.
    pub(crate) fn forebears(&self) -> Option<Forebears> {
        match &self.store {
            Store::Sqlite(store) => Some(store.forebears.clone()),
            Store::Postgres(_) => None,
        }
    }

    /// Finds out now whether the store is a copy, which is otherwise left to the first edge that opens it.
    pub(crate) fn move_in(&mut self) -> Result<(), Error> {
        match &mut self.store {
            Store::Sqlite(store) => store.move_in(),
            Store::Postgres(_) => Ok(()),
        }
    }

    /// The same if the file itself shows that no edge has opened it. An operator's machine may not be its edges'.
    pub(crate) fn move_in_if_new_file(&mut self) -> Result<(), Error> {
        let is_new = match &mut self.store {
            Store::Sqlite(store) => store.is_new_file()?,
            Store::Postgres(_) => false,
        };
        if is_new { self.move_in() } else { Ok(()) }
    }

    /// Replaces the map if it has the `previous` version. Each batch that writes a claim either commits before this
    /// or reports the new version. It is durable once a later batch is.
    pub(crate) async fn write_map(
        &mut self,
        previous: i64,
        version: i64,
        record: &[u8],
    ) -> Result<bool, Error> {
        match &mut self.store {
            Store::Sqlite(store) => store.write_map(previous, version, record),
            Store::Postgres(store) => store.write_map(previous, version, record).await,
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

    /// The zone that the store's primary is in, if it names one.
    pub(crate) fn zone(&self) -> Option<Arc<str>> {
        match &self.store {
            Store::Sqlite(_) => None,
            Store::Postgres(store) => store.zone(),
        }
    }

    /// Whether every process that uses the store runs on this machine.
    pub(crate) fn is_local(&self) -> bool {
        matches!(self.store, Store::Sqlite(_))
    }
}

/// Checks one store as far as that needs no connection, and changes nothing. Returns the record of its place in a
/// sharded ledger, if that could be read.
pub(crate) fn check_store(location: &str) -> Result<Option<Vec<u8>>, Error> {
    match Session::new(location, IfMissing::Create)?.store {
        Store::Sqlite(store) => store.check_file(),
        Store::Postgres(_) => Ok(None),
    }
}

/// A location whose relative paths start at `folder`: those of files, and those in URLs. `None` unless that is UTF-8.
pub fn location_in(folder: &Path, location: &str) -> Option<String> {
    let place = |location: &str| match is_postgres(location) {
        true if folder.as_os_str().is_empty() => Some(location.into()),
        true => Some(postgres::url_in(folder.to_str()?, location)),
        false => folder.join(location).into_os_string().into_string().ok(),
    };
    join_locations(locations(location).into_iter().map(place).collect::<Option<Vec<_>>>()?)
}

/// A ledger's location for a person to read: each file's whole path, and each URL's servers and database.
pub(crate) fn name(location: &str) -> Result<String, Error> {
    let name = |location| match is_postgres(location) {
        true => postgres::name(location),
        false => Ok(std::path::absolute(location).unwrap_or(location.into()).display().to_string()),
    };
    Ok(locations(location).into_iter().map(name).collect::<Result<Vec<_>, _>>()?.join(" and "))
}

fn new_session() -> i64 {
    rand::random::<i64>() << 16 | SESSION_MARK
}

fn warn_if_outlasted(retention: Duration, on_record: i64) {
    if on_record > clock::millis(retention).saturating_add(clock::slack(retention)) {
        tracing::warn!(
            "this edge's retention is {} s, but the ledger keeps keys for {} s; to shorten that, run `larkwire ledger retention`",
            retention.as_secs(),
            on_record / 1000
        );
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
