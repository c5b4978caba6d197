//! The bulk requests that wait, within a budget of bytes.
//!
//! A *pan* is the bulk requests that one client sends together, such as the tiles of a screen. They start together, since
//! their responses then share packets, and half a screen is of little use. Pans start in the order of their arrival
//! while they are *fresh*. The stale ones get what time is left after that, the newest first, since their users are
//! the likeliest still to be looking. So however long the line, a pan that is served has seldom waited long.
//!
//! Taking a request in costs a good part of answering it. So a client that has been told of a long line sends one request
//! of a pan, the *scout*, and keeps the rest until that is answered. They are its *sequel*, and have had their wait.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

/// For how long a pan is fresh. A worker that is just about full then keeps every wait short, and starves no pan.
const FRESH: Duration = Duration::from_secs(2);
/// How long a pan may wait: longer than a map is looked at, and less than a client's default limit.
/// A stale one costs only memory, and one that is refused may
/// come straight back. Those retries would make others stale in turn, long after the overload.
pub(super) const DEADLINE: Duration = Duration::from_secs(20);
/// Long enough for a pan to arrive, with a packet that is lost once.
const ARRIVAL: Duration = Duration::from_millis(500);
/// A scout costs little now and a whole pan a round trip later. So scouts start at a pace at which sequels wait this long.
const SEQUEL_WAIT: Duration = Duration::from_millis(200);
/// The least, the first and the greatest pace, in scouts a second.
const PACES: [f32; 3] = [4.0, 64.0, 1e6];
/// How its logarithm moves in a second in which it holds scouts back, and in one in which sequels wait too long.
const PACE_RISE: f32 = 1.5;
const PACE_FALL: f32 = -1.5;
/// It rises by this much more in a second that the worker spends waiting for it.
const PACE_IDLE_RISE: f32 = 4.0;
/// Scouts may catch up on so much of their pace at once.
const PACE_SLACK: Duration = Duration::from_millis(20);

/// Names a pan. The oldest sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Pan {
    began: Instant,
    number: u64,
    is_sequel: bool,
}

/// Groups one client's bulk requests into pans.
#[derive(Clone, Copy, Default)]
pub(crate) struct Panner(Option<Latest>);

#[derive(Clone, Copy)]
struct Latest {
    began: Instant,
    /// `None` if it is turned away.
    pan: Option<Pan>,
    may_be_a_scout: bool,
}

impl Panner {
    /// The end of the last pan, if that was turned away.
    pub(crate) fn refused_until(&self) -> Option<Instant> {
        self.0.filter(|latest| latest.pan.is_none()).map(|latest| latest.began + ARRIVAL)
    }
}

pub(super) struct Pans<T> {
    waiting: Line<T>,
    sequels: Line<T>,
    bytes: usize,
    budget: usize,
    /// The pan whose request started last.
    current: Option<Pan>,
    count: u64,
    pace: f32,
    next_scout: Option<Instant>,
}

/// Each request with its bytes. No pan here is empty.
type Line<T> = BTreeMap<Pan, VecDeque<(usize, T)>>;

impl<T> Pans<T> {
    pub(super) fn new(budget: usize) -> Self {
        Self {
            waiting: Line::new(),
            sequels: Line::new(),
            bytes: 0,
            budget,
            current: None,
            count: 0,
            pace: PACES[1],
            next_scout: None,
        }
    }

    /// The pan of a client's next request. A pan is let in or turned away whole, since its answers or its rejections then
    /// share packets.
    pub(super) fn pan(&mut self, now: Instant, Panner(latest): &mut Panner, is_welcome: bool) -> Option<Pan> {
        if let Some(latest) = latest
            && now < latest.began + ARRIVAL
        {
            latest.may_be_a_scout = false;
            return latest.pan;
        }
        let is_sequel = latest.is_some_and(|latest| {
            let has_left = latest.pan.is_some_and(|pan| !self.waiting.contains_key(&pan));
            latest.may_be_a_scout && has_left && now < latest.began + DEADLINE
        });
        self.count += 1;
        let pan = (is_welcome || is_sequel).then_some(Pan { began: now, number: self.count, is_sequel });
        *latest = Some(Latest { began: now, pan, may_be_a_scout: !is_sequel });
        pan
    }

    pub(super) fn join(&mut self, pan: Pan, bytes: usize, request: T) {
        self.bytes += bytes;
        self.line(pan).entry(pan).or_default().push_back((bytes, request));
    }

