//! A route's navigator, with the links that it names and the requests that wait for them.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::wait_queue::{Order, WaitQueue};
use crate::client::context::Context;
use crate::client::early::EarlyDial;
use crate::client::host::Host;
use crate::client::link::Link;
use crate::client::navigator::{
    Action, Candidate, Direction, Event, Haste, LinkId, Navigator, Transport, Way,
};
use crate::directory::Question;
use crate::{Error, ErrorKind};

/// What a route's requests share with its driver.
pub(super) struct Shared {
    pub(super) context: Arc<Context>,
    /// Its lock is taken before any link's.
    pub(super) state: Mutex<State>,
    pub(super) queue: WaitQueue,
    pub(super) early_dial: EarlyDial,
    /// Is told at each turn that leaves no survey under way.
    pub(super) settled: Notify,
    /// Is told at each turn that changes the main link.
    pub(super) moved: Notify,
    /// Wakes the driver.
    pub(super) activity: Arc<Notify>,
}

pub(super) struct State {
    pub(super) navigator: Navigator,
    /// Those that are open.
    pub(super) links: BTreeMap<LinkId, Link>,
    pub(super) jobs: Vec<Job>,
    pub(super) main: Waiters,
    pub(super) detour: Waiters,
    /// Why the last search has found nothing.
    pub(super) last_error: Option<Error>,
    /// The route has been dropped.
    pub(super) has_ended: bool,
    is_offline: bool,
    /// The main link, after the last turn.
    last_main: Option<LinkId>,
    /// The order in which to call the requests that wait.
    order: Order,
}

/// The requests that wait for one way's link.
#[derive(Default)]
pub(super) struct Waiters {
    pub(super) count: usize,
    /// How many searches have been hopeless. Each fails those that were waiting.
    pub(super) hopeless_searches: u64,
    /// What they were last called to see.
    seen: Option<Outlook>,
}

/// All that decides whether a request may use a link.
#[derive(PartialEq)]
struct Outlook {
    link: LinkId,
    heard_at: Instant,
    is_silent: bool,
    is_offline: bool,
}

/// An action that takes time, or a socket.
pub(super) enum Job {
    Dial { id: LinkId, candidate: Candidate, haste: Haste },
    LookUp(Host),
    Probe(SocketAddr),
    Ask { id: LinkId, link: Link, question: Question },
    Measure { id: LinkId, link: Link, beside: Link, direction: Direction },
    Cancel(LinkId),
}

impl Shared {
    pub(super) fn new(context: Arc<Context>, navigator: Navigator) -> Self {
        let state = State {
            navigator,
            links: BTreeMap::new(),
            jobs: Vec::new(),
            main: Waiters::default(),
            detour: Waiters::default(),
            last_error: None,
            has_ended: false,
            is_offline: false,
            last_main: None,
            order: Order::AsAsked,
        };
        Self {
            context,
            state: Mutex::new(state),
            queue: WaitQueue::default(),
            early_dial: EarlyDial::default(),
            settled: Notify::new(),
            moved: Notify::new(),
            activity: Arc::default(),
        }
    }

    /// For a caller other than the driver. What the event does to open links is done on return.
    pub(super) fn tell(&self, state: &mut State, event: Event) {
        state.navigator.handle_event(Instant::now().into_std(), event);
        self.carry_out(state);
        self.activity.notify_one();
    }

    /// Lets the navigator decide all that is due.
    pub(super) fn take_turn(&self, state: &mut State) {
        let now = Instant::now().into_std();
        state.navigator.set_wanted(Way::Main, state.main.count > 0);
        state.navigator.set_wanted(Way::Detour, state.detour.count > 0);
        self.early_dial.set_awaited(state.main.count + state.detour.count > 0);
        for (id, link) in &state.links {
            state.navigator.observe(*id, link.vitals());
        }
        loop {
            state.navigator.advance(now);
            self.carry_out(state);
            if state.navigator.poll_timeout().is_none_or(|timeout| timeout > now) {
                break;
            }
        }
        self.set_offline(state, state.navigator.is_offline());
        self.call_waiters(state);
        let main = state.navigator.link(Way::Main);
        if std::mem::replace(&mut state.last_main, main) != main {
            self.moved.notify_waiters();
        }
        if !state.navigator.is_surveying() {
            self.settled.notify_waiters();
        }
    }

