//! Watches and wakes the threads of this process.

use std::fs;

use nix::libc;
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, sigaction};
use nix::unistd::{Pid, getpid, gettid};

const INTERRUPT: Signal = Signal::SIGURG;

/// Whether there was an instant at which every other thread was waiting for an event. One that waits for a core or for
/// the disk is not.
pub(super) fn others_are_asleep() -> bool {
    // Threads are read one by one, so one may wake another and sleep again unseen. Its count of switches shows that.
    sleeping_threads().is_some_and(|first| sleeping_threads() == Some(first))
}

/// Each other thread with its count of switches, or `None` if any is awake.
fn sleeping_threads() -> Option<Vec<(String, String)>> {
    let own = gettid().to_string();
    let mut threads = Vec::new();
    for entry in fs::read_dir("/proc/self/task").expect("virtual time needs /proc") {
        let entry = entry.ok()?;
        let thread = entry.file_name().into_string().ok()?;
        if thread == own {
            continue;
        }
        let status = fs::read_to_string(entry.path().join("status")).ok()?;
        if !status.contains("\nState:\tS") {
            return None;
        }
        threads.push((thread, status.rsplit_once("\nvoluntary_ctxt_switches")?.1.to_owned()));
    }
    Some(threads)
}

pub(super) fn allow_interrupts() {
    extern "C" fn ignore(_: libc::c_int) {}
    // The kernel restarts no call that has a timeout, so only those are interrupted.
    let action = SigAction::new(SigHandler::Handler(ignore), SaFlags::SA_RESTART, SigSet::empty());
    // SAFETY: the handler does nothing.
    unsafe { sigaction(INTERRUPT, &action) }.unwrap();
}

pub(super) fn interrupt(thread: Pid) {
    // SAFETY: the call takes no pointer.
    unsafe { libc::syscall(libc::SYS_tgkill, getpid().as_raw(), thread.as_raw(), INTERRUPT as libc::c_int) };
}
