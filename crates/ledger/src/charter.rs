//! All that has been declared about a ledger: its shards, which keys each holds, and whose keys a host has.
//!
//! Every store keeps a copy, with its own place in it. Only operators' commands change it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::history::History;
use crate::key::KeyId;
use crate::record::{Record, Tail};
use crate::safeguard::Safeguard;
use crate::{Error, Key, random, signs};

/// How many slots the keys hash to, whatever the number of shards.
pub const SLOTS: usize = 1024;
pub(crate) const MAX_SHARDS: usize = 64;
/// The bits of a term that hold a version, which is in milliseconds. They last until 2109.
const VERSION_BITS: i64 = (1 << 42) - 1;

/// It is stored in postcard's wire format, so a change to these types needs a new [`FORMAT`](crate::store::FORMAT).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Charter {
    /// Random, and never changed. It tells this ledger's shards from another's.
    pub(crate) name: i64,
    /// It follows the time of writing, so that two histories that start from one backup do not meet.
    pub(crate) version: i64,
    pub(crate) shards: Vec<Seat>,
    pub(crate) slots: Vec<Slot>,
    /// The ledger's identity is this and all of its stores' identities, XORed. So a loss on any shard changes it, and
    /// a new shard need not.
    pub(crate) salt: i64,
    /// Keys that were settled before this may have expired instead of moving with their slots.
    pub(crate) horizon: i64,
    /// Every other host is shared.
    pub(crate) per_user: BTreeMap<String, PerUser>,
    pub(crate) migration: Option<OldRows>,
    /// The identities of the stores whose announced losses were still open when it was written. 0.4.0 neither reads
    /// nor writes this, and its commands date no term.
    #[serde(skip_deserializing)]
    pub(crate) open_losses: Option<Vec<i64>>,
    /// A store gets a charter that has this only once it has shut out the programs of format 2.
    #[serde(skip_deserializing)]
    pub(crate) format_3: Option<Format3>,
    #[serde(skip_deserializing)]
    pub(crate) history: History,
    #[serde(skip_deserializing)]
    pub(crate) recovery: Recovery,
}

/// When a ledger came to format 3, by its stamps. A ledger that was made in it has zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Format3 {
    /// No handle with a later stamp has met an edge that writes no pins.
    pub(crate) unpinned_until: i64,
    /// Nor one of 0.4.0 or earlier, which left no note of its handles either.
    pub(crate) unnoted_until: i64,
}

/// One shard's place.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Seat {
    /// It changes when another store or a backup takes the place. The former store has the earlier one in its own charter.
    pub(crate) term: i64,
    /// The store's, as it was when the charter was written. It stands in while the store cannot be reached.
    pub(crate) identity: i64,
    /// Whether it is the home of any slot. An edge need not list it until then.
    pub(crate) has_slots: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Slot {
    /// The shard that takes its new keys.
    pub(crate) home: usize,
    /// The shard that it is leaving, whose keys have yet to be copied.
    pub(crate) from: Option<usize>,
}

/// A host whose keys belong to users.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PerUser {
    /// The claim of a token that names them.
    pub(crate) claim: String,
    /// It is not yet known that the host has had no key, so it takes none.
    pub(crate) is_pending: bool,
    /// The operator has said that the rows of format 1 on this host are all of users that this claim names.
    pub(crate) was_so: bool,
}

/// What a migrated ledger may hold of format 1.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct OldRows {
    /// No edge of that format gave a later stamp.
    pub(crate) until: i64,
    /// Whether 0.1.0 or 0.2.0 may have written a row, and so a key may be only under a spelling with quotes.
    pub(crate) has_spellings: bool,
    /// What the stores of that format knew their ledger by. It tells a backup of one from another ledger's store.
    pub(crate) name: i64,
}

/// What a key's address is made of, besides its text and its host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Scope {
    Shared,
    PerUser,
}

/// What one store says about its place in a ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Membership {
    pub(crate) index: usize,
    pub(crate) charter: Charter,
}

/// A part of the [charter](Charter). A command of 0.6.0 drops it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Recovery {
    /// The ledger's time when a command last took in a loss or a copy, or zero.
    pub(crate) lost_at: i64,
    /// While a loss needs an import, the [notes](KeyId::of_host) of the hosts that have had one since.
    pub(crate) imported: Option<BTreeSet<KeyId>>,
    /// It is false in a charter that an earlier release wrote, where the other fields say nothing.
    #[serde(skip, default = "was_stored")]
    pub(crate) is_known: bool,
}