    pub(super) fn set_offline(&self, state: &mut State, is_offline: bool) {
        let was_offline = std::mem::replace(&mut state.is_offline, is_offline);
        let now = Instant::now().into_std();
        self.context.connectivity.report(now, was_offline, is_offline, state.navigator.heard_at());
        if is_offline {
            state.order = Order::NewestReadsFirst;
        } else if state.main.count == 0 {
            state.order = Order::AsAsked;
        }
    }

    fn call_waiters(&self, state: &mut State) {
        for way in [Way::Main, Way::Detour] {
            let outlook = match state.navigator.link(way) {
                Some(id) if state.waiters(way).count > 0 => Some(Outlook {
                    link: id,
                    heard_at: state.links[&id].heard_at(),
                    is_silent: state.links[&id].is_silent(),
                    is_offline: state.has_been_offline(),
                }),
                _ => None,
            };
            let seen = &mut state.waiters(way).seen;
            if outlook != *seen {
                *seen = outlook;
                self.queue.call_all(state.order);
            }
        }
    }

    fn carry_out(&self, state: &mut State) {
        while let Some(action) = state.navigator.poll_action() {
            let links = &state.links;
            match action {
                Action::Dial { link, candidate, haste } => {
                    state.jobs.push(Job::Dial { id: link, candidate, haste });
                }
                Action::LookUp(host) => state.jobs.push(Job::LookUp(host)),
                Action::Probe(edge) => state.jobs.push(Job::Probe(edge)),
                Action::Measure { link: id, beside, direction } => {
                    let link = links[&id].clone();
                    state.jobs.push(Job::Measure { id, link, beside: links[&beside].clone(), direction });
                }
                Action::Ask(id, question) => {
                    state.jobs.push(Job::Ask { id, link: links[&id].clone(), question })
                }
                Action::Ping(link) => links[&link].ping(),
                Action::AskForProof(link) => links[&link].ask_for_proof(),
                Action::Rebind(link, last_id) => links[&link].rebind(last_id),
                Action::Retire(link) => links[&link].retire(),
                Action::Abandon(link) => links[&link].abandon(),
                Action::SetDead(link, is_dead) => links[&link].set_dead(is_dead),
                Action::GiveUp(link) => links[&link].give_up(),
                Action::Moved { link, is_rescue } => {
                    let over_tcp = links[&link].quic().is_none();
                    tracing::debug!(edge = %links[&link].target.address, over_tcp, is_rescue, "connected");
                    state.last_error = None;
                    let mut stats = self.context.stats.lock();
                    stats.connections += 1;
                    stats.tcp_connections += u64::from(over_tcp);
                    stats.moves += u64::from(is_rescue);
                }
                Action::Release(link) => {
                    state.links.remove(&link);
                    state.jobs.push(Job::Cancel(link));
                }
                Action::FailWaiting(way) => {
                    state.waiters(way).hopeless_searches += 1;
                    self.queue.call_all(state.order);
                }
            }
        }
    }
}

impl State {
    pub(super) fn link(&self, way: Way) -> Option<&Link> {
        self.navigator.link(way).map(|id| &self.links[&id])
    }

    pub(super) fn waiters(&mut self, way: Way) -> &mut Waiters {
        match way {
            Way::Main => &mut self.main,
            Way::Detour => &mut self.detour,
        }
    }

    /// Whether the device is offline, or requests that waited while it was have yet to leave.
    pub(super) fn has_been_offline(&self) -> bool {
        self.order == Order::NewestReadsFirst
    }

    /// Keeps the failure of a lookup or a dial, if it best explains why there is no link.
    pub(super) fn note_failure(&mut self, error: Error, transport: Option<Transport>) {
        // A refusal or a bad certificate explains more than the timeouts that follow it.
        let is_telling = match transport {
            Some(Transport::Tcp) => error.kind() == ErrorKind::Tls,
            Some(Transport::Quic) | None => self.last_error.is_none() || error.kind() != ErrorKind::Connect,
        };
        if is_telling && self.link(Way::Main).is_none() {
            self.last_error = Some(error);
        }
    }
}
