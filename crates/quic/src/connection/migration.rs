//! Follows a client to a new address, and validates paths (RFC 9000 sections 8.2 and 9).

use std::time::Instant;

use super::Quic;
use super::receive::Datagram;
use super::transmit::ShortDraft;
use crate::cid::LocalId;
use crate::error::ConnectionError;
use crate::frame::{self, AbandonReason, Control};
use crate::mtu::BASE_MTU;
use crate::path::{AMPLIFICATION_FACTOR, BackOff, PathFrame, Route, Stage, Transmit, Validation};
use crate::recovery::RttEstimator;
use crate::time::{Span, Time};

/// How many probe timeouts a validation lasts (RFC 9000 section 8.2.4).
const CHALLENGES: u64 = 6;
/// When a new path that is waited for is challenged again, without waiting for the first answer.
const SECOND_CHALLENGE_AFTER: Span = Span::from_millis(15);

impl Quic {
    /// Tells a client that its own address has changed (RFC 9000 section 9.2). If it may not move, the connection
    /// ends with [`ConnectionError::CannotMove`], and no packet leaves from the new address.
    pub fn network_changed(&mut self, now: Instant) {
        self.advance(now);
        if !(self.is_confirmed() || self.can_escape()) || self.is_closed() {
            return;
        }
        self.move_main_path();
        self.on_other_paths(
            |path| path.standing.is_live(),
            |quic| match quic.can_move() {
                true => quic.start_afresh(),
                false => quic.path.standing.end(AbandonReason::NoConnectionId),
            },
        );
    }

    pub(super) fn move_main_path(&mut self) {
        if self.can_move() {
            self.start_afresh()
        } else if self.can_escape() {
            self.start_afresh_with_finished()
        } else {
            self.abort(ConnectionError::CannotMove)
        }
    }

    /// The path at hand leaves from a new address.
    pub(super) fn start_afresh(&mut self) {
        self.rotate_peer_id();
        self.path.mtu.on_new_path();
        self.path.forget_link(self.now);
    }

    /// Whether a client may send from a new address now (RFC 9000 sections 9 and 9.5). It needs a spare ID, since one
    /// that left from both addresses would link them.
    pub fn can_move(&self) -> bool {
        self.is_confirmed() && self.peer.allows_migration && self.path.peer_ids.next().is_some()
    }

    /// Whether a client has made moves that the server has not answered, and has an ID for only one more.
    pub fn has_one_move_left(&self) -> bool {
        self.can_move() && self.path.peer_ids.is_running_out()
    }

    /// Takes in the peer's newest packet that does more than probe.
    #[inline]
    pub(super) fn follow_peer(&mut self, datagram: Datagram, addressed_as: LocalId) {
        let has_new_id = std::mem::replace(&mut self.path.addressed_as, addressed_as) != addressed_as;
        if !datagram.from.has_same_remote(&self.path.route.addresses) {
            self.migrate(datagram, has_new_id);
        } else if self.side.is_server() {
            self.path.route.addresses.local_ip = datagram.from.local_ip;
        }
    }

    /// RFC 9000 section 9.3.
    #[cold]
    fn migrate(&mut self, Datagram { from, len, .. }: Datagram, has_new_id: bool) {
        let (old, deadline) =
            (std::mem::replace(&mut self.path.route, Route::new(from, false)), self.new_deadline());
        self.path.route.on_received(len);
        self.has_endpoint_news = true;
        let migration = self.path.migration.get_or_insert_default();
        let unfinished = migration.validation.take();
        let fallback =
            if old.is_validated() { Some(old.addresses) } else { unfinished.and_then(|it| it.fallback) };
        if fallback.is_some_and(|fallback| from.has_same_remote(&fallback)) {
            self.path.route.validate();
        } else {
            migration.validation =
                Some(Validation { challenges: Vec::new(), next_at: self.now, deadline, fallback });
        }
        if old.is_validated() {
            // RFC 9000 section 9.3.3: if the packet was a stranger's copy, the answer brings us back.
            let (data, off_path) =
                (self.random.draw().to_be_bytes(), Some((self.path.peer_ids.current, BASE_MTU.into())));
            migration.push(PathFrame { kind: frame::PATH_CHALLENGE, data, to: old.addresses, off_path });
        }
        // RFC 9000 section 9.5. Only a peer that has kept our ID, as after a NAT's rebinding, may see its own kept.
        if migration.probed.take().is_some_and(|probed| !probed.has_same_remote(&from)) {
            self.rotate_peer_id();
        }
        if has_new_id {
            self.rotate_peer_id();
        }
        if from.remote.ip() != old.addresses.remote.ip() {
            self.path.mtu.on_new_path();
        }
    }

