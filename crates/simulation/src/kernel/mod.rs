//! Runs many processes on one thread, in virtual time.
//!
//! A process is a tokio runtime of its own, so killing or pausing it takes in every task that it has spawned. It runs
//! until it has nothing to do. Once no process has, the clock jumps to the next timer.

mod blocking;
mod libc;
mod sockets;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::os::fd::RawFd;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, Waker};
use std::time::Duration;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::runtime::{Builder, LocalOptions, LocalRuntime, RuntimeMetrics};
use tokio::sync::Notify;

use self::blocking::Gate;
pub(crate) use self::libc::{WALL_START, exit, fix_addresses_of_children};
use crate::draw;

/// What a turn costs, so that a runtime sees that it has been at work.
const TURN: Duration = Duration::from_micros(1);

thread_local! {
    static PROCESSES: RefCell<Vec<Rc<Process>>> = const { RefCell::new(Vec::new()) };
    static CURRENT: RefCell<Option<Rc<Process>>> = const { RefCell::new(None) };
    /// By their times, and then by their numbers.
    static EVENTS: RefCell<BTreeMap<(Duration, u64), Event>> = const { RefCell::new(BTreeMap::new()) };
    static NUMBERS: Cell<u64> = const { Cell::new(0) };
    /// Ends the current turn.
    static TURN_WAKER: Cell<Option<Waker>> = const { Cell::new(None) };
}

type Event = Box<dyn FnOnce()>;

/// What the processes of one machine share.
#[derive(Default)]
pub(crate) struct Machine {
    pub(crate) name: String,
    /// The current folder of its processes, if they use files.
    pub(crate) folder: OnceCell<PathBuf>,
    /// By how many milliseconds its wall clock is ahead.
    pub(crate) skew: Cell<i64>,
    /// What its disk adds to work that may block.
    pub(crate) disk_delay: Cell<Duration>,
    pub(crate) is_disk_full: Cell<bool>,
}

pub(crate) struct Process {
    pub(crate) id: u64,
    pub(crate) started: Duration,
    machine: Rc<Machine>,
    runtime: RefCell<Option<LocalRuntime>>,
    metrics: RuntimeMetrics,
    gate: Arc<Gate>,
    epoll: Cell<RawFd>,
    /// When its next timer is due.
    wakes_at: Cell<Duration>,
    /// When its disk has done what it waits for.
    disk_done_at: Cell<Option<Duration>>,
    paused_until: Cell<Duration>,
    /// Its turn has taken time, and ends at its next look at its sockets.
    has_worked: Cell<bool>,
    is_alive: Cell<bool>,
    has_ended: Notify,
}

impl Machine {
    pub(crate) fn named(name: String) -> Rc<Self> {
        Rc::new(Self { name, ..Self::default() })
    }

    /// Starts a process, which ends with all of its tasks when `main` returns.
    pub(crate) fn spawn(self: &Rc<Self>, main: impl Future<Output = ()> + 'static) -> Rc<Process> {
        let mut builder = Builder::new_current_thread();
        let gate = Gate::before(&mut builder);
        let runtime = builder.enable_all().build_local(LocalOptions::default()).expect("a runtime starts");
        runtime.spawn_local(async {
            main.await;
            current().kill();
        });
        let process = Rc::new(Process {
            id: next_number(),
            started: elapsed(),
            machine: self.clone(),
            metrics: runtime.metrics(),
            runtime: Some(runtime).into(),
            gate,
            epoll: Cell::new(-1),
            wakes_at: elapsed().into(),
            disk_done_at: None.into(),
            paused_until: Duration::ZERO.into(),
            has_worked: false.into(),
            is_alive: true.into(),
            has_ended: Notify::new(),
        });
        PROCESSES.with_borrow_mut(|all| all.push(process.clone()));
        process
    }

    /// Its living processes, the oldest first.
    pub(crate) fn processes(self: &Rc<Self>) -> Vec<Rc<Process>> {
        let is_own = |process: &&Rc<Process>| process.is_alive() && Rc::ptr_eq(&process.machine, self);
        PROCESSES.with_borrow(|all| all.iter().filter(is_own).cloned().collect())
    }
}

impl Process {
    /// Its destructors still run, but the network and the ledger take nothing more from it.
    pub(crate) fn kill(&self) {
        self.is_alive.set(false);
    }

    pub(crate) fn pause(&self, length: Duration) {
        self.paused_until.set(self.paused_until.get().max(elapsed() + length));
    }

    /// When its last pause ends, or has ended.
    pub(crate) fn paused_until(&self) -> Duration {
        self.paused_until.get()
    }

    /// Has what it is doing take so much longer.
    pub(crate) fn work(&self, length: Duration) {
        self.paused_until.set(self.paused_until.get().max(elapsed()) + length);
        self.has_worked.set(true);
    }

    pub(crate) fn is_alive(&self) -> bool {
        self.is_alive.get()
    }

    /// Waits until it is dead, and its sockets and files are closed.
    pub(crate) async fn ended(&self) {
        if PROCESSES.with_borrow(|all| all.iter().any(|process| process.id == self.id)) {
            self.has_ended.notified().await;
        }
    }

