//! What a client's handshake says of its software, and how many connections each kind has made.

use std::collections::BTreeMap;

use larkwire_h3::quic::{Quic, Release};

/// Clients choose what they state, so only so many kinds are counted apart.
const MAX_KINDS: usize = 64;

/// What a client is, by its handshake. It is an extension of each request whose method is not safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Software {
    /// It has not named itself as Larkwire: a browser, a proxy or a third party.
    Other,
    /// Larkwire's client, with no version, as up to 0.5.0.
    Unversioned,
    /// Larkwire's client of this release.
    Larkwire(Release),
}

/// Completed handshakes, by their client's software.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct Census {
    /// It has the first 64 kinds, this release always among them.
    pub kinds: BTreeMap<Software, u64>,
    /// Those of any further releases.
    pub unlisted: u64,
}

impl Software {
    pub(super) fn new(is_larkwire: bool, release: Option<Release>) -> Self {
        match (is_larkwire, release) {
            (false, _) => Self::Other,
            (true, None) => Self::Unversioned,
            (true, Some(release)) => Self::Larkwire(release),
        }
    }

    pub(super) fn of(quic: &Quic) -> Self {
        Self::new(quic.peer_is_larkwire(), quic.peer_release())
    }
}

impl Census {
    pub(super) fn new() -> Self {
        let usual = [Software::Other, Software::Unversioned, Software::Larkwire(Release::CURRENT)];
        Self { kinds: usual.map(|kind| (kind, 0)).into(), unlisted: 0 }
    }

    pub(super) fn count(&mut self, software: Software) {
        if self.kinds.len() < MAX_KINDS || self.kinds.contains_key(&software) {
            *self.kinds.entry(software).or_default() += 1;
        } else {
            self.unlisted += 1;
        }
        debug_assert!(self.kinds.len() <= MAX_KINDS);
    }
}
