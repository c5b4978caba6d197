//! Claims keys, and says what became of them.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::driver::{Driver, IfLate};
use crate::lookup::Lookup;
use crate::shards::{Halt, Layout, SLOTS, Shards};
use crate::store::{Op, Outcome};
use crate::{Attempt, Decision, Error, Options, Origin, Payment, Reclaim, Stamp, Status, freed};

/// How often a steerable claim looks whether its shard is still worth waiting for.
const STEERING_PERIOD: Duration = Duration::from_millis(50);

/// A process's handle on the ledger. Clones share one connection to each shard, and work from any Tokio runtime.
#[derive(Clone)]
pub struct Ledger {
    shards: Arc<Shards>,
    zone: Option<Arc<str>>,
    /// The last count of doubts, unless it failed.
    doubts: Arc<Mutex<Option<u64>>>,
}

impl Ledger {
    /// Opens a SQLite file or a `postgres://` URL, and creates the ledger there if need be. The shards of a
    /// ledger are [listed](crate::join_locations) in their order.
    ///
    /// A store that is merely out of reach is no error. An edge has other traffic to serve, and
    /// payments start once the store is back.
    pub async fn open(location: &str, options: Options) -> Result<Self, Error> {
        options.check()?;
        Ok(Self { shards: Shards::open(location, options).await?, zone: None, doubts: Arc::default() })
    }

    /// Says which zone this process is in, for [`preferred_slots`](Self::preferred_slots). A PostgreSQL server names
    /// its own in the setting `larkwire.zone`.
    #[must_use]
    pub fn in_zone(self, zone: Option<&str>) -> Self {
        Self { zone: zone.map(Arc::from), ..self }
    }

    /// The stamp to announce. It is `None` until a store has been reached.
    ///
    /// Call this every few seconds: it also keeps the shard map and the shards' clocks up to date.
    pub fn stamp(&self) -> Option<Stamp> {
        Some(self.shards.layout().ok()?.overview(&self.shards.views())?.stamp())
    }

    /// Whether every shard is [available](Self::shards_available).
    pub fn is_available(&self) -> bool {
        !self.shards_available().contains(&false)
    }

    /// For each shard, whether it has been reached, no commit has been overdue since, and its map is followed.
    pub fn shards_available(&self) -> Vec<bool> {
        let has_layout = self.shards.layout().is_ok();
        let is_up = |driver: &Driver| has_layout && driver.view().is_some() && driver.check().is_ok();
        self.shards.drivers.iter().map(is_up).collect()
    }

    /// The longest time for which a shard's clock had not moved at its last commit. It is normally about a second.
    pub fn clock_lag(&self) -> Duration {
        let views = self.shards.drivers.iter().filter_map(Driver::view);
        Duration::from_millis(views.map(|view| view.wall.abs_diff(view.clock.ticked_at)).max().unwrap_or(0))
    }

    /// Tells whether a slot would take a new key without delay. `None` unless the ledger is sharded.
    pub fn open_slots(&self) -> Option<impl Fn(usize) -> bool + use<>> {
        let (layout, ready) = self.shards.readiness()?;
        Some(move |slot| layout.is_open(slot, &ready))
    }

    /// Tells whether new keys are best drawn from a slot: one that is [open](Self::open_slots), and led from
    /// another zone than this process's if there are such.
    ///
    /// A payment that was sent to a lost edge may have run, so it cannot take another key. It would wait for a
    /// failover if its shard's primary had been lost with that edge.
    pub fn preferred_slots(&self) -> Option<impl Fn(usize) -> bool + use<>> {
        let (layout, ready) = self.shards.readiness()?;
        let is_near = |driver: &Driver| self.zone.as_deref().is_some_and(|zone| driver.is_led_from(zone));
        let apart: Vec<_> = ready
            .iter()
            .zip(&self.shards.drivers)
            .map(|(&is_ready, driver)| is_ready && !is_near(driver))
            .collect();
        let preferred = if (0..SLOTS).any(|slot| layout.is_open(slot, &apart)) { apart } else { ready };
        Some(move |slot| layout.is_open(slot, &preferred))
    }

    /// Claims the attempt's key for `payment`, or says why not.
    ///
    /// After an error, or if the future is dropped, the attempt holds nothing: a claim that did reach
    /// the store is taken back as soon as the store allows.
    pub async fn claim(
        &self,
        attempt: &Attempt,
        payment: &Payment,
        reclaim: Reclaim,
    ) -> Result<Decision, Error> {
        self.claim_from(Origin::Caller, attempt, payment, reclaim).await
    }

