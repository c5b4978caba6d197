//! What one row of a backend's export says of a payment.

use std::path::Path;
use std::thread::JoinHandle;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use larkwire_ledger::operator::Resolution;
use larkwire_ledger::{Key, Response};
use serde::de::IgnoredAny;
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
}

pub(super) enum Says {
    Ran(Resolution),
    /// With the time of the backend's record of that. A search that found nothing has none.
    DidNotRun(Option<SystemTime>),
    TurnedAway,
}

/// What shows that a record with no `ran` is of a payment that ran, in a file where none has that field.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SignOfRun {
    /// Nothing does, since the export answers a list of doubts.
    Nothing,
    Status,
    OperatorsWord,
}

/// An export that is being read. That takes a thread, so that the ledger can be asked about its records meanwhile.
pub(super) struct Records {
    records: mpsc::Receiver<Record>,
    reader: JoinHandle<Result<Extent>>,
}

impl Records {
    pub(super) fn read(path: &Path, sign: SignOfRun) -> Self {
        let (path, (sender, records)) = (path.to_owned(), mpsc::channel(READ_AHEAD));
        let read = move || {
            let mut first_has_ran = None;
            export::read(&path, |row| {
                let has_ran = row.field("ran")?.is_some();
                ensure!(
                    *first_has_ran.get_or_insert(has_ran) == has_ran,
                    "only some of the records have `ran`; export it in each, also where it is false"
                );
                Ok(sender.blocking_send(Record::new(row, sign)?)?)
            })
        };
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
    fn new(row: &Row<'_>, sign: SignOfRun) -> Result<Self> {
        let key = key(row)?;
        let has_run = has_run(row, sign)?;
        let status = match row.text("status")? {
            None => 200,
            Some(status) => {
                (status.parse().ok().filter(|status| (200..600).contains(status))).with_context(|| {
                    format!("`status` is {status:?}, and not an HTTP status; leave it out or rename it")
                })?
            }
        };
        let says = match has_run {
            false => Says::DidNotRun(row.text("failed_at")?.and_then(past_time)),
            true if ASKS_AGAIN.contains(&status) => Says::TurnedAway,
            true => Says::Ran(outcome(row, status)?),
        };
        Ok(Self { key, host: row.text("host")?.map(host_name), user: row.word("user")?.map(Vec::from), says })
    }

    /// Whether it names no host or user but the key's.
    pub(super) fn fits(&self, key: &Key) -> bool {
        self.host.as_ref().is_none_or(|host| host == key.host())
            && self.user.as_ref().zip(key.user()).is_none_or(|(named, user)| is_spelling(named, user))
    }
}

fn has_run(row: &Row<'_>, sign: SignOfRun) -> Result<bool> {
    if row.field("ran")?.is_none() {
        return match sign {
            SignOfRun::Nothing => {
                bail!("it has no `ran`; with --list, export that in each record, as true or false")
            }
            SignOfRun::Status if row.text("status")?.is_none() => bail!(
                "it has no `ran` and no `status`; export one, or give --all-ran if the file holds only payments that ran"
            ),
            SignOfRun::Status | SignOfRun::OperatorsWord => Ok(true),
        };
    }
    match &*row.text("ran")?.unwrap_or_default().to_lowercase() {
        "true" | "t" | "yes" | "1" => Ok(true),
        "false" | "f" | "no" | "0" => Ok(false),
        other => bail!("`ran` is {other:?}, and not true or false"),
    }
}

/// A time that has yet to come is in another unit or zone, or stands for none.
fn past_time(seconds: &str) -> Option<SystemTime> {
    let time = UNIX_EPOCH.checked_add(Duration::try_from_secs_f64(seconds.parse().ok()?).ok()?)?;
    (time <= SystemTime::now()).then_some(time)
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
        Some(Field::Text(text)) => (utf8("body", text)?, false),
        _ if row.word("body")?.is_none() => match status {
            204 | 205 => ("", false),
            _ => return Ok(Resolution::RanUnstored(status)),
        },
        Some(Field::Inexact(_, how)) => {
            bail!(
                "its `body` may be {how}, which this form of file does not tell; export JSON, or CSV with empty fields for nulls"
            )
        }
        _ => (row.text("body")?.unwrap_or_default(), false),
    };
    let kind = row.text("content_type")?.or(is_json.then_some("application/json"));
    check_is_text(body, kind)?;
    let headers = kind.iter().map(|kind| parse_header(&format!("content-type: {kind}")));
    let body = Bytes::copy_from_slice(body.as_bytes());
    ran_with(Response { status, headers: headers.collect::<Result<_>>()?, body })
}

/// Fails for what an export writes in place of a response that it holds as bytes.
fn check_is_text(body: &str, kind: Option<&str>) -> Result<()> {
    let text = body.replace(char::is_whitespace, "").to_ascii_lowercase();
    let is_hex_after = |mark| {
        let digits = text.strip_prefix(mark).map(|digits: &str| digits.trim_end_matches('\''));
        digits.is_some_and(|digits| digits.bytes().all(|byte| byte.is_ascii_hexdigit()))
    };
    let is_hex = [r"\x", r"\\x", "0x", "x'"].into_iter().any(is_hex_after);
    // Those of MongoDB, Node, MySQL and Python.
    let wrappers = [r#"{"$binary":"#, r#"{"type":"buffer","data":"#, "base64:type", "b'"];
    ensure!(
        !is_hex && !wrappers.iter().any(|wrapper| text.starts_with(wrapper)),
        "its `body` looks like encoded bytes; export it as text, as with convert_from(body, 'UTF8'), or use `resolve --body`"
    );
    let Some(kind) = kind else { return Ok(()) };
    let essence = kind.split(';').next().unwrap_or(kind).trim().to_ascii_lowercase();
    ensure!(essence.contains('/'), "its `content_type` is {kind:?}, and no media type; leave a null empty");
    ensure!(
        body.is_empty()
            || !(essence.ends_with("/json") || essence.ends_with("+json"))
            || serde_json::from_str::<IgnoredAny>(body.trim_start_matches('\u{feff}')).is_ok(),
        "its `body` is not the JSON that its `content_type` says, so it may be encoded or cut; export it whole, as text"
    );
    Ok(())
}
