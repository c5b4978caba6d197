//! One core's share of a server: its socket, its HTTP/3 connections, and the loop that serves them.

use std::future::{pending, poll_fn};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use larkwire_h3::quic::{ConnectionHandle, Endpoint, Incoming};
use larkwire_runtime::driver::{self, Driver, Router};
use larkwire_runtime::net::{Datagram, Origin, Socket};
use larkwire_runtime::probe::{self, Load};
use tokio::sync::{mpsc, watch};
use tokio::task::coop::unconstrained;
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::Common;
use super::admission::Resources;
use super::admitted::Exchange;
use super::batching::Batching;
use super::connection::Connection;
use super::controller::Backlog;
use super::dispatcher::Dispatcher;
use super::handover::inlet::Inlet;
use super::handover::tenure::{Farewell, Tenure};
use super::handshake_queue::{Decision, HandshakeQueue};
use super::load::ProcessorGauge;
use super::memory::{self, Account, Holder, Level, Transport};
use super::roster::{self, Member};
use super::seldom::seldom;
use super::steering::Steering;

/// How much of a turn may go to handshakes before the connections already here are served again.
const HANDSHAKE_SLICE: Duration = Duration::from_millis(4);
/// A strained worker runs a connection's timers no more often. An acknowledgement then waits for the response, and
/// a pacer sends fewer and longer bursts. It is less than a client allows before it suspects the edge.
const STRAINED_TIMER_GAP: Duration = Duration::from_millis(80);
/// What a connection that has been busy keeps while it is idle, as a counting allocator sees it.
const CONNECTION_BYTES: usize = 48 * 1024;
const SWEEP_GAP: Duration = Duration::from_millis(500);
/// How often a retiring worker looks for clients to send away.
const FAREWELL_GAP: Duration = Duration::from_millis(20);

/// What a worker is built from.
pub(super) struct Parts {
    pub(super) index: usize,
    pub(super) endpoint: Endpoint,
    pub(super) common: Arc<Common>,
    pub(super) resources: Arc<Resources>,
    pub(super) steering: Steering,
    /// Where each worker takes the packets that reached another.
    pub(super) siblings: Arc<[mpsc::Sender<Datagram>]>,
    pub(super) strays: mpsc::Receiver<Datagram>,
    pub(super) serving: TaskTrackerToken,
}

enum Victim {
    Http3(ConnectionHandle, Arc<Account>),
    Tcp(Arc<Member>),
}

pub(super) struct Worker<S, F> {
    index: usize,
    driver: Driver,
    dispatcher: Dispatcher<S, F>,
    common: Arc<Common>,
    resources: Arc<Resources>,
    steering: Steering,
    siblings: Arc<[mpsc::Sender<Datagram>]>,
    strays: mpsc::Receiver<Datagram>,
    /// Dropped once a drain has left no connection.
    serving: Option<TaskTrackerToken>,
    draining: bool,
    /// Dropped once the worker has left its port.
    tenure: Option<watch::Receiver<Tenure>>,
    /// Present while a new server takes the new connections.
    farewell: Option<Farewell>,
    /// The TLS configuration that the endpoint has.
    tls: Arc<rustls::ServerConfig>,
    handshakes: HandshakeQueue,
    arrivals: Vec<Incoming>,
    processor: ProcessorGauge,
    /// When silent connections may next be looked for, for a newcomer of each [`Transport`].
    next_sweep: [Instant; 2],
}

