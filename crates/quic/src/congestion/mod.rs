//! A congestion controller for radio links, which lose packets without being congested, swing in rate and stall.
//!
//! It paces at the rate at which packets pass the bottleneck ([`delivery_rate`]): faster while the queue that it
//! predicts is under its target, and slower while it is over ([`delay`], [`steering`]). A window bounds what is sent
//! into a stall. The rate outlives stalls and idle time, so a burst starts near the link's speed. How near, and how
//! long the target queue is, depend on the link's [`volatility`].
//!
//! Loss matters only when there is more than the radio explains ([`loss`], [`ceiling`]), or when another flow keeps
//! the buffer full ([`competing_flows`]).
//!
//! This file holds the state and says what may be sent. [`measuring`] takes in each packet's fate.
//! journal/radio-links.md has the other designs and what each part gains.

mod ceiling;
mod competing_flows;
mod delay;
mod delivery_rate;
mod hold_up;
mod loss;
mod measuring;
mod pacer;
mod resume;
mod sent;
mod steering;
mod tail_drops;
mod volatility;

use self::ceiling::Ceiling;
use self::competing_flows::CompetingFlows;
use self::delay::{Delay, MIN_RTT};
use self::delivery_rate::{MIN_RATE, Sampler};
pub(crate) use self::loss::LossCount;
use self::loss::LossTest;
use self::measuring::Round;
use self::pacer::Pacer;
pub(crate) use self::resume::Capacity;
use self::resume::{Observed, Resume};
use self::sent::Load;
pub(crate) use self::sent::Sent;
use self::tail_drops::TailDrops;
use self::volatility::Volatility;
use crate::time::{Span, Time, seconds};

/// The round trip assumed before the first sample.
pub(crate) const INITIAL_RTT: Span = Span::from_millis(150);
/// After this much idle time the link is measured afresh.
const RATE_LIFETIME: Span = Span::from_secs(60);
/// For this long after loss has shown congestion, the buffer is taken to be short.
const OVERFLOW_MEMORY: Span = Span::from_secs(5);
/// Seconds past its turn after which a packet starts a new train.
const PAUSE: f64 = 0.015;
/// In seconds. On a shorter path, the peer's delay of its acknowledgements sets how soon the sender can react.
const MIN_ROUND: f64 = 0.05;
/// In seconds. On a path with a longer round trip, some margins grow in proportion.
const FAR: f64 = 0.16;
/// The round trips by which an acknowledgement is overdue in a stall. On a link that has had none, a run of losses
/// is the likelier cause, so the first takes longer to believe.
const STALL_ROUNDS: f64 = 0.4;
const FIRST_STALL_ROUNDS: f64 = 1.5;
/// After a stall of so many, stalls and not losses make the longest waits.
const LONG_STALL_ROUNDS: f64 = 2.0;
/// How often a first flight that will fill the window asks to be acknowledged at once.
const HURRY_INTERVAL: Span = Span::from_millis(10);
/// Packets that urgent data may add to a full window, or send ahead of the pacer.
const URGENT_PACKETS: u64 = 6;

/// Bytes that may be sent now.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Room {
    pub(crate) bulk: u64,
    pub(crate) urgent: u64,
}

