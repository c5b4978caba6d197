//! Where one process takes each key to be, and how the shards' identities and clocks make one stamp.

use std::time::Duration;

use super::map::{Map, Shard, Slot};
use super::member::{self, Member};
use crate::clock::{self, Clock, View};
use crate::driver::Driver;
use crate::{Error, Stamp};

/// Why a lookup came to no end.
pub(crate) enum Halt {
    /// A shard has changed since the layout was made, so the lookup has to start again.
    Outdated,
    Failed(Error),
}

impl From<Error> for Halt {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

pub(crate) struct Layout {
    /// `None` for a ledger of one store.
    map: Option<Map>,
    /// `None` for a store that has not answered, or is no longer the shard.
    members: Vec<Option<Member>>,
    pub(super) replaced: Vec<usize>,
    /// How far a shard's clock may fall behind the others', as it does while it is down. A key is dated by its own
    /// shard, and must not be dated before its stamp. So stamps are older by this much, and keys are kept longer.
    slack: i64,
}

impl Layout {
    pub(super) fn new(members: &[Option<Member>], retention: Duration) -> Result<Self, Error> {
        let listed: Vec<_> = members.iter().map(|member| member.as_ref()?.membership.as_ref()).collect();
        let map = Map::agreed(&listed)?;
        // A store with no map in a place that the map has stops only that place's keys.
        let stranger = (0..members.len())
            .find(|&shard| map.map_or(members[shard].is_some(), |map| shard >= map.shards.len()));
        if let Some(shard) = stranger {
            return Err(Error::Unavailable(Map::not_joined(shard)));
        }
        // Unless it may be another ledger, whose keys of every slot the other stores would run again.
        let is_foreign = |(member, place): (&Option<Member>, &Shard)| {
            member.as_ref().is_some_and(|it| it.is_lone && it.identity != place.identity)
        };
        if let Some(shard) = map.and_then(|map| members.iter().zip(&map.shards).position(is_foreign)) {
            return Err(Error::Unavailable(format!(
                "the store that is listed as shard {shard} holds keys, and has not joined the others; check the list that \
                 `larkwire ledger join` was given, or run `larkwire ledger identity --change --shard {shard}` if it was restored"
            )));
        }
        if map.is_none() && members.len() > 1 {
            return Err(Error::Unavailable("no shard has been reached".into()));
        }
        let is_replaced = |&shard: &usize| {
            let has_no_map = members[shard].is_some() && listed[shard].is_none();
            map.is_some_and(|map| has_no_map || member::check_place(members, shard, map).is_err())
        };
        let (replaced, mut members) =
            (Vec::from_iter((0..members.len()).filter(is_replaced)), members.to_vec());
        replaced.iter().for_each(|&shard| members[shard] = None);
        Ok(Self { map: map.cloned(), members, replaced, slack: clock::slack(retention) })
    }

    /// Whether every shard has answered, and one lacks the newest map or is not as that map says.
    pub(super) fn can_be_mended(&self) -> bool {
        let Some(map) = self.map.as_ref().filter(|map| map.shards.len() == self.members.len()) else {
            return false;
        };
        let differs = |(member, shard): (&Member, &Shard)| {
            (member.version(), member.identity) != (map.version, shard.identity)
        };
        self.members.iter().all(Option::is_some)
            && self.members.iter().flatten().zip(&map.shards).any(differs)
    }

    /// Why the store in a place that is [replaced](Self::replaced) is not the shard.
    pub(super) fn bar(&self, members: &[Option<Member>], shard: usize) -> Option<Error> {
        let map = self.map.as_ref().filter(|_| self.replaced.contains(&shard))?;
        let cause = member::check_place(members, shard, map).err();
        Some(cause.unwrap_or_else(|| Error::Unusable(Map::not_joined(shard))))
    }

    pub(super) fn has_slots(&self, shard: usize) -> bool {
        self.map.as_ref().is_some_and(|map| map.shares()[shard] > 0)
    }

    pub(crate) fn is_sharded(&self) -> bool {
        self.members.len() > 1
    }

