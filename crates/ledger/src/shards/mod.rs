//! A ledger over several stores, so that the loss of one stops only some of the keys.
//!
//! Keys hash to [slots](SLOTS), and the [`Map`] gives each slot to a shard. An edge lists only where the shards are. It
//! reads the map from them, and every batch reports the version that its shard had when the batch ended. So a claim
//! that was made by an outdated map is known for that before it is granted, and is taken back.
//!
//! Each shard has its own identity and clock, and callers see one [`Stamp`](crate::Stamp) for them all. A ledger of
//! one store has no map, and none of this costs it anything.

mod growth;
mod layout;
mod map;
mod member;
mod restore;
mod stores;

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub use self::growth::{Growth, Share};
pub(crate) use self::layout::{Halt, Layout};
pub use self::map::SLOTS;
use self::map::{Map, Membership};
use self::member::Member;
pub(crate) use self::stores::Stores;
use crate::clock::View;
use crate::driver::Driver;
use crate::store::{IfMissing, Session, check_store, locations};
use crate::{Error, Options, record};

/// How often a caller looks whether the map that it waits for has been read.
const POLL: Duration = Duration::from_millis(5);
/// The pause after a failure to read a map.
const RETRY: Duration = Duration::from_millis(500);
/// How long the shards may differ before an edge mends that, at the least. An operator's command takes far less.
const MEND_AFTER: Duration = Duration::from_secs(2);

/// Finds the faults of a ledger's location that need no connection to find, and changes nothing.
pub fn check_stores(location: &str) -> Result<(), Error> {
    let read = |location| check_store(location)?.map(|bytes| record::decode(&bytes)).transpose();
    let members: Vec<Option<Membership>> =
        locations(location).into_iter().map(read).collect::<Result<_, _>>()?;
    Map::agreed(&Vec::from_iter(members.iter().map(Option::as_ref))).map(drop)
}

/// One process's lines to the shards, and what they last said of the map.
pub(crate) struct Shards {
    pub(crate) drivers: Vec<Driver>,
    location: String,
    state: Mutex<State>,
}

struct State {
    members: Vec<Option<Member>>,
    /// For each shard, and then for all of them, whether a thread is asking it.
    is_asking: Vec<bool>,
    has_tried_to_join: bool,
    mend_at: Instant,
    is_list_too_short: bool,
    layout: Result<Arc<Layout>, Error>,
    /// When the layout's error is to be logged, unless it has ended by then.
    warn_at: Option<Instant>,
    /// The same for each shard's bar.
    warn_of_bar_at: Vec<Option<Instant>>,
    has_warned: bool,
}

impl State {
    /// Edges wait for different times, so that few of them do the same work.
    fn put_off_mending(&mut self) {
        self.mend_at = Instant::now() + MEND_AFTER.mul_f64(rand::random_range(1.0..2.0));
    }

    fn warn_if_due(&mut self, drivers: &[Driver]) {
        for (at, driver) in self.warn_of_bar_at.iter_mut().zip(drivers) {
            if let Some(error) = at.take_if(|at| *at <= Instant::now()).and_then(|_| driver.bar()) {
                tracing::warn!("no payment can run on one shard: {error}");
            }
        }
        if let Err(error) = &self.layout
            && self.warn_at.take_if(|at| *at <= Instant::now()).is_some()
        {
            tracing::warn!("no payment can run: {error}");
            self.has_warned = true;
        }
    }
}

impl Shards {
    pub(crate) async fn open(location: &str, options: Options) -> Result<Arc<Self>, Error> {
        let start =
            async |location| Driver::start(Session::for_edge(location, options.retention)?, options).await;
        let drivers = try_join_all(locations(location).into_iter().map(start)).await?;
        let members = vec![None; drivers.len()];
        let layout = Layout::new(&members, options.retention).map(Arc::new);
        let state = Mutex::new(State {
            members,
            is_asking: vec![false; drivers.len() + 1],
            has_tried_to_join: false,
            mend_at: Instant::now(),
            is_list_too_short: false,
            layout,
            warn_at: None,
            warn_of_bar_at: vec![None; drivers.len()],
            has_warned: false,
        });
        let shards = Arc::new(Self { drivers, location: location.into(), state });
        let deadline = Instant::now() + options.timeout;
        while shards.views().iter().any(Option::is_some) && Instant::now() < deadline {
            match shards.layout() {
                Ok(layout) if shards.is_read(&layout) => break,
                Err(error @ Error::Unusable(_)) => return Err(error),
                _ => sleep(POLL).await,
            }
        }
        Ok(shards)
    }

