//! The queue in which requests wait when a worker has more to do than time to do it.
//!
//! A *round* is one turn of the worker, and only so many requests may start in each. An idle worker's rounds are
//! so short that no one notices. A saturated one starts requests exactly as fast as it finishes them, so there is
//! no capacity to estimate, and what has started is never slowed by what has not. Only the worker's own time
//! counts here: a request that waits for a backend or for a slow link has started, and is never shed.
//!
//! Packets go first, then payments, then interactive requests, then bulk ones. A packet that is left in the socket looks lost
//! to both ends, and their repair then multiplies the load. A request in this queue has been acknowledged, and
//! costs nothing more.

mod ration;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use self::ration::{Ration, Round};

/// Rounds are kept short, since an interactive request takes about three.
const BULK_STARTS: usize = 128;
/// So few that an app whose bulk requests all come singly still makes a queue, and is shed.
const PROBE_STARTS: usize = 8;
const INTERACTIVE_STARTS: usize = 512;
const PAYMENT_STARTS: usize = 512;
/// Once this many packets have come without the socket emptying, no bulk request starts.
const BEHIND_PACKETS: usize = 512;
/// After this many, none is let in either, unless that is a peak.
const SWAMPED_PACKETS: usize = 8192;
/// Every burst is let in while the wait is under this. Bursts that meet by chance do not make so long a queue
/// unless the worker is within a few percent of its peak.
const LONG_WAIT: Duration = Duration::from_millis(400);
/// Each such time beyond that halves a burst's chance. The loop's gain is then the same at any overload.
const HALVING: Duration = Duration::from_millis(150);
/// A client that knows of the overload sends one request ahead, and about this many once that is answered. They
/// count as waiting meanwhile, or many more bursts would be let in before the first had shown its size.
const FOLLOWERS: f32 = 32.0;
const FOLLOWING_TIME: Duration = Duration::from_millis(250);
/// A peak is sat out until it has lasted this long, or so many requests wait. After an outage all clients come
/// back at once with what they have saved up, and turning them away would only make them come again.
const PEAK: Duration = Duration::from_secs(5);
/// About three seconds of work. The pace is no guide yet, since handshakes take most of the time at first.
const PEAK_REQUESTS: usize = 40_000;
/// A queue that has not emptied for this long is more than a burst or two.
const STRAIN: Duration = Duration::from_millis(100);
/// For how long after it has turned a request away a worker counts as shedding.
const AFTERMATH: Duration = Duration::from_secs(1);
/// A worker is overwhelmed when it has turned away most of about this many bursts, or at once when a burst's chance
/// is hopeless. The queue swings, and one long wait in a slight overload is no reason to leave requests without repair.
const RECENT_BURSTS: f32 = 100.0;
const HOPELESS: f32 = 0.05;
const BULK_TIMEOUT: Duration = Duration::from_secs(8);
const INTERACTIVE_TIMEOUT: Duration = Duration::from_secs(10);
/// Interactive requests are rationed once they or their packets have been late for this long.
const LATE_FOR: Duration = Duration::from_millis(500);
/// This is less than [`PEAK`], since each second with a full socket leaves several seconds of repeats to work off.
const LATE_IN_A_PEAK_FOR: Duration = Duration::from_secs(2);
/// Under a ration only payments wait longer than this.
const RATIONED_TIMEOUT: Duration = Duration::from_millis(250);
/// A longer round is a pause of the process, and says nothing of the load.
const LONGEST_ROUND: Duration = Duration::from_millis(400);

/// One worker's waiting requests.
pub(super) struct RequestQueue<T> {
    /// Bulk, interactive, and payments.
    lines: [VecDeque<Waiting<T>>; 3],
    /// How many more of each [`Class`] may start in this round.
    starts: [usize; 4],
    /// When the last round began and ended.
    round: Option<(Instant, Instant)>,
    /// For how long interactive requests have been waiting too long.
    late_for: Duration,
    /// Present while they alone are more than the worker can serve.
    ration: Option<Ration>,
    /// When the queue was last empty, unless it is now.
    formed: Option<Instant>,
    /// How long the last request to leave had waited.
    lag: Duration,
    /// How long the last bulk request to leave had waited for each one ahead of it.
    pace: Duration,
    /// How many packets had come without the socket emptying, as this round began.
    packets: usize,
    shed_at: Option<Instant>,
    overwhelmed_at: Option<Instant>,
    /// The share of recent bursts that were turned away.
    refused_share: f32,
    /// Chances add up here, which spaces the bursts that get in more evenly than dice would.
    luck: f32,
    /// How many requests were expected to follow those let in, and when that was.
    promised: Option<(f32, Instant)>,
}

/// Where a bulk request stands in its connection's burst.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Part {
    First,
    /// The first was let in.
    Rest,
}

