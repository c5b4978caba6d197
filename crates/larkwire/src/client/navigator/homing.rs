//! Finds the edge that a client belongs at, by the directory.
//!
//! It asks its edge for news of the directory, [ranges](super::ranging) the cities, and then chooses. At a launch and on a
//! new network that is every city. Otherwise it is the nearest few, which also keeps their loads fresh for a fault.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::task::{Poll, ready};
use std::time::Duration;

use super::action::{Action, LinkId};
use super::board::Board;
use super::chart::{Chart, FULL, NEIGHBOURHOOD, OVERFULL, untranslated};
use super::echo::share_to_move;
use super::ranging::{Range, Ranging, Site};
use crate::directory::{CityId, Question};

/// How long what a link has said of the directory holds.
const NEWS_LIFETIME: Duration = Duration::from_secs(60);
/// If another city has become nearer so long after all were ranged, the device has travelled.
const SWEEP_LIFETIME: Duration = Duration::from_secs(30);
/// How many edges are probed in the client's own city, and in each near one.
const OWN_EDGES: usize = 6;
const NEAR_EDGES: usize = 2;
/// How many far cities are probed beside those.
const FAR_CITIES: usize = 3;
/// A city that is nearer by no more than so many milliseconds, and the noise, is not worth a move.
const WORTH_A_MOVE_MS: i32 = 6;
/// A city with so many points of room can take all that come back to it.
const AMPLE_ROOM: f64 = 30.0;

pub(super) enum Homing {
    Asking,
    Answered,
    Ranging { ranging: Ranging, has_neighbourhood: bool },
}

impl Homing {
    /// There is none without a directory.
    pub(super) fn begin(board: &mut Board, link: LinkId) -> Option<Self> {
        let Some(news) = board.directory_news(link) else { return Self::range(board, link) };
        let address = board.target(link).address;
        let chart = board.edges.chart();
        let has_own_city = chart.is_some_and(|chart| news.is_answer || chart.is_centred_on(address));
        let known = chart.filter(|chart| has_own_city || !chart.may_lack_cities()).map(|chart| chart.edition);
        if has_own_city && known == Some(news.edition) && board.now < news.heard_at + NEWS_LIFETIME {
            return Self::range(board, link);
        }
        board.act(Action::Ask(link, Question { dialled: untranslated(address), known }));
        Some(Self::Asking)
    }

    fn range(board: &mut Board, link: LinkId) -> Option<Self> {
        let chart = board.edges.chart()?;
        let own = chart.city_of(board.target(link).address);
        let is_sweep = chart.swept_at.is_none();
        let mut cities = chart.distances();
        if cities.is_empty() {
            return None;
        }
        let is_holder = cities.iter().any(|(id, distance)| Some(*id) == own && *distance == Some(0));
        let near =
            if is_sweep { 0 } else { cities.iter().take(NEIGHBOURHOOD).filter(|it| it.1.is_some()).count() };
        board.shuffle(&mut cities[near..]);
        let chart = board.edges.chart()?;
        let now = board.now;
        // Those come first that were silent, and then the regions take turns.
        let mut turns = HashMap::new();
        cities[near..].sort_by_cached_key(|(id, distance)| {
            let is_silent = !is_sweep && distance.is_none();
            (!is_silent, *turns.entry(chart.region_of(*id)).and_modify(|turn| *turn += 1).or_insert(0))
        });
        let is_fresh = chart.swept_at.is_some_and(|time| now <= time + SWEEP_LIFETIME);
        let plan = cities.into_iter().enumerate().filter_map(|(rank, (id, distance))| {
            if Some(id) == own && !is_sweep {
                Some((id, OWN_EDGES))
            } else if rank < near {
                Some((id, NEAR_EDGES))
            } else {
                let is_of_interest = rank < near + FAR_CITIES && (distance.is_none() || !is_fresh);
                (is_sweep || is_of_interest).then_some((id, 1))
            }
        });
        let ranging = Ranging::new(own.map_or(Site::Unlisted, Site::City), is_holder, plan.collect());
        board.wake(board.now);
        Some(Self::Ranging { ranging, has_neighbourhood: !is_sweep })
    }

    /// Takes in the turn's news, also while the link is suspected and nothing advances.
    pub(super) fn hear(&mut self, board: &Board, link: LinkId) {
        match self {
            Self::Asking if board.news.answered.contains(&link) => *self = Self::Answered,
            Self::Asking | Self::Answered => {}
            Self::Ranging { ranging, .. } => ranging.hear(&board.news.echoes),
        }
    }

