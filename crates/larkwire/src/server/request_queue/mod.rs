//! The queue in which requests wait when a worker has more to do than time to do it.
//!
//! A *round* is one pass through the worker's runnable tasks, and only so many requests may start in each. An idle
//! worker's rounds are so short that no one notices. A saturated one starts requests exactly as fast as it
//! finishes them, so there is no capacity to estimate, and what has started is never slowed by what has not.
//!
//! Packets go first, then interactive requests, then bulk ones. A packet that is left in the socket looks lost
//! to both ends, and their repair then multiplies the load. A request in this queue has been acknowledged, and
//! costs nothing more.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use crate::driver;

/// Rounds are kept short, since an interactive request takes about three.
const BULK_STARTS: usize = 64;
/// An overwhelmed worker trades some of that wait for throughput: most bursts then start in one round, and share
/// one visit to their connection.
const OVERWHELMED_BULK_STARTS: usize = 128;
/// So few that an app whose bulk requests all come singly still makes a queue, and is shed.
const SCOUT_STARTS: usize = 8;
const INTERACTIVE_STARTS: usize = 512;
/// After a turn that found this many packets, the next round starts no bulk request.
const BEHIND_PACKETS: usize = 512;
/// Every burst is let in while the wait is under this. Bursts that meet by chance do not make so long a queue
/// unless the worker is within a few percent of its peak.
const LONG_WAIT: Duration = Duration::from_millis(400);
/// Each such time beyond that halves a burst's chance. The loop's gain is then the same at any overload.
const HALVING: Duration = Duration::from_millis(150);
/// A client that knows of the overload sends one request ahead, and about this many once that is answered. They
/// count as waiting meanwhile, or many more bursts would be let in before the first had shown its size.
const FOLLOWERS: f32 = 32.0;
const FOLLOWING_TIME: Duration = Duration::from_millis(250);
/// A worker is slow while its caches and its backend connections are cold, so a shorter peak is sat out.
const PEAK: Duration = Duration::from_millis(500);
/// A queue that has not emptied for this long is more than a burst or two.
const STRAIN: Duration = Duration::from_millis(100);
/// For how long after it has turned a request away a worker counts as shedding.
const AFTERMATH: Duration = Duration::from_secs(1);
/// A worker is overwhelmed when it has turned away most of about this many bursts, or at once when a burst's chance
/// is hopeless. The queue swings, and one long wait in a slight overload is no reason to leave rides without repair.
const RECENT_BURSTS: f32 = 100.0;
const HOPELESS: f32 = 0.05;
const BULK_PATIENCE: Duration = Duration::from_secs(2);
const INTERACTIVE_PATIENCE: Duration = Duration::from_secs(5);

/// Waits end on a grid this coarse, so that a burst is turned away in one packet.
const GRID: Duration = Duration::from_millis(250);

/// One worker's queue. Another thread takes its lock only to read the lag.
pub(super) struct RequestQueue {
    interactive: Semaphore,
    scouts: Semaphore,
    bulk: Semaphore,
    someone_waits: Notify,
    load: Mutex<Load>,
    epoch: Instant,
}

/// Where a bulk request stands in its connection's burst.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Part {
    First,
    /// The first was let in.
    Rest,
}

/// Where a request waits.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Lane {
    Interactive,
    /// The first bulk request of a burst, which passes the others if it can. The rest may be waiting in the phone
    /// for its answer, and until they come the queue seems to have room for more bursts.
    Scout,
    Bulk,
}

#[derive(Default)]
struct Load {
    /// When the queue was last empty, unless it is now.
    formed: Option<Instant>,
    waiting: u32,
    /// How long the last request to leave had waited.
    lag: Duration,
    /// How long the last bulk request to leave had waited for each one ahead of it.
    pace: Duration,
    /// How many packets the last turn found, and the most that any turn of this round did.
    packets: usize,
    most_packets: usize,
    shed_at: Option<Instant>,
    overwhelmed_at: Option<Instant>,
    /// The share of recent bursts that were turned away.
    refused_share: f32,
    /// Chances add up here, which spaces the bursts that get in more evenly than dice would.
    luck: f32,
    /// How many requests were expected to follow those let in, and when that was.
    promised: Option<(f32, Instant)>,
}

/// Counts one request as waiting, until it starts, gives up or is cancelled.
struct Place<'a> {
    load: &'a Mutex<Load>,
    number: u32,
}

impl RequestQueue {
    pub(super) fn new() -> Self {
        let [interactive, scouts, bulk] = [INTERACTIVE_STARTS, SCOUT_STARTS, BULK_STARTS].map(Semaphore::new);
        Self {
            interactive,
            scouts,
            bulk,
            someone_waits: Notify::new(),
            load: Mutex::default(),
            epoch: driver::now(),
        }
    }

