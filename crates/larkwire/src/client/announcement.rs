//! What a server said about its ledger, and when.

use std::sync::Arc;
use std::time::Duration;

use http::HeaderMap;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::moment::Moment;
use crate::payment::{self, Reading, Slots, Stamp};
use crate::semantics;

/// The last reading that a link has heard. A call keeps it beyond the link's end.
pub(super) type LastReading = Arc<Mutex<Option<Reading>>>;

pub(super) struct Announcement {
    /// `None` from a server that keeps no ledger.
    pub(super) stamp: Option<Stamp>,
    pub(super) reading: LastReading,
    heard: Moment,
    /// For how long after that a new payment may start with the stamp.
    life: Duration,
    /// When it was last heard or asked for.
    asked: Instant,
    is_sharded: bool,
    /// The slots to draw keys from. An outdated list costs a refusal at worst, which brings a new one, as every stamp does.
    slots: Option<Slots>,
}

impl Announcement {
    pub(super) fn new(stamp: Option<Stamp>) -> Self {
        Self {
            stamp,
            reading: Arc::default(),
            heard: Moment::now(),
            life: Stamp::LIFE,
            asked: Instant::now(),
            is_sharded: false,
            slots: None,
        }
    }

    /// Returns `None` for an edge that has yet to reach its ledger or has too long a reading, and so must be asked.
    pub(super) fn from_settings(setting: impl Fn(u64) -> Option<u64>) -> Option<Self> {
        let stamp = Stamp::from_settings(&setting);
        let shards = setting(payment::SETTING_LEDGER_SHARDS).unwrap_or(1);
        if Reading::is_left_out(&setting) {
            return None;
        }
        let slots = Slots::from_settings(&setting);
        (stamp.is_some() || setting(payment::SETTING_LEDGER_ID).is_none()).then(|| Self {
            reading: Arc::new(Mutex::new(Reading::from_settings(&setting))),
            life: life(setting(payment::SETTING_STAMP_LIFE)),
            is_sharded: shards > 1,
            slots,
            ..Self::new(stamp)
        })
    }

    /// Whether asking could bring newer news than a slow round trip does.
    pub(super) fn may_be_outdated(&self) -> bool {
        self.is_sharded || self.stamp.is_some() && self.heard.elapsed() > Duration::from_secs(1)
    }

    /// Whether the ledger could forget the stamp's time while a payment that began now is still being sent.
    pub(super) fn has_expired(&self) -> bool {
        self.stamp.is_some() && self.heard.elapsed() > self.life
    }

    /// Says whether the caller should ask for a new stamp. The next callers are then told not to.
    pub(super) fn take_turn_to_ask(&mut self) -> bool {
        let period =
            if self.reading.lock().is_some() { Reading::REFRESH_AFTER } else { Stamp::REFRESH_AFTER };
        let is_due = self.stamp.is_some() && self.asked.elapsed() >= period;
        if is_due {
            self.asked = Instant::now();
        }
        is_due
    }

    /// Takes in the stamp and the slots of an answer that the edge gave itself.
    pub(super) fn hear(&mut self, headers: &HeaderMap) {
        if let Some(stamp) = Stamp::from_headers(headers) {
            self.stamp = Some(stamp);
            *self.reading.lock() = Reading::from_headers(headers);
            self.heard = Moment::now();
            self.life = life(headers.get(payment::STAMP_LIFE).and_then(semantics::number));
            self.asked = Instant::now();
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

fn life(stated_seconds: Option<u64>) -> Duration {
    stated_seconds.map_or(Stamp::LIFE, Duration::from_secs).min(Stamp::LIFE)
}
