//! Flows that share one link. Each asks for bytes on bare QUIC streams, and checks every one.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use larkwire_h3::quic::{Config, ConnectionError, Event, Quic, ReadError, StreamEvent, StreamId};
use larkwire_lab::link::{Direction, Fate, Link, LinkSpec};

use crate::end::{End, Stack};

pub(crate) const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub(crate) const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// The value below which `share` of `values` lie.
pub(crate) fn percentile(values: impl IntoIterator<Item = Duration>, share: f64) -> Duration {
    let mut values: Vec<_> = values.into_iter().collect();
    values.sort();
    values[((values.len() - 1) as f64 * share).round() as usize]
}

/// The sizes of a request and its response.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Ask {
    pub(crate) up: u64,
    pub(crate) down: u64,
    pub(crate) urgency: Option<u8>,
}

impl Ask {
    pub(crate) const RIDE: Self = Self { up: 200, down: 450, urgency: None };

    pub(crate) const fn download(down: u64) -> Self {
        Self { up: 50, down, urgency: None }
    }

    pub(crate) const fn upload(up: u64) -> Self {
        Self { up, down: 50, urgency: None }
    }
}

pub(crate) struct Exchange {
    pub(crate) ask: Ask,
    pub(crate) started: Instant,
    pub(crate) stream: Option<StreamId>,
    /// How often the server got the whole request.
    pub(crate) runs: u32,
    /// How long the whole response took.
    pub(crate) wait: Option<Duration>,
    /// Bytes read and written, by the direction in which they go.
    pub(crate) read: [u64; 2],
    written: [Option<u64>; 2],
}

pub(crate) struct Flow {
    pub(crate) client: End,
    pub(crate) server: End,
    /// Where the client is. Datagrams to any other address are lost.
    pub(crate) address: SocketAddr,
    pub(crate) exchanges: Vec<Exchange>,
    /// Stream bytes read at either end.
    pub(crate) delivered: u64,
    pub(crate) error: Option<ConnectionError>,
    /// Exchanges whose response the client leaves unread.
    pub(crate) unread: Vec<usize>,
    connected: bool,
    waiting: VecDeque<usize>,
    streams: BTreeMap<StreamId, usize>,
}

/// What a [`Net::meddler`] does with a datagram.
pub(crate) enum Meddle {
    Pass,
    Drop,
    /// Delivers it after just this long.
    Hold(Duration),
    /// Delivers it after each of these times.
    Repeat([Duration; 2]),
}

type Packet = (usize, SocketAddr, BytesMut);
type Meddler = Box<dyn FnMut(Direction, &[u8], Option<&mut Quic>) -> Meddle>;

pub(crate) struct Net {
    pub(crate) now: Instant,
    pub(crate) flows: Vec<Flow>,
    /// By [`Direction`].
    pub(crate) links: [Link<Packet>; 2],
    /// The one-way delay of each datagram that went down and arrived.
    pub(crate) delays: Vec<Duration>,
    /// Sees each datagram, and its sender.
    pub(crate) meddler: Option<Meddler>,
    /// By the [`Direction`] that it sends in: an end this busy reads, and runs its timers, only so often.
    pub(crate) turns: [Option<Duration>; 2],
    epoch: Instant,
    held: Vec<(Instant, Direction, Packet)>,
    seed: u64,
}

/// Only ever labels: no packet leaves the process.
const SERVER: SocketAddr = address(1, 443);

pub(crate) const fn address(host: u8, port: u16) -> SocketAddr {
    SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::new(127, 0, 0, host)), port)
}

impl Net {
    pub(crate) fn new(spec: LinkSpec) -> Self {
        let (now, seed, spec) = (Instant::now(), spec.seed, Arc::new(spec));
        let links =
            [Direction::Up, Direction::Down].map(|direction| Link::new(spec.clone(), direction, 0, now));
        let (flows, delays, turns, held) = Default::default();
        Self { now, flows, links, delays, meddler: None, turns, epoch: now, held, seed }
    }

    /// A link with one Larkwire flow, which has yet to connect.
    pub(crate) fn with_phone(spec: LinkSpec) -> Self {
        let mut net = Self::new(spec);
        net.add_phone();
        net
    }

    pub(crate) fn add_phone(&mut self) -> usize {
        self.add(Stack::Larkwire(Config::client()), Stack::Larkwire(Config::server()))
    }

    pub(crate) fn add(&mut self, client: Stack, server: Stack) -> usize {
        let index = self.flows.len();
        let seed = self.seed * 100 + 2 * index as u64;
        let mut client = End::new(client, seed);
        client.dial(self.now, SERVER, None);
        self.flows.push(Flow {
            client,
            server: End::new(server, seed + 1),
            address: address(2 + index as u8, 50_000),
            exchanges: Vec::new(),
            delivered: 0,
            error: None,
            unread: Vec::new(),
            connected: false,
            waiting: VecDeque::new(),
            streams: BTreeMap::new(),
        });
        index
    }

