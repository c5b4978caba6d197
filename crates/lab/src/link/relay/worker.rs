//! One thread of the relay, with the clients that the kernel gives to its socket.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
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

use super::alarm::Alarm;
use super::port::{self, Batch, Facing, Port};
use super::{RelayStats, Shared};
use crate::link::{Direction, Fate, Link};

/// What an MTU of 1,500 bytes leaves for UDP over IPv4. Loopback alone would carry 64 KiB.
const MAX_PAYLOAD: usize = 1472;
const FORGET_AFTER: Duration = Duration::from_secs(600);
/// Client number N appears to a loopback server as this address plus N.
const FIRST_ALIAS: Ipv4Addr = Ipv4Addr::new(127, 64, 0, 1);

pub(super) struct Worker {
    shared: Arc<Shared>,
    front: Port,
    /// The one socket towards a server on loopback.
    back: Option<Port>,
    inbox: (mpsc::Sender<Batch>, mpsc::Receiver<Batch>),
    numbers: FxHashMap<SocketAddr, u32>,
    clients: FxHashMap<u32, Client>,
    /// An entry for every packet on a link.
    arrivals: BinaryHeap<Reverse<(Instant, u32, Direction)>>,
    late_micros: Histogram<u64>,
    stats: RelayStats,
}

struct Client {
    address: SocketAddr,
    /// The address of ours that it sends to.
    relay_ip: Option<IpAddr>,
    /// Its own socket towards the server, unless the worker has one for all.
    back: Option<Port>,
    /// Indexed by [`Direction`].
    links: [Link<Bytes>; 2],
    last_packet: Instant,
}

impl Worker {
    pub(super) fn new(socket: std::net::UdpSocket, shared: Arc<Shared>) -> io::Result<Self> {
        let inbox = mpsc::channel(64);
        let has_aliases =
            cfg!(target_os = "linux") && shared.server.is_ipv4() && shared.server.ip().is_loopback();
        let back = has_aliases.then(|| open_back(shared.server, Facing::ServerForAll, &inbox.0));
        Ok(Self {
            front: Port::new(socket, Facing::Clients, inbox.0.clone())?,
            back: back.transpose()?,
            shared,
            inbox,
            numbers: FxHashMap::default(),
            clients: FxHashMap::default(),
            arrivals: BinaryHeap::new(),
            late_micros: Histogram::new(2).expect("2 digits is a valid precision"),
            stats: RelayStats::default(),
        })
    }

    pub(super) async fn run(mut self, stop: CancellationToken) -> RelayStats {
        let mut alarm = Alarm::new();
        let mut sweep = tokio::time::interval(FORGET_AFTER / 10);
        loop {
            self.deliver(Instant::now()).await;
            let next = self.arrivals.peek().map(|Reverse((at, ..))| *at);
            tokio::select! {
                Some((facing, now, datagrams)) = self.inbox.1.recv() => {
                    datagrams.into_iter().for_each(|datagram| self.receive(facing, now, datagram));
                }
                () = alarm.wait(next.unwrap_or_else(Instant::now)), if next.is_some() => {}
                _ = sweep.tick() => self.forget(|client| client.last_packet.elapsed() > FORGET_AFTER),
                () = stop.cancelled() => break,
            }
        }
        self.forget(|_| true);
        let [late_p50_ms, late_p99_ms] =
            [0.5, 0.99].map(|q| self.late_micros.value_at_quantile(q) as f64 / 1e3);
        RelayStats { late_p50_ms, late_p99_ms, ..self.stats }
    }

    fn receive(&mut self, facing: Facing, now: Instant, datagram: Datagram) {
        let (number, direction) = match (facing, datagram.local_ip) {
            (Facing::Clients, _) => (self.admit(now, &datagram), Direction::Up),
            _ if datagram.remote != self.shared.server => return,
            (Facing::ServerFor(number), _) => (Some(number), Direction::Down),
            (Facing::ServerForAll, Some(IpAddr::V4(alias))) => {
                (alias.to_bits().checked_sub(FIRST_ALIAS.to_bits()), Direction::Down)
            }
            (Facing::ServerForAll, _) => return,
        };
        let Some(number) = number else { return };
        let Some(client) = self.clients.get_mut(&number) else { return };
        client.last_packet = now;
        let payload = datagram.payload.freeze();
        if payload.len() > MAX_PAYLOAD {
            self.stats.oversized += 1;
        } else if let Fate::Arrives(at) = client.links[direction as usize].push(now, payload.len(), payload) {
            self.arrivals.push(Reverse((at, number, direction)));
        }
    }

    /// The number of the client that sent `datagram`, which may be a new one.
    fn admit(&mut self, now: Instant, datagram: &Datagram) -> Option<u32> {
        if let Some(&number) = self.numbers.get(&datagram.remote) {
            return Some(number);
        }
        let Shared { server, spec, epoch, clients_seen } = &*self.shared;
        let number = clients_seen.fetch_add(1, Ordering::Relaxed) % (1 << 23);
        let back = self.back.is_none().then(|| open_back(*server, Facing::ServerFor(number), &self.inbox.0));
        let back = back.transpose().inspect_err(|error| {
            tracing::warn!(client = %datagram.remote, %error, "cannot open a socket for a new client");
        });
        let epoch = *epoch.get_or_init(|| now);
        let client = Client {
            address: datagram.remote,
            relay_ip: datagram.local_ip,
            back: back.ok()?,
            links: [Direction::Up, Direction::Down]
                .map(|way| Link::new(spec.clone(), way, number.into(), epoch)),
            last_packet: now,
        };
        self.stats.clients += 1;
        self.clients.insert(number, client);
        self.numbers.insert(datagram.remote, number);
        Some(number)
    }

    async fn deliver(&mut self, now: Instant) {
        while let Some(&Reverse((at, number, direction))) =
            self.arrivals.peek().filter(|next| next.0.0 <= now)
        {
            self.arrivals.pop();
            let Some(client) = self.clients.get_mut(&number) else { continue };
            while let Some(payload) = client.links[direction as usize].pop(at) {
                let alias = Ipv4Addr::from_bits(FIRST_ALIAS.to_bits() + number).into();
                let (port, from, to) = match (direction, &self.back, &client.back) {
                    (Direction::Up, Some(back), _) => (back, Some(alias), self.shared.server),
                    (Direction::Up, _, Some(back)) => (back, None, self.shared.server),
                    _ => (&self.front, client.relay_ip, client.address),
                };
                port.send(from, to, &payload).await;
                self.late_micros.record(at.elapsed().as_micros() as u64).expect("the histogram grows");
            }
        }
    }

    fn forget(&mut self, is_gone: impl Fn(&Client) -> bool) {
        for (_, client) in self.clients.extract_if(|_, client| is_gone(client)) {
            self.numbers.remove(&client.address);
            self.stats.up += client.links[Direction::Up as usize].stats();
            self.stats.down += client.links[Direction::Down as usize].stats();
        }
    }
}

fn open_back(server: SocketAddr, facing: Facing, inbox: &mpsc::Sender<Batch>) -> io::Result<Port> {
    let any: IpAddr =
        if server.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    Port::new(port::bind(SocketAddr::new(any, 0), false)?, facing, inbox.clone())
}
