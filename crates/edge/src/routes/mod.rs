//! The routes as a worker uses them, with their pools and gates. [`table`] chooses among them.

mod explain;
#[cfg(test)]
mod properties;
#[cfg(test)]
mod weakest_way;

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;

use futures_util::TryFutureExt;
use http::uri::Authority;
use http::{HeaderName, Method};
use larkwire_server::Allowance;
use parking_lot::Mutex;

use crate::admission::{self, Gate};
use crate::backend::{Call, Delivery, Destination, Pool, Relayed, Reply, Upload, Usage};
use crate::canary::{Choice, Split};
use crate::config::entries::table_of;
use crate::config::table::{self, Fault, Say, Table};
use crate::config::{Changed, Config, Editable, PoolConfig, RouteSettings, host_name};
use crate::head::Head;
use crate::metrics::{Metrics, RouteMeter};
use crate::rate_limit::RateLimits;
use crate::refusal::Refusal;
use crate::spool::{Share, Spool};
use crate::steps::Steps;
use crate::users::Users;

/// Stands for the connection of a request that is the edge's own.
pub(crate) const NO_PEER: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);

/// Odd paths can bring many routes together.
const MOST_COMBINED: usize = 1024;

/// One worker's own copy of the routes, so that no reference count is shared between cores.
#[derive(Default)]
pub(crate) struct Routes {
    table: Table,
    all: Vec<Arc<Route>>,
    /// Those that have a `settle_path`, with each of their pools.
    settling: Vec<Arc<Route>>,
    /// Those that were made for paths in which several routes have a say, by the chosen route or canary and the others.
    combined: Mutex<HashMap<(usize, table::Choice), Arc<Route>>>,
}

#[repr(align(128))]
pub(crate) struct Route {
    pub(crate) rules: RouteSettings,
    pub(crate) pool: Arc<Pool>,
    /// Its pool, and whatever else decides the response to a URL. Stored responses are kept apart by it.
    pub(crate) origin: Arc<str>,
    usage: Arc<Usage>,
    /// The same route with each canary's pool. Only those in [`Routes`] have any.
    canaries: Vec<Arc<Route>>,
    split: Split,
    /// Its own, and those of the other routes that a request may mean.
    pub(crate) gates: Vec<Gate>,
    /// Who names the user of a payment.
    pub(crate) users: Option<Arc<Users>>,
    /// Absent if it changes nothing, as most routes do.
    pub(crate) steps: Option<Arc<Steps>>,
    /// Present if its payments are settled through another route: see [`Self::for_payments`].
    settled_by: Option<Arc<Route>>,
    pub(crate) meter: Arc<RouteMeter>,
    spool: Arc<Spool>,
}

impl Routes {
    pub(crate) fn new(
        config: &Config,
        pools: &BTreeMap<&str, Arc<Pool>>,
        users: &[Option<Arc<Users>>],
        rate_limits: &RateLimits,
        spool: &Arc<Spool>,
        metrics: &Metrics,
    ) -> Self {
        let claim_headers = config.claim_headers();
        let no_pool = Arc::new(Pool::empty());
        let routes = config.routes.iter().zip(users).map(|(route, users)| {
            let rules = &route.settings;
            let meter = Arc::new(metrics.route(&rules.name(), config.settings.metrics_header.as_deref()));
            let gate = Gate {
                requires_key: rules.payments.require_key,
                rate_limit: rules.rate_limit.as_ref().map(|it| rate_limits.of(rules.name(), it)),
                users: users.clone(),
                secrets: route.secrets.clone(),
                allow_from: rules.steps.allow_from.clone(),
                deny_from: rules.steps.deny_from.clone(),
                request_headers: rules.steps.request_headers.clone(),
                methods: rules.steps.methods.clone(),
            };
            let steps = Steps::new(config, route, &claim_headers).map(Arc::new);
            let with_pool = |pool: &Arc<Pool>, canaries| {
                Arc::new(Route {
                    rules: rules.clone(),
                    pool: pool.clone(),
                    origin: origin(config, pool, rules).into(),
                    usage: pool.usage(rules.name()),
                    canaries,
                    split: Split::default(),
                    gates: vec![gate.clone()],
                    users: users.clone(),
                    steps: steps.clone(),
                    settled_by: None,
                    meter: meter.clone(),
                    spool: spool.clone(),
                })
            };
            let canaries = rules
                .canary
                .iter()
                .map(|canary| with_pool(&pools[canary.pool.as_ref().as_str()], Vec::new()));
            with_pool(route.pool.as_deref().map_or(&no_pool, |name| &pools[name]), canaries.collect())
        });
        let routes: Vec<_> = routes.collect();
        let settling = routes.iter().filter(|route| route.rules.payments.settle_path.is_some());
        let settling =
            settling.flat_map(|route| [route].into_iter().chain(&route.canaries)).cloned().collect();
        Self { table: table_of(config), all: routes, settling, combined: Mutex::default() }
    }

