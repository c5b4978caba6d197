//! `larkwire link`: a UDP relay that gives each client address an emulated link.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::process::ExitCode;

use anyhow::Context;
use larkwire_lab::link::{LinkArgs, Relay};

use crate::process::{self, raise_open_file_limit, stop_signal};
use crate::values;

/// Beyond this, the relay itself shows in the waits that are measured through it.
const LATE_WARNING_MS: f64 = 5.0;

#[derive(clap::Args)]
#[command(
    after_help = "Outages and rate changes count from the first packet. On Ctrl-C or SIGTERM the relay \
    prints what it carried, as one line of JSON."
)]
pub(crate) struct Args {
    /// The UDP address that clients send to
    #[arg(long, value_name = "ADDR", value_parser = values::address)]
    listen: SocketAddr,
    /// The server's UDP address
    #[arg(long, value_name = "ADDR", value_parser = values::address)]
    to: SocketAddr,
    /// Threads to relay on
    #[arg(long, value_name = "N", default_value = "2")]
    workers: NonZeroUsize,
    #[command(flatten)]
    link: LinkArgs,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    anyhow::ensure!(
        !args.to.ip().is_unspecified() && args.to.port() != 0,
        "--to needs the address that the server answers from, such as 127.0.0.1:4433"
    );
    raise_open_file_limit();
    let relay = Relay::start(args.listen, args.to, args.link.spec(), args.workers)
        .with_context(|| format!("cannot relay from {}", args.listen))?;
    process::runtime()?.block_on(async {
        let stopped = stop_signal()?;
        process::announce(relay.local_addr());
        stopped.await;
        anyhow::Ok(())
    })?;

    let stats = relay.stop();
    if stats.late_p99_ms > LATE_WARNING_MS {
        tracing::warn!(stats.late_p99_ms, "packets left late: give the relay more --workers or idle cores");
    }
    process::print(serde_json::to_string(&stats)? + "\n")?;
    Ok(ExitCode::SUCCESS)
}