    /// Starts an exchange, and returns its number in the flow.
    pub(crate) fn ask(&mut self, flow: usize, ask: Ask) -> usize {
        let Flow { exchanges, waiting, .. } = &mut self.flows[flow];
        let started = self.now;
        waiting.push_back(exchanges.len());
        exchanges.push(Exchange {
            ask,
            started,
            stream: None,
            runs: 0,
            wait: None,
            read: [0; 2],
            written: [Some(0); 2],
        });
        exchanges.len() - 1
    }

    /// Runs an exchange on the first flow to its end, and returns how long it took.
    pub(crate) fn time(&mut self, ask: Ask) -> Duration {
        let exchange = self.ask(0, ask);
        self.finish(exchange)
    }

    pub(crate) fn finish(&mut self, exchange: usize) -> Duration {
        let deadline = self.now + secs(600);
        loop {
            if let Some(wait) = self.flows[0].exchanges[exchange].wait {
                return wait;
            }
            assert!(self.now < deadline, "no answer: {:?}", self.flows[0].error);
            self.run(ms(10));
        }
    }

    /// Runs for `length`, and returns the bytes a second that each flow delivered meanwhile.
    pub(crate) fn rates(&mut self, length: Duration) -> Vec<f64> {
        let before: Vec<_> = self.flows.iter().map(|flow| flow.delivered).collect();
        self.run(length);
        self.flows
            .iter()
            .zip(before)
            .map(|(flow, then)| (flow.delivered - then) as f64 / length.as_secs_f64())
            .collect()
    }

    pub(crate) fn client(&mut self) -> &mut Quic {
        self.flows[0].client.quic().unwrap()
    }

    pub(crate) fn server(&mut self) -> &mut Quic {
        self.flows[0].server.quic().unwrap()
    }

    pub(crate) fn run(&mut self, length: Duration) {
        let until = self.now + length;
        (0..self.flows.len()).for_each(|flow| self.drive(flow));
        while self.now < until {
            let timers: Vec<_> = (0..self.flows.len()).flat_map(|flow| self.timers(flow)).collect();
            let arrivals =
                self.links.iter().map(Link::next_at).chain(self.held.iter().map(|held| Some(held.0)));
            self.now = timers.into_iter().chain(arrivals).flatten().fold(until, Instant::min).max(self.now);
            let now = self.now;
            for direction in [Direction::Up, Direction::Down] {
                while let Some(packet) = self.links[direction as usize].pop(now) {
                    self.deliver(direction, packet);
                }
            }
            for (_, direction, packet) in self.held.extract_if(.., |held| held.0 <= now).collect::<Vec<_>>() {
                self.deliver(direction, packet);
            }
            for index in 0..self.flows.len() {
                let has_asked =
                    self.turns[Direction::Up as usize].is_some() && !self.flows[index].waiting.is_empty();
                if has_asked || self.timers(index).into_iter().flatten().any(|due| due <= now) {
                    for direction in self.awake() {
                        self.flows[index].sender(direction).on_timeout(now);
                    }
                    self.drive(index);
                }
            }
        }
    }

    /// When the end that sends in `direction` runs, from `time` on.
    fn turn(&self, direction: Direction, time: Instant) -> Instant {
        let Some(turn) = self.turns[direction as usize] else { return time };
        self.epoch + turn * (time.max(self.now) - self.epoch).as_nanos().div_ceil(turn.as_nanos()) as u32
    }

    fn awake(&self) -> Vec<Direction> {
        [Direction::Up, Direction::Down]
            .into_iter()
            .filter(|&it| self.turn(it, self.now) == self.now)
            .collect()
    }

    fn timers(&mut self, flow: usize) -> [Option<Instant>; 2] {
        let Flow { client, server, waiting, .. } = &mut self.flows[flow];
        let (mut up, down, has_asked) = (client.timeout(), server.timeout(), !waiting.is_empty());
        if has_asked && !self.awake().contains(&Direction::Up) {
            up = Some(self.now);
        }
        [up.map(|due| self.turn(Direction::Up, due)), down.map(|due| self.turn(Direction::Down, due))]
    }

    fn deliver(&mut self, direction: Direction, (index, address, datagram): Packet) {
        let read_at =
            self.turn(if direction == Direction::Up { Direction::Down } else { Direction::Up }, self.now);
        if read_at > self.now {
            return self.held.push((read_at, direction, (index, address, datagram)));
        }
        let flow = &mut self.flows[index];
        match direction {
            Direction::Up => flow.server.receive(self.now, address, datagram),
            Direction::Down if address == flow.address => flow.client.receive(self.now, SERVER, datagram),
            Direction::Down => {}
        }
        self.drive(index);
    }

