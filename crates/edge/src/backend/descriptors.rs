//! Closes idle connections to backends when the process runs short of file descriptors.
//!
//! The limit is the process's, so this covers every pool of every worker, and makes room for clients and for the
//! ledger too.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::{Arc, Weak};

use nix::errno::Errno;
use nix::sys::resource::{Resource, getrlimit};
use parking_lot::Mutex;

static POOLS: Mutex<Vec<Weak<dyn Idle>>> = Mutex::new(Vec::new());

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
    match io::stderr().as_fd().try_clone_to_owned() {
        Ok(lowest) => lowest.as_raw_fd() as u64 >= limit - (limit / 8).min(256),
        Err(error) => is_shortage(&error),
    }
}

/// Whether a connection failed for want of a descriptor, which says nothing of the backend.
pub(super) fn is_shortage(error: &io::Error) -> bool {
    matches!(error.raw_os_error().map(Errno::from_raw), Some(Errno::EMFILE | Errno::ENFILE))
}
