//! Decides what a worker does first when it has more to do than time to do it. It has no I/O and no clock.
//!
//! A *round* is one turn of the worker. Packets go first, then keyed writes, interactive requests and handshakes. Bulk
//! gets the time that is left: first the *downloads*, which are the connections with bulk data to send, and then the bulk
//! requests that wait to start. So there is no capacity to estimate. A packet that is left in the socket looks lost to
//! both ends, and their repair multiplies the load. A request that waits here has been acknowledged, and costs nothing more.
//!
//! Once a line is long, the worker [warns](Warning) its clients, and they keep the requests that would only wait in it.
//!
//! Only the worker's own time counts: a request that waits for a backend or a slow link has started, and is never
//! shed. `journal/losing-an-edge-at-peak.md` has the measurements.

mod pans;
mod ration;

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use self::pans::Pans;
pub(super) use self::pans::{Pan, Panner};
use self::ration::{Ration, Symptoms};

/// How many keyed writes may start in a round, and how many interactive requests.
const SMALL_STARTS: usize = 512;
/// So many interactive requests may start in any round.
const LEAST_SMALL_STARTS: usize = 16;
/// Small requests start in order until one has waited this long. Then the newest goes first, which may still be in time.
const STALE: Duration = Duration::from_secs(3);
/// The least and the most bulk requests that may start in a round. Short rounds cost more for each request.
const LEAST_BULK_STARTS: usize = 8;
const MOST_BULK_STARTS: usize = 128;
/// How many downloads in line may send in a round that is behind, and in any other.
const LEAST_SENDS: usize = 2;
const MOST_SENDS: usize = 32;
/// Fewer bulk requests start while rounds take longer than this, since an interactive request takes about three. None
/// does while downloads wait for longer.
const ROUND: Duration = Duration::from_millis(25);
/// Downloads go on taking turns for this long after the worker has last been short of time.
const TURNS_FOR: Duration = Duration::from_millis(250);
/// A worker is late once it has gone this long without catching up.
const LATE: Duration = Duration::from_millis(100);
/// From this delay on its clients take packets for lost that are only waiting, and copies would add to the wait.
const STRAINED: Duration = Duration::from_millis(400);
/// How long a small request may wait for its turn.
const DEADLINE: Duration = Duration::from_secs(10);
/// A longer round is a pause of the process, and says nothing of the load.
const LONGEST_ROUND: Duration = Duration::from_millis(200);
/// The share of its time that a worker is busy is averaged over this time.
const BUSY_MEMORY: Duration = Duration::from_millis(500);
/// The beat of a worker with a crowd of clients grows from the first of these to the second...
const BEATS: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(4)];
/// ...between these loads. A longer beat lowers the load, so the two settle.
const BEAT_LOADS: [f32; 2] = [0.6, 0.8];

/// One worker's waiting requests, and what it makes of its load.
pub(super) struct Controller<T> {
    keyed: Line<T>,
    interactive: Line<T>,
    bulk: Pans<T>,
    /// How many more bulk requests may start in this round.
    bulk_starts: usize,
    /// How many may start in a round that follows one which kept up.
    window: usize,
    /// How many interactive requests may start in a round. A keyed write takes a few rounds, so none is to be late by itself.
    small_window: usize,
    /// How many may start in the next round, if packets are late: one for each that has come in this one, but half of one if
    /// its client has a window. Those send more as they are answered, so their wait then moves from the socket to a line
    /// that keyed writes pass.
    owed_starts: f32,
    /// The numbers of their connections.
    downloads: VecDeque<(Instant, usize)>,
    /// Until when downloads have to wait for their turns.
    turns_until: Option<Instant>,
    round: Option<Round>,
    backlog: Backlog,
    /// For how long the worker had been working without catching up, as this round began.
    delay: Duration,
    ration: Ration,
    /// The share of its recent time that has gone to rounds.
    busy: f32,
    /// The share of a processor that its thread uses. That includes the service's own tasks.
    processor_share: f32,
}

/// What a round has left undone.
#[derive(Clone, Copy, Default)]
pub(super) struct Backlog {
    /// It did not empty the socket.
    pub(super) has_packets: bool,
    pub(super) has_handshakes: bool,
}

/// Where a request waits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Class {
    /// A write with an idempotency key.
    Keyed,
    /// With `has_window`, its client has been told of a ration.
    Interactive {
        has_window: bool,
    },
    Bulk {
        pan: Pan,
        bytes: usize,
    },
}

/// How a wait ends.
#[derive(Debug, PartialEq)]
pub(super) enum Turn<T> {
    Start(T),
    Shed { request: T, interactive: bool },
}

/// What a client is told with a response.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Warning {
    /// Bulk requests wait here. It is to send a scout ahead of each pan, and an edge with room would serve it better.
    Full,
    /// Interactive requests wait too. It is to keep to a [`Ration`] as well.
    Ration,
}

#[derive(Clone, Copy)]
struct Round {
    began: Instant,
    ended: Instant,
    /// The worker went straight on.
    left_work: bool,
}

