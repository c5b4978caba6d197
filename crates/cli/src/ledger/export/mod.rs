//! Splits a file into rows of named fields, in the forms in which databases and spreadsheets export them.
//!
//! What could be read in two ways is refused, since a row that is misread can free a payment that ran.

mod csv;
mod json;

use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};

/// The names of the column that holds the key. Beside the first, the second may be any key, such as the row's own.
pub(super) const KEY_COLUMNS: [&str; 2] = ["idempotency_key", "key"];

pub(super) struct Row<'a> {
    fields: Vec<(&'a str, Field<'a>)>,
}

#[derive(Clone, Copy)]
pub(super) enum Field<'a> {
    Text(&'a [u8]),
    /// Text that the file's form may have changed, as by escapes, and how.
    Inexact(&'a [u8], &'static str),
    /// A table's blank cell, which may be a null.
    Blank,
    /// The source of a JSON value that is not a string.
    Json(&'a str),
    /// The file's last bytes, with no line end after them.
    Unended,
}

/// What a last line with no line end is taken for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LastLine {
    /// A sign that its last field may be cut.
    MustEnd,
    MayBeOpen,
}

/// Hands over the rows one by one. `-` is standard input.
pub(super) fn read(
    path: &Path,
    last_line: LastLine,
    mut take: impl FnMut(&Row<'_>) -> Result<()>,
) -> Result<()> {
    let mut read = || {
        let input: Box<dyn Read> = match path.to_str() {
            Some("-") => Box::new(std::io::stdin()),
            _ => Box::new(std::fs::File::open(path)?),
        };
        let (mut input, mut start) = (BufReader::new(input), Vec::new());
        while csv::first_line(&start).is_none() && input.read_until(b'\n', &mut start)? > 0 {
            start = start.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&start).into();
        }
        ensure!(!start.contains(&0), "it is UTF-16 or binary; save it as UTF-8");
        let (first, input) = (csv::first_line(&start).unwrap_or_default(), (&start[..]).chain(input));
        match first.trim_ascii_start().first() {
            Some(b'{' | b'[') => json::read(input, &mut take),
            _ => csv::read(input, first, last_line, &mut take),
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

    /// The same, and also the field as it stands if it has such spaces, which may be part of it.
    pub(super) fn spellings(&self, name: &str) -> Result<Vec<&'a [u8]>> {
        let mut spellings = Vec::from_iter(self.word(name)?);
        if let Some(Field::Text(text) | Field::Inexact(text, _)) = self.field(name)?
            && spellings.first().is_some_and(|word| *word != text)
        {
            spellings.push(text);
        }
        Ok(spellings)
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
        "larkwire_attempt" => "attempt".into(),
        _ => name,
    }
}
