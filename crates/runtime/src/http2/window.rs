//! The size of one stream's receive window. It has no I/O and no clock.
//!
//! A window that is read within two round trips is what holds the stream back, and doubles if there is memory to spare.
//! One that takes far longer is more than the sender or the reader can use, and halves.

use std::time::Duration;

use tokio::time::Instant;

use super::credit::LARGEST_WINDOW;

const GROW_WITHIN_TRIPS: u32 = 2;
const SHRINK_AFTER_TRIPS: u32 = 8;

/// Memory that is set aside until this is dropped.
pub(super) type Room = Box<dyn Send>;

/// Offsets count from the body's start.
pub(super) struct Window {
    first: u64,
    /// How often it has doubled.
    steps: usize,
    /// One for each step, and for any further steps whose credit is still out.
    rooms: Vec<Room>,
    read: u64,
    granted: u64,
    /// The offset and the time at which the reading of this window's worth began.
    lap: (u64, Instant),
}

/// New credit, by who has to give it.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Grant {
    pub(super) past_h2: u32,
    pub(super) by_h2: u32,
}

impl Window {
    pub(super) fn new(first: u32, now: Instant) -> Self {
        let first = first.into();
        Self { first, steps: 0, rooms: Vec::new(), read: 0, granted: first, lap: (0, now) }
    }

    /// Whether the peer had credit for so many bytes that have yet to be read.
    pub(super) fn allows(&self, unread: usize) -> bool {
        self.read + unread as u64 <= self.granted
    }

    pub(super) fn on_read(
        &mut self,
        bytes: usize,
        now: Instant,
        round_trip: Duration,
        spare: impl FnOnce(usize) -> Option<Room>,
    ) -> Grant {
        self.read += bytes as u64;
        if self.read - self.lap.0 >= self.size() {
            let took = now - self.lap.1;
            self.lap = (self.read, now);
            if took < round_trip * GROW_WITHIN_TRIPS {
                self.grow(spare);
            } else if took > round_trip * SHRINK_AFTER_TRIPS {
                self.steps = self.steps.saturating_sub(1);
            }
        }
        let limit = self.read + self.size();
        if limit < self.granted + self.size() / 4 {
            return Grant::default();
        }
        self.rooms.truncate(self.steps);
        let prepaid = u64::from(LARGEST_WINDOW);
        let grant = Grant {
            past_h2: (limit.min(prepaid) - self.granted.min(prepaid)) as u32,
            by_h2: (limit.max(prepaid) - self.granted.max(prepaid)) as u32,
        };
        self.granted = limit;
        grant
    }

    /// Grows at once, as far as there is memory to spare. The next read gives the credit.
    pub(super) fn widen(&mut self, spare: impl Fn(usize) -> Option<Room>) {
        let mut size = 0;
        while std::mem::replace(&mut size, self.size()) < size {
            self.grow(&spare);
        }
    }

    fn grow(&mut self, spare: impl FnOnce(usize) -> Option<Room>) {
        let more = self.size().min(u64::from(LARGEST_WINDOW) - self.size());
        if more > 0 && self.rooms.len() == self.steps {
            self.rooms.extend(spare(more as usize));
        }
        self.steps = self.rooms.len().min(self.steps + 1);
    }

    fn size(&self) -> u64 {
        (self.first << self.steps).min(LARGEST_WINDOW.into())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::sync::Semaphore;

    use super::*;

    const FIRST: usize = 96 * 1024;
    const TRIP: Duration = Duration::from_millis(100);

    /// Each round trip, the peer sends what it may and up to `rate` is read. Gives what was read and held in each.
    fn run(memory: usize, rates: &[usize]) -> Vec<(usize, usize)> {
        let budget = Arc::new(Semaphore::new(memory));
        let spare = |bytes| Some(Box::new(budget.clone().try_acquire_many_owned(bytes as u32).ok()?) as Room);
        let mut now = Instant::now();
        let mut window = Window::new(FIRST as u32, now);
        let mut credit = FIRST;
        let mut unreleased = 0;
        let trip = |&rate: &usize| {
            now += TRIP;
            let read = credit.min(rate) / 1024 * 1024;
            for _ in 0..read / 1024 {
                let grant = window.on_read(1024, now, TRIP, spare);
                credit = credit + (grant.past_h2 + grant.by_h2) as usize - 1024;
                unreleased =
                    u32::checked_sub(unreleased + 1024, grant.by_h2).expect("h2 gives only for what came");
                assert!(window.allows(credit) && !window.allows(credit + 1));
                assert!(credit <= FIRST + memory - budget.available_permits());
            }
            (read, memory - budget.available_permits())
        };
        rates.iter().map(trip).collect()
    }

    #[test]
    fn a_widened_window_gives_all_that_is_spare_at_the_first_read() {
        for (most, size) in [(0, FIRST), (2 * FIRST, 4 * FIRST), (usize::MAX, LARGEST_WINDOW as usize)] {
            let mut window = Window::new(FIRST as u32, Instant::now());
            window.widen(|bytes| (bytes <= most).then(|| Box::new(()) as Room));
            let grant = window.on_read(FIRST, Instant::now(), TRIP, |_| None);
            assert_eq!((grant.past_h2 + grant.by_h2) as usize, size);
        }
    }

    #[test]
    fn a_window_doubles_each_round_trip_up_to_the_largest() {
        let trips = run(1 << 30, &[usize::MAX; 12]);
        assert!(trips[7..].iter().all(|&(read, _)| read >= 3 << 20), "{trips:?}");
    }

    #[test]
    fn it_grows_only_as_far_as_memory_is_spare() {
        assert_eq!(run(0, &[usize::MAX; 12])[11], (FIRST, 0));
        assert_eq!(run(4 * FIRST, &[usize::MAX; 12])[11], (4 * FIRST, 3 * FIRST));
    }

    #[test]
    fn a_slow_reader_gets_no_more_and_gives_back_what_it_had() {
        assert!(run(1 << 30, &[FIRST / 4; 100]).iter().all(|&(_, held)| held == 0));
        let slowing = [vec![usize::MAX; 10], vec![FIRST / 8; 1000]].concat();
        assert_eq!(run(1 << 30, &slowing).last(), Some(&(FIRST / 8, 0)));
    }
}
