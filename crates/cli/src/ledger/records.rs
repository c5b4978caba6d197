//! What one row of a backend's export says of a payment.

use std::path::Path;
use std::thread::JoinHandle;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use larkwire_ledger::operator::Resolution;
use larkwire_ledger::{Key, Response};
use tokio::sync::mpsc;

use super::doubts::{host_name, is_spelling, parse_header, ran_with};
use super::export::{self, Extent, Field, KEY_COLUMNS, Row, utf8};

/// These ask for the request to be sent again (RFC 9110 section 15, RFC 6585, RFC 8470). So a record with one may be
/// of an attempt before the one that is in doubt.
const ASKS_AGAIN: [u16; 14] = [307, 308, 401, 407, 408, 411, 417, 421, 425, 426, 428, 429, 431, 511];
const READ_AHEAD: usize = 1024;

pub(super) struct Record {
    /// Without its quotes.
    pub(super) key: Vec<u8>,
    pub(super) host: Option<String>,
    pub(super) user: Option<Vec<u8>>,
    pub(super) says: Says,
    /// Its whole row.
    pub(super) raw: Vec<u8>,
}

pub(super) enum Says {
    Ran(Resolution),
    DidNotRun,
    TurnedAway,
}

/// An export that is being read. That takes a thread, so that the ledger can be asked about its records meanwhile.
pub(super) struct Records {
    records: mpsc::Receiver<Record>,
    reader: JoinHandle<Result<Extent>>,
}

impl Records {
    pub(super) fn read(path: &Path) -> Self {
        let (path, (sender, records)) = (path.to_owned(), mpsc::channel(READ_AHEAD));
        let read = move || export::read(&path, |row| Ok(sender.blocking_send(Record::new(row)?)?));
        Self { records, reader: std::thread::spawn(read) }
    }

    pub(super) async fn next(&mut self) -> Option<Record> {
        self.records.recv().await
    }

    /// After the last record, says whether that was the file's end.
    pub(super) fn finish(self) -> Result<Extent> {
        self.reader.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

impl Record {
    fn new(row: &Row<'_>) -> Result<Self> {
        let key = key(row)?;
        let ran = row.field("ran")?.and(Some(row.text("ran")?.unwrap_or_default().to_lowercase()));
        let has_run = match ran.as_deref() {
            None | Some("true" | "t" | "yes" | "1") => true,
            Some("false" | "f" | "no" | "0") => false,
            Some(other) => bail!("`ran` is {other:?}, and not true or false"),
        };
        let status = match row.text("status")? {
            None => 200,
            Some(status) => {
                (status.parse().ok().filter(|status| (200..600).contains(status))).with_context(|| {
                    format!("`status` is {status:?}, and not an HTTP status; leave it out or rename it")
                })?
            }
        };
        let says = match outcome(row, status)? {
            _ if !has_run => Says::DidNotRun,
            _ if ASKS_AGAIN.contains(&status) => Says::TurnedAway,
            outcome => Says::Ran(outcome),
        };
        Ok(Self {
            key,
            host: row.text("host")?.map(host_name),
            user: row.word("user")?.map(Vec::from),
            says,
            raw: row.raw.into(),
        })
    }

    /// Whether it names no host or user but the key's.
    pub(super) fn fits(&self, key: &Key) -> bool {
        self.host.as_ref().is_none_or(|host| host == key.host())
            && self.user.as_ref().zip(key.user()).is_none_or(|(named, user)| is_spelling(named, user))
    }
}

fn key(row: &Row<'_>) -> Result<Vec<u8>> {
    let name = KEY_COLUMNS[usize::from(row.field(KEY_COLUMNS[0])?.is_none())];
    let key = match row.field(name)? {
        Some(Field::Json(source)) if source.parse::<f64>().is_ok() => {
            ensure!(
                !source.contains(['.', 'e', 'E']),
                "its key {source} may be rounded; export it as a string"
            );
            Some(source.as_bytes())
        }
        _ => row.word(name)?,
    };
    let key = Key::bare_text(key.context("it has no `key` or `idempotency_key`")?);
    let text = String::from_utf8_lossy(&key);
    ensure!(
        !key.iter().any(u8::is_ascii_control),
        "its key {text:?} has a control character; export the keys as plain text"
    );
    ensure!(
        !(text.contains('+') && text.replace(',', ".").parse::<f64>().is_ok() && !text.starts_with('+')),
        "its key {text} is a rounded number; export the keys as text"
    );
    ensure!(key.len() <= Key::MAX_BYTES, "its key is over {} bytes", Key::MAX_BYTES);
    Ok(key)
}

fn outcome(row: &Row<'_>, status: u16) -> Result<Resolution> {
    let (body, is_json) = match row.field("body")? {
        Some(Field::Json(source)) if source.starts_with(['{', '[']) => (source, true),
        _ if row.word("body")?.is_none() => return Ok(Resolution::RanUnstored(status)),
        Some(Field::Inexact(_, how)) => {
            bail!("its `body` may be {how}, which this form of file does not tell; export CSV or JSON")
        }
        Some(Field::Text(text)) => (utf8("body", text)?, false),
        _ => (row.text("body")?.unwrap_or_default(), false),
    };
    let kind = row.text("content_type")?.or(is_json.then_some("application/json"));
    let headers = kind.iter().map(|kind| parse_header(&format!("content-type: {kind}")));
    let body = Bytes::copy_from_slice(body.as_bytes());
    ran_with(Response { status, headers: headers.collect::<Result<_>>()?, body })
}
