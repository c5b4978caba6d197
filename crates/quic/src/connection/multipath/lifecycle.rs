//! Opens a path for each of a client's addresses, and closes those that have ended (RFC 10069 section 3).

use std::net::IpAddr;
use std::time::Instant;

use super::{Doubt, Escapes, Multipath};
use crate::connection::Quic;
use crate::connection::receive::Datagram;
use crate::error::TransportErrorCode as Code;
use crate::frame::{AbandonReason, Control, PathControl};
use crate::path::{FourTuple, Path, Route, Stage};
use crate::path_id::PathId;
use crate::repair::Detours;
use crate::time::{Span, Time};

/// How many of a client's addresses have a path.
const USED_ADDRESSES: usize = 2;
/// The wait before a path that could not be kept is tried again. It doubles so many times.
const REOPEN_AFTER: Span = Span::from_secs(1);
const REOPEN_DOUBLINGS: u8 = 6;
/// The preferred network is missed more, since the other may cost money.
const PREFERRED_REOPEN_DOUBLINGS: u8 = 3;

/// Spaces a client's attempts at a path, since each wakes a radio.
#[derive(Debug, Default)]
pub(super) struct Reopening {
    failed_at: Option<Time>,
    failures: u8,
}

impl Reopening {
    fn on_failure(&mut self, now: Time) {
        self.failed_at = Some(now);
        self.failures = self.failures.saturating_add(1);
    }

    fn is_due(&self, now: Time, most_doublings: u8) -> bool {
        self.failed_at
            .is_none_or(|at| now >= at + REOPEN_AFTER * (1 << (self.failures - 1).min(most_doublings)))
    }
}

impl Quic {
    /// Has a client's handshake leave from `address`. Call it before the first [`Quic::poll_transmit`].
    pub fn dial_from(&mut self, address: IpAddr) {
        debug_assert!(self.side.is_client() && self.stats.sent_packets == 0);
        self.path.route.addresses.local_ip = Some(address);
    }

    /// Tells a client which addresses it may send from, the preferred one first. Each [`Transmit`](crate::Transmit)
    /// names its own. The first two get a path each, and an empty list changes nothing.
    ///
    /// With a server that has no multipath the one path moves, as in [`Quic::network_changed`], if its address is
    /// gone or another has become the first.
    pub fn set_local_addresses(&mut self, now: Instant, addresses: &[IpAddr]) {
        self.advance(now);
        let Some(&first) = addresses.first() else { return };
        if self.side.is_server() {
            return;
        }
        let has_new_first = self.local_addresses.first().is_some_and(|old| *old != first);
        self.local_addresses = addresses.iter().copied().take(USED_ADDRESSES).collect();
        if let Some(multipath) = &mut self.multipath {
            multipath.reopening = Reopening::default();
        }
        let is_elsewhere = self.path.route.addresses.local_ip != Some(first);
        if !self.can_have_paths() && has_new_first && is_elsewhere && self.can_move() {
            self.move_path_to(first);
        }
        self.settle_paths();
    }

    /// Whether the peer allows more paths than one. It is known once the handshake has finished.
    pub fn can_have_paths(&self) -> bool {
        self.peer.max_path_id > Some(PathId::FIRST) && self.peer.allows_migration
    }

    /// The address from which the main path leaves, if it matters.
    pub fn local_address(&self) -> Option<IpAddr> {
        self.path.route.addresses.local_ip
    }

    /// Sets up the state for more paths, and has IDs issued for them.
    pub(super) fn start_multipath(&mut self) {
        debug_assert!(self.established && self.peer.max_path_id.is_some());
        if self.multipath.is_some() {
            return;
        }
        let unused = |index| self.path.sibling(self.now, PathId(index as u32 + 1), &mut self.random);
        self.multipath = Some(Box::new(Multipath {
            others: std::array::from_fn(unused),
            main: PathId::FIRST,
            max_id: PathId::INITIAL_MAX,
            status_sequence: 0,
            detours: Detours::default(),
            stripe: None,
            doubt: Doubt::default(),
            reopening: Reopening::default(),
            escapes: Escapes::new(self.now),
            asked_on: None,
            farewell: None,
        }));
        self.supply_ids();
    }

