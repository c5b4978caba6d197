//! A set of offsets, as ranges.

use std::ops::Range;

/// In order, and with a gap between any two.
#[derive(Debug, Default)]
pub(crate) struct RangeSet(Vec<Range<u64>>);

impl RangeSet {
    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn first(&self) -> Option<Range<u64>> {
        self.0.first().cloned()
    }

    pub(crate) fn rest(&mut self) {
        self.0.shrink_to_fit();
    }

    pub(crate) fn remove_below(&mut self, end: u64) {
        self.0.drain(..self.0.partition_point(|range| range.end <= end));
        self.0.iter_mut().take(1).for_each(|range| range.start = range.start.max(end));
    }

    pub(crate) fn insert(&mut self, range: Range<u64>) {
        let touching = self.touching(&range);
        let at = touching.start;
        let merged = self.0.drain(touching).fold(range, |a, b| a.start.min(b.start)..a.end.max(b.end));
        self.0.insert(at, merged);
    }

    /// Whether inserting `range` would add to the number of ranges.
    pub(crate) fn is_apart_from(&self, range: &Range<u64>) -> bool {
        self.touching(range).is_empty()
    }

    /// Removes the ranges that join up with everything below `prefix`, and returns where the whole ends.
    pub(crate) fn absorb_into(&mut self, prefix: u64) -> u64 {
        let joined = self.0.partition_point(|range| range.start <= prefix);
        if joined == 0 {
            return prefix;
        }
        let end = prefix.max(self.0[joined - 1].end);
        self.0.drain(..joined);
        if self.0.len() <= self.0.capacity() / 4 {
            self.0.shrink_to_fit();
        }
        end
    }

    /// The first part of `range` that is not in the set.
    pub(crate) fn first_gap_in(&self, mut range: Range<u64>) -> Option<Range<u64>> {
        for held in &self.0[self.0.partition_point(|held| held.end <= range.start)..] {
            if held.start > range.start {
                range.end = range.end.min(held.start);
                break;
            }
            range.start = held.end;
        }
        (!range.is_empty()).then_some(range)
    }

    fn touching(&self, range: &Range<u64>) -> Range<usize> {
        self.0.partition_point(|held| held.end < range.start)
            ..self.0.partition_point(|held| held.start <= range.end)
    }
}
