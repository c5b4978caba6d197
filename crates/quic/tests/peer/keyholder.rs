//! The peer's keys and packets. It runs a true TLS handshake, and keeps no other rule unless it is told to.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Instant;

use larkwire_quic::{Side, Transmit};
use rustls::quic::{
    ClientConnection, Connection, KeyChange, Keys, PacketKeySet, Secrets, ServerConnection, Version,
};

use super::tls::{NAME, Tls, initial_suite};
use super::wire::{Cursor, Frame, Parameters, SPACES, Space, long_header, varints};

/// A packet for the peer to send. Change any field before it is sealed.
#[derive(Debug, Clone)]
pub(crate) struct Draft {
    pub(crate) space: Space,
    pub(crate) number: u64,
    pub(crate) path: u64,
    pub(crate) number_len: usize,
    /// Flipped in the first byte, before protection.
    pub(crate) bits: u8,
    /// How many updates old the 1-RTT keys are.
    pub(crate) generation: usize,
    pub(crate) destination: Vec<u8>,
    pub(crate) source: Vec<u8>,
    pub(crate) token: Vec<u8>,
    pub(crate) frames: Vec<Frame>,
    /// The least length of the packet.
    pub(crate) len: usize,
}

/// A packet that the engine sent.
#[derive(Debug, Clone)]
pub(crate) struct Packet {
    pub(crate) space: Space,
    pub(crate) number: u64,
    pub(crate) path: u64,
    pub(crate) first: u8,
    pub(crate) generation: usize,
    pub(crate) destination: Vec<u8>,
    pub(crate) source: Vec<u8>,
    pub(crate) token: Vec<u8>,
    pub(crate) frames: Vec<Frame>,
    /// Its datagram.
    pub(crate) sent: Transmit,
    pub(crate) at: Instant,
}

impl Packet {
    pub(crate) fn is_eliciting(&self) -> bool {
        self.frames.iter().any(Frame::is_eliciting)
    }
}

/// One packet number space.
#[derive(Default)]
pub(crate) struct Level {
    keys: Option<Keys>,
    pub(crate) next_number: u64,
    pub(crate) received: BTreeSet<u64>,
    /// The engine's TLS messages, as far as they have come in order, and how much of them TLS has read.
    pub(crate) heard: Vec<u8>,
    read: usize,
    /// The peer's, and how much of them has been sent.
    pub(crate) flight: Vec<u8>,
    pub(crate) sent: usize,
}

pub(crate) struct Peer {
    pub(crate) side: Side,
    pub(crate) address: SocketAddr,
    pub(crate) id: Vec<u8>,
    pub(crate) engine_id: Vec<u8>,
    pub(crate) token: Vec<u8>,
    /// They can be changed until TLS first runs.
    pub(crate) parameters: Parameters,
    /// Bytes to put after them.
    pub(crate) more_parameters: Vec<u8>,
    pub(crate) levels: [Level; 3],
    /// The numbers of each path but the first.
    pub(crate) further_paths: BTreeMap<u64, Level>,
    pub(crate) generation: usize,
    /// The newest keys that the engine has used.
    pub(crate) engine_generation: usize,
    pub(crate) configs: Tls,
    tls: Option<Connection>,
    writing: usize,
    /// The 1-RTT keys after each update.
    updates: Vec<PacketKeySet>,
    secrets: Option<Secrets>,
}

pub(crate) const RESET_TOKEN: [u8; 16] = *b"the first token.";
/// What the peer's IDs for further paths begin with. The path's number follows, in two bytes.
pub(crate) const PATH_MARK: [u8; 4] = *b"path";

impl Peer {
    pub(crate) fn new(side: Side, address: SocketAddr, configs: Tls) -> Self {
        let mut parameters = Parameters::default();
        for (id, value) in
            [(4, 1 << 24), (5, 1 << 22), (6, 1 << 22), (7, 1 << 22), (8, 100), (9, 100), (0x0e, 4)]
        {
            parameters.set(id, value);
        }
        let id = b"peer id0".to_vec();
        parameters.set_bytes(0x0f, &id);
        if side.is_server() {
            parameters.set_bytes(2, &RESET_TOKEN);
        }
        Self {
            side,
            address,
            id,
            engine_id: Vec::new(),
            token: Vec::new(),
            parameters,
            more_parameters: Vec::new(),
            levels: Default::default(),
            further_paths: BTreeMap::new(),
            generation: 0,
            engine_generation: 0,
            configs,
            tls: None,
            writing: 0,
            updates: Vec::new(),
            secrets: None,
        }
    }

