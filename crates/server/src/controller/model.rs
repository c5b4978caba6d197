//! Searches for states that outlast their cause, in a closed loop of three workers and their phones.
//!
//! The workers run the real controller, and work takes them time. The phones feed back as real ones do: they copy and ping
//! when packets are late, repeat those that are dropped, retry what is shed, keep requests behind a scout or a window, and
//! move to a worker with room. A seed draws the speeds, the load, the phones' manners and the troubles. `LARKWIRE_MODEL_SEEDS`
//! sets how many seeds run.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;

/// Times are in seconds.
type Time = f64;

const ONE_WAY: Time = 0.06;
const TROUBLE_BEGINS: Time = 3.0;
/// For how long an app waits for an answer.
const PATIENCE: Time = 15.0;
const SOCKET: usize = 10_000;
const PAN: usize = 40;
const PAN_GAP: Time = 6.0;
const RIDE_GAP: Time = 0.7;
/// The mean time between the tries of a phone's requests that wait, and between its looks for room.
const PAUSE: Time = 3.0;
/// As in the client's `window`.
const FIRST_WIDTH: usize = 4;
const PROMPT: Time = 2.0 * ONE_WAY + 0.3;
const LEASE: Time = 3.0;
const SCOUT_LEASE: Time = 10.0;

/// What work costs a fast worker, in the proportions of a real one.
const PACKET: Time = 12e-6;
const DECODING: Time = 15e-6;
const REFUSAL: Time = 8e-6;
const START: Time = 55e-6;
const HANDSHAKE: Time = 600e-6;
/// The packets that come back for a tile, and for a small request.
const ACKS: [usize; 2] = [2, 6];
/// Those for a small request of a phone under a ration.
const THRIFTY_ACKS: usize = 3;
const ANNOUNCEMENT: Time = 10e-6;
/// What a phone's requests cost each second.
const PHONE: Time = PAN as f64 / PAN_GAP * (DECODING + START + ACKS[0] as f64 * PACKET)
    + (DECODING + START + (ACKS[1] + 1) as f64 * PACKET) / RIDE_GAP;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Tile,
    Ride,
    Payment,
}

#[derive(Clone, Copy)]
struct Request {
    phone: usize,
    kind: Kind,
    due: Time,
    refusals: u32,
    /// When it left as a scout.
    scouted: Option<Time>,
    /// When it took its place in the window.
    placed: Option<Time>,
}

enum Packet {
    Requests(Vec<Request>),
    Hello,
    /// An acknowledgement, a copy or a ping.
    Other,
}

enum Event {
    Pan(usize),
    Ride(usize),
    Turn(usize),
    Arrival(usize, Packet),
    Acks(usize, usize),
    Repeat(Vec<Request>),
    /// A RATION frame reaches a phone.
    Frame(usize, bool),
    Lease(usize, Time),
    ScoutIsLate(usize, Time),
    Answer(Request, Option<Warning>),
    /// Of requests of one kind and phone.
    Refusal(Vec<Request>),
}

#[derive(Clone, Copy, Debug)]
enum Trouble {
    /// The first worker's phones go to the others.
    Loss,
    /// The others also stop for this long.
    LossAndStall(Time),
    /// So many times as many phones are in use.
    Flood(f64),
    /// Neighbours take the processors, and work costs so many times as much.
    Theft(f64),
}

#[derive(Debug)]
struct Plot {
    /// How many times slower than a fast one the workers are.
    slowness: f64,
    load: f64,
    /// The share of phones that hold nothing back, and retry at once.
    stubborn: f64,
    bulk_bytes: usize,
    trouble: Trouble,
    ends: Time,
}

