//! The flags of the command `run`.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use larkwire_lab::workload::Apps;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Cases, or the groups trips, pairs, constant, recorded, generated, radio and transfers [default: all groups]
    ///
    /// A case is starts, cold-start, download, upload, or a link's name. -no-loss or -radio may follow the name, and
    /// then -no-priority. Each link's floor is measured too. For whole trips, -trips, -trips-priority or
    /// -tunnels-trips follows the name.
    #[arg(long, value_delimiter = ',')]
    pub(super) cases: Vec<String>,
    /// A folder of recorded links in Mahimahi's format: NAME.up and NAME.down, plain or with .xz
    #[arg(long, value_name = "FOLDER")]
    pub(super) traces: Option<PathBuf>,
    /// The stacks that bench/README.md lists, the names of --build, or the groups peers, hedged and multipath [default: all]
    ///
    /// Flags may follow after colons, as in larkwire:mint-ids or quinn:client.round-robin=false.
    #[arg(long, value_delimiter = ',')]
    pub(super) stacks: Vec<String>,
    /// Another build of larkwire, as one more stack; may be repeated
    #[arg(long, value_name = "NAME=PROGRAM", value_parser = build)]
    pub(super) build: Vec<(String, PathBuf)>,
    /// The workload file, for all but whole trips [default: the built-in rush hour, from each run's seed]
    #[arg(long)]
    pub(super) workload: Option<PathBuf>,
    /// The apps of whole trips. Tune only with `--apps tuning`
    #[arg(long, default_value = "held-out")]
    pub(super) apps: Apps,
    /// How many of the workload's phones to run
    #[arg(long, default_value_t = 100)]
    pub(super) phones: u32,
    /// How many of its seconds
    #[arg(long, default_value_t = 40)]
    pub(super) seconds: u64,
    /// How many seconds of whole trips, and of starts
    #[arg(long, default_value_t = 100)]
    pub(super) trip_seconds: u64,
    /// The first repeat's seed, which the others count up from [default: a fresh one]
    #[arg(long)]
    pub(super) seed: Option<u32>,
    /// Runs of each stack on each case
    #[arg(long, default_value = "3")]
    pub(super) repeats: NonZeroUsize,
    /// Runs at a time [default: about one a core, and fewer with over 75 phones]
    #[arg(long)]
    pub(super) jobs: Option<NonZeroUsize>,
    /// Make only this machine's share of the runs, counting from 0. The command `report` merges the shares
    #[arg(long, value_name = "INDEX/COUNT", value_parser = shard, requires = "seed")]
    pub(super) shard: Option<(usize, usize)>,
    /// Skip the runs that these results have, unless their machine was busy
    #[arg(long, value_name = "RESULTS", requires = "seed")]
    pub(super) complete: Option<PathBuf>,
    /// Say how many runs there would be, and stop
    #[arg(long)]
    pub(super) dry_run: bool,
    /// Where results.md, results.json and the plots go
    #[arg(long, default_value = "out/bench")]
    pub(super) out: PathBuf,
    /// Today's larkwire program, which is also the link and the backend
    #[arg(long)]
    pub(super) larkwire: PathBuf,
    /// The larkwire program built from the baseline's commit, which bench/README.md names
    #[arg(long)]
    pub(super) baseline: Option<PathBuf>,
    /// The quiche-peer program
    #[arg(long)]
    pub(super) quiche: Option<PathBuf>,
    /// The tquic-peer program
    #[arg(long)]
    pub(super) tquic: Option<PathBuf>,
    /// nginx with HTTP/3
    #[arg(long)]
    pub(super) nginx: Option<PathBuf>,
    /// Caddy
    #[arg(long)]
    pub(super) caddy: Option<PathBuf>,
}

fn build(text: &str) -> Result<(String, PathBuf), &'static str> {
    text.split_once('=').map(|(name, program)| (name.into(), program.into())).ok_or("expected NAME=PROGRAM")
}

fn shard(text: &str) -> Result<(usize, usize), &'static str> {
    let numbers = text.split_once('/').and_then(|(index, count)| index.parse().ok().zip(count.parse().ok()));
    numbers.filter(|(index, count)| index < count).ok_or("expected INDEX/COUNT, from 0/4 to 3/4 for example")
}