    /// Derives the Initial keys from `id`, to which a client then writes.
    pub(crate) fn use_initial_id(&mut self, id: &[u8]) {
        let side = if self.side.is_client() { rustls::Side::Client } else { rustls::Side::Server };
        self.levels[0].keys = Some(initial_suite().keys(id, side, Version::V1));
        if self.side.is_client() {
            self.engine_id = id.to_vec();
        }
    }

    pub(crate) fn has_keys(&self, space: Space) -> bool {
        self.levels[space as usize].keys.is_some()
    }

    pub(crate) fn engine_parameters(&self) -> Option<Parameters> {
        Some(Parameters::decode(self.tls.as_ref()?.quic_transport_parameters()?))
    }

    /// Gives TLS what has come, and adds what it has to say to the flights.
    pub(crate) fn run_tls(&mut self) {
        use rustls::quic::Space::{ApplicationData, Handshake, Initial};
        let tls = self.tls.get_or_insert_with(|| {
            let (Tls { client, server }, name) = (self.configs.clone(), NAME.try_into().unwrap());
            let parameters = [self.parameters.encode(), self.more_parameters.clone()].concat();
            match self.side {
                Side::Client => ClientConnection::new(client, Version::V1, name, parameters).unwrap().into(),
                Side::Server => ServerConnection::new(server, Version::V1, parameters).unwrap().into(),
            }
        });
        for (level, space) in self.levels.iter_mut().zip([Initial, Handshake, ApplicationData]) {
            let read = std::mem::replace(&mut level.read, level.heard.len());
            if read < level.read {
                _ = tls.read_hs_in_space(&level.heard[read..], space);
            }
        }
        while let Some(change) = tls.write_hs(&mut self.levels[self.writing].flight) {
            self.writing += 1;
            self.levels[self.writing].keys = Some(match change {
                KeyChange::Handshake { keys } => keys,
                KeyChange::OneRtt { keys, next } => {
                    self.secrets = Some(next);
                    keys
                }
            });
        }
    }

    /// The next packet of `space`, as an honest peer would head it.
    pub(crate) fn draft(&mut self, space: Space, frames: impl Into<Vec<Frame>>) -> Draft {
        self.levels[space as usize].next_number += 1;
        Draft {
            space,
            number: self.levels[space as usize].next_number - 1,
            path: 0,
            number_len: 4,
            bits: 0,
            generation: self.generation,
            destination: self.engine_id.clone(),
            source: self.id.clone(),
            token: self.token.clone(),
            frames: frames.into(),
            len: if space == Space::Initial { 1200 } else { 0 },
        }
    }

    /// The TLS messages that have yet to be sent, a packet for each 1,000 bytes.
    pub(crate) fn flight(&mut self) -> Vec<Draft> {
        self.run_tls();
        let mut drafts = Vec::new();
        for space in SPACES {
            while let level = &mut self.levels[space as usize]
                && let Some(data) = level.flight[level.sent..].chunks(1000).next()
            {
                let frame = Frame::Crypto(level.sent as u64, data.to_vec());
                level.sent += data.len();
                drafts.push(self.draft(space, [frame]));
            }
        }
        drafts
    }

    /// An ACK frame for all that has come in `space`.
    pub(crate) fn ack(&self, space: Space) -> Option<Frame> {
        let received = &self.levels[space as usize].received;
        (!received.is_empty()).then(|| Frame::ack_of(received.iter().copied()))
    }

    /// Returns the packet, and the frames that it reads as.
    pub(crate) fn seal(&mut self, draft: &Draft) -> (Vec<u8>, Vec<Frame>) {
        let Draft { space, number, number_len, .. } = *draft;
        let generation = if space == Space::Data { draft.generation } else { 0 };
        let low_bits = number_len as u8 - 1;
        let mut packet = match space {
            Space::Data => {
                [&[0x40 | (generation as u8 & 1) << 2 | low_bits], &draft.destination[..]].concat()
            }
            _ => long_header(0xc0 | (space as u8) << 5 | low_bits, 1, &draft.destination, &draft.source),
        };
        packet[0] ^= draft.bits;
        if space == Space::Initial {
            packet.extend(varints(&[draft.token.len() as u64]));
            packet.extend(&draft.token);
        }
        let number_at = packet.len() + if space == Space::Data { 0 } else { 4 };
        let mut payload: Vec<_> = draft.frames.iter().flat_map(Frame::encode).collect();
        let least = draft.len.saturating_sub(number_at + 16).max(4).saturating_sub(number_len);
        payload.resize(payload.len().max(least), 0);
        if space != Space::Data {
            packet.extend(((number_len + payload.len() + 16) as u32 | 1 << 31).to_be_bytes());
        }
        packet.extend(&number.to_be_bytes()[8 - number_len..]);
        let frames = Frame::decode_all(&payload);

        self.derive(generation);
        let keys = &self.levels[space as usize].keys.as_ref().expect("the peer has keys").local;
        let key = generation.checked_sub(1).map_or(&keys.packet, |at| &self.updates[at].local);
        let tag = match draft.path {
            0 => key.encrypt_in_place(number, &packet, &mut payload).unwrap(),
            path => key.encrypt_in_place_for_path(path as u32, number, &packet, &mut payload).unwrap(),
        };
        packet.extend(payload.iter().chain(tag.as_ref()));
        let (header, rest) = packet.split_at_mut(number_at + 4);
        let (first, number_bytes) = header.split_at_mut(number_at);
        keys.header.encrypt_in_place(&rest[..16], &mut first[0], number_bytes).unwrap();
        (packet, frames)
    }