/// Where a request waits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Class {
    Bulk,
    Interactive,
    /// It is never rationed.
    Payment,
    /// The first bulk request of a burst, which passes the others if it can. The rest may be waiting in the client
    /// for its answer, and until they come the queue seems to have room for more bursts.
    Probe,
}

/// How a wait ends.
#[derive(Debug, PartialEq)]
pub(super) enum Turn<T> {
    Start(T),
    Shed { request: T, interactive: bool },
}

struct Waiting<T> {
    request: T,
    since: Instant,
    /// How many were in the queue once it had joined.
    place: usize,
}

impl<T> RequestQueue<T> {
    pub(super) fn new() -> Self {
        Self {
            lines: Default::default(),
            starts: [BULK_STARTS, INTERACTIVE_STARTS, PAYMENT_STARTS, PROBE_STARTS],
            round: None,
            late_for: Duration::ZERO,
            ration: None,
            formed: None,
            lag: Duration::ZERO,
            pace: Duration::ZERO,
            packets: 0,
            shed_at: None,
            overwhelmed_at: None,
            refused_share: 0.0,
            luck: 0.0,
            promised: None,
        }
    }

    /// Whether a bulk request may join. If not, it is turned away as it arrives.
    pub(super) fn lets_in(&mut self, now: Instant, part: Part) -> bool {
        if self.ration.is_some() {
            return false;
        }
        let is_shedding = is_recent(self.shed_at, now);
        if self.is_only_a_peak(now) {
            self.refused_share = 0.0;
            return true;
        }
        let has_room = self.packets < SWAMPED_PACKETS && self.pace * (self.len() as u32) < BULK_TIMEOUT;
        let chance = match part {
            _ if !has_room => 0.0,
            Part::First => self.chance(now),
            Part::Rest => return true,
        };
        let luck = self.luck + chance;
        self.luck = luck.fract();
        let lets_in = luck >= 1.0;
        if part == Part::First {
            self.refused_share += (1.0 - chance - self.refused_share) / RECENT_BURSTS;
        }
        if !lets_in {
            self.on_shed(now, chance);
        } else if is_shedding && part == Part::First {
            self.promised = Some((self.promised(now) + FOLLOWERS, now));
        }
        lets_in
    }

    /// The percentage of interactive requests that clients should send, while those are rationed.
    pub(super) fn ration(&self) -> Option<u16> {
        self.ration.as_ref()?.share().map(|share| (100.0 * share).round() as u16)
    }

    /// Whether a request may start at once. If not, it has to [join](Self::join).
    pub(super) fn try_start(&mut self, class: Class) -> bool {
        match class {
            Class::Probe => self.spend(class) || self.try_start(Class::Bulk),
            _ => self.lines[class as usize].is_empty() && self.spend(class),
        }
    }

    /// Keeps a request until it comes out of [`Self::next`].
    pub(super) fn join(&mut self, now: Instant, class: Class, request: T) {
        self.formed.get_or_insert(now);
        let waiting = Waiting { request, since: now, place: self.len() + 1 };
        let line = if class == Class::Probe { Class::Bulk } else { class };
        self.lines[line as usize].push_back(waiting);
    }

    /// Begins a round, given how many packets have come since the socket was last empty.
    pub(super) fn begin_round(&mut self, now: Instant, packets: usize) {
        self.review_ration(now, packets);
        if self.is_empty() && self.formed.take().is_some() {
            (self.lag, self.pace, self.lines) = Default::default();
        }
        self.packets = packets;
        self.starts = match packets {
            BEHIND_PACKETS.. => [0, INTERACTIVE_STARTS, PAYMENT_STARTS, 0],
            _ => [BULK_STARTS, INTERACTIVE_STARTS, PAYMENT_STARTS, PROBE_STARTS],
        };
    }

    pub(super) fn end_round(&mut self, now: Instant) {
        self.round = self.round.map(|(began, _)| (began, now));
    }

    /// The next request whose wait ends in this round.
    pub(super) fn next(&mut self, now: Instant) -> Option<Turn<T>> {
        for class in [Class::Payment, Class::Interactive, Class::Bulk] {
            let Some(first) = self.lines[class as usize].front() else { continue };
            let timeout = match class {
                Class::Bulk if self.ration.is_some() => RATIONED_TIMEOUT,
                Class::Interactive if self.ration().is_some() => RATIONED_TIMEOUT,
                Class::Bulk | Class::Probe => BULK_TIMEOUT,
                Class::Interactive | Class::Payment => INTERACTIVE_TIMEOUT,
            };
            let lag = now.saturating_duration_since(first.since);
            if lag < timeout && !self.spend(class) {
                continue;
            }
            let Waiting { request, place, .. } = self.lines[class as usize].pop_front()?;
            self.lag = lag;
            if class == Class::Bulk {
                // Requests start a round's worth at a time, so even the first in line waits for that many.
                self.pace = lag / place.next_multiple_of(BULK_STARTS) as u32;
            }
            if lag < timeout {
                return Some(Turn::Start(request));
            }
            self.on_shed(now, 0.0);
            return Some(Turn::Shed { request, interactive: class != Class::Bulk });
        }
        None
    }

