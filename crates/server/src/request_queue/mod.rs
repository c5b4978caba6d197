//! The queue in which requests wait when a worker has more to do than time to do it.
//!
//! A *round* is one turn of the worker, and only so many requests may start in each. An idle worker's rounds are
//! so short that no one notices. A saturated one starts requests exactly as fast as it finishes them, so there is
//! no capacity to estimate, and what has started is never slowed by what has not. Only the worker's own time
//! counts here: a request that waits for a backend or for a slow link has started, and is never shed.
//!
//! Packets go first, then interactive requests, then bulk ones. A packet that is left in the socket looks lost
//! to both ends, and their repair then multiplies the load. A request in this queue has been acknowledged, and
//! costs nothing more.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Rounds are kept short, since an interactive request takes about three.
const BULK_STARTS: usize = 128;
/// So few that an app whose bulk requests all come singly still makes a queue, and is shed.
const PROBE_STARTS: usize = 8;
const INTERACTIVE_STARTS: usize = 512;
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

/// One worker's waiting requests.
pub(super) struct RequestQueue<T> {
    /// Bulk, and interactive.
    lines: [VecDeque<Waiting<T>>; 2],
    /// How many more of each [`Class`] may start in this round.
    starts: [usize; 3],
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
            starts: [BULK_STARTS, INTERACTIVE_STARTS, PROBE_STARTS],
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
        let is_shedding = is_recent(self.shed_at, now);
        if !is_shedding && !self.has_stood(now, PEAK) && self.len() < PEAK_REQUESTS {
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
        self.lines[usize::from(class == Class::Interactive)].push_back(waiting);
    }

    /// Begins a round, given how many packets have come since the socket was last empty.
    pub(super) fn begin_round(&mut self, packets: usize) {
        if self.is_empty() && self.formed.take().is_some() {
            (self.lag, self.pace, self.lines) = Default::default();
        }
        self.packets = packets;
        self.starts = match packets {
            BEHIND_PACKETS.. => [0, INTERACTIVE_STARTS, 0],
            _ => [BULK_STARTS, INTERACTIVE_STARTS, PROBE_STARTS],
        };
    }

    /// The next request whose wait ends in this round.
    pub(super) fn next(&mut self, now: Instant) -> Option<Turn<T>> {
        for (class, timeout) in [(Class::Interactive, INTERACTIVE_TIMEOUT), (Class::Bulk, BULK_TIMEOUT)] {
            let Some(first) = self.lines[class as usize].front() else { continue };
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
            return Some(Turn::Shed { request, interactive: class == Class::Interactive });
        }
        None
    }

    /// Whether it needs another round, if only to find itself empty.
    pub(super) fn is_busy(&self) -> bool {
        self.formed.is_some()
    }

    /// Whether the worker has just been turning away most new bursts.
    pub(super) fn is_overwhelmed(&self, now: Instant) -> bool {
        is_recent(self.overwhelmed_at, now)
    }

    /// Whether the worker is overwhelmed, or late with its packets for longer than a burst explains. A queue of
    /// requests, or a little shedding, delays no packet, and is no reason to leave interactive ones without repair.
    pub(super) fn is_strained(&self, now: Instant) -> bool {
        self.is_overwhelmed(now) || (self.packets >= BEHIND_PACKETS && self.has_stood(now, STRAIN))
    }

    /// How long the last request to leave the queue had waited, or zero if there is no queue.
    pub(super) fn lag(&self) -> Duration {
        self.lag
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
