//! Rows as lines: CSV under a heading, or a bare list of keys.

use std::io::{self, Read};

use anyhow::{Context, Result, ensure};
use csv::ByteRecord;
use larkwire_ledger::Key;

use super::{A_NULL, Field, KEY_COLUMNS, LastLine, Row, column};

const DELIMITERS: [u8; 3] = *b"\t;,";
/// How databases and their tools write a null, in any case.
const NULLS: [&[u8]; 9] =
    [b"null", b"\\N", b"(null)", b"<null>", b"[null]", b"none", b"nil", b"nan", b"<na>"];

struct Form {
    delimiter: u8,
    /// Whether quotes enclose a field. Databases write tabs without them, and a `"` is then just text.
    quotes: bool,
    /// The columns' names, or `None` for a bare list of keys.
    heading: Option<Vec<String>>,
}

/// The first line that is not blank.
pub(super) fn first_line(text: &[u8]) -> Option<&[u8]> {
    text.split(is_line_end)
        .find(|line| !line.iter().all(|byte| byte.is_ascii_whitespace() || DELIMITERS.contains(byte)))
}

pub(super) fn read(
    input: impl Read,
    first: &[u8],
    last_line: LastLine,
    take: &mut impl FnMut(&Row<'_>) -> Result<()>,
) -> Result<()> {
    let form = Form::of(first);
    let mut reader = csv::ReaderBuilder::new();
    reader.has_headers(false).flexible(true).delimiter(form.delimiter).quoting(form.quotes);
    let mut reader = reader.from_reader(Recorder { input, unclaimed: Vec::new() });
    let mut cells = ByteRecord::new();
    let mut offset = 0;
    let mut next_line = 1;
    while reader.read_byte_record(&mut cells)? {
        let length = usize::try_from(reader.position().byte() - offset)?;
        offset = reader.position().byte();
        let read: Vec<u8> = reader.get_mut().unclaimed.drain(..length).collect();
        let (blank, raw) = read.split_at(read.iter().take_while(|byte| is_line_end(byte)).count());
        let line = next_line + count_lines(blank);
        next_line = line + count_lines(raw);

        if cells.iter().all(|cell| cell.trim_ascii().is_empty()) {
            continue;
        }
        let mut take_row = || {
            if form.is_heading(&cells)? {
                return Ok(());
            }
            take(&form.row(raw, &cells, last_line)?)
        };
        take_row().with_context(|| format!("line {line}"))?;
    }
    Ok(())
}

impl Form {
    /// The delimiter is the one that sets the column of a key or an attempt apart in the first line.
    fn of(first: &[u8]) -> Self {
        let split = |delimiter| (delimiter, first.split(|byte| *byte == delimiter).collect::<Vec<_>>());
        let headings =
            DELIMITERS.into_iter().map(split).filter(|(_, cells)| cells.iter().any(|it| names_a_row(it)));
        let Some((delimiter, _)) = headings.max_by_key(|(_, cells)| cells.len()) else {
            return Self { delimiter: b',', quotes: true, heading: None };
        };
        let quotes = delimiter != b'\t' || first.starts_with(b"\"");
        let mut reader = csv::ReaderBuilder::new().delimiter(delimiter).quoting(quotes).from_reader(first);
        let cells = reader.byte_headers().expect("bytes in memory can be read");
        Self { delimiter, quotes, heading: Some(cells.iter().map(column).collect()) }
    }

    /// Exports that are joined have a heading each. Fails for one that differs from the first.
    fn is_heading(&self, cells: &ByteRecord) -> Result<bool> {
        let Some(names) = &self.heading else { return Ok(false) };
        // Under another delimiter, a heading is one cell.
        let words = match cells.len() {
            1 => Vec::from_iter(cells[0].split(|byte| DELIMITERS.contains(byte)).map(column)),
            _ => Vec::from_iter(cells.iter().map(column)),
        };
        if words == *names {
            return Ok(true);
        }
        let is_identified = |(name, cell): (&String, &[u8])| names_a_row(name.as_bytes()) && is_a_value(cell);
        if words.len() == names.len()
            && cells.len() == names.len()
            && names.iter().zip(cells).any(is_identified)
        {
            return Ok(false);
        }
        let names_a_key = words.iter().any(|word| KEY_COLUMNS.contains(&&**word));
        let shared = words.iter().filter(|word| !word.is_empty() && names.contains(word)).count();
        ensure!(
            !names_a_key && shared < 2,
            "it looks like a heading with other columns than the first; give each export in a file of its own. If it is \
             a row, export fewer columns, or JSON"
        );
        Ok(false)
    }

    fn row<'a>(&'a self, raw: &'a [u8], cells: &'a ByteRecord, last_line: LastLine) -> Result<Row<'a>> {
        let quoted = if self.quotes { quoted_cells(raw, cells) } else { Some(vec![false; cells.len()]) };
        let quoted =
            quoted.context("a field's quotes do not close at its end, so the file is cut or is not CSV")?;
        let mut fields = match &self.heading {
            None => {
                let key = cells[0].trim_ascii();
                ensure!(
                    cells.len() == 1
                        && !key.iter().any(|byte| DELIMITERS.contains(byte) || b" |".contains(byte))
                        && !names_a_row(key),
                    "it is not one key, and the first line names no column `key`, `idempotency_key` or `attempt`; export \
                     CSV that begins with its heading, as with `psql --csv` or `sqlite3 -csv -header`"
                );
                vec![("key", Field::Text(key))]
            }
            Some(names) => {
                ensure!(cells.len() == names.len(), "it has {} fields, and not {}", cells.len(), names.len());
                let field = |(cell, is_quoted): (&'a [u8], bool)| match cell {
                    _ if cell.trim_ascii().is_empty() => Field::Blank,
                    _ if !is_quoted && is_null(cell) => Field::Inexact(cell, A_NULL),
                    _ if self.quotes => Field::Text(cell),
                    [b'"', ..] => Field::Inexact(cell, "in quotes"),
                    _ if cell.contains(&b'\\') => Field::Inexact(cell, "escaped"),
                    _ => Field::Text(cell),
                };
                names.iter().map(|name| &**name).zip(cells.iter().zip(quoted).map(field)).collect()
            }
        };
        ensure!(
            !is_rule(raw),
            "it is a table's rule; export CSV, as with `psql --csv` or `sqlite3 -csv -header`"
        );
        if last_line == LastLine::MustEnd
            && !raw.last().is_some_and(is_line_end)
            && let Some(last) = fields.last_mut()
        {
            last.1 = Field::Unended;
        }
        Ok(Row { fields, is_exact: false })
    }
}

