//! Virtual time for the whole process: it stands still while any thread can run, and then jumps to the next deadline.
//!
//! The program's calls to the C library's clocks and timed waits end in [`hooks`], so threads, sockets and SQLite work
//! unchanged. Time does not wait for other processes, and the kernel's own timers, such as TCP's, stay real.

#![expect(unsafe_code, reason = "it stands in for functions of the C library")]

mod hooks;
mod tests;
mod threads;

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, Once};
use std::time::Duration;

use nix::libc::{self, clockid_t};
use nix::unistd::{Pid, gettid};

static IS_VIRTUAL: AtomicBool = AtomicBool::new(false);
/// Nanoseconds since [`start`].
static ELAPSED: AtomicU64 = AtomicU64::new(0);
/// What the monotonic clock and the wall clock read at [`start`], in nanoseconds.
static ORIGINS: [AtomicU64; 2] = [AtomicU64::new(0), AtomicU64::new(0)];
/// Each thread in a timed wait, by its deadline.
static SLEEPERS: Mutex<BTreeSet<(Duration, Pid)>> = Mutex::new(BTreeSet::new());

/// From now on, time is virtual in this process. Tests that share a process share its time, and do not disturb it.
pub(crate) fn start() {
    static STARTED: Once = Once::new();
    STARTED.call_once(|| {
        for (origin, clock) in ORIGINS.iter().zip([libc::CLOCK_MONOTONIC, libc::CLOCK_REALTIME]) {
            origin.store(hooks::real_time(clock).as_nanos().try_into().unwrap(), SeqCst);
        }
        threads::allow_interrupts();
        IS_VIRTUAL.store(true, SeqCst);
        std::thread::spawn(keep_time);
    });
}

fn is_virtual() -> bool {
    IS_VIRTUAL.load(SeqCst)
}

/// Each reading takes a nanosecond, so that no two are equal.
fn elapsed() -> Duration {
    Duration::from_nanos(ELAPSED.fetch_add(1, SeqCst))
}

/// What `clock` read at the start, if it is virtual. Those that count CPU time are not.
fn origin(clock: clockid_t) -> Option<Duration> {
    let origin = match clock {
        libc::CLOCK_MONOTONIC | libc::CLOCK_MONOTONIC_COARSE | libc::CLOCK_BOOTTIME => &ORIGINS[0],
        libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE => &ORIGINS[1],
        _ => return None,
    };
    is_virtual().then(|| Duration::from_nanos(origin.load(SeqCst)))
}

/// Repeats `wait`, which gives `None` when it is interrupted, until it has a result or the deadline has come.
fn wait_until<T>(deadline: Duration, mut wait: impl FnMut() -> Option<T>) -> Option<T> {
    let sleeper = (deadline, gettid());
    SLEEPERS.lock().unwrap().insert(sleeper);
    let mut result = None;
    while result.is_none() && elapsed() < deadline {
        result = wait();
    }
    SLEEPERS.lock().unwrap().remove(&sleeper);
    result
}

fn keep_time() {
    loop {
        if threads::others_are_asleep() {
            let sleepers = SLEEPERS.lock().unwrap();
            if let Some(&(deadline, thread)) = sleepers.first() {
                ELAPSED.fetch_max(deadline.as_nanos().try_into().unwrap(), SeqCst);
                threads::interrupt(thread);
            }
        }
        hooks::real_sleep(Duration::from_micros(20));
    }
}
