//! Learns a template for each sequence of names that comes often.

use std::hash::{Hash, Hasher};

use rustc_hash::{FxHashMap, FxHasher};
use serde::{Deserialize, Serialize};

use super::common::{Common, INSERT_BITS};
use crate::compact::bits::Count;
use crate::compact::encoder_state::Draft;
use crate::compact::header::TEMPLATES;
use crate::compact::layout::{self, LITERAL, Line, MAX_TEMPLATE_LINES};
use crate::compact::table::{Column, Entry, Forecast, Stored, Template};
use crate::compact::write::Plan;
use crate::index::Absolute;
use crate::planning::forecast::Usage;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Shapes(FxHashMap<u64, Shape>);

/// One sequence of columns.
#[derive(Debug, Serialize, Deserialize)]
struct Shape {
    lines: Vec<Record>,
    usage: Usage,
    /// The variant and the insert of its template, then of the one before.
    templates: [Option<(u8, Absolute)>; 2],
    /// Bits spent on layout since a new template was last considered.
    regret: usize,
}

/// The past of one line.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Record {
    column: Column,
    latest: u8,
    /// A bit for each recent list, set where the variant changed.
    changes: u16,
    /// The likeliest variant, by majority vote.
    usual: u8,
    votes: u8,
}

/// A new template is considered once layouts have taken this many times what it would cost.
const REGRET_PER_COST: usize = 2;
/// It must then pay for itself within this many lists.
const PAYBACK_LISTS: usize = 12;
/// A variant that has been usual for long is given up after this many lists without it.
const MAX_VOTES: u8 = 5;

const MAX_SHAPES: usize = 64;

impl Shapes {
    pub(super) fn memory_bytes(&self) -> usize {
        let lines: usize = self.0.values().map(|shape| shape.lines.capacity()).sum();
        self.0.capacity() * size_of::<(u64, Shape)>() + lines * size_of::<Record>()
    }

    /// Learns from the plan's choices, and picks its template.
    #[inline]
    pub(super) fn choose(&mut self, plan: &mut Plan, draft: &mut Draft<'_>, common: &mut Common) {
        let mut hasher = FxHasher::default();
        plan.lines.extend(plan.choices.iter().map(|choice| {
            let column = choice.column.map(|(column, _)| column);
            column.hash(&mut hasher);
            let variant = choice.fit.as_ref().map_or(LITERAL, |fit| fit.slot().variant);
            Line { column, variant, never_index: false }
        }));
        if self.0.len() >= MAX_SHAPES {
            self.0.retain(|_, shape| shape.usage.idle(common.moment) < MAX_SHAPES as u32 / 2);
        }
        let shape = self.0.entry(hasher.finish()).or_insert_with(|| Shape::new(&plan.lines, common));
        shape.record(&plan.lines, common);

        let is_usable = |stored: &&Stored| {
            plan.reach.includes(stored.index)
                && common.residents[stored.cell.into()].is_usable(draft.risk.known_received, common.moment)
        };
        let templates = || draft.table().column(Column::TEMPLATES, 0).filter(is_usable);
        let own = shape.templates.iter().flatten().find_map(|&(variant, index)| {
            draft
                .table()
                .get(Column::TEMPLATES.slot(variant))
                .filter(|stored| stored.index == index && is_usable(stored))
        });
        let priced = |stored| (layout_bits(stored, &plan.lines), stored);
        let (bits, chosen) = match own {
            Some(own) => priced(Some(own)),
            None => templates()
                .map(|stored| priced(Some(stored)))
                .fold(priced(None), |best, other| if other.0 < best.0 { other } else { best }),
        };
        plan.template = chosen.map(|stored| stored.slot.variant);
        if let Some(stored) = chosen {
            common.residents[stored.cell.into()].usage.touch(common.moment);
        }

        shape.regret += bits - 1;
        let cost = INSERT_BITS + 5 * shape.lines.len();
        if shape.regret >= cost * REGRET_PER_COST {
            shape.regret = 0;
            shape.renew(bits, cost, plan, draft, common);
        }
    }
}

impl Shape {
    fn new(lines: &[Line], common: &Common) -> Self {
        let record = |line: &Line| {
            Some(Record {
                column: line.column?,
                latest: line.variant,
                changes: 0,
                usual: line.variant,
                votes: 0,
            })
        };
        let lines = lines.iter().filter_map(record).take(MAX_TEMPLATE_LINES).collect();
        Self { lines, usage: Usage::since(common.moment, 1.0), templates: [None; 2], regret: 0 }
    }

    #[inline]
    fn record(&mut self, lines: &[Line], common: &Common) {
        self.usage.touch(common.moment);
        for (record, line) in self.lines.iter_mut().zip(lines.iter().filter(|line| line.column.is_some())) {
            record.changes = record.changes << 1 | u16::from(line.variant != record.latest);
            record.latest = line.variant;
            if line.variant == record.usual {
                record.votes = (record.votes + 1).min(MAX_VOTES);
            } else if record.votes == 0 {
                record.usual = line.variant;
            } else {
                record.votes -= 1;
            }
        }
    }

    /// Inserts a new template if it would be clearly better than the one that took `bits` just now.
    fn renew(
        &mut self,
        bits: usize,
        cost: usize,
        plan: &mut Plan,
        draft: &mut Draft<'_>,
        common: &mut Common,
    ) {
        let forecast = |record: &Record| Forecast {
            column: record.column,
            variant: record.usual,
            open: record.changes != 0,
        };
        let template: Template = self.lines.iter().map(forecast).collect();
        let new_bits = Count::of(|count| layout::write_edits(&template, &plan.lines, count));
        let pending = self.templates[0].is_some_and(|(_, index)| !draft.risk.known_received.includes(index));
        if pending || bits.saturating_sub(new_bits) * PAYBACK_LISTS < cost {
            return;
        }
        let saving = Count::of(|count| layout::write_listed(&plan.lines, count));
        let entry = Entry::Template(template);
        let waits_anyway = draft.risk.is_free() || plan.reach > draft.risk.known_received;
        let Some(stored) = common.residents.admit(
            Column::TEMPLATES,
            0..TEMPLATES,
            entry,
            saving,
            self.usage,
            common.moment,
            draft,
        ) else {
            return;
        };
        self.templates = [Some((stored.slot.variant, stored.index)), self.templates[0]];
        if waits_anyway && stored.index.0 == plan.reach.0 {
            (plan.template, plan.reach) = (Some(stored.slot.variant), stored.index.required());
        }
    }
}

#[inline]
fn layout_bits(template: Option<&Stored>, lines: &[Line]) -> usize {
    Count::of(|count| match template {
        Some(Stored { entry: Entry::Template(template), .. }) => layout::write_edits(template, lines, count),
        _ => layout::write_listed(lines, count),
    })
}