impl<S: FnMut(Exchange) -> Option<F>, F: Future<Output = ()>> Worker<S, F> {
    /// `start` begins a request, and returns what is left to do for it.
    pub(super) fn new(parts: Parts, socket: Box<dyn Socket>, batching: Option<Batching>, start: S) -> Self {
        let Parts { index, endpoint, common, resources, steering, siblings, strays, serving } = parts;
        let tls = common.settings.lock().quic_tls.clone();
        Self {
            index,
            driver: Driver::new(endpoint, socket),
            processor: ProcessorGauge::new(driver::now(), batching.is_some()),
            dispatcher: Dispatcher::new(resources.clone(), batching, start),
            handshakes: HandshakeQueue::new(resources.budget.limit()),
            tenure: Some(common.tenure.subscribe()),
            farewell: None,
            common,
            resources,
            steering,
            siblings,
            strays,
            serving: Some(serving),
            draining: false,
            tls,
            arrivals: Vec::new(),
            next_sweep: [driver::now(); 2],
        }
    }

    /// Serves until the server is dropped.
    pub(super) async fn run(mut self) {
        // Polling a token takes its lock, so each worker has tokens of its own.
        let (draining, closing) = (self.common.draining.child_token(), self.common.closing.child_token());
        let stopping = self.common.stopping.child_token();
        let life = async {
            if let Some(tenure) = &mut self.tenure {
                let begun = tenure.wait_for(|tenure| !matches!(tenure, Tenure::Waiting));
                if draining.run_until_cancelled(begun).await.is_none() {
                    self.leave();
                }
            }
            self.follow_tenure();
            self.serve_until(draining.cancelled()).await;
            self.draining = true;
            for connection in self.dispatcher.connections() {
                connection.session.update(|state, now| state.h3.go_away(now));
            }
            self.serve_until(closing.cancelled()).await;
            self.close_all();
            // One more turn tells the clients.
            self.serve_until(tokio::task::yield_now()).await;
            // One that has had a write may need more.
            while self.dispatcher.connections().any(|it| !it.session.lock().h3.quic().is_closed()) {
                self.serve_until(tokio::time::sleep(FAREWELL_GAP)).await;
            }
            self.serving = None;
            self.serve_until(pending()).await;
        };
        // The runtime's budget is meant for one request. A turn has limits of its own.
        tokio::select! {
            biased;
            () = seldom(stopping.cancelled()) => {}
            () = unconstrained(life) => {}
        }
    }

    async fn serve_until(&mut self, until: impl Future<Output = ()>) {
        let mut until = pin!(until);
        while let Some(mut tenure) = self.tenure.clone() {
            let is_retiring = self.farewell.is_some();
            let mut is_over = false;
            let news = async {
                tokio::select! {
                    biased;
                    () = &mut until => is_over = true,
                    _ = tenure.changed() => {}
                    () = tokio::time::sleep(FAREWELL_GAP), if is_retiring => {}
                }
            };
            self.take_turns_until(news).await;
            if is_over {
                return;
            }
            if self.tenure.as_ref().is_some_and(|tenure| matches!(tenure.has_changed(), Ok(true))) {
                self.follow_tenure();
            }
            self.send_clients_away();
        }
        self.take_turns_until(until).await;
    }

    fn follow_tenure(&mut self) {
        let Some(tenure) = self.tenure.as_mut().map(|tenure| tenure.borrow_and_update().clone()) else {
            return;
        };
        match tenure {
            Tenure::Waiting | Tenure::Serving => self.farewell = None,
            Tenure::Retiring(retirement) => {
                let farewell = Farewell::new(retirement, self.index);
                self.farewell = farewell
                    .inspect_err(
                        |error| tracing::error!(%error, "a worker cannot pass packets to the new server"),
                    )
                    .ok();
            }
            Tenure::Left => self.leave(),
        }
    }

    fn leave(&mut self) {
        self.driver.replace_socket(Box::new(Inlet::default()));
        self.farewell = None;
        self.tenure = None;
    }

    fn close_all(&mut self) {
        Account::cut_off(self.dispatcher.connections().map(|connection| &*connection.quota.account));
        for connection in self.dispatcher.connections() {
            connection.session.update(|state, now| state.h3.close(now));
        }
        self.resources.roster.close_all();
    }

