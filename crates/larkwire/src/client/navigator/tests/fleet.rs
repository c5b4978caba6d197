//! Thousands of navigators among 400 edges in 40 cities, whose loads follow their clients. One seed gives one run.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::directory::Directory;
use crate::directory::file::Site;
use crate::probe::Load;

const EDGES: usize = 400;
const CITIES: usize = 40;
/// So many phones fill an edge.
const CAPACITY: usize = 200;
const MS: Duration = Duration::from_millis(1);
/// The cities with phones: one, and the six nearest to it.
const HOME: usize = 20;
const PEOPLED: std::ops::RangeInclusive<usize> = HOME - 3..=HOME + 3;

#[derive(Clone, Copy, PartialEq)]
enum Condition {
    Well,
    Lost,
    Draining,
}

struct Fleet {
    now: Instant,
    random: SmallRng,
    directory: Directory,
    conditions: [Condition; EDGES],
    clients: [usize; EDGES],
    /// What each edge tells, which is up to a second old.
    loads: [Load; EDGES],
    peaks: [usize; EDGES],
    phones: Vec<Phone>,
    agenda: BTreeMap<(Instant, u64), (usize, Happening)>,
    planned: u64,
    /// How often a phone makes a request.
    pace: Duration,
}

struct Phone {
    navigator: Navigator,
    city: usize,
    edge: Option<usize>,
    moves: u32,
    links: BTreeMap<LinkId, (usize, Vitals)>,
    timer: Option<Instant>,
}

enum Happening {
    Timer,
    Request,
    Told(Event),
    Connected(LinkId, usize, Instant),
    Acknowledged(LinkId, Instant),
}

fn address(edge: usize) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, 1], edge as u16 + 1))
}

fn zone(edge: usize) -> usize {
    edge / CITIES % 3
}

/// Cities lie along a line, about 17 ms apart.
fn distance(city: usize, edge: usize) -> Duration {
    let place = |city: usize| (17 * city + city % 2 * 2) as u32;
    MS * place(city).abs_diff(place(edge % CITIES))
}

impl Fleet {
    /// Phones launch for the first time over a minute, and settle. They fill their cities to `percent`.
    fn new(percent: usize, seed: u64) -> Self {
        let sites = Vec::from_iter((0..EDGES).map(|edge| Site {
            city: (edge % CITIES).to_string(),
            zone: Some(format!("{}-{}", edge % CITIES, zone(edge))),
            region: Some((edge % CITIES / 14).to_string()),
        }));
        let mut fleet = Self {
            now: Instant::now(),
            random: SmallRng::seed_from_u64(seed),
            directory: Directory::new((0..).map(address).zip(&sites)),
            conditions: [Condition::Well; EDGES],
            clients: [0; EDGES],
            loads: [Load(0); EDGES],
            peaks: [0; EDGES],
            phones: Vec::new(),
            agenda: BTreeMap::new(),
            planned: 0,
            pace: 15 * SECOND,
        };
        for city in PEOPLED.cycle().take(PEOPLED.count() * EDGES / CITIES * CAPACITY * percent / 100) {
            let seeds = edges([0, 39].map(|edge| address(edge).to_string()), fleet.random.random());
            let settings = Settings { has_tcp: false, has_udp: true, has_edges: true };
            let navigator =
                Navigator::new(fleet.now, settings, seeds, &SavedState::default(), fleet.random.random());
            let launch = MS * fleet.random.random_range(0..60_000);
            fleet.plan(launch, fleet.phones.len(), Happening::Request);
            fleet.phones.push(Phone {
                navigator,
                city,
                edge: None,
                moves: 0,
                links: BTreeMap::new(),
                timer: None,
            });
        }
        // By then each has seen the loads as they are.
        fleet.run(220);
        fleet.pace = 2 * SECOND;
        fleet.run(15);
        let at_home =
            fleet.phones.iter().filter(|phone| phone.edge.is_some_and(|edge| edge % CITIES == phone.city));
        assert!(at_home.count() * 100 >= fleet.phones.len() * 99);
        fleet.peaks = fleet.clients;
        fleet.phones.iter_mut().for_each(|phone| phone.moves = 0);
        fleet
    }

    fn plan(&mut self, wait: Duration, phone: usize, happening: Happening) {
        self.planned += 1;
        self.agenda.insert((self.now + wait, self.planned), (phone, happening));
    }

    fn run(&mut self, seconds: u32) {
        for _ in 0..seconds {
            let end = self.now + SECOND;
            while let Some(entry) = self.agenda.first_entry().filter(|entry| entry.key().0 < end) {
                let ((time, _), (phone, happening)) = entry.remove_entry();
                self.now = time;
                self.happen(phone, happening);
            }
            self.now = end;
            self.loads = self.clients.map(|clients| Load((100 * clients / CAPACITY).min(100) as u8));
        }
    }

