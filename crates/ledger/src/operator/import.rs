//! Adds the keys that a backend has paid, so that a ledger which has lost them does not run them again.

use std::collections::BTreeMap;

use super::{Operator, Unsettled};
use crate::charter::{Charter, PerUser, Scope};
use crate::clock::{MAX_LEAD, View};
use crate::key::KeyId;
use crate::store::{Day, KeyOp, Op, Table};
use crate::{Error, Key, recovery};

/// How many addresses one batch reads or adds. Payments share its commit.
const BATCH: usize = 512;

/// Keys that are to be [imported](Operator::import). Each spelling of one takes 20 bytes.
pub struct PaidKeys {
    charter: Charter,
    hosts: BTreeMap<String, Host>,
}

struct Host {
    scope: Scope,
    keys: u32,
    /// Each with the number of the key that it is a spelling of.
    addresses: Vec<(KeyId, u32)>,
}

/// What the ledger knows already of one host's [paid keys](PaidKeys). Keys that were misread match none of its own.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Overlap {
    /// The host's name.
    pub host: String,
    /// Whether it is per user, or has had a key.
    pub is_known: bool,
    /// How many keys were added.
    pub keys: usize,
    /// How many of those the ledger holds.
    pub held: usize,
}

/// A key of a per-user host has no address without its user.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the keys of {0} belong to users, and this one names none")]
pub struct NoUser(String);

impl PaidKeys {
    /// Adds a key. On a shared host its user does not count.
    pub fn add(&mut self, key: &Key) -> Result<(), NoUser> {
        self.add_spellings(std::slice::from_ref(key)).map(drop)
    }

    /// Adds one key of one host, in each way in which its client may have written it. Returns its number at that host.
    pub fn add_spellings(&mut self, spellings: &[Key]) -> Result<u32, NoUser> {
        let Some(name) = spellings.first().map(Key::host) else { return Ok(0) };
        // A host that has had a key does not become per user.
        let scope = match self.charter.per_user.get(name) {
            None | Some(PerUser { is_pending: true, .. }) => Scope::Shared,
            Some(_) if spellings.iter().any(|key| key.user().is_none()) => return Err(NoUser(name.into())),
            Some(_) => Scope::PerUser,
        };
        let host = self.hosts.entry(name.into()).or_insert(Host { scope, keys: 0, addresses: Vec::new() });
        let number = host.keys;
        host.keys += 1;
        self.add_more_spellings(number, spellings);
        Ok(number)
    }

    /// Adds further spellings of the key that was [given](Self::add_spellings) that number.
    pub fn add_more_spellings(&mut self, number: u32, spellings: &[Key]) {
        for key in spellings {
            let host = self.hosts.get_mut(key.host()).expect("the key has been added");
            assert!(number < host.keys, "the key has been added");
            host.addresses.push((host.scope.apply(key).bare().id(), number));
        }
    }
}

impl Operator {
    /// An empty set of keys, under this ledger's scopes.
    pub fn paid_keys(&self) -> Result<PaidKeys, Error> {
        Ok(PaidKeys { charter: self.stores.charter()?.clone(), hosts: BTreeMap::new() })
    }

    /// Looks the keys up, and changes nothing.
    pub async fn overlaps(&mut self, keys: &PaidKeys) -> Result<Vec<Overlap>, Error> {
        let noted = self.stores.host_notes().await?;
        let layout = self.stores.layout()?;
        let mut overlaps = Vec::new();
        for (name, host) in &keys.hosts {
            let mut is_held = vec![false; host.keys as usize];
            for shard in self.stores.shards() {
                let is_here =
                    |(id, _): &&(KeyId, u32)| layout.route(id.slot()).holders().any(|it| it == shard);
                let mut here = host.addresses.iter().filter(is_here).peekable();
                while here.peek().is_some() {
                    let some = Vec::from_iter(here.by_ref().take(BATCH));
                    let reads = Vec::from_iter(some.iter().map(|(id, _)| Op::Key(*id, KeyOp::Read)));
                    for ((_, key), outcome) in some.into_iter().zip(self.stores.commit(shard, &reads).await?)
                    {
                        is_held[*key as usize] |= outcome.into_row().is_some();
                    }
                }
            }
            overlaps.push(Overlap {
                host: name.clone(),
                is_known: host.scope == Scope::PerUser || noted.contains(&KeyId::of_host(name)),
                keys: is_held.len(),
                held: is_held.into_iter().filter(|&is_held| is_held).count(),
            });
        }
        Ok(overlaps)
    }

    /// Whether the claim's key would stay used if the claim were freed.
    pub async fn is_imported(&mut self, claim: &Unsettled) -> Result<bool, Error> {
        Ok(!self.read(&[Table::Kept], |_| vec![claim.address..=claim.address]).await?.is_empty())
    }

    /// Has each key stay used, as one whose response has expired does. A key that has a row is still answered from that.
    /// It can be cut short and run again. Returns how many different addresses there were.
    pub async fn import(&mut self, PaidKeys { mut charter, mut hosts }: PaidKeys) -> Result<usize, Error> {
        for host in hosts.values_mut() {
            host.addresses.sort_unstable();
            host.addresses.dedup_by_key(|(id, _)| *id);
        }
        let addresses = || hosts.values().flat_map(|host| &host.addresses).map(|&(id, _)| id);
        let views = self.stores.on_all(&[]).await?;
        if views.iter().any(|view| view.version > charter.version) {
            return Err(overtaken());
        }
        // A rollback may have taken the ledger's clock back, but not its machine's.
        let latest = views.iter().map(|view| view.clock.now.max(view.wall)).max().unwrap_or(0);
        charter.history.imported_until = charter.history.imported_until.max(latest + MAX_LEAD);
        self.stores.change(charter).await?;

        let before = self.stores.layout()?;
        // These keep the hosts' scopes from changing.
        let shared = hosts.iter().filter(|(_, host)| host.scope == Scope::Shared);
        self.stores.note_hosts(shared.map(|(name, _)| KeyId::of_host(name))).await?;
        for shard in self.stores.shards() {
            let today = Day::at(latest);
            let here = addresses().filter(|address| before.route(address.slot()).home == shard);
            let mut writes = here.map(|address| Op::Key(address, KeyOp::Keep(today))).peekable();
            while writes.peek().is_some() {
                self.stores.commit(shard, &Vec::from_iter(writes.by_ref().take(BATCH))).await?;
            }
        }
        // A slot that has moved meanwhile may have left keys behind, and a loss may have taken them.
        let views = self.stores.on_all(&[]).await?;
        let is_unchanged = |(shard, view): (usize, &View)| {
            before.covers(shard, view) && before.view(shard).is_some_and(|was| was.identity == view.identity)
        };
        if !views.iter().enumerate().all(is_unchanged) {
            return Err(overtaken());
        }
        let mut charter = self.stores.charter()?.clone();
        if let Some(imported) = &mut charter.recovery.imported {
            imported.extend(hosts.keys().flat_map(|name| recovery::notes_of(name)));
            self.stores.change(charter).await?;
        }
        Ok(addresses().count())
    }
}

fn overtaken() -> Error {
    Error::Unavailable("the ledger has changed during the import; run it again".into())
}
