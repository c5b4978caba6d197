//! Finds out whether an export spells keys as the ledger does. Only then does a key's absence from it mean anything.
//!
//! An export can change a key in more ways than can be listed, and a heading or a misread row can pass for a key. So
//! each record of a run must be [accounted for](super::accounts) by a payment that the ledger holds.

use anyhow::Result;
use bstr::ByteSlice;
use larkwire_ledger::Key;
use larkwire_ledger::operator::{Operator, Unsettled};

use super::accounts::Accounts;
use super::records::{Record, Says};
use super::traces::Traces;

pub(super) struct Spelling<'a> {
    /// The keys in doubt, longest first.
    doubts: Vec<&'a [u8]>,
    accounts: Accounts,
    widest: usize,
    /// The doubts of which one of the widest keys is a part. `order-12` can be cut to `order-1`, which is a key too.
    may_be_cut: Vec<&'a [u8]>,
    traces: Traces<'a>,
}

impl<'a> Spelling<'a> {
    pub(super) fn new(doubts: &'a [Unsettled]) -> Result<Self> {
        let accounts = Accounts::new(doubts.iter().map(|claim| claim.key.host()));
        let mut doubts: Vec<_> = doubts.iter().map(|claim| claim.key.text()).collect();
        doubts.sort_by_key(|key| std::cmp::Reverse(key.len()));
        let traces = Traces::of(doubts.iter().copied())?;
        Ok(Self { doubts, traces, accounts, widest: 0, may_be_cut: Vec::new() })
    }

    /// Takes a record, and its key as the ledger would have it.
    pub(super) async fn add(&mut self, key: &[u8], record: &Record, operator: &mut Operator) -> Result<()> {
        self.traces.search(&record.raw, key);
        // The ledger keeps no key that did not run.
        if !matches!(record.says, Says::Ran(_)) {
            return Ok(());
        }
        if key.len() > self.widest {
            (self.widest, self.may_be_cut) = (key.len(), Vec::new());
        }
        if key.len() == self.widest {
            let longer = self.doubts.iter().take_while(|doubt| doubt.len() > key.len());
            self.may_be_cut.extend(longer.filter(|doubt| doubt.contains_str(key)));
        }
        self.accounts.add(key, record, operator).await
    }

    /// Asks the ledger about the records that are left.
    pub(super) async fn check(&mut self, operator: &mut Operator) -> Result<()> {
        self.accounts.check(operator).await
    }

    /// Why the export may hold a run of `key` under another spelling.
    pub(super) fn objection(&self, key: &Key) -> Option<String> {
        if self.traces.has(key.text()) {
            let why = "the records have its key in another column or row, in another case or otherwise changed; look at them";
            return Some(why.into());
        }
        if let Some(why) = self.accounts.objection(key) {
            return Some(why.into());
        }
        let why = "its key is longer than any in the records, and one of those is a part of it, so it may have been cut; \
                   settle it with `resolve`";
        self.may_be_cut.contains(&key.text()).then(|| why.into())
    }
}
