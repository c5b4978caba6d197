//! A distribution in constant memory.

use std::time::Duration;

use hdrhistogram::Histogram;

use super::{NEVER_MS, Waits};

/// Whole numbers: exact up to 2,047, and within 0.1% above.
#[derive(Debug, Clone)]
pub(super) struct Samples {
    pub(super) values: Histogram<u64>,
    pub(super) sum: u64,
    /// Samples that are larger than any value.
    endless: u64,
}

impl Samples {
    pub(super) fn record(&mut self, value: Option<u64>) {
        match value {
            Some(value) => self.values.record(value).expect("the histogram grows as needed"),
            None => self.endless += 1,
        }
        self.sum += value.unwrap_or(0);
    }

    /// Records a wait in microseconds, or a failure.
    pub(super) fn record_wait(&mut self, wait: Option<Duration>) {
        self.record(wait.map(|wait| wait.as_micros() as u64));
    }

    pub(super) fn add(&mut self, other: &Self) {
        self.values.add(&other.values).expect("the histogram grows as needed");
        self.sum += other.sum;
        self.endless += other.endless;
    }

    pub(super) fn count(&self) -> u64 {
        self.values.len() + self.endless
    }

    /// The nearest-rank quantile of samples in microseconds.
    pub(super) fn millis_at(&self, quantile: f64) -> f64 {
        let rank = (quantile * self.count() as f64).ceil();
        let finite = self.values.len() as f64;
        if rank > finite {
            return NEVER_MS;
        }
        // Half a rank lower, so that the histogram's own rounding up lands on `rank`.
        self.values.value_at_quantile((rank - 0.5).max(0.0) / finite.max(1.0)) as f64 / 1e3
    }

    pub(super) fn waits(&self) -> Waits {
        // Twelve points for each tenfold step into the tail, for as long as a sample is left out there.
        let slower = (0..).map(|step| (10f64.powf(f64::from(step) / -12.0) * 1e7).round() / 1e7);
        let curve = slower.take_while(|share| share * self.count() as f64 >= 1.0);
        let curve = curve.map(|share| (self.millis_at((1.0 - share).max(1e-9)), share));
        Waits {
            count: self.count(),
            unanswered: self.endless,
            p50: self.millis_at(0.5),
            p99: self.millis_at(0.99),
            p999: self.millis_at(0.999),
            max: self.millis_at(1.0),
            curve: curve.take_while(|(ms, _)| *ms < NEVER_MS).collect(),
        }
    }
}

impl Default for Samples {
    fn default() -> Self {
        Self { values: Histogram::new(3).expect("3 digits is a valid precision"), sum: 0, endless: 0 }
    }
}
