//! Which slot each line of a list comes from: listed in full, or as edits to a template.
//!
//! A template is a forecast of a list's slots. It holds slot numbers and not entries, so it keeps
//! nothing in the table: a block pins the entries that it ends up using, and no others.

use super::bits::{BitReader, Sink};
use super::table::{Column, Forecast, Template, VARIANTS};
use crate::Fault;

/// Where one field comes from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Line {
    /// The column that holds the name. Without one, the name is a literal.
    pub(super) column: Option<Column>,
    /// The variant that holds the value, or [`LITERAL`].
    pub(super) variant: u8,
    /// Only with a literal value.
    pub(super) never_index: bool,
}

pub(super) const LITERAL: u8 = 0;

pub(super) const MAX_TEMPLATE_LINES: usize = 128;

/// Codes that stand where a field's column would.
const NO_COLUMN: Column = Column(0);
const NEVER_INDEX: Column = Column(1);
/// The column follows, in [`Column::WIDE_BITS`].
const ESCAPE: Column = Column(2);

#[inline]
pub(super) fn read_variant(input: &mut BitReader<'_>) -> Result<u8, Fault> {
    u8::try_from(input.golomb(1)?).ok().filter(|&variant| variant < VARIANTS).ok_or(Fault::NoSuchEntry)
}

pub(super) fn write_listed(lines: &[Line], out: &mut impl Sink) {
    out.golomb(lines.len(), 4);
    let mut previous = Column::KEYS;
    for line in lines {
        line.write(&mut previous, out);
    }
}

/// Writes the edits that turn `template` into `lines`, then the variants of its open lines.
#[inline]
pub(super) fn write_edits(template: &[Forecast], lines: &[Line], out: &mut impl Sink) {
    if is_forecast(template, lines) {
        out.flag(false);
        return template.iter().zip(lines).for_each(|(&forecast, &line)| confirm(forecast, line, out));
    }
    let mut next = 0;
    align(template, lines, |at, step| {
        let (code, bits) = match step {
            Step::Kept(forecast, line) if forecast.open || forecast.variant == line.variant => return,
            Step::Kept(..) => (0b0, 1),
            Step::Absent => (0b10, 2),
            Step::Extra(_) => (0b11, 2),
        };
        out.flag(true);
        out.golomb(at - next, 3);
        out.put(code, bits);
        next = at + 1;
        match step {
            Step::Kept(_, line) => out.golomb(line.variant.into(), 1),
            Step::Absent => {}
            Step::Extra(line) => {
                line.write(&mut Column::KEYS.clone(), out);
                next = at;
            }
        }
    });
    out.flag(false);
    align(template, lines, |_, step| {
        if let Step::Kept(forecast, line) = step {
            confirm(forecast, line, out);
        }
    });
}

/// Whether there are no edits, as in most blocks. That is quicker to see than to align the two.
#[inline]
fn is_forecast(template: &[Forecast], lines: &[Line]) -> bool {
    template.len() == lines.len()
        && template.iter().zip(lines).all(|(forecast, line)| {
            forecast.pairs_with(line) && (forecast.open || forecast.variant == line.variant)
        })
}

/// Writes the variant of a line, if it is open.
#[inline]
fn confirm(forecast: Forecast, line: Line, out: &mut impl Sink) {
    if forecast.open {
        out.flag(line.variant != forecast.variant);
        if line.variant != forecast.variant {
            out.golomb(line.variant.into(), 1);
        }
    }
}

impl Forecast {
    #[inline]
    fn pairs_with(&self, line: &Line) -> bool {
        Some(self.column) == line.column && !line.never_index
    }
}

/// Reads the lines of a block. [`Fault::EntryTooLarge`] if there are more than `limit`.
pub(super) fn read_listed(input: &mut BitReader<'_>, limit: usize) -> Result<Vec<Line>, Fault> {
    let count = input.golomb(4)?;
    if count > limit {
        return Err(Fault::EntryTooLarge);
    }
    let mut previous = Column::KEYS;
    (0..count).map(|_| Line::read(&mut previous, input)).collect()
}