/// Small requests, in the order of their arrival.
struct Line<T> {
    waiting: VecDeque<(Instant, T)>,
    /// How many more may start in this round.
    starts: usize,
}

impl<T> Controller<T> {
    /// The bulk requests that wait may hold `bulk_bytes`.
    pub(super) fn new(bulk_bytes: usize) -> Self {
        Self {
            keyed: Line::new(),
            interactive: Line::new(),
            bulk: Pans::new(bulk_bytes),
            bulk_starts: MOST_BULK_STARTS,
            window: MOST_BULK_STARTS,
            small_window: SMALL_STARTS,
            owed_starts: 0.0,
            downloads: VecDeque::new(),
            turns_until: None,
            round: None,
            backlog: Backlog::default(),
            delay: Duration::ZERO,
            ration: Ration::new(),
            busy: 0.0,
            processor_share: 0.0,
        }
    }

    pub(super) fn begin_round(&mut self, now: Instant) {
        let is_behind = self.backlog.has_packets || self.has_small_requests();
        if let Some(last) = self.round {
            // Between its rounds, a worker with work left has only run the service's tasks.
            let ended = if last.left_work { now } else { last.ended };
            let worked = ended.saturating_duration_since(last.began).min(LONGEST_ROUND);
            self.review(now, is_behind, worked, now.saturating_duration_since(ended));
        }
        self.round = Some(Round { began: now, ended: now, left_work: true });

        self.keyed.starts = SMALL_STARTS;
        let owed_starts = std::mem::take(&mut self.owed_starts) as usize;
        self.interactive.starts = if self.backlog.has_packets && self.delay >= LATE {
            owed_starts.clamp(LEAST_SMALL_STARTS, self.small_window)
        } else {
            self.small_window
        };
        let download_wait = self.downloads.front().map_or(Duration::ZERO, |(since, _)| now - *since);
        if self.delay >= ROUND || self.downloads.len() > MOST_SENDS {
            self.turns_until = Some(now + TURNS_FOR);
        }
        self.bulk_starts = if is_behind || self.delay >= LATE || download_wait >= ROUND {
            0
        } else if self.backlog.has_handshakes {
            // Not none, or a flood of handshakes would shut the worker's own clients out.
            LEAST_BULK_STARTS
        } else {
            self.window
        };
    }

    /// Whether a download has to [join](Self::join_download) the line each time that it has data to send.
    pub(super) fn has_downloads_take_turns(&self, now: Instant) -> bool {
        self.turns_until.is_some_and(|until| now < until)
    }

    pub(super) fn join_download(&mut self, now: Instant, connection: usize) {
        self.downloads.push_back((now, connection));
    }

    /// The downloads that may send in this round, which has left `backlog` so far.
    pub(super) fn downloads(&mut self, backlog: Backlog) -> impl Iterator<Item = usize> {
        let is_behind = backlog.has_packets || backlog.has_handshakes || self.has_small_requests();
        let sends = if is_behind { LEAST_SENDS } else { MOST_SENDS };
        self.downloads.drain(..sends.min(self.downloads.len())).map(|(_, connection)| connection)
    }

    pub(super) fn end_round(&mut self, now: Instant, backlog: Backlog) {
        self.backlog = backlog;
        let left_work = backlog.has_packets || backlog.has_handshakes || self.due(now) == Some(now);
        if let Some(round) = &mut self.round {
            round.ended = now;
            round.left_work = left_work;
        }
    }

    /// Tells it the share of a processor that the worker's thread has lately used.
    pub(super) fn set_processor_share(&mut self, share: f32) {
        self.processor_share = share;
    }

    /// The pan of a client's next bulk request, or `None` if it is to be turned away unread. That is only so where it would
    /// push another out, with no time for either.
    pub(super) fn pan(&mut self, now: Instant, panner: &mut Panner) -> Option<Pan> {
        let is_welcome = !(self.bulk.is_nearly_full() && self.is_rationing(now));
        self.bulk.pan(now, panner, is_welcome)
    }

    /// Whether a request may start at once. If not, it has to [join](Self::join).
    pub(super) fn try_start(&mut self, class: Class) -> bool {
        match class {
            Class::Keyed => self.keyed.try_start(),
            Class::Interactive { has_window } => {
                self.owed_starts += if has_window { 0.5 } else { 1.0 };
                self.interactive.try_start()
            }
            Class::Bulk { .. } => self.bulk.is_empty() && spend(&mut self.bulk_starts),
        }
    }

    /// Keeps a request until it comes out of [`Self::next`].
    pub(super) fn join(&mut self, now: Instant, class: Class, request: T) {
        match class {
            Class::Keyed => self.keyed.waiting.push_back((now, request)),
            Class::Interactive { .. } => self.interactive.waiting.push_back((now, request)),
            Class::Bulk { pan, bytes } => self.bulk.join(pan, bytes, request),
        }
    }