    /// Whether a bulk request may join. If not, it is turned away as it arrives, which needs no task or timer.
    pub(super) fn lets_in(&self, now: Instant, part: Part) -> bool {
        let mut load = self.load.lock();
        let is_shedding = is_recent(load.shed_at, now);
        if !is_shedding && !load.has_stood(now, PEAK) {
            load.refused_share = 0.0;
            return true;
        }
        let has_room = load.packets < driver::DATAGRAMS_PER_TURN && load.pace * load.waiting < BULK_PATIENCE;
        let chance = match part {
            _ if !has_room => 0.0,
            Part::First => load.chance(now),
            Part::Rest => return true,
        };
        let luck = load.luck + chance;
        load.luck = luck.fract();
        let lets_in = luck >= 1.0;
        if part == Part::First {
            load.refused_share += (1.0 - chance - load.refused_share) / RECENT_BURSTS;
        }
        if !lets_in {
            load.on_shed(now, chance);
        } else if is_shedding && part == Part::First {
            load.promised = Some((load.promised(now) + FOLLOWERS, now));
        }
        lets_in
    }

    /// Waits for a request's turn to start, and says whether it came in time.
    pub(super) async fn wait(&self, lane: Lane) -> bool {
        if lane == Lane::Scout && self.scouts.forget_permits(1) == 1 {
            return true;
        }
        let interactive = lane == Lane::Interactive;
        let starts = if interactive { &self.interactive } else { &self.bulk };
        // Boxed, so that only those who wait pay for the timer's size.
        starts.forget_permits(1) == 1 || Box::pin(self.wait_in_line(starts, interactive)).await
    }

    /// The worker has found `count` packets in its socket.
    pub(super) fn on_packets(&self, count: usize) {
        let mut load = self.load.lock();
        (load.packets, load.most_packets) = (count, load.most_packets.max(count));
    }

    /// Whether the worker has just been turning away most new bursts.
    pub(super) fn is_overwhelmed(&self, now: Instant) -> bool {
        is_recent(self.load.lock().overwhelmed_at, now)
    }

    /// Whether the worker is overwhelmed, or late with its packets for longer than a burst explains. A queue of
    /// requests, or a little shedding, delays no packet, and is no reason to leave rides without repair.
    pub(super) fn is_strained(&self, now: Instant) -> bool {
        let load = self.load.lock();
        is_recent(load.overwhelmed_at, now) || (load.packets >= BEHIND_PACKETS && load.has_stood(now, STRAIN))
    }

    /// How long the last request to leave the queue had waited, or zero if there is no queue.
    pub(super) fn lag(&self) -> Duration {
        self.load.lock().lag
    }

    /// Starts each round, for ever. It has to be a task on the worker's runtime, to queue as requests do.
    pub(super) async fn keep(&self) {
        loop {
            self.someone_waits.notified().await;
            self.load.lock().formed = Some(driver::now());
            let mut cleared = false;
            while !cleared {
                // The runtime polls the sockets before this returns.
                tokio::task::yield_now().await;
                let behind = std::mem::take(&mut self.load.lock().most_packets) >= BEHIND_PACKETS;
                let (scouts, bulk) = match behind {
                    true => (0, 0),
                    false if self.is_overwhelmed(driver::now()) => (SCOUT_STARTS, OVERWHELMED_BULK_STARTS),
                    false => (SCOUT_STARTS, BULK_STARTS),
                };
                refill(&self.scouts, scouts);
                cleared = refill(&self.interactive, INTERACTIVE_STARTS) && refill(&self.bulk, bulk);
            }
            tokio::task::yield_now().await;
            let mut load = self.load.lock();
            (load.formed, load.lag, load.pace) = Default::default();
        }
    }

    async fn wait_in_line(&self, starts: &Semaphore, interactive: bool) -> bool {
        let place = Place::new(&self.load);
        self.someone_waits.notify_one();
        let since = driver::now();
        let patience = if interactive { INTERACTIVE_PATIENCE } else { BULK_PATIENCE };
        let patience =
            patience - Duration::from_nanos(((since - self.epoch).as_nanos() % GRID.as_nanos()) as u64);
        let turn = tokio::time::timeout(patience, starts.acquire()).await;
        let came = turn.is_ok_and(|permit| permit.map(|permit| permit.forget()).is_ok());
        let (now, mut load) = (driver::now(), self.load.lock());
        if !came {
            load.on_shed(now, 0.0);
        }
        load.lag = now - since;
        if !interactive {
            // Requests start a round's worth at a time, so even the first in line waits for that many.
            load.pace = load.lag / place.number.next_multiple_of(BULK_STARTS as u32);
        }
        came
    }
}

impl Load {
    /// The chance that a new burst is let in.
    fn chance(&self, now: Instant) -> f32 {
        let wait = self.pace.mul_f32(self.waiting as f32 + self.promised(now));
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

/// Lets `count` requests start, and says whether that was more than were waiting.
fn refill(starts: &Semaphore, count: usize) -> bool {
    starts.add_permits(count.saturating_sub(starts.available_permits()));
    starts.available_permits() > 0
}

impl<'a> Place<'a> {
    fn new(load: &'a Mutex<Load>) -> Self {
        let waiting = &mut load.lock().waiting;
        *waiting += 1;
        Self { load, number: *waiting }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.load.lock().waiting -= 1;
    }
}

#[cfg(test)]
mod tests;
