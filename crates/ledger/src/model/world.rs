//! The model's machines: stores, the processes that reach them, and the faults between the two.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rusqlite::Connection;
use rusqlite::backup::Backup;
use tempfile::TempDir;
use tokio::time::{Instant, sleep, sleep_until};

use super::Purchase;
use crate::store::simulated::{Disk, Trip, Way};
use crate::{Ledger, Options, Start, WitnessFolder, random};

const START: i64 = 1_800_000_000_000;
const OPTIONS: Options =
    Options { retention: Duration::from_secs(4), timeout: Duration::from_secs(2), max_response_bytes: 1024 };

pub(super) struct World {
    /// The stores that edges are told to list, in their order.
    pub(super) listed: RefCell<Vec<Machine>>,
    pub(super) edges: RefCell<Vec<Rc<Edge>>>,
    pub(super) clone: RefCell<Option<Twin>>,
    /// No edge and no command starts, as during a restore.
    pub(super) is_closed: Cell<bool>,
    /// The operators' commands that have been started.
    pub(super) commands: RefCell<Vec<Process>>,
    pub(super) purchases: RefCell<Vec<Rc<Purchase>>>,
    pub(super) violation: RefCell<Option<String>>,
    pub(super) end: Instant,
    /// Of a thousand batches, how many fail.
    failures: u64,
    /// That of the edges that start from now on.
    pub(super) retention: Cell<Duration>,
    /// The folder of the edges' witnesses, unless they have no lasting disk.
    pub(super) witnesses: Option<TempDir>,
    /// Whether anyone has set about restoring or replacing a store.
    pub(super) may_have_lost: Cell<bool>,
}

/// A store, and until when nobody reaches it.
#[derive(Clone)]
pub(super) struct Machine {
    pub(super) disk: Arc<Disk>,
    pub(super) down_until: Arc<Mutex<Instant>>,
}

/// An edge on a copy of the ledger.
pub(super) struct Twin {
    pub(super) edge: Rc<Edge>,
    /// The ledger's time as it was copied.
    pub(super) copied_at: i64,
    /// Its stores have found the [signs](crate::signs) of a copy.
    pub(super) is_noticed: bool,
}

pub(super) struct Edge {
    pub(super) ledger: Ledger,
    pub(super) process: Process,
}

#[derive(Clone)]
pub(super) struct Process {
    pub(super) location: String,
    life: Arc<Mutex<Life>>,
    ways: Vec<Arc<Way>>,
}

struct Life {
    /// It dies at the step that takes this to zero: just before that step has its effect, or just after.
    steps_left: u64,
    paused_until: Instant,
    /// A store that it cannot reach, and until when.
    cut_off: (usize, Instant),
    /// One in another region, to which it has many batches in flight.
    far_store: usize,
}

pub(super) fn below(limit: u64) -> u64 {
    random::number() % limit
}

pub(super) fn one_in(cases: u64) -> bool {
    below(cases) == 0
}

pub(super) fn up_to(millis: u64) -> Duration {
    Duration::from_millis(below(millis + 1))
}

pub(super) fn pick<T: Clone>(all: &[T]) -> Option<T> {
    all.get(below(all.len().max(1) as u64) as usize).cloned()
}

impl World {
    pub(super) fn new(listed: Vec<Machine>, length: Duration, witnesses: Option<TempDir>) -> Rc<Self> {
        Rc::new(Self {
            listed: listed.into(),
            edges: RefCell::default(),
            clone: RefCell::default(),
            is_closed: false.into(),
            commands: RefCell::default(),
            purchases: RefCell::default(),
            violation: RefCell::default(),
            end: Instant::now() + length,
            retention: OPTIONS.retention.into(),
            witnesses,
            may_have_lost: false.into(),
            failures: pick(&[0, 5, 50]).unwrap(),
        })
    }

    pub(super) fn goes_on(&self) -> bool {
        Instant::now() < self.end && self.violation.borrow().is_none()
    }

    pub(super) fn is_file(&self) -> bool {
        self.listed.borrow()[0].disk.is_file
    }

    pub(super) fn check(&self, holds: bool, what: impl FnOnce() -> String) {
        if !holds {
            self.violation.borrow_mut().get_or_insert_with(what);
        }
    }

    pub(super) fn live_edges(&self) -> Vec<Rc<Edge>> {
        self.edges.borrow_mut().retain(|edge| edge.process.is_alive());
        self.edges.borrow().clone()
    }

    /// A process that lists `machines`, and lives for so many steps.
    pub(super) fn process(&self, machines: &[Machine], steps: u64) -> Process {
        let now = Instant::now();
        let far_store = below(6) as usize;
        let life =
            Arc::new(Mutex::new(Life { steps_left: steps, paused_until: now, cut_off: (0, now), far_store }));
        let way = |(store, machine): (usize, &Machine)| {
            let shared = (life.clone(), machine.down_until.clone(), self.failures, self.end);
            Way::new(
                machine.disk.clone(),
                Box::new(move || {
                    let (life, down_until, failures, end) = &shared;
                    life.lock().next_trip(
                        store,
                        *down_until.lock(),
                        if Instant::now() < *end { *failures } else { 0 },
                    )
                }),
            )
        };
        let ways = Vec::from_iter(machines.iter().enumerate().map(way));
        Process { location: crate::join_locations(ways.iter().map(|way| &way.location)).unwrap(), life, ways }
    }

