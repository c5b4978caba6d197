//! The tickets under which one server has lately read early data (RFC 8446 section 8.2).
//!
//! A hello states its ticket's age, and TLS takes early data only if that is right to within a minute (section 8.3). So
//! a copy soon goes stale, and the register need remember a ticket only until then.

use std::collections::{BTreeSet, VecDeque};

/// By how many seconds the clock of a ticket's issuer may be ahead. TLS counts a ticket from the future as new, for as
/// long as it stays there.
const CLOCK_SKEW: u64 = 60;
/// A hello is fresh for two minutes, and for the skew before them. The rest is slack.
const HELD_SECONDS: u64 = 240;
/// What an entry takes in a ring that has just doubled, and in a tree whose nodes are half full.
const ENTRY_BYTES: usize = 2 * size_of::<(u64, u64)>() + 3 * size_of::<u64>();

/// Times are seconds since 1970, on the clock that TLS uses.
pub(super) struct Register {
    most: usize,
    names: BTreeSet<u64>,
    /// When each may be forgotten, in the order of their coming.
    order: VecDeque<(u64, u64)>,
    /// A clock that is set back before this would make a forgotten hello fresh again.
    forgotten_at: u64,
}

impl Register {
    pub(super) fn new(bytes: usize) -> Self {
        Self { most: bytes / ENTRY_BYTES, names: BTreeSet::new(), order: VecDeque::new(), forgotten_at: 0 }
    }

    /// Records a ticket's use, and says whether it is surely the first that could be fresh. If there is no room to
    /// record it, it is not.
    pub(super) fn admit(&mut self, name: u64, issued: u64, now: u64) -> bool {
        // Two for each that comes are enough to empty it, and no call takes long.
        for _ in 0..2 {
            if let Some((until, name)) = self.order.pop_front_if(|(until, _)| *until <= now) {
                self.names.remove(&name);
                self.forgotten_at = self.forgotten_at.max(until);
            }
        }
        if now < self.forgotten_at || issued > now + CLOCK_SKEW || self.order.len() >= self.most {
            return false;
        }
        let is_first = self.names.insert(name);
        if is_first {
            self.order.push_back((now + HELD_SECONDS, name));
        }
        is_first
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// What rustls asks of a hello that states `age`.
    fn is_fresh(issued: u64, age: u64, now: u64) -> bool {
        now.saturating_sub(issued).abs_diff(age) <= 60
    }

    proptest! {
        #[test]
        fn no_hello_is_both_fresh_and_admitted_twice_whatever_the_clock_does(
            hellos in prop::collection::vec((0..900u64, 0..300u64), 1..8),
            arrivals in prop::collection::vec((0..8usize, -300..200i64), 0..200),
            room in 1..10usize,
        ) {
            let mut register = Register::new(room * ENTRY_BYTES);
            let mut read = BTreeSet::new();
            let mut now = 0u64;
            for (at, step) in arrivals {
                now = now.saturating_add_signed(if step < -280 { step } else { step.max(0) / 4 }) % 1500;
                let name = at % hellos.len();
                let (issued, age) = hellos[name];
                if register.admit(name as u64, issued, now) && is_fresh(issued, age, now) {
                    prop_assert!(read.insert(name));
                }
                prop_assert!(register.names.len() <= room);
            }
        }
    }

    #[test]
    fn a_full_register_admits_tickets_again_once_its_oldest_are_stale() {
        let mut register = Register::new(100 * ENTRY_BYTES);
        assert!((0..100).all(|name| register.admit(name, 0, 1000)));
        assert!(!register.admit(100, 0, 1000 + HELD_SECONDS - 1));
        assert!((100..200).all(|name| register.admit(name, 0, 1000 + HELD_SECONDS)));
    }
}
