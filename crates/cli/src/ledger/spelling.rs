//! Finds out whether an export spells keys as the ledger does. Only then does a key's absence from it mean anything.
//!
//! An export can change a key in more ways than can be listed, and a heading or a misread row can pass for a key. So
//! nothing is guessed: each record of a run must have a key that the ledger holds.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use bstr::ByteSlice;
use larkwire_ledger::operator::{Operator, Unsettled};

use super::doubts::escaped;

/// How many keys the ledger is asked about at once.
const PAGE: usize = 256;

pub(super) struct Spelling<'a> {
    /// The keys in doubt, longest first.
    doubts: Vec<&'a [u8]>,
    unchecked: Vec<Vec<u8>>,
    /// The first key that the ledger does not hold.
    stranger: Option<Vec<u8>>,
    widest: usize,
    /// The doubts of which one of the widest keys is a part. `order-12` can be cut to `order-1`, which is a key too.
    may_be_cut: Vec<&'a [u8]>,
    /// The keys of the records that have the [`gist`] of a doubt's. `Order-017` can become `order-17`, which is a key too.
    alike: HashMap<Vec<u8>, HashSet<Vec<u8>>>,
}

impl<'a> Spelling<'a> {
    pub(super) fn new(doubts: &'a [Unsettled]) -> Self {
        let mut doubts: Vec<_> = doubts.iter().map(|claim| claim.key.text()).collect();
        doubts.sort_by_key(|key| std::cmp::Reverse(key.len()));
        let alike = doubts.iter().map(|key| (gist(key), HashSet::new())).collect();
        Self { doubts, alike, unchecked: Vec::new(), stranger: None, widest: 0, may_be_cut: Vec::new() }
    }

    /// Takes the key of a record that says that it ran.
    pub(super) async fn add(&mut self, key: Vec<u8>, operator: &mut Operator) -> Result<()> {
        if key.len() > self.widest {
            (self.widest, self.may_be_cut) = (key.len(), Vec::new());
        }
        if key.len() == self.widest {
            let longer = self.doubts.iter().take_while(|doubt| doubt.len() > key.len());
            self.may_be_cut.extend(longer.filter(|doubt| doubt.contains_str(&key)));
        }
        if let Some(alike) = self.alike.get_mut(&gist(&key)) {
            alike.insert(key.clone());
        }
        self.unchecked.push(key);
        if self.unchecked.len() == PAGE { self.check(operator).await } else { Ok(()) }
    }

    /// Asks the ledger about the keys so far.
    pub(super) async fn check(&mut self, operator: &mut Operator) -> Result<()> {
        let keys = std::mem::take(&mut self.unchecked);
        if self.stranger.is_none() {
            self.stranger = operator.not_held(keys).await?.into_iter().next();
        }
        Ok(())
    }

    /// Why the export may hold a run of `key` under another spelling.
    pub(super) fn objection(&self, key: &[u8]) -> Option<String> {
        if let Some(stranger) = &self.stranger {
            return Some(format!(
                "the ledger does not hold {}, so the export may have changed its keys; export them exactly as they were \
                 sent, under the heading `key`, and leave out payments that the ledger has expired or lost",
                escaped(stranger)
            ));
        }
        if self.alike.get(&gist(key)).is_some_and(|alike| alike.iter().any(|other| other != key)) {
            return Some("a record has its key in another case, or with other marks or zeros; settle it with `resolve`".into());
        }
        let why = "its key is longer than any in the records, and one of those is a part of it, so it may have been cut; \
                   settle it with `resolve`";
        self.may_be_cut.contains(&key).then(|| why.into())
    }
}

/// What is left of a key without its case, its marks and its leading zeros.
fn gist(key: &[u8]) -> Vec<u8> {
    key.iter()
        .filter(|byte| byte.is_ascii_alphanumeric())
        .skip_while(|&&byte| byte == b'0')
        .map(u8::to_ascii_lowercase)
        .collect()
}
