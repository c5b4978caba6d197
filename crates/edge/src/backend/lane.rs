//! One worker's connections to one backend, and the bound on its work there.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::{Context, Waker};
use std::time::Instant;

use parking_lot::Mutex;

use super::connection::Connection;
use super::health::Backend;
use super::http1::Http1;
use super::http2::Http2;
use super::upload::Progress;

/// Only its worker touches a lane, apart from a sweep each second, so its locks are free.
#[repr(align(128))]
pub(crate) struct Lane {
    pub(crate) backend: Arc<Backend>,
    /// Requests that have no response head yet.
    waiting: AtomicUsize,
    /// Those, and responses that are still being relayed.
    open: AtomicUsize,
    /// Whether a response head has come since the last look.
    heard: AtomicBool,
    /// The most recently used is last, so that the spare ones grow old and are closed.
    idle: Mutex<Vec<(Box<Http1>, Instant)>>,
    /// HTTP/2 connections, for each kind of [`Company`].
    shared: Mutex<[Vec<Shared>; 4]>,
    /// Held while opening an HTTP/2 connection, so that a burst opens one.
    dialing: tokio::sync::Mutex<()>,
}

/// Decides which requests one may share an HTTP/2 connection with.
pub(super) struct Company {
    pub(super) keyed: bool,
    /// A body that may be large. Left unread by the backend, it would use up the window of the whole connection.
    pub(super) upload: Option<Progress>,
}

struct Shared {
    connection: Http2,
    last_upload: Option<Progress>,
    used: Instant,
}

/// One request's place in a lane, given up on drop.
pub(super) struct Slot {
    lane: Arc<Lane>,
    waiting: bool,
}

impl Company {
    fn kind(&self) -> usize {
        usize::from(self.keyed) * 2 + usize::from(self.upload.is_some())
    }
}

impl Shared {
    /// A backend may keep a large body unread even after its request has been answered or cancelled.
    fn has_window(&self) -> bool {
        self.last_upload.as_ref().is_none_or(Progress::ended_small)
    }

    fn has_room(&self) -> bool {
        self.has_window() && self.connection.has_room() && !self.connection.is_closed()
    }
}

impl Lane {
    pub(super) fn new(backend: Arc<Backend>) -> Self {
        Self {
            backend,
            waiting: AtomicUsize::new(0),
            open: AtomicUsize::new(0),
            heard: AtomicBool::new(false),
            idle: Mutex::default(),
            shared: Mutex::default(),
            dialing: tokio::sync::Mutex::default(),
        }
    }

    pub(crate) fn waiting(&self) -> usize {
        self.waiting.load(Relaxed)
    }

    pub(crate) fn open(&self) -> usize {
        self.open.load(Relaxed)
    }

    pub(super) fn is_full(&self) -> bool {
        self.is_filled_to(4)
    }

    /// The last quarter of a lane is kept for requests that cannot wait.
    pub(super) fn admit(self: &Arc<Self>, can_wait: impl FnOnce() -> bool) -> Option<Slot> {
        if self.is_filled_to(3) && (self.is_full() || can_wait()) {
            return None;
        }
        self.waiting.fetch_add(1, Relaxed);
        self.open.fetch_add(1, Relaxed);
        Some(Slot { lane: self.clone(), waiting: true })
    }

    pub(super) fn take_heard(&self) -> bool {
        self.heard.swap(false, Relaxed)
    }

    /// Closes connections that have been idle too long, or that the backend has closed.
    pub(super) fn sweep(&self) {
        let limit = *self.backend.settings.idle_timeout;
        self.idle.lock().retain_mut(|(connection, used)| {
            used.elapsed() < limit && connection.is_quiet(&mut Context::from_waker(Waker::noop()))
        });
        self.retain_shared(|it| {
            !it.connection.is_closed()
                && (it.connection.streams() > 0 || it.has_window() && it.used.elapsed() < limit)
        });
    }

    fn retain_shared(&self, keep: impl Fn(&Shared) -> bool) {
        self.shared.lock().iter_mut().for_each(|connections| connections.retain(&keep));
    }

    fn is_filled_to(&self, quarters: usize) -> bool {
        let limits = &self.backend.settings;
        self.waiting() * 4 / quarters >= limits.max_waiting.get()
            || self.open() * 4 / quarters >= limits.max_open.get()
    }

    fn share(&self, company: &Company) -> Option<Connection> {
        let mut shared = self.shared.lock();
        let Shared { connection, last_upload, used } =
            shared[company.kind()].iter_mut().find(|it| it.has_room())?;
        (*last_upload, *used) = (company.upload.clone(), Instant::now());
        Some(Connection::Http2(connection.clone(), None))
    }

    async fn dial(&self, company: &Company) -> io::Result<Connection> {
        let dialer = &self.backend.dialer;
        let _dialing = match dialer.url.http2 && company.upload.is_none() {
            true => Some(tokio::time::timeout(dialer.timeout, self.dialing.lock()).await?),
            false => None,
        };
        if let Some(opened_meanwhile) = self.share(company) {
            return Ok(opened_meanwhile);
        }
        let connection = dialer.dial().await?;
        if let Connection::Http2(connection, _) = &connection {
            let (connection, last_upload) = (connection.clone(), company.upload.clone());
            self.shared.lock()[company.kind()].push(Shared { connection, last_upload, used: Instant::now() });
        }
        Ok(connection)
    }
}

impl Slot {
    pub(super) fn backend(&self) -> &Arc<Backend> {
        &self.lane.backend
    }

    /// `fresh` rules out a used HTTP/1.1 connection. HTTP/2 says which requests it never processed.
    pub(super) async fn connect(&self, fresh: bool, company: &Company) -> io::Result<Connection> {
        let pooled = match (self.lane.backend.dialer.url.http2, fresh) {
            (true, _) => self.lane.share(company),
            (false, false) => {
                self.lane.idle.lock().pop().map(|(connection, _)| Connection::Http1(connection))
            }
            (false, true) => None,
        };
        match pooled {
            Some(connection) => Ok(connection),
            // Boxed, or every request would carry the room for a TLS handshake.
            None => Box::pin(self.lane.dial(company)).await,
        }
    }

    /// Sends no more requests on a connection that has failed one. Those under way carry on.
    pub(super) fn retire(&self, connection: &Connection) {
        if let Connection::Http2(failed, _) = connection {
            self.lane.retain_shared(|other| !other.connection.is_same(failed));
        }
    }

    pub(super) fn answered(&mut self) {
        self.waiting = false;
        self.lane.waiting.fetch_sub(1, Relaxed);
        self.lane.heard.store(true, Relaxed);
    }

    /// Keeps a connection whose response has been read to the end, if it can take another request.
    pub(super) fn finish(self, connection: Connection) {
        match connection {
            Connection::Http1(connection) if connection.is_reusable() => {
                self.lane.idle.lock().push((connection, Instant::now()));
            }
            Connection::Http1(_) => {}
            Connection::Http2(..) => {
                self.lane.retain_shared(|it| !it.last_upload.as_ref().is_some_and(Progress::is_large));
            }
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.lane.waiting.fetch_sub(self.waiting.into(), Relaxed);
        self.lane.open.fetch_sub(1, Relaxed);
    }
}
