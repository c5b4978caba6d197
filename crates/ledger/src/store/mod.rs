//! The little that a database has to do: apply a batch of conditional writes in one durable transaction.
//!
//! Every batch, even one that only reads keys, also writes its sender's row in `runs`. That one
//! write does four jobs:
//!
//! - **Barrier.** The commit has to reach the disk and the replicas, behind everything that the batch
//!   read. So no answer rests on a row that a failover can lose, and a deposed primary answers nothing.
//! - **Fence.** A batch applies only if its sequence number is the highest yet. One that was given up
//!   for lost cannot take effect after those that follow it. Nor can one that is sent behind another skip that.
//! - **Witness.** A row that is behind its sender's last confirmed batch shows that the store has lost
//!   commits. The batch then changes the store's identity, and has it refuse undated keys.
//! - **Heartbeat.** It tells running claims from those in doubt.

mod absence;
mod batch;
mod location;
pub(crate) mod postgres;
#[cfg(any(test, feature = "simulation"))]
pub(crate) mod simulated;
pub(crate) mod sqlite;

use std::path::Path;
use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::ready;

pub(crate) use self::absence::ABSENCE;
pub(crate) use self::batch::{
    Answer, Batches, ClaimRow, Day, Header, KeyOp, Op, Outcome, Page, Row, Settled, Table, batch_len,
};
use self::batch::{Batch, EXPIRY_STEP, Pending};
pub use self::location::{check_location, default_path, join_locations};
pub(crate) use self::location::{check_one_location, is_file, is_postgres, locations, state_folder};
pub use self::postgres::Gatherer;
use crate::charter::Membership;
use crate::clock::{Mark, Moment, View};
use crate::{Error, random, record};

/// The version of the tables and of the records in them.
pub(crate) const FORMAT: i32 = 3;
/// That of 0.4.0 and 0.5.0. Edges work on it beside those, until it is [upgraded](Session::upgrade).
pub(crate) const FORMER_FORMAT: i32 = 2;
/// What a SQLite shard has instead, once the migration has merged it into the first.
pub(crate) const MERGED: i32 = -2;

/// The lowest bits of every run that knows format 3. A store of that format refuses the batches of any other.
const KNOWS_FORMAT_3: i64 = 0x4c36;
/// Those of a run of 0.5.0, which left a note for each handle that it served. 0.4.0 drew them at random.
const NOTES_HANDLES: i64 = 0x4c35;
const RUN_MARK: i64 = 0xffff;

/// One process's line to the store. Its batches are applied in the order in which they are sent.
pub(crate) struct Session {
    store: Store,
    header: Header,
    last: Option<Seen>,
    /// When an edge sent the last batch that was confirmed. Operators keep no such time.
    confirmed_at: Option<Moment>,
    is_an_edges: bool,
}

/// A store as one batch left it.
#[derive(Clone)]
pub(crate) struct Seen {
    pub(crate) view: View,
    pub(crate) membership: Option<Arc<Membership>>,
    /// The sender's run, unless it has just ended with the store's former identity.
    pub(crate) run: Option<i64>,
    pub(crate) batch: Mark,
    pub(crate) dump: Option<Dump>,
    /// It takes new undated keys only from an edge whose settings name it.
    pub(crate) needs_name: bool,
}

/// The dump that a store was last restored from, if 0.5.0 noticed that. It left the identity as it was.
#[derive(Clone, Copy)]
pub(crate) struct Dump {
    /// The sender's last batch that came with it, or zero.
    pub(crate) last_batch: i64,
    /// When the restored store was first opened, by the later of its clock and its machine's.
    pub(crate) noticed_at: i64,
}

/// Where an edge or a server says that it is.
#[derive(Clone, Default)]
pub(crate) struct Site {
    pub(crate) zone: Option<Arc<str>>,
    pub(crate) region: Option<Arc<str>>,
}

/// How a batch ended. It is for [`Session::conclude`].
pub(crate) struct Reply {
    header: Header,
    sent: Moment,
    answer: Result<Answer, Error>,
}

/// What one try at [`Session::upgrade`] has found.
pub(crate) struct Upgrade {
    was_needed: bool,
    last_unnoted: i64,
}

/// What a store has of the programs that a migration would shut out.
pub(crate) struct EarlierRuns {
    pub(crate) batches: i64,
    pub(crate) last_heard: i64,
}

enum Store {
    Sqlite(sqlite::Sqlite),
    Postgres(Box<postgres::Postgres>),
    #[cfg(any(test, feature = "simulation"))]
    Simulated(simulated::Link),
}

