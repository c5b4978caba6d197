//! The ACK frame (RFC 9000 section 19.3).

use std::ops::RangeInclusive;

use crate::coding::Reader;
use crate::ecn::EcnCounts;

#[derive(Debug, Clone, Copy)]
pub(crate) struct Ack<'a> {
    pub(crate) largest: u64,
    /// Not yet scaled by the peer's exponent.
    pub(crate) delay: u64,
    /// The first range, and then pairs of gap and range.
    ranges: &'a [u8],
    /// Empty without ECN counts.
    ecn: &'a [u8],
}

impl<'a> Ack<'a> {
    /// Fails if a range would go below zero (RFC 9000 section 19.3.1).
    #[inline]
    pub(super) fn read(has_ecn: bool, rest: &mut Reader<'a>) -> Option<Self> {
        let (largest, delay, count) = (rest.varint()?, rest.varint()?, rest.varint()?);
        let before = rest.0;
        let mut smallest = largest.checked_sub(rest.varint()?)?;
        for _ in 0..count {
            smallest = smallest.checked_sub(rest.varint()? + 2)?.checked_sub(rest.varint()?)?;
        }
        let (ranges, after) = before.split_at(before.len() - rest.0.len());
        for _ in 0..if has_ecn { 3 } else { 0 } {
            rest.varint()?;
        }
        Some(Self { largest, delay, ranges, ecn: &after[..after.len() - rest.0.len()] })
    }

    /// The acknowledged packet numbers, from the highest down.
    pub(crate) fn ranges(&self) -> impl Iterator<Item = RangeInclusive<u64>> + use<'a> {
        let (mut rest, mut largest) = (Reader(self.ranges), self.largest);
        std::iter::from_fn(move || {
            let range = largest - rest.varint()?..=largest;
            largest = rest.varint().map_or(0, |gap| range.start() - gap - 2);
            Some(range)
        })
    }

    pub(crate) fn contains(&self, number: u64) -> bool {
        self.ranges().find(|range| *range.start() <= number).is_some_and(|range| number <= *range.end())
    }

    pub(crate) fn ecn(&self) -> Option<EcnCounts> {
        let mut rest = Reader(self.ecn);
        Some(EcnCounts { ect0: rest.varint()?, ect1: rest.varint()?, ce: rest.varint()? })
    }
}
