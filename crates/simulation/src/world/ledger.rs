//! The ledger's stores, which are SQLite in memory, and what becomes of each batch on its way to them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use larkwire_ledger::simulation::{Simulated, Trip};
use rusqlite::Connection;
use rusqlite::backup::Backup;

use crate::draw::{one_in, pick, spell, up_to};
use crate::kernel;
use crate::world::net::Node;
use crate::world::world;

/// Those that are not shards at first are there to grow into, or to replace a shard.
const STORES: usize = 6;
/// No batch arrives later than this after it was sent.
pub(crate) const LATEST_ARRIVAL: Duration = Duration::from_secs(4);

const STALL: Duration = Duration::from_millis(700);

pub(crate) struct Ledger {
    pub(crate) stores: Simulated,
    /// The stores that the settings list.
    pub(crate) shards: RefCell<Vec<usize>>,
    /// The same stores, as each node reaches them.
    ways: RefCell<BTreeMap<Node, Simulated>>,
    /// Of each store, and until when.
    ailments: [Cell<Option<(Ailment, Duration)>>; STORES],
    /// Whether each has been lost, and no other has taken its name yet.
    pub(crate) is_gone: [Cell<bool>; STORES],
    /// When each process last sent each store a batch that was to be answered.
    last_trips: RefCell<BTreeMap<(u64, usize), Duration>>,
    /// A payment from before this time may have been lost with some commits, and can then never be answered.
    pub(crate) lost_until: Cell<Duration>,
    /// Until a loss has been accepted, nor can a new one with a key of the app's own.
    pub(crate) has_open_loss: Cell<bool>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Ailment {
    SlowDisk,
    FullDisk,
    /// Batches and their answers are lost, and some arrive after their senders have gone on.
    Flaky,
    /// Its machine stops and goes on in turn.
    Stalling,
}

impl Ledger {
    pub(crate) fn new(shards: usize) -> Self {
        let stores = Simulated::new(STORES);
        stores.stay_on_this_runtime();
        Self {
            stores,
            shards: Vec::from_iter(0..shards).into(),
            ways: RefCell::default(),
            ailments: Default::default(),
            is_gone: Default::default(),
            last_trips: RefCell::default(),
            lost_until: Cell::default(),
            has_open_loss: false.into(),
        }
    }

    pub(crate) fn location_from(&self, node: Node) -> String {
        self.location_of(node, &self.shards.borrow())
    }

    pub(crate) fn location_of(&self, node: Node, shards: &[usize]) -> String {
        let reach = || self.stores.by_way_of(move |store| world().ledger.next_trip(node, store));
        self.ways.borrow_mut().entry(node).or_insert_with(reach).location_of(shards.iter().copied())
    }

    /// Those that are empty, and have never been listed.
    pub(crate) fn spare_stores(&self) -> Range<usize> {
        self.shards.borrow().iter().max().map_or(0, |last| last + 1)..STORES
    }

    pub(crate) fn begin_loss(&self) {
        self.lost_until.set(Duration::MAX);
        self.has_open_loss.set(true);
    }

    /// A client that has rested for longer than this hears from an edge before it stamps a new payment.
    pub(crate) fn end_loss(&self) {
        self.lost_until.set(kernel::elapsed() + Duration::from_secs(10));
    }

    pub(crate) fn afflict(&self, store: usize, ailment: Ailment, length: Duration) {
        self.ailments[store].set(Some((ailment, kernel::elapsed() + length)));
    }

    /// Whether a process has got through to a store since that time.
    pub(crate) fn has_reached(&self, process: u64, store: usize, since: Duration) -> bool {
        self.last_trips.borrow().get(&(process, store)).is_some_and(|time| *time > since)
    }

    pub(crate) fn back_up(&self, store: usize) -> Connection {
        let mut copy = Connection::open_in_memory().expect("a database can be made");
        self.stores
            .with_database(store, |db| Backup::new(db, &mut copy)?.step(-1))
            .expect("it can be copied");
        copy
    }

    pub(crate) fn restore(&self, store: usize, backup: Connection) {
        backup.set_prepared_statement_cache_capacity(64);
        self.stores.with_database(store, |db| *db = backup);
    }

    fn next_trip(&self, from: Node, store: usize) -> Trip {
        let cuts = &world().cuts;
        if !kernel::current().is_alive() {
            return Trip::Never;
        }
        if self.is_gone[store].get() {
            return Trip::Failed { wait: spell(8000), arrives: None };
        }
        if !cuts.joins(from, Node::Store(store)) {
            return Trip::Failed {
                wait: spell(8000),
                arrives: cuts.passes(from, Node::Store(store)).then(|| up_to(2)),
            };
        }
        let spent = match self.ailments[store].get().filter(|(_, until)| kernel::elapsed() < *until) {
            Some((Ailment::FullDisk, _)) => return Trip::Failed { wait: up_to(5), arrives: None },
            Some((Ailment::Flaky, _)) if one_in(3) => {
                return Trip::Failed {
                    wait: up_to(100),
                    arrives: pick(&[None, Some(Duration::ZERO), Some(up_to(3000))]),
                };
            }
            Some((Ailment::Stalling, _)) => STALL.saturating_sub(phase(2 * STALL)) + up_to(2),
            Some((Ailment::SlowDisk, _)) => spell(3000),
            _ => up_to(2),
        };
        self.last_trips.borrow_mut().insert((kernel::current().id, store), kernel::elapsed());
        Trip::Answered { there: up_to(2), spent, back: up_to(2) }
    }
}

/// How far the time is into a period of that length.
fn phase(period: Duration) -> Duration {
    Duration::from_nanos((kernel::elapsed().as_nanos() % period.as_nanos()) as u64)
}
