//! Picks a request's route by host and path prefix.
//!
//! A path is forwarded as it came, but for its prefix, and backends differ in how they read it: some decode escapes, merge
//! slashes, drop `;parameters` or ignore case. So the route is chosen by the loosest reading, and the
//! request is refused unless the strictest reading fits that route too. No backend can then take it
//! for a path under another route's rules.
//!
//! Frameworks also drop a format from the end of a path, as in `/pay.json`, or a script from within it, as in
//! `/index.php/pay`. Such paths are common in their own right, so those readings only ever add restrictions.
//!
//! And many backends ignore the host. So in a request on a route for many hosts, the routes that it would have had in the
//! same pool under any other host have a say too.
//!
//! A route that rewrites its prefix is a second way to a path. So the path that a backend gets must also be admitted by
//! the routes that own it in the same pool: the one that would forward it unchanged, and those that rewrite to a part of it.
//!
//! A route that answers with an error closes its path, and the path that the route around it would have rewritten that to.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::BTreeSet;

use larkwire_runtime::safeguard::Safeguard;

use crate::config::Hosts;
use crate::paths::{
    after_authority, after_scripts, has_prefix, loosest_reading, other_readings, rewrite, without_script,
};

/// Where a prefix may end: with a format dropped, and as it stands.
const ENDS: [&[u8]; 2] = [b"/.", b"/"];

/// The routes, as far as they bear on each other. Each is known by its place in the list that this was made from.
#[derive(Default)]
pub(crate) struct Table {
    /// In the order in which they are tried.
    by_prefix: Vec<Entry>,
    exact: Vec<Entry>,
    /// The places in `by_prefix` of those that have a `settle_path`.
    settling: Vec<usize>,
    /// The same for those that rewrite.
    rewriting: Vec<usize>,
    has_closed: bool,
    /// The exact paths that are closed, with no slash at their end.
    closed_exactly: Vec<Entry>,
    /// The closed paths that lie under a rewriting route, as its backends would get them.
    closed_behind: Vec<Entry>,
}

#[derive(Clone, Debug)]
pub(crate) struct Entry {
    pub(crate) id: usize,
    pub(crate) host: Option<Hosts>,
    /// A prefix with no slash at its end, unless it `is_exact`.
    pub(crate) path: String,
    pub(crate) is_exact: bool,
    pub(crate) action: Action,
    /// Its own, and its canaries'.
    pub(crate) pools: Vec<usize>,
    pub(crate) settle_prefix: Option<String>,
    pub(crate) requires_key: bool,
    pub(crate) has_users: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Action {
    Forward,
    /// Forwards with this prefix in place of its own.
    Rewrite(String),
    Answer,
    Files,
    /// Answers with an error, which keeps requests from that path.
    Close,
}

/// The routes that have a say in a request. None is named twice.
#[derive(Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Choice {
    pub(crate) route: usize,
    /// The request must pass the guards of each. If one is its owner, that is the first.
    pub(crate) others: Vec<(usize, Say)>,
}

/// What another route decides about a request, besides its guards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Say {
    /// The request is sure to reach one of its handlers. It gets that route's terms for payments, and otherwise the safer ones.
    Owner,
    /// The request may reach a handler of either route. It gets the safer of their terms.
    Lookalike,
    /// Both routes take all of a backend's paths. If this one checks callers, a response may be one caller's own.
    Twin,
    /// It takes more paths than the request's route, whose terms are thus the more exact ones.
    Guard,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Fault {
    NoRoute,
    BadPath,
    SettlePath,
    ClosedPath,
}

impl Table {
    pub(crate) fn new(entries: impl IntoIterator<Item = Entry>) -> Self {
        let mut entries = Vec::from_iter(entries);
        entries.sort_by_key(|entry| Reverse((entry.host_rank(), entry.path.len())));
        let (exact, by_prefix): (Vec<_>, Vec<_>) = entries.into_iter().partition(|entry| entry.is_exact);
        let closed_exactly = exact.iter().filter(|entry| entry.action == Action::Close);
        let mut table = Self {
            closed_exactly: closed_exactly.map(|entry| entry.at(entry.path.as_bytes())).collect(),
            closed_behind: Vec::new(),
            settling: (0..by_prefix.len()).filter(|&at| by_prefix[at].settle_prefix.is_some()).collect(),
            rewriting: (0..by_prefix.len())
                .filter(|&at| matches!(by_prefix[at].action, Action::Rewrite(_)))
                .collect(),
            has_closed: by_prefix.iter().any(|entry| entry.action == Action::Close),
            by_prefix,
            exact,
        };
        let all = table.by_prefix.iter().chain(&table.closed_exactly);
        table.closed_behind = all.filter_map(|entry| table.closed_behind_a_rewrite(entry)).collect();
        table
    }