/// What a session does where there are no tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum IfMissing {
    /// A SQLite file becomes a whole ledger. Any other store still lacks a charter.
    Create,
    Fail,
    /// It looks at no table. This is for the migration's own SQL.
    Ignore,
}

impl Session {
    /// An operator's session, which may be idle for any time.
    pub(crate) fn new(location: &str, if_missing: IfMissing) -> Result<Self, Error> {
        Self::with(location, if_missing, postgres::Client::Operator)
    }

    pub(crate) fn for_edge(location: &str) -> Result<Self, Error> {
        let if_missing = if is_file(location) { IfMissing::Create } else { IfMissing::Fail };
        Self::with(location, if_missing, postgres::Client::Edge)
    }

    fn with(location: &str, if_missing: IfMissing, client: postgres::Client) -> Result<Self, Error> {
        let header = Header { run: new_run(), ..Header::default() };
        let is_an_edges = client == postgres::Client::Edge;
        let with = |store| Self { store, header, last: None, confirmed_at: None, is_an_edges };
        #[cfg(any(test, feature = "simulation"))]
        if let Some(link) = simulated::Link::find(location, if_missing) {
            return Ok(with(Store::Simulated(link)));
        }
        check_one_location(location)?;
        let store = if !is_file(location) {
            Store::Postgres(Box::new(postgres::Postgres::new(location, if_missing, client)?))
        } else {
            Store::Sqlite(sqlite::Sqlite::new(Path::new(location), if_missing)?)
        };
        Ok(with(store))
    }

    /// Applies `ops`: those on one key in order, and then all others in order. After an error they may or may not have
    /// been applied, but the next batch that succeeds settles that for good.
    pub(crate) async fn commit(&mut self, ops: &[Op]) -> Result<(Seen, Vec<Outcome>), Error> {
        let reply = self.send(ops.into()).await.await;
        self.conclude(reply)
    }

    /// The first half of [`commit`](Self::commit). It returns once another batch may follow, which on
    /// PostgreSQL is before the reply.
    pub(crate) async fn send(&mut self, ops: Vec<Op>) -> impl Future<Output = Reply> + Unpin + use<> {
        let returned = if self.has_been_away() { self.hear_announcements().await } else { Ok(()) };
        self.header.sequence += 1;
        self.header.spare_identity = random::identity();
        let header = self.header;
        self.header.follows = true;
        let sent = Moment::now();
        let pending = match returned {
            Ok(()) => self.transmit(header, ops).await,
            Err(error) => ready(Err(error)).boxed(),
        };
        pending.map(move |answer| Reply { header, sent, answer })
    }

    async fn transmit(&mut self, header: Header, ops: Vec<Op>) -> Pending {
        match &mut self.store {
            Store::Sqlite(store) => ready(store.commit(&header, &ops)).boxed(),
            Store::Postgres(store) => {
                store.send(Batch { header, ops }).await.unwrap_or_else(|error| ready(Err(error)).boxed())
            }
            #[cfg(any(test, feature = "simulation"))]
            Store::Simulated(link) => link.send(header, ops),
        }
    }

    /// The second half. Give it the replies in order, and after an error drop those that are outstanding.
    pub(crate) fn conclude(
        &mut self,
        Reply { header, sent, answer }: Reply,
    ) -> Result<(Seen, Vec<Outcome>), Error> {
        let result = answer.and_then(|answer| self.learn(&header, answer));
        if result.is_err() || header.sequence == self.header.sequence {
            self.header.follows = false;
        }
        if result.is_ok() && self.is_an_edges {
            self.confirmed_at = Some(sent);
        }
        match (&result, &mut self.store) {
            (Ok((seen, _)), Store::Postgres(store)) => store.note_commit(seen.batch, sent),
            (Err(_), Store::Postgres(store)) => store.disconnect(),
            _ => {}
        }
        result
    }

