//! Where a client belongs, by the distance and the room of each city.
//!
//! A fault displaces many clients in the same second, sooner than any load can show it. So each reckons how much load has
//! been displaced, and fills the cities with it in its mind, nearest first. Its own lot says how far back in that line it
//! stands. With no word between them, the clients then fill each city to [`FULL`] and pass on to the next.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use super::city::{City, Member, Standing};
use crate::client::navigator::health::Records;
use crate::directory::{CityId, ZoneId};

/// The load, in percent, up to which a city has room.
pub(in crate::client::navigator) const FULL: f64 = 80.0;
/// The load from which clients leave it.
pub(in crate::client::navigator) const OVERFULL: f64 = 90.0;
/// How many of the nearest cities share what a fault displaces.
pub(in crate::client::navigator) const NEIGHBOURHOOD: usize = 6;
/// Where those lack the room, all are filled further by such steps.
const CEILING_STEP: f64 = 4.0;
/// Loads that were told so long before a city's latest one are out of date.
const ONE_SURVEY: Duration = Duration::from_millis(1500);
/// The load of a city that has not told it.
const ASSUMED_LOAD: f64 = 40.0;

pub(in crate::client::navigator) struct Outlook<'a> {
    /// Nearest first.
    cities: Vec<&'a City>,
    last: SocketAddr,
    lot: f64,
    records: &'a Records,
    now: Instant,
    leaving: Option<SocketAddr>,
    /// An edge of each has failed, and none has been heard since.
    lost_zones: Vec<ZoneId>,
}

impl<'a> Outlook<'a> {
    pub(super) fn new(
        cities: &'a [City],
        last: SocketAddr,
        lot: f64,
        records: &'a Records,
        now: Instant,
        leaving: Option<SocketAddr>,
    ) -> Self {
        let members = || cities.iter().flat_map(|city| &city.members);
        let lost_zone = |member: &Member| {
            let failed_at = if Some(member.address) == leaving {
                now
            } else {
                records.of(member.address).failed_at(now)?
            };
            let is_heard = |other: &Member| {
                other.zone == member.zone && records.of(other.address).open_at > Some(failed_at)
            };
            if members().any(is_heard) { None } else { member.zone }
        };
        let lost_zones = members().filter_map(lost_zone).collect();
        let mut cities = Vec::from_iter(cities);
        cities.sort_by_key(|city| city.distance.unwrap_or(u16::MAX));
        Self { cities, last, lot, records, now, leaving, lost_zones }
    }

    /// Every address that may be dialled, best first. The first two are the best if one edge or its zone has failed, and the
    /// next two if its whole city has. Then the cities take turns.
    pub(in crate::client::navigator) fn order(&self) -> Vec<SocketAddr> {
        let [first, second] = self.choices();
        let lists = Vec::from_iter(self.cities.iter().map(|city| (city.id, self.ranked(city))));
        let best_two = |id| {
            lists.iter().filter(move |(city, _)| Some(*city) == id).flat_map(|(_, list)| list.iter().take(2))
        };
        let mut order = Vec::from_iter(best_two(first).copied());
        if second != first {
            order.extend(best_two(second));
        }
        let front = order.clone();
        for turn in 0..lists.iter().map(|(_, list)| list.len()).max().unwrap_or(0) {
            order
                .extend(lists.iter().filter_map(|(_, list)| list.get(turn)).filter(|it| !front.contains(it)));
        }
        order
    }

    /// The city to go to, and the one to try if that does not answer.
    ///
    /// At first a client cannot tell a lost zone from a lost city. So whoever leaves goes where it would if all had to.
    pub(in crate::client::navigator) fn choices(&self) -> [Option<CityId>; 2] {
        let Some(own) = self.cities.iter().find(|city| city.has(self.last)) else {
            let nearest = self.refuge(None);
            return [nearest, self.refuge(nearest)];
        };
        let refuge = self.refuge(Some(own.id));
        if refuge.is_none_or(|refuge| self.may_stay(own, refuge)) {
            [Some(own.id), refuge]
        } else {
            [refuge, Some(own.id)]
        }
    }

    /// The room that is left goes to those whose refuge is farthest.
    fn may_stay(&self, own: &City, refuge: CityId) -> bool {
        if own.members.iter().any(|member| member.address == self.last && self.is_alive(member)) {
            return true;
        }
        let alive = self.share_alive(own, None);
        let load = self.load_of(own);
        let room = alive * (FULL.max(self.load(refuge)) - load);
        room > (1.0 - self.lot) * (1.0 - alive) * load
    }

