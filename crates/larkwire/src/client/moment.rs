//! A time by both of a device's clocks, since the monotonic one stands in deep sleep.

use std::time::{Duration, SystemTime};

use tokio::time::Instant;

#[derive(Clone, Copy)]
pub(super) struct Moment {
    monotonic: Instant,
    wall: SystemTime,
}

impl Moment {
    pub(super) fn now() -> Self {
        Self { monotonic: Instant::now(), wall: SystemTime::now() }
    }

    /// The time since, asleep or awake.
    pub(super) fn elapsed(self) -> Duration {
        self.monotonic.elapsed() + self.time_asleep()
    }

    /// A wall clock that was put forward looks the same, and costs a round trip or a handshake.
    pub(super) fn time_asleep(self) -> Duration {
        self.wall.elapsed().unwrap_or_default().saturating_sub(self.monotonic.elapsed())
    }
}
