//! The engine, in either role, against a peer that holds valid keys and sends whatever it is told to.
//!
//! The conformance tests and the fuzz targets share this. All of it is in memory and in virtual time.

#![allow(dead_code, reason = "each fuzz target uses a part")]

pub(crate) mod keyholder;
pub(crate) mod monitor;
pub(crate) mod paths;
pub(crate) mod script;
pub(crate) mod tls;
pub(crate) mod wire;

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use bytes::Bytes;
use larkwire_quic::{
    Config, ConnectionHandle, DatagramEvent, EcnCodepoint, Endpoint, EndpointOptions, Event, FourTuple, Quic,
    Side, StreamId, TokenCache, Transmit, VarInt,
};

use self::keyholder::{Draft, Packet, Peer};
use self::monitor::{Monitor, content};
use self::tls::Tls;
use self::wire::{Cursor, Frame, SPACES, Space};

/// What the engine's endpoint does with an attempt to connect.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Policy {
    Accept,
    /// Unless a token proves the address.
    Retry,
    Refuse,
}

pub(crate) struct Rig {
    pub(crate) now: Instant,
    pub(crate) config: Config,
    pub(crate) policy: Policy,
    pub(crate) endpoint: Endpoint,
    pub(crate) connection: Option<(ConnectionHandle, Quic)>,
    pub(crate) peer: Peer,
    pub(crate) monitor: Monitor,
    /// What the connection has sent, and what the endpoint has answered by itself.
    pub(crate) packets: Vec<Packet>,
    pub(crate) responses: Vec<Vec<u8>>,
    pub(crate) events: Vec<Event>,
    /// How the peer's datagrams arrive.
    pub(crate) ecn: Option<EcnCodepoint>,
    pub(crate) local_ip: Option<IpAddr>,
    pub(crate) batch: NonZeroUsize,
}

/// One of many addresses for the peer, from the block for documentation. Nothing is ever sent to one.
pub(crate) fn address(host: u8, port: u16) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, host], port))
}

pub(crate) fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub(crate) fn stream_id(id: u64) -> StreamId {
    VarInt::from_u64(id).unwrap().into()
}

/// A STREAM frame with the right bytes.
pub(crate) fn stream(id: u64, offset: u64, len: usize, fin: bool) -> Frame {
    Frame::Stream { id, offset, data: content(id, offset, len).to_vec(), fin }
}

/// The peer's ID of that number.
pub(crate) fn new_id(sequence: u64, retire_prior_to: u64) -> Frame {
    let (id, token) = (sequence.to_be_bytes().to_vec(), (u128::from(sequence) | 0xabcd << 100).to_be_bytes());
    Frame::NewConnectionId { sequence, retire_prior_to, id, token }
}

impl Rig {
    /// Nothing has been sent. `side` is the engine's.
    pub(crate) fn new(side: Side, tls: &Tls) -> Self {
        let options =
            EndpointOptions { seed: Some(1), token_cache: Some(TokenCache::default()), ..Default::default() };
        let mut config = if side.is_client() { Config::client() } else { Config::server() };
        config.bidi_streams = config.bidi_streams.max(8);
        let mut rig = Self {
            now: Instant::now(),
            config,
            policy: Policy::Accept,
            endpoint: Endpoint::new(options, side.is_server().then(|| tls.server.clone())).unwrap(),
            connection: None,
            peer: Peer::new(
                if side.is_client() { Side::Server } else { Side::Client },
                address(1, 1000),
                tls.clone(),
            ),
            monitor: Monitor::default(),
            packets: Vec::new(),
            responses: Vec::new(),
            events: Vec::new(),
            ecn: None,
            local_ip: None,
            batch: NonZeroUsize::new(10).unwrap(),
        };
        rig.start_over(b"first id");
        rig
    }

    /// The handshake is over and all is acknowledged, with a round trip of 20 ms.
    pub(crate) fn connected(side: Side) -> Self {
        Self::connected_with(side, |_| {})
    }

    pub(crate) fn connected_with(side: Side, prepare: impl FnOnce(&mut Self)) -> Self {
        let mut rig = Self::new(side, &tls::USUAL);
        prepare(&mut rig);
        rig.handshake();
        assert!(rig.events.contains(&Event::Connected) && !rig.quic().is_closed(), "{:?}", rig.events);
        rig.packets.clear();
        rig.events.clear();
        rig
    }

    /// Keeps the endpoint, and replaces the peer. If it is a client, it will write to `first_id`.
    pub(crate) fn start_over(&mut self, first_id: &[u8]) {
        self.connection.take().into_iter().for_each(|(handle, _)| self.endpoint.remove(handle));
        self.peer = Peer::new(self.peer.side, self.peer.address, self.peer.configs.clone());
        (self.monitor, self.packets, self.responses, self.events) = Default::default();
        if self.peer.side.is_client() {
            self.peer.use_initial_id(first_id);
        }
    }