    pub(crate) fn slot(&self, slot: usize) -> Slot {
        self.map.as_ref().map_or_else(Slot::default, |map| map.slots[slot])
    }

    /// Whether all of the shards that a new key in `slot` needs are `ready`.
    pub(crate) fn is_open(&self, slot: usize, ready: &[bool]) -> bool {
        let Slot { home, from } = self.slot(slot);
        ready[home] && from.is_none_or(|from| ready[from] && self.has_let_go(from))
    }

    /// Whether the shard was as this layout knows it when it gave `view`.
    pub(crate) fn covers(&self, shard: usize, view: &View) -> bool {
        match &self.map {
            None => view.map_version == 0,
            Some(_) => self.members[shard].as_ref().is_some_and(|member| member.is_as_in(view)),
        }
    }

    /// Whether the shard is known to take no new key in the slots that are leaving it. Only after that does a key's
    /// absence there last.
    pub(crate) fn has_let_go(&self, shard: usize) -> bool {
        let known = self.map.as_ref().zip(self.members[shard].as_ref());
        known.is_some_and(|(map, member)| member.version() >= map.moving_since)
    }

    /// Whether 0.1.0 edges may be at work, which know a key only as it is spelt.
    pub(crate) fn admits_old_edges(&self) -> bool {
        self.map.as_ref().is_none_or(|map| map.spellings_until.is_none())
    }

    /// Whether a key that has not expired on `shard` may be on record under another spelling than its bare one.
    pub(crate) fn has_other_spellings(&self, shard: usize, view: Option<View>) -> bool {
        match self.map.as_ref().and_then(|map| map.spellings_until) {
            Some(i64::MIN) => false,
            Some(until) => view.is_none_or(|view| self.in_ledger_terms(shard, view).clock.horizon <= until),
            None => true,
        }
    }

    /// A shard's view, with the whole ledger's identity and times.
    pub(crate) fn in_ledger_terms(&self, shard: usize, view: View) -> View {
        let Some(map) = &self.map else { return view };
        // What another shard said before this map was written may be older than what the map says.
        let current =
            |other: usize| self.members.get(other)?.as_ref().filter(|it| it.version() == map.version);
        let identity = map.identity(|other| {
            if other == shard { Some(view.identity) } else { current(other).map(|it| it.identity) }
        });
        let offset = map.shards[shard].offset;
        let (now, horizon) = (view.clock.now - offset, map.horizon.max(view.clock.horizon - offset));
        // A loss is dated by a backup's clock, so only the shard's own horizon can say that it is over.
        let lost_at = view.lost_at.map(|at| at - view.clock.horizon + horizon);
        View { identity, clock: Clock { now, horizon, ..view.clock }, lost_at, ..view }
    }

    /// The view that stamps are made from.
    pub(crate) fn overview(&self, views: &[Option<View>]) -> Option<View> {
        if self.map.is_none() {
            return views[0];
        }
        let mut view = self.covered(views).map(|(_, view)| view).max_by_key(|view| view.clock.now)?;
        view.clock.now -= self.slack;
        Some(view)
    }

    /// Whether a shard that gave `view` would date a key no earlier than `stamp`.
    pub(crate) fn has_reached(&self, shard: usize, view: View, stamp: Stamp) -> bool {
        self.map.is_none() || self.in_ledger_terms(shard, view).stamp().time >= stamp.time
    }

    /// Tells each driver how far its shard's clock is to catch up.
    pub(super) fn keep_in_step(&self, drivers: &[Driver], views: &[Option<View>]) {
        let Some(map) = &self.map else { return };
        let Some(latest) = self.covered(views).map(|(_, view)| view.clock.now).max() else { return };
        for (shard, _) in self.covered(views) {
            drivers[shard].set_pace(latest + map.shards[shard].offset);
        }
    }

    fn covered<'a>(&'a self, views: &'a [Option<View>]) -> impl Iterator<Item = (usize, View)> + 'a {
        let views = views.iter().enumerate().filter_map(|(shard, view)| Some((shard, (*view)?)));
        views
            .filter(|(shard, view)| self.covers(*shard, view))
            .map(|(shard, view)| (shard, self.in_ledger_terms(shard, view)))
    }
}
