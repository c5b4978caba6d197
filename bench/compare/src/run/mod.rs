//! Runs every stack on every case, several at a time, and writes up the results.

mod case;
mod link;
pub(crate) mod report;
mod stack;
mod trial;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;

use futures_util::StreamExt;
use larkwire_lab::report::wait_text;

use self::case::Case;
use self::link::Link;
use self::report::Results;
use self::stack::Stack;
use self::trial::Trial;

/// A run is four processes that keep about half a core busy. Idle cores keep their timers accurate.
const CORES_PER_PHONE: f64 = 0.015;
const LEAST_CORES_PER_JOB: f64 = 1.15;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Cases, or the groups constant, recorded, generated, radio and transfers [default: all groups]
    ///
    /// A case is cold-start, download, upload, or a link's name. -no-loss or -radio may follow the name, and then
    /// -no-priority. Each link's floor is measured too.
    #[arg(long, value_delimiter = ',')]
    cases: Vec<String>,
    /// A folder of recorded links in Mahimahi's format: NAME.up and NAME.down, plain or with .xz
    #[arg(long, value_name = "FOLDER")]
    traces: Option<PathBuf>,
    /// The stacks that bench/README.md lists, the names of --build, or the groups peers and hedged [default: all]
    ///
    /// Flags may follow after colons, as in larkwire:mint-ids or quinn:client.round-robin=false.
    #[arg(long, value_delimiter = ',')]
    stacks: Vec<String>,
    /// Another build of larkwire, as one more stack; may be repeated
    #[arg(long, value_name = "NAME=PROGRAM", value_parser = build)]
    build: Vec<(String, PathBuf)>,
    /// The workload file [default: the built-in rush hour, from each run's seed]
    #[arg(long)]
    workload: Option<PathBuf>,
    /// How many of the workload's phones to run
    #[arg(long, default_value_t = 100)]
    phones: u32,
    /// How many of its seconds
    #[arg(long, default_value_t = 40)]
    seconds: u64,
    /// The first repeat's seed, which the others count up from [default: a fresh one]
    #[arg(long)]
    seed: Option<u32>,
    /// Runs of each stack on each case
    #[arg(long, default_value = "3")]
    repeats: NonZeroUsize,
    /// Runs at a time [default: about one a core, and fewer with over 75 phones]
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
    /// Make only this machine's share of the runs, counting from 0. The command `report` merges the shares
    #[arg(long, value_name = "INDEX/COUNT", value_parser = shard, requires = "seed")]
    shard: Option<(usize, usize)>,
    /// Skip the runs that these results have, unless their machine was busy
    #[arg(long, value_name = "RESULTS", requires = "seed")]
    complete: Option<PathBuf>,
    /// Say how many runs there would be, and stop
    #[arg(long)]
    dry_run: bool,
    /// Where results.md, results.json and the plots go
    #[arg(long, default_value = "out/bench")]
    out: PathBuf,
    /// Today's larkwire program, which is also the link and the backend
    #[arg(long)]
    larkwire: PathBuf,
    /// The larkwire program built from the baseline's commit, which bench/README.md names
    #[arg(long)]
    baseline: Option<PathBuf>,
    /// The quiche-peer program
    #[arg(long)]
    quiche: Option<PathBuf>,
    /// nginx with HTTP/3
    #[arg(long)]
    nginx: Option<PathBuf>,
    /// Caddy
    #[arg(long)]
    caddy: Option<PathBuf>,
}

/// Fails if a run could not be made, or if any stack gave a wrong answer.
pub(crate) async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let links = Link::all(args.traces.as_deref())?;
    let cases = Case::select(&args.cases, &links)?;
    let stacks = Stack::select(&args)?;
    let scratch = tempfile::tempdir()?;
    let trials = plan(&args, &cases, &stacks)?;
    let cores = std::thread::available_parallelism()?.get();
    let cores_per_job = (f64::from(args.phones) * CORES_PER_PHONE).max(LEAST_CORES_PER_JOB);
    let jobs = args.jobs.map_or((cores as f64 / cores_per_job).ceil() as usize, NonZeroUsize::get);
    eprintln!("{} runs of about a minute, {jobs} at a time.", trials.len());
    if args.dry_run {
        return Ok(ExitCode::SUCCESS);
    }
    std::fs::create_dir_all(&args.out)?;
    for trial in trials.iter().filter(|trial| !trial.workload(scratch.path()).exists()) {
        trial.case.traffic.write_workload(&args, trial.seed, &trial.workload(scratch.path()))?;
    }

    let mut results = Results::new(format!(
        "{} phones for {} s, {jobs} runs at a time on {cores} cores.",
        args.phones, args.seconds
    ));
    let runs = trials.iter().map(async |trial| (trial, trial.run(&args, scratch.path()).await));
    let mut runs = futures_util::stream::iter(runs).buffer_unordered(jobs);
    while let Some((Trial { case, stack, seed }, result)) = tokio::select! {
        next = runs.next() => next,
        _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
    } {
        let name = format!("{} on {case}, seed {seed}", stack.name);
        match result {
            Ok(outcome) => {
                let waits = [&outcome.report.interactive_ms, &outcome.report.other_ms];
                let p99 = waits.iter().find(|waits| waits.count > 0).map_or(0.0, |waits| waits.p99);
                eprintln!("{:>4}/{} {name}: p99 {} ms", results.runs.len() + 1, trials.len(), wait_text(p99));
                results.runs.push(outcome);
            }
            Err(error) => {
                eprintln!("{name} did not run: {error:#}");
                results.errors.push(format!("{name} did not run: {error:#}"));
            }
        }
    }
    results.save(&args.out)?;
    if args.shard.is_none() {
        results.write_up(&args.out)?;
    }
    Ok(results.exit_code())
}

/// This machine's runs. The longest go first, so that none is left running alone at the end.
fn plan<'a>(args: &Args, cases: &'a [Case], stacks: &'a [Stack]) -> anyhow::Result<Vec<Trial<'a>>> {
    let first_seed = u64::from(args.seed.unwrap_or_else(|| rand::random_range(0..1_000_000)));
    let mut trials = Vec::new();
    for seed in first_seed..first_seed + args.repeats.get() as u64 {
        for case in cases {
            let fit = stacks.iter().filter(|stack| stack.runs_on(case));
            trials.extend(fit.map(|stack| Trial { case, stack, seed }));
        }
    }
    if let Some(earlier) = args.complete.as_deref().map(Results::read).transpose()? {
        trials.retain(|trial| !earlier.has_quiet_run(trial));
    }
    trials.sort_by_key(|trial| std::cmp::Reverse(trial.case.traffic.patience()));
    let (index, count) = args.shard.unwrap_or((0, 1));
    // Each deal starts one machine further on, or a count that the stacks divide would give a stack its own machines.
    let mine = trials.into_iter().enumerate().filter(|(at, _)| (at + at / count) % count == index);
    Ok(mine.map(|(_, trial)| trial).collect())
}

fn build(text: &str) -> Result<(String, PathBuf), &'static str> {
    text.split_once('=').map(|(name, program)| (name.into(), program.into())).ok_or("expected NAME=PROGRAM")
}

fn shard(text: &str) -> Result<(usize, usize), &'static str> {
    let numbers = text.split_once('/').and_then(|(index, count)| index.parse().ok().zip(count.parse().ok()));
    numbers.filter(|(index, count)| index < count).ok_or("expected INDEX/COUNT, from 0/4 to 3/4 for example")
}
