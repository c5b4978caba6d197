//! What a server said about its ledger, and when.

use std::time::Duration;

use http::HeaderMap;
use tokio::time::Instant;

use crate::payment::{self, Slots, Stamp};

#[derive(Clone, Copy)]
pub(super) struct Announcement {
    /// `None` from a server that keeps no ledger.
    pub(super) stamp: Option<Stamp>,
    pub(super) heard: Instant,
    is_sharded: bool,
    /// The slots to draw keys from. An outdated list costs a refusal at worst, which brings a new one, as every stamp does.
    slots: Option<Slots>,
}

impl Announcement {
    pub(super) fn new(stamp: Option<Stamp>) -> Self {
        Self { stamp, heard: Instant::now(), is_sharded: false, slots: None }
    }

    /// Returns `None` for an edge that has yet to reach its ledger, and so must be asked.
    pub(super) fn from_settings(setting: impl Fn(u64) -> Option<u64>) -> Option<Self> {
        let stamp = Stamp::from_settings(&setting);
        let is_sharded = setting(payment::SETTING_LEDGER_SHARDS).is_some_and(|shards| shards > 1);
        let slots = Slots::from_settings(&setting);
        (stamp.is_some() || setting(payment::SETTING_LEDGER_ID).is_none()).then(|| Self {
            is_sharded,
            slots,
            ..Self::new(stamp)
        })
    }

    /// Whether asking could bring newer news than a slow round trip does.
    pub(super) fn may_be_outdated(&self) -> bool {
        self.is_sharded || self.stamp.is_some() && self.heard.elapsed() > Duration::from_secs(1)
    }

    pub(super) fn renewed(self) -> Self {
        Self { heard: Instant::now(), ..self }
    }

    /// Takes in the stamp and the slots of an answer that the edge gave itself.
    pub(super) fn hear(&mut self, headers: &HeaderMap) {
        if let Some(stamp) = Stamp::from_headers(headers) {
            (self.stamp, self.heard) = (Some(stamp), Instant::now());
        }
        if let Some(slots) = Slots::from_headers(headers) {
            (self.is_sharded, self.slots) = (true, Some(slots));
        }
    }

    /// The slots to draw a key from, if any are known to work.
    pub(super) fn open_slots(&self) -> Option<Slots> {
        self.slots.filter(|slots| !slots.is_empty())
    }
}
