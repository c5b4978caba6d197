//! `larkwire trace`: writes a generated link in the format of recorded ones.

use std::process::ExitCode;

use larkwire_lab::link::{Direction, Radio};

use crate::process;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The kind of link
    radio: Radio,
    /// Which way it carries
    direction: Direction,
    /// Decides every random event
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
}

pub(crate) fn run(Args { radio, direction, seed }: Args) -> anyhow::Result<ExitCode> {
    process::print(radio.trace(direction, seed).to_string())?;
    Ok(ExitCode::SUCCESS)
}
