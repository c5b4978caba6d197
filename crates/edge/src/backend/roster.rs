//! Who is in a pool. It lasts across reloads, so a backend that stays keeps its health and its connections.
//!
//! A newcomer gets requests once it has passed a probe, and its share then rises over `slow_start`. One that leaves
//! gets no more, and finishes those that it has.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::closing::Closing;
use super::condition::{Event, Health};
use super::connection::Dialer;
use super::descriptors::{self, Idle};
use super::discovery::Sources;
use super::endpoint::{Endpoint, Identity, Listing};
use super::health::{Backend, SURVEY_LIMIT};
use super::lineup::{Lineup, Seat};
use super::pool::Pool;
use super::upstream::Upstream;
use crate::config::PoolConfig;
use crate::failed_probe::FailedProbe;
use crate::metrics::BackendMeters;

/// One that comes back sooner than this still has its idle connections.
const IDLE_AFTER_LEAVING: Duration = Duration::from_secs(1);
/// Its counts are kept this long, for a last scrape.
const COUNTED_AFTER_LEAVING: Duration = Duration::from_secs(60);
/// The steps in which a newcomer's share rises.
const WARM: u64 = 100;

pub(crate) struct Roster {
    pub(crate) name: String,
    /// One for each worker.
    pools: Vec<Weak<Pool>>,
    closing: Closing,
    meters: Arc<BackendMeters>,
    minds_resets: Arc<AtomicBool>,
    /// Its sources have news.
    pub(super) changed: Arc<Notify>,
    roll: Mutex<Roll>,
}

/// A backend, and each worker's way to it.
pub(crate) struct Member {
    pub(crate) backend: Arc<Backend>,
    pub(crate) upstreams: Vec<Arc<Upstream>>,
}

struct Roll {
    config: Arc<PoolConfig>,
    sources: Sources,
    present: Vec<Present>,
    /// Each with when it left.
    left: Vec<(Arc<Member>, Instant)>,
    /// Whether a name had yet to be looked up when `present` was made.
    is_pending: bool,
}

struct Present {
    member: Arc<Member>,
    priority: u16,
    weight: u32,
    warmth: Warmth,
}

#[derive(Clone, Copy, PartialEq)]
enum Warmth {
    Unproven,
    RisingSince(Instant),
    Full,
}

impl Roster {
    /// Gives each worker's view too. `others` are backends whose health a member at the same address starts with.
    pub(super) fn new(
        name: &str,
        config: Arc<PoolConfig>,
        workers: usize,
        closing: Closing,
        meters: Arc<BackendMeters>,
        others: &[Arc<Member>],
    ) -> (Arc<Self>, Vec<Arc<Pool>>) {
        let pools: Vec<_> = (0..workers).map(|_| Arc::new(Pool::new(name, closing.clone()))).collect();
        let changed = Arc::<Notify>::default();
        let sources = Sources::new(config.clone(), changed.clone());
        let roll = Roll { config, sources, present: Vec::new(), left: Vec::new(), is_pending: false };
        let roster = Self {
            name: name.into(),
            pools: pools.iter().map(Arc::downgrade).collect(),
            closing,
            meters,
            minds_resets: Arc::default(),
            changed,
            roll: roll.into(),
        };
        roster.call_roll(&mut roster.roll.lock(), others);
        (Arc::new(roster), pools)
    }

    /// Applies a reload.
    pub(super) fn configure(&self, config: Arc<PoolConfig>, others: &[Arc<Member>]) {
        let mut roll = self.roll.lock();
        roll.sources.configure(config.clone());
        roll.config = config;
        self.call_roll(&mut roll, others);
    }

    /// Applies what its sources have found.
    pub(super) fn refresh(&self) {
        if self.takes_requests() {
            self.call_roll(&mut self.roll.lock(), &[]);
        }
    }

    /// Waits for its first lookups, and probes what they give. It is one of the edge's `pools`.
    pub(super) async fn survey(&self, failing: &BTreeMap<String, FailedProbe>, pools: &[Arc<Self>]) {
        if let Some(pool) = self.pools.first().and_then(Weak::upgrade) {
            let _ = timeout(SURVEY_LIMIT, pool.is_filled()).await;
        }
        let backends: Vec<_> = self.members().iter().map(|member| member.backend.clone()).collect();
        for backend in &backends {
            let service = backend.service();
            // Where the service has failed in only some pools, this one counts as one of those only if it may be that
            // pool under a new name.
            let may_apply = |name: &str, failure: &FailedProbe| match failure.spared_pools.as_slice() {
                [] => true,
                spared => {
                    !spared.contains(&self.name) && pools.iter().all(|it| backend.name_in(&it.name) != name)
                }
            };
            let in_another_pool = || {
                failing
                    .iter()
                    .find(|(name, it)| it.service == service && may_apply(name, it))
                    .map(|(_, it)| it)
            };
            if let Some(failure) = failing.get(&backend.name_in(&self.name)).or_else(in_another_pool) {
                backend.inherit_failure(failure);
            }
        }
        Backend::survey(&backends).await;
    }

