//! Keeps less urgent writers a share of the send buffer and of the peer's credit.
//!
//! The queue shares the link only among streams that have data in it. Without this, the most urgent of the
//! blocked writers would take each new byte of room, and the others would never get into the queue.

use super::queue::URGENT_SHARE;

/// Enough to be worth waking a writer for.
const MOST_BYTES: u64 = 32 * 1024;

/// What the most urgent level of blocked bulk writers owes to the others.
#[derive(Debug, Default)]
pub(crate) struct Deficit {
    /// A bit for each level with a blocked writer.
    levels: u16,
    bytes: u64,
}

impl Deficit {
    pub(crate) fn set_blocked(&mut self, levels: impl Iterator<Item = u8>) {
        self.levels = levels.fold(0, |all, level| all | 1 << level);
    }

    pub(crate) fn on_write(&mut self, level: u8, bytes: u64) {
        self.bytes = if self.is_debtor(level) {
            (self.bytes + bytes / URGENT_SHARE).min(MOST_BYTES)
        } else {
            self.bytes.saturating_sub(bytes)
        };
    }

    /// The room that a writer of `level` must leave.
    pub(crate) fn of(&self, level: u8) -> u64 {
        if self.is_debtor(level) { self.bytes } else { 0 }
    }

    fn is_debtor(&self, level: u8) -> bool {
        u32::from(level) <= self.levels.trailing_zeros() && self.levels >> level > 1
    }
}
