//! `larkwire check`: holds recorded histories to the promises.

use std::path::PathBuf;
use std::process::ExitCode;

use larkwire_lab::history;

use crate::process;

#[derive(clap::Args)]
#[command(after_help = "Exits with 0 if no promise was broken, and with 1 otherwise.")]
pub(crate) struct Args {
    /// Files written by `fleet --history` and `backend --history`, in any order
    #[arg(required = true)]
    history: Vec<PathBuf>,
    /// Print the findings, with every violation, as one JSON object
    #[arg(long)]
    json: bool,
    /// Test the checker instead: put faults into copies of a small drill's histories, and fail if any is not found
    #[arg(long, conflicts_with = "json")]
    seeded: bool,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    if args.seeded {
        let faults = history::seed_faults(&args.history)?;
        for (name, is_found) in &faults {
            process::print(format_args!("  {:<11}{name}\n", if *is_found { "found" } else { "NOT FOUND" }))?;
        }
        return Ok(if faults.iter().all(|(_, is_found)| *is_found) {
            ExitCode::SUCCESS
        } else {
            ExitCode::FAILURE
        });
    }
    let findings = history::check_files(&args.history)?;
    process::print(if args.json { serde_json::to_string(&findings)? + "\n" } else { findings.to_string() })?;
    Ok(if findings.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