    pub(crate) fn quic(&mut self) -> &mut Quic {
        &mut self.connection.as_mut().expect("there is a connection").1
    }

    pub(crate) fn is_open(&self) -> bool {
        self.connection.as_ref().is_some_and(|(_, quic)| !quic.is_closed())
    }

    /// Has the client send its hello, be that the engine or the peer.
    pub(crate) fn dial(&mut self) {
        if self.peer.side.is_client() {
            return self.send_flight();
        }
        let (tls, to) = (self.peer.configs.client.clone(), self.peer.address);
        self.connection = Some(self.endpoint.connect(self.now, &self.config, tls, to, tls::NAME).unwrap());
        self.monitor.proven.insert(to);
        self.flush();
    }

    /// Takes the handshake as far as it will go, from wherever it is.
    pub(crate) fn handshake(&mut self) {
        if self.connection.is_none() {
            self.dial();
        }
        if self.responses.last().is_some_and(|response| response[..5] == [0xf0, 0, 0, 0, 1]) {
            self.follow_retry();
        }
        for round in 0..if self.connection.is_some() { 4 } else { 0 } {
            self.wait(ms(20));
            SPACES.into_iter().for_each(|space| self.ack_in(space));
            self.send_flight();
            if self.peer.side.is_server() && self.peer.has_keys(Space::Data) && round == 1 {
                self.send([Frame::HandshakeDone]);
            }
        }
    }

    /// Has the peer take up the Retry packet that came last, and send its hello again.
    pub(crate) fn follow_retry(&mut self) {
        self.take_retry();
        self.monitor.proven.insert(self.peer.address);
        self.send_flight();
    }

    pub(crate) fn take_retry(&mut self) {
        let retry = self.responses.pop().expect("a Retry came");
        let mut rest = Cursor(&retry[5..retry.len() - 16]);
        let source = rest.id().and_then(|_| rest.id()).unwrap();
        self.peer.use_initial_id(&source);
        (self.peer.token, self.peer.levels[0].sent) = (rest.0.to_vec(), 0);
    }

    pub(crate) fn send_flight(&mut self) {
        self.peer.flight().iter().for_each(|draft| _ = self.send_draft(draft));
    }

    /// Acknowledges all that has come in `space`.
    pub(crate) fn ack_in(&mut self, space: Space) {
        self.peer.ack(space).map(|ack| self.send_in(space, [ack]));
    }

    /// Lets a round trip pass, and acknowledges all 1-RTT packets.
    pub(crate) fn round_trip(&mut self) {
        self.wait(ms(20));
        self.ack_in(Space::Data);
    }

    /// Sends a 1-RTT packet. This and its kin return whether the engine found it genuine and new.
    pub(crate) fn send(&mut self, frames: impl Into<Vec<Frame>>) -> bool {
        self.send_in(Space::Data, frames)
    }

    pub(crate) fn send_in(&mut self, space: Space, frames: impl Into<Vec<Frame>>) -> bool {
        let draft = self.peer.draft(space, frames);
        self.send_draft(&draft)
    }

    pub(crate) fn send_from(&mut self, from: SocketAddr, frames: impl Into<Vec<Frame>>) -> bool {
        let draft = self.peer.draft(Space::Data, frames);
        let packet = self.seal(&draft);
        self.deliver(from, &packet)
    }

    pub(crate) fn send_draft(&mut self, draft: &Draft) -> bool {
        let packet = self.seal(draft);
        self.deliver(self.peer.address, &packet)
    }

    pub(crate) fn seal(&mut self, draft: &Draft) -> Vec<u8> {
        let (packet, frames) = self.peer.seal(draft);
        self.monitor.on_sealed(draft, &frames);
        packet
    }

    pub(crate) fn deliver(&mut self, from: SocketAddr, datagram: &[u8]) -> bool {
        let is_heard = self.receive(from, datagram);
        self.flush();
        is_heard
    }

    /// Hands the engine a datagram, and gives it no turn to send.
    pub(crate) fn receive(&mut self, from: SocketAddr, datagram: &[u8]) -> bool {
        self.monitor.traffic.entry(SocketAddr::new(from.ip(), from.port())).or_default().0 += datagram.len();
        let (now, path, mut out) = (self.now, FourTuple::new(from, self.local_ip), Vec::new());
        let response = match self.endpoint.handle(now, path, self.ecn, datagram, &mut out) {
            None => None,
            Some(DatagramEvent::Response(response)) => Some(response),
            Some(DatagramEvent::Connection(handle)) => {
                let Some((_, quic)) = self.connection.as_mut().filter(|it| it.0 == handle) else {
                    return false;
                };
                let is_heard = quic.handle_datagram(now, path, self.ecn, &mut datagram.to_vec());
                self.endpoint.update(now, handle, quic);
                return is_heard;
            }
            Some(DatagramEvent::NewConnection(incoming)) => match self.policy {
                Policy::Retry if !incoming.remote_address_validated() => {
                    self.endpoint.retry(incoming, now, &mut out)
                }
                policy if policy == Policy::Refuse || self.connection.is_some() => {
                    self.endpoint.refuse(incoming, &mut out)
                }
                _ => match self.endpoint.accept(incoming, now, &self.config, &mut out) {
                    Ok(connection) => {
                        self.monitor.first_address = Some(SocketAddr::new(from.ip(), from.port()));
                        return self.connection.replace(connection).is_none();
                    }
                    Err(error) => {
                        self.events.extend(error.cause.map(|reason| Event::ConnectionLost { reason }));
                        error.response
                    }
                },
            },
        };
        assert_eq!(response.map_or(0, |response| response.size), out.len());
        if let Some(response) = response {
            assert!(response.destination == from && response.src_ip == self.local_ip);
            assert!(out.len() < datagram.len(), "a stateless answer is no shorter than its cause");
            self.responses.push(out);
        }
        false
    }

