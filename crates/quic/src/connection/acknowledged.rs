//! Acts on the fates of 1-RTT packets: their acknowledgements, and their losses (RFC 9002 sections 5 and 6).

use super::Quic;
use crate::error::TransportError;
use crate::frame::{Ack, Content, Control, Pending, Role};
use crate::packet::SpaceId;
use crate::recovery::Status;
use crate::space::CryptoStream;
use crate::stream::Streams;
use crate::time::{Span, Time, earliest};

impl Quic {
    pub(super) fn on_ack(
        &mut self,
        now: Time,
        ack: &Ack<'_>,
        timestamp: Option<Span>,
    ) -> Result<(), TransportError> {
        let is_newest = Some(ack.largest) > self.path.sent.largest_acked();
        let (mut newest, mut largest_sent_at, mut is_progress, mut marked) = (None, None, false, 0);
        self.path.sent.on_ack(ack, |packet, frames| {
            largest_sent_at = (packet.number == ack.largest).then_some(packet.sent.at);
            marked += u64::from(packet.is_marked);
            if packet.status == Status::Passive {
                return;
            }
            is_progress = true;
            newest =
                Some((packet.number, packet.sent)).filter(|_| packet.status == Status::InFlight).or(newest);
            self.path.controller.on_acked(&packet.sent);
            self.stats.acknowledged_bytes += u64::from(packet.sent.size);
            if packet.is_mtu_probe {
                self.path.mtu.on_probe_acked(now, packet.sent.size);
            }
            self.path.mtu.on_acked(packet.number, packet.sent.size);
            for frame in frames {
                self.repair.on_acked(frame, packet.sent.at);
                match frame.content {
                    Content::Stream(range) => {
                        if let Some(follower) = self.streams.on_acked(now, range) {
                            follower.on_delivered(now, self.path.rtt.smoothed());
                        }
                    }
                    Content::StreamControl(control) => self.streams.on_control_acked(control),
                    Content::Crypto { offset, len } => self.crypto.on_acked(offset, len),
                    Content::Control(Control::RetireConnectionId(id, sequence)) if id == self.path.id => {
                        self.path.peer_ids.on_retirement_acked(sequence)
                    }
                    // A newer token may be waiting, which this packet did not carry.
                    Content::Control(Control::NewToken)
                        if packet.sent.at < self.saved_capacity.decided_at() => {}
                    Content::Control(Control::NewToken) => self.token = None,
                    Content::Control(control) if let Some(multipath) = &mut self.multipath => {
                        multipath.on_acked(control)
                    }
                    Content::Control(_) | Content::Ping => {}
                }
            }
        })?;
        self.path.received.on_ack(ack);
        // Nothing else is an answer: a peer that has gone deaf still sends probes and data.
        if let Some(since) = earliest(self.path.contact.unanswered_since, largest_sent_at) {
            self.path.rtt.on_silence_ended(self.now, self.now - since);
        }
        self.path.contact.on_answer(self.now);
        self.confirm_by_ack(ack.largest);
        if !is_progress && !is_newest {
            return Ok(());
        }
        let delay = self.ack_delay(ack);
        if let Some(sent_at) =
            largest_sent_at.filter(|_| is_progress && ack.largest >= self.path.first_on_route)
        {
            self.path.contact.acked_sent_at = self.path.contact.acked_sent_at.max(sent_at);
            if sent_at >= self.woke_at && self.path.rtt.times(sent_at) {
                self.path.rtt.update(now, now - sent_at, delay.min(self.path.peer_ack_delay));
            }
        }
        self.path.contact.on_progress();
        if is_newest
            && self.path.ecn.on_ack(marked, ack.ecn()) > 0
            && let Some((_, sent)) = newest
        {
            self.path.controller.on_congestion_mark(now, sent.at);
        }
        // Frames are sent again after three later packets, which is quick. The controller waits longer, or
        // reordering would pass for congestion.
        self.detect_losses(newest.map(|(_, sent)| sent.at - self.path.controller.base_rtt() / 4));
        if let Some((number, sent)) = newest {
            self.path.written_off = 0;
            // No timer waits for a second path's answer, so none tells of a suspension in which that lay unread.
            let may_have_lain_unread =
                sent.at < self.woke_at || (!self.is_main_at_hand() && !self.path.rtt.times(sent.at));
            // A delay well past the peer's own limit is not to be trusted either way.
            let is_timed = number == ack.largest
                && delay <= 2 * self.path.peer_ack_delay
                && !may_have_lain_unread
                && !self.waited_on_uplink(sent.at, delay);
            let delay = is_timed.then_some(delay);
            self.path.controller.on_ack_frame(now, &sent, delay, timestamp.filter(|_| number == ack.largest));
            self.streams.on_congestion_window(self.path.controller.window());
            self.qlog.metrics(
                now,
                &self.path.rtt,
                self.path.controller.window(),
                self.path.sent.bytes_in_flight(),
            );
        }
        Ok(())
    }

