//! UDP between phones and edges. Each of a phone's two radios has a link from the lab, and a NAT.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use larkwire::net::{Datagram, Socket, Transmit};
use larkwire_lab::link::{Direction, Fate, Link, LinkSpec};
use parking_lot::Mutex;

use super::Node;
use super::copies::Copies;
use crate::world::world;
use crate::{kernel, story};

pub(crate) const CELLULAR: usize = 0;
pub(crate) const WIFI: usize = 1;
/// What a socket's kernel keeps for a process that does not read.
const MOST_UNREAD: usize = 2048;

/// What has arrived at a port.
#[derive(Default)]
pub(crate) struct Inbox(Mutex<Unread>);

#[derive(Default)]
struct Unread {
    datagrams: Vec<Datagram>,
    readers: Vec<Waker>,
}

/// Names a radio. It is also the network that the client has by that radio.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Way {
    pub(crate) phone: usize,
    /// [`CELLULAR`] or [`WIFI`].
    pub(crate) radio: usize,
}

/// One phone's way to the edges.
pub(crate) struct Radio {
    /// Each packet has the address that it is for.
    up: RefCell<Link<(SocketAddr, Datagram)>>,
    down: RefCell<Link<(SocketAddr, Datagram)>>,
    /// The NAT's public addresses.
    mappings: RefCell<BTreeMap<SocketAddr, Arc<Inbox>>>,
    mappings_made: Cell<u16>,
    /// Sockets that were opened on an earlier network no longer send.
    pub(crate) network: Cell<u32>,
    /// Until then it loses everything, and nobody is told.
    pub(crate) dead_until: Cell<Duration>,
    /// Until then it loses all UDP.
    pub(crate) blocks_udp_until: Cell<Duration>,
    pub(super) round_trip: Duration,
    pub(crate) copies: Copies,
}

pub(super) struct PhoneSocket {
    way: Way,
    network: u32,
    public: Option<SocketAddr>,
    inbox: Arc<Inbox>,
}

/// All workers of an edge, and both edges of a take-over, share one port.
pub(super) struct EdgeSocket {
    edge: usize,
    inbox: Arc<Inbox>,
}

impl Inbox {
    pub(crate) fn push(&self, datagram: Datagram) {
        let mut unread = self.0.lock();
        if unread.datagrams.len() < MOST_UNREAD {
            unread.datagrams.push(datagram);
            unread.readers.drain(..).for_each(Waker::wake);
        }
    }

    fn poll_recv(&self, cx: &Context<'_>, out: &mut Vec<Datagram>) -> Poll<io::Result<()>> {
        let mut unread = self.0.lock();
        if unread.datagrams.is_empty() {
            unread.readers.retain(|reader| !reader.will_wake(cx.waker()));
            unread.readers.push(cx.waker().clone());
            return Poll::Pending;
        }
        let batch = unread.datagrams.len().min(32);
        out.extend(unread.datagrams.drain(..batch));
        Poll::Ready(Ok(()))
    }
}

impl Radio {
    pub(crate) fn new(spec: LinkSpec) -> Self {
        let spec = Arc::new(spec);
        let link = |direction| Link::new(spec.clone(), direction, 0, Instant::now()).into();
        Self {
            up: link(Direction::Up),
            down: link(Direction::Down),
            mappings: RefCell::default(),
            mappings_made: 0.into(),
            network: 0.into(),
            dead_until: Cell::default(),
            blocks_udp_until: Cell::default(),
            round_trip: spec.rtt,
            copies: Copies::default(),
        }
    }

    /// Nothing reaches the phone until it sends again, and then it has another port.
    pub(crate) fn expire_mappings(&self) {
        self.mappings.borrow_mut().clear();
    }

    /// Every socket that is open now goes dead, and new ones have another address.
    pub(crate) fn switch_network(&self) {
        self.network.set(self.network.get() + 1);
        self.expire_mappings();
    }

    fn link(&self, direction: Direction) -> &RefCell<Link<(SocketAddr, Datagram)>> {
        if direction == Direction::Up { &self.up } else { &self.down }
    }
}