    /// RFC 10069 section 3.2.1.
    pub(super) fn supply_ids(&mut self) {
        for path in self.multipath.iter().flat_map(|multipath| &multipath.others) {
            if path.standing.stage == Stage::Unused && Some(path.id) <= self.peer.max_path_id {
                self.local_ids.supply_path(path.id);
                self.has_endpoint_news = true;
            }
        }
    }

    /// Takes in a datagram on the path that it is for. A client's first genuine packet there opens that path.
    pub(in crate::connection) fn on_datagram_of_any_path(
        &mut self,
        datagram: Datagram,
        bytes: &mut [u8],
    ) -> bool {
        let read = self.on_path(self.path_of(bytes), |quic| {
            match quic.path.standing.stage {
                Stage::Validating | Stage::Open => {}
                Stage::Unused if quic.side.is_server() => quic.path.route = Route::new(datagram.from, false),
                Stage::Unused | Stage::Ending(_) | Stage::Abandoning(_) | Stage::Abandoned => return false,
            }
            let is_genuine = quic.on_datagram(datagram, bytes);
            let is_unproven = matches!(quic.path.standing.stage, Stage::Unused | Stage::Validating);
            if is_genuine && is_unproven && quic.path.challenge_due().is_none() {
                quic.validate_new_path();
            }
            is_genuine
        });
        read == Some(true)
    }

    /// Brings the set of paths into line with the client's addresses, and with what the peer has said.
    pub(in crate::connection) fn settle_paths(&mut self) {
        if !self.established || self.is_closed() {
            return;
        }
        // Even with one address, since the IDs for a second cannot be had once the first has died.
        if !self.local_addresses.is_empty() && self.can_have_paths() {
            self.start_multipath();
        }
        if self.is_confirmed() || self.can_escape() {
            self.leave_lost_addresses();
        }
        if self.path.standing.has_ended() {
            let Some(heir) = self.heir() else {
                return self.fail(Code::NO_VIABLE_PATH.because("the last path was abandoned"));
            };
            self.make_main(heir);
        }
        self.on_other_paths(|path| matches!(path.standing.stage, Stage::Ending(_)), Self::abandon_path);
        self.replace_abandoned_paths();
        self.open_missing_path();
    }

    /// Drops the frames that wait to be sent and are out of date, so that their number stays bounded.
    pub(super) fn drop_stale_controls(&mut self) {
        let Some(multipath) = &self.multipath else { return };
        let find = |id| std::iter::once(&self.path).chain(&multipath.others).find(|path| path.id == id);
        let is_in_use = |id| find(id).is_some_and(|path| !path.standing.has_ended());
        self.control.retain(|control| match *control {
            Control::NewConnectionId(id, _) | Control::RetireConnectionId(id, _) => is_in_use(id),
            Control::Path(PathControl::Abandon(id, _)) => find(id).is_some(),
            Control::Path(PathControl::Status { path, sequence, .. }) => {
                sequence == multipath.status_sequence && is_in_use(path)
            }
            Control::Path(PathControl::MaxPathId(id)) => id == multipath.max_id,
            _ => true,
        });
    }

    /// The path to use if the main one ends.
    fn heir(&self) -> Option<PathId> {
        let usable = self.other_paths().iter().filter(|path| path.can_send());
        usable.max_by_key(|path| path.standing.stage == Stage::Open).map(|path| path.id)
    }

    fn leave_lost_addresses(&mut self) {
        let Some(&first) = self.local_addresses.first() else { return };
        let is_lost =
            |path: &Path| path.standing.is_live() && path.place_among(&self.local_addresses).is_none();
        for path in self.multipath.iter_mut().flat_map(|multipath| &mut multipath.others) {
            if is_lost(path) {
                path.standing.end(AbandonReason::AddressGone);
            }
        }
        if !is_lost(&self.path) {
            return;
        }
        // The server may not yet know of a path that is opening, so that is the heir only for want of an ID to move with.
        let has_heir = if self.can_move() {
            self.other_paths().iter().any(|path| path.standing.stage == Stage::Open)
        } else {
            self.open_missing_path();
            self.heir().is_some()
        };
        if has_heir { self.path.standing.end(AbandonReason::AddressGone) } else { self.move_path_to(first) }
    }

