//! How many copies to send, and when.

use super::losses::{Losses, Runs, YOUNG_PACKETS};
use crate::scheduler::Care;
use crate::time::Span;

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
/// A link that has lost nothing may just have been lucky. Until it has carried this many packets, urgent
/// frames get a few copies.
const UNPROVEN_PACKETS: f64 = 60.0;
const UNPROVEN_COPIES: u8 = 2;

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
    /// The least that hides the loss of one packet: a copy that follows sooner than an acknowledgement may.
    pub(super) const ONE_CLOSE_COPY: Self = Self { copies: 1, timetable: &AMONG_SHORT_RUNS };

    /// The wait before the next copy.
    pub(super) fn gap(&self, copies_sent: u8) -> Span {
        let Timetable { sends, span_ms, bend, .. } = *self.timetable;
        let packets = self.copies.max(3) + 1;
        let sends = sends.min(packets);
        let at = |copy: u8| (f64::from(copy * sends / packets) / f64::from(sends.max(2) - 1)).powf(bend);
        Span::from_millis(span_ms.into()).mul_f64(at(copies_sent + 1) - at(copies_sent))
    }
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
            Care::Urgent | Care::Shielded => 0.005,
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
}