fn send(way: Way, direction: Direction, from: SocketAddr, transmit: &Transmit<'_>) {
    if !kernel::current().is_alive() {
        return;
    }
    story::witness(transmit.contents);
    let datagram = Datagram { ecn: transmit.ecn, ..Datagram::new(from, transmit.contents.into()) };
    if direction == Direction::Up {
        way.get().copies.keep(&datagram);
    }
    let link = way.get().link(direction);
    let fate =
        link.borrow_mut().push(Instant::now(), transmit.contents.len(), (transmit.destination, datagram));
    if let Fate::Arrives(at) = fate {
        kernel::after(at - Instant::now(), move || {
            while let Some((to, datagram)) = link.borrow_mut().pop(Instant::now()) {
                arrive(way, direction, to, datagram);
            }
        });
    }
}

fn arrive(way: Way, direction: Direction, to: SocketAddr, datagram: Datagram) {
    let world = world();
    let phone = way.phone;
    if kernel::elapsed() < way.get().dead_until.get().max(way.get().blocks_udp_until.get()) {
        return;
    }
    let inbox = if direction == Direction::Up {
        let edge = Node::index_at(to);
        let passes = world.cuts.passes(Node::Phone(phone), Node::Edge(edge));
        if passes { world.edges[edge].port.borrow().upgrade() } else { None }
    } else {
        let passes = world.cuts.passes(Node::Edge(Node::index_at(datagram.remote)), Node::Phone(phone));
        if passes { way.get().mappings.borrow().get(&to).cloned() } else { None }
    };
    if let Some(inbox) = inbox {
        inbox.push(datagram);
    }
}

impl Way {
    pub(crate) fn get(self) -> &'static Radio {
        &world().phones[self.phone].radios[self.radio]
    }

    pub(super) fn address(self) -> Ipv4Addr {
        Ipv4Addr::new(100, 64 + self.radio as u8, self.get().network.get() as u8, 1 + self.phone as u8)
    }

    fn with_address(address: SocketAddr) -> Self {
        let SocketAddr::V4(address) = address else { unreachable!("nobody has {address}") };
        let [_, radio, _, phone] = address.ip().octets().map(usize::from);
        Self { phone: phone - 1, radio: radio - 64 }
    }
}

impl PhoneSocket {
    pub(super) fn open(way: Way) -> Self {
        Self { way, network: way.get().network.get(), public: None, inbox: Arc::default() }
    }
}

impl Socket for PhoneSocket {
    fn poll_recv(&mut self, cx: &mut Context<'_>, out: &mut Vec<Datagram>) -> Poll<io::Result<()>> {
        self.inbox.poll_recv(cx, out)
    }

    fn poll_send(&mut self, _: &mut Context<'_>, transmit: &Transmit<'_>) -> Poll<io::Result<()>> {
        let radio = self.way.get();
        if radio.network.get() != self.network {
            return Poll::Ready(Err(io::ErrorKind::NetworkUnreachable.into()));
        }
        self.public.take_if(|public| !radio.mappings.borrow().contains_key(public));
        let public = *self.public.get_or_insert_with(|| {
            let port = 1024 + radio.mappings_made.replace(radio.mappings_made.get() + 1);
            let public = (self.way.address(), port).into();
            radio.mappings.borrow_mut().insert(public, self.inbox.clone());
            public
        });
        send(self.way, Direction::Up, public, transmit);
        Poll::Ready(Ok(()))
    }
}

impl EdgeSocket {
    pub(super) fn open(edge: usize) -> Self {
        let mut port = world().edges[edge].port.borrow_mut();
        let inbox = port.upgrade().unwrap_or_default();
        *port = Arc::downgrade(&inbox);
        Self { edge, inbox }
    }
}

impl Socket for EdgeSocket {
    fn poll_recv(&mut self, cx: &mut Context<'_>, out: &mut Vec<Datagram>) -> Poll<io::Result<()>> {
        let before = out.len();
        let received = self.inbox.poll_recv(cx, out);
        world().edges[self.edge].crowd.charge(out.len() - before);
        received
    }

    fn poll_send(&mut self, _: &mut Context<'_>, transmit: &Transmit<'_>) -> Poll<io::Result<()>> {
        send(
            Way::with_address(transmit.destination),
            Direction::Down,
            Node::Edge(self.edge).address(),
            transmit,
        );
        Poll::Ready(Ok(()))
    }
}
