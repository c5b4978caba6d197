//! The linker prefers these to the C library's functions of the same names. They are the ones through which std, tokio,
//! parking_lot and SQLite tell the time or wait for it, and each has the contract of its manual page.

use std::ptr;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use nix::errno::Errno;
use nix::libc::{self, c_int, c_long, c_uint, c_void, clockid_t, epoll_event, timespec, timeval};
use nix::sys::time::TimeSpec;

use super::{elapsed, is_virtual, origin, wait_until};

/// The real timeout of a virtual wait. Without one, the kernel would restart the wait after an interrupt.
const LONG: Duration = Duration::from_secs(3600);

/// Makes a system call through the C library's own `syscall`.
unsafe fn kernel(number: c_long, arguments: &[c_long]) -> Result<c_long, Errno> {
    // A lock here would need the very function that is being looked up.
    static REAL: AtomicPtr<c_void> = AtomicPtr::new(ptr::null_mut());
    let [a, b, c, d, e, f] = std::array::from_fn(|index| arguments.get(index).copied().unwrap_or(0));
    // SAFETY: that is the type of `syscall`, and the caller vouches for the arguments.
    unsafe {
        if REAL.load(Relaxed).is_null() {
            REAL.store(libc::dlsym(libc::RTLD_NEXT, c"syscall".as_ptr()), Relaxed);
        }
        let real: unsafe extern "C" fn(c_long, ...) -> c_long = std::mem::transmute(REAL.load(Relaxed));
        Errno::result(real(number, a, b, c, d, e, f))
    }
}

/// Puts a result in C's form.
fn returned(result: Result<c_long, Errno>) -> c_long {
    result.inspect_err(|errno| errno.set()).unwrap_or(-1)
}

/// `None` if the call ended only because of its timeout or an interrupt.
fn event(result: Result<c_long, Errno>) -> Option<Result<c_long, Errno>> {
    (!matches!(result, Err(Errno::EINTR | Errno::ETIMEDOUT))).then_some(result)
}

pub(super) fn real_time(clock: clockid_t) -> Duration {
    let mut time = TimeSpec::new(0, 0);
    // SAFETY: the pointer is to a `timespec`.
    unsafe { kernel(libc::SYS_clock_gettime, &[clock.into(), ptr::from_mut(time.as_mut()) as c_long]) }
        .unwrap();
    time.into()
}

/// An interrupt ends it early.
pub(super) fn real_sleep(length: Duration) {
    let length = TimeSpec::from(length);
    // SAFETY: the pointer is to a `timespec`.
    let _ = unsafe { kernel(libc::SYS_nanosleep, &[ptr::from_ref(length.as_ref()) as c_long]) };
}

fn now(clock: clockid_t) -> Duration {
    origin(clock).map_or_else(|| real_time(clock), |origin| origin + elapsed())
}

fn sleep(length: Duration) {
    if !is_virtual() {
        return real_sleep(length);
    }
    wait_until(elapsed().saturating_add(length), || {
        real_sleep(LONG);
        None::<()>
    });
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    // SAFETY: the caller gives a valid pointer.
    unsafe { time.write(*TimeSpec::from(now(clock)).as_ref()) };
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn gettimeofday(time: *mut timeval, _zone: *mut c_void) -> c_int {
    let now = now(libc::CLOCK_REALTIME);
    // SAFETY: the caller gives a valid pointer.
    unsafe {
        time.write(timeval { tv_sec: now.as_secs().cast_signed(), tv_usec: now.subsec_micros().into() })
    };
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_nanosleep(
    clock: clockid_t,
    flags: c_int,
    time: *const timespec,
    _left: *mut timespec,
) -> c_int {
    // SAFETY: the caller gives a valid pointer.
    let time = Duration::from(TimeSpec::from(unsafe { *time }));
    sleep(if flags == libc::TIMER_ABSTIME { time.saturating_sub(now(clock)) } else { time });
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn nanosleep(length: *const timespec, left: *mut timespec) -> c_int {
    // SAFETY: the contracts are the same.
    unsafe { clock_nanosleep(libc::CLOCK_MONOTONIC, 0, length, left) }
}

#[unsafe(no_mangle)]
extern "C" fn usleep(micros: c_uint) -> c_int {
    sleep(Duration::from_micros(micros.into()));
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_wait(epoll: c_int, events: *mut epoll_event, room: c_int, millis: c_int) -> c_int {
    // SAFETY: these are the caller's arguments, with no signal mask.
    let wait = |millis: c_int| unsafe {
        kernel(libc::SYS_epoll_pwait, &[epoll.into(), events as c_long, room.into(), millis.into()])
    };
    let result = if millis > 0 && is_virtual() {
        let deadline = elapsed() + Duration::from_millis(millis.cast_unsigned().into());
        wait_until(deadline, || event(wait(-1))).unwrap_or(Ok(0))
    } else {
        wait(millis)
    };
    returned(result) as c_int
}

/// The C library has no function for futexes, so locks and channels come here. On 64-bit Linux a variadic call passes
/// integers as any other does.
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
    let operation = b as c_int;
    let command = operation & libc::FUTEX_CMD_MASK;
    let is_wait = number == libc::SYS_futex && matches!(command, libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET);
    if !is_wait || d == 0 || !is_virtual() {
        // SAFETY: these are the caller's arguments.
        return returned(unsafe { kernel(number, &[a, b, c, d, e, f]) });
    }

    let clock = if operation & libc::FUTEX_CLOCK_REALTIME == 0 {
        libc::CLOCK_MONOTONIC
    } else {
        libc::CLOCK_REALTIME
    };
    // SAFETY: the fourth argument of a wait points to its timeout.
    let timeout = Duration::from(TimeSpec::from(unsafe { *(d as *const timespec) }));
    let is_absolute = command == libc::FUTEX_WAIT_BITSET;
    let length = if is_absolute { timeout.saturating_sub(now(clock)) } else { timeout };
    let result = wait_until(elapsed().saturating_add(length), || {
        let long = TimeSpec::from(if is_absolute { real_time(clock) + LONG } else { LONG });
        // SAFETY: these are the caller's arguments, with another timeout.
        event(unsafe { kernel(number, &[a, b, c, ptr::from_ref(long.as_ref()) as c_long, e, f]) })
    });
    returned(result.unwrap_or(Err(Errno::ETIMEDOUT)))
}
