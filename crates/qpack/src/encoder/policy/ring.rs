//! Keeps room in a first-in, first-out table whose oldest entries are in constant use.
//!
//! An entry in use can leave the old end only by being duplicated while there is still room for
//! both copies, since the old one stays pinned for an acknowledgement delay or two. An entry's
//! *runway* is the room that can be had without evicting it: free space, and older entries that are
//! not worth keeping. The table is pinned when an entry in use is larger than its runway. So
//! entries move early, and an insert that would use up a runway waits until they have.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::{Absolute, Draft};
use crate::Field;
use crate::encoder::forecast::{Fingerprint, History, Moment, Usage};
use crate::encoder::risk::{Offer, Risk, TOKEN_BYTES};
use crate::index::InsertCount;

/// What the policy knows about each entry of the table.
#[derive(Debug, Default)]
pub(super) struct Ring {
    residents: VecDeque<Resident>,
    evicted: u64,
    /// The newest copy of each value.
    newest: FxHashMap<Fingerprint, Absolute>,
    /// Bytes lost to inserts that were refused because the table is pinned.
    regret: usize,
    /// The last list changed the table, so this one may be able to carry on.
    unsettled: bool,
}

#[derive(Debug, Clone, Copy)]
struct Resident {
    print: Fingerprint,
    size: usize,
    saving: usize,
    usage: Usage,
    state: State,
    /// The entry that this one is a duplicate of.
    source: Option<Absolute>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum State {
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

/// A field, or only its name, that should be inserted.
#[derive(Debug)]
pub(super) struct Newcomer {
    pub(super) print: Fingerprint,
    position: usize,
    whole: bool,
    resident: Resident,
}

/// How often the table is looked over when nothing asks for room, in lists.
const REVIEW_INTERVAL: u32 = 8;

impl Newcomer {
    pub(super) fn new(
        print: Fingerprint,
        position: usize,
        whole: bool,
        size: usize,
        saving: usize,
        usage: Usage,
    ) -> Self {
        Self {
            print,
            position,
            whole,
            resident: Resident { print, size, saving, usage, state: State::Kept, source: None },
        }
    }
}

impl Resident {
    /// Bytes saved per list and per byte of table.
    fn worth(&self, moment: Moment) -> f32 {
        self.saving as f32 * self.usage.rate(moment) / self.size as f32
    }

    fn is_usable(&self) -> bool {
        !matches!(self.state, State::Retired | State::Draining)
    }

    fn is_kept(&self) -> bool {
        matches!(self.state, State::Kept | State::Retired)
    }
}

impl Ring {
    pub(super) fn find(&self, print: Fingerprint) -> Option<Absolute> {
        self.newest.get(&print).copied()
    }

    /// Finds a value, and records that it was seen.
    #[inline]
    pub(super) fn see(&mut self, print: Fingerprint, record: impl FnOnce(&mut Usage)) -> Option<Absolute> {
        let index = self.find(print)?;
        record(&mut self.residents[(index.0 - self.evicted) as usize].usage);
        Some(index)
    }

    /// The newest copy of an entry that lies within `reach`.
    #[inline]
    pub(super) fn usable_copy(&self, index: Absolute, reach: InsertCount) -> Option<Absolute> {
        let resident = self.get(index).filter(|resident| resident.is_usable())?;
        if reach.includes(index) { Some(index) } else { self.usable_copy(resident.source?, reach) }
    }

    /// An entry within `reach` for a literal to take its name from.
    pub(super) fn name_holder(
        &self,
        print: Fingerprint,
        name: &[u8],
        reach: InsertCount,
        draft: &Draft<'_>,
    ) -> Option<Absolute> {
        self.find(print).and_then(|index| self.usable_copy(index, reach)).or_else(|| {
            // A name is not worth holding up an eviction for.
            let mut younger = draft.entries().rev().take(
                self.residents.len() - if draft.open_sections() > 0 { self.residents.len() / 3 } else { 0 },
            );
            let usable = |index| self.usable_copy(index, reach) == Some(index);
            younger.find(|&(index, entry)| entry.name == name && usable(index)).map(|(index, _)| index)
        })
    }

    /// What a block gains by waiting for `index`, unless it is acknowledged.
    pub(super) fn offer(&self, index: Absolute, known: InsertCount) -> Option<Offer> {
        let resident = self.get(index).filter(|resident| !known.includes(index) && resident.is_usable())?;
        Some(Offer {
            index,
            saving: if self.usable_copy(index, known).is_some() { 0 } else { resident.saving },
        })
    }

    /// Inserts the newcomers that fit, and moves entries that are in the way or soon will be.
    /// Returns whether the table changed.
    pub(super) fn update(
        &mut self,
        fields: &[Field],
        newcomers: &mut [Newcomer],
        moment: Moment,
        risk: &Risk,
        draft: &mut Draft<'_>,
        history: &mut History,
    ) -> bool {
        if newcomers.is_empty() && !self.unsettled && !moment.now.is_multiple_of(REVIEW_INTERVAL) {
            return false;
        }
        let end = self.end();
        let waits_anyway = risk.room > 0 && newcomers.iter().any(|new| new.resident.saving >= TOKEN_BYTES);
        let mut upkeep = Upkeep {
            first_pinned: draft.first_pinned(),
            may_wait: risk.is_free() || waits_anyway,
            relaxed: risk.is_free(),
            end,
            claimed: false,
            ring: self,
            draft,
            history,
            moment,
        };
        upkeep.choose_keepers(newcomers);
        if moment.lag > 0 {
            newcomers.sort_by_key(|newcomer| std::cmp::Reverse(newcomer.resident.saving));
        }
        for newcomer in newcomers.iter().filter(|newcomer| newcomer.resident.is_kept()) {
            upkeep.insert(newcomer, &fields[newcomer.position]);
        }
        if !upkeep.claimed {
            upkeep.move_early();
        }
        upkeep.drain();
        self.unsettled = self.end() > end;
        self.unsettled
    }

    #[inline]
    fn get(&self, index: Absolute) -> Option<&Resident> {
        self.residents.get(index.0.checked_sub(self.evicted)? as usize)
    }

    fn iter(&self) -> impl Iterator<Item = (Absolute, &Resident)> {
        (self.evicted..).map(Absolute).zip(&self.residents)
    }

    fn end(&self) -> Absolute {
        Absolute(self.evicted + self.residents.len() as u64)
    }
}

/// One round of changes to the table.
struct Upkeep<'a, 'b> {
    ring: &'a mut Ring,
    draft: &'a mut Draft<'b>,
    history: &'a mut History,
    moment: Moment,
    first_pinned: Absolute,
    /// The first entry added in this round.
    end: Absolute,
    /// The current block can use copies that are made now.
    may_wait: bool,
    /// Nothing is in flight and the current block may wait, so no entry needs a runway.
    relaxed: bool,
    /// A newcomer waits for room that is draining, so nothing else may take it.
    claimed: bool,
}

impl Upkeep<'_, '_> {
    /// Marks the entries and newcomers that are worth most, as far as they fit.
    fn choose_keepers(&mut self, newcomers: &mut [Newcomer]) {
        let moment = self.moment;
        let floor = 0.0025 + 4e-05 * moment.lag as f32;
        let capacity = self.draft.capacity();
        let reserve = if moment.lag == 0 { 0 } else { (self.largest_busy() as f32 * 2.0) as usize };
        let budget = ((capacity as f32 * 0.9) as usize).min(capacity - reserve.min(capacity / 2));
        let mut total = 0;
        for resident in
            self.ring.residents.iter_mut().chain(newcomers.iter_mut().map(|new| &mut new.resident))
        {
            match resident.state {
                State::Copied(_) => {}
                _ if resident.worth(moment) < floor => resident.state = State::Expendable,
                state => {
                    resident.state = if state == State::Retired { state } else { State::Kept };
                    total += resident.size;
                }
            }
        }
        if total <= budget {
            return;
        }
        let old = self.ring.residents.iter_mut().map(|resident| (resident.worth(moment), resident));
        let new = newcomers.iter_mut().map(|new| (new.resident.worth(moment) * 0.1, &mut new.resident));
        let mut ranked: Vec<_> = old.chain(new).filter(|(_, resident)| resident.is_kept()).collect();
        ranked.sort_by(|a, b| b.0.total_cmp(&a.0));
        let mut taken = 0;
        for (_, resident) in ranked {
            let limit = if resident.usage.rate(moment) > 0.33 { self.draft.capacity() } else { budget };
            if taken + resident.size <= limit {
                taken += resident.size;
            } else {
                resident.state = State::Expendable;
            }
        }
    }

    fn insert(&mut self, newcomer: &Newcomer, field: &Field) {
        let Resident { size, saving, usage, .. } = newcomer.resident;
        let proven = usage.age(self.moment) as f32 > 15.0 * (self.moment.lag + 1) as f32
            && usage.rate(self.moment) > 0.4;
        let trapped = self
            .runways()
            .next()
            .is_some_and(|(.., runway)| runway + self.draft.capacity() / 16 <= self.spare());
        let vital = saving >= TOKEN_BYTES || proven && !trapped || !newcomer.whole;
        if !vital && !self.leaves_runways(&newcomer.resident) {
            self.draft.count_refusal();
            return;
        }
        if self.claimed || !self.make_room(size) {
            self.claimed |=
                self.moment.lag > 0 && self.runways().next().is_some_and(|(_, _, runway)| runway >= size);
            self.draft.count_refusal();
            return self.unpin(size, saving);
        }
        let inserted =
            if newcomer.whole { self.draft.insert(field) } else { self.draft.insert_name(&field.name) };
        if let Ok(index) = inserted {
            self.ring.regret = 0;
            self.add(index, newcomer.resident);
        }
    }

    /// Whether every busy entry that can move now could still move after an insert of `size`.
    fn leaves_runways(&self, new: &Resident) -> bool {
        let crowding = (self.moment.lag as f32 / 53.0).min(1.0);
        let merit = (new.saving as f32 * new.usage.rate(self.moment) / 100.0).min(1.0);
        let circulating = (self.draft.capacity() as f32 * 0.7 * crowding * (1.0 - merit).max(0.33)) as usize;
        self.runways().filter(|(_, resident, _)| self.is_busy(resident)).all(|(_, resident, runway)| {
            let own =
                if runway < resident.size || self.moment.lag == 0 && 1.0 > 0.5 { 0 } else { resident.size };
            own.max(circulating) == 0 || runway >= own.max(circulating) + new.size
        })
    }

    /// Moves kept entries from the old end until `size` bytes can be had at once.
    fn make_room(&mut self, size: usize) -> bool {
        loop {
            match self.room_now() {
                (room, _) if room >= size => return true,
                (_, Some(index)) if self.relocate(index) => {}
                _ => return false,
            }
        }
    }

    /// Stops using the entries that pin the table, once refusals have cost as much as that will.
    fn unpin(&mut self, size: usize, saving: usize) {
        let stuck = |&(_, resident, runway): &(Absolute, &Resident, usize)| {
            runway < size && runway < resident.size && resident.state == State::Kept
        };
        let obstacles: Vec<_> =
            self.runways().filter(stuck).map(|(index, resident, _)| (index, resident.saving)).collect();
        if obstacles.is_empty() {
            return;
        }
        self.ring.regret += saving;
        if self.ring.regret
            > obstacles.iter().map(|&(_, saving)| saving).sum::<usize>() * (self.moment.lag as usize + 1)
        {
            self.ring.regret = 0;
            for (index, _) in obstacles {
                self.resident_mut(index).state = State::Retired;
            }
        }
    }

    /// Moves kept entries off the old end while some busy entry's runway is short of its own size
    /// plus a successor to the largest, and moving would lengthen it.
    fn move_early(&mut self) {
        let capacity = self.draft.capacity();
        let spare = self.spare();
        let reserve = self.largest_busy().max(capacity / 4.0 as usize);
        let ahead = reserve + (capacity as f32 * self.moment.lag as f32 / 128.0) as usize;
        let short = |&(_, resident, runway): &(Absolute, &Resident, usize)| {
            let cramped = runway < resident.size + ahead && runway + capacity / 16.0 as usize <= spare;
            resident.state == State::Retired || cramped && self.is_busy(resident)
        };
        let Some((last, ..)) = self.runways().filter(short).last() else { return };
        loop {
            let Some((index, resident, runway)) = self.runways().next().filter(|&(index, ..)| index <= last)
            else {
                return;
            };
            // While earlier moves are still draining, leave what room there is for urgent inserts.
            let room = self.room_now().0;
            if self.moment.lag > 0
                && room < runway
                && runway > reserve
                && room < resident.size + (reserve as f32 * 0.6) as usize
                || !self.relocate(index)
            {
                return;
            }
        }
    }

    fn drain(&mut self) {
        if self.moment.lag == 0 {
            return;
        }
        let mut runway = self.draft.free_bytes();
        for resident in self.ring.residents.iter_mut().filter(|resident| !resident.is_kept()) {
            if resident.state == State::Expendable && runway < (self.draft.capacity() as f32 * 0.32) as usize
            {
                resident.state = State::Draining;
            }
            runway += resident.size;
        }
    }

    /// Duplicates a kept entry, if that evicts nothing that is kept or in use.
    fn relocate(&mut self, index: Absolute) -> bool {
        let resident = *self.resident_mut(index);
        let (room, obstacle) = self.room_now();
        let overwrites_itself = obstacle == Some(index) && self.is_evictable(index, &resident);
        if index >= self.end || !resident.is_kept() || room < resident.size && !overwrites_itself {
            return false;
        }
        let Ok(copy) = self.draft.duplicate(index) else { return false };
        self.resident_mut(index).state = State::Copied(copy);
        self.add(copy, Resident { state: State::Kept, source: Some(index), ..resident });
        true
    }

    /// The bytes that an insert could take at once, and the entry that it would run into.
    fn room_now(&self) -> (usize, Option<Absolute>) {
        let mut room = self.draft.free_bytes();
        for (index, resident) in self.ring.iter() {
            if resident.is_kept() || !self.is_evictable(index, resident) {
                return (room, Some(index));
            }
            room += resident.size;
        }
        (room, None)
    }

    /// Each kept entry with its runway, oldest first.
    fn runways(&self) -> impl Iterator<Item = (Absolute, &Resident, usize)> {
        let mut runway = self.draft.free_bytes();
        self.ring.iter().filter_map(move |(index, resident)| {
            runway += if resident.is_kept() { 0 } else { resident.size };
            resident.is_kept().then_some((index, resident, runway))
        })
    }

    fn is_evictable(&self, index: Absolute, resident: &Resident) -> bool {
        let in_use = match resident.state {
            State::Copied(copy) => {
                copy >= self.draft.first_unacknowledged()
                    && self.ring.get(copy).is_some_and(|copy| self.is_busy(copy))
            }
            State::Kept => resident.usage.idle(self.moment) == 0,
            State::Retired | State::Expendable | State::Draining => false,
        };
        index < self.first_pinned && (self.may_wait || !in_use)
    }

    /// Whether an entry is likely to be pinned whenever room is needed.
    fn is_busy(&self, resident: &Resident) -> bool {
        !self.relaxed && resident.usage.idle(self.moment) <= self.moment.lag.min(36.0 as u32).max(0.0 as u32)
    }

    /// The room that there would be if every entry not worth keeping were gone.
    fn spare(&self) -> usize {
        let kept = self.ring.residents.iter().filter(|resident| resident.is_kept());
        self.draft.capacity() - kept.map(|resident| resident.size).sum::<usize>()
    }

    fn largest_busy(&self) -> usize {
        let busy = self.ring.residents.iter().filter(|resident| resident.is_kept() && self.is_busy(resident));
        busy.map(|resident| resident.size).max().unwrap_or(0)
    }

    fn resident_mut(&mut self, index: Absolute) -> &mut Resident {
        &mut self.ring.residents[(index.0 - self.ring.evicted) as usize]
    }

    /// Follows an insert, and the evictions that it caused.
    fn add(&mut self, index: Absolute, resident: Resident) {
        let ring = &mut *self.ring;
        ring.residents.push_back(resident);
        ring.newest.insert(resident.print, index);
        while self.draft.entry(Absolute(ring.evicted)).is_none()
            && let Some(gone) = ring.residents.pop_front()
        {
            if ring.find(gone.print) == Some(Absolute(ring.evicted)) {
                ring.newest.remove(&gone.print);
                self.history.remember(gone.print, gone.usage, self.moment);
            }
            ring.evicted += 1;
        }
    }
}