    /// What `entry` closes at the backends of the route around it, if that one rewrites.
    fn closed_behind_a_rewrite(&self, entry: &Entry) -> Option<Entry> {
        let catches_all = entry.path.is_empty() && !entry.is_exact;
        if entry.action != Action::Close || catches_all {
            return None;
        }
        let host = entry.host.as_ref().map_or("", |host| host.as_str());
        let outer = self.longest(host, entry.path.as_bytes(), b"/", Entry::forwards)?;
        let Action::Rewrite(prefix) = &outer.action else { return None };
        let path = rewrite(entry.path.as_bytes(), outer.path.len(), prefix);
        outer.shares_pool_with(entry).then(|| Entry { pools: outer.pools.clone(), ..entry.at(&path) })
    }

    /// The longest prefix among the routes of this host, or else of the narrowest wildcard that has one, or else of no host.
    pub(crate) fn choose(&self, host: &str, path: &str, is_write: bool) -> Result<Choice, Fault> {
        let path = path.as_bytes();
        let readings = other_readings(path).ok_or(Fault::BadPath)?;
        let found = self.only_route(host, path, &readings, |_| true);
        if let Some(exact) = self.exact.iter().find(|it| it.path.as_bytes() == path && it.takes_host(host))
            && !matches!(found, Ok(Some(route)) if route.host_rank() > exact.host_rank())
        {
            return Ok(Choice::only(exact));
        }
        let route = found?.ok_or(Fault::NoRoute)?;
        if route.action == Action::Files && Safeguard::ClosedFile.holds() {
            self.check_file_is_open(route, host, path)?;
        }
        if !route.forwards() {
            return Ok(Choice::only(route));
        }

        let mut lookalikes = Vec::new();
        let mut reached = Vec::new();
        for_each_meaning(readings.iter().map(|it| &**it).chain([path]), |meant| {
            self.check_exact_spelling(route, host, meant)?;
            if route.action == Action::Forward {
                self.check_settling(route, meant)?;
                self.check_open_at_backend(route, &route.path, host, meant)?;
                add_others(&mut reached, route, self.rewriting_to_parts(route, &route.path, host, meant));
            }
            for ends in ENDS {
                self.check_open(route, &route.path, host, path, meant, ends)?;
                let lookalike = self.longest(host, meant, ends, Entry::forwards);
                add_others(&mut lookalikes, route, lookalike);
                add_others(
                    &mut reached,
                    route,
                    self.of_other_hosts(route, path, meant, ends, Entry::forwards),
                );
                // Another host may rewrite this path, and so hide the route that owns it at the backend.
                if route.action == Action::Forward && !self.rewriting.is_empty() {
                    add_others(
                        &mut reached,
                        route,
                        self.of_other_hosts(route, path, meant, ends, Entry::is_direct),
                    );
                }
            }
            Ok(())
        })?;
        let mut others = Vec::new();
        for other in lookalikes {
            // Whatever follows a script fits a route that this one was carved from.
            let is_carved_out = has_prefix(route.path.as_bytes(), &other.path, b"/", <[u8]>::eq);
            match (other.shares_pool_with(route), is_carved_out, other.protects_more_than(route)) {
                (false, true, _) => {}
                (false, false, true) if is_write => return Err(Fault::BadPath),
                (true, true, false) => others.push((other.id, Say::Guard)),
                _ => others.push((other.id, Say::Lookalike)),
            }
        }
        let mut sent = Cow::Borrowed(path);
        if let Action::Rewrite(prefix) = &route.action {
            sent = rewrite(path, route.path.len(), prefix).into();
            add_others(&mut reached, route, self.reached_by_rewrite(route, prefix, host, &sent)?);
        }
        if Safeguard::OwnersGuards.holds() {
            others.extend(says(route, &reached, host, &sent));
        }
        if others.len() > 1 {
            // A route that has two says keeps the greater.
            others.sort_unstable();
            others.dedup_by_key(|(id, _)| *id);
            others.sort_by_key(|(_, say)| *say);
        }
        Ok(Choice { route: route.id, others })
    }

