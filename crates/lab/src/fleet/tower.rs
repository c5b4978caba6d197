//! The network under one thread's phones: an emulated link for each, over a bounded pool of real UDP sockets.
//!
//! While the pool lasts every connection has a socket to itself. Beyond that they share, as phones behind a carrier's
//! NAT share an address, and are told apart by the phone's number in their connection IDs.

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::collections::{BinaryHeap, VecDeque};
use std::future::poll_fn;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker, ready};
use std::time::Instant;
use std::{fmt, io};

use bytes::Bytes;
use larkwire::client::{DeviceNetwork, Metering};
use larkwire::net::{self, Datagram, Network, Socket, Transmit, UdpSocket};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;

use super::backbone::Backbone;
use crate::link::{Access, Direction, Link, LinkSpec, SECOND_SOURCE, Wakefulness};
use crate::map::Map;
use crate::report::LinkBytes;

/// Asked of the kernel for each socket, so that a busy thread adds no loss of its own.
pub(super) const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

/// Serves the phones of one thread. Its tasks end with the runtime that it was started in.
#[derive(Clone)]
pub struct Tower(Arc<Mutex<State>>);

/// Directions in which whole edges are unreachable for now. Any number of towers can share one set.
#[derive(Debug, Default)]
pub struct Cuts {
    list: RwLock<Vec<(SocketAddr, Direction)>>,
    /// Even a read lock is a write, to a cache line that every thread would then fight over for each packet.
    ever_used: AtomicBool,
}

struct State {
    cuts: Arc<Cuts>,
    pool_size: u32,
    sockets: FxHashMap<SocketId, UdpSocket>,
    ports_opened: u32,
    phones: Vec<Phone>,
    /// Each phone's index, by the number that its connection IDs start with.
    indexes: FxHashMap<u32, u32>,
    /// When each phone's links next deliver. An entry that differs from [`Phone::due`] is out of date.
    schedule: BinaryHeap<Reverse<(Instant, u32)>>,
    /// Packets that have crossed their link and wait for the real socket.
    outbox: VecDeque<Outgoing>,
    backbone: Option<Backbone<Leg>>,
    pump: Option<Waker>,
    bytes: LinkBytes,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct SocketId {
    slot: u32,
    ipv6: bool,
    access: Access,
}

/// A real socket and the edge that it talks to.
type Route = (SocketId, SocketAddr);

type Outgoing = (Route, Bytes);

/// A packet between cities.
enum Leg {
    Up(Outgoing),
    /// To the phone with this index.
    Down(u32, Route, Datagram),
}

#[derive(Default)]
struct Phone {
    number: u32,
    /// All UDP payload from it and to it.
    bytes: u64,
    links: Option<Links>,
    /// The network that its next socket is on.
    access: Access,
    second_radio: Option<Box<Wakefulness>>,
    due: Option<Instant>,
    inboxes: Vec<Inbox>,
}

struct Links {
    up: Link<Outgoing>,
    down: Link<(Route, Datagram)>,
}

struct Inbox {
    port: u32,
    route: Route,
    datagrams: Vec<Datagram>,
    reader: Option<Waker>,
}

/// One phone's [`Network`].
struct Radio {
    tower: Tower,
    index: u32,
    number: u32,
    /// The network that it is tied to. With none it follows the phone's system.
    access: Option<Access>,
}

/// One connection's [`Socket`].
struct Port {
    tower: Tower,
    index: u32,
    phone: u32,
    number: u32,
    route: Route,
}

impl Tower {
    /// Starts a tower in the current runtime, with up to `sockets` real sockets of each IP version and network.
    pub fn start(sockets: u32, cuts: Arc<Cuts>) -> Self {
        let tower = Self(Arc::new(Mutex::new(State {
            cuts,
            pool_size: sockets.max(1),
            sockets: FxHashMap::default(),
            ports_opened: 0,
            phones: Vec::new(),
            indexes: FxHashMap::default(),
            schedule: BinaryHeap::new(),
            outbox: VecDeque::new(),
            backbone: None,
            pump: None,
            bytes: LinkBytes::default(),
        })));
        tokio::spawn(tower.clone().pump());
        tower
    }

