//! What one row of a backend's export says of a payment.

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use larkwire_ledger::operator::Resolution;
use larkwire_ledger::{AttemptId, Key, Response};
use percent_encoding::percent_decode;
use serde::de::IgnoredAny;

use super::doubts::{host_name, parse_header, ran_with, readings};
use super::export::{Field, KEY_COLUMNS, Row, utf8};

/// These ask for the request to be sent again (RFC 9110 section 15, RFC 6585, RFC 8470). None is a payment's result.
const ASKS_AGAIN: [u16; 14] = [307, 308, 401, 407, 408, 411, 417, 421, 425, 426, 428, 429, 431, 511];

pub(super) struct Record {
    /// Without its quotes.
    pub(super) key: Option<Vec<u8>>,
    pub(super) attempt: Option<AttemptId>,
    pub(super) host: Option<String>,
    pub(super) user: Option<Vec<u8>>,
    pub(super) says: Says,
}

pub(super) enum Says {
    Ran(Resolution),
    DidNotRun,
    TurnedAway,
}

impl Record {
    /// `host` is that of a row which names none.
    pub(super) fn new(row: &Row<'_>, host: Option<&str>) -> Result<Self> {
        let key = key(row)?;
        let attempt = row.text("attempt")?.map(|attempt| {
            attempt.parse().ok().with_context(|| {
                format!("`attempt` is {attempt:?}, and not the 32 digits of a `larkwire-attempt`; leave it out or rename it")
            })
        });
        let attempt = attempt.transpose()?;
        ensure!(key.is_some() || attempt.is_some(), "it has no `key`, `idempotency_key` or `attempt`");
        let status = row.text("status")?.map(|status| {
            (status.parse().ok().filter(|status| (200..600).contains(status))).with_context(|| {
                format!("`status` is {status:?}, and not an HTTP status; leave it out or rename it")
            })
        });
        let says = match (ran(row)?, status.transpose()?) {
            (None, None) => {
                bail!("it has no `ran` and no `status`; export `ran` in each record, as true or false")
            }
            (Some(false), _) => Says::DidNotRun,
            (_, Some(status)) if ASKS_AGAIN.contains(&status) => Says::TurnedAway,
            (_, status) => Says::Ran(outcome(row, status.unwrap_or(200))?),
        };
        let host = row.host()?.or(host).map(host_name);
        Ok(Self { key, attempt, host, user: row.identifier("user")?.map(Vec::from), says })
    }
}

/// `None` only if the row has no such field.
pub(super) fn ran(row: &Row<'_>) -> Result<Option<bool>> {
    if row.field("ran")?.is_none() {
        return Ok(None);
    }
    match &*row.text("ran")?.unwrap_or_default().to_lowercase() {
        "true" | "t" | "yes" | "1" => Ok(Some(true)),
        "false" | "f" | "no" | "0" => Ok(Some(false)),
        other => bail!("`ran` is {other:?}, and not true or false"),
    }
}

pub(super) fn key(row: &Row<'_>) -> Result<Option<Vec<u8>>> {
    let name = KEY_COLUMNS[usize::from(row.field(KEY_COLUMNS[0])?.is_none())];
    let Some(key) = row.identifier(name)?.map(Key::bare_text) else { return Ok(None) };
    let text = String::from_utf8_lossy(&key);
    ensure!(
        !key.iter().any(u8::is_ascii_control),
        "its key {text:?} has a control character; export the keys as plain text"
    );
    ensure!(key.len() <= Key::MAX_BYTES, "its key is over {} bytes", Key::MAX_BYTES);
    Ok(Some(key))
}

/// Whom a record's `user` may name: that very text, or the one that a database's escapes or an edge's percent-encoding have
/// turned into it. An edge tells backends each user in that encoding.
pub(super) fn meanings_of_user(user: &[u8]) -> Vec<Vec<u8>> {
    let mut meanings = readings(user);
    meanings.push(percent_decode(user).collect());
    meanings.dedup();
    meanings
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
