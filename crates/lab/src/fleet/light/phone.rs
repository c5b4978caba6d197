//! One light phone: an [`App`] on a bare connection, behind a link, with a clock of its own.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use larkwire::net::TaggedIds;
use larkwire::tls::{ClientTls, Resumption, TicketFolder};
use larkwire_h3::quic::{ConnectionHandle, Endpoint, EndpointOptions, FourTuple};
use larkwire_h3::{Config, Connection};

use crate::fleet::Options;
use crate::link::{Channel, Direction, Fate, LinkSpec};
use crate::report::Ending;
use crate::sim::Totals;
use crate::sim::app::{App, Handset, News, Open};
use crate::workload::Start;

/// What the phones of one thread share.
pub(super) struct Surroundings {
    pub(super) options: Arc<Options>,
    pub(super) protocol: Arc<Config>,
    pub(super) totals: Totals,
    pub(super) news: Vec<News>,
    /// What the phone that last ran has sent, with the times at which it comes off the link.
    pub(super) sent: Vec<(Instant, Vec<u8>)>,
}

pub(super) struct LightPhone {
    app: App,
    device: Device,
    /// When the app or the connection next has something to do.
    next_action: Option<Instant>,
    down: Channel,
    /// Packets that the link holds back behind later ones, by their time of arrival.
    reordered: VecDeque<(Instant, Vec<u8>)>,
}

struct Device {
    number: u32,
    edge: SocketAddr,
    now: Instant,
    up: Channel,
    line: Option<Box<Line>>,
    tls: ClientTls,
    tickets: TicketFolder,
}

struct Line {
    h3: Connection,
    endpoint: Endpoint,
    handle: ConnectionHandle,
    resumption: Option<Arc<Resumption>>,
}

/// A device while it runs.
struct Running<'a>(&'a mut Device, &'a mut Surroundings);

impl LightPhone {
    pub(super) fn new(
        number: u32,
        edge: SocketAddr,
        link: &Arc<LinkSpec>,
        epoch: Instant,
        options: &Options,
    ) -> Self {
        let channel = |direction| Channel::new(link.clone(), direction, number.into(), epoch);
        let host = options.target.server_name.clone().into();
        let mut app = App::new(epoch, host, options.workload.requests(number));
        let tickets = TicketFolder::in_memory();
        let tls = options.target.tls.fresh_sessions().with_tickets_in(tickets.clone());
        let device =
            Device { number, edge, now: epoch, up: channel(Direction::Up), line: None, tls, tickets };
        let next_action = app.next_action();
        Self { app, device, next_action, down: channel(Direction::Down), reordered: VecDeque::new() }
    }

    pub(super) fn number(&self) -> u32 {
        self.device.number
    }

    pub(super) fn edge(&self) -> SocketAddr {
        self.device.edge
    }

    /// When, on its own clock, something next happens that needs no more packets.
    pub(super) fn due(&self) -> Option<Instant> {
        self.next_action.into_iter().chain(self.reordered.front().map(|(at, _)| *at)).min()
    }

    pub(super) fn is_done(&mut self) -> bool {
        self.app.is_done()
    }

    /// Takes a packet that left the edge `now`. Unless the link holds it back, the phone runs on to its arrival.
    pub(super) fn receive(&mut self, now: Instant, packet: &mut [u8], world: &mut Surroundings) {
        world.totals.link_bytes.down += packet.len() as u64;
        let (Fate::Arrives(at), copies) = self.down.send(now, packet.len()) else { return };
        if copies == 1 && at <= self.down.horizon() {
            self.run_until(at, world);
            return self.take(at, packet, world);
        }
        let place = self.reordered.partition_point(|(other, _)| *other <= at);
        (0..copies).for_each(|_| self.reordered.insert(place, (at, packet.to_vec())));
    }

    /// The caller knows that no packet that is still to come arrives before `until`.
    pub(super) fn run_until(&mut self, until: Instant, world: &mut Surroundings) {
        while let Some(due) = self.due().filter(|due| *due <= until) {
            if let Some((_, mut packet)) = self.reordered.pop_front_if(|(at, _)| *at <= due) {
                self.take(due, &mut packet, world);
                continue;
            }
            let now = self.device.move_clock(due);
            if let Some(line) = &mut self.device.line
                && line.h3.poll_timeout().is_some_and(|due| due <= now)
            {
                line.h3.handle_timeout(now);
            }
            self.act(world);
        }
    }

    pub(super) fn stop(&mut self) {
        self.app.stop();
    }

