//! Wake-ups for Python, which fetches them with a thread of its own. `python/extras.py` is the other half.
//!
//! An exiting interpreter ends any thread that asks for its lock, by unwinding it. If that thread came from
//! Rust the process aborts, so Rust never calls Python.
#![expect(unsafe_code, reason = "ctypes needs unmangled names")]

use std::collections::VecDeque;
use std::sync::{Condvar, Mutex, PoisonError};

use crate::per_process::PerProcess;

static WAKE_UPS: PerProcess<(Mutex<VecDeque<u64>>, Condvar)> = PerProcess::new();

/// Stands in for UniFFI's continuation callback. `waiter` is a counter, and `poll` is 0 or 1.
#[unsafe(no_mangle)]
extern "C" fn larkwire_post_wake_up(waiter: u64, poll: i8) {
    let (queue, posted) = WAKE_UPS.get_or_default();
    queue.lock().unwrap_or_else(PoisonError::into_inner).push_back(waiter << 1 | u64::from(poll != 0));
    posted.notify_one();
}

/// Waits for the next wake-up, and returns its waiter with the poll's result as the lowest bit.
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
