//! Measures the processor time of a worker's thread.

use std::time::{Duration, Instant};

/// The least time over which it is averaged.
const PERIOD: Duration = Duration::from_secs(1);

pub(super) struct ProcessorGauge {
    /// When the thread's processor time was last read, and what it was. `None` on a thread that others share.
    reading: Option<(Instant, Duration)>,
}

impl ProcessorGauge {
    pub(super) fn new(now: Instant, has_own_thread: bool) -> Self {
        Self { reading: thread_time().filter(|_| has_own_thread).map(|used| (now, used)) }
    }

    /// The share of a processor that the thread has used since the last reading, if another is due.
    pub(super) fn read(&mut self, now: Instant) -> Option<f32> {
        let (then, used_then) = self.reading?;
        if now < then + PERIOD {
            return None;
        }
        let used = thread_time()?;
        self.reading = Some((now, used));
        Some(used.saturating_sub(used_then).div_duration_f32(now - then))
    }
}

#[cfg(unix)]
fn thread_time() -> Option<Duration> {
    nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID.now().ok().map(Duration::from)
}

#[cfg(not(unix))]
fn thread_time() -> Option<Duration> {
    None
}
