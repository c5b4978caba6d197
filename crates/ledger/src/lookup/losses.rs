//! What lost commits may have taken besides payments: a host's scope, and the correction of an error.

use super::Lookup;
use crate::charter::Scope;
use crate::clock::View;
use crate::key::KeyId;
use crate::record::{self, SettledRecord};
use crate::shards::Halt;
use crate::store::{Op, Page, Row, Table};
use crate::{Error, recovery};

impl Lookup<'_> {
    /// Only a route that names users can be on a per-user host.
    pub(super) fn may_have_lost_its_scope(&self, shard: usize, view: &View) -> bool {
        self.scope == Scope::Shared
            && self.attempt.key.user().is_some()
            && self.past.memory(self.layout, shard, view).is_lost
    }

    /// A host that has had a shared key was never per user. At any other, a claim could give a lost payment another
    /// name, and would keep the host from being declared again.
    pub(super) async fn check_was_shared(&self, home: usize, view: &View) -> Result<(), Halt> {
        let host = self.key.host();
        if self.shards.has_noted(view.identity, host) {
            return Ok(());
        }
        let others = (0..self.shards.drivers.len()).filter(|&shard| shard != home);
        for shard in [home].into_iter().chain(others) {
            match self.read(shard, KeyId::of_host(host)).await {
                Ok((_, Some(_))) => return Ok(()),
                Ok((_, None)) | Err(Halt::Failed(_)) => {}
                Err(Halt::Outdated) => return Err(Halt::Outdated),
            }
        }
        Err(Halt::Failed(Error::Unavailable(format!(
            "the ledger has lost commits, and may have forgotten that {host} is per user; if so, declare that again with \
             `larkwire ledger scope`, and otherwise finish the recovery with `larkwire ledger identity --accept-loss`"
        ))))
    }

    /// Has the acceptance of the loss wait for an import of this host, which the backup may not know.
    pub(super) async fn note_refusal(&self) {
        let home = self.route.home;
        if let (Scope::Shared, Some(view)) = (self.scope, self.layout.view(home)) {
            let name = recovery::refused_name(self.key.host());
            // The refusal stands either way, and the next one tries again.
            self.shards.note_host(home, view.identity, &name).await.ok();
        }
    }

    /// An operator of 0.5.0 could free an error, and a backup brings it back. An import of its key outranks it.
    pub(super) async fn unless_imported(&self, row: Row) -> Result<Row, Halt> {
        let Row::Settled(result) = &row else { return Ok(row) };
        if self.layout.charter().history.imported_until == 0
            || !record::read::<SettledRecord>(&result.record)?.may_have_been_corrected()
        {
            return Ok(row);
        }
        for shard in self.holders(self.route) {
            let (_, kept) = self.ask(shard, Op::Read(Page::new(Table::Kept, self.id..=self.id))).await?;
            if let Some((_, kept)) = kept.into_rows()?.pop() {
                return Ok(kept);
            }
        }
        Ok(row)
    }
}
