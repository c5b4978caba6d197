//! Where a fleet's edges and phones are, and how long packets take between those places.
//!
//! Each region has a centre, which holds its ledger. Traffic that leaves a city passes through its region's centre.

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

/// Cities, and the edges in them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Map {
    /// The round trip between the centres of any two regions.
    pub between_regions_ms: u16,
    /// A city's number is its place here.
    pub cities: Vec<City>,
    /// Those of one region stand together.
    pub edges: Vec<Site>,
}

/// A place with phones and edges. Within it the network adds no delay.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct City {
    /// The number of its region.
    pub region: usize,
    /// The round trip to that region's centre.
    pub centre_ms: u16,
}

/// Where an edge is.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Site {
    /// What phones dial.
    pub address: SocketAddr,
    /// The number of its city.
    pub city: usize,
}

impl Map {
    /// Reads a map as JSON.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let read = || serde_json::from_slice::<Self>(&std::fs::read(path)?)?.checked();
        read().with_context(|| format!("cannot use the map {}", path.display()))
    }

    /// Fails unless it has an edge, and each edge has a city.
    pub fn checked(self) -> anyhow::Result<Self> {
        ensure!(!self.edges.is_empty(), "it has no edge");
        for Site { address, city } in &self.edges {
            ensure!(*city < self.cities.len(), "{address} is in city {city}, which is not listed");
        }
        Ok(self)
    }

    /// Phones are dealt out among the cities by their numbers.
    pub fn city_of_phone(&self, phone: u32) -> usize {
        phone as usize % self.cities.len()
    }

    /// The two edges that a phone's app ships with, as if two names had resolved to them. They are half the map apart.
    pub fn seeds(&self, phone: u32) -> [SocketAddr; 2] {
        let count = self.edges.len();
        let first = (xxhash_rust::xxh3::xxh3_64(&phone.to_le_bytes()) % count as u64) as usize;
        [first, (first + count / 2) % count].map(|index| self.edges[index].address)
    }

    /// The round trip from a city to a region's centre.
    pub fn to_centre(&self, city: usize, region: usize) -> Duration {
        let city = self.cities[city];
        let beyond_ms = if city.region == region { 0 } else { self.between_regions_ms };
        Duration::from_millis(u64::from(city.centre_ms) + u64::from(beyond_ms))
    }

    /// The round trip between two cities.
    pub fn between(&self, from: usize, to: usize) -> Duration {
        if from == to {
            return Duration::ZERO;
        }
        let region = self.cities[to].region;
        self.to_centre(from, region) + self.to_centre(to, region)
    }
}