struct Phone {
    worker: usize,
    is_stubborn: bool,
    active: Range<Time>,
    /// What its worker's last frame has said, and the last that has arrived.
    is_told: bool,
    is_rationed: bool,
    warning: Option<Warning>,
    /// Present while a scout is out.
    behind_scout: Option<(Time, Vec<Request>)>,
    width: usize,
    /// When each place in the window was taken.
    places: Vec<Time>,
    behind_window: VecDeque<Request>,
    /// Tiles, and small requests, that have been refused.
    waiting: [VecDeque<Request>; 2],
    next_look: Time,
    copied_at: Time,
    panner: Panner,
}

struct Worker {
    controller: Controller<Request>,
    socket: VecDeque<(Time, Packet)>,
    hellos: usize,
    is_rationing: bool,
    next_round: Time,
}

struct Model {
    plot: Plot,
    random: Xoshiro256PlusPlus,
    epoch: Instant,
    events: BTreeMap<(u64, u64), Event>,
    event_count: u64,
    workers: Vec<Worker>,
    phones: Vec<Phone>,
    /// Each request's kind, when it was due, and its wait, which is infinite if it failed.
    waits: Vec<(Kind, Time, Time)>,
    asked: usize,
    /// When a worker last had a ration.
    last_ration: Time,
    /// For each second, the time that the last two workers have worked.
    worked: Vec<Time>,
    /// The tiles and rides that were still owed as the trouble ended.
    owed: usize,
}

impl Plot {
    fn is_deep(&self) -> bool {
        self.depth() > 3.0
    }

    fn draw(random: &mut Xoshiro256PlusPlus) -> Self {
        let troubles = [
            Trouble::Loss,
            Trouble::LossAndStall(random.random_range(0.2..4.0)),
            Trouble::Flood(random.random_range(1.5..12.0)),
            Trouble::Theft(random.random_range(1.5..10.0)),
        ];
        Self {
            slowness: random.random_range(3.0..10.0),
            load: random.random_range(0.3..0.85),
            stubborn: *[0.0, 0.0, 0.2, 1.0].choose(random).unwrap(),
            bulk_bytes: *[2000, 50_000].choose(random).unwrap(),
            trouble: *troubles.choose(random).unwrap(),
            ends: TROUBLE_BEGINS + random.random_range(1.0..30.0),
        }
    }

    /// The load during the trouble, over what the workers can serve.
    fn depth(&self) -> f64 {
        match self.trouble {
            Trouble::Loss | Trouble::LossAndStall(_) => 1.5 * self.load,
            Trouble::Flood(times) | Trouble::Theft(times) => times * self.load,
        }
    }

    fn is_troubled(&self, now: Time) -> bool {
        (TROUBLE_BEGINS..self.ends).contains(&now)
    }

    fn is_lost(&self, worker: usize, now: Time) -> bool {
        worker == 0
            && self.is_troubled(now)
            && matches!(self.trouble, Trouble::Loss | Trouble::LossAndStall(_))
    }
}

impl Request {
    fn new(phone: usize, kind: Kind, due: Time) -> Self {
        Self { phone, kind, due, refusals: 0, scouted: None, placed: None }
    }
}

impl Phone {
    /// Takes those that wait behind the scout which left at that time.
    fn followers(&mut self, scouted: Option<Time>) -> Vec<Request> {
        self.behind_scout
            .take_if(|(left, _)| Some(*left) == scouted)
            .map_or(Vec::new(), |(_, followers)| followers)
    }
}

impl Model {
    const CALM: Time = 50.0;

