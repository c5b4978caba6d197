//! The fixed network between a phone's city and an edge's. It delays packets, and loses none.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use crate::map::Map;

pub(super) struct Backbone<P> {
    map: Arc<Map>,
    cities: FxHashMap<SocketAddr, usize>,
    /// By time of arrival, and then in the order of sending.
    in_flight: BTreeMap<(Instant, u64), P>,
    sent: u64,
}

impl<P> Backbone<P> {
    pub(super) fn new(map: Arc<Map>) -> Self {
        let cities = map.edges.iter().map(|site| (site.address, site.city)).collect();
        Self { map, cities, in_flight: BTreeMap::new(), sent: 0 }
    }

    /// One way. An edge that is not on the map is next to every phone.
    pub(super) fn delay(&self, phone: u32, edge: SocketAddr) -> Duration {
        match self.cities.get(&edge) {
            Some(&city) => self.map.between(self.map.city_of_phone(phone), city) / 2,
            None => Duration::ZERO,
        }
    }

    pub(super) fn push(&mut self, arrival: Instant, packet: P) {
        self.sent += 1;
        self.in_flight.insert((arrival, self.sent), packet);
    }

    pub(super) fn next_at(&self) -> Option<Instant> {
        self.in_flight.first_key_value().map(|((at, _), _)| *at)
    }

    pub(super) fn pop(&mut self, now: Instant) -> Option<P> {
        let first = self.in_flight.first_entry()?;
        (first.key().0 <= now).then(|| first.remove())
    }
}
