//! One connection's state machine, and the tasks that wait on it.

use std::panic::{self, AssertUnwindSafe};
use std::sync::Arc;
use std::task::Waker;
use std::time::Instant;

use larkwire_h3::quic::ConnectionHandle;
use larkwire_h3::{ConnectionError, Event, Field, StreamId};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;

use super::{WakeQueue, now};
use crate::{Error, ErrorKind, Outcome};

/// A connection, as its driver and its requests share it.
///
/// The lock belongs to this connection alone. On a server everyone who takes it runs on one thread, so it is
/// there only to let a [`Body`](crate::Body) be `Send`.
pub struct Session {
    pub handle: ConnectionHandle,
    state: Mutex<State>,
    woken: Arc<WakeQueue<ConnectionHandle>>,
}

pub struct State {
    pub h3: larkwire_h3::Connection,
    pub phase: Phase,
    /// A slot lives as long as either half of its stream is held.
    pub(super) slots: FxHashMap<StreamId, Slot>,
    /// Whether the driver already means to visit this connection.
    queued: bool,
    /// A panic has left the state machine unfit to call.
    pub wrecked: bool,
}

#[derive(Clone, Debug)]
pub enum Phase {
    Handshaking,
    Open,
    GoingAway,
    Closed(ConnectionError),
}

/// What the driver keeps for the two halves of a request stream until they next look.
#[derive(Default)]
pub(super) struct Slot {
    pub(super) head: Option<Head>,
    pub(super) failure: Option<Error>,
    pub(super) send_stopped: bool,
    pub(super) has_upload_failed: bool,
    /// An interim response has said that the server is sick.
    pub(super) is_told_sick: bool,
    pub(super) reader: Option<Waker>,
    pub(super) writer: Option<Waker>,
    pub(super) halves: u8,
}

/// A message's header section.
pub struct Head {
    pub fields: Vec<Field>,
    /// Whether the message has no body.
    pub end: bool,
    /// What the request is.
    pub profile: larkwire_h3::Profile,
}

/// What the owner of a driver is told about a connection.
pub enum Notice {
    /// The phase has changed, or there is room for another request.
    Status,
    /// The peer has opened a request.
    Request(StreamId, Head),
    /// A bulk request has been rejected unread.
    Refused,
    /// A request has failed or been cancelled by the peer.
    Failed,
    /// The driver has finished a visit.
    Advanced,
    /// The connection has drained, and its handle may be used again.
    Gone,
}

impl Session {
    pub(super) fn new(
        handle: ConnectionHandle,
        h3: larkwire_h3::Connection,
        woken: Arc<WakeQueue<ConnectionHandle>>,
    ) -> Self {
        let state = State {
            h3,
            phase: Phase::Handshaking,
            slots: FxHashMap::default(),
            queued: false,
            wrecked: false,
        };
        Self { handle, state: Mutex::new(state), woken }
    }

    /// For looking, or for changes that leave nothing to send.
    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    /// The same after a wait, in which a busy worker has lost the connection from the processor's cache.
    pub(super) fn lock_cold(&self) -> MutexGuard<'_, State> {
        larkwire_h3::prefetch(self);
        let state = self.lock();
        state.h3.quic().prefetch();
        state
    }

    /// Changes the state machine, and has the driver send what comes of it.
    pub fn update<T>(&self, change: impl FnOnce(&mut State, Instant) -> T) -> T {
        let mut state = self.lock();
        let result = state.guard(|state| change(state, now()));
        let is_news = state.enqueue();
        drop(state);
        if is_news {
            self.woken.push(self.handle);
        }
        result.unwrap_or_else(|panic| panic::resume_unwind(panic))
    }

    pub fn wake_driver(&self) {
        self.update(|_, _| ());
    }
}

impl State {
    /// Whether any task still holds a stream.
    pub fn has_streams(&self) -> bool {
        !self.slots.is_empty()
    }

