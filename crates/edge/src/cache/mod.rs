//! A shared cache in memory (RFC 9111), for the routes that ask for one.
//!
//! Four rules keep one caller's response from another, and a cut or outdated one from all:
//!
//! - Nothing is stored without a `Policy`, which a response has only if its backend marks it as shareable, or its
//!   route's settings say that it need not.
//! - Nothing is stored before its framed end (`fetch`, `fill`).
//! - No later request gets what a fetch brought that began before its resource's last change had ended (`rights`).
//! - A response reaches a second request only through the store, whether or not that request waited for it, and
//!   whether it is a client's or a neighbour's (`city`).
//!
//! `journal/cache.md` has the reasons for the rest.

mod areas;
mod changes;
mod city;
mod directives;
mod echo;
mod entry;
mod errand;
mod fetch;
mod fill;
mod index;
mod key;
mod packings;
mod policy;
mod purge_list;
mod purges;
mod reach;
mod record;
mod rights;
mod room;
mod snapshot;
mod store;
mod terms;
mod unsettled;
mod wish;
mod write;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::Method;
use http_body::Body as _;
use larkwire_runtime::Body;
use larkwire_runtime::directory::file::Address;
use larkwire_runtime::safeguard::Safeguard;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use self::areas::Writes;
use self::city::{Borrowed, City, Origin};
use self::entry::Entry;
use self::fetch::{Fetch, Fetched, is_failure};
use self::key::Key;
pub(crate) use self::key::Scope;
use self::policy::Ground;
use self::purge_list::PurgeList;
pub(crate) use self::purge_list::{check_purge_list, host_name as purged_host, is_prefix};
use self::rights::{Ending, Source};
pub(crate) use self::snapshot::Bars;
use self::store::{Found, Store, Ticket, Turn};
use self::wish::{Extent, Wish};
use self::write::Unsent;
pub(crate) use self::write::Write;
use crate::cache_outcome::{Counts, Outcome};
use crate::compress::{self, Compressor, Effort};
use crate::config::Config;
use crate::fields;
use crate::head::Head;
use crate::metrics::{BackendMeters, Snapshot};
use crate::narrow::{cut, narrow};
use crate::outgoing::{Outgoing, Told};
use crate::refusal::Refusal;
use crate::routes::Route;

/// How long a request waits, in all, for the purge list and others' fetches before it makes its own. What it waits for may be another caller's long poll.
const WAIT_LIMIT: Duration = Duration::from_secs(5);

/// One worker's way to the edge's cache.
#[derive(Clone)]
pub(crate) struct Cache {
    store: Arc<Store>,
    writes: Arc<Writes>,
    purge_list: Arc<PurgeList>,
    city: Arc<City>,
    compressor: Compressor,
    counts: Arc<[Counts]>,
    runtime: Handle,
    worker: usize,
}

/// What the cache makes of a request at first sight.
pub(crate) enum Lookup {
    Answered(Outgoing),
    /// Go on with [`Cache::fetch`].
    Missed(Miss),
}

/// Shows that a request has been looked up.
pub(crate) struct Miss(Next);

enum Next {
    Bypass,
    /// The store has not been searched, since it may hold what has been purged.
    CatchUp(Wish),
    Fetch(Wish),
}

/// A request that the cache may answer.
#[derive(Clone, Copy)]
struct Asked<'a> {
    head: &'a Head,
    route: &'a Arc<Route>,
    wish: Wish,
}

/// A response that may answer a request, and why.
struct Usable {
    entry: Arc<Entry>,
    age: Duration,
    outcome: Outcome,
}

/// Where a request stands once it waits for others no more.
enum Waited {
    Served(Usable),
    MustFetch(Ticket),
}

impl Cache {
    pub(crate) fn new(budget: usize, workers: usize) -> Self {
        let store = Store::new(budget);
        Self {
            purge_list: PurgeList::new(store.clone()).into(),
            store,
            writes: Arc::default(),
            city: City::new(budget, workers).into(),
            compressor: Compressor::new(workers),
            counts: (0..workers).map(|_| Counts::default()).collect(),
            runtime: Handle::current(),
            worker: 0,
        }
    }

