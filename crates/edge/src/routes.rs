//! Picks a request's route by host and path prefix.
//!
//! A path is forwarded as it came, and backends differ in how they read it: some decode escapes, merge
//! slashes, drop `;parameters` or ignore case. So the route is chosen by the loosest reading, and the
//! request is refused unless the strictest reading fits that route too. No backend can then take it
//! for a path under another route's rules.
//!
//! Frameworks also drop a format from the end of a path, as in `/pay.json`, or a script from within it, as in
//! `/index.php/pay`. Such paths are common in their own right, so those readings only ever add restrictions.
//!
//! And many backends ignore the host. So a request on a route for many hosts must also be admitted by the routes
//! that it would have had in the same pool under any of them.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;

use futures_util::TryFutureExt;
use http::uri::Authority;
use http::{HeaderName, Method};
use larkwire_server::Allowance;

use crate::admission::Gate;
use crate::backend::{Call, Delivery, Destination, Pool, Relayed, Reply, Upload, Usage};
use crate::canary::{Choice, Split};
use crate::config::{Config, RouteSettings, host_name};
use crate::head::Head;
use crate::metrics::{Metrics, RouteMeter};
use crate::rate_limit::RateLimits;
use crate::refusal::Refusal;
use crate::spool::{Share, Spool};
use crate::users::Users;

/// Stands for the connection of a request that is the edge's own.
pub(crate) const NO_PEER: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);

/// One worker's own copy of the routes, so that no reference count is shared between cores.
#[derive(Default)]
pub(crate) struct Routes {
    all: Vec<Arc<Route>>,
    /// Those that have a `settle_path`.
    settling: Vec<Arc<Route>>,
}

#[repr(align(128))]
pub(crate) struct Route {
    pub(crate) rules: RouteSettings,
    pub(crate) pool: Arc<Pool>,
    usage: Arc<Usage>,
    /// The same route with each canary's pool. Only those in [`Routes`] have any.
    canaries: Vec<Arc<Route>>,
    split: Split,
    /// Its own, and those of the other routes that a request may mean.
    pub(crate) gates: Vec<Gate>,
    /// Who names the user of a payment.
    pub(crate) users: Option<Arc<Users>>,
    pub(crate) meter: Arc<RouteMeter>,
    spool: Arc<Spool>,
}

impl Routes {
    pub(crate) fn new(
        config: &Config,
        pools: &BTreeMap<&str, Arc<Pool>>,
        rate_limits: &RateLimits,
        spool: &Arc<Spool>,
        metrics: &Metrics,
    ) -> Self {
        let routes = config.routes.iter().map(|route| {
            let rules = &route.settings;
            let meter = Arc::new(metrics.route(&rules.name()));
            let gate = Gate {
                requires_key: rules.payments.require_key,
                rate_limit: rules.rate_limit.as_ref().map(|it| rate_limits.of(rules.name(), it)),
                users: route.users.clone(),
            };
            let with_pool = |name: &str, canaries| {
                Arc::new(Route {
                    rules: rules.clone(),
                    pool: pools[name].clone(),
                    usage: pools[name].usage(rules.name()),
                    canaries,
                    split: Split::default(),
                    gates: vec![gate.clone()],
                    users: route.users.clone(),
                    meter: meter.clone(),
                    spool: spool.clone(),
                })
            };
            let canaries = rules.canary.iter().map(|canary| with_pool(canary.pool.as_ref(), Vec::new()));
            with_pool(&route.pool, canaries.collect())
        });
        let mut routes: Vec<_> = routes.collect();
        routes.sort_by_key(|route| Reverse((route.rules.host_rank(), route.rules.path.len())));
        let settling =
            routes.iter().filter(|route| route.rules.payments.settle_path.is_some()).cloned().collect();
        Self { all: routes, settling }
    }

