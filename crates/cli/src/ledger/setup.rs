//! The commands that declare what a ledger is: its stores, its format, and whose its keys are.

use anyhow::{Result, ensure};
use larkwire_ledger::operator::Operator;
use larkwire_ledger::{Growth, Migration, SLOTS};
use serde_json::json;

use super::Line;
use super::doubts::host_name;

const FORGOTTEN_KEYS: &str = "Releases up to 0.3.0 let keys expire without a trace. If a client sends such a key again \
    with no handle, it runs again. Have the backend recognise the keys of those payments, or add them with `larkwire ledger import`.";

#[derive(clap::Subcommand)]
pub(super) enum Command {
    /// Create a ledger on empty stores. Nothing else creates one on PostgreSQL. It can be run again
    Init(Scopes),
    /// Bring a ledger to today's format, and shut out every program of an earlier release for good. It can be run again
    ///
    /// Upgrade every edge and gatherer first. Payments go on meanwhile. A ledger of 0.4.0 or 0.5.0 needs no flag.
    ///
    /// For a ledger of 0.3.0 or earlier, stop its edges first. There --per-user also states that every payment at that host, within the retention and 30 days more, came by a
    /// route with that `user`. If any came with another or with none, leave the host out, and declare it afterwards with `scope`
    Migrate {
        #[command(flatten)]
        scopes: Scopes,
        /// State that the first store is this ledger's own backup, from before it had shards
        #[arg(long)]
        first_is_backup: bool,
        /// State that the ledger has no record left that 0.1.0 or 0.2.0 wrote. With a retention of 29 days or more, it cannot tell
        #[arg(long)]
        no_earlier_release: bool,
        /// State that no payment which the ledger has lost, as in a restore, will be retried. One that is then runs twice
        #[arg(long)]
        accept_loss: bool,
        /// Go ahead although an edge of 0.4.0 or 0.5.0 is at work. Its running payments fall into doubt
        #[arg(long)]
        shut_out: bool,
        /// Only say what would be assumed for lack of those two statements
        #[arg(long)]
        dry_run: bool,
    },
    /// List the hosts that keep keys for each user, or add one that has had no key yet. All others share theirs
    Scope(Scopes),
    /// Show each shard's share of the slots
    Shards,
    /// Add the stores that are listed after the ledger's own as shards. They get keys only with `spread`
    Join {
        /// Let an empty store take the place of this shard, counted from 0, whose data is lost for good. Repeat it
        /// for each one
        #[arg(long, value_name = "SHARD")]
        replace: Vec<usize>,
    },
    /// Give every shard an even share of the slots, once all edges list them. Payments go on meanwhile
    Spread,
}

#[derive(clap::Args)]
pub(super) struct Scopes {
    /// Give each user of this host keys of their own, for good. CLAIM names the user in a token, as the routes' `user`
    /// does: api.example.com=sub. May be repeated
    #[arg(long, value_name = "HOST=CLAIM", value_parser = host_and_claim)]
    per_user: Vec<(String, String)>,
}

pub(super) async fn run(command: Command, location: &str) -> Result<Vec<Line>> {
    match command {
        Command::Init(scopes) => {
            let is_new = larkwire_ledger::init(location, &scopes.per_user).await?;
            let operator = Operator::open(location).await?;
            let verb = if is_new { "Created a ledger in" } else { "A ledger exists already in" };
            let json = json!({ "ledger": operator.name(), "created": is_new });
            Ok(vec![Line { json, text: format!("{verb} {}.", operator.name()) }])
        }
        Command::Migrate { scopes, first_is_backup, no_earlier_release, accept_loss, shut_out, dry_run } => {
            let migration =
                Migration { per_user: scopes.per_user, first_is_backup, no_earlier_release, accept_loss };
            let assumptions = migration.assumptions(location).await?;
            assumptions.iter().for_each(|assumption| eprintln!("{assumption}"));
            if dry_run {
                let text = format!("Assumptions: {}. Nothing was changed.", assumptions.len());
                return Ok(vec![Line { json: json!({ "assumptions": assumptions }), text }]);
            }
            ensure!(
                shut_out || !larkwire_ledger::has_an_earlier_edge(location).await?,
                "an edge of 0.5.0 or earlier is still at work on this ledger, and its payments would fall into doubt; upgrade \
                 or stop it, or add --shut-out"
            );
            migrate(location, &migration).await
        }
        Command::Scope(scopes) => {
            let mut operator = Operator::open(location).await?;
            for (host, claim) in &scopes.per_user {
                operator.make_per_user(host, claim).await?;
            }
            Ok(per_user_hosts(&mut operator))
        }
        Command::Shards => Ok(shares(&Growth::open_joined(location).await?)),
        Command::Join { replace } => {
            let mut growth = Growth::open(location).await?;
            growth.join(replace.iter().copied()).await?;
            if !replace.is_empty() {
                super::upkeep::tell_of_losses(&mut Operator::open(location).await?).await?;
            }
            Ok(shares(&growth))
        }
        Command::Spread => {
            let mut growth = Growth::open_joined(location).await?;
            growth.spread().await?;
            Ok(shares(&growth))
        }
    }
}

