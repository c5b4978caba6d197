//! The addresses that a route may dial, in the order in which to try them.

use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use super::chart::{Allowance, Chart, OVERFULL, Outlook};
use super::echo::Echo;
use super::health::{Fault, Health, Records};
use crate::client::backoff::jittered_by;
use crate::client::host::Host;
use crate::client::saved_state::SavedChart;
use crate::directory::Excerpt;
use crate::probe::Load;

/// Edges whose round trips differ by no more are equally near.
pub(super) const NEAR_MS: i32 = 20;
/// An edge that is nearer by more is worth a handshake and cold header tables.
pub(super) const WORTH_A_MOVE_MS: i32 = 30;
/// How long a name is not looked up again.
const LOOKUP_LIFETIME: Duration = Duration::from_secs(5);
/// The mean pause between surveys doubles from the first of these to the second.
const SURVEY_PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(120)];
/// After a fault, loads take this long to show where the other clients have gone.
const SETTLING: Duration = Duration::from_secs(2);
/// How many new links in a row may each bring a survey forward. Edges could otherwise pass a client round for ever.
const MOST_HASTY_SURVEYS: usize = 4;
/// Where the app's best addresses stand among the directory's, all of which may be gone.
const APPS_RANKS: [usize; 2] = [3, 5];

/// One address of one host.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(in crate::client) struct Target {
    pub(in crate::client) host: Host,
    pub(in crate::client) address: SocketAddr,
}

/// One entry of an app's list.
pub(in crate::client) struct Edge {
    pub(in crate::client) host: Host,
    zone: Option<Arc<str>>,
    /// Those last known, best first.
    addresses: Vec<SocketAddr>,
    looked_up: Option<Instant>,
}

impl Edge {
    pub(in crate::client) fn parse(text: &str) -> Option<Self> {
        let (zone, host) =
            text.split_once('=').map_or((None, text), |(zone, host)| (Some(zone.trim()), host));
        Some(Self::new(Host::parse(host).filter(|_| zone != Some(""))?, zone.map(Arc::from)))
    }

    fn new(host: Host, zone: Option<Arc<str>>) -> Self {
        Self { addresses: Vec::from_iter(host.literal()), host, zone, looked_up: None }
    }

    fn targets(&self) -> impl Iterator<Item = Target> {
        self.addresses.iter().map(|&address| Target { host: self.host.clone(), address })
    }
}

/// What came of looking a name up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lookup {
    Failed(LookupFailure),
    Found,
    /// The name has gained IPv6 or IPv4, as on a network that makes addresses up (RFC 6147).
    NewFamily,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::client) enum LookupFailure {
    /// It may be that no name server was in reach.
    Unanswered,
    WrongName,
}

/// A route's edges, and what is known of them.
///
/// Their order starts random, which spreads clients over equal edges with no coordination.
pub(in crate::client) struct Edges {
    list: Vec<Edge>,
    chart: Option<Chart>,
    allowance: Allowance,
    health: Records,
    /// They are Larkwire's, or one has answered a probe.
    pub(super) answers_probes: bool,
    last_echo_rtt: Duration,
    /// `None` if one is due.
    next_survey: Option<Instant>,
    survey_pause: Duration,
    /// When new links have brought a survey forward, within the longest pause.
    hastenings: Vec<Instant>,
    random: SmallRng,
}

impl Edges {
    pub(in crate::client) fn new(mut list: Vec<Edge>, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        list.shuffle(&mut random);
        Self {
            list,
            chart: None,
            allowance: Allowance::default(),
            health: Records::default(),
            hastenings: Vec::new(),
            answers_probes: true,
            last_echo_rtt: Duration::ZERO,
            next_survey: None,
            survey_pause: SURVEY_PAUSES[0],
            random,
        }
    }

    /// The host in a request's URI, which can be any server.
    pub(in crate::client) fn direct(host: Host, seed: u64) -> Self {
        Self { answers_probes: false, ..Self::new(vec![Edge::new(host, None)], seed) }
    }

