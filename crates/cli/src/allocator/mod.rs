//! The allocator, and the return of its free memory to the system.

mod thread_cache;

use std::time::Duration;

use self::thread_cache::Cached;

/// A request makes about fifty small allocations, and glibc's take a fifth of an edge's time.
#[global_allocator]
static ALLOCATOR: Cached = Cached;

const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// From now on this thread, which runs a Tokio runtime of its own, uses its freed blocks again at once, and gives
/// back pages that have been free for a few seconds.
///
/// mimalloc does the latter only in the course of allocating, and only for the thread that allocates, so an idle
/// worker would stay at its peak size.
pub(crate) fn prepare_worker() {
    tokio::task::spawn_local(async {
        loop {
            let cache = thread_cache::open();
            tokio::time::sleep(SWEEP_INTERVAL).await;
            // One cached block keeps its whole page.
            drop(cache);
            mimalloc::collect(false);
        }
    });
}
