//! Inserts that make the contents of a hole cheap: words, such as the trace ID of a burst, and
//! minting keys.

use super::common::{Common, INSERT_BITS};
use crate::compact::encoder_state::{Draft, Fit};
use crate::compact::id::{Echoes, FIRST_COUNTER_SCALE};
use crate::compact::pattern::{Content, Hole, MIN_WORD_BYTES, Pattern};
use crate::compact::table::{Column, Entry, Stored, VARIANTS};
use crate::planning::forecast::{Fingerprint, Habits, Usage};

#[derive(Debug, Default)]
pub(super) struct Words {
    /// The identifiers of the current block so far.
    echoes: Echoes,
    key_considered: bool,
}

/// About what an echo, a word or a counter takes.
const REFERENCE_BITS: usize = 8;
/// A key is inserted again, with a later base, once counters are this far from it.
const REBASE_DISTANCE: u64 = 1 << FIRST_COUNTER_SCALE;
/// Counters only rise, so a base starts ahead of them.
const BASE_LEAD: u64 = REBASE_DISTANCE / 2;

impl Words {
    pub(super) fn start_block(&mut self) {
        *self = Self::default();
    }

    /// Looks at the holes of a value, and returns how many bits need not be sent.
    #[inline]
    pub(super) fn consider(&mut self, fit: &Fit, draft: &mut Draft<'_>, common: &mut Common) -> usize {
        let value = &draft.field(fit.position()).value;
        let mut spared = 0;
        for hole in 0..draft.contents(fit).len() {
            let content = draft.contents(fit)[hole].clone();
            let text = &value[content.range.clone()];
            let echoed = match content.hole {
                Hole::Id(form) => {
                    let echoed = self.echoes.find(content.number, form).is_some();
                    self.echoes.push(content.number, form);
                    echoed
                }
                hole if hole.is_wordy_run() && text.len() >= MIN_WORD_BYTES => false,
                _ => continue,
            };
            let saving = content.fresh_bits(value).saturating_sub(REFERENCE_BITS);
            if echoed
                || self.is_minted(&content, saving, draft, common)
                || is_word(fit, hole, &content, saving, draft, common)
            {
                spared += saving;
            }
        }
        spared
    }

    #[inline]
    fn is_minted(
        &mut self,
        content: &Content,
        saving: usize,
        draft: &mut Draft<'_>,
        common: &mut Common,
    ) -> bool {
        let (Hole::Id(form), Some(minter)) = (content.hole, draft.message.minter) else { return false };
        let Some(counter) = draft.counter_of(content.number, form) else { return false };
        let keys = || {
            draft.table().column(Column::KEYS, 0).filter_map(|stored| match stored.entry {
                Entry::Key(key, base) if key == minter.key() => Some((stored, base)),
                _ => None,
            })
        };
        let known = draft.risk.known_received;
        let acknowledged = keys().any(|(stored, _)| known.includes(stored.index));
        let newest = keys()
            .max_by_key(|(stored, _)| stored.index)
            .map(|(stored, base)| (stored.index, stored.cell, base));
        let first = !std::mem::replace(&mut self.key_considered, true);
        if let Some((index, cell, _)) = newest {
            common.residents[cell.into()].usage.touch(common.moment);
            if !acknowledged {
                common.offer(index, saving);
            }
        }
        if first && newest.is_none_or(|(.., base)| counter.saturating_sub(base) > REBASE_DISTANCE) {
            let (entry, usage) =
                (Entry::Key(minter.key(), counter + BASE_LEAD), Usage::since(common.moment, 1.0));
            let inserted =
                common.residents.admit(Column::KEYS, 0..2, entry, saving, usage, common.moment, draft);
            if let Some(&Stored { index, .. }) = inserted.filter(|_| !acknowledged) {
                common.offer(index, saving);
            }
        }
        true
    }
}

/// Whether the content is in the table, where it is put now if it is forecast to repeat.
#[inline]
fn is_word(
    fit: &Fit,
    hole: usize,
    content: &Content,
    saving: usize,
    draft: &mut Draft<'_>,
    common: &mut Common,
) -> bool {
    let (value, moment) = (&draft.field(fit.position()).value, common.moment);
    let text = &value[content.range.clone()];
    let found = draft.words(content, value).next().map(|stored| (stored.index, usize::from(stored.cell)));
    let held = found.map(|(_, cell)| common.residents[cell].usage);
    let habits = &mut common.residents[fit.cell()].hole_habits;
    if habits.len() <= hole {
        habits.resize_with(hole + 1, || Habits::new(true));
    }
    let index = if let Some(((index, cell), mut usage)) = found.zip(held) {
        usage.repeat(moment, &mut habits[hole]);
        common.residents[cell].usage = usage;
        index
    } else {
        let usage = common.history.see(Fingerprint::of(text), moment, &mut habits[hole]);
        let repeats = habits[hole].expect(&usage);
        let usable = draft.risk.allows(saving / 8);
        let hits = if usable { repeats.soon + repeats.late } else { repeats.late };
        let cost = INSERT_BITS + 2 * REFERENCE_BITS + if usable { 0 } else { saving };
        if hits * saving as f32 <= cost as f32 + common.residents.rent(text.len(), draft) {
            return false;
        }
        let entry = match content.hole {
            Hole::Id(_) => Entry::Id(content.number.to_be_bytes()),
            _ => Entry::Value(Pattern::constant(text)),
        };
        match common.residents.admit(
            Column::WORDS,
            0..VARIANTS,
            entry,
            saving,
            usage.with_chance(hits),
            moment,
            draft,
        ) {
            Some(stored) => stored.index,
            None => return false,
        }
    };
    if !draft.risk.known_received.includes(index) {
        common.offer(index, saving);
    }
    true
}