#[derive(Debug)]
pub(crate) struct Controller {
    mtu: u64,
    initial_window: u64,
    /// Whether to save CPU on a steady link. A phone does not, as its uplink is what small requests wait for most.
    is_thrifty: bool,
    /// Bytes a second that the bottleneck passes for this flow.
    rate: Option<f64>,
    /// The same as last measured, and when. It differs from `rate` as a burst begins.
    measured: Option<(f64, Time)>,
    /// Whether a queue or congestion has been seen, and the seconds of measurement since.
    has_met_limit: bool,
    clear_for: f64,
    /// The seconds of measurement since a packet last met no queue.
    queued_for: f64,
    /// The round trips in which a rate was measured, up to the first few.
    measured_rounds: u8,
    /// Lets the window no more than triple in a round trip, until the path has carried that much.
    proven_window: u64,
    /// The queue that a packet sent now would meet, in seconds.
    queue_ahead: f64,
    /// The sending rate and the window that follow from the rest.
    pace: f64,
    window: u64,
    /// What urgent data has added to a full window. A window that shrinks does not shut it out.
    overdraft: u64,
    delay: Delay,
    volatility: Volatility,
    sampler: Sampler,
    loss: LossTest,
    tail_drops: TailDrops,
    ceiling: Option<Ceiling>,
    competitors: CompetingFlows,
    resume: Resume,
    observed: Observed,
    pacer: Pacer,
    round: Round,
    /// When the sender last backed off. Packets sent before then say nothing about the new rate.
    backed_off_at: Option<Time>,
    /// When the last outage, or fall of the MTU, ended. The losses of packets sent before then are no sign of congestion.
    faulty_until: Option<Time>,
    /// How many such faults in a row began just as the one before had ended.
    relapses: u8,
    /// When the path began to be measured. Older packets took another path.
    started_at: Time,
    acked_at: Time,
    hurried_at: Time,
    /// Whether a load has been sent since the sender was last idle, or last sent only small things for a round trip.
    is_busy: bool,
    /// When the last packet of a load was sent.
    loaded_at: Time,
    /// When the link last carried a load at a fair rate.
    flowed_at: Time,
    /// When it last ran dry, and the bytes sent since.
    dry_at: Time,
    run_bytes: u64,
    train: u32,
    sent_bytes: u64,
}

impl Controller {
    pub(crate) fn new(now: Time, initial_window: u64) -> Self {
        let mut controller = Self {
            mtu: 1200,
            initial_window,
            is_thrifty: false,
            rate: None,
            measured: None,
            has_met_limit: false,
            clear_for: 0.0,
            queued_for: 0.0,
            measured_rounds: 0,
            proven_window: initial_window,
            queue_ahead: 0.0,
            pace: 0.0,
            window: 0,
            overdraft: 0,
            delay: Delay::new(INITIAL_RTT.as_secs_f64()),
            volatility: Volatility::default(),
            sampler: Sampler::default(),
            loss: LossTest::default(),
            tail_drops: TailDrops::default(),
            ceiling: None,
            competitors: CompetingFlows::default(),
            resume: Resume::Off,
            observed: Observed::default(),
            pacer: Pacer::new(now),
            round: Round::new(now),
            backed_off_at: None,
            faulty_until: None,
            relapses: 0,
            started_at: now,
            acked_at: now,
            hurried_at: now,
            is_busy: false,
            loaded_at: now,
            flowed_at: now,
            dry_at: now,
            run_bytes: 0,
            train: 0,
            sent_bytes: 0,
        };
        controller.steer(now);
        controller
    }

    /// Forgets the path (RFC 9000 section 9.4).
    pub(crate) fn on_new_path(&mut self, now: Time) {
        *self = Self { sent_bytes: self.sent_bytes, ..self.sibling(now) };
    }

    /// A controller for another path of the same connection.
    pub(crate) fn sibling(&self, now: Time) -> Self {
        Self { is_thrifty: self.is_thrifty, ..Self::new(now, self.initial_window) }
    }

    /// Has it send in longer bursts while the link is steady.
    pub(crate) fn be_thrifty(&mut self) {
        self.is_thrifty = true;
    }

    /// Takes the handshake's round trip, for want of a better one.
    pub(crate) fn seed_rtt(&mut self, now: Time, rtt: Span) {
        if !self.delay.has_sample() {
            self.delay = Delay::new(rtt.as_secs_f64().max(MIN_RTT));
            self.steer(now);
        }
    }

