//! The next deadline of every connection.
//!
//! Nearly every packet moves its connection's deadline, and mostly later. That costs one store here: the entry in
//! the heap stays, and is put right only if it comes to the top.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Instant;

#[derive(Default)]
pub(super) struct Timers {
    /// By the connection's number.
    timers: Vec<Timer>,
    heap: BinaryHeap<Reverse<(Instant, usize)>>,
}

#[derive(Clone, Copy, Default)]
struct Timer {
    due: Option<Instant>,
    /// The one entry in the heap that counts. It is no later than `due`.
    queued: Option<Instant>,
}

impl Timers {
    pub(super) fn set(&mut self, index: usize, due: Option<Instant>) {
        if self.timers.len() <= index {
            self.timers.resize(index + 1, Timer::default());
        }
        let timer = &mut self.timers[index];
        timer.due = due;
        if let Some(due) = due.filter(|&due| timer.queued.is_none_or(|queued| due < queued)) {
            timer.queued = Some(due);
            self.heap.push(Reverse((due, index)));
        }
        if self.heap.len() > 2 * self.timers.len() + 2 {
            // Idle timeouts that were overtaken would otherwise stay for minutes.
            self.timers.iter_mut().for_each(|timer| timer.queued = timer.due);
            self.heap.clear();
            self.heap.extend(
                self.timers.iter().zip(0..).filter_map(|(it, index)| Some(Reverse((it.due?, index)))),
            );
        }
    }

    pub(super) fn get(&self, index: usize) -> Option<Instant> {
        self.timers.get(index)?.due
    }

    /// The earliest deadline.
    pub(super) fn first(&mut self) -> Option<Instant> {
        loop {
            let Reverse((queued, index)) = *self.heap.peek()?;
            let timer = self.timers[index];
            if timer.queued == Some(queued) && timer.due == Some(queued) {
                return Some(queued);
            }
            self.heap.pop();
            if timer.queued == Some(queued) {
                self.timers[index].queued = None;
                self.set(index, timer.due);
            }
        }
    }

    /// A connection whose deadline has passed. It is not named again until its timer has been set.
    pub(super) fn pop_due(&mut self, now: Instant) -> Option<usize> {
        self.first().filter(|&first| first <= now)?;
        let Reverse((_, index)) = self.heap.pop()?;
        self.timers[index].queued = None;
        Some(index)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn it_agrees_with_a_plain_list_and_stays_small() {
        let (mut rng, mut now) = (Xoshiro256PlusPlus::seed_from_u64(1), Instant::now());
        let (mut timers, mut list) = (Timers::default(), [None; 20]);
        for _ in 0..50_000 {
            let (index, ms) = (rng.random_range(0..list.len()), 1 << rng.random_range(0..20));
            list[index] = (ms != 2).then(|| now + Duration::from_millis(ms));
            timers.set(index, list[index]);
            assert_eq!(timers.first(), list.into_iter().flatten().min());
            now += Duration::from_millis(rng.random_range(0..3));
            while let Some(index) = timers.pop_due(now) {
                assert!(list[index].take().is_some_and(|due| due <= now));
                timers.set(index, None);
            }
            assert!(list.into_iter().flatten().all(|due| due > now) && timers.heap.len() <= 42);
        }
    }
}
