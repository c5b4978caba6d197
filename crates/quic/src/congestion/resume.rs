//! Starts a connection from what the last one measured of its path, after Careful Resume
//! (draft-ietf-tsvwg-careful-resume-24). journal/careful-resume.md has the departures, and what each gains.
//!
//! The saved rate paces the first window. Once a round trip has confirmed the path, the window jumps to half of what
//! that rate needs. If the jump meets congestion, the window retreats to half of what has been delivered.

use super::Controller;
use crate::time::{Span, Time};

/// The share of the saved capacity that a jump may take (section 3.3).
const JUMP_SHARE: f64 = 0.5;
/// The most that it may be, in initial windows. All of it queues in front of small requests if the link has slowed.
const MAX_JUMP_WINDOWS: u64 = 4;
/// A jump has met congestion once it has lost this much, and over half as much as has arrived. A radio seldom does that.
const LEAST_LOST_BYTES: u64 = 24_000;
/// A round trip outside these multiples of the saved one is another path's (section 4.2.1).
const SAME_PATH: std::ops::Range<f64> = 0.5..10.0;
/// The seconds of load that a saved rate needs, and those over which it is averaged.
const LEAST_OBSERVED: f64 = 0.25;
const MOST_OBSERVED: f64 = 2.0;

/// What a sender has measured of a path.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Capacity {
    /// In bytes a second.
    pub(crate) rate: u32,
    pub(crate) min_rtt: Span,
}

#[derive(Debug, Default, Clone, Copy)]
pub(super) enum Resume {
    #[default]
    Off,
    /// No round trip has been measured yet, so the window is the initial one.
    Reconnaissance(Capacity),
    /// The window has jumped. That is unvalidated until a packet is acknowledged that left a window later.
    Jumped { rate: f64, until_bytes: u64, delivered: u64, lost: u64 },
    /// The jump has met congestion. The window does not grow until all that left by then has drained.
    Retreat { until_bytes: u64 },
}

/// The mean rate under load.
#[derive(Debug, Default)]
pub(super) struct Observed {
    rate: f64,
    seconds: f64,
}

impl Observed {
    /// Takes in the rate of a saturated link, after `span` more seconds.
    pub(super) fn add(&mut self, rate: f64, span: f64) {
        self.seconds = (self.seconds + span).min(MOST_OBSERVED).max(span);
        if self.seconds > 0.0 {
            self.rate += (rate - self.rate) * span / self.seconds;
        }
    }

    /// The same for a link that took all it was given, and so is at least as fast.
    pub(super) fn raise(&mut self, rate: f64, span: f64) {
        self.rate = self.rate.max(rate);
        self.add(self.rate, span);
    }
}

impl Resume {
    /// The pace until the link has been measured.
    pub(super) fn rate(self) -> Option<f64> {
        match self {
            Self::Reconnaissance(saved) => Some(saved.rate.into()),
            Self::Jumped { rate, .. } => Some(rate),
            Self::Off | Self::Retreat { .. } => None,
        }
    }

    pub(super) fn is_retreating(self) -> bool {
        matches!(self, Self::Retreat { .. })
    }

    pub(super) fn on_acked(&mut self, size: u16, total_bytes: u64) {
        match self {
            Self::Jumped { until_bytes, .. } | Self::Retreat { until_bytes, .. }
                if total_bytes > *until_bytes =>
            {
                *self = Self::Off;
            }
            Self::Jumped { delivered, .. } => *delivered += u64::from(size),
            Self::Off | Self::Reconnaissance(_) | Self::Retreat { .. } => {}
        }
    }
}

impl Controller {
    /// Takes in what an earlier connection measured at the same address. Call it before anything is sent.
    pub(crate) fn resume(&mut self, now: Time, saved: Capacity) {
        debug_assert_eq!(self.sent_bytes, 0);
        if self.is_worth_resuming(saved) {
            self.resume = Resume::Reconnaissance(saved);
            self.steer(now);
        }
    }

    /// On any other path the initial window does as well, and is the safer guess.
    pub(crate) fn is_worth_resuming(&self, saved: Capacity) -> bool {
        self.jump_for(saved) > self.initial_window
    }

    fn jump_for(&self, saved: Capacity) -> u64 {
        let bytes = JUMP_SHARE * f64::from(saved.rate) * saved.min_rtt.as_secs_f64();
        (bytes as u64).min(MAX_JUMP_WINDOWS * self.initial_window)
    }

    /// What a later connection could count on, once a load has shown it.
    pub(crate) fn capacity(&self) -> Option<Capacity> {
        if self.observed.seconds < LEAST_OBSERVED || self.is_congested() {
            return None;
        }
        Some(Capacity { rate: self.observed.rate as u32, min_rtt: Span::from_secs_f64(self.delay.min_rtt()) })
    }

