//! Runs HTTP/3 state machines on a socket. A client and a server's worker are each one [`Driver`].
//!
//! The driver's task owns the socket, the endpoint and the timers. Each connection is a [`Session`], which
//! the driver shares only with the requests on that connection. A request changes the state machine itself
//! and rings the [`Bell`], and the driver then sends what every request has written in the meantime, so
//! neighbours share packets and system calls, and no body passes through a channel.
//!
//! A busy worker finds a connection's state gone from the cache each time. So packets, timers and rings only put
//! it in line, and one visit then deals with them all.
//!
//! A panic in one connection's state machine ends that connection alone.

mod bell;
mod outbox;
mod session;
mod stream;

use std::collections::{BTreeSet, VecDeque};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use larkwire_proto::quic::{ConnectionHandle, DatagramEvent, Endpoint, Incoming};
use tokio::time::Sleep;

use self::bell::Bell;
pub(crate) use self::outbox::Outbox;
pub(crate) use self::session::{Head, Notice, Phase, Session, State};
pub(crate) use self::stream::{Receiver, Sender};
use crate::net::{Datagram, Socket};

/// How many datagrams a turn takes in before it lets other tasks run.
/// The more it takes, the more of them share a visit to their connection, so a backlog makes each one cheaper.
pub(crate) const DATAGRAMS_PER_TURN: usize = 4096;
/// How many transmits one connection gets before the next has its turn.
const TRANSMITS_PER_TURN: usize = 8;
/// How late a connection's timers may be while the socket is full.
const HELD_TIMER: Duration = Duration::from_millis(20);

/// The clock, which tokio's tests can pause.
pub(crate) fn now() -> Instant {
    tokio::time::Instant::now().into_std()
}

/// Asks for another turn after the runtime has polled its sockets. A plain wake-up would let a busy driver take
/// dozens of turns while backends' answers lie unseen.
pub(crate) fn yield_turn(cx: &mut Context<'_>) {
    let _ = pin!(tokio::task::yield_now()).poll(cx);
}

/// One socket and the connections on it.
pub(crate) struct Driver {
    pub(crate) endpoint: Endpoint,
    pub(crate) outbox: Outbox,
    /// Indexed by the endpoint's handles, which are dense.
    entries: Vec<Option<Entry>>,
    bell: Arc<Bell>,
    /// Connections that may have events or packets to hand out.
    ready: VecDeque<ConnectionHandle>,
    /// Connections that had more to hand out than one visit takes.
    unfinished: Vec<ConnectionHandle>,
    /// Connections that wait for the socket to take packets again.
    held: BTreeSet<ConnectionHandle>,
    /// Every connection's next deadline. One `alarm` serves them all.
    timers: BTreeSet<(Instant, ConnectionHandle)>,
    alarm: Pin<Box<Sleep>>,
    /// How long after a visit a connection's timers are left to wait for the next one.
    pub(crate) timer_gap: Duration,
}

struct Entry {
    session: Arc<Session>,
    timer: Option<Instant>,
    /// The packets that have arrived since the last visit.
    inbox: Vec<Datagram>,
    in_line: bool,
}

enum Visit {
    Lives { timer: Option<Instant> },
    Drained,
}

impl Driver {
    pub(crate) fn new(endpoint: Endpoint, socket: Box<dyn Socket>) -> Self {
        Self {
            endpoint,
            outbox: Outbox::new(socket),
            entries: Vec::new(),
            bell: Arc::default(),
            ready: VecDeque::new(),
            unfinished: Vec::new(),
            held: BTreeSet::new(),
            timers: BTreeSet::new(),
            timer_gap: Duration::ZERO,
            alarm: Box::pin(tokio::time::sleep_until(now().into())),
        }
    }