    /// Takes a new list, and keeps what is known of the edges that stay on it. Returns whether any is new.
    pub(super) fn replace(&mut self, now: Instant, mut list: Vec<Edge>) -> bool {
        list.shuffle(&mut self.random);
        let first = self.list.first().map(|edge| edge.host.clone());
        list.sort_by_key(|edge| Some(&edge.host) != first.as_ref());
        let mut old: HashMap<_, _> = self.list.drain(..).map(|edge| (edge.host.clone(), edge)).collect();
        let mut has_new = false;
        for edge in &mut list {
            match old.remove(&edge.host) {
                Some(old) => (edge.addresses, edge.looked_up) = (old.addresses, old.looked_up),
                None => has_new = true,
            }
        }
        self.chart.take_if(|chart| list.iter().all(|edge| edge.host != chart.host));
        self.list = list;
        self.forget_unlisted();
        if has_new {
            self.survey_anew(now);
        }
        has_new
    }

    /// Forgets what held only on the last network.
    pub(super) fn on_new_network(&mut self, now: Instant) {
        self.health = Records::default();
        if let Some(chart) = &mut self.chart {
            chart.swept_at = None;
            chart.forgive();
        }
        self.list.iter_mut().for_each(|edge| edge.looked_up = None);
        self.survey_anew(now);
    }

    /// Takes the order and the addresses that [`addresses`](Self::addresses) gave. Returns whether any is of these edges.
    pub(super) fn restore(&mut self, saved: &[(String, SocketAddr)]) -> bool {
        let mut ranks: HashMap<&str, (usize, Vec<SocketAddr>)> = HashMap::new();
        for (rank, (name, address)) in saved.iter().enumerate() {
            ranks.entry(name).or_insert((rank, Vec::new())).1.push(*address);
        }
        let mut has_any = false;
        for edge in &mut self.list {
            let Some((_, addresses)) = ranks.get(&*edge.host.to_string()) else { continue };
            has_any = true;
            if edge.host.literal().is_none() {
                edge.addresses.clone_from(addresses);
            }
        }
        self.list.sort_by_cached_key(|edge| {
            ranks.get(&*edge.host.to_string()).map_or(usize::MAX, |(rank, _)| *rank)
        });
        has_any
    }

    pub(super) fn restore_chart(&mut self, saved: &SavedChart) {
        let host = self.hosts().find(|host| host.to_string() == saved.host).cloned();
        self.chart = host.map(|host| Chart::restore(host, saved, &mut self.random));
    }

    /// Takes in the excerpt of the directory that `source` has sent.
    pub(super) fn learn(&mut self, source: &Target, excerpt: Excerpt) {
        if self.lists(source) {
            let old = self.chart.as_ref();
            self.chart =
                Some(Chart::new(source.host.clone(), source.address, excerpt, old, &mut self.random));
            self.forget_unlisted();
        }
    }

    pub(super) fn chart(&self) -> Option<&Chart> {
        self.chart.as_ref()
    }

    pub(super) fn chart_mut(&mut self) -> Option<&mut Chart> {
        self.chart.as_mut()
    }

    pub(super) fn forget_chart(&mut self) {
        self.chart = None;
        self.forget_unlisted();
    }

