//! Sends a server's bulk data on the second path too, for a client that asks (journal/tiles-on-both-networks.md).
//!
//! Each path takes the next packet whenever its own controller has room, so the two share a load by their rates.
//! A load that the main path would soon finish alone leaves the second radio asleep.

use crate::connection::Quic;
use crate::connection::transmit::{NEARLY_FULL_BYTES, ShortDraft};
use crate::error::{TransportError, TransportErrorCode as Code, ensure};
use crate::frame::{Control, StripingWish};
use crate::packet_builder::{HeaderFields, PacketBuilder};
use crate::path::{Path, Purpose, Stage, Transmit};
use crate::path_id::PathId;
use crate::time::{Span, Time};

/// The second path joins a load only if the main one alone would be busy for this much longer than the second lags.
const JOIN_MARGIN: Span = Span::from_millis(100);

/// The second path's part in the load at hand.
#[derive(Debug)]
pub(super) struct Stripe {
    path: PathId,
    /// Set once its part has left: the PARITY frames for this path's last packets, the first at the end.
    parity: Option<Vec<Vec<u8>>>,
}

impl Quic {
    /// Has a client ask for bulk data on both of its paths, or on one again. Only Larkwire from 0.6.0 on is asked.
    pub fn set_bulk_on_both_paths(&mut self, is_wanted: bool) {
        if self.side.is_client() && is_wanted != self.striping.is_wanted() {
            self.striping.0 += 1;
            self.announce_striping();
        }
    }

    /// Does nothing until the handshake is confirmed.
    pub(in crate::connection) fn announce_striping(&mut self) {
        if self.side.is_client() && self.is_confirmed() && self.peer.stripes && self.striping.0 > 0 {
            self.control.push(Control::Striping);
        }
    }

    pub(in crate::connection) fn on_striping(&mut self, wish: StripingWish) -> Result<(), TransportError> {
        let is_agreed = self.side.is_server() && self.peer.max_path_id.is_some();
        ensure(is_agreed, Code::FRAME_ENCODING_ERROR, "a frame is of a type that was not agreed")?;
        self.striping = self.striping.max(wish);
        Ok(())
    }

    /// Has the second path join the load, or leave it. Call it once the main path has sent all that it can.
    pub(super) fn review_stripe(&mut self) {
        let is_wanted = self.side.is_server() && self.striping.is_wanted();
        let second = if is_wanted { self.second_path() } else { None };
        let second = second.filter(|path| path.standing.stage == Stage::Open);
        let Some(multipath) = &self.multipath else { return };
        let stripe = match (second, &multipath.stripe) {
            (None, _) => None,
            (Some(second), Some(Stripe { path, parity: None })) if *path == second.id => {
                if self.streams.has_waiting() && self.outlasts(self.lag_of(second)) {
                    return;
                }
                let parity = self.repair.parity_for(&second.sent, second.conditions(self.now, &self.streams));
                Some(Stripe { path: second.id, parity: Some(parity) })
            }
            (Some(second), _) if self.outlasts(self.lag_of(second) + JOIN_MARGIN) => {
                Some(Stripe { path: second.id, parity: None })
            }
            (Some(second), Some(stripe)) if stripe.path == second.id => return,
            (Some(_), _) => None,
        };
        if let Some(multipath) = &mut self.multipath {
            multipath.stripe = stripe;
        }
    }

    /// How much later the fate of a packet is known on `second` than on the main path.
    fn lag_of(&self, second: &Path) -> Span {
        second.controller.rtt() - self.path.controller.rtt()
    }

    /// Whether the main path alone would take longer than `span` to send what waits.
    fn outlasts(&self, span: Span) -> bool {
        let bytes = span.as_secs_f64() * self.path.controller.rate();
        span == Span::ZERO || self.streams.has_backlog_over(bytes as u64)
    }

    /// Whether `path` has a part of the load still to send.
    pub(super) fn has_stripe_for(&self, path: &Path) -> bool {
        let stripe = self.multipath.as_ref().and_then(|multipath| multipath.stripe.as_ref());
        stripe.is_some_and(|stripe| {
            stripe.path == path.id
                && stripe.parity.as_ref().map_or(self.streams.has_waiting(), |parity| !parity.is_empty())
        })
    }

    /// When its pacer next lets it.
    pub(super) fn stripe_due(&self, path: &Path) -> Option<Time> {
        if self.has_stripe_for(path) { path.controller.next_send(path.in_flight(), false) } else { None }
    }

    /// Sends a burst on the path at hand, which [has a stripe](Self::has_stripe_for).
    pub(super) fn transmit_stripe(&mut self, max_datagrams: usize, out: &mut Vec<u8>) -> Option<Transmit> {
        let now = self.now;
        if let Some(due) = self.path.data_at.take_if(|due| *due <= now) {
            self.path.controller.on_woken(now, due);
        }
        let is_ring_full = self.path.sent.is_full(self.streams.held() as usize);
        if is_ring_full || self.path.is_late(now) || self.path.is_stalled(now) {
            return None;
        }
        let mtu = self.path.mtu.current();
        let room = self.path.controller.room(now, self.path.in_flight(), mtu).bulk;
        let most = max_datagrams.min((room / u64::from(mtu)) as usize);
        let (start, mtu) = (out.len(), usize::from(mtu));
        let mut count = 0;
        while count < most
            && let Some(packet) = self.draft_stripe(mtu, count + 1 < most, out)
        {
            self.send_short(packet, None, out);
            count += 1;
            if packet.draft.size != mtu {
                break;
            }
        }
        self.path.data_at = self.stripe_due(&self.path).filter(|at| *at > now);
        let transmit = self.path.route.addresses.transmit(out.len() - start);
        (count > 0).then_some(Transmit { segment_size: (count > 1).then_some(mtu), ..transmit })
    }

    fn draft_stripe(&mut self, mtu: usize, may_pad: bool, out: &mut Vec<u8>) -> Option<ShortDraft> {
        let stripe = self.multipath.as_mut()?.stripe.as_mut()?;
        let path = &mut self.path;
        let header = HeaderFields::Short {
            destination: &path.peer_ids.current,
            key_phase: self.keys.as_ref()?.phase(),
        };
        let (numbers, record) = path.sent.next_packet();
        let mut packet = PacketBuilder::new(out, record, header, numbers, mtu)?;
        match &mut stripe.parity {
            None if !self.streams.has_urgent() => self.streams.fill(&mut packet, true),
            None => {}
            Some(parity) => {
                if let Some(frame) = parity.pop().filter(|frame| frame.len() <= packet.room()) {
                    packet.put_unreliable(&frame);
                    self.stats.repair_bytes += frame.len() as u64;
                }
            }
        }
        if !packet.is_eliciting() {
            packet.abandon();
            return None;
        }
        if may_pad && packet.room() < NEARLY_FULL_BYTES {
            packet.pad();
        }
        path.standing.has_originals = true;
        Some(ShortDraft { purpose: Purpose::Awaited, ..ShortDraft::passive(packet.finish(), false) })
    }
}