    /// Gives up what is still open, and says goodbye.
    pub(super) fn leave(&mut self, now: Instant, world: &mut Surroundings) {
        let now = self.device.move_clock(now);
        self.app.give_up();
        world.news.append(&mut self.app.news);
        if let Some(line) = &mut self.device.line {
            line.h3.close(now);
        }
        self.device.flush(world);
        self.device.line = None;
        self.next_action = None;
    }

    fn take(&mut self, at: Instant, packet: &mut [u8], world: &mut Surroundings) {
        let now = self.device.move_clock(at);
        let Some(line) = &mut self.device.line else { return };
        line.h3.handle_datagram(now, FourTuple::from_remote(self.device.edge), None, packet);
        self.act(world);
    }

    fn act(&mut self, world: &mut Surroundings) {
        self.app.act(&mut Running(&mut self.device, world));
        world.news.append(&mut self.app.news);
        self.device.flush(world);
        let timeout = self.device.line.as_ref().and_then(|line| line.h3.poll_timeout());
        self.next_action = self.app.next_action().into_iter().chain(timeout).min();
    }
}

impl Device {
    fn move_clock(&mut self, to: Instant) -> Instant {
        self.now = self.now.max(to);
        self.now
    }

    fn flush(&mut self, world: &mut Surroundings) {
        let Some(line) = &mut self.line else { return };
        line.endpoint.update(self.now, line.handle, line.h3.quic_mut());
        let mut packet = Vec::new();
        while let Some(transmit) = line.h3.poll_transmit(self.now, NonZeroUsize::MIN, &mut packet) {
            world.totals.link_bytes.up += transmit.size as u64;
            if let (Fate::Arrives(at), copies) = self.up.send(self.now, transmit.size) {
                world.sent.extend((0..copies).map(|_| (at, packet[..transmit.size].to_vec())));
            }
            packet.clear();
        }
        if line.h3.quic().is_drained() {
            self.hang_up();
        }
    }

    /// Drops the connection, and keeps what the next one needs for early data.
    fn hang_up(&mut self) {
        if let Some(Line { h3, resumption: Some(resumption), .. }) = self.line.take().as_deref() {
            resumption.follow(h3);
        }
    }
}

impl Handset for Running<'_> {
    fn now(&self) -> Instant {
        self.0.now
    }

    fn client(&mut self) -> Option<&mut Connection> {
        self.0.line.as_mut().map(|line| &mut line.h3)
    }

    fn dial(&mut self) {
        let Self(device, world) = self;
        device.hang_up();
        let (name, protocol) = (&world.options.target.server_name, &world.protocol);
        let options = EndpointOptions {
            cid_generator: Some(Box::new(TaggedIds(device.number))),
            token_cache: Some(device.tls.tokens.clone()),
            ..EndpointOptions::default()
        };
        let mut endpoint = Endpoint::new(options, None).expect("only a server's TLS can be refused");
        let (tls, resumption) = device.tls.dial(name, device.edge, protocol.quic.early_data);
        let dialled = endpoint.connect(device.now, &protocol.quic, tls, device.edge, name);
        let (handle, quic) =
            dialled.expect("the fleet has built a client from this target before it started");
        let mut h3 = Connection::new(quic, protocol.clone(), device.now);
        if let Some(server) = resumption.as_ref().and_then(|resumption| resumption.early.as_ref()) {
            h3.send_early(device.now, server.settings);
        }
        device.line = Some(Box::new(Line { h3, endpoint, handle, resumption }));
    }

    fn start_process(&mut self, start: Start) {
        let Self(device, world) = self;
        device.hang_up();
        if start != Start::Restart {
            device.tickets = TicketFolder::in_memory();
        }
        let tls = world.options.target.tls.fresh_sessions().with_tickets_in(device.tickets.clone());
        let last = std::mem::replace(&mut device.tls, tls);
        if start == Start::Restart {
            device.tls.tokens = last.tokens;
        }
    }

    fn awaits_a_ticket(&self) -> bool {
        let Some(Line { h3, resumption: Some(resumption), .. }) = self.0.line.as_deref() else {
            return false;
        };
        resumption.follow(h3);
        resumption.awaits_a_ticket(h3)
    }

    fn judge(&mut self, open: &Open, wait: Duration) -> Ending {
        let status = open.response.first().map(|field| String::from_utf8_lossy(&field.value));
        match status.and_then(|status| status.parse::<u16>().ok()) {
            Some(status @ 400..) => Ending::Failed(format!("status {status}")),
            Some(_) if open.body.is_right() => Ending::Answered(wait),
            _ => Ending::Wrong,
        }
    }

    fn count(&mut self, name: &'static str, count: u64) {
        self.1.totals.count(name, count);
    }
}
