//! How many reads a backend may hold beyond its places. It has no I/O and no clock.
//!
//! The places are for a backend's queue, and a read that is slow may be in none. Two things show that it is not:
//!
//! - A request that was sent later has been answered. So it is with a long poll.
//! - Reads of its class take no longer than when there were few. So it is with a distant origin.
//!
//! A backend may answer small requests at once and still have a queue of tiles. So once bulk reads have slowed with their
//! number, only the second counts for them.

use std::time::{Duration, Instant};

/// Reads have slowed once they take half as long again as when there were few, and this much more.
const SLACK: Duration = Duration::from_millis(50);
/// The weight of one answer in a mean.
const SMOOTHING: u32 = 32;
/// How many answers the usual wait takes to follow one that stays longer with no read held.
const RELEARNING: u32 = 256;
/// What one answer does to the room, in reads. It grows fast until they have slowed.
const FAST_GAIN: f32 = 3.0;
const SLOW_GAIN: f32 = 0.25;
const LATE_LOSS: f32 = 0.5;
const FAILURE_LOSS: f32 = 16.0;
/// Being overtaken is enough for bulk reads of so many times the places. A queue's first answers may come too late to
/// stop more.
const UNMEASURED_TIMES: usize = 8;
/// What is known of a crowd is forgotten so long after it.
const MEMORY: Duration = Duration::from_secs(10);

pub(super) struct Headroom {
    /// Those that reads of any class may take.
    places: usize,
    /// When the latest request was sent that the backend has served.
    served: Option<Instant>,
    crowds: [Crowd; 2],
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Class {
    Prompt,
    Bulk,
}

/// The reads of one class that wait for an answer.
#[derive(Default)]
struct Crowd {
    waiting: usize,
    /// Those of them that have no place.
    held: usize,
    /// How many may have none, by their waits alone.
    room: f32,
    /// The mean waits of those that were sent with few others, and with many.
    usual: Option<Duration>,
    crowded: Option<Duration>,
    has_slowed: bool,
    /// When they last needed their room.
    needed: Option<Instant>,
}

/// One of them.
pub(super) struct Read {
    class: Class,
    is_among_few: bool,
    /// Whether all that were sent before it had kept their places.
    is_within_places: bool,
    is_held: bool,
}

/// What became of it.
#[derive(Clone, Copy)]
pub(super) enum Fate {
    Served(Duration),
    Failed,
    Cancelled,
}

enum Pace {
    Usual,
    Slower,
}

impl Headroom {
    pub(super) fn new(places: usize) -> Self {
        Self { places, served: None, crowds: Default::default() }
    }

    /// The backend has served a request, of any kind, that was sent at this time.
    pub(super) fn on_served(&mut self, sent: Instant) {
        self.served = self.served.max(Some(sent));
    }

    /// Whether the next read would need no place.
    pub(super) fn has_room(&mut self, now: Instant, class: Class) -> bool {
        let crowd = &mut self.crowds[class as usize];
        if crowd.needed.take_if(|needed| now - *needed > MEMORY).is_some() {
            *crowd =
                Crowd { waiting: crowd.waiting, held: crowd.held, usual: crowd.usual, ..Crowd::default() };
        }
        crowd.has_room()
    }

    /// It is held at once if there is room, and if the edge `can_hold` one more.
    pub(super) fn begin(&mut self, now: Instant, class: Class, can_hold: impl FnOnce() -> bool) -> Read {
        let is_held = self.has_room(now, class) && can_hold();
        let crowd = &mut self.crowds[class as usize];
        crowd.waiting += 1;
        crowd.held += usize::from(is_held);
        Read {
            class,
            is_among_few: crowd.waiting <= self.places / 3,
            is_within_places: crowd.held == 0,
            is_held,
        }
    }

    /// Holds a read that was `sent` at this time, if it is known to be in no queue.
    pub(super) fn review(&mut self, read: &mut Read, sent: Instant) {
        let crowd = &mut self.crowds[read.class as usize];
        let is_overtaken = self.served.is_some_and(|served| served > sent);
        let is_enough =
            read.class == Class::Prompt || !crowd.has_slowed && crowd.held < UNMEASURED_TIMES * self.places;
        if !read.is_held && (is_overtaken && is_enough || crowd.has_room()) {
            read.is_held = true;
            crowd.held += 1;
        }
    }

    /// Requests of all kinds have `taken` so many places.
    pub(super) fn end(&mut self, now: Instant, read: Read, fate: Fate, taken: usize) {
        let crowd = &mut self.crowds[read.class as usize];
        let is_needed = taken + crowd.held >= (self.places + crowd.room as usize) / 2;
        crowd.waiting -= 1;
        crowd.held -= usize::from(read.is_held);
        let (change, has_slowed) = match fate {
            Fate::Cancelled => (0.0, false),
            Fate::Failed if read.is_among_few => (0.0, false),
            Fate::Failed => (-FAILURE_LOSS, true),
            Fate::Served(waited) => match crowd.learn(&read, waited) {
                Pace::Slower => (-LATE_LOSS, true),
                Pace::Usual if !is_needed => (-LATE_LOSS, false),
                Pace::Usual if crowd.has_slowed => (SLOW_GAIN, false),
                Pace::Usual => (FAST_GAIN, false),
            },
        };
        crowd.room = (crowd.room + change).max(0.0);
        crowd.has_slowed |= has_slowed;
        if is_needed || has_slowed {
            crowd.needed = Some(now);
        }
    }
}

impl Read {
    /// Whether it has no place, which is for good.
    pub(super) fn is_held(&self) -> bool {
        self.is_held
    }
}

impl Crowd {
    fn has_room(&self) -> bool {
        self.held < self.room as usize
    }

    fn learn(&mut self, read: &Read, waited: Duration) -> Pace {
        if read.is_among_few {
            self.usual = Some(toward(self.usual.unwrap_or(waited), waited, SMOOTHING));
            return Pace::Usual;
        }
        let usual = self.usual.get_or_insert(waited);
        let crowded = toward(self.crowded.unwrap_or(*usual), waited, SMOOTHING);
        self.crowded = Some(crowded);
        if crowded <= *usual * 3 / 2 + SLACK {
            return Pace::Usual;
        }
        // The backend itself may have become slower, which only more reads can tell.
        if read.is_within_places && self.held == 0 {
            *usual = toward(*usual, crowded, RELEARNING);
        }
        Pace::Slower
    }
}

fn toward(mean: Duration, sample: Duration, steps: u32) -> Duration {
    mean - mean / steps + sample / steps
}

#[cfg(test)]
mod tests;
