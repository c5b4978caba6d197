//! A ledger's settings.

use std::time::Duration;

/// How a [`Ledger`](crate::Ledger) behaves.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// How long a settled key is kept: 24 hours by default. Among edges the shortest wins.
    pub retention: Duration,
    /// How long a call waits for its commit: 5 s by default.
    pub timeout: Duration,
    /// The largest [`Response::size`](crate::Response::size) that is stored: 64 KiB by default, and at most 16 MiB.
    pub max_response_bytes: usize,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            retention: Duration::from_secs(86_400),
            timeout: Duration::from_secs(5),
            max_response_bytes: 64 << 10,
        }
    }
}