    fn run(plot: Plot, random: Xoshiro256PlusPlus) -> Self {
        let worker = |_| Worker {
            controller: Controller::new(plot.bulk_bytes),
            socket: VecDeque::new(),
            hellos: 0,
            is_rationing: false,
            next_round: 0.0,
        };
        let end = plot.ends + Self::CALM;
        let mut model = Self {
            workers: (0..3).map(worker).collect(),
            plot,
            random,
            epoch: Instant::now(),
            events: BTreeMap::new(),
            event_count: 0,
            phones: Vec::new(),
            waits: Vec::new(),
            asked: 0,
            last_ration: 0.0,
            worked: vec![0.0; 200],
            owed: 0,
        };
        let residents = 3.0 * model.plot.load / (PHONE * model.plot.slowness);
        (0..residents as usize).for_each(|_| model.add_phone(0.0..end));
        if let Trouble::Flood(times) = model.plot.trouble {
            (0..(residents * (times - 1.0)) as usize)
                .for_each(|_| model.add_phone(TROUBLE_BEGINS..model.plot.ends));
        }
        loop {
            let index = (0..3).min_by_key(|&index| micros(model.workers[index].next_round)).unwrap();
            let round = model.workers[index].next_round;
            match model.events.first_entry() {
                Some(event) if event.key().0 <= micros(round) => {
                    let ((at, _), event) = event.remove_entry();
                    model.handle(at as f64 / 1e6, event);
                }
                _ if round < end + 2.0 * PATIENCE => model.round(index),
                _ => return model,
            }
        }
    }

    fn add_phone(&mut self, active: Range<Time>) {
        let phone = self.phones.len();
        self.schedule(active.start, PAN_GAP, Event::Pan(phone));
        self.schedule(active.start, RIDE_GAP, Event::Ride(phone));
        self.schedule(active.start, PAUSE, Event::Turn(phone));
        self.phones.push(Phone {
            worker: phone % 3,
            is_stubborn: self.random.random_bool(self.plot.stubborn),
            active,
            is_told: false,
            is_rationed: false,
            warning: None,
            behind_scout: None,
            width: FIRST_WIDTH,
            places: Vec::new(),
            behind_window: VecDeque::new(),
            waiting: Default::default(),
            next_look: 0.0,
            copied_at: 0.0,
            panner: Panner::default(),
        });
    }

    /// At some time within `spread` after `at`.
    fn schedule(&mut self, at: Time, spread: Time, event: Event) {
        self.event_count += 1;
        self.events.insert((micros(at + spread * self.random.random::<f64>()), self.event_count), event);
    }

    fn instant(&self, now: Time) -> Instant {
        self.epoch + Duration::from_secs_f64(now)
    }

    fn handle(&mut self, now: Time, event: Event) {
        match event {
            Event::Pan(phone) if self.phones[phone].active.contains(&now) => {
                self.asked += PAN;
                self.ask(now, vec![Request::new(phone, Kind::Tile, now); PAN]);
                self.schedule(now, 2.0 * PAN_GAP, event);
            }
            Event::Ride(phone) if self.phones[phone].active.contains(&now) => {
                let kind = if self.random.random_ratio(1, 40) { Kind::Payment } else { Kind::Ride };
                self.asked += 1;
                self.ask(now, vec![Request::new(phone, kind, now)]);
                self.schedule(now, 2.0 * RIDE_GAP, event);
            }
            Event::Pan(_) | Event::Ride(_) => {}
            Event::Turn(phone) => {
                (0..2).for_each(|line| self.call(now, phone, line, 1));
                // Such phones do not look for room, so a balancer has to send them back.
                if self.phones[phone].is_stubborn
                    && now > self.plot.ends
                    && self.phones[phone].worker != phone % 3
                {
                    self.move_to(now, phone, phone % 3);
                }
                if now < self.phones[phone].active.end + 2.0 * PATIENCE {
                    self.schedule(now + 0.75 * PAUSE, 0.5 * PAUSE, event);
                }
            }
            Event::Arrival(index, packet) => self.arrive(now, index, packet),
            Event::Acks(index, count) => (0..count).for_each(|_| self.arrive(now, index, Packet::Other)),
            Event::Repeat(requests) => self.send(now, requests),
            Event::Frame(phone, is_on) => self.phones[phone].is_rationed = is_on,
            Event::ScoutIsLate(phone, left) => self.shed_followers(phone, Some(left)),
            Event::Lease(phone, placed) => self.give_up_place(now, phone, placed),
            Event::Answer(request, warning) => self.on_answer(now, request, warning),
            Event::Refusal(requests) => self.on_refusal(now, requests),
        }
    }