/// The CSV reader never fails: it takes a quote that stays open, or text after one that closed, as part of the field.
/// So the fields are written again as RFC 4180 says, and must give the row. Says which of them are in quotes.
fn quoted_cells(raw: &[u8], cells: &ByteRecord) -> Option<Vec<bool>> {
    let mut quoted = Vec::new();
    cells.iter().try_fold(raw, |rest, cell| {
        quoted.push(rest.starts_with(b"\""));
        let rest = match rest.first() {
            Some(b'"') => {
                let parts: Vec<_> = cell.split(|byte| *byte == b'"').collect();
                rest[1..].strip_prefix(&parts.join(&b"\"\""[..])[..])?.strip_prefix(b"\"")?
            }
            _ => rest.strip_prefix(cell)?,
        };
        Some(rest.get(1..).unwrap_or_default())
    })?;
    Some(quoted)
}

fn is_null(cell: &[u8]) -> bool {
    NULLS.iter().any(|null| cell.trim_ascii().eq_ignore_ascii_case(null))
}

fn names_a_row(name: &[u8]) -> bool {
    let name = column(name);
    KEY_COLUMNS.contains(&&*name) || name == "attempt"
}

/// Whether a key or an attempt cannot be a column's name. A name has no digit, or is a short word such as `address1`.
fn is_a_value(cell: &[u8]) -> bool {
    let cell = cell.trim_ascii();
    let is_a_short_word =
        cell.len() < Key::MIN_BYTES && !cell.first().is_some_and(u8::is_ascii_digit) && !cell.contains(&b'-');
    cell.iter().any(u8::is_ascii_digit) && !is_a_short_word
}

fn is_rule(line: &[u8]) -> bool {
    line.trim_ascii().iter().all(|byte| b"-+ ".contains(byte))
}

fn is_line_end(byte: &u8) -> bool {
    b"\r\n".contains(byte)
}

fn count_lines(text: &[u8]) -> usize {
    text.iter().filter(|byte| **byte == b'\n').count()
}

/// Keeps what the CSV reader has taken in, until it is known which row it belongs to.
struct Recorder<R> {
    input: R,
    unclaimed: Vec<u8>,
}

impl<R: Read> Read for Recorder<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.input.read(buffer)?;
        self.unclaimed.extend(&buffer[..length]);
        Ok(length)
    }
}