    /// A client in its handshake is told only afterwards, when its first requests are under way.
    fn send_clients_away(&mut self) {
        let now = driver::now();
        let Some(farewell) = &mut self.farewell else { return };
        let has_requests = self.resources.roster.has_requests()
            || self.dispatcher.connections().any(|connection| connection.quota.account.has_requests());
        if farewell.is_overdue(now, has_requests) {
            self.close_all();
        }
        let Some(farewell) = &mut self.farewell else { return };
        for connection in self.dispatcher.connections() {
            if connection.handshaking
                || !farewell.is_turn(now, connection.quota.account.turn_to_move)
                || connection.session.lock().h3.is_going_away()
            {
                continue;
            }
            connection.session.update(|state, now| state.h3.go_away_patiently(now, farewell.last_call(now)));
        }
        // A connection that has closed counts until it is forgotten, or the new server would answer its last packets with resets.
        if self.dispatcher.connections().next().is_none()
            && self.handshakes.is_empty()
            && self.resources.roster.is_empty()
        {
            farewell.on_empty(now);
        }
    }

    async fn take_turns_until(&mut self, until: impl Future<Output = ()>) {
        let mut until = pin!(seldom(until));
        poll_fn(|cx| {
            if until.as_mut().poll(cx).is_ready() {
                return Poll::Ready(());
            }
            self.turn(cx);
            if self.draining && self.dispatcher.are_all_over() {
                self.serving = None;
            }
            Poll::Pending
        })
        .await;
    }

    /// Each stage runs for all requests before the next begins, so that system calls of one kind come together.
    fn turn(&mut self, cx: &mut Context<'_>) {
        let now = driver::now();
        if let Some(share) = self.processor.read(now) {
            self.resources.controller.lock().set_processor_share(share);
        }
        let strained = self.dispatcher.begin_round(now);
        self.driver.timer_gap = if strained { STRAINED_TIMER_GAP } else { Duration::ZERO };
        self.driver.begin(cx, now);
        let has_packets = self.receive(cx);
        if let Some(farewell) = &mut self.farewell {
            farewell.outlet.flush(cx);
        }
        self.shake_hands(cx);
        self.dispatcher.run_requests();
        let backlog = Backlog { has_packets, has_handshakes: !self.handshakes.is_empty() };
        self.dispatcher.run_downloads(backlog);
        self.driver.end(cx, &mut self.dispatcher);
        self.dispatcher.rest_idlers(cx);
        self.make_room(cx, None, 0);
        let newcomers = std::mem::take(&mut *self.resources.newcomers.lock());
        if !newcomers.is_empty() {
            self.make_room(cx, Some(Transport::Tcp), newcomers.iter().map(|(bytes, _)| bytes).sum());
        }
        if !self.dispatcher.park(cx, backlog) {
            driver::yield_turn(cx);
        }
    }

    /// Takes in a turn's worth of datagrams, and says whether there may be more.
    fn receive(&mut self, cx: &mut Context<'_>) -> bool {
        let mut received = 0;
        while received < driver::DATAGRAMS_PER_TURN {
            let now = driver::now();
            let mut bytes = 0;
            let mut count = self.driver.receive(cx, |router, origin, payload| {
                bytes += payload.len();
                if let Some(ids) = probe::read_request(payload) {
                    if let Some(farewell) = &mut self.farewell {
                        return farewell.outlet.pass(origin, payload);
                    }
                    let load = if self.draining {
                        Load::DRAINING
                    } else if self.common.ailments.any() {
                        self.resources.load(now).with_sickness()
                    } else {
                        self.resources.load(now)
                    };
                    return router.reply(origin, &probe::answer(ids, load));
                }
                // Here, another worker's packet would be answered with a valid reset.
                let owner = self.steering.worker_of(payload);
                if owner == self.index {
                    self.arrivals.extend(route(router, &mut self.farewell, now, origin, payload));
                } else {
                    self.resources.tally.count(|stats| stats.stray_packets += 1);
                    let _ = self.siblings[owner].try_send(origin.datagram(payload));
                }
            });
            while count < driver::DATAGRAMS_PER_TURN
                && let Poll::Ready(Some(mut stray)) = self.strays.poll_recv(cx)
            {
                bytes += stray.payload.len();
                if bytes > self.resources.budget.batch_bytes() {
                    self.end_batch(cx);
                    bytes = stray.payload.len();
                }
                let router = &mut self.driver.router;
                self.arrivals.extend(route(
                    router,
                    &mut self.farewell,
                    driver::now(),
                    stray.origin(),
                    &mut stray.payload,
                ));
                count += 1;
            }
            for incoming in std::mem::take(&mut self.arrivals) {
                let handshaking = self.dispatcher.handshaking();
                if let Some(decision) =
                    self.handshakes.push(now, incoming, handshaking, self.resources.is_overloaded())
                {
                    self.carry_out(cx, now, decision);
                }
            }
            self.end_batch(cx);
            if count == 0 {
                return false;
            }
            received += count;
        }
        driver::yield_turn(cx);
        true
    }