    /// The longest prefix among the routes of this host, or else of the narrowest wildcard that has one, or else of no host.
    ///
    /// The route that it gives has the pool for this request, whose headers `field` looks up.
    pub(crate) fn find<'a>(
        &self,
        method: &Method,
        authority: &Authority,
        path: &str,
        field: impl Fn(&HeaderName) -> Option<&'a [u8]>,
    ) -> Result<Arc<Route>, Refusal> {
        let host = host_name(authority);
        let route = self.find_loosely(host, path)?;
        if !starts_with(path.as_bytes(), route, b"/", <[u8]>::eq) {
            return Err(Refusal::BAD_PATH);
        }
        // Servlet containers drop parameters before they decode, and so with any escaped slash in them.
        let without_parameters = path.contains(';').then(|| without_parameters(path));
        // A gateway before the backend may decode too.
        let unescaped =
            path.contains('%').then(|| String::from_utf8_lossy(&unescape(path.as_bytes())).into_owned());
        let readings = [without_parameters.as_deref(), after_authority(path), unescaped.as_deref()];
        for reading in readings.into_iter().flatten() {
            if !Arc::ptr_eq(route, self.find_loosely(host, reading)?) {
                return Err(Refusal::BAD_PATH);
            }
        }

        let mut lookalikes = Vec::new();
        let mut of_other_hosts = Vec::new();
        for reading in readings.into_iter().flatten().chain([path]) {
            let loose = loosest_reading(reading).ok_or(Refusal::BAD_PATH)?;
            let in_folder = without_script(&loose);
            for meant in after_scripts(&loose).chain(in_folder.as_deref()) {
                if self.is_for_settling(route, meant) {
                    return Err(Refusal::SETTLE_PATH);
                }
                // With a format dropped, and as it stands.
                for ends in [&b"/."[..], b"/"] {
                    lookalikes.extend(self.longest(host, meant, ends).filter(|it| !Arc::ptr_eq(it, route)));
                    of_other_hosts.extend(self.of_narrower_hosts(route, meant, ends));
                }
                drop_repeats(&mut lookalikes);
                drop_repeats(&mut of_other_hosts);
            }
        }

        let mut chosen = route.or_canary(field).clone();
        let mut guards = of_other_hosts;
        guards.retain(|guard| !lookalikes.iter().any(|it| Arc::ptr_eq(it, guard)));
        for other in lookalikes {
            // Whatever follows a script fits a route that this one was carved from.
            let is_carved_out = starts_with(route.rules.path.as_bytes(), other, b"/", <[u8]>::eq);
            match (other.shares_pool_with(route), is_carved_out, other.protects_more_than(route)) {
                (false, true, _) => {}
                (false, false, true) if !method.is_safe() => return Err(Refusal::BAD_PATH),
                (true, true, false) => guards.push(other),
                _ => chosen = Arc::new(chosen.restricted_by(other)),
            }
        }
        guards.retain(|guard| !guard.gates.iter().all(Gate::is_open));
        Ok(if guards.is_empty() { chosen } else { Arc::new(chosen.guarded_by(&guards)) })
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Arc<Route>> {
        self.all.iter()
    }

    pub(crate) fn settling(&self) -> &[Arc<Route>] {
        &self.settling
    }

    /// Whether a backend of `route` may take `path` for a `settle_path`, under any host.
    fn is_for_settling(&self, route: &Route, path: &[u8]) -> bool {
        self.settling.iter().any(|other| {
            let prefix = other.rules.payments.settle_path.as_ref().map_or("", |path| path.prefix());
            has_prefix(path, prefix, b"/.", <[u8]>::eq_ignore_ascii_case) && other.shares_pool_with(route)
        })
    }

    fn find_loosely(&self, host: &str, path: &str) -> Result<&Arc<Route>, Refusal> {
        let loose = loosest_reading(path).ok_or(Refusal::BAD_PATH)?;
        self.longest(host, &loose, b"/").ok_or(Refusal::NO_ROUTE)
    }

    /// The routes in its pool that take `path` away from `route` for some of its hosts.
    fn of_narrower_hosts(&self, route: &Route, path: &[u8], ends: &[u8]) -> Vec<&Arc<Route>> {
        let mut hosts = BTreeSet::new();
        let mut found = Vec::new();
        for other in self.all.iter().take_while(|other| other.rules.host_rank() > route.rules.host_rank()) {
            if let Some(host) = &other.rules.host
                && route.rules.takes_host(host)
                && starts_with(path, other, ends, <[u8]>::eq_ignore_ascii_case)
                // A host's longest prefix comes first.
                && hosts.insert(host.as_str())
                && other.shares_pool_with(route)
            {
                found.push(other);
            }
        }
        found
    }

    fn longest(&self, host: &str, path: &[u8], ends: &[u8]) -> Option<&Arc<Route>> {
        self.all.iter().find(|route| {
            route.rules.takes_host(host) && starts_with(path, route, ends, <[u8]>::eq_ignore_ascii_case)
        })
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

    fn pools(&self) -> impl Iterator<Item = &Arc<Pool>> {
        self.canaries.iter().map(|canary| &canary.pool).chain([&self.pool])
    }

    fn shares_pool_with(&self, other: &Self) -> bool {
        self.pools().any(|own| other.pools().any(|theirs| Arc::ptr_eq(own, theirs)))
    }

    /// The same route, for a request that `others` must admit too.
    fn guarded_by(&self, others: &[&Arc<Self>]) -> Self {
        Self {
            rules: self.rules.clone(),
            pool: self.pool.clone(),
            usage: self.usage.clone(),
            canaries: Vec::new(),
            split: Split::default(),
            gates: self.gates.iter().chain(others.iter().flat_map(|other| &other.gates)).cloned().collect(),
            users: self.users.clone(),
            meter: self.meter.clone(),
            spool: self.spool.clone(),
        }
    }

    /// For a path that may reach the handler of either route: what one demands, and only what both allow.
    fn restricted_by(&self, other: &Arc<Self>) -> Self {
        let mut both = self.guarded_by(&[other]);
        if self.users.is_none() {
            both.users.clone_from(&other.users);
        }
        both.rules.restrict(&other.rules);
        both
    }

    /// Whether it demands something of a payment that `other` does not.
    fn protects_more_than(&self, other: &Self) -> bool {
        self.rules.payments.require_key && !other.rules.payments.require_key
            || self
                .users
                .as_ref()
                .is_some_and(|own| other.users.as_ref().is_none_or(|it| !Arc::ptr_eq(own, it)))
    }
}

fn drop_repeats(routes: &mut Vec<&Arc<Route>>) {
    let mut seen = BTreeSet::new();
    routes.retain(|route| seen.insert(Arc::as_ptr(route)));
}

/// Whether `path` is the route's prefix, or goes on from it with one of `ends`.
fn starts_with(path: &[u8], route: &Route, ends: &[u8], is_same: fn(&[u8], &[u8]) -> bool) -> bool {
    has_prefix(path, &route.rules.path, ends, is_same)
}

fn has_prefix(path: &[u8], prefix: &str, ends: &[u8], is_same: fn(&[u8], &[u8]) -> bool) -> bool {
    let prefix = prefix.as_bytes();
    path.split_at_checked(prefix.len()).is_some_and(|(start, rest)| {
        is_same(start, prefix) && rest.first().is_none_or(|end| ends.contains(end))
    })
}

/// A URL parser takes what follows two slashes, of either kind, for a host (WHATWG URL, "relative slash state").
fn after_authority(path: &str) -> Option<&str> {
    const SLASHES: [char; 2] = ['/', '\\'];
    let authority = path.strip_prefix('/')?.strip_prefix(SLASHES)?.trim_start_matches(SLASHES);
    Some(authority.find(SLASHES).map_or("/", |end| &authority[end..]))
}

/// The path, and what follows each segment of it that names a script (`PATH_INFO` in RFC 3875 section 4.1.5).
fn after_scripts(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    const SCRIPTS: [&[u8]; 3] = [b".php", b".cgi", b".fcgi"];
    let follows_script = |&at: &usize| {
        SCRIPTS.iter().any(|end| path[at.saturating_sub(end.len())..at].eq_ignore_ascii_case(end))
    };
    let starts = memchr::memchr_iter(b'/', path).filter(follows_script);
    [0].into_iter().chain(starts).map(|start| &path[start..])
}

/// The path as it is routed by an app whose script lies in a folder.
fn without_script(path: &[u8]) -> Option<Vec<u8>> {
    let rest = after_scripts(path).nth(1)?;
    let folder = memchr::memrchr(b'/', &path[..path.len() - rest.len()])?;
    Some([&path[..folder], rest].concat())
}

fn without_parameters(path: &str) -> String {
    path.split('/').filter_map(|segment| segment.split(';').next()).collect::<Vec<_>>().join("/")
}

/// `None` if any reading has a dot segment, which a client resolves before sending (RFC 3986 section 5.2.4).
fn loosest_reading(path: &str) -> Option<Cow<'_, [u8]>> {
    let unusual = |pair: &[u8]| matches!(pair, [_, b'%' | b'\\' | b';'] | [b'/', b'/' | b'.']);
    if path.is_ascii() && !path.as_bytes().windows(2).any(unusual) {
        return Some(path.as_bytes().into());
    }
    let decoded = Cow::from(percent_encoding::percent_decode_str(path));
    let mut loose = Vec::with_capacity(decoded.len());
    for segment in loose_segments(&decoded) {
        match segment {
            b"." | b".." => return None,
            name => loose.extend(b"/".iter().chain(name)),
        }
    }
    Some(loose.into())
}

