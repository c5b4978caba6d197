//! A network in memory: each phone has a radio link and a NAT, and each edge a switch to cut it off.

mod chance;
mod streams;

use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::BytesMut;
use futures_util::future::BoxFuture;
use http::Version;
use larkwire::net::{Datagram, EcnCodepoint, Network, Socket, Stream, Transmit};
use larkwire_lab::link::{Direction, Link, LinkSpec};
use parking_lot::Mutex;
use tokio::io::DuplexStream;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep_until};

use crate::WIRE;

type Inbox = UnboundedSender<Datagram>;
/// Sees each datagram in either direction, with the public address of its socket.
type Tap = dyn FnMut(SocketAddr, &[u8]) + Send;
type Delivery = Arc<dyn Fn() + Send + Sync>;

#[derive(Clone, Default)]
pub(crate) struct Internet(Arc<Mutex<Hosts>>);

#[derive(Default)]
struct Hosts {
    edges: HashMap<SocketAddr, Port>,
    mappings: HashMap<SocketAddr, (Radio, Inbox)>,
    addresses_used: u32,
}

struct Port {
    inbox: Inbox,
    /// Where TCP connections go.
    listener: Option<UnboundedSender<DuplexStream>>,
    /// While the edge is paused, what its kernel has queued for it.
    backlog: Option<Vec<Datagram>>,
    /// It still sends, but nothing reaches it.
    deaf: bool,
    /// What its distance adds to a round trip.
    distance: Duration,
}

impl Internet {
    /// Replaces whatever was listening at `address`.
    pub(crate) fn listen(&self, address: SocketAddr) -> Box<dyn Socket> {
        let (inbox, received) = unbounded_channel();
        self.0.lock().edges.insert(
            address,
            Port {
                inbox: inbox.clone(),
                listener: None,
                backlog: None,
                deaf: false,
                distance: Duration::ZERO,
            },
        );
        let hosts = self.0.clone();
        let send = move |to, payload: BytesMut, ecn| {
            let hosts = hosts.lock();
            let port = hosts.edges.get(&address);
            let is_up = port.is_some_and(|port| port.inbox.same_channel(&inbox) && port.backlog.is_none());
            if let Some((radio, inbox)) = hosts.mappings.get(&to).filter(|_| is_up).cloned()
                && radio.lets_through(to, Direction::Down, &payload, ecn)
            {
                let (bytes, phone) = (payload.len(), radio.clone());
                let read: Delivery = Arc::new(move || {
                    _ = inbox.send(Datagram { ecn, ..Datagram::new(address, payload.clone()) })
                });
                radio.carry(Direction::Down, bytes, move || match &mut phone.0.state.lock().unread {
                    Some(unread) => unread.push(read.clone()),
                    None => read(),
                });
            }
            Ok(())
        };
        Box::new(MemorySocket { received, send })
    }

    pub(crate) fn unplug(&self, edge: SocketAddr) {
        self.0.lock().edges.remove(&edge);
    }

    pub(crate) fn pause(&self, edge: SocketAddr) {
        self.0.lock().edges.get_mut(&edge).unwrap().backlog = Some(Vec::new());
    }

    pub(crate) fn deafen(&self, edge: SocketAddr) {
        self.0.lock().edges.get_mut(&edge).unwrap().deaf = true;
    }

    pub(crate) fn restore_hearing(&self, edge: SocketAddr) {
        self.0.lock().edges.get_mut(&edge).unwrap().deaf = false;
    }

    pub(crate) fn resume(&self, edge: SocketAddr) {
        let mut hosts = self.0.lock();
        let port = hosts.edges.get_mut(&edge).unwrap();
        port.backlog.take().unwrap().into_iter().for_each(|datagram| _ = port.inbox.send(datagram));
    }

    pub(crate) fn set_distance(&self, edge: SocketAddr, distance: Duration) {
        self.0.lock().edges.get_mut(&edge).unwrap().distance = distance;
    }

    fn deliver(&self, to: SocketAddr, journey: Duration, datagram: Datagram) {
        let distance = journey + self.0.lock().edges.get(&to).map_or(Duration::ZERO, |port| port.distance);
        if distance.is_zero() {
            return self.arrive(to, datagram);
        }
        let (internet, due) = (self.clone(), Instant::now() + distance);
        tokio::spawn(async move {
            sleep_until(due).await;
            internet.arrive(to, datagram);
        });
    }

