//! `larkwire ledger import`: adds the keys that a backend has paid, so that none of them runs again.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use larkwire_ledger::operator::Operator;
use larkwire_ledger::{Key, KeyError};
use serde_json::json;

use super::Line;
use super::doubts::{escaped, host_name, readings};
use super::export::{self, LastLine, Row};
use super::records;

#[derive(clap::Args)]
pub(super) struct Args {
    /// The keys, or - for standard input: one on each line, CSV with a heading, or JSON objects. The fields are key, and
    /// if need be host and user. A row whose `ran` is false is left out
    keys: PathBuf,
    /// The host of the keys, if they have no `host` column
    #[arg(long)]
    host: Option<String>,
    /// Read the file, and change nothing
    #[arg(long)]
    dry_run: bool,
}

pub(super) async fn run(args: &Args, location: &str) -> Result<Vec<Line>> {
    let mut operator = Operator::open(location).await?;
    eprintln!("Ledger: {}", operator.name());
    // The file is read whole first, so that a bad line changes nothing.
    let mut keys = operator.paid_keys()?;
    let mut rows_by_host = BTreeMap::<String, u64>::new();
    export::read(&args.keys, LastLine::MayBeOpen, |row| {
        if records::ran(row)? != Some(false) {
            let host = args.host_of(row)?;
            for key in keys_of(row, &host)? {
                keys.add(&key).map_err(|error| {
                    anyhow::anyhow!(
                        "{error}; export it as `user`, in quotes or as JSON if it could pass for a null"
                    )
                })?;
            }
            *rows_by_host.entry(host).or_default() += 1;
        }
        Ok(())
    })?;
    let rows: u64 = rows_by_host.values().sum();
    ensure!(rows > 0, "{} holds no paid key", args.keys.display());
    if !args.dry_run {
        operator.import(keys).await.context("some of the keys may not have been imported")?;
    }
    let verb = if args.dry_run { "would be" } else { "were" };
    // The ledger knows no list of hosts, so only the operator can see that one is mistyped.
    let hosts =
        Vec::from_iter(rows_by_host.iter().map(|(host, rows)| format!("{rows} of {host}"))).join(", ");
    Ok(vec![Line {
        json: json!({ "keys": rows, "hosts": rows_by_host, "dry_run": args.dry_run }),
        text: format!("Keys that {verb} imported: {rows} ({hosts})."),
    }])
}

impl Args {
    fn host_of(&self, row: &Row<'_>) -> Result<String> {
        let host =
            row.host()?.or(self.host.as_deref()).context("it has no `host`; export that, or give --host")?;
        let host = host_name(host);
        ensure!(
            host.parse::<http::uri::Authority>().is_ok() && !host.contains('*'),
            "{host:?} is not a host; write its name alone"
        );
        Ok(host)
    }
}

/// A key with a backslash may be as it was sent, or as `list` prints it. The spaces round a user may be the export's or the
/// token's, and so may its escapes. Keeping each is safe.
fn keys_of(row: &Row<'_>, host: &str) -> Result<Vec<Key>> {
    let text = records::key(row)?.context("it has no `key` or `idempotency_key`")?;
    let mut users =
        Vec::from_iter(row.spellings("user")?.into_iter().flat_map(records::meanings_of_user).map(Some));
    if users.is_empty() {
        users.push(None);
    }
    let spellings = readings(&text);
    let mut keys = Vec::new();
    for (user, spelling) in
        users.iter().flat_map(|user| spellings.iter().map(move |it| (user.as_deref(), it)))
    {
        match Key::new(host, user, spelling) {
            Ok(key) => keys.push(key),
            Err(_) if *spelling != text => {}
            Err(KeyError::TooShort) => bail!(
                "its key {} is under {} bytes, as only a user's can be; export `user` with it, or leave it out",
                escaped(&text),
                Key::MIN_BYTES
            ),
            Err(error) => return Err(error.into()),
        }
    }
    Ok(keys)
}