    /// Sends requests of one kind and phone, or keeps them behind a scout or the window.
    fn ask(&mut self, now: Time, mut requests: Vec<Request>) {
        let Request { phone: index, kind, .. } = requests[0];
        let phone = &mut self.phones[index];
        match kind {
            Kind::Tile if let Some((_, behind)) = &mut phone.behind_scout => behind.extend(requests),
            Kind::Tile if phone.is_rationed || phone.warning.is_some() => {
                phone.behind_scout = Some((now, requests.split_off(1)));
                self.schedule(now + SCOUT_LEASE, 0.0, Event::ScoutIsLate(index, now));
                self.send(now, vec![Request { scouted: Some(now), ..requests[0] }]);
            }
            Kind::Ride if phone.is_rationed => {
                phone.behind_window.extend(requests);
                self.fill_window(now, index);
            }
            Kind::Tile | Kind::Ride | Kind::Payment => self.send(now, requests),
        }
    }

    fn fill_window(&mut self, now: Time, index: usize) {
        loop {
            let phone = &mut self.phones[index];
            if phone.is_rationed && phone.places.len() >= phone.width {
                return;
            }
            let line = &mut phone.behind_window;
            let is_stale = line.front().is_some_and(|request| now > request.due + 1.0);
            let Some(mut request) = (if is_stale { line.pop_back() } else { line.pop_front() }) else {
                return;
            };
            if phone.is_rationed && now <= request.due + PATIENCE {
                request.placed = Some(now);
                phone.places.push(now);
                self.schedule(now + LEASE, 0.0, Event::Lease(index, now));
            }
            self.send(now, vec![request]);
        }
    }

    fn give_up_place(&mut self, now: Time, index: usize, placed: Time) {
        let phone = &mut self.phones[index];
        if let Some(place) = phone.places.iter().position(|it| *it == placed) {
            phone.places.remove(place);
            if now > placed + PROMPT {
                phone.width = phone.width.div_ceil(2);
            } else if phone.width < FIRST_WIDTH || !phone.behind_window.is_empty() {
                phone.width += 1;
            }
        }
        self.fill_window(now, index);
    }

    /// Tries up to `count` of a phone's refused requests again.
    fn call(&mut self, now: Time, phone: usize, line: usize, count: usize) {
        while let Some(request) = self.phones[phone].waiting[line].pop_front_if(|it| now > it.due + PATIENCE)
        {
            self.end(request, Time::INFINITY);
        }
        let line = &mut self.phones[phone].waiting[line];
        let requests = Vec::from_iter(line.drain(..count.min(line.len())));
        if !requests.is_empty() {
            self.ask(now, requests);
        }
    }

    fn send(&mut self, now: Time, mut requests: Vec<Request>) {
        for request in Vec::from_iter(requests.extract_if(.., |request| now > request.due + PATIENCE)) {
            self.end(request, Time::INFINITY);
            self.shed_followers(request.phone, request.scouted);
        }
        let Some(&Request { phone, .. }) = requests.first() else { return };
        if self.plot.is_lost(self.phones[phone].worker, now) {
            self.move_to(now, phone, 1 + phone / 3 % 2);
        }
        self.schedule(
            now + ONE_WAY,
            0.0,
            Event::Arrival(self.phones[phone].worker, Packet::Requests(requests)),
        );
    }

    fn shed_followers(&mut self, phone: usize, scouted: Option<Time>) {
        let phone = &mut self.phones[phone];
        let followers = phone.followers(scouted).into_iter();
        phone.waiting[0].extend(followers.map(|request| Request { refusals: 1, ..request }));
    }

