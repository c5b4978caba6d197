//! What the default policy knows about each entry of the table.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::{Absolute, Draft};
use crate::index::InsertCount;
use crate::planning::forecast::{Fingerprint, History, Moment, Usage};
use crate::planning::risk::Offer;

/// One [`Resident`] for each entry, in the table's order.
#[derive(Debug, Default)]
pub(super) struct Ring {
    pub(super) residents: VecDeque<Resident>,
    evicted: u64,
    /// The newest copy of each value.
    newest: FxHashMap<Fingerprint, Absolute>,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Resident {
    pub(super) print: Fingerprint,
    pub(super) size: usize,
    /// Bytes saved by each use.
    pub(super) saving: usize,
    pub(super) usage: Usage,
    pub(super) state: State,
    /// The entry that this one is a duplicate of.
    pub(super) source: Option<Absolute>,
    /// How many lists the value is expected to last from its first sighting, if its name's values are replaced in turn.
    pub(super) lifetime: Option<u32>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    /// Worth duplicating when it reaches the old end.
    Kept,
    /// Worth keeping, but pinned with no room for a copy. It goes unused until it can move.
    Retired,
    /// Not worth duplicating, but free to use while it is far from the old end.
    Expendable,
    /// Expendable and near the old end, where a reference would hold up an eviction.
    Draining,
    /// Duplicated. It stands in for its copy until that is acknowledged.
    Copied(Absolute),
}

impl Resident {
    pub(super) fn new(print: Fingerprint, size: usize, saving: usize, usage: Usage) -> Self {
        Self { print, size, saving, usage, state: State::Kept, source: None, lifetime: None }
    }

    /// Bytes saved per list and per byte of table.
    pub(super) fn worth(&self, moment: Moment) -> f32 {
        self.saving as f32 * self.usage.rate(moment) / self.size as f32
    }

    /// Its `lifetime`, until it has well outlived that.
    pub(super) fn forecast_lifetime(&self, moment: Moment) -> Option<u32> {
        self.lifetime.filter(|&lists| self.usage.age(moment) <= lists.saturating_add(lists / 8))
    }

    /// Whether it is expected to be replaced within so many `lists`.
    pub(super) fn ends_within(&self, lists: u32, moment: Moment) -> bool {
        self.forecast_lifetime(moment).is_some_and(|all| all.saturating_sub(self.usage.age(moment)) < lists)
    }

    pub(super) fn is_kept(&self) -> bool {
        matches!(self.state, State::Kept | State::Retired)
    }

    fn is_usable(&self) -> bool {
        !matches!(self.state, State::Retired | State::Draining)
    }
}

impl Ring {
    #[inline]
    pub(super) fn find(&self, print: Fingerprint) -> Option<Absolute> {
        self.newest.get(&print).copied()
    }

    #[inline]
    pub(super) fn get(&self, index: Absolute) -> Option<&Resident> {
        self.residents.get(index.0.checked_sub(self.evicted)? as usize)
    }

    /// The resident of an entry that is in the table.
    #[inline]
    pub(super) fn resident(&mut self, index: Absolute) -> &mut Resident {
        &mut self.residents[(index.0 - self.evicted) as usize]
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (Absolute, &Resident)> {
        (self.evicted..).map(Absolute).zip(&self.residents)
    }

    /// The index that the next insert will have.
    pub(super) fn end(&self) -> Absolute {
        Absolute(self.evicted + self.residents.len() as u64)
    }

    /// The newest copy of an entry that is in the table.
    #[inline]
    pub(super) fn newest_copy(&self, mut index: Absolute) -> Option<(Absolute, &Resident)> {
        loop {
            match self.get(index)? {
                &Resident { state: State::Copied(copy), .. } => index = copy,
                resident => return Some((index, resident)),
            }
        }
    }

    /// The newest copy of an entry that lies within `reach`.
    #[inline]
    pub(super) fn usable_copy(&self, mut index: Absolute, reach: InsertCount) -> Option<Absolute> {
        loop {
            let resident = self.get(index).filter(|resident| resident.is_usable())?;
            if reach.includes(index) {
                return Some(index);
            }
            index = resident.source?;
        }
    }

    /// Any entry within `reach` that a literal could take its name from.
    pub(super) fn namesake(&self, name: &[u8], reach: InsertCount, draft: &Draft<'_>) -> Option<Absolute> {
        // A name is not worth holding up an eviction for.
        let oldest_third = if draft.open_sections() > 0 { self.residents.len() / 3 } else { 0 };
        let mut younger = draft.entries().rev().take(self.residents.len() - oldest_third);
        let usable = |index| self.usable_copy(index, reach) == Some(index);
        younger.find(|&(index, entry)| entry.name == name && usable(index)).map(|(index, _)| index)
    }

    /// What a block gains by waiting for `index`, unless it is acknowledged.
    #[inline]
    pub(super) fn offer(&self, index: Absolute, known: InsertCount) -> Option<Offer> {
        if known.includes(index) {
            return None;
        }
        let resident = self.get(index).filter(|resident| resident.is_usable())?;
        Some(Offer {
            index,
            saving: if self.usable_copy(index, known).is_some() { 0 } else { resident.saving },
        })
    }

    /// Follows an insert, and the evictions that it caused.
    pub(super) fn push(
        &mut self,
        resident: Resident,
        draft: &Draft<'_>,
        history: &mut History,
        moment: Moment,
    ) {
        self.newest.insert(resident.print, self.end());
        self.residents.push_back(resident);
        while draft.entry(Absolute(self.evicted)).is_none()
            && let Some(gone) = self.residents.pop_front()
        {
            if self.find(gone.print) == Some(Absolute(self.evicted)) {
                self.newest.remove(&gone.print);
                history.remember(gone.print, gone.usage, moment);
            }
            self.evicted += 1;
        }
    }
}
