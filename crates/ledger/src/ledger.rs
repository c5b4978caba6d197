//! Claims keys, and says what became of them.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::bars::Bars;
use crate::driver::{Driver, IfLate};
use crate::lookup::Lookup;
use crate::proof_pace::Proofs;
use crate::shards::{Past, Shards, readings};
use crate::store::{Op, Site};
use crate::{Attempt, Decision, Error, Options, Origin, Payment, Reclaim, Stamp, Start, Status};

/// How often a steerable claim looks whether its shard is still worth waiting for.
const STEERING_PERIOD: Duration = Duration::from_millis(50);
/// Once its shard is this overdue, it has the others of that region tried.
const PROBE_AFTER: Duration = Duration::from_millis(90);

/// A process's handle on the ledger. Clones share one connection to each shard, and work from any Tokio runtime.
#[derive(Clone)]
pub struct Ledger {
    pub(crate) shards: Arc<Shards>,
    pub(crate) bars: Arc<Mutex<Bars>>,
    pub(crate) proofs: Arc<Mutex<Proofs>>,
    here: Site,
    /// The last count of doubts, unless it failed.
    doubts: Arc<Mutex<Option<u64>>>,
}

impl Ledger {
    /// Opens a SQLite file, which is created if need be, or a `postgres://` URL. The shards of a ledger are
    /// [listed](crate::join_locations) in their order.
    ///
    /// A store that is out of reach, or awaits [`init`](crate::init) or [`migrate`](crate::migrate), is no error. An edge
    /// has other traffic to serve, and payments start once the store is ready.
    pub async fn open(location: &str, options: Options) -> Result<Self, Error> {
        Self::open_with(location, options, &Start::default()).await
    }

    /// The same for an edge, which pays only at stores that have all that its witnesses saw committed.
    pub async fn open_with(location: &str, options: Options, start: &Start) -> Result<Self, Error> {
        options.check()?;
        Ok(Self {
            shards: Arc::new(Shards::open(location, options, start).await?),
            bars: Arc::default(),
            proofs: Arc::default(),
            here: Site::default(),
            doubts: Arc::default(),
        })
    }

    /// Says which zone this process is in, for [`preferred_slots`](Self::preferred_slots). A PostgreSQL server names
    /// its own in the setting `larkwire.zone`.
    #[must_use]
    pub fn in_zone(mut self, zone: Option<&str>) -> Self {
        self.here.zone = zone.map(Arc::from);
        self
    }

    /// The same for its region, and `larkwire.region`.
    #[must_use]
    pub fn in_region(mut self, region: Option<&str>) -> Self {
        self.here.region = region.map(Arc::from);
        self
    }

    /// The stamp to announce. It is `None` until a store has been reached.
    ///
    /// Call this every few seconds: it also logs why any payments are refused.
    pub fn stamp(&self) -> Option<Stamp> {
        let layout = self.shards.watch().ok()?;
        match self.shards.drivers[0].is_file {
            true => layout.stamp_of_run(),
            false => Some(layout.stamp(|shard| self.shards.drivers[shard].check().is_ok())),
        }
    }

    /// What to announce beside a stamp that has just been taken, so that no earlier copy of the ledger honours that.
    pub fn reading(&self) -> Vec<u64> {
        let Ok(layout) = self.shards.layout() else { return Vec::new() };
        readings::take(&layout, self.shards.drivers.len())
    }

    /// The identity that the ledger's commands last gave it, once a store has been reached.
    pub fn identity(&self) -> Option<u64> {
        Some(self.shards.layout().ok()?.charter().declared_identity().cast_unsigned())
    }

    /// What this process has seen committed, for [an heir](Start::elder). It waits up to `patience` for one more batch,
    /// which no earlier copy of a store can have.
    pub async fn testimony(&self, patience: Duration) -> Vec<Vec<u8>> {
        let working = self.shards.drivers.iter().filter(|driver| driver.check().is_ok());
        let _ = timeout(patience, join_all(working.map(Driver::flush))).await;
        self.shards.drivers.iter().flat_map(|driver| driver.testimony.records()).collect()
    }