    /// Ends with an address that is better than `link`'s, if there is one.
    pub(super) fn advance(&mut self, board: &mut Board, link: LinkId) -> Poll<Option<SocketAddr>> {
        let (ranging, has_neighbourhood) = match self {
            Self::Asking => return Poll::Pending,
            Self::Answered => {
                let Some(next) = Self::range(board, link) else { return Poll::Ready(None) };
                *self = next;
                return Poll::Pending;
            }
            Self::Ranging { ranging, has_neighbourhood } => (ranging, *has_neighbourhood),
        };
        let ranges = ready!(ranging.advance(board, link));
        let now = board.now;
        let Some(own) = ranges
            .iter()
            .copied()
            .find(|range| range.site == ranging.own)
            .or_else(|| unheard(ranging, &ranges))
        else {
            return Poll::Ready(None);
        };
        if board.directory_news(link).is_none() && ranges.iter().all(|range| range.site == Site::Unlisted) {
            board.edges.forget_chart();
        }
        let Some(chart) = board.edges.chart_mut() else { return Poll::Ready(None) };
        if !has_neighbourhood {
            chart.swept_at = Some(now);
        } else if chart.swept_at.is_none_or(|time| now > time + SWEEP_LIFETIME)
            && has_travelled(chart, &ranges, own)
        {
            chart.swept_at = Some(now);
            ranging.widen(chart.distances().into_iter().map(|(id, _)| id));
            board.wake(now);
            return Poll::Pending;
        }
        record(chart, ranging, &ranges, own);
        let address = board.target(link).address;
        let better = match own.site {
            Site::City(city) => choose_city(board, city, &ranges, has_neighbourhood)
                .or_else(|| if has_neighbourhood { choose_sibling(board, city, address) } else { None }),
            Site::Unlisted => choose_listed(board, address, own, &ranges),
        };
        if let Some(chart) = board.edges.chart_mut() {
            chart.is_placed |= has_neighbourhood || better.is_some();
        }
        if better.is_none() && has_neighbourhood && !is_nearer(ranges[0], own) {
            board.edges.rest_surveys(now);
        }
        Poll::Ready(better)
    }
}

/// A balancer may drop probes. It is then taken to be no nearer than the nearest edge.
fn unheard(ranging: &Ranging, ranges: &[Range]) -> Option<Range> {
    match (ranging.own, ranges.first()) {
        (Site::Unlisted, Some(nearest)) => Some(Range { site: Site::Unlisted, ..*nearest }),
        _ => None,
    }
}

fn is_nearer(other: Range, own: Range) -> bool {
    own.distance - other.distance > WORTH_A_MOVE_MS.max(own.spread.midpoint(other.spread))
}

/// Whether a city is now nearer than the client's own that used to be farther, or silent.
fn has_travelled(chart: &Chart, ranges: &[Range], own: Range) -> bool {
    let before = chart.distances();
    let distance =
        |site| before.iter().find(|(id, _)| Site::City(*id) == site).and_then(|(_, distance)| *distance);
    ranges.iter().any(|other| {
        is_nearer(*other, own) && distance(other.site).is_none_or(|was| Some(was) > distance(own.site))
    })
}

/// The client's own city is put before those that are not clearly nearer, so that noise moves nobody.
fn record(chart: &mut Chart, ranging: &Ranging, ranges: &[Range], own: Range) {
    let equal = ranges.iter().find(|other| !is_nearer(**other, own)).map_or(own.distance, |it| it.distance);
    for range in ranges {
        if let Site::City(id) = range.site {
            let distance = if range.site == own.site {
                equal
            } else {
                range.distance + i32::from(range.distance >= equal)
            };
            chart.set_distance(id, distance.try_into().ok());
        }
    }
    ranging.silent_cities().for_each(|id| chart.set_distance(id, None));
    ranging.silent_addresses().for_each(|address| chart.on_miss(address));
}

/// An edge of a nearer city that has room, or of a farther one if the client's own is overloaded.
fn choose_city(
    board: &mut Board,
    own: CityId,
    ranges: &[Range],
    may_be_in_a_crowd: bool,
) -> Option<SocketAddr> {
    let outlook = board.edges.outlook(board.now, None)?;
    let city = outlook.refuge(None).filter(|city| *city != own)?;
    let rank = |id| ranges.iter().position(|range| range.site == Site::City(id));
    let load = outlook.load(own);
    let chance = if rank(city)? < rank(own)? {
        // Those that one fault has displaced would all return before the load could show it.
        let room = FULL.max(load) - outlook.load(city);
        if may_be_in_a_crowd { (room / AMPLE_ROOM).clamp(0.0, 1.0) } else { 1.0 }
    } else if load >= OVERFULL && outlook.load(city) < FULL {
        (load - FULL) / load
    } else {
        0.0
    };
    let edge = outlook.open_edges(city).first().copied();
    if board.draw(chance) { edge } else { None }
}

/// Another edge of the client's own city, if that evens out their loads.
fn choose_sibling(board: &mut Board, city: CityId, own: SocketAddr) -> Option<SocketAddr> {
    let edges = &board.edges;
    let chart = edges.chart()?;
    let sibling = edges.outlook(board.now, None)?.open_edges(city).into_iter().find(|edge| *edge != own)?;
    let chance = if chart.is_placed {
        share_to_move(edges.load(own), edges.load(sibling))
    } else {
        // Every new client of this city has come to the same edge.
        1.0 - 1.0 / f64::from(chart.size_of(city))
    };
    board.draw(chance).then_some(sibling)
}

/// An edge that has been struck off is left for any. An address of the app's own is kept only if it is nearer.
fn choose_listed(board: &Board, address: SocketAddr, own: Range, ranges: &[Range]) -> Option<SocketAddr> {
    let outlook = board.edges.outlook(board.now, None)?;
    let city = outlook.refuge(None)?;
    let range = ranges.iter().find(|range| range.site == Site::City(city))?;
    if board.edges.is_the_apps(address) && is_nearer(own, *range) {
        return None;
    }
    outlook.open_edges(city).first().copied()
}
