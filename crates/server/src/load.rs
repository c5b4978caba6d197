//! The load that a worker reports in its answers to [probes](larkwire_runtime::probe).

use std::time::{Duration, Instant};

use larkwire_runtime::probe::Load;

use super::memory::MemoryBudget;

/// The least time over which processor time is averaged.
const PERIOD: Duration = Duration::from_secs(1);

pub(super) struct LoadGauge {
    /// When the thread's processor time was last read, and what it was. `None` on a thread that others share.
    reading: Option<(Instant, Duration)>,
    busy: f64,
}

impl LoadGauge {
    pub(super) fn new(now: Instant, has_own_thread: bool) -> Self {
        Self { reading: thread_time().filter(|_| has_own_thread).map(|used| (now, used)), busy: 0.0 }
    }

    /// The greater of the shares of its time and of its memory that the worker uses.
    pub(super) fn read(&mut self, now: Instant, budget: &MemoryBudget) -> Load {
        if let Some((then, used_then)) = self.reading.filter(|(then, _)| now >= *then + PERIOD)
            && let Some(used) = thread_time()
        {
            self.busy = used.saturating_sub(used_then).div_duration_f64(now - then);
            self.reading = Some((now, used));
        }
        let share = self.busy.max(budget.used() as f64 / budget.limit() as f64);
        Load((share.min(1.0) * 100.0) as u8)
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
