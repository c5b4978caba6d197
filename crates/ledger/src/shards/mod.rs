//! A ledger over one or several stores. With several, the loss of one stops only some of the keys.
//!
//! Keys hash to [slots](crate::SLOTS), and the [charter](crate::charter) gives each slot to a shard. An edge lists only where the shards are.
//! Their answers bring it the charter, and a store takes a claim only from an edge that knows the version that it has.

pub(crate) mod bars;
mod growth;
mod layout;
mod moves;
pub(crate) mod readings;
mod steering;
mod stores;
mod vouching;

use std::sync::OnceLock;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{join_all, select_ok, try_join_all};
use parking_lot::Mutex;

pub use self::growth::{Growth, Share, init};
pub(crate) use self::layout::Layout;
pub(crate) use self::steering::Steering;
pub(crate) use self::stores::Stores;
pub(crate) use self::vouching::{Memory, Past, Standing};
use crate::clock::View;
use crate::driver::{Driver, IfLate};
use crate::key::KeyId;
use crate::memo::Memo;
use crate::store::{Day, KeyOp, Op, Outcome, Session, Site, shard_locations};
use crate::witness::Keeper;
use crate::{Error, Options, Start};

/// How often one call starts again. Each time, a charter or the key's row has changed under it.
const TRIES: usize = 16;

/// One process's lines to the shards.
pub(crate) struct Shards {
    pub(crate) drivers: Vec<Driver>,
    /// The hosts that stores are known to have noted, by the stores' identities.
    noted_hosts: Memo<(i64, KeyId)>,
    /// For the rows of format 1.
    pub(crate) crowded: Memo<KeyId>,
    /// No shard is ever removed, so a list that was too short stays so, even if a backup brings an older charter back.
    too_short: OnceLock<Error>,
    /// What has been logged, and still holds.
    troubles: Mutex<Vec<String>>,
    is_unnamed: bool,
}

/// Why a lookup came to no end.
pub(crate) enum Halt {
    /// Something has changed since the lookup began, so it has to start again.
    Outdated,
    Failed(Error),
}

impl From<Error> for Halt {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

impl Shards {
    pub(crate) async fn open(location: &str, options: Options, start: &Start) -> Result<Self, Error> {
        let drive = async |(shard, location)| {
            let session = Session::for_edge(location)?;
            let keeper =
                Keeper::new(location, &session, shard, start.witnesses.clone(), start.elder.as_deref())?;
            Driver::start(session, keeper, options).await
        };
        let drivers = try_join_all(shard_locations(location)?.into_iter().enumerate().map(drive)).await?;
        let shards = Self {
            drivers,
            noted_hosts: Memo::default(),
            crowded: Memo::default(),
            too_short: OnceLock::new(),
            troubles: Mutex::default(),
            is_unnamed: start.is_unnamed,
        };
        match shards.watch() {
            Err(error @ Error::Unusable(_)) => Err(error),
            _ => Ok(shards),
        }
    }

    pub(crate) fn layout(&self) -> Result<Layout, Error> {
        let stores = Vec::from_iter(self.drivers.iter().map(Driver::seen));
        for member in stores.iter().flatten().filter_map(|seen| seen.membership.as_ref()) {
            if let Err(error) = member.charter.check_homes_listed(stores.len()) {
                self.too_short.get_or_init(|| error);
            }
        }
        if let Some(error) = self.too_short.get() {
            return Err(error.clone());
        }
        let cause = match stores.iter().any(Option::is_some) {
            true => {
                "it has not been opened; run `larkwire ledger init` or `migrate` again if one was cut short"
            }
            false => "no store has been reached",
        };
        let mut layout = Layout::new(stores)?.ok_or_else(|| Error::Unavailable(cause.into()))?;
        layout.is_unnamed = self.is_unnamed;
        for (shard, driver) in self.drivers.iter().enumerate() {
            if layout.view(shard).is_none() && driver.testimony.tells_of_a_loss(layout.charter(), shard) {
                layout.witnessed_losses.push(shard);
            }
        }
        Ok(layout)
    }

