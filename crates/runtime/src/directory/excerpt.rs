//! The part of a directory that one client gets, and its form on the wire.

use std::collections::HashSet;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

use super::Edition;

/// The flag beside a city's count of entries.
const IPV6: u8 = 0x80;

/// A hash of a city's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CityId(pub u32);

/// A hash of a region's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RegionId(pub u16);

/// A hash of a zone's name. Two zones that share one are avoided together, which only costs time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ZoneId(pub NonZeroU16);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Excerpt {
    pub edition: Edition,
    /// That of the edge which was asked comes first, if it has one.
    pub cities: Vec<CitySample>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CitySample {
    pub id: CityId,
    pub region: RegionId,
    /// How many edges the city has in all.
    pub size: u16,
    /// All are of one family.
    pub entries: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub address: SocketAddr,
    pub zone: Option<ZoneId>,
}

impl Excerpt {
    pub const MOST_BYTES: usize = 16_384;
    pub const MOST_CITIES: usize = 160;
    pub const MOST_ENTRIES: usize = 336;
    pub const MOST_OF_A_CITY: usize = 16;

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        bytes.put_u32(self.edition.0);
        bytes.put_u8(self.cities.len() as u8);
        for city in &self.cities {
            bytes.put_u32(city.id.0);
            bytes.put_u16(city.region.0);
            bytes.put_u16(city.size);
            bytes.put_u8(city.entries.len() as u8 | if city.entries[0].address.is_ipv6() { IPV6 } else { 0 });
            city.entries.iter().for_each(|entry| entry.encode(&mut bytes));
        }
        bytes
    }

    /// Refuses one that is cut short, passes a limit, or has a city or an address twice. What follows the last city is
    /// left for later releases.
    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let edition = Edition(bytes.try_get_u32().ok()?);
        let count = bytes.try_get_u8().ok()?;
        let cities: Vec<_> = (0..count).map(|_| CitySample::decode(&mut bytes)).collect::<Option<_>>()?;
        let mut ids = HashSet::new();
        let mut addresses = HashSet::new();
        let is_distinct = (cities.iter()).all(|city| {
            ids.insert(city.id) && city.entries.iter().all(|entry| addresses.insert(entry.address))
        });
        let fits = ids.len() <= Self::MOST_CITIES && addresses.len() <= Self::MOST_ENTRIES;
        (is_distinct && fits).then_some(Self { edition, cities })
    }
}

impl CitySample {
    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let id = CityId(bytes.try_get_u32().ok()?);
        let region = RegionId(bytes.try_get_u16().ok()?);
        let size = bytes.try_get_u16().ok()?;
        let form = bytes.try_get_u8().ok()?;
        let count = form & !IPV6;
        if size == 0 || !(1..=Excerpt::MOST_OF_A_CITY).contains(&count.into()) {
            return None;
        }
        Some(Self {
            id,
            region,
            size,
            entries: (0..count).map(|_| Entry::decode(bytes, form & IPV6 != 0)).collect::<Option<_>>()?,
        })
    }
}

impl Entry {
    fn encode(&self, bytes: &mut Vec<u8>) {
        bytes.put_u16(self.zone.map_or(0, |zone| zone.0.get()));
        match self.address.ip() {
            IpAddr::V4(ip) => bytes.put_u32(ip.to_bits()),
            IpAddr::V6(ip) => bytes.put_u128(ip.to_bits()),
        }
        bytes.put_u16(self.address.port());
    }

    fn decode(bytes: &mut &[u8], is_ipv6: bool) -> Option<Self> {
        let zone = NonZeroU16::new(bytes.try_get_u16().ok()?).map(ZoneId);
        let ip = if is_ipv6 {
            IpAddr::V6(bytes.try_get_u128().ok()?.into())
        } else {
            IpAddr::V4(bytes.try_get_u32().ok()?.into())
        };
        Some(Self { address: SocketAddr::new(ip, bytes.try_get_u16().ok()?), zone })
    }
}
