//! The counters that every request touches, kept for each worker so that no cache line is shared.

use std::time::Duration;

use http::StatusCode;
use parking_lot::Mutex;
use prometheus::local::{LocalHistogram, LocalIntCounter};
use prometheus::{Histogram, IntCounter};

/// One worker's counts for one route, since the last scrape.
pub(crate) struct RouteMeter(Mutex<Counts>);

struct Counts {
    /// From 2xx to 5xx.
    classes: [LocalIntCounter; 4],
    waits: LocalHistogram,
}

impl RouteMeter {
    pub(super) fn new(classes: &[IntCounter; 4], waits: &Histogram) -> Self {
        Self(Mutex::new(Counts { classes: classes.each_ref().map(IntCounter::local), waits: waits.local() }))
    }

    pub(crate) fn record(&self, status: StatusCode, waited: Duration) {
        let counts = self.0.lock();
        counts.classes[usize::from(status.as_u16() / 100).clamp(2, 5) - 2].inc();
        counts.waits.observe(waited.as_secs_f64());
    }

    /// Adds the counts to the edge's totals.
    pub(crate) fn flush(&self) {
        let counts = self.0.lock();
        counts.classes.iter().for_each(LocalIntCounter::flush);
        counts.waits.flush();
    }
}

impl Drop for RouteMeter {
    fn drop(&mut self) {
        self.flush();
    }
}
