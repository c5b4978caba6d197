//! Keeps room in a first-in, first-out table whose oldest entries are in constant use.
//!
//! An entry in use can leave the old end only by being duplicated while there is still room for
//! both copies, since the old one stays pinned for two acknowledgement delays. An entry's *runway*
//! is the room that can be had without evicting it: free space, and older entries that are not worth
//! keeping. The table is pinned when a busy entry is larger than its runway, and it crawls when the
//! oldest one's runway is short, since that is all that can move at a time. So entries move early,
//! and an insert that would use up a runway waits until they have.
//!
//! Bursts end, and then everything is free to move. [`circulation`](super::circulation) has the rules for a flood that does not.
//!
//! The constants come from a search over the workloads in `journal/qpack-policy.md`.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::ring::{Resident, Ring, State};
use super::{Absolute, Draft};
use crate::Field;
use crate::planning::forecast::{History, Moment, Usage};
use crate::planning::risk::{Risk, TOKEN_BYTES};

/// An entry worth less than this, in bytes saved per list and per byte, is not worth a Duplicate.
const LEAST_WORTH: f32 = 0.0025;
/// Each unacknowledged block adds this, since moving an entry ties up its room for longer.
const LEAST_WORTH_PER_LAG: f32 = 0.000_04;
/// A newcomer's worth is only a forecast, and counts for this much against an entry's proven one.
const NEWCOMER_DISCOUNT: f32 = 0.02;
/// Kept entries may fill this share of the table. Beyond it every insert moves nearly all of them.
const FILL: f32 = 0.9;
/// With blocks in flight they leave room for this many of the largest: its copy, and its successor.
const LARGEST_RESERVED: f32 = 2.5;
/// An entry that this share of lists uses may take even that room.
const STEADY_RATE: f32 = 0.5;
/// With this many blocks in flight, room comes back so slowly that it is rationed in full: the less
/// an insert saves, the more of the table it must leave free to circulate.
const CROWDED_LAG: f32 = 96.0;
/// An insert that saves this many bytes a list is not rationed.
const AMPLE_SAVING: f32 = 100.0;
/// With this many blocks in flight, entries move as soon as there is any room to win.
const EAGER_LAG: usize = 192;
/// Moving is not worth it for less than this share of the table.
const LEAST_GAIN: f32 = 0.07;
/// A value that has lasted this many acknowledgement delays is here to stay.
const PROVEN_DELAYS: u32 = 16;
/// An entry that has been idle for more lists than this does not count as busy.
const LONGEST_BUSY_PAUSE: u32 = 36;

/// A field, or only its name, that should be inserted.
#[derive(Debug)]
pub(super) struct Newcomer {
    pub(super) position: usize,
    pub(super) whole: bool,
    pub(super) resident: Resident,
}

/// One round of changes to the table.
pub(super) struct Upkeep<'a, 'b> {
    pub(super) ring: &'a mut Ring,
    pub(super) draft: &'a mut Draft<'b>,
    pub(super) history: &'a mut History,
    /// Bytes lost to inserts that were refused because the table is pinned.
    pub(super) regret: &'a mut usize,
    pub(super) moment: Moment,
    pub(super) risk: Risk,
    pub(super) first_pinned: Absolute,
    /// The current block can use copies that are made now.
    pub(super) may_wait: bool,
}

/// A kept entry and its runway.
type Runway<'a> = (Absolute, &'a Resident, usize);

impl Upkeep<'_, '_> {
    /// Inserts the newcomers that fit, and moves entries that are in the way or soon will be.
    pub(super) fn run(mut self, fields: &[Field], newcomers: &mut [Newcomer]) {
        self.choose_keepers(newcomers);
        if self.moment.lag > 0 {
            newcomers.sort_by_key(|newcomer| Reverse(newcomer.resident.saving));
        }
        // Once a newcomer waits for room that is draining, nothing else may take that room.
        let mut claimed = false;
        for newcomer in newcomers.iter().filter(|newcomer| newcomer.resident.is_kept()) {
            let size = newcomer.resident.size;
            if !self.can_afford(newcomer) {
                self.draft.count_refusal();
            } else if !claimed && (self.make_room(size) || self.force_room(&newcomer.resident)) {
                self.insert(newcomer, &fields[newcomer.position]);
            } else {
                claimed |=
                    self.moment.lag > 0 && self.runways().next().is_some_and(|(.., runway)| runway >= size);
                self.draft.count_refusal();
                self.unpin(&newcomer.resident);
            }
        }
        if !claimed {
            self.move_early();
        }
        self.drain();
    }

