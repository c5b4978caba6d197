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

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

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
    #[command(flatten)]
    Product(Product),
    #[command(flatten)]
    Lab(Lab),
}

#[derive(Subcommand)]
#[allow(clippy::large_enum_variant, reason = "there is one value in a process")]
enum Product {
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
}

#[derive(Subcommand)]
#[allow(clippy::large_enum_variant, reason = "there is one value in a process")]
enum Lab {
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

/// The lines that `--help` shows for one group of commands.
fn listed<Group: Subcommand>() -> String {
    let list = clap::Command::new("larkwire").disable_help_subcommand(true).help_template("{subcommands}");
    Group::augment_subcommands(list).render_help().ansi().to_string()
}

/// The command line. Its help lists the lab's commands under a heading of their own, which clap does not do by itself.
fn command_line() -> clap::Command {
    let command = Cli::command();
    let heading = *command.get_styles().get_header();
    command.help_template(format!(
        "{{about-with-newline}}\n{{usage-heading}} {{usage}}\n\n\
         {heading}Commands:{heading:#}\n{}\n\
         {heading}The lab, for tests and measurements:{heading:#}\n{}\n\
         {heading}Options:{heading:#}\n{{options}}",
        listed::<Product>(),
        listed::<Lab>(),
    ))
}

fn main() -> ExitCode {
    let cli = Cli::from_arg_matches(&command_line().get_matches()).unwrap_or_else(|error| error.exit());
    cli.logging.install();
    larkwire_lab::stage::exit_with_parent();
    let result = match cli.command {
        Command::Product(Product::Demo(args)) => demo::run(args),
        Command::Product(Product::Edge(args)) => edge::run(args),
        Command::Product(Product::Request(args)) => request::run(args),
        Command::Product(Product::Outbox(args)) => outbox::run(args),
        Command::Product(Product::Ledger(args)) => ledger::run(args),
        Command::Product(Product::CheckBackend(args)) => check_backend::run(args),
        Command::Lab(Lab::Backend(args)) => backend::run(args),
        Command::Lab(Lab::Link(args)) => link::run(args),
        Command::Lab(Lab::Wire(args)) => wire::run(args),
        Command::Lab(Lab::Trace(args)) => trace::run(args),
        Command::Lab(Lab::Fleet(args)) => fleet::run(args),
        Command::Lab(Lab::Sim(args)) => sim::run(args),
        Command::Lab(Lab::Check(args)) => check::run(args),
        Command::Lab(Lab::Faults(args)) => faults::run(args),
        Command::Lab(Lab::Drill(args)) => drill::run(args),
        Command::Lab(Lab::Qpack(args)) => qpack::run(args),
    };
    logging::finish(result.as_ref().err());
    result.unwrap_or(ExitCode::FAILURE)
}
