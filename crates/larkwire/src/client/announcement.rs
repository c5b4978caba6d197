//! What a server said about its ledger, and when.

use tokio::time::Instant;

use crate::payment::{self, Stamp};

#[derive(Clone, Copy)]
pub(super) struct Announcement {
    /// `None` from a server that keeps no ledger.
    pub(super) stamp: Option<Stamp>,
    pub(super) heard: Instant,
}

impl Announcement {
    pub(super) fn new(stamp: Option<Stamp>) -> Self {
        Self { stamp, heard: Instant::now() }
    }

    /// Returns `None` for an edge that has yet to reach its ledger, and so must be asked.
    pub(super) fn from_settings(setting: impl Fn(u64) -> Option<u64>) -> Option<Self> {
        let stamp = Stamp::from_settings(&setting);
        (stamp.is_some() || setting(payment::SETTING_LEDGER_ID).is_none()).then(|| Self::new(stamp))
    }
}
