//! Splits a file into rows of named fields, in the forms in which databases and spreadsheets export them.
//!
//! What could be read in two ways is refused, since a row that is misread can free a payment that ran.

mod csv;
mod json;

use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use larkwire_ledger::Key;

/// The names of the column that holds the key. Beside the first, the second may be any key, such as the row's own.
pub(super) const KEY_COLUMNS: [&str; 2] = ["idempotency_key", "key"];

/// Why an unquoted `NULL` or the like is [inexact](Field::Inexact).
const A_NULL: &str = "a null";
/// What tools put round a text. Keys may come in double quotes, which an edge takes off too.
const QUOTE_MARKS: [char; 9] = ['"', '\'', '`', '‘', '’', '“', '”', '«', '»'];

pub(super) struct Row<'a> {
    fields: Vec<(&'a str, Field<'a>)>,
    /// Whether the file's form leaves no doubt where a text begins and ends.
    is_exact: bool,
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

    /// The same for a key, a host or a user. With one byte too many, it would silently name another.
    pub(super) fn identifier(&self, name: &str) -> Result<Option<&'a [u8]>> {
        if matches!(self.field(name)?, Some(Field::Inexact(_, A_NULL))) {
            return Ok(None);
        }
        let Some(word) = self.word(name)? else { return Ok(None) };
        // A header's key can have any bytes. A host or a token's user is always UTF-8.
        let text: String = match utf8(name, word) {
            Err(_) if KEY_COLUMNS.contains(&name) => word.iter().map(|&byte| char::from(byte)).collect(),
            text => text?.into(),
        };
        let text = &*text;
        let is_text = self.is_exact && !matches!(self.field(name)?, Some(Field::Json(_)));
        ensure!(
            is_text || !is_rounded(text, self.is_exact),
            "its `{name}` {text} may be a rounded number; export it as text, or as a JSON string if it really is that"
        );
        ensure!(
            !is_bytea(text),
            "its `{name}` looks like encoded bytes; export it as text, as with convert_from({name}, 'UTF8')"
        );
        if self.is_exact {
            return Ok(Some(word));
        }
        let remedy = "export it as plain text, or as JSON if it really has that";
        if let Some(unseen) = text.chars().find(|&it| is_unseen(it)) {
            bail!("its `{name}` has the invisible character U+{:04X}; {remedy}", u32::from(unseen));
        }
        let bare = if KEY_COLUMNS.contains(&name) { Key::bare_text(word) } else { word.into() };
        let bare = String::from_utf8_lossy(&bare);
        if bare.starts_with(QUOTE_MARKS) || bare.ends_with(QUOTE_MARKS) {
            bail!("its `{name}` {text:?} has a quotation mark at one end; {remedy}");
        }
        Ok(Some(word))
    }

    /// The identifier, and also the field as it stands if it has spaces around it, which may be part of it.
    pub(super) fn spellings(&self, name: &str) -> Result<Vec<&'a [u8]>> {
        let mut spellings = Vec::from_iter(self.identifier(name)?);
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

    pub(super) fn host(&self) -> Result<Option<&'a str>> {
        self.identifier("host")?.map(|word| utf8("host", word)).transpose()
    }
}

/// Whether it is a number that has been through a float, such as `1.08437E+20` or `17.0`. In text, `12e34` may be an ID
/// in hexadecimal, `1.2` a dotted one, and `+4930123` a phone's number.
fn is_rounded(text: &str, is_json_number: bool) -> bool {
    let text = text.replace(',', ".");
    if text.starts_with('+') || text.parse::<f64>().is_err() {
        return false;
    }
    let has_fraction = text.contains('.');
    let has_exponent = text.contains(['e', 'E']);
    if is_json_number {
        return has_fraction || has_exponent;
    }
    text.contains('+') || text.ends_with(".0") || has_fraction && has_exponent
}

/// As PostgreSQL writes one, perhaps with the backslash escaped.
fn is_bytea(text: &str) -> bool {
    let digits = text.strip_prefix(r"\\x").or(text.strip_prefix(r"\x"));
    digits.is_some_and(|digits| digits.len() > 2 && digits.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

/// A space or a control character beyond ASCII, a soft hyphen, a mark of width or direction, a byte order mark, or what
/// stands for a character that was lost.
fn is_unseen(character: char) -> bool {
    match character {
        '\0'..='\x7f' => false,
        '\u{ad}'
        | '\u{200b}'..='\u{200f}'
        | '\u{202a}'..='\u{202e}'
        | '\u{2060}'..='\u{206f}'
        | '\u{feff}'
        | '\u{fffd}' => true,
        _ => character.is_whitespace() || character.is_control(),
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