    /// The request to start next.
    pub(super) fn next(&mut self, now: Instant) -> Option<T> {
        if let Some(request) = self.current.and_then(|pan| self.take(pan)) {
            return Some(request);
        }
        let pan = match self.scout(now) {
            Some(scout) if self.next_scout.is_none_or(|due| due <= now) && !self.are_sequels_late(now) => {
                let earliest = now.checked_sub(PACE_SLACK).unwrap_or(now);
                let due = self.next_scout.map_or(now, |due| due.max(earliest));
                self.next_scout = Some(due + Duration::from_secs_f32(1.0 / self.pace));
                scout
            }
            Some(_) => *self.sequels.keys().next()?,
            None => self.sequels.keys().next().copied().or_else(|| self.first(now))?,
        };
        self.current = Some(pan);
        self.take(pan)
    }

    /// When a request can next start, if any waits.
    pub(super) fn due(&self, now: Instant) -> Option<Instant> {
        if self.is_empty() {
            return None;
        }
        let is_paced = self.sequels.is_empty()
            && self.current.is_none_or(|pan| !self.waiting.contains_key(&pan))
            && self.scout(now).is_some();
        Some(if is_paced { self.next_scout.map_or(now, |due| due.max(now)) } else { now })
    }

    /// Learns from the `time` that has passed, of which the worker has `rested` for a part.
    pub(super) fn review(&mut self, now: Instant, time: Duration, rested: Duration) {
        let [least, first, greatest] = PACES;
        let rise = if self.are_sequels_late(now) {
            PACE_FALL * time.as_secs_f32()
        } else if self.next_scout.is_some_and(|due| due + time > now) {
            PACE_RISE * time.as_secs_f32() + PACE_IDLE_RISE * rested.as_secs_f32()
        } else {
            0.0
        };
        self.pace = if self.is_empty() { first } else { (self.pace * rise.exp()).clamp(least, greatest) };
    }

    /// A request of the oldest pan, if that has waited until its deadline or the line is over its budget.
    pub(super) fn shed(&mut self, now: Instant) -> Option<T> {
        if self.bytes <= self.budget && self.lag(now) < DEADLINE {
            return None;
        }
        self.take(self.oldest()?)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.sequels.is_empty()
    }

    pub(super) fn is_nearly_full(&self) -> bool {
        self.bytes > self.budget - self.budget / 8
    }

    /// Whether more waits than pans that meet by chance explain.
    pub(super) fn is_long(&self, now: Instant) -> bool {
        self.lag(now) >= FRESH / 2 || self.is_nearly_full()
    }

    pub(super) fn lag(&self, now: Instant) -> Duration {
        self.oldest().map_or(Duration::ZERO, |pan| now.saturating_duration_since(pan.began))
    }

    fn oldest(&self) -> Option<Pan> {
        self.waiting.keys().next().into_iter().chain(self.sequels.keys().next()).min().copied()
    }

    fn are_sequels_late(&self, now: Instant) -> bool {
        self.sequels.keys().next().is_some_and(|pan| now >= pan.began + SEQUEL_WAIT)
    }

    /// The first in line, if that may be a scout.
    fn scout(&self, now: Instant) -> Option<Pan> {
        self.first(now).filter(|pan| self.waiting[pan].len() == 1 && self.is_long(now))
    }

    /// The oldest fresh pan, or else the newest. Sequels aside.
    fn first(&self, now: Instant) -> Option<Pan> {
        let mut fresh = match now.checked_sub(FRESH) {
            Some(began) => self.waiting.range(Pan { began, number: u64::MAX, is_sequel: false }..),
            None => self.waiting.range(..),
        };
        fresh.next().or_else(|| self.waiting.last_key_value()).map(|(pan, _)| *pan)
    }

    fn line(&mut self, pan: Pan) -> &mut Line<T> {
        if pan.is_sequel { &mut self.sequels } else { &mut self.waiting }
    }

    fn take(&mut self, pan: Pan) -> Option<T> {
        let line = self.line(pan);
        let requests = line.get_mut(&pan)?;
        let (bytes, request) = requests.pop_front()?;
        if requests.is_empty() {
            line.remove(&pan);
        }
        self.bytes -= bytes;
        debug_assert!(self.bytes == 0 || !self.is_empty());
        Some(request)
    }
}