    /// Collects the connection's events, and all that it has to send now.
    pub(crate) fn flush(&mut self) {
        let Some((handle, quic)) = &mut self.connection else { return };
        self.endpoint.update(self.now, *handle, quic);
        self.events.extend(std::iter::from_fn(|| quic.poll()));
        // Buffers come with other datagrams in them.
        let mut out = vec![0xff; 3];
        for count in 0.. {
            let Some(transmit) = quic.poll_transmit(self.now, self.batch, &mut out) else { break };
            assert!(count < 20_000, "the engine does not stop sending");
            assert!(out[..3] == [0xff; 3] && out.len() == 3 + transmit.size);
            self.monitor.on_bytes_sent(transmit.destination, transmit.size);
            for mut datagram in out[3..].chunks(transmit.segment_size.unwrap_or(transmit.size)) {
                let (sent, first) = (Transmit { size: datagram.len(), ..transmit }, self.packets.len());
                while let [byte, ..] = *datagram {
                    let packet = self.peer.open(&mut datagram, sent, self.now);
                    assert!(
                        packet.is_some() || byte & 0x80 != 0 || !self.peer.has_keys(Space::Data),
                        "unreadable"
                    );
                    self.packets.extend(packet);
                }
                self.monitor.on_datagram(&self.peer, &self.packets[first..]);
            }
            out.truncate(3);
        }
        assert_eq!(out.len(), 3, "bytes were written and not sent");
        self.events.extend(std::iter::from_fn(|| quic.poll()));
    }

    /// Lets time pass, and runs the engine's timers.
    pub(crate) fn wait(&mut self, time: Duration) {
        let until = self.now + time;
        while self.step(until) {}
        self.now = until;
    }

    /// Runs the next timer, if it is due by `until`.
    pub(crate) fn step(&mut self, until: Instant) -> bool {
        self.flush();
        let due = |rig: &Self| rig.connection.as_ref()?.1.poll_timeout();
        let Some(at) = due(self).filter(|at| *at <= until) else { return false };
        self.now = self.now.max(at);
        for turn in 0.. {
            assert!(turn < 4, "a timer spins");
            let now = self.now;
            self.quic().handle_timeout(now);
            self.flush();
            if due(self).is_none_or(|at| at > now) {
                break;
            }
        }
        true
    }

    /// Has the engine write up to `len` bytes of a stream from `offset` on, and returns how many it took.
    pub(crate) fn write(&mut self, id: u64, offset: u64, len: usize) -> usize {
        let chunks = &mut [Bytes::from_static(content(id, offset, len))];
        let taken = self.quic().write(stream_id(id), &mut &mut chunks[..]).unwrap_or(0);
        self.flush();
        taken
    }

    /// Takes the frames that the engine has sent.
    pub(crate) fn frames(&mut self) -> Vec<Frame> {
        self.packets.drain(..).flat_map(|packet| packet.frames).collect()
    }

    /// The code of the CONNECTION_CLOSE frame that the engine has sent, with or without a connection.
    pub(crate) fn close_code(&mut self) -> Option<u64> {
        let code = |frame: &Frame| if let Frame::Close(code, _) = frame { Some(*code) } else { None };
        if let Some(response) =
            self.responses.pop_if(|response| response[0] & 0xf0 == 0xc0 && response[4] == 1)
        {
            let sent = Transmit {
                destination: self.peer.address,
                ecn: None,
                size: 0,
                segment_size: None,
                src_ip: None,
            };
            self.packets.extend(self.peer.open(&mut &response[..], sent, self.now));
        }
        self.packets.iter().flat_map(|packet| &packet.frames).find_map(code)
    }

    /// Ends the connection, and returns the bytes of heap that it held.
    pub(crate) fn weigh(&mut self) -> usize {
        let Some((handle, quic)) = self.connection.take() else { return 0 };
        let freed = allocation_counter::measure(|| {
            drop(quic);
            self.endpoint.remove(handle);
        });
        -freed.bytes_current as usize
    }
}
