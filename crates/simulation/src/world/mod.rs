//! All that outlives a process: the machines, and the truth against which answers are checked.
//!
//! Real [phones](phone) send [`requests`] over the [`net`], through real [edges](edge) that keep a real [`ledger`], to
//! scripted [backends](backend). Each [`call`] is checked at both of its ends.

pub(crate) mod backend;
pub(crate) mod caching;
pub(crate) mod call;
pub(crate) mod crowd;
pub(crate) mod edge;
pub(crate) mod gateway;
pub(crate) mod keys;
pub(crate) mod ledger;
pub(crate) mod logs;
pub(crate) mod memory;
pub(crate) mod net;
pub(crate) mod operator;
pub(crate) mod phone;
pub(crate) mod purges;
pub(crate) mod requests;
pub(crate) mod settings;
pub(crate) mod sticky;
pub(crate) mod users;

use std::cell::{Cell, OnceCell, RefCell};
use std::fs;
use std::rc::Rc;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::broadcast;

use self::backend::Backend;
use self::call::{Answer, Call};
use self::edge::Edge;
use self::keys::Keys;
use self::ledger::Ledger;
use self::net::Cuts;
use self::operator::Operator;
use self::phone::Phone;
use self::purges::PurgeList;
use self::requests::Kind;
use self::settings::Settings;
use self::sticky::Homes;
use self::users::Issuer;
use crate::{draw, kernel};

const EDGES: usize = 3;
/// Requests and faults begin until this time, and every fault has ended by then.
pub(crate) const CALM_AT: Duration = Duration::from_secs(60);

pub(crate) struct World {
    pub(crate) settings: Settings,
    pub(crate) kinds: Vec<Kind>,
    pub(crate) keys: Keys,
    pub(crate) homes: Homes,
    pub(crate) issuer: Issuer,
    pub(crate) cuts: Cuts,
    /// That of the process which no fault strikes.
    pub(crate) runtime: Handle,
    pub(crate) phones: Vec<Phone>,
    pub(crate) edges: Vec<Edge>,
    pub(crate) backends: Vec<Backend>,
    pub(crate) ledger: Ledger,
    pub(crate) operator: Operator,
    pub(crate) purge_list: PurgeList,
    pub(crate) calls: RefCell<Vec<Rc<Call>>>,
    pub(crate) answers: RefCell<Vec<Rc<Answer>>>,
    pub(crate) records: requests::Records,
    /// The subject of each thing that has to end, and has not.
    open: RefCell<Vec<Rc<str>>>,
    subjects: Cell<usize>,
    /// Tells of each write that reaches a backend.
    pub(crate) writes: broadcast::Sender<Scene>,
}

/// The machines that a request has passed.
#[derive(Clone, Copy)]
pub(crate) struct Scene {
    pub(crate) phone: usize,
    pub(crate) edge: usize,
    pub(crate) backend: usize,
}

/// While one of these lives, the run has not ended.
pub(crate) struct Open(Rc<str>);

thread_local! {
    static WORLD: OnceCell<&'static World> = const { OnceCell::new() };
}

pub(crate) fn world() -> &'static World {
    WORLD.with(|world| *world.get().expect("the world has been made"))
}

/// Whether requests and faults may still begin.
pub(crate) fn is_stormy() -> bool {
    kernel::elapsed() < CALM_AT
}

impl World {
    pub(crate) fn make() {
        let settings = Settings::draw();
        let issuer = Issuer::new();
        fs::write(users::KEY_FILE, issuer.key_set()).expect("the folder can be written in");
        caching::Caching::write_directories();
        gateway::write_files();
        let world = Self {
            kinds: draw::some_of(requests::ALL),
            keys: Keys::new(),
            homes: Homes::default(),
            issuer,
            cuts: Cuts::default(),
            runtime: Handle::current(),
            phones: (0..settings.phones).map(Phone::new).collect(),
            edges: (0..EDGES).map(Edge::new).collect(),
            backends: (0..settings.backends).map(Backend::new).collect(),
            ledger: Ledger::new(settings.shards),
            operator: Operator::new(),
            purge_list: PurgeList::default(),
            calls: RefCell::default(),
            answers: RefCell::default(),
            records: requests::Records::default(),
            open: RefCell::default(),
            subjects: 0.into(),
            writes: broadcast::Sender::new(64),
            settings,
        };
        WORLD.with(|slot| _ = slot.set(Box::leak(Box::new(world))));
    }

    /// A name for the story, such as `upload 7`.
    pub(crate) fn new_subject(&self, kind: &str) -> Rc<str> {
        format!("{kind} {}", self.subjects.replace(self.subjects.get() + 1)).into()
    }

    pub(crate) fn open(&self, subject: &Rc<str>) -> Open {
        self.open.borrow_mut().push(subject.clone());
        Open(subject.clone())
    }

    pub(crate) async fn next_write(&self) -> Scene {
        let mut writes = self.writes.subscribe();
        loop {
            if let Ok(scene) = writes.recv().await {
                return scene;
            }
        }
    }

    pub(crate) fn oldest_open(&self) -> Option<Rc<str>> {
        self.open.borrow().first().cloned()
    }
}

impl Open {
    pub(crate) fn subject(&self) -> &Rc<str> {
        &self.0
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        let mut open = world().open.borrow_mut();
        let place = open.iter().position(|subject| *subject == self.0).expect("it is open");
        open.remove(place);
    }
}
