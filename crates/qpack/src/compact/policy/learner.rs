//! Learns the patterns of one name from its recent values.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::claims::Claim;
use super::common::{Common, INSERT_BITS};
use super::generalise::{Outline, generalise};
use crate::compact::bits::Count;
use crate::compact::encoder_state::{Draft, Fit};
use crate::compact::literal;
use crate::compact::pattern::Pattern;
use crate::compact::table::{Column, Entry, VARIANTS};
use crate::planning::forecast::Usage;

/// How many values of each kind are learned from.
const KEPT_SAMPLES: usize = 8;
/// A pattern has proved itself once so many values went as literals for want of it.
const PROVING_SAMPLES: usize = 6;
/// How many times over a pattern is expected to repeat what it would have saved on the samples:
/// one that betters another, and one for values that have none.
const HIT_HORIZON: f32 = 1.5;
const MISS_HORIZON: f32 = 16.0;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Learner {
    /// Values that fitted no pattern, and values that did. They are kept apart so that a burst of
    /// one kind does not push out a rare value of the other.
    misses: Samples,
    hits: Samples,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Samples {
    /// Oldest first.
    recent: VecDeque<Sample>,
    bytes: u16,
    /// Values since the last attempt to learn.
    waited: u8,
    /// How many to wait for. It doubles with each attempt that finds nothing, which keeps the
    /// cost of learning small beside that of encoding.
    patience: u8,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Sample {
    value: Vec<u8>,
    /// What it took to send.
    bits: usize,
    seen: u32,
    outline: Option<Outline>,
}

/// The fewest and the most values between two attempts to learn.
const HIT_PATIENCE: (u8, u8) = (4, 48);
const MISS_PATIENCE: (u8, u8) = (0, 1);
const MAX_SAMPLE_BYTES: usize = 2048;

impl Learner {
    pub(super) fn memory_bytes(&self) -> usize {
        self.misses.memory_bytes() + self.hits.memory_bytes()
    }

    /// Takes a value that costs `bits` with the best pattern so far, or as a literal. Returns
    /// whether a better pattern was inserted.
    #[inline]
    pub(super) fn consider(
        &mut self,
        position: usize,
        column: Column,
        fit: Option<&Fit>,
        bits: usize,
        draft: &mut Draft<'_>,
        common: &mut Common,
    ) -> bool {
        let field = draft.field(position);
        if field.value.len() > MAX_SAMPLE_BYTES {
            return false;
        }
        let hit = fit.is_some();
        let samples = if hit { &mut self.hits } else { &mut self.misses };
        samples.push(&field.value, bits, common.moment.now);
        if samples.waited <= samples.patience {
            return false;
        }
        let learned = self.attempt(hit, &field.name, column, draft, common);
        let (samples, (least, most)) =
            if hit { (&mut self.hits, HIT_PATIENCE) } else { (&mut self.misses, MISS_PATIENCE) };
        samples.waited = 0;
        samples.patience = if learned { least } else { (2 * samples.patience + 1).clamp(least, most) };
        learned
    }

    /// Generalises the latest value with those that look like it, and inserts the pattern if it
    /// would have saved enough on them.
    fn attempt(
        &mut self,
        hit: bool,
        name: &[u8],
        column: Column,
        draft: &mut Draft<'_>,
        common: &mut Common,
    ) -> bool {
        let moment = common.moment;
        for sample in self.misses.recent.iter_mut().chain(&mut self.hits.recent) {
            sample.outline.get_or_insert_with(|| Outline::of(&sample.value));
        }
        let latest = if hit { &self.hits } else { &self.misses }.recent.back();
        let Some(outline) = latest.and_then(|sample| sample.outline) else { return false };
        let group = |alike: fn(Outline, Outline) -> bool| {
            let all = self.misses.recent.iter().filter(|_| !hit).chain(&self.hits.recent);
            let mut group: Vec<_> =
                all.filter(|sample| sample.outline.is_some_and(|other| alike(outline, other))).collect();
            group.sort_by_key(|sample| std::cmp::Reverse(moment.since(sample.seen)));
            group.windows(2).any(|pair| pair[0].value != pair[1].value).then_some(group)
        };
        let Some(group) = group(Outline::same_words).or_else(|| group(Outline::same_delimiters)) else {
            return false;
        };
        let Some(pattern) =
            generalise(&group.iter().map(|sample| &sample.value[..]).collect::<Vec<_>>(), draft.message.time)
        else {
            return false;
        };

        let contents = &mut Vec::new();
        let new_bits: Vec<_> = group.iter().map(|sample| pattern.capture(&sample.value, contents)).collect();
        let saved: usize =
            group.iter().zip(&new_bits).filter_map(|(sample, &bits)| sample.bits.checked_sub(bits?)).sum();
        let gain = saved as f32 * if hit { HIT_HORIZON } else { MISS_HORIZON };
        let cost = || INSERT_BITS + Count::of(|count| literal::write_pattern(name, &pattern, count));
        let entry = Entry::Value(pattern.clone());
        if gain < INSERT_BITS as f32 || gain < cost() as f32 + common.residents.rent(entry.size(), draft) {
            return false;
        }
        let same = |entry: &Entry| matches!(entry, Entry::Value(other) if pattern.is_rebase_of(other));
        let replaced: Vec<_> = draft
            .table()
            .column(column, 1)
            .filter(|stored| same(&stored.entry))
            .map(|stored| (stored.index, usize::from(stored.cell)))
            .collect();
        if replaced.iter().any(|&(index, _)| !draft.risk.known_received.includes(index)) {
            return false;
        }
        let habits = replaced.first().map(|&(_, cell)| common.residents[cell].hole_habits.clone());
        let saving = super::literal_bits(&group[0].value).saturating_sub(new_bits[0].unwrap_or(0));
        let usage = Usage::since(moment, moment.since(group[0].seen) as f32 / (group.len() - 1) as f32);
        if !hit && group.len() >= PROVING_SAMPLES {
            let claim = Claim { bytes: entry.size(), gain: saving as f32 * usage.rate(moment) };
            common.residents.make_way(column, claim, moment, draft);
        }
        let Some(stored) = common.residents.admit(column, 1..VARIANTS, entry, saving, usage, moment, draft)
        else {
            return false;
        };
        let (index, cell) = (stored.index, usize::from(stored.cell));
        common.residents[cell].hole_habits = habits.unwrap_or_default();
        for (_, old) in replaced.into_iter().filter(|&(_, old)| old != cell) {
            common.residents[old].successor = Some(index);
        }
        self.reprice(&pattern);
        true
    }

    /// Values that the new pattern serves must not argue for another.
    fn reprice(&mut self, pattern: &Pattern) {
        for sample in self.misses.recent.iter_mut().chain(&mut self.hits.recent) {
            sample.bits = pattern
                .capture(&sample.value, &mut Vec::new())
                .map_or(sample.bits, |bits| bits.min(sample.bits));
        }
    }
}

impl Samples {
    /// A buffer that is used again may be longer than its value, and an allocator rounds each up.
    fn memory_bytes(&self) -> usize {
        self.recent.capacity() * size_of::<Sample>() + usize::from(self.bytes) * 3 / 2
    }

    #[inline]
    fn push(&mut self, value: &[u8], bits: usize, seen: u32) {
        let mut buffer = Vec::new();
        while (self.recent.len() >= KEPT_SAMPLES
            || usize::from(self.bytes) + value.len() > 2 * MAX_SAMPLE_BYTES)
            && let Some(oldest) = self.recent.pop_front()
        {
            self.bytes -= oldest.value.len() as u16;
            buffer = oldest.value;
        }
        value.clone_into(&mut buffer);
        buffer.shrink_to(2 * value.len());
        // Most names only ever have one value.
        self.recent.reserve_exact(1);
        self.recent.push_back(Sample { value: buffer, bits, seen, outline: None });
        self.bytes += value.len() as u16;
        self.waited += 1;
    }
}
