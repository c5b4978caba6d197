//! Finding and settling payments in doubt, and stating what only an operator can know.

mod entry;
mod import;
mod reading;
mod voids;

use std::time::{Duration, SystemTime};

pub use self::entry::{Entry, Resolution, ResolveError, State, Unsettled};
pub use self::import::{NoUser, Overlap, PaidKeys};
pub use crate::claimant::Claimant;
use crate::key::KeyId;
pub use crate::recovery::Waiver;
use crate::shards::Stores;
use crate::store::{self, Day, IfMissing, KeyOp, Op, Outcome};
use crate::{Error, Options, Stamp, clock};

/// An operator's connection. It never creates a ledger or expires keys. Calls on SQLite block the thread.
pub struct Operator {
    stores: Stores,
    name: String,
}

/// The addresses that are left of undated keys whose responses have expired.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Kept {
    /// How many there are. One whose slot has moved counts on both shards.
    pub addresses: u64,
    /// The space that they take.
    pub bytes: u64,
}

impl Operator {
    /// Connects to an existing ledger, and to all of its shards.
    pub async fn open(location: &str) -> Result<Self, Error> {
        Ok(Self { stores: Stores::open_whole(location).await?, name: store::name(location)? })
    }

    /// The same, but it does without the shards that are [out of reach](Self::out_of_reach). It can then find and settle
    /// the keys of the others, and nothing else.
    pub async fn open_in_reach(location: &str) -> Result<Self, Error> {
        Ok(Self { stores: Stores::open_in_reach(location).await?, name: store::name(location)? })
    }

    /// The shards that it does without, each with the reason.
    pub fn out_of_reach(&self) -> Vec<(usize, Error)> {
        self.stores.out_of_reach()
    }

    /// Connects to a ledger of which `shards` were restored, or all if none is named, and
    /// [changes its identity](Self::change_identity). Unlike [`open`](Self::open), it takes a backup from before the
    /// shard was last replaced.
    pub async fn after_restore(location: &str, shards: &[usize]) -> Result<Self, Error> {
        let mut operator =
            Self { stores: Stores::open(location, IfMissing::Fail).await?, name: store::name(location)? };
        operator.take_back(shards).await?;
        Ok(operator)
    }

    /// Where the ledger is, for a person to read. It holds no password.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The ledger's identity and clock.
    pub async fn stamp(&mut self) -> Result<Stamp, Error> {
        self.stores.on_all(&[]).await?;
        Ok(self.stores.layout()?.stamp(|_| true))
    }

    /// Settles a claim in doubt. Its edge can no longer end it.
    pub async fn resolve(&mut self, claim: &Unsettled, resolution: Resolution) -> Result<(), ResolveError> {
        claim.allows(&resolution)?;
        let op = match resolution {
            Resolution::Ran(response) => claim.settle(response.status, Some(&response)),
            Resolution::RanUnstored(status) => claim.settle(status, None),
            Resolution::DidNotRun { .. } => {
                // What the operator has looked up says nothing of a loss since the claim was read.
                self.stores.commit(claim.shard, &[]).await?;
                if self.stores.era()? != claim.era {
                    return Err(Error::Superseded.into());
                }
                KeyOp::Release { token: claim.token }
            }
        };
        match self.stores.apply(claim.shard, Op::Key(claim.address, op)).await? {
            Outcome::Applied => Ok(()),
            _ => Err(Error::Superseded.into()),
        }
    }

    /// The hosts whose keys belong to users, each with the claim that names those.
    pub fn per_user_hosts(&self) -> Vec<(String, String)> {
        self.stores.charter().map(|charter| charter.per_user_hosts()).unwrap_or_default()
    }

    /// Makes the keys of `host` belong to the users that `claim` names, for good. It fails once the host has had a key.
    /// Unlike a [migration](crate::Migration::per_user), it says nothing of the past.
    pub async fn make_per_user(&mut self, host: &str, claim: &str) -> Result<(), Error> {
        self.stores.make_per_user(host, claim, false).await
    }

    /// Gives the ledger a new identity, so that no retry of a payment that it may have forgotten can run.
    /// Do this after restoring a backup, before any edge connects.
    pub async fn change_identity(&mut self) -> Result<Stamp, Error> {
        self.take_back(&[]).await?;
        self.stamp().await
    }

    /// The same for one restored shard. The others go on taking undated keys.
    pub async fn change_identity_of(&mut self, shard: usize) -> Result<Stamp, Error> {
        self.take_back(&[shard]).await?;
        self.stamp().await
    }