    /// Whether it needs another round, if only to find itself empty.
    pub(super) fn is_busy(&self) -> bool {
        self.formed.is_some()
    }

    /// Whether the worker has just been turning away most new bursts.
    pub(super) fn is_overwhelmed(&self, now: Instant) -> bool {
        self.ration.is_some() || is_recent(self.overwhelmed_at, now)
    }

    /// Whether the worker is overwhelmed, or late with its packets for longer than a burst explains. A queue of
    /// requests, or a little shedding, delays no packet, and is no reason to leave interactive ones without repair.
    /// Nor is a ration, which leaves the time for it.
    pub(super) fn is_strained(&self, now: Instant) -> bool {
        let is_behind = self.packets >= BEHIND_PACKETS;
        match self.ration() {
            Some(_) => is_behind,
            None => self.is_overwhelmed(now) || (is_behind && self.has_stood(now, STRAIN)),
        }
    }

    /// How long the last request to leave the queue had waited, or zero if there is no queue.
    pub(super) fn lag(&self) -> Duration {
        self.lag
    }

    /// Begins, steers or ends the ration, by the round that is ending.
    fn review_ration(&mut self, now: Instant, packets: usize) {
        let Some((began, ended)) = self.round.replace((now, now)) else { return };
        let worked = ended.saturating_duration_since(began).min(LONGEST_ROUND);
        let rested = now.saturating_duration_since(ended);
        let first = self.lines[Class::Interactive as usize].front();
        let lag = first.map_or(Duration::ZERO, |first| now.saturating_duration_since(first.since));
        // Over a bad link most datagrams are copies and acknowledgements, so it is the socket that fills, and not the queue.
        let is_late = packets >= BEHIND_PACKETS || lag >= LONG_WAIT;
        if let Some(ration) = &mut self.ration {
            ration.on_round(match is_late || first.is_some() {
                // Between its rounds, a worker with work left has only served its TCP connections.
                true => Round {
                    delay: if is_late { LONG_WAIT } else { worked.max(lag) },
                    worked: (worked + rested).min(LONGEST_ROUND),
                    rested: Duration::ZERO,
                },
                false => Round { delay: worked, worked, rested },
            });
            // So the bulk requests that come back are not taken for a new peak.
            self.shed_at = Some(ended);
            if !ration.is_needed() {
                self.ration = None;
            }
        } else if is_late {
            self.late_for += (worked + rested).min(LONGEST_ROUND);
            let patience = if self.is_only_a_peak(now) { LATE_IN_A_PEAK_FOR } else { LATE_FOR };
            if self.late_for >= patience {
                self.late_for = Duration::ZERO;
                self.ration = Some(Ration::new());
            }
        } else {
            self.late_for = self.late_for.saturating_sub(worked + rested);
        }
    }

    fn is_only_a_peak(&self, now: Instant) -> bool {
        !is_recent(self.shed_at, now) && !self.has_stood(now, PEAK) && self.len() < PEAK_REQUESTS
    }

    fn len(&self) -> usize {
        self.lines.iter().map(VecDeque::len).sum()
    }

    fn is_empty(&self) -> bool {
        self.len() == 0
    }

    fn spend(&mut self, class: Class) -> bool {
        let starts = &mut self.starts[class as usize];
        starts.checked_sub(1).map(|left| *starts = left).is_some()
    }

    /// The chance that a new burst is let in.
    fn chance(&self, now: Instant) -> f32 {
        let wait = self.pace.mul_f32(self.len() as f32 + self.promised(now));
        (-wait.saturating_sub(LONG_WAIT).div_duration_f32(HALVING)).exp2()
    }

    fn promised(&self, now: Instant) -> f32 {
        self.promised.map_or(0.0, |(count, at)| count * (-(now - at).div_duration_f32(FOLLOWING_TIME)).exp())
    }

    fn on_shed(&mut self, now: Instant, chance: f32) {
        self.shed_at = Some(now);
        if chance < HOPELESS || self.refused_share > 0.5 {
            self.overwhelmed_at = Some(now);
        }
    }

    fn has_stood(&self, now: Instant, time: Duration) -> bool {
        self.formed.is_some_and(|formed| now >= formed + time)
    }
}

fn is_recent(time: Option<Instant>, now: Instant) -> bool {
    time.is_some_and(|time| now < time + AFTERMATH)
}

#[cfg(test)]
mod tests;
