//! Takes a worker's requests from its connections to its service, as fast as there is time for.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Instant;

use larkwire_runtime::driver::{self, Notice, Owner, Phase, Session, State};
use tokio::time::{Sleep, sleep_until};

use super::admission::{Resources, Waiter};
use super::admitted::Exchange;
use super::batching::Batching;
use super::connection::Connection;
use super::controller::{Backlog, Class, Controller, Turn};
use super::idlers::Idlers;
use super::tasks::Tasks;

/// How many clients a round tells of a new ration.
const ANNOUNCEMENTS: usize = 2048;

pub(super) struct Dispatcher<S, F> {
    resources: Arc<Resources>,
    /// By their handles.
    connections: Vec<Option<Connection>>,
    handshaking: usize,
    start: S,
    tasks: Tasks<F>,
    /// A request that waits only for its connection to be unlocked.
    admitted: Option<(Exchange, Class)>,
    /// Only where the worker has a thread to itself.
    batching: Option<Batching>,
    idlers: Idlers,
    /// When this round began.
    now: Instant,
    strained: bool,
    is_rationing: bool,
    /// The connections below this number have yet to be told so.
    untold: usize,
    holds_bulk: bool,
    /// For requests that may not start yet.
    alarm: Pin<Box<Sleep>>,
}

impl<S: FnMut(Exchange) -> Option<F>, F: Future<Output = ()>> Dispatcher<S, F> {
    pub(super) fn new(resources: Arc<Resources>, batching: Option<Batching>, start: S) -> Self {
        Self {
            resources,
            connections: Vec::new(),
            handshaking: 0,
            start,
            tasks: Tasks::new(),
            admitted: None,
            batching,
            idlers: Idlers::default(),
            now: driver::now(),
            strained: false,
            is_rationing: false,
            untold: 0,
            holds_bulk: false,
            alarm: Box::pin(sleep_until(driver::now().into())),
        }
    }

    pub(super) fn insert(&mut self, connection: Connection) {
        let index = connection.session.handle.0;
        if self.connections.len() <= index {
            self.connections.resize_with(index + 1, || None);
        }
        self.resources.tally.register(&connection.session);
        self.connections[index] = Some(connection);
        self.handshaking += 1;
    }

    pub(super) fn connections(&self) -> impl Iterator<Item = &Connection> {
        self.connections.iter().flatten()
    }

    /// Whether every connection has closed and is out of use. One may linger to repeat its close, which no drain needs.
    pub(super) fn are_all_over(&self) -> bool {
        self.connections().all(|connection| {
            let state = connection.session.lock();
            matches!(state.phase, Phase::Closed(_)) && !state.has_streams()
        })
    }

    /// How many connections are in their handshake.
    pub(super) fn handshaking(&self) -> usize {
        self.handshaking
    }

    /// Runs the requests that have been woken and starts some that wait. Says whether the worker is strained.
    pub(super) fn begin_round(&mut self, now: Instant) -> bool {
        self.tasks.poll_woken();
        let mut controller = self.resources.controller.lock();
        controller.begin_round(now);
        self.now = now;
        self.strained = controller.is_strained();
        let was_rationing = std::mem::replace(&mut self.is_rationing, controller.is_rationing(now));
        if self.is_rationing != was_rationing {
            self.untold = if self.is_rationing { self.connections.len() } else { 0 };
        }
        self.holds_bulk = controller.has_downloads_take_turns(now);
        drop(controller);
        self.announce_ration();
        while let Some(turn) = { self.resources.controller.lock().next(now) } {
            match turn {
                Turn::Start(Waiter::Http3(exchange)) => self.start(exchange),
                Turn::Start(Waiter::Tcp(start)) => {
                    self.resources.tally.count(|stats| stats.requests += u64::from(start.send(()).is_ok()));
                }
                Turn::Shed { request, interactive } => {
                    if let Waiter::Http3(mut exchange) = request {
                        exchange.responder.sender.reject();
                    }
                    self.resources.count_shed(interactive);
                }
            }
        }
        self.strained
    }

    /// Runs the requests that have been started or woken since the round began.
    pub(super) fn run_requests(&mut self) {
        self.tasks.poll_started();
        self.tasks.poll_woken();
    }

    /// Lets the downloads whose turn it is send, in a round that has left `backlog`.
    pub(super) fn run_downloads(&mut self, backlog: Backlog) {
        for index in self.resources.controller.lock().downloads(backlog) {
            if let Some(connection) = &mut self.connections[index] {
                connection.is_in_line = false;
                connection.session.update(|state, _| state.h3.quic_mut().hold_bulk(false));
            }
        }
    }

