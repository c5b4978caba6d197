//! Stands in for the C library's sockets. A TCP socket is really a Unix one, which delivers at once and has no timers.
//!
//! Its abstract name holds the TCP address. Every abstract name ends in the run's process ID, so that a run meets no
//! edge but its own. Each function has the contract of its manual page.

#![expect(unsafe_code, reason = "it stands in for functions of the C library")]

use std::slice;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;

use nix::libc::{self, c_int, c_void, sockaddr, sockaddr_in, socklen_t};

use super::libc::{IS_ON, real};

const FAMILY_BYTES: usize = 2;
const UNIX: [u8; FAMILY_BYTES] = (libc::AF_UNIX as u16).to_ne_bytes();
const INET: [u8; FAMILY_BYTES] = (libc::AF_INET as u16).to_ne_bytes();
/// An abstract name follows the family and a zero.
const NAME_AT: usize = FAMILY_BYTES + 1;

type Naming = unsafe extern "C" fn(c_int, *const sockaddr, socklen_t) -> c_int;
type Asking = unsafe extern "C" fn(c_int, *mut sockaddr, *mut socklen_t) -> c_int;

#[unsafe(no_mangle)]
unsafe extern "C" fn socket(domain: c_int, kind: c_int, protocol: c_int) -> c_int {
    let is_simulated = IS_ON.load(Relaxed) && domain != libc::AF_UNIX;
    let (domain, protocol) = if is_simulated { (libc::AF_UNIX, 0) } else { (domain, protocol) };
    // SAFETY: that is the function's type.
    unsafe { real!(c"socket": unsafe extern "C" fn(c_int, c_int, c_int) -> c_int)(domain, kind, protocol) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn setsockopt(
    socket: c_int,
    level: c_int,
    name: c_int,
    value: *const c_void,
    length: socklen_t,
) -> c_int {
    if IS_ON.load(Relaxed)
        && (level == libc::IPPROTO_TCP || (level, name) == (libc::SOL_SOCKET, libc::SO_REUSEPORT))
    {
        return 0;
    }
    // SAFETY: that is the function's type, and these are the caller's arguments.
    unsafe {
        real!(c"setsockopt": unsafe extern "C" fn(c_int, c_int, c_int, *const c_void, socklen_t) -> c_int)(
            socket, level, name, value, length,
        )
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn bind(socket: c_int, address: *const sockaddr, length: socklen_t) -> c_int {
    // SAFETY: that is the function's type, and these are the caller's arguments.
    unsafe { name(real!(c"bind": Naming), socket, address, length) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn connect(socket: c_int, address: *const sockaddr, length: socklen_t) -> c_int {
    // SAFETY: that is the function's type, and these are the caller's arguments.
    unsafe { name(real!(c"connect": Naming), socket, address, length) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getsockname(socket: c_int, address: *mut sockaddr, length: *mut socklen_t) -> c_int {
    // SAFETY: that is the function's type, and these are the caller's arguments.
    unsafe { as_tcp(address, length, || real!(c"getsockname": Asking)(socket, address, length)) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn accept4(
    socket: c_int,
    address: *mut sockaddr,
    length: *mut socklen_t,
    flags: c_int,
) -> c_int {
    // SAFETY: that is the function's type, and these are the caller's arguments.
    unsafe {
        let real =
            real!(c"accept4": unsafe extern "C" fn(c_int, *mut sockaddr, *mut socklen_t, c_int) -> c_int);
        as_tcp(address, length, || real(socket, address, length, flags))
    }
}

/// Makes `call` with the address as this run has it.
unsafe fn name(call: Naming, socket: c_int, address: *const sockaddr, length: socklen_t) -> c_int {
    static FREE_PORT: AtomicU16 = AtomicU16::new(30_000);
    // SAFETY: the caller lends `length` bytes.
    let mut bytes = unsafe { slice::from_raw_parts(address.cast::<u8>(), length as usize) }.to_vec();
    if IS_ON.load(Relaxed) && bytes.starts_with(&INET) {
        let port = &mut bytes[FAMILY_BYTES..][..2];
        if port == [0, 0] {
            port.copy_from_slice(&FREE_PORT.fetch_add(1, Relaxed).to_be_bytes());
        }
        bytes = [&UNIX[..], &[0], &bytes].concat();
    }
    if bytes.starts_with(&UNIX) && bytes.get(FAMILY_BYTES) == Some(&0) {
        bytes.extend(std::process::id().to_ne_bytes());
    }
    // SAFETY: the kernel copies that many bytes, however they are aligned.
    unsafe { call(socket, bytes.as_ptr().cast(), bytes.len() as socklen_t) }
}

/// Turns the address that `call` has written back into the TCP one, if it holds one.
unsafe fn as_tcp(address: *mut sockaddr, length: *mut socklen_t, call: impl FnOnce() -> c_int) -> c_int {
    if address.is_null() {
        return call();
    }
    // SAFETY: the caller lends `length`, and so many bytes. The call has filled those that are read.
    unsafe {
        let room = *length;
        let result = call();
        let filled = if result < 0 { 0 } else { room.min(*length) };
        let bytes = slice::from_raw_parts_mut(address.cast::<u8>(), filled as usize);
        let inner = NAME_AT..NAME_AT + size_of::<sockaddr_in>();
        if bytes.starts_with(&UNIX) && bytes.get(inner.clone()).is_some_and(|inner| inner.starts_with(&INET))
        {
            bytes.copy_within(inner, 0);
            *length = size_of::<sockaddr_in>() as socklen_t;
        }
        result
    }
}
