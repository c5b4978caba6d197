//! The contract's rules in plain words, and what was seen of each.

use std::collections::BTreeMap;
use std::fmt;

use super::exchange::{Exchange, Transcript};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rule {
    NamesResult,
    FramesResponse,
    KeepsRow,
    ReplaysResponse,
    AnswersForUnknown,
    GoesByPayment,
    VoidBarsAttempt,
    VoidSparesPayment,
    OneRow,
    SharesTable,
    VoidOrRun,
    OneOfTwins,
}

#[derive(Default)]
pub(super) struct Report {
    /// The rules that have been tried.
    tallies: BTreeMap<Rule, Tally>,
    notes: Vec<String>,
}

#[derive(Default)]
struct Tally {
    tries: u32,
    breaches: u32,
    first_breach: Option<Transcript>,
}

impl Rule {
    /// The rule, and then what a breach costs and what usually causes it.
    fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::NamesResult => (
                "A handler names its attempt in larkwire-result.",
                "Without that, an edge cannot tell the handler's response from a proxy's. Copy the request's \
                 larkwire-attempt to it, on errors that are final too. Only in gRPC may it be a trailer.",
            ),
            Self::FramesResponse => (
                "A response has a content-length or chunks, or is JSON.",
                "If only the connection's close ends it, an edge cannot tell that it is whole, and gives it to no rider.",
            ),
            Self::KeepsRow => (
                "An attempt that has run is never voided.",
                "The edge would let the rider pay again. The handler must insert its row, and commit it with or before \
                 any effect. Settling must read that same table, on the primary.",
            ),
            Self::ReplaysResponse => (
                "Settling a payment that has run gives its response, under the name of the attempt that ran.",
                "Look the row up by larkwire-payment. Answer with its status, content-type and body, and with the row's \
                 attempt in larkwire-result. For a 404, check --settle-path. An edge sends no credentials there.",
            ),
            Self::AnswersForUnknown => (
                "Settling a payment that has not run gives 204 with larkwire-void, or 404 if the backend never voids.",
                "An edge takes any other answer to settle nothing. Copy the request's larkwire-settle to larkwire-void, \
                 and give the same answer if you are asked again.",
            ),
            Self::GoesByPayment => (
                "Settling goes by larkwire-payment, whatever the idempotency-key.",
                "Two hosts or users may have one key, and one would be told that the other's payment is theirs. Keep \
                 larkwire-payment in the row, and look the row up by that alone.",
            ),
            Self::VoidBarsAttempt => (
                "An attempt that arrives after its void gets 409, and does not run.",
                "A request can be held up for long, and would be charged beside its retry. Settling must commit a row \
                 for the attempt before it answers, and a handler that inserts nothing must answer 409.",
            ),
            Self::VoidSparesPayment => (
                "After a void, a new attempt of that payment runs.",
                "The rider could never pay with that key. A void's row names the attempt, and leaves `payment` null.",
            ),
            Self::OneRow => (
                "Once a payment has run, each further attempt gets 409.",
                "It could be charged twice. Make `attempt` the primary key and `payment` unique, and answer 409 if the \
                 insert adds no row.",
            ),
            Self::SharesTable => (
                "All backends share one table.",
                "An edge may ask any of them, and one would void what another has charged. Give every backend of the \
                 route the same table, in all regions, pools and canaries.",
            ),
            Self::VoidOrRun => (
                "When settling races a handler, the attempt either runs, or is voided and gets 409.",
                "The rider would be charged twice. Settling must insert, commit, and only then select. In one statement, \
                 or one snapshot, the select misses the row that the insert has waited for. A handler must go by its \
                 insert, and not by a select before it. One that fails on its insert may have charged already.",
            ),
            Self::OneOfTwins => (
                "Of two attempts that arrive together, one runs and the other gets 409.",
                "It is charged twice. A handler must go by its insert, with `payment` unique, and not by a select before it.",
            ),
        }
    }
}

impl Report {
    /// Notes one try of a rule, and gives `is_kept` back.
    pub(super) fn judge(&mut self, rule: Rule, is_kept: bool, exchanges: &[&Exchange]) -> bool {
        let tally = self.tallies.entry(rule).or_default();
        tally.tries += 1;
        if !is_kept {
            tally.breaches += 1;
            tally.first_breach.get_or_insert_with(|| Transcript::new(exchanges));
        }
        is_kept
    }

    pub(super) fn note(&mut self, text: String) {
        self.notes.push(text);
    }

    pub(super) fn is_broken(&self) -> bool {
        self.tallies.values().any(|tally| tally.breaches > 0)
    }

    pub(super) fn breaks(&self, rule: Rule) -> bool {
        self.tallies.get(&rule).is_some_and(|tally| tally.breaches > 0)
    }

    /// A backend that loses its rows with no race would lose every race too, at the cost of many payments.
    pub(super) fn allows_races(&self) -> bool {
        let basics = [
            Rule::KeepsRow,
            Rule::ReplaysResponse,
            Rule::AnswersForUnknown,
            Rule::VoidBarsAttempt,
            Rule::SharesTable,
        ];
        !basics.into_iter().any(|rule| self.breaks(rule))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (rule, tally) in &self.tallies {
            writeln!(f, "{}  {}", if tally.breaches == 0 { "kept  " } else { "BROKEN" }, rule.words().0)?;
        }
        for (rule, Tally { tries, breaches, first_breach }) in &self.tallies {
            if let Some(transcript) = first_breach {
                let (sentence, advice) = rule.words();
                writeln!(f, "\nBroken in {breaches} of {tries} tries: {sentence}\n{advice}\n")?;
                transcript.fmt(f)?;
            }
        }
        writeln!(f)?;
        for note in &self.notes {
            writeln!(f, "{note}")?;
        }
        if !self.allows_races() {
            writeln!(f, "No race was run. Mend this first, and check again.")?;
        }
        match self.is_broken() {
            true => writeln!(f, "The contract is broken. Do not set settle_path for these backends."),
            false => writeln!(
                f,
                "The contract is kept, as far as responses show. They cannot show an effect that comes before its row."
            ),
        }
    }
}
