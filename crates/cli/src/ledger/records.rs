//! Reads a backend's records of payments, in the forms in which databases and spreadsheets export them.

use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use larkwire_ledger::operator::Resolution;
use larkwire_ledger::{Key, Response};
use serde_json::{Map, Value};

use super::doubts::{parse_header, ran_with};

const KEY_COLUMNS: [&str; 2] = ["idempotency_key", "key"];

/// What the backend says of one key.
pub(super) struct Record {
    pub(super) key: String,
    pub(super) host: Option<String>,
    pub(super) user: Option<String>,
    /// `None` if it did not run.
    pub(super) ran: Option<Resolution>,
}

type Fields = Map<String, Value>;

/// Hands over the records one by one, so the file may be of any size. `-` is standard input.
pub(super) fn read(path: &Path, mut take: impl FnMut(Record)) -> Result<()> {
    read_fields(path, |fields| Record::new(&fields).map(&mut take))
}

/// Each record's fields by their names: from JSON objects, from CSV with a heading, or from a list of keys.
pub(super) fn read_fields(path: &Path, mut take: impl FnMut(Fields) -> Result<()>) -> Result<()> {
    let mut read = || {
        let input: Box<dyn Read> = match path.to_str() {
            Some("-") => Box::new(std::io::stdin()),
            _ => Box::new(std::fs::File::open(path)?),
        };
        let (mut input, mut first) = (BufReader::new(input), Vec::new());
        while first.trim_ascii().is_empty() && input.read_until(b'\n', &mut first)? > 0 {
            first = first.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&first).into();
        }
        ensure!(!first.contains(&0), "it is UTF-16 or binary; save it as UTF-8");
        let input = (&first[..]).chain(input);
        match first.trim_ascii_start().first() {
            Some(b'{' | b'[') => read_json(input, &mut take),
            _ => read_csv(input, &first, &mut take),
        }
    };
    read().with_context(|| format!("cannot use {}", path.display()))
}

fn read_json(input: impl Read, take: &mut impl FnMut(Fields) -> Result<()>) -> Result<()> {
    let mut count = 0;
    for value in serde_json::Deserializer::from_reader(input).into_iter() {
        for record in match value? {
            Value::Array(records) => records,
            record => vec![record],
        } {
            count += 1;
            let Value::Object(fields) = record else { bail!("record {count} is not an object") };
            let fields = fields.into_iter().map(|(name, value)| (column(&name), value));
            take(fields.collect()).with_context(|| format!("record {count}"))?;
        }
    }
    Ok(())
}

fn read_csv(input: impl Read, first: &[u8], take: &mut impl FnMut(Fields) -> Result<()>) -> Result<()> {
    let delimiter =
        [b',', b';', b'\t'].into_iter().find(|delimiter| first.contains(delimiter)).unwrap_or(b',');
    let mut reader = csv::ReaderBuilder::new();
    reader.has_headers(false).flexible(true).delimiter(delimiter);
    let mut heading: Option<Vec<String>> = None;
    for row in reader.from_reader(input).into_records() {
        let row = row?;
        let line = row.position().map_or(0, csv::Position::line);
        if row.iter().all(|cell| cell.trim().is_empty()) {
            continue;
        }
        let names = match &heading {
            Some(names) => names,
            None if row.iter().any(|cell| KEY_COLUMNS.contains(&&*column(cell))) => {
                heading = Some(row.iter().map(column).collect());
                continue;
            }
            None if row.len() == 1 => heading.insert(vec!["key".into()]),
            None => bail!("its first line names no column `key` or `idempotency_key`"),
        };
        ensure!(row.len() == names.len(), "line {line} has {} fields, and not {}", row.len(), names.len());
        take(names.iter().cloned().zip(row.iter().map(Value::from)).collect())
            .with_context(|| format!("line {line}"))?;
    }
    Ok(())
}

fn column(name: &str) -> String {
    name.trim().to_lowercase().replace(['-', ' '], "_")
}

/// A field as text, unless it is missing or empty.
pub(super) fn text(fields: &Fields, name: &str) -> Option<String> {
    match fields.get(name)? {
        Value::Null => None,
        Value::String(text) => Some(text.clone()).filter(|text| !text.trim().is_empty()),
        other => Some(other.to_string()),
    }
}

impl Record {
    fn new(fields: &Fields) -> Result<Self> {
        let word = |name| text(fields, name).map(|text| text.trim().to_owned());
        let has_run =
            match fields.get("ran").map(|_| word("ran").unwrap_or_default().to_lowercase()).as_deref() {
                None | Some("true" | "t" | "yes" | "1") => true,
                Some("false" | "f" | "no" | "0") => false,
                Some(other) => bail!("`ran` is {other:?}, and not true or false"),
            };
        let status = match word("status") {
            None => 200,
            Some(status) => {
                (status.parse().ok().filter(|status| (200..600).contains(status))).with_context(|| {
                    format!("`status` is {status:?}, and not an HTTP status; leave it out or rename it")
                })?
            }
        };
        let response = |body: String| {
            let is_json = fields["body"].is_object() || fields["body"].is_array();
            let kind = word("content_type").or_else(|| is_json.then(|| "application/json".into()));
            let headers = kind.iter().map(|kind| parse_header(&format!("content-type: {kind}")));
            ran_with(Response { status, headers: headers.collect::<Result<_>>()?, body: Bytes::from(body) })
        };
        let ran = text(fields, "body").map_or(Ok(Resolution::RanUnstored(status)), response)?;
        let key = KEY_COLUMNS.into_iter().find_map(word).context("it has no `key` or `idempotency_key`")?;
        // It would match no doubt, and the payment that it speaks of could be freed as one that did not run.
        ensure!(
            !key.contains(char::is_control),
            "its key {key:?} has a control character; export the keys as plain text"
        );
        ensure!(
            Key::bare_text(key.as_bytes()).len() <= Key::MAX_BYTES,
            "its key is over {} bytes",
            Key::MAX_BYTES
        );
        Ok(Self { key, host: word("host"), user: word("user"), ran: has_run.then_some(ran) })
    }
}
