//! Stands in for the C library's clocks, randomness and waits. The linker prefers these functions to the library's, so
//! they reach every crate, and no new reading of a clock can bypass them.
//!
//! Until [`start`] they pass each call on. Each has the contract of its manual page.

#![expect(unsafe_code, reason = "it stands in for functions of the C library")]

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};
use std::time::Duration;
use std::{ptr, slice};

use nix::errno::Errno;
use nix::libc::{self, c_int, c_long, c_uint, clockid_t, epoll_event, timespec};
use nix::sys::time::TimeSpec;
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};

/// What the clocks read as a run starts.
const MONOTONIC_START: Duration = Duration::from_secs(1_000_000);
pub(crate) const WALL_START: Duration = Duration::from_secs(1_800_000_000);

/// Ends the run. An ordinary exit would drop the thread's locals, and with them tasks that use those that have gone.
pub(crate) fn exit(code: c_int) -> ! {
    _ = std::io::Write::flush(&mut std::io::stdout());
    // SAFETY: it takes no pointer, and does not return.
    unsafe { libc::_exit(code) }
}

pub(super) static IS_ON: AtomicBool = AtomicBool::new(false);
static RANDOM: Mutex<Option<Xoshiro256PlusPlus>> = Mutex::new(None);
/// Nanoseconds since the start.
pub(super) static ELAPSED: AtomicU64 = AtomicU64::new(0);
/// By how many milliseconds the running process's wall clock is ahead.
pub(super) static SKEW: AtomicI64 = AtomicI64::new(0);

pub(super) fn start(seed: u64) {
    *RANDOM.lock() = Some(Xoshiro256PlusPlus::seed_from_u64(seed));
    IS_ON.store(true, Relaxed);
    // A write to a full disk is to fail, and not to end the process.
    // SAFETY: ignoring a signal runs no code.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
}

/// Some hash tables are seeded by addresses, so those must repeat too. Where the system forbids that, they may not.
pub(crate) fn fix_addresses_of_children() {
    // SAFETY: the call takes no pointer.
    unsafe { libc::personality(libc::ADDR_NO_RANDOMIZE as _) };
}

/// Says which of these epoll descriptors have an event.
pub(super) fn have_events(descriptors: impl Iterator<Item = c_int>) -> Vec<bool> {
    let mut polls =
        Vec::from_iter(descriptors.map(|fd| libc::pollfd { fd, events: libc::POLLIN, revents: 0 }));
    // SAFETY: the pointer is to that many entries.
    unsafe { libc::poll(polls.as_mut_ptr(), polls.len() as _, 0) };
    polls.iter().map(|poll| poll.revents != 0).collect()
}

/// Gives the C library's own function of that name and type. A lock here would need the very `syscall` that is looked up.
macro_rules! real {
    ($name:literal: $type:ty) => {{
        use std::ffi::c_void;
        use std::sync::atomic::AtomicPtr;
        static FOUND: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());
        if FOUND.load(Relaxed).is_null() {
            FOUND.store(libc::dlsym(libc::RTLD_NEXT, $name.as_ptr()), Relaxed);
        }
        std::mem::transmute::<*mut c_void, $type>(FOUND.load(Relaxed))
    }};
}
pub(super) use real;

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    if !IS_ON.load(Relaxed) {
        // SAFETY: that is the function's type, and these are the caller's arguments.
        return unsafe {
            real!(c"clock_gettime": unsafe extern "C" fn(clockid_t, *mut timespec) -> c_int)(clock, time)
        };
    }
    let start = match clock {
        libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE => {
            Duration::from_millis((WALL_START.as_millis() as u64).strict_add_signed(SKEW.load(Relaxed)))
        }
        _ => MONOTONIC_START,
    };
    let now = start + Duration::from_nanos(ELAPSED.load(Relaxed));
    // SAFETY: the caller lends a `timespec`.
    unsafe { time.write(*TimeSpec::from(now).as_ref()) };
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut u8, length: usize, flags: c_uint) -> isize {
    // SAFETY: the caller lends `length` bytes.
    unsafe {
        syscall(libc::SYS_getrandom, buffer as c_long, length as c_long, flags.into(), 0, 0, 0) as isize
    }
}

/// ring asks for randomness through this, and locks wait. On 64-bit Linux a variadic call passes integers as any other does.
#[unsafe(no_mangle)]
unsafe extern "C" fn syscall(
    number: c_long,
    a: c_long,
    b: c_long,
    c: c_long,
    d: c_long,
    e: c_long,
    f: c_long,
) -> c_long {
    if IS_ON.load(Relaxed) && number == libc::SYS_getrandom {
        if b > 0 {
            // SAFETY: the caller lends `b` bytes, which are written before they are read.
            let buffer = unsafe {
                (a as *mut u8).write_bytes(0, b as usize);
                slice::from_raw_parts_mut(a as *mut u8, b as usize)
            };
            RANDOM.lock().as_mut().expect("it is seeded").fill_bytes(buffer);
        }
        return b;
    }
    let is_wait = matches!(b as c_int & libc::FUTEX_CMD_MASK, libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET);
    if IS_ON.load(Relaxed) && number == libc::SYS_futex && is_wait && d != 0 {
        // Only one thread runs at a time, so none could end this wait before its timeout.
        Errno::ETIMEDOUT.set();
        return -1;
    }
    // SAFETY: that is the function's type, and the caller vouches for the arguments.
    unsafe { real!(c"syscall": unsafe extern "C" fn(c_long, ...) -> c_long)(number, a, b, c, d, e, f) }
}

/// A runtime that would wait here has run out of work, so its process's turn ends.
#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_wait(epoll: c_int, events: *mut epoll_event, room: c_int, millis: c_int) -> c_int {
    let is_on = IS_ON.load(Relaxed);
    // SAFETY: these are the caller's arguments, with no signal mask.
    let count =
        unsafe { libc::epoll_pwait(epoll, events, room, if is_on { 0 } else { millis }, ptr::null()) };
    if is_on && super::takes_a_break() {
        super::end_turn(epoll, Some(Duration::ZERO));
    } else if is_on && count == 0 && millis != 0 {
        super::end_turn(epoll, u64::try_from(millis).ok().map(Duration::from_millis));
    }
    count
}
