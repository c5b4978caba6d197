//! The two ways across a link.

/// Which way a packet travels.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, clap::ValueEnum)]
pub enum Direction {
    /// From the phone.
    Up,
    /// To the phone.
    Down,
}
