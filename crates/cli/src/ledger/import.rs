//! `larkwire ledger import`: adds the keys that a backend has paid, so that none of them runs again.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use larkwire_ledger::operator::{Operator, Overlap};
use serde_json::json;

use super::Line;
use super::doubts::host_name;
use super::export::{self, LastLine, Row};
use super::records;
use super::spellings::{Paid, Zeros};

#[derive(clap::Args)]
pub(super) struct Args {
    /// The keys, or - for standard input: one on each line, CSV with a heading, or JSON objects. The fields are key, and
    /// if need be host and user. A row whose `ran` is false is left out
    keys: PathBuf,
    /// The host that clients sent these keys to. Without it, each row needs a `host` that the ledger knows
    #[arg(long)]
    host: Option<String>,
    /// After a loss, take a host's keys although the ledger holds none of them, so nothing shows that they were read rightly
    #[arg(long)]
    no_overlap: bool,
    /// Read the file, and change nothing
    #[arg(long)]
    dry_run: bool,
}

pub(super) async fn run(args: &Args, location: &str) -> Result<Vec<Line>> {
    let mut operator = Operator::open(location).await?;
    eprintln!("Ledger: {}", operator.name());
    // The file is read whole first, so that a bad line changes nothing.
    let mut keys = operator.paid_keys()?;
    let mut zeros = Zeros::default();
    let mut with_numbers = Vec::new();
    export::read(&args.keys, LastLine::MayBeOpen, |row| {
        if records::ran(row)? == Some(false) {
            return Ok(());
        }
        let paid = Paid::new(row, args.host_of(row)?)?;
        let place = keys.add_spellings(&paid.spellings(&Zeros::default())?).map_err(|error| {
            anyhow::anyhow!("{error}; export it as `user`, in quotes or as JSON if it could pass for a null")
        })?;
        if zeros.observe(&paid) {
            with_numbers.push((place, paid));
        }
        Ok(())
    })?;
    for (place, paid) in with_numbers {
        keys.add_more_spellings(place, &paid.spellings(&zeros)?);
    }
    let overlaps = operator.overlaps(&keys).await?;
    ensure!(!overlaps.is_empty(), "{} holds no paid key", args.keys.display());
    let has_lost_commits = !operator.lost_shards().await?.is_empty();
    for overlap in &overlaps {
        args.check(overlap, has_lost_commits)?;
    }
    if !args.dry_run {
        operator.import(keys).await.context("some of the keys may not have been imported")?;
    }
    let verb = if args.dry_run { "would be" } else { "were" };
    let rows: usize = overlaps.iter().map(|it| it.keys).sum();
    let held: usize = overlaps.iter().map(|it| it.held).sum();
    let by_host = BTreeMap::from_iter(overlaps.iter().map(|it| (&it.host, it.keys)));
    let hosts = Vec::from_iter(by_host.iter().map(|(host, rows)| format!("{rows} of {host}"))).join(", ");
    Ok(vec![Line {
        json: json!({ "keys": rows, "held": held, "hosts": by_host, "dry_run": args.dry_run }),
        text: format!("Keys that {verb} imported: {rows} ({hosts}). The ledger held {held} of them already."),
    }])
}

impl Args {
    /// A key under another host or spelling protects nothing. Keys that match the ledger's own show that there is neither.
    fn check(&self, Overlap { host, is_known, held, .. }: &Overlap, has_lost_commits: bool) -> Result<()> {
        ensure!(
            *is_known || self.host.is_some(),
            "the ledger has had no key of {host}, which may be a backend's own name; export the host that clients send, \
             or if this is it, import its keys alone with --host"
        );
        if *held > 0 || !has_lost_commits || self.no_overlap {
            return Ok(());
        }
        ensure!(
            *is_known,
            "the ledger has had no key of {host}; check that name. If the host was per user, declare that first with \
             `larkwire ledger scope`. If it was shared, and is newer than the backup, add --no-overlap"
        );
        bail!(
            "the ledger holds none of these keys of {host}, so the export may have changed them; export from before the \
             backup on, with each key and user as the client sent it. If there is no earlier key, add --no-overlap"
        )
    }

    fn host_of(&self, row: &Row<'_>) -> Result<String> {
        let host = match (row.host()?.map(host_name), self.host.as_deref().map(host_name)) {
            (Some(own), Some(given)) if own != given => bail!(
                "its `host` is {own}, and --host is {given}; leave the column out if it has a backend's own name, or \
                 leave --host out if the file is of several hosts"
            ),
            (own, given) => own.or(given).context("it has no `host`; export that, or give --host")?,
        };
        ensure!(
            host.parse::<http::uri::Authority>().is_ok() && !host.contains('*'),
            "{host:?} is not a host; write its name alone"
        );
        Ok(host)
    }
}
