//! The addresses that a route may dial, in the order in which to try them.

use std::net::SocketAddr;

use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use super::host::Host;

/// What a client has learned about its edges: their addresses, which one worked, and whether UDP did.
///
/// It saves the next start a DNS lookup, a dial to a dead edge and the wait before TCP. It holds no secret
/// and no TLS ticket: rustls 0.23 gives no way to write a ticket out or read one in, so the first handshake
/// of a process is always a full one. That takes the same single round trip, but carries the certificates.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SavedState(Versioned);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Versioned {
    V1(Vec<SavedEdges>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SavedEdges {
    addresses: Vec<(String, SocketAddr)>,
    udp_blocked: bool,
}

impl Default for Versioned {
    fn default() -> Self {
        Self::V1(Vec::new())
    }
}

impl SavedState {
    pub(super) fn new(routes: Vec<SavedEdges>) -> Self {
        Self(Versioned::V1(routes))
    }
}

/// One address of one host.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Target {
    pub(super) host: Host,
    pub(super) address: SocketAddr,
}

/// A route's hosts and their last known addresses, best first.
///
/// The order starts random, which spreads phones over the edges with no coordination.
pub(super) struct Edges {
    hosts: Vec<(Host, Vec<SocketAddr>)>,
    /// TCP won the last race, so the next one does not give QUIC a head start.
    pub(super) udp_blocked: bool,
}

impl Edges {
    pub(super) fn new(mut hosts: Vec<Host>, saved: &SavedState) -> Self {
        hosts.shuffle(&mut rand::rng());
        let hosts = hosts.into_iter().map(|host| (host.clone(), Vec::from_iter(host.literal()))).collect();
        let mut edges = Self { hosts, udp_blocked: false };
        let Versioned::V1(routes) = &saved.0;
        routes.iter().for_each(|route| edges.restore(route));
        edges
    }

    fn restore(&mut self, saved: &SavedEdges) {
        for (name, address) in saved.addresses.iter().rev() {
            let known = self.hosts.iter_mut().find(|(host, _)| host.to_string() == *name);
            let Some((host, addresses)) = known else { continue };
            if host.literal().is_none() {
                addresses.push(*address);
            }
            let target = Target { host: host.clone(), address: *address };
            self.prefer(&target);
            self.udp_blocked = saved.udp_blocked;
        }
    }

    pub(super) fn save(&self) -> SavedEdges {
        let addresses = self.ranked().map(|target| (target.host.to_string(), target.address)).collect();
        SavedEdges { addresses, udp_blocked: self.udp_blocked }
    }

    /// The hosts that need a DNS lookup.
    pub(super) fn names(&self) -> impl Iterator<Item = Host> {
        self.hosts.iter().map(|(host, _)| host.clone()).filter(|host| host.literal().is_none())
    }

    /// Takes a lookup's answer. Addresses that were known keep their rank.
    pub(super) fn update(&mut self, host: &Host, mut found: Vec<SocketAddr>) {
        found.sort();
        found.dedup();
        found.shuffle(&mut rand::rng());
        for (_, known) in self.hosts.iter_mut().filter(|(known, _)| known == host) {
            let rank = |address: &SocketAddr| known.iter().position(|known| known == address);
            found.sort_by_key(|address| (rank(address).unwrap_or(usize::MAX), address.is_ipv4()));
            known.clone_from(&found);
        }
    }

    /// Puts an address that answered first.
    pub(super) fn prefer(&mut self, target: &Target) {
        self.reorder(target, |is_target| !is_target);
    }

    /// Puts an address that failed last.
    pub(super) fn demote(&mut self, target: &Target) {
        self.reorder(target, |is_target| is_target);
    }

    fn reorder(&mut self, target: &Target, goes_last: fn(bool) -> bool) {
        self.hosts.sort_by_key(|(host, _)| goes_last(*host == target.host));
        for (_, addresses) in &mut self.hosts {
            addresses.sort_by_key(|address| goes_last(*address == target.address));
        }
    }

    /// Every address, best first, but with IPv6 and IPv4 taking turns (RFC 8305 section 4).
    pub(super) fn targets(&self) -> Vec<Target> {
        let first_is_v6 = self.ranked().next().is_some_and(|target| target.address.is_ipv6());
        let mut turns = [0, 1];
        let mut targets: Vec<_> = (self.ranked())
            .map(|target| {
                let turn = &mut turns[usize::from(target.address.is_ipv6() != first_is_v6)];
                *turn += 2;
                (*turn, target)
            })
            .collect();
        targets.sort_by_key(|(turn, _)| *turn);
        targets.into_iter().map(|(_, target)| target).collect()
    }

    fn ranked(&self) -> impl Iterator<Item = Target> {
        self.hosts.iter().flat_map(|(host, addresses)| {
            addresses.iter().map(|&address| Target { host: host.clone(), address })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn host(text: &str) -> Host {
        Host::parse(text).unwrap()
    }

    fn resolved(name: &str, addresses: &[&str]) -> Edges {
        let mut edges = Edges::new(vec![host(name)], &SavedState::default());
        edges.update(&host(name), addresses.iter().map(|address| address.parse().unwrap()).collect());
        edges
    }

    #[test]
    fn ipv6_goes_first_and_then_the_families_take_turns() {
        let edges = resolved("edge.test", &["127.0.0.1:1", "127.0.0.2:1", "[::1]:1", "[::1]:2", "[::1]:3"]);
        let families: Vec<_> = edges.targets().iter().map(|target| target.address.is_ipv6()).collect();
        assert_eq!(families, [true, false, true, false, true]);
    }

    #[test]
    fn the_address_that_answered_stays_first_across_lookups_and_restarts() {
        let mut edges = resolved("edge.test", &["127.0.0.1:1", "[::1]:1"]);
        let ipv4 = edges.targets().remove(1);
        edges.prefer(&ipv4);
        edges.update(&ipv4.host, vec!["[::1]:2".parse().unwrap(), ipv4.address]);
        assert_eq!(edges.targets()[0], ipv4);

        let stored = serde_json::to_string(&SavedState::new(vec![edges.save()])).unwrap();
        let saved = serde_json::from_str(&stored).unwrap();
        assert_eq!(Edges::new(vec![host("other.test"), ipv4.host], &saved).targets(), edges.targets());
        assert_eq!(Edges::new(vec![host("other.test")], &saved).targets(), []);
    }
}
