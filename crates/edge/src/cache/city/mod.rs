//! The edges of one city share their caches: a miss asks the tile's owner, which asks the origin.
//!
//! [`roll`] says who that is, [`copies`] what is also kept here, and `changes` how old a loan may be. None of them has I/O.
//! [`borrow`] and [`lend`] are the two ends. A loan is a whole stored response or nothing, so whatever goes wrong with it,
//! the origin can still be asked. An owner never asks further. `journal/city-cache.md` has the designs that lost.

mod ask;
mod borrow;
mod copies;
mod lend;
mod loan;
mod roll;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use larkwire_runtime::directory::file::Address;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

pub(super) use self::borrow::Borrowed;
use self::copies::Copies;
use self::roll::Roll;
use super::entry::Entry;
use super::key::{Key, stable_hash};
use super::room::Room;
use crate::backend::{Backends, Pool, Usage};
use crate::config::{Config, Fleet};
use crate::metrics::{BackendMeters, Snapshot};

/// In a neighbour's request: the fleet's token.
const TOKEN: &str = "larkwire-neighbour";
/// How often an owner says that it is still waiting for the origin.
const BEAT: Duration = Duration::from_millis(100);
/// About what the phones of one worker are reading at any time.
const LEAST_ROOM_BYTES: usize = 64 << 20;

/// What has become of a request for which an owner has lent nothing.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Origin {
    Unasked,
    /// Its client can then no longer be told that it was not processed.
    MayHaveRunIt,
}

pub(super) struct City {
    /// For each worker. They are empty unless the cache is shared.
    views: Vec<ArcSwapOption<View>>,
    /// Apart from the routes' own, since a neighbour that is down is no fault of this edge's.
    backends: Backends,
    copies: Mutex<Copies<(Key, Weak<Entry>)>>,
    /// For loans that are arriving, or that a client still reads. In the store's own they would keep it from storing.
    room: Arc<Room>,
    lent: AtomicU64,
    runtime: Handle,
    follower: Mutex<Option<AbortOnDropHandle<()>>>,
}

/// One worker's neighbours, and its own connections to them.
struct View {
    fleet: Fleet,
    roll: Mutex<Roll>,
    ways: Vec<(Arc<Pool>, Arc<Usage>)>,
}

impl City {
    pub(super) fn new(cache_budget: usize, workers: usize) -> Self {
        Self {
            views: (0..workers).map(|_| ArcSwapOption::empty()).collect(),
            backends: Backends::default(),
            copies: Copies::new(cache_budget).into(),
            room: Room::new((cache_budget / 8).max(LEAST_ROOM_BYTES)),
            lent: 0.into(),
            runtime: Handle::current(),
            follower: None.into(),
        }
    }

    /// Shares with the `neighbours` that the directory gives from now on, or with none.
    pub(super) fn follow(
        self: &Arc<Self>,
        config: &Config,
        mut neighbours: watch::Receiver<Vec<Address>>,
        meters: &Arc<BackendMeters>,
    ) {
        let mut follower = self.follower.lock();
        *follower = None;
        self.install(config, &neighbours.borrow_and_update(), meters);
        if config.fleet.is_some() {
            let city = Arc::downgrade(self);
            let config = config.clone();
            let meters = meters.clone();
            *follower = Some(AbortOnDropHandle::new(self.runtime.spawn(async move {
                while neighbours.changed().await.is_ok()
                    && let Some(city) = city.upgrade()
                {
                    // A reload that has replaced this task must have the last word.
                    let follower = city.follower.lock();
                    if follower.as_ref().is_some_and(|task| task.abort_handle().id() == tokio::task::id()) {
                        city.install(&config, &neighbours.borrow_and_update(), &meters);
                    }
                }
            })));
        }
    }

    /// Whether `worker` would ask a neighbour for this.
    pub(super) fn has_owner_of(&self, key: &Key, worker: usize) -> bool {
        self.views[worker].load().as_ref().is_some_and(|view| view.owner_of(key).is_some())
    }

    pub(super) fn is_sharing(&self, worker: usize) -> bool {
        self.views[worker].load().is_some()
    }

    pub(super) fn report(&self, snapshot: &Snapshot) {
        let views = Vec::from_iter(self.views.iter().filter_map(ArcSwapOption::load_full));
        let listed = views.first().map_or(0, |view| view.ways.len());
        let silent = views.iter().map(|view| view.roll.lock().silent()).max().unwrap_or(0);
        snapshot.gauge("larkwire_cache_neighbours", "Other edges that share this cache", listed as f64);
        snapshot.gauge("larkwire_cache_neighbours_silent", "Those that are passed over", silent as f64);
        snapshot.counter(
            "larkwire_cache_lent_total",
            "Responses given to neighbours",
            self.lent.load(Relaxed),
        );
    }

    fn install(&self, config: &Config, neighbours: &[Address], meters: &Arc<BackendMeters>) {
        let Some(fleet) = &config.fleet else { return self.views.iter().for_each(|view| view.store(None)) };
        let _context = self.runtime.enter();
        let mut reached = Vec::new();
        for neighbour in neighbours {
            match fleet.pool_of(neighbour, config) {
                Ok(pool) => {
                    let name = format!("neighbour {neighbour}");
                    let pools = self.backends.configure(&name, &pool, meters, self.views.len());
                    reached.push((neighbour.to_string(), pools));
                }
                Err(error) => tracing::warn!(%neighbour, error, "cannot share the cache with this edge"),
            }
        }
        let own = config.listed_as().to_string();
        for (worker, view) in self.views.iter().enumerate() {
            let roll = Roll::new(&own, reached.iter().map(|(name, _)| name.as_str()));
            let pools = reached.iter().map(|(_, pools)| &pools[worker]);
            let ways = pools.map(|pool| (pool.clone(), pool.usage(String::new()))).collect();
            view.store(Some(Arc::new(View { fleet: fleet.clone(), roll: roll.into(), ways })));
        }
    }
}

/// A hash of each of the pool's present backends, in order. Two edges' pools that share one have one origin.
fn backend_marks(pool: &Pool) -> Vec<u64> {
    let mut marks = Vec::new();
    pool.visit_names(|name| marks.push(stable_hash(name.as_bytes())));
    marks.sort_unstable();
    marks
}

impl View {
    fn owner_of(&self, key: &Key) -> Option<usize> {
        self.roll.lock().owner(key.parts().0)
    }
}
