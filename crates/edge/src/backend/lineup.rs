//! A pool's backends as one worker sees them at one time, and which of them is best for a request.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use super::affinity::Point;
use super::condition::Health;
use super::upstream::{Limits, Upstream};
use crate::config::{Header, PoolSettings};
use crate::head::Head;

/// Steps of the golden ratio spread evenly.
const STEP: u64 = 0x9e37_79b9_7f4a_7c15;

pub(super) struct Lineup {
    /// By priority.
    seats: Vec<Seat>,
    /// The sums of the weights so far, among the first priority. It is empty if all seats are equal.
    tickets: Vec<u64>,
    heaviest: u64,
    /// See [`Pool::source`](super::Pool::source).
    pub(super) source: Arc<str>,
    /// See [`Pool::members`](super::Pool::members).
    pub(super) members: u64,
    pub(super) limits: Limits,
    pub(super) is_sticky: bool,
    sticky_by: Option<Header>,
    pub(super) has_http1: bool,
    pub(super) reads_chunks: bool,
    pub(super) has_http2: bool,
    /// How long a request waits for its first backends, while a name has yet to be looked up.
    pub(super) lookup_limit: Option<Duration>,
}

pub(super) struct Seat {
    pub(super) upstream: Arc<Upstream>,
    pub(super) priority: u16,
    /// With none, it is used only if no other can be.
    pub(super) weight: u64,
}

/// What counts against a seat, from the gravest. The default is a seat that none can better.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_down: bool,
    has_failed: bool,
    health: Health,
    /// It would refuse this request, though it may take others.
    is_full: bool,
    is_unproven: bool,
    priority: u16,
    /// A lighter seat is passed over for a part of the requests.
    sits_out: bool,
    /// The requests that wait there, or in a sticky pool its distance from the client.
    cost: u64,
}

impl Lineup {
    pub(super) fn new(mut seats: Vec<Seat>, settings: &PoolSettings, is_pending: bool) -> Self {
        seats.sort_by_key(|seat| seat.priority);
        let first = seats.first().map_or(0, |seat| seat.priority);
        seats.iter_mut().for_each(|seat| seat.priority -= first);
        let weights = || seats.iter().take_while(|seat| seat.priority == 0).map(|seat| seat.weight);
        let heaviest = weights().max().unwrap_or(0);
        let mut tickets = Vec::new();
        if seats.iter().any(|seat| seat.weight != heaviest || seat.priority > 0) {
            weights().for_each(|weight| tickets.push(tickets.last().unwrap_or(&0) + weight));
        }
        let names = BTreeSet::from_iter(seats.iter().map(|seat| &*seat.upstream.backend.name));
        Self {
            tickets,
            heaviest,
            source: settings.source().into(),
            members: BuildHasherDefault::<DefaultHasher>::default().hash_one(names),
            limits: Limits::of(settings),
            is_sticky: settings.sticky,
            sticky_by: settings.sticky_by.clone(),
            reads_chunks: settings.reads_chunks,
            has_http1: seats.iter().any(|seat| !seat.upstream.backend.is_http2()),
            has_http2: seats.iter().any(|seat| seat.upstream.backend.is_http2()),
            lookup_limit: (is_pending && seats.is_empty()).then_some(*settings.connect_timeout),
            seats,
        }
    }

    pub(super) fn upstreams(&self) -> impl ExactSizeIterator<Item = &Arc<Upstream>> {
        self.seats.iter().map(|seat| &seat.upstream)
    }

    /// Who a request's client is, if the pool is sticky.
    pub(super) fn client(&self, head: &Head) -> Option<Point> {
        if self.is_sticky { Point::of_client(head, self.sticky_by.as_deref()) } else { None }
    }

    /// Whether `client` goes to `upstream` when that is healthy.
    pub(super) fn is_home(&self, upstream: &Arc<Upstream>, client: Point) -> bool {
        let is_rival = |seat: &&Seat| {
            Arc::ptr_eq(&seat.upstream, upstream) || seat.upstream.backend.health() == Health::Up
        };
        let distance = |seat: &&Seat| {
            (seat.weight == 0, seat.priority, client.distance_to(seat.upstream.backend.point, seat.weight))
        };
        self.seats
            .iter()
            .filter(is_rival)
            .min_by_key(distance)
            .is_some_and(|seat| Arc::ptr_eq(&seat.upstream, upstream))
    }

    /// The healthiest with the fewest requests waiting. Equals take turns, as often as their weights say.
    ///
    /// For a `client` it is the nearest of the healthiest, however many wait there.
    pub(super) fn best(
        &self,
        turn: usize,
        client: Option<Point>,
        is_usable: impl Fn(&Upstream) -> bool,
        has_failed: impl Fn(&Upstream) -> bool,
        is_full: impl Fn(&Upstream) -> bool,
    ) -> Option<&Arc<Upstream>> {
        let mut luck = (turn as u64).wrapping_mul(STEP);
        let start = match self.tickets.last() {
            None => turn.checked_rem(self.seats.len())?,
            Some(&all) => self.tickets.partition_point(|&sum| sum <= part(luck, all)),
        };
        let (after, from) = self.seats.split_at(start);
        let mut best: Option<(Rank, &Arc<Upstream>)> = None;
        for (place, Seat { upstream, priority, weight }) in from.iter().chain(after).enumerate() {
            if !is_usable(upstream) {
                continue;
            }
            luck = luck.rotate_left(29).wrapping_mul(STEP);
            let health = upstream.backend.health();
            let rank = Rank {
                is_down: health > Health::Ejected,
                has_failed: has_failed(upstream),
                health,
                // A client's session is at its own backend, so it waits for a place there.
                is_full: client.is_none() && is_full(upstream),
                is_unproven: *weight == 0,
                priority: *priority,
                sits_out: client.is_none() && place > 0 && part(luck, self.heaviest) >= *weight,
                cost: match client {
                    Some(client) => client.distance_to(upstream.backend.point, *weight),
                    None => upstream.load() as u64,
                },
            };
            if rank == Rank::default() {
                return Some(upstream);
            }
            if best.as_ref().is_none_or(|(best, _)| rank < *best) {
                best = Some((rank, upstream));
            }
        }
        best.map(|(_, upstream)| upstream)
    }
}

/// So much of `whole` as `luck` is of all numbers.
fn part(luck: u64, whole: u64) -> u64 {
    ((u128::from(luck) * u128::from(whole)) >> 64) as u64
}
