//! Runs a range of seeds on all cores.
//!
//! Each seed has a process of its own, since libraries count things in statics, and what they count shapes a run.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::process::{ExitCode, Stdio};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use tracing_subscriber::filter::Targets;

use crate::{kernel, plot, story};

/// In real time. A seed takes a second or two, unless some task spins.
const SEED_LIMIT: Duration = Duration::from_secs(300);
/// So many failures are told in full, and the rest in a line each.
const STORIES: usize = 2;

/// Simulates phones, edges, a ledger and backends under faults, and checks every promise.
#[derive(clap::Parser)]
pub(crate) struct Args {
    /// One seed, or a range such as 0..200, which ends before 200.
    #[arg(value_parser = seeds)]
    seeds: Range<u64>,
    /// Prints all that happens, and not only what bears on a failure.
    #[arg(long)]
    story: bool,
    /// Adds the product's own log to that, such as `info` or `larkwire_edge=debug`.
    #[arg(long, value_name = "LEVELS")]
    log: Option<Targets>,
    /// Takes a safeguard out, and stops at the first seed that notices.
    #[arg(long, value_name = "SAFEGUARD")]
    without: Option<String>,
    /// Prints how often each thing happened, over all the seeds.
    #[arg(long)]
    counts: bool,
    /// Plays this seed in this process and in the current folder.
    #[arg(long, hide = true)]
    play: Option<u64>,
}

fn seeds(text: &str) -> Result<Range<u64>, String> {
    let number =
        |text: &str| text.parse::<u64>().map_err(|_| "write a seed such as 7, or a range such as 0..200");
    match text.split_once("..") {
        Some((start, end)) => Ok(number(start)?..number(end)?),
        None => Ok(number(text)?..number(text)?.saturating_add(1)),
    }
}

impl Args {
    pub(crate) fn run(self) -> ExitCode {
        if !cfg!(debug_assertions) {
            eprintln!("the simulation needs debug assertions: build it without --release");
            return ExitCode::FAILURE;
        }
        let Some(seed) = self.play else {
            kernel::fix_addresses_of_children();
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            return runtime.expect("a runtime starts").block_on(self.run_all());
        };
        story::open(self.story || self.log.is_some(), self.log, crate::world::logs::reader());
        if let Some(safeguard) = self.without {
            larkwire_runtime::safeguard::take_out(safeguard);
        }
        // The main thread's stack lies behind the environment, so its addresses differ from one user to the next.
        let thread = std::thread::Builder::new().stack_size(64 << 20);
        thread.spawn(move || plot::play(seed)).expect("a thread starts").join().expect("a run exits");
        unreachable!("a run exits")
    }

    async fn run_all(&self) -> ExitCode {
        let began = Instant::now();
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let mut runs =
            stream::iter(self.seeds.clone()).map(|seed| self.run_one(seed)).buffer_unordered(cores);
        let mut counts = BTreeMap::<String, u64>::new();
        let mut passed = 0;
        let mut failed = 0;
        while let Some((seed, result)) = runs.next().await {
            let output = result.as_ref().unwrap_or_else(|output| output);
            let mut told = Vec::new();
            for line in output.lines() {
                match line.strip_prefix(story::COUNT).and_then(|rest| rest.split_once(' ')) {
                    Some((count, what)) => {
                        *counts.entry(what.into()).or_default() += count.parse::<u64>().expect("a count");
                    }
                    None => told.push(line),
                }
            }
            if self.seeds.end - self.seeds.start == 1 || result.is_err() && failed < STORIES {
                println!("{}", told.join("\n"));
            }
            if result.is_ok() {
                passed += 1;
                continue;
            }
            failed += 1;
            let without = self.without.as_ref().map_or(String::new(), |name| format!(" --without {name}"));
            println!("seed {seed}: {}", told.last().unwrap_or(&""));
            println!("    cargo run -p larkwire-simulation -- {seed}{without} --story");
            if self.without.is_some() {
                break;
            }
        }
        if self.counts {
            counts.iter().for_each(|(what, count)| println!("{count:>9} {what}"));
        }
        println!("{passed} passed and {failed} failed in {:.0?}", began.elapsed());
        if failed == 0 && passed > 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
    }

    /// Gives what the run printed, as an error if it failed.
    async fn run_one(&self, seed: u64) -> (u64, Result<String, String>) {
        let memory = Path::new("/dev/shm");
        let folder =
            tempfile::tempdir_in(memory).or_else(|_| tempfile::tempdir()).expect("a folder can be made");
        // This names the program even if a build has replaced its file meanwhile.
        let mut child = tokio::process::Command::new("/proc/self/exe");
        child.args(std::env::args_os().skip(1)).args(["--play", &seed.to_string()]);
        child
            .env_clear()
            .env("LARKWIRE_WITNESS", "witness")
            // Otherwise BoringSSL mixes the processor's random numbers (RDRAND) into the C library's.
            .env("OPENSSL_ia32cap", "~0x4000000000000000")
            .current_dir(&folder)
            .stdin(Stdio::null())
            .kill_on_drop(true);
        let Ok(output) = tokio::time::timeout(SEED_LIMIT, child.output()).await else {
            return (seed, Err(format!("it has not ended in {SEED_LIMIT:?} of real time")));
        };
        let output = output.expect("a process starts");
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        match output.status.code() {
            Some(0) => (seed, Ok(text)),
            Some(_) => (seed, Err(text)),
            None => (seed, Err(format!("{text}it ended by {}", output.status))),
        }
    }
}
