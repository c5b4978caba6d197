//! Decides what goes into the compact table, and what each block uses of it.
//!
//! Sizes here are in bits. No decision can break agreement: the [encoder state](super::encoder_state) checks each
//! change, and the [writer](super::write) each choice.

mod claims;
mod common;
mod generalise;
mod learner;
mod residents;
mod shapes;
mod words;

use serde::{Deserialize, Serialize};

use self::claims::Claim;
use self::common::{Common, INSERT_BITS, literal_bits};
use self::learner::Learner;
use self::shapes::Shapes;
use self::words::Words;
use super::cells::MOST_CELLS;
use super::encoder_state::{Draft, Fit};
use super::pattern::Pattern;
use super::table::{Column, ENTRY_OVERHEAD, Entry, Handle, Stored, VARIANTS};
use super::write::{Choice, Plan};
use crate::Sensitivity;
use crate::planning::forecast::{Moment, Usage};
use crate::planning::names::{Name, Names};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Policy {
    names: Names<Home>,
    common: Common,
    #[serde(skip)]
    words: Words,
    shapes: Shapes,
}

/// Where one name lives in the table, and what is being learned about its values.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Home {
    /// The entry that holds the name.
    name: Option<Handle>,
    /// The acknowledged constant that its last value was. Most fields never change, and need no search.
    constant: Option<Handle>,
    usage: Option<Usage>,
    learner: Learner,
    /// Where the name's further lines live, in a list that has more than [`COLUMN_LINES`] of them.
    annex: Option<Box<Home>>,
    /// In a name's first home: how many lines of it came before the latest, in that one's list.
    earlier_lines: u16,
}

/// The best entries for one value.
#[derive(Default)]
struct Fits {
    acknowledged: Option<Fit>,
    /// Only if it is better than `acknowledged`.
    pending: Option<Fit>,
}

/// About what it costs a block to name a variant that its template does not.
const VARIANT_BITS: usize = 5;
/// The lines of one list that share a column, as cookies do. Its other variants are for values that change.
const COLUMN_LINES: u16 = 24;
/// A name's rate is known once it has been around for so many lists.
const PROVING_LISTS: u32 = 16;

/// What all of a connection's learners may hold.
const MOST_SAMPLE_BYTES: usize = 48 * 1024;

impl Policy {
    /// The longest values are the least likely to have a pattern, so their names start afresh.
    fn limit_samples(&mut self) {
        while self.names.states_mut().map(|home| home.sample_bytes()).sum::<usize>() > MOST_SAMPLE_BYTES
            && let Some(largest) = self.names.states_mut().max_by_key(|home| home.sample_bytes())
        {
            largest.forget_samples();
        }
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.names.memory_bytes(Home::memory_bytes)
            + self.common.history.memory_bytes()
            + self.common.residents.memory_bytes()
            + self.shapes.memory_bytes()
    }

    pub(super) fn plan(&mut self, draft: &mut Draft<'_>) -> Plan {
        let (risk, fields) = (draft.risk, draft.message.fields.len());
        self.common.moment = self.common.moment.next(risk.open_sections, risk.interactive);
        self.common.history.start_list(fields);
        self.words.start_block();
        self.names.start_list(fields, |home| home.stored(draft).is_some());
        let mut bolder = Vec::new();
        let mut choices = Vec::with_capacity(fields);
        for position in 0..fields {
            choices.push(self.choose(position, draft, &mut bolder));
        }
        let reach = risk.reach(&std::mem::take(&mut self.common.offers));
        let mut plan = Plan { choices, reach, ..Plan::default() };
        for fit in bolder {
            let choice = &mut plan.choices[fit.position()];
            if plan.reach.includes(fit.index()) {
                choice.fit = Some(fit);
            } else if choice.fit.is_none() {
                draft.stats.literal_fallbacks += 1;
            }
        }
        self.shapes.choose(&mut plan, draft, &mut self.common);
        self.limit_samples();
        plan
    }

    /// Learns from one field, and returns the best that acknowledged values offer it. If an
    /// unacknowledged entry fits better, that joins the `bolder` ones.
    #[inline]
    fn choose(&mut self, position: usize, draft: &mut Draft<'_>, bolder: &mut Vec<Fit>) -> Choice {
        let (field, common) = (draft.field(position), &mut self.common);
        let name = self.names.next(&field.name);
        name.state.count_line(common.moment);
        let column = name.settle(position, draft, common);
        let Some((home, _)) = column.filter(|_| field.is_indexable(name.credential)) else {
            return Choice { column, fit: None };
        };
        if let Some(fit) =
            name.state.current().constant.and_then(|handle| draft.fit_constant(position, handle))
            && let resident = &mut common.residents[fit.cell()]
            && fit.slot().column == home
            && resident.is_usable(draft.risk.known_received, common.moment)
        {
            resident.usage.repeat(common.moment, &mut name.habits);
            return Choice { column, fit: Some(fit) };
        }
        Choice { column, fit: name.search(position, home, draft, common, &mut self.words, bolder) }
    }
}

