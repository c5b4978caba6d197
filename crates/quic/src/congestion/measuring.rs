//! Turns acknowledgements and losses into what is known of the path.

use super::ceiling::Ceiling;
use super::delay::MIN_RTT;
use super::delivery_rate::{MIN_RATE, Sample};
use super::{Controller, Load, Sent};
use crate::time::{Span, Time, seconds};

/// More of a queueing link's packets lost than this, beyond the radio's share, were dropped before they passed.
const MOST_LOST_AFTER_PASSING: f64 = 0.2;
/// With more loss than this share, a policer is the likelier cause.
const MOST_RADIO_LOSS: f64 = 0.3;
/// The most of the rate that backing off takes away, until what is delivered has been measured.
const MOST_CUT: f64 = 0.5;
const MOST_CUT_WHEN_SWAMPED: f64 = 0.9;
/// A flow that starts to load a path this soon has had no chance to see it empty.
const JOINING: Span = Span::from_secs(3);
/// It makes way if it gets less than so many initial windows a round trip, which may be only a share of the link.
const FIRST_FLIGHTS: f64 = 1.3;
/// A link that passes this many packets in a round trip has not stalled, however long its queue.
const FLOWING_PACKETS: f64 = 4.0;
const STEEP_GAIN: f64 = 1.5;
/// The packets that an acknowledgement may have waited for, which is no stall.
const ACKED_TOGETHER: f64 = 8.0;

/// No acknowledgement for so many round trips, of at least so many seconds each, is an outage.
const OUTAGE_ROUNDS: f64 = 2.0;
const LEAST_OUTAGE_ROUND: f64 = 0.1;
/// The round trips for which a signal may flicker before it is gone.
const FAULT_ONSET_ROUNDS: f64 = 4.0;
/// A link that fails again at once, more often than this, is failed by what it is sent.
const EXCUSED_RELAPSES: u8 = 1;
/// A sender that offers less than this share of the link's rate has little to send.
const LIGHT_SHARE: f64 = 0.25;
/// So has one that runs dry, and sends less than this share of an initial window until it hears of a loss.
const TRICKLE_SHARE: f64 = 0.5;

/// What has been seen since a moment, until a packet sent after it is acknowledged.
#[derive(Debug)]
pub(super) struct Round {
    from: Time,
    least_delay: f64,
    /// The highest rate sampled. Without one the sender was short of data.
    best_rate: Option<f64>,
}

impl Round {
    pub(super) fn new(from: Time) -> Self {
        Self { from, least_delay: f64::INFINITY, best_rate: None }
    }
}

impl Controller {
    /// Takes in each newly acknowledged packet, oldest first. [`Controller::on_ack_frame`] follows.
    pub(crate) fn on_acked(&mut self, sent: &Sent) {
        // Half, so that urgent data alone cannot keep more in flight than the window.
        self.overdraft = self.overdraft.saturating_sub(u64::from(sent.size) / 2);
        if sent.at >= self.started_at {
            self.sampler.on_acked(sent);
            self.tail_drops.on_acked(sent);
            self.resume.on_acked(sent.size, sent.total_bytes);
            self.ceiling.iter_mut().for_each(|ceiling| ceiling.on_acked(sent.size));
            self.loss.on_acked(&self.review(sent));
            if (self.round.best_rate.is_some() || !sent.alone) && !self.resume.is_retreating() {
                self.proven_window += 2 * u64::from(sent.size);
            }
        }
    }

    /// Takes in the newest packet that an ACK frame acknowledged. If the frame says so of this packet, `held` is
    /// how long the peer held the acknowledgement, and `arrived` is the peer's clock when the packet came.
    pub(crate) fn on_ack_frame(
        &mut self,
        now: Time,
        newest: &Sent,
        held: Option<Span>,
        arrived: Option<Span>,
    ) {
        self.notice_outage(now);
        self.acked_at = now;
        if newest.at < self.started_at {
            return;
        }
        if let Some(held) = held {
            let age = seconds(newest.at, now);
            let one_way = arrived.map(|arrived| arrived.as_secs_f64() - seconds(Time::START, newest.at));
            let trip = self.delay.update(
                now,
                (age - held.as_secs_f64()).max(MIN_RTT),
                one_way,
                newest.alone && !self.is_busy,
            );
            // What waits in a buffer that overflows is a queue, however it scatters. And where the rate swings, so do
            // delays, and the target queue already allows for that.
            if self.has_overflowed(now) || self.volatility.is_swinging() {
                self.delay.forget_hold_up();
            }
            let is_of_load = newest.busy && !newest.alone;
            let pause = if is_of_load { self.sampler.pause_before(newest, self.rate()) } else { None };
            self.delay.update_hold_up(trip, pause, self.mtu as f64 / self.rate());
            self.confirm_path(now, self.delay.min_rtt());
            self.competitors.on_delay(now, newest.at, trip.delay, &mut self.delay, self.mtu as f64);
            self.round.least_delay = self.round.least_delay.min(trip.delay);
            let packet_time = self.mtu as f64 / self.rate();
            self.volatility.stall.add(now, trip.leap - ACKED_TOGETHER * packet_time);
            if newest.alone || !newest.busy {
                self.volatility.wait.add(now, trip.waited);
            }
            if let Some(sample) =
                self.sampler.on_ack(newest, trip, &self.delay, self.round_time(), packet_time)
            {
                self.on_rate(now, newest, sample);
            }
            // The measured queue is a round trip old, and steering by it alone would overshoot. Add what has been
            // sent since, less what the link has taken. Other flows would take up what this one leaves.
            let sent_since = (self.sent_bytes - newest.total_bytes) as f64 / self.rate.unwrap_or(self.pace);
            let growth =
                if self.competitors.are_suspected() { (sent_since - age).max(0.0) } else { sent_since - age };
            self.queue_ahead = (trip.queue + growth).max(0.0);
        }
        if newest.at > self.round.from {
            self.end_round(now);
        }
        // Small requests may keep the connection from ever being idle, and must not decide how the next load starts.
        if seconds(self.loaded_at, newest.at) > self.round_time() && self.run_bytes == 0 {
            self.is_busy = false;
        }
        self.steer(now);
    }

