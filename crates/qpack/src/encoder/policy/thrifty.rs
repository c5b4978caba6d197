//! The default policy: insert what is forecast to pay, and keep it clear of the old end.

use rustc_hash::FxHashMap;

use super::ring::{Newcomer, Ring};
use super::{Absolute, Draft, Policy, Source, StaticIndex};
use crate::Field;
use crate::encoder::forecast::{Fingerprint, Habits, History, Moment, Usage};
use crate::encoder::risk::{Offer, Risk};
use crate::field::{ENTRY_OVERHEAD, is_credential};
use crate::index::InsertCount;
use crate::wire::huffman;

#[derive(Debug, Default)]
pub(crate) struct Thrifty {
    moment: Moment,
    names: FxHashMap<Fingerprint, Name>,
    history: History,
    ring: Ring,
    /// The fields of the current list that the static table does not settle.
    wishes: Vec<Wish>,
    newcomers: Vec<Newcomer>,
    offers: Vec<Offer>,
}

#[derive(Debug)]
struct Name {
    statics: &'static [StaticIndex],
    credential: bool,
    habits: Habits,
}

/// The entries that one field would like to use.
#[derive(Debug)]
struct Wish {
    position: usize,
    /// The whole field, if it is in the table or ought to be.
    whole: Option<Fingerprint>,
    /// Its name, unless the static table has it within one byte's reach.
    name: Option<Fingerprint>,
    /// Where `whole` was found.
    found: Option<Absolute>,
}

/// Beyond this, all names are learned afresh.
const MAX_NAMES: usize = 224;

impl Policy for Thrifty {
    fn plan(&mut self, fields: &[Field], draft: &mut Draft<'_>, plan: &mut [Option<Source>]) {
        if draft.capacity() < ENTRY_OVERHEAD {
            return;
        }
        self.moment = self.moment.next(draft.open_sections(), draft.is_interactive());
        let risk = draft.risk();
        self.wishes.clear();
        self.newcomers.clear();
        for (position, field) in fields.iter().enumerate() {
            plan[position] = self.observe(
                position,
                field,
                &risk,
                risk.open_sections == 0 && draft.free_bytes() > draft.capacity() / 2,
            );
        }
        let changed =
            self.ring.update(fields, &mut self.newcomers, self.moment, &risk, draft, &mut self.history);
        if changed {
            for wish in &mut self.wishes {
                wish.found = wish.whole.and_then(|whole| self.ring.find(whole));
            }
        }
        let reach = self.reach(&risk, draft);
        for wish in &self.wishes {
            let whole = wish.found.and_then(|index| self.ring.usable_copy(index, reach));
            if wish.whole.is_some() && whole.is_none() {
                draft.count_fallback();
            }
            let name = || self.ring.name_holder(wish.name?, &fields[wish.position].name, reach, draft);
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
    fn observe(&mut self, position: usize, field: &Field, risk: &Risk, spacious: bool) -> Option<Source> {
        let name_print = Fingerprint::of(&field.name);
        if self.names.len() >= MAX_NAMES {
            self.names.clear();
        }
        let name = self.names.entry(name_print).or_insert_with(|| Name {
            statics: StaticIndex::with_name(&field.name),
            credential: is_credential(&field.name),
            habits: Habits::new(field.name == ":path"),
        });
        if let Some(&index) = name.statics.iter().find(|index| index.value() == field.value) {
            return Some(Source::Static(index));
        }
        let fixed = name.statics.first().copied();
        let mut wish = Wish {
            position,
            whole: None,
            name: fixed.is_none_or(|index| index.get() >= 15).then_some(name_print),
            found: None,
        };

        if field.is_indexable(name.credential) {
            let print = name_print.and(&field.value);
            wish.found = self.ring.see(print, |usage| usage.repeat(self.moment, &mut name.habits));
            if wish.found.is_some() {
                wish.whole = Some(print);
            } else {
                let usage = self.history.see(print, self.moment, &mut name.habits);
                if let Some(newcomer) =
                    weigh(field, position, print, usage, &name.habits, fixed, risk, spacious)
                {
                    wish.whole = Some(print);
                    if self.newcomers.iter().all(|other| other.print != print) {
                        self.newcomers.push(newcomer);
                    }
                }
            }
        }
        if wish.found.is_none()
            && fixed.is_none()
            && self.ring.see(name_print, |usage| usage.touch(self.moment)).is_none()
        {
            let mut habits = Habits::new(true);
            let usage = self.history.see(name_print, self.moment, &mut habits);
            if usage.is_repeat()
                && (wish.whole.is_none() || risk.open_sections > 16)
                && self.newcomers.iter().all(|other| other.print != name_print)
            {
                let (size, saving) = (field.name.len() + ENTRY_OVERHEAD, coded_len(&field.name));
                self.newcomers.push(Newcomer::new(name_print, position, false, size, saving, usage));
            }
        }
        self.wishes.push(wish);
        fixed.map(Source::Static)
    }

    /// The inserts that this block may depend on.
    fn reach(&mut self, risk: &Risk, draft: &Draft<'_>) -> InsertCount {
        if draft.entry(draft.first_unacknowledged()).is_none() {
            return risk.known_received;
        }
        self.offers.clear();
        for wish in &self.wishes {
            let index = wish.found.or_else(|| self.ring.find(wish.name?));
            self.offers.extend(index.and_then(|index| self.ring.offer(index, risk.known_received)));
        }
        risk.reach(&self.offers)
    }
}

/// The field as a candidate for the table, if the bytes that it should save outweigh its cost.
fn weigh(
    field: &Field,
    position: usize,
    print: Fingerprint,
    usage: Usage,
    habits: &Habits,
    fixed: Option<StaticIndex>,
    risk: &Risk,
    spacious: bool,
) -> Option<Newcomer> {
    let repeats = habits.expect(&usage);
    if repeats.soon + repeats.late < 0.25 {
        return None;
    }
    let name_bytes = fixed.map_or(0, |index| usize::from(index.get() >= 15));
    let saving = coded_len(&field.value) + 1 + name_bytes;
    // An insert that its own block cannot use sends the value twice.
    let now = fixed.is_none_or(|index| !(15..63).contains(&index.get()));
    let (hits, cost) = if risk.allows(saving) {
        (repeats.soon + repeats.late, usize::from(now))
    } else {
        (repeats.late * 0.7, saving + 1)
    };
    let usage = usage.with_chance(hits);
    let rent = field.size() as f32 * if spacious { 0.05 } else { 0.25 };
    (hits * saving as f32 > cost as f32 + rent)
        .then(|| Newcomer::new(print, position, true, field.size(), saving, usage))
}

fn coded_len(text: &[u8]) -> usize {
    huffman::bit_len(text).div_ceil(8).min(text.len())
}
