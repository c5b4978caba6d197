//! A client and a server joined by a link, in virtual time.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Instant;

use bytes::BytesMut;
use larkwire::tls::{ClientTls, Resumption, TicketFolder};
use larkwire_h3::quic::{ConnectionHandle, DatagramEvent, Endpoint, FourTuple, Quic, Transmit};
use larkwire_h3::{Config, Connection, EarlySettings};

use super::site::{self, Site, TLS};
use crate::link::{Access, Direction, Link, LinkSpec};
use crate::workload::{SERVER_NAME, Start};

/// Only ever a label: no packet of a simulation leaves the process.
const EDGE_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 443);

/// RFC 8999 section 5.1.
const LONG_HEADER: u8 = 0x80;
/// RFC 9000 section 17.2.
const TYPE_BITS: u8 = 0x30;
const HANDSHAKE: u8 = 0x20;

const BATCH: NonZeroUsize = NonZeroUsize::new(16).unwrap();

/// One end of a pair: an HTTP/3 [`Connection`], or a bare [`Quic`] through which a test writes what it likes.
pub trait Node {
    /// Starts on a new QUIC connection.
    fn start(quic: Quic, config: &Arc<Config>, now: Instant) -> Self;
    /// The QUIC connection.
    fn transport(&mut self) -> &mut Quic;
    /// As [`Connection::handle_datagram`].
    fn on_datagram(&mut self, now: Instant, from: FourTuple, datagram: &mut [u8]);
    /// As [`Connection::network_changed`].
    fn on_new_network(&mut self, now: Instant) {
        self.transport().network_changed(now);
    }
    /// Keeps what the next connection needs for early data.
    fn remember(&self, _: &Resumption) {}
    /// As [`Connection::send_early`].
    fn go_early(&mut self, _: Instant, _: EarlySettings) {}
    /// As [`Connection::handle_timeout`].
    fn on_timeout(&mut self, now: Instant);
    /// As [`Connection::poll_timeout`].
    fn timeout(&self) -> Option<Instant>;
    /// As [`Connection::poll_transmit`].
    fn transmit(&mut self, now: Instant, datagrams: NonZeroUsize, buf: &mut Vec<u8>) -> Option<Transmit>;
}

/// Sees the sender of each datagram just after it was written, and says whether to lose it.
type Saboteur = Box<dyn FnMut(Direction, &mut Quic) -> bool>;

/// A client and a server joined by a link. The caller plays both applications, between [`Pair::step`]s.
pub struct Pair<C = Connection, S = Connection> {
    /// The virtual clock.
    pub now: Instant,
    /// The link from the client. A payload of `None` takes its turn on the link but never arrives.
    pub up: Link<Option<BytesMut>>,
    /// The link to the client.
    pub down: Link<Option<BytesMut>>,
    /// Loses chosen datagrams, on top of the link's own losses.
    pub saboteur: Option<Saboteur>,
    /// Whether the client's later connections ask for bulk data on both networks.
    pub bulk_on_both: bool,
    client: End<C>,
    server: End<S>,
    phone: u32,
    /// The network that the client's socket is on, or that it dialled on if it has both.
    access: Access,
    has_both_networks: bool,
    client_tls: ClientTls,
    ticket_folder: TicketFolder,
    resumption: Option<Arc<Resumption>>,
    rivals_resumption: Option<Arc<Resumption>>,
}

struct End<N> {
    site: Site,
    config: Arc<Config>,
    node: Option<(ConnectionHandle, N)>,
    /// A handshake on the other network, until either has finished.
    rival: Option<(ConnectionHandle, N)>,
    /// Whether the node may have something new to send.
    touched: bool,
}

impl<C: Node, S: Node> Pair<C, S> {
    /// Joins phone number `phone` to `site`. The link's outages count from `epoch`, where the clock starts.
    pub fn new(
        site: &Site,
        link: &Arc<LinkSpec>,
        phone: u32,
        client: Config,
        server: Config,
        epoch: Instant,
    ) -> Self {
        let phone_site = Site::of_phone(link.seed << 32 | u64::from(phone), None);
        Self {
            now: epoch,
            up: Link::new(link.clone(), Direction::Up, phone.into(), epoch),
            down: Link::new(link.clone(), Direction::Down, phone.into(), epoch),
            saboteur: None,
            bulk_on_both: false,
            client: End { site: phone_site, config: client.into(), node: None, rival: None, touched: false },
            server: End {
                site: site.clone(),
                config: server.into(),
                node: None,
                rival: None,
                touched: false,
            },
            phone,
            access: Access::First,
            has_both_networks: false,
            client_tls: ClientTls::from_rustls(Arc::unwrap_or_clone(TLS.client.clone())),
            ticket_folder: TicketFolder::in_memory(),
            resumption: None,
            rivals_resumption: None,
        }
    }

