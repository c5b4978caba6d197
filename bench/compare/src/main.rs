//! Runs Larkwire and other HTTP/3 stacks behind the same link, on the same workload and backend.

mod external;
mod quinn_peer;
mod run;

use std::io::{BufWriter, stdout};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use compare::{replay, serve};
use larkwire_lab::stage::Stage;
use larkwire_lab::workload::{Apps, Generator, Kind, SERVER_NAME, Workload};

use self::quinn_peer::Tuning;

#[derive(Parser)]
#[command(about, args_override_self = true)]
enum Command {
    /// Runs the comparison (bench/run.sh installs what it needs, then calls this)
    Run(run::Args),
    /// Merges the results of several runs, and writes them up
    Report(run::report::Args),
    /// Replays a workload with the stock client: the h3 crate on quinn with BBR
    ReplayStock(replay::Args),
    /// Replays a workload with h3 on quinn, tuned and with priorities
    ReplayQuinn {
        #[command(flatten)]
        args: replay::Args,
        #[command(flatten)]
        tuning: Tuning,
    },
    /// A reverse proxy of h3 on quinn, tuned and with priorities
    ServeQuinn {
        #[command(flatten)]
        args: serve::Args,
        #[command(flatten)]
        tuning: Tuning,
    },
    /// nginx as an HTTP/3 reverse proxy
    ServeNginx(external::Args),
    /// Caddy as an HTTP/3 reverse proxy
    ServeCaddy(external::Args),
    /// Prints a built-in workload as a file, for builds and peers that lack it
    WriteWorkload {
        #[arg(long, default_value = "rush-hour")]
        kind: Kind,
        #[arg(long, default_value = "tuning")]
        apps: Apps,
        #[arg(long, default_value_t = 100)]
        phones: u32,
        #[arg(long, default_value_t = 40)]
        seconds: u64,
        #[arg(long, default_value_t = 1)]
        seed: u64,
    },
    /// Writes a certificate chain of 4 kB for the workloads' host: cert.pem, key.pem, and root.pem for clients
    WriteChain { folder: PathBuf },
}

#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<ExitCode> {
    larkwire_lab::stage::exit_with_parent();
    match Command::parse() {
        Command::Run(args) => return run::run(args).await,
        Command::Report(args) => return run::report::run(args),
        Command::ReplayStock(args) => return quinn_peer::client::stock(args).await,
        Command::ReplayQuinn { args, tuning } => return quinn_peer::client::tuned(args, tuning).await,
        Command::ServeQuinn { args, tuning } => quinn_peer::server::run(args, tuning).await?,
        Command::ServeNginx(args) => external::nginx(args).await?,
        Command::ServeCaddy(args) => external::caddy(args).await?,
        Command::WriteWorkload { kind, apps, phones, seconds, seed } => {
            let generator = Generator::new(kind, phones, Duration::from_secs(seconds), seed);
            Workload::generated(Generator { apps, ..generator }).write(BufWriter::new(stdout()))?;
        }
        Command::WriteChain { folder } => drop(Stage::with_long_chain(PathBuf::new(), folder, SERVER_NAME)?),
    }
    Ok(ExitCode::SUCCESS)
}