async fn migrate(location: &str, migration: &Migration) -> Result<Vec<Line>> {
    let migrated = larkwire_ledger::migrate(location, migration).await?;
    let mut text = match migrated.was_needed {
        true => "Migrated to format 3. Programs of earlier releases can no longer use the ledger.".to_owned(),
        false => "The ledger has today's format already.".to_owned(),
    };
    if let Some(file) = &migrated.merged_into {
        text += &format!("\nThe shards were merged. Give every edge only {file} as its ledger.");
    }
    if migrated.doubts > 0 {
        text += &format!("\nPayments in doubt: {}. Run `larkwire ledger list`.", migrated.doubts);
    }
    if migrated.may_have_forgotten_keys {
        text += &format!("\n{FORGOTTEN_KEYS}");
    }
    if migrated.has_lost_commits {
        text += &format!("\n{}", super::upkeep::AFTER_LOSSES);
    }
    let json = json!({
        "migrated": migrated.was_needed,
        "may_have_forgotten_keys": migrated.may_have_forgotten_keys,
        "doubts": migrated.doubts,
        "lost_commits": migrated.has_lost_commits,
        "merged_into": migrated.merged_into,
    });
    Ok(vec![Line { json, text }])
}

fn per_user_hosts(operator: &mut Operator) -> Vec<Line> {
    let hosts = operator.per_user_hosts();
    if hosts.is_empty() {
        eprintln!("On every host of {}, all callers share one set of keys.", operator.name());
    }
    let line = |(host, claim): (String, String)| Line {
        text: format!("{host}: for each user, by the claim {claim:?}"),
        json: json!({ "host": host, "claim": claim }),
    };
    hosts.into_iter().map(line).collect()
}

/// A line for each shard. What is left to do goes to standard error.
fn shares(growth: &Growth) -> Vec<Line> {
    let shares = growth.shares();
    if shares.iter().any(|share| share.slots == 0) {
        eprintln!("Restart every edge with all of the shards listed, and then run `larkwire ledger spread`.");
    } else if shares.iter().any(|share| share.moving > 0) {
        eprintln!(
            "A slot that is moving needs its old shard too. Settle what is in doubt, and run `larkwire ledger spread`."
        );
    }
    let line = |(shard, share): (usize, &larkwire_ledger::Share)| Line {
        json: json!({ "shard": shard, "slots": share.slots, "moving": share.moving }),
        text: format!("shard {shard}: {} of {SLOTS} slots, {} moving", share.slots, share.moving),
    };
    shares.iter().enumerate().map(line).collect()
}

/// A scope is for good, so a host that no request can name is refused.
fn host_and_claim(text: &str) -> Result<(String, String)> {
    let (host, claim) = text.split_once('=').unwrap_or((text, ""));
    ensure!(
        !claim.is_empty() && claim.trim() == claim,
        "write a host and a claim, such as api.example.com=sub"
    );
    let is_host = host.parse::<http::uri::Authority>().is_ok() && !host.contains(['*', '@']);
    ensure!(is_host && !host_name(host).is_empty(), "`{host}` is not a host name with no scheme or wildcard");
    Ok((host_name(host), claim.into()))
}
