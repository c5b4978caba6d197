//! Sends on the paths that stand by: acknowledgements, pings, copies, and urgent data that the main one has no
//! room for.
//!
//! Such a path has no probe timeout. What it alone carries goes back to the main path when it is overdue.

use crate::connection::Quic;
use crate::connection::transmit::{ShortDraft, put_new_id};
use crate::frame::{self, AbandonReason, Content, Control, PathControl};
use crate::mtu::BASE_MTU;
use crate::packet_builder::{HeaderFields, PacketBuilder};
use crate::path::{BackOff, Path, Purpose, Transmit};
use crate::time::{Span, Time, earliest};

/// Urgent data waits this long for the main path's pacer, rather than wake a second radio.
const PACER_PATIENCE: Span = Span::from_millis(30);

/// What a path that stands by may carry, beyond what keeps it alive.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Duty {
    None,
    Copies,
    CopiesAndOverflow,
}

impl Quic {
    /// [`Quic::poll_transmit`] for a connection with several paths.
    pub(in crate::connection) fn transmit_on_any_path(
        &mut self,
        max_datagrams: usize,
        out: &mut Vec<u8>,
    ) -> Option<Transmit> {
        if !self.is_closed() {
            self.tend_paths();
        }
        if let Some(transmit) = self.transmit_farewell(out) {
            return Some(transmit);
        }
        let transmit = self.next_transmit(max_datagrams, out);
        if transmit.is_some() || self.is_closed() {
            return self.count_sent(transmit);
        }
        self.review_stripe();
        let second = self.second_path().map(|path| path.id);
        let duty = self.second_paths_duty();
        (0..self.other_paths().len()).find_map(|index| {
            let path = &self.other_paths()[index];
            let duty = if Some(path.id) == second { duty } else { Duty::None };
            let is_ack_due = path.received.due().is_some_and(|due| due <= self.now);
            let has_work = duty != Duty::None || is_ack_due || path.contact.pings || path.migration.is_some();
            let has_stripe = self.has_stripe_for(path);
            if !(has_work || has_stripe) || !path.can_send() {
                return None;
            }
            self.on_path(path.id, |quic| {
                let mut transmit = None;
                if has_work {
                    transmit = quic.transmit_path_frame(out).or_else(|| quic.transmit_standing_by(duty, out));
                }
                if has_stripe && transmit.is_none() {
                    transmit = quic.transmit_stripe(max_datagrams, out);
                }
                quic.count_sent(transmit)
            })?
        })
    }

    /// When a path other than the main one next needs attention.
    pub(in crate::connection) fn other_paths_wake_at(&self) -> Option<Time> {
        let live = self.other_paths().iter().filter(|path| path.standing.is_live());
        let timers = live.flat_map(|path| {
            [
                path.received.due(),
                path.sent.loss_at(),
                self.hand_back_at(path),
                self.stripe_due(path),
                path.challenge_due(),
                path.validation_deadline(),
            ]
        });
        timers
            .chain(self.choice_times())
            .chain([self.escape_at()])
            .flatten()
            .filter(|at| *at > self.now)
            .min()
    }

    fn tend_paths(&mut self) {
        let now = self.now;
        let is_due = |at: Option<Time>| at.is_some_and(|at| at <= now);
        self.on_other_paths(|path| is_due(path.validation_deadline()), Self::on_validation_failed);
        self.on_other_paths(|path| is_due(path.sent.loss_at()), |quic| quic.detect_losses(None));
        if is_due(self.escape_at()) {
            self.escape();
        }
        self.settle_paths();
        self.choose_main_path();
        for index in 0..self.other_paths().len() {
            let path = &self.other_paths()[index];
            if is_due(self.hand_back_at(path)) {
                self.on_path(path.id, |quic| {
                    quic.path.standing.has_originals = false;
                    quic.resend_oldest(usize::MAX);
                });
            }
        }
        self.drop_stale_controls();
        let loaded = self.other_paths().iter().find(|path| self.has_stripe_for(path)).map(|path| path.id);
        let Some(multipath) = &mut self.multipath else { return };
        debug_assert_eq!(multipath.main, self.path.id);
        multipath.detours.forget_delivered(&self.streams);
        for path in multipath.others.iter_mut().filter(|path| path.standing.is_live()) {
            if Some(path.id) == loaded {
                continue;
            }
            path.controller.on_dry(now);
            if path.sent.is_idle() {
                path.controller.on_idle();
                path.sent.shrink();
            }
        }
    }

