//! What the stores last said, taken together: where each key is, and the one identity and time that stamps have.
//!
//! These functions do no I/O.

use std::sync::Arc;

use crate::charter::{Charter, Format3, Membership, Slot};
use crate::clock::{MAX_LEAD, Mark, View};
use crate::safeguard::Safeguard;
use crate::store::{Batches, Seen};
use crate::{Error, Stamp};

/// How far the clock of a shard that has not answered may be ahead. A stamp can have a result kept for so much longer.
const UNSEEN_LEAD: i64 = 24 * MAX_LEAD;

pub(crate) struct Layout {
    newest: Arc<Membership>,
    /// As they are listed. `None` for one that has not answered.
    stores: Vec<Option<Seen>>,
    /// Those of the latter at which an earlier edge had found a loss.
    pub(super) witnessed_losses: Vec<usize>,
    /// The edge's settings name no ledger.
    pub(super) is_unnamed: bool,
    /// It serves the first attempt at a drawn key, which no other shard can have had.
    pub(crate) is_for_a_new_key: bool,
}

impl Layout {
    /// Fails if the stores cannot be one ledger's. Gives nothing if none has shown a charter.
    pub(super) fn new(stores: Vec<Option<Seen>>) -> Result<Option<Self>, Error> {
        let members =
            || stores.iter().enumerate().filter_map(|(at, it)| Some((at, it.as_ref()?.membership.as_ref()?)));
        let Some((_, newest)) = members().max_by_key(|(_, member)| member.charter.version) else {
            return Ok(None);
        };
        for (position, member) in members() {
            if member.charter.name != newest.charter.name {
                return Err(Error::Unusable("the stores that are listed belong to different ledgers".into()));
            }
            if member.index != position {
                return Err(Error::Unusable(format!(
                    "shard {} is listed as shard {position}; list them all, in their order",
                    member.index
                )));
            }
        }
        newest.charter.check_homes_listed(stores.len())?;
        Ok(Some(Self {
            newest: newest.clone(),
            stores,
            witnessed_losses: Vec::new(),
            is_unnamed: false,
            is_for_a_new_key: false,
        }))
    }

    /// The newest that any store has.
    pub(crate) fn charter(&self) -> &Charter {
        &self.newest.charter
    }

    /// Fails if the store that is listed as `shard` has shown that it is not that shard.
    pub(crate) fn check_place(&self, shard: usize) -> Result<(), Error> {
        let Some(seen) = &self.stores[shard] else { return Ok(()) };
        let term = |charter: &Charter| charter.shards.get(shard).map(|seat| seat.term);
        let cause = match (&seen.membership, term(self.charter())) {
            (Some(own), Some(newest)) if term(&own.charter) == Some(newest) => return Ok(()),
            (_, None) => {
                "has not joined; check its location, and run `larkwire ledger join` if it is new".into()
            }
            (None, _) => format!(
                "has not joined; check its location, run `larkwire ledger init`, `join` or `migrate` again if one was cut \
                 short, or `larkwire ledger join --replace {shard}` if the shard is lost"
            ),
            (Some(_), _) => format!(
                "has been replaced; list the one that took its place, or run `larkwire ledger identity --change --shard \
                 {shard}` if it was restored"
            ),
        };
        Err(Error::Unusable(format!("the store that is listed as shard {shard} {cause}")))
    }

    /// The last view of a store that is in its place.
    pub(crate) fn view(&self, shard: usize) -> Option<View> {
        let view = self.stores.get(shard)?.as_ref()?.view;
        self.check_place(shard).is_ok().then_some(view)
    }

    /// Gives nothing unless the shard's own charter is of format 3. It may be a backup from before the migration.
    pub(crate) fn format_3_at(&self, shard: usize) -> Option<Format3> {
        self.stores[shard].as_ref()?.membership.as_ref()?.charter.format_3
    }

    /// Whether the shard was as this layout knows it when it gave `view`.
    pub(crate) fn covers(&self, shard: usize, view: &View) -> bool {
        self.stores[shard].as_ref().is_some_and(|known| known.view.version == view.version)
    }