    /// Whether the elder had this shard at another location, and nothing has shown yet that it is the same store.
    pub fn may_have_moved(&self, shard: usize) -> bool {
        self.shards.drivers.get(shard).is_some_and(|driver| driver.testimony.is_from_elsewhere())
    }

    /// Why a witness or an unsafe failover keeps new payments from this shard, if one does.
    pub fn refutation(&self, shard: usize) -> Option<Error> {
        let driver = self.shards.drivers.get(shard)?;
        driver.refutation().or_else(|| driver.check_takes_payments().err())
    }

    /// The ledger's format: 2 until it has been [migrated](crate::migrate), and then 3. It is `None` until a store has
    /// been reached.
    pub fn format(&self) -> Option<u32> {
        Some(if self.shards.layout().ok()?.charter().format_3.is_some() { 3 } else { 2 })
    }

    /// Whether an earlier release made the ledger. It is `None` until a store has been reached.
    pub fn is_migrated(&self) -> Option<bool> {
        match self.shards.layout() {
            Ok(layout) => Some(layout.charter().migration.is_some()),
            Err(_) => self.shards.drivers.iter().any(Driver::needs_migration).then_some(true),
        }
    }

    /// Whether a shard refuses undated keys, until an operator [accepts](crate::operator::Operator::accept_loss) its loss.
    pub fn has_lost_commits(&self) -> bool {
        self.shards.watch().is_ok_and(|layout| !layout.lost_shards().is_empty())
    }

    /// Whether it refuses new undated keys as [`Unnamed`](Status::Unnamed).
    pub fn is_unnamed(&self) -> bool {
        self.shards.layout().is_ok_and(|layout| layout.lacks_a_name())
    }

    /// The hosts whose keys belong to users, each with the claim that names those.
    pub fn per_user_hosts(&self) -> Vec<(String, String)> {
        self.shards.layout().map(|layout| layout.charter().per_user_hosts()).unwrap_or_default()
    }

    /// Says why a route whose users are named by `claim`, or that has none, can take no payment at `host`. It finds
    /// nothing wrong until a store has been reached.
    pub fn check_scope(&self, host: &str, claim: Option<&str>) -> Result<(), Error> {
        let Ok(layout) = self.shards.layout() else { return Ok(()) };
        layout.charter().scope(&host.to_ascii_lowercase(), claim.map(str::as_bytes)).map(drop)
    }

    /// Whether every shard is [available](Self::shards_available).
    pub fn is_available(&self) -> bool {
        !self.shards_available().contains(&false)
    }

    /// For each shard, whether it has been reached, is the store that belongs in its place, has no commit overdue,
    /// and takes new payments.
    pub fn shards_available(&self) -> Vec<bool> {
        let layout = self.shards.watch().ok();
        let is_up = |(shard, driver): (usize, &Driver)| {
            layout.as_ref().is_some_and(|layout| layout.view(shard).is_some())
                && driver.check().is_ok()
                && driver.check_takes_payments().is_ok()
        };
        self.shards.drivers.iter().enumerate().map(is_up).collect()
    }

    /// Whether the attempt's key needs a shard that has been out of reach for a minute, while another shard answers. A
    /// client then gains nothing by trying again soon, here or at a neighbouring edge.
    pub fn is_stranded(&self, attempt: &Attempt) -> bool {
        let Ok(layout) = self.shards.layout() else { return false };
        let drivers = &self.shards.drivers;
        let mut holders = layout.route(attempt.key.bare().id().slot()).holders();
        holders.any(|shard| drivers[shard].is_gone()) && drivers.iter().any(|driver| driver.check().is_ok())
    }

    /// The longest time for which a shard's clock had not moved at its last commit. It is normally about a second.
    pub fn clock_lag(&self) -> Duration {
        let views = self.shards.drivers.iter().filter_map(Driver::seen).map(|seen| seen.view);
        Duration::from_millis(views.map(|view| view.wall.abs_diff(view.clock.ticked_at)).max().unwrap_or(0))
    }