    /// Takes in a round trip in seconds, of a peer that has shown by the handshake's keys that it is at its address.
    pub(crate) fn confirm_path(&mut self, now: Time, rtt: f64) {
        let Resume::Reconnaissance(saved) = self.resume else { return };
        self.resume = Resume::Off;
        if SAME_PATH.contains(&(rtt / saved.min_rtt.as_secs_f64())) {
            let rate = f64::from(saved.rate);
            self.proven_window = self.proven_window.max(self.jump_for(saved));
            self.resume = Resume::Jumped {
                rate,
                until_bytes: self.sent_bytes + self.proven_window,
                delivered: 0,
                lost: 0,
            };
        }
        self.steer(now);
    }

    /// Takes in a packet as soon as it is missed. The usual test of loss waits out reordering, and takes the long runs
    /// of a far slower link for fades.
    pub(crate) fn on_missed(&mut self, now: Time, size: u16) {
        let Resume::Jumped { delivered, lost, .. } = &mut self.resume else { return };
        *lost += u64::from(size);
        if *lost > LEAST_LOST_BYTES.max(*delivered / 2) {
            self.retreat();
            // The retreat is the whole answer. What so short a flood delivers is no measure of the link.
            let Self { resume, proven_window, mtu, .. } = *self;
            let rtt = self.base_rtt();
            self.on_new_path(now);
            (self.resume, self.proven_window, self.mtu) = (resume, proven_window, mtu);
            self.seed_rtt(now, rtt);
        }
    }

    /// The path is congested, so what was saved of it is wrong (section 3.5).
    pub(super) fn retreat(&mut self) {
        self.resume = match self.resume {
            Resume::Jumped { delivered, .. } => {
                self.proven_window = (delivered / 2).max(self.mtu);
                Resume::Retreat { until_bytes: self.sent_bytes }
            }
            Resume::Retreat { .. } => self.resume,
            Resume::Off | Resume::Reconnaissance(_) => Resume::Off,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: u64 = 76_800;
    const RTT: Span = Span::from_millis(400);

    fn resumed(rate: u32) -> Controller {
        let mut controller = Controller::new(Time::START, WINDOW);
        controller.resume(Time::START, Capacity { rate, min_rtt: RTT });
        controller
    }

    #[test]
    fn the_window_jumps_to_half_of_the_capacity_only_on_a_path_with_a_like_round_trip() {
        for (rtt, window) in [(0.19, WINDOW), (0.21, 200_000), (3.9, 200_000), (4.1, WINDOW)] {
            let mut controller = resumed(1_000_000);
            assert_eq!(controller.window(), WINDOW);
            controller.confirm_path(Time::START, rtt);
            assert_eq!(controller.window(), window, "{rtt}");
            assert_eq!(controller.pace == 1e6, window > WINDOW);
        }
    }

    #[test]
    fn no_saved_rate_makes_it_jump_past_the_limit() {
        let mut controller = resumed(u32::MAX);
        controller.confirm_path(Time::START, 0.4);
        assert_eq!(controller.window(), MAX_JUMP_WINDOWS * WINDOW);
    }

    #[test]
    fn congestion_before_the_jump_or_a_new_path_ends_it() {
        for end in [
            |it: &mut Controller| it.on_congestion_mark(Time::START, Time::START),
            |it: &mut Controller| it.on_new_path(Time::START),
        ] {
            let mut controller = resumed(1_000_000);
            end(&mut controller);
            controller.confirm_path(Time::START, 0.4);
            assert_eq!(controller.window(), WINDOW);
        }
    }

    #[test]
    fn a_jump_that_meets_congestion_retreats_to_half_of_what_arrived_until_it_has_drained() {
        let mut controller = resumed(1_000_000);
        controller.confirm_path(Time::START, 0.4);
        let sent: Vec<_> =
            (0..200).map(|count| controller.on_sent(Time::START, 1000, count * 1000)).collect();
        sent[..40].iter().for_each(|packet| controller.on_acked(packet));
        let now = Time::START + RTT;
        controller.on_congestion_mark(now, Time::START);
        assert_eq!((controller.window(), controller.capacity()), (20_000, None));
        sent[40..].iter().for_each(|packet| controller.on_acked(packet));
        controller.steer(now);
        assert_eq!(controller.window(), 20_000);
        let later = controller.on_sent(now, 1000, 10_000);
        controller.on_acked(&later);
        controller.steer(now);
        assert!((20_001..30_000).contains(&controller.window()), "{}", controller.window());
    }
}