    pub(crate) fn on_lost(&mut self, now: Time, sent: &Sent) {
        if sent.at < self.started_at {
            return;
        }
        self.competitors.on_lost(now, sent.at, self.loss.share(), &self.delay);
        self.tail_drops.on_lost(now, sent);
        self.notice_outage(now);
        // Counted, an outage's losses would pass for a policer's.
        if self.relapses <= EXCUSED_RELAPSES && self.faulty_until.is_some_and(|until| sent.at <= until) {
            return self.sampler.on_delivered(sent);
        }
        if self.loss.on_lost(&self.review(sent)) {
            if self.may_have_caused(now, sent) {
                self.back_off(now, sent.at);
            }
            self.loss.forget_evidence();
        }
        if self.loss.in_fade() {
            self.sampler.on_delivered(sent);
        }
    }

    /// An ECN mark on a packet sent at `sent_at` (RFC 9002 section 7.1).
    pub(crate) fn on_congestion_mark(&mut self, now: Time, sent_at: Time) {
        self.competitors.on_lost(now, sent_at, 0.0, &self.delay);
        self.back_off(now, sent_at);
    }

    /// The path has lost packets whatever their rate, until `now`. What arrived meanwhile is no measure of the link.
    pub(super) fn on_fault(&mut self, now: Time) {
        if self.loss.is_swamped() {
            return;
        }
        let began = self.acked_at - Span::from_secs_f64(FAULT_ONSET_ROUNDS * self.round_time());
        match self.faulty_until.replace(now) {
            Some(until) if until > self.acked_at => {}
            Some(until) if until >= began => self.relapses = self.relapses.saturating_add(1),
            Some(_) | None => self.relapses = 0,
        }
        // A ceiling that was set as the fault began is its doing too.
        if self.backed_off_at.take_if(|at| *at >= began).is_some() {
            self.ceiling = None;
        }
        self.loss.forget_evidence();
    }

    /// The peer is heard at `now`, which may end an outage.
    fn notice_outage(&mut self, now: Time) {
        let is_outage =
            seconds(self.acked_at, now) > OUTAGE_ROUNDS * self.delay.rtt().max(LEAST_OUTAGE_ROUND);
        if is_outage && self.faulty_until != Some(now) {
            self.on_fault(now);
        }
    }

    /// Whether the sender's own load can explain the loss of `sent`. If not, backing off would take what little arrived
    /// for all that the link can carry.
    fn may_have_caused(&self, now: Time, sent: &Sent) -> bool {
        let offered = (self.sent_bytes - sent.total_bytes) as f64;
        // A trickle shows the link's rate too seldom and too roughly to be judged by it.
        let is_trickle = self.dry_at >= sent.at && offered < TRICKLE_SHARE * self.initial_window as f64;
        let is_light = is_trickle || offered / seconds(sent.at, now) < LIGHT_SHARE * self.rate();
        self.loss.is_swamped() || !is_light && self.faulty_until.is_none_or(|until| sent.at > until)
    }

    /// `sent`, without its claim to a ceiling that has since proved too high.
    fn review(&self, sent: &Sent) -> Sent {
        let void =
            matches!(sent.load, Load::UnderCeiling) && self.backed_off_at.is_some_and(|at| sent.at <= at);
        Sent { load: if void { Load::Full } else { sent.load }, ..*sent }
    }

