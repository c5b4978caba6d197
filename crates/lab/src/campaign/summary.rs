//! What came of a campaign.

use std::fmt;

use serde::Serialize;

use super::Fault;
use crate::history::{Findings, Waits};
use crate::report::Report;

/// The results of a campaign.
#[derive(Debug, Serialize)]
pub struct Summary {
    /// The faults, in the order in which they were played.
    pub faults: Vec<Fault>,
    /// What the checker found in the histories.
    pub findings: Findings,
    /// For each phone outage, the wait from the link's return to the first answer to a new request.
    pub recoveries: Waits,
    /// The load's own report, with a marker for each blow.
    pub load: Report,
}

impl Summary {
    /// Whether every promise held.
    pub fn passed(&self) -> bool {
        self.findings.violations.is_empty()
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Played {} faults. {}", self.faults.len(), self.findings)?;
        let Report { requests, failed, wrong, unfinished, .. } = self.load;
        writeln!(
            f,
            "\nThe load: {requests} requests, {failed} failed, {wrong} wrong, {unfinished} unfinished."
        )?;
        if let Waits { count: 1.., p50_ms, max_ms, .. } = self.recoveries {
            writeln!(
                f,
                "From a link's return to a new request's answer: median {p50_ms} ms, longest {max_ms}."
            )?;
        }
        Ok(())
    }
}
