//! Matches each record of a run to a payment of its own in the ledger. One that is left over may be any doubt's, under a
//! key that the export has changed.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};

use anyhow::Result;
use larkwire_ledger::Key;
use larkwire_ledger::operator::Operator;

use super::doubts::{escaped, unescaped};
use super::records::Record;

/// How many records the ledger is asked about at once.
const PAGE: usize = 256;

#[derive(Default)]
pub(super) struct Accounts {
    /// Those of the doubts. A record that names no host is looked for there.
    hosts: BTreeSet<String>,
    unchecked: Vec<Run>,
    /// Hashes of the keys that have had a record. Two that collide only cost a refusal.
    matched: HashSet<u64>,
    hasher: RandomState,
    /// For a key that several records have in no known scope, how many of its payments are left.
    left: HashMap<Vec<u8>, usize>,
    /// Why no doubt can be freed.
    against_all: Option<String>,
    /// Why none on a host can, or with no host none at all.
    against_host: HashMap<Option<String>, String>,
    /// Why no user's can. Users' keys may be short and alike, so it means little that somebody has one.
    against_users: Option<String>,
}

struct Run {
    text: Vec<u8>,
    /// The payments that it may be of, the likeliest first.
    keys: Vec<Key>,
    host: Option<String>,
    names_user: bool,
}

impl Accounts {
    pub(super) fn new<'a>(hosts: impl Iterator<Item = &'a str>) -> Self {
        Self { hosts: hosts.map(String::from).collect(), ..Self::default() }
    }

    /// Takes a record of a run, and its key as the ledger would have it.
    pub(super) async fn add(&mut self, text: &[u8], record: &Record, operator: &mut Operator) -> Result<()> {
        let hosts = record.host.as_ref().map_or_else(|| Vec::from_iter(&self.hosts), |host| vec![host]);
        let mut users =
            Vec::from_iter(record.user.iter().flat_map(|it| [Some(it.clone()), Some(unescaped(it))]));
        users.dedup();
        // A backend may know the user of a payment whose host keeps no users apart.
        users.push(None);
        let in_scope = |user: &Option<Vec<u8>>| {
            Vec::from_iter(hosts.iter().filter_map(|host| Key::new(host, user.as_deref(), text).ok()))
        };
        let (host, names_user) = (record.host.clone(), record.user.is_some());
        self.unchecked.push(Run {
            text: text.into(),
            keys: users.iter().flat_map(in_scope).collect(),
            host,
            names_user,
        });
        if self.unchecked.len() == PAGE { self.check(operator).await } else { Ok(()) }
    }

    /// Asks the ledger about the records so far.
    pub(super) async fn check(&mut self, operator: &mut Operator) -> Result<()> {
        let runs = std::mem::take(&mut self.unchecked);
        if self.against_all.is_none() {
            self.against_all = self.match_all(runs, operator).await?;
        }
        Ok(())
    }

    /// Why one of the records may be of `doubt`.
    pub(super) fn objection(&self, doubt: &Key) -> Option<&str> {
        let on_host = [None, Some(doubt.host().into())].iter().find_map(|host| self.against_host.get(host));
        self.against_all
            .as_ref()
            .or(on_host)
            .or(doubt.user().and(self.against_users.as_ref()))
            .map(String::as_str)
    }

    /// Says what is wrong with the first record that is left over.
    async fn match_all(&mut self, runs: Vec<Run>, operator: &mut Operator) -> Result<Option<String>> {
        let keys = Vec::from_iter(runs.iter().flat_map(|run| run.keys.iter().cloned()));
        let (mut is_payment, mut unplaced) = (operator.are_payments(&keys).await?.into_iter(), Vec::new());
        for run in runs {
            let payments = Vec::from_iter(run.keys.iter().filter(|_| is_payment.next() == Some(true)));
            if payments.is_empty() {
                unplaced.push(run);
            } else if !payments.iter().any(|key| self.matched.insert(self.hasher.hash_one(key))) {
                return Ok(Some(too_many(&run.text)));
            }
        }
        if let Some(text) =
            operator.not_held(unplaced.iter().map(|run| run.text.clone()).collect()).await?.first()
        {
            return Ok(Some(not_held(text)));
        }
        for Run { text, host, names_user, .. } in unplaced {
            if host.is_some() || names_user {
                self.against_host.entry(host).or_insert_with(|| held_elsewhere(&text));
            }
            self.against_users.get_or_insert_with(|| held_elsewhere(&text));
            if self.matched.insert(self.hasher.hash_one(&text)) {
                continue;
            }
            let left = match self.left.get(&text) {
                Some(&left) => left,
                None => operator.find(&text).await?.len().saturating_sub(1),
            };
            let Some(left) = left.checked_sub(1) else { return Ok(Some(too_many(&text))) };
            self.left.insert(text, left);
        }
        Ok(None)
    }
}

fn not_held(text: &[u8]) -> String {
    format!(
        "the ledger does not hold {}, so the export may have changed its keys; export them exactly as they were sent, \
         under the heading `key`, and leave out payments that the ledger has expired or lost, and those with one of \
         their route's refused_statuses",
        escaped(text)
    )
}

fn held_elsewhere(text: &[u8]) -> String {
    format!(
        "the ledger holds {} only under another host or user than its record shows, so the export may have changed its \
         keys; export them exactly as they were sent, with `host` and `user` as `list` would print them",
        escaped(text)
    )
}

fn too_many(text: &[u8]) -> String {
    format!(
        "the records have more runs of {} than the ledger has payments, so the export may have made one key of two; \
         export the keys exactly as they were sent, with one record for each payment, and its `host` and `user`",
        escaped(text)
    )
}
