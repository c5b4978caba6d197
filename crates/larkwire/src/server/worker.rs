//! One core's share of a server: its socket, its HTTP/3 connections, and the loop that serves them.

use std::future::{pending, poll_fn};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use larkwire_proto::quic::{Endpoint, Incoming};
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::Common;
use super::admission::Share;
use super::batching::Batching;
use super::exchange::Exchange;
use super::handshake_queue::{Decision, HandshakeQueue};
use super::memory::{self, Holder, Level};
use super::phone::Phone;
use super::steering::Steering;
use crate::driver::{self, Driver, Notice, Phase};
use crate::net::{Datagram, Socket};

/// How much of a turn may go to handshakes before the phones already here are served again.
const HANDSHAKE_SLICE: Duration = Duration::from_millis(1);
/// A strained worker runs a connection's timers no more often. An acknowledgement then waits for the response, and
/// a pacer sends fewer and longer bursts. It is less than a client allows before it suspects the edge.
const STRAINED_TIMER_GAP: Duration = Duration::from_millis(80);
/// What a connection that has been busy keeps while it is idle, as a counting allocator sees it.
const CONNECTION_BYTES: usize = 128 * 1024;
const SWEEP_GAP: Duration = Duration::from_millis(500);

/// What a worker is built from.
pub(super) struct Parts {
    pub(super) index: usize,
    pub(super) endpoint: Endpoint,
    pub(super) common: Arc<Common>,
    pub(super) share: Arc<Share>,
    pub(super) steering: Steering,
    /// Where each worker takes the packets that reached another.
    pub(super) siblings: Arc<[mpsc::Sender<Datagram>]>,
    pub(super) strays: mpsc::Receiver<Datagram>,
    pub(super) serving: TaskTrackerToken,
}

pub(super) struct Worker {
    index: usize,
    driver: Driver,
    common: Arc<Common>,
    share: Arc<Share>,
    steering: Steering,
    siblings: Arc<[mpsc::Sender<Datagram>]>,
    strays: mpsc::Receiver<Datagram>,
    /// Dropped once a drain has left no connection.
    serving: Option<TaskTrackerToken>,
    draining: bool,
    /// The TLS configuration that the endpoint has.
    tls: Arc<rustls::ServerConfig>,
    handshakes: HandshakeQueue,
    /// Only where the worker has a thread to itself.
    batching: Option<Batching>,
    phones: FxHashMap<usize, Phone>,
    datagrams: Vec<Datagram>,
    admitted: Vec<Exchange>,
    /// When silent connections may next be looked for.
    next_sweep: Instant,
}

impl Worker {
    pub(super) fn new(parts: Parts, socket: Box<dyn Socket>, batching: Option<Batching>) -> Self {
        let Parts { index, endpoint, common, share, steering, siblings, strays, serving } = parts;
        let tls = common.settings.lock().quic_tls.clone();
        Self {
            index,
            driver: Driver::new(endpoint, socket),
            handshakes: HandshakeQueue::new(share.budget.limit()),
            batching,
            common,
            share,
            steering,
            siblings,
            strays,
            serving: Some(serving),
            draining: false,
            tls,
            phones: FxHashMap::default(),
            datagrams: Vec::new(),
            admitted: Vec::new(),
            next_sweep: driver::now(),
        }
    }

    /// Serves until the server is dropped. `start` gives each request a task.
    pub(super) async fn run(mut self, mut start: impl FnMut(Exchange)) {
        let share = self.share.clone();
        let _keeper = AbortOnDropHandle::new(tokio::spawn(async move { share.queue.keep().await }));
        // Polling a token takes its lock, so each worker has tokens of its own.
        let (draining, closing) = (self.common.draining.child_token(), self.common.closing.child_token());
        let stopping = self.common.stopping.child_token();
        let life = async {
            self.serve_until(draining.cancelled(), &mut start).await;
            self.draining = true;
            for phone in self.phones.values() {
                phone.session.update(|state, now| state.h3.go_away(now));
            }
            self.serve_until(closing.cancelled(), &mut start).await;
            for phone in self.phones.values() {
                phone.session.update(|state, now| state.h3.close(now));
            }
            // One more turn tells the clients.
            self.serve_until(tokio::task::yield_now(), &mut start).await;
            self.serving = None;
            self.serve_until(pending(), &mut start).await;
        };
        stopping.run_until_cancelled(life).await;
    }

    async fn serve_until(&mut self, until: impl Future<Output = ()>, start: &mut impl FnMut(Exchange)) {
        let mut until = pin!(until);
        poll_fn(|cx| {
            if until.as_mut().poll(cx).is_ready() {
                return Poll::Ready(());
            }
            self.turn(cx);
            self.admitted.drain(..).for_each(&mut *start);
            if self.draining && self.phones.is_empty() {
                self.serving = None;
            }
            Poll::Pending
        })
        .await;
    }

