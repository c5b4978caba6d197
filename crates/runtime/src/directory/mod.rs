//! The directory of a fleet's edges.
//!
//! The operator's [`file`] becomes a [`Directory`] at each edge, which names its [`Edition`] in its SETTINGS. A client
//! sends a [`Question`], and gets an [`Excerpt`]: many edges of the city that it is connected to, and a few of each other.
//! Every excerpt is drawn anew, so clients that must leave a city spread over all of the next one's edges.

mod excerpt;
pub mod file;
mod question;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::num::NonZeroU16;

use http::header::CACHE_CONTROL;
use http::{HeaderValue, Response};
use rand::seq::SliceRandom;
use rand::{Rng, RngExt};
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

pub use self::excerpt::{CityId, CitySample, Entry, Excerpt, RegionId, ZoneId};
use self::file::Site;
pub use self::question::Question;
use crate::Body;

/// The HTTP/3 setting that holds the [`Edition`]. A server without it is never asked.
const SETTING_DIRECTORY: u64 = 0x1a4c_1c01;

/// An excerpt has about so many edges of other cities, but from two to four of each.
const OTHER_ENTRIES: usize = 80;
/// Where not all cities fit, so many are still of each region.
const LANDMARKS: usize = 8;

/// Tells one content of a directory from another. Editions have no order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edition(pub u32);

/// Every edge of a fleet, by city.
#[derive(Debug)]
pub struct Directory {
    edition: Edition,
    cities: Vec<City>,
    /// The index of each address's city, and its entry.
    places: HashMap<SocketAddr, (usize, Entry)>,
}

#[derive(Debug)]
struct City {
    id: CityId,
    region: RegionId,
    /// Those of IPv4 and of IPv6, each in the order of their zones.
    families: [Vec<Entry>; 2],
}

impl Directory {
    /// An address that comes twice keeps its first site.
    pub fn new<'a>(edges: impl IntoIterator<Item = (SocketAddr, &'a Site)>) -> Self {
        let mut sites = BTreeMap::new();
        for (address, site) in edges {
            sites.entry(address).or_insert(site);
        }
        let mut cities = Vec::new();
        let mut indexes = HashMap::new();
        let mut places = HashMap::new();
        let mut content = String::new();
        for (address, site) in sites {
            let id = CityId::of(&site.city);
            let index = *indexes.entry(id).or_insert(cities.len());
            if index == cities.len() {
                cities.push(City {
                    id,
                    region: RegionId(site.region.as_deref().map_or(0, hash) as u16),
                    families: Default::default(),
                });
            }
            let entry = Entry { address, zone: site.zone.as_deref().map(ZoneId::of) };
            cities[index].families[usize::from(address.is_ipv6())].push(entry);
            places.insert(address, (index, entry));
            content += &format!("{address} {site}\n");
        }
        for family in cities.iter_mut().flat_map(|city| &mut city.families) {
            family.sort_by_key(|entry| entry.zone);
        }
        // SETTINGS are short of room, and 30 bits take four bytes there.
        Self { edition: Edition(hash(&content) as u32 >> 2), cities, places }
    }

    pub fn edition(&self) -> Edition {
        self.edition
    }

    /// How many addresses it lists.
    pub fn addresses(&self) -> usize {
        self.places.len()
    }

    pub fn to_setting(&self) -> (u64, u64) {
        (SETTING_DIRECTORY, self.edition.0.into())
    }

    /// `own_city` is the server's, for a client that has dialled an address which is not listed, such as a balancer's.
    pub fn answer(&self, question: Question, own_city: Option<CityId>) -> Response<Body> {
        let mut response = Response::new(self.excerpt(question, own_city, &mut rand::rng()).encode().into());
        response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
        response
    }

    /// It holds the dialled address if the directory does, so a client can tell that its edge has been struck off.
    /// A client that knows this edition is told of its own city alone.
    pub fn excerpt(&self, question: Question, own_city: Option<CityId>, random: &mut impl Rng) -> Excerpt {
        let Question { dialled, known } = question;
        let place = self.places.get(&dialled);
        let home = match place {
            Some((index, _)) => Some(&self.cities[*index]),
            None => self.cities.iter().find(|city| Some(city.id) == own_city),
        };
        let mut cities =
            Vec::from_iter(home.map(|home| home.sample(Excerpt::MOST_OF_A_CITY, dialled, random)));
        if let Some((_, entry)) = place
            && !cities[0].entries.contains(entry)
        {
            cities[0].entries[0] = *entry;
        }
        if known != Some(self.edition) {
            let others = self.other_cities(home, random);
            let each = (OTHER_ENTRIES / others.len().max(1)).clamp(2, 4);
            cities.extend(others.into_iter().map(|city| city.sample(each, dialled, random)));
        }
        Excerpt { edition: self.edition, cities }
    }

    /// Where not all fit: a few of each other region, by which a client finds its own, and then those of this one.
    fn other_cities(&self, home: Option<&City>, random: &mut impl Rng) -> Vec<&City> {
        let mut others =
            Vec::from_iter(self.cities.iter().filter(|city| home.is_none_or(|home| home.id != city.id)));
        if others.len() >= Excerpt::MOST_CITIES {
            others.shuffle(random);
            let mut turns = HashMap::new();
            others.sort_by_cached_key(|city| {
                let turn = *turns.entry(city.region).and_modify(|turn| *turn += 1).or_insert(0);
                if home.is_some_and(|home| home.region == city.region) { LANDMARKS.min(turn) } else { turn }
            });
            others.truncate(Excerpt::MOST_CITIES - home.iter().len());
        }
        others
    }
}

impl City {
    /// They are of the family that the client has `dialled`, if the city has any such.
    fn sample(&self, most: usize, dialled: SocketAddr, random: &mut impl Rng) -> CitySample {
        let same = &self.families[usize::from(dialled.is_ipv6())];
        let all = if same.is_empty() { &self.families[usize::from(dialled.is_ipv4())] } else { same };
        // With even steps from a random start each is as likely as any other, and together they span the zones.
        let count = most.min(all.len());
        let start = random.random_range(0..all.len());
        let entries = (0..count).map(|step| all[(start + step * all.len() / count) % all.len()]).collect();
        CitySample {
            id: self.id,
            region: self.region,
            size: all.len().try_into().unwrap_or(u16::MAX),
            entries,
        }
    }
}

impl Edition {
    pub fn from_settings(setting: impl Fn(u64) -> Option<u64>) -> Option<Self> {
        setting(SETTING_DIRECTORY)?.try_into().ok().map(Self)
    }
}

impl CityId {
    pub fn of(name: &str) -> Self {
        Self(hash(name) as u32)
    }
}

impl ZoneId {
    fn of(name: &str) -> Self {
        Self(NonZeroU16::new(hash(name) as u16).unwrap_or(NonZeroU16::MIN))
    }
}

/// The same at every edge and in every release, whatever the case of the letters.
fn hash(text: &str) -> u64 {
    let digest = digest(&SHA256, text.to_lowercase().as_bytes());
    u64::from_be_bytes(*digest.as_ref().first_chunk().expect("it has 32 bytes"))
}