    /// Replaces the client's process with a new one, for a server on [`Site::for_trips`]. After a restart it has the
    /// ticket and the address token that the last one saved.
    pub fn start_process(&mut self, seed: u64, start: Start) {
        self.remember();
        self.resumption = None;
        if start != Start::Restart {
            self.ticket_folder = TicketFolder::in_memory();
        }
        let last = std::mem::replace(&mut self.client_tls, site::new_process_tls(self.ticket_folder.clone()));
        if start == Start::Restart {
            self.client_tls.tokens = last.tokens;
        }
        self.client.node = None;
        self.client.site = Site::of_phone(seed, Some(self.client_tls.tokens.clone()));
    }

    /// Moves the client to a socket on another network, as the real one does when its app says that it has changed.
    pub(super) fn move_to(&mut self, access: Access) {
        self.access = access;
        if let Some(client) = self.client.node() {
            client.on_new_network(self.now);
        }
    }

    /// Gives the client's later connections both of the link's networks.
    pub fn use_both_networks(&mut self) {
        self.has_both_networks = true;
    }

    /// The client's address on a network.
    pub fn client_ip(&self, access: Access) -> IpAddr {
        address(self.phone, access).ip()
    }

    /// Starts a connection, in place of any earlier one.
    pub fn dial(&mut self) {
        self.remember();
        if self.has_both_networks {
            self.access = Access::First;
            self.end_race();
            // A hello that a fade has held up would take the place of this one.
            self.up.retain(|datagram| !is_handshake(datagram));
        }
        let (node, resumption) = self.connect(self.access, self.client.config.quic.early_data);
        self.client.node = Some(node);
        self.resumption = resumption;
    }

    /// The real client does this as each datagram comes, which no dial before the next could tell.
    fn remember(&self) {
        if let (Some(resumption), Some((_, last))) = (&self.resumption, &self.client.node) {
            last.remember(resumption);
        }
    }

    /// Starts a second handshake, on the second network.
    pub(super) fn dial_rival(&mut self) -> &mut C {
        let (rival, resumption) = self.connect(Access::Second, false);
        self.rivals_resumption = resumption;
        &mut self.client.rival.insert(rival).1
    }

    /// Keeps the handshake that has finished first, if one has. Returns whether that is the rival.
    pub(super) fn judge_race(&mut self) -> bool {
        let has_finished = |dial: &mut Option<(_, C)>| {
            dial.as_mut()
                .map(|(_, node)| node.transport())
                .is_some_and(|it| !it.is_handshaking() && !it.is_closed())
        };
        let rival_wins = has_finished(&mut self.client.rival);
        if rival_wins {
            self.client.node = self.client.rival.take();
            self.server.node = self.server.rival.take();
            self.resumption = self.rivals_resumption.take();
            self.access = Access::Second;
        } else if has_finished(&mut self.client.node) {
            self.end_race();
        }
        rival_wins
    }

    fn end_race(&mut self) {
        self.client.rival = None;
        self.server.rival = None;
    }

    fn connect(
        &mut self,
        access: Access,
        wants_early: bool,
    ) -> ((ConnectionHandle, C), Option<Arc<Resumption>>) {
        let End { site, config, .. } = &self.client;
        let (tls, resumption) = self.client_tls.dial(SERVER_NAME, EDGE_ADDRESS, wants_early);
        let dialled = site.0.borrow_mut().connect(self.now, &config.quic, tls, EDGE_ADDRESS, SERVER_NAME);
        let (handle, mut quic) = dialled.expect("the name and address are constant");
        if self.has_both_networks {
            quic.dial_from(self.client_ip(access));
            quic.set_local_addresses(self.now, &[Access::First, Access::Second].map(|it| self.client_ip(it)));
        }
        quic.set_bulk_on_both_paths(self.bulk_on_both);
        self.client.touched = true;
        let mut client = C::start(quic, &self.client.config, self.now);
        if let Some(server) = resumption.as_ref().and_then(|resumption| resumption.early.as_ref()) {
            client.go_early(self.now, server.settings);
        }
        ((handle, client), resumption)
    }