    /// The same, but it also logs each new reason for which payments are refused.
    pub(crate) fn watch(&self) -> Result<Layout, Error> {
        let layout = self.layout();
        let mut troubles = Vec::new();
        match &layout {
            Err(error) => troubles.push(format!("no payment can run: {error}")),
            Ok(layout) => {
                for (shard, driver) in self.drivers.iter().enumerate() {
                    if let Err(error) = layout.check_place(shard) {
                        troubles.push(format!("no payment can run on one shard: {error}"));
                    } else if driver.check().is_err() {
                        troubles.push(format!("no payment can run on shard {shard}, which does not commit"));
                    }
                }
                if layout.charter().format_3.is_none() {
                    troubles.push(
                        "the ledger is in format 2, so `settle_path` is ignored and handles on per-user hosts get 503; once \
                         every edge and gatherer is upgraded, run `larkwire ledger migrate`"
                            .into(),
                    );
                }
                troubles.extend(layout.lost_shards().into_iter().map(|shard| {
                    format!(
                        "shard {shard} has lost commits, is a copy or may be a backup, so it refuses apps' own keys and those \
                         with no stamp until `larkwire ledger identity --accept-loss`. Before that, `larkwire ledger import` \
                         keeps the paid keys that it lacks from running again"
                    )
                }));
                if self.drivers.len() > 1 && layout.noticed_losses().next().is_some() {
                    troubles.push(
                        "nobody has announced that loss, so every shard refuses those keys, and also stored handles until \
                         `larkwire ledger identity --change`"
                            .into(),
                    );
                }
            }
        }
        let mut logged = self.troubles.lock();
        for trouble in troubles.iter().filter(|trouble| !logged.contains(trouble)) {
            tracing::warn!("{trouble}");
        }
        *logged = troubles;
        layout
    }

    /// Does `work` by the current layout, and again by a newer one if need be.
    pub(crate) async fn by_layout<T, F>(&self, work: impl Fn(Layout) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Halt>>,
    {
        for _ in 0..TRIES {
            let layout = match self.layout() {
                Err(Error::Unavailable(_)) => self.reach_any().await?,
                layout => layout?,
            };
            match work(self.with_news_of_losses(layout).await?).await {
                Ok(result) => return Ok(result),
                Err(Halt::Failed(error)) => return Err(error),
                Err(Halt::Outdated) => {}
            }
        }
        Err(Error::Unavailable("the key or its shard keeps changing".into()))
    }

    /// Fails at once for a shard that is known to be down. An answer counts only under the charter that the layout knows.
    pub(crate) async fn ask(&self, layout: &Layout, shard: usize, op: Op) -> Result<(View, Outcome), Halt> {
        self.drivers[shard].check()?;
        let (view, outcome) = self.drivers[shard].submit(op, IfLate::Drop).await?;
        if !layout.covers(shard, &view) {
            return Err(Halt::Outdated);
        }
        layout.check_place(shard)?;
        Ok((view, outcome))
    }

    /// A later charter than a lost shard has shown may be the one that accepted its loss.
    async fn with_news_of_losses(&self, layout: Layout) -> Result<Layout, Error> {
        let is_worth_asking =
            |&shard: &usize| layout.identity_of(shard).is_none() && self.drivers[shard].reach().is_some();
        let outdated = Vec::from_iter(layout.noticed_losses().filter(is_worth_asking));
        if outdated.is_empty() {
            return Ok(layout);
        }
        join_all(outdated.into_iter().map(|shard| self.drivers[shard].flush())).await;
        self.layout()
    }

    async fn reach_any(&self) -> Result<Layout, Error> {
        let reach = async |driver: &Driver| {
            driver.check()?;
            driver.flush().await?;
            self.layout()
        };
        Ok(select_ok(self.drivers.iter().map(|driver| reach(driver).boxed())).await?.0)
    }

    /// Where an edge that is `here` should have new keys drawn. `None` unless there are several shards.
    pub(crate) fn steering(&self, here: &Site) -> Option<Steering> {
        if self.drivers.len() == 1 {
            return None;
        }
        let reach = |driver: &Driver| driver.check_takes_payments().ok().and(driver.reach());
        let reaches = Vec::from_iter(self.drivers.iter().map(reach));
        Some(Steering::new(self.layout().ok()?, &reaches, here))
    }

    /// Has a batch sent to each idle shard in the region of one that is `overdue`. If the region is cut off they are then
    /// all found late together, and not each at the cost of a payment. Returns whether any is overdue.
    pub(crate) fn probe_neighbours(&self, overdue: Duration) -> bool {
        let reaches = || self.drivers.iter().filter_map(|driver| Some((driver, driver.reach()?)));
        let slow = Vec::from_iter(reaches().filter(|(_, reach)| reach.overdue > overdue));
        for (driver, reach) in reaches() {
            if slow.iter().any(|(_, slow)| slow.site.region == reach.site.region) {
                driver.probe();
            }
        }
        !slow.is_empty()
    }

    /// Whether this process has had that store [note](Self::note_host) the host.
    pub(crate) fn has_noted(&self, identity: i64, host: &str) -> bool {
        self.noted_hosts.contains(&(identity, KeyId::of_host(host)))
    }

    /// Has the store with that `identity` note that a shared host has had a key. Work that is submitted later is applied later.
    pub(crate) async fn note_host(&self, shard: usize, identity: i64, host: &str) -> Result<(), Error> {
        if self.has_noted(identity, host) {
            return Ok(());
        }
        let id = KeyId::of_host(host);
        let (view, _) =
            self.drivers[shard].submit(Op::Key(id, KeyOp::Keep(Day::FOR_GOOD)), IfLate::Drop).await?;
        self.noted_hosts.insert((view.identity, id));
        Ok(())
    }
}