    /// The time that an ACK frame's delay field stands for (RFC 9000 section 19.3).
    pub(super) fn ack_delay(&self, ack: &Ack<'_>) -> Span {
        Span::from_micros(ack.delay) * (1 << self.peer.ack_delay_exponent)
    }

    /// Has the frames of lost packets sent again. The controller hears of those that left by `overtaken_until`.
    pub(super) fn detect_losses(&mut self, overtaken_until: Option<Time>) {
        let mut long_lost = 0;
        self.path.sent.detect_losses(self.now, self.path.rtt.loss_delay(), |packet, frames| {
            self.qlog.packet_lost(self.now, SpaceId::Data, packet.number);
            if packet.is_mtu_probe {
                // RFC 9000 section 14.4: its loss is no sign of congestion.
                self.path.mtu.on_probe_lost(self.now);
                return Status::Settled;
            }
            self.path.controller.on_missed(self.now, packet.sent.size);
            self.stats.lost_packets += 1;
            self.stats.lost_bytes += u64::from(packet.sent.size);
            long_lost += u32::from(self.path.mtu.may_be_too_long(packet.number, packet.sent.size));
            for frame in frames.filter(|frame| frame.role != Role::Copy) {
                resend(frame.content, &mut self.streams, &mut self.control, &mut self.crypto);
            }
            Status::Suspect
        });
        if long_lost > 0 {
            self.path.mtu.on_long_lost(self.now, long_lost);
        }
        self.forget_settled(overtaken_until);
    }

    /// Forgets the packets whose fates are known. The suspects that left by `overtaken_until` are lost for good.
    pub(super) fn forget_settled(&mut self, overtaken_until: Option<Time>) {
        self.path.sent.trim(overtaken_until, |packet| {
            self.path.radio.on_lost(packet);
            self.path.controller.on_lost(self.now, &packet.sent);
        });
    }

    /// Has the frames of the oldest `count` packets sent again, though they may yet arrive (RFC 9002 section 6.2.4).
    pub(super) fn resend_oldest(&mut self, count: usize) {
        self.path.sent.resend_oldest(count, |content| {
            resend(content, &mut self.streams, &mut self.control, &mut self.crypto);
        });
    }

    /// Whether an acknowledgement that the client held for `delay` says nothing of the downlink's queue.
    fn waited_on_uplink(&mut self, sent_at: Time, delay: Span) -> bool {
        self.has_third_party_client()
            && self.uplink.on_ack(self.now, sent_at + self.path.controller.base_rtt() + delay)
    }
}

/// RFC 9000 section 13.3.
fn resend(
    content: Content,
    streams: &mut Streams,
    control: &mut Pending<Control>,
    crypto: &mut CryptoStream,
) {
    match content {
        Content::Stream(range) => streams.on_lost(range),
        Content::StreamControl(frame) => streams.on_control_lost(frame),
        Content::Control(frame) => control.push(frame),
        Content::Crypto { .. } => crypto.rewind(),
        Content::Ping => {}
    }
}