    pub(super) fn outlook(&self, now: Instant, leaving: Option<&Target>) -> Option<Outlook<'_>> {
        Some(self.chart.as_ref()?.outlook(&self.health, now, leaving.map(|target| target.address)))
    }

    /// Whether a probe may go to an address of the directory's. If so, it is counted.
    pub(super) fn admit_probe(&mut self, now: Instant, address: SocketAddr) -> bool {
        self.chart.as_mut().is_some_and(|chart| chart.admit_probe(now, address, &mut self.allowance))
    }

    /// An address of the directory's that has yet to be tried, if one more may be probed.
    pub(super) fn draw_stranger(&mut self, now: Instant) -> Option<SocketAddr> {
        self.chart.as_mut()?.draw_stranger(now, &mut self.allowance, &mut self.random)
    }

    /// Whether an edge that has answered is far or full, so that better ones deserve another probe first.
    pub(super) fn is_last_resort(&self, now: Instant, leaving: Option<&Target>, echo: &Echo) -> bool {
        let Some((chart, outlook)) = self.chart().zip(self.outlook(now, leaving)) else { return false };
        let is_chosen = chart.city_of(echo.edge).is_some_and(|city| outlook.choices().contains(&Some(city)));
        let is_full = echo.load.is_some_and(|load| f64::from(load.0) >= OVERFULL);
        !chart.defers_to_app() && (!is_chosen || is_full)
    }

    pub(super) fn is_the_apps(&self, address: SocketAddr) -> bool {
        self.list.iter().any(|edge| edge.addresses.contains(&address))
    }

    pub(super) fn is_avoided(&self, now: Instant, target: &Target) -> bool {
        self.health(target).is_avoided(now)
    }

    pub(super) fn load(&self, address: SocketAddr) -> Option<Load> {
        self.health.of(address).load
    }

    pub(super) fn addresses(&self) -> Vec<(String, SocketAddr)> {
        self.all().map(|target| (target.host.to_string(), target.address)).collect()
    }

    pub(in crate::client) fn hosts(&self) -> impl Iterator<Item = &Host> {
        self.list.iter().map(|edge| &edge.host)
    }

    pub(super) fn has_other_than(&self, target: &Target) -> bool {
        self.dialable().any(|address| address != target.address)
    }

    /// Whether any address has not failed of late.
    pub(super) fn has_unavoided(&self, now: Instant) -> bool {
        self.dialable().any(|address| !self.health.of(address).is_avoided(now))
    }

    /// How long the last probe that was answered took.
    pub(super) fn last_echo_rtt(&self) -> Duration {
        self.last_echo_rtt
    }

    pub(in crate::client) fn lists(&self, target: &Target) -> bool {
        self.list.iter().any(|edge| edge.host == target.host)
    }

    /// Whether no address is known.
    pub(super) fn is_unresolved(&self) -> bool {
        self.dialable().next().is_none()
    }

    /// The hosts that need a lookup, best first.
    pub(super) fn names(&self) -> impl Iterator<Item = Host> {
        self.hosts().filter(|host| host.literal().is_none()).cloned()
    }

    /// Those that have not just had one.
    pub(super) fn stale_names(&self, now: Instant) -> impl Iterator<Item = Host> {
        let is_stale = move |edge: &&Edge| edge.looked_up.is_none_or(|time| now >= time + LOOKUP_LIFETIME);
        self.list
            .iter()
            .filter(is_stale)
            .map(|edge| &edge.host)
            .filter(|host| host.literal().is_none())
            .cloned()
    }

    /// The names of which no address is known.
    pub(super) fn unresolved_names(&self) -> impl Iterator<Item = &Host> {
        self.list.iter().filter(|edge| edge.addresses.is_empty()).map(|edge| &edge.host)
    }

    pub(super) fn draw_unresolved_names(&mut self, most: usize) -> Vec<Host> {
        let names = self.unresolved_names().cloned().collect();
        self.draw(names, most)
    }

    /// Takes a lookup's answer. Addresses that were known keep their rank.
    pub(super) fn update(&mut self, now: Instant, host: &Host, mut found: Vec<SocketAddr>) -> Lookup {
        found.sort();
        found.dedup();
        found.shuffle(&mut self.random);
        let mut has_new_family = false;
        for edge in self.list.iter_mut().filter(|edge| edge.host == *host) {
            let is_new = |new: &SocketAddr| edge.addresses.iter().all(|old| old.is_ipv4() != new.is_ipv4());
            has_new_family |= !edge.addresses.is_empty() && found.iter().any(is_new);
            let rank = |address: &SocketAddr| edge.addresses.iter().position(|known| known == address);
            found.sort_by_key(|address| (rank(address).unwrap_or(usize::MAX), address.is_ipv4()));
            edge.addresses.clone_from(&found);
            edge.looked_up = Some(now);
        }
        self.forget_unlisted();
        if has_new_family { Lookup::NewFamily } else { Lookup::Found }
    }

    fn forget_unlisted(&mut self) {
        let listed: HashSet<_> = self.list.iter().flat_map(|edge| &edge.addresses).collect();
        let is_charted = |address| self.chart.as_ref().is_some_and(|chart| chart.city_of(address).is_some());
        self.health.retain(|address| listed.contains(&address) || is_charted(address));
    }

    /// Puts an address that answered first.
    pub(super) fn prefer(&mut self, target: &Target) {
        self.health.of_mut(target.address).pardon();
        self.reorder(target, |is_target| !is_target);
        if let Some(chart) = &mut self.chart {
            chart.on_use(target.address);
        }
    }

    /// With a directory, a new link calls for a survey: the device may have travelled, or fled to any edge that answered.
    pub(super) fn on_new_link(&mut self, now: Instant) {
        self.hastenings.retain(|time| now < *time + SURVEY_PAUSES[1]);
        if self.chart.is_some() && self.hastenings.len() < MOST_HASTY_SURVEYS {
            self.hastenings.push(now);
            let wait = if self.health.avoids_any(now) { SETTLING } else { Duration::ZERO };
            let wait = jittered_by(&mut self.random, wait);
            self.survey_anew(now + wait);
        }
    }

    /// Puts an address last, and avoids it for a while.
    pub(super) fn demote(&mut self, now: Instant, target: &Target, fault: Fault) {
        self.reorder(target, |is_target| is_target);
        if let Some(until) = self.health.of_mut(target.address).avoid(now, fault)
            && self.chart.is_none()
        {
            // It may be the nearest, and well again by then.
            self.survey_anew(if fault == Fault::Farewell { now + SETTLING } else { until });
        }
    }

    /// Lets the other names be looked up first.
    pub(super) fn put_last(&mut self, host: &Host) {
        self.list.sort_by_key(|edge| edge.host == *host && edge.addresses.is_empty());
    }

    fn reorder(&mut self, target: &Target, goes_last: fn(bool) -> bool) {
        if self.chart.is_some() && !self.is_the_apps(target.address) {
            return;
        }
        self.list.sort_by_key(|edge| goes_last(edge.host == target.host));
        for edge in &mut self.list {
            edge.addresses.sort_by_key(|address| goes_last(*address == target.address));
        }
    }

    /// Every address that may be dialled, best first.
    pub(super) fn targets(&self, now: Instant, leaving: Option<&Target>) -> Vec<Target> {
        let apps = self.apps_targets(now, leaving);
        let Some((chart, outlook)) = self.chart().zip(self.outlook(now, leaving)) else { return apps };
        let charted = outlook.order().into_iter().map(|address| Target { host: chart.host.clone(), address });
        let mut targets = Vec::from_iter(charted);
        let ranks = if chart.defers_to_app() { [0, 1] } else { APPS_RANKS };
        for (index, target) in apps.into_iter().enumerate() {
            targets.insert(ranks.get(index).map_or(targets.len(), |rank| targets.len().min(*rank)), target);
        }
        let mut seen = HashSet::new();
        targets.retain(|target| seen.insert(target.address));
        let left = leaving.map(|target| target.address);
        targets.sort_by_cached_key(|target| Some(target.address) == left || self.health(target).is_out(now));
        targets
    }

    /// The app's own addresses, best first, but with IPv6 and IPv4 taking turns (RFC 8305 section 4).
    ///
    /// Edges that have failed come last, with the one that the client is `leaving`, and before them the others of
    /// their zones. Near ones come before unknown and far ones.
    fn apps_targets(&self, now: Instant, leaving: Option<&Target>) -> Vec<Target> {
        let is_avoided = |target: &Target| Some(target) == leaving || self.health(target).is_avoided(now);
        let avoided: Vec<_> = self.zoned().filter(|(target, _)| is_avoided(target)).collect();
        let nearest = self
            .all()
            .filter(|target| !is_avoided(target))
            .filter_map(|target| self.health(&target).distance)
            .min();
        let rank = |(target, zone): &(Target, Option<&str>)| {
            let health = self.health(target);
            let beyond =
                health.distance.zip(nearest).map(|(own, nearest)| (own - nearest - 1).max(0) / NEAR_MS);
            (
                is_avoided(target) || health.load.is_some_and(Load::is_shut),
                zone.is_some() && avoided.iter().any(|(_, failed)| failed == zone),
                beyond.map_or(1, |steps| 2 * steps),
                avoided.iter().any(|(failed, _)| are_neighbours(failed.address.ip(), target.address.ip())),
            )
        };
        let mut ranked: Vec<_> = self.zoned().map(|edge| (rank(&edge), edge.0)).collect();
        ranked.sort_by_key(|(rank, _)| *rank);
        // The less loaded of two equal edges, which were picked at random.
        if let [(first_rank, first), (second_rank, second), ..] = &ranked[..]
            && first_rank == second_rank
            && !avoided.is_empty()
            && self
                .health(first)
                .load
                .zip(self.health(second).load)
                .is_some_and(|(first, second)| second.0 / 10 < first.0 / 10)
        {
            ranked.swap(0, 1);
        }
        let first_is_v6 = ranked.first().is_some_and(|(_, target)| target.address.is_ipv6());
        let mut turns = [0, 1];
        ranked.sort_by_cached_key(|(rank, target)| {
            let turn = &mut turns[usize::from(target.address.is_ipv6() != first_is_v6)];
            *turn += 2;
            (rank.0, *turn)
        });
        ranked.into_iter().map(|(_, target)| target).collect()
    }

    /// Whether neither it nor an edge of its zone has failed of late.
    pub(super) fn is_trusted(&self, now: Instant, target: &Target) -> bool {
        let zone = self.zoned().find(|(known, _)| known == target).and_then(|(_, zone)| zone);
        let mut failed = self.zoned().filter(|(known, _)| self.health(known).failed_at(now).is_some());
        !self.health(target).is_avoided(now)
            && !failed.any(|(_, its_zone)| zone.is_some() && its_zone == zone)
    }

    pub(super) fn on_echo(&mut self, echo: &Echo) {
        self.answers_probes = true;
        self.last_echo_rtt = echo.rtt;
        self.health.of_mut(echo.edge).on_echo(echo);
        if let Some(chart) = &mut self.chart {
            chart.on_echo(echo, &mut self.allowance);
        }
    }

    /// Whether a survey is due. If so, the next one is put off.
    pub(super) fn begin_survey(&mut self, now: Instant) -> bool {
        if Some(now) < self.next_survey {
            return false;
        }
        self.next_survey = Some(now + jittered_by(&mut self.random, self.survey_pause));
        self.survey_pause = SURVEY_PAUSES[1].min(self.survey_pause * 2);
        self.answers_probes
    }

    fn survey_anew(&mut self, from: Instant) {
        self.next_survey = Some(from);
        self.survey_pause = SURVEY_PAUSES[0];
    }

    /// Edges to compare with `own`, in random order: a few of the best, and then those not yet measured.
    pub(super) fn sample(&mut self, now: Instant, own: &Target, most: usize) -> Vec<Target> {
        let mut sample = self.targets(now, None);
        sample.retain(|target| target.address != own.address);
        let mut rest = self.draw(sample.split_off(sample.len().min(most / 4)), usize::MAX);
        rest.sort_by_key(|target| self.health(target).distance.is_some());
        sample.extend(rest);
        sample.truncate(most);
        self.draw(sample, most)
    }

    /// Up to `most` of `items`, in random order.
    pub(super) fn draw<T>(&mut self, mut items: Vec<T>, most: usize) -> Vec<T> {
        items.shuffle(&mut self.random);
        items.truncate(most);
        items
    }

    /// Takes the others' echoes, each with the milliseconds by which it beat the current edge's.
    pub(super) fn on_survey<'a>(
        &mut self,
        now: Instant,
        own: &Echo,
        others: impl Iterator<Item = (&'a Echo, i32)>,
    ) {
        self.on_echo(own);
        let base = *self.health.of_mut(own.edge).distance.get_or_insert(0);
        for (echo, lead) in others {
            let health = self.health.of_mut(echo.edge);
            (health.distance, health.load) = (Some(base - lead), echo.load);
        }
        let is_no_nearer =
            |target: Target| self.health(&target).distance.is_some_and(|its| base - its <= WORTH_A_MOVE_MS);
        if self.list.iter().all(|edge| edge.targets().any(is_no_nearer)) {
            self.rest_surveys(now);
        }
    }

    /// No edge is better, so the next survey can wait.
    pub(super) fn rest_surveys(&mut self, now: Instant) {
        self.survey_pause = SURVEY_PAUSES[1];
        self.next_survey = Some(now + jittered_by(&mut self.random, self.survey_pause));
        if let Some(chart) = &mut self.chart {
            chart.forgive();
        }
    }

    fn health(&self, target: &Target) -> Health {
        self.health.of(target.address)
    }

    fn dialable(&self) -> impl Iterator<Item = SocketAddr> {
        self.all().map(|target| target.address).chain(self.chart.iter().flat_map(Chart::proven))
    }

    fn all(&self) -> impl Iterator<Item = Target> {
        self.list.iter().flat_map(Edge::targets)
    }

    fn zoned(&self) -> impl Iterator<Item = (Target, Option<&str>)> {
        self.list.iter().flat_map(|edge| edge.targets().map(|target| (target, edge.zone.as_deref())))
    }
}

