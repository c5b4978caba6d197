//! Acknowledges packets on a path that noq has not validated.
//!
//! noq sends no ACK frame there. A client whose window is full may hold its PATH_RESPONSE until it gets one,
//! and then the path is never validated. So each PATH_CHALLENGE takes an ACK frame along, in its padding.

use std::time::Instant;

use super::arrivals::Arrival;
use super::wire::frame::put_varint;

const ACK: u8 = 0x02;
/// noq leaves `ack_delay_exponent` at its default.
const DELAY_EXPONENT: u32 = 3;

/// The latest packets that noq has surely taken. It may ignore one that comes out of order, so those are
/// left for its own ACK frames.
#[derive(Debug, Default)]
pub(super) struct Receipts {
    /// The newest packet and when it came, if it was taken.
    newest: Option<(u64, Instant)>,
    /// Bit `n` stands for the packet `n` before the newest.
    taken: u64,
}

impl Receipts {
    /// Notes a packet that was decrypted, and whether noq goes on to read it.
    pub(super) fn on_packet(&mut self, now: Instant, arrival: Arrival, taken: bool) {
        let Some(skipped) = arrival.skipped else { return };
        let shift = u32::try_from(skipped + 1).unwrap_or(u32::MAX);
        self.taken = self.taken.unbounded_shl(shift) | u64::from(taken);
        self.newest = taken.then_some((arrival.number, now));
    }

    /// An ACK frame (RFC 9000 section 19.3), unless the newest packet was not taken.
    pub(super) fn ack_frame(&self, now: Instant) -> Option<Vec<u8>> {
        let (largest, came_at) = self.newest?;
        let delay = (now - came_at).as_micros() as u64 >> DELAY_EXPONENT;
        let (mut rest, mut runs) = (self.taken, Vec::new());
        while rest != 0 {
            let run = if rest & 1 == 1 { rest.trailing_ones() } else { rest.trailing_zeros() };
            // Ranges and gaps alike are written as their length less one.
            runs.push(u64::from(run) - 1);
            rest = rest.unbounded_shr(run);
        }
        let mut frame = vec![ACK];
        for field in [largest, delay, runs.len() as u64 / 2].into_iter().chain(runs) {
            put_varint(field, &mut frame);
        }
        Some(frame)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;

    use super::*;
    use crate::quic::arrivals::Arrivals;
    use crate::quic::wire::frame::{Frame, frames};

    fn acknowledged(packets: impl IntoIterator<Item = (u64, bool)>) -> Vec<RangeInclusive<u64>> {
        let (now, mut arrivals, mut receipts) = (Instant::now(), Arrivals::default(), Receipts::default());
        packets
            .into_iter()
            .for_each(|(number, taken)| receipts.on_packet(now, arrivals.place(number), taken));
        let frame = receipts.ack_frame(now).unwrap_or_default();
        let ranges = frames(&frame).flat_map(|(place, ack)| match ack {
            Frame::Ack(ack) if place.len() == frame.len() => ack.ranges().collect::<Vec<_>>(),
            other => panic!("{other:?}"),
        });
        ranges.collect()
    }

    #[test]
    fn only_packets_taken_in_order_are_acknowledged() {
        let packets =
            [(0, false), (0, true), (1, true), (2, true), (5, true), (4, true), (6, false), (7, true)];
        assert_eq!(acknowledged(packets), [7..=7, 5..=5, 1..=2]);
        assert_eq!(acknowledged([(0, true), (1, false)]), []);
    }

    #[test]
    fn old_packets_are_forgotten() {
        assert_eq!(acknowledged((0..100).map(|number| (number, true))), [36..=99]);
        assert_eq!(acknowledged([(0, true), (1 << 40, true)]), [1 << 40..=1 << 40]);
    }
}