    fn learn(&mut self, header: &Header, answer: Answer) -> Result<(Seen, Vec<Outcome>), Error> {
        let Answer { view, charter, outcomes } = answer;
        let membership = match (charter, &self.last) {
            (Some(charter), _) => Some(Arc::new(record::read(&charter)?)),
            (None, _) if view.version == 0 => None,
            (None, Some(last)) if last.view.version == view.version => last.membership.clone(),
            (None, _) => return Err(Error::Unavailable("its charter has gone back".into())),
        };
        if view.identity == header.spare_identity {
            tracing::error!("the ledger has lost commits, so retries from before now are refused");
            if let Store::Postgres(store) = &mut self.store {
                store.note_loss();
            }
        }
        self.header.version = view.version;
        if header.run == self.header.run {
            self.header.confirmed = header.sequence;
        }
        // A rollback brings back claims that this process is done with. They would look alive for as long as
        // it reported under the same name.
        if self.last.as_ref().is_some_and(|last| last.view.identity != view.identity) {
            self.header = Header { run: new_run(), confirmed: 0, follows: false, ..self.header };
        }
        let run = (header.run == self.header.run).then_some(header.run);
        let batch = Mark { run: header.run, sequence: header.sequence };
        let needs_name = matches!(&self.store, Store::Sqlite(store) if store.needs_name());
        let dump = if let Store::Postgres(store) = &self.store { store.dump() } else { None };
        let seen = Seen { view, membership, run, batch, dump, needs_name };
        self.last = Some(seen.clone());
        Ok((seen, outcomes))
    }

    /// Has the next batch expect none of the earlier ones in the store.
    pub(crate) fn forget(&mut self) {
        self.header = Header { confirmed: 0, version: 0, ..self.header };
        self.last = None;
        if let Store::Sqlite(store) = &mut self.store {
            store.close();
        }
    }

    /// Brings the store to format 3, unless it has that. No batch of an earlier release commits afterwards, on whichever
    /// connection it comes. No row is rewritten.
    ///
    /// Returns when a run of 0.4.0 was last heard, or zero.
    pub(crate) async fn upgrade(&mut self) -> Result<i64, Error> {
        loop {
            let Upgrade { was_needed, last_unnoted } = match &mut self.store {
                Store::Sqlite(store) => store.with_connection(sqlite::upgrade)?,
                Store::Postgres(store) => store.upgrade().await?,
                #[cfg(any(test, feature = "simulation"))]
                Store::Simulated(link) => link.upgrade()?,
            };
            // Only a batch shows that what came before it is durable. A failover may come between the two, so the store
            // is asked again.
            self.commit(&[]).await?;
            if !was_needed {
                return Ok(last_unnoted);
            }
        }
    }

    /// Lets the programs of format 2 use a new store, until it is [upgraded](Self::upgrade).
    pub(crate) async fn admit_format_2(&mut self) -> Result<(), Error> {
        if let Store::Postgres(store) = &mut self.store { store.admit_format_2().await } else { Ok(()) }
    }

    /// How far the runs of programs that know no format 3 have got.
    pub(crate) async fn earlier_runs(&mut self) -> Result<EarlierRuns, Error> {
        let query = |runs| {
            format!(
                "SELECT CAST(coalesce(sum(sequence), 0) AS bigint), coalesce(max(heard), 0) FROM {runs}
                 WHERE id & {RUN_MARK} <> {KNOWS_FORMAT_3}"
            )
        };
        let (batches, last_heard) = match &mut self.store {
            Store::Sqlite(store) => {
                store.with_connection(|db| db.query_row(&query("runs"), [], |row| row.try_into()))?
            }
            Store::Postgres(store) => {
                let row = store.query_row(&query("larkwire.runs")).await?;
                (row.get(0), row.get(1))
            }
            #[cfg(any(test, feature = "simulation"))]
            Store::Simulated(_) => (0, 0),
        };
        Ok(EarlierRuns { batches, last_heard })
    }

    /// Has an operator's next batch take a server at an unknown address for a copy, as an edge's does.
    pub(crate) fn judge_address(&mut self) {
        if let Store::Postgres(store) = &mut self.store {
            store.judge_address();
        }
    }

    /// Whether the next batch would make a new ledger.
    pub(crate) fn would_create(&self) -> bool {
        matches!(&self.store, Store::Sqlite(store) if store.is_missing())
    }

    /// Reads a whole SQLite file for damage, such as the log of another state of it leaves.
    pub(crate) fn check_intact(&mut self) -> Result<(), Error> {
        if let Store::Sqlite(store) = &mut self.store { store.check_intact() } else { Ok(()) }
    }

    /// Notes in a SQLite file that an edge is at work, so that a backup of it shows an [unclean end](crate::signs).
    pub(crate) fn note_use(&mut self) {
        if let Store::Sqlite(store) = &mut self.store {
            store.note_use();
        }
    }

    /// Takes that note away, and moves SQLite's log into its file, if no reader is in the way.
    pub(crate) fn end_use(&mut self) {
        if let Store::Sqlite(store) = &mut self.store {
            store.end_use();
        }
    }