    /// Charges connections for the datagrams that they have taken in, and closes some if that is a breach.
    fn end_batch(&mut self, cx: &mut Context<'_>) {
        self.driver.visit_ready(cx, &mut self.dispatcher);
        self.make_room(cx, None, 0);
    }

    /// Closes connections if a `newcomer` that needs `wanted` bytes has no room, or with none if there is a breach.
    /// Only a breach closes any that are in use.
    fn make_room(&mut self, cx: &mut Context<'_>, newcomer: Option<Transport>, wanted: usize) {
        let (budget, is_breach) = (&self.resources.budget, newcomer.is_none());
        let level = if is_breach { Level::Breach } else { Level::Connections };
        if !budget.is_past(level, wanted) {
            return;
        }
        let now = driver::now();
        if newcomer.is_some_and(|newcomer| now < self.next_sweep[newcomer as usize]) {
            return;
        }
        // A TCP connection costs a client little, and is charged four times what a phone is. So past half of the room
        // no phone is closed for being silent, and a new phone need not wait for a TCP connection to become so.
        let mut over_tcp = self.resources.roster.holders(now, budget.limit() / 32);
        let half = budget.at(level) / 2;
        let is_crowded = over_tcp.iter().map(|holder| holder.bytes).sum::<usize>() > half;
        let is_for_phone = matches!(newcomer, Some(Transport::Quic));
        if is_for_phone {
            roster::cut_down(&mut over_tcp, half);
        }
        let staying = self.dispatcher.connections().filter(|it| !it.quota.account.is_cut_off.load(Relaxed));
        let holders = staying.map(|Connection { session, quota, .. }| {
            let since = session.lock().h3.silent_since().filter(|_| is_for_phone || !is_crowded);
            Holder {
                connection: Victim::Http3(session.handle, quota.account.clone()),
                bytes: quota.account.bytes(),
                silent_for: now.saturating_duration_since(since.unwrap_or(now)),
                is_surplus: false,
            }
        });
        let holders = holders.chain(over_tcp.into_iter().map(
            |Holder { connection, bytes, silent_for, is_surplus }| Holder {
                connection: Victim::Tcp(connection),
                bytes,
                silent_for,
                is_surplus,
            },
        ));
        // Each search visits every connection, so it frees enough for a while.
        let bytes = budget.excess(level, wanted + budget.limit() / 16).saturating_sub(budget.leaving());
        let victims = memory::choose_victims(holders.collect(), bytes, is_breach);
        let count = victims.len() as u64;
        for victim in victims {
            match victim {
                Victim::Http3(handle, account) => {
                    self.driver.evict(cx, handle, &mut self.dispatcher);
                    account.evict();
                }
                Victim::Tcp(member) => {
                    member.closing.cancel();
                    member.account.evict();
                }
            }
        }
        if let Some(newcomer) = newcomer
            && self.resources.budget.is_past(level, wanted + self.resources.budget.limit() / 32)
        {
            self.next_sweep[newcomer as usize] = now + SWEEP_GAP;
        }
        if count == 0 {
            return;
        }
        self.resources.tally.count(|stats| stats.evicted_connections += count);
        // Their requests hold what is left of them.
        self.dispatcher.run_requests();
        driver::yield_turn(cx);
    }