    fn move_to(&mut self, now: Time, phone: usize, worker: usize) {
        let phone = &mut self.phones[phone];
        phone.worker = worker;
        phone.is_told = false;
        phone.is_rationed = false;
        phone.panner = Panner::default();
        self.schedule(now + ONE_WAY, 0.0, Event::Arrival(worker, Packet::Hello));
    }

    fn on_refusal(&mut self, now: Time, mut requests: Vec<Request>) {
        let Request { phone, kind, refusals, due, .. } = requests[0];
        for request in &mut requests {
            request.refusals += 1;
            self.shed_followers(phone, request.scouted.take());
            if let Some(placed) = request.placed.take() {
                self.give_up_place(now, phone, placed);
            }
        }
        let phone = &mut self.phones[phone];
        if !phone.is_stubborn && kind != Kind::Payment && now <= due + PATIENCE {
            phone.waiting[usize::from(kind != Kind::Tile)].extend(requests);
        } else if refusals < 3 {
            self.send(now, requests);
        } else {
            requests.into_iter().for_each(|request| self.end(request, Time::INFINITY));
        }
    }

    fn on_answer(&mut self, now: Time, request: Request, warning: Option<Warning>) {
        self.end(request, now - request.due);
        let index = request.phone;
        let phone = &mut self.phones[index];
        if phone.is_stubborn {
            return;
        }
        let earlier = std::mem::replace(&mut phone.warning, warning);
        let followers = phone.followers(request.scouted);
        self.send(now, followers);
        match request.placed {
            Some(placed) => self.give_up_place(now, index, placed),
            None => self.fill_window(now, index),
        }
        if request.refusals > 0 && request.kind != Kind::Tile {
            self.call(now, index, 1, 2);
        }
        if warning.is_none() {
            let was_waiting = request.refusals > 0 && request.kind == Kind::Tile;
            self.call(now, index, 0, usize::from(earlier.is_some()) + 2 * usize::from(was_waiting));
        }
        if warning.is_some() && now >= self.phones[index].next_look {
            self.phones[index].next_look = now + PAUSE;
            let load = |worker: usize| f64::from(self.workers[worker].controller.load(self.instant(now)));
            let own = load(self.phones[index].worker);
            let open = (0..3).filter(|&worker| !self.plot.is_lost(worker, now));
            let best = open.min_by_key(|&worker| micros(load(worker))).unwrap();
            let gap = own - load(best);
            if own > 0.8 && gap >= 0.2 && self.random.random_bool(gap / own / 2.0) {
                self.move_to(now, index, best);
            }
        }
    }

    fn end(&mut self, request: Request, wait: Time) {
        self.waits.push((request.kind, request.due, wait));
        let was_owed = request.due < self.plot.ends && request.due + wait.min(PATIENCE) > self.plot.ends;
        self.owed += usize::from(was_owed);
    }

    fn arrive(&mut self, now: Time, index: usize, packet: Packet) {
        let worker = &mut self.workers[index];
        // A phone whose request will be acknowledged late sends copies and pings.
        let is_late = worker.socket.front().is_some_and(|(since, _)| now > since + 0.2);
        let mut extras = 0;
        if let Packet::Requests(requests) = &packet
            && is_late
            && now > self.phones[requests[0].phone].copied_at + 0.2
        {
            self.phones[requests[0].phone].copied_at = now;
            extras = if self.phones[requests[0].phone].is_rationed { 2 } else { 4 };
        }
        if worker.socket.len() < SOCKET {
            worker.socket.push_back((now, packet));
        } else if let Packet::Requests(requests) = packet {
            self.schedule(now + 0.5, 0.5, Event::Repeat(requests));
        }
        if extras > 0 {
            self.schedule(now + 0.2, 0.0, Event::Acks(index, extras));
        }
    }

