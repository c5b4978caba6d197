//! Carries out a policy's plan for one block, trusting none of it.

use super::books::Draft;
use crate::field::same;
use crate::index::{Absolute, InsertCount};
use crate::static_table::StaticIndex;
use crate::wire::section::{Line, Prefix, Source};
use crate::{Field, Sensitivity};

/// Writes the block, and pins what it refers to.
pub(super) fn write(mut draft: Draft<'_>, fields: &[Field], plan: &[Option<Source>], out: &mut Vec<u8>) {
    let reach = draft.reach();
    let lines: Vec<_> =
        fields.iter().zip(plan).map(|(field, &source)| check(&mut draft, reach, field, source)).collect();

    let referenced = || lines.iter().filter_map(dynamic_index);
    let (oldest, required) = referenced()
        .fold((Absolute(u64::MAX), InsertCount::ZERO), |(oldest, required), index| {
            (oldest.min(index), required.max(index.required()))
        });
    let base = best_base(&lines, required);
    Prefix { required, base }.write(draft.books.peer.max_entries(), out);
    for line in &lines {
        line.write(base, out);
    }

    let known = draft.books.outstanding.known_received();
    if required > known {
        let unused = (known.0..required.0).any(|index| referenced().all(|used| used.0 != index));
        draft.stats.count_risk(draft.hints, unused);
    }
    if required > InsertCount::ZERO {
        draft.books.outstanding.open(draft.stream, required, oldest);
    }
}

/// The line that uses as much of `source` as truly matches the field and may be referred to.
#[inline]
fn check<'a>(
    draft: &mut Draft<'_>,
    reach: InsertCount,
    field: &'a Field,
    source: Option<Source>,
) -> Line<&'a [u8]> {
    let never_index = field.sensitivity == Sensitivity::NeverIndex;
    let held = source.and_then(|source| match source {
        Source::Static(index) => Some((source, index.name(), index.value(), !never_index)),
        Source::Dynamic(index) => {
            let entry = draft.entry(index).filter(|_| reach.includes(index))?;
            Some((source, &entry.name[..], &entry.value[..], field.is_indexable(false)))
        }
    });
    match held {
        Some((source, name, value, indexable)) if same(name, &field.name) => {
            if indexable && same(value, &field.value) {
                Line::Indexed(source)
            } else {
                Line::NameReference { name: source, value: &field.value, never_index }
            }
        }
        _ => {
            draft.stats.literal_fallbacks += u64::from(source.is_some());
            match StaticIndex::closest(&field.name, &field.value) {
                Some(index) => check(draft, reach, field, Some(Source::Static(index))),
                None => Line::Literal { name: &field.name, value: &field.value, never_index },
            }
        }
    }
}

fn dynamic_index(line: &Line<&[u8]>) -> Option<Absolute> {
    match *line {
        Line::Indexed(Source::Dynamic(index)) | Line::NameReference { name: Source::Dynamic(index), .. } => {
            Some(index)
        }
        _ => None,
    }
}

/// The Base that lets most references fit in one byte. A name reference has the least room: 15
/// entries before the Base and 7 after it, against 63 and 15 for a whole field.
fn best_base(lines: &[Line<&[u8]>], required: InsertCount) -> InsertCount {
    let windows = || {
        lines.iter().filter_map(|line| {
            let (before, after) = if matches!(line, Line::Indexed(_)) { (63, 15) } else { (15, 7) };
            dynamic_index(line).map(|index| (index.0 + 1).saturating_sub(after)..=index.0 + before)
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
