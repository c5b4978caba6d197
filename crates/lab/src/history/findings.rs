//! What the checker found, and how it reads.

use std::fmt;

use serde::Serialize;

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

/// A promise that histories are held to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// Every accepted request ended exactly once, within its deadline.
    EndsOnce,
    /// Every header list and body was exact.
    Exact,
    /// No key was executed twice, and no write under two keys or under none, unless it is marked as safe to run late.
    AtMostOnce,
    /// All responses for a key agree.
    Agreement,
    /// A confirmed payment was executed.
    ConfirmedRan,
    /// A confirmed payment stays replayable.
    Replayable,
    /// Nothing reported as not processed was executed.
    NotProcessed,
    /// No stored response went to another caller.
    Private,
}

/// One breach of a rule.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    /// The rule.
    pub rule: Rule,
    /// Where to look, and what happened.
    pub detail: String,
}

impl Rule {
    /// Every rule, in the order of the report.
    pub const ALL: [Self; 8] = [
        Self::EndsOnce,
        Self::Exact,
        Self::AtMostOnce,
        Self::Agreement,
        Self::ConfirmedRan,
        Self::Replayable,
        Self::NotProcessed,
        Self::Private,
    ];

    fn promise(self) -> &'static str {
        match self {
            Self::EndsOnce => "every request ended exactly once, within its deadline",
            Self::Exact => "every header list and body was exact",
            Self::AtMostOnce => "no key was executed twice, nor any write that is not marked",
            Self::Agreement => "all responses for a key agree",
            Self::ConfirmedRan => "every confirmed payment was executed",
            Self::Replayable => "every confirmed payment could be replayed",
            Self::NotProcessed => "nothing reported as not processed was executed",
            Self::Private => "no stored response went to another caller",
        }
    }

    fn needs(self) -> &'static str {
        match self {
            Self::Replayable => "fleet --audit",
            Self::AtMostOnce => "backend --history",
            Self::ConfirmedRan | Self::NotProcessed => "both fleet --history and backend --history",
            Self::EndsOnce | Self::Exact | Self::Agreement | Self::Private => "fleet --history",
        }
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Payments { sent, confirmed, executed, executed_twice, unknown, .. } = self.payments;
        write!(f, "Checked {} requests. Payments: {sent} sent, {confirmed} answered, ", self.requests)?;
        if !self.unchecked.contains(&Rule::AtMostOnce) {
            write!(f, "{executed} executed, {executed_twice} executed twice, ")?;
        }
        writeln!(f, "{unknown} with outcome unknown.")?;
        for rule in Rule::ALL {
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
        Ok(())
    }
}
