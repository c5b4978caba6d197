//! Stores in memory, for tests. They run SQLite's own batches on the caller's runtime and by its clock, which may be
//! paused. Unlike files they can be shards, and the way to each can be made to fail.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;
use rusqlite::Connection;
use tokio::runtime::Handle;
use tokio::sync::RwLock;
use tokio::time::{Instant, sleep, sleep_until};

use super::location::{SIMULATED, join_locations};
use super::sqlite::apply;
use super::{Answer, Header, IfMissing, Op, Pending, Site, Upgrade};
use crate::{Error, clock, random};

/// The ways that have a location.
static WAYS: Mutex<BTreeMap<String, Weak<Way>>> = Mutex::new(BTreeMap::new());

/// Some empty stores, which last as long as this does. [`init`](crate::init) makes a ledger of them.
pub struct Simulated {
    ways: Vec<Arc<Way>>,
}

/// One store's data, and its machine's clock.
pub(crate) struct Disk {
    /// It is the same by every way.
    name: u64,
    pub(crate) db: Mutex<Option<Connection>>,
    /// That clock's reading at `made`.
    start: i64,
    made: Instant,
    pub(crate) is_file: bool,
    pub(crate) site: Mutex<Site>,
    /// Where batches travel, if not on their sender's runtime.
    runtime: OnceLock<Handle>,
}

/// How a process reaches a store.
pub(crate) struct Way {
    pub(crate) location: String,
    pub(crate) disk: Arc<Disk>,
    next_trip: Box<dyn Fn() -> Trip + Send + Sync>,
    stall: Arc<RwLock<()>>,
}

/// What becomes of one batch.
#[derive(Clone, Copy)]
pub enum Trip {
    /// It commits, and its sender hears so.
    Answered {
        /// On the way to the store.
        there: Duration,
        /// At the store, which takes one batch of a sender's at a time.
        spent: Duration,
        /// On the way back.
        back: Duration,
    },
    /// The sender gets an error.
    Failed {
        /// Until that error.
        wait: Duration,
        /// The batch arrives at its own time, if at all.
        arrives: Option<Duration>,
    },
    /// The sender is dead.
    Never,
}

/// A session's end of a [`Way`].
#[derive(Clone)]
pub(super) struct Link {
    way: Arc<Way>,
    if_missing: IfMissing,
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl Simulated {
    /// Makes so many stores.
    pub fn new(stores: usize) -> Self {
        let prompt = || Trip::Answered { there: Duration::ZERO, spent: Duration::ZERO, back: Duration::ZERO };
        let disk = || Disk::new(clock::millis(clock::unix_time()), false);
        Self { ways: (0..stores).map(|_| Way::new(disk(), Box::new(prompt))).collect() }
    }

    /// The same stores at other locations, as from another place. Each has its own round trip, and a commit takes `spent`.
    #[must_use]
    pub fn from_afar(&self, round_trip: impl Fn(usize) -> Duration, spent: Duration) -> Self {
        let way = |(store, way): (usize, &Arc<Way>)| {
            let half = round_trip(store) / 2;
            Way::new(way.disk.clone(), Box::new(move || Trip::Answered { there: half, spent, back: half }))
        };
        Self { ways: self.ways.iter().enumerate().map(way).collect() }
    }

    /// The same stores at other locations, where `next_trip` says for a store what becomes of each batch.
    #[must_use]
    pub fn by_way_of(&self, next_trip: impl Fn(usize) -> Trip + Clone + Send + Sync + 'static) -> Self {
        let way = |(store, way): (usize, &Arc<Way>)| {
            let next_trip = next_trip.clone();
            Way::new(way.disk.clone(), Box::new(move || next_trip(store)))
        };
        Self { ways: self.ways.iter().enumerate().map(way).collect() }
    }

    /// Has all batches travel on the current runtime, so that they arrive even if their sender's stops.
    pub fn stay_on_this_runtime(&self) {
        for way in &self.ways {
            way.disk.runtime.get_or_init(Handle::current);
        }
    }

    /// Has a store name its region and its zone.
    pub fn place(&self, store: usize, region: &str, zone: &str) {
        *self.ways[store].disk.site.lock() = Site { zone: Some(zone.into()), region: Some(region.into()) };
    }

    /// The location of them all, within this process.
    pub fn location(&self) -> String {
        self.location_of(0..self.ways.len())
    }

    /// The location of some of them.
    pub fn location_of(&self, stores: impl IntoIterator<Item = usize>) -> String {
        join_locations(stores.into_iter().map(|store| &self.ways[store].location)).unwrap_or_default()
    }

    /// Lends a store's database, to look into it or to play a fault. It panics if the store has no tables yet.
    pub fn with_database<T>(&self, store: usize, work: impl FnOnce(&mut Connection) -> T) -> T {
        work(self.ways[store].disk.db.lock().as_mut().expect("the store has tables"))
    }

    /// Has the data of `from` answer at the location of `to`, as a name does that is pointed at another server. It leaves
    /// `from` empty.
    pub fn move_data(&self, from: usize, to: usize) {
        let data = self.ways[from].disk.db.lock().take();
        *self.ways[to].disk.db.lock() = data;
    }

    /// Keeps a store from answering at this location until the result is dropped.
    pub async fn stall(&self, store: usize) -> impl Sized + use<> {
        self.ways[store].stall.clone().write_owned().await
    }
}

impl Disk {
    pub(crate) fn new(start: i64, is_file: bool) -> Arc<Self> {
        Arc::new(Self {
            name: rand::random(),
            db: Mutex::new(None),
            start,
            made: Instant::now(),
            is_file,
            site: Mutex::default(),
            runtime: OnceLock::new(),
        })
    }