    /// Marks the entries and newcomers that are worth most, as far as they fit.
    pub(super) fn choose_keepers(&mut self, newcomers: &mut [Newcomer]) {
        let (moment, capacity) = (self.moment, self.draft.capacity());
        let least = LEAST_WORTH + LEAST_WORTH_PER_LAG * moment.lag as f32;
        let reserve =
            if moment.lag == 0 { 0 } else { (self.largest_busy() as f32 * LARGEST_RESERVED) as usize };
        let budget = self.share(FILL).min(capacity - reserve.min(capacity / 2));
        let old = self.ring.residents.iter_mut().map(|resident| (1.0, resident));
        let new = newcomers.iter_mut().map(|new| (NEWCOMER_DISCOUNT, &mut new.resident));
        let (mut kept, mut taken) = (Vec::with_capacity(old.len() + new.len()), 0);
        old.chain(new).for_each(|(trust, resident)| {
            let worth = resident.worth(moment);
            match resident.state {
                State::Copied(_) => return,
                _ if worth < least => return resident.state = State::Expendable,
                State::Retired => {}
                _ => resident.state = State::Kept,
            }
            taken += resident.size;
            kept.push((worth * trust, resident));
        });
        if taken <= budget {
            return;
        }
        // Only the few that are worth least are in doubt, so there is no need to sort them all.
        // Positive floats are ordered as their bits are.
        let rank = |(at, (worth, _)): (usize, &(f32, _))| (Reverse(worth.to_bits()), at as u32);
        let mut poorest: BinaryHeap<_> = kept.iter().enumerate().map(rank).collect();
        let mut doubtful = Vec::new();
        while taken > budget
            && let Some((_, at)) = poorest.pop()
        {
            taken -= kept[at as usize].1.size;
            doubtful.push(at as usize);
        }
        for at in doubtful.into_iter().rev() {
            let resident = &mut *kept[at].1;
            let limit = if resident.usage.rate(moment) > STEADY_RATE { capacity } else { budget };
            if taken + resident.size <= limit {
                taken += resident.size;
            } else {
                resident.state = State::Expendable;
            }
        }
    }

    /// Whether the runways that an insert leaves are long enough. Tokens and names always go in.
    fn can_afford(&self, newcomer: &Newcomer) -> bool {
        let (Resident { size, saving, usage, .. }, moment) = (newcomer.resident, self.moment);
        if moment.lag == 0 || saving >= TOKEN_BYTES || !newcomer.whole {
            return true;
        }
        let merit = (saving as f32 * usage.rate(moment) / AMPLE_SAVING).min(1.0);
        let crowding = (moment.lag as f32 / CROWDED_LAG).min(1.0);
        let circulating = self.share(crowding * (1.0 - merit));
        let enough =
            self.runways().filter(|(_, resident, _)| self.is_busy(resident)).all(|(_, resident, runway)| {
                runway >= size + circulating.max(if runway < resident.size { 0 } else { resident.size })
            });
        // Waiting is no use to a lasting value once moving entries can win no more room.
        let proven = self.is_proven(&usage, moment.lag);
        enough
            || proven && self.runways().next().is_none_or(|(.., runway)| runway > self.longest_worth_moving())
    }

    /// Whether a value is here to stay, if an acknowledgement takes `delay` lists.
    pub(super) fn is_proven(&self, usage: &Usage, delay: u32) -> bool {
        usage.age(self.moment) > PROVEN_DELAYS * (delay + 1) && usage.rate(self.moment) > STEADY_RATE
    }

    pub(super) fn insert(&mut self, newcomer: &Newcomer, field: &Field) {
        let inserted =
            if newcomer.whole { self.draft.insert(field) } else { self.draft.insert_name(&field.name) };
        if inserted.is_ok() {
            *self.regret = 0;
            self.ring.push(newcomer.resident, self.draft, self.history, self.moment);
        }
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

    /// With nothing in flight, only the current block holds the old end. It spells out what is in
    /// the way if that costs less than one more literal of the newcomer.
    fn force_room(&mut self, new: &Resident) -> bool {
        let in_the_way =
            self.runways().filter(|&(_, resident, runway)| runway < new.size && self.is_busy(resident));
        if self.moment.lag > 0
            || in_the_way.map(|(_, resident, _)| resident.saving).sum::<usize>() > new.saving
        {
            return false;
        }
        self.may_wait = true;
        self.make_room(new.size)
    }

    /// Stops using the entries that pin the table, once refusals have cost as much as that will.
    fn unpin(&mut self, refused: &Resident) {
        let stuck = |&(_, resident, runway): &Runway<'_>| {
            runway < refused.size.min(resident.size) && resident.state == State::Kept
        };
        let (obstacles, savings): (Vec<_>, Vec<_>) =
            self.runways().filter(stuck).map(|(index, resident, _)| (index, resident.saving)).unzip();
        if obstacles.is_empty() {
            return;
        }
        *self.regret += refused.saving;
        if *self.regret > savings.iter().sum::<usize>() * (self.moment.lag as usize + 1) {
            *self.regret = 0;
            obstacles.into_iter().for_each(|index| self.ring.resident(index).state = State::Retired);
        }
    }

