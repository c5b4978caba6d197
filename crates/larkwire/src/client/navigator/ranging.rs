//! Measures which city is nearest, in rounds of probes.
//!
//! The first rounds probe each city once. Later ones try the silent cities again at other edges, and measure the few
//! nearest more closely. A radio's queue swings by more than cities differ, so each round's times are shifted until they
//! agree with those of the rounds before.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::task::{Poll, ready};
use std::time::{Duration, Instant};

use super::action::LinkId;
use super::board::Board;
use super::echo::Echo;
use crate::directory::CityId;

/// How many cities one round takes in. Each probe needs a socket.
const CITIES_A_ROUND: usize = 40;
/// A city is silent once so many probes have gone unanswered.
const TRIES: usize = 3;
/// How many rounds may follow those that take in new cities.
const MOST_CONTESTS: u32 = 4;
const MOST_CONTENDERS: usize = 4;
/// A city contends while it is within so many milliseconds of the nearest, after one round with answers, two, and more.
const MARGINS_MS: [i32; 3] = [28, 14, 7];
/// A weak uplink takes nearly this long for a probe, and those of a burst would seem ever farther. One fade would take them all.
const PROBE_GAP: Duration = Duration::from_millis(2);
/// A round waits for answers that take this much longer than its fastest. Later ones count too, but are not waited for.
const STRAGGLE: Duration = Duration::from_millis(100);
/// The same for a round that tries new cities, whose silence leads to more probes.
const FIRST_STRAGGLE: Duration = Duration::from_millis(350);
/// How much longer than the link's own round trip a round waits for any answer.
const PATIENCE: Duration = Duration::from_millis(400);

/// What is measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Site {
    City(CityId),
    /// The link's own address, which the directory lacks.
    Unlisted,
}

pub(super) struct Ranging {
    pub(super) own: Site,
    /// The link's own site was the nearest before, so one round that agrees is enough.
    is_holder: bool,
    /// The cities yet to be probed, each with the number of its edges to try.
    waiting: Vec<(Site, usize)>,
    rounds: Vec<Round>,
    contests: u32,
}

struct Round {
    began: Instant,
    straggle: Duration,
    unsent: Vec<(Site, SocketAddr)>,
    probes: Vec<(Site, SocketAddr)>,
    answers: Vec<(Site, Echo)>,
}

/// What the rounds say of a site.
#[derive(Clone, Copy)]
pub(super) struct Range {
    pub(super) site: Site,
    /// How many milliseconds it is farther than the nearest.
    pub(super) distance: i32,
    /// How far its times typically lie from that.
    pub(super) spread: i32,
    /// In how many rounds it has answered.
    pub(super) rounds: usize,
}

impl Ranging {
    pub(super) fn new(own: Site, is_holder: bool, cities: Vec<(CityId, usize)>) -> Self {
        let waiting = cities.into_iter().map(|(id, edges)| (Site::City(id), edges)).collect();
        Self { own, is_holder, waiting, rounds: Vec::new(), contests: 0 }
    }

    /// Adds those of `cities` that it has yet to probe.
    pub(super) fn widen(&mut self, cities: impl Iterator<Item = CityId>) {
        let new = cities.map(Site::City).filter(|site| self.probes_to(*site) == 0);
        self.waiting = new.map(|site| (site, 1)).collect();
        self.contests = 0;
    }

    pub(super) fn hear(&mut self, echoes: &[Echo]) {
        for echo in echoes {
            let asked =
                |round: &Round| round.probes.iter().find(|(_, it)| *it == echo.edge).map(|(site, _)| *site);
            let mut rounds = self.rounds.iter_mut().rev().filter(|round| round.began <= echo.sent);
            if let Some((site, round)) = rounds.find_map(|round| Some((asked(round)?, round))) {
                round.answers.push((site, *echo));
            }
        }
    }

    /// Ends with the sites that have answered, nearest first.
    pub(super) fn advance(&mut self, board: &mut Board, link: LinkId) -> Poll<Vec<Range>> {
        let longest = board.vitals(link).hearing.rtt + PATIENCE;
        let own_address = board.target(link).address;
        if let Some(round) = self.rounds.last_mut() {
            ready!(round.advance(board, own_address, longest));
        }
        let ranges = self.ranges();
        self.skip_far_regions(board, &ranges);
        let straggle = if self.waiting.is_empty() { STRAGGLE } else { FIRST_STRAGGLE };
        let plan = if self.waiting.is_empty() { self.contest(&ranges) } else { self.next_cities(&ranges) };
        let mut probes = Vec::from_iter(plan.into_iter().flat_map(|(site, count)| {
            let addresses = match (site, board.edges.chart()) {
                (Site::City(id), Some(chart)) => chart.addresses(id),
                _ => vec![own_address],
            };
            // The link's own edge is known to answer, and its load is wanted.
            let own = (site == self.own).then_some(own_address);
            let others = addresses.into_iter().cycle().skip(self.probes_to(site));
            own.into_iter().chain(others).take(count).map(move |address| (site, address))
        }));
        // Each probe waits for those before it, which must not always be the same.
        board.shuffle(&mut probes);
        if probes.is_empty() {
            return Poll::Ready(ranges);
        }
        let began = board.now;
        self.rounds.push(Round { began, straggle, unsent: probes, probes: Vec::new(), answers: Vec::new() });
        board.wake(began);
        Poll::Pending
    }

    /// The first round has had some cities of each region.
    fn skip_far_regions(&mut self, board: &Board, ranges: &[Range]) {
        let region = |site: Site| match site {
            Site::City(id) => board.edges.chart()?.region_of(id),
            Site::Unlisted => None,
        };
        self.waiting.retain(|(site, _)| {
            let own_region = region(*site);
            let nearest = ranges.iter().find(|range| region(range.site) == own_region);
            nearest.is_none_or(|range| range.distance <= MARGINS_MS[0])
        });
    }

