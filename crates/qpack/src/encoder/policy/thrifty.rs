//! The default policy: insert what is forecast to pay, and keep it clear of the old end.

use super::circulation::{Flood, Lifetime};
use super::ring::{Resident, Ring};
use super::upkeep::{Newcomer, Upkeep};
use super::{Absolute, Draft, Policy, Source, StaticIndex};
use crate::Field;
use crate::field::{ENTRY_OVERHEAD, same};
use crate::planning::forecast::{Fingerprint, Habits, History, Moment, Usage};
use crate::planning::names::{Name, Names};
use crate::planning::risk::{Offer, Risk, TOKEN_BYTES};
use crate::wire::huffman;

/// What an insert must save for each byte of table that it takes, beyond its own cost.
const RENT: f32 = 0.3;
/// The same while nothing is in flight and half of the table is free.
const SPACIOUS_RENT: f32 = 0.05;
/// An insert that its own block cannot use sends the value twice, so its forecast is trusted less.
const CAUTION: f32 = 0.7;
/// A value that is expected again less often than this is not worth weighing.
const LEAST_REPEATS: f32 = 0.1;
/// How often the table is looked over when nothing asks for room, in lists.
const REVIEW_INTERVAL: u32 = 8;
/// With more blocks in flight than this, a value may wait long for room, so its name goes in too.
const LONG_LAG: u32 = 16;
/// The static indices that fit in the first byte of a literal, and in that of an insert.
const SHORT_INDICES: (u64, u64) = (15, 63);

#[derive(Debug, Default)]
pub(crate) struct Thrifty {
    moment: Moment,
    flood: Flood,
    names: Names<Latest>,
    history: History,
    ring: Ring,
    regret: usize,
    /// The last list changed the table, so this one may be able to carry on.
    unsettled: bool,
    /// The fields of the current list that the static table does not settle.
    wishes: Vec<Wish>,
    newcomers: Vec<Newcomer>,
    offers: Vec<Offer>,
}

/// What is known of a name's last value.
#[derive(Debug, Default)]
struct Latest {
    /// The entry that it was found in.
    found: Option<Absolute>,
    lifetime: Lifetime,
}

/// The entries that one field would like to use.
#[derive(Debug)]
struct Wish {
    position: usize,
    /// The whole field, if it is in the table or ought to be.
    whole: Option<Fingerprint>,
    /// Where that was found.
    found: Option<Absolute>,
    /// Its name, unless the static table has it within one byte's reach.
    name: Option<Fingerprint>,
}

impl Policy for Thrifty {
    fn memory_bytes(&self) -> usize {
        self.names.memory_bytes(|_| 0) + self.history.memory_bytes()
    }

    fn plan(&mut self, fields: &[Field], draft: &mut Draft<'_>, plan: &mut [Option<Source>]) {
        if draft.capacity() < ENTRY_OVERHEAD {
            return;
        }
        let risk = draft.risk();
        self.moment = self.moment.next(risk.open_sections, risk.interactive);
        self.flood.see(self.moment);
        self.names.start_list(fields.len(), |_| false);
        self.history.start_list(fields.len());
        self.wishes.clear();
        self.newcomers.clear();
        for (position, field) in fields.iter().enumerate() {
            plan[position] = self.observe(position, field, &risk, draft).map(Source::Static);
        }
        if self.unsettled || !self.newcomers.is_empty() || self.moment.now.is_multiple_of(REVIEW_INTERVAL) {
            self.change_table(fields, risk, draft);
        }

        self.offers.clear();
        if !risk.known_received.includes(Absolute(self.ring.end().0.saturating_sub(1))) {
            let wanted =
                self.wishes.iter().filter_map(|wish| wish.found.or_else(|| self.ring.find(wish.name?)));
            self.offers.extend(wanted.filter_map(|index| self.ring.offer(index, risk.known_received)));
        }
        let reach = risk.reach(&self.offers);
        for wish in &self.wishes {
            let whole = wish.found.and_then(|index| self.ring.usable_copy(index, reach));
            if wish.whole.is_some() && whole.is_none() {
                draft.count_fallback();
            }
            let name = || {
                let own = self.ring.find(wish.name?).and_then(|index| self.ring.usable_copy(index, reach));
                own.or_else(|| self.ring.namesake(&fields[wish.position].name, reach, draft))
            };
            if let Some(index) = whole.or_else(name) {
                plan[wish.position] = Some(Source::Dynamic(index));
            }
        }
    }
}

