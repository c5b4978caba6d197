//! A congestion controller for links that lose packets without being congested.
//!
//! It paces at the rate at which packets pass the bottleneck ([`rate`]): a little faster while the queue
//! is under its target, and slower while it is over ([`rtt`], [`steering`]). The rate outlives idle time, so a burst of
//! tiles starts at the link's speed, and it climbs ever faster while it meets no queue ([`probe`]).
//! Loss matters only when there is more than the radio explains
//! ([`loss`], [`ceiling`]), or when another flow keeps the buffer full ([`crowd`]).

mod ceiling;
mod crowd;
mod loss;
mod pacer;
mod probe;
mod rate;
mod rtt;
mod steering;

use std::time::{Duration, Instant};

use self::ceiling::Ceiling;
use self::crowd::Crowd;
pub(super) use self::loss::LossCount;
use self::loss::LossTest;
use self::pacer::Pacer;
use self::probe::Probe;
use self::rate::{Sample, Sampler, seconds};
use self::rtt::Rtt;

/// The round trip assumed before the first sample.
pub(super) const INITIAL_RTT: Duration = Duration::from_millis(150);
/// After this much idle time the link is measured afresh.
const RATE_LIFETIME: Duration = Duration::from_secs(60);
/// The share of a round trip over which the rate of a busy bottleneck is averaged.
const RATE_AVERAGING: f64 = 0.5;
/// Seconds past its turn after which a packet starts a new train.
const PAUSE: f64 = 0.015;
/// In seconds. It keeps rates finite on a link with no delay.
const MIN_RTT: f64 = 0.000_05;
/// In bytes a second.
const MIN_RATE: f64 = 4_000.0;
/// Packets that urgent data may add to a full window, or send ahead of the pacer.
const URGENT_PACKETS: u64 = 6;

/// What the controller needs to know of a packet when its fate is known.
#[derive(Debug, Clone, Copy)]
pub(super) struct Sent {
    pub(super) at: Instant,
    pub(super) size: u16,
    /// All bytes sent up to and including this packet.
    total_bytes: u64,
    /// Numbers the stretches in which the sender always had data. Only within one does a rate mean anything.
    period: u32,
    /// Numbers the stretches in which the sender never paused, be it for the window.
    train: u32,
    /// Next to nothing else was in flight.
    alone: bool,
    load: Load,
}

/// Whether a packet can have caused its own loss.
#[derive(Debug, Clone, Copy)]
enum Load {
    /// No: only a few were in flight.
    Light,
    /// Most likely not: the rate was below what the link had just delivered.
    UnderCeiling,
    Full,
}

/// Bytes that may be sent now.
#[derive(Debug, Clone, Copy)]
pub(super) struct Room {
    pub(super) bulk: u64,
    pub(super) urgent: u64,
}

#[derive(Debug)]
pub(super) struct Controller {
    mtu: u64,
    initial_window: u64,
    /// Bytes a second that the bottleneck passes for this flow.
    rate: Option<f64>,
    probe: Probe,
    /// The last round trip met a queue.
    queued: bool,
    /// Lets the window no more than triple in a round trip, until the path has carried that much.
    proven_window: u64,
    /// The queue that a packet sent now would meet, in seconds.
    queue_ahead: f64,
    /// The sending rate and the window that follow from the rest.
    pace: f64,
    window: u64,
    rtt: Rtt,
    sampler: Sampler,
    loss: LossTest,
    ceiling: Option<Ceiling>,
    crowd: Crowd,
    pacer: Pacer,
    round: Round,
    /// When the sender last backed off. Packets sent before then say nothing about the new rate.
    backed_off_at: Option<Instant>,
    /// When the path began to be measured. Older packets took another path, or went before an outage.
    started_at: Instant,
    acked_at: Instant,
    period: u32,
    train: u32,
    sent_bytes: u64,
    acked_bytes: u64,
}