    /// The nearest so far go along, to tie this round's times to the earlier ones.
    fn next_cities(&mut self, ranges: &[Range]) -> BTreeMap<Site, usize> {
        let mut plan = BTreeMap::from_iter(ranges.iter().take(MOST_CONTENDERS).map(|range| (range.site, 1)));
        let mut room = CITIES_A_ROUND;
        while room > 0 && !self.waiting.is_empty() {
            let (site, edges) = self.waiting.remove(0);
            room = room.saturating_sub(edges);
            plan.insert(site, edges);
        }
        let own = plan.entry(self.own).or_default();
        *own = (*own).max(2);
        plan
    }

    /// It is empty once the nearest is known.
    fn contest(&mut self, ranges: &[Range]) -> BTreeMap<Site, usize> {
        self.contests += 1;
        if self.contests > MOST_CONTESTS {
            return BTreeMap::new();
        }
        let retries = self.silent_sites().filter(|(_, probes)| *probes < TRIES).take(CITIES_A_ROUND);
        let mut plan = BTreeMap::from_iter(retries.map(|(site, _)| (site, 1)));
        let Some(nearest) = ranges.first() else { return plan };
        let is_own = nearest.site == self.own;
        let contends =
            |it: &&Range| it.distance <= MARGINS_MS[it.rounds.min(nearest.rounds).min(MARGINS_MS.len()) - 1];
        let most = if is_own && self.is_holder { 1 } else { MOST_CONTENDERS };
        let contenders = Vec::from_iter(ranges.iter().filter(contends).take(most));
        let lacks_own = !is_own && ranges.iter().all(|range| range.site != self.own || range.rounds < 2);
        if !plan.is_empty() || contenders.len() > 1 || lacks_own || !is_own && nearest.rounds < 2 {
            plan.extend(contenders.into_iter().map(|range| (range.site, 2)));
            plan.extend(lacks_own.then_some((self.own, 2)));
        }
        plan
    }

    fn ranges(&self) -> Vec<Range> {
        let mut sites: BTreeMap<Site, (Vec<i32>, usize)> = BTreeMap::new();
        for round in &self.rounds {
            let times =
                || round.answers.iter().map(|(site, echo)| (*site, echo.rtt.as_millis().min(60_000) as i32));
            let shifts =
                times().filter_map(|(site, time)| Some(time - median(sites.get(&site)?.0.iter().copied())?));
            let shift = median(shifts).unwrap_or(0);
            for (index, (site, time)) in times().enumerate() {
                let (shifted, rounds) = sites.entry(site).or_default();
                shifted.push(time - shift);
                *rounds += usize::from(times().take(index).all(|(earlier, _)| earlier != site));
            }
        }
        let mut ranges = Vec::from_iter(sites.into_iter().filter_map(|(site, (times, rounds))| {
            let distance = median(times.iter().copied())?;
            let spread = median(times.iter().map(|time| (time - distance).abs()))?;
            Some(Range { site, distance, spread, rounds })
        }));
        ranges.sort_by_key(|range| (range.distance, range.site != self.own));
        let nearest = ranges.first().map_or(0, |range| range.distance);
        ranges.iter_mut().for_each(|range| range.distance -= nearest);
        ranges
    }

    /// The cities that have had all their tries.
    pub(super) fn silent_cities(&self) -> impl Iterator<Item = CityId> {
        self.silent_sites().filter_map(|silent| match silent {
            (Site::City(id), TRIES..) => Some(id),
            _ => None,
        })
    }

    /// Each with the number of its probes.
    fn silent_sites(&self) -> impl Iterator<Item = (Site, usize)> {
        let mut silent = BTreeMap::new();
        for (site, _) in self.rounds.iter().flat_map(|round| &round.probes) {
            *silent.entry(*site).or_default() += 1;
        }
        self.answers().for_each(|(site, _)| _ = silent.remove(site));
        silent.into_iter()
    }

    pub(super) fn silent_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        let probed = self.rounds.iter().flat_map(|round| &round.probes).map(|(_, address)| *address);
        probed.filter(|address| self.answers().all(|(_, echo)| echo.edge != *address))
    }

    fn answers(&self) -> impl Iterator<Item = &(Site, Echo)> {
        self.rounds.iter().flat_map(|round| &round.answers)
    }

    fn probes_to(&self, site: Site) -> usize {
        self.rounds.iter().flat_map(|round| &round.probes).filter(|(probed, _)| *probed == site).count()
    }
}

impl Round {
    /// With no answer at all it waits for `longest`.
    fn advance(&mut self, board: &mut Board, own: SocketAddr, longest: Duration) -> Poll<()> {
        while let Some(&(site, address)) = self.unsent.last() {
            if !board.is_due(self.next_probe()) {
                return Poll::Pending;
            }
            self.unsent.pop();
            if board.probe_if_allowed(address, own) {
                self.probes.push((site, address));
            }
        }
        let wait = self.answers.iter().map(|(_, echo)| echo.rtt + self.straggle).min().unwrap_or(longest);
        let has_all = self.answers.len() >= self.probes.len();
        if has_all || board.is_due(self.next_probe() + wait) { Poll::Ready(()) } else { Poll::Pending }
    }

    fn next_probe(&self) -> Instant {
        self.began + PROBE_GAP * self.probes.len() as u32
    }
}

fn median(values: impl Iterator<Item = i32>) -> Option<i32> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    Some(values.get(values.len() / 2)?.midpoint(values[(values.len() - 1) / 2]))
}
