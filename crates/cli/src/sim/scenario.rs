//! The flags that describe a run of phones, and what becomes of its report.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use larkwire_lab::link::LinkArgs;
use larkwire_lab::report::Report;
use larkwire_lab::workload::{Generator, Kind, Workload};

#[derive(clap::Args)]
pub(crate) struct Scenario {
    /// Replay this file, which has one JSON request a line
    #[arg(long, value_name = "FILE", conflicts_with = "kind")]
    workload: Option<PathBuf>,
    /// The built-in workload to run when no file is given
    #[arg(long, default_value = "rush-hour")]
    kind: Kind,
    /// How many phones [default: 100, or all of a file's]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    phones: Option<u32>,
    /// For how long they start requests [default: 40, or all of a file]
    #[arg(long, value_name = "S", value_parser = clap::value_parser!(u32).range(1..))]
    seconds: Option<u32>,
    /// Leave out the `priority` header, as most apps do
    #[arg(long)]
    no_priority: bool,
    /// Turn compact blocks and repair off
    #[arg(long)]
    pub(crate) standard: bool,
    /// Swap per-request and per-trace IDs for minted ones
    #[arg(long)]
    pub(crate) mint_ids: bool,
    /// Connect with the first request, and not during 5 s before it
    #[arg(long)]
    pub(crate) cold: bool,
    #[command(flatten)]
    pub(crate) link: LinkArgs,
}

#[derive(clap::Args)]
pub(crate) struct Output {
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
}

impl Scenario {
    pub(crate) fn workload(&self) -> anyhow::Result<Workload> {
        let duration = self.seconds.map(|seconds| Duration::from_secs(seconds.into()));
        let workload = match &self.workload {
            Some(path) => Workload::read(path)?
                .first_phones(self.phones.map_or(usize::MAX, |phones| phones as usize))
                .until(duration.unwrap_or(Duration::MAX)),
            None => Workload::generated(Generator::new(
                self.kind,
                self.phones.unwrap_or(100),
                duration.unwrap_or(Duration::from_secs(40)),
                self.link.spec().seed,
            )),
        };
        Ok(if self.no_priority { workload.without_priority() } else { workload })
    }
}

impl Output {
    /// Prints the report. A request may fail on a bad link, but a wrong or unfinished one fails the run.
    pub(crate) fn show(&self, report: &Report) -> anyhow::Result<ExitCode> {
        println!("{}", if self.json { report.to_json() } else { report.to_string() });
        Ok(if report.wrong + report.unfinished == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}
