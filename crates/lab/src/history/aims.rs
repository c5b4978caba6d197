//! What a whole fleet aims for. Unlike a promise, an aim can be missed for want of CPU.

use std::fmt;

use rustc_hash::FxHashMap;
use serde::Serialize;

use super::account::{Account, Edge};
use super::tolls::{Toll, Waits};
use super::{Blow, Moment, Reach, Repeat, millis};
use crate::map::Map;
use crate::workload::Start;

/// Phones have had the time to leave a lost edge by then.
const MOVING_MS: u64 = 3_000;

/// A figure beside its target.
#[derive(Clone, Debug, Serialize)]
pub struct Aim {
    /// What is measured, and in which unit.
    pub name: String,
    /// The target.
    pub target: Target,
    /// The figure. It means nothing if there are no samples.
    pub value: f64,
    /// How many cases it rests on.
    pub samples: usize,
}

/// A bound on a figure.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    /// No more than this.
    AtMost(f64),
    /// No less than this.
    AtLeast(f64),
}

struct Judge<'a> {
    account: &'a Account,
    map: &'a Map,
    tolls: &'a [Toll],
    calm: &'a Blow,
    cities: FxHashMap<Edge, usize>,
}

/// There are none unless the histories have a map, and a calm time to compare with.
pub(super) fn aims(account: &Account, tolls: &[Toll]) -> Vec<Aim> {
    let calm = account.blows.iter().find(|blow| blow.reach == Reach::Calm);
    let (Some(map), Some(calm)) = (&account.map, calm) else { return Vec::new() };
    let cities = map.edges.iter().filter_map(|site| Some((account.edge(site.address)?, site.city))).collect();
    let judge = Judge { account, map, tolls, calm, cities };
    let mut aims = judge.directory();
    aims.extend(judge.ledger());
    aims.extend(account.blows.iter().flat_map(|blow| judge.blow(blow)));
    aims
}

