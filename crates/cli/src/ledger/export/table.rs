//! Rows as lines: a table under a heading, or a bare list of keys.

use std::io::{self, Read};

use anyhow::{Context, Result, ensure};
use csv::ByteRecord;

use super::{Extent, Field, KEY_COLUMNS, Row, column};

const DELIMITERS: [u8; 4] = *b"|\t;,";
/// How databases and their tools write a null, in any case.
const NULLS: [&[u8]; 9] =
    [b"null", b"\\N", b"(null)", b"<null>", b"[null]", b"none", b"nil", b"nan", b"<na>"];

struct Form {
    delimiter: u8,
    /// Whether quotes enclose a field. Databases write tabs and bars without them, and a `"` is then just text.
    quotes: bool,
    /// `None` for a bare list of keys.
    heading: Option<Heading>,
}

struct Heading {
    names: Vec<String>,
    is_padded: bool,
}

/// The first line that is neither blank nor a table's border.
pub(super) fn first_line(text: &[u8]) -> Option<&[u8]> {
    text.split(is_line_end).find(|line| !line.trim_ascii().is_empty() && !is_border(line))
}

pub(super) fn read(
    input: impl Read,
    first: &[u8],
    take: &mut impl FnMut(&Row<'_>) -> Result<()>,
) -> Result<Extent> {
    let form = Form::of(first);
    let mut reader = csv::ReaderBuilder::new();
    reader.has_headers(false).flexible(true).delimiter(form.delimiter).quoting(form.quotes);
    let mut reader = reader.from_reader(Recorder { input, unclaimed: Vec::new() });
    let (mut cells, mut offset, mut next_line) = (ByteRecord::new(), 0, 1);
    let (mut rows, mut footers) = (0, Vec::new());
    while reader.read_byte_record(&mut cells)? {
        let length = usize::try_from(reader.position().byte() - offset)?;
        offset = reader.position().byte();
        let read: Vec<u8> = reader.get_mut().unclaimed.drain(..length).collect();
        let (blank, raw) = read.split_at(read.iter().take_while(|byte| is_line_end(byte)).count());
        let line = next_line + count_lines(blank);
        next_line = line + count_lines(raw);

        if let Some(stated) = footer(raw) {
            let found = rows - footers.last().unwrap_or(&0);
            ensure!(stated == found, "line {line} counts {stated} rows, but {found} were read");
            footers.push(rows);
        } else if !cells.iter().all(|cell| cell.trim_ascii().is_empty())
            && !is_border(raw)
            && raw.trim_ascii() != form.heading.as_ref().map_or(&[][..], |_| first.trim_ascii())
        {
            rows += 1;
            form.row(raw, &cells).and_then(|row| take(&row)).with_context(|| format!("line {line}"))?;
        }
    }
    Ok(Extent { rows, is_closed: footers == [rows] })
}

impl Form {
    /// The delimiter is the one that sets a key's column apart in the first line.
    fn of(first: &[u8]) -> Self {
        let split = |delimiter| (delimiter, first.split(|byte| *byte == delimiter).collect::<Vec<_>>());
        let headings =
            DELIMITERS.into_iter().map(split).filter(|(_, cells)| cells.iter().any(|it| is_key_column(it)));
        let Some((delimiter, _)) = headings.max_by_key(|(_, cells)| cells.len()) else {
            return Self { delimiter: b',', quotes: false, heading: None };
        };
        let quotes = b",;".contains(&delimiter) || first.starts_with(b"\"");
        let mut reader = csv::ReaderBuilder::new().delimiter(delimiter).quoting(quotes).from_reader(first);
        let cells = reader.byte_headers().expect("bytes in memory can be read");
        let is_padded = cells.iter().any(|cell| cell.starts_with(b" "));
        Self {
            delimiter,
            quotes,
            heading: Some(Heading { names: cells.iter().map(column).collect(), is_padded }),
        }
    }

    fn row<'a>(&'a self, raw: &'a [u8], cells: &'a ByteRecord) -> Result<Row<'a>> {
        let mut fields = match &self.heading {
            None => {
                let key = raw.trim_ascii();
                ensure!(
                    !key.iter().any(|byte| DELIMITERS.contains(byte) || *byte == b' ') && !is_key_column(key),
                    "it is not one key, and the first line names no column `key` or `idempotency_key`; begin the file \
                     with a heading, parted by commas, semicolons, tabs or bars"
                );
                vec![("key", Field::Text(key))]
            }
            Some(Heading { names, is_padded }) => {
                let quoted =
                    if self.quotes { quoted_cells(raw, cells) } else { Some(vec![false; cells.len()]) };
                let quoted = quoted
                    .context("a field's quotes do not close at its end, so the file is cut or is not CSV")?;
                ensure!(cells.len() == names.len(), "it has {} fields, and not {}", cells.len(), names.len());
                let field = |(cell, is_quoted): (&'a [u8], bool)| match cell {
                    _ if cell.trim_ascii().is_empty() => Field::Blank,
                    _ if *is_padded => Field::Inexact(cell, "padded with spaces"),
                    _ if !is_quoted && is_null(cell) => Field::Inexact(cell, "a null"),
                    _ if self.quotes => Field::Text(cell),
                    [b'"', ..] => Field::Inexact(cell, "in quotes"),
                    _ if cell.contains(&b'\\') => Field::Inexact(cell, "escaped"),
                    _ => Field::Text(cell),
                };
                names.iter().map(|name| &**name).zip(cells.iter().zip(quoted).map(field)).collect()
            }
        };
        if let Some(last) = fields.last_mut().filter(|_| !raw.last().is_some_and(is_line_end)) {
            last.1 = Field::Unended;
        }
        Ok(Row { fields })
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

fn is_key_column(name: &[u8]) -> bool {
    KEY_COLUMNS.contains(&&*column(name))
}

fn is_border(line: &[u8]) -> bool {
    line.windows(3).any(|run| run == b"---") && line.trim_ascii().iter().all(|byte| b"-+|: ".contains(byte))
}

/// The number in psql's `(3 rows)`.
fn footer(line: &[u8]) -> Option<u64> {
    let inside = str::from_utf8(line).ok()?.trim().strip_prefix('(')?;
    inside.strip_suffix(" rows)").or(inside.strip_suffix(" row)"))?.parse().ok()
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
