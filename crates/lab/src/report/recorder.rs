//! Collects measurements in histograms, so memory grows with a run's length and not with its requests.

use std::collections::BTreeMap;
use std::time::Duration;

use super::samples::Samples;
use super::screens::ScreenRecorder;
use super::trips::TripRecorder;
use super::{HeaderBytes, Report, WINDOW, Window};
use crate::workload::{Class, Request, Start};

/// Errors can hold addresses and IDs, so the number of distinct reasons needs a limit.
const MAX_REASONS: usize = 20;

/// Records a run. Give each thread its own, and [`merge`](Self::merge) them.
#[derive(Debug, Clone, Default)]
pub struct Recorder {
    classes: BTreeMap<Class, Samples>,
    windows: BTreeMap<u64, Step>,
    answers: Vec<u64>,
    failures: BTreeMap<String, u64>,
    wrong: u64,
    unfinished: u64,
    cancelled: u64,
    screens: ScreenRecorder,
    trips: TripRecorder,
}

/// How a request ended.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Ending {
    /// With the right answer, this long after it was due.
    Answered(Duration),
    /// The app cancelled it, this long after it was due. That counts as its wait: were it left out, a slower
    /// transport would lose its slowest tiles, and look faster.
    Cancelled(Duration),
    /// With an explicit error or a status of 400 or more, for this reason.
    Failed(String),
    /// With other bytes than were right.
    Wrong,
    /// It had not ended when the run did.
    Unfinished,
}

#[derive(Debug, Clone, Default)]
struct Step {
    requests: u64,
    interactive: Samples,
    raw: Samples,
    encoded: Samples,
}

impl Recorder {
    /// Records that a phone begins a stay `at` that time, with no connection. All its earlier requests have ended.
    pub fn began(&mut self, phone: u32, start: Start, at: Duration) {
        self.trips.began(phone, start, at);
    }

    /// Records that a request is due. Call it for each of a phone's requests, in their order.
    pub fn due(&mut self, request: &Request) {
        if request.class == Class::Tile {
            self.screens.due(request.phone, request.at);
        }
    }

    /// Records how a request ended. Call it once for every request.
    pub fn ended(&mut self, request: &Request, ending: Ending) {
        let Request { class, at, .. } = *request;
        let mut waited = None;
        match ending {
            Ending::Answered(wait) => {
                waited = Some(wait);
                self.count_answers((at + wait).as_secs() as usize, 1);
            }
            Ending::Cancelled(wait) => {
                waited = Some(wait);
                self.cancelled += 1;
            }
            Ending::Failed(reason) => self.count_failures(reason, 1),
            Ending::Wrong => self.wrong += 1,
            Ending::Unfinished => self.unfinished += 1,
        }
        if class == Class::Tile {
            self.screens.ended(request.phone, at, waited);
        }
        self.trips.ended(request, waited);
        self.classes.entry(class).or_default().record_wait(waited);
        let step = self.step(at);
        step.requests += 1;
        if class.is_interactive() {
            step.interactive.record_wait(waited);
        }
    }

    /// Records the header size of a request that was due `at`: names plus values, and what went on the wire.
    pub fn header_bytes(&mut self, at: Duration, raw: usize, encoded: usize) {
        let step = self.step(at);
        step.raw.record(Some(raw as u64));
        step.encoded.record(Some(encoded as u64));
    }

    /// Adds everything that `other` recorded.
    pub fn merge(&mut self, other: &Self) {
        for (class, samples) in &other.classes {
            self.classes.entry(*class).or_default().add(samples);
        }
        for (index, step) in &other.windows {
            self.windows.entry(*index).or_default().add(step);
        }
        for (second, count) in other.answers.iter().enumerate() {
            self.count_answers(second, *count);
        }
        for (reason, count) in &other.failures {
            self.count_failures(reason.clone(), *count);
        }
        self.wrong += other.wrong;
        self.unfinished += other.unfinished;
        self.cancelled += other.cancelled;
        self.screens.merge(&other.screens);
        self.trips.merge(&other.trips);
    }

    /// The report so far.
    pub fn report(&self) -> Report {
        let mut whole = Step::default();
        self.windows.values().for_each(|step| whole.add(step));
        let waits = |class| self.classes.get(&class).map(Samples::waits).unwrap_or_default();
        let windows = self.windows.iter().map(|(index, step)| Window {
            at_ms: index * WINDOW.as_millis() as u64,
            requests: step.requests,
            header_bytes: step.header_bytes(),
            interactive_p99_ms: step.interactive.millis_at(0.99),
        });
        let trips = self.trips.report();
        let mut notes = Vec::new();
        if trips.is_some() && !larkwire::tls::SAVES_TICKETS {
            notes
                .push("Restarts had no TLS ticket: this build lacks the feature `saved-tickets`.".to_owned());
        }
        Report {
            requests: whole.requests,
            failed: self.failures.values().sum(),
            wrong: self.wrong,
            unfinished: self.unfinished,
            cancelled: self.cancelled,
            trips,
            notes,
            failures: self.failures.clone(),
            interactive_ms: whole.interactive.waits(),
            tile_ms: waits(Class::Tile),
            screen_ms: self.screens.waits(),
            ride_ms: waits(Class::Ride),
            payment_ms: waits(Class::Payment),
            other_ms: waits(Class::Other),
            header_bytes: whole.header_bytes(),
            windows: windows.collect(),
            answers: self.answers.clone(),
            ..Report::default()
        }
    }

    fn step(&mut self, at: Duration) -> &mut Step {
        self.windows.entry(at.as_secs() / WINDOW.as_secs()).or_default()
    }

    fn count_answers(&mut self, second: usize, count: u64) {
        self.answers.resize(self.answers.len().max(second + 1), 0);
        self.answers[second] += count;
    }

    fn count_failures(&mut self, reason: String, count: u64) {
        let has_room = self.failures.len() < MAX_REASONS || self.failures.contains_key(&reason);
        *self.failures.entry(if has_room { reason } else { "other reasons".into() }).or_default() += count;
    }
}

impl Step {
    fn add(&mut self, other: &Self) {
        self.requests += other.requests;
        self.interactive.add(&other.interactive);
        self.raw.add(&other.raw);
        self.encoded.add(&other.encoded);
    }

    fn header_bytes(&self) -> HeaderBytes {
        let mean = self.encoded.sum as f64 / self.encoded.count().max(1) as f64;
        HeaderBytes {
            raw_median: self.raw.values.value_at_quantile(0.5),
            median: self.encoded.values.value_at_quantile(0.5),
            mean: (mean * 100.0).round() / 100.0,
        }
    }
}
