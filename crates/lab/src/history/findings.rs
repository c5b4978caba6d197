//! What the checker found, and how it reads.

use std::fmt;

use serde::Serialize;

use super::Rule;
use super::aims::Aim;
use super::rule::Violation;
use super::tolls::{self, Toll};

/// How many violations of one rule the readable form spells out.
const SHOWN_PER_RULE: usize = 5;

/// The result of checking a set of histories.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Findings {
    /// Calls that the phones made, audits included.
    pub requests: u64,
    /// What became of the idempotency keys.
    pub payments: Payments,
    /// Every breach of a rule.
    pub violations: Vec<Violation>,
    /// Rules that these histories hold too little to check.
    pub unchecked: Vec<Rule>,
    /// What each kind of fault cost, if a conductor's history says when they struck.
    pub tolls: Vec<Toll>,
    /// The figures that a whole fleet aims for, if the histories are of one.
    pub aims: Vec<Aim>,
    /// The rules that apply to this kind of run.
    pub rules: Vec<Rule>,
}

/// Counts of distinct idempotency keys that the phones sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Payments {
    /// All of them.
    pub sent: u64,
    /// Those for which a phone got the backend's response.
    pub confirmed: u64,
    /// Those that a backend executed.
    pub executed: u64,
    /// Those that a backend executed more than once, or for a call that had run under another key.
    pub executed_twice: u64,
    /// Confirmed ones that an audit asked for again and got.
    pub replayed_in_audit: u64,
    /// Those that were never confirmed, and for which some call ended without saying whether it ran.
    pub unknown: u64,
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Payments { sent, confirmed, executed, executed_twice, unknown, .. } = self.payments;
        write!(f, "Checked {} requests. Payments: {sent} sent, {confirmed} answered, ", self.requests)?;
        if !self.unchecked.contains(&Rule::AtMostOnce) {
            write!(f, "{executed} executed, {executed_twice} executed twice, ")?;
        }
        writeln!(f, "{unknown} with outcome unknown.")?;
        for &rule in &self.rules {
            let breaches: Vec<_> =
                self.violations.iter().filter(|violation| violation.rule == rule).collect();
            if !breaches.is_empty() {
                writeln!(f, "  BROKEN     {} ({} violations)", rule.promise(), breaches.len())?;
            } else if self.unchecked.contains(&rule) {
                writeln!(f, "  unchecked  {} (needs {})", rule.promise(), rule.needs())?;
            } else {
                writeln!(f, "  ok         {}", rule.promise())?;
            }
            for violation in breaches.iter().take(SHOWN_PER_RULE) {
                writeln!(f, "               {}", violation.detail.escape_debug())?;
            }
        }
        if !self.tolls.is_empty() {
            writeln!(f)?;
            tolls::write_table(f, &self.tolls)?;
        }
        if !self.aims.is_empty() {
            writeln!(f, "\nAims")?;
        }
        self.aims.iter().try_for_each(|aim| writeln!(f, "  {aim}"))
    }
}
