//! The resources with a write that may yet take effect. It has no I/O and no clock.
//!
//! Names share a fixed number of buckets, so nothing is forgotten early: more writes only make more names count.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::Instant;

use super::key::Name;

/// For how long a write may take effect after a 202, a gateway's error or a timeout.
pub(super) const LATE: Duration = Duration::from_secs(3600);
/// The same after its client has cancelled it, which its backend has been told.
pub(super) const CANCELLED: Duration = Duration::from_secs(60);
const BUCKETS: usize = 1 << 18;

#[derive(Default)]
pub(super) struct Unsettled {
    /// Times that have passed are kept, since a neighbour's copy must be younger than they are.
    until: HashMap<usize, Instant>,
}

impl Unsettled {
    pub(super) fn note(&mut self, name: &Name, until: Instant) {
        let known = self.until.entry(bucket(name)).or_insert(until);
        *known = until.max(*known);
    }

    /// The last moment at which one of the name's writes may take effect.
    pub(super) fn until(&self, name: &Name) -> Option<Instant> {
        if self.until.is_empty() {
            return None;
        }
        self.until.get(&bucket(name)).copied()
    }

    /// For the edge that takes over: a bit for each bucket, up to the last that is unsettled.
    pub(super) fn record(&self, now: Instant) -> Vec<u8> {
        let mut bits = Vec::new();
        for (bucket, _) in self.until.iter().filter(|(_, until)| **until > now) {
            bits.resize(bits.len().max(bucket / 8 + 1), 0);
            bits[bucket / 8] |= 1 << (bucket % 8);
        }
        bits
    }

    pub(super) fn adopt(&mut self, bits: &[u8], now: Instant) {
        let is_set = |bucket: &usize| bits[bucket / 8] & 1 << (bucket % 8) != 0;
        let buckets = (0..BUCKETS.min(8 * bits.len())).filter(is_set);
        self.until.extend(buckets.map(|bucket| (bucket, now + LATE)));
    }
}

fn bucket(name: &Name) -> usize {
    name.own_mark() as usize % BUCKETS
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cache::key::Key;

    fn name(number: usize) -> Name {
        Key::of_resource(format!("a.test\n/t/{number}\nmain").into()).name()
    }

    #[test]
    fn no_number_of_writes_makes_it_forget_one_and_an_heir_gets_those_that_last() {
        let start = Instant::now();
        let mut unsettled = Unsettled::default();
        unsettled.note(&name(0), start + LATE);
        (0..2 * BUCKETS).for_each(|number| unsettled.note(&name(number), start + CANCELLED));
        assert!(unsettled.until.len() <= BUCKETS);
        assert_eq!(unsettled.until(&name(0)), Some(start + LATE));

        let mut heir = Unsettled::default();
        heir.adopt(&unsettled.record(start + CANCELLED), start + CANCELLED);
        assert!(heir.until(&name(0)) >= Some(start + LATE));
        assert_eq!(heir.until.len(), 1);
    }
}
