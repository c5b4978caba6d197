//! Runs HTTP/3 state machines on a socket. A client and a server's worker are each one [`Driver`].
//!
//! The driver's task owns the socket, the endpoint and the timers. Each connection is a [`Session`], which
//! the driver shares only with the requests on that connection. A request changes the state machine itself
//! and joins the [`WakeQueue`], and the driver then sends what every request has written in the meantime, so
//! neighbours share packets and system calls, and no body passes through a channel.
//!
//! A turn is [`Driver::begin`], then [`Driver::receive`] and [`Driver::visit_ready`] for each batch of datagrams,
//! and then [`Driver::end`].
//!
//! A panic in one connection's state machine ends that connection alone.

mod outbox;
mod session;
mod stream;
mod timers;
mod wake_queue;

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use larkwire_h3::quic::{ConnectionHandle, DatagramEvent, Endpoint, Incoming};
use parking_lot::MutexGuard;
use tokio::time::Sleep;

pub use self::outbox::Outbox;
pub use self::session::{Head, Notice, Phase, Session, State};
pub use self::stream::{Receiver, Sender};
use self::timers::Timers;
pub use self::wake_queue::WakeQueue;
use crate::net::{Origin, Socket};

/// How many datagrams a turn takes in before it lets other tasks run. An interactive request takes three turns.
pub const DATAGRAMS_PER_TURN: usize = 256;
/// How many transmits one connection gets before the next has its turn.
const TRANSMITS_PER_TURN: usize = 8;
/// How late a connection's timers may be while the socket is full.
const HELD_TIMER: Duration = Duration::from_millis(20);

/// The clock, which tokio's tests can pause.
pub fn now() -> Instant {
    tokio::time::Instant::now().into_std()
}

/// Asks for another turn after the runtime has polled its sockets. A plain wake-up would let a busy driver take
/// dozens of turns while backends' answers lie unseen.
pub fn yield_turn(cx: &mut Context<'_>) {
    let _ = pin!(tokio::task::yield_now()).poll(cx);
}

/// One socket and the connections on it.
pub struct Driver {
    socket: Box<dyn Socket>,
    pub router: Router,
    woken: Arc<WakeQueue<ConnectionHandle>>,
    /// Connections that had more to hand out than one visit takes.
    unfinished: Vec<ConnectionHandle>,
    /// Connections that wait for the socket to take packets again.
    held: Vec<ConnectionHandle>,
    /// Connections whose packets made the socket panic.
    wrecked: Vec<ConnectionHandle>,
    timers: Timers,
    /// One serves all of the timers.
    alarm: Pin<Box<Sleep>>,
    /// How long after a visit a connection's timers are left to wait for the next one.
    pub timer_gap: Duration,
    batch: Vec<ConnectionHandle>,
}

/// The part of a driver that takes datagrams in.
pub struct Router {
    pub endpoint: Endpoint,
    pub outbox: Outbox,
    /// Indexed by the endpoint's handles, which are dense.
    entries: Vec<Option<Entry>>,
    /// Connections that may have events or packets to hand out.
    ready: VecDeque<ConnectionHandle>,
}

/// Whoever runs a driver.
pub trait Owner {
    /// Something needs its attention. The connection is locked.
    fn notice(&mut self, session: &Arc<Session>, state: &mut State, notice: Notice);

    /// Follows each [`Notice::Request`], with the connection unlocked.
    fn after_request(&mut self) {}
}

impl<F: FnMut(&mut State, Notice)> Owner for F {
    fn notice(&mut self, _: &Arc<Session>, state: &mut State, notice: Notice) {
        self(state, notice);
    }
}

struct Entry {
    session: Arc<Session>,
    is_ready: bool,
    is_held: bool,
}

enum Visit {
    Lives { timer: Option<Instant> },
    Drained,
}

impl Driver {
    pub fn new(endpoint: Endpoint, socket: Box<dyn Socket>) -> Self {
        let outbox = Outbox::new(&*socket);
        Self {
            socket,
            router: Router { endpoint, outbox, entries: Vec::new(), ready: VecDeque::new() },
            woken: Arc::default(),
            unfinished: Vec::new(),
            held: Vec::new(),
            wrecked: Vec::new(),
            timers: Timers::default(),
            timer_gap: Duration::ZERO,
            alarm: Box::pin(tokio::time::sleep_until(now().into())),
            batch: Vec::new(),
        }
    }

    /// Starts to drive a connection that the endpoint has just made.
    pub fn insert(&mut self, handle: ConnectionHandle, h3: larkwire_h3::Connection) -> Arc<Session> {
        let session = Arc::new(Session::new(handle, h3, self.woken.clone()));
        let entries = &mut self.router.entries;
        if entries.len() <= handle.0 {
            entries.resize_with(handle.0 + 1, || None);
        }
        entries[handle.0] = Some(Entry { session: session.clone(), is_ready: false, is_held: false });
        self.router.line_up(handle);
        session
    }