    /// As [`larkwire_h3::Connection::rest`].
    pub fn rest(&mut self) {
        self.slots.shrink_to_fit();
        if !self.wrecked {
            // The driver removes a wreck at its next packet or timer.
            let _ = self.guard(|state| state.h3.rest());
        }
    }

    /// Runs `change`. If it panics, this connection ends and no other.
    pub(super) fn guard<T>(&mut self, change: impl FnOnce(&mut Self) -> T) -> std::thread::Result<T> {
        panic::catch_unwind(AssertUnwindSafe(|| change(self))).inspect_err(|_| self.wreck())
    }

    /// Fails every stream, without the state machine's help.
    pub(super) fn wreck(&mut self) {
        (self.wrecked, self.phase) = (true, Phase::Closed(ConnectionError::Closed));
        let error =
            Error::new(Outcome::OutcomeUnknown, ErrorKind::ConnectionLost, "a bug ended the connection");
        for id in self.slots.keys().copied().collect::<Vec<_>>() {
            self.fail(id, error.clone());
        }
    }

    /// Marks the connection as waiting for the driver, and says whether it was not already.
    pub(super) fn enqueue(&mut self) -> bool {
        !std::mem::replace(&mut self.queued, true)
    }

    pub(super) fn dequeue(&mut self) {
        self.queued = false;
    }

    /// Hands events to the streams that wait for them, until one concerns the driver's owner.
    pub(super) fn dispatch(&mut self) -> Option<Notice> {
        loop {
            match self.h3.poll()? {
                Event::Head { id, fields, end, profile, .. } => {
                    let head = Head { fields, end, profile };
                    if id.initiator() != self.h3.quic().side() {
                        return Some(Notice::Request(id, head));
                    }
                    self.with_slot(id, |slot| {
                        slot.head = Some(head);
                        wake(&mut slot.reader);
                    });
                }
                Event::Refused => return Some(Notice::Refused),
                Event::Interim { id, fields } => {
                    if fields.iter().any(|field| field.name == crate::sickness::SICK.as_str()) {
                        self.with_slot(id, |slot| {
                            slot.is_told_sick = true;
                            wake(&mut slot.reader);
                        });
                    }
                }
                Event::Readable(id) => self.with_slot(id, |slot| wake(&mut slot.reader)),
                Event::Writable(id) => self.with_slot(id, |slot| wake(&mut slot.writer)),
                Event::UploadFailed(id) => self.with_slot(id, |slot| slot.has_upload_failed = true),
                Event::SendStopped(id) => self.with_slot(id, |slot| {
                    slot.send_stopped = true;
                    wake(&mut slot.writer);
                }),
                Event::Failed { id, failure } => {
                    self.fail(id, failure.into());
                    return Some(Notice::Failed);
                }
                Event::Ready | Event::Redial => return Some(Notice::Status),
                Event::Connected if matches!(self.phase, Phase::Handshaking) => {
                    return self.enter(Phase::Open);
                }
                Event::Connected => {}
                Event::GoingAway => return self.enter(Phase::GoingAway),
                Event::Closed(error) => {
                    // A response that has arrived stays readable, but nothing more can be sent.
                    for slot in self.slots.values_mut() {
                        slot.send_stopped = true;
                        wake(&mut slot.writer);
                        wake(&mut slot.reader);
                    }
                    return self.enter(Phase::Closed(error));
                }
            }
        }
    }

    /// Ends both halves of a stream. The first failure is the one that they report.
    pub(super) fn fail(&mut self, id: StreamId, error: Error) {
        self.with_slot(id, |slot| {
            slot.failure.get_or_insert(error);
            slot.send_stopped = true;
            wake(&mut slot.reader);
            wake(&mut slot.writer);
        });
    }

    fn enter(&mut self, phase: Phase) -> Option<Notice> {
        self.phase = phase;
        Some(Notice::Status)
    }

    fn with_slot(&mut self, id: StreamId, change: impl FnOnce(&mut Slot)) {
        self.slots.get_mut(&id).map(change);
    }
}

fn wake(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}
