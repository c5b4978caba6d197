//! The commands that say what a ledger has lost, and what it may forget.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use larkwire_ledger::operator::{Operator, Waiver};
use larkwire_ledger::{WitnessFolder, Witnessed};
use serde_json::json;

use super::Line;
use super::doubts::host_name;

pub(super) const AFTER_LOSSES: &str = "Commits were lost, or the ledger is a copy or may be a backup. So new keys of \
    third-party clients, and those that apps choose, are refused. First give `larkwire ledger import` the keys that the \
    backends have paid, for each host. Then run `larkwire ledger identity --accept-loss`.";

#[derive(clap::Subcommand)]
pub(super) enum Command {
    /// Show the ledger's identity, or change it
    Identity {
        /// Draw a new one. Do this after restoring a backup, before any edge connects
        #[arg(long)]
        change: bool,
        /// Only this shard was restored, counted from 0. Repeat it for each one
        #[arg(long, requires = "change")]
        shard: Vec<usize>,
        /// After a loss, a move or a long unclean stop, let third-party clients, and apps that choose their own keys, pay
        /// again. After a restore or a replacement, each host first needs `import`. This also states that no edge can pay at a store that was replaced or copied
        #[arg(long, conflicts_with = "change")]
        accept_loss: bool,
        /// State that nobody retries this host's lost payments, which would run twice. Repeat it, or give '*' for every host
        /// that has had no import
        #[arg(long, requires = "accept_loss", value_name = "HOST")]
        no_import: Vec<String>,
        #[arg(long, hide = true)]
        old_stores_stopped: bool,
    },
    /// Show what this machine's edges last saw committed at the ledger's location, or discard that
    Witness {
        /// Let them take whichever ledger is there. A key that it lacks can then run again. Stop them first
        #[arg(long)]
        discard: bool,
        /// Where they keep it [default: larkwire-witness in the user's state folder]
        #[arg(long, value_name = "FOLDER", env = "LARKWIRE_WITNESS")]
        folder: Option<PathBuf>,
    },
    /// Show how long responses are kept, which is the longest `key_retention` that an edge has had, or shorten it
    Retention {
        /// Let responses expire after this time, even those that are stored already. Lower `key_retention` on every
        /// edge first
        #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
        shorten: Option<Duration>,
    },
    /// Show how many keys stay used after their responses have expired, and their size, or drop the oldest
    Kept {
        /// Drop those whose responses expired before this day in UTC, such as 2026-01-31. A retry of one then runs again
        #[arg(long, value_name = "DATE", value_parser = day)]
        forget_before: Option<SystemTime>,
    },
}

pub(super) async fn run(command: Command, location: &str) -> Result<Vec<Line>> {
    let line = match command {
        Command::Identity { change, shard, accept_loss, no_import, old_stores_stopped } => {
            ensure!(
                !old_stores_stopped,
                "leave out --old-stores-stopped: no timer ends the refusal of lost keys, and --accept-loss states that \
                 the old stores have stopped"
            );
            let mut operator = match change {
                true => Operator::after_restore(location, &shard).await?,
                false => Operator::open(location).await?,
            };
            let stamp = match accept_loss {
                true => {
                    operator.outlast_short_absences().await?;
                    operator.accept_imported_loss(&waiver(&no_import)).await?
                }
                false => operator.stamp().await?,
            };
            let lost_shards = tell_of_losses(&mut operator).await?;
            if lost_shards.is_empty() && operator.moving_slots() > 0 {
                eprintln!("Some slots still need their former shards. Run `larkwire ledger spread`.");
            }
            let identity = format!("{:016x}", stamp.ledger);
            let json = json!({ "identity": identity, "clock": stamp.time, "lost_shards": lost_shards });
            Line { json, text: identity }
        }
        Command::Witness { discard, folder } => return witnesses(location, discard, folder),
        Command::Retention { shorten } => {
            let mut operator = Operator::open(location).await?;
            if let Some(retention) = shorten {
                operator.shorten_retention(retention).await?;
            }
            let kept = operator.retention().await?;
            Line {
                json: json!({ "seconds": kept.as_secs() }),
                text: humantime::format_duration(kept).to_string(),
            }
        }
        Command::Kept { forget_before } => {
            let mut operator = Operator::open(location).await?;
            let mut forgotten = 0;
            if let Some(day) = forget_before {
                forgotten = operator.forget(day).await?;
                eprintln!("Keys that were forgotten: {forgotten}.");
            }
            let kept = operator.kept().await?;
            Line {
                json: json!({ "addresses": kept.addresses, "bytes": kept.bytes, "forgotten": forgotten }),
                text: format!("Keys that stay used: {}, in {} bytes.", kept.addresses, kept.bytes),
            }
        }
    };
    Ok(vec![line])
}

fn waiver(hosts: &[String]) -> Waiver {
    if hosts.iter().any(|host| host == "*") {
        return Waiver::All;
    }
    Waiver::Hosts(hosts.iter().map(|host| host_name(host)).collect())
}

fn witnesses(location: &str, discard: bool, folder: Option<PathBuf>) -> Result<Vec<Line>> {
    let folder = folder.map(WitnessFolder).or_else(WitnessFolder::of_this_user);
    let folder = folder.context("there is no home folder; give --folder")?;
    let witnesses = if discard { folder.discard(location)? } else { folder.list(location)? };
    if witnesses.is_empty() {
        eprintln!("{} holds no witness of that location.", folder.0.display());
    }
    let verb = if discard { "Discarded" } else { "Seen" };
    let line = |Witnessed { store, shard, clock, file }| Line {
        text: format!("{verb}: shard {shard} at {store}, with its clock at {clock}."),
        json: json!({
            "store": store, "shard": shard, "clock": clock, "file": file.to_string_lossy(), "discarded": discard,
        }),
    };
    Ok(witnesses.into_iter().map(line).collect())
}

/// Says what is left to do on standard error, and returns the shards that have lost commits.
pub(super) async fn tell_of_losses(operator: &mut Operator) -> Result<Vec<usize>> {
    let shards = operator.lost_shards().await?;
    if !shards.is_empty() {
        eprintln!("{AFTER_LOSSES}");
    }
    Ok(shards)
}

/// A mistyped year must not drop every key.
fn day(text: &str) -> Result<SystemTime> {
    let start = humantime::parse_rfc3339(&format!("{text}T00:00:00Z")).ok();
    let start = start.context("write a date such as 2026-01-31")?;
    ensure!(start <= SystemTime::now() + Duration::from_secs(86_400), "that day is after tomorrow");
    Ok(start)
}