    /// Adds a phone. Its `number` starts its connection IDs and picks the link's random sequence.
    /// Outages count from `epoch`.
    pub fn add_phone(&self, link: Option<&Arc<LinkSpec>>, number: u32, epoch: Instant) -> Arc<dyn Network> {
        let links = link.map(|spec| Links {
            up: Link::new(spec.clone(), Direction::Up, number.into(), epoch),
            down: Link::new(spec.clone(), Direction::Down, number.into(), epoch),
        });
        let mut state = self.0.lock();
        let index = state.phones.len() as u32;
        state.phones.push(Phone { number, links, ..Phone::default() });
        state.indexes.insert(number, index);
        Arc::new(Radio { tower: self.clone(), index, number, access: None })
    }

    pub(super) fn put_on(&self, map: Arc<Map>) {
        self.0.lock().backbone = Some(Backbone::new(map));
    }

    /// One phone's part of [`Tower::link_bytes`].
    pub(super) fn bytes_of(&self, number: u32) -> u64 {
        let state = self.0.lock();
        state.phones[state.indexes[&number] as usize].bytes
    }

    /// A phone's two networks, as its app would hand them to the client.
    pub(super) fn networks_of(&self, number: u32) -> Vec<DeviceNetwork> {
        let index = self.0.lock().indexes[&number];
        let radio = |access| Arc::new(Radio { tower: self.clone(), index, number, access: Some(access) });
        vec![
            DeviceNetwork::new("first", Metering::Unmetered, radio(Access::First)),
            DeviceNetwork::new("second", Metering::Metered, radio(Access::Second)),
        ]
    }

    pub(super) fn watch_second_radio(&self, number: u32, radio: Wakefulness) {
        let mut state = self.0.lock();
        let index = state.indexes[&number];
        state.phones[index as usize].second_radio = Some(radio.into());
        state.bytes.second.get_or_insert(0);
    }

    /// How long the phones' second radios have been awake, all together.
    pub(super) fn second_radio_millis(&self) -> u64 {
        self.0
            .lock()
            .phones
            .iter()
            .filter_map(|phone| phone.second_radio.as_deref())
            .map(Wakefulness::millis)
            .sum()
    }

    /// All UDP payload sent so far by the phones, and to them, whether or not it arrived.
    pub fn link_bytes(&self) -> LinkBytes {
        self.0.lock().bytes
    }

    /// Has a phone open its sockets on this network from now on. Those that it has stay where they are.
    pub(super) fn set_access(&self, number: u32, access: Access) {
        let mut state = self.0.lock();
        let index = state.indexes[&number];
        state.phones[index as usize].access = access;
    }

    /// Moves packets off the links when they are due. One timer serves every phone.
    async fn pump(self) {
        let mut timer = pin!(tokio::time::sleep_until(Instant::now().into()));
        poll_fn(|cx| {
            let mut state = self.0.lock();
            state.advance(Instant::now());
            state.flush(cx);
            state.pump = Some(cx.waker().clone());
            if let Some(due) = state.next_at() {
                timer.as_mut().reset(due.into());
                ready!(timer.as_mut().poll(cx));
                cx.waker().wake_by_ref();
            }
            Poll::Pending
        })
        .await
    }

    async fn read(self, id: SocketId) {
        let mut batch = Vec::new();
        poll_fn(|cx| {
            let mut state = self.0.lock();
            loop {
                let socket = state.sockets.get_mut(&id).expect("a socket is never closed");
                // An error here is an ICMP message, which a phone would not trust either.
                let _ = ready!(socket.poll_recv(cx, &mut batch));
                let now = Instant::now();
                batch.drain(..).for_each(|datagram| state.receive(now, id, datagram));
            }
        })
        .await
    }
}

impl Cuts {
    /// Drops every packet to (`Up`) or from (`Down`) the edge.
    pub fn cut(&self, edge: SocketAddr, direction: Direction) {
        self.ever_used.store(true, Relaxed);
        self.list.write().push((edge, direction));
    }

    /// Ends the edge's cuts.
    pub fn heal(&self, edge: SocketAddr) {
        self.list.write().retain(|cut| cut.0 != edge);
    }