    /// The nearest city that has room for this client, supposing that one is `lost`.
    pub(in crate::client::navigator) fn refuge(&self, lost: Option<CityId>) -> Option<CityId> {
        // The load of each city that takes part, and how many of its edges are left to carry it.
        let mut hosts = Vec::new();
        let mut homeless = 0.0;
        for city in &self.cities {
            let load = f64::from(city.size) * self.load_of(city);
            let edges = f64::from(city.size) * self.share_alive(city, lost);
            let is_struck = Some(city.id) == lost || city.members.iter().any(|member| self.has_left(member));
            let displaced = if is_struck { load - edges * self.load_of(city) } else { 0.0 };
            homeless += displaced;
            if edges > 0.0 && hosts.len() < NEIGHBOURHOOD {
                hosts.push((city.id, load - displaced, edges));
            }
        }
        let rooms = |ceiling: f64| {
            hosts.iter().map(move |(id, load, edges)| (*id, (ceiling * edges - load).max(0.0)))
        };
        let total = |ceiling| rooms(ceiling).map(|(_, room)| room).sum::<f64>();
        let mut ceiling = FULL;
        while total(ceiling) <= homeless && ceiling < 4.0 * FULL {
            ceiling += CEILING_STEP;
        }
        let mut ahead = self.lot * homeless.min(total(ceiling));
        let mut rooms = rooms(ceiling);
        let found = rooms.find(|(_, room)| {
            ahead -= room;
            ahead < 0.0
        });
        found.map(|(id, _)| id)
    }

    /// The edges of a city that are worth a move, best first.
    pub(in crate::client::navigator) fn open_edges(&self, id: CityId) -> Vec<SocketAddr> {
        let Some(city) = self.cities.iter().find(|city| city.id == id) else { return Vec::new() };
        let is_open = |it: &Member| self.recent_load(city, it).is_some() && self.is_alive(it);
        let mut edges = self.ranked(city);
        edges.retain(|address| city.members.iter().any(|it| it.address == *address && is_open(it)));
        edges
    }

    /// The mean load of a city's edges, in percent.
    pub(in crate::client::navigator) fn load(&self, id: CityId) -> f64 {
        self.cities.iter().find(|city| city.id == id).map_or(ASSUMED_LOAD, |city| self.load_of(city))
    }

    fn load_of(&self, city: &City) -> f64 {
        let loads = city.members.iter().filter_map(|member| self.recent_load(city, member));
        let (count, sum) = loads.fold((0.0, 0.0), |(count, sum), load| (count + 1.0, sum + load));
        if count > 0.0 { sum / count } else { ASSUMED_LOAD }
    }

    fn recent_load(&self, city: &City, member: &Member) -> Option<f64> {
        let health = self.records.of(member.address);
        let outdated_at = health.open_at? + ONE_SURVEY;
        if city.members.iter().any(|other| self.records.of(other.address).open_at > Some(outdated_at)) {
            return None;
        }
        health.open_load.map(|load| load.0.min(100).into())
    }

    fn share_alive(&self, city: &City, lost: Option<CityId>) -> f64 {
        let is_of_use = city.members.iter().any(|member| member.is_proven() && self.is_alive(member));
        if Some(city.id) == lost || city.distance.is_none() || !is_of_use {
            return 0.0;
        }
        // A lost city explains the failure, and its zones are then whole elsewhere.
        let counts =
            |member: &&Member| if lost.is_some() { !self.is_out(member) } else { self.is_alive(member) };
        city.members.iter().filter(counts).count() as f64 / city.members.len() as f64
    }

    /// The chance that an edge comes first is in proportion to its room (Efraimidis and Spirakis's weighted draw).
    fn ranked(&self, city: &City) -> Vec<SocketAddr> {
        let mean = self.load_of(city);
        let mut members = Vec::from_iter(city.members.iter().filter(|member| member.is_proven()));
        members.sort_by_cached_key(|member| {
            let is_doubted =
                member.standing == Standing::Missed || self.records.of(member.address).is_doubted();
            let room = 101.0 - self.recent_load(city, member).unwrap_or(mean);
            // The bits of positive numbers have their order.
            let turn = (member.lot.ln().abs() / room).to_bits();
            (self.is_out(member), !self.is_alive(member), is_doubted, member.address != self.last, turn)
        });
        members.into_iter().map(|member| member.address).collect()
    }

    fn is_alive(&self, member: &Member) -> bool {
        !self.is_out(member) && member.zone.is_none_or(|zone| !self.lost_zones.contains(&zone))
    }

    fn is_out(&self, member: &Member) -> bool {
        Some(member.address) == self.leaving || self.records.of(member.address).is_out(self.now)
    }

    /// Whether this client has just had to leave it, as all its others then have.
    fn has_left(&self, member: &Member) -> bool {
        Some(member.address) == self.leaving || self.records.of(member.address).is_avoided(self.now)
    }
}
