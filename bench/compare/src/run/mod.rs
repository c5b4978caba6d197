//! Runs every stack on every case, several at a time, and writes up the results.

mod args;
mod case;
mod link;
pub(crate) mod report;
mod stack;
mod trial;

use std::num::NonZeroUsize;
use std::process::ExitCode;

use futures_util::StreamExt;
use larkwire_lab::report::wait_text;

pub(crate) use self::args::Args;
use self::case::Case;
use self::link::Link;
use self::report::Results;
use self::stack::Stack;
use self::trial::Trial;

/// A run is four processes that keep about half a core busy. Idle cores keep their timers accurate.
const CORES_PER_PHONE: f64 = 0.015;
const LEAST_CORES_PER_JOB: f64 = 1.15;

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
    eprintln!("{} runs of a minute or two, {jobs} at a time.", trials.len());
    if args.dry_run {
        return Ok(ExitCode::SUCCESS);
    }
    std::fs::create_dir_all(&args.out)?;
    for trial in trials.iter().filter(|trial| !trial.workload(scratch.path()).exists()) {
        trial.case.traffic.write_workload(&args, trial.seed, &trial.workload(scratch.path()))?;
    }

    let mut results = Results::new(format!(
        "{} phones for {} s, or {} s of whole trips ({:?} apps), {jobs} runs at a time on {cores} cores.",
        args.phones, args.seconds, args.trip_seconds, args.apps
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