    pub(crate) fn for_worker(&self, worker: usize) -> Self {
        Self { worker, ..self.clone() }
    }

    pub(crate) fn compressor(&self) -> &Compressor {
        &self.compressor
    }

    /// Whether a request is one for [`Self::look_up`].
    pub(crate) fn covers(head: &Head, route: &Route) -> bool {
        route.rules.caching.cache
            && matches!(head.method, Method::GET | Method::HEAD)
            && head.has_safe_methods()
    }

    pub(crate) fn look_up(&self, head: &Head, body: &Body, route: &Arc<Route>) -> Lookup {
        debug_assert!(Self::covers(head, route));
        let wish = if body.is_end_stream() { Wish::of(head, &route.rules.caching) } else { None };
        let next = match wish {
            None => Next::Bypass,
            Some(wish) if !self.purge_list.allows_hit() => Next::CatchUp(wish),
            Some(wish) => match self.hit(Asked { head, route, wish }) {
                Some(response) => return Lookup::Answered(response),
                None => Next::Fetch(wish),
            },
        };
        Lookup::Missed(Miss(next))
    }

    /// Answers a request that missed. `forward` sends it to a backend as it came, and is run only if that is needed.
    pub(crate) async fn fetch(
        &self,
        Miss(next): Miss,
        head: &Head,
        route: &Arc<Route>,
        forward: impl AsyncFnOnce() -> Told,
    ) -> Told {
        let came = Instant::now();
        if let Next::CatchUp(wish) = next {
            Box::pin(self.purge_list.caught_up()).await;
            if let Some(response) = self.hit(Asked { head, route, wish }) {
                return Ok(response);
            }
        }
        let wish = match next {
            Next::CatchUp(wish) | Next::Fetch(wish) if head.method == Method::GET => wish,
            _ => return self.forwarded(forward().await, Outcome::Bypass),
        };
        let wish = Wish { came: Some(came), ..wish };
        let asked = Asked { head, route, wish };
        let deadline = came + WAIT_LIMIT;
        let mut lent = None;
        let mut origin = Origin::Unasked;
        if self.city.is_sharing(self.worker) {
            (lent, origin) = match Box::pin(self.borrow(asked, deadline)).await {
                Borrowed::Served(usable) => return Ok(self.serve(asked, usable)),
                Borrowed::Stale(entry) => (Some(entry), Origin::MayHaveRunIt),
                Borrowed::Nothing(origin) => (None, origin),
            };
        }
        let ticket = match self.wait_for_others(asked, Source::Origin, deadline).await {
            Waited::Served(usable) => return Ok(self.serve(asked, usable)),
            Waited::MustFetch(ticket) => ticket,
        };
        let answer = match errand::run(ticket, head, wish.extent, route).await {
            Ok(Fetched::Confirmed { entry, own_fields }) => {
                let age = entry.policy().age_after(Duration::ZERO);
                let mut response = entry.respond(head, Extent::Whole, Some(age));
                fields::update(response.head.edit(), &own_fields);
                let response = self.compressed(asked, &entry, narrow(head, response));
                return Ok(self.label(response, Outcome::Revalidated));
            }
            Ok(Fetched::New(entry)) => {
                Ok(self.compressed(asked, &entry, entry.respond(head, wish.extent, None)))
            }
            Ok(Fetched::Passed(response)) => Ok(response),
            // It may never be stored, and then only its backend could say that the client has it already.
            Ok(Fetched::Widened(response)) => Ok(cut(head, response, self.store.most_body_bytes() as u64)),
            Ok(Fetched::Unfit) => forward().await,
            Err(refusal) => Err(refusal),
        };
        let has_failed = answer.as_ref().map_or(true, |it| is_failure(it.head.status()));
        if has_failed
            && let Some(entry) = lent.or_else(|| self.store.find(head, route).1.into_response())
            && let Some(age) = entry.age_if_usable(&wish, Ground::Error)
        {
            return Ok(self.serve(asked, Usable { entry, age, outcome: Outcome::StaleIfError }));
        }
        let may_have_run = origin == Origin::MayHaveRunIt && Safeguard::LoanMayRun.holds();
        let answer = answer
            .map_err(|it| if may_have_run && it.says_unprocessed() { Refusal::BACKEND_FAILED } else { it });
        self.forwarded(answer, Outcome::Miss)
    }