    fn arrive(&self, to: SocketAddr, datagram: Datagram) {
        match self.0.lock().edges.get_mut(&to) {
            Some(Port { backlog: Some(backlog), .. }) => backlog.push(datagram),
            Some(port) if !port.deaf && WIRE == Version::HTTP_3 => _ = port.inbox.send(datagram),
            _ => {}
        }
    }
}

/// One phone's way to the internet.
#[derive(Clone)]
pub(crate) struct Radio(Arc<RadioInner>);

struct RadioInner {
    internet: Internet,
    rtt: Duration,
    up: UnboundedSender<(usize, Delivery)>,
    down: UnboundedSender<(usize, Delivery)>,
    state: Mutex<RadioState>,
}

#[derive(Default)]
struct RadioState {
    in_tunnel: bool,
    /// Sockets opened on an earlier network no longer send.
    network: u32,
    packets_sent: u64,
    packets_received: u64,
    bytes_sent: u64,
    tap: Option<Box<Tap>>,
    /// What the phone's place adds to a round trip to each address.
    place: Option<Box<dyn Fn(SocketAddr) -> Duration + Send>>,
    /// Datagrams that start or repeat a handshake.
    hellos_sent: u64,
    /// While the app is suspended, what its kernel has queued for it.
    unread: Option<Vec<Delivery>>,
    firewall: Option<fn(&Packet) -> bool>,
    /// The TCP connections from before this time send nothing.
    backed_off_at: Option<Instant>,
    /// The packets and bytes of each public address, in both directions.
    flows: HashMap<SocketAddr, (usize, usize)>,
}

/// What a firewall sees of a datagram.
pub(crate) struct Packet {
    pub(crate) is_upward: bool,
    pub(crate) is_handshake: bool,
    pub(crate) is_marked: bool,
    pub(crate) bytes: usize,
    pub(crate) flow_packets: usize,
    pub(crate) flow_bytes: usize,
}

impl RadioState {
    fn count_sent(&mut self, datagram: &[u8]) {
        self.packets_sent += 1;
        self.bytes_sent += datagram.len() as u64;
        self.hellos_sent += u64::from(datagram[0] & 0xb0 == 0x80 && datagram.len() >= 1200);
    }
}

impl Radio {
    pub(crate) fn new(internet: &Internet, link: &LinkSpec, id: u64) -> Self {
        let [up, down] = [Direction::Up, Direction::Down].map(|direction| {
            let (sender, packets) = unbounded_channel();
            tokio::spawn(pump(
                Link::new(Arc::new(link.clone()), direction, id, Instant::now().into_std()),
                packets,
            ));
            sender
        });
        Self(Arc::new(RadioInner {
            internet: internet.clone(),
            rtt: link.rtt,
            up,
            down,
            state: Mutex::default(),
        }))
    }

    pub(crate) fn set_place(&self, distance: impl Fn(SocketAddr) -> Duration + Send + 'static) {
        self.0.state.lock().place = Some(Box::new(distance));
    }

    pub(crate) fn set_tap(&self, tap: impl FnMut(SocketAddr, &[u8]) + Send + 'static) {
        self.0.state.lock().tap = Some(Box::new(tap));
    }

    pub(crate) fn set_in_tunnel(&self, in_tunnel: bool) {
        self.0.state.lock().in_tunnel = in_tunnel;
    }

    /// The TCP connections that are open now wait for a kernel's next retransmission. New ones do not.
    pub(crate) fn set_backed_off(&self, is_backed_off: bool) {
        self.0.state.lock().backed_off_at = is_backed_off.then(Instant::now);
    }

    /// Lets only the datagrams through that `passes`.
    pub(crate) fn set_firewall(&self, passes: Option<fn(&Packet) -> bool>) {
        self.0.state.lock().firewall = passes;
    }

    fn lets_through(
        &self,
        flow: SocketAddr,
        direction: Direction,
        datagram: &[u8],
        ecn: Option<EcnCodepoint>,
    ) -> bool {
        let mut state = self.0.state.lock();
        state.tap.iter_mut().for_each(|tap| tap(flow, datagram));
        let Some(passes) = state.firewall else { return true };
        let (packets, bytes) = state.flows.entry(flow).or_default();
        *packets += 1;
        *bytes += datagram.len();
        passes(&Packet {
            is_upward: direction == Direction::Up,
            is_handshake: datagram[0] & 0x80 != 0,
            is_marked: ecn.is_some(),
            bytes: datagram.len(),
            flow_packets: *packets,
            flow_bytes: *bytes,
        })
    }

    pub(crate) fn suspend_sockets(&self) {
        self.0.state.lock().unread = Some(Vec::new());
    }