    /// Starts to drive a connection that the endpoint has just made.
    pub(crate) fn insert(
        &mut self,
        handle: ConnectionHandle,
        h3: larkwire_proto::Connection,
    ) -> Arc<Session> {
        let session = Arc::new(Session::new(handle, h3, self.bell.clone()));
        if self.entries.len() <= handle.0 {
            self.entries.resize_with(handle.0 + 1, || None);
        }
        self.entries[handle.0] = Some(Entry::new(session.clone(), None));
        session.wake_driver();
        session
    }

    /// Reads the socket, up to a turn's worth.
    pub(crate) fn receive(&mut self, cx: &mut Context<'_>, out: &mut Vec<Datagram>) {
        while out.len() < DATAGRAMS_PER_TURN {
            match self.outbox.socket.poll_recv(cx, out) {
                Poll::Ready(Ok(())) => {}
                Poll::Ready(Err(error)) => return tracing::debug!(%error, "the socket has failed"),
                Poll::Pending => return,
            }
        }
        yield_turn(cx);
    }

    /// Keeps a datagram for its connection's next visit, or returns the attempt to start one.
    pub(crate) fn route(
        &mut self,
        cx: &mut Context<'_>,
        now: Instant,
        datagram: Datagram,
    ) -> Option<Incoming> {
        match self.endpoint.handle(
            now,
            datagram.path(),
            datagram.codepoint(),
            &datagram.payload,
            self.outbox.buffer(),
        )? {
            DatagramEvent::NewConnection(incoming) => return Some(incoming),
            DatagramEvent::Response(transmit) => self.outbox.send(cx, transmit),
            DatagramEvent::Connection(handle) => {
                let entry = self.entries.get_mut(handle.0)?.as_mut()?;
                entry.inbox.push(datagram);
                entry.line_up(handle, &mut self.ready);
            }
        }
        None
    }

    /// Fires timers, wakes requests and sends packets. What needs the owner's attention goes to `notify`.
    pub(crate) fn advance(
        &mut self,
        cx: &mut Context<'_>,
        now: Instant,
        mut notify: impl FnMut(&Arc<Session>, &mut State, Notice),
    ) {
        let mut line_up = |handle: ConnectionHandle| {
            self.entries[handle.0].iter_mut().for_each(|entry| entry.line_up(handle, &mut self.ready));
        };
        self.timers.iter().take_while(|(due, _)| *due <= now).for_each(|&(_, handle)| line_up(handle));
        self.unfinished.drain(..).for_each(&mut line_up);
        self.bell.answer(cx.waker(), &mut line_up);
        if self.outbox.flush(cx) {
            std::mem::take(&mut self.held).into_iter().for_each(line_up);
        }
        while let Some(handle) = self.ready.pop_front() {
            self.advance_one(cx, now, handle, &mut notify);
        }
        // Once blocked, only the next turn's flush may clear the way, as it also frees those who are held.
        if !self.outbox.is_blocked() {
            self.outbox.flush(cx);
        }
        if !self.unfinished.is_empty() || self.set_alarm(cx) {
            yield_turn(cx);
        }
    }

    fn advance_one(
        &mut self,
        cx: &mut Context<'_>,
        now: Instant,
        handle: ConnectionHandle,
        notify: &mut impl FnMut(&Arc<Session>, &mut State, Notice),
    ) {
        let Some(Entry { session, timer: old_timer, inbox, .. }) = self.entries[handle.0].take() else {
            return;
        };
        session.prefetch();
        let mut state = session.lock();
        state.dequeue();
        let mut notify = |state: &mut State, notice| notify(&session, state, notice);
        let visit = |state: &mut State| {
            for mut datagram in inbox {
                state.h3.handle_datagram(now, datagram.path(), datagram.codepoint(), &mut datagram.payload);
                while let Some(notice) = state.dispatch() {
                    notify(state, notice);
                }
            }
            // A timer that has been put off runs with whatever brings a visit first.
            if old_timer.is_some_and(|due| due <= now + self.timer_gap) {
                state.h3.handle_timeout(now);
            }
            self.visit(cx, handle, state, &mut notify)
        };
        let visit = (!state.wrecked).then(|| state.guard(visit));
        let (gone, timer) = match visit {
            Some(Ok(Visit::Lives { timer })) => (false, timer),
            Some(Ok(Visit::Drained)) => (true, None),
            Some(Err(_)) | None => {
                notify(&mut state, Notice::Status);
                (true, None)
            }
        };
        if gone {
            // The peer's next packet, if there is one, will be answered with a stateless reset.
            self.endpoint.remove(handle);
            notify(&mut state, Notice::Gone);
        }
        drop(state);
        if timer != old_timer {
            if let Some(old) = old_timer {
                self.timers.remove(&(old, handle));
            }
            self.timers.extend(timer.map(|timer| (timer, handle)));
        }
        self.entries[handle.0] = (!gone).then(|| Entry::new(session, timer));
    }

