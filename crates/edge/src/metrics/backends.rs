//! What is counted for each backend. Addresses come and go, so a series lasts only as long as its backend is known.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use prometheus::{Histogram, HistogramVec, IntCounter, IntCounterVec};

use super::meter::{CLASSES, Counts};

pub(crate) struct BackendMeters {
    pub(super) failures: IntCounterVec,
    pub(super) hedges: IntCounterVec,
    pub(super) responses: IntCounterVec,
    pub(super) waits: HistogramVec,
    /// By the names of the pool and the backend.
    pub(super) known: Mutex<BTreeMap<[String; 2], Weak<BackendMeter>>>,
}

/// One backend's counters.
pub(crate) struct BackendMeter {
    pub(crate) failures: IntCounter,
    pub(crate) hedges: IntCounter,
    classes: [IntCounter; 4],
    waits: Histogram,
}

impl BackendMeters {
    pub(crate) fn of(&self, pool: &str, backend: &str) -> Arc<BackendMeter> {
        self.forget_gone();
        let labels = [pool, backend];
        let mut known = self.known.lock();
        let entry = known.entry(labels.map(String::from)).or_default();
        entry.upgrade().unwrap_or_else(|| {
            let meter = Arc::new(BackendMeter {
                failures: self.failures.with_label_values(&labels),
                hedges: self.hedges.with_label_values(&labels),
                classes: CLASSES.map(|class| self.responses.with_label_values(&[pool, backend, class])),
                waits: self.waits.with_label_values(&labels),
            });
            *entry = Arc::downgrade(&meter);
            meter
        })
    }

    pub(super) fn forget_gone(&self) {
        let mut known = self.known.lock();
        for (labels, _) in known.extract_if(.., |_, meter| meter.strong_count() == 0) {
            // Each fails only for a series that is not there.
            let _ = self.failures.remove_label_values(&labels);
            let _ = self.hedges.remove_label_values(&labels);
            let _ = self.waits.remove_label_values(&labels);
            for class in CLASSES {
                let _ = self.responses.remove_label_values(&[&labels[0], &labels[1], class]);
            }
        }
    }
}

impl BackendMeter {
    /// For one worker.
    pub(crate) fn counts(&self) -> Counts {
        Counts::new(&self.classes, &self.waits)
    }
}
