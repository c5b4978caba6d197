//! Decides what a worker does first when it has more to do than time to do it. It has no I/O and no clock.
//!
//! A *round* is one turn of the worker. Packets go first, then payments, interactive requests and handshakes. Bulk
//! requests get the time that is left: they start only in a round that follows one which kept up, and wait meanwhile.
//! So there is no capacity to estimate. A packet that is left in the socket looks lost to both ends, and their repair
//! multiplies the load. A request that waits here has been acknowledged, and costs nothing more.
//!
//! Only if the worker stays late with no bulk request starting does it ask its clients for less, with a [`Ration`].
//!
//! Only the worker's own time counts: a request that waits for a backend or a slow link has started, and is never
//! shed. `journal/losing-an-edge-at-peak.md` has the measurements.

mod pans;
mod ration;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

pub(super) use self::pans::Pan;
use self::pans::Pans;
use self::ration::{Ration, Verdict};

/// How many payments may start in a round, and how many interactive requests.
const SMALL_STARTS: usize = 512;
/// The least and the most bulk requests that may start in a round. Short rounds cost more for each request.
const LEAST_BULK_STARTS: usize = 8;
const MOST_BULK_STARTS: usize = 128;
/// Fewer start while rounds take longer than this, since an interactive request takes about three.
const ROUND: Duration = Duration::from_millis(25);
/// A worker is late once it has gone this long without catching up.
const LATE: Duration = Duration::from_millis(100);
/// From this delay on its clients take packets for lost that are only waiting, and copies would add to the wait.
const STRAINED: Duration = Duration::from_millis(400);
/// No wave of acknowledgements for the bulk requests that it has started explains this delay.
const SWAMPED: Duration = Duration::from_secs(1);
/// A ration starts once the worker has been late for this much longer than it has been on time.
const PATIENCE: Duration = Duration::from_secs(2);
/// A worker that has had nothing to do for this long needs no ration.
const LONG_REST: Duration = Duration::from_secs(1);
/// How long any request may wait for its turn.
const DEADLINE: Duration = Duration::from_secs(10);
/// A longer round is a pause of the process, and says nothing of the load.
const LONGEST_ROUND: Duration = Duration::from_millis(400);
/// The share of its time that a worker is busy is averaged over this time.
const BUSY_MEMORY: Duration = Duration::from_millis(500);
/// The beat of a worker with a crowd of clients grows from the first of these to the second...
const BEATS: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(4)];
/// ...between these loads. A longer beat lowers the load, so the two settle.
const BEAT_LOADS: [f32; 2] = [0.6, 0.8];

/// One worker's waiting requests, and what it makes of its load.
pub(super) struct Controller<T> {
    payments: Line<T>,
    interactive: Line<T>,
    bulk: Pans<T>,
    /// How many more bulk requests may start in this round.
    bulk_starts: usize,
    /// How many may start in a round that follows one which kept up.
    window: usize,
    round: Option<Round>,
    backlog: Backlog,
    /// For how long the worker had been working without catching up, as this round began.
    delay: Duration,
    /// How far it is towards a ration.
    late_for: Duration,
    ration: Option<Ration>,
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
    Payment,
    Interactive,
    Bulk { pan: Pan, bytes: usize },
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
    /// Bulk requests wait here, so an edge with room would serve it better.
    Full,
    /// It is to send no bulk request for now, and this percentage of its interactive ones.
    Ration(u16),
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
            payments: Line::new(),
            interactive: Line::new(),
            bulk: Pans::new(bulk_bytes),
            bulk_starts: MOST_BULK_STARTS,
            window: MOST_BULK_STARTS,
            round: None,
            backlog: Backlog::default(),
            delay: Duration::ZERO,
            late_for: Duration::ZERO,
            ration: None,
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