    /// A shard takes a slot's keys until its own charter says otherwise. Only after that does a key's absence there last.
    pub(crate) fn route(&self, slot: usize) -> Slot {
        let newest = self.charter().slots[slot];
        if let Some(from) = newest.from
            && let Some(Seen { membership: Some(own), .. }) = &self.stores[from]
            && own.charter.slots[slot].home == from
            && Safeguard::LetGo.holds()
        {
            return own.charter.slots[slot];
        }
        newest
    }

    /// The latest of the shards' times.
    pub(crate) fn now(&self) -> i64 {
        (0..self.stores.len())
            .filter_map(|shard| self.view(shard))
            .map(|view| view.clock.now)
            .max()
            .unwrap_or(0)
    }

    /// No stamp of this ledger's is later. A shard that was down stays behind for good, so the others may be far ahead.
    /// Their clocks follow their machines' time, which only a shard that has answered shows.
    pub(crate) fn latest_stamp(&self) -> i64 {
        let views = Vec::from_iter((0..self.stores.len()).filter_map(|shard| self.view(shard)));
        let mut latest = self.now();
        if self.stores.len() > 1 {
            latest = views.iter().map(|view| view.wall).fold(latest, i64::max);
        }
        latest + if views.len() == self.stores.len() { MAX_LEAD } else { UNSEEN_LEAD }
    }

    /// Whether the shard had lost nothing since the charter was written, when it last answered.
    pub(crate) fn is_intact(&self, shard: usize) -> bool {
        self.view(shard).is_some_and(|view| self.charter().seats(shard, view.identity))
    }

    /// The charter's identity is the same at every edge, whichever shards it reaches. So stamps have that while a shard
    /// that honours it `is_up`.
    pub(crate) fn stamp(&self, is_up: impl Fn(usize) -> bool) -> Stamp {
        let mut seats = self.charter().shards.iter().enumerate();
        let identity =
            match seats.any(|(shard, seat)| seat.has_slots && self.is_intact(shard) && is_up(shard)) {
                true => self.charter().declared_identity(),
                false => self.charter().identity(|shard| self.identity_of(shard)),
            };
        Stamp::new(identity, self.now())
    }

    /// The stamp of a SQLite ledger: this process's run, and its last heartbeat.
    pub(crate) fn stamp_of_run(&self) -> Option<Stamp> {
        let seen = self.stores[0].as_ref()?;
        Some(Stamp::new(seen.run?, seen.view.clock.now))
    }

    /// The ledger's identity by the stores' own word, once a shard has given `view`. It differs from the charter's after
    /// a loss that no command has seen yet.
    pub(super) fn identity_with(&self, shard: usize, view: &View) -> i64 {
        self.charter()
            .identity(|other| if other == shard { Some(view.identity) } else { self.identity_of(other) })
    }

    /// The ledger's identity by the stores' own word. It changes with each loss or copy.
    pub(crate) fn era(&self) -> i64 {
        self.charter().identity(|shard| self.identity_of(shard))
    }

    /// A store's identity, unless the charter has been written since it was seen, and so knows better.
    pub(super) fn identity_of(&self, shard: usize) -> Option<i64> {
        let view = self.view(shard)?;
        if view.version == self.charter().version { Some(view.identity) } else { None }
    }

    /// This process's last batch at a shard, unless the shard may have been restored since.
    pub(super) fn last_batch(&self, shard: usize) -> Option<Mark> {
        // A later charter that seats the same identity tells of no restore.
        if self.identity_of(shard).is_none() && !self.is_intact(shard) {
            return None;
        }
        Some(self.stores[shard].as_ref()?.batch)
    }

    /// What a shard has of `run`, if that is this process's.
    pub(super) fn own_batches(&self, shard: usize, run: i64) -> Option<Batches> {
        self.identity_of(shard)?;
        let own = self.last_batch(shard)?;
        let copied = self.stores[shard].as_ref()?.dump.map_or(0, |dump| dump.last_batch);
        (own.run == run).then_some(Batches { copied, last: own.sequence })
    }

