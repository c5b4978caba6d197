//! Counts forks. A process ID cannot stand for that, since a child can get its ancestor's.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

static DEPTH: AtomicUsize = AtomicUsize::new(0);
static ERA: AtomicUsize = AtomicUsize::new(0);

/// A number that never changes in a process, and is greater in each of its descendants.
pub(crate) fn depth() -> usize {
    watch();
    DEPTH.load(SeqCst)
}

/// A number that grows with each fork, on both of its sides.
pub(crate) fn era() -> usize {
    watch();
    ERA.load(SeqCst)
}

/// Threads that race may each add the handlers, which does no harm. A lock could be inherited while it is held.
#[expect(unsafe_code, reason = "the standard library has no hook for forks")]
fn watch() {
    type Handler = extern "C" fn();
    unsafe extern "C" {
        safe fn pthread_atfork(before: Handler, in_parent: Handler, in_child: Handler) -> std::ffi::c_int;
    }
    // Other threads run on during a fork, so it is counted both before and after.
    extern "C" fn count() {
        ERA.fetch_add(1, SeqCst);
    }
    extern "C" fn descend() {
        count();
        DEPTH.fetch_add(1, SeqCst);
    }

    static IS_WATCHING: AtomicBool = AtomicBool::new(false);
    if cfg!(unix) && !IS_WATCHING.load(SeqCst) {
        assert_eq!(pthread_atfork(count, count, descend), 0, "there is memory for three handlers");
        IS_WATCHING.store(true, SeqCst);
    }
}