impl Thrifty {
    /// Learns from a field, notes what it wants of the dynamic table, and returns what the static
    /// table offers.
    #[inline]
    fn observe(
        &mut self,
        position: usize,
        field: &Field,
        risk: &Risk,
        draft: &Draft<'_>,
    ) -> Option<StaticIndex> {
        let (name, moment) = (self.names.next(&field.name), self.moment);
        if let Some(&index) = name.statics.iter().find(|index| same(index.value(), &field.value)) {
            return Some(index);
        }
        let fixed = name.statics.first().copied();
        let far = fixed.is_none_or(|index| index.get() >= SHORT_INDICES.0);
        let mut wish = Wish { position, whole: None, found: None, name: far.then_some(name.print) };

        if field.is_indexable(name.credential) {
            // Comparing with the last value is quicker than hashing a token and looking it up.
            let unchanged = name
                .state
                .found
                .filter(|&index| draft.entry(index).is_some_and(|entry| same(&entry.value, &field.value)));
            let print;
            (print, wish.found) = match unchanged.and_then(|index| self.ring.newest_copy(index)) {
                Some((index, resident)) => (resident.print, Some(index)),
                None => {
                    let print = name.print.and(&field.value);
                    (print, self.ring.find(print))
                }
            };
            name.state.found = wish.found;
            if let Some(index) = wish.found {
                let usage = &mut self.ring.resident(index).usage;
                usage.repeat(moment, &mut name.habits);
                name.state.lifetime.see(usage, moment);
                wish.whole = Some(print);
            } else {
                let usage = self.history.see(print, moment, &mut name.habits);
                name.state.lifetime.see(&usage, moment);
                if let Some(resident) = weigh(field, print, usage, name, risk, draft) {
                    let resident = Resident { lifetime: name.state.lifetime.last(), ..resident };
                    wish.whole = Some(print);
                    self.welcome(Newcomer { position, whole: true, resident });
                }
            }
        }
        if let Some(print) = wish.name.filter(|_| wish.found.is_none() && fixed.is_none()) {
            self.observe_name(print, field, &wish);
        }
        self.wishes.push(wish);
        fixed
    }

    /// A name whose values travel as literals gets an entry of its own, the second time.
    fn observe_name(&mut self, print: Fingerprint, field: &Field, wish: &Wish) {
        if let Some(index) = self.ring.find(print) {
            return self.ring.resident(index).usage.touch(self.moment);
        }
        let usage = self.history.see(print, self.moment, &mut Habits::new(true));
        if usage.is_repeat() && (wish.whole.is_none() || self.moment.lag > LONG_LAG) {
            let resident =
                Resident::new(print, field.name.len() + ENTRY_OVERHEAD, coded_len(&field.name), usage);
            self.welcome(Newcomer { position: wish.position, whole: false, resident });
        }
    }

    fn welcome(&mut self, newcomer: Newcomer) {
        let is_new =
            |others: &[Newcomer]| others.iter().all(|other| other.resident.print != newcomer.resident.print);
        if self.newcomers.len() < MAX_NEWCOMERS && is_new(&self.newcomers) {
            self.newcomers.push(newcomer);
        }
    }

    fn change_table(&mut self, fields: &[Field], risk: Risk, draft: &mut Draft<'_>) {
        let end = self.ring.end();
        let new_token = risk.room > 0 && self.newcomers.iter().any(|new| new.resident.saving >= TOKEN_BYTES);
        let Self { ring, history, regret, moment, .. } = self;
        let (first_pinned, may_wait) = (draft.first_pinned(), risk.is_free() || new_token);
        let upkeep = Upkeep { ring, draft, history, regret, moment: *moment, risk, first_pinned, may_wait };
        match self.flood.delay() {
            Some(delay) => upkeep.circulate(delay, fields, &mut self.newcomers),
            None => upkeep.run(fields, &mut self.newcomers),
        }
        self.unsettled = self.ring.end() > end;
        for wish in self.wishes.iter_mut().filter(|_| self.unsettled) {
            wish.found = wish.whole.and_then(|whole| self.ring.find(whole));
        }
    }
}

/// Keeps the work for a list linear in its length.
const MAX_NEWCOMERS: usize = 64;

/// The field as a candidate for the table, if the bytes that it should save outweigh its cost.
#[inline]
fn weigh<T>(
    field: &Field,
    print: Fingerprint,
    usage: Usage,
    name: &Name<T>,
    risk: &Risk,
    draft: &Draft<'_>,
) -> Option<Resident> {
    let repeats = name.habits.expect(&usage);
    let spacious = risk.open_sections == 0 && draft.free_bytes() > draft.capacity() / 2;
    let rent = field.size() as f32 * if spacious { SPACIOUS_RENT } else { RENT };
    let most = repeats.soon + repeats.late;
    if most < LEAST_REPEATS || most * (field.value.len() + 2) as f32 <= rent {
        return None;
    }
    let index = name.statics.first().map_or(0, |index| index.get());
    let saving = coded_len(&field.value) + 1 + usize::from(index >= SHORT_INDICES.0);
    let (hits, cost) = match risk.allows(saving) {
        true => (most, usize::from(!(SHORT_INDICES.0..SHORT_INDICES.1).contains(&index))),
        false => (repeats.late * CAUTION, saving + 1),
    };
    (hits * saving as f32 > cost as f32 + rent)
        .then(|| Resident::new(print, field.size(), saving, usage.with_chance(hits)))
}

fn coded_len(text: &[u8]) -> usize {
    huffman::bit_len(text).div_ceil(8).min(text.len())
}