    fn shake_hands(&mut self, cx: &mut Context<'_>) {
        if self.handshakes.is_empty() {
            return;
        }
        let began = driver::now();
        let mut now = began;
        while now - began < HANDSHAKE_SLICE
            && let Some(decision) = self.handshakes.next(now)
        {
            self.carry_out(cx, now, decision);
            now = driver::now();
        }
        if !self.handshakes.is_empty() {
            driver::yield_turn(cx);
        }
    }

    fn carry_out(&mut self, cx: &mut Context<'_>, now: Instant, decision: Decision) {
        let Router { endpoint, outbox, .. } = &mut self.driver.router;
        match decision {
            Decision::Accept(incoming) => {
                self.make_room(
                    cx,
                    Some(Transport::Quic),
                    CONNECTION_BYTES + self.resources.budget.limit() / 32,
                );
                // This reads a stranger's first packets, which must not be able to stop the worker.
                if catch_unwind(AssertUnwindSafe(|| self.accept(now, incoming))).is_err() {
                    self.resources.tally.count(|stats| stats.panics += 1);
                }
            }
            Decision::Retry(incoming) => {
                if let Some(retry) = endpoint.retry(incoming, now, outbox.buffer()) {
                    outbox.push(retry, None);
                    self.resources.tally.count(|stats| stats.retries += 1);
                }
            }
            Decision::Ignore(incoming) => {
                endpoint.ignore(incoming);
                self.resources.tally.count(|stats| stats.refused_connections += 1);
            }
        }
    }

    fn accept(&mut self, now: Instant, incoming: Incoming) {
        let Router { endpoint, outbox, .. } = &mut self.driver.router;
        let Some(account) =
            self.resources.budget.open(CONNECTION_BYTES, Transport::Quic).filter(|_| !self.draining)
        else {
            let refusal = endpoint.refuse(incoming, outbox.buffer());
            refusal.into_iter().for_each(|refusal| outbox.push(refusal, None));
            return self.resources.tally.count(|stats| stats.refused_connections += 1);
        };
        let settings = self.common.settings.lock().clone();
        if !Arc::ptr_eq(&self.tls, &settings.quic_tls) {
            self.tls = settings.quic_tls;
            if let Err(error) = endpoint.set_tls(Some(self.tls.clone())) {
                tracing::error!(%error, "the old certificate stays in use");
            }
        }
        match endpoint.accept(incoming, now, &settings.protocol.quic, outbox.buffer()) {
            Ok((handle, quic)) => {
                let mut h3 = larkwire_h3::Connection::new(quic, settings.protocol, now);
                if self.handshakes.can_afford_to_wait(self.dispatcher.handshaking()) {
                    h3.wait_long_for_handshake();
                }
                self.dispatcher.insert(Connection::new(self.driver.insert(handle, h3), account, now));
            }
            Err(error) => {
                tracing::debug!(cause = ?error.cause, "a handshake failed");
                error.response.into_iter().for_each(|response| outbox.push(response, None));
            }
        }
    }
}

/// Gives a datagram to its connection or to the new server, or returns the attempt to start a connection.
fn route(
    router: &mut Router,
    farewell: &mut Option<Farewell>,
    now: Instant,
    origin: Origin,
    payload: &mut [u8],
) -> Option<Incoming> {
    if let Some(farewell) = farewell
        && (farewell.is_finished() || !router.endpoint.knows(origin.remote, payload))
    {
        farewell.outlet.pass(origin, payload);
        return None;
    }
    router.route(now, origin, payload)
}