    /// The client, once it has dialled.
    pub fn client(&mut self) -> Option<&mut C> {
        self.client.node()
    }

    /// The server, once the client's first datagram has arrived.
    pub fn server(&mut self) -> Option<&mut S> {
        self.server.node()
    }

    /// Removes the server without a word to the client, as a crash does.
    pub fn take_server(&mut self) -> Option<S> {
        self.server.node.take().map(|(_, server)| server)
    }

    /// Sends what is ready, then moves the clock to the next arrival or timer and handles it.
    ///
    /// If nothing happens by `until`, the clock stops there and this returns false.
    pub fn step(&mut self, until: Instant) -> bool {
        let second_address = address(self.phone, Access::Second);
        let access_to =
            |it: &Transmit| if it.destination == second_address { Access::Second } else { Access::First };
        let access_from = |it: &Transmit| match it.src_ip {
            Some(ip) if ip == second_address.ip() => Access::Second,
            Some(_) => Access::First,
            None => self.access,
        };
        self.client.flush(self.now, Direction::Up, &mut self.up, access_from, &mut self.saboteur);
        self.server.flush(self.now, Direction::Down, &mut self.down, access_to, &mut self.saboteur);

        let times = [self.up.next_at(), self.down.next_at(), self.server.timeout(), self.client.timeout()];
        let next = times.into_iter().flatten().min().filter(|&next| next <= until);
        self.now = self.now.max(next.unwrap_or(until));
        if let Some((access, datagram)) = self.up.pop_with_access(self.now) {
            // A hello that the client's last network held up would take the place of its live connection.
            let from = address(self.phone, access);
            if access == self.access || !is_handshake(&datagram) {
                self.server.receive(self.now, from, datagram, &mut self.down, access);
            } else if self.client.rival.is_some() {
                self.server
                    .as_rival(|server| server.receive(self.now, from, datagram, &mut self.down, access));
            } else if self.has_both_networks
                && datagram.as_ref().is_some_and(|it| it[0] & TYPE_BITS == HANDSHAKE)
            {
                self.server.receive(self.now, from, datagram, &mut self.down, access);
            }
        } else if let Some((access, datagram)) = self.down.pop_with_access(self.now) {
            // Otherwise the socket on the other network is closed.
            if access == self.access || self.has_both_networks {
                self.client.receive(self.now, EDGE_ADDRESS, datagram, &mut self.up, access);
            }
        } else {
            self.server.run_timers(self.now);
            self.client.run_timers(self.now);
        }
        next.is_some()
    }
}

fn is_handshake(datagram: &Option<BytesMut>) -> bool {
    datagram.as_ref().is_some_and(|datagram| datagram[0] & LONG_HEADER != 0)
}

/// Where the server sees a phone.
fn address(phone: u32, access: Access) -> SocketAddr {
    let first = match access {
        Access::First => 0x7f00_0002u32,
        Access::Second => 0x7f80_0002,
    };
    SocketAddr::new(Ipv4Addr::from(first.wrapping_add(phone)).into(), 50_000)
}

impl<S> Pair<Connection, S> {
    /// Whether the real client would put off a close, to save the next process a ticket.
    pub(super) fn awaits_a_ticket(&self) -> bool {
        let (Some(resumption), Some((_, client))) = (&self.resumption, &self.client.node) else {
            return false;
        };
        resumption.follow(client);
        resumption.awaits_a_ticket(client)
    }
}

impl<N: Node> End<N> {
    fn node(&mut self) -> Option<&mut N> {
        self.touched = true;
        self.node.as_mut().map(|(_, node)| node)
    }

    fn timeout(&self) -> Option<Instant> {
        self.node.iter().chain(&self.rival).filter_map(|(_, node)| node.timeout()).min()
    }

    fn as_rival(&mut self, work: impl FnOnce(&mut Self)) {
        std::mem::swap(&mut self.node, &mut self.rival);
        work(self);
        std::mem::swap(&mut self.node, &mut self.rival);
    }

