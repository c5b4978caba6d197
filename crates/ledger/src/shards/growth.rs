//! Creates a ledger, and adds shards to it while edges go on paying. Each step can be cut short and taken up again.

use std::collections::BTreeSet;
use std::path::Path;

use super::moves;
use super::stores::Stores;
use crate::Error;
use crate::charter::{Charter, MAX_SHARDS, Seat};
use crate::store::{IfMissing, is_file, shard_locations};

/// Creates a ledger on the stores at `location`, with these hosts per user by these claims. Returns false if it was there
/// already, and then only [declares](crate::operator::Operator::make_per_user) the hosts.
pub async fn init(location: &str, per_user: &[(String, String)]) -> Result<bool, Error> {
    Charter::new(&[1]).with_per_user(per_user)?;
    let is_new_file = is_file(location) && !Path::new(location).metadata().is_ok_and(|file| file.len() > 0);
    let mut stores = open_for_joining(location).await?;
    if stores.charter().is_ok() {
        stores.publish().await?;
        stores.check_places_but(&[])?;
        for (host, claim) in per_user {
            stores.make_per_user(host, claim, false).await?;
        }
        return Ok(is_new_file);
    }
    let now = stores.view(0).clock.now;
    for shard in stores.shards() {
        if stores.view(shard).has_gaps {
            return Err(Error::Unusable(format!(
                "the store that is listed as shard {shard} has been in a ledger; run the `larkwire ledger migrate` or `join` \
                 that was cut short again"
            )));
        }
        stores.bring_in_step(shard, now).await?;
    }
    let identities = Vec::from_iter(stores.shards().map(|shard| stores.view(shard).identity));
    stores.change(Charter::new(&identities).with_per_user(per_user)?).await?;
    Ok(true)
}

/// Makes the tables that any store lacks.
async fn open_for_joining(location: &str) -> Result<Stores, Error> {
    if shard_locations(location)?.len() > MAX_SHARDS {
        return Err(Error::Unusable(format!("a ledger has {MAX_SHARDS} shards at most")));
    }
    let stores = Stores::open(location, IfMissing::Create).await?;
    let identities = BTreeSet::from_iter(stores.shards().map(|shard| stores.view(shard).identity));
    if identities.len() < stores.shards().len() {
        return Err(Error::Unusable("a store is listed twice, or is a copy of another".into()));
    }
    Ok(stores)
}

/// An operator's connection for changing the shards.
pub struct Growth {
    stores: Stores,
}

/// One shard's part of the [`SLOTS`](crate::SLOTS).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    /// The slots whose new keys it takes.
    pub slots: usize,
    /// Those of them that still depend on another shard, which holds their earlier keys.
    pub moving: usize,
}

impl Growth {
    /// Connects to a ledger's shards, and to the empty stores that are listed with them. It creates no ledger.
    pub async fn open(location: &str) -> Result<Self, Error> {
        if shard_locations(location)?.len() < 2 {
            return Err(Error::Unusable(format!(
                "list 2 to {MAX_SHARDS} stores, those that the ledger has first"
            )));
        }
        let stores = open_for_joining(location).await?;
        if stores.charter().is_err() {
            return Err(Error::Unusable(
                "no store that is listed holds a ledger; check the first one's location. Only `larkwire ledger init` creates \
                 a ledger, and if that takes the place of a lost one, `larkwire ledger identity --change` has to follow"
                    .into(),
            ));
        }
        Ok(Self { stores })
    }

    /// Connects to a ledger whose shards have all joined.
    pub async fn open_joined(location: &str) -> Result<Self, Error> {
        Ok(Self { stores: Stores::open_whole(location).await? })
    }

    /// Each shard's share, in order.
    pub fn shares(&self) -> Vec<Share> {
        let Ok(charter) = self.stores.charter() else { return Vec::new() };
        let moving =
            |shard| charter.slots.iter().filter(|slot| slot.home == shard && slot.from.is_some()).count();
        let share = |(shard, slots)| Share { slots, moving: moving(shard) };
        charter.shares().into_iter().enumerate().map(share).collect()
    }

    /// Makes the new stores shards. They get no slot yet, so edges that do not list them go on as before.
    ///
    /// `replace` names the shards whose data is lost for good, and whose places empty stores are to take.
    pub async fn join(&mut self, replace: impl IntoIterator<Item = usize>) -> Result<(), Error> {
        let stores = &mut self.stores;
        let replace = Vec::from_iter(replace);
        let mut charter = stores.charter()?.clone();
        charter.check_all_listed(stores.shards().len())?;
        if let Some(shard) = replace.iter().find(|&&shard| shard >= charter.shards.len()) {
            return Err(Error::Unusable(format!("it has no shard {shard} to replace")));
        }
        let newcomers = charter.shards.len()..stores.shards().len();
        let unseated = Vec::from_iter(newcomers.clone().chain(replace.iter().copied()));
        for &shard in &unseated {
            if !stores.is_empty(shard).await? {
                return Err(Error::Unusable(format!(
                    "the store that is listed as shard {shard} holds keys, so it cannot join; if it is that shard's backup, \
                     run `larkwire ledger identity --change --shard {shard}`"
                )));
            }
        }
        stores.publish().await?;
        stores.check_places_but(&unseated)?;
        // Until the migration, any edge may go back to 0.5.0.
        if charter.format_3.is_none() {
            for &shard in &unseated {
                stores.admit_format_2(shard).await?;
            }
        }
        let now = stores.layout()?.now();
        for shard in newcomers {
            stores.bring_in_step(shard, now).await?;
            let identity = stores.view(shard).identity;
            charter.salt ^= identity;
            charter.shards.push(Seat::new(identity));
        }
        if unseated.is_empty() { Ok(()) } else { stores.seat(charter, &replace).await }
    }

    /// Gives every shard an even share of the slots. Edges that do not list them all take no more payments. A slot with
    /// a payment in doubt stays [moving](Share::moving) until this is called again.
    pub async fn spread(&mut self) -> Result<(), Error> {
        self.stores.check_places_but(&[])?;
        self.stores.judge_addresses().await?;
        moves::spread(&mut self.stores).await
    }
}