    /// Closes a connection and forgets it at once, unless it must first tell its client of a write. If the peer misses
    /// the close, its next packet gets a stateless reset.
    pub fn evict(&mut self, cx: &mut Context<'_>, handle: ConnectionHandle, owner: &mut impl Owner) {
        let Some(entry) = &self.router.entries[handle.0] else { return };
        let is_telling = entry.session.lock().guard(|state| {
            state.h3.close(now());
            !state.h3.quic().is_closed()
        });
        self.visit(cx, handle, !is_telling.unwrap_or(false), owner);
    }

    /// Carries on through another socket.
    pub fn replace_socket(&mut self, socket: Box<dyn Socket>) {
        (self.router.outbox, self.socket) = (Outbox::new(&*socket), socket);
    }

    /// Lines up the connections that have something to do, packets aside.
    pub fn begin(&mut self, cx: &mut Context<'_>, now: Instant) {
        while let Some(index) = self.timers.pop_due(now) {
            self.router.line_up(ConnectionHandle(index));
        }
        self.unfinished.drain(..).for_each(|handle| self.router.line_up(handle));
        self.line_up_woken();
        self.wrecked.extend(self.router.outbox.flush(&mut *self.socket, cx));
        if !self.router.outbox.is_blocked() {
            for handle in self.held.drain(..) {
                self.router.entries[handle.0].iter_mut().for_each(|entry| entry.is_held = false);
                self.router.line_up(handle);
            }
        }
    }

    /// Shows one batch of datagrams to `take`, which [routes](Router::route) them, and says how many there were.
    pub fn receive(
        &mut self,
        cx: &mut Context<'_>,
        mut take: impl FnMut(&mut Router, Origin, &mut [u8]),
    ) -> usize {
        let mut count = 0;
        let received = self.socket.poll_recv_in_place(cx, &mut |origin, payload| {
            count += 1;
            take(&mut self.router, origin, payload);
        });
        if let Poll::Ready(Err(error)) = received {
            tracing::debug!(%error, "the socket has failed");
        }
        count
    }

    /// Runs the timers, wakes the requests and builds the packets of each connection that is lined up.
    pub fn visit_ready(&mut self, cx: &mut Context<'_>, owner: &mut impl Owner) {
        while let Some(handle) = self.router.ready.pop_front() {
            if let Some(next) =
                self.router.ready.front().and_then(|next| self.router.entries[next.0].as_ref())
            {
                larkwire_h3::prefetch(&*next.session);
            }
            self.visit(cx, handle, false, owner);
        }
    }

    /// Sends all that is left, and arranges for the next turn.
    pub fn end(&mut self, cx: &mut Context<'_>, owner: &mut impl Owner) {
        self.line_up_woken();
        self.visit_ready(cx, owner);
        self.flush(cx);
        while let Some(handle) = self.wrecked.pop() {
            self.router.entries[handle.0].iter().for_each(|entry| entry.session.lock().wreck());
            self.visit(cx, handle, true, owner);
        }
        if !self.woken.park(cx.waker()) || !self.unfinished.is_empty() || self.set_alarm(cx) {
            yield_turn(cx);
        }
    }

    fn line_up_woken(&mut self) {
        self.woken.take(&mut self.batch);
        self.batch.drain(..).for_each(|handle| self.router.line_up(handle));
    }

    /// Once blocked, only the next turn's beginning may clear the way, as it also frees those who are held.
    fn flush(&mut self, cx: &mut Context<'_>) {
        if !self.router.outbox.is_blocked() {
            self.wrecked.extend(self.router.outbox.flush(&mut *self.socket, cx));
        }
    }

    fn visit(
        &mut self,
        cx: &mut Context<'_>,
        handle: ConnectionHandle,
        is_last: bool,
        owner: &mut impl Owner,
    ) {
        let Some(mut entry) = self.router.entries[handle.0].take() else { return };
        let Entry { session, is_ready, is_held } = &mut entry;
        *is_ready = false;
        let mut state = session.lock();
        state.h3.quic().prefetch();
        let is_fit = !state.wrecked;
        let visit = || self.advance(cx, session, &mut state, owner);
        let visit = is_fit.then(|| catch_unwind(AssertUnwindSafe(visit)));
        if let Some(Ok(Visit::Lives { timer })) = visit.as_ref().filter(|_| !is_last) {
            self.timers.set(handle.0, *timer);
            if self.router.outbox.is_blocked() && !std::mem::replace(is_held, true) {
                self.held.push(handle);
            }
            drop(state);
            self.router.entries[handle.0] = Some(entry);
        } else {
            // The peer's next packet, if there is one, will be answered with a stateless reset.
            self.router.endpoint.remove(handle);
            if !matches!(visit, Some(Ok(_))) {
                state.wreck();
                owner.notice(session, &mut state, Notice::Status);
            }
            self.timers.set(handle.0, None);
            owner.notice(session, &mut state, Notice::Gone);
        }
    }