    /// Takes in what has arrived, starts some handshakes, and sends all that is due.
    fn turn(&mut self, cx: &mut Context<'_>) {
        self.receive(cx);
        self.shake_hands(cx);
        let now = driver::now();
        let strained = self.share.queue.is_strained(now);
        let Self { driver, phones, share, handshakes, admitted, batching, .. } = self;
        driver.timer_gap = if strained { STRAINED_TIMER_GAP } else { Duration::ZERO };
        driver.outbox.gathers = batching.as_ref().is_some_and(|batching| batching.is_crowded(now));
        driver.advance(cx, now, |session, state, notice| {
            let Some(phone) = phones.get_mut(&session.handle.0) else { return };
            let closed = matches!(state.phase, Phase::Closed(_));
            if phone.handshaking && (closed || !state.h3.quic().is_handshaking()) {
                let failed = state.h3.quic().is_closed() || closed;
                phone.handshaking = false;
                handshakes.handshaking -= 1;
                share.tally.count(|stats| stats.handshakes += u64::from(!failed));
            }
            match notice {
                Notice::Request(id, head) => admitted.extend(phone.admit(share, state, now, id, head)),
                Notice::Refused => share.count_shed(false),
                Notice::Failed => phone.standing.on_cancel(now),
                Notice::Advanced => {
                    phone.standing.account.settle(&mut state.h3);
                    // A late acknowledgement is then the worker's own doing, and copies would make it later.
                    state.h3.quic_mut().pause_repair(strained);
                    batching.iter_mut().for_each(|batching| batching.on_visit(now, session.handle));
                }
                Notice::Status => {}
                Notice::Gone => {
                    share.tally.retire(session, &state.h3.stats());
                    share.tally.count(|stats| stats.panics += u64::from(state.wrecked));
                    phones.remove(&session.handle.0);
                }
            }
        });
        self.make_room(now, Level::Breach, 0);
    }

    /// Closes connections if `wanted` more bytes would pass `level`. Only a breach closes any that are not silent.
    fn make_room(&mut self, now: Instant, level: Level, wanted: usize) {
        let (budget, is_breach) = (&self.share.budget, matches!(level, Level::Breach));
        if budget.excess(level, wanted) <= budget.leaving() || !is_breach && now < self.next_sweep {
            return;
        }
        self.next_sweep = now + SWEEP_GAP;
        let holders = self.phones.values().filter(|it| !it.standing.account.is_evicted()).map(|phone| {
            let silent_for = now.saturating_duration_since(phone.session.lock().h3.silent_since());
            Holder { bytes: phone.standing.account.bytes(), silent_for, connection: phone }
        });
        // Each search visits every connection, so it frees enough for a while.
        let bytes = budget.excess(level, wanted + budget.limit() / 16).saturating_sub(budget.leaving());
        for phone in memory::choose_victims(holders.collect(), bytes, is_breach) {
            phone.standing.account.evict();
            phone.session.update(|state, now| state.h3.close(now));
            self.share.tally.count(|stats| stats.evicted_connections += 1);
        }
    }

    fn receive(&mut self, cx: &mut Context<'_>) {
        let mut datagrams = std::mem::take(&mut self.datagrams);
        self.driver.receive(cx, &mut datagrams);
        self.share.queue.on_packets(datagrams.len());
        while self.strays.poll_recv_many(cx, &mut datagrams, usize::MAX).is_ready() {}
        let now = driver::now();
        for datagram in datagrams.drain(..) {
            // Here, another worker's packet would be answered with a valid reset.
            let owner = self.steering.worker_of(&datagram.payload);
            if owner != self.index {
                self.share.tally.count(|stats| stats.stray_packets += 1);
                let _ = self.siblings[owner].try_send(datagram);
            } else if let Some(incoming) = self.driver.route(cx, now, datagram)
                && let Some(decision) = self.handshakes.push(now, incoming, self.share.is_overloaded())
            {
                self.carry_out(cx, now, decision);
            }
        }
        self.datagrams = datagrams;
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
        let Driver { endpoint, outbox, .. } = &mut self.driver;
        match decision {
            Decision::Accept(incoming) => {
                // This reads a stranger's first packets, which must not be able to stop the worker.
                if catch_unwind(AssertUnwindSafe(|| self.accept(cx, now, incoming))).is_err() {
                    self.share.tally.count(|stats| stats.panics += 1);
                }
            }
            Decision::Retry(incoming) => {
                if let Some(retry) = endpoint.retry(incoming, now, outbox.buffer()) {
                    outbox.send(cx, retry);
                    self.share.tally.count(|stats| stats.retries += 1);
                }
            }
            Decision::Ignore(incoming) => {
                endpoint.ignore(incoming);
                self.share.tally.count(|stats| stats.refused_connections += 1);
            }
        }
    }

    fn accept(&mut self, cx: &mut Context<'_>, now: Instant, incoming: Incoming) {
        self.make_room(now, Level::Connections, CONNECTION_BYTES + self.share.budget.limit() / 32);
        let account = if self.draining { None } else { self.share.budget.open(CONNECTION_BYTES) };
        let Driver { endpoint, outbox, .. } = &mut self.driver;
        let settings = self.common.settings.lock().clone();
        let config = settings.protocol;
        let Some(account) = account else {
            let refusal = endpoint.refuse(incoming, outbox.buffer());
            refusal.into_iter().for_each(|refusal| outbox.send(cx, refusal));
            return self.share.tally.count(|stats| stats.refused_connections += 1);
        };
        if !Arc::ptr_eq(&self.tls, &settings.quic_tls) {
            self.tls = settings.quic_tls;
            if let Err(error) = endpoint.set_tls(Some(self.tls.clone())) {
                tracing::error!(%error, "the old certificate stays in use");
            }
        }
        match endpoint.accept(incoming, now, &config.quic, outbox.buffer()) {
            Ok((handle, quic)) => {
                let session =
                    self.driver.insert(handle, larkwire_proto::Connection::new(quic, config.clone(), now));
                self.share.tally.register(&session);
                self.phones.insert(handle.0, Phone::new(session, account, self.common.mapped, now));
                self.handshakes.handshaking += 1;
            }
            Err(error) => {
                tracing::debug!(cause = ?error.cause, "a handshake failed");
                error.response.into_iter().for_each(|response| outbox.send(cx, response));
            }
        }
    }
}