    fn apply(&self, header: &Header, ops: &[Op], if_missing: IfMissing) -> Result<Answer, Error> {
        let wall = self.start + clock::millis(self.made.elapsed());
        let failed = |error: rusqlite::Error| Error::Unusable(error.to_string());
        let mut db = self.db.lock();
        if db.is_none() && if_missing == IfMissing::Create {
            let new = db.insert(Connection::open_in_memory().map_err(failed)?);
            new.set_prepared_statement_cache_capacity(64);
            apply::create_tables(new, random::identity(), wall).map_err(failed)?;
            super::sqlite::upgrade(new).map_err(failed)?;
        }
        let db = db.as_mut().ok_or_else(|| Error::Unavailable("this store holds no ledger".into()))?;
        let answer = apply::commit(db, header, ops, || wall).map_err(failed)?;
        answer.ok_or_else(|| Error::Unavailable("a later batch has overtaken this one".into()))
    }
}

impl Way {
    pub(crate) fn new(disk: Arc<Disk>, next_trip: Box<dyn Fn() -> Trip + Send + Sync>) -> Arc<Self> {
        static COUNT: AtomicU64 = AtomicU64::new(0);
        let way = Arc::new(Self {
            location: format!("{SIMULATED}{}", COUNT.fetch_add(1, Relaxed)),
            disk,
            next_trip,
            stall: Arc::default(),
        });
        WAYS.lock().insert(way.location.clone(), Arc::downgrade(&way));
        way
    }
}

impl Drop for Way {
    fn drop(&mut self) {
        WAYS.lock().remove(&self.location);
    }
}

impl Link {
    pub(crate) fn find(location: &str, if_missing: IfMissing) -> Option<Self> {
        Some(Self { way: WAYS.lock().get(location)?.upgrade()?, if_missing, turn: Arc::default() })
    }

    pub(crate) fn name(&self) -> String {
        format!("{SIMULATED}{:x}", self.way.disk.name)
    }

    pub(crate) fn is_file(&self) -> bool {
        self.way.disk.is_file
    }

    pub(crate) fn site(&self) -> Site {
        self.way.disk.site.lock().clone()
    }

    pub(crate) fn upgrade(&self) -> Result<Upgrade, Error> {
        let mut db = self.way.disk.db.lock();
        let db = db.as_mut().ok_or_else(|| Error::Unavailable("this store holds no ledger".into()))?;
        super::sqlite::upgrade(db).map_err(|error| Error::Unusable(error.to_string()))
    }

    /// The batch is on its way at once, whether or not its sender waits for the answer.
    pub(crate) fn send(&self, header: Header, ops: Vec<Op>) -> Pending {
        let Self { way, if_missing, turn } = self.clone();
        let sent = Instant::now();
        let runtime = way.disk.runtime.get().cloned().unwrap_or_else(Handle::current);
        match (way.next_trip)() {
            Trip::Answered { there, spent, back } => {
                let trip = runtime.spawn(async move {
                    let turn = turn.lock().await;
                    sleep_until(sent + there).await;
                    drop(way.stall.read().await);
                    sleep(spent).await;
                    let mut answer = way.disk.apply(&header, &ops, if_missing)?;
                    answer.view.spent = spent;
                    drop(turn);
                    sleep(back).await;
                    Ok(answer)
                });
                trip.map(|answer| answer.unwrap_or(Err(Error::Damaged))).boxed()
            }
            Trip::Failed { wait, arrives } => {
                if let Some(delay) = arrives {
                    runtime.spawn(async move {
                        sleep(delay).await;
                        way.disk.apply(&header, &ops, if_missing)
                    });
                }
                sleep(wait).map(|()| Err(Error::Unavailable("the connection was lost".into()))).boxed()
            }
            Trip::Never => std::future::pending().boxed(),
        }
    }
}
