//! What a client has learned from its edges' [directory](crate::directory): some edges of each city, and how far each city is.
//!
//! A directory only ever adds addresses to a name that the app has listed, so each edge must show a certificate for that
//! name. An address is sent nothing but probes until it has answered one, and the [`Allowance`] bounds those.

mod allowance;
mod city;
mod outlook;
mod scope;

use std::net::SocketAddr;
use std::time::Instant;

use rand::RngExt;
use rand::rngs::SmallRng;

pub(super) use self::allowance::Allowance;
use self::city::{City, Member, Standing};
pub(super) use self::outlook::{FULL, NEIGHBOURHOOD, OVERFULL, Outlook};
pub(super) use self::scope::untranslated;
use super::echo::Echo;
use super::health::Records;
use crate::client::host::Host;
use crate::client::saved_state::{SavedChart, SavedCity, SavedMember};
use crate::directory::{CityId, Edition, Excerpt, RegionId};

pub(super) struct Chart {
    /// The app's name for the edge that sent it.
    pub(super) host: Host,
    pub(super) edition: Edition,
    /// The first is the one of which it has most edges.
    cities: Vec<City>,
    /// The address in use, or the last one. It may be the app's own, and in no city.
    last: SocketAddr,
    /// That address was chosen, and is not merely where the app's name led.
    pub(super) is_placed: bool,
    /// When every city was last measured, on this network and in this process.
    pub(super) swept_at: Option<Instant>,
    /// This client's place in the line of all that a fault displaces, from 0 to 1.
    lot: f64,
}

impl Chart {
    /// Takes in what the edge at `source` has sent, and keeps what `old` knew of the same cities and edges.
    pub(super) fn new(
        host: Host,
        source: SocketAddr,
        mut excerpt: Excerpt,
        old: Option<&Self>,
        random: &mut SmallRng,
    ) -> Self {
        scope::localise(&mut excerpt, source);
        let mut chart = Self {
            host,
            edition: excerpt.edition,
            cities: excerpt.cities.into_iter().map(|sample| City::new(sample, random)).collect(),
            last: source,
            is_placed: false,
            swept_at: None,
            lot: random.random(),
        };
        chart.on_use(source);
        if let Some(old) = old {
            chart.inherit(old);
        }
        chart
    }

    fn inherit(&mut self, old: &Self) {
        self.last = old.last;
        self.is_placed = old.is_placed;
        let is_same_list = old.edition == self.edition;
        let mut has_new_cities = false;
        for city in &mut self.cities {
            match old.city(city.id) {
                Some(known) => city.inherit(known, is_same_list),
                None => has_new_cities = true,
            }
        }
        if !has_new_cities {
            self.swept_at = old.swept_at;
        }
        if is_same_list {
            let rest =
                Vec::from_iter(old.cities.iter().filter(|known| self.city(known.id).is_none()).cloned());
            self.cities.extend(rest);
            self.cities.truncate(Excerpt::MOST_CITIES);
        }
    }

    /// Saved state may be damaged, so it is held to an excerpt's limits.
    pub(super) fn restore(host: Host, saved: &SavedChart, random: &mut SmallRng) -> Self {
        let mut city = |saved: &SavedCity| {
            let members = saved.members.iter().take(Excerpt::MOST_OF_A_CITY).map(|saved| Member {
                address: saved.address,
                zone: saved.zone,
                standing: if saved.has_answered { Standing::Answering } else { Standing::STRANGER },
                lot: random.random(),
            });
            City {
                id: saved.id,
                region: saved.region,
                size: saved.size.max(1),
                distance: saved.distance,
                members: members.collect(),
            }
        };
        let cities = saved.cities.iter().filter(|city| !city.members.is_empty()).take(Excerpt::MOST_CITIES);
        Self {
            host,
            edition: saved.edition,
            cities: cities.map(&mut city).collect(),
            last: saved.last,
            is_placed: saved.is_placed,
            swept_at: None,
            lot: random.random(),
        }
    }

    pub(super) fn save(&self) -> SavedChart {
        let member =
            |it: &Member| SavedMember { address: it.address, zone: it.zone, has_answered: it.is_proven() };
        let city = |it: &City| SavedCity {
            id: it.id,
            region: it.region,
            size: it.size,
            distance: it.distance,
            members: it.members.iter().map(member).collect(),
        };
        SavedChart {
            host: self.host.to_string(),
            edition: self.edition,
            cities: self.cities.iter().map(city).collect(),
            last: self.last,
            is_placed: self.is_placed,
        }
    }

