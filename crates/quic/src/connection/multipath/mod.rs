//! Several paths in one connection (RFC 10069).
//!
//! The *main* path carries all that a lone path would. The others *stand by*, for copies of urgent frames.
//! Between calls `Quic::path` is the main one. Another takes that place while one of its packets is read or
//! written, so recovery, validation and migration are written once and cost a lone path nothing.
//!
//! [`lifecycle`] opens and closes paths, [`frames`] reads what the peer says of them, [`choice`] picks the main
//! one, and [`standby`] sends on the rest. [`striping`] shares bulk data with the second, if the client asks.
//! [`escape`] covers the time before there is a second.
//!
//! On the wire:
//!
//! - Either end keeps at most three paths, and allows a new path ID for each that is abandoned. Each is validated by
//!   itself, and gets at most three times its bytes until then.
//! - A client calls its main path *available* and the other *backup*. The transport parameter `0x4c570020 = 1` asks
//!   the server for `SecondPath::Always`.
//! - Larkwire acknowledges each path on that path. Between two Larkwire ends, a PATH_ACK frame for another path settles
//!   only its data, and is no sign that the path works. Another stack may send all of its acknowledgements on a dead
//!   path, so with such a peer a silent path is abandoned once the other has met a challenge.
//!
//! journal/two-paths.md has the other designs and what each rule gains.

mod choice;
mod escape;
mod frames;
mod lifecycle;
mod standby;
mod striping;

use self::choice::Doubt;
use self::escape::Escapes;
use self::lifecycle::Reopening;
use self::striping::Stripe;
use super::Quic;
use crate::frame::{Content, Control, PathControl};
use crate::packet::LONG_FORM;
use crate::path::{Path, Stage};
use crate::path_id::{MAX_PATHS, PathId};
use crate::repair::Detours;
use crate::time::Span;

/// Exists once either end has shown that it wants a second path.
pub(super) struct Multipath {
    /// With `Quic::path`, one for each path ID that the peer may use. So no peer can make us keep more.
    others: [Path; MAX_PATHS - 1],
    main: PathId,
    /// The highest path ID that we allow.
    max_id: PathId,
    /// The number of our latest PATH_STATUS frames.
    status_sequence: u32,
    pub(super) detours: Detours,
    stripe: Option<Stripe>,
    doubt: Doubt,
    reopening: Reopening,
    escapes: Escapes,
    /// The path on which the peer has asked for an answer at once, as it does before it moves there.
    asked_on: Option<PathId>,
    /// A path that we have left, and whose last packet is to say so.
    farewell: Option<PathId>,
}

impl Multipath {
    fn other_mut(&mut self, id: PathId) -> Option<&mut Path> {
        self.others.iter_mut().find(|path| path.id == id)
    }

    pub(super) fn is_main(&self, id: PathId) -> bool {
        self.main == id
    }

    pub(super) fn on_path_opened(&mut self) {
        self.reopening = Reopening::default();
    }

    pub(super) fn on_acked(&mut self, control: Control) {
        self.detours.forget(Content::Control(control));
        match control {
            Control::RetireConnectionId(id, sequence) if let Some(path) = self.other_mut(id) => {
                path.peer_ids.on_retirement_acked(sequence);
            }
            Control::Path(PathControl::Abandon(id, _)) if let Some(path) = self.other_mut(id) => {
                debug_assert!(path.standing.has_ended());
                path.standing.stage = Stage::Abandoned;
            }
            _ => {}
        }
    }
}

impl Quic {
    /// How many paths are validated and open.
    pub fn open_paths(&self) -> usize {
        self.paths().filter(|path| path.standing.stage == Stage::Open).count()
    }

    pub(super) fn paths(&self) -> impl Iterator<Item = &Path> {
        std::iter::once(&self.path).chain(self.other_paths())
    }

    #[inline]
    pub(super) fn other_paths(&self) -> &[Path] {
        self.multipath.as_ref().map_or(&[], |multipath| &multipath.others)
    }

    pub(super) fn paths_mut(&mut self) -> impl Iterator<Item = &mut Path> {
        std::iter::once(&mut self.path).chain(self.multipath.iter_mut().flat_map(|it| &mut it.others))
    }

    /// The greatest that `measure` is on any path.
    #[inline]
    pub(super) fn greatest<T: Ord>(&self, measure: impl Fn(&Path) -> T) -> T {
        self.other_paths().iter().map(&measure).fold(measure(&self.path), T::max)
    }

    /// RFC 10069 sections 2.5 and 2.6.
    pub(super) fn longest_probe_timeout(path: &Path, multipath: Option<&Multipath>) -> Span {
        let others = multipath.iter().flat_map(|it| &it.others).filter(|path| path.standing.is_live());
        others.map(Path::probe_timeout).fold(path.probe_timeout(), Span::max)
    }

    /// The path that a datagram's connection ID was issued for. A stateless reset has none, and counts only for
    /// the main path: another may lead to a different server behind the same address.
    pub(super) fn path_of(&self, datagram: &[u8]) -> PathId {
        match datagram.split_first() {
            Some((first, _)) if first & LONG_FORM != 0 => PathId::FIRST,
            Some((_, rest)) if let Some(id) = rest.first_chunk() => {
                self.local_ids.path_of(id).unwrap_or(self.path.id)
            }
            _ => self.path.id,
        }
    }

    pub(super) fn is_main_at_hand(&self) -> bool {
        self.multipath.as_ref().is_none_or(|multipath| multipath.is_main(self.path.id))
    }

    /// Runs `work` with path `id` at hand, if the connection still has it.
    #[inline]
    pub(super) fn on_path<T>(&mut self, id: PathId, work: impl FnOnce(&mut Self) -> T) -> Option<T> {
        let at_hand = self.path.id;
        self.take_in_hand(id)?;
        let result = work(self);
        self.take_in_hand(at_hand).expect("a path is replaced only while the main one is at hand");
        Some(result)
    }

    /// Runs `work` for each of the other paths that `is_wanted`.
    pub(super) fn on_other_paths(&mut self, is_wanted: impl Fn(&Path) -> bool, work: impl Fn(&mut Self)) {
        for index in 0..self.other_paths().len() {
            let path = &self.other_paths()[index];
            if is_wanted(path) {
                self.on_path(path.id, &work);
            }
        }
    }

    #[inline]
    fn take_in_hand(&mut self, id: PathId) -> Option<()> {
        if self.path.id != id {
            std::mem::swap(&mut self.path, self.multipath.as_mut()?.other_mut(id)?);
        }
        Some(())
    }
}
