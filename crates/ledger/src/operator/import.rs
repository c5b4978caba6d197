//! Adds the keys that a backend has paid, so that a ledger which has lost them does not run them again.

use std::collections::BTreeSet;

use super::Operator;
use crate::charter::{Charter, PerUser, Scope};
use crate::clock::{MAX_LEAD, View};
use crate::key::KeyId;
use crate::store::{Day, KeyOp, Op};
use crate::{Error, Key};

/// How many addresses one batch adds. Payments share its commit.
const BATCH: usize = 512;

/// Keys that are to be [imported](Operator::import). Each takes 16 bytes.
pub struct PaidKeys {
    charter: Charter,
    addresses: Vec<KeyId>,
    /// The notes that shared hosts have had a key, which keep their scopes from changing.
    hosts: BTreeSet<KeyId>,
}

/// A key of a per-user host has no address without its user.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the keys of {0} belong to users, and this one names none")]
pub struct NoUser(String);

impl PaidKeys {
    /// Adds a key. On a shared host its user does not count.
    pub fn add(&mut self, key: &Key) -> Result<(), NoUser> {
        // A host that has had a key does not become per user.
        let scope = match self.charter.per_user.get(key.host()) {
            None | Some(PerUser { is_pending: true, .. }) => Scope::Shared,
            Some(_) if key.user().is_none() => return Err(NoUser(key.host().into())),
            Some(_) => Scope::PerUser,
        };
        if scope == Scope::Shared {
            self.hosts.insert(KeyId::of_host(key.host()));
        }
        self.addresses.push(scope.apply(key).bare().id());
        Ok(())
    }
}

impl Operator {
    /// An empty set of keys, under this ledger's scopes.
    pub fn paid_keys(&self) -> Result<PaidKeys, Error> {
        Ok(PaidKeys {
            charter: self.stores.charter()?.clone(),
            addresses: Vec::new(),
            hosts: BTreeSet::new(),
        })
    }

    /// Has each key stay used, as one whose response has expired does. A key that has a row is still answered from that.
    /// It can be cut short and run again. Returns how many different keys there were.
    pub async fn import(
        &mut self,
        PaidKeys { mut charter, mut addresses, hosts }: PaidKeys,
    ) -> Result<usize, Error> {
        addresses.sort_unstable();
        addresses.dedup();
        let views = self.stores.on_all(&[]).await?;
        if views.iter().any(|view| view.version > charter.version) {
            return Err(overtaken());
        }
        // A rollback may have taken the ledger's clock back, but not its machine's.
        let latest = views.iter().map(|view| view.clock.now.max(view.wall)).max().unwrap_or(0);
        charter.history.imported_until = charter.history.imported_until.max(latest + MAX_LEAD);
        self.stores.change(charter).await?;

        let notes = Vec::from_iter(hosts.into_iter().map(|host| Op::Key(host, KeyOp::Keep(Day::FOR_GOOD))));
        let before = self.stores.layout()?;
        self.stores.on_all(&notes).await?;
        for shard in self.stores.shards() {
            let today = Day::at(self.stores.view(shard).wall);
            let here = addresses.iter().filter(|address| before.route(address.slot()).home == shard);
            let mut writes = here.map(|&address| Op::Key(address, KeyOp::Keep(today))).peekable();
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
        Ok(addresses.len())
    }
}

fn overtaken() -> Error {
    Error::Unavailable("the ledger has changed during the import; run it again".into())
}