    /// Moves kept entries off the old end while some busy entry's runway is short of its own size
    /// plus a successor to the largest, and moving would lengthen it.
    fn move_early(&mut self) {
        let (capacity, lag) = (self.draft.capacity(), self.moment.lag as usize);
        let reserve = self.largest_busy().max(capacity / 4);
        let (ahead, longest) = (reserve + capacity * lag / EAGER_LAG, self.longest_worth_moving());
        let short = |&(_, resident, runway): &Runway<'_>| {
            resident.state == State::Retired
                || runway < resident.size + ahead && runway <= longest && self.is_busy(resident)
        };
        let Some((last, ..)) = self.runways().filter(short).last() else { return };
        loop {
            let Some((index, resident, runway)) = self.runways().next().filter(|&(index, ..)| index <= last)
            else {
                return;
            };
            // While earlier moves are still draining, leave some room for urgent inserts.
            let room = self.room_now().0;
            let hold_back = lag > 0 && runway > reserve.max(room) && room < resident.size + capacity / 16;
            if hold_back || !self.relocate(index) {
                return;
            }
        }
    }

    /// Stops references to expendable entries that are next in line for eviction.
    pub(super) fn drain(&mut self) {
        let (mut runway, zone) = (self.draft.free_bytes(), self.draft.capacity() / 8);
        for resident in self.ring.residents.iter_mut().filter(|resident| !resident.is_kept()) {
            if self.moment.lag == 0 || runway >= zone {
                return;
            } else if resident.state == State::Expendable {
                resident.state = State::Draining;
            }
            runway += resident.size;
        }
    }

    /// Duplicates a kept entry, if that evicts nothing that is kept or in use.
    pub(super) fn relocate(&mut self, index: Absolute) -> bool {
        let resident = *self.ring.resident(index);
        let (room, obstacle) = self.room_now();
        let overwrites_itself = obstacle == Some(index) && self.is_evictable(index, &resident);
        if !self.risk.earlier.includes(index)
            || !resident.is_kept()
            || room < resident.size && !overwrites_itself
        {
            return false;
        }
        let Ok(copy) = self.draft.duplicate(index) else { return false };
        self.ring.resident(index).state = State::Copied(copy);
        // A retired entry must not stand in for its copy, or it would be pinned again.
        let source = (resident.state != State::Retired).then_some(index);
        let moved = Resident { state: State::Kept, source, ..resident };
        self.ring.push(moved, self.draft, self.history, self.moment);
        true
    }

    /// The bytes that an insert could take at once, and the entry that it would run into.
    pub(super) fn room_now(&self) -> (usize, Option<Absolute>) {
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
    pub(super) fn runways(&self) -> impl Iterator<Item = Runway<'_>> {
        let mut runway = self.draft.free_bytes();
        self.ring.iter().filter_map(move |(index, resident)| {
            runway += if resident.is_kept() { 0 } else { resident.size };
            resident.is_kept().then_some((index, resident, runway))
        })
    }

    /// The longest runway that moving its entry would add enough to.
    pub(super) fn longest_worth_moving(&self) -> usize {
        let kept: usize = self.kept().map(|resident| resident.size).sum();
        (self.draft.capacity() - kept).saturating_sub(self.share(LEAST_GAIN))
    }

    fn is_evictable(&self, index: Absolute, resident: &Resident) -> bool {
        let in_use = match resident.state {
            State::Copied(copy) => {
                !self.risk.known_received.includes(copy)
                    && self.ring.get(copy).is_some_and(|copy| copy.source.is_some() && self.is_busy(copy))
            }
            State::Kept => resident.usage.idle(self.moment) == 0,
            State::Retired | State::Expendable | State::Draining => false,
        };
        index < self.first_pinned && (self.may_wait || !in_use)
    }

    /// Whether an entry is likely to be pinned whenever room is needed.
    pub(super) fn is_busy(&self, resident: &Resident) -> bool {
        !self.risk.is_free() && resident.usage.idle(self.moment) <= self.moment.lag.min(LONGEST_BUSY_PAUSE)
    }

    fn largest_busy(&self) -> usize {
        self.kept().filter(|resident| self.is_busy(resident)).map(|resident| resident.size).max().unwrap_or(0)
    }

    pub(super) fn kept(&self) -> impl Iterator<Item = &Resident> {
        self.ring.residents.iter().filter(|resident| resident.is_kept())
    }

    fn share(&self, fraction: f32) -> usize {
        (self.draft.capacity() as f32 * fraction) as usize
    }
}