    /// Starts to use the path at hand (RFC 10069 section 3.1).
    pub(super) fn validate_new_path(&mut self) {
        self.path.standing.stage = Stage::Validating;
        self.challenge_path();
    }

    pub(super) fn challenge_path(&mut self) {
        let validation = Validation {
            challenges: Vec::new(),
            next_at: self.now,
            deadline: self.new_deadline(),
            fallback: None,
        };
        self.path.migration.get_or_insert_default().validation = Some(validation);
    }

    /// RFC 9000 section 8.2.2.
    pub(super) fn on_path_challenge(&mut self, datagram: Datagram, addressed_as: LocalId, data: [u8; 8]) {
        let to = if self.side.is_client() { self.path.route.addresses } else { datagram.from };
        let mut id = (!self.path.peer_ids.is_awaited()).then_some(self.path.peer_ids.current);
        if !to.has_same_remote(&self.path.route.addresses)
            && addressed_as != self.path.addressed_as
            && !self.path.peer_ids.current.is_empty()
        {
            // RFC 9000 section 9.5: no ID goes to two addresses.
            if self
                .path
                .migration
                .get_or_insert_default()
                .probed
                .replace(to)
                .is_some_and(|last| !last.has_same_remote(&to))
            {
                self.path.peer_ids.discard_next();
                self.on_peer_ids_changed();
            }
            id = self.path.peer_ids.next();
        }
        let migration = self.path.migration.get_or_insert_default();
        // The answers to one datagram share its part of the amplification limit.
        let limit = AMPLIFICATION_FACTOR as usize * datagram.len;
        let is_first = !migration.queued.iter().any(|queued| queued.to.has_same_remote(&to));
        let off_path = id.filter(|_| is_first).map(|id| (id, limit.min(BASE_MTU.into())));
        migration.push(PathFrame { kind: frame::PATH_RESPONSE, data, to, off_path });
    }

    /// RFC 9000 section 8.2.3.
    pub(super) fn on_path_response(&mut self, data: [u8; 8]) {
        let deadline = self.new_deadline();
        let Some(migration) = &mut self.path.migration else { return };
        let Some(validation) = &mut migration.validation else { return };
        let Some(&(_, was_padded)) = validation.challenges.iter().find(|(sent, _)| *sent == data) else {
            return;
        };
        let (fallback, is_news) = (validation.fallback, !self.path.route.is_validated());
        if was_padded {
            migration.validation = None;
        } else if is_news {
            // The address is proven, and a longer challenge must now prove the MTU.
            (validation.next_at, validation.deadline) = (self.now, deadline);
        }
        self.path.route.validate();
        self.last_proven = self.path.route.addresses.remote;
        self.path.standing.proven_at = Some(self.now);
        if self.path.standing.stage == Stage::Validating {
            if let Some(multipath) = &mut self.multipath {
                multipath.on_path_opened();
            }
            self.path.standing.stage = Stage::Open;
            // The answer gives the path its first round trip.
            self.path.contact.pings = true;
        }
        // RFC 9000 section 9.4: a new port alone is most likely the same link.
        if is_news && fallback.is_some_and(|old| old.remote.ip() != self.path.route.addresses.remote.ip()) {
            self.path.forget_link(self.now);
        }
    }

    /// Goes back to the last good path (RFC 9000 section 9.3.2). If the client really has moved, its next packet
    /// starts the validation again.
    pub(super) fn on_validation_failed(&mut self) {
        let validation = self.path.migration.as_mut().and_then(|migration| migration.validation.take());
        if self.path.standing.stage == Stage::Validating {
            // Only a client gives a new path up, and not its main one, or the two ends could each give up the
            // other's last. Any other is challenged again when its next packet comes.
            if self.side.is_client() && !self.is_main_at_hand() {
                self.on_new_path_unanswered();
            }
        } else if !self.path.route.is_validated()
            && let Some(fallback) = validation.and_then(|validation| validation.fallback)
        {
            self.path.route = Route::new(fallback, true);
            self.rotate_peer_id();
        }
    }