    fn due_at(&self) -> Duration {
        if !self.is_alive() {
            return Duration::ZERO;
        }
        let is_woken = self.metrics.global_queue_depth() > 0;
        let wakes_at = if is_woken { Duration::ZERO } else { self.wakes_at.get() };
        wakes_at.min(self.disk_done_at.get().unwrap_or(Duration::MAX)).max(self.paused_until.get())
    }

    fn take_turn(self: &Rc<Self>) {
        self.enter();
        if self.is_alive() {
            self.run_until_idle();
        } else {
            self.runtime.take().expect("it ends once").shutdown_background();
            self.gate.open();
            PROCESSES.with_borrow_mut(|all| all.retain(|process| process.id != self.id));
            self.has_ended.notify_waiters();
        }
        CURRENT.take();
    }

    /// Sets what the product would learn from its machine.
    fn enter(self: &Rc<Self>) {
        thread_local! {
            static IS_DISK_FULL: Cell<bool> = const { Cell::new(false) };
        }
        CURRENT.set(Some(self.clone()));
        libc::SKEW.store(self.machine.skew.get(), Relaxed);
        larkwire_ledger::simulation::act_as(self.id);
        if let Some(folder) = self.machine.folder.get() {
            std::env::set_current_dir(folder).expect("the folder exists");
        }
        let is_full = self.machine.is_disk_full.get();
        if IS_DISK_FULL.replace(is_full) != is_full {
            let (_, most) = getrlimit(Resource::RLIMIT_FSIZE).expect("the limit exists");
            setrlimit(Resource::RLIMIT_FSIZE, if is_full { 0 } else { most }, most).expect("it is allowed");
        }
    }

    fn run_until_idle(&self) {
        if self.disk_done_at.get().is_some_and(|at| at <= elapsed()) {
            self.disk_done_at.set(None);
            self.gate.open();
        }
        let mut has_begun = false;
        let turn = poll_fn(|cx| {
            if std::mem::replace(&mut has_begun, true) {
                return Poll::Ready(());
            }
            advance_to(elapsed() + TURN);
            TURN_WAKER.set(Some(cx.waker().clone()));
            Poll::Pending
        });
        self.runtime.borrow().as_ref().expect("it is alive").block_on(turn);
        if self.gate.is_awaited() && self.disk_done_at.get().is_none() {
            self.disk_done_at.set(Some(elapsed() + self.machine.disk_delay.get() + draw::up_to(1)));
        }
    }
}

/// From now on, this program's time is virtual and its randomness is the seed's.
pub(crate) fn start(seed: u64) {
    libc::start(seed);
}

/// Gives the processes their turns, until one ends the run.
pub(crate) fn run() -> ! {
    loop {
        while let Some(event) = next_event() {
            event();
        }
        let all = PROCESSES.with_borrow(Vec::clone);
        let due = Vec::from_iter(all.iter().filter(|process| process.due_at() <= elapsed()));
        if !due.is_empty() {
            draw::pick(&due).take_turn();
            continue;
        }
        // Edges that take over from each other talk on real Unix sockets, which deliver at once.
        let have_events = libc::have_events(all.iter().map(|process| process.epoll.get()));
        for (process, _) in all.iter().zip(have_events).filter(|(_, has_event)| *has_event) {
            process.wakes_at.set(Duration::ZERO);
        }
        let event_at = EVENTS.with_borrow(|events| events.first_key_value().map(|((at, _), _)| *at));
        advance_to(all.iter().map(|process| process.due_at()).chain(event_at).min().expect("a process runs"));
    }
}

/// The time since the start of the run.
pub(crate) fn elapsed() -> Duration {
    Duration::from_nanos(libc::ELAPSED.load(Relaxed))
}

/// Has something happen later, outside of any process.
pub(crate) fn after(delay: Duration, event: impl FnOnce() + 'static) {
    EVENTS.with_borrow_mut(|events| events.insert((elapsed() + delay, next_number()), Box::new(event)));
}

pub(crate) fn current() -> Rc<Process> {
    CURRENT.with_borrow(Option::clone).expect("a process is running")
}

pub(crate) fn current_name() -> String {
    CURRENT
        .with_borrow(|current| current.as_ref().map_or(String::new(), |process| process.machine.name.clone()))
}

pub(crate) fn is_alive(id: u64) -> bool {
    PROCESSES.with_borrow(|all| all.iter().any(|process| process.id == id && process.is_alive()))
}

/// Whether the current process has to stop for the time that it has worked, although it has more to do.
fn takes_a_break() -> bool {
    CURRENT.with_borrow(|current| current.as_ref().is_some_and(|process| process.has_worked.take()))
}

fn end_turn(epoll: RawFd, next_timer: Option<Duration>) {
    let process = current();
    process.epoll.set(epoll);
    process.wakes_at.set(next_timer.map_or(Duration::MAX, |wait| elapsed() + wait));
    TURN_WAKER.take().expect("a turn ends once").wake();
}

fn next_event() -> Option<Event> {
    EVENTS.with_borrow_mut(|events| {
        Some(events.first_entry().filter(|first| first.key().0 <= elapsed())?.remove())
    })
}

fn next_number() -> u64 {
    NUMBERS.replace(NUMBERS.get() + 1)
}

fn advance_to(time: Duration) {
    libc::ELAPSED.fetch_max(time.as_nanos().try_into().expect("some timer is set"), Relaxed);
}
