//! Carries out the policy's plan for one compact block, trusting none of it.

use super::bits::{BitWriter, Sink};
use super::encoder_state::{Draft, Fit, Pins};
use super::header::{Form, Header, MARK, TEMPLATES};
use super::id::{Echoes, FIRST_COUNTER_SCALE, IdForm, NEXT_COUNTER_SCALE, Origin};
use super::layout::{self, LITERAL, Line};
use super::literal;
use super::pattern::{Content, Hole};
use super::table::{Column, Entry, Handle, Slot, Stored};
use crate::Sensitivity;
use crate::field::same;
use crate::index::InsertCount;

/// What the policy proposes for one block.
#[derive(Debug, Default)]
pub(super) struct Plan {
    /// For each field, the column with its name and the entry that its value fits.
    pub(super) choices: Vec<Choice>,
    pub(super) template: Option<u8>,
    /// The inserts that the block may depend on.
    pub(super) reach: InsertCount,
    pub(super) lines: Vec<Line>,
    /// How each hole's content is sent, in order.
    pub(super) sources: Vec<Source>,
}

#[derive(Debug, Clone, Default)]
pub(super) struct Choice {
    /// With the entry that holds its name.
    pub(super) column: Option<(Column, Handle)>,
    pub(super) fit: Option<Fit>,
}

#[derive(Debug, Clone, Copy)]
pub(super) enum Source {
    Fresh,
    Echo(usize),
    Word(u8),
    /// The variant of the key if this is the block's first, and the counter's difference.
    Minted(Option<u8>, i64),
}

/// Writes the block, and pins what it uses. The header comes first but depends on all the rest, so
/// everything is settled before a bit is written.
pub(super) fn block(draft: Draft<'_>, plan: &mut Plan, out: &mut Vec<u8>) {
    let mut uses = Uses {
        reach: plan.reach.min(draft.reach()),
        draft: &draft,
        pins: Pins::default(),
        waits_for: 0,
        counter: None,
    };
    uses.settle_lines(plan);
    uses.settle_holes(plan);
    let template = plan.template.filter(|&variant| variant < TEMPLATES).and_then(|variant| {
        let Entry::Template(template) = uses.entry(Column::TEMPLATES.slot(variant))? else { return None };
        Some((variant, template))
    });
    let Uses { pins, waits_for, .. } = uses;

    let known = draft.risk.known_received;
    if known == InsertCount::ZERO {
        out.extend(MARK);
    }
    let mut bits = BitWriter::new(out);
    let listed = if pins.cells.is_empty() { Form::Detached } else { Form::Listed };
    Header { form: template.map_or(listed, |(variant, _)| Form::Template(variant)), required: pins.required }
        .write(&mut bits);
    match template {
        Some((_, template)) => layout::write_edits(template, &plan.lines, &mut bits),
        None => layout::write_listed(&plan.lines, &mut bits),
    }
    write_contents(&draft, plan, &mut bits);
    bits.finish();

    if pins.required > known {
        draft.stats.count_risk(draft.message.hints, waits_for < pins.required.0 - known.0);
    }
    if !pins.cells.is_empty() {
        draft.state.outstanding.open(draft.message.stream, pins.required, pins);
    }
}

fn write_contents(draft: &Draft<'_>, plan: &Plan, out: &mut impl Sink) {
    let (mut sources, mut echoes, mut minting) = (plan.sources.iter(), Echoes::default(), false);
    for (field, choice) in draft.message.fields.iter().zip(&plan.choices) {
        if choice.column.is_none() {
            literal::write_name(&field.name, out);
        }
        let Some(fit) = &choice.fit else {
            literal::write_value(&field.name, &field.value, out);
            continue;
        };
        for (content, &source) in draft.contents(fit).iter().zip(&mut sources) {
            match (source, content.hole) {
                (Source::Echo(index), Hole::Id(form)) => {
                    Origin::Echo.write(minting, out);
                    echoes.write(index, content.number, form, out);
                }
                (Source::Word(variant), hole) => {
                    if hole.is_wordy_run() {
                        out.flag(true)
                    } else {
                        Origin::Word.write(minting, out)
                    }
                    out.golomb(variant.into(), 1);
                }
                (Source::Minted(Some(key), difference), _) => {
                    Origin::Minted.write(std::mem::replace(&mut minting, true), out);
                    out.put(key.into(), 1);
                    out.near(difference, FIRST_COUNTER_SCALE);
                }
                (Source::Minted(None, difference), _) => {
                    Origin::Minted.write(minting, out);
                    out.flag(difference != 1);
                    if difference != 1 {
                        out.near(difference, NEXT_COUNTER_SCALE);
                    }
                }
                _ => content.write_fresh(&field.value, minting, out),
            }
            if let Hole::Id(form) = content.hole {
                echoes.push(content.number, form);
            }
        }
    }
}