fn was_stored() -> bool {
    true
}

impl Record for Membership {
    fn read_tail(&mut self, tail: &mut Tail<'_>) -> Result<(), Error> {
        self.charter.open_losses = tail.next()?;
        self.charter.format_3 = tail.next()?;
        self.charter.history = tail.next()?;
        self.charter.recovery = tail.next()?;
        Ok(())
    }
}

impl Charter {
    /// That of a new ledger on stores with these identities. It has yet to be given a version.
    pub(crate) fn new(identities: &[i64]) -> Self {
        let mut charter = Self {
            name: random::identity(),
            version: 0,
            shards: identities.iter().map(|&identity| Seat::new(identity)).collect(),
            slots: vec![Slot::default(); SLOTS],
            salt: 0,
            horizon: 0,
            per_user: BTreeMap::new(),
            migration: None,
            open_losses: Some(Vec::new()),
            format_3: Some(Format3::default()),
            history: History::default(),
            recovery: Recovery { is_known: true, ..Recovery::default() },
        };
        charter.even_out();
        charter.slots.iter_mut().for_each(|slot| slot.from = None);
        charter
    }

    /// Makes hosts per user, as they have always been, in a charter that has yet to be written.
    pub(crate) fn with_per_user(mut self, hosts: &[(String, String)]) -> Result<Self, Error> {
        for (host, claim) in hosts {
            let scope = PerUser { claim: claim.clone(), is_pending: false, was_so: true };
            if self.per_user.insert(host_name(host, claim)?, scope).is_some_and(|other| other.claim != *claim)
            {
                return Err(Error::Unusable(format!("{host} is named with two claims; a host has one")));
            }
        }
        Ok(self)
    }

    /// The scope of `host`, unless a route that names its users by `claim` disagrees with that.
    pub(crate) fn scope(&self, host: &str, claim: Option<&[u8]>) -> Result<Scope, Error> {
        match self.per_user.get(host) {
            None => Ok(Scope::Shared),
            Some(PerUser { is_pending: true, claim, .. }) if Safeguard::PendingScope.holds() => {
                Err(Error::Unavailable(format!(
                    "{host} is being made per user; if that was cut short, run `larkwire ledger scope --per-user {host}={claim}`"
                )))
            }
            Some(scope) if claim == Some(scope.claim.as_bytes()) => Ok(Scope::PerUser),
            Some(PerUser { claim, .. }) => Err(Error::Unusable(format!(
                "the keys of {host} belong to the users that the claim `{claim}` names; give every route there a `user` \
                 with that claim"
            ))),
        }
    }

    pub(crate) fn was_per_user(&self, host: &str) -> bool {
        self.per_user.get(host).is_some_and(|scope| scope.was_so)
    }

    pub(crate) fn per_user_hosts(&self) -> Vec<(String, String)> {
        self.per_user.iter().map(|(host, scope)| (host.clone(), scope.claim.clone())).collect()
    }

    /// Fails if a list of so many shards leaves out one that has slots.
    pub(crate) fn check_homes_listed(&self, listed: usize) -> Result<(), Error> {
        match self.shards.iter().skip(listed).any(|seat| seat.has_slots) {
            true => self.check_all_listed(listed),
            false => Ok(()),
        }
    }

    pub(crate) fn check_all_listed(&self, listed: usize) -> Result<(), Error> {
        if listed >= self.shards.len() {
            return Ok(());
        }
        Err(Error::Unusable(format!(
            "it has {} shards, and {listed} of them listed; list them all",
            self.shards.len()
        )))
    }

    /// The ledger's identity, given those of its stores that are known.
    pub(crate) fn identity(&self, known: impl Fn(usize) -> Option<i64>) -> i64 {
        let identities =
            self.shards.iter().enumerate().map(|(shard, seat)| known(shard).unwrap_or(seat.identity));
        identities.fold(self.salt, |all, one| all ^ one)
    }

    pub(crate) fn declared_identity(&self) -> i64 {
        self.identity(|_| None)
    }

    /// Whether `slot` had lost nothing since the ledger had that `identity`, when this was written.
    pub(crate) fn has_lost_nothing_since(&self, identity: i64, slot: usize) -> bool {
        identity == self.declared_identity() || self.history.honours(identity, slot)
    }

    /// Whether the shard's store had that identity when this was written.
    pub(crate) fn seats(&self, shard: usize, identity: i64) -> bool {
        self.shards.get(shard).is_some_and(|seat| seat.identity == identity)
    }

