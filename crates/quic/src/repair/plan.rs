//! How many copies to send, and when.

use crate::time::Span;

use super::fades::FadeTest;
use crate::ack::Arrival;
use crate::congestion::LossCount;
use crate::scheduler::Care;

/// Close copies beat a short run of losses soonest.
const AMONG_SHORT_RUNS: Timetable = Timetable { copies: 5, sends: 6, span_ms: 60, bend: 1.5 };
/// Long runs are most likely fades, which only time gets a copy past. One is as likely to end at any moment
/// as at any other, so copies are evenly spaced.
const AMONG_LONG_RUNS: Timetable = Timetable { copies: 6, sends: 7, span_ms: 120, bend: 1.0 };
/// Serves for both, at the price of more copies.
const AMONG_UNKNOWN_RUNS: Timetable = Timetable { copies: 7, sends: 8, span_ms: 110, bend: 1.7 };
/// On a quiet connection each send wakes both ends, and is acknowledged by itself. So where packets that leave
/// together are not lost together, all the copies leave at once.
const QUIET_WITHOUT_FADES: Timetable = Timetable { copies: 5, sends: 1, span_ms: 0, bend: 1.0 };
/// Until that is known they go in three groups, whose fates will tell.
const QUIET_AND_UNSURE: Timetable = Timetable { copies: 7, sends: 3, span_ms: 110, bend: 1.25 };
/// On a path this long a miss costs so much that long runs get more copies, at the same times.
const FAR: Span = Span::from_millis(250);
const FAR_COPIES: u8 = 3;
/// How many runs of losses it takes to trust that they are short.
const KNOWN_RUNS: f64 = 20.0;
/// A link that has lost nothing may just have been lucky. Until it has carried this many packets, urgent
/// frames get a few copies.
const UNPROVEN_PACKETS: f64 = 60.0;
const UNPROVEN_COPIES: u8 = 2;
/// Fewer packets than this say little of the rate of loss. Small requests alone take long to add up to it, so
/// meanwhile they get every copy.
const YOUNG_PACKETS: f64 = 500.0;
/// The most packets' worth of weight that the other direction's losses have.
const HEARD_WEIGHT: f64 = 100.0;

/// A frame and up to `copies` copies, dealt evenly among up to `sends` sends. Of those, counted from 0, number k
/// of n goes at the span times (k / n) to the power of `bend`.
#[derive(Debug)]
struct Timetable {
    copies: u8,
    sends: u8,
    span_ms: u8,
    bend: f64,
}

/// The copies of one frame that go out before its acknowledgement could be back.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Volley {
    pub(crate) copies: u8,
    timetable: &'static Timetable,
}

impl Volley {
    /// The wait before the next copy.
    pub(super) fn gap(&self, copies_sent: u8) -> Span {
        let Timetable { sends, span_ms, bend, .. } = *self.timetable;
        let packets = self.copies.max(3) + 1;
        let sends = sends.min(packets);
        let at = |copy: u8| (f64::from(copy * sends / packets) / f64::from(sends.max(2) - 1)).powf(bend);
        Span::from_millis(span_ms.into()).mul_f64(at(copies_sent + 1) - at(copies_sent))
    }
}

/// How long the radio's runs of losses are.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Runs {
    Unknown,
    Short,
    Long,
}

/// What a frame and its copies travel in.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Traffic {
    /// Its packet is the only one to leave now.
    pub(crate) alone: bool,
    /// How many other packets a second will go between the copies.
    pub(crate) packet_rate: f64,
    pub(crate) rtt: Span,
}

/// What is known of the radio's loss.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Losses {
    packets: f64,
    /// The share of packets lost.
    rate: f64,
    /// The chance that a packet is lost if the one before it was.
    again: f64,
    runs: Runs,
    /// Whether the link fades, once that is known.
    fades: Option<bool>,
}

impl Losses {
    /// The fewest copies that bring the chance of losing them all under what is tolerated. That grows with
    /// the frame's length, so that the last byte spent on any frame buys about the same.
    pub(crate) fn volley(
        &self,
        care: Care,
        len: usize,
        Traffic { alone, packet_rate, rtt }: Traffic,
    ) -> Volley {
        let quiet = care == Care::Urgent && alone && self.rate > 0.0;
        let timetable = match self.runs {
            Runs::Long => &AMONG_LONG_RUNS,
            _ if quiet && self.fades == Some(false) => &QUIET_WITHOUT_FADES,
            _ if quiet => &QUIET_AND_UNSURE,
            Runs::Short => &AMONG_SHORT_RUNS,
            Runs::Unknown => &AMONG_UNKNOWN_RUNS,
        };
        let per_kilobyte = match care {
            Care::Urgent => 0.005,
            Care::Modest => 0.3,
            Care::Bulk => 0.03,
            Care::Overdue => return Volley { copies: 0, timetable },
        };
        let tolerated = per_kilobyte * (len + 40) as f64 / 1000.0;
        let copies = if quiet && self.fades.is_none() && self.packets < YOUNG_PACKETS {
            timetable.copies
        } else if self.rate > 0.0 {
            // Other packets in between use up a short run, so on a busy link fewer copies do.
            let apart = if self.runs == Runs::Long { 1.0 } else { 1.0 + packet_rate * 0.003 };
            let memory = ((self.again - self.rate) / (1.0 - self.rate)).clamp(0.0, 0.55);
            let again = self.rate + (1.0 - self.rate) * memory.powf(apart);
            ((tolerated / self.rate).log(again).ceil() as u8).min(timetable.copies)
        } else if care == Care::Urgent && self.packets < UNPROVEN_PACKETS {
            UNPROVEN_COPIES
        } else {
            0
        };
        let far = quiet && copies > 0 && self.runs == Runs::Long && rtt > FAR;
        Volley { copies: copies + if far { FAR_COPIES } else { 0 }, timetable }
    }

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