    pub(super) async fn start_edge(
        &self,
        machines: &[Machine],
        steps: u64,
        witnesses: Option<&TempDir>,
    ) -> Option<Rc<Edge>> {
        let process = self.process(machines, steps);
        // A restore has to be able to stop it while it starts.
        self.commands.borrow_mut().push(process.clone());
        let options = Options { retention: self.retention.get(), ..OPTIONS };
        let start =
            Start { witnesses: witnesses.map(|it| WitnessFolder(it.path().into())), ..Start::default() };
        let ledger = Ledger::open_with(&process.location, options, &start).await.ok()?;
        self.commands.borrow_mut().retain(|other| !Arc::ptr_eq(&other.life, &process.life));
        Some(Rc::new(Edge { ledger, process }))
    }

    /// Keeps three edges running, and pauses, cuts off and kills them.
    pub(super) async fn trouble_edges(self: Rc<Self>) {
        let troubles = [(); 4].map(|()| !one_in(3));
        while self.goes_on() {
            while self.live_edges().len() < 3 && !self.is_closed.get() {
                let listed = self.listed.borrow().clone();
                let steps = if troubles[0] { 1 + below(600) } else { u64::MAX };
                let edge = self.start_edge(&listed, steps, self.witnesses.as_ref()).await;
                self.edges.borrow_mut().extend(edge);
                sleep(up_to(50)).await;
            }
            sleep(up_to(1000)).await;
            let Some(edge) = pick(&self.live_edges()) else { continue };
            let listed = self.listed.borrow().clone();
            let mut life = edge.process.life.lock();
            let until = self.end.min(Instant::now() + up_to(12_000));
            match below(12) {
                0 if troubles[1] => life.paused_until = until,
                1..=3 if troubles[2] => life.cut_off = (below(listed.len() as u64) as usize, until),
                4 if troubles[3] => *pick(&listed).unwrap().down_until.lock() = until,
                // It is restarted with the longer list.
                5.. if edge.process.ways.len() < listed.len() => life.steps_left = 0,
                _ => {}
            }
        }
    }
}

impl Machine {
    /// Its clock may be hours off.
    pub(super) fn new(is_file: bool) -> Self {
        Self {
            disk: Disk::new(START + below(20_000_000) as i64, is_file),
            down_until: Arc::new(Instant::now().into()),
        }
    }

    pub(super) fn is_lost(&self) -> bool {
        let db = self.disk.db.lock();
        db.as_ref().unwrap().query_row("SELECT is_lost FROM ledger", [], |row| row.get(0)).unwrap()
    }

    pub(super) fn back_up(&self) -> Option<Connection> {
        Some(copy(self.disk.db.lock().as_ref()?))
    }

    pub(super) fn restore(&self, backup: Connection) {
        backup.set_prepared_statement_cache_capacity(64);
        *self.disk.db.lock() = Some(backup);
    }
}

fn copy(db: &Connection) -> Connection {
    let mut copy = Connection::open_in_memory().unwrap();
    Backup::new(db, &mut copy).unwrap().step(-1).unwrap();
    copy
}

impl Process {
    pub(super) fn is_alive(&self) -> bool {
        self.life.lock().steps_left > 0
    }

    pub(super) fn kill(&self) {
        self.life.lock().steps_left = 0;
    }

    pub(super) fn cut_off(&self, store: usize, until: Instant) {
        self.life.lock().cut_off = (store, until);
    }

    pub(super) fn lists_a_store_besides(&self, machines: &[Machine]) -> bool {
        self.ways.iter().any(|way| !machines.iter().any(|machine| Arc::ptr_eq(&way.disk, &machine.disk)))
    }

    pub(super) fn lists(&self, machine: &Machine) -> bool {
        self.ways.iter().any(|way| Arc::ptr_eq(&way.disk, &machine.disk))
    }

    /// A step that is no batch. Returns whether the process lives to take it.
    pub(super) async fn step(&self) -> bool {
        let paused_until = self.life.lock().paused_until;
        sleep_until(paused_until).await;
        let mut life = self.life.lock();
        life.steps_left = life.steps_left.saturating_sub(1);
        life.steps_left > 0
    }

    /// Gives nothing if the process dies first.
    pub(super) async fn run<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let death = async {
            while self.is_alive() {
                sleep(Duration::from_millis(500)).await;
            }
        };
        tokio::select! {
            biased;
            result = work => self.is_alive().then_some(result),
            () = death => None,
        }
    }
}

impl Life {
    fn next_trip(&mut self, store: usize, down_until: Instant, failures: u64) -> Trip {
        let now = Instant::now();
        if self.steps_left == 0 {
            return Trip::Never;
        }
        self.steps_left -= 1;
        if self.steps_left == 0 {
            return Trip::Failed { wait: Duration::from_secs(3600), arrives: one_in(2).then(|| up_to(5)) };
        }
        if now < down_until || store == self.cut_off.0 && now < self.cut_off.1 {
            return Trip::Failed { wait: up_to(500), arrives: None };
        }
        if below(1000) < failures {
            // The batch is lost, its answer is, or it arrives after its sender has gone on.
            let arrives = pick(&[None, Some(Duration::ZERO), Some(up_to(3000))]).unwrap();
            return Trip::Failed { wait: up_to(100), arrives };
        }
        let pause = self.paused_until.saturating_duration_since(now);
        let far = if store == self.far_store { Duration::from_millis(50) } else { Duration::ZERO };
        let delay = || if one_in(30) { up_to(300) } else { up_to(4) };
        Trip::Answered { there: pause + far + delay(), spent: up_to(2), back: far + delay() }
    }
}
