//! What the commands need from the process that they run in: output, limits, a runtime and signals.

use std::fmt::Display;
use std::io::{self, Write};

use anyhow::Context;
use nix::fcntl::{FcntlArg, fcntl};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// The table of open files gets room for this many at the start. Each takes 8 bytes.
const RESERVED_FILES: usize = 1 << 16;

/// Prints a result. A reader that has left, as `head` does, is no error and does not change the exit code.
pub(crate) fn print(text: impl Display) -> anyhow::Result<()> {
    match write!(io::stdout(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        written => written.context("cannot write to standard output"),
    }
}

/// Says where a server listens. It serves whether or not anybody takes the line.
pub(crate) fn announce(place: impl Display) {
    let line = format!("listening on {place}\n");
    std::thread::spawn(|| drop(print(line)));
}

/// Raises the soft limit on open files to the hard limit. A refusal is logged, since small loads fit anyway.
pub(crate) fn raise_open_file_limit() {
    let raised = getrlimit(Resource::RLIMIT_NOFILE)
        .and_then(|(_, hard)| setrlimit(Resource::RLIMIT_NOFILE, hard, hard));
    if let Err(error) = raised {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    // Whenever Linux doubles the table of a process with threads, all that open a file wait some 30 ms. So it
    // is grown now, by taking a high number for a moment.
    let highest = open_file_limit().unwrap_or(0).min(RESERVED_FILES).saturating_sub(1);
    let _ = fcntl(io::stderr(), FcntlArg::F_DUPFD_CLOEXEC(highest as i32)).and_then(nix::unistd::close);
}

/// How many files this process may have open.
pub(crate) fn open_file_limit() -> io::Result<usize> {
    Ok(getrlimit(Resource::RLIMIT_NOFILE)?.0.try_into().unwrap_or(usize::MAX))
}

/// How many cores this process may use.
pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, Into::into)
}

/// A runtime on the calling thread.
pub(crate) fn runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().enable_all().build()
}

/// Starts listening for SIGINT and SIGTERM, and returns a future that ends at the first of them.
///
/// Call it inside the runtime and before announcing readiness, so that an early signal is not fatal.
pub(crate) fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    let mut signals = StopSignals::listen()?;
    Ok(async move { signals.nth(1).await })
}

/// Counts SIGINT and SIGTERM.
pub(crate) struct StopSignals {
    interrupt: Signal,
    terminate: Signal,
    seen: u32,
}

impl StopSignals {
    pub(crate) fn listen() -> io::Result<Self> {
        let interrupt = signal(SignalKind::interrupt())?;
        let terminate = signal(SignalKind::terminate())?;
        Ok(Self { interrupt, terminate, seen: 0 })
    }

    /// Ends once `count` have come since it began to listen.
    pub(crate) async fn nth(&mut self, count: u32) {
        while self.seen < count {
            tokio::select! {
                _ = self.interrupt.recv() => {}
                _ = self.terminate.recv() => {}
            }
            self.seen += 1;
        }
    }
}