    async fn take_back(&mut self, shards: &[usize]) -> Result<(), Error> {
        let charter = self.stores.charter()?.clone();
        let count = charter.shards.len().min(self.stores.shards().len());
        let shards = if shards.is_empty() { Vec::from_iter(0..count) } else { shards.into() };
        if let Some(shard) = shards.iter().find(|&&shard| shard >= count) {
            return Err(Error::Unusable(format!(
                "it has no shard {shard} among the {count} that are listed"
            )));
        }
        let members = Vec::from_iter(shards.iter().copied().filter(|&shard| self.stores.is_member(shard)));
        self.stores.check_places_but(&members)?;
        self.stores.seat(charter, &shards).await?;
        self.drop_left_claims().await
    }

    /// How many slots still need the shard that they are leaving. A restore can bring that about.
    pub fn moving_slots(&self) -> usize {
        self.stores
            .charter()
            .map_or(0, |charter| charter.slots.iter().filter(|slot| slot.from.is_some()).count())
    }

    /// The shards that refuse undated keys, since they have lost commits.
    pub async fn lost_shards(&mut self) -> Result<Vec<usize>, Error> {
        self.stores.on_all(&[]).await?;
        Ok(self.stores.layout()?.lost_shards())
    }

    /// Waits a few seconds if a loss has only just been announced. Call it before accepting that loss. An edge that returns
    /// afterwards has then been away for long enough to look for the announcement, and does not declare the loss again.
    pub async fn outlast_short_absences(&mut self) -> Result<(), Error> {
        let views = self.stores.on_all(&[]).await?;
        // The first shard's machine dates every announcement.
        let since = views[0].wall - clock::millis(store::ABSENCE);
        let charter = self.stores.charter()?;
        if self.stores.shards().any(|shard| views[shard].is_lost && charter.has_announced_since(shard, since))
        {
            tokio::time::sleep(store::ABSENCE).await;
        }
        Ok(())
    }

    /// Lets undated keys run again after commits were lost. It is the operator's word that no lost payment will be retried,
    /// and that no edge can pay at a store whose place another has taken.
    pub async fn accept_loss(&mut self) -> Result<Stamp, Error> {
        self.accept_imported_loss(&Waiver::All).await
    }

    /// The same, but after a restore or a replacement it fails for a host that has had no [import](Self::import) since,
    /// unless `waiver` names that.
    pub async fn accept_imported_loss(&mut self, waiver: &Waiver) -> Result<Stamp, Error> {
        self.stores.accept_loss(waiver).await?;
        self.stamp().await
    }

    /// How much is kept of undated keys.
    pub async fn kept(&mut self) -> Result<Kept, Error> {
        let mut kept = Kept::default();
        for shard in self.stores.shards() {
            let [addresses, bytes] = self.stores.apply(shard, Op::WeighKept).await?.into_numbers()?[..]
            else {
                return Err(Error::Damaged);
            };
            kept.addresses += addresses.cast_unsigned();
            kept.bytes += bytes.cast_unsigned();
        }
        Ok(kept)
    }

    /// Drops the addresses of the keys whose responses expired before the day of `before`, in UTC, and counts them.
    /// Those keys can then run again.
    pub async fn forget(&mut self, before: SystemTime) -> Result<u64, Error> {
        let Day(day) =
            Day::at(clock::millis(before.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()));
        let mut forgotten = 0;
        for shard in self.stores.shards() {
            let mut left = Some(*KeyId::ALL.start());
            while let Some(from) = left {
                let Outcome::Forgot { count, next } =
                    self.stores.apply(shard, Op::Forget { day, from }).await?
                else {
                    return Err(Error::Damaged);
                };
                forgotten += count.cast_unsigned();
                left = next;
            }
        }
        Ok(forgotten)
    }

    /// How long results are kept: the longest retention that an edge has had since it was last shortened.
    pub async fn retention(&mut self) -> Result<Duration, Error> {
        let longest = self.stores.on_all(&[]).await?.iter().map(|view| view.retention).max();
        Ok(Duration::from_millis(longest.unwrap_or(0).cast_unsigned()))
    }

    /// Lets results expire after `retention`, even those that are stored already. An edge with a longer one raises it
    /// again when it connects.
    /// A shard that was down, and has kept its results for so much longer ever since, stops doing that.
    pub async fn shorten_retention(&mut self, retention: Duration) -> Result<(), Error> {
        Options { retention, ..Options::default() }.check()?;
        let shorten = [Op::BoundRetention { least: 0, most: clock::millis(retention) }];
        self.stores.on_all(&shorten).await?;
        let now = self.stores.layout()?.now();
        for shard in self.stores.shards() {
            self.stores.set_clock(shard, now).await?;
        }
        Ok(())
    }
}
