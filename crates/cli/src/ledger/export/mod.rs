//! Splits a file into rows of named fields, in the forms in which databases and spreadsheets export them.
//!
//! What could be read in two ways is refused, since a row that is misread can free a payment that ran.

mod json;
mod table;

use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};

/// The names of the column that holds the key. Beside the first, the second may be any key, such as the row's own.
pub(super) const KEY_COLUMNS: [&str; 2] = ["idempotency_key", "key"];

pub(super) struct Row<'a> {
    fields: Vec<(&'a str, Field<'a>)>,
}

#[derive(Clone, Copy)]
pub(super) enum Field<'a> {
    Text(&'a [u8]),
    /// Text that the file's form may have changed, as by padding or escapes, and how.
    Inexact(&'a [u8], &'static str),
    /// A table's blank cell, which may be a null.
    Blank,
    /// The source of a JSON value that is not a string.
    Json(&'a str),
    /// The file's last bytes, with no line end after them.
    Unended,
}

pub(super) struct Extent {
    pub(super) rows: u64,
    /// Whether the file marks its own end. Any other could have been cut between two rows.
    pub(super) is_closed: bool,
}

/// When a file was last written. Nothing dates what comes through a pipe.
pub(super) fn written_at(path: &Path) -> Option<SystemTime> {
    if path == Path::new("-") {
        return None;
    }
    path.metadata().ok().filter(std::fs::Metadata::is_file)?.modified().ok()
}

/// Hands over the rows one by one. `-` is standard input.
pub(super) fn read(path: &Path, mut take: impl FnMut(&Row<'_>) -> Result<()>) -> Result<Extent> {
    let mut read = || {
        let input: Box<dyn Read> = match path.to_str() {
            Some("-") => Box::new(std::io::stdin()),
            _ => Box::new(std::fs::File::open(path)?),
        };
        let (mut input, mut start) = (BufReader::new(input), Vec::new());
        while table::first_line(&start).is_none() && input.read_until(b'\n', &mut start)? > 0 {
            start = start.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&start).into();
        }
        ensure!(!start.contains(&0), "it is UTF-16 or binary; save it as UTF-8");
        let (first, input) = (table::first_line(&start).unwrap_or_default(), (&start[..]).chain(input));
        match first.trim_ascii_start().first() {
            Some(b'{' | b'[') => json::read(input, &mut take),
            _ => table::read(input, first, &mut take),
        }
    };
    read().with_context(|| format!("cannot use {}", path.display()))
}

impl<'a> Row<'a> {
    pub(super) fn field(&self, name: &str) -> Result<Option<Field<'a>>> {
        let mut named = self.fields.iter().filter(|field| field.0 == name).map(|field| field.1);
        let field = named.next();
        ensure!(named.next().is_none(), "it has `{name}` twice; rename one");
        Ok(field)
    }

    /// A field without the spaces around it, unless it is missing or empty.
    pub(super) fn word(&self, name: &str) -> Result<Option<&'a [u8]>> {
        Ok(match self.field(name)? {
            None | Some(Field::Blank | Field::Json("null")) => None,
            Some(Field::Text(text) | Field::Inexact(text, _)) => {
                Some(text.trim_ascii()).filter(|text| !text.is_empty())
            }
            Some(Field::Json(source)) if source.starts_with(['{', '[']) => {
                bail!("its `{name}` is an object or a list; export it as a plain string")
            }
            Some(Field::Json(source)) => Some(source.as_bytes()),
            Some(Field::Unended) => bail!(
                "the file ends in its `{name}` with no line end, so it may have been cut; if it is whole, add a line end"
            ),
        })
    }

    pub(super) fn text(&self, name: &str) -> Result<Option<&'a str>> {
        self.word(name)?.map(|word| utf8(name, word)).transpose()
    }
}

pub(super) fn utf8<'a>(name: &str, text: &'a [u8]) -> Result<&'a str> {
    str::from_utf8(text).ok().with_context(|| format!("its `{name}` is not UTF-8; save the file as UTF-8"))
}

fn column(name: &[u8]) -> String {
    let name = String::from_utf8_lossy(name).trim().trim_matches('"').to_lowercase().replace(['-', ' '], "_");
    match &*name {
        "idempotencykey" => "idempotency_key".into(),
        "contenttype" => "content_type".into(),
        "failedat" => "failed_at".into(),
        _ => name,
    }
}
