//! Keeps the table turning in a flood, when no entry in use is ever free of references.
//!
//! An entry can then pass the old end only as a copy, and the copy's room comes back some four round trips later. So
//! the room that circulates sets how many new bytes a second the table can take. If it falls below the size of the
//! oldest entry, nothing moves at all. Hence three rules:
//!
//! - An insert leaves every older entry room for its copy, unless it saves more than those that it hinders.
//! - Circulation is not spent on a value that saves little, or that is replaced soon.
//! - Entries move as soon as that frees room behind them. One that is about to be replaced is waited for.
//!
//! `journal/qpack-floods.md` has what each gains, and the rules that were dropped.

use std::cmp::Reverse;

use super::ring::{Resident, State};
use super::upkeep::{Newcomer, Upkeep};
use crate::Field;
use crate::planning::forecast::{Moment, Usage};

/// More lists than a screen's burst has.
const FLOOD_LISTS: u32 = 128;
/// With a shorter delay, room comes back soon enough for the rules of bursts.
const LEAST_DELAY: u32 = 32;
/// The delay follows a longer lag by one in so many lists. A queue that literals have caused must not keep out the
/// inserts that would end it.
const DELAY_RISE: u32 = 8;
/// The delays from a copy until its room comes back.
const MOVE_DELAYS: u32 = 4;
/// A value is worth its circulation if it lasts for so many delays, has so many left, and saves so many bytes a list.
/// One that has proved to stay may save less.
const LASTING_DELAYS: f32 = 3.5;
const REMAINING_DELAYS: u32 = 2;
const LEAST_SAVING: f32 = 48.0;
/// The room to keep circulating, in quarters of the bytes that are kept: enough to move them all in four steps.
const LEAST_QUARTERS: usize = 1;
/// Any other value must leave so much that the table is in no want of room.
const AMPLE_QUARTERS: usize = 9;

/// Tells a flood from a burst.
#[derive(Debug, Default)]
pub(super) struct Flood {
    /// How many lists in a row have found blocks in flight.
    lists: u32,
    delay: u32,
}

impl Flood {
    pub(super) fn see(&mut self, moment: Moment) {
        self.lists = if moment.lag == 0 { 0 } else { self.lists.saturating_add(1) };
        self.delay = if self.lists > FLOOD_LISTS {
            moment.lag.min(self.delay + u32::from(moment.now.is_multiple_of(DELAY_RISE)))
        } else {
            moment.lag
        };
    }

    /// During a flood, how many lists an acknowledgement takes.
    pub(super) fn delay(&self) -> Option<u32> {
        (self.lists > FLOOD_LISTS && self.delay >= LEAST_DELAY).then_some(self.delay)
    }
}

/// For how many lists one name's values last.
#[derive(Debug, Default)]
pub(super) struct Lifetime {
    /// Of the value that was seen last.
    age: u32,
    last: Option<u32>,
}

impl Lifetime {
    pub(super) fn see(&mut self, usage: &Usage, moment: Moment) {
        if !usage.is_repeat() && self.age > 0 {
            self.last = Some(self.age);
        }
        self.age = usage.age(moment);
    }

    /// That of the last value that recurred, and was then replaced.
    pub(super) fn last(&self) -> Option<u32> {
        self.last
    }
}

impl Upkeep<'_, '_> {
    /// Takes the place of [`Upkeep::run`] in a flood.
    pub(super) fn circulate(mut self, delay: u32, fields: &[Field], newcomers: &mut [Newcomer]) {
        self.choose_keepers(newcomers);
        newcomers.sort_by_key(|newcomer| Reverse(newcomer.resident.saving));
        let mut missed_bytes = 0;
        for newcomer in newcomers.iter().filter(|newcomer| newcomer.resident.is_kept()) {
            let new = &newcomer.resident;
            let is_worthy = !newcomer.whole || self.is_worth_circulation(new, delay);
            if self.room_now().0 >= new.size && self.leaves_room_to_move(new, is_worthy, delay) {
                self.insert(newcomer, &fields[newcomer.position]);
            } else {
                self.draft.count_refusal();
                missed_bytes += if is_worthy { new.saving } else { 0 };
            }
        }
        self.move_on(delay);
        self.break_deadlock(missed_bytes, delay);
        self.drain();
    }

    fn is_worth_circulation(&self, new: &Resident, delay: u32) -> bool {
        let is_brief = new
            .forecast_lifetime(self.moment)
            .is_some_and(|lists| lists as f32 <= LASTING_DELAYS * delay as f32);
        let is_lasting = !is_brief && !new.ends_within(REMAINING_DELAYS * delay, self.moment);
        let saves_much = new.saving as f32 * new.usage.rate(self.moment) >= LEAST_SAVING;
        is_lasting && (saves_much || self.is_proven(&new.usage, delay))
    }

    fn leaves_room_to_move(&self, new: &Resident, is_worthy: bool, delay: u32) -> bool {
        let kept: usize = self.kept().map(|resident| resident.size).sum();
        let circulating = kept * if is_worthy { LEAST_QUARTERS } else { AMPLE_QUARTERS } / 4;
        let hindered = self.runways().filter(|&(_, resident, runway)| {
            runway < new.size + resident.size.max(circulating)
                && self.is_busy(resident)
                && self.is_staying(resident, delay)
        });
        let at_stake: usize = hindered.map(|(_, resident, _)| resident.saving).sum();
        at_stake <= if is_worthy { new.saving } else { 0 }
    }

    /// Moves the oldest entry for as long as there is room, and that frees more.
    fn move_on(&mut self, delay: u32) {
        let longest = self.longest_worth_moving();
        let ahead = self.draft.capacity() / 2;
        loop {
            let Some((index, resident, runway)) = self.runways().next() else { return };
            let is_due =
                resident.state == State::Retired || runway <= longest && runway < resident.size + ahead;
            if !is_due || !self.is_staying(resident, delay) {
                return;
            }
            let reserve = self.reserve(resident, runway, delay);
            if reserve > 0 && self.room_now().0 < resident.size + reserve || !self.relocate(index) {
                return;
            }
        }
    }

    /// The room that a copy of `oldest` must leave for the successor of a value that is about to be replaced. There is
    /// none if that would slow the moves much, or stop them.
    fn reserve(&self, oldest: &Resident, runway: usize, delay: u32) -> usize {
        let leaving = self.kept().filter(|resident| !self.is_staying(resident, delay));
        let successor = leaving.map(|resident| resident.size).max().unwrap_or(0);
        let is_affordable = 4 * successor <= runway && oldest.size + successor <= runway;
        if is_affordable && oldest.state != State::Retired { successor } else { 0 }
    }

    /// Stops using an oldest entry that has no room for its copy, once refusals have cost as much as that will.
    fn break_deadlock(&mut self, missed_bytes: usize, delay: u32) {
        let Some((index, &resident, runway)) = self.runways().next() else { return };
        if runway >= resident.size || !self.is_staying(&resident, delay) {
            return;
        }
        *self.regret += missed_bytes;
        if *self.regret > resident.saving * delay as usize {
            *self.regret = 0;
            self.ring.resident(index).state = State::Retired;
        }
    }

    /// Whether it is expected to be in use for longer than a move takes.
    fn is_staying(&self, resident: &Resident, delay: u32) -> bool {
        resident.state == State::Retired || !resident.ends_within(MOVE_DELAYS * delay, self.moment)
    }
}