    /// Whether any of its backends is reached now.
    pub(crate) async fn is_reached(&self) -> bool {
        let members = self.members();
        let tries: FuturesUnordered<_> = members.iter().map(|member| member.backend.is_reached()).collect();
        tries.any(std::future::ready).await
    }

    /// Moves newcomers and leavers on.
    pub(super) fn tick(&self) {
        let mut roll = self.roll.lock();
        if !self.takes_requests() {
            let removed = std::mem::take(&mut roll.present);
            roll.left.extend(removed.into_iter().map(|it| (it.member, Instant::now())));
        }
        roll.left.retain(|(member, since)| {
            if since.elapsed() >= IDLE_AFTER_LEAVING {
                member.upstreams.iter().for_each(|upstream| upstream.close_idle());
            }
            since.elapsed() < COUNTED_AFTER_LEAVING || member.has_requests()
        });
        roll.sources.set_urgent(roll.present.iter().any(|it| it.member.backend.condition().is_gone()));
        share_probe_hosts(&roll.present);
        if roll.present.iter().all(|it| it.warmth == Warmth::Full) {
            return;
        }
        let slow_start = *roll.config.settings.slow_start;
        for present in &mut roll.present {
            present.warmth = match present.warmth {
                Warmth::Unproven if present.member.backend.liveness() == Health::Up => {
                    Warmth::RisingSince(Instant::now())
                }
                Warmth::RisingSince(since) if since.elapsed() >= slow_start => Warmth::Full,
                unchanged => unchanged,
            };
        }
        self.publish(&roll);
    }

    /// Each worker's view, unless no route uses it any more.
    pub(super) fn pools(&self) -> Option<Vec<Arc<Pool>>> {
        self.pools.iter().map(Weak::upgrade).collect()
    }

    /// A response's body and a tunnel outlast their pool.
    pub(super) fn is_in_use(&self) -> bool {
        self.takes_requests() || [self.members(), self.leavers()].concat().iter().any(|it| it.has_requests())
    }

    /// Whether a route or a request has it.
    fn takes_requests(&self) -> bool {
        self.pools.iter().any(|pool| pool.strong_count() > 0)
    }

    /// Whether some route has no other pool to turn to.
    pub(super) fn is_essential(&self) -> bool {
        self.takes_requests() && self.roll.lock().config.is_essential
    }

    pub(crate) fn members(&self) -> Vec<Arc<Member>> {
        self.roll.lock().present.iter().map(|it| it.member.clone()).collect()
    }

    /// Those that have left lately, or still have requests.
    pub(crate) fn leavers(&self) -> Vec<Arc<Member>> {
        self.roll.lock().left.iter().map(|(member, _)| member.clone()).collect()
    }

    pub(crate) fn failing_sources(&self) -> usize {
        self.roll.lock().sources.failing()
    }

    fn call_roll(&self, roll: &mut Roll, others: &[Arc<Member>]) {
        // The first call starts any lookups. An answer may come at any time, so the second comes after the question.
        roll.sources.listings();
        roll.is_pending = roll.sources.is_pending();
        let listings = merged(roll.sources.listings());

        let config = roll.config.clone();
        let identity = |member: &Member| member.backend.dialer.endpoint.identity();
        // A connection that was verified in another way must not be kept.
        let is_trusted = |member: &Member| member.backend.config().has_same_trust(&config);
        let mut earlier: HashMap<_, _> =
            roll.present.drain(..).map(|it| (identity(&it.member), it)).collect();
        let stays = |listing: &Listing| {
            earlier.get(&listing.endpoint.identity()).is_some_and(|it| is_trusted(&it.member))
        };
        let first_warmth = if listings.iter().any(stays) { Warmth::Unproven } else { Warmth::Full };
        for Listing { endpoint, priority, weight } in listings {
            let wanted = endpoint.identity();
            let (member, warmth) = match earlier.entry(endpoint.identity()) {
                Entry::Occupied(same) if is_trusted(&same.get().member) => {
                    let Present { member, warmth, .. } = same.remove();
                    (member, warmth)
                }
                _ => {
                    let back = roll.left.iter().position(|(it, _)| identity(it) == wanted && is_trusted(it));
                    let (member, is_judged) = match back {
                        Some(index) => (roll.left.swap_remove(index).0, false),
                        None => {
                            // A change of trust does not undo a failed probe.
                            let own = earlier.get(&wanted).map(|it| &*it.member.backend);
                            let failed = own.filter(|it| it.liveness() == Health::Failing);
                            let twin = failed.or_else(|| twin_among(others, &endpoint, &config));
                            (self.recruit(endpoint, &config, twin), twin.is_some())
                        }
                    };
                    // A whole pool must not depend on `OPTIONS`, which some servers drop.
                    if first_warmth == Warmth::Unproven || (config.settings.has_health_check() && !is_judged)
                    {
                        member.backend.note(Event::Joined, &"");
                    }
                    if !earlier.is_empty() || first_warmth == Warmth::Unproven {
                        tracing::info!(
                            pool = self.name,
                            backend = member.backend.name,
                            "a backend was added"
                        );
                    }
                    (member, first_warmth)
                }
            };
            member.backend.configure(&config);
            roll.present.push(Present { member, priority, weight, warmth });
        }
        for Present { member, .. } in earlier.into_values() {
            tracing::info!(
                pool = self.name,
                backend = member.backend.name,
                "a backend was removed, and is draining"
            );
            roll.left.push((member, Instant::now()));
        }
        self.publish(roll);
    }