    /// Takes the first packet off a datagram of the engine's. Gives nothing if the peer lacks its keys.
    pub(crate) fn open(&mut self, datagram: &mut &[u8], sent: Transmit, at: Instant) -> Option<Packet> {
        let (mut rest, is_long) = (Cursor(&datagram[1..]), datagram[0] & 0x80 != 0);
        let (space, destination, source, token, len) = if is_long {
            assert_eq!(rest.take(4).unwrap(), [0, 0, 0, 1]);
            let (destination, source) = (rest.id().unwrap(), rest.id().unwrap());
            assert!(datagram[0] & 0x10 == 0, "a connection sent 0-RTT or Retry");
            let space = SPACES[usize::from(datagram[0] >> 5 & 1)];
            let token = if space == Space::Initial { rest.counted().unwrap() } else { Vec::new() };
            (space, destination, source, token, rest.int().unwrap() as usize)
        } else {
            (Space::Data, rest.take(self.id.len()).unwrap(), Vec::new(), Vec::new(), rest.0.len())
        };
        let number_at = datagram.len() - rest.0.len();
        let mut packet = datagram.split_off(..number_at + len).unwrap().to_vec();
        if self.side.is_server() && !self.has_keys(Space::Initial) {
            self.use_initial_id(&destination);
            self.parameters.set_bytes(0, &destination);
        }
        if self.side.is_client() && !self.has_keys(space) {
            self.run_tls();
        }
        let newest = self.engine_generation.max(self.generation) + 2;
        self.derive(newest);

        let level = &mut self.levels[space as usize];
        let keys = &level.keys.as_ref()?.remote;
        let (header, rest) = packet.split_at_mut(number_at + 4);
        let (first, number_bytes) = header.split_at_mut(number_at);
        keys.header.decrypt_in_place(&rest[..16], &mut first[0], number_bytes).unwrap();
        let first = packet[0];
        let (header, payload) = packet.split_at(number_at + usize::from(first & 3) + 1);
        // The peer is shown every packet in order, so the number is the next that ends in these bytes.
        let low = header[number_at..].iter().fold(0, |low, byte| low << 8 | u64::from(*byte));
        let path = match destination.strip_prefix(&PATH_MARK) {
            Some([high, low, ..]) => u16::from_be_bytes([*high, *low]).into(),
            _ => 0,
        };
        let received = if path == 0 {
            &mut level.received
        } else {
            &mut self.further_paths.entry(path).or_default().received
        };
        let next = received.last().map_or(0, |last| last + 1);
        let number = next + low.wrapping_sub(next) % (1 << (8 * (header.len() - number_at)));
        let mut generations = if is_long { 0..=0 } else { self.engine_generation..=newest };
        let (generation, frames) = generations.find_map(|generation| {
            let key = match generation {
                0 => &keys.packet,
                _ => &self.updates[generation - 1].remote,
            };
            let mut payload = payload.to_vec();
            let plain = match path {
                0 => key.decrypt_in_place(number, header, &mut payload),
                _ => key.decrypt_in_place_for_path(path as u32, number, header, &mut payload),
            };
            Some((generation, Frame::decode_all(plain.ok()?)))
        })?;

        if is_long && received.is_empty() && space == Space::Initial {
            self.engine_id = source.clone();
        }
        self.engine_generation = self.engine_generation.max(generation);
        received.insert(number);
        for frame in &frames {
            if let Frame::Crypto(offset, data) = frame
                && let Some(known) = level.heard.len().checked_sub(*offset as usize)
            {
                assert!(
                    level.heard[*offset as usize..].iter().zip(data).all(|(a, b)| a == b),
                    "TLS data changed"
                );
                level.heard.extend(data.iter().skip(known));
            }
        }
        Some(Packet { space, number, path, first, generation, destination, source, token, frames, sent, at })
    }

    fn derive(&mut self, generation: usize) {
        while let Some(secrets) = self.secrets.as_mut().filter(|_| self.updates.len() < generation) {
            self.updates.push(secrets.next_packet_keys());
        }
    }
}
