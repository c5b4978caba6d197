//! Closes idle connections to backends when the process runs short of file descriptors, and keeps reads that have no
//! place from taking them all.
//!
//! The limit is the process's, so this covers every pool of every worker, and makes room for clients and for the
//! ledger too.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};

use nix::errno::Errno;
use nix::sys::resource::{Resource, getrlimit};
use parking_lot::Mutex;

static POOLS: Mutex<Vec<Weak<dyn Idle>>> = Mutex::new(Vec::new());
/// The process's limit, as of the last look.
static LIMIT: AtomicU64 = AtomicU64::new(0);
/// The sum of all [`Lent`]s.
static LENT: AtomicUsize = AtomicUsize::new(0);
/// By default Linux has 28,232 local ports for one destination, and requests with places need some too.
const LENT_PORTS: usize = 20_000;

/// Counts the HTTP/1.1 connections to one backend whose reads have no place.
#[derive(Default)]
pub(super) struct Lent(AtomicUsize);

impl Lent {
    /// Half of the descriptors are kept for clients, the ledger, and requests with places.
    pub(super) fn has_more(&self) -> bool {
        self.0.load(Relaxed) < LENT_PORTS && (LENT.load(Relaxed) as u64) < LIMIT.load(Relaxed) / 2
    }

    pub(super) fn counters(&self) -> [&AtomicUsize; 2] {
        [&self.0, &LENT]
    }
}

/// Keeps connections that nothing is using.
pub(super) trait Idle: Send + Sync {
    fn close_idle(&self);
}

pub(super) fn register(pool: &Arc<impl Idle + 'static>) {
    let mut pools = POOLS.lock();
    pools.retain(|pool| pool.strong_count() > 0);
    pools.push(Arc::downgrade(pool) as _);
}

pub(super) fn close_idle() {
    POOLS.lock().iter().filter_map(Weak::upgrade).for_each(|pool| pool.close_idle());
}

/// Whether fewer than an eighth are left, or 256. A new descriptor takes the lowest free number.
pub(super) fn are_scarce() -> bool {
    let limit = getrlimit(Resource::RLIMIT_NOFILE).map_or(u64::MAX, |(soft, _)| soft);
    if LIMIT.load(Relaxed) != limit {
        LIMIT.store(limit, Relaxed);
    }
    match io::stderr().as_fd().try_clone_to_owned() {
        Ok(lowest) => lowest.as_raw_fd() as u64 >= limit - (limit / 8).min(256),
        Err(error) => is_shortage(&error),
    }
}

/// Whether a connection failed for want of a descriptor, which says nothing of the backend.
pub(super) fn is_shortage(error: &io::Error) -> bool {
    matches!(error.raw_os_error().map(Errno::from_raw), Some(Errno::EMFILE | Errno::ENFILE))
}