impl Judge<'_> {
    fn directory(&self) -> Vec<Aim> {
        let moments = || self.account.moments.iter().filter(|(_, seen)| seen.due_ms <= self.calm.mended_ms);
        let at_home = |name: &str, edges: Vec<(u32, Option<Edge>)>| {
            let is_home = |(phone, edge): &&_| self.city(*edge) == Some(self.map.city_of_phone(*phone));
            let percent = 100.0 * edges.iter().filter(is_home).count() as f64 / edges.len().max(1) as f64;
            Aim::new(name, Target::AtLeast(95.0), percent, edges.len())
        };
        let launched =
            moments().filter(|(moment, _)| matches!(moment, Moment::Settled { start: Start::Launch, .. }));
        let restarted = moments().filter(|(moment, _)| *moment == Moment::Opening(Start::Restart));
        // A stay with a single small request has little in it but the search.
        let bytes = Waits::of(moments().filter_map(|(moment, _)| match *moment {
            Moment::Settled { start: Start::Launch, requests: 1, bytes } => Some(bytes.into()),
            _ => None,
        }));
        vec![
            at_home(
                "phones in their own city 5 s after a first launch, %",
                launched.map(|(_, seen)| (seen.phone, seen.from.or(seen.to))).collect(),
            ),
            Aim::new(
                "all that such a launch sends and gets, median in kB",
                Target::AtMost(20.0),
                bytes.p50_ms as f64 / 1000.0,
                bytes.count,
            ),
            at_home(
                "later launches that begin there, %",
                restarted.map(|(_, seen)| (seen.phone, seen.to)).collect(),
            ),
        ]
    }

    /// Phones with no radio time the ledger. An app's key may live in any region, so it is allowed the farthest.
    fn ledger(&self) -> [Aim; 2] {
        let excess = |name: &str, repeat| {
            let sightings = self.account.sightings.iter();
            let payments =
                sightings.filter(|seen| seen.is_wired && seen.repeat == repeat && seen.meets(self.calm));
            let waits = Waits::of(payments.map(|seen| {
                let Some(city) = self.city(seen.to) else { return u64::MAX };
                let near = self.map.to_centre(city, self.map.cities[city].region);
                let to_ledger = match repeat {
                    Repeat::DrawnKey => Some(near),
                    _ => self.map.cities.iter().map(|other| self.map.to_centre(city, other.region)).max(),
                };
                let to_edge = self.map.between(self.map.city_of_phone(seen.phone), city);
                // Faster than the map allows: something has passed by the delays, and the figure would be false.
                if seen.wait_ms() < millis(to_edge + near * 3 / 2) {
                    return u64::MAX;
                }
                seen.wait_from(
                    seen.due_ms.saturating_add(millis(to_edge + 2 * to_ledger.unwrap_or_default())),
                )
            }));
            Aim::new(name, Target::AtMost(15.0), figure(waits.p99_ms), waits.count)
        };
        [
            excess("a payment, beyond two round trips to the farthest region, p99 in ms", Repeat::OwnKey),
            excess("a drawn key, beyond two to its own region, p99 in ms", Repeat::DrawnKey),
        ]
    }

    fn blow(&self, blow: &Blow) -> Vec<Aim> {
        let toll = self.toll(blow);
        let aim = |what: &str, limit, value, samples| {
            Aim::new(&format!("{}: {what}", blow.fault), Target::AtMost(limit), value, samples)
        };
        let mut aims = Vec::new();
        if blow.reach == Reach::Release {
            let ratio = figure(toll.small.p99_ms) / figure(self.toll(self.calm).small.p99_ms);
            aims.push(aim("small requests' p99, over a calm time's", 1.25, ratio, toll.small.count));
            aims.push(aim(
                "its length in s",
                600.0,
                blow.mended_ms.saturating_sub(blow.struck_ms) as f64 / 1e3,
                1,
            ));
        }
        if !blow.edges.is_empty() {
            let Waits { count, p99_ms, .. } = toll.caught_small;
            aims.push(aim("small reads at a lost edge, p99 in ms", 600.0, figure(p99_ms), count));
            let (crowding, phones) = self.crowding(blow);
            aims.push(aim("phones on the fullest edge, over the mean", 2.0, crowding, phones));
        }
        if blow.reach != Reach::Calm {
            let Waits { count, max_ms, .. } = toll.standstill;
            aims.push(aim("longest stop of a city's drawn keys, in ms", 1500.0, figure(max_ms), count));
        }
        aims
    }

    /// Counts each phone once, at the edge of its first request after the phones have moved.
    fn crowding(&self, blow: &Blow) -> (f64, usize) {
        let mut edges = FxHashMap::default();
        for seen in &self.account.sightings {
            if let Some(edge) = seen.to
                && (blow.struck_ms.saturating_add(MOVING_MS)..blow.mended_ms).contains(&seen.due_ms)
            {
                edges.entry(seen.phone).or_insert(edge);
            }
        }
        let mut phones = FxHashMap::<Edge, u32>::default();
        edges.values().for_each(|&edge| *phones.entry(edge).or_default() += 1);
        let mean = edges.len().max(1) as f64 / self.map.edges.len().saturating_sub(blow.edges.len()) as f64;
        (f64::from(phones.into_values().max().unwrap_or(0)) / mean, edges.len())
    }

    fn city(&self, edge: Option<Edge>) -> Option<usize> {
        self.cities.get(&edge?).copied()
    }

    fn toll(&self, blow: &Blow) -> &Toll {
        self.tolls.iter().find(|toll| toll.fault == blow.fault).expect("each name has a toll")
    }
}

fn figure(wait_ms: u64) -> f64 {
    if wait_ms == u64::MAX { f64::INFINITY } else { wait_ms as f64 }
}

impl Aim {
    fn new(name: &str, target: Target, value: f64, samples: usize) -> Self {
        Self { name: name.to_owned(), target, value, samples }
    }

    /// An aim with nothing to judge is not met.
    pub fn is_met(&self) -> bool {
        self.samples > 0
            && match self.target {
                Target::AtMost(limit) => self.value <= limit,
                Target::AtLeast(limit) => self.value >= limit,
            }
    }
}

impl fmt::Display for Aim {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, value, samples, .. } = self;
        let (Target::AtMost(limit) | Target::AtLeast(limit)) = self.target;
        let value = (value * 100.0).round() / 100.0;
        match (samples, self.is_met()) {
            (0, _) => write!(f, "unchecked  {name}"),
            (_, true) => write!(f, "met        {name}: {value} (aim {limit}, {samples} samples)"),
            (_, false) => write!(f, "MISSED     {name}: {value} (aim {limit}, {samples} samples)"),
        }
    }
}