    /// Like [`claim`](Self::claim), for a key whose origin is known.
    pub async fn claim_from(
        &self,
        origin: Origin,
        attempt: &Attempt,
        payment: &Payment,
        reclaim: Reclaim,
    ) -> Result<Decision, Error> {
        let claim = self.shards.by_layout(|layout| async move {
            let mut decision = self.lookup(&layout, attempt, Some(payment)).claim(origin, reclaim).await?;
            if matches!(decision, Decision::Refused(Status::TooOld))
                && let Some(attempt) = freed::restamp(&self.shards.drivers, &layout, attempt).await?
            {
                decision = self.lookup(&layout, &attempt, Some(payment)).claim(origin, reclaim).await?;
            }
            let Decision::Claimed(claim) = decision else { return Ok(decision) };
            if let Err(halt) = self.check_absence(&layout, attempt) {
                claim.release().await?;
                return Err(halt);
            }
            Ok(Decision::Claimed(claim))
        });
        tokio::select! {
            biased;
            error = self.is_shut_out(attempt), if origin == Origin::Steerable && self.shards.drivers.len() > 1 => Err(error),
            decision = claim => decision,
        }
    }

    /// Says what became of a payment, without claiming its key.
    pub async fn status(&self, attempt: &Attempt) -> Result<Status, Error> {
        let status = |layout: Arc<Layout>| async move {
            let mut status = self.lookup(&layout, attempt, None).status().await?;
            if status == Status::TooOld
                && let Some(attempt) = freed::restamp(&self.shards.drivers, &layout, attempt).await?
            {
                status = self.lookup(&layout, &attempt, None).status().await?;
            }
            if status == Status::Absent {
                self.check_absence(&layout, attempt)?;
            }
            Ok(status)
        };
        self.shards.by_layout(status).await
    }

    /// The number of payments in doubt in the whole ledger. It reads every unsettled claim, so ask at most
    /// every few seconds.
    pub async fn count_in_doubt(&self) -> Result<u64, Error> {
        Ok(try_join_all(self.shards.drivers.iter().map(count_in_doubt)).await?.into_iter().sum())
    }

    /// The same for the shards that answer, if any does. If that takes longer than `patience`, it goes on in the
    /// background, and this gives the count before.
    pub async fn latest_count_in_doubt(&self, patience: Duration) -> Option<u64> {
        let ledger = self.clone();
        let count = tokio::spawn(async move {
            let counts = join_all(ledger.shards.drivers.iter().map(count_in_doubt)).await;
            *ledger.doubts.lock() = counts.into_iter().flatten().reduce(|sum, count| sum + count);
        });
        let _ = timeout(patience, count).await;
        *self.doubts.lock()
    }

    /// Waits until everything submitted so far is durable.
    pub async fn flush(&self) -> Result<(), Error> {
        join_all(self.shards.drivers.iter().map(Driver::flush)).await.into_iter().collect()
    }

    /// [Flushes](Self::flush) and disconnects, for every clone. Call it before the process exits, so that a SQLite
    /// ledger is left whole in its one file.
    pub async fn close(&self) -> Result<(), Error> {
        join_all(self.shards.drivers.iter().map(Driver::close)).await.into_iter().collect()
    }

    /// Replacing a shard changes the ledger's identity, so a stamp keeps a drawn key from running on both stores. Nothing
    /// does that for another key, whose absence counts only on a store that is known to be the shard still.
    fn check_absence(&self, layout: &Layout, attempt: &Attempt) -> Result<(), Halt> {
        if !attempt.is_dated() {
            self.shards.check_confirmed(layout, layout.slot(attempt.key.bare().id().slot()).home)?;
        }
        Ok(())
    }

    fn lookup<'a>(
        &'a self,
        layout: &'a Layout,
        attempt: &'a Attempt,
        payment: Option<&'a Payment>,
    ) -> Lookup<'a> {
        Lookup { drivers: &self.shards.drivers, layout, attempt, payment }
    }

    /// Returns once another key would be taken sooner than the attempt's.
    async fn is_shut_out(&self, attempt: &Attempt) -> Error {
        let slot = attempt.key.bare().id().slot();
        while !self.open_slots().is_some_and(|is_open| !is_open(slot) && (0..SLOTS).any(is_open)) {
            sleep(STEERING_PERIOD).await;
        }
        Error::Unavailable("the key's shard is slow or down".into())
    }
}

async fn count_in_doubt(driver: &Driver) -> Result<u64, Error> {
    driver.check()?;
    match driver.submit(Op::CountInDoubt, IfLate::Drop).await? {
        (_, Outcome::Count(count)) => Ok(count.cast_unsigned()),
        _ => Err(Error::Damaged),
    }
}

impl fmt::Debug for Ledger {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Ledger").field("stamp", &self.stamp()).finish_non_exhaustive()
    }
}

/// Where the ledger is kept unless a location is given: `larkwire/ledger.db` in the user's state folder.
pub fn default_path() -> Option<PathBuf> {
    let state = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    Some(state.or_else(|| Some(std::env::home_dir()?.join(".local/state")))?.join("larkwire/ledger.db"))
}
