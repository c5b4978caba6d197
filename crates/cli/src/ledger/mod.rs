//! `larkwire ledger`: sets a ledger up, looks after it, settles its payments in doubt, and runs a gatherer.

mod doubts;
mod evidence;
mod export;
mod freeing;
mod import;
mod locations;
mod reconcile;
mod records;
mod setup;
mod spellings;
mod upkeep;
mod voids;

use std::net::SocketAddr;
use std::process::ExitCode;

use anyhow::Context;
use larkwire_ledger::Gatherer;
use serde_json::Value;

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
    /// Add the keys that a backend has paid, so that a ledger which has lost them does not run them again
    Import(import::Args),
    #[command(flatten)]
    Setup(setup::Command),
    #[command(flatten)]
    Upkeep(upkeep::Command),
    /// Show how many routes' voids are barred, since a handler kept no row of its attempt, or lift a bar
    Voids(voids::Args),
    /// Commit many edges' work together. Run one beside each PostgreSQL server; the edges find it by themselves
    Gather {
        /// The address at which edges reach this machine, and a port
        #[arg(long, value_name = "ADDR", value_parser = values::address)]
        listen: SocketAddr,
    },
}

/// One line of a command's output, in both its forms.
struct Line {
    json: Value,
    text: String,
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
    let lines = match command {
        Command::Doubts(command) => return doubts::run(command, &location, json).await,
        Command::Reconcile(args) => return reconcile::run(&args, &location, json).await,
        Command::Import(args) => import::run(&args, &location).await?,
        Command::Setup(command) => setup::run(command, &location).await?,
        Command::Upkeep(command) => upkeep::run(command, &location).await?,
        Command::Voids(args) => voids::run(args, &location).await?,
        Command::Gather { listen } => {
            gather(&location, listen).await?;
            Vec::new()
        }
    };
    for line in lines {
        process::print(if json { line.json.to_string() } else { line.text } + "\n")?;
    }
    Ok(ExitCode::SUCCESS)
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
