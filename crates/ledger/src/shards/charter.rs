//! Which shard holds which keys. Every shard keeps a copy of the map, and its own place in it.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::clock::{self, View};
use crate::key::KeyId;
use crate::store::{Fence, Session};
use crate::{Error, record};

/// How many slots the keys hash to, whatever the number of shards.
pub const SLOTS: usize = 1024;
pub(crate) const MAX_SHARDS: usize = 64;

/// It is stored in postcard's wire format, so a change to these types needs a new [`FORMAT`](crate::store::FORMAT).
/// Its times are the *ledger's*: the first shard's clock as it was when the map was made, run on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Map {
    /// Random, and never changed. It tells this ledger's shards from another's.
    pub(crate) name: i64,
    pub(crate) version: i64,
    pub(crate) shards: Vec<Shard>,
    pub(crate) slots: Vec<Slot>,
    /// The ledger's identity is this and all of its shards' identities, XORed. So a loss on any shard changes it, and
    /// a new shard need not.
    pub(crate) salt: i64,
    /// A shard takes no new key in the slots that are leaving it once it has this version.
    pub(crate) moving_since: i64,
    /// Keys that were settled before this may have expired instead of moving with their slots.
    pub(crate) horizon: i64,
    /// No key was put under another spelling than its bare one after this. `None` while 0.1.0 edges may still do so.
    pub(crate) spellings_until: Option<i64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Shard {
    /// As it was when the map was written. It stands in while the shard cannot be reached.
    pub(crate) identity: i64,
    /// Its clock less the ledger's. It changes only when another store, a copy or a backup takes the shard's place.
    pub(crate) offset: i64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Slot {
    /// The shard that takes its new keys.
    pub(crate) home: usize,
    /// The shard that it is leaving, whose keys have yet to be copied.
    pub(crate) from: Option<usize>,
}

/// What one store says about its place in a sharded ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Membership {
    pub(crate) index: usize,
    pub(crate) map: Map,
}

impl Membership {
    /// Returns whether the store still had the `previous` version, and so took this one.
    pub(super) async fn write(&self, session: &mut Session, previous: i64) -> Result<bool, Error> {
        // A backup may be from before the fence.
        if self.index > 0 || self.map.spellings_until.is_some() {
            session.fence(Fence::Everything).await?;
        }
        session.write_map(previous, self.map.version, &record::encode(self)).await
    }
}

impl Map {
    /// A ledger of one store, as a map that has yet to be written.
    pub(crate) fn alone(view: &View) -> Self {
        Self {
            name: clock::new_identity(),
            version: 0,
            shards: vec![Shard { identity: view.identity, offset: 0 }],
            slots: vec![Slot::default(); SLOTS],
            salt: 0,
            moving_since: 0,
            horizon: 0,
            spellings_until: None,
        }
    }

    pub(crate) fn not_joined(shard: usize) -> String {
        format!(
            "shard {shard} has not joined; check its location, and run `larkwire ledger join` if it is new, \
             `larkwire ledger join --replace {shard}` if it is lost, or \
             `larkwire ledger identity --change --shard {shard}` if it was restored"
        )
    }

    pub(super) fn check_all_listed(&self, listed: usize) -> Result<(), Error> {
        if listed >= self.shards.len() {
            return Ok(());
        }
        Err(Error::Unusable(format!(
            "it has {} shards, and {listed} of them listed; list them all",
            self.shards.len()
        )))
    }

