//! Carries out a policy's plan for one block, trusting none of it.

use super::state::Draft;
use crate::field::same;
use crate::index::{Absolute, InsertCount};
use crate::static_table::StaticIndex;
use crate::wire::section::{Line, Prefix, Source};
use crate::{Field, Sensitivity};

/// What one field takes from a table.
#[derive(Debug, Clone, Copy)]
enum Use {
    Whole(Source),
    Name(Source),
    Nothing,
}

/// Writes the block, and pins what it refers to.
pub(super) fn write(draft: Draft<'_>, fields: &[Field], plan: &[Option<Source>], out: &mut Vec<u8>) {
    let reach = draft.reach();
    let mut uses = Vec::with_capacity(fields.len());
    let (mut oldest, mut required) = (Absolute(u64::MAX), InsertCount::ZERO);
    for (field, &source) in fields.iter().zip(plan) {
        let used = source.and_then(|source| check(&draft, reach, field, source)).unwrap_or_else(|| {
            draft.stats.literal_fallbacks += u64::from(source.is_some());
            StaticIndex::closest(&field.name, &field.value)
                .and_then(|index| check(&draft, reach, field, Source::Static(index)))
                .unwrap_or(Use::Nothing)
        });
        if let Some(index) = used.dynamic_index() {
            (oldest, required) = (oldest.min(index), required.max(index.required()));
        }
        uses.push(used);
    }

    let base = best_base(&uses, required);
    Prefix { required, base }.write(draft.state.peer.max_entries(), out);
    for (field, &used) in fields.iter().zip(&uses) {
        let (value, never_index) = (&field.value[..], field.sensitivity == Sensitivity::NeverIndex);
        let line = match used {
            Use::Whole(source) => Line::Indexed(source),
            Use::Name(name) => Line::NameReference { name, value, never_index },
            Use::Nothing => Line::Literal { name: &field.name[..], value, never_index },
        };
        line.write(base, out);
    }

    let known = draft.state.outstanding.known_received();
    if required > known {
        let referenced = || uses.iter().filter_map(|used| used.dynamic_index());
        let unused = (known.0..required.0).any(|index| referenced().all(|used| used.0 != index));
        draft.stats.count_risk(draft.hints, unused);
    }
    if required > InsertCount::ZERO {
        draft.state.outstanding.open(draft.stream, required, oldest);
    }
}

/// As much of `source` as truly matches the field and may be referred to.
#[inline(always)]
fn check(draft: &Draft<'_>, reach: InsertCount, field: &Field, source: Source) -> Option<Use> {
    let (name, value, indexable) = match source {
        Source::Static(index) => (index.name(), index.value(), field.sensitivity != Sensitivity::NeverIndex),
        Source::Dynamic(index) => {
            let entry = draft.entry(index).filter(|_| reach.includes(index))?;
            (&entry.name[..], &entry.value[..], field.is_indexable(false))
        }
    };
    let whole = indexable && same(value, &field.value);
    same(name, &field.name).then_some(if whole { Use::Whole(source) } else { Use::Name(source) })
}

impl Use {
    fn dynamic_index(self) -> Option<Absolute> {
        match self {
            Self::Whole(Source::Dynamic(index)) | Self::Name(Source::Dynamic(index)) => Some(index),
            _ => None,
        }
    }
}

/// The Base that lets most references fit in one byte. A name reference has the least room: 15
/// entries before the Base and 7 after it, against 63 and 15 for a whole field.
fn best_base(uses: &[Use], required: InsertCount) -> InsertCount {
    let windows = || {
        uses.iter().filter_map(|used| {
            let (before, after) = if matches!(used, Use::Whole(_)) { (63, 15) } else { (15, 7) };
            used.dynamic_index().map(|index| (index.0 + 1).saturating_sub(after)..=index.0 + before)
        })
    };
    let (lowest, highest) = windows().fold((0, required.0), |(lowest, highest), window| {
        (lowest.max(*window.start()), highest.min(*window.end()))
    });
    if lowest <= highest && required.0 - highest < 127 {
        return InsertCount(highest);
    }
    let misses = |base: &u64| windows().filter(|window| !window.contains(base)).count();
    let candidates =
        windows().map(|window| *window.end()).filter(|&base| base < required.0).take(MAX_CANDIDATES);
    InsertCount([required.0].into_iter().chain(candidates).min_by_key(misses).unwrap_or(required.0))
}

/// Keeps the search for a Base linear in the length of the list.
const MAX_CANDIDATES: usize = 8;