    /// Takes all that one state machine has to hand out.
    fn visit(
        &mut self,
        cx: &mut Context<'_>,
        handle: ConnectionHandle,
        state: &mut State,
        notify: &mut impl FnMut(&mut State, Notice),
    ) -> Visit {
        let now = now();
        while let Some(notice) = state.dispatch() {
            notify(state, notice);
        }
        self.endpoint.update(now, handle, state.h3.quic_mut());
        let mut again = self.transmit(cx, now, handle, state);
        // Sending can raise events of its own, and acting on those can leave more to send.
        while let Some(notice) = state.dispatch() {
            notify(state, notice);
            again = true;
        }
        if state.h3.quic().is_drained() {
            return Visit::Drained;
        }
        notify(state, Notice::Advanced);
        self.unfinished.extend(again.then_some(handle));
        // What a held connection could not send stays due, and must not keep the task spinning.
        let soonest =
            now + self.timer_gap.max(if self.outbox.is_blocked() { HELD_TIMER } else { Duration::ZERO });
        Visit::Lives { timer: state.h3.poll_timeout().map(|timer| timer.max(soonest)) }
    }

    /// Sends a turn's worth of packets, and says whether there may be more.
    fn transmit(
        &mut self,
        cx: &mut Context<'_>,
        now: Instant,
        handle: ConnectionHandle,
        state: &mut State,
    ) -> bool {
        for _ in 0..TRANSMITS_PER_TURN {
            if self.outbox.is_blocked() {
                self.held.insert(handle);
                return false;
            }
            let segments = self.outbox.max_segments();
            let Some(transmit) = state.h3.poll_transmit(now, segments, self.outbox.buffer()) else {
                return false;
            };
            self.outbox.send(cx, transmit);
        }
        true
    }

    /// Arranges a wake-up for the first deadline, and says whether it has already passed.
    fn set_alarm(&mut self, cx: &mut Context<'_>) -> bool {
        let Some(&(first, _)) = self.timers.first() else { return false };
        if self.alarm.deadline().into_std() != first {
            self.alarm.as_mut().reset(first.into());
        }
        self.alarm.as_mut().poll(cx).is_ready()
    }
}

impl Entry {
    fn new(session: Arc<Session>, timer: Option<Instant>) -> Self {
        Self { session, timer, inbox: Vec::new(), in_line: false }
    }

    fn line_up(&mut self, handle: ConnectionHandle, ready: &mut VecDeque<ConnectionHandle>) {
        if !std::mem::replace(&mut self.in_line, true) {
            ready.push_back(handle);
        }
    }
}

impl Drop for Driver {
    /// No request may be left waiting for a driver that is gone, and peers are told if the socket allows.
    fn drop(&mut self) {
        for entry in self.entries.iter().flatten() {
            let _ = entry.session.lock().guard(|state| state.h3.close(now()));
        }
        let mut cx = Context::from_waker(std::task::Waker::noop());
        self.outbox.gathers = false;
        for index in 0..self.entries.len() {
            self.advance_one(&mut cx, now(), ConnectionHandle(index), &mut |_, _, _| {});
        }
    }
}
