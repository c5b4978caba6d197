//! `larkwire drill`: a whole fleet on this machine.

use std::process::ExitCode;
use std::time::Instant;

use larkwire_lab::campaign::drill::{self, Act, Plan};
use larkwire_lab::history::{Aim, Rule};

use crate::process;

const MISSED_AN_AIM: u8 = 3;

#[derive(clap::Args)]
#[command(
    args_override_self = true,
    after_help = "Exits with 1 if a promise was broken or could not be checked, and otherwise with 3 if an aim was missed. It needs Linux."
)]
pub(crate) struct Args {
    #[command(flatten)]
    plan: Plan,
    /// Let no aim decide the exit code, since a slow machine can miss them
    #[arg(long)]
    promises_only: bool,
}

pub(crate) fn run(Args { plan, promises_only }: Args) -> anyhow::Result<ExitCode> {
    process::raise_open_file_limit();
    let began = Instant::now();
    let announce = |step: &str| eprintln!("{:>5} s  {step}", began.elapsed().as_secs());
    let debrief = process::runtime()?.block_on(async {
        let interrupt = process::stop_signal()?;
        tokio::select! {
            debrief = drill::run(&plan, std::env::current_exe()?, announce) => debrief,
            () = interrupt => anyhow::bail!("interrupted"),
        }
    })?;
    announce("done");

    process::print(&debrief)?;
    std::fs::write(plan.out.join("summary.json"), serde_json::to_vec(&debrief)?)?;
    let findings = &debrief.findings;
    let is_expected = |rule: &Rule| *rule != Rule::NoneRefused || plan.acts.contains(&Act::Release);
    Ok(if !findings.violations.is_empty() || findings.unchecked.iter().any(is_expected) {
        ExitCode::FAILURE
    } else if promises_only || findings.aims.iter().all(Aim::is_met) {
        ExitCode::SUCCESS
    } else {
        MISSED_AN_AIM.into()
    })
}
