//! The counters that every request touches, kept for each worker so that no cache line is shared.

use std::sync::Arc;
use std::time::Duration;

use http::StatusCode;
use larkwire_server::RequestHead;
use parking_lot::Mutex;
use prometheus::local::{LocalHistogram, LocalIntCounter};
use prometheus::{Histogram, IntCounter};

use super::delivery::{DeliveryMeter, Series};

pub(super) const CLASSES: [&str; 4] = ["2xx", "3xx", "4xx", "5xx"];

/// One worker's counts for one route, since the last scrape.
pub(crate) struct RouteMeter {
    /// From 2xx to 5xx.
    classes: [IntCounter; 4],
    waits: Histogram,
    /// Made by the worker, so that its buckets do not lie beside another's.
    counts: Mutex<Option<Counts>>,
    deliveries: DeliveryMeter,
}

/// Statuses and waits that one worker has yet to add to the totals.
pub(crate) struct Counts {
    classes: [LocalIntCounter; 4],
    waits: LocalHistogram,
}

impl Counts {
    pub(super) fn new(classes: &[IntCounter; 4], waits: &Histogram) -> Self {
        Self { classes: classes.each_ref().map(IntCounter::local), waits: waits.local() }
    }

    pub(crate) fn record(&self, status: StatusCode, waited: Duration) {
        self.classes[usize::from(status.as_u16() / 100).clamp(2, 5) - 2].inc();
        self.waits.observe(waited.as_secs_f64());
    }

    pub(crate) fn flush(&self) {
        self.classes.iter().for_each(LocalIntCounter::flush);
        self.waits.flush();
    }
}

impl RouteMeter {
    pub(super) fn new(classes: &[IntCounter; 4], waits: &Histogram, deliveries: DeliveryMeter) -> Self {
        Self { classes: classes.clone(), waits: waits.clone(), counts: Mutex::default(), deliveries }
    }

    /// Where the delivery of the response to `request` counts.
    pub(crate) fn series(&self, request: &RequestHead) -> Arc<Series> {
        self.deliveries.series(request.allowance.profile(), &request.fields)
    }

    pub(crate) fn record(&self, status: StatusCode, waited: Duration) {
        self.counts
            .lock()
            .get_or_insert_with(|| Counts::new(&self.classes, &self.waits))
            .record(status, waited);
    }

    /// Adds the counts to the edge's totals.
    pub(crate) fn flush(&self) {
        self.counts.lock().iter().for_each(Counts::flush);
    }
}

impl Drop for RouteMeter {
    fn drop(&mut self) {
        self.flush();
    }
}