    /// Tells whether a slot would take a new key without delay. `None` unless the ledger is sharded.
    pub fn open_slots(&self) -> Option<impl Fn(usize) -> bool + use<>> {
        let steering = self.shards.steering(&self.here)?;
        Some(move |slot| steering.is_open(slot))
    }

    /// Tells whether new keys are best drawn from a slot: one that is [open](Self::open_slots), in this process's region
    /// or else the nearest, and led from another zone than this process's if there are such.
    pub fn preferred_slots(&self) -> Option<impl Fn(usize) -> bool + use<>> {
        let steering = self.shards.steering(&self.here)?;
        Some(move |slot| steering.is_preferred(slot))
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
        let claim = self.shards.by_layout(|mut layout| async move {
            layout.is_for_a_new_key = origin != Origin::Caller;
            if let Some(past) = Past::presume(&layout, attempt) {
                match Lookup::new(&self.shards, &layout, attempt, past).await?.claim(payment, reclaim).await?
                {
                    Decision::Refused(Status::WrongLedger) => {}
                    decision => return Ok(decision),
                }
            }
            let past = Past::gather(&self.shards, &layout, attempt).await?;
            Lookup::new(&self.shards, &layout, attempt, past).await?.claim(payment, reclaim).await
        });
        tokio::select! {
            biased;
            refusal = self.steer(attempt), if origin == Origin::Steerable && self.shards.drivers.len() > 1 => refusal,
            decision = claim => decision,
        }
    }

    /// Says what became of a payment, without claiming its key.
    pub async fn status(&self, attempt: &Attempt) -> Result<Status, Error> {
        let status = |layout| async move {
            if let Some(past) = Past::presume(&layout, attempt) {
                match Lookup::new(&self.shards, &layout, attempt, past).await?.status().await? {
                    Status::WrongLedger => {}
                    status => return Ok(status),
                }
            }
            let past = Past::gather(&self.shards, &layout, attempt).await?;
            Lookup::new(&self.shards, &layout, attempt, past).await?.status().await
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

    /// Waits up to `limit` for the shards that have yet to get the outcome of a claim. Any other may stay out of reach.
    pub async fn store_outcomes(&self, limit: Duration) {
        let _ = timeout(limit, join_all(self.shards.drivers.iter().map(Driver::store_outcomes))).await;
    }

    /// [Flushes](Self::flush) and disconnects, for every clone. Call it before the process exits, so that a SQLite
    /// ledger is left whole in its one file.
    pub async fn close(&self) -> Result<(), Error> {
        join_all(self.shards.drivers.iter().map(Driver::close)).await.into_iter().collect()
    }

    /// Returns once another key would be taken sooner than the attempt's.
    async fn steer(&self, attempt: &Attempt) -> Result<Decision, Error> {
        let slot = attempt.key.bare().id().slot();
        let mut steering = self.shards.steering(&self.here);
        if steering.as_ref().is_some_and(|steering| steering.is_remote(slot)) {
            return Ok(Decision::Refused(Status::Remote));
        }
        let mut has_probed = false;
        while !steering.is_some_and(|steering| steering.is_shut_out(slot)) {
            sleep(STEERING_PERIOD).await;
            has_probed = has_probed || self.shards.probe_neighbours(PROBE_AFTER);
            steering = self.shards.steering(&self.here);
        }
        Err(Error::Unavailable("the key's shard is slow or down".into()))
    }
}

async fn count_in_doubt(driver: &Driver) -> Result<u64, Error> {
    driver.check()?;
    let (_, outcome) = driver.submit(Op::CountInDoubt, IfLate::Drop).await?;
    Ok(outcome.into_numbers()?.first().ok_or(Error::Damaged)?.cast_unsigned())
}

impl fmt::Debug for Ledger {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Ledger").field("stamp", &self.stamp()).finish_non_exhaustive()
    }
}