    /// Whether the loss of a store with that identity is known to be its own: it is a copy's, or a command has announced
    /// it. Edges that were running find an announced loss afterwards, and change the identity again.
    pub(crate) fn confines_loss(&self, shard: usize, identity: i64) -> bool {
        let Some(seat) = self.shards.get(shard) else { return false };
        seat.term == identity
            || signs::is_of_a_copy(identity)
            || seat.announced_in() == self.version
            || self.open_losses.as_ref().is_some_and(|open| open.contains(&identity))
    }

    /// Whether a command has announced a loss at `shard` after `time`.
    pub(crate) fn has_announced_since(&self, shard: usize, time: i64) -> bool {
        self.shards.get(shard).is_some_and(|seat| (time + 1..=self.version).contains(&seat.announced_in()))
    }

    /// How many slots each shard is the home of.
    pub(crate) fn shares(&self) -> Vec<usize> {
        (0..self.shards.len())
            .map(|shard| self.slots.iter().filter(|slot| slot.home == shard).count())
            .collect()
    }

    /// Starts as few moves as make the shares even. Returns whether there are any.
    pub(crate) fn even_out(&mut self) -> bool {
        let mut shares = self.shares();
        let mut has_moved = false;
        let count = shares.len();
        let fair = |shard: usize| SLOTS / count + usize::from(shard < SLOTS % count);
        for slot in self.slots.iter_mut().rev().filter(|slot| slot.from.is_none()) {
            let Some(home) = (0..count).rfind(|&shard| shares[shard] < fair(shard)) else { break };
            if shares[slot.home] > fair(slot.home) {
                shares[slot.home] -= 1;
                shares[home] += 1;
                *slot = Slot { home, from: Some(slot.home) };
                has_moved = true;
            }
        }
        self.note_homes();
        has_moved
    }

    /// The slots that have come to `shard` since it had the charter `own`, each with a shard that still holds its
    /// earlier rows. A move copies rows, and removes none.
    pub(crate) fn arrivals_since(&self, own: &Self, shard: usize) -> Vec<(usize, usize)> {
        let at_rest = Slot { home: shard, from: None };
        let mut arrivals = Vec::new();
        for (slot, (now, then)) in self.slots.iter().zip(&own.slots).enumerate() {
            if *now == at_rest {
                let former = if then.home == shard { then.from } else { Some(then.home) };
                arrivals.extend(former.map(|former| (slot, former)));
            }
        }
        arrivals
    }

    /// Call it after a change of [`slots`](Self::slots).
    pub(crate) fn note_homes(&mut self) {
        for (share, seat) in self.shares().into_iter().zip(&mut self.shards) {
            seat.has_slots = share > 0;
        }
    }
}

impl Slot {
    /// The shards that may hold its keys. A row only ever moves to the later.
    pub(crate) fn holders(self) -> impl Iterator<Item = usize> {
        self.from.into_iter().chain([self.home])
    }
}

impl Seat {
    /// A term for the charter of that `version`, which announces a loss. The format has no other room for that date.
    pub(crate) fn term_in(version: i64) -> i64 {
        random::identity() & !VERSION_BITS | version & VERSION_BITS
    }

    /// The version that last announced a loss here. Without one, it is random over 139 years.
    fn announced_in(self) -> i64 {
        self.term & VERSION_BITS
    }

    pub(crate) fn new(identity: i64) -> Self {
        Self { term: identity, identity, has_slots: false }
    }
}

impl Scope {
    pub(crate) fn apply(self, key: &Key) -> Key {
        match self {
            Self::Shared => key.without_user(),
            Self::PerUser => key.clone(),
        }
    }
}

/// `host` as a request's key has it, if it and `claim` can be declared.
pub(crate) fn host_name(host: &str, claim: &str) -> Result<String, Error> {
    let name = host.trim_end_matches('.').to_ascii_lowercase();
    let is_address = name.starts_with('[') && name.ends_with(']');
    let is_name = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
    if name.is_empty() || name.len() > Key::MAX_BYTES || !(is_name || is_address) {
        return Err(Error::Unusable(format!(
            "{host:?} is not a host; write its whole name, with no scheme, port or wildcard"
        )));
    }
    if claim.is_empty() {
        return Err(Error::Unusable(format!("name the claim that the users of {host} go by, such as `sub`")));
    }
    Ok(name)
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
        let mut map = Charter::new(&[1]);
        for count in 2..=MAX_SHARDS {
            map.shards.push(Seat::new(1));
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
