//! Seeds the system's randomness and stops its wall clock, so that a test in tokio's virtual time repeats byte for byte.
//!
//! The linker prefers these functions to the C library's. So they reach what takes no seed: keys, signatures,
//! connection IDs, jitter, the order of a `HashMap` and the branch that `select!` tries first. tokio also mixes in how
//! many runtimes the process has made, so a test needs a process of its own, as nextest gives it.
//!
//! `LARKWIRE_CHANCE=7` plays the same tests with other luck.

#![cfg(all(target_os = "linux", target_env = "gnu", target_pointer_width = "64"))]
#![expect(unsafe_code, reason = "it stands in for functions of the C library")]

use std::cell::{Cell, RefCell};
use std::ffi::CStr;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{mem, ptr};

use nix::libc::{self, c_int, c_long, c_uint, c_void, clockid_t, timespec};
use nix::sys::time::TimeSpec;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

thread_local! {
    static RANDOM: RefCell<Xoshiro256PlusPlus> = {
        let seed = std::env::var("LARKWIRE_CHANCE").map_or(0, |seed| seed.parse().expect("a number"));
        RefCell::new(Xoshiro256PlusPlus::seed_from_u64(seed))
    };
    static WALL_CLOCK: Cell<Duration> = const { Cell::new(Duration::from_secs(1_800_000_000)) };
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut u8, length: usize, _flags: c_uint) -> isize {
    for offset in 0..length {
        // SAFETY: the caller lends `length` bytes.
        unsafe { buffer.add(offset).write(RANDOM.with_borrow_mut(|random| random.random())) };
    }
    length.cast_signed()
}

/// ring asks for randomness through this. On 64-bit Linux a variadic call passes integers as any other does.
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
    static REAL: AtomicPtr<c_void> = AtomicPtr::new(ptr::null_mut());
    // SAFETY: that is the type of `syscall`, and the caller vouches for the arguments.
    unsafe {
        if number == libc::SYS_getrandom {
            return getrandom(a as *mut u8, b as usize, 0) as c_long;
        }
        let real: unsafe extern "C" fn(c_long, ...) -> c_long = mem::transmute(look_up(c"syscall", &REAL));
        real(number, a, b, c, d, e, f)
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    static REAL: AtomicPtr<c_void> = AtomicPtr::new(ptr::null_mut());
    // SAFETY: that is the type of `clock_gettime`, and the caller lends a `timespec`.
    unsafe {
        if clock == libc::CLOCK_REALTIME {
            time.write(*TimeSpec::from(WALL_CLOCK.get()).as_ref());
            return 0;
        }
        let real: unsafe extern "C" fn(clockid_t, *mut timespec) -> c_int =
            mem::transmute(look_up(c"clock_gettime", &REAL));
        real(clock, time)
    }
}

/// Only `thread::sleep` moves the wall clock.
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_nanosleep(
    _: clockid_t,
    flags: c_int,
    length: *const timespec,
    _: *mut timespec,
) -> c_int {
    assert_eq!(flags, 0, "only a sleep for a length of time is simulated");
    // SAFETY: the caller lends a `timespec`.
    let length = TimeSpec::from(unsafe { *length });
    WALL_CLOCK.set(WALL_CLOCK.get() + Duration::from(length));
    0
}

/// The C library's own function. A lock here would need the very `syscall` that is being looked up.
fn look_up(name: &CStr, found: &AtomicPtr<c_void>) -> *mut c_void {
    if found.load(Relaxed).is_null() {
        // SAFETY: the name ends in a zero.
        found.store(unsafe { libc::dlsym(libc::RTLD_NEXT, name.as_ptr()) }, Relaxed);
    }
    found.load(Relaxed)
}