    fn on_rate(&mut self, now: Time, newest: &Sent, sample: Sample) {
        let round = self.round_time();
        let rate = if self.backed_off_at.is_some_and(|at| newest.at <= at) {
            let may_be_radio = self.loss.share() < MOST_RADIO_LOSS;
            if let Some(ceiling) = self.ceiling.as_mut().filter(|it| may_be_radio || it.is_measurable()) {
                // Allowing for the radio's loss leaves few gentle packets to learn it from, so learn it first.
                let learned = self.loss.gentle.packets > 500.0;
                ceiling.measure(
                    now,
                    sample.delivered,
                    round / 2.0,
                    if learned { self.loss.radio_share() } else { 0.0 },
                );
            }
            // These packets were dropped at the bottleneck, so they never passed it.
            self.measured = None;
            sample.delivered
        } else if sample.saturated {
            self.measured = None;
            let most = sample.delivered / (1.0 - MOST_LOST_AFTER_PASSING - self.loss.radio_share().min(0.25));
            // A fall of the rate fills the buffer a round trip or more before the loss is believed.
            let may_be_full = self.has_overflowed(now) || self.delay.queue() > self.delay.long_queue();
            if may_be_full { sample.passed.min(most) } else { sample.passed }
        } else {
            self.rate.unwrap_or(0.0).max(sample.proven)
        };
        let rate = rate.max(MIN_RATE);
        // A link that took all it was given may be as fast as it was before a cautious start.
        self.measured = Some((self.measured.map_or(rate, |(old, _)| old.max(rate)), now));
        self.rate = Some(rate);
        // What a short buffer drops seems to have passed it, so only what has arrived is saved.
        let arrived = sample.proven.min(sample.delivered);
        if sample.saturated {
            self.observed.add(arrived, sample.span);
        } else {
            self.observed.raise(arrived, sample.span);
        }
        if sample.passed * self.round_time() > FLOWING_PACKETS * self.mtu as f64 {
            self.flowed_at = now;
        }
        self.round.best_rate = Some(self.round.best_rate.unwrap_or(0.0).max(sample.proven));
        // Jitter holds dense packets up a little, since they stay in order. A steep probe must not stop for that.
        let is_queueing = match self.probe_gain() > STEEP_GAIN {
            true => self.delay.queue() > self.delay.target_queue(),
            false => sample.saturated || self.delay.queue() > self.delay.target_queue() / 2.0,
        };
        if is_queueing || self.is_congested() {
            (self.has_met_limit, self.clear_for) = (true, 0.0);
        } else {
            self.clear_for += sample.span;
        }
        self.queued_for = if sample.saturated { self.queued_for + sample.span } else { 0.0 };
        if sample.saturated && !self.is_congested() {
            self.volatility.on_rate(rate, sample.span, self.round_time(), self.delay.jitter());
        }
    }

    fn end_round(&mut self, now: Time) {
        let round = std::mem::replace(&mut self.round, Round::new(now));
        self.loss.end_round();
        if let Some(ceiling) = &mut self.ceiling {
            let busy_for = if round.best_rate.is_some() { seconds(round.from, now) } else { 0.0 };
            ceiling.on_round(now, busy_for);
            if !ceiling.is_gentle() {
                self.loss.end_trial(true);
            }
        }
        self.ceiling.take_if(|ceiling| ceiling.is_outgrown());
        if let Some(rate) = round.best_rate {
            self.measured_rounds = self.measured_rounds.saturating_add(1);
            // Not the pace, which dips whenever the sender works off a queue of its own.
            let is_slow = self.rate.unwrap_or(rate) * self.delay.base_rtt()
                < FIRST_FLIGHTS * self.initial_window as f64;
            if self.measured_rounds == 2 && is_slow && now - self.started_at < JOINING {
                self.competitors.make_way(now, &self.delay);
            }
            // A slow flow aims at a longer queue, and would yield to a rival without ever exceeding it.
            let most = if self.competitors.has_seen_overflow(now) {
                self.delay.target_queue()
            } else {
                self.delay.long_queue() * 0.9
            };
            let allowed = self.own_queue(now, rate).min(self.own_queue(now, f64::MAX) + most);
            self.competitors.on_round(now, round.least_delay, rate, &self.delay, allowed);
        }
        self.proven_window = self.proven_window.min(3 * self.window.max(self.initial_window));
    }

    fn back_off(&mut self, now: Time, sent_at: Time) {
        if self.backed_off_at.is_some_and(|at| sent_at <= at) {
            return;
        }
        (self.backed_off_at, self.has_met_limit, self.clear_for) = (Some(now), true, 0.0);
        self.retreat();
        // No later rate may be measured across packets that were dropped.
        self.train = self.train.wrapping_add(1);
        // One ceiling may have been set too high. When the next loses as much, the loss is the radio's.
        let is_swamped = self.loss.is_swamped();
        let strikes = self
            .ceiling
            .as_ref()
            .filter(|old| old.is_gentle() && !is_swamped)
            .map_or(0, |old| old.strikes.saturating_add(1));
        self.loss.end_trial(strikes > 1);
        if strikes > 1 {
            self.ceiling = None;
        } else if self.delay.queue() < self.delay.long_queue() {
            // Where a long queue shows the congestion too, steering by delay is enough, and follows a change sooner.
            let cut = self.loss.round_share().min(if is_swamped { MOST_CUT_WHEN_SWAMPED } else { MOST_CUT });
            self.ceiling = Some(Ceiling::new(now, self.rate(), cut, strikes));
        }
        self.steer(now);
    }
}
