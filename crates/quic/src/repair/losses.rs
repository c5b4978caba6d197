//! Estimates how often the radio loses packets, and in what runs.

use super::fades::FadeTest;
use crate::ack::Arrival;
use crate::congestion::LossCount;
use crate::recovery::SentPacket;

/// How many runs of losses it takes to trust that they are short.
const KNOWN_RUNS: f64 = 20.0;
/// Fewer packets than this say little of the rate of loss. Small requests alone take long to add up to it, so
/// meanwhile they get every copy.
pub(super) const YOUNG_PACKETS: f64 = 500.0;
/// The most packets' worth of weight that the other direction's losses have.
const HEARD_WEIGHT: f64 = 100.0;

/// How long the radio's runs of losses are.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Runs {
    Unknown,
    Short,
    Long,
}

/// What is known of the radio's loss.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Losses {
    pub(super) packets: f64,
    /// The share of packets lost.
    pub(super) rate: f64,
    /// The chance that a packet is lost if the one before it was.
    pub(super) again: f64,
    pub(super) runs: Runs,
    /// Whether the link fades, once that is known.
    pub(super) fades: Option<bool>,
}

impl Losses {
    /// Whether losses come in runs that a few packets of parity seldom mend.
    pub(crate) fn has_long_runs(&self) -> bool {
        self.runs == Runs::Long
    }

    /// How many of `packets` may well be lost: the mean, and a margin that allows for runs.
    pub(crate) fn among(&self, packets: usize) -> usize {
        let mean = packets as f64 * self.rate;
        let variance = mean * (1.0 + self.again) / (1.0 - self.again);
        let deviations = if self.has_long_runs() { 1.0 } else { 1.75 };
        ((mean + deviations * variance.sqrt()) / (1.0 - self.rate)).round() as usize
    }
}

/// Estimates the radio's loss in the sending direction.
#[derive(Debug, Default)]
pub(crate) struct Radio {
    /// Gaps in the peer's packet numbers. They stand in for the sender's own losses while those are few.
    heard: LossCount,
    /// Peers skip a number now and then on purpose (RFC 9000 section 21.4). One missing number from here
    /// on is taken for that.
    next_skip: u64,
    /// The number that was last taken for one.
    excused: Option<u64>,
    pub(crate) fades: FadeTest,
}

impl Radio {
    pub(crate) fn on_lost(&mut self, packet: &SentPacket) {
        self.fades.on_lost(packet.number, packet.sent.followed);
    }

    pub(crate) fn on_heard(&mut self, Arrival { number, skipped }: Arrival) {
        let Some(skipped) = skipped else {
            if self.excused.is_some_and(|excused| excused.abs_diff(number) < 2) && self.heard.lost < 0.5 {
                // The real skip is still to come.
                self.next_skip = number;
                return;
            }
            // It was counted as lost, but had only been overtaken.
            let found = self.heard.lost.min(1.0);
            self.heard.lost -= found;
            // Most often it was a run by itself. Left in, that would make the real runs seem shorter.
            self.heard.runs = (self.heard.runs - found).max(self.heard.lost.min(1.0));
            return;
        };
        // What went missing before the first packet did so on another path, or in the handshake.
        let mut missing = if self.heard.packets > 0.0 { skipped } else { 0 };
        if missing > 0 && number > self.next_skip {
            self.next_skip = number.next_power_of_two().max(64);
            (missing, self.excused) = (missing - 1, Some(number - 1));
        }
        // A longer gap is an outage, which copies cannot cross.
        let missing = missing.min(32) as f64;
        self.heard.add(missing + 1.0, missing, missing.min(1.0));
    }

    pub(crate) fn has_lost(&self) -> bool {
        self.heard.lost > 0.0
    }

    /// Weighs the fates of the packets sent with those of the packets heard.
    pub(crate) fn losses(&self, sent: LossCount) -> Losses {
        let weight = (HEARD_WEIGHT / self.heard.packets).min(1.0);
        let packets = sent.packets + weight * self.heard.packets;
        let lost = sent.lost + weight * self.heard.lost;
        // One loss in the first few packets most likely means a poor link, and one in a thousand does not.
        let suspected = lost.min(1.0) * 3.0 * (1.0 - packets / YOUNG_PACKETS).max(0.0);
        // Until there are many, runs are taken to be two packets long.
        let runs_seen = sent.runs + self.heard.runs;
        let again = 1.0 - (runs_seen + 3.0) / (sent.lost + self.heard.lost + 6.0);
        let fades = self.fades.verdict();
        let runs = match again {
            _ if fades == Some(true) => Runs::Long,
            0.65.. => Runs::Long,
            ..0.6 if runs_seen > KNOWN_RUNS => Runs::Short,
            _ => Runs::Unknown,
        };
        let rate = ((lost + suspected) / (packets + 12.0 * suspected).max(1.0)).min(0.5);
        Losses { packets, rate, again, runs, fades }
    }
}
