//! When a path's peer was last heard, and the probes that ask for it again (RFC 9002 section 6.2).

use super::Path;
use crate::stream_id::Side;
use crate::time::{Span, Time};

/// How often a client that hears nothing probes, so that it notices soon when an outage ends.
const PROBE_INTERVAL: Span = Span::from_millis(250);
/// After this much silence, the peer is most likely gone.
const PROBE_FOR: Span = Span::from_secs(60);
/// A peer that has sent nothing for this long is taken to be waiting for nothing.
const REST: Span = Span::from_secs(2);
/// How many quick probes follow an overdue acknowledgement.
const NUDGES: u8 = 4;
/// How many follow a new request on a silent link. They must outnumber any likely run of losses.
const NUDGES_FOR_REQUEST: u8 = 14;
/// So many probe timeouts in a row send data again. After that the link has most likely stalled with all of it in
/// its queue, and a bare PING does as well.
const TIMEOUTS_WITH_DATA: u8 = 2;
/// How many packets of data a probe timeout sends again (RFC 9002 section 6.2.4).
const PROBE_PACKETS: u8 = 2;
/// Data must arrive this soon after an outage. A peer that is not waiting will not say when it ends.
const RECOVERY: Span = Span::from_millis(1400);
/// The probe timeout towards a peer that seems gone backs off to this, or to a quarter of the silence.
const GONE_PROBE_TIMEOUT: Span = Span::from_secs(2);

#[derive(Debug)]
pub(crate) struct Contact {
    /// When a genuine packet last came.
    pub(crate) heard_at: Time,
    /// When the first ack-eliciting packet left, since the peer's last ACK frame.
    pub(crate) unanswered_since: Option<Time>,
    /// When that frame came.
    pub(crate) answered_at: Time,
    /// When the newest packet that the peer has acknowledged left.
    pub(crate) acked_sent_at: Time,
    /// Probe timeouts in a row.
    timeouts: u8,
    /// Packets that may leave whatever the window (RFC 9002 section 7.5).
    pub(crate) probes: u8,
    /// A PING must leave.
    pub(crate) pings: bool,
    /// Quick probes that are left, until the peer is heard again.
    nudges: u8,
}

/// How the wait grows between probes or challenges that go unanswered.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum BackOff {
    /// As RFC 9002 section 6.2.1 and RFC 9000 section 9.4 have it.
    Doubling,
    /// It stops growing early, since radios lose packets in runs and come back. Only for a peer that is Larkwire.
    Bounded,
}

/// What a probe timeout sends.
pub(crate) enum Probe {
    Ping,
    /// The frames of so many of the oldest packets in flight go with it.
    Data {
        packets: u8,
    },
}

impl Contact {
    pub(super) fn new() -> Self {
        Self {
            heard_at: Time::START,
            unanswered_since: None,
            answered_at: Time::START,
            acked_sent_at: Time::START,
            timeouts: 0,
            probes: 0,
            pings: false,
            nudges: NUDGES,
        }
    }

    pub(crate) fn on_received(&mut self, now: Time) {
        self.heard_at = now;
        self.nudges = NUDGES;
    }

    pub(crate) fn on_eliciting_sent(&mut self, now: Time) {
        self.unanswered_since.get_or_insert(now);
    }

    pub(crate) fn is_peer_at_rest(&self, now: Time) -> bool {
        now > self.heard_at + REST
    }

    /// The peer has shown that it hears us.
    pub(crate) fn on_answer(&mut self, now: Time) {
        self.unanswered_since = None;
        self.answered_at = now;
    }

    /// RFC 9002 section 6.2.1.
    pub(crate) fn on_progress(&mut self) {
        self.timeouts = 0;
    }

    pub(crate) fn back_off(&mut self) {
        self.timeouts = self.timeouts.saturating_add(1);
    }

    /// If the link has been silent, a new request would like to know at once whether it is back.
    pub(crate) fn on_request(&mut self) {
        self.nudges = NUDGES_FOR_REQUEST;
    }

    /// Has a quick probe sent.
    pub(crate) fn nudge(&mut self) {
        self.pings = true;
        self.nudges = self.nudges.saturating_sub(1);
    }