/// The same for a block with a template.
pub(super) fn read_edits(
    template: &[Forecast],
    input: &mut BitReader<'_>,
    limit: usize,
) -> Result<Vec<Line>, Fault> {
    /// Marks a variant that is still to be confirmed.
    const OPEN: u8 = 0x80;
    let expect = |forecast: &Forecast| Line {
        column: Some(forecast.column),
        variant: forecast.variant | if forecast.open { OPEN } else { 0 },
        never_index: false,
    };
    let (mut lines, mut rest) = (Vec::with_capacity(template.len()), template);
    while input.flag()? {
        lines.extend(rest.split_off(..input.golomb(3)?).ok_or(Fault::Malformed)?.iter().map(expect));
        if !input.flag()? {
            let forecast = rest.split_off_first().ok_or(Fault::Malformed)?;
            lines.push(Line { variant: read_variant(input)?, ..expect(forecast) });
        } else if !input.flag()? {
            rest.split_off_first().ok_or(Fault::Malformed)?;
        } else if lines.len() < limit {
            lines.push(Line::read(&mut Column::KEYS.clone(), input)?);
        } else {
            return Err(Fault::EntryTooLarge);
        }
    }
    lines.extend(rest.iter().map(expect));
    for line in lines.iter_mut().filter(|line| line.variant >= OPEN) {
        line.variant = if input.flag()? { read_variant(input)? } else { line.variant - OPEN };
    }
    Ok(lines)
}

pub(super) fn write_template(template: &[Forecast], out: &mut impl Sink) {
    out.golomb(template.len(), 4);
    let mut previous = Column::KEYS;
    for forecast in template {
        write_column(forecast.column, &mut previous, out);
        out.golomb(forecast.variant.into(), 1);
        out.flag(forecast.open);
    }
}

pub(super) fn read_template(input: &mut BitReader<'_>) -> Result<Template, Fault> {
    let count = input.golomb(4)?;
    if count > MAX_TEMPLATE_LINES {
        return Err(Fault::Malformed);
    }
    let mut previous = Column::KEYS;
    let forecast = |_| {
        let column = Some(read_column(&mut previous, input)?).filter(|column| column.is_field());
        Ok(Forecast {
            column: column.ok_or(Fault::Malformed)?,
            variant: read_variant(input)?,
            open: input.flag()?,
        })
    };
    (0..count).map(forecast).collect()
}

impl Line {
    fn write(self, previous: &mut Column, out: &mut impl Sink) {
        if self.never_index {
            write_column(NEVER_INDEX, previous, out);
        }
        write_column(self.column.unwrap_or(NO_COLUMN), previous, out);
        if self.column.is_some() && !self.never_index {
            out.golomb(self.variant.into(), 1);
        }
    }

    fn read(previous: &mut Column, input: &mut BitReader<'_>) -> Result<Self, Fault> {
        let mut column = read_column(previous, input)?;
        let never_index = column == NEVER_INDEX;
        if never_index {
            column = read_column(previous, input)?;
        }
        match column {
            NO_COLUMN => Ok(Self { column: None, variant: LITERAL, never_index }),
            _ if !column.is_field() => Err(Fault::Malformed),
            _ => {
                let variant = if never_index { LITERAL } else { read_variant(input)? };
                Ok(Self { column: Some(column), variant, never_index })
            }
        }
    }
}

/// Names get their columns in order of first appearance, so the next one is the likeliest.
fn write_column(column: Column, previous: &mut Column, out: &mut impl Sink) {
    out.flag(column.0 != previous.0 + 1);
    match column.0 >> Column::BITS {
        _ if column.0 == previous.0 + 1 => {}
        0 => out.put(column.0.into(), Column::BITS),
        _ => {
            out.put(ESCAPE.0.into(), Column::BITS);
            out.put(column.0.into(), Column::WIDE_BITS);
        }
    }
    if column.is_field() {
        *previous = column;
    }
}

fn read_column(previous: &mut Column, input: &mut BitReader<'_>) -> Result<Column, Fault> {
    let mut column = Column(if input.flag()? { input.take(Column::BITS)? as u16 } else { previous.0 + 1 });
    if column == ESCAPE {
        column = Column(input.take(Column::WIDE_BITS)? as u16);
    }
    if column.0 >> Column::WIDE_BITS > 0 {
        return Err(Fault::Malformed);
    } else if column.is_field() {
        *previous = column;
    }
    Ok(column)
}

/// What happens at one line of a template.
#[derive(Clone, Copy)]
enum Step {
    Kept(Forecast, Line),
    Absent,
    /// A line goes before it.
    Extra(Line),
}

/// Pairs lines with the template's, greedily, and reports each step with its place in the template.
#[inline]
fn align(template: &[Forecast], lines: &[Line], mut visit: impl FnMut(usize, Step)) {
    /// A line that is further on than this has moved, and skipping to it would lose the rest.
    const LOOKAHEAD: usize = 4;
    let mut at = 0;
    for &line in lines {
        match template[at..].iter().take(LOOKAHEAD).position(|forecast| forecast.pairs_with(&line)) {
            Some(skipped) => {
                (at..at + skipped).for_each(|at| visit(at, Step::Absent));
                visit(at + skipped, Step::Kept(template[at + skipped], line));
                at += skipped + 1;
            }
            None => visit(at, Step::Extra(line)),
        }
    }
    (at..template.len()).for_each(|at| visit(at, Step::Absent));
}
