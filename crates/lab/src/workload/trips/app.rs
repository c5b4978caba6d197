//! What describes an app, and the answers that follow from its paths.

use std::ops::{Range, RangeInclusive};

use http::Method;
use rand::RngExt;

use crate::workload::body::{Answer, log_normal, rng_of};
use crate::workload::request::Class;

/// The spread of tiles' sizes: the slowest one in a hundred is four times the median.
const TILE_SIGMA: f64 = 0.6;

/// An app's habits. Its phones differ only by chance.
pub(super) struct App {
    /// Whether it sends `priority` without being told to.
    pub(super) marks_priority: bool,
    pub(super) headers: &'static [(&'static str, Value)],
    /// How long the app stays open. Short stays are the most common.
    pub(super) stay_ms: Range<u64>,
    /// How long it is then closed. Nothing happens in that time, so it is far shorter than in life.
    pub(super) away_ms: Range<u64>,
    /// The odds that a later stay is a launch, a return or a restart.
    pub(super) start_odds: [u32; 3],
    pub(super) map: Map,
    /// The first is the read with which each stay begins.
    pub(super) endpoints: &'static [Endpoint],
}

/// How a header's value is made.
pub(super) enum Value {
    Text(&'static str),
    /// A UUID for each phone.
    DeviceId,
    /// This prefix and this many random bytes in base64, for each phone.
    Secret(&'static str, usize),
    /// The same for each stay.
    Token(&'static str, usize),
    /// A UUID for each request.
    RequestId,
    /// This many random bytes in hexadecimal, for each request.
    Nonce(usize),
    /// A W3C trace for each thing that the user does, with a span for each request.
    Trace,
    /// Unix milliseconds.
    Clock,
}

/// An app's tiles, or its pictures.
pub(super) struct Map {
    /// What each path starts with. No other app's does.
    pub(super) prefix: &'static str,
    pub(super) suffix: &'static str,
    pub(super) mean_bytes: f64,
    /// How many tiles a stay begins with.
    pub(super) first_screen: RangeInclusive<u16>,
    /// How many a pan uncovers.
    pub(super) pan: RangeInclusive<u16>,
    pub(super) mean_pan_gap_ms: f64,
    /// The time between the requests of one screen.
    pub(super) spacing_ms: f64,
}

/// One kind of API call.
pub(super) struct Endpoint {
    pub(super) method: Method,
    /// What each path starts with. An ID follows, which decides the size of the response.
    pub(super) prefix: &'static str,
    pub(super) class: Class,
    pub(super) request_bytes: u64,
    /// Each doubling of the size is as common as any other.
    pub(super) response_bytes: Range<u64>,
    pub(super) has_length: bool,
    pub(super) when: When,
}

/// When an app makes a call.
pub(super) enum When {
    /// As a stay begins.
    Opening,
    /// Just after each pan.
    Panning,
    /// At random, this many milliseconds apart on average.
    Every(f64),
}

impl App {
    /// The right answer for one of this app's paths.
    pub(super) fn answer(&self, path: &str) -> Option<Answer> {
        if path.starts_with(self.map.prefix) {
            let (resource, query) = path.split_once('?').unwrap_or((path, ""));
            let percent: u16 = query.strip_prefix("size=").map_or(Ok(100), str::parse).ok()?;
            let mu = self.map.mean_bytes.ln() - TILE_SIGMA * TILE_SIGMA / 2.0;
            let bytes = log_normal(resource, mu, TILE_SIGMA) * u64::from(percent) / 100;
            return Some(Answer { bytes, is_shareable: true, has_length: true });
        }
        let endpoint = self.endpoints.iter().find(|endpoint| path.starts_with(endpoint.prefix))?;
        let bytes = log_uniform(&endpoint.response_bytes, rng_of(path).random());
        Some(Answer { bytes, is_shareable: false, has_length: endpoint.has_length })
    }
}

/// The number at `share` of the way through `range`, on a logarithmic scale.
pub(super) fn log_uniform(range: &Range<u64>, share: f64) -> u64 {
    (range.start as f64 * (range.end as f64 / range.start as f64).powf(share)) as u64
}
