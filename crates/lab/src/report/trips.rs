//! What whole trips add to a report: how soon each kind of stay has its first answer and its first screen.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Waits;
use super::samples::Samples;
use crate::workload::{Class, Request, Start};

/// A stay's first screen is the tiles that are due in this time. Later requests should find a connection.
const OPENING: Duration = Duration::from_secs(1);
/// The largest response that counts in [`Trips::connected_small_ms`].
const SMALL_BYTES: u64 = 3_000;

/// The figures of whole trips.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Trips {
    /// Stays of a new process that knew nothing.
    pub launch: Openings,
    /// Stays of a living process whose connection had ended.
    #[serde(rename = "return")]
    pub return_: Openings,
    /// Stays of a new process with saved state.
    pub restart: Openings,
    /// Rides and payments with responses of up to 3,000 bytes, after the first second of their stay.
    pub connected_small_ms: Waits,
    /// Stays that are in none of the three, since a request of the last one still held the connection open.
    pub stays_on_an_old_connection: u64,
}

/// How stays of one kind began.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Openings {
    /// The wait of each stay's first request.
    pub first_answer_ms: Waits,
    /// From the start of a stay until all the tiles of its first second have ended.
    pub first_screen_ms: Waits,
}

/// Records [`Trips`]. A phone's stays must all go to one.
#[derive(Debug, Clone, Default)]
pub(super) struct TripRecorder {
    /// Each phone's latest stay.
    stays: FxHashMap<u32, Stay>,
    first_answers: BTreeMap<Start, Samples>,
    /// Those of the stays before the latest.
    first_screens: BTreeMap<Start, Samples>,
    connected_small: Samples,
    stays_on_an_old_connection: u64,
}

#[derive(Debug, Clone, Copy)]
struct Stay {
    start: Start,
    began: Duration,
    screen: Screen,
}

/// The first screen's worst tile so far. Each is worse than the one before.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Screen {
    Empty,
    EndedAfter(Duration),
    Failed,
}

impl Trips {
    /// The waits, with names for people.
    pub(super) fn rows(&self) -> [(&str, &Waits); 7] {
        [
            ("launch, 1st answer", &self.launch.first_answer_ms),
            ("launch, 1st screen", &self.launch.first_screen_ms),
            ("return, 1st answer", &self.return_.first_answer_ms),
            ("return, 1st screen", &self.return_.first_screen_ms),
            ("restart, 1st answer", &self.restart.first_answer_ms),
            ("restart, 1st screen", &self.restart.first_screen_ms),
            ("small, connected", &self.connected_small_ms),
        ]
    }
}

impl TripRecorder {
    pub(super) fn began(&mut self, phone: u32, start: Start, at: Duration) {
        if let Some(last) = self.stays.insert(phone, Stay { start, began: at, screen: Screen::Empty }) {
            last.record_screen(&mut self.first_screens);
        }
    }

    /// `wait` is `None` if the request failed.
    pub(super) fn ended(&mut self, request: &Request, wait: Option<Duration>) {
        let Some(stay) = self.stays.get_mut(&request.phone) else { return };
        let since_start = request.at.saturating_sub(stay.began);
        match request.start {
            Some(start) if since_start.is_zero() => {
                self.first_answers.entry(start).or_default().record_wait(wait)
            }
            Some(_) => self.stays_on_an_old_connection += 1,
            None => {}
        }
        if since_start < OPENING {
            if request.class == Class::Tile {
                let tile = wait.map_or(Screen::Failed, |wait| Screen::EndedAfter(since_start + wait));
                stay.screen = stay.screen.max(tile);
            }
        } else if request.class.is_interactive() && request.response_bytes <= SMALL_BYTES {
            self.connected_small.record_wait(wait);
        }
    }

    pub(super) fn merge(&mut self, other: &Self) {
        self.stays.extend(&other.stays);
        for (start, samples) in &other.first_answers {
            self.first_answers.entry(*start).or_default().add(samples);
        }
        for (start, samples) in &other.first_screens {
            self.first_screens.entry(*start).or_default().add(samples);
        }
        self.connected_small.add(&other.connected_small);
        self.stays_on_an_old_connection += other.stays_on_an_old_connection;
    }

    /// `None` if no stay has begun.
    pub(super) fn report(&self) -> Option<Trips> {
        if self.stays.is_empty() {
            return None;
        }
        let mut first_screens = self.first_screens.clone();
        self.stays.values().for_each(|stay| stay.record_screen(&mut first_screens));
        let openings = |start| Openings {
            first_answer_ms: self.first_answers.get(&start).map(Samples::waits).unwrap_or_default(),
            first_screen_ms: first_screens.get(&start).map(Samples::waits).unwrap_or_default(),
        };
        Some(Trips {
            launch: openings(Start::Launch),
            return_: openings(Start::Return),
            restart: openings(Start::Restart),
            connected_small_ms: self.connected_small.waits(),
            stays_on_an_old_connection: self.stays_on_an_old_connection,
        })
    }
}

impl Stay {
    fn record_screen(&self, screens: &mut BTreeMap<Start, Samples>) {
        let wait = match self.screen {
            Screen::Empty => return,
            Screen::EndedAfter(wait) => Some(wait),
            Screen::Failed => None,
        };
        screens.entry(self.start).or_default().record_wait(wait);
    }
}