/// Also decodes the escapes that decoding brings out, so it does not matter how often a backend decodes.
pub(crate) fn unescape(text: &[u8]) -> Vec<u8> {
    let mut plain = Vec::with_capacity(text.len());
    for &byte in text {
        plain.push(byte);
        while let Some(escape @ [b'%', high, low]) = plain.last_chunk().copied()
            && high.is_ascii_hexdigit()
            && low.is_ascii_hexdigit()
        {
            plain.truncate(plain.len() - escape.len());
            plain.extend(percent_encoding::percent_decode(&escape));
        }
    }
    plain
}

/// What is left of a decoded path's segments once all that any backend ignores is gone.
pub(crate) fn loose_segments(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    path.split(|byte| b"/\\".contains(byte))
        .map(|segment| trim(segment.split(|byte| b";\0".contains(byte)).next().unwrap_or_default()))
        .filter(|name| !name.is_empty())
}

/// Drops what some language takes for white space, in UTF-8 or else in Latin-1.
fn trim(segment: &[u8]) -> &[u8] {
    let is_space = |it: char| it.is_whitespace() || it.is_control() || it == '\u{feff}';
    if let Ok(text) = str::from_utf8(segment) {
        return text.trim_matches(is_space).as_bytes();
    }
    let is_kept = |&byte: &u8| !is_space(byte.into());
    let start = segment.iter().position(is_kept).unwrap_or(0);
    &segment[start..segment.iter().rposition(is_kept).map_or(0, |last| last + 1)]
}