    /// To be called before any request has these settings.
    pub(crate) fn set_routes(&self, config: &Config) {
        self.writes.set_routes(config.prefix_routes());
        let gained = self.store.reach().set_routes(config.routes.iter().map(|route| &route.settings));
        for scope in &gained {
            self.writes.note_purge(scope.clone());
        }
        self.store.purge_and_sweep(gained, &self.runtime);
    }

    /// Follows the `purge_list` of `config` from now on, or none.
    pub(crate) fn follow_purges(&self, config: &Config) {
        self.purge_list.follow(config, Bytes::new());
    }

    /// Shares with the `neighbours` that the directory gives from now on, if `config` says so.
    pub(crate) fn share(
        &self,
        config: &Config,
        neighbours: watch::Receiver<Vec<Address>>,
        meters: &Arc<BackendMeters>,
    ) {
        self.store.remember_changes(config.fleet.is_some());
        self.city.follow(config, neighbours, meters);
    }

    /// To be called as a write's head arrives, so that a take-over lets it finish however long its body takes.
    pub(crate) fn begin_write(&self, head: &Head, route: &Route) -> Result<Unsent, Refusal> {
        Unsent::new(&self.store, &self.writes, head, route).ok_or(Refusal::EDGE_REPLACED)
    }

    /// Removes the responses in `scope`, and returns how many there were. `None` means that a new edge has the cache.
    pub(crate) async fn purge(&self, scope: Scope) -> Option<usize> {
        let store = self.store.clone();
        let purge = store.purge(vec![scope.clone()]);
        let is_heeded = self.writes.note_purge(scope);
        let count = tokio::task::spawn_blocking(move || store.sweep(&purge)).await;
        is_heeded.then_some(count.expect("a sweep does not panic"))
    }

    pub(crate) fn report(&self, snapshot: &Snapshot) {
        self.purge_list.report(snapshot);
        self.city.report(snapshot);
        let room = self.store.room();
        snapshot.gauge("larkwire_cache_bytes", "What the cache's responses take", room.used() as f64);
        snapshot.gauge("larkwire_cache_budget_bytes", "The most that they may take", room.budget() as f64);
        snapshot.gauge(
            "larkwire_cache_waiting",
            "Requests that wait for a shared fetch",
            self.store.waiting() as f64,
        );
        let requests =
            snapshot.counters("larkwire_cache_requests_total", "Reads on cached routes", &["outcome"]);
        for outcome in Outcome::ALL {
            let count = self.counts.iter().map(|counts| counts.get(outcome)).sum();
            requests.with_label_values(&[outcome.label()]).inc_by(count);
        }
    }

    fn hit(&self, asked: Asked<'_>) -> Option<Outgoing> {
        Some(self.serve(asked, self.search(asked, Outcome::Hit, Source::Neighbour).ok()?))
    }

    /// Finds an answer in the store, or says what that holds instead. A fresh response counts as `outcome`.
    ///
    /// If the request may yet ask a neighbour, a stale copy is left for its owner to renew.
    fn search(&self, asked: Asked<'_>, outcome: Outcome, next: Source) -> Result<Usable, (Key, Found)> {
        let Asked { head, route, wish } = asked;
        let (key, entry) = match self.store.find(head, route) {
            (key, Found::Response(entry)) => (key, entry),
            missed => return Err(missed),
        };
        if let Some(age) = entry.age_if_usable(&wish, Ground::Fresh) {
            return Ok(Usable { entry, age, outcome });
        }
        let is_copy = next == Source::Neighbour && self.city.has_owner_of(&key, self.worker);
        let age = match entry.age_if_usable(&wish, Ground::Revalidating) {
            Some(age) if !is_copy => age,
            _ => return Err((key, Found::Response(entry))),
        };
        if let Turn::Lead(ticket) = self.store.join(&key, Source::Origin) {
            errand::run_behind(Fetch::new(ticket, head, wish.extent, route.clone()));
        }
        Ok(Usable { entry, age, outcome: Outcome::StaleWhileRevalidate })
    }

