//! One thread of the relay, with the clients that the kernel gives to its socket.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hdrhistogram::Histogram;
use larkwire::net::Datagram;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use super::nat::{self, Alias, Nat};
use super::phones::{self, Channels};
use super::port::{self, Batch, Facing, Port};
use super::shared::{RelayStats, Shared};
use crate::link::alarm::Alarm;
use crate::link::{Access, Channel, Direction, Fate, SECOND_SOURCE};

/// What an MTU of 1,500 bytes leaves for UDP over IPv4. Loopback alone would carry 64 KiB.
const MAX_PAYLOAD: usize = 1472;
const FORGET_AFTER: Duration = Duration::from_secs(600);

pub(super) struct Worker {
    shared: Arc<Shared>,
    front: Port,
    /// The sockets towards a server on loopback, which all clients share.
    back: Vec<Port>,
    nat: Nat,
    inbox: (mpsc::Sender<Batch>, mpsc::Receiver<Batch>),
    numbers: FxHashMap<SocketAddr, u32>,
    clients: FxHashMap<u32, Client>,
    /// The packets on the links, by when they arrive and then by how many came before.
    arrivals: BTreeMap<(Instant, u64), (u32, Direction, Bytes)>,
    packets: u64,
    late_micros: Histogram<u64>,
    stats: RelayStats,
}

struct Client {
    address: SocketAddr,
    /// The address of ours that it sends to.
    relay_ip: Option<IpAddr>,
    back: Back,
    /// The number of the fleet's phone that it has shown itself to be.
    phone: Option<u32>,
    answered: bool,
    access: Access,
    link: Arc<Channels>,
    last_packet: Instant,
}

/// How a client's packets reach the server.
enum Back {
    Shared(Alias),
    Own(Port),
}

impl Worker {
    pub(super) fn new(socket: std::net::UdpSocket, shared: Arc<Shared>) -> io::Result<Self> {
        let inbox = mpsc::channel(64);
        let has_aliases =
            cfg!(target_os = "linux") && shared.server.is_ipv4() && shared.server.ip().is_loopback();
        let ports = 0..if has_aliases { nat::PORTS } else { 0 };
        let back = ports.map(|port| open_back(shared.server, Facing::ServerForAll(port), &inbox.0));
        Ok(Self {
            front: Port::new(socket, Facing::Clients, inbox.0.clone())?,
            back: back.collect::<io::Result<_>>()?,
            nat: Nat::default(),
            shared,
            inbox,
            numbers: FxHashMap::default(),
            clients: FxHashMap::default(),
            arrivals: BTreeMap::new(),
            packets: 0,
            late_micros: Histogram::new(2).expect("2 digits is a valid precision"),
            stats: RelayStats::default(),
        })
    }

    pub(super) async fn run(mut self, stop: CancellationToken) -> RelayStats {
        let mut alarm = Alarm::new();
        let mut sweep = tokio::time::interval(FORGET_AFTER / 10);
        loop {
            self.deliver(Instant::now()).await;
            let next = self.arrivals.first_key_value().map(|((at, _), _)| *at);
            tokio::select! {
                Some((facing, now, datagrams)) = self.inbox.1.recv() => {
                    datagrams.into_iter().for_each(|datagram| self.receive(facing, now, datagram));
                }
                () = alarm.wait(next.unwrap_or_else(Instant::now)), if next.is_some() => {}
                _ = sweep.tick() => self.forget_silent_clients(),
                () = stop.cancelled() => break,
            }
        }
        let [late_p50_ms, late_p99_ms] =
            [0.5, 0.99].map(|q| self.late_micros.value_at_quantile(q) as f64 / 1e3);
        RelayStats { late_p50_ms, late_p99_ms, ..self.stats }
    }