    /// Where the store's primary is.
    pub(crate) fn site(&self) -> Site {
        match &self.store {
            Store::Sqlite(_) => Site::default(),
            Store::Postgres(store) => store.site(),
            #[cfg(any(test, feature = "simulation"))]
            Store::Simulated(link) => link.site(),
        }
    }

    /// Why the store takes no new payment, although it commits.
    pub(crate) fn objection(&self) -> Option<Error> {
        if let Store::Postgres(store) = &self.store { store.objection() } else { None }
    }

    /// Whether the next batch cannot follow those in flight: it is of a new run, or has a better route to take.
    pub(crate) fn awaits_a_lull(&self) -> bool {
        !self.header.follows || matches!(&self.store, Store::Postgres(store) if store.has_found_a_gatherer())
    }

    /// Whether the store is one that gets copied with its disk, so that its stamps name runs.
    pub(crate) fn is_file(&self) -> bool {
        match &self.store {
            Store::Sqlite(_) => true,
            Store::Postgres(_) => false,
            #[cfg(any(test, feature = "simulation"))]
            Store::Simulated(link) => link.is_file(),
        }
    }

    /// Whether its work belongs on the caller's runtime, whose clock may be paused.
    pub(crate) fn is_simulated(&self) -> bool {
        !matches!(self.store, Store::Sqlite(_) | Store::Postgres(_))
    }
}

fn new_run() -> i64 {
    random::identity() & !RUN_MARK | KNOWS_FORMAT_3
}

/// The query for when a run of 0.4.0 was last heard, given the name of the table.
fn last_unnoted(runs: &str) -> String {
    format!(
        "SELECT coalesce(max(heard), 0) FROM {runs} WHERE id & {RUN_MARK} NOT IN ({NOTES_HANDLES}, {KNOWS_FORMAT_3})"
    )
}

/// Finds the faults of a ledger's location that need no connection to find, and changes nothing.
pub fn check_stores(location: &str) -> Result<(), Error> {
    for location in shard_locations(location)? {
        if let Store::Sqlite(store) = Session::new(location, IfMissing::Fail)?.store {
            store.check_file()?;
        }
    }
    Ok(())
}

/// Each shard's location, if they can be one ledger's.
pub(crate) fn shard_locations(location: &str) -> Result<Vec<&str>, Error> {
    check_location(location)?;
    let locations = locations(location);
    if locations.len() > 1 && locations.iter().any(|it| is_file(it)) {
        return Err(Error::Unusable(
            "a SQLite ledger is one file, and shards need PostgreSQL; list only the first file, into which \
             `larkwire ledger migrate` merges the shards of an earlier release"
                .into(),
        ));
    }
    Ok(locations)
}

/// A location whose relative paths start at `folder`: those of files, and those in URLs. `None` unless that is UTF-8.
pub fn location_in(folder: &Path, location: &str) -> Option<String> {
    let place = |location: &str| match (is_file(location), is_postgres(location)) {
        (true, _) => folder.join(location).into_os_string().into_string().ok(),
        (_, true) if !folder.as_os_str().is_empty() => Some(postgres::url_in(folder.to_str()?, location)),
        _ => Some(location.into()),
    };
    join_locations(locations(location).into_iter().map(place).collect::<Option<Vec<_>>>()?)
}

/// A ledger's location for a person to read: each file's whole path, and each URL's servers and database.
pub(crate) fn name(location: &str) -> Result<String, Error> {
    let name = |location| {
        #[cfg(any(test, feature = "simulation"))]
        if let Some(link) = simulated::Link::find(location, IfMissing::Fail) {
            return Ok(link.name());
        }
        match is_postgres(location) {
            true => postgres::name(location),
            false => Ok(std::path::absolute(location).unwrap_or(location.into()).display().to_string()),
        }
    };
    Ok(locations(location).into_iter().map(name).collect::<Result<Vec<_>, _>>()?.join(" and "))
}

pub(crate) fn check_format(format: i32) -> Result<(), Error> {
    match format {
        FORMER_FORMAT | FORMAT => Ok(()),
        1 => Err(Error::NeedsMigration),
        MERGED => {
            Err(Error::Unusable("it was a shard, and has been merged into the first; list only that".into()))
        }
        _ => Err(Error::Unusable(format!(
            "it is in format {format}, and this larkwire reads format {FORMAT}; upgrade larkwire"
        ))),
    }
}
