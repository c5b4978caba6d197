//! `larkwire faults`: the fault campaign.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Context;
use larkwire_lab::campaign::{self, Fault, Ledger, Options};

use crate::process;

#[derive(clap::Args)]
#[command(after_help = "Exits with 1 if a promise was broken. It needs Linux.")]
pub(crate) struct Args {
    /// A new folder for the logs, the histories, summary.json and report.html
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
    /// How many faults [default: each kind once]
    #[arg(long, value_name = "N", default_value_t = 0, hide_default_value = true)]
    faults: usize,
    /// Only these kinds [default: all that the other flags allow]
    #[arg(long, value_name = "KIND", value_delimiter = ',')]
    only: Vec<Fault>,
    /// Wait this long after each recovery, to time faults one by one
    #[arg(long, value_name = "S", default_value_t = 0)]
    rest_seconds: u16,
    /// How many phones carry the load, each with a payment a second
    #[arg(long, value_name = "N", default_value = "100")]
    phones: NonZeroU32,
    /// Fail the phones' requests once nothing has answered for this long [default: at their deadlines]
    #[arg(long, value_name = "S")]
    silence_limit: Option<NonZeroU32>,
    /// Decides the faults, their order, the load and the links
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Use PostgreSQL under Patroni, started by this launcher, in place of SQLite
    #[arg(long, value_name = "LAUNCHER")]
    cluster: Option<PathBuf>,
    /// Keep the SQLite file here, on a file system of at most 1 GiB that may be filled
    #[arg(long, value_name = "FOLDER", conflicts_with = "cluster")]
    small_disk: Option<PathBuf>,
    /// The path of libfaketimeMT.so.1, for setting an edge's clock
    #[arg(long, value_name = "LIBRARY")]
    faketime: Option<PathBuf>,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Args { out, faults, only, rest_seconds, phones, silence_limit, seed, cluster, small_disk, faketime } =
        args;
    process::raise_open_file_limit();
    let faketime = faketime.map(|path| path.canonicalize().context("cannot find --faketime")).transpose()?;
    std::fs::create_dir(&out).with_context(|| format!("cannot make the new folder {}", out.display()))?;
    let options = Options {
        program: std::env::current_exe()?,
        folder: out.canonicalize()?,
        ledger: cluster.map_or(Ledger::Sqlite { small_disk }, |launcher| Ledger::Cluster { launcher }),
        faketime,
        kinds: only,
        faults,
        rest: Duration::from_secs(rest_seconds.into()),
        phones: phones.get(),
        silence_limit: silence_limit.map(|seconds| Duration::from_secs(seconds.get().into())),
        seed,
    };
    let began = Instant::now();
    let announce =
        |number, of, fault| eprintln!("{:>5} s  fault {number} of {of}: {fault}", began.elapsed().as_secs());
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let summary = runtime.block_on(async {
        let interrupt = process::stop_signal()?;
        tokio::select! {
            summary = campaign::run(&options, announce) => summary,
            () = interrupt => anyhow::bail!("interrupted"),
        }
    })?;

    process::print(&summary)?;
    std::fs::write(out.join("summary.json"), serde_json::to_vec(&summary)?)?;
    std::fs::write(out.join("report.html"), summary.load.to_html("Larkwire under faults"))?;
    Ok(if summary.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