    /// The main path takes the place of any that is opening there.
    fn move_path_to(&mut self, address: IpAddr) {
        self.on_other_paths(
            |path| path.standing.is_live() && path.route.addresses.local_ip == Some(address),
            |quic| quic.path.standing.end(AbandonReason::AddressGone),
        );
        self.path.route.addresses.local_ip = Some(address);
        self.move_main_path();
    }

    /// RFC 10069 section 3.4. What is in flight on the path at hand counts as lost.
    fn abandon_path(&mut self) {
        let Stage::Ending(reason) = self.path.standing.stage else { return };
        self.resend_oldest(usize::MAX);
        self.path.sent.clear();
        self.path.migration = None;
        self.path.standing.stage = Stage::Abandoning(reason);
        self.control.push(Control::Path(PathControl::Abandon(self.path.id, reason)));
        // Otherwise a farewell could outrun the heir's first packet, and leave the server with no path.
        let is_heir_known = self.open_paths() > 0;
        let Some(multipath) = &mut self.multipath else { return };
        match reason {
            AbandonReason::AddressGone => multipath.farewell = is_heir_known.then_some(self.path.id),
            _ => multipath.reopening.on_failure(self.now),
        }
    }

    /// A probe timeout calls this. The peer may answer only on a dead path until it has the frame, so no loss shows.
    pub(in crate::connection) fn repeat_abandonments(&mut self) {
        for path in self.multipath.iter().flat_map(|multipath| &multipath.others) {
            if let Stage::Abandoning(reason) = path.standing.stage {
                self.control.push(Control::Path(PathControl::Abandon(path.id, reason)));
                self.path.contact.probes = self.path.contact.probes.max(1);
            }
        }
    }

    fn replace_abandoned_paths(&mut self) {
        let Some(multipath) = &mut self.multipath else { return };
        let old_max = multipath.max_id;
        for path in &mut multipath.others {
            if path.standing.stage == Stage::Abandoned
                && let Some(next) = multipath.max_id.0.checked_add(1)
            {
                self.local_ids.retire_path(path.id);
                multipath.max_id = PathId(next);
                *path = self.path.sibling(self.now, multipath.max_id, &mut self.random);
            }
        }
        if multipath.max_id > old_max {
            self.control.push(Control::Path(PathControl::MaxPathId(multipath.max_id)));
            self.supply_ids();
        }
    }

    /// The client's new path at hand has had no answer. While the main one has none either, it is kept: only a path
    /// that works can bring the IDs for another.
    pub(in crate::connection) fn on_new_path_unanswered(&mut self) {
        if self.is_main_failing() {
            self.challenge_path();
        } else {
            self.path.standing.end(AbandonReason::Unreachable);
        }
    }

    fn is_main_failing(&self) -> bool {
        let Some(multipath) = &self.multipath else { return false };
        self.paths().any(|path| multipath.is_main(path.id) && path.is_failing(self.now))
    }

    /// No timer asks for this, so an idle client stays silent.
    fn open_missing_path(&mut self) {
        let Some(multipath) = &self.multipath else { return };
        if !self.is_confirmed() || !self.can_have_paths() {
            return;
        }
        let has_path = |ip| {
            self.paths().any(|path| path.standing.is_live() && path.route.addresses.local_ip == Some(ip))
        };
        let Some(&address) = self.local_addresses.iter().find(|ip| !has_path(**ip)) else { return };
        let is_preferred = address == self.local_addresses[0];
        let doublings = if is_preferred { PREFERRED_REOPEN_DOUBLINGS } else { REOPEN_DOUBLINGS };
        if !multipath.reopening.is_due(self.now, doublings) && !self.is_main_failing() {
            return;
        }
        let ready = multipath.others.iter().filter(|path| {
            path.standing.stage == Stage::Unused
                && !path.peer_ids.is_awaited()
                && self.local_ids.issued(path.id) > 0
        });
        let Some(id) = ready.map(|path| path.id).min() else { return };
        let addresses = FourTuple::new(self.remote_address(), Some(address));
        self.on_path(id, |quic| {
            quic.path.route = Route::new(addresses, true);
            quic.validate_new_path();
        });
        self.announce_statuses();
    }
}