    fn happen(&mut self, index: usize, happening: Happening) {
        let now = self.now;
        let phone = &mut self.phones[index];
        match happening {
            Happening::Timer if phone.timer != Some(now) => return,
            Happening::Timer => phone.timer = None,
            Happening::Told(event) => phone.navigator.handle_event(now, event),
            Happening::Request => {
                self.request(index);
                self.plan(self.pace, index, Happening::Request);
            }
            Happening::Connected(link, edge, sent) => {
                let mut vitals = Vitals { edition: Some(self.directory.edition()), ..healthy(now) };
                vitals.hearing.rtt = 130 * MS + distance(phone.city, edge);
                vitals.hearing.answered_sent_at = sent;
                phone.links.insert(link, (edge, vitals));
                phone.navigator.handle_event(now, Event::Dialled(link, Ok(vitals)));
            }
            Happening::Acknowledged(link, sent) => {
                let Some((_, vitals)) = phone.links.get_mut(&link) else { return };
                vitals.open_requests = 0;
                vitals.hearing =
                    Hearing { owed_since: None, answered_at: now, answered_sent_at: sent, ..vitals.hearing };
            }
        }
        self.take_turn(index);
    }

    fn request(&mut self, index: usize) {
        let phone = &mut self.phones[index];
        let link = phone.navigator.link(Way::Main);
        phone.navigator.set_wanted(Way::Main, link.is_none());
        let Some(link) = link else { return };
        let (_, vitals) = phone.links.get_mut(&link).unwrap();
        vitals.requests += 1;
        vitals.open_requests += 1;
        // A small request is sent twice.
        (0..2).for_each(|_| self.ping(index, link));
    }

    fn ping(&mut self, index: usize, link: LinkId) {
        let (edge, vitals) = self.phones[index].links.get_mut(&link).unwrap();
        vitals.hearing.owed_since.get_or_insert(self.now);
        let edge = *edge;
        if let Some(rtt) = self.round_trip(index, edge) {
            self.plan(rtt, index, Happening::Acknowledged(link, self.now));
        }
    }

    /// As on the link `city`, 8% are lost each way.
    fn round_trip(&mut self, phone: usize, edge: usize) -> Option<Duration> {
        let rtt = MS * self.random.random_range(120..140) + distance(self.phones[phone].city, edge);
        (self.conditions[edge] != Condition::Lost && self.random.random_bool(0.85)).then_some(rtt)
    }

    fn take_turn(&mut self, index: usize) {
        let now = self.now;
        let phone = &mut self.phones[index];
        phone.links.iter().for_each(|(link, (_, vitals))| phone.navigator.observe(*link, *vitals));
        phone.navigator.advance(now);
        while let Some(action) = self.phones[index].navigator.poll_action() {
            self.carry_out(index, action);
        }
        let phone = &mut self.phones[index];
        let timer = phone.navigator.poll_timeout().map(|time| time.max(now));
        if let (Some(time), true) = (timer, std::mem::replace(&mut phone.timer, timer) != timer) {
            self.plan(time - now, index, Happening::Timer);
        }
    }

    fn carry_out(&mut self, index: usize, action: Action) {
        let edge_at = |address: SocketAddr| usize::from(address.port() - 1);
        let (wait, happening) = match action {
            Action::Dial { link, candidate, .. } => {
                let edge = edge_at(candidate.target.address);
                let rtt = 135 * MS + distance(self.phones[index].city, edge);
                let failure = |failure| Happening::Told(Event::Dialled(link, Err(failure)));
                match self.conditions[edge] {
                    Condition::Well => (rtt, Happening::Connected(link, edge, self.now)),
                    Condition::Draining => (rtt, failure(DialFailure::Refused)),
                    Condition::Lost => (10 * SECOND, failure(DialFailure::Unanswered)),
                }
            }
            Action::Probe(address) => {
                let edge = edge_at(address);
                let Some(rtt) = self.round_trip(index, edge) else { return };
                let load = if self.conditions[edge] == Condition::Draining {
                    Load::DRAINING
                } else {
                    self.loads[edge]
                };
                (
                    rtt,
                    Happening::Told(Event::Echo(Echo {
                        edge: address,
                        sent: self.now,
                        rtt,
                        load: Some(load),
                    })),
                )
            }
            Action::Ask(link, question) => {
                let is_lost = self.conditions[edge_at(question.dialled)] == Condition::Lost;
                let answer = (!is_lost).then(|| self.directory.excerpt(question, None, &mut self.random));
                (if is_lost { 5 * SECOND } else { 300 * MS }, Happening::Told(Event::Answered(link, answer)))
            }
            Action::Ping(link) | Action::AskForProof(link) => return self.ping(index, link),
            Action::Moved { link, .. } => return self.on_move(index, link),
            Action::Release(link) => {
                self.phones[index].links.remove(&link);
                return;
            }
            _ => return,
        };
        self.plan(wait, index, happening);
    }