    /// Call it once the main path has sent all that it can.
    fn second_paths_duty(&self) -> Duty {
        let is_held_back = self.streams.has_urgent()
            && self
                .path
                .controller
                .next_send(self.path.in_flight(), true)
                .is_none_or(|at| at > self.now + PACER_PATIENCE);
        let copies_at = self.multipath.as_ref().and_then(|multipath| multipath.detours.due());
        if is_held_back {
            Duty::CopiesAndOverflow
        } else if copies_at.is_some_and(|at| at <= self.now) {
            Duty::Copies
        } else {
            Duty::None
        }
    }

    fn transmit_standing_by(&mut self, duty: Duty, out: &mut Vec<u8>) -> Option<Transmit> {
        let now = self.now;
        let path = &mut self.path;
        let multipath = self.multipath.as_mut()?;
        let mtu = path.mtu.current();
        let has_room =
            !path.sent.is_full(0) && path.controller.room(now, path.in_flight(), mtu).urgent >= mtu.into();
        let duty = if has_room { duty } else { Duty::None };
        let ack_timeout = path.ack_timeout();
        let is_failing = path.is_failing(now);

        let header = HeaderFields::Short {
            destination: &path.peer_ids.current,
            key_phase: self.keys.as_ref()?.phase(),
        };
        let (numbers, record) = path.sent.next_packet();
        let mut packet = PacketBuilder::new(out, record, header, numbers, path.route.allow(BASE_MTU.into()))?;
        let has_ack = path.received.wants_a_ride() && path.received.write(now, packet.room() - 1, packet.out);
        let is_asked = has_ack && multipath.asked_on.take_if(|id| *id == path.id).is_some();
        if is_asked && self.repair.is_enabled() && path.back_off == BackOff::Bounded {
            // The peer is about to move here, and need not bring what has arrived by another path.
            for other in multipath.others.iter().filter(|other| other.standing.is_live()) {
                other.received.write(now, packet.room() - 1, packet.out);
            }
        }
        if path.contact.pings {
            let ping = if self.peer.takes_ack_frequency { frame::IMMEDIATE_ACK } else { frame::PING };
            packet.put_unreliable(&[ping as u8]);
        }
        let room_for_copies = packet.room();
        if duty != Duty::None {
            multipath.detours.put(now, ack_timeout, &mut packet, |content, out| match content {
                Content::Stream(range) => self.streams.put_again(range, out),
                Content::Control(Control::NewConnectionId(id, sequence)) => {
                    put_new_id(&self.local_ids, id, sequence, out)
                }
                _ => false,
            });
        }
        if packet.room() < room_for_copies {
            // It marks the frames before it as copies, which parity does not cover.
            packet.put_ping();
        }
        let room_for_data = packet.room();
        if duty == Duty::CopiesAndOverflow && !is_failing {
            self.streams.fill(&mut packet, false);
        }
        let has_data = packet.room() < room_for_data;
        let is_ack_due = path.received.due().is_some_and(|due| due <= now);
        if !(packet.is_eliciting() || has_ack && (is_ack_due || packet.overflowed)) {
            packet.abandon();
            return None;
        }

        let draft = packet.finish();
        path.contact.pings = false;
        path.standing.has_originals |= has_data;
        if draft.recorded > 0 && !has_data {
            self.stats.repair_bytes += draft.size as u64;
            self.stats.second_path_copy_bytes += draft.size as u64;
        }
        let purpose = if draft.eliciting { Purpose::Awaited } else { Purpose::Passive };
        self.send_short(ShortDraft { purpose, ..ShortDraft::passive(draft, has_ack) }, None, out);
        Some(self.path.route.addresses.transmit(draft.size))
    }

    /// The other paths may be dead, and the peer would go on sending over a network that the app has withdrawn.
    fn transmit_farewell(&mut self, out: &mut Vec<u8>) -> Option<Transmit> {
        let id = self.multipath.as_mut()?.farewell.take()?;
        if self.is_closed() {
            return None;
        }
        self.on_path(id, |quic| {
            let packet = quic.build_short(None, BASE_MTU.into(), out)?;
            PathControl::Abandon(id, AbandonReason::AddressGone).put(packet.out);
            let draft = packet.finish();
            quic.send_short(ShortDraft::passive(draft, false), None, out);
            quic.count_sent(Some(quic.path.route.addresses.transmit(draft.size)))
        })?
    }

    /// When the frames that only `path` carries go back to the main one.
    fn hand_back_at(&self, path: &Path) -> Option<Time> {
        if !path.standing.has_originals {
            return None;
        }
        // At the end of a shared load the main path has room, and the load waits for nothing else.
        let is_last = self.side.is_server() && self.striping.is_wanted() && !self.streams.has_waiting();
        let overdue_at = if is_last { path.late_at() } else { path.failing_at() };
        earliest(Some(path.awaited_since()? + path.probe_timeout()), overdue_at)
    }
}