    fn drops(&self, edge: SocketAddr, direction: Direction) -> bool {
        self.ever_used.load(Relaxed) && self.list.read().contains(&(edge, direction))
    }
}

impl State {
    fn count(&mut self, direction: Direction, access: Access, bytes: usize) {
        let bytes = bytes as u64;
        let second = (access == Access::Second).then_some(bytes);
        self.bytes += match direction {
            Direction::Up => LinkBytes { up: bytes, down: 0, second },
            Direction::Down => LinkBytes { up: 0, down: bytes, second },
        };
    }

    fn send(&mut self, index: u32, packet: Outgoing) {
        let ((SocketId { access, .. }, _), _) = packet;
        self.count(Direction::Up, access, packet.1.len());
        self.phones[index as usize].on_packet(access, packet.1.len());
        match &mut self.phones[index as usize].links {
            Some(links) => {
                links.up.push_over(access, Instant::now(), packet.1.len(), packet);
                self.reschedule(index);
            }
            None => {
                self.travel(Instant::now(), index, Leg::Up(packet));
                wake(&mut self.pump);
            }
        }
    }

    fn next_at(&self) -> Option<Instant> {
        let on_a_link = self.schedule.peek().map(|&Reverse((due, _))| due);
        on_a_link.into_iter().chain(self.backbone.as_ref().and_then(Backbone::next_at)).min()
    }

    /// Takes a packet between its edge and the city of the phone with this index.
    fn travel(&mut self, now: Instant, index: u32, leg: Leg) {
        let (Leg::Up(((_, edge), _)) | Leg::Down(_, (_, edge), _)) = leg;
        let Some(backbone) = &mut self.backbone else { return self.arrive(now, leg) };
        let delay = backbone.delay(self.phones[index as usize].number, edge);
        if delay.is_zero() {
            return self.arrive(now, leg);
        }
        if backbone.next_at().is_none_or(|first| now + delay < first) {
            wake(&mut self.pump);
        }
        backbone.push(now + delay, leg);
    }

    fn arrive(&mut self, now: Instant, leg: Leg) {
        match leg {
            Leg::Up(packet) => self.outbox.push_back(packet),
            Leg::Down(index, route, datagram) => self.pass_down(now, index, route, datagram),
        }
    }

    fn receive(&mut self, now: Instant, socket: SocketId, datagram: Datagram) {
        let route = (socket, datagram.remote);
        self.count(Direction::Down, socket.access, datagram.payload.len());
        if self.cuts.drops(datagram.remote, Direction::Down) {
            return;
        }
        match net::tag_of(&datagram.payload).and_then(|number| self.indexes.get(&number).copied()) {
            Some(index) => self.travel(now, index, Leg::Down(index, route, datagram)),
            // A stateless reset names no connection, so every phone that it may be for gets it.
            None => {
                for index in 0..self.phones.len() {
                    if self.phones[index].inboxes.iter().any(|inbox| inbox.route == route) {
                        self.travel(now, index as u32, Leg::Down(index as u32, route, datagram.clone()));
                    }
                }
            }
        }
    }

    fn pass_down(&mut self, now: Instant, index: u32, route: Route, datagram: Datagram) {
        let phone = &mut self.phones[index as usize];
        phone.on_packet(route.0.access, datagram.payload.len());
        match &mut phone.links {
            Some(links) => {
                links.down.push_over(route.0.access, now, datagram.payload.len(), (route, datagram));
                self.reschedule(index);
            }
            None => deliver(&mut phone.inboxes, route, datagram),
        }
    }

    fn reschedule(&mut self, index: u32) {
        let phone = &mut self.phones[index as usize];
        let arrivals = phone.links.iter().flat_map(|links| [links.up.next_at(), links.down.next_at()]);
        let Some(due) = arrivals.flatten().min().filter(|&due| phone.due != Some(due)) else { return };
        phone.due = Some(due);
        if self.schedule.peek().is_none_or(|&Reverse((first, _))| due < first) {
            wake(&mut self.pump);
        }
        self.schedule.push(Reverse((due, index)));
    }

