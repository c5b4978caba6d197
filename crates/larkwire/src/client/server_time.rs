//! What a server has said of its clock, and what follows from that later.

use std::time::{Duration, UNIX_EPOCH};

use http::HeaderMap;
use http::header::DATE;
use tokio::time::Instant;

use crate::order::TIME;
use crate::semantics;

/// How far a `date` can be behind its server's clock: a second, and a little for the server's cache of it.
const DATE_LAG: Duration = Duration::from_millis(1100);
/// A device's timer runs fast by less than one part in so many.
const DRIFT: u32 = 1000;
/// In the year 2255. Every language holds a number below it exactly.
pub(super) const MAX_MICROS: u64 = 1 << 53;

#[derive(Clone, Copy)]
pub(super) struct ServerTime {
    /// Since 1970.
    micros: u64,
    /// The most by which that was behind the clock when it was read.
    lag: Duration,
    heard: Instant,
}

impl ServerTime {
    /// Reads an answer that has just come: Larkwire's own time, or else any server's `date`.
    pub(super) fn read(answer: &HeaderMap) -> Option<Self> {
        let (micros, lag) = match answer.get(TIME) {
            Some(time) => (semantics::number(time)?, Duration::ZERO),
            None => {
                let date = httpdate::parse_http_date(answer.get(DATE)?.to_str().ok()?).ok()?;
                (date.duration_since(UNIX_EPOCH).ok()?.as_micros().try_into().ok()?, DATE_LAG)
            }
        };
        (micros < MAX_MICROS).then(|| Self { micros, lag, heard: Instant::now() })
    }

    /// A time that the server's clock has passed by now, in microseconds.
    pub(super) fn at_least(self) -> u64 {
        let elapsed = self.heard.elapsed();
        self.micros + (elapsed - elapsed / DRIFT).as_micros() as u64
    }

    /// From then on, [`at_least`](Self::at_least) is past the moment at which the clock was read.
    pub(super) fn caught_up_at(self) -> Instant {
        self.heard + self.lag
    }
}
