//! Turns acknowledgements and losses into what is known of the path.

use crate::time::{Span, Time};

use super::ceiling::Ceiling;
use super::rate::{Sample, seconds};
use super::{Controller, Load, MIN_RATE, MIN_RTT, Sent};

/// The share of a round trip over which the rate of a busy bottleneck is averaged.
const RATE_AVERAGING: f64 = 0.5;

/// What has been seen since a moment, until a packet sent after it is acknowledged.
#[derive(Debug)]
pub(super) struct Round {
    from: Time,
    least_rtt: f64,
    /// The highest rate sampled. Without one the sender was short of data.
    best_rate: Option<f64>,
    pub(super) queued: bool,
}

impl Round {
    pub(super) fn new(from: Time) -> Self {
        Self { from, least_rtt: f64::INFINITY, best_rate: None, queued: false }
    }
}

impl Controller {
    /// Takes in each newly acknowledged packet. [`Controller::on_ack_frame`] follows.
    pub(crate) fn on_acked(&mut self, sent: &Sent) {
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
    pub(crate) fn on_ack_frame(
        &mut self,
        now: Time,
        newest: &Sent,
        delay: Option<Span>,
        _arrived: Option<Span>,
    ) {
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
            let arrived_at = newest.at + Span::from_secs_f64(sample);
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

    pub(crate) fn on_lost(&mut self, now: Time, sent: &Sent) {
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
    pub(crate) fn on_congestion_mark(&mut self, now: Time, sent_at: Time) {
        self.crowd.on_lost(now, sent_at, 0.0, &self.rtt);
        self.back_off(now, sent_at);
    }

    /// `sent`, without its claim to a ceiling that has since proved too high.
    fn review(&self, sent: &Sent) -> Sent {
        let void =
            matches!(sent.load, Load::UnderCeiling) && self.backed_off_at.is_some_and(|at| sent.at <= at);
        Sent { load: if void { Load::Full } else { sent.load }, ..*sent }
    }

    /// `elapsed` is the seconds since the acknowledgement before.
    fn on_rate(&mut self, now: Time, newest: &Sent, sample: Sample, elapsed: f64) {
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

    fn end_round(&mut self, now: Time) {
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

    fn back_off(&mut self, now: Time, sent_at: Time) {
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
}