    /// Has idle connections give back their memory, unless time is shorter.
    pub(super) fn rest_idlers(&mut self, cx: &mut Context<'_>) {
        if self.strained {
            return;
        }
        let idlers = self.idlers.poll(cx, self.now);
        for connection in idlers.iter().flat_map(|handle| &self.connections[handle.0]) {
            let mut state = connection.session.lock();
            state.rest();
            connection.quota.account.settle(&mut state.h3);
        }
        if !idlers.is_empty() && self.idlers.are_all_named() {
            self.tasks.rest();
        }
    }

    /// Has the worker woken when there is more to do, and says `false` if there is already.
    pub(super) fn park(&mut self, cx: &mut Context<'_>, backlog: Backlog) -> bool {
        let now = driver::now();
        self.resources.round_wanted.register(cx.waker());
        let mut controller = self.resources.controller.lock();
        controller.end_round(now, backlog);
        if let Some(batching) = &self.batching {
            batching.set_beat(now, controller.beat(now), &self.resources.errands);
        }
        let is_due = controller.due(now).is_some_and(|due| {
            due <= now || {
                self.alarm.as_mut().reset(due.into());
                self.alarm.as_mut().poll(cx).is_ready()
            }
        });
        self.tasks.park(cx.waker()) && !is_due
    }

    /// It does not wait to hear from a client, since the socket may be dropping most packets by now.
    fn announce_ration(&mut self) {
        let rest = self.untold.saturating_sub(ANNOUNCEMENTS);
        for connection in self.connections[rest..self.untold].iter().flatten() {
            if !connection.session.lock().wrecked {
                connection.session.update(|state, _| {
                    state.h3.set_thrifty(true);
                    state.h3.set_ration(true);
                });
            }
        }
        self.untold = rest;
    }

    /// A request that has been cancelled by now never reaches the service.
    fn start(&mut self, exchange: Exchange) {
        if exchange.responder.sender.poll_stopped(&mut Context::from_waker(Waker::noop())).is_ready() {
            return;
        }
        self.resources.tally.count(|stats| stats.requests += 1);
        // A panic has been printed, and has reset the request's stream.
        if let Ok(Some(future)) = catch_unwind(AssertUnwindSafe(|| (self.start)(exchange))) {
            self.tasks.start(future);
        }
    }
}

impl<S: FnMut(Exchange) -> Option<F>, F: Future<Output = ()>> Owner for Dispatcher<S, F> {
    fn notice(&mut self, session: &Arc<Session>, state: &mut State, notice: Notice) {
        let (resources, now) = (&self.resources, self.now);
        let Some(Some(connection)) = self.connections.get_mut(session.handle.0) else { return };
        if connection.handshaking {
            let closed = matches!(state.phase, Phase::Closed(_)) || state.h3.quic().is_closed();
            if closed || !state.h3.quic().is_handshaking() {
                connection.handshaking = false;
                self.handshaking -= 1;
                if !closed {
                    connection.on_handshake(resources, state);
                }
            }
        }
        match notice {
            Notice::Request(id, head) => {
                // It leaves with the request's acknowledgement.
                state.h3.set_ration(self.is_rationing);
                self.admitted = connection.admit(resources, state, now, id, head);
            }
            Notice::Refused => resources.count_shed(false),
            Notice::Failed => connection.quota.on_cancel(now),
            Notice::Advanced => {
                for _ in 0..state.h3.take_oversized_heads() {
                    let peer = crate::Peer::new(state.h3.quic().proven_address(), crate::Protocol::Http3);
                    resources.tally.count_unreadable(peer, http::StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE);
                }
                connection.quota.account.settle(&mut state.h3);
                // A late acknowledgement is then the worker's own doing, and copies would make it later.
                state.h3.set_thrifty(self.strained || self.is_rationing);
                if state.h3.quic().has_held_bulk() && !std::mem::replace(&mut connection.is_in_line, true) {
                    resources.controller.lock().join_download(now, session.handle.0);
                }
                state.h3.quic_mut().hold_bulk(self.holds_bulk || connection.is_in_line);
                self.idlers.on_visit(now, session.handle);
                if let Some(batching) = &mut self.batching {
                    batching.on_visit(now, session.handle, || state.h3.quic().min_rtt());
                }
            }
            Notice::Status => {}
            Notice::Gone => {
                resources.tally.retire(session, &state.h3.stats());
                resources.tally.count(|stats| stats.panics += u64::from(state.wrecked));
                self.connections[session.handle.0] = None;
            }
        }
    }

    fn after_request(&mut self) {
        let Some((exchange, class)) = self.admitted.take() else { return };
        let mut controller = self.resources.controller.lock();
        if controller.try_start(class) {
            drop(controller);
            self.start(exchange);
        } else {
            controller.join(self.now, class, Waiter::Http3(exchange));
        }
    }
}

impl<S, F> Drop for Dispatcher<S, F> {
    /// The controller outlives the worker, for its statistics.
    fn drop(&mut self) {
        let _waiting = std::mem::replace(&mut *self.resources.controller.lock(), Controller::new(0));
    }
}