    /// The layout as far as it is known. This also has any shard's map read again that has changed.
    pub(crate) fn layout(self: &Arc<Self>) -> Result<Arc<Layout>, Error> {
        let views = self.views();
        let mut state = self.state.lock();
        // No shard is ever removed, so a list that was too short stays so, even if a backup brings an older map back.
        if state.is_list_too_short {
            return state.layout.clone();
        }
        for (shard, view) in views.iter().enumerate() {
            let Some(view) = view else { continue };
            let is_alone = views.len() == 1 && view.map_version == 0 && state.members[0].is_none();
            if !is_alone && !state.members[shard].as_ref().is_some_and(|member| member.is_as_in(view)) {
                self.in_background(&mut state, shard, async move |shards| shards.read_map(shard).await);
            }
        }
        if views.len() > 1
            && !state.has_tried_to_join
            && views.iter().all(|view| view.is_some_and(|view| view.map_version == 0))
        {
            self.in_background(&mut state, views.len(), async |shards| shards.join_if_new().await);
        }
        state.warn_if_due(&self.drivers);
        let layout = state.layout.clone()?;
        if layout.can_be_mended()
            && state.mend_at <= Instant::now()
            && self.drivers.iter().all(Driver::is_prompt)
        {
            state.put_off_mending();
            let mend = async |shards: &Self| Stores::open_whole(&shards.location).await?.mend().await;
            self.in_background(&mut state, views.len(), mend);
        }
        drop(state);
        layout.keep_in_step(&self.drivers, &views);
        Ok(layout)
    }

    /// Does `work` by the current layout, and again by a newer one for as long as a commit may take.
    pub(crate) async fn by_layout<T, F>(self: &Arc<Self>, work: impl Fn(Arc<Layout>) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Halt>>,
    {
        let deadline = Instant::now() + self.drivers[0].options.timeout;
        loop {
            match work(self.layout()?).await {
                Ok(result) => return Ok(result),
                Err(Halt::Failed(error)) => return Err(error),
                Err(Halt::Outdated) if Instant::now() < deadline => sleep(POLL).await,
                Err(Halt::Outdated) => {
                    return Err(Error::Unavailable("the key's shard has not confirmed the shard map".into()));
                }
            }
        }
    }

    /// Whether each shard would take a new key without delay. `None` unless there are several.
    pub(crate) fn readiness(self: &Arc<Self>) -> Option<(Arc<Layout>, Vec<bool>)> {
        let layout = (self.drivers.len() > 1).then(|| self.layout().ok())??;
        let views = self.views();
        let stamp = layout.overview(&views)?.stamp();
        let is_ready = |(shard, view): (usize, &Option<View>)| {
            self.drivers[shard].is_prompt() && view.is_some_and(|view| layout.has_reached(shard, view, stamp))
        };
        let ready = views.iter().enumerate().map(is_ready).collect();
        Some((layout, ready))
    }

    /// Fails unless most shards have had the map of `layout` since `home` last came back. A store that has been replaced does
    /// not know of that, but every shard that stayed does. Their word lasts a retention, which a replacement [allows for](Stores::overlap).
    pub(crate) fn check_confirmed(&self, layout: &Layout, home: usize) -> Result<(), Halt> {
        let (home, period) = (&self.drivers[home], self.drivers[0].options.retention);
        let heard = || {
            let drivers = self.drivers.iter().enumerate().filter(|(_, driver)| driver.bar().is_none());
            drivers.filter_map(|(shard, driver)| Some((shard, driver.view_alongside(home, period)?)))
        };
        let is_most = |count: usize| 2 * count > self.drivers.len();
        if !layout.is_sharded()
            || is_most(heard().filter(|(shard, view)| layout.covers(*shard, view)).count())
        {
            return Ok(());
        }
        if is_most(heard().count()) {
            return Err(Halt::Outdated);
        }
        Err(Halt::Failed(Error::Unavailable(
            "too few shards answer to show that this one has not been replaced; until more than half do, only keys that \
             Larkwire's client draws can run"
                .into(),
        )))
    }

    pub(crate) fn views(&self) -> Vec<Option<View>> {
        self.drivers.iter().map(Driver::view).collect()
    }

    fn is_read(&self, layout: &Layout) -> bool {
        self.views().iter().enumerate().all(|(shard, view)| {
            layout.replaced.contains(&shard) && layout.has_slots(shard)
                || view.is_none_or(|view| layout.covers(shard, &view))
        })
    }

    /// SQLite blocks, and callers may have no runtime, so this takes a thread. It is needed only when a map changes.
    fn in_background(
        self: &Arc<Self>,
        state: &mut State,
        task: usize,
        work: impl AsyncFnOnce(&Self) -> Result<(), Error> + Send + 'static,
    ) {
        if state.is_asking[task] {
            return;
        }
        let shards = self.clone();
        let run = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            let runtime = runtime.map_err(|error| Error::Unavailable(error.to_string()));
            if let Err(error) = runtime.and_then(|runtime| runtime.block_on(work(&shards))) {
                tracing::debug!(%error, "cannot read or make the shard map");
                std::thread::sleep(RETRY);
            }
            shards.state.lock().is_asking[task] = false;
        };
        state.is_asking[task] = std::thread::Builder::new().name("ledger-map".into()).spawn(run).is_ok();
    }

