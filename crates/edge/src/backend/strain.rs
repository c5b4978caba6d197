//! Whether this worker has had any time to spare. If not, requests wait because it has yet to read their answers.
//!
//! It goes by the time in which the worker's runtime was not parked, which counts waiting for a core too.

use std::cell::Cell;
use std::time::{Duration, Instant};

use tokio::runtime::Handle;

const PERIOD: Duration = Duration::from_millis(100);
/// The runtime reports only between turns, so a period at full load can read as less. One such counts for this long.
const MEMORY: Duration = Duration::from_secs(1);

thread_local! {
    static LATEST: Cell<Option<Reading>> = const { Cell::new(None) };
}

#[derive(Clone, Copy)]
struct Reading {
    at: Instant,
    busy: Duration,
    strained_at: Option<Instant>,
}

/// Call it for each request.
pub(super) fn observe(now: Instant) {
    let latest = LATEST.get();
    if latest.is_some_and(|latest| now < latest.at + PERIOD) {
        return;
    }
    let busy = Handle::current().metrics().worker_total_busy_duration(0);
    let strained_at = latest.and_then(|latest| {
        let is_same_turn = busy == latest.busy;
        if is_same_turn || busy.saturating_sub(latest.busy) >= (now - latest.at) * 9 / 10 {
            Some(now)
        } else {
            latest.strained_at
        }
    });
    LATEST.set(Some(Reading { at: now, busy, strained_at }));
}

pub(super) fn is_strained() -> bool {
    let now = Instant::now();
    observe(now);
    LATEST.get().and_then(|latest| latest.strained_at).is_some_and(|at| now < at + MEMORY)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_worker_is_strained_only_while_it_never_waits() {
        assert!(!is_strained());
        std::thread::sleep(PERIOD);
        assert!(is_strained());
        while is_strained() {
            tokio::time::sleep(MEMORY / 2).await;
        }
        // Short turns with nothing between them count too.
        while !is_strained() {
            std::thread::sleep(PERIOD / 20);
            tokio::task::yield_now().await;
        }
    }
}
