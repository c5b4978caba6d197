//! Picks a backend for a request, and says truly why if there is none.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Weak};
use std::time::Instant;

use arc_swap::ArcSwap;
use http::HeaderMap;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;
use tokio_util::task::TaskTracker;

use super::closing::Closing;
use super::condition::Health;
use super::delivery::Delivery;
use super::health::Backend;
use super::lineup::Lineup;
use super::upstream::{Limits, Slot, Upstream};
use super::usage::{Places, Usage};
use crate::config::{Address, PoolSettings};
use crate::head::Head;
use crate::refusal::Refusal;

/// One worker's view of a group of backends that can stand in for each other.
#[repr(align(128))]
pub(crate) struct Pool {
    pub(crate) name: String,
    lineup: ArcSwap<Lineup>,
    changed: Notify,
    turn: AtomicUsize,
    /// Whether an ejected backend may be due a trial.
    has_trials: AtomicBool,
    /// By each route's name.
    usages: Mutex<BTreeMap<String, Weak<Usage>>>,
    closing: Closing,
}

/// Where a request has been already.
#[derive(Default)]
pub(super) struct Tried {
    /// No other will do.
    pub(super) only: Option<Arc<Backend>>,
    /// These are not tried again.
    pub(super) unreachable: Vec<Arc<Backend>>,
    /// These are, if no other is alive.
    pub(super) failed: Vec<Arc<Backend>>,
}

impl Pool {
    pub(super) fn new(name: &str, closing: Closing) -> Self {
        Self {
            name: name.into(),
            lineup: ArcSwap::from_pointee(Lineup::new(Vec::new(), &PoolSettings::default(), false)),
            changed: Notify::new(),
            turn: AtomicUsize::new(0),
            has_trials: false.into(),
            usages: Mutex::default(),
            closing,
        }
    }

    /// For a route that asks no backend.
    pub(crate) fn empty() -> Self {
        Self::new("", Closing::default())
    }

