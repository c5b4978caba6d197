//! How many copies to send, and when.

use std::time::Duration;

use crate::quic::class::Care;
use crate::quic::congestion::LossCount;

/// The most copies of a frame that go out before its acknowledgement could be back.
pub(super) const MAX_COPIES: u8 = 6;

/// The wait before each copy. Close copies beat short runs of lost packets soonest, and the growing gaps
/// outlast a fade.
pub(super) fn gap(copies_sent: u8) -> Duration {
    Duration::from_secs_f64(0.006 * f64::powi(1.5, copies_sent.into()))
}

/// Estimates the radio's loss in the sending direction.
#[derive(Debug, Default)]
pub(in crate::quic) struct Radio {
    /// Gaps in the peer's packet numbers. They stand in for the sender's own losses while those are few.
    heard: LossCount,
    next_number: Option<u64>,
    /// Peers skip a number now and then on purpose (RFC 9000 section 21.4). A lone gap from here on is
    /// taken for that.
    next_skip: u64,
}

impl Radio {
    pub(in crate::quic) fn on_heard(&mut self, number: u64) {
        let Some(mut missing) = number.checked_sub(self.next_number.unwrap_or(number)) else { return };
        self.next_number = Some(number + 1);
        if missing == 1 && number > self.next_skip {
            self.next_skip = number.next_power_of_two().max(64);
            missing = 0;
        }
        // A longer gap is an outage, which copies cannot cross.
        let missing = missing.min(32) as f64;
        self.heard.add(missing + 1.0, missing, missing.min(1.0));
    }

    /// The fewest copies that bring the chance of losing them all under what `care` tolerates.
    pub(in crate::quic) fn copies(&self, sent: LossCount, care: Care) -> u8 {
        let tolerated = match care {
            Care::Urgent => 0.001,
            Care::Modest => 0.01,
            Care::Bulk => 0.02,
            Care::Overdue => return 0,
        };
        let weight = (100.0 / self.heard.packets).min(1.0);
        let packets = sent.packets + weight * self.heard.packets;
        let lost = sent.lost + weight * self.heard.lost;
        if lost == 0.0 {
            // A link that has lost nothing may just have been lucky, until it has carried a few packets.
            return if care == Care::Urgent && packets < 40.0 { 1_u8 } else { 0 };
        }
        let loss = lost / packets;
        // The chance that a copy shares the fate of the one before. Copies are apart in time, so it is
        // lower than for neighbours in a long fade.
        let runs = sent.runs + weight * self.heard.runs;
        let again = (1.0 - (runs + 2.0) / (lost + 4.0)).max(loss).clamp(0.2, 0.6);
        ((tolerated / loss).log(again).ceil() as u8).min(MAX_COPIES)
    }
}
