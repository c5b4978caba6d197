//! Wake-ups for Python, which fetches them with a thread of its own. `python/extras.py` is the other half.
//!
//! An exiting interpreter ends any thread that asks for its lock, by unwinding it. If that thread came from
//! Rust the process aborts, so Rust never calls Python.
#![expect(unsafe_code, reason = "ctypes needs unmangled names")]

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::{Condvar, Mutex, PoisonError};

use uniffi::RustFuturePoll;

use crate::per_process::PerProcess;

static WAKE_UPS: PerProcess<(Mutex<VecDeque<u64>>, Condvar)> = PerProcess::new();

thread_local! {
    static IS_READY: Cell<bool> = const { Cell::new(false) };
}

type Continuation = extern "C" fn(u64, RustFuturePoll);

/// Polls `future` with UniFFI's `poll`, and says whether it is ready. If it is not, `waiter` is posted when it may be.
#[unsafe(no_mangle)]
extern "C" fn larkwire_poll(poll: extern "C" fn(u64, Continuation, u64), future: u64, waiter: u64) -> bool {
    IS_READY.set(false);
    poll(future, continuation, waiter);
    IS_READY.get()
}

extern "C" fn continuation(waiter: u64, poll: RustFuturePoll) {
    // UniFFI says so only from within a poll, or when a future that nothing awaits is freed.
    if poll == RustFuturePoll::Ready {
        return IS_READY.set(true);
    }
    let (queue, posted) = WAKE_UPS.get_or_default();
    queue.lock().unwrap_or_else(PoisonError::into_inner).push_back(waiter);
    posted.notify_one();
}

/// Waits for the next wake-up, and returns its waiter.
#[unsafe(no_mangle)]
extern "C" fn larkwire_next_wake_up() -> u64 {
    let (queue, posted) = WAKE_UPS.get_or_default();
    let mut wake_ups = queue.lock().unwrap_or_else(PoisonError::into_inner);
    loop {
        match wake_ups.pop_front() {
            Some(wake_up) => return wake_up,
            None => wake_ups = posted.wait(wake_ups).unwrap_or_else(PoisonError::into_inner),
        }
    }
}