    /// The newest map of the stores that are listed in this order, if they have one and they are its shards. Those
    /// that have said nothing are `None`.
    pub(crate) fn agreed<'a>(listed: &[Option<&'a Membership>]) -> Result<Option<&'a Self>, Error> {
        let maps = listed.iter().flatten().map(|member| &member.map);
        let Some(map) = maps.max_by_key(|map| map.version) else { return Ok(None) };
        for (position, member) in listed.iter().enumerate() {
            let cause = match member {
                Some(member) if member.map.name != map.name => {
                    "the shards that are listed belong to different ledgers".into()
                }
                Some(member) if member.index != position => {
                    format!(
                        "shard {} is listed as shard {position}; list them all, in their order",
                        member.index
                    )
                }
                _ => continue,
            };
            return Err(Error::Unusable(cause));
        }
        if map.needs_more_than(listed.len()) {
            map.check_all_listed(listed.len())?;
        }
        Ok(Some(map))
    }

    /// Whether a list of so many shards leaves out one that has slots.
    pub(super) fn needs_more_than(&self, listed: usize) -> bool {
        self.slots.iter().any(|slot| slot.home >= listed)
    }

    /// The ledger's identity, given those of its shards that are known.
    pub(crate) fn identity(&self, known: impl Fn(usize) -> Option<i64>) -> i64 {
        let identities =
            self.shards.iter().enumerate().map(|(index, shard)| known(index).unwrap_or(shard.identity));
        identities.fold(self.salt, |all, one| all ^ one)
    }

    /// The ledger's time, given each shard's view.
    pub(crate) fn latest(&self, views: &[View]) -> i64 {
        views.iter().zip(&self.shards).map(|(view, shard)| view.clock.now - shard.offset).max().unwrap_or(0)
    }

    /// How many slots each shard is the home of.
    pub(crate) fn shares(&self) -> Vec<usize> {
        (0..self.shards.len())
            .map(|shard| self.slots.iter().filter(|slot| slot.home == shard).count())
            .collect()
    }

    /// Starts as few moves as make the shares even. Returns whether there are any.
    pub(crate) fn even_out(&mut self) -> bool {
        let (mut shares, mut has_moved) = (self.shares(), false);
        let count = shares.len();
        let fair = |shard: usize| SLOTS / count + usize::from(shard < SLOTS % count);
        for slot in self.slots.iter_mut().rev().filter(|slot| slot.from.is_none()) {
            let Some(home) = (0..count).rfind(|&shard| shares[shard] < fair(shard)) else { break };
            if shares[slot.home] > fair(slot.home) {
                shares[slot.home] -= 1;
                shares[home] += 1;
                (*slot, has_moved) = (Slot { home, from: Some(slot.home) }, true);
            }
        }
        has_moved
    }
}

impl KeyId {
    /// The first ten bits, which depend on the key's text alone.
    pub(crate) fn slot(self) -> usize {
        usize::from(u16::from_be_bytes([self.0[0], self.0[1]]) >> 6)
    }

    pub(crate) fn in_slots(slots: &RangeInclusive<usize>) -> RangeInclusive<Self> {
        let start_of = |slot: usize| (slot as u128) << 118;
        Self(start_of(*slots.start()).to_be_bytes())
            ..=Self((start_of(*slots.end()) | u128::MAX >> 10).to_be_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_new_shard_gets_its_share_and_no_other_slot_moves() {
        let shard = Shard { identity: 1, offset: 0 };
        let (shards, slots) = (vec![shard], vec![Slot::default(); SLOTS]);
        let mut map = Map {
            name: 0,
            version: 1,
            shards,
            slots,
            salt: 0,
            moving_since: 0,
            horizon: 0,
            spellings_until: None,
        };
        for count in 2..=MAX_SHARDS {
            map.shards.push(shard);
            assert!(map.even_out());
            assert!(map.shares().iter().all(|share| (SLOTS / count..=SLOTS.div_ceil(count)).contains(share)));
            assert!(map.slots.iter_mut().all(|slot| slot.from.take().is_some() == (slot.home == count - 1)));
            assert!(!map.even_out());
        }
    }

    #[test]
    fn a_range_of_slots_holds_exactly_their_addresses() {
        assert_eq!(KeyId::in_slots(&(0..=SLOTS - 1)), KeyId::ALL);
        let [before, range] = [6..=6, 7..=9].map(|slots| KeyId::in_slots(&slots));
        assert_eq!((range.start().slot(), range.end().slot()), (7, 9));
        assert_eq!(u128::from_be_bytes(before.end().0) + 1, u128::from_be_bytes(range.start().0));
    }
}