    fn advance(&mut self, now: Instant) {
        while let Some(leg) = self.backbone.as_mut().and_then(|backbone| backbone.pop(now)) {
            self.arrive(now, leg);
        }
        while let Some(&Reverse((due, index))) = self.schedule.peek().filter(|entry| entry.0.0 <= now) {
            self.schedule.pop();
            let phone = &mut self.phones[index as usize];
            let Some(links) = phone.links.as_mut().filter(|_| phone.due == Some(due)) else { continue };
            while let Some((route, datagram)) = links.down.pop(now) {
                deliver(&mut phone.inboxes, route, datagram);
            }
            phone.due = None;
            while let Some(packet) =
                self.phones[index as usize].links.as_mut().and_then(|links| links.up.pop(now))
            {
                self.travel(now, index, Leg::Up(packet));
            }
            self.reschedule(index);
        }
    }

    fn flush(&mut self, cx: &mut Context<'_>) {
        while let Some(((socket, destination), contents)) = self.outbox.front() {
            let transmit =
                Transmit { destination: *destination, contents, ecn: None, segment_size: None, src_ip: None };
            let socket = self.sockets.get_mut(socket).expect("a socket is never closed");
            if !self.cuts.drops(*destination, Direction::Up) && socket.poll_send(cx, &transmit).is_pending() {
                return;
            }
            self.outbox.pop_front();
        }
    }
}

impl Phone {
    fn on_packet(&mut self, access: Access, bytes: usize) {
        self.bytes += bytes as u64;
        if let (Access::Second, Some(radio)) = (access, &mut self.second_radio) {
            radio.on_packet(Instant::now());
        }
    }
}

fn deliver(inboxes: &mut [Inbox], route: Route, datagram: Datagram) {
    let mut readers = inboxes.iter_mut().filter(|inbox| inbox.route == route);
    let Some(first) = readers.next() else { return };
    readers.for_each(|other| other.push(datagram.clone()));
    first.push(datagram);
}

impl Inbox {
    fn push(&mut self, datagram: Datagram) {
        self.datagrams.push(datagram);
        wake(&mut self.reader);
    }
}

fn wake(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}

impl Network for Radio {
    fn open(&self, remote: SocketAddr) -> io::Result<Box<dyn Socket>> {
        let mut state = self.tower.0.lock();
        let number = state.ports_opened;
        let access = self.access.unwrap_or(state.phones[self.index as usize].access);
        let id = SocketId { slot: number % state.pool_size, ipv6: remote.is_ipv6(), access };
        if let Entry::Vacant(slot) = state.sockets.entry(id) {
            let source: IpAddr = match remote.ip() {
                // An edge elsewhere sees only a new port.
                IpAddr::V4(edge) if edge.is_loopback() && access == Access::Second => SECOND_SOURCE.into(),
                IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
                IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
            };
            let socket = std::net::UdpSocket::bind((source, 0))?;
            socket2::SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
            slot.insert(UdpSocket::new(socket)?);
            tokio::spawn(self.tower.clone().read(id));
        }
        state.ports_opened = number.wrapping_add(1);
        let route = (id, remote);
        state.phones[self.index as usize].inboxes.push(Inbox {
            port: number,
            route,
            datagrams: Vec::new(),
            reader: None,
        });
        Ok(Box::new(Port { tower: self.tower.clone(), index: self.index, phone: self.number, number, route }))
    }
}

impl fmt::Debug for Radio {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Radio").field("number", &self.number).finish_non_exhaustive()
    }
}

impl Socket for Port {
    fn poll_recv(&mut self, cx: &mut Context<'_>, out: &mut Vec<Datagram>) -> Poll<io::Result<()>> {
        let mut state = self.tower.0.lock();
        let mut inboxes = state.phones[self.index as usize].inboxes.iter_mut();
        let inbox =
            inboxes.find(|inbox| inbox.port == self.number).expect("an inbox lives as long as its port");
        if inbox.datagrams.is_empty() {
            inbox.reader = Some(cx.waker().clone());
            return Poll::Pending;
        }
        out.append(&mut inbox.datagrams);
        Poll::Ready(Ok(()))
    }

    fn poll_send(&mut self, _: &mut Context<'_>, transmit: &Transmit<'_>) -> Poll<io::Result<()>> {
        let route = (self.route.0, transmit.destination);
        self.tower.0.lock().send(self.index, (route, Bytes::copy_from_slice(transmit.contents)));
        Poll::Ready(Ok(()))
    }

    fn tag(&self) -> Option<u32> {
        Some(self.phone)
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        self.tower.0.lock().phones[self.index as usize].inboxes.retain(|inbox| inbox.port != self.number);
    }
}
