//! Keeps less urgent writers a share of the send buffer and of the peer's credit.
//!
//! The queue shares the link only among streams that have data in it. Without this, the most urgent of the
//! blocked writers would take each new byte of room, and the others would never get into the queue.
//!
//! One rule serves every kind of message. A level that writes while less urgent writers wait owes them a third of
//! what it takes. The next room pays that debt first, to whichever of them has waited longest.

use super::class::LEVELS;
use super::queue::URGENT_SHARE;

const MOST_BYTES: u64 = 32 * 1024;
/// A smaller debt would only cut data into crumbs.
const LEAST_BYTES: u16 = 4 * 1024;

/// What each level owes to the blocked writers below it.
#[derive(Debug, Default)]
pub(crate) struct Deficit {
    /// A bit for each level with a blocked writer.
    levels: u16,
    debts: [u16; LEVELS],
    /// The level whose debt the writers that were woken last are collecting.
    payer: Option<u8>,
}

impl Deficit {
    pub(crate) fn on_blocked(&mut self, level: u8) {
        self.levels |= 1 << level;
    }

    pub(crate) fn set_blocked(&mut self, levels: impl Iterator<Item = u8>) {
        (self.levels, self.payer) = (levels.fold(0, |all, level| all | 1 << level), None);
    }

    /// Moves on to the next level with a debt that is worth paying, the most urgent first.
    pub(crate) fn next_payer(&mut self) -> Option<u8> {
        // Control streams owe nothing, as everything else may wait on them.
        let mut levels = self.payer.unwrap_or(0) + 1..LEVELS as u8;
        self.payer =
            levels.find(|&level| self.debts[usize::from(level)] >= LEAST_BYTES && self.passes_others(level));
        self.payer
    }

    /// A payment limits those whom it pays, so it lasts only until there is news of room.
    pub(crate) fn end_payment(&mut self) {
        self.payer = None;
    }

    /// What a writer of `level` may take, if it is collecting a debt.
    pub(crate) fn payment(&self, level: u8) -> Option<u64> {
        self.payer_of(level).map(|payer| self.debts[payer].into())
    }

    pub(crate) fn on_write(&mut self, level: u8, bytes: u64) {
        if let Some(payer) = self.payer_of(level) {
            self.debts[payer] = u64::from(self.debts[payer]).saturating_sub(bytes) as u16;
        } else if self.passes_others(level) {
            let debt = &mut self.debts[usize::from(level)];
            *debt = (u64::from(*debt) + bytes.div_ceil(URGENT_SHARE)).min(MOST_BYTES) as u16;
        }
    }

    /// The room that a writer of `level` must leave, so that enough gathers to wake those whom it owes.
    pub(crate) fn of(&self, level: u8) -> u64 {
        let must_leave = self.passes_others(level) && self.payer_of(level).is_none();
        if must_leave { self.debts[usize::from(level)].into() } else { 0 }
    }

    fn payer_of(&self, level: u8) -> Option<usize> {
        self.payer.filter(|payer| *payer < level).map(usize::from)
    }

    fn passes_others(&self, level: u8) -> bool {
        self.levels >> level > 1
    }
}