    /// Takes all that one state machine has to hand out.
    fn advance(
        &mut self,
        cx: &mut Context<'_>,
        session: &Arc<Session>,
        state: &mut MutexGuard<'_, State>,
        owner: &mut impl Owner,
    ) -> Visit {
        let (now, handle) = (now(), session.handle);
        // What the owner changes now leaves in this visit.
        state.enqueue();
        // A timer that has been put off runs with whatever brings a visit first.
        if self.timers.get(handle.0).is_some_and(|due| due <= now + self.timer_gap) {
            state.h3.handle_timeout(now);
        }
        dispatch(session, state, owner);
        state.dequeue();
        self.router.endpoint.update(now, handle, state.h3.quic_mut());
        let mut again = self.transmit(cx, now, handle, state);
        // Sending can raise events of its own, and acting on those can leave more to send.
        again |= dispatch(session, state, owner);
        if state.h3.quic().is_drained() {
            return Visit::Drained;
        }
        owner.notice(session, state, Notice::Advanced);
        self.unfinished.extend(again.then_some(handle));
        // What a held connection could not send stays due, and must not keep the task spinning.
        let held = if self.router.outbox.is_blocked() { HELD_TIMER } else { Duration::ZERO };
        let soonest = now + self.timer_gap.max(held);
        Visit::Lives { timer: state.h3.poll_timeout().map(|timer| timer.max(soonest)) }
    }

    /// Builds a turn's worth of packets, and says whether there may be more.
    fn transmit(
        &mut self,
        cx: &mut Context<'_>,
        now: Instant,
        handle: ConnectionHandle,
        state: &mut State,
    ) -> bool {
        for _ in 0..TRANSMITS_PER_TURN {
            if self.router.outbox.is_full() {
                self.flush(cx);
            }
            let outbox = &mut self.router.outbox;
            if outbox.is_blocked() {
                return false;
            }
            let Some(transmit) = state.h3.poll_transmit(now, outbox.max_segments(), outbox.buffer()) else {
                return false;
            };
            outbox.push(transmit, Some(handle));
        }
        true
    }

    /// Arranges a wake-up for the first deadline, and says whether it has already passed.
    fn set_alarm(&mut self, cx: &mut Context<'_>) -> bool {
        let Some(first) = self.timers.first() else { return false };
        if self.alarm.deadline().into_std() != first {
            self.alarm.as_mut().reset(first.into());
        }
        self.alarm.as_mut().poll(cx).is_ready()
    }
}

impl Router {
    /// Gives a datagram to its connection, or returns the attempt to start one.
    pub fn route(&mut self, now: Instant, origin: Origin, payload: &mut [u8]) -> Option<Incoming> {
        let (path, ecn) = (origin.path(), origin.codepoint());
        match self.endpoint.handle(now, path, ecn, payload, self.outbox.buffer())? {
            DatagramEvent::NewConnection(incoming) => return Some(incoming),
            DatagramEvent::Response(transmit) => self.outbox.push(transmit, None),
            DatagramEvent::Connection(handle) => {
                let entry = self.entries.get(handle.0)?.as_ref()?;
                let mut state = if entry.is_ready { entry.session.lock() } else { entry.session.lock_cold() };
                if !state.wrecked {
                    let _ = state.guard(|state| state.h3.handle_datagram(now, path, ecn, payload));
                }
                drop(state);
                self.line_up(handle);
            }
        }
        None
    }

    /// Answers a datagram that belongs to no connection.
    pub fn reply(&mut self, to: Origin, contents: &[u8]) {
        self.outbox.buffer().extend_from_slice(contents);
        let (destination, src_ip, size) = (to.remote, to.local_ip, contents.len());
        self.outbox.push(
            larkwire_h3::quic::Transmit { destination, ecn: None, size, segment_size: None, src_ip },
            None,
        );
    }

    fn line_up(&mut self, handle: ConnectionHandle) {
        if let Some(entry) = &mut self.entries[handle.0]
            && !std::mem::replace(&mut entry.is_ready, true)
        {
            self.ready.push_back(handle);
        }
    }
}

/// Hands out a connection's events, and says whether any concerned the owner.
fn dispatch(session: &Arc<Session>, state: &mut MutexGuard<'_, State>, owner: &mut impl Owner) -> bool {
    let mut any = false;
    while let Some(notice) = state.dispatch() {
        let is_request = matches!(notice, Notice::Request(..));
        owner.notice(session, state, notice);
        if is_request {
            MutexGuard::unlocked(state, || owner.after_request());
        }
        any = true;
    }
    any
}

impl Drop for Driver {
    /// No request may be left waiting for a driver that is gone, and peers are told if the socket allows.
    fn drop(&mut self) {
        for entry in self.router.entries.iter().flatten() {
            let _ = entry.session.lock().guard(|state| state.h3.close_at_once(now()));
        }
        let mut cx = Context::from_waker(std::task::Waker::noop());
        for index in 0..self.router.entries.len() {
            self.visit(&mut cx, ConnectionHandle(index), false, &mut |_: &mut State, _| {});
        }
        self.flush(&mut cx);
    }
}