    /// How things stand, if the edge that the client is `leaving` has failed.
    pub(super) fn outlook<'a>(
        &'a self,
        records: &'a Records,
        now: Instant,
        leaving: Option<SocketAddr>,
    ) -> Outlook<'a> {
        Outlook::new(&self.cities, self.last, self.lot, records, now, leaving)
    }

    /// Whether the app's own addresses are still the best that is known.
    pub(super) fn defers_to_app(&self) -> bool {
        self.cities.iter().all(|city| city.distance.is_none())
            || self.is_placed && self.city_of(self.last).is_none()
    }

    /// Each city with its distance, nearest first, and then those with none.
    pub(super) fn distances(&self) -> Vec<(CityId, Option<u16>)> {
        let mut cities = Vec::from_iter(self.cities.iter().map(|city| (city.id, city.distance)));
        cities.sort_by_key(|(_, distance)| distance.unwrap_or(u16::MAX));
        cities
    }

    pub(super) fn set_distance(&mut self, id: CityId, distance: Option<u16>) {
        if let Some(city) = self.cities.iter_mut().find(|city| city.id == id) {
            city.distance = distance;
        }
    }

    pub(super) fn region_of(&self, id: CityId) -> Option<RegionId> {
        self.city(id).map(|city| city.region)
    }

    /// Whether the directory may have more cities than an excerpt holds.
    pub(super) fn may_lack_cities(&self) -> bool {
        self.cities.len() >= Excerpt::MOST_CITIES
    }

    pub(super) fn size_of(&self, id: CityId) -> u16 {
        self.city(id).map_or(1, |city| city.size)
    }

    pub(super) fn city_of(&self, address: SocketAddr) -> Option<CityId> {
        self.cities.iter().find(|city| city.has(address)).map(|city| city.id)
    }

    /// Whether it came from the city of `address`.
    pub(super) fn is_centred_on(&self, address: SocketAddr) -> bool {
        self.cities.first().is_some_and(|city| city.has(address))
    }

    /// A city's addresses, with those first that are likeliest to answer.
    pub(super) fn addresses(&self, id: CityId) -> Vec<SocketAddr> {
        let mut members = Vec::from_iter(self.city(id).into_iter().flat_map(|city| &city.members));
        members.sort_by_key(|member| member.standing.misses());
        members.into_iter().map(|member| member.address).collect()
    }

    /// The addresses that may be dialled.
    pub(super) fn proven(&self) -> impl Iterator<Item = SocketAddr> {
        self.members().filter(|member| member.is_proven()).map(|member| member.address)
    }

    /// Whether a probe may go to `address`. If so, it is counted.
    pub(super) fn admit_probe(
        &mut self,
        now: Instant,
        address: SocketAddr,
        allowance: &mut Allowance,
    ) -> bool {
        match self.standing_mut(address) {
            Some(Standing::Stranger { probes }) => {
                let may = allowance.spend(now);
                *probes += u32::from(may);
                may
            }
            Some(Standing::Answering | Standing::Missed) => true,
            Some(Standing::Impostor) | None => false,
        }
    }

    /// An address that has never been probed, for a client that nothing else answers. The probe is counted.
    pub(super) fn draw_stranger(
        &mut self,
        now: Instant,
        allowance: &mut Allowance,
        random: &mut SmallRng,
    ) -> Option<SocketAddr> {
        let untried = Vec::from_iter(self.members().filter(|member| member.standing == Standing::STRANGER));
        if untried.is_empty() || !allowance.is_ample(now) {
            return None;
        }
        let address = untried[random.random_range(0..untried.len())].address;
        self.admit_probe(now, address, allowance).then_some(address)
    }

    /// Only an edge tells its load, and only one that has seen the probe can answer it.
    pub(super) fn on_echo(&mut self, echo: &Echo, allowance: &mut Allowance) {
        let (Some(standing), Some(_)) = (self.standing_mut(echo.edge), echo.load) else { return };
        match *standing {
            Standing::Impostor => return,
            Standing::Stranger { probes } => allowance.give_back(probes),
            Standing::Answering | Standing::Missed => {}
        }
        *standing = Standing::Answering;
    }

    /// It has left a probe unanswered, while others answered theirs.
    pub(super) fn on_miss(&mut self, address: SocketAddr) {
        if let Some(standing @ Standing::Answering) = self.standing_mut(address) {
            *standing = Standing::Missed;
        }
    }

    pub(super) fn on_wrong_certificate(&mut self, address: SocketAddr) {
        if let Some(standing) = self.standing_mut(address) {
            *standing = Standing::Impostor;
        }
    }

    /// Gives each impostor another chance, as its certificate may have been mended.
    pub(super) fn forgive(&mut self) {
        for member in self.cities.iter_mut().flat_map(|city| &mut city.members) {
            if member.standing == Standing::Impostor {
                member.standing = Standing::STRANGER;
            }
        }
    }

    /// The client is connected to `address`.
    pub(super) fn on_use(&mut self, address: SocketAddr) {
        if address != self.last && self.proven().all(|proven| proven != address) {
            self.is_placed = false;
        }
        self.last = address;
        if let Some(standing) = self.standing_mut(address) {
            *standing = Standing::Answering;
        }
    }

    fn city(&self, id: CityId) -> Option<&City> {
        self.cities.iter().find(|city| city.id == id)
    }

    fn members(&self) -> impl Iterator<Item = &Member> {
        self.cities.iter().flat_map(|city| &city.members)
    }

    fn standing_mut(&mut self, address: SocketAddr) -> Option<&mut Standing> {
        let mut members = self.cities.iter_mut().flat_map(|city| &mut city.members);
        members.find(|member| member.address == address).map(|member| &mut member.standing)
    }
}
