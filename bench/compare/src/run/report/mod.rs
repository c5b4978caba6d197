//! Results: saved, merged, and written up as Markdown and plots.

mod case;
mod figures;
mod headline;
mod table;
#[cfg(test)]
mod tests;
mod trips;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use serde::{Deserialize, Serialize};

use self::case::Summary;
use self::figures::Figures;
use self::headline::Headline;
use self::trips::WholeTrips;
use super::trial::{Outcome, Trial};

const FILE: &str = "results.json";
/// Beyond this, the machine was too busy for the link to keep time.
const LATE_LIMIT_MS: f64 = 5.0;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Files called results.json, or their folders. Of two runs of one stack, case and seed, the later counts
    #[arg(required = true)]
    results: Vec<PathBuf>,
    /// Where results.md, results.json and the plots go
    #[arg(long, default_value = "out/bench")]
    out: PathBuf,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Results {
    /// How the runs were made.
    methods: BTreeSet<String>,
    /// Why some could not be.
    pub(super) errors: Vec<String>,
    pub(super) runs: Vec<Outcome>,
}

/// Merges the results of several machines or several days, and writes them up.
pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let mut all = Results::default();
    for path in args.results {
        all.merge(Results::read(&path)?)?;
    }
    fs::create_dir_all(&args.out)?;
    all.save(&args.out)?;
    all.write_up(&args.out)?;
    Ok(all.exit_code())
}

impl Results {
    pub(super) fn new(method: String) -> Self {
        Self { methods: [method].into(), ..Self::default() }
    }

    /// Reads a file, or the one in a folder.
    pub(super) fn read(path: &Path) -> anyhow::Result<Self> {
        let path = if path.is_dir() { path.join(FILE) } else { path.into() };
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    pub(super) fn has_quiet_run(&self, trial: &Trial) -> bool {
        let mut quiet = self.runs.iter().filter(|run| run.link.late_p99_ms <= LATE_LIMIT_MS);
        quiet.any(|run| (&run.case, &run.stack, run.seed) == (trial.case, &trial.stack.name, trial.seed))
    }

    fn merge(&mut self, later: Self) -> anyhow::Result<()> {
        for run in later.runs {
            let is_alike = |other: &Outcome| other.case == run.case && other.seed == run.seed;
            anyhow::ensure!(
                self.runs
                    .iter()
                    .all(|other| !is_alike(other) || other.report.requests == run.report.requests),
                "the runs of {} with seed {} had different workloads, and cannot be compared",
                run.case,
                run.seed
            );
            self.runs.retain(|other| !is_alike(other) || other.stack != run.stack);
            self.runs.push(run);
        }
        self.methods.extend(later.methods);
        self.errors.extend(later.errors);
        Ok(())
    }

    pub(super) fn save(&self, folder: &Path) -> anyhow::Result<()> {
        Ok(fs::write(folder.join(FILE), serde_json::to_string(self)?)?)
    }

    /// Writes everything to `folder`, and prints the headline, or else what there is.
    pub(super) fn write_up(&self, folder: &Path) -> anyhow::Result<()> {
        let figures = Figures::of_each_case(&self.runs);
        let method = self.method();
        let headline = format!("{}{}", WholeTrips(&figures), Headline(&figures));
        let mut cases = String::new();
        for summary in figures.iter().map(Summary) {
            cases += &summary.to_string();
            for (name, chart) in summary.charts() {
                fs::write(folder.join(format!("{}-{name}.svg", summary.0.case)), chart.to_string())?;
            }
        }
        print!("{method}{}", if headline.is_empty() { &cases } else { &headline });
        fs::write(folder.join("results.md"), method + &headline + &cases)?;
        eprintln!("Every stack's figures and the plots are in {}", folder.display());
        Ok(())
    }

    pub(super) fn exit_code(&self) -> ExitCode {
        ExitCode::from(u8::from(!self.errors.is_empty() || self.runs.iter().any(|run| run.report.wrong > 0)))
    }

    fn method(&self) -> String {
        let seeds: BTreeSet<_> = self.runs.iter().map(|run| run.seed).collect();
        let mut lines = Vec::from_iter(self.methods.iter().cloned());
        lines.push(format!(
            "{} runs, seeds {:?}. Each figure is the median run's, with any worse run's in brackets.",
            self.runs.len(),
            Vec::from_iter(seeds)
        ));
        let late: Vec<_> =
            self.runs.iter().map(|run| run.link.late_p99_ms).filter(|&ms| ms > LATE_LIMIT_MS).collect();
        lines.extend(late.iter().copied().reduce(f64::max).map(|worst| {
            let runs = late.len();
            format!(
                "The machine was busy in {runs} runs: 1% of packets left the link up to {worst:.0} ms late."
            )
        }));
        let wrong = self.runs.iter().filter(|run| run.report.wrong > 0);
        lines.extend(wrong.map(|run| format!("WRONG ANSWERS from {} on {}.", run.stack, run.case)));
        lines.extend(self.errors.iter().cloned());
        lines.join("\n") + "\n"
    }
}