    /// The routes whose handlers may get `path`, to which `route` has given `prefix`.
    fn reached_by_rewrite(
        &self,
        route: &Entry,
        prefix: &str,
        host: &str,
        path: &[u8],
    ) -> Result<Vec<&Entry>, Fault> {
        if after_authority(path).is_some() {
            return Err(Fault::BadPath);
        }
        let is_direct = |other: &Entry| other.action == Action::Forward && other.shares_pool_with(route);
        let readings = other_readings(path).ok_or(Fault::BadPath)?;
        self.only_route(host, path, &readings, is_direct)?;
        let mut reached = Vec::new();
        for_each_meaning(readings.iter().map(|it| &**it).chain([path]), |meant| {
            self.check_settling(route, meant)?;
            self.check_open_at_backend(route, prefix, host, meant)?;
            for ends in ENDS {
                self.check_open(route, prefix, host, path, meant, ends)?;
                add_others(&mut reached, route, self.longest(host, meant, ends, is_direct));
                add_others(
                    &mut reached,
                    route,
                    self.of_other_hosts(route, path, meant, ends, Entry::is_direct),
                );
            }
            add_others(&mut reached, route, self.rewriting_to_parts(route, prefix, host, meant));
            Ok(())
        })?;
        Ok(reached)
    }

    /// The routes in the pool of `route` that rewrite to a part of its `prefix`, in which `path` lies.
    fn rewriting_to_parts(
        &self,
        route: &Entry,
        prefix: &str,
        host: &str,
        path: &[u8],
    ) -> impl Iterator<Item = &Entry> {
        self.rewriting.iter().map(|&at| &self.by_prefix[at]).filter(move |other| {
            let Action::Rewrite(part) = &other.action else { unreachable!("it rewrites") };
            part.len() > prefix.len()
                && has_prefix(path, part, ENDS[0], <[u8]>::eq_ignore_ascii_case)
                && other.shares_pool_with(route)
                && (other.takes_host(host) || other.is_for_other_hosts_than(route))
        })
    }

    /// Fails if a backend of `route` may take `path` for a `settle_path`, under any host.
    fn check_settling(&self, route: &Entry, path: &[u8]) -> Result<(), Fault> {
        for other in self.settling.iter().map(|&at| &self.by_prefix[at]) {
            let prefix = other.settle_prefix.as_deref().expect("it settles");
            if has_prefix(path, prefix, ENDS[0], <[u8]>::eq_ignore_ascii_case)
                && other.shares_pool_with(route)
            {
                return Err(Fault::SettlePath);
            }
        }
        Ok(())
    }

    /// Fails if `path` lies in a part of `prefix` that another route has closed. One that closes all of `prefix` only
    /// catches what no route takes, and the operator has opened that much again.
    fn check_open(
        &self,
        route: &Entry,
        prefix: &str,
        host: &str,
        spelt: &[u8],
        path: &[u8],
        ends: &[u8],
    ) -> Result<(), Fault> {
        if !self.has_closed {
            return Ok(());
        }
        let decides = |other: &Entry| matches!(other.action, Action::Forward | Action::Close);
        let mut owners = self.of_other_hosts(route, spelt, path, ends, decides);
        owners
            .extend(self.longest(host, path, ends, |other| decides(other) && other.shares_pool_with(route)));
        let closes = |other: &&Entry| other.action == Action::Close && other.path.len() > prefix.len();
        if owners.iter().any(closes) { Err(Fault::ClosedPath) } else { Ok(()) }
    }

    /// Fails if the client's `path` is another spelling of an exact path that is closed.
    fn check_exact_spelling(&self, route: &Entry, host: &str, path: &[u8]) -> Result<(), Fault> {
        let closes = |closed: &Entry| {
            closed.may_be_meant_by(path)
                && closed.comes_before(route, host)
                && closed.path.len() >= route.path.len()
                && closed.shares_pool_with(route)
        };
        if self.closed_exactly.iter().any(closes) { Err(Fault::ClosedPath) } else { Ok(()) }
    }

