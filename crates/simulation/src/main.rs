//! The whole system in one thread and in virtual time, under faults that a seed draws. `docs/reference/simulation.md` says how to
//! run it and how to add to it.
//!
//! The [`world`] has the phones, edges, ledger and backends, each a process of the [`kernel`]. The [`plot`] starts them,
//! plays the [`faults`] and waits for everything to end. The [`story`] keeps what has happened.

#[macro_use]
mod story;

mod draw;
mod faults;
mod kernel;
mod plot;
mod runner;
mod world;

use std::process::ExitCode;

use clap::Parser;

fn main() -> ExitCode {
    runner::Args::parse().run()
}
