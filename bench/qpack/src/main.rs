//! Header sizes and codec speed, beside ls-qpack and zstd. Needs cmake and libclang.
//!
//!     cargo run --release -- sizes rush_hour.jsonl --loss-percent 5
//!     cargo run --release -- sizes fb-req.qif --rtt-ms 0 --loss-percent 0
//!     cargo run --release -- speed rush_hour.jsonl

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../../../crates/qpack/tests/it/link.rs"]
mod link;
mod lsqpack;
mod sizes;
mod speed;
mod traffic;

use clap::Parser;

#[derive(Parser)]
enum Command {
    /// Bytes per header list, with late acknowledgements and loss
    Sizes(sizes::Args),
    /// Time per header list, with instant acknowledgements
    Speed(speed::Args),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Sizes(args) => sizes::run(&args),
        Command::Speed(args) => speed::run(&args),
    }
}