impl Name<Home> {
    /// Tries every entry of the name's column, and inserts a better one if that should pay.
    #[inline(never)]
    fn search(
        &mut self,
        position: usize,
        home: Column,
        draft: &mut Draft<'_>,
        common: &mut Common,
        words: &mut Words,
        bolder: &mut Vec<Fit>,
    ) -> Option<Fit> {
        let (field, mut fits) = (draft.field(position), Fits::default());
        fits.try_entries(position, home, true, draft, common);
        self.state.current().constant = fits.acknowledged.as_ref().map(Fit::handle);
        if let Some(fit) = fits.best() {
            common.residents[fit.cell()].usage.repeat(common.moment, &mut self.habits);
            if fits.pending.is_none() {
                return fits.acknowledged;
            }
        }
        let is_new = fits.best().is_none();
        let public = !self.credential && field.sensitivity == Sensitivity::Normal;
        if public {
            fits.try_entries(position, home, false, draft, common);
        }
        let literal_bits = if fits.acknowledged.is_none() { literal_bits(&field.value) } else { 0 };
        if is_new {
            let full_bits = fits.best().map_or(literal_bits, Fit::bits);
            let spared = fits.best().map_or(0, |fit| {
                common.residents[fit.cell()].usage.touch(common.moment);
                words.consider(fit, draft, common)
            });
            if self.admit_whole(position, home, full_bits - spared, fits.best().is_some(), draft, common) {
                fits.try_entries(position, home, true, draft, common);
            } else if public
                && self.state.current().learner.consider(
                    position,
                    home,
                    fits.best(),
                    full_bits,
                    draft,
                    common,
                )
            {
                fits.try_entries(position, home, false, draft, common);
            }
        }
        if let Some(fit) = fits.pending {
            let saving =
                fits.acknowledged.as_ref().map_or(literal_bits, Fit::bits).saturating_sub(fit.bits());
            common.offer(fit.index(), saving);
            fits.acknowledged.iter().for_each(|fit| common.residents[fit.cell()].usage.touch(common.moment));
            bolder.push(fit);
        }
        fits.acknowledged
    }

    /// Inserts the value as it is, if it is forecast to come often enough. It takes `bits` now.
    #[inline]
    fn admit_whole(
        &mut self,
        position: usize,
        column: Column,
        bits: usize,
        fitted: bool,
        draft: &mut Draft<'_>,
        common: &mut Common,
    ) -> bool {
        let value = &draft.field(position).value;
        let Some(saving) = bits.checked_sub(VARIANT_BITS).filter(|&saving| saving > VARIANT_BITS) else {
            return false;
        };
        let usage = common.history.see(self.print.and(value), common.moment, &mut self.habits);
        let repeats = self.habits.expect(&usage);
        let usable = draft.risk.allows(saving.div_ceil(8));
        let hits = if usable { repeats.soon + repeats.late } else { repeats.late };
        if hits * (saving as f32) < INSERT_BITS as f32 {
            return false;
        }
        let cost = INSERT_BITS + if fitted { literal_bits(value) } else { bits };
        let gain = (hits + f32::from(usable)) * saving as f32;
        gain > cost as f32 + common.residents.rent(value.len(), draft) && {
            let entry = Entry::Value(Pattern::constant(value));
            if usage.is_proven() {
                let claim = Claim { bytes: entry.size(), gain: saving as f32 * usage.rate(common.moment) };
                common.residents.make_way(column, claim, common.moment, draft);
            }
            let admitted = common
                .residents
                .admit(column, 1..VARIANTS, entry, saving, usage.with_chance(hits), common.moment, draft)
                .is_some();
            draft.stats.literal_fallbacks += u64::from(!admitted && !fitted);
            admitted
        }
    }
}

impl Home {
    fn sample_bytes(&self) -> usize {
        self.learner.memory_bytes() + self.annex.as_ref().map_or(0, |annex| annex.sample_bytes())
    }

    fn forget_samples(&mut self) {
        self.learner = Learner::default();
        if let Some(annex) = &mut self.annex {
            annex.forget_samples();
        }
    }

    fn memory_bytes(&self) -> usize {
        self.learner.memory_bytes()
            + self.annex.as_ref().map_or(0, |annex| size_of::<Self>() + annex.memory_bytes())
    }

