//! What a run measured: recorded as it happens, then shown as JSON, text or a web page.

mod chart;
mod floor;
mod html;
mod markup;
mod recorder;
mod samples;
mod screens;
#[cfg(test)]
mod tests;
mod text;
mod trips;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::chart::Chart;
pub use self::floor::Floor;
pub use self::recorder::{Ending, Recorder};
pub use self::trips::{Openings, Trips};

/// The wait given to a request with no right answer, so that it counts as slower than any success.
pub const NEVER_MS: f64 = 1e9;

/// The length of each of a report's [`windows`](Report::windows).
pub const WINDOW: Duration = Duration::from_secs(5);

/// The results of a run. It serialises to the JSON of `--json`, and displays as text for people.
///
/// A [`Recorder`] fills in what it knows about requests. The caller sets the fields from `link_bytes` on.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Report {
    /// All requests, however they ended.
    pub requests: u64,
    /// Those that ended in an explicit error or a status of 400 or more.
    pub failed: u64,
    /// Those that got other bytes than were right.
    pub wrong: u64,
    /// Those that never ended.
    pub unfinished: u64,
    /// Those that the app cancelled, as a pan does the last one's tiles. Each waited until then.
    #[serde(skip_serializing_if = "is_zero")]
    pub cancelled: u64,
    /// How many failed for each reason.
    pub failures: BTreeMap<String, u64>,
    /// The waits of rides and payments together.
    pub interactive_ms: Waits,
    /// The waits of tiles.
    pub tile_ms: Waits,
    /// The waits of screens: from the first of one pan's tiles until the last has ended. Its counts are of screens.
    pub screen_ms: Waits,
    /// The waits of rides.
    pub ride_ms: Waits,
    /// The waits of payments.
    pub payment_ms: Waits,
    /// The waits of requests of class `other`.
    pub other_ms: Waits,
    /// The figures of whole trips, if the workload has stays.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub trips: Option<Trips>,
    /// The waits that the link itself imposes, if the link is known.
    pub floor: Option<Floor>,
    /// The size of request headers.
    pub header_bytes: HeaderBytes,
    /// The run in steps of [`WINDOW`], by when requests started. Steps with no request are left out.
    pub windows: Vec<Window>,
    /// How many right answers ended in each second of the workload's clock.
    pub answers: Vec<u64>,
    /// All UDP payload sent.
    pub link_bytes: LinkBytes,
    /// The most streams that waited for table inserts at once on any one connection.
    pub blocked_streams_peak: u64,
    /// The most memory that any one connection's header decoder used.
    pub decoder_bytes_peak: u64,
    /// What became of the payments, if that was tracked.
    pub payments: Option<Payments>,
    /// Faults and other events, to mark on the time axis.
    pub markers: Vec<Marker>,
    /// Sentences for whoever reads the figures: what was run, and what to beware of.
    pub notes: Vec<String>,
    /// Any further counts, by a name in `snake_case`.
    pub counters: BTreeMap<String, u64>,
}

/// Waits in milliseconds, from when a request was due to the last byte of its response.
///
/// They are zero if there was no request, and [`NEVER_MS`] where a percentile falls among failures.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Waits {
    /// How many requests, failures included.
    pub count: u64,
    /// How many of them got no right answer.
    pub unanswered: u64,
    /// The median.
    pub p50: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The 99.9th percentile.
    pub p999: f64,
    /// The longest.
    pub max: f64,
    /// The distribution, for plots: a wait, and the share of requests that were slower. Failures are not listed.
    pub curve: Vec<(f64, f64)>,
}

/// Bytes of headers per request.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct HeaderBytes {
    /// The median of names plus values.
    pub raw_median: u64,
    /// The median of the block plus the encoder-stream bytes that it caused.
    pub median: u64,
    /// The mean of the same.
    pub mean: f64,
}

/// One step of a run.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Window {
    /// Its start, on the workload's clock.
    pub at_ms: u64,
    /// The requests that started in it.
    pub requests: u64,
    /// The size of their headers.
    pub header_bytes: HeaderBytes,
    /// The 99th percentile wait of the interactive ones.
    pub interactive_p99_ms: f64,
}

/// UDP payload, lost packets included.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkBytes {
    /// Sent by phones.
    pub up: u64,
    /// Sent to phones.
    pub down: u64,
    /// The part of both that crossed the second network, if phones have one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub second: Option<u64>,
}

impl std::ops::AddAssign for LinkBytes {
    fn add_assign(&mut self, other: Self) {
        self.up += other.up;
        self.down += other.down;
        self.second = self.second.into_iter().chain(other.second).reduce(|ours, theirs| ours + theirs);
    }
}

/// Payments, counted by idempotency key.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payments {
    /// Those that phones sent.
    pub sent: u64,
    /// Those that got the right answer.
    pub answered: u64,
    /// Those that the backend ran, if it was asked.
    pub executed: Option<u64>,
    /// Those that it ran more than once, if it was asked.
    pub executed_twice: Option<u64>,
}

/// Something that happened during a run.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marker {
    /// When, on the workload's clock.
    pub at_ms: u64,
    /// What, in a few words.
    pub label: String,
}

impl Report {
    /// The report as one line of JSON.
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("every map key is a string")
    }

    /// Marks the start of each of a link's outages and rate changes.
    pub fn mark_link_events(&mut self, link: &crate::link::LinkSpec) {
        let outages = link.outages.iter().map(|o| (o.at, format!("no coverage for {:?}", o.length)));
        let changes = link.rate_changes.iter().map(|c| (c.at, format!("{} kbit/s down", c.rates.down_kbit)));
        let events = outages.chain(changes);
        self.markers.extend(events.map(|(at, label)| Marker { at_ms: at.as_millis() as u64, label }));
    }

    /// The rows of the table of waits: the classes, screens, their floors, and the parts of whole trips.
    fn rows(&self) -> impl Iterator<Item = (&str, &Waits)> {
        let trips = self.trips.iter().flat_map(Trips::rows);
        let floors = self.floor.iter().flat_map(|floor| {
            [
                ("floor, interactive", &floor.interactive_ms),
                ("floor, map tiles", &floor.tile_ms),
                ("floor, screens", &floor.screen_ms),
            ]
        });
        let others = [("screens of tiles", &self.screen_ms)].into_iter().chain(floors).chain(trips);
        self.classes().chain(others.filter(|(_, waits)| waits.count > 0))
    }

    /// The classes that had requests, with names for people.
    fn classes(&self) -> impl Iterator<Item = (&str, &Waits)> {
        let all = [
            ("interactive", &self.interactive_ms),
            ("rides", &self.ride_ms),
            ("payments", &self.payment_ms),
            ("map tiles", &self.tile_ms),
            ("other", &self.other_ms),
        ];
        all.into_iter().filter(|(_, waits)| waits.count > 0)
    }
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// A whole number with commas between thousands.
pub fn grouped(number: u64) -> String {
    match number / 1000 {
        0 => number.to_string(),
        thousands => format!("{},{:03}", grouped(thousands), number % 1000),
    }
}

/// A wait for people, without its unit of milliseconds.
pub fn wait_text(ms: f64) -> String {
    match ms {
        NEVER_MS.. => "no answer".into(),
        10.0.. => grouped(ms.round() as u64),
        _ => format!("{ms:.1}"),
    }
}
