//! An edge's machine: the program that runs the real edge there, and the service manager that keeps it running.

use std::cell::{Cell, RefCell};
use std::net::SocketAddr;
use std::path::Path;
use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::time::Duration;

use larkwire_edge::{Call, Config};
use tokio::sync::mpsc;
use tokio::time::{interval, sleep};

use crate::draw::{below, one_in, spell};
use crate::kernel::{self, Machine, Process};
use crate::story::{self, WORLD};
use crate::world::crowd::Crowd;
use crate::world::memory::Memory;
use crate::world::net::datagrams::Inbox;
use crate::world::net::{EdgeNetwork, Node};
use crate::world::settings::{Build, Rules};
use crate::world::{is_stormy, purges, world};

/// The most by which an edge's clock is wrong.
pub(crate) const MOST_SKEW: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(50);

pub(crate) struct Edge {
    index: usize,
    pub(crate) machine: Rc<Machine>,
    /// It is open while any process has a socket on it.
    pub(crate) port: RefCell<Weak<Inbox>>,
    pub(crate) crowd: Crowd,
    pub(crate) purge_list: purges::Copy,
    /// The admin address of the process that began to serve last.
    pub(crate) admin: Cell<Option<SocketAddr>>,
    pub(crate) memory: Memory,
    /// To each process that has started to serve, the newest last.
    signals: RefCell<Vec<mpsc::UnboundedSender<Signal>>>,
    /// The process that the service manager watches: the one that it has started, or the last that has taken over.
    main: RefCell<Option<Rc<Process>>>,
    /// Whether any process here has been stopped or taken over from.
    pub(crate) has_been_left: Cell<bool>,
    /// An operator keeps it from starting.
    pub(crate) is_held: Cell<bool>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Signal {
    Stop,
    Reload,
}

#[derive(Clone, Copy, Debug)]
enum Start {
    Fresh,
    TakingOver,
}

impl Edge {
    pub(crate) fn new(index: usize) -> Self {
        let machine = Machine::named(Node::Edge(index).to_string());
        let folder = std::path::absolute(&machine.name).expect("there is a current folder");
        std::fs::create_dir(machine.folder.get_or_init(|| folder)).expect("the folder can be made");
        let most = MOST_SKEW.as_millis() as usize;
        machine.skew.set(if one_in(2) { 0 } else { below(2 * most) as i64 - most as i64 });
        Self {
            index,
            machine,
            port: RefCell::default(),
            crowd: Crowd::default(),
            purge_list: purges::Copy::default(),
            admin: None.into(),
            memory: Memory::default(),
            signals: RefCell::default(),
            main: None.into(),
            has_been_left: false.into(),
            is_held: false.into(),
        }
    }

    /// Starts an edge whenever none serves or is about to.
    pub(crate) async fn supervise(&'static self) {
        loop {
            let is_running = self.main.borrow().as_ref().is_some_and(|main| main.is_alive());
            if !is_running && !self.is_held.get() {
                self.main.replace(Some(self.machine.spawn(self.run(Start::Fresh))));
            }
            sleep(Duration::from_millis(100) + spell(if is_stormy() { 8000 } else { 1000 })).await;
        }
    }

    pub(crate) fn take_over(&'static self) {
        if !self.is_held.get() {
            self.has_been_left.set(true);
            self.machine.spawn(self.run(Start::TakingOver));
        }
    }

    pub(crate) fn signal(&self, signal: Signal) {
        if matches!(signal, Signal::Stop) {
            self.has_been_left.set(true);
        }
        let mut signals = self.signals.borrow_mut();
        signals.retain(|process| !process.is_closed());
        if let Some(newest) = signals.last() {
            _ = newest.send(signal);
        }
    }

    /// Whether one process runs here, and it serves.
    pub(crate) fn is_at_rest(&self) -> bool {
        self.machine.processes().len() == 1
            && self.signals.borrow().iter().any(|process| !process.is_closed())
    }

    /// What `larkwire edge` does.
    async fn run(&self, start: Start) {
        while !world().keys.are_whole() {
            sleep(LOOK_EVERY).await;
        }
        let build = Build::draw(world().keys.secret_lines());
        let ledger = world().ledger.location_from(Node::Edge(self.index));
        note!(WORLD, "process {} starts ({start:?}): {build:?}", kernel::current().id);
        let config = self.config(&ledger, &build);
        let started = match start {
            Start::Fresh => larkwire_edge::Edge::start(config).await,
            Start::TakingOver => larkwire_edge::Edge::take_over(config, || ()).await,
        };
        let edge = match started {
            Ok(edge) => edge,
            Err(error) => {
                story::count(format_args!("an edge fails to start ({start:?})"));
                check!(WORLD, !world().settings.is_gentle, "it fails to start, with no fault: {error:?}");
                return note!(WORLD, "fails to start: {error:?}");
            }
        };
        story::count(format_args!("an edge starts ({start:?})"));
        note!(WORLD, "process {} serves", kernel::current().id);
        self.main.replace(Some(kernel::current()));
        self.admin.set(Some(edge.admin_addr()));
        let (sender, mut signals) = mpsc::unbounded_channel();
        self.signals.borrow_mut().push(sender);
        let serve = async {
            loop {
                tokio::select! {
                    Call::Leave = edge.next_call() => break,
                    signal = signals.recv() => match signal {
                        Some(Signal::Reload) if !world().keys.are_whole() => {}
                        Some(Signal::Reload) => {
                            let reloaded = edge.reload(&self.config(&ledger, &build));
                            check!(WORLD, reloaded.as_ref().is_ok_and(Vec::is_empty), "a reload has given {reloaded:?}");
                        }
                        Some(Signal::Stop) | None => break,
                    },
                }
            }
            drop(signals);
            note!(WORLD, "process {} drains", kernel::current().id);
            edge.drain().await;
            note!(WORLD, "process {} exits", kernel::current().id);
        };
        tokio::select! {
            () = serve => {}
            () = watch_bounds(&edge, &build, &self.crowd, &self.memory) => {}
        }
    }

    fn config(&self, ledger: &str, build: &Build) -> Config {
        let settings = &world().settings;
        let rules = Rules::draw(settings);
        note!(WORLD, "{rules:?}");
        match Config::parse(&settings.edge_file(self.index, ledger, build, &rules), Path::new(".")) {
            Ok(config) => config.on_network(Arc::new(EdgeNetwork(self.index))),
            Err(error) => story::fail(WORLD, error),
        }
    }
}

async fn watch_bounds(edge: &larkwire_edge::Edge, build: &Build, crowd: &Crowd, memory: &Memory) {
    let mut looks = interval(LOOK_EVERY);
    looks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        looks.tick().await;
        let stats = edge.stats();
        crowd.check([stats.bulk_held_back_percent, stats.held_back_percent], stats.lag);
        let bounds = [
            ("blocked streams", stats.blocked_streams_peak, build.blocked_streams() as u64),
            ("bytes in one decoder", stats.decoder_bytes_peak, build.decoder_memory_bound() as u64),
            ("bytes of memory", stats.memory_reserved + stats.memory_lent, stats.memory_budget),
        ];
        for (what, used, bound) in bounds {
            check!(WORLD, used <= bound, "it has {used} {what}, and its bound is {bound}");
        }
        memory.note(stats);
    }
}
