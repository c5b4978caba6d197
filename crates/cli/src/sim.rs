//! `larkwire sim`.

use std::process::ExitCode;

use larkwire_lab::sim::Simulation;

use crate::scenario::{Output, Scenario};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    scenario: Scenario,
    /// The size of the header table in each direction, at most 1 MiB [default: as in the client and the edge]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(..=1 << 20))]
    table_bytes: Option<u32>,
    /// How many streams may wait for table inserts at once [default: as in the client and the edge]
    #[arg(long, value_name = "N")]
    blocked_streams: Option<u16>,
    #[command(flatten)]
    output: Output,
}

pub(crate) fn run(Args { scenario, table_bytes, blocked_streams, output }: Args) -> anyhow::Result<ExitCode> {
    let mut simulation = Simulation::new(scenario.workload()?, scenario.link.spec());
    if let Some(bytes) = table_bytes {
        simulation = simulation.with_table_bytes(bytes as usize);
    }
    if let Some(streams) = blocked_streams {
        simulation = simulation.with_blocked_streams(streams.into());
    }
    simulation.cold = scenario.cold;
    simulation.second_link = scenario.second_link(Some(&simulation.link))?.unwrap_or_default();
    simulation.bulk_on_both = scenario.bulk_on_both;
    if scenario.standard {
        simulation = simulation.standard();
    }
    if scenario.mint_ids {
        simulation = simulation.with_minted_ids();
    }
    output.show(&simulation.run())
}
