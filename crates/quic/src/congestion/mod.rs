//! A congestion controller for links that lose packets without being congested.
//!
//! It paces at the rate at which packets pass the bottleneck ([`rate`]): a little faster while the queue
//! is under its target, and slower while it is over ([`rtt`], [`steering`]). The rate outlives idle time, so a burst of
//! tiles starts at the link's speed, and it climbs ever faster while it meets no queue ([`probe`]).
//! Loss matters only when there is more than the radio explains
//! ([`loss`], [`ceiling`]), or when another flow keeps the buffer full ([`crowd`]).
//!
//! This file holds the state and says what may be sent. [`measuring`] takes in each packet's fate.

mod ceiling;
mod crowd;
mod loss;
mod measuring;
mod pacer;
mod probe;
mod rate;
mod rtt;
mod sent;
mod steering;

use crate::time::{Span, Time};

use self::ceiling::Ceiling;
use self::crowd::Crowd;
pub(crate) use self::loss::LossCount;
use self::loss::LossTest;
use self::measuring::Round;
use self::pacer::Pacer;
use self::probe::Probe;
use self::rate::{Sampler, seconds};
use self::rtt::Rtt;
use self::sent::Load;
pub(crate) use self::sent::Sent;

/// The round trip assumed before the first sample.
pub(crate) const INITIAL_RTT: Span = Span::from_millis(150);
/// After this much idle time the link is measured afresh.
const RATE_LIFETIME: Span = Span::from_secs(60);
/// Seconds past its turn after which a packet starts a new train.
const PAUSE: f64 = 0.015;
/// In seconds. It keeps rates finite on a link with no delay.
const MIN_RTT: f64 = 0.000_05;
/// In bytes a second.
const MIN_RATE: f64 = 4_000.0;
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
    backed_off_at: Option<Time>,
    /// When the path began to be measured. Older packets took another path, or went before an outage.
    started_at: Time,
    acked_at: Time,
    period: u32,
    train: u32,
    sent_bytes: u64,
    acked_bytes: u64,
}

impl Controller {
    pub(crate) fn new(now: Time, initial_window: u64) -> Self {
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
    pub(crate) fn on_new_path(&mut self, now: Time) {
        *self = Self { sent_bytes: self.sent_bytes, ..Self::new(now, self.initial_window) };
    }

    /// Takes the handshake's round trip, for want of a better one.
    pub(crate) fn seed_rtt(&mut self, now: Time, rtt: Span) {
        if !self.rtt.has_sample() {
            self.rtt = Rtt::new(rtt.as_secs_f64().max(MIN_RTT));
            self.steer(now);
        }
    }

    pub(crate) fn room(&mut self, now: Time, in_flight: u64, mtu: u16) -> Room {
        self.mtu = mtu.into();
        if in_flight == 0 && now - self.acked_at > RATE_LIFETIME {
            self.acked_at = now;
            self.forget_rate(now);
        }
        let credit = URGENT_PACKETS * self.mtu;
        let unused = self.window.saturating_sub(in_flight) / self.mtu * self.mtu;
        let burst = self.burst(now);
        let bulk = self.pacer.room(now, burst).min(unused);
        let urgent = self.pacer.urgent_room(now, self.pace, credit + burst);
        Room { bulk, urgent: urgent.min((self.window + credit).saturating_sub(in_flight)).max(bulk) }
    }

    /// When waiting data can next leave, unless that takes an acknowledgement.
    pub(crate) fn next_send(&self, in_flight: u64, urgent: bool) -> Option<Time> {
        let window = self.window + if urgent { URGENT_PACKETS * self.mtu } else { 0 };
        (in_flight + self.mtu <= window).then(|| self.pacer.next_burst())
    }

    /// The sender has come back for data that [`Self::next_send`] made due. How late it is shows how long the
    /// process takes over a turn. Acknowledgements lie unread for as long, which is no queue on the path.
    pub(crate) fn on_woken(&mut self, now: Time, due: Time) {
        self.pacer.on_woken(now, due);
        self.rtt.set_lag(self.pacer.lag().as_secs_f64());
    }

    pub(crate) fn on_sent(&mut self, now: Time, size: u16, in_flight: u64) -> Sent {
        if seconds(self.pacer.next_burst(), now) > PAUSE + self.pacer.lag().as_secs_f64() {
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
            followed: false,
            size,
            total_bytes: self.sent_bytes,
            period: self.period,
            train: self.train,
            alone,
            load,
        }
    }

    /// The sender has run out of data, or of credit.
    pub(crate) fn on_dry(&mut self) {
        self.period = self.period.wrapping_add(1);
        self.pacer.end_burst();
    }

    /// Everything is acknowledged, and nothing waits.
    pub(crate) fn on_idle(&mut self) {
        self.pacer.forget_lag();
        self.rtt.set_lag(0.0);
        self.sampler.clear();
        self.crowd = Crowd::default();
    }

    pub(crate) fn window(&self) -> u64 {
        self.window
    }

    /// The best guess at the bottleneck's rate, in bytes a second.
    pub(crate) fn rate(&self) -> f64 {
        self.rate.unwrap_or(self.initial_window as f64 / self.rtt.base()).min(self.pace)
    }

    pub(crate) fn rtt(&self) -> Span {
        Span::from_secs_f64(self.rtt.smoothed())
    }

    /// The round trip with no queue.
    pub(crate) fn base_rtt(&self) -> Span {
        Span::from_secs_f64(self.rtt.base())
    }

    /// A round trip that few acknowledgements exceed, the peer's delay aside.
    pub(crate) fn slow_rtt(&self) -> Span {
        Span::from_secs_f64(1.125 * self.rtt.smoothed() + self.rtt.jitter())
    }

    /// The loss that more packets would not make worse. At a congested link that excludes the sender's own.
    pub(crate) fn radio_loss(&self) -> LossCount {
        if self.is_congested() { self.loss.gentle } else { self.loss.all }
    }

    pub(crate) fn is_congested(&self) -> bool {
        self.ceiling.is_some()
    }

    fn forget_rate(&mut self, now: Time) {
        (self.rate, self.proven_window) = (None, self.initial_window);
        self.probe = Probe::default();
        self.loss.forget_evidence();
        self.on_idle();
        self.steer(now);
    }
}
