//! A screen is one pan's tiles. It waits from when its first tile was due until its last has ended.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Waits;
use super::samples::Samples;

/// A tile that is due this long after the one before begins a new screen.
const PAUSE: Duration = Duration::from_millis(100);

/// Records the waits of screens. A phone's tiles must all go to one.
#[derive(Debug, Clone, Default)]
pub(super) struct ScreenRecorder {
    /// Each phone's latest screen, after those that still have open tiles.
    screens: FxHashMap<u32, Vec<Screen>>,
    ended: Samples,
}

#[derive(Debug, Clone)]
struct Screen {
    first_due: Duration,
    last_due: Duration,
    open_tiles: u32,
    /// When the last tile so far ended. `None` once one has failed.
    ended_at: Option<Duration>,
}

impl ScreenRecorder {
    /// Takes in a phone's tiles in the order in which they are due.
    pub(super) fn due(&mut self, phone: u32, at: Duration) {
        let screens = self.screens.entry(phone).or_default();
        match screens.last_mut() {
            Some(latest) if at < latest.last_due + PAUSE => {
                latest.first_due = latest.first_due.min(at);
                latest.last_due = latest.last_due.max(at);
                latest.open_tiles += 1;
            }
            _ => {
                for screen in screens.extract_if(.., |screen| screen.open_tiles == 0) {
                    self.ended.record_wait(screen.wait());
                }
                screens.push(Screen { first_due: at, last_due: at, open_tiles: 1, ended_at: Some(at) });
            }
        }
    }

    /// `wait` is `None` if the tile failed.
    pub(super) fn ended(&mut self, phone: u32, at: Duration, wait: Option<Duration>) {
        let mut screens = self.screens.get_mut(&phone).into_iter().flatten();
        let Some(screen) = screens.find(|screen| at <= screen.last_due) else { return };
        screen.open_tiles = screen.open_tiles.saturating_sub(1);
        screen.ended_at = screen.ended_at.zip(wait).map(|(others, wait)| others.max(at + wait));
    }

    pub(super) fn merge(&mut self, other: &Self) {
        self.screens.extend(other.screens.iter().map(|(phone, screens)| (*phone, screens.clone())));
        self.ended.add(&other.ended);
    }

    /// Screens that are still loading are left out.
    pub(super) fn waits(&self) -> Waits {
        let mut all = self.ended.clone();
        for screen in self.screens.values().flatten().filter(|screen| screen.open_tiles == 0) {
            all.record_wait(screen.wait());
        }
        all.waits()
    }
}

impl Screen {
    fn wait(&self) -> Option<Duration> {
        Some(self.ended_at? - self.first_due)
    }
}