    /// The route that it gives has the pool for this request, whose headers `field` looks up.
    pub(crate) fn find<'a>(
        &self,
        method: &Method,
        authority: &Authority,
        path: &str,
        field: impl Fn(&HeaderName) -> Option<&'a [u8]>,
    ) -> Result<Arc<Route>, Refusal> {
        let choice = self.table.choose(host_name(authority), path, !method.is_safe())?;
        let chosen = self.all[choice.route].or_canary(field);
        let adds_nothing = |&(id, say): &(usize, Say)| {
            matches!(say, Say::Guard | Say::Twin) && self.all[id].gates.iter().all(Gate::is_open)
        };
        if choice.others.iter().all(adds_nothing) {
            return Ok(chosen.clone());
        }
        let mut combined = self.combined.lock();
        if combined.len() == MOST_COMBINED {
            combined.clear();
        }
        let known = combined.entry((Arc::as_ptr(chosen).addr(), choice));
        Ok(known.or_insert_with_key(|(_, choice)| Arc::new(self.combine(chosen, choice))).clone())
    }

    /// `chosen`, under the rules of the other routes that have a say.
    fn combine(&self, chosen: &Route, choice: &table::Choice) -> Route {
        let mut route = chosen.alone();
        let mut settles_as_owner = false;
        for &(id, say) in &choice.others {
            let other = &self.all[id];
            route.rules.meet(&other.rules, say, &mut Changed::default());
            settles_as_owner |= say == Say::Owner && route.rules.asks_as(&other.rules);
            route.gates.extend_from_slice(&other.gates);
            if route.users.is_none() {
                route.users.clone_from(&other.users);
            }
        }
        if let Some(&(id, Say::Owner)) = choice.others.first()
            && route.rules.payments.settle_path.is_some()
            && settles_as_owner
        {
            let owner = &self.all[id];
            let mut settling = route.alone();
            settling.rules.host.clone_from(&owner.rules.host);
            settling.rules.path.clone_from(&owner.rules.path);
            route.settled_by = Some(Arc::new(settling));
        }
        route
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Arc<Route>> {
        self.all.iter()
    }

    /// The cached routes of this name, with each of their pools.
    pub(crate) fn cached(&self, name: &str) -> Vec<Arc<Route>> {
        let named = self.all.iter().filter(|route| route.rules.caching.cache && route.rules.name() == name);
        named.flat_map(|route| [route].into_iter().chain(&route.canaries)).cloned().collect()
    }

    pub(crate) fn settling(&self) -> &[Arc<Route>] {
        &self.settling
    }
}

/// A pool's `host` and `server_name` choose among the sites at its backends.
fn origin(config: &Config, pool: &Pool, rules: &RouteSettings) -> String {
    let mut origin = format!("{}{}", pool.name, rules.steps.digest());
    if let Some(PoolConfig { settings, .. }) = config.pools.get(&pool.name) {
        origin.extend(settings.host.iter().map(|host| format!(" host={}", **host)));
        origin.extend(settings.server_name.iter().map(|name| format!(" server_name={}", **name)));
    }
    origin
}

impl From<Fault> for Refusal {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::NoRoute => Self::NO_ROUTE,
            Fault::BadPath => Self::BAD_PATH,
            Fault::SettlePath => Self::SETTLE_PATH,
            Fault::ClosedPath => Self::CLOSED_PATH,
        }
    }
}

impl Destination for Route {
    fn pool(&self) -> &Arc<Pool> {
        &self.pool
    }

    fn rules(&self) -> &RouteSettings {
        &self.rules
    }

    fn usage(&self) -> &Arc<Usage> {
        &self.usage
    }

    fn share(&self, head: &Head) -> Share {
        self.share(head)
    }
}

impl Route {
    /// Sends a request to one of its backends: see [`Call`].
    pub(crate) fn exchange<'a>(
        &'a self,
        head: &'a Head,
        upload: Upload,
        delivery: Delivery,
    ) -> impl Future<Output = Result<Reply, Refusal>> {
        Call::run(head, self, upload, delivery)
    }

    /// The same, in the types of the `http` crate.
    pub(crate) fn send<'a>(
        &'a self,
        head: &'a Head,
        upload: Upload,
        delivery: Delivery,
    ) -> impl Future<Output = Result<Relayed, Refusal>> {
        self.exchange(head, upload, delivery).map_ok(Relayed::from)
    }

    /// The route of a payment whose head is ready for its backend. Claims are swept and voids are believed by a route's
    /// name. So if it has another route's `settle_path`, and asks as that route does, it has that route's name.
    pub(crate) fn for_payments(self: &Arc<Self>) -> &Arc<Self> {
        self.settled_by.as_ref().unwrap_or(self)
    }

    /// The names that a client may not put in its trailers, which some backends read as headers.
    pub(crate) fn barred_trailers(&self) -> Vec<Editable> {
        let claims = self.steps.iter().flat_map(|steps| steps.claim_headers());
        admission::barred_headers(&self.gates).chain(claims).cloned().collect()
    }

    /// The memory and disk that a client's request may keep bodies in.
    pub(crate) fn share(&self, head: &Head) -> Share {
        self.share_of(head.peer.map_or(NO_PEER, |peer| peer.addr), head.allowance.clone())
    }

    pub(crate) fn share_of(&self, peer: SocketAddr, allowance: Option<Allowance>) -> Share {
        Share::new(self.spool.clone(), peer, allowance)
    }

    /// A canary with no healthy backend gets only the requests that ask for it.
    fn or_canary<'a>(self: &Arc<Self>, field: impl Fn(&HeaderName) -> Option<&'a [u8]>) -> &Arc<Self> {
        if self.canaries.is_empty() {
            return self;
        }
        match self.split.choose(&self.rules, field) {
            Some(Choice::ByHeader(index)) => &self.canaries[index],
            Some(Choice::ByShare(index))
                if self.canaries[index].pool.has_healthy() || !self.pool.has_healthy() =>
            {
                &self.canaries[index]
            }
            Some(Choice::ByShare(_)) | None => self,
        }
    }

    /// A copy with no canaries.
    fn alone(&self) -> Self {
        Self {
            rules: self.rules.clone(),
            pool: self.pool.clone(),
            origin: self.origin.clone(),
            usage: self.usage.clone(),
            canaries: Vec::new(),
            split: Split::default(),
            gates: self.gates.clone(),
            users: self.users.clone(),
            steps: self.steps.clone(),
            settled_by: None,
            meter: self.meter.clone(),
            spool: self.spool.clone(),
        }
    }
}