    /// A route keeps its own across reloads.
    pub(crate) fn usage(&self, route: String) -> Arc<Usage> {
        let mut usages = self.usages.lock();
        usages.retain(|_, usage| usage.strong_count() > 0);
        let known = usages.entry(route).or_default();
        let usage = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&usage);
        usage
    }

    /// Its backends as its settings name them. That stays the same as they come and go.
    pub(crate) fn source(&self) -> Arc<str> {
        self.lineup.load().source.clone()
    }

    /// A hash of the backends that it has now.
    pub(crate) fn members(&self) -> u64 {
        self.lineup.load().members
    }

    /// Whether every one of its backends can be sent these after a body with a length, as HTTP/1.1 has no way to.
    pub(crate) fn can_deliver(&self, trailers: &HeaderMap) -> bool {
        !self.lineup.load().has_http1 && !super::http2::are_large(trailers)
    }

    /// Whether every one of its backends is known to read a body that has no length.
    pub(crate) fn reads_unsized_bodies(&self) -> bool {
        let lineup = self.lineup.load();
        !lineup.has_http1 || lineup.reads_chunks
    }

    /// Whether a request for `uri` can be written to every one of its backends.
    pub(crate) fn has_room_for(&self, uri: &http::Uri) -> bool {
        super::http2::has_room_for(uri) || !self.lineup.load().has_http2
    }

    /// Whether none of its backends is expected to answer.
    pub(super) fn is_sick(&self) -> bool {
        self.lineup.load().upstreams().all(|upstream| upstream.backend.condition().is_gone())
    }

    /// Shows each of its present backends to `visit`, by the name that it was found under, or else by its address.
    pub(crate) fn visit_names(&self, mut visit: impl FnMut(&str)) {
        for upstream in self.lineup.load().upstreams() {
            let endpoint = &upstream.backend.dialer.endpoint;
            match endpoint.address {
                Address::Tcp(_) => visit(endpoint.authority.as_str()),
                Address::Unix(_) => visit(&upstream.backend.name),
            }
        }
    }

    pub(crate) fn has_healthy(&self) -> bool {
        self.lineup.load().upstreams().any(|upstream| upstream.backend.health() == Health::Up)
    }

    pub(super) fn has_healthy_besides(&self, backend: &Arc<Backend>) -> bool {
        let lineup = self.lineup.load();
        lineup.upstreams().any(|it| !Arc::ptr_eq(backend, &it.backend) && it.backend.health() == Health::Up)
    }

    /// Whether its backends' limits follow what is measured.
    pub(super) fn is_measured(&self) -> bool {
        self.lineup.load().limits.is_measured
    }

    pub(super) fn set_lineup(&self, lineup: Lineup) {
        self.lineup.store(Arc::new(lineup));
        self.changed.notify_waiters();
    }

    pub(super) fn set_has_trials(&self, has_trials: bool) {
        if self.has_trials.load(Relaxed) != has_trials {
            self.has_trials.store(has_trials, Relaxed);
        }
    }

    /// The tasks that a drain waits for.
    pub(super) fn tasks(&self) -> &TaskTracker {
        &self.closing.tasks
    }

    /// Waits for any names that are being looked up for the first time. Returns whether it has backends then.
    pub(super) async fn is_filled(&self) -> bool {
        loop {
            let changed = self.changed.notified();
            let lineup = self.lineup.load_full();
            let Some(limit) = lineup.lookup_limit else { return lineup.upstreams().len() > 0 };
            if timeout(limit, changed).await.is_err() {
                return false;
            }
        }
    }

    /// Whether a first probe may be about to give it a healthy backend, or in a sticky pool this client's own.
    pub(super) fn lacks_proof(&self, head: &Head) -> bool {
        let lineup = self.lineup.load();
        let mut unproven = lineup.upstreams().filter(|it| it.backend.health() == Health::Unproven);
        if !lineup.upstreams().any(|it| it.backend.health() == Health::Up) {
            return unproven.next().is_some();
        }
        lineup.is_sticky
            && unproven.any(|it| lineup.client(head).is_some_and(|client| lineup.is_home(it, client)))
    }

    /// Takes a slot at the best backend, or at one that is due a trial.
    ///
    /// Sick backends are a last resort when there is no other kind, so the first to return is used at once.
    pub(super) fn pick(
        &self,
        now: Instant,
        head: &Head,
        delivery: Delivery,
        is_stream: bool,
        tried: &Tried,
        usage: &Arc<Usage>,
    ) -> Result<Slot, Refusal> {
        let lineup = self.lineup.load();
        let is_harmless = delivery.harmless().is_some();
        let streamer = if is_stream { head.peer.map(|peer| peer.addr) } else { None };
        let can_wait = is_harmless && head.profile.is_background();
        let class = lineup.limits.class(is_harmless, can_wait && !is_stream);
        let is_within_share = self.share_check(&lineup, usage);
        // A backend with plenty of room costs no bookkeeping.
        let is_crowded = |upstream: &Upstream| upstream.is_filled_to(lineup.limits, 1);
        let is_heavy = LazyCell::new(|| usage.is_heavy(head));
        let check = |upstream: &Upstream| {
            let mut limits = lineup.limits;
            if is_crowded(upstream) {
                if *is_heavy {
                    limits = limits.for_heavy();
                }
                if class.is_some_and(|class| upstream.has_room(now, class)) {
                    limits = limits.without_places();
                }
            }
            if !is_within_share(limits, upstream) {
                return Err(Refusal::ROUTE_BUSY);
            }
            upstream.has_place(limits, can_wait, streamer).then_some(()).ok_or(Refusal::BACKEND_BUSY)
        };
        let client = lineup.client(head);
        let admit = |upstream: &Arc<Upstream>| {
            check(upstream)?;
            let tally = if is_crowded(upstream) { usage.tally(head) } else { None };
            Ok(upstream.admit(now, usage, streamer, class).with_tally(tally).with_client(client))
        };
        let is_usable = |upstream: &Upstream| {
            // A refused connection is harmless, but a paused backend would leave a payment in doubt.
            (delivery != Delivery::Keyed || upstream.backend.health() != Health::Failing)
                && (is_harmless || !upstream.backend.condition().is_mute)
                && !is_among(upstream, &tried.unreachable)
                && tried.only.as_ref().is_none_or(|only| Arc::ptr_eq(only, &upstream.backend))
        };
        let has_failed = |upstream: &Upstream| is_among(upstream, &tried.failed);
        if self.has_trials.load(Relaxed)
            && let Some(due) = lineup
                .upstreams()
                .filter(|it| it.backend.health() <= Health::Ejected)
                .filter(|it| client.is_none_or(|client| lineup.is_home(it, client)))
                .find(|it| is_usable(it) && !has_failed(it) && it.backend.take_trial(is_harmless))
            && let Ok(slot) = admit(due)
        {
            return Ok(slot.into_trial());
        }
        match lineup
            .best(self.turn.fetch_add(1, Relaxed), client, is_usable, has_failed, |it| check(it).is_err())
        {
            Some(best) => admit(best),
            None if lineup.upstreams().len() == 0 => Err(Refusal::NO_BACKENDS),
            None => {
                lineup.upstreams().for_each(|upstream| upstream.backend.note_host(head, None));
                Err(Refusal::BACKEND_DOWN)
            }
        }
    }

    pub(super) fn pick_for_hedge(
        &self,
        now: Instant,
        head: &Head,
        first: &Arc<Backend>,
        usage: &Arc<Usage>,
    ) -> Option<Slot> {
        let lineup = self.lineup.load();
        // A backend without the client's session could answer first.
        if lineup.is_sticky {
            return None;
        }
        let is_other = |upstream: &Upstream| !Arc::ptr_eq(first, &upstream.backend);
        let is_within_share = self.share_check(&lineup, usage);
        let has_place = |upstream: &Upstream| {
            is_within_share(lineup.limits, upstream)
                && upstream.has_place(lineup.limits, head.profile.is_background(), None)
        };
        let best =
            lineup.best(self.turn.fetch_add(1, Relaxed), None, is_other, |_| false, |it| !has_place(it))?;
        has_place(best).then(|| best.admit(now, usage, None, None))
    }

    /// Tells whether a route is within its share of a backend. It is taken to have as large a part of that backend's
    /// places as of the pool's.
    fn share_check(&self, lineup: &Lineup, usage: &Usage) -> impl Fn(Limits, &Upstream) -> bool {
        let totals = LazyCell::new(|| {
            let routes = self.usages.lock().values().filter(|usage| usage.strong_count() > 0).count();
            let sum = |count: fn(&Upstream) -> usize| lineup.upstreams().map(|it| count(it)).sum::<usize>();
            (routes, sum(Upstream::taken), sum(Upstream::open))
        });
        move |limits, upstream| {
            if !upstream.is_filled_to(limits, 2) {
                return true;
            }
            let (routes, taken, open) = *totals;
            let fits = |limit, own: &AtomicUsize, taken: usize, all: usize| {
                Places { limit, taken, own: own.load(Relaxed).min(all) * taken / all.max(1) }
                    .are_within_share(routes)
            };
            fits(limits.waiting, &usage.taken, upstream.taken(), taken)
                && fits(limits.open, &usage.open, upstream.open(), open)
        }
    }
}

fn is_among(upstream: &Upstream, backends: &[Arc<Backend>]) -> bool {
    backends.iter().any(|backend| Arc::ptr_eq(backend, &upstream.backend))
}