    fn receive(&mut self, facing: Facing, now: Instant, datagram: Datagram) {
        let (number, direction) = match (facing, datagram.local_ip) {
            (Facing::Clients, _) => (self.admit(now, &datagram), Direction::Up),
            _ if datagram.remote != self.shared.server => return,
            (Facing::ServerFor(number), _) => (Some(number), Direction::Down),
            (Facing::ServerForAll(port), Some(IpAddr::V4(ip))) => {
                (self.nat.client(Alias { ip, port }), Direction::Down)
            }
            (Facing::ServerForAll(_), _) => return,
        };
        let Some(number) = number else { return };
        let Some(client) = self.clients.get_mut(&number) else { return };
        client.last_packet = now;
        let payload = datagram.payload.freeze();
        if payload.len() > MAX_PAYLOAD {
            self.stats.oversized += 1;
            return;
        }
        // Later answers to a client with empty connection IDs would each be a new draw.
        let first_answer = direction == Direction::Down && !std::mem::replace(&mut client.answered, true);
        let (named, stats) = match direction {
            Direction::Up => (phones::sender_of(&payload), &mut self.stats.up),
            Direction::Down => (phones::receiver_of(&payload).filter(|_| first_answer), &mut self.stats.down),
        };
        if let Some(phone) = named.filter(|_| named != client.phone) {
            client.phone = named;
            client.link = self
                .shared
                .phones
                .link(client.address.ip(), phone, || new_link(&self.shared, phone, client.access, now));
        }
        let (fate, copies) = client.link.lock()[direction as usize].send(now, payload.len());
        stats.count(client.access, payload.len(), fate);
        if let Fate::Arrives(at) = fate {
            for payload in std::iter::repeat_n(payload, copies) {
                self.packets += 1;
                self.arrivals.insert((at, self.packets), (number, direction, payload));
            }
        }
    }

    /// The number of the client that sent `datagram`, which may be a new one.
    fn admit(&mut self, now: Instant, datagram: &Datagram) -> Option<u32> {
        if let Some(&number) = self.numbers.get(&datagram.remote) {
            match self.clients[&number].back {
                // It was silent for so long that its port has gone to another, so it gets a new one.
                Back::Shared(alias) if self.nat.client(alias) != Some(number) => {
                    drop(self.clients.remove(&number))
                }
                _ => return Some(number),
            }
        }
        let Shared { server, clients_seen, .. } = &*self.shared;
        let number = clients_seen.fetch_add(1, Ordering::Relaxed) % (1 << 23);
        let has_second = self.shared.spec.second.is_some();
        let access =
            if has_second && datagram.remote.ip() == SECOND_SOURCE { Access::Second } else { Access::First };
        let back = if self.back.is_empty() {
            let port = open_back(*server, Facing::ServerFor(number), &self.inbox.0).inspect_err(|error| {
                tracing::warn!(client = %datagram.remote, %error, "cannot open a socket for a new client");
            });
            Back::Own(port.ok()?)
        } else {
            let last_packet = |other| self.clients.get(&other).map(|client| client.last_packet);
            // Another network gives a phone another address.
            let phone = if access == Access::First { phones::sender_of(&datagram.payload) } else { None };
            Back::Shared(self.nat.assign(now, number, phone, last_packet))
        };
        let client = Client {
            address: datagram.remote,
            relay_ip: datagram.local_ip,
            back,
            phone: None,
            answered: false,
            link: new_link(&self.shared, number, access, now),
            access,
            last_packet: now,
        };
        self.stats.clients += 1;
        self.clients.insert(number, client);
        self.numbers.insert(datagram.remote, number);
        Some(number)
    }

    async fn deliver(&mut self, now: Instant) {
        while let Some(next) = self.arrivals.first_entry().filter(|next| next.key().0 <= now) {
            let ((at, _), (number, direction, payload)) = next.remove_entry();
            let Some(client) = self.clients.get(&number) else { continue };
            let (port, from, to) = match (direction, &client.back) {
                (Direction::Up, Back::Shared(alias)) => {
                    (&self.back[usize::from(alias.port)], Some(alias.ip.into()), self.shared.server)
                }
                (Direction::Up, Back::Own(back)) => (back, None, self.shared.server),
                (Direction::Down, _) => (&self.front, client.relay_ip, client.address),
            };
            port.send(from, to, &payload).await;
            self.late_micros.record(at.elapsed().as_micros() as u64).expect("the histogram grows");
        }
    }

    fn forget_silent_clients(&mut self) {
        for (number, client) in
            self.clients.extract_if(|_, client| client.last_packet.elapsed() > FORGET_AFTER)
        {
            if let Back::Shared(alias) = client.back {
                self.nat.forget(number, alias);
            }
            self.numbers.remove(&client.address);
        }
        self.shared.phones.forget_unused();
    }
}

fn new_link(shared: &Shared, id: u32, access: Access, now: Instant) -> Arc<Channels> {
    let epoch = *shared.epoch.get_or_init(|| now);
    let channels = [Direction::Up, Direction::Down].map(|way| {
        let first = Channel::new(shared.spec.clone(), way, id.into(), epoch);
        match access {
            Access::First => first,
            Access::Second => first.second().expect("only a link with a second network has clients on it"),
        }
    });
    Arc::new(channels.into())
}

fn open_back(server: SocketAddr, facing: Facing, inbox: &mpsc::Sender<Batch>) -> io::Result<Port> {
    let any: IpAddr =
        if server.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    Port::new(port::bind(SocketAddr::new(any, 0), false)?, facing, inbox.clone())
}
