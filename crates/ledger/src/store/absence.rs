//! An edge that returns to a store which was restored or replaced meanwhile. Its next batch would declare that loss again,
//! on every shard, although an operator may have recovered from it long ago.

use std::time::Duration;

use super::{Header, Session, Store, new_run};
use crate::charter::Membership;
use crate::{Error, record};

/// Three heartbeats. After a shorter one the edge saves itself the round trip, and declares any loss that it finds.
/// So a recovery [lasts longer](crate::operator::Operator::outlast_short_absences).
pub(crate) const ABSENCE: Duration = Duration::from_secs(3);

impl Session {
    pub(super) fn has_been_away(&self) -> bool {
        let is_long = self.confirmed_at.is_some_and(|sent| sent.age() > ABSENCE);
        is_long && self.header.confirmed > 0 && !self.header.follows
    }

    /// Starts a new run, which expects no earlier batch, if a loss was announced after this one's last commit.
    pub(super) async fn hear_announcements(&mut self) -> Result<(), Error> {
        // A batch of a run of its own shows the charter, and declares nothing.
        let visitor = Header { run: new_run(), sequence: 1, ..Header::default() };
        let answer = self.transmit(visitor, Vec::new()).await.await?;
        // A connection reads what a dump has of the run that opened it.
        if let Store::Postgres(store) = &mut self.store
            && store.dump().is_some()
        {
            store.disconnect();
        }
        if let Some(charter) = answer.charter
            && self.is_excused_by(&record::read(&charter)?)
        {
            self.header = Header { run: new_run(), confirmed: 0, ..self.header };
        }
        Ok(())
    }

    /// A commit after the announcement went to a store that should have been stopped. It is a new loss.
    fn is_excused_by(&self, now: &Membership) -> bool {
        let Some(last) = &self.last else { return false };
        let Some(then) = &last.membership else { return false };
        let term = |member: &Membership| member.charter.shards.get(member.index).map(|seat| seat.term);
        let is_same_shard = now.charter.name == then.charter.name && now.index == then.index;
        let last_commit = last.view.wall.max(last.view.version);
        is_same_shard && term(now) != term(then) && now.charter.has_announced_since(now.index, last_commit)
    }
}