    /// As [`Self::check_open`], for the closed paths that are no route's prefix. A backend gets `path`.
    fn check_open_at_backend(
        &self,
        route: &Entry,
        prefix: &str,
        host: &str,
        path: &[u8],
    ) -> Result<(), Fault> {
        for closed in self.closed_exactly.iter().chain(&self.closed_behind) {
            let applies = closed.path.len() > prefix.len()
                && closed.may_be_meant_by(path)
                && closed.shares_pool_with(route)
                && (closed.takes_host(host) || closed.is_for_other_hosts_than(route));
            let opens = |other: &Entry| {
                other.action == Action::Forward
                    && other.shares_pool_with(route)
                    && !closed.is_for_other_hosts_than(other)
                    && (other.host_rank(), other.path.len()) > (closed.host_rank(), closed.path.len())
            };
            if applies && self.longest(host, path, b"/", opens).is_none() {
                return Err(Fault::ClosedPath);
            }
        }
        Ok(())
    }

    /// Fails if `path` names a file that is closed. The edge decodes it once, and a folder stands for its index.
    fn check_file_is_open(&self, route: &Entry, host: &str, path: &[u8]) -> Result<(), Fault> {
        let name = loosest_reading(path).ok_or(Fault::BadPath)?;
        let name = without_final_slash(&name);
        let is_named = |closed: &Entry| {
            matches!(closed.path.as_bytes().strip_prefix(name), Some(b"" | b"/index.html"))
                && closed.action == Action::Close
                && closed.comes_before(route, host)
                && (closed.is_exact || closed.path.len() > route.path.len())
        };
        let is_closed = self.closed_exactly.iter().chain(&self.by_prefix).any(is_named);
        if is_closed { Err(Fault::ClosedPath) } else { Ok(()) }
    }

    /// The route of `path`, among those that count. It fails unless all readings agree on that.
    fn only_route(
        &self,
        host: &str,
        path: &[u8],
        readings: &[Vec<u8>],
        counts: impl Fn(&Entry) -> bool,
    ) -> Result<Option<&Entry>, Fault> {
        let find_loosely = |path: &[u8]| {
            Ok(self.longest(host, &loosest_reading(path).ok_or(Fault::BadPath)?, b"/", &counts))
        };
        let route = find_loosely(path)?;
        if route.is_some_and(|route| !has_prefix(path, &route.path, b"/", <[u8]>::eq)) {
            return Err(Fault::BadPath);
        }
        for reading in readings {
            if find_loosely(reading)?.map(|other| other.id) != route.map(|route| route.id) {
                return Err(Fault::BadPath);
            }
        }
        Ok(route)
    }

    /// The routes in its pool that take `path` under other hosts than those of `route`, among those that count. It is one
    /// meaning of the path that was `spelt`.
    fn of_other_hosts(
        &self,
        route: &Entry,
        spelt: &[u8],
        path: &[u8],
        ends: &[u8],
        counts: impl Fn(&Entry) -> bool,
    ) -> Vec<&Entry> {
        let mut hosts = BTreeSet::new();
        let mut found = Vec::new();
        if !route.is_for_many_hosts() {
            return found;
        }
        // Those of no host come last, and cannot be another host's than their own.
        let hosted = self.by_prefix.iter().take_while(|other| other.host.is_some() || route.host.is_some());
        for other in hosted {
            let host = other.host.as_ref().map(|host| host.as_str());
            if !other.covers(path, ends) || !counts(other) || hosts.contains(&host) {
                continue;
            }
            // A host's longest prefix comes first, and hides its shorter ones unless a strict backend would miss it.
            if has_prefix(spelt, &other.path, b"/", <[u8]>::eq) {
                hosts.insert(host);
            }
            if other.is_for_other_hosts_than(route) && other.shares_pool_with(route) {
                found.push(other);
            }
        }
        found
    }

    fn longest(
        &self,
        host: &str,
        path: &[u8],
        ends: &[u8],
        counts: impl Fn(&Entry) -> bool,
    ) -> Option<&Entry> {
        self.by_prefix
            .iter()
            .find(|entry| entry.takes_host(host) && entry.covers(path, ends) && counts(entry))
    }
}

impl Entry {
    /// The same route at another plain path.
    fn at(&self, path: &[u8]) -> Self {
        Self { path: String::from_utf8_lossy(without_final_slash(path)).into(), ..self.clone() }
    }

    /// Whether a backend may take `path` for this one's, once it has dropped a format or a final slash.
    fn may_be_meant_by(&self, path: &[u8]) -> bool {
        let path = without_final_slash(path);
        self.covers(path, ENDS[0]) && !(self.is_exact && path[self.path.len()..].contains(&b'/'))
    }

    /// Whether it would take its own path from `route` on this host.
    fn comes_before(&self, route: &Self, host: &str) -> bool {
        self.takes_host(host) && self.host_rank() >= route.host_rank()
    }