    fn round(&mut self, index: usize) {
        let began = self.workers[index].next_round;
        let mut slowness = self.plot.slowness;
        match self.plot.trouble {
            Trouble::LossAndStall(stall) if (TROUBLE_BEGINS..TROUBLE_BEGINS + stall).contains(&began) => {
                self.workers[index].next_round = TROUBLE_BEGINS + stall;
                return;
            }
            Trouble::Theft(times) if self.plot.is_troubled(began) => slowness *= times,
            _ => {}
        }
        let at = self.instant(began);
        let worker = &mut self.workers[index];
        worker.controller.begin_round(at);
        let is_rationing = worker.controller.is_rationing(at);
        let mut addressees = Vec::new();
        if !std::mem::replace(&mut worker.is_rationing, is_rationing) && is_rationing {
            let is_here = |phone: &Phone| phone.worker == index && phone.active.contains(&began);
            addressees.extend((0..self.phones.len()).filter(|&phone| is_here(&self.phones[phone])));
        }
        let mut turns = Vec::from_iter(std::iter::from_fn(|| worker.controller.next(at)));
        let count = worker.socket.len().min(256);
        let has_packets = count == 256;
        let mut cost = count as f64 * PACKET;
        for (_, packet) in worker.socket.drain(..count) {
            let requests = match packet {
                Packet::Requests(requests) => requests,
                Packet::Hello => {
                    worker.hellos += 1;
                    continue;
                }
                Packet::Other => continue,
            };
            for request in requests {
                let phone = &mut self.phones[request.phone];
                if phone.is_told != is_rationing {
                    addressees.push(request.phone);
                }
                let pan = (request.kind == Kind::Tile).then(|| worker.controller.pan(at, &mut phone.panner));
                let class = match (request.kind, pan.flatten()) {
                    (Kind::Payment, _) => Class::Keyed,
                    (Kind::Ride, _) => Class::Interactive { has_window: phone.is_told },
                    (Kind::Tile, Some(pan)) => Class::Bulk { pan, bytes: 1 },
                    (Kind::Tile, None) => {
                        turns.push(Turn::Shed { request, interactive: false });
                        continue;
                    }
                };
                cost += DECODING;
                if worker.controller.try_start(class) {
                    turns.push(Turn::Start(request));
                } else {
                    worker.controller.join(at, class, request);
                }
            }
        }
        addressees.retain(|&phone| {
            let phone = &mut self.phones[phone];
            !phone.is_stubborn && std::mem::replace(&mut phone.is_told, is_rationing) != is_rationing
        });
        cost += addressees.len() as f64 * ANNOUNCEMENT;
        let hellos = worker.hellos.min((0.004 / (HANDSHAKE * slowness)).ceil() as usize);
        worker.hellos -= hellos;
        cost += hellos as f64 * HANDSHAKE;
        cost += turns
            .iter()
            .map(|turn| if matches!(turn, Turn::Start(_)) { START } else { REFUSAL })
            .sum::<f64>();
        // Packets go on coming while it works.
        let ended = began + cost * slowness;
        let backlog = Backlog { has_packets, has_handshakes: worker.hellos > 0 };
        let end = self.epoch + Duration::from_secs_f64(ended);
        worker.controller.end_round(end, backlog);
        let has_work = has_packets || worker.hellos > 0 || worker.controller.due(end) == Some(end);
        worker.next_round = if has_work { ended + 1e-5 } else { ended.max(began + 0.002) };
        if is_rationing {
            self.last_ration = began;
        }
        if index > 0 {
            self.worked[began as usize] += (ended - began) / 2.0;
        }

        let mut acks = addressees.len();
        for phone in addressees {
            self.schedule(ended + ONE_WAY, 0.0, Event::Frame(phone, is_rationing));
        }
        let mut refused = Vec::new();
        for turn in turns {
            match turn {
                Turn::Start(request) => {
                    acks += match request.kind {
                        Kind::Tile => ACKS[0],
                        Kind::Ride if self.phones[request.phone].is_rationed => THRIFTY_ACKS,
                        Kind::Ride | Kind::Payment => ACKS[1],
                    };
                    let warning = self.workers[index].controller.warning(at);
                    self.schedule(ended + ONE_WAY, 0.0, Event::Answer(request, warning));
                }
                Turn::Shed { request, .. } => refused.push(request),
            }
        }
        for requests in refused.chunk_by(|one, next| (one.phone, one.kind) == (next.phone, next.kind)) {
            self.schedule(ended + ONE_WAY, 0.0, Event::Refusal(requests.to_vec()));
        }
        if acks > 0 {
            self.schedule(ended + 2.0 * ONE_WAY, 0.05, Event::Acks(index, acks));
        }
    }