    /// Writes a datagram with a PATH_RESPONSE or a PATH_CHALLENGE, if one is due. No window holds these back.
    pub(super) fn transmit_path_frame(&mut self, out: &mut Vec<u8>) -> Option<Transmit> {
        let is_challenge_due = self.path.challenge_due().is_some_and(|due| due <= self.now);
        let queued = &mut self.path.migration.as_mut()?.queued;
        // On a new path the two share a datagram, which leaves the amplification limit room for two more.
        let response = queued.pop_back_if(|frame| {
            is_challenge_due
                && self.path.standing.stage == Stage::Validating
                && frame.kind == frame::PATH_RESPONSE
                && frame.to.has_same_remote(&self.path.route.addresses)
        });
        while response.is_none()
            && let Some(queued) = self.path.migration.as_mut()?.queued.pop_front()
        {
            if let Some(transmit) = self.send_path_frame(&queued, None, out) {
                return Some(transmit);
            }
        }
        if !is_challenge_due {
            self.path
                .migration
                .take_if(|migration| migration.validation.is_none() && migration.probed.is_none());
            return None;
        }
        let data = self.random.draw().to_be_bytes();
        let challenge =
            PathFrame { kind: frame::PATH_CHALLENGE, data, to: self.path.route.addresses, off_path: None };
        let transmit = self.send_path_frame(&challenge, response.as_ref(), out)?;
        let probe_timeout = self.path.probe_timeout();
        let validation = self.path.migration.as_mut()?.validation.as_mut()?;
        validation.challenges.drain(..validation.challenges.len().saturating_sub(2 * CHALLENGES as usize));
        validation.challenges.push((data, transmit.size >= usize::from(BASE_MTU)));
        let doublings = match self.path.back_off {
            BackOff::Doubling => validation.challenges.len() - 1,
            BackOff::Bounded => 0,
        };
        // A first screen of tiles may be waiting for the path, and a lost challenge would cost it most of the gain.
        let is_awaited = self.striping.is_wanted() && self.path.standing.stage == Stage::Validating;
        let wait = match validation.challenges.len() {
            1 if is_awaited => SECOND_CHALLENGE_AFTER,
            _ => probe_timeout * (1 << doublings),
        };
        validation.next_at = self.now + wait;
        Some(transmit)
    }

    /// Queues the retirements that are due, and has the endpoint look for the new reset token.
    pub(super) fn on_peer_ids_changed(&mut self) {
        // No frame may name a path that is over the peer's limit, even if the peer has issued IDs for it.
        if self.peer.max_path_id.is_some_and(|max| self.path.id > max) {
            return;
        }
        for &sequence in self.path.peer_ids.take_retirements() {
            self.control.push(Control::RetireConnectionId(self.path.id, sequence));
        }
        self.has_endpoint_news = true;
    }

    fn send_path_frame(
        &mut self,
        frame: &PathFrame,
        beside: Option<&PathFrame>,
        out: &mut Vec<u8>,
    ) -> Option<Transmit> {
        let (id, limit) = match frame.to.has_same_remote(&self.path.route.addresses) {
            true => (self.path.peer_ids.current, self.path.route.allow(BASE_MTU.into())),
            false => frame.off_path?,
        };
        // With an ACK frame, a full window cannot hold the peer's response back.
        let mut frames = Vec::new();
        for PathFrame { kind, data, .. } in beside.into_iter().chain([frame]) {
            frames.push(*kind as u8);
            frames.extend(data);
        }
        let acknowledges = frame.off_path.is_none();
        let has_ack =
            acknowledges && self.path.received.write(self.now, limit.saturating_sub(64), &mut frames);
        let mut packet = self.build_short(Some(&id), limit, out)?;
        if !packet.fits(frames.len()) {
            packet.abandon();
            return None;
        }
        packet.put_unreliable(&frames);
        // RFC 9000 sections 8.2.1 and 8.2.2.
        if limit >= usize::from(BASE_MTU) {
            packet.pad();
        }
        let draft = packet.finish();
        self.send_short(ShortDraft::passive(draft, has_ack), None, out);
        Some(frame.to.transmit(draft.size))
    }

    fn rotate_peer_id(&mut self) {
        self.path.peer_ids.rotate();
        self.on_peer_ids_changed();
    }

    /// RFC 9000 section 8.2.4.
    fn new_deadline(&self) -> Time {
        self.now + CHALLENGES * self.path.probe_timeout().max(RttEstimator::default().probe_timeout())
    }
}