    /// The next request whose wait ends in this round.
    pub(super) fn next(&mut self, now: Instant) -> Option<Turn<T>> {
        if let Some(turn) = self.keyed.next(now).or_else(|| self.interactive.next(now)) {
            return Some(turn);
        }
        if let Some(request) = self.bulk.shed(now) {
            return Some(Turn::Shed { request, interactive: false });
        }
        if self.bulk.is_empty() || !spend(&mut self.bulk_starts) {
            return None;
        }
        self.bulk.next(now).map(Turn::Start)
    }

    /// When it needs another round, if anything waits.
    pub(super) fn due(&self, now: Instant) -> Option<Instant> {
        if self.has_small_requests() || !self.downloads.is_empty() { Some(now) } else { self.bulk.due(now) }
    }

    /// Whether the worker is far behind with its packets or its small requests. Bulk delays neither.
    pub(super) fn is_strained(&self) -> bool {
        self.delay >= STRAINED
    }

    pub(super) fn is_rationing(&self, now: Instant) -> bool {
        self.ration.is_on(now)
    }

    /// What to tell a client now.
    pub(super) fn warning(&self, now: Instant) -> Option<Warning> {
        if self.is_rationing(now) {
            Some(Warning::Ration)
        } else {
            self.is_full(now).then_some(Warning::Full)
        }
    }

    /// From 0 to 1, how much of its time the worker uses. That is not just processor time, which a neighbour on the
    /// machine or a quota may keep low while the worker is full.
    pub(super) fn load(&self, now: Instant) -> f32 {
        if self.is_full(now) { 1.0 } else { self.busy.max(self.processor_share).min(1.0) }
    }

    /// For how long a worker with a crowd of clients lets work gather, at the least.
    pub(super) fn beat(&self, now: Instant) -> Duration {
        let [light, heavy] = BEAT_LOADS;
        let [short, long] = BEATS;
        short + (long - short).mul_f32(((self.load(now) - light) / (heavy - light)).clamp(0.0, 1.0))
    }

    /// For how long the oldest request has waited.
    pub(super) fn lag(&self, now: Instant) -> Duration {
        self.keyed.lag(now).max(self.interactive.lag(now)).max(self.bulk.lag(now))
    }

    fn is_full(&self, now: Instant) -> bool {
        self.is_rationing(now) || self.bulk.is_long(now)
    }

    fn has_small_requests(&self) -> bool {
        !self.keyed.waiting.is_empty() || !self.interactive.waiting.is_empty()
    }

    /// Learns from the last round, which `worked` for so long, and then `rested`.
    fn review(&mut self, now: Instant, is_behind: bool, worked: Duration, rested: Duration) {
        self.delay = if is_behind { self.delay + worked } else { worked };
        let time = worked + rested;
        if !time.is_zero() {
            self.busy +=
                time.div_duration_f32(BUSY_MEMORY).min(1.0) * (worked.div_duration_f32(time) - self.busy);
        }

        self.small_window = fitted(self.small_window, LEAST_SMALL_STARTS..=SMALL_STARTS, worked, LATE);
        if !is_behind {
            self.window = fitted(self.window, LEAST_BULK_STARTS..=MOST_BULK_STARTS, worked, ROUND);
        }

        self.bulk.review(now, time.min(LONGEST_ROUND), rested.min(LONGEST_ROUND));
        let symptoms =
            Symptoms { delay: self.delay, is_late: self.delay >= LATE, is_full: self.bulk.is_long(now) };
        self.ration.review(now, symptoms);
    }
}

impl<T> Line<T> {
    fn new() -> Self {
        Self { waiting: VecDeque::new(), starts: SMALL_STARTS }
    }

    fn try_start(&mut self) -> bool {
        self.waiting.is_empty() && spend(&mut self.starts)
    }

    fn next(&mut self, now: Instant) -> Option<Turn<T>> {
        let lag = self.lag(now);
        let is_overdue = lag >= DEADLINE;
        if self.waiting.is_empty() || !is_overdue && !spend(&mut self.starts) {
            return None;
        }
        let (_, request) =
            if lag < STALE || is_overdue { self.waiting.pop_front() } else { self.waiting.pop_back() }?;
        if self.waiting.is_empty() {
            self.waiting.shrink_to(SMALL_STARTS);
        }
        Some(if is_overdue { Turn::Shed { request, interactive: true } } else { Turn::Start(request) })
    }

    fn lag(&self, now: Instant) -> Duration {
        self.waiting.front().map_or(Duration::ZERO, |(since, _)| now.saturating_duration_since(*since))
    }
}

/// How many starts to allow in a round, after one with so many has `worked` for more or less than its `aim`.
fn fitted(starts: usize, limits: RangeInclusive<usize>, worked: Duration, aim: Duration) -> usize {
    let (least, most) = limits.into_inner();
    let starts =
        if worked > aim { (starts as f32 * aim.div_duration_f32(worked)) as usize } else { starts + least };
    starts.clamp(least, most)
}

fn spend(starts: &mut usize) -> bool {
    let has_one = *starts > 0;
    *starts -= usize::from(has_one);
    has_one
}

#[cfg(test)]
mod model;
#[cfg(test)]
mod tests;
