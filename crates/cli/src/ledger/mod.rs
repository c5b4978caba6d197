//! `larkwire ledger`: finds and settles payments in doubt, adds shards, and runs a gatherer.

mod accounts;
mod doubts;
mod evidence;
mod export;
mod listing;
mod locations;
mod reconcile;
mod records;
mod spelling;
mod traces;

use std::net::SocketAddr;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use larkwire_ledger::operator::Operator;
use larkwire_ledger::{Gatherer, Growth, SLOTS};
use serde_json::{Value, json};

use self::locations::Locations;
use crate::{process, values};

/// One thread cannot keep up with the links of 400 edges at 10,000 payments a second.
const GATHERER_THREADS: usize = 3;

#[derive(clap::Args)]
#[command(mut_subcommands(<Locations as clap::Args>::augment_args))]
pub(crate) struct Args {
    #[command(flatten)]
    ledger: Locations,
    /// Print one JSON object a line
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    #[command(flatten)]
    Doubts(doubts::Command),
    /// Settle every payment in doubt that a file of the backend's records speaks of
    Reconcile(reconcile::Args),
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
    /// Show the ledger's identity, or change it
    #[command(group = clap::ArgGroup::new("of_shards").args(["change", "old_stores_stopped"]).multiple(true))]
    Identity {
        /// Draw a new one. Do this after restoring a backup, before any edge connects
        #[arg(long)]
        change: bool,
        /// Speak only of this shard, counted from 0. Repeat it for each one
        #[arg(long, requires = "of_shards")]
        shard: Vec<usize>,
        /// State that no edge can pay at a replaced or restored shard's former store: it was restored in place, or it or
        /// every edge that lists it has stopped for good. If one can, its payments can run twice. With --change, this
        /// says nothing of a store that was replaced earlier
        #[arg(long)]
        old_stores_stopped: bool,
        /// After commits were lost, let third-party clients, and apps that choose their own keys, pay again. Their
        /// retries of lost keys then run twice
        #[arg(long, conflicts_with = "change")]
        accept_loss: bool,
    },
    /// Show how long keys are kept, which is the longest `key_retention` that an edge has had, or shorten it
    Retention {
        /// Let keys expire after this time, even those that are stored already. Lower `key_retention` on every edge first
        #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
        shorten: Option<Duration>,
    },
    /// Commit many edges' work together. Run one beside each PostgreSQL server; the edges find it by themselves
    Gather {
        /// The address at which edges reach this machine, and a port
        #[arg(long, value_name = "ADDR", value_parser = values::address)]
        listen: SocketAddr,
    },
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let runtime = match args.command {
        Command::Gather { .. } => {
            let threads = GATHERER_THREADS.min(process::cores());
            tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?
        }
        _ => process::runtime()?,
    };
    runtime.block_on(execute(args))
}

async fn execute(Args { ledger, json, command }: Args) -> anyhow::Result<ExitCode> {
    let default = || Some(larkwire_ledger::default_path()?.display().to_string());
    let location = larkwire_ledger::join_locations(ledger.0)
        .or_else(default)
        .context("there is no home folder; give --ledger")?;
    let open = async || Operator::open(&location).await;
    let pick = |value: Value, text: String| if json { value.to_string() } else { text };
    let lines = match command {
        Command::Doubts(command) => return doubts::run(command, &location, json).await,
        Command::Reconcile(args) => return reconcile::run(&args, &mut open().await?, json).await,
        Command::Shards => shares(&Growth::open_joined(&location).await?, json),
        Command::Join { replace } => {
            let mut growth = Growth::open(&location).await?;
            growth.join(replace.iter().copied()).await?;
            if !replace.is_empty() {
                tell_of_old_stores(&mut open().await?).await;
            }
            shares(&growth, json)
        }
        Command::Spread => {
            open().await?.settle_leftovers().await?;
            let mut growth = Growth::open_joined(&location).await?;
            growth.spread().await?;
            shares(&growth, json)
        }
        Command::Identity { change, shard, old_stores_stopped, accept_loss } => {
            let mut operator = match (change, old_stores_stopped) {
                (true, true) => Operator::after_restore_in_place(&location, &shard).await?,
                (true, false) => Operator::after_restore(&location, &shard).await?,
                (false, _) => open().await?,
            };
            if old_stores_stopped && !change {
                operator.old_stores_stopped(&shard).await?;
            }
            let stamp = if accept_loss { operator.accept_loss().await? } else { operator.stamp().await? };
            tell_of_old_stores(&mut operator).await;
            let identity = format!("{:016x}", stamp.ledger);
            vec![pick(json!({ "identity": identity, "clock": stamp.time }), identity)]
        }
        Command::Retention { shorten } => {
            let mut operator = open().await?;
            if let Some(retention) = shorten {
                operator.shorten_retention(retention).await?;
            }
            let kept = operator.retention().await?;
            vec![pick(json!({ "seconds": kept.as_secs() }), humantime::format_duration(kept).to_string())]
        }
        Command::Gather { listen } => {
            gather(&location, listen).await?;
            vec![]
        }
    };
    for line in lines {
        process::print(line + "\n")?;
    }
    Ok(ExitCode::SUCCESS)
}

async fn tell_of_old_stores(operator: &mut Operator) {
    if let Err(larkwire_ledger::Error::Unusable(cause)) = operator.check_old_stores().await {
        eprintln!("The refusal of lost keys will last longer: {cause}.");
    }
}

/// A line for each shard. What is left to do goes to standard error.
fn shares(growth: &Growth, json: bool) -> Vec<String> {
    let shares = growth.shares();
    if shares.iter().any(|share| share.slots == 0) {
        eprintln!("Restart every edge with all of the shards listed, and then run `larkwire ledger spread`.");
    } else if shares.iter().any(|share| share.moving > 0) {
        eprintln!(
            "A slot that is moving needs its old shard too. Settle what is in doubt, and run `larkwire ledger spread`."
        );
    }
    let line = |(shard, share): (usize, &larkwire_ledger::Share)| match json {
        true => json!({ "shard": shard, "slots": share.slots, "moving": share.moving }).to_string(),
        false => format!("shard {shard}: {} of {SLOTS} slots, {} moving", share.slots, share.moving),
    };
    shares.iter().enumerate().map(line).collect()
}

async fn gather(location: &str, listen: SocketAddr) -> anyhow::Result<()> {
    process::raise_open_file_limit();
    let stop = process::stop_signal()?;
    let gatherer = Gatherer::bind(location, listen).await?;
    crate::process::announce(gatherer.address());
    tokio::select! {
        () = gatherer.run() => {}
        () = stop => {}
    }
    Ok(())
}