    fn run_timers(&mut self, now: Instant) {
        for (_, node) in self.node.iter_mut().chain(&mut self.rival) {
            if node.timeout().is_some_and(|due| due <= now) {
                self.touched = true;
                node.on_timeout(now);
            }
        }
    }

    fn flush(
        &mut self,
        now: Instant,
        direction: Direction,
        link: &mut Link<Option<BytesMut>>,
        access_of: impl Fn(&Transmit) -> Access,
        saboteur: &mut Option<Saboteur>,
    ) {
        if !std::mem::take(&mut self.touched) {
            return;
        }
        for (handle, node) in self.node.iter_mut().chain(&mut self.rival) {
            self.site.0.borrow_mut().update(now, *handle, node.transport());
            let mut buf = Vec::new();
            // A socket takes a batch of segments at once, but a saboteur must see them one by one.
            let batch = if saboteur.is_some() { NonZeroUsize::MIN } else { BATCH };
            while let Some(transmit) = node.transmit(now, batch, &mut buf) {
                let lose = saboteur.as_mut().is_some_and(|lose| lose(direction, node.transport()));
                for datagram in buf[..transmit.size].chunks(transmit.segment_size.unwrap_or(transmit.size)) {
                    link.push_over(
                        access_of(&transmit),
                        now,
                        datagram.len(),
                        (!lose).then(|| datagram.into()),
                    );
                }
                buf.clear();
            }
            if node.transport().is_drained() {
                self.site.0.borrow_mut().remove(*handle);
                // The handle may now go to another connection.
                handle.0 = usize::MAX;
            }
        }
    }

    fn receive(
        &mut self,
        now: Instant,
        from: SocketAddr,
        datagram: Option<BytesMut>,
        back: &mut Link<Option<BytesMut>>,
        access: Access,
    ) {
        let Some(mut datagram) = datagram else { return };
        let endpoint: &mut Endpoint = &mut self.site.0.borrow_mut();
        let mut buf = Vec::new();
        self.touched = true;
        let from = FourTuple::from_remote(from);
        let response = match endpoint.handle(now, from, None, &datagram, &mut buf) {
            Some(DatagramEvent::Connection(to)) => {
                if let Some((_, node)) =
                    self.node.iter_mut().chain(&mut self.rival).find(|(handle, _)| *handle == to)
                {
                    node.on_datagram(now, from, &mut datagram);
                }
                None
            }
            Some(DatagramEvent::NewConnection(incoming)) => {
                match endpoint.accept(incoming, now, &self.config.quic, &mut buf) {
                    Ok((handle, quic)) => {
                        self.node = Some((handle, N::start(quic, &self.config, now)));
                        None
                    }
                    Err(error) => error.response,
                }
            }
            Some(DatagramEvent::Response(transmit)) => Some(transmit),
            None => None,
        };
        if let Some(transmit) = response {
            back.push_over(access, now, transmit.size, Some(buf[..transmit.size].into()));
        }
    }
}

/// Both kinds of node have the same driving methods, under the same names.
macro_rules! driving_methods {
    () => {
        fn on_datagram(&mut self, now: Instant, from: FourTuple, datagram: &mut [u8]) {
            self.handle_datagram(now, from, None, datagram);
        }

        fn on_timeout(&mut self, now: Instant) {
            self.handle_timeout(now);
        }

        fn timeout(&self) -> Option<Instant> {
            self.poll_timeout()
        }

        fn transmit(&mut self, now: Instant, datagrams: NonZeroUsize, buf: &mut Vec<u8>) -> Option<Transmit> {
            self.poll_transmit(now, datagrams, buf)
        }
    };
}

impl Node for Connection {
    fn remember(&self, resumption: &Resumption) {
        resumption.follow(self);
    }

    fn go_early(&mut self, now: Instant, remembered: EarlySettings) {
        self.send_early(now, remembered);
    }

    fn start(quic: Quic, config: &Arc<Config>, now: Instant) -> Self {
        Self::new(quic, config.clone(), now)
    }

    fn transport(&mut self) -> &mut Quic {
        self.quic_mut()
    }

    fn on_new_network(&mut self, now: Instant) {
        self.network_changed(now);
    }

    driving_methods!();
}

impl Node for Quic {
    fn start(quic: Quic, _: &Arc<Config>, _: Instant) -> Self {
        quic
    }

    fn transport(&mut self) -> &mut Quic {
        self
    }

    driving_methods!();
}