        self.payments.starts = SMALL_STARTS;
        self.interactive.starts = SMALL_STARTS;
        self.bulk_starts = if is_behind || self.delay >= LATE {
            0
        } else if self.backlog.has_handshakes {
            // Not none, or a flood of handshakes would shut the worker's own clients out.
            LEAST_BULK_STARTS
        } else {
            self.window
        };
    }

    pub(super) fn end_round(&mut self, now: Instant, backlog: Backlog) {
        self.backlog = backlog;
        let left_work = backlog.has_packets || backlog.has_handshakes || self.is_busy();
        if let Some(round) = &mut self.round {
            round.ended = now;
            round.left_work = left_work;
        }
    }

    /// Tells it the share of a processor that the worker's thread has lately used.
    pub(super) fn set_processor_share(&mut self, share: f32) {
        self.processor_share = share;
    }

    /// Begins a pan, or gives `None` if it is to be turned away unread. That is only so where it would push another
    /// out, and its client has been asked not to send it. `phase` is as for [`Self::warning`].
    pub(super) fn begin_pan(&mut self, now: Instant, phase: f32) -> Option<Pan> {
        if self.bulk.is_nearly_full() && matches!(self.warning(now, phase), Some(Warning::Ration(_))) {
            return None;
        }
        Some(self.bulk.begin_pan(now))
    }

    /// Whether a request may start at once. If not, it has to [join](Self::join).
    pub(super) fn try_start(&mut self, class: Class) -> bool {
        match class {
            Class::Payment => self.payments.try_start(),
            Class::Interactive => self.interactive.try_start(),
            Class::Bulk { .. } => self.bulk.is_empty() && spend(&mut self.bulk_starts),
        }
    }

    /// Keeps a request until it comes out of [`Self::next`].
    pub(super) fn join(&mut self, now: Instant, class: Class, request: T) {
        match class {
            Class::Payment => self.payments.waiting.push_back((now, request)),
            Class::Interactive => self.interactive.waiting.push_back((now, request)),
            Class::Bulk { pan, bytes } => self.bulk.join(pan, bytes, request),
        }
    }

    /// The next request whose wait ends in this round.
    pub(super) fn next(&mut self, now: Instant) -> Option<Turn<T>> {
        if let Some(turn) = self.payments.next(now).or_else(|| self.interactive.next(now)) {
            return Some(turn);
        }
        if let Some(request) = self.bulk.shed(now, DEADLINE) {
            return Some(Turn::Shed { request, interactive: false });
        }
        if self.bulk.is_empty() || !spend(&mut self.bulk_starts) {
            return None;
        }
        self.bulk.next(now).map(Turn::Start)
    }

    /// Whether requests wait, so that it needs another round.
    pub(super) fn is_busy(&self) -> bool {
        self.has_small_requests() || !self.bulk.is_empty()
    }

    /// Whether the worker is far behind with its packets or its small requests. Bulk requests that wait delay neither,
    /// and nor does a ration, so those leave interactive requests their repair.
    pub(super) fn is_strained(&self) -> bool {
        self.delay >= STRAINED
    }

    /// What to tell a client now. Each connection has a `phase` from 0 to 1, by which they take turns under a ration.
    pub(super) fn warning(&self, now: Instant, phase: f32) -> Option<Warning> {
        match self.ration(now) {
            Some(ration) if !ration.is_turn_of(now, phase) => Some(Warning::Ration(ration.small_percent())),
            _ if self.is_full(now) => Some(Warning::Full),
            _ => None,
        }
    }

    /// The percentage of interactive requests that clients are asked to hold back.
    pub(super) fn held_back_percent(&self, now: Instant) -> u16 {
        self.ration(now).map_or(0, |ration| 100 - ration.small_percent())
    }

    /// The percentage of clients that are asked to hold back their bulk requests.
    pub(super) fn bulk_held_back_percent(&self, now: Instant) -> u16 {
        self.ration(now).map_or(0, |ration| 100 - ration.bulk_percent())
    }

    /// From 0 to 1, how much of its time the worker uses. That is not just processor time, which a neighbour on the
    /// machine or a quota may keep low while the worker is full.
    pub(super) fn load(&self, now: Instant) -> f32 {
        if self.is_full(now) { 1.0 } else { self.busy.max(self.processor_share).min(1.0) }
    }

    /// How long a worker with a crowd of clients lets work gather. A request waits for up to two beats: once as it
    /// arrives, and once as its backend answers.
    pub(super) fn beat(&self, now: Instant) -> Duration {
        let [light, heavy] = BEAT_LOADS;
        let [short, long] = BEATS;
        short + (long - short).mul_f32(((self.load(now) - light) / (heavy - light)).clamp(0.0, 1.0))
    }

    /// For how long the oldest request has waited.
    pub(super) fn lag(&self, now: Instant) -> Duration {
        self.payments.lag(now).max(self.interactive.lag(now)).max(self.bulk.lag(now))
    }

    fn is_full(&self, now: Instant) -> bool {
        self.ration(now).is_some() || self.is_strained() || self.bulk.is_long(now)
    }

    fn ration(&self, now: Instant) -> Option<&Ration> {
        let has_rested = self.round.is_some_and(|round| !round.left_work && now >= round.ended + LONG_REST);
        if has_rested { None } else { self.ration.as_ref() }
    }

    fn has_small_requests(&self) -> bool {
        !self.payments.waiting.is_empty() || !self.interactive.waiting.is_empty()
    }

    /// Learns from the last round, which `worked` for so long, and then `rested`.
    fn review(&mut self, now: Instant, is_behind: bool, worked: Duration, rested: Duration) {
        self.delay = if is_behind { self.delay + worked } else { worked };
        let time = worked + rested;
        if !time.is_zero() {
            self.busy +=
                time.div_duration_f32(BUSY_MEMORY).min(1.0) * (worked.div_duration_f32(time) - self.busy);
        }

        if !is_behind {
            self.window = if worked > ROUND {
                (self.window as f32 * ROUND.div_duration_f32(worked)) as usize
            } else {
                self.window + LEAST_BULK_STARTS
            }
            .clamp(LEAST_BULK_STARTS, MOST_BULK_STARTS);
        }

        let is_late = self.delay >= LATE;
        if let Some(ration) = &mut self.ration {
            // Interactive requests rank above handshakes, so none is held back for a storm of those, which passes.
            let verdict = if self.delay >= SWAMPED && !self.backlog.has_handshakes {
                Verdict::Swamped
            } else if is_late {
                Verdict::Late
            } else if self.bulk.is_crowded(now) {
                Verdict::Crowded
            } else {
                Verdict::HasRoom
            };
            ration.on_round(ration::Round { verdict, worked, rested });
            if !ration.is_needed() || rested >= LONG_REST {
                self.ration = None;
            }
        } else if is_late {
            self.late_for = (self.late_for + worked).saturating_sub(rested);
            if self.late_for >= PATIENCE {
                self.late_for = Duration::ZERO;
                self.ration = Some(Ration::new(now));
            }
        } else {
            self.late_for = self.late_for.saturating_sub(time);
        }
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
        let is_overdue = self.lag(now) >= DEADLINE;
        if self.waiting.is_empty() || !is_overdue && !spend(&mut self.starts) {
            return None;
        }
        let (_, request) = self.waiting.pop_front()?;
        if self.waiting.is_empty() {
            self.waiting.shrink_to(SMALL_STARTS);
        }
        Some(if is_overdue { Turn::Shed { request, interactive: true } } else { Turn::Start(request) })
    }

    fn lag(&self, now: Instant) -> Duration {
        self.waiting.front().map_or(Duration::ZERO, |(since, _)| now.saturating_duration_since(*since))
    }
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