    #[inline]
    fn count_line(&mut self, moment: Moment) {
        let is_same_list = self.usage.is_some_and(|usage| usage.idle(moment) == 0);
        self.earlier_lines = if is_same_list { (self.earlier_lines + 1).min(MOST_CELLS as u16) } else { 0 };
    }

    /// The home of the latest line.
    #[inline]
    fn current(&mut self) -> &mut Self {
        (0..self.earlier_lines / COLUMN_LINES).fold(self, |home, _| home.annex.get_or_insert_default())
    }

    #[inline]
    fn stored<'a>(&self, draft: &'a Draft<'_>) -> Option<&'a Stored> {
        draft.table().find(self.name?)
    }
}

impl Name<Home> {
    /// The name's column and entry, which it is given if it has none and deserves one.
    #[inline]
    fn settle(
        &mut self,
        position: usize,
        draft: &mut Draft<'_>,
        common: &mut Common,
    ) -> Option<(Column, Handle)> {
        let home = self.state.current();
        let first_sight = home.usage.is_none();
        let usage = home.usage.get_or_insert(Usage::since(common.moment, 1.0));
        usage.touch(common.moment);
        let usage = *usage;
        let stored = match home.stored(draft) {
            Some(stored) => stored,
            // Most names stay, so while there is room they need not prove it.
            None if first_sight && draft.table().free_bytes() < draft.table().capacity() / 8 => return None,
            None => {
                let handle = self.admit_name(position, usage, draft, common)?;
                self.state.current().name = Some(handle);
                draft.table().find(handle)?
            }
        };
        let resident = &mut common.residents[stored.cell.into()];
        resident.usage = usage;
        if !resident.is_usable(draft.risk.known_received, common.moment) {
            return None;
        }
        if !draft.risk.known_received.includes(stored.index) {
            common.offer(stored.index, literal_bits(&draft.field(position).name));
        }
        Some((stored.slot.column, stored.handle()))
    }

    #[cold]
    fn admit_name(
        &mut self,
        position: usize,
        usage: Usage,
        draft: &mut Draft<'_>,
        common: &mut Common,
    ) -> Option<Handle> {
        let (name, moment) = (&draft.field(position).name, common.moment);
        let (entry, saving) = (Entry::name(name), literal_bits(name));
        let claim = (usage.age(moment) >= PROVING_LISTS).then(|| {
            let own = Claim { bytes: entry.size(), gain: saving as f32 * usage.rate(moment) };
            self.with_value(own, position, draft, common)
        });
        let column = common.residents.vacant_column(claim, moment, draft)?;
        claim.into_iter().for_each(|claim| common.residents.make_way(column, claim, moment, draft));
        common.residents.admit(column, 0..1, entry, saving, usage, moment, draft).map(Stored::handle)
    }

    /// Adds a proven value's claim to its name's, since no value has an entry without one.
    fn with_value(&mut self, name: Claim, position: usize, draft: &Draft<'_>, common: &mut Common) -> Claim {
        let field = draft.field(position);
        let usage = (field.is_indexable(self.credential))
            .then(|| common.history.see(self.print.and(&field.value), common.moment, &mut self.habits));
        usage.filter(Usage::is_proven).map_or(name, |usage| Claim {
            bytes: name.bytes + ENTRY_OVERHEAD + field.value.len(),
            gain: name.gain + literal_bits(&field.value) as f32 * usage.rate(common.moment),
        })
    }
}

impl Fits {
    #[inline]
    fn best(&self) -> Option<&Fit> {
        self.pending.as_ref().or(self.acknowledged.as_ref())
    }

    /// Tries the column's constants, or else its patterns.
    #[inline]
    fn try_entries(
        &mut self,
        position: usize,
        column: Column,
        constants: bool,
        draft: &mut Draft<'_>,
        common: &Common,
    ) {
        let (known, value) = (draft.risk.known_received, &draft.field(position).value);
        let wanted = |stored: &Stored| {
            matches!(&stored.entry, Entry::Value(pattern) if pattern.is_constant() == constants)
                && common.residents[stored.cell.into()].is_usable(known, common.moment)
        };
        // A pattern that is little more than one hole can be worse than a literal.
        let worst = 6 * value.len() + INSERT_BITS;
        draft.fit(position, column, wanted, |fit| {
            let best = if known.includes(fit.index()) { &mut self.acknowledged } else { &mut self.pending };
            if fit.bits() < best.as_ref().map_or(worst, Fit::bits) {
                *best = Some(fit);
            }
        });
        self.pending
            .take_if(|pending| self.acknowledged.as_ref().is_some_and(|fit| fit.bits() <= pending.bits()));
    }
}