    async fn read_map(&self, shard: usize) -> Result<(), Error> {
        let mut session = Session::new(locations(&self.location)[shard], IfMissing::Fail)?;
        let member = Member::read(&mut session).await?;
        let is_current = self.drivers[shard].view().is_some_and(|view| member.is_as_in(&view));
        self.learn(shard, member);
        if !is_current {
            // The answer is newer than the last batch, so asking again at once would bring the same.
            self.drivers[shard].flush().await?;
        }
        Ok(())
    }

    fn learn(&self, shard: usize, member: Member) {
        let mut state = self.state.lock();
        if state.is_list_too_short {
            return;
        }
        state.is_list_too_short =
            member.membership.as_ref().is_some_and(|it| it.map.needs_more_than(self.drivers.len()));
        state.members[shard] = Some(member);
        state.put_off_mending();
        let Options { retention, timeout, .. } = self.drivers[0].options;
        let layout = Layout::new(&state.members, retention).map(Arc::new);
        // What another store said before this map was written does not show that it has been replaced. It is asked again.
        let replaced = layout.as_ref().map_or(&[][..], |layout| &layout.replaced);
        for &other in replaced.iter().filter(|&&other| other != shard && self.drivers[other].bar().is_none())
        {
            state.members[other] = None;
        }
        let layout = Layout::new(&state.members, retention).map(Arc::new);
        match (layout.as_ref().err(), state.layout.clone().err().as_ref()) {
            (error, previous) if error == previous => {}
            // Shards get a map one after another, so every join passes through this.
            (Some(Error::Unavailable(_)), _) => state.warn_at = Some(Instant::now() + timeout),
            (Some(_), _) => state.warn_at = Some(Instant::now()),
            (None, _) if std::mem::take(&mut state.has_warned) => {
                tracing::info!("the shards agree on their map")
            }
            (None, _) => {}
        }
        for (shard, driver) in self.drivers.iter().enumerate() {
            let bar = layout.as_ref().ok().and_then(|it| it.bar(&state.members, shard));
            if bar.is_some() && driver.bar().is_none() {
                // A shard that is joining has no map for a moment, and no slots either.
                let has_slots = layout.as_ref().is_ok_and(|it| it.has_slots(shard));
                // The others may turn out to be copies too.
                let is_sure = has_slots && state.members[shard].as_ref().is_none_or(|it| !it.is_copy);
                state.warn_of_bar_at[shard] =
                    Some(Instant::now() + if is_sure { Duration::ZERO } else { timeout });
            }
            driver.set_bar(bar);
        }
        state.layout = layout;
        state.warn_if_due(&self.drivers);
    }

    async fn join_if_new(&self) -> Result<(), Error> {
        Growth::open(&self.location).await?.join_if_new().await?;
        self.state.lock().has_tried_to_join = true;
        try_join_all(self.drivers.iter().map(Driver::flush)).await.map(drop)
    }
}