    /// `timeout`, doubled for each in a row, but not past `longest`.
    pub(crate) fn backed_off(&self, timeout: Span, longest: Span) -> Span {
        (timeout * (1 << self.timeouts.min(32))).min(longest.max(timeout))
    }
}

impl Path {
    /// A 1-RTT packet has come. If that ends an outage, one acknowledged packet will show that the rest were lost.
    /// Meanwhile there is room for a few answers.
    #[inline]
    pub(crate) fn on_peer_heard(&mut self, now: Time) {
        let silence = now - self.contact.heard_at;
        if silence > 2 * self.peer_ack_delay
            && let Some(oldest) = self.sent.oldest()
            && silence.min(now - oldest.at) > 2 * self.ack_timeout()
        {
            self.contact.pings = true;
            self.written_off = self.sent.bytes_in_flight().saturating_sub(self.controller.window());
        }
    }

    /// When to send a PING, if the peer stays silent.
    pub(crate) fn quick_probe_at(&self, now: Time, side: Side, needs_repair: bool) -> Option<Time> {
        let sent_at = self.sent.timed_from?;
        // If the last few acknowledgements were lost, no more will come unless something asks for one.
        let is_exposed = needs_repair && self.sent.bytes_in_flight() > 4 * u64::from(self.mtu.current());
        if is_exposed
            && self.contact.nudges > 0
            && let Some(oldest) = self.sent.oldest()
        {
            let gap = (self.controller.rtt() / 4).max(self.peer_ack_delay);
            return Some((sent_at.max(self.contact.heard_at) + gap).max(oldest.at + self.ack_timeout()));
        }
        if side.is_server() {
            return None;
        }
        let since = self.contact.unanswered_since?;
        // A run of losses can take the first few probes after an outage, and a whole flight waits for them.
        let hurries = is_exposed && !self.controller.is_prone_to_stalls(now);
        let interval = PROBE_INTERVAL.max(self.controller.rtt() * 3 / 2) / if hurries { 3 } else { 1 };
        Some(sent_at + interval).filter(|at| *at < since + PROBE_FOR)
    }

    /// When the probe timeout fires (RFC 9002 section 6.2.1). It backs off further while one end `is_short_of_time`.
    pub(crate) fn probe_at(&self, is_short_of_time: bool) -> Option<Time> {
        if self.sent.is_idle() {
            return None;
        }
        let from = self.sent.timed_from?;
        let longest = self.longest_probe_timeout(from);
        let longest = if is_short_of_time { longest.max(GONE_PROBE_TIMEOUT) } else { longest };
        Some(from + self.contact.backed_off(self.probe_timeout(), longest))
    }

    /// RFC 9002 section 6.2.4.
    pub(crate) fn on_probe_timeout(&mut self, now: Time) -> Probe {
        self.contact.back_off();
        self.contact.pings = true;
        self.sent.timed_from = Some(now);
        if self.contact.timeouts > TIMEOUTS_WITH_DATA {
            return Probe::Ping;
        }
        if self.controller.is_prone_to_stalls(now) || self.controller.is_at_ceiling(now) {
            // The data is most likely in the radio's queue, or would be dropped. The PING's answer will show a loss.
            return Probe::Ping;
        }
        self.contact.probes = PROBE_PACKETS;
        Probe::Data { packets: PROBE_PACKETS }
    }

    /// What the probe timeout backs off to, for a packet sent at `sent_at`.
    fn longest_probe_timeout(&self, sent_at: Time) -> Span {
        if self.back_off == BackOff::Doubling || self.contact.timeouts < TIMEOUTS_WITH_DATA {
            PROBE_FOR
        } else if self.contact.unanswered_since.is_some_and(|since| sent_at > since + PROBE_FOR) {
            GONE_PROBE_TIMEOUT.max((sent_at - self.contact.heard_at) / 4)
        } else {
            // That leaves time for the probe, its answer and the data, and on a lossy link for a second try.
            let left = RECOVERY - (2 * self.controller.base_rtt()).min(RECOVERY);
            left / if self.radio.has_lost() { 2 } else { 1 }
        }
    }
}
