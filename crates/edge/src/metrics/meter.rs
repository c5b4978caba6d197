//! The counters that every request touches, kept for each worker so that no cache line is shared.

use std::time::Duration;

use http::StatusCode;
use parking_lot::Mutex;
use prometheus::local::{LocalHistogram, LocalIntCounter};
use prometheus::{Histogram, IntCounter};

/// One worker's counts for one route, since the last scrape.
pub(crate) struct RouteMeter {
    /// From 2xx to 5xx.
    classes: [IntCounter; 4],
    waits: Histogram,
    /// Made by the worker, so that its buckets do not lie beside another's.
    counts: Mutex<Option<Counts>>,
}

struct Counts {
    classes: [LocalIntCounter; 4],
    waits: LocalHistogram,
}

impl RouteMeter {
    pub(super) fn new(classes: &[IntCounter; 4], waits: &Histogram) -> Self {
        Self { classes: classes.clone(), waits: waits.clone(), counts: Mutex::default() }
    }

    pub(crate) fn record(&self, status: StatusCode, waited: Duration) {
        let new =
            || Counts { classes: self.classes.each_ref().map(IntCounter::local), waits: self.waits.local() };
        let mut counts = self.counts.lock();
        let counts = counts.get_or_insert_with(new);
        counts.classes[usize::from(status.as_u16() / 100).clamp(2, 5) - 2].inc();
        counts.waits.observe(waited.as_secs_f64());
    }

    /// Adds the counts to the edge's totals.
    pub(crate) fn flush(&self) {
        if let Some(counts) = &*self.counts.lock() {
            counts.classes.iter().for_each(LocalIntCounter::flush);
            counts.waits.flush();
        }
    }
}

impl Drop for RouteMeter {
    fn drop(&mut self) {
        self.flush();
    }
}
