//! Runs every stack on every case, several at a time, and writes up the results.

mod case;
mod stack;
mod summary;
mod trial;

use std::fs;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;

use futures_util::StreamExt;
use larkwire_lab::report::wait_text;

use self::case::Case;
use self::stack::Stack;
use self::summary::Summary;
use self::trial::Trial;

/// A run is four processes that together keep about half a core busy. Idle cores keep their timers accurate.
const CORES_PER_JOB: f64 = 1.5;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// city, fading, rural, clean, each of those with -no-priority, cold-start, download, upload [default: all]
    #[arg(long, value_delimiter = ',', value_parser = Case::named)]
    cases: Vec<Case>,
    /// larkwire, larkwire-standard, baseline, stock-client, quinn, quiche, quiche-wide-down, quiche-wide,
    /// nginx, caddy [default: all]
    ///
    /// Flags may follow after colons, as in larkwire:mint-ids or quinn:client.round-robin=false.
    #[arg(long, value_delimiter = ',')]
    stacks: Vec<Stack>,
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
    /// Runs at a time [default: two for every three cores]
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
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
    let cases = if args.cases.is_empty() { &case::ALL[..] } else { &args.cases };
    let stacks = if args.stacks.is_empty() { Stack::all().collect() } else { args.stacks.clone() };
    let (stacks, missing): (Vec<_>, Vec<_>) =
        stacks.into_iter().partition(|stack| stack.program(&args).is_some());
    let mut notes: Vec<_> =
        missing.iter().map(|s| format!("{} is left out: its program was not given.", s.name)).collect();
    let first_seed = u64::from(args.seed.unwrap_or_else(|| rand::random_range(0..1_000_000)));
    let seeds = first_seed..first_seed + args.repeats.get() as u64;
    fs::create_dir_all(&args.out)?;

    let scratch = tempfile::tempdir()?;
    let mut trials = Vec::new();
    for (&case, seed) in cases.iter().flat_map(|case| seeds.clone().map(move |seed| (case, seed))) {
        let workload = scratch.path().join(format!("{}-{seed}.jsonl", case.name));
        case.write_workload(&args, seed, &workload)?;
        trials.extend(stacks.iter().map(|stack| Trial { case, stack, seed, workload: workload.clone() }));
    }
    // The longest go first, so that none is left running alone at the end.
    trials.sort_by_key(|trial| std::cmp::Reverse(trial.case.patience()));
    let cores = std::thread::available_parallelism()?.get();
    let jobs = args.jobs.map_or((cores as f64 / CORES_PER_JOB).ceil() as usize, NonZeroUsize::get);
    eprintln!("{} runs of about a minute, {jobs} at a time. {}", trials.len(), notes.join(" "));

    let runs = trials
        .iter()
        .enumerate()
        .map(async |(index, trial)| (trial, trial.run(&args, &scratch.path().join(index.to_string())).await));
    let mut runs = futures_util::stream::iter(runs).buffer_unordered(jobs);
    let mut outcomes = Vec::new();
    while let Some((Trial { case, stack, seed, .. }, result)) = tokio::select! {
        next = runs.next() => next,
        _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
    } {
        let name = format!("{} on {}, seed {seed}", stack.name, case.name);
        match result {
            Ok(outcome) => {
                let waits = [&outcome.report.interactive_ms, &outcome.report.other_ms];
                let p99 = waits.iter().find(|waits| waits.count > 0).map_or(0.0, |waits| waits.p99);
                eprintln!("{:>4}/{} {name}: p99 {} ms", outcomes.len() + 1, trials.len(), wait_text(p99));
                outcomes.push(outcome);
            }
            Err(error) => {
                eprintln!("{name} did not run: {error:#}");
                notes.push(format!("{name} did not run: {error:#}"));
            }
        }
    }

    let mut text = format!(
        "{} phones for {} s, seeds {} to {}, {jobs} runs at a time on {cores} cores. \
         Each figure is the median run's, with the worst run's in brackets.\n",
        args.phones,
        args.seconds,
        seeds.start,
        seeds.end - 1,
    );
    text.extend(notes.iter().map(|note| format!("\n{note}\n")));
    for &case in cases {
        let summary = Summary::new(case, &stacks, &outcomes);
        text += &summary.to_string();
        for (name, chart) in summary.charts() {
            fs::write(args.out.join(format!("{}-{name}.svg", case.name)), chart.to_string())?;
        }
    }
    print!("{text}");
    fs::write(args.out.join("results.md"), text)?;
    fs::write(args.out.join("results.json"), serde_json::to_string(&outcomes)?)?;
    eprintln!("The table and the plots are in {}", args.out.display());
    let sound = outcomes.len() == trials.len() && outcomes.iter().all(|outcome| outcome.report.wrong == 0);
    Ok(ExitCode::from(u8::from(!sound)))
}