    fn p99(&self, kinds: &[Kind], due: Range<Time>) -> Time {
        let is_counted = |(kind, at, _): &&(Kind, Time, Time)| kinds.contains(kind) && due.contains(at);
        let mut waits = Vec::from_iter(self.waits.iter().filter(is_counted).map(|(.., wait)| *wait));
        waits.sort_by(f64::total_cmp);
        waits.get(waits.len() * 99 / 100).copied().unwrap_or(0.0)
    }

    /// When the trouble should be over.
    fn calm(&self) -> Time {
        let plot = &self.plot;
        // What was saved up has to be served, with half of the spare time, or to reach its deadline.
        let owed = self.owed as f64 * PHONE * plot.slowness / (PAN as f64 / PAN_GAP + 1.0 / RIDE_GAP);
        let working_off = (2.0 * owed / (3.0 * (1.0 - plot.load))).min(PATIENCE);
        let ends = match plot.trouble {
            Trouble::LossAndStall(stall) => plot.ends.max(TROUBLE_BEGINS + stall),
            _ => plot.ends,
        };
        // Deeper down, the socket overflows for many seconds, and phones repeat what it drops until their deadlines.
        if plot.is_deep() { ends + 2.0 * PATIENCE + 5.0 } else { ends + 5.0 + working_off }
    }

    /// What is wrong with the run.
    fn faults(&self) -> Vec<String> {
        let plot = &self.plot;
        let mut faults = Vec::new();
        let mut at_most = |what: &str, value: f64, limit: f64| {
            if value > limit {
                faults.push(format!("{what} is {value:.2}, over {limit:.2}"));
            }
        };
        at_most(
            "the count of requests that did not end once",
            self.asked.abs_diff(self.waits.len()) as f64,
            0.0,
        );

        let calm = self.calm();
        at_most(
            "small requests' p99 in the calm",
            self.p99(&[Kind::Ride, Kind::Payment], calm..calm + 5.0),
            0.6,
        );
        at_most("tiles' p99 in the calm", self.p99(&[Kind::Tile], calm..calm + 5.0), 3.0);
        at_most("the time of the last ration", self.last_ration, calm);

        let settled = TROUBLE_BEGINS + 12.0..plot.ends;
        if settled.end > settled.start + 5.0 && plot.stubborn == 0.0 {
            if self.p99(&[Kind::Tile], settled.clone()) > 5.0 {
                let seconds = &self.worked[settled.start as usize..settled.end as usize];
                let idle = 1.0 - seconds.iter().sum::<f64>() / seconds.len() as f64;
                at_most("the idle share of workers whose tiles wait", idle, 0.15);
            }
            at_most("payments' p99 in a settled overload", self.p99(&[Kind::Payment], settled), 1.5);
        }
        faults
    }
}

fn micros(time: Time) -> u64 {
    (time * 1e6) as u64
}

