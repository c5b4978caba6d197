//! The `larkwire` command.

mod allocator;
mod backend;
mod check;
mod check_backend;
mod client_flags;
mod container;
mod demo;
mod drill;
mod edge;
mod faults;
mod fleet;
mod ledger;
mod link;
mod logging;
mod outbox;
mod process;
mod qpack;
mod record;
mod reload;
mod request;
mod scenario;
mod sim;
mod subscribe;
mod supervisor;
mod trace;
mod values;
mod wire;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// A request transport for phones on lossy links.
#[derive(Parser)]
#[command(name = "larkwire", version)]
struct Cli {
    #[command(flatten)]
    logging: logging::Logging,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
#[allow(clippy::large_enum_variant, reason = "there is one value in a process")]
enum Command {
    /// Run a backend, three edges and a few hundred phones on lossy links, and print a report
    Demo(demo::Args),
    /// Run the edge: an HTTP/3 reverse proxy that forwards each payment at most once
    Edge(edge::Args),
    /// Send one request, in curl's manner
    Request(request::Args),
    /// Store payments with no network, and send them later
    Outbox(outbox::Args),
    /// Find and settle payments in doubt
    Ledger(ledger::Args),
    /// Test your backends against the contract for settling payments. It makes real payments
    CheckBackend(check_backend::Args),
    /// Run the demo backend, which records every execution of a key
    Backend(backend::Args),
    /// Relay UDP, giving each client its own emulated link
    Link(link::Args),
    /// Relay TCP, with the delay of a distance
    Wire(wire::Args),
    /// Print a generated cellular link, in the format of recorded ones
    Trace(trace::Args),
    /// Run many phones in one process, and check every response
    Fleet(fleet::Args),
    /// Run phones and an edge in virtual time
    Sim(sim::Args),
    /// Check recorded histories against the promises
    Check(check::Args),
    /// Kill, freeze and cut off edges, backends and the ledger under load, and check the histories
    Faults(faults::Args),
    /// Run a whole fleet on this machine through a release and a lost zone, and check the histories
    Drill(drill::Args),
    /// Encode or decode the QPACK offline interop format
    Qpack(qpack::Args),
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    cli.logging.install();
    larkwire_lab::stage::exit_with_parent();
    let result = match cli.command {
        Command::Demo(args) => demo::run(args),
        Command::Edge(args) => edge::run(args),
        Command::Request(args) => request::run(args),
        Command::Outbox(args) => outbox::run(args),
        Command::Ledger(args) => ledger::run(args),
        Command::CheckBackend(args) => check_backend::run(args),
        Command::Backend(args) => backend::run(args),
        Command::Link(args) => link::run(args),
        Command::Wire(args) => wire::run(args),
        Command::Trace(args) => trace::run(args),
        Command::Fleet(args) => fleet::run(args),
        Command::Sim(args) => sim::run(args),
        Command::Check(args) => check::run(args),
        Command::Faults(args) => faults::run(args),
        Command::Drill(args) => drill::run(args),
        Command::Qpack(args) => qpack::run(args),
    };
    logging::finish(result.as_ref().err());
    result.unwrap_or(ExitCode::FAILURE)
}