    pub(crate) fn resume_sockets(&self) {
        self.0.state.lock().unread.take().unwrap().iter().for_each(|read| read());
    }

    /// Nothing reaches the phone until it sends again, and then it has another address.
    pub(crate) fn expire_nat_mappings(&self) {
        self.0.internet.0.lock().mappings.retain(|_, (radio, _)| !Arc::ptr_eq(&radio.0, &self.0));
    }

    /// Every socket that is open now goes dead.
    pub(crate) fn switch_network(&self) {
        self.0.state.lock().network += 1;
        self.expire_nat_mappings();
    }

    pub(crate) fn packets_sent(&self) -> u64 {
        self.0.state.lock().packets_sent
    }

    /// In both directions, whether or not they arrived.
    pub(crate) fn packets(&self) -> u64 {
        let state = self.0.state.lock();
        state.packets_sent + state.packets_received
    }

    pub(crate) fn bytes_sent(&self) -> u64 {
        self.0.state.lock().bytes_sent
    }

    pub(crate) fn hellos_sent(&self) -> u64 {
        self.0.state.lock().hellos_sent
    }

    fn carry(&self, direction: Direction, bytes: usize, arrive: impl Fn() + Send + Sync + 'static) {
        self.0.state.lock().packets_received += u64::from(direction == Direction::Down);
        if !self.0.state.lock().in_tunnel {
            let pipe = if direction == Direction::Up { &self.0.up } else { &self.0.down };
            _ = pipe.send((bytes, Arc::new(arrive)));
        }
    }
}

impl Network for Radio {
    fn connect(&self, edge: SocketAddr) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        let radio = self.clone();
        Box::pin(async move { Ok(Box::new(radio.open_stream(edge).await) as _) })
    }

    fn open(&self, _: SocketAddr) -> io::Result<Box<dyn Socket>> {
        let (inbox, received) = unbounded_channel();
        let (radio, network, mut public) = (self.clone(), self.0.state.lock().network, None);
        let send = move |to, payload: BytesMut, ecn| {
            if radio.0.state.lock().network != network {
                return Err(io::ErrorKind::NetworkUnreachable.into());
            }
            radio.0.state.lock().count_sent(&payload);
            let internet = radio.0.internet.clone();
            let mut hosts = internet.0.lock();
            public.take_if(|public| !hosts.mappings.contains_key(public));
            let from = *public.get_or_insert_with(|| {
                hosts.addresses_used += 1;
                let address =
                    SocketAddr::new(Ipv4Addr::from(0x7f10_0000 + hosts.addresses_used).into(), 5000);
                hosts.mappings.insert(address, (radio.clone(), inbox.clone()));
                address
            });
            drop(hosts);
            if !radio.lets_through(from, Direction::Up, &payload, ecn) {
                return Ok(());
            }
            let journey = radio.0.state.lock().place.as_ref().map_or(Duration::ZERO, |distance| distance(to));
            radio.carry(Direction::Up, payload.len(), move || {
                internet.deliver(to, journey, Datagram { ecn, ..Datagram::new(from, payload.clone()) })
            });
            Ok(())
        };
        Ok(Box::new(MemorySocket { received, send }))
    }
}

impl std::fmt::Debug for Radio {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Radio")
    }
}

async fn pump(mut link: Link<Delivery>, mut packets: UnboundedReceiver<(usize, Delivery)>) {
    loop {
        let next_at = link.next_at().map(Instant::from_std);
        tokio::select! {
            packet = packets.recv() => {
                let Some((bytes, arrive)) = packet else { return };
                link.push(Instant::now().into_std(), bytes, arrive);
            }
            () = sleep_until(next_at.unwrap_or_else(Instant::now)), if next_at.is_some() => {
                std::iter::from_fn(|| link.pop(Instant::now().into_std())).for_each(|arrive| arrive());
            }
        }
    }
}

struct MemorySocket<F> {
    received: UnboundedReceiver<Datagram>,
    send: F,
}

impl<F: FnMut(SocketAddr, BytesMut, Option<EcnCodepoint>) -> io::Result<()> + Send + 'static> Socket
    for MemorySocket<F>
{
    fn poll_recv(&mut self, cx: &mut Context<'_>, out: &mut Vec<Datagram>) -> Poll<io::Result<()>> {
        self.received.poll_recv_many(cx, out, 64).map(|_| Ok(()))
    }

    fn poll_send(&mut self, _: &mut Context<'_>, transmit: &Transmit<'_>) -> Poll<io::Result<()>> {
        Poll::Ready((self.send)(transmit.destination, transmit.contents.into(), transmit.ecn))
    }
}