    /// When a fetch ends with nothing for those who wait, one of them leads the next.
    async fn wait_for_others(&self, asked: Asked<'_>, source: Source, deadline: Instant) -> Waited {
        let mut waited_in_vain = None;
        let mut ending = Ending::NotNow;
        let mut lead = None;
        loop {
            // The leader looks again too, since another worker's fetch may have ended just before its own began.
            let (key, found) = match self.search(asked, Outcome::Collapsed, source) {
                Ok(usable) => return Waited::Served(usable),
                Err(missed) => missed,
            };
            if let Some(ticket) = lead.take().filter(|ticket: &Ticket| ticket.is_for(&key)) {
                return Waited::MustFetch(ticket);
            }
            if ending == Ending::Failed
                && let Found::Response(entry) = &found
                && let Some(age) = entry.age_if_usable(&asked.wish, Ground::Error)
            {
                return Waited::Served(Usable { entry: entry.clone(), age, outcome: Outcome::StaleIfError });
            }
            let is_out_of_time = Instant::now() >= deadline;
            if !asked.gains_by_waiting(&found) || waited_in_vain.as_ref() == Some(&key) || is_out_of_time {
                let mut ticket = self.store.begin_alone(&key);
                if ending == Ending::Unlent || is_out_of_time {
                    ticket.last_change = None;
                }
                return Waited::MustFetch(ticket);
            }
            match self.store.join(&key, source) {
                Turn::Lead(ticket) => lead = Some(ticket),
                Turn::Wait(interest) => {
                    ending = timeout_at(deadline, interest.ended()).await.unwrap_or(Ending::NotNow);
                    // An owner shares its own fetches, so nothing is gained by asking it in turns.
                    if ending == Ending::Settled || source == Source::Neighbour {
                        waited_in_vain = Some(key);
                    }
                }
            }
        }
    }

    fn serve(&self, asked: Asked<'_>, Usable { entry, age, outcome }: Usable) -> Outgoing {
        let response = entry.respond(asked.head, asked.wish.extent, Some(age));
        self.label(self.compressed(asked, &entry, response), outcome)
    }

    /// Gives a `response` that was made of `entry` the body's compressed form, if its client is to have one.
    fn compressed(
        &self,
        Asked { head, route, .. }: Asked<'_>,
        entry: &Entry,
        mut response: Outgoing,
    ) -> Outgoing {
        let Some(offer) = &head.offer else { return response };
        let length = Some(entry.body().len() as u64);
        let Some(coding) = compress::choose(offer, &mut response.head, length, Effort::Thorough) else {
            return response;
        };
        debug_assert_eq!(response.body.size_hint().exact(), length, "only a whole body is compressed");
        let have_grown = || {
            let store = self.store.clone();
            let (key, _) = store.find(head, route);
            move || store.reweigh(key)
        };
        let room = self.store.room();
        if let Some(packed) = entry.packings().get(coding, entry.body(), &self.compressor, room, have_grown) {
            compress::label(&mut response.head, coding, packed.as_bytes().map(|whole| whole.len()));
            response.body = packed;
        }
        response
    }

    fn forwarded(&self, answer: Told, outcome: Outcome) -> Told {
        answer
            .map(|response| self.label(response, outcome))
            .inspect_err(|_| self.counts[self.worker].add(outcome))
    }

    fn label(&self, mut response: Outgoing, outcome: Outcome) -> Outgoing {
        self.counts[self.worker].add(outcome);
        response.head.push(outcome.status());
        response.cache = Some(outcome);
        response
    }
}

impl Asked<'_> {
    /// Whether the next response is likely to serve it, to judge by the last.
    fn gains_by_waiting(&self, found: &Found) -> bool {
        !self.wish.max_age.is_zero()
            && match found {
                Found::Nothing | Found::Storable => true,
                Found::Response(entry) if entry.is_provisional() && self.wish.came.is_none() => false,
                Found::Response(entry) => entry.policy().serves_others(),
                Found::Unshared => false,
            }
    }
}