    fn drive(&mut self, index: usize) {
        for direction in self.awake() {
            let flow = &mut self.flows[index];
            loop {
                flow.play(self.now, direction);
                let from = flow.address;
                let Some((to, datagrams)) = flow.sender(direction).transmit(self.now) else { break };
                for datagram in datagrams {
                    let sender = flow.sender(direction).quic();
                    let meddle = self.meddler.as_mut().map(|meddler| meddler(direction, &datagram, sender));
                    let len = datagram.len();
                    let packet = (index, if direction == Direction::Up { from } else { to }, datagram);
                    match meddle.unwrap_or(Meddle::Pass) {
                        Meddle::Pass => match self.links[direction as usize].push(self.now, len, packet) {
                            Fate::Arrives(at) if direction == Direction::Down => {
                                self.delays.push(at - self.now)
                            }
                            _ => {}
                        },
                        Meddle::Hold(delay) => self.held.push((self.now + delay, direction, packet)),
                        Meddle::Repeat(delays) => {
                            self.held
                                .extend(delays.map(|delay| (self.now + delay, direction, packet.clone())));
                        }
                        Meddle::Drop => {}
                    }
                }
            }
        }
    }
}

impl Flow {
    /// The waits of the exchanges that `pick` accepts. One that has not ended counts as endless.
    pub(crate) fn waits(&self, pick: impl Fn(&Ask) -> bool) -> impl Iterator<Item = Duration> {
        self.exchanges
            .iter()
            .filter(move |exchange| pick(&exchange.ask))
            .map(|exchange| exchange.wait.unwrap_or(Duration::MAX))
    }

    fn sender(&mut self, direction: Direction) -> &mut End {
        if direction == Direction::Up { &mut self.client } else { &mut self.server }
    }

    /// Plays the application at the end that sends in `direction`.
    fn play(&mut self, now: Instant, direction: Direction) {
        while let Some(event) = self.sender(direction).poll() {
            match event {
                Event::Connected if direction == Direction::Up => {
                    self.connected = true;
                    // HTTP/3's SETTINGS would say so.
                    if let (Some(client), Some(server)) = (self.client.quic(), self.server.quic())
                        && client.takes_parity()
                    {
                        server.allow_parity();
                    }
                }
                Event::ConnectionLost { reason } => self.error = Some(reason),
                Event::Stream(StreamEvent::Opened { .. }) => {
                    while let Some(id) = self.server.accept() {
                        self.read(now, direction, id);
                    }
                }
                Event::Stream(StreamEvent::Readable { id }) => self.read(now, direction, id),
                Event::Stream(StreamEvent::Writable { id }) => self.write(direction, id),
                _ => {}
            }
        }
        while let Some(&exchange) =
            self.waiting.front().filter(|_| self.connected && direction == Direction::Up)
            && let Some(id) = self.client.open()
        {
            self.waiting.pop_front();
            self.streams.insert(id, exchange);
            self.exchanges[exchange].stream = Some(id);
            let ask = self.exchanges[exchange].ask;
            self.client.classify(id, ask.urgency, ask.up);
            self.write(direction, id);
        }
    }

    fn read(&mut self, now: Instant, sending: Direction, id: StreamId) {
        let Some(&index) = self.streams.get(&id) else { return };
        let exchange = &mut self.exchanges[index];
        let (end, read, size) = match sending {
            Direction::Up if self.unread.contains(&index) => return,
            Direction::Up => (&mut self.client, &mut exchange.read[1], exchange.ask.down),
            Direction::Down => (&mut self.server, &mut exchange.read[0], exchange.ask.up),
        };
        let ended = end.read(id, |bytes| {
            assert!(bytes == pattern(id, *read, bytes.len() as u64), "wrong bytes on {id} at {read}");
            *read += bytes.len() as u64;
            self.delivered += bytes.len() as u64;
        });
        match ended {
            Ok(()) => assert_eq!(*read, size, "{id} ended at the wrong length"),
            Err(ReadError::Reset(code)) if sending == Direction::Down => {
                return end.quic().into_iter().for_each(|quic| quic.reset(id, code));
            }
            Err(_) => return,
        }
        if sending == Direction::Up {
            assert!(exchange.wait.replace(now - exchange.started).is_none(), "two responses on {id}");
        } else {
            exchange.runs += 1;
            end.classify(id, exchange.ask.urgency, exchange.ask.down);
            self.write(sending, id);
        }
    }

    fn write(&mut self, direction: Direction, id: StreamId) {
        let Some(&index) = self.streams.get(&id) else { return };
        let ask = self.exchanges[index].ask;
        let size = if direction == Direction::Up { ask.up } else { ask.down };
        let Some(mut written) = self.exchanges[index].written[direction as usize] else { return };
        let end = self.sender(direction);
        while written < size
            && let Some(taken) = end.write(id, pattern(id, written, (size - written).min(PATTERN_PERIOD)))
        {
            written += taken as u64;
        }
        if written == size {
            end.finish(id);
        }
        self.exchanges[index].written[direction as usize] = (written < size).then_some(written);
    }
}

const PATTERN_PERIOD: u64 = 65_521;

/// What a stream holds at `offset`. It differs between streams and offsets.
fn pattern(id: StreamId, offset: u64, len: u64) -> Bytes {
    static CYCLES: LazyLock<Bytes> = LazyLock::new(|| {
        (0..80 * PATTERN_PERIOD).map(|n| ((n % PATTERN_PERIOD).pow(3) >> 9) as u8).collect()
    });
    let start = ((id.index() * 7919 + offset) % PATTERN_PERIOD) as usize;
    CYCLES.slice(start..start + len as usize)
}