#[test]
fn no_state_outlasts_its_cause_and_no_worker_idles_while_tiles_wait() {
    let seeds = std::env::var("LARKWIRE_MODEL_SEEDS").map_or(24, |count| count.parse().unwrap());
    let search = |seed| {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let model = Model::run(Plot::draw(&mut random), random);
        let faults = model.faults();
        (!faults.is_empty()).then(|| format!("seed {seed}: {:.2?}: {faults:?}", model.plot))
    };
    let failures: Vec<_> = std::thread::scope(|scope| {
        let share = |first| scope.spawn(move || Vec::from_iter((first..seeds).step_by(4).filter_map(search)));
        [0, 1, 2, 3].map(share).into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// The runs of the first 500 seeds' plots that are of some kind.
fn runs_of(is_wanted: impl Fn(&Plot) -> bool) -> impl Iterator<Item = Model> {
    (0..500).filter_map(move |seed| {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let plot = Plot::draw(&mut random);
        is_wanted(&plot).then(|| Model::run(plot, random))
    })
}

#[test]
fn payments_are_prompt_in_a_deep_overload() {
    for model in runs_of(|plot| plot.is_deep() && plot.stubborn == 0.0) {
        let wait = model.p99(&[Kind::Payment], TROUBLE_BEGINS + 12.0..model.plot.ends);
        assert!(wait <= 1.5, "{wait:.1} s in {:.2?}", model.plot);
    }
}

#[test]
#[should_panic(expected = "known bug F2441")]
fn payments_are_prompt_from_the_start_of_ten_times_the_peak() {
    let trouble = Trouble::Flood(10.0);
    let plot = Plot { slowness: 5.0, load: 1.0, stubborn: 0.0, bulk_bytes: 50_000, trouble, ends: 11.0 };
    let model = Model::run(plot, Xoshiro256PlusPlus::seed_from_u64(0));
    let wait = model.p99(&[Kind::Payment], TROUBLE_BEGINS..model.plot.ends);
    assert!(wait <= 1.5, "known bug F2441: {wait:.1} s");
}

#[test]
#[should_panic(expected = "known bug F3181")]
fn most_rides_are_answered_at_ten_times_the_peak() {
    let trouble = Trouble::Flood(10.0);
    let plot = Plot { slowness: 5.0, load: 1.0, stubborn: 0.0, bulk_bytes: 50_000, trouble, ends: 33.0 };
    let model = Model::run(plot, Xoshiro256PlusPlus::seed_from_u64(0));
    let rides = Vec::from_iter(model.waits.iter().filter(|(kind, ..)| *kind == Kind::Ride));
    let failed = rides.iter().filter(|(.., wait)| wait.is_infinite()).count();
    assert!(3 * failed < rides.len(), "known bug F3181: {failed} of {} rides fail", rides.len());
}

#[test]
#[should_panic(expected = "known bug F3182")]
fn tiles_catch_up_after_a_lost_worker_and_a_stall() {
    let trouble = Trouble::LossAndStall(1.5);
    let plot = Plot { slowness: 5.0, load: 0.8, stubborn: 0.0, bulk_bytes: 50_000, trouble, ends: 33.0 };
    let model = Model::run(plot, Xoshiro256PlusPlus::seed_from_u64(0));
    let wait = model.p99(&[Kind::Tile], TROUBLE_BEGINS + 3.5..model.plot.ends);
    assert!(wait <= 3.0, "known bug F3182: {wait:.1} s");
}

#[test]
#[should_panic(expected = "known bug F3180")]
fn calm_returns_within_five_seconds_of_a_storm_of_retries() {
    let trouble = Trouble::Flood(5.0);
    let plot = Plot { slowness: 5.0, load: 0.8, stubborn: 1.0, bulk_bytes: 50_000, trouble, ends: 13.0 };
    let model = Model::run(plot, Xoshiro256PlusPlus::seed_from_u64(0));
    let after = model.last_ration - model.plot.ends;
    assert!(after <= 5.0, "known bug F3180: {after:.1} s");
}

#[test]
fn tiles_recover_when_every_phone_retries_at_once() {
    for model in runs_of(|plot| plot.stubborn == 1.0 && plot.load >= 0.65) {
        let calm = model.calm();
        let wait = model.p99(&[Kind::Tile], calm..calm + 5.0);
        assert!(wait <= 3.0, "{wait:.1} s in {:.2?}", model.plot);
    }
}
