//! Bad policies, to show that the failures are real and that the bookkeeping holds regardless.

use larkwire_qpack::Field;
use larkwire_qpack::policy::{Absolute, Draft, Policy, Source, StaticIndex};
use rand::RngExt;
use rand::rngs::SmallRng;

/// Inserts every field that the table lacks, and refers to every one that it holds.
#[derive(Debug)]
pub(crate) struct Naive;

impl Policy for Naive {
    fn plan(&mut self, fields: &[Field], draft: &mut Draft<'_>, plan: &mut [Option<Source>]) {
        for (field, source) in fields.iter().zip(plan) {
            *source = find(field, draft).or_else(|| draft.insert(field).ok()).map(Source::Dynamic);
        }
    }
}

/// Changes the table at random, and proposes references that are often wrong.
#[derive(Debug)]
pub(crate) struct Reckless(pub(crate) SmallRng);

impl Policy for Reckless {
    fn plan(&mut self, fields: &[Field], draft: &mut Draft<'_>, plan: &mut [Option<Source>]) {
        let rng = &mut self.0;
        for (field, source) in fields.iter().zip(plan) {
            let oldest = draft.entries().next().map_or(0, |(index, _)| index.0);
            let any = Absolute(rng.random_range(oldest.saturating_sub(2)..oldest + 12));
            let index = match rng.random_range(0..64) {
                0 => draft.set_capacity(rng.random_range(0..=2 * draft.capacity() + 256)).ok().and(Some(any)),
                1..6 => draft.duplicate(any).ok(),
                6..10 => draft.insert_name(&field.name).ok(),
                10..16 => Some(any),
                16..28 => draft.insert(field).ok(),
                _ => find(field, draft),
            };
            let fixed = StaticIndex::new(rng.random_range(0..200)).map(Source::Static);
            *source = index.map(Source::Dynamic).or(fixed);
        }
    }
}

fn find(field: &Field, draft: &Draft<'_>) -> Option<Absolute> {
    let found =
        draft.entries().rev().find(|(_, entry)| entry.name == field.name && entry.value == field.value);
    found.map(|(index, _)| index)
}
