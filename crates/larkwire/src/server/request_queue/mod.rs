//! The queue in which requests wait when a worker has more to do than time to do it.
//!
//! A *round* is one pass through the worker's runnable tasks, and only so many requests may start in each. An idle
//! worker's rounds are so short that no one notices. A saturated one starts requests exactly as fast as it
//! finishes them, so there is no capacity to estimate, and what has started is never slowed by what has not.
//!
//! Packets go first, then interactive requests, then bulk ones. A packet that is left in the socket looks lost
//! to both ends, and their repair then multiplies the load. A request in this queue has been acknowledged, and
//! costs nothing more.

mod rota;

use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, Semaphore};

use self::rota::Rota;
pub(super) use self::rota::Seat;
use crate::driver;

/// Rounds are kept short: a connection sends one paced burst in each, and takes a long one for congestion.
const BULK_STARTS: usize = 64;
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
const BULK_PATIENCE: Duration = Duration::from_secs(2);
const INTERACTIVE_PATIENCE: Duration = Duration::from_secs(5);

/// Waits end on a grid this coarse, so that a burst is turned away in one packet.
const GRID: Duration = Duration::from_millis(250);

/// One worker's queue. Another thread takes its lock only to read the lag.
pub(super) struct RequestQueue {
    interactive: Semaphore,
    bulk: Semaphore,
    leads: Semaphore,
    someone_waits: Notify,
    load: Mutex<Load>,
    /// Locked only while `load` is.
    rota: Mutex<Rota>,
    epoch: Instant,
}

/// Where a bulk request stands in its connection's burst.
#[derive(Clone, Copy)]
pub(super) enum Part {
    First(Seat),
    /// The first was let in.
    Rest,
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
        let [interactive, bulk] = [INTERACTIVE_STARTS, BULK_STARTS].map(Semaphore::new);
        let (epoch, load) = (driver::now(), Mutex::default());
        Self { leads: Semaphore::new(0), interactive, bulk, someone_waits: Notify::new(), load, rota: Rota::new(epoch).into(), epoch }
    }

    /// Whether a bulk request may join. If not, it is turned away as it arrives, which needs no task or timer.
    pub(super) fn lets_in(&self, now: Instant, part: Part) -> bool {
        let mut load = self.load.lock();
        let Part::First(seat) = part else {
            let lets_in = !load.may_shed(now) || load.has_room();
            if !lets_in {
                load.on_shed(now, 0.0);
            }
            return lets_in;
        };
        let (chance, rota) = self.review(&load, now);
        if rota.is_open(now, seat) {
            let luck = load.luck + (chance / rota.share()).min(1.0);
            load.luck = luck.fract();
            if luck >= 1.0 {
                if is_recent(load.shed_at, now) || rota.share() < 1.0 {
                    load.promised = Some((load.promised(now) + FOLLOWERS, now));
                }
                return true;
            }
        }
        load.on_shed(now, chance);
        false
    }

    /// If the worker is turning most new bursts away, for how long it will refuse this connection's.
    pub(super) fn warning(&self, now: Instant, seat: Seat) -> Option<Duration> {
        let mut load = self.load.lock();
        let (_, rota) = self.review(&load, now);
        if rota.share() < 1.0 {
            // Bursts that phones keep to themselves are shed all the same.
            load.on_shed(now, 0.0);
        }
        is_recent(load.overwhelmed_at, now).then(|| rota.hold(now, seat))
    }

    /// Waits for a request's turn to start, and says whether it came in time.
    pub(super) async fn wait(&self, interactive: bool) -> bool {
        let starts = if interactive { &self.interactive } else { &self.bulk };
        // Boxed, so that only those who wait pay for the timer's size.
        starts.forget_permits(1) == 1 || Box::pin(self.wait_in_line(starts, interactive)).await
    }

    pub(super) fn is_odd(&self) -> bool {
        self.epoch.elapsed().as_millis() / 500 % 2 == 1
    }

    pub(super) fn lets_lead(&self) -> bool {
        self.leads.forget_permits(1) == 1
    }

    /// The worker has found `count` packets in its socket.
    pub(super) fn on_packets(&self, count: usize) {
        let mut load = self.load.lock();
        (load.packets, load.most_packets) = (count, load.most_packets.max(count));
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
            let (mut cleared, mut round) = (false, 0);
            while !cleared {
                // The runtime polls the sockets before this returns.
                tokio::task::yield_now().await;
                let behind = std::mem::take(&mut self.load.lock().most_packets) >= BEHIND_PACKETS;
                let odd = self.is_odd();
                round += 1;
                let every = crate::knob(if odd { "B_EVERY" } else { "K_EVERY" }, 1.0) as usize;
                let starts = crate::knob(if odd { "B_STARTS" } else { "K_STARTS" }, 64.0);
                let bulk = if behind || round % every != 0 { 0 } else { starts as usize };
                refill(&self.leads, crate::knob("K_LEADS", 0.0) as usize);
                crate::count(8, 1);
                cleared = refill(&self.interactive, INTERACTIVE_STARTS) && refill(&self.bulk, bulk);
            }
            tokio::task::yield_now().await;
            let mut load = self.load.lock();
            (load.formed, load.lag, load.pace) = Default::default();
        }
    }

    /// A new burst's chance, and the rota once it has taken that in.
    fn review(&self, load: &Load, now: Instant) -> (f32, MutexGuard<'_, Rota>) {
        let (chance, mut rota) = (load.chance(now), self.rota.lock());
        rota.on_chance(now, chance);
        thread_local!(static LAST: std::cell::Cell<u128> = const { std::cell::Cell::new(0) });
        let tick = (now - self.epoch).as_millis() / 500;
        if LAST.replace(tick) != tick && crate::knob("K_LOG", 0.0) > 0.0 {
            eprintln!("{tick} wait {} pace {:?} chance {chance:.2} share {:.2} visits/in/timer/turns/bulk/int/refused/let/rounds {:?}", load.waiting, load.pace, rota.share(), crate::COUNTS.take());
        }
        (chance, rota)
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
        if !self.may_shed(now) {
            return 1.0;
        } else if !self.has_room() {
            return 0.0;
        }
        let wait = self.pace.mul_f32(self.waiting as f32 + self.promised(now));
        (-wait.saturating_sub(Duration::from_millis(crate::knob("K_WAIT", 400.0) as u64)).div_duration_f32(Duration::from_millis(crate::knob("K_HALF", 150.0) as u64))).exp2()
    }

    fn may_shed(&self, now: Instant) -> bool {
        is_recent(self.shed_at, now) || self.has_stood(now, PEAK)
    }

    fn has_room(&self) -> bool {
        self.packets < driver::DATAGRAMS_PER_TURN && self.pace * self.waiting < BULK_PATIENCE
    }

    fn promised(&self, now: Instant) -> f32 {
        self.promised.map_or(0.0, |(count, at)| count * (-(now - at).div_duration_f32(FOLLOWING_TIME)).exp())
    }

    fn on_shed(&mut self, now: Instant, chance: f32) {
        self.shed_at = Some(now);
        if chance < 0.5 {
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