/// What has been seen since a moment, until a packet sent after it is acknowledged.
#[derive(Debug)]
struct Round {
    from: Instant,
    least_rtt: f64,
    /// The highest rate sampled. Without one the sender was short of data.
    best_rate: Option<f64>,
    queued: bool,
}

impl Round {
    fn new(from: Instant) -> Self {
        Self { from, least_rtt: f64::INFINITY, best_rate: None, queued: false }
    }
}

impl Controller {
    pub(super) fn new(now: Instant, initial_window: u64) -> Self {
        let mut controller = Self {
            mtu: 1200,
            initial_window,
            rate: None,
            probe: Probe::default(),
            queued: false,
            proven_window: initial_window,
            queue_ahead: 0.0,
            pace: 0.0,
            window: 0,
            rtt: Rtt::new(INITIAL_RTT.as_secs_f64()),
            sampler: Sampler::default(),
            loss: LossTest::default(),
            ceiling: None,
            crowd: Crowd::default(),
            pacer: Pacer::new(now),
            round: Round::new(now),
            backed_off_at: None,
            started_at: now,
            acked_at: now,
            period: 0,
            train: 0,
            sent_bytes: 0,
            acked_bytes: 0,
        };
        controller.steer(now);
        controller
    }

    /// Forgets the path (RFC 9000 section 9.4).
    pub(super) fn on_new_path(&mut self, now: Instant) {
        *self = Self { sent_bytes: self.sent_bytes, ..Self::new(now, self.initial_window) };
    }

    /// Takes the handshake's round trip, for want of a better one.
    pub(super) fn seed_rtt(&mut self, now: Instant, rtt: Duration) {
        if !self.rtt.has_sample() {
            self.rtt = Rtt::new(rtt.as_secs_f64().max(MIN_RTT));
            self.steer(now);
        }
    }

    pub(super) fn room(&mut self, now: Instant, in_flight: u64, mtu: u16) -> Room {
        self.mtu = mtu.into();
        if in_flight == 0 && now - self.acked_at > RATE_LIFETIME {
            self.acked_at = now;
            self.forget_rate(now);
        }
        let credit = URGENT_PACKETS * self.mtu;
        let unused = self.window.saturating_sub(in_flight) / self.mtu * self.mtu;
        let bulk = self.pacer.room(now, self.burst()).min(unused);
        let urgent = self.pacer.urgent_room(now, self.pace, credit + self.burst());
        Room { bulk, urgent: urgent.min((self.window + credit).saturating_sub(in_flight)).max(bulk) }
    }

    /// When waiting data can next leave, unless that takes an acknowledgement.
    pub(super) fn next_send(&self, in_flight: u64, urgent: bool) -> Option<Instant> {
        let window = self.window + if urgent { URGENT_PACKETS * self.mtu } else { 0 };
        (in_flight + self.mtu <= window).then(|| self.pacer.next_burst())
    }

