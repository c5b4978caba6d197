//! The allocator, and the return of its free memory to the system.

use std::time::Duration;
use std::{io, thread};

/// A request makes over a hundred small allocations, and glibc's take a fifth of an edge's time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// From now on, gives back pages that have been free for a few seconds.
///
/// mimalloc does so only in the course of allocating, so an idle process would stay at its peak size.
pub(crate) fn keep_sweeping() -> io::Result<()> {
    let sweep = || {
        loop {
            thread::sleep(SWEEP_INTERVAL);
            mimalloc::collect(false);
        }
    };
    thread::Builder::new().name("sweeper".into()).spawn(sweep).map(drop)
}
