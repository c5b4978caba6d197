//! Standard error, behind a queue, so that a log that is full, closed or unread never blocks or ends the process.
//!
//! A thread of its own writes the lines. One that finds the queue full, or that cannot be written, is dropped and
//! counted in `larkwire_log_lines_dropped_total`.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;
use std::sync::Once;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{mem, thread};

use nix::sys::signal::{SigSet, Signal};
use parking_lot::{Condvar, Mutex};

/// About 20,000 lines. Routine ones may fill half, so that an access log never crowds out a payment in doubt.
const QUEUE_BYTES: usize = 4 << 20;
/// A pipe takes this much in one piece (`PIPE_BUF`), so the lines of processes that share one do not mix.
const WRITE_BYTES: usize = 4096;

static QUEUE: Mutex<Queue> = Mutex::new(Queue { lines: Vec::new(), unwritten: 0 });
static QUEUED: Condvar = Condvar::new();
static WRITTEN: Condvar = Condvar::new();
static DROPPED: AtomicU64 = AtomicU64::new(0);

struct Queue {
    lines: Vec<u8>,
    /// The bytes of `lines`, and of those that the thread has taken and is still writing.
    unwritten: usize,
}

/// A writer that never blocks or fails. Each write must be whole lines.
#[derive(Clone, Copy, Debug)]
pub enum Log {
    /// For lines that are dropped first.
    Routine,
    /// For warnings and errors.
    Important,
}

impl Log {
    /// Waits for the queue to empty, unless the log takes nothing for `stall`. Call it before the process ends.
    pub fn drain(stall: Duration) {
        let mut queue = QUEUE.lock();
        while queue.unwritten > 0 && !WRITTEN.wait_for(&mut queue, stall).timed_out() {}
    }

    pub(crate) fn dropped() -> u64 {
        DROPPED.load(Relaxed)
    }
}

impl Write for Log {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        static START: Once = Once::new();
        // Should this fail, the queue fills, and further lines are counted.
        START.call_once(|| drop(start()));
        let limit = match self {
            Self::Routine => QUEUE_BYTES / 2,
            Self::Important => QUEUE_BYTES,
        };
        let mut queue = QUEUE.lock();
        if queue.unwritten + lines.len() > limit {
            count_dropped(lines);
        } else {
            queue.lines.extend_from_slice(lines);
            queue.unwritten += lines.len();
            QUEUED.notify_one();
        }
        Ok(lines.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn start() -> io::Result<()> {
    // Not through `io::Stderr`, whose lock a stalled write would keep from everyone else.
    let file = File::from(io::stderr().as_fd().try_clone_to_owned()?);
    thread::Builder::new().name("larkwire-log".into()).spawn(|| write_forever(file)).map(drop)
}

fn write_forever(file: File) {
    // Past the limit on a file's size, a write would otherwise end the process.
    let _ = SigSet::from(Signal::SIGXFSZ).thread_block();
    let (mut output, mut reported) = (Output { file, is_mid_line: false }, 0);
    loop {
        let lines = {
            let mut queue = QUEUE.lock();
            QUEUED.wait_while(&mut queue, |queue| queue.lines.is_empty());
            mem::take(&mut queue.lines)
        };
        let (mut rest, mut works) = (&lines[..], true);
        while !rest.is_empty() {
            let piece = rest.split_off(..piece_length(rest)).expect("a piece is a part of the rest");
            works = output.write(piece);
            QUEUE.lock().unwritten -= piece.len();
            WRITTEN.notify_all();
        }
        let dropped = Log::dropped();
        if works && dropped > reported {
            tracing::warn!(lines = dropped - reported, "log lines were dropped");
            reported = dropped;
        }
    }
}

/// As many whole lines as fit one write, or else one.
fn piece_length(lines: &[u8]) -> usize {
    let is_end = |&byte: &u8| byte == b'\n';
    let last_end = lines[..lines.len().min(WRITE_BYTES)].iter().rposition(is_end);
    last_end.or_else(|| lines.iter().position(is_end)).map_or(lines.len(), |end| end + 1)
}

struct Output {
    file: File,
    /// Whether a failure has left a part of a line, which the next must not continue.
    is_mid_line: bool,
}

impl Output {
    /// Returns whether all of `lines` were written.
    fn write(&mut self, mut lines: &[u8]) -> bool {
        if self.is_mid_line {
            self.write_some(&mut &b"\n"[..]);
        }
        if !self.is_mid_line {
            self.write_some(&mut lines);
        }
        count_dropped(lines);
        lines.is_empty()
    }

    /// Leaves in `bytes` what could not be written.
    fn write_some(&mut self, bytes: &mut &[u8]) {
        while !bytes.is_empty() {
            match self.file.write(bytes) {
                Ok(written @ 1..) => {
                    self.is_mid_line = bytes[written - 1] != b'\n';
                    *bytes = &bytes[written..];
                }
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {
                    thread::sleep(Duration::from_millis(10));
                }
                _ => return,
            }
        }
    }
}

fn count_dropped(lines: &[u8]) {
    DROPPED.fetch_add(lines.iter().filter(|&&byte| byte == b'\n').count() as u64, Relaxed);
}