    fn recruit(
        &self,
        endpoint: Endpoint,
        config: &Arc<PoolConfig>,
        earlier: Option<&Backend>,
    ) -> Arc<Member> {
        let url = endpoint.url();
        let dialer = Dialer::new(endpoint, config, self.minds_resets.clone());
        let meter = self.meters.of(&self.name, &url);
        let backend = Arc::new(Backend::new(dialer, config.clone(), meter, self.closing.clone(), earlier));
        let upstreams: Vec<_> = self.pools.iter().map(|_| Arc::new(Upstream::new(backend.clone()))).collect();
        let member = Arc::new(Member { backend, upstreams });
        descriptors::register(&member);
        member
    }

    fn publish(&self, roll: &Roll) {
        let settings = &roll.config.settings;
        for (worker, pool) in self.pools.iter().enumerate() {
            let Some(pool) = pool.upgrade() else { continue };
            let seat = |present: &Present| {
                let warmth = match present.warmth {
                    Warmth::Unproven => 0,
                    Warmth::RisingSince(since) => ((since.elapsed().div_duration_f64(*settings.slow_start)
                        * WARM as f64) as u64)
                        .clamp(1, WARM),
                    Warmth::Full => WARM,
                };
                let upstream = present.member.upstreams[worker].clone();
                Seat { upstream, priority: present.priority, weight: u64::from(present.weight) * warmth }
            };
            pool.set_lineup(Lineup::new(roll.present.iter().map(seat).collect(), settings, roll.is_pending));
        }
    }
}

impl Member {
    fn has_requests(&self) -> bool {
        self.upstreams.iter().any(|upstream| upstream.open() > 0)
    }
}

impl Idle for Member {
    fn close_idle(&self) {
        self.upstreams.iter().for_each(|upstream| upstream.close_idle());
    }
}

/// Offers each backend the host that those which are alive have most surely served.
fn share_probe_hosts(present: &[Present]) {
    let backends = || present.iter().map(|it| &it.member.backend);
    let loans = backends().filter(|it| it.liveness() == Health::Up).map(|it| it.probe_host.loan());
    let (evidence, host) =
        loans.filter(|loan| loan.1.is_some()).max_by_key(|loan| loan.0).unwrap_or_default();
    for backend in backends() {
        backend.probe_host.age();
        backend.probe_host.offer(host.as_ref(), evidence);
    }
}

/// The same backend under the same health check, as when its pool has been renamed.
fn twin_among<'a>(
    others: &'a [Arc<Member>],
    endpoint: &Endpoint,
    config: &PoolConfig,
) -> Option<&'a Backend> {
    let url = endpoint.url();
    let mut backends = others.iter().map(|member| &*member.backend);
    backends.find(|it| {
        let settings = &it.config().settings;
        it.name == url
            && settings.server_name == config.settings.server_name
            && settings.has_same_health_check(&config.settings)
    })
}

/// A backend that is listed twice has both weights.
fn merged(listings: Vec<Listing>) -> Vec<Listing> {
    let mut places: HashMap<Identity, usize> = HashMap::new();
    let mut merged: Vec<Listing> = Vec::new();
    for listing in listings {
        match places.entry(listing.endpoint.identity()) {
            Entry::Occupied(place) => {
                let first = &mut merged[*place.get()];
                first.priority = first.priority.min(listing.priority);
                first.weight = first.weight.saturating_add(listing.weight);
            }
            Entry::Vacant(place) => {
                place.insert(merged.len());
                merged.push(listing);
            }
        }
    }
    merged
}