    fn on_move(&mut self, index: usize, link: LinkId) {
        let phone = &mut self.phones[index];
        let (edge, _) = phone.links[&link];
        phone.links.values_mut().for_each(|(_, vitals)| vitals.open_requests = 0);
        phone.navigator.set_wanted(Way::Main, false);
        phone.moves += 1;
        if let Some(left) = phone.edge.replace(edge) {
            self.clients[left] -= 1;
        }
        self.clients[edge] += 1;
        self.peaks[edge] = self.peaks[edge].max(self.clients[edge]);
    }

    fn send_away(&mut self, edge: usize) {
        for index in 0..self.phones.len() {
            let mut links = self.phones[index].links.values_mut().filter(|(its, _)| *its == edge).peekable();
            if links.peek().is_some() {
                links.for_each(|(_, vitals)| vitals.takes_requests = false);
                self.take_turn(index);
            }
        }
    }

    /// Gives the highest load of any edge in the minute after, and the share of the displaced at each distance in cities.
    fn strike(&mut self, condition: Condition, is_struck: impl Fn(usize) -> bool) -> (usize, [usize; 4]) {
        let struck = Vec::from_iter((0..EDGES).filter(|edge| edge % CITIES == HOME && is_struck(*edge)));
        let displaced = Vec::from_iter(
            (0..self.phones.len()).filter(|it| struck.contains(&self.phones[*it].edge.unwrap())),
        );
        struck.iter().for_each(|edge| self.conditions[*edge] = condition);
        if condition == Condition::Draining {
            struck.iter().for_each(|edge| self.send_away(*edge));
        }
        let before = self.peak();
        self.run(4);
        assert!(struck.iter().all(|edge| self.clients[*edge] == 0));
        self.run(6);
        self.pace = 5 * SECOND;
        self.run(50);
        let away = |phone: &usize| (self.phones[*phone].edge.unwrap() % CITIES).abs_diff(HOME);
        let shares = [0, 1, 2, 3]
            .map(|steps| 100 * displaced.iter().filter(|it| away(it) == steps).count() / displaced.len());
        let moves: u32 = self.phones.iter().map(|phone| phone.moves).sum();
        println!(
            "{} displaced, {moves} moves, {shares:?}% by distance; fullest edge {before}%, then {}%",
            displaced.len(),
            self.peak()
        );
        assert!(moves as usize <= 2 * displaced.len() + self.phones.len() / 100);
        (self.peak(), shares)
    }

    fn peak(&self) -> usize {
        100 * self.peaks.iter().max().unwrap() / CAPACITY
    }
}

#[test]
fn a_lost_city_is_shared_by_as_many_near_ones_as_it_takes() {
    let (peak, shares) = Fleet::new(65, 1).strike(Condition::Lost, |_| true);
    assert!(peak < 100 && shares[1] >= 35 && shares.iter().sum::<usize>() >= 95);
}

#[test]
fn a_lost_city_goes_next_door_if_there_is_room() {
    let (peak, shares) = Fleet::new(25, 2).strike(Condition::Lost, |_| true);
    assert!(peak < 70 && shares[1] >= 98);
}

#[test]
fn a_lost_zones_phones_stay_in_their_city_as_far_as_it_has_room() {
    let (peak, shares) = Fleet::new(25, 3).strike(Condition::Lost, |edge| zone(edge) == 0);
    assert!(peak < 60 && shares[0] >= 98);
    let (peak, shares) = Fleet::new(65, 4).strike(Condition::Lost, |edge| zone(edge) == 0);
    assert!(peak < 100 && shares[0] >= 25 && shares[0] + shares[1] >= 90);
}

#[test]
fn the_phones_of_edges_that_drain_overload_no_other() {
    let (peak, shares) = Fleet::new(65, 5).strike(Condition::Draining, |edge| edge == HOME);
    assert!(peak < 90 && shares[0] >= 90);
    let (peak, _) = Fleet::new(65, 6).strike(Condition::Draining, |edge| zone(edge) == 0);
    assert!(peak < 100);
    let (peak, _) = Fleet::new(65, 7).strike(Condition::Draining, |_| true);
    assert!(peak < 100);
}

#[test]
fn phones_stay_at_an_edge_whose_port_a_new_process_takes() {
    let mut fleet = Fleet::new(25, 8);
    let before = Vec::from_iter(fleet.phones.iter().map(|phone| phone.edge));
    for edge in (HOME..EDGES).step_by(CITIES) {
        fleet.send_away(edge);
        fleet.run(5);
    }
    let moved = fleet.phones.iter().zip(before).filter(|(phone, edge)| phone.edge != *edge).count();
    assert!(moved < 500 / 5, "{moved}");
}