    pub(crate) fn room(&mut self, now: Time, in_flight: u64, mtu: u16) -> Room {
        if u64::from(mtu) < std::mem::replace(&mut self.mtu, mtu.into()) {
            self.on_fault(now);
        }
        if in_flight == 0 && now - self.acked_at > RATE_LIFETIME {
            self.acked_at = now;
            self.forget_rate(now);
        }
        if let Some((rate, at)) = self.measured.filter(|_| !self.is_busy) {
            (self.rate, self.queue_ahead) =
                (Some((rate * self.volatility.share_after(seconds(at, now))).max(MIN_RATE)), 0.0);
            self.steer(now);
        }
        let credit = URGENT_PACKETS * self.mtu;
        let unused = self.window.saturating_sub(in_flight) / self.mtu * self.mtu;
        let burst = self.burst(now);
        let bulk = self.pacer.room(now, burst).min(unused);
        let urgent = self.pacer.urgent_room(now, self.pace, credit + burst);
        let allowed = self.window.saturating_sub(in_flight) + credit.saturating_sub(self.overdraft);
        Room { bulk, urgent: urgent.min(allowed).max(bulk) }
    }

    /// When waiting data can next leave, unless that takes an acknowledgement.
    pub(crate) fn next_send(&self, in_flight: u64, urgent: bool) -> Option<Time> {
        let may_overdraw = urgent && self.overdraft + self.mtu <= URGENT_PACKETS * self.mtu;
        (in_flight + self.mtu <= self.window || may_overdraw).then(|| self.pacer.next_burst())
    }

    /// The sender has come back for data that [`Self::next_send`] made due. How late it is shows how long the
    /// process takes over a turn. Acknowledgements lie unread for as long, which is no queue on the path.
    pub(crate) fn on_woken(&mut self, now: Time, due: Time) {
        self.pacer.on_woken(now, due);
        self.delay.set_lag(self.pacer.lag().as_secs_f64());
    }

    pub(crate) fn on_sent(&mut self, now: Time, size: u16, in_flight: u64) -> Sent {
        if seconds(self.pacer.next_burst(), now) > PAUSE + self.pacer.lag().as_secs_f64() {
            self.train = self.train.wrapping_add(1);
        }
        self.pacer.on_sent(now, size.into(), self.pace);
        let bytes = u64::from(size);
        self.sent_bytes += bytes;
        self.run_bytes += bytes;
        self.overdraft = if in_flight + self.mtu <= self.window { 0 } else { self.overdraft + bytes };
        let is_full = 4 * bytes > 3 * self.mtu;
        let busy = is_full && self.run_bytes.max(in_flight) > 2 * self.mtu || self.run_bytes > 4 * self.mtu;
        if busy {
            self.is_busy = true;
            self.loaded_at = now;
        }
        if in_flight == 0 {
            self.acked_at = now;
        }
        let alone = in_flight < 2 * self.mtu;
        let load = match &self.ceiling {
            None if in_flight < 4 * self.mtu => Load::Light,
            Some(ceiling) if ceiling.is_gentle() => Load::UnderCeiling,
            _ => Load::Full,
        };
        Sent {
            at: now,
            followed: false,
            preceded: false,
            size,
            total_bytes: self.sent_bytes,
            busy,
            train: self.train,
            alone,
            load,
        }
    }

    /// Whether the next packet should ask to be acknowledged at once. Until the link is measured, each round trip builds
    /// on the last, so the wait for the acknowledgement after a lost one would grow.
    pub(crate) fn poll_hurry(&mut self, now: Time) -> bool {
        let is_due = self.rate.is_none() && now - self.hurried_at >= HURRY_INTERVAL;
        if is_due {
            self.hurried_at = now;
        }
        is_due && self.run_bytes >= self.mtu
    }

    /// The sender has run out of data, or of credit.
    pub(crate) fn on_dry(&mut self, now: Time) {
        self.dry_at = now;
        (self.train, self.run_bytes) = (self.train.wrapping_add(1), 0);
        self.pacer.end_burst();
    }

    /// Everything is acknowledged, and nothing waits.
    pub(crate) fn on_idle(&mut self) {
        self.pacer.forget_lag();
        self.delay.on_idle(self.acked_at);
        self.sampler.clear();
        (self.competitors, self.is_busy) = (CompetingFlows::default(), false);
        self.queued_for = 0.0;
    }

