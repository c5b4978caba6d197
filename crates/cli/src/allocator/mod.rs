//! The allocator, and the return of its free memory to the system.

mod choice;
#[cfg(all(target_os = "linux", target_pointer_width = "64"))]
mod huge_pages;
mod recycler;

#[cfg(not(all(target_os = "linux", target_pointer_width = "64")))]
mod huge_pages {
    pub(super) fn start() {}
    pub(super) fn collect() {}
    pub(super) fn join() {}
    pub(super) fn alloc(_: std::alloc::Layout) -> Option<*mut u8> {
        None
    }
}

use std::time::Duration;
use std::{io, thread};

/// A request makes over a hundred small allocations, and glibc's take a fifth of an edge's time.
#[global_allocator]
static ALLOCATOR: choice::Choice = choice::Choice;

const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// From now on, gives back pages that have been free for a few seconds, and joins full ones into huge pages.
///
/// mimalloc gives back only in the course of allocating, so an idle process would stay at its peak size.
pub(crate) fn keep_sweeping() -> io::Result<()> {
    if matches!(choice::which(), b'2' | b'3') {
        huge_pages::start();
    }
    let sweep = || {
        loop {
            thread::sleep(SWEEP_INTERVAL);
            mimalloc::collect(false);
            recycler::recall();
            huge_pages::join();
        }
    };
    thread::Builder::new().name("sweeper".into()).spawn(sweep).map(drop)
}
