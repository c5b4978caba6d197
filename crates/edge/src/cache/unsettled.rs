//! The resources with a write that may yet take effect. It has no I/O and no clock.
//!
//! The latest names are known one by one. Those before them, and an old edge's, are known only by buckets that many names
//! share. So nothing is forgotten early: a flood of such writes only makes more names count.

use std::collections::HashMap;
use std::hash::Hash;
use std::time::Duration;

use tokio::time::Instant;

use super::key::Name;
use super::record::UnsettledRecord;

/// For how long a write may take effect after a 202, a gateway's error or a timeout.
pub(super) const LATE: Duration = Duration::from_secs(3600);
/// The same after its client has cancelled it, which its backend has been told.
pub(super) const CANCELLED: Duration = Duration::from_secs(60);
/// It knows at least this many names one by one, and at most twice as many.
const GENERATION: usize = 1 << 17;
const BUCKETS: usize = 1 << 18;

/// Times that have passed are kept, since a neighbour's copy must be younger than they are.
#[derive(Default)]
pub(super) struct Unsettled {
    /// By each name's mark.
    recent: HashMap<u64, Instant>,
    older: HashMap<u64, Instant>,
    by_bucket: HashMap<usize, Instant>,
}

impl Unsettled {
    pub(super) fn note(&mut self, name: &Name, until: Instant) {
        if self.recent.len() == GENERATION {
            for (mark, until) in std::mem::replace(&mut self.older, std::mem::take(&mut self.recent)) {
                raise(&mut self.by_bucket, bucket(mark), until);
            }
        }
        raise(&mut self.recent, name.own_mark(), until);
    }

    /// The last moment at which one of the name's writes may take effect.
    pub(super) fn until(&self, name: &Name) -> Option<Instant> {
        if self.recent.is_empty() && self.by_bucket.is_empty() {
            return None;
        }
        let mark = name.own_mark();
        let times = [self.recent.get(&mark), self.older.get(&mark), self.by_bucket.get(&bucket(mark))];
        times.into_iter().flatten().max().copied()
    }

    /// For the edge that takes over.
    pub(super) fn record(&self, now: Instant) -> UnsettledRecord {
        let named = self.recent.iter().chain(&self.older).map(|(mark, until)| (bucket(*mark), until));
        let all = named.chain(self.by_bucket.iter().map(|(bucket, until)| (*bucket, until)));
        let mut record = UnsettledRecord::default();
        for (bucket, until) in all.filter(|(_, until)| **until > now) {
            record.bits.resize(record.bits.len().max(bucket / 8 + 1), 0);
            record.bits[bucket / 8] |= 1 << (bucket % 8);
            record.for_us = record.for_us.max((*until - now).as_micros() as u64);
        }
        record
    }

    pub(super) fn adopt(&mut self, record: &UnsettledRecord, now: Instant) {
        let until = now + Duration::from_micros(record.for_us).min(LATE);
        let is_set = |bucket: &usize| record.bits[bucket / 8] & 1 << (bucket % 8) != 0;
        for bucket in (0..BUCKETS.min(8 * record.bits.len())).filter(is_set) {
            raise(&mut self.by_bucket, bucket, until);
        }
    }
}

fn bucket(mark: u64) -> usize {
    mark as usize % BUCKETS
}

fn raise<K: Hash + Eq>(times: &mut HashMap<K, Instant>, key: K, until: Instant) {
    let known = times.entry(key).or_insert(until);
    *known = until.max(*known);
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
        (1..GENERATION).for_each(|number| unsettled.note(&name(number), start + CANCELLED));
        assert!((GENERATION..GENERATION + 1000).all(|other| unsettled.until(&name(other)).is_none()));
        (0..3 * GENERATION).for_each(|number| unsettled.note(&name(number), start + CANCELLED));
        assert!(unsettled.recent.len() + unsettled.older.len() <= 2 * GENERATION);
        assert_eq!(unsettled.until(&name(0)), Some(start + LATE));

        let mut heir = Unsettled::default();
        heir.adopt(&unsettled.record(start + CANCELLED), start + CANCELLED);
        assert_eq!(heir.until(&name(0)), Some(start + LATE));
        assert_eq!(heir.by_bucket.len(), 1);
    }
}
