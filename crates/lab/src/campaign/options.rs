//! A campaign's settings.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use clap::ValueEnum;

use super::{Fault, Ledger};

/// What a campaign does.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `larkwire` binary.
    pub program: PathBuf,
    /// An empty folder for logs, histories and data.
    pub folder: PathBuf,
    /// The ledger to start.
    pub ledger: Ledger,
    /// The libfaketime library, for setting a process's clock.
    pub faketime: Option<PathBuf>,
    /// The kinds of fault to deal. Empty means all that the other options allow.
    pub kinds: Vec<Fault>,
    /// How many faults to deal. Each kind comes at least once, however few this is.
    pub faults: usize,
    /// The pause after each recovery. With none, requests that one fault delayed are often caught by the next.
    pub rest: Duration,
    /// How many phones carry the load. Each makes a payment a second, besides the rides and tiles of rush hour.
    pub phones: u32,
    /// The phones' own, if they have one.
    pub silence_limit: Option<Duration>,
    /// Decides the faults, their order and lengths, the load and the links.
    pub seed: u64,
}

impl Options {
    pub(super) fn allowed_kinds(&self) -> anyhow::Result<Vec<Fault>> {
        let lacks = |fault: Fault| match (fault, &self.ledger) {
            (_, Ledger::Sqlite { .. }) if fault.needs_cluster() => Some("--cluster"),
            (Fault::LedgerFull, Ledger::Sqlite { small_disk: None }) => Some("--small-disk"),
            (Fault::EdgeClock, _) if self.faketime.is_none() => Some("--faketime"),
            _ => None,
        };
        if self.kinds.is_empty() {
            return Ok(Fault::value_variants()
                .iter()
                .copied()
                .filter(|&fault| lacks(fault).is_none())
                .collect());
        }
        for &fault in &self.kinds {
            ensure!(lacks(fault).is_none(), "the fault {fault} needs {}", lacks(fault).unwrap_or_default());
        }
        Ok(self.kinds.clone())
    }
}