    pub(crate) fn window(&self) -> u64 {
        self.window
    }

    /// The best guess at the bottleneck's rate, in bytes a second.
    pub(crate) fn rate(&self) -> f64 {
        self.rate.unwrap_or(self.initial_window as f64 / self.delay.base_rtt()).min(self.pace)
    }

    /// The bottleneck's rate, once a load has shown that it passes no more.
    pub(crate) fn limited_rate(&self) -> Option<f64> {
        if self.has_met_limit { self.rate } else { None }
    }

    pub(crate) fn rtt(&self) -> Span {
        Span::from_secs_f64(self.delay.rtt())
    }

    /// The round trip with no queue.
    pub(crate) fn base_rtt(&self) -> Span {
        Span::from_secs_f64(self.delay.base_rtt())
    }

    /// A round trip that few acknowledgements exceed, the peer's delay aside.
    pub(crate) fn slow_rtt(&self) -> Span {
        Span::from_secs_f64(1.125 * self.delay.rtt() + self.delay.rtt_jitter())
    }

    /// Whether a packet that left at `oldest` is so overdue that the link must have stalled, or slowed to a crawl.
    pub(crate) fn is_stalled(&self, now: Time, oldest: Time) -> bool {
        let overdue = seconds(oldest, now) - self.delay.base_rtt() - self.own_queue(now, self.rate());
        let first = FIRST_STALL_ROUNDS * (self.round_time() / FAR).max(1.0);
        let rounds = if self.has_stalled(now) { STALL_ROUNDS } else { first };
        overdue.min(seconds(self.flowed_at, now)) > rounds * self.round_time()
    }

    /// Whether that packet is a round trip overdue, as it is behind a queue that a crawling link hardly drains.
    pub(crate) fn is_backed_up(&self, now: Time, oldest: Time) -> bool {
        seconds(oldest, now) > self.delay.min_rtt() + self.least_round_time() && self.is_erratic(now)
    }

    /// Whether the link has stalled of late, if only briefly.
    pub(crate) fn has_stalled(&self, now: Time) -> bool {
        self.volatility.stall.at(now) > self.round_time()
    }

    /// Whether the link has kept packets waiting of late for longer than a loss would have.
    pub(crate) fn is_erratic(&self, now: Time) -> bool {
        self.volatility.wait.at(now) > self.least_round_time() || self.is_prone_to_stalls(now)
    }

    /// Whether the link has had a long stall of late.
    pub(crate) fn is_prone_to_stalls(&self, now: Time) -> bool {
        self.volatility.stall.at(now) > LONG_STALL_ROUNDS * self.round_time()
    }

    /// The loss that more packets would not make worse. At a congested link that excludes the sender's own.
    pub(crate) fn radio_loss(&self) -> LossCount {
        if self.is_congested() { self.loss.gentle } else { self.loss.all }
    }

    pub(crate) fn is_congested(&self) -> bool {
        self.ceiling.is_some()
    }

    /// Whether a link that drops has been sent all that it can take for now.
    pub(crate) fn is_at_ceiling(&self, now: Time) -> bool {
        self.is_congested() && self.pacer.next_burst() > now
    }

    fn has_overflowed(&self, now: Time) -> bool {
        self.backed_off_at.is_some_and(|at| now - at < OVERFLOW_MEMORY)
    }

    /// The seconds from a change of pace until its effect is known.
    fn round_time(&self) -> f64 {
        self.delay.base_rtt().max(MIN_ROUND)
    }

    /// The same without jitter, which a crawling link's waits pass for.
    fn least_round_time(&self) -> f64 {
        self.delay.min_rtt().max(MIN_ROUND)
    }

    fn forget_rate(&mut self, now: Time) {
        (self.rate, self.proven_window) = (None, self.initial_window);
        (self.measured, self.has_met_limit, self.clear_for) = (None, false, 0.0);
        self.resume = Resume::Off;
        self.observed = Observed::default();
        self.loss.forget_evidence();
        self.on_idle();
        self.steer(now);
    }
}