/// Whether two addresses share the smallest prefix that is routed by itself, and so most likely a site.
fn are_neighbours(one: IpAddr, other: IpAddr) -> bool {
    match (one, other) {
        (IpAddr::V4(one), IpAddr::V4(other)) => one.octets()[..3] == other.octets()[..3],
        (IpAddr::V6(one), IpAddr::V6(other)) => one.segments()[..3] == other.segments()[..3],
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn host(text: &str) -> Host {
        Host::parse(text).unwrap()
    }

    fn list(edges: &[&str]) -> Vec<Edge> {
        edges.iter().map(|edge| Edge::parse(edge).unwrap()).collect()
    }

    fn resolved(name: &str, addresses: &[&str]) -> Edges {
        let mut edges = Edges::direct(host(name), 1);
        edges.update(
            Instant::now(),
            &host(name),
            addresses.iter().map(|address| address.parse().unwrap()).collect(),
        );
        edges
    }

    #[test]
    fn ipv6_goes_first_and_then_the_families_take_turns() {
        let edges = resolved("edge.test", &["127.0.0.1:1", "127.0.0.2:1", "[::1]:1", "[::1]:2", "[::1]:3"]);
        let families: Vec<_> =
            edges.targets(Instant::now(), None).iter().map(|target| target.address.is_ipv6()).collect();
        assert_eq!(families, [true, false, true, false, true]);
    }

    #[test]
    fn the_address_that_answered_stays_first_across_lookups_and_restarts() {
        let mut edges = resolved("edge.test", &["127.0.0.1:1", "[::1]:1"]);
        let ipv4 = edges.targets(Instant::now(), None).remove(1);
        edges.prefer(&ipv4);
        edges.update(Instant::now(), &ipv4.host, vec!["[::1]:2".parse().unwrap(), ipv4.address]);
        assert_eq!(edges.targets(Instant::now(), None)[0], ipv4);

        let restored = |names| {
            let mut restored = Edges::new(list(names), 1);
            restored.restore(&edges.addresses());
            restored.targets(Instant::now(), None)
        };
        assert_eq!(restored(&["other.test", "edge.test"]), edges.targets(Instant::now(), None));
        assert_eq!(restored(&["other.test"]), []);
    }
}