    pub(super) fn on_sent(&mut self, now: Instant, size: u16, in_flight: u64) -> Sent {
        if seconds(self.pacer.next_burst(), now) > PAUSE {
            self.train = self.train.wrapping_add(1);
        }
        self.pacer.on_sent(now, size.into(), self.pace);
        self.sent_bytes += u64::from(size);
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
            size,
            total_bytes: self.sent_bytes,
            period: self.period,
            train: self.train,
            alone,
            load,
        }
    }

    /// The sender has run out of data, or of credit.
    pub(super) fn on_dry(&mut self) {
        self.period = self.period.wrapping_add(1);
        self.pacer.end_burst();
    }

    /// Everything is acknowledged, and nothing waits.
    pub(super) fn on_idle(&mut self) {
        self.sampler.clear();
        self.crowd = Crowd::default();
    }

    /// Takes in each newly acknowledged packet. [`Controller::on_ack_frame`] follows.
    pub(super) fn on_acked(&mut self, sent: &Sent) {
        self.acked_bytes += u64::from(sent.size);
        if sent.at >= self.started_at {
            self.loss.on_acked(&self.review(sent));
            if self.round.best_rate.is_some() || !sent.alone {
                self.proven_window += 2 * u64::from(sent.size);
            }
        }
    }

    /// Takes in the newest packet that an ACK frame acknowledged. `delay` is how long the peer held the
    /// acknowledgement, if the frame says so of this packet.
    pub(super) fn on_ack_frame(&mut self, now: Instant, newest: &Sent, delay: Option<Duration>) {
        let silence = seconds(std::mem::replace(&mut self.acked_at, now), now);
        if silence > (4.0 * self.rtt.smoothed()).max(1.0) && self.rtt.has_sample() {
            // An outage: the link that returns may be another (compare RFC 9002 section 7.6).
            self.forget_rate(now);
            self.started_at = now;
        }
        if newest.at < self.started_at {
            return;
        }
        if let Some(delay) = delay {
            let sample = (seconds(newest.at, now) - delay.as_secs_f64()).max(MIN_RTT);
            self.rtt.update(now, sample, newest.alone);
            self.crowd.on_rtt(now, newest.at, sample, &mut self.rtt, self.mtu as f64);
            self.round.least_rtt = self.round.least_rtt.min(sample);
            let arrived_at = newest.at + Duration::from_secs_f64(sample);
            if let Some(sample) = self.sampler.on_ack(
                newest,
                arrived_at,
                self.acked_bytes,
                &self.rtt,
                self.probe.is_climbing() || self.rate.is_none(),
            ) {
                self.on_rate(now, newest, sample, silence);
            }
        }
        // The measured queue is a round trip old, and steering by it alone would overshoot. Add what has been
        // sent since, less what the link has taken.
        let since = (self.sent_bytes - newest.total_bytes) as f64
            / self.rate.unwrap_or(self.pace).max(MIN_RATE)
            - seconds(newest.at, now);
        self.queue_ahead = (self.rtt.queue() + since).max(0.0);
        if newest.at > self.round.from {
            self.end_round(now);
        }
        self.steer(now);
    }

    pub(super) fn on_lost(&mut self, now: Instant, sent: &Sent) {
        if sent.at < self.started_at {
            return;
        }
        self.crowd.on_lost(now, sent.at, self.loss.share(), &self.rtt);
        if self.loss.on_lost(&self.review(sent)) {
            self.back_off(now, sent.at);
            self.loss.forget_evidence();
        }
        if self.loss.in_fade() {
            self.acked_bytes += u64::from(sent.size);
        }
    }

    /// An ECN mark on a packet sent at `sent_at` (RFC 9002 section 7.1).
    pub(super) fn on_congestion_mark(&mut self, now: Instant, sent_at: Instant) {
        self.crowd.on_lost(now, sent_at, 0.0, &self.rtt);
        self.back_off(now, sent_at);
    }

    pub(super) fn window(&self) -> u64 {
        self.window
    }

    /// The best guess at the bottleneck's rate, in bytes a second.
    pub(super) fn rate(&self) -> f64 {
        self.rate.unwrap_or(self.initial_window as f64 / self.rtt.base()).min(self.pace)
    }

    pub(super) fn rtt(&self) -> Duration {
        Duration::from_secs_f64(self.rtt.smoothed())
    }

    /// The round trip with no queue.
    pub(super) fn base_rtt(&self) -> Duration {
        Duration::from_secs_f64(self.rtt.base())
    }

    /// A round trip that few acknowledgements exceed, the peer's delay aside.
    pub(super) fn slow_rtt(&self) -> Duration {
        Duration::from_secs_f64(1.125 * self.rtt.smoothed() + self.rtt.jitter())
    }

    /// The loss that more packets would not make worse. At a congested link that excludes the sender's own.
    pub(super) fn radio_loss(&self) -> LossCount {
        if self.is_congested() { self.loss.gentle } else { self.loss.all }
    }

    pub(super) fn is_congested(&self) -> bool {
        self.ceiling.is_some()
    }

    /// `sent`, without its claim to a ceiling that has since proved too high.
    fn review(&self, sent: &Sent) -> Sent {
        let void =
            matches!(sent.load, Load::UnderCeiling) && self.backed_off_at.is_some_and(|at| sent.at <= at);
        Sent { load: if void { Load::Full } else { sent.load }, ..*sent }
    }

    /// `elapsed` is the seconds since the acknowledgement before.
    fn on_rate(&mut self, now: Instant, newest: &Sent, sample: Sample, elapsed: f64) {
        let risen = self.rate.unwrap_or(0.0).max(sample.proven);
        let mut rate = if sample.saturated { sample.passed.min(risen) } else { risen };
        if let Some(old) = self.rate.filter(|_| sample.saturated && !self.probe.is_climbing()) {
            // Acknowledgements that meet a queue of their own swing the samples, and the pace would swing too.
            rate = old + (rate - old) * (elapsed / (RATE_AVERAGING * self.rtt.base())).min(1.0);
        }
        if self.backed_off_at.is_some_and(|at| newest.at <= at) {
            // These packets were dropped at the bottleneck, so they never passed it.
            rate = sample.delivered;
            if let Some(ceiling) = &mut self.ceiling {
                // Allowing for the radio's loss leaves few gentle packets to learn it from, so learn it first.
                let learned = self.loss.gentle.packets > 500.0;
                ceiling.measure(rate, if learned { self.loss.radio_share() } else { 0.0 });
            }
        }
        let first = self.rate.replace(rate).is_none();
        self.round.best_rate = Some(self.round.best_rate.unwrap_or(0.0).max(sample.proven));
        if sample.saturated || self.rtt.queue() > self.rtt.target_queue() / 2.0 {
            self.round.queued = true;
            self.probe.on_limit(rate);
        } else if first {
            self.probe.climb_from(now, rate.max(self.pace));
        } else {
            self.probe.on_clear(now, newest.at, rate, self.rtt.base());
        }
    }

    fn end_round(&mut self, now: Instant) {
        let round = std::mem::replace(&mut self.round, Round::new(now));
        self.loss.end_round();
        if let Some(ceiling) = &mut self.ceiling {
            ceiling.on_round(now, round.best_rate.is_some());
            if !ceiling.is_gentle() {
                self.loss.end_trial(true);
            }
        }
        self.ceiling.take_if(|ceiling| ceiling.is_outgrown());
        self.queued = round.queued;
        if round.queued {
            self.probe.on_queued_round(self.rate());
        }
        if let Some(rate) = round.best_rate {
            self.crowd.on_round(now, round.least_rtt, rate, &self.rtt, self.own_queue(rate).min(0.1));
        }
        self.proven_window = self.proven_window.min(3 * self.window.max(self.initial_window));
    }

    fn back_off(&mut self, now: Instant, sent_at: Instant) {
        if self.backed_off_at.is_some_and(|at| sent_at <= at) {
            return;
        }
        self.backed_off_at = Some(now);
        // No later rate may be measured across packets that were dropped.
        self.period = self.period.wrapping_add(1);
        self.probe.on_limit(self.rate.unwrap_or(0.0));
        // One ceiling may have been set too high. When the next loses as much, the loss is the radio's.
        let strikes = self
            .ceiling
            .as_ref()
            .filter(|old| old.is_gentle())
            .map_or(0, |old| old.strikes.saturating_add(1));
        self.loss.end_trial(strikes > 1);
        if strikes > 1 {
            self.ceiling = None;
            self.probe.climb_past(now, self.rate());
            return self.steer(now);
        }
        // Where a long queue shows the congestion too, the delay law is enough, and follows a change sooner.
        if self.rtt.queue() < self.rtt.long_queue() {
            self.ceiling = Some(Ceiling::new(now, self.rate(), self.loss.round_share(), strikes));
        }
        self.steer(now);
    }

    fn forget_rate(&mut self, now: Instant) {
        (self.rate, self.proven_window) = (None, self.initial_window);
        self.probe = Probe::default();
        self.loss.forget_evidence();
        self.on_idle();
        self.steer(now);
    }
}