    fn is_direct(&self) -> bool {
        self.action == Action::Forward
    }

    fn forwards(&self) -> bool {
        matches!(self.action, Action::Forward | Action::Rewrite(_))
    }

    fn takes_host(&self, host: &str) -> bool {
        self.host.as_ref().is_none_or(|hosts| hosts.matches(host))
    }

    fn host_rank(&self) -> usize {
        self.host.as_ref().map_or(0, Hosts::rank)
    }

    fn is_for_many_hosts(&self) -> bool {
        self.host.as_ref().is_none_or(|hosts| hosts.starts_with('*'))
    }

    /// Whether a client could pass it by, by naming one of the many hosts of `route`. That does not count if `route` was
    /// carved out of it, by both its hosts and its path.
    fn is_for_other_hosts_than(&self, route: &Self) -> bool {
        let encloses = self.takes_host(route.host.as_ref().map_or("", |hosts| hosts.as_str()))
            && self.backend_prefix().len() <= route.backend_prefix().len();
        route.is_for_many_hosts() && self.host != route.host && !encloses
    }

    /// The prefix that its backends see.
    pub(crate) fn backend_prefix(&self) -> &str {
        match &self.action {
            Action::Rewrite(prefix) => prefix,
            Action::Forward | Action::Answer | Action::Files | Action::Close => &self.path,
        }
    }

    fn covers(&self, path: &[u8], ends: &[u8]) -> bool {
        has_prefix(path, &self.path, ends, <[u8]>::eq_ignore_ascii_case)
    }

    fn shares_pool_with(&self, other: &Self) -> bool {
        self.pools.iter().any(|pool| other.pools.contains(pool))
    }

    /// Whether it demands something of a payment that `other` does not. No two routes have the same users.
    fn protects_more_than(&self, other: &Self) -> bool {
        self.requires_key && !other.requires_key || self.has_users
    }
}

impl Choice {
    fn only(route: &Entry) -> Self {
        Self { route: route.id, others: Vec::new() }
    }
}

/// The say of each route whose handlers may be `reached` by a request of `route`. A backend gets the path `sent`.
fn says(route: &Entry, reached: &[&Entry], host: &str, sent: &[u8]) -> impl Iterator<Item = (usize, Say)> {
    // A backend may tell hosts apart, may keep a format as part of a name, and may differ from those of another pool.
    let is_sure = move |other: &Entry| {
        other.takes_host(host)
            && has_prefix(sent, other.backend_prefix(), b"/", <[u8]>::eq)
            && route.pools.iter().all(|pool| other.pools.contains(pool))
    };
    let own = route.backend_prefix().len();
    let sure = reached.iter().filter(move |other| is_sure(other));
    let deepest = sure.clone().map(|other| other.backend_prefix().len()).fold(own, usize::max);
    // Of several with one prefix, the one that forwards it unchanged comes first.
    let owners = sure.filter(|other| other.backend_prefix().len() == deepest);
    let owner = owners.min_by_key(|other| (other.action != Action::Forward, other.id)).map(|owner| owner.id);
    reached.iter().map(move |other| {
        let depth = other.backend_prefix().len();
        let say = if depth < own || depth < deepest && is_sure(other) {
            Say::Guard
        } else if depth == 0 {
            Say::Twin
        } else if owner == Some(other.id) {
            Say::Owner
        } else {
            Say::Lookalike
        };
        (other.id, say)
    })
}

/// Calls `visit` with each path that a backend may take one of these `readings` for.
fn for_each_meaning<'a>(
    readings: impl Iterator<Item = &'a [u8]>,
    mut visit: impl FnMut(&[u8]) -> Result<(), Fault>,
) -> Result<(), Fault> {
    for reading in readings {
        let loose = loosest_reading(reading).ok_or(Fault::BadPath)?;
        let in_folder = without_script(&loose);
        after_scripts(&loose).chain(in_folder.as_deref()).try_for_each(&mut visit)?;
    }
    Ok(())
}

fn without_final_slash(path: &[u8]) -> &[u8] {
    path.strip_suffix(b"/").unwrap_or(path)
}

fn add_others<'a>(list: &mut Vec<&'a Entry>, route: &Entry, found: impl IntoIterator<Item = &'a Entry>) {
    for other in found {
        if other.id != route.id && list.iter().all(|listed| listed.id != other.id) {
            list.push(other);
        }
    }
}
