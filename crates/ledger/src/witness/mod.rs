//! What an edge has seen committed, kept beyond its process.
//!
//! A running edge notices a store that lacks its last batch. A *witness* gives the same knowledge to the next edge on the
//! machine, through a file, and to an heir. No work reaches a store before it has been held against them all.

mod folder;
mod keeper;
mod scribe;
mod verdict;

use serde::{Deserialize, Serialize};

pub use self::folder::{WitnessFolder, Witnessed};
pub(crate) use self::keeper::{Keeper, Testimony};
use crate::charter::Charter;
use crate::clock::Mark;
use crate::store::Seen;

/// How many of a shard's identities are remembered. Each loss adds one or more.
const HISTORY: usize = 64;

/// One shard, as one batch left it. It is stored and sent in postcard's wire format, so fields can only be added at its end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Witness {
    /// The store's location, without any password.
    place: String,
    /// The charter's name and version.
    ledger: i64,
    version: i64,
    shard: usize,
    identity: i64,
    is_lost: bool,
    /// The identities that this machine has known the shard by, the latest last.
    history: Vec<i64>,
    batch: Mark,
    /// The store's clock.
    heard: i64,
    /// That of its machine.
    wall: i64,
}

impl crate::record::Record for Witness {}

impl Witness {
    fn last_commit(&self) -> i64 {
        self.wall.max(self.version)
    }

    /// Whether the charter seats its shard under an identity that its machine has seen.
    fn knows_seat_in(&self, charter: &Charter) -> bool {
        self.history.iter().any(|&identity| charter.seats(self.shard, identity))
    }

    /// `None` for a store that is no part of a ledger.
    fn new(place: &str, seen: &Seen, past: impl IntoIterator<Item = i64>) -> Option<Self> {
        let member = seen.membership.as_ref()?;
        let seat = member.charter.shards.get(member.index)?;
        let mut history = Vec::new();
        for identity in past.into_iter().chain([seat.identity, seen.view.identity]) {
            history.retain(|&other| other != identity);
            history.push(identity);
        }
        history.drain(..history.len().saturating_sub(HISTORY));
        Some(Self {
            place: place.into(),
            ledger: member.charter.name,
            version: member.charter.version,
            shard: member.index,
            identity: seen.view.identity,
            is_lost: seen.view.is_lost,
            history,
            batch: seen.batch,
            heard: seen.view.clock.now,
            wall: seen.view.wall,
        })
    }
}
