//! `larkwire wire`: TCP relays that add the delay of a distance.

use std::net::SocketAddr;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use larkwire_lab::link::Wire;

use crate::{process, values};

#[derive(clap::Args)]
#[command(after_help = "While the process is stopped with SIGSTOP, bytes are held back and nothing closes.")]
pub(crate) struct Args {
    /// Where to listen, where that leads, and the round trip that it adds, such as 127.0.0.2:5432,127.0.0.1:5432,100
    #[arg(value_name = "LISTEN,TO,RTT_MS", value_parser = route, required = true)]
    routes: Vec<Route>,
}

#[derive(Clone)]
struct Route {
    listen: SocketAddr,
    to: SocketAddr,
    rtt: Duration,
}

fn route(text: &str) -> Result<Route, &'static str> {
    let [listen, to, rtt_ms] = text.split(',').collect::<Vec<_>>()[..] else {
        return Err("write two addresses and a round trip in ms, with commas between them");
    };
    let rtt_ms: u16 = rtt_ms.parse().map_err(|_| "write the round trip as 0 to 65535 ms")?;
    Ok(Route {
        listen: values::address(listen)?,
        to: values::address(to)?,
        rtt: Duration::from_millis(rtt_ms.into()),
    })
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    process::raise_open_file_limit();
    process::runtime()?.block_on(async {
        let stopped = process::stop_signal()?;
        let wire = Wire::start();
        let mut addresses = Vec::new();
        for Route { listen, to, rtt } in args.routes {
            let relayed = wire.relay(listen, &to.to_string(), rtt).await;
            addresses.push(relayed.with_context(|| format!("cannot listen on {listen}"))?.to_string());
        }
        process::announce(addresses.join(" "));
        stopped.await;
        Ok(ExitCode::SUCCESS)
    })
}