/// The entries that a block uses.
struct Uses<'a, 'b> {
    draft: &'a Draft<'b>,
    reach: InsertCount,
    pins: Pins,
    /// How many of them are unacknowledged.
    waits_for: u64,
    /// The latest minted identifier's counter.
    counter: Option<u64>,
}

impl<'a> Uses<'a, '_> {
    /// Drops each choice that is not true of the table as it now stands, or is out of reach.
    fn settle_lines(&mut self, plan: &mut Plan) {
        let table = self.draft.table();
        plan.choices.resize(self.draft.message.fields.len(), Choice::default());
        plan.lines.clear();
        for (position, (field, choice)) in self.draft.message.fields.iter().zip(&mut plan.choices).enumerate()
        {
            choice.column = choice.column.filter(|&(column, name)| {
                table.find(name).is_some_and(|stored| {
                    stored.slot == column.name()
                        && matches!(&stored.entry, Entry::Name(name) if same(name, &field.name))
                        && self.take(stored)
                })
            });
            let column = choice.column.map(|(column, _)| column);
            let valid = choice.fit.as_ref().is_some_and(|fit| {
                fit.position() == position
                    && Some(fit.slot().column) == column
                    && table.find(fit.handle()).is_some_and(|stored| self.take(stored))
            });
            if !valid {
                choice.fit = None;
            }
            plan.lines.push(Line {
                column,
                variant: choice.fit.as_ref().map_or(LITERAL, |fit| fit.slot().variant),
                never_index: field.sensitivity == Sensitivity::NeverIndex,
            });
        }
    }

    fn settle_holes(&mut self, plan: &mut Plan) {
        let (draft, mut echoes) = (self.draft, Echoes::default());
        plan.sources.reserve(plan.choices.len());
        for fit in plan.choices.iter().filter_map(|choice| choice.fit.as_ref()) {
            let value = &draft.field(fit.position()).value;
            for content in draft.contents(fit) {
                let source = match content.hole {
                    Hole::Id(form) => {
                        let echo = echoes.find(content.number, form).map(Source::Echo);
                        echoes.push(content.number, form);
                        echo.or_else(|| self.word(content, value))
                            .or_else(|| self.minted(content.number, form))
                    }
                    hole if hole.is_wordy_run() => self.word(content, value),
                    _ => None,
                };
                plan.sources.push(source.unwrap_or(Source::Fresh));
            }
        }
    }

    fn word(&mut self, content: &Content, value: &[u8]) -> Option<Source> {
        let draft = self.draft;
        draft
            .words(content, value)
            .find(|stored| self.take(stored))
            .map(|stored| Source::Word(stored.slot.variant))
    }

    fn minted(&mut self, id: u128, form: IdForm) -> Option<Source> {
        let (key, counter) = (self.draft.message.minter?.key(), self.draft.counter_of(id, form)?);
        let (variant, from) = match self.counter {
            Some(previous) => (None, previous),
            None => {
                let held =
                    self.draft.table().column(Column::KEYS, 0).filter_map(|stored| match stored.entry {
                        Entry::Key(held, base) if held == key && stored.slot.variant < 2 => {
                            Some((stored, base))
                        }
                        _ => None,
                    });
                let (stored, base) = held
                    .filter(|(stored, _)| self.reach.includes(stored.index))
                    .max_by_key(|(stored, _)| stored.index)?;
                self.take(stored);
                (Some(stored.slot.variant), base)
            }
        };
        self.counter = Some(counter);
        Some(Source::Minted(variant, counter.wrapping_sub(from) as i64))
    }

    fn entry(&mut self, slot: Slot) -> Option<&'a Entry> {
        self.draft.table().get(slot).filter(|stored| self.take(stored)).map(|stored| &stored.entry)
    }

    /// Pins an entry, unless it is out of reach.
    #[inline]
    fn take(&mut self, stored: &Stored) -> bool {
        if !self.reach.includes(stored.index) {
            return false;
        }
        if !self.draft.risk.known_received.includes(stored.index) {
            self.waits_for += u64::from(!self.pins.cells.contains(stored.cell));
            self.pins.required = self.pins.required.max(stored.index.required());
        }
        self.pins.cells.insert(stored.cell);
        true
    }
}