    /// Whether a shard came from a dump that may be later than `stamp`, which another shard's clock may have dated.
    pub(super) fn may_be_copied_since(&self, shard: usize, stamp: Stamp) -> bool {
        let Some(Some(Seen { dump: Some(dump), .. })) = self.stores.get(shard) else { return false };
        stamp.millis() <= dump.noticed_at + MAX_LEAD
    }

    /// The shards whose loss an edge has found, and no operator has announced or accepted.
    pub(crate) fn noticed_losses(&self) -> impl Iterator<Item = usize> {
        (0..self.stores.len()).filter(|&shard| match self.view(shard) {
            Some(view) => view.is_lost && !self.charter().confines_loss(shard, view.identity),
            None => self.witnessed_losses.contains(&shard),
        })
    }

    pub(crate) fn lacks_a_name(&self) -> bool {
        self.is_unnamed && self.stores.iter().flatten().any(|seen| seen.needs_name)
    }

    pub(crate) fn lost_shards(&self) -> Vec<usize> {
        (0..self.stores.len()).filter(|&shard| self.view(shard).is_some_and(|view| view.is_lost)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shards::readings;
    use crate::store::Dump;
    use crate::{Attempt, Caller, Key};

    /// Both shards came from dumps, and only the first has shown the newest charter, which seats the other as `identity`.
    fn while_the_charter_changes(identity: i64) -> Layout {
        let former = Charter { version: 1, ..Charter::new(&[1, 2]) };
        let mut newest = Charter { version: 2, ..former.clone() };
        newest.shards[1].identity = identity;
        let seen = |index, identity, charter: Charter| Seen {
            view: View { identity, version: charter.version, ..View::default() },
            membership: Some(Arc::new(Membership { index, charter })),
            run: None,
            batch: Mark { run: 7, sequence: 9 },
            dump: Some(Dump { last_batch: 0, noticed_at: 0 }),
            needs_name: false,
        };
        Layout::new(vec![Some(seen(0, 1, newest)), Some(seen(1, 2, former))]).unwrap().unwrap()
    }

    #[test]
    fn a_reading_names_a_shard_that_lacks_the_newest_charter_unless_that_tells_of_its_loss() {
        assert_eq!(readings::take(&while_the_charter_changes(2), 2), [7, 9, 7, 9]);
        assert_eq!(readings::take(&while_the_charter_changes(4), 2), [7, 9, 0, 0]);
    }

    #[tokio::test]
    async fn a_dump_that_lacks_the_newest_charter_refuses_a_reading_that_says_nothing_of_it() {
        for identity in [2, 4] {
            let layout = while_the_charter_changes(identity);
            let key = (0..)
                .map(|number| Key::new("pay.example", None, format!("{number:032}").as_bytes()).unwrap())
                .find(|key| layout.route(key.bare().id().slot()).home == 1)
                .unwrap();
            let attempt = Attempt {
                key,
                stamp: Some(layout.stamp(|_| true)),
                reading: vec![7, 9, 0, 0],
                caller: Caller::new([], None),
                key_may_be_older: false,
            };
            assert_eq!(readings::judge(&[], &layout, &attempt).await, Ok(readings::Judged::Refuted));
        }
    }

    /// An edge is cut off from shard 1, which then loses commits, and whose slots move.
    #[test]
    fn a_view_from_before_the_newest_charter_does_not_hide_a_loss() {
        let former = Charter { version: 1, ..Charter::new(&[1, 2]) };
        let mut newest = Charter { version: 2, ..former.clone() };
        newest.shards[1].identity = 4;
        let seen = |index, identity, charter: &Charter| Seen {
            view: View { identity, version: charter.version, ..View::default() },
            membership: Some(Arc::new(Membership { index, charter: charter.clone() })),
            run: None,
            batch: Mark::default(),
            dump: None,
            needs_name: false,
        };
        let near = seen(0, 1, &newest);
        let layout = Layout::new(vec![Some(near.clone()), Some(seen(1, 2, &former))]).unwrap().unwrap();
        assert_eq!(layout.identity_with(0, &near.view), 1 ^ 4);
        assert_eq!(layout.stamp(|_| false).ledger, 1 ^ 4);
    }
}
