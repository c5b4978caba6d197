//! Which values of a client's header get series of their own. It has no I/O and no clock.
//!
//! Anyone can send any value, and each release of an app brings a new one. So there are only a few places, and the values
//! that are commonest now have them.

use std::collections::BTreeMap;

pub(super) const PLACES: usize = 12;
/// A value that is more than one in so many of those without a place is sure to be counted (Misra and Gries).
const CANDIDATES: usize = 32;
/// The places are given anew after so many samples.
const ROUND: u32 = 512;
/// A candidate needs twice a holder's count and this, so that two values of like frequency do not keep trading a place.
const MARGIN: u32 = 8;

#[derive(Default)]
pub(super) struct Vocabulary {
    /// Each with its count of samples, which is halved after a round.
    placed: BTreeMap<Box<str>, u32>,
    candidates: BTreeMap<Box<str>, u32>,
    samples: u32,
}

impl Vocabulary {
    pub(super) fn has(&self, value: &str) -> bool {
        self.placed.contains_key(value)
    }

    pub(super) fn values(&self) -> impl Iterator<Item = &str> {
        self.placed.keys().map(|value| &**value)
    }

    pub(super) fn is_full(&self) -> bool {
        self.placed.len() == PLACES
    }

    /// Takes one request's value. Returns whether the places have changed.
    pub(super) fn sample(&mut self, value: &str) -> bool {
        if let Some(count) = self.placed.get_mut(value) {
            *count += 1;
        } else if !self.is_full() {
            self.placed.insert(value.into(), 1);
            return true;
        } else if let Some(count) = self.candidates.get_mut(value) {
            *count += 1;
        } else if self.candidates.len() < CANDIDATES {
            self.candidates.insert(value.into(), 1);
        } else {
            self.candidates.values_mut().for_each(|count| *count -= 1);
            self.candidates.retain(|_, count| *count > 0);
        }
        self.samples += 1;
        self.samples >= ROUND && self.end_round()
    }

    fn end_round(&mut self) -> bool {
        self.samples = 0;
        let mut has_changed = false;
        while let Some((best, &count)) = self.candidates.iter().max_by_key(|(_, count)| **count)
            && let Some((rarest, &held)) = self.placed.iter().min_by_key(|(_, count)| **count)
            && count > 2 * held + MARGIN
        {
            let best = best.clone();
            self.placed.remove(&rarest.clone());
            self.candidates.remove(&best);
            self.placed.insert(best, count);
            has_changed = true;
        }
        self.placed.values_mut().chain(self.candidates.values_mut()).for_each(|count| *count /= 2);
        self.candidates.retain(|_, count| *count > 0);
        debug_assert!(self.placed.len() <= PLACES && self.candidates.len() <= CANDIDATES);
        has_changed
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn real_versions_win_their_places_from_junk_and_keep_them() {
        for seed in 0..20 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut vocabulary = Vocabulary::default();
            (0..100).for_each(|junk| _ = vocabulary.sample(&format!("junk {junk}")));
            // Half of the traffic is junk, and every so often a release replaces the oldest of five.
            for oldest in 0..15 {
                let mut changes = 0;
                for round in 0..12 * ROUND {
                    let value = match random.random_range(0..10) {
                        release @ 0..5 => format!("v{}", oldest + release),
                        _ => random.random::<u64>().to_string(),
                    };
                    changes += u32::from(vocabulary.sample(&value) && round >= 4 * ROUND);
                    assert_eq!(vocabulary.values().count(), PLACES);
                }
                assert!((oldest..oldest + 5).all(|release| vocabulary.has(&format!("v{release}"))), "{seed}");
                assert_eq!(changes, 0, "{seed}");
            }
        }
    }

    #[test]
    fn more_equals_than_places_do_not_trade_them() {
        let mut random = StdRng::seed_from_u64(1);
        let mut vocabulary = Vocabulary::default();
        let mut sample = || vocabulary.sample(&random.random_range(0..PLACES + 5).to_string());
        assert_eq!((0..200 * ROUND).filter(|_| sample()).count(), PLACES);
    }
}
