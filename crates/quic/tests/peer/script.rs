//! Reads any bytes as a script for the peer and for the engine's application, and checks what must always hold.
//!
//! Most steps keep to the rules, so that a connection lives long enough to reach its deeper states. Beside the
//! monitor's checks: what is read is what was sent, memory stays within its bounds, and once the peer turns honest,
//! all that was written gets through.

use std::collections::BTreeMap;
use std::net::{Ipv6Addr, SocketAddr, SocketAddrV6};
use std::time::Duration;

use larkwire_quic::{Class, ConnectionError, Dir, EcnCodepoint, Event, STREAM_STATE_BYTES, Side};

use super::monitor::content;
use super::paths::{local_ip, new_path_id};
use super::wire::{self, Frame, MAX_VARINT, SPACES, Space, varints};
use super::{Policy, Rig, address, ms, new_id, stream, stream_id, tls};

/// What a connection may hold beside stream data and streams: TLS, early packets and sent packets.
const FIXED_BYTES: usize = 400 * 1024;
/// A client also keeps a block's packets and its parity.
const PARITY_BYTES: usize = 420 * 1024;
/// A run ends after so many steps, or datagrams from the engine.
const MAX_STEPS: usize = 3000;

/// Gives zeros once it has run out.
#[derive(Clone, Copy)]
struct Input<'a>(&'a [u8]);

impl Input<'_> {
    fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    fn below(&mut self, bound: u64) -> u64 {
        let len = if bound <= 256 { 1 } else { 3 };
        (0..len).fold(0, |value, _| value << 8 | u64::from(self.byte())) % bound.max(1)
    }

    fn one_in(&mut self, count: u64) -> bool {
        self.below(count) == count - 1
    }

    fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        options[self.below(options.len() as u64) as usize]
    }

    /// Of any size below 2^`bits`, and often next to a power of two.
    fn number(&mut self, bits: u64) -> u64 {
        let (power, near) = (1u64 << self.below(bits + 1), self.byte());
        match near {
            0..16 => (power + u64::from(near)).saturating_sub(8),
            _ => power / 256 * u64::from(near) + u64::from(near) % power.min(256),
        }
        .min((1 << bits) - 1)
    }

    fn bytes(&mut self, bits: u64) -> Vec<u8> {
        let len = (self.number(bits) as usize).min(self.0.len());
        self.0.split_off(..len).unwrap().to_vec()
    }
}

/// One stream, as the peer and the application know it.
#[derive(Default)]
struct Stream {
    /// How far the peer has sent, and whether it ends there.
    end: u64,
    is_final: bool,
    read: u64,
    written: u64,
    is_stopped: bool,
    is_control: bool,
    /// The application has been given it, and it has a receiving half.
    is_readable: bool,
}

struct Run {
    rig: Rig,
    streams: BTreeMap<u64, Stream>,
    /// The frames of the peer's next packet, and its last few datagrams.
    frames: Vec<Frame>,
    history: Vec<Vec<u8>>,
    from: SocketAddr,
    path: u64,
    issued: u64,
    /// The engine's limits at first, by parameter.
    limits: wire::Parameters,
    /// The peer may have sent other bytes than `content`, or ended a stream unknown to `streams`.
    is_garbled: bool,
    steps: usize,
}

/// A whole connection, with the engine on `side`. Returns how many steps it was open for.
pub(crate) fn connection(side: Side, script: &[u8]) -> usize {
    converse(side, None, script)
}

/// The same, with a peer that takes multipath.
pub(crate) fn connection_with_paths(side: Side, script: &[u8]) -> usize {
    converse(side, Some([0, 1, 2, 1000, 1000, 1000][script.len() / 2 % 6]), script)
}

fn converse(side: Side, max_path: Option<u64>, script: &[u8]) -> usize {
    let input = &mut Input(script);
    let mut rig = Rig::new(side, if input.one_in(8) { &tls::LONG } else { &tls::USUAL });
    configure(&mut rig, input);
    if let Some(max_path) = max_path {
        rig.peer.parameters.set(0x3e, max_path);
    }
    let (from, is_whole) = (rig.peer.address, !input.one_in(4));
    let (streams, frames, history, limits) = Default::default();
    let mut run =
        Run { rig, streams, frames, history, from, path: 0, issued: 0, limits, is_garbled: false, steps: 0 };
    if is_whole {
        run.rig.handshake();
    } else if side.is_client() {
        run.rig.dial();
    }
    let mut open_for = 0;
    while !input.0.is_empty() && run.has_time() {
        run.step(input);
        open_for += usize::from(run.rig.is_open());
    }
    if script.len() % 2 == 1 && max_path.is_none() {
        run.finish_honestly();
    }
    run.check_memory();
    open_for
}

/// Datagrams from anywhere, for an endpoint that has one connection.
pub(crate) fn endpoint(script: &[u8]) {
    let input = &mut Input(script);
    let side = input.pick(&[Side::Server, Side::Server, Side::Client]);
    let mut rig = Rig::new(side, &tls::USUAL);
    rig.policy = input.pick(&[Policy::Accept, Policy::Retry, Policy::Refuse]);
    match input.below(4) {
        0 => rig.handshake(),
        1 => rig.dial(),
        _ if side.is_client() => rig.dial(),
        _ => {}
    }
    let was_connected = rig.events.contains(&Event::Connected);
    for _ in 0..64 {
        let id = if input.one_in(2) { rig.peer.engine_id.clone() } else { input.bytes(5) };
        let mut datagram = match input.below(5) {
            0 => input.bytes(11),
            1 => [vec![input.byte()], id, input.bytes(8)].concat(),
            2 => {
                let version = input.pick(&[1, 1, 0, 2, 0x0a0a_0a0a]);
                [wire::long_header(input.byte() | 0x80, version, &id, &input.bytes(8)), input.bytes(11)]
                    .concat()
            }
            3 => rig.responses.last().cloned().unwrap_or_default(),
            // Anyone can make an Initial packet.
            _ => {
                let mut stranger =
                    super::keyholder::Peer::new(Side::Client, rig.peer.address, tls::USUAL.clone());
                stranger.use_initial_id(&id);
                let retry = rig.responses.last().filter(|it| it.len() > 48 && input.one_in(2));
                stranger.token = retry.map_or_else(|| input.bytes(8), |it| it[23..it.len() - 16].to_vec());
                let draft = stranger.draft(Space::Initial, [Frame::Raw(input.bytes(11))]);
                stranger.seal(&draft).0
            }
        };
        datagram.resize(datagram.len().max(input.pick(&[0, 0, 1199, 1200, 9000])), 0);
        let is_stranger = rig.connection.is_none();
        rig.receive(address(input.pick(&[1, 2]), input.pick(&[1000, 1001, 0])), &datagram);
        if is_stranger {
            rig.weigh();
        }
        rig.wait(ms(input.number(6)));
        if input.0.is_empty() {
            break;
        }
    }
    let knew_token = script.windows(16).any(|it| it == super::keyholder::RESET_TOKEN);
    let was_reset = rig.events.contains(&Event::ConnectionLost { reason: ConnectionError::Reset });
    assert!(!was_connected || rig.is_open() || knew_token || was_reset, "a stranger ended a connection");
    assert!(rig.weigh() < FIXED_BYTES);
}

fn configure(rig: &mut Rig, input: &mut Input<'_>) {
    let (config, parameters) = (&mut rig.config, &mut rig.peer.parameters);
    config.repair = !input.one_in(4);
    (config.stream_window, config.connection_window, config.receive_limit) =
        input.pick(&[(96 << 10, 128 << 10, 0), (3000, 5000, 0), (20_000, 30_000, 200_000), (50, 80, 0)]);
    (config.send_buffer, config.bidi_streams) = input.pick(&[(480 << 10, 512), (20_000, 4), (2 << 20, 16)]);
    rig.policy = if input.one_in(8) { Policy::Retry } else { Policy::Accept };
    rig.batch = input.pick(&[10, 1, 3]).try_into().unwrap();
    if input.one_in(2) {
        parameters.set(0xff04_de1b, 1000);
        parameters.set(0x4c57_0010, 1);
    }
    for _ in 0..input.below(4) {
        let (id, bits) =
            input.pick(&[(4, 18), (5, 16), (6, 16), (7, 16), (8, 3), (9, 3), (0x0a, 4), (0x0b, 14)]);
        parameters.set(id, input.number(bits));
    }
    match input.below(32) {
        28 => parameters.set(3, 1200 + input.number(9)),
        29 => parameters.set(input.below(18), input.number(62)),
        30 => parameters.set_bytes(input.below(18), &input.bytes(5)),
        31 => {
            rig.peer.id.clear();
            parameters.set_bytes(0x0f, &[]);
        }
        _ => {}
    }
}

impl Run {
    fn has_time(&self) -> bool {
        self.steps < MAX_STEPS && self.rig.packets.len() < MAX_STEPS
    }

    fn step(&mut self, input: &mut Input<'_>) {
        self.steps += 1;
        if self.limits.0.is_empty() {
            self.limits = self.rig.peer.engine_parameters().unwrap_or_default();
        }
        let has_paths = self.rig.peer.parameters.get(0x3e).is_some() && self.rig.peer.has_keys(Space::Data);
        if has_paths && self.rig.is_open() && input.0.first().is_some_and(|byte| *byte >= 176) {
            input.byte();
            return self.use_paths(input);
        }
        match input.below(32) {
            0..8 => {
                let frame = self.frame(input);
                self.frames.extend(frame);
                if self.frames.len() > 40 || !input.one_in(4) {
                    self.send(Space::Data, input);
                }
            }
            8..12 => {
                let ack = self.ack(Space::Data, input);
                self.frames.extend(ack);
                self.send(Space::Data, input);
            }
            12..22 if self.rig.connection.is_some() => self.apply(input),
            22..26 => {
                let bits = input.pick(&[16, 18, 20, 14, 16, 24, 10, 27]);
                let until = self.rig.now + Duration::from_micros(input.number(bits));
                while self.has_time() && self.rig.step(until) {}
                self.rig.now = until;
            }
            26 => self.disturb(input),
            27 | 28 => self.shake_hands(input),
            29 => {
                // The same few steps, many times over.
                let (times, steps, start) = (input.number(10), 1 + input.below(4), *input);
                for _ in 0..times {
                    *input = start;
                    for _ in 0..steps {
                        if self.has_time() && input.0.first().is_some_and(|byte| byte % 32 != 29) {
                            self.step(input);
                        }
                    }
                }
            }
            _ => self.rig.round_trip(),
        }
    }

    /// Sends the frames that have been gathered, now and then under an odd header.
    fn send(&mut self, space: Space, input: &mut Input<'_>) {
        let (rig, frames) = (&mut self.rig, std::mem::take(&mut self.frames));
        // The peer could not read packets for an ID of another length.
        let mut decoded =
            Frame::decode_all(&frames.iter().flat_map(Frame::encode).chain([0; 40]).collect::<Vec<_>>())
                .into_iter();
        let is_odd = decoded.any(|it| match &it {
            Frame::NewConnectionId { id, .. } => id.len() != 8 && (1..=20).contains(&id.len()),
            // Nor could it tell which path they are on.
            Frame::OnPath(path, plain)
                if let Frame::NewConnectionId { sequence, retire_prior_to, .. } = **plain =>
            {
                it != new_path_id(*path, sequence, retire_prior_to)
            }
            _ => false,
        });
        if !rig.peer.has_keys(space) || frames.is_empty() || is_odd {
            return;
        }
        let on_path = if space == Space::Data { rig.draft_on(self.path, frames.clone()) } else { None };
        let mut draft = on_path.unwrap_or_else(|| rig.peer.draft(space, frames));
        let mut flushes = true;
        match input.byte() {
            ..192 => {}
            192..208 => flushes = false,
            208..216 => draft.number = draft.number.saturating_sub(input.number(11)),
            216..228 => {
                let bits = input.pick(&[2, 2, 11, 30]);
                draft.number += input.number(bits);
                rig.peer.levels[space as usize].next_number = draft.number + 1;
            }
            228..232 => draft.number_len = 1 + input.below(4) as usize,
            232..240 => draft.len = input.pick(&[1200, 1199, 0, 1500]),
            240..244 => draft.generation = draft.generation.saturating_sub(1),
            244..254 => {
                draft.destination =
                    rig.monitor.ids.values().last().map_or(draft.destination, |it| it.0.clone())
            }
            254 => draft.bits = input.byte() & 0x7c,
            255 => draft.source = input.bytes(4),
        }
        let mut datagram = rig.seal(&draft);
        if space != Space::Data && input.one_in(4) {
            datagram.extend(self.history.last().into_iter().flatten().take(3000));
        }
        rig.receive(self.from, &datagram);
        if flushes {
            rig.flush();
        }
        self.history.drain(..self.history.len().saturating_sub(15));
        self.history.push(datagram);
    }

    fn frame(&mut self, input: &mut Input<'_>) -> Option<Frame> {
        let monitor = &self.rig.monitor;
        let more = |held: u64, input: &mut Input<'_>| held.saturating_add(input.number(20)).min(MAX_VARINT);
        let first = |id| self.rig.peer.parameters.get(id).unwrap_or(0);
        Some(match input.byte() {
            0..112 => return self.data(input),
            112..120 => {
                let id = self.stream_for_peer(input, true)?;
                let stream = self.streams.entry(id).or_default();
                stream.is_final = true;
                Frame::ResetStream(id, 7, stream.end)
            }
            120..126 => Frame::StopSending(self.stream_for_peer(input, false)?, 7),
            126..140 => Frame::MaxData(more(monitor.from_peer.data.max(first(4)), input)),
            140..154 => {
                let id = self.stream_for_peer(input, false)?;
                Frame::MaxStreamData(id, more(monitor.streams.get(&id).map_or(0, |sent| sent.end), input))
            }
            154..160 => Frame::MaxStreams(input.below(2), more(monitor.from_peer.streams[0], input)),
            160..164 => Frame::StreamDataBlocked(self.stream_for_peer(input, true)?, 0),
            164..176 if !self.rig.peer.id.is_empty() => {
                self.issued += u64::from(self.issued == 0 || !input.one_in(8));
                let sequence = if input.one_in(8) { 1 + input.below(self.issued) } else { self.issued };
                new_id(sequence, sequence.saturating_sub(3 - input.below(4)))
            }
            176..184 => Frame::RetireConnectionId(input.below(monitor.ids.len() as u64 + 1).max(1)),
            184..196 => Frame::PathChallenge([input.byte(); 8]),
            196..212 => {
                let challenges = self.rig.packets.iter().rev().flat_map(|packet| &packet.frames).take(64);
                let data = challenges
                    .filter_map(|it| if let Frame::PathChallenge(it) = it { Some(*it) } else { None });
                Frame::PathResponse(data.take(1 + input.below(3) as usize).last()?)
            }
            212..216 => Frame::ImmediateAck,
            216..222 => Frame::AckFrequency([
                input.number(6),
                input.number(62),
                1000 + input.number(23),
                input.number(62),
            ]),
            222..226 => Frame::Padding(input.number(10) as usize),
            226..230 if self.rig.peer.side.is_server() => {
                Frame::NewToken(vec![1; 1 + input.number(10) as usize])
            }
            230..240 if self.rig.peer.side.is_server() && self.rig.config.repair => {
                self.is_garbled = true;
                let first = self.rig.peer.levels[2].next_number.saturating_sub(input.number(4));
                let members = input.bytes(2);
                let mut body = varints(&[first, 1 + input.number(2), input.number(3), members.len() as u64]);
                let shards = [input.bytes(6), vec![0; 512]].concat();
                body.extend(members.iter().chain(&shards[..64 * input.below(8) as usize]));
                Frame::Parity(body)
            }
            254 => {
                self.is_garbled = true;
                Frame::Raw(input.bytes(8))
            }
            255 => {
                self.is_garbled = true;
                let kind = input.below(32);
                Frame::Raw(varints(&[
                    kind,
                    input.number(5),
                    input.number(62),
                    input.number(62),
                    input.number(4),
                ]))
            }
            _ => Frame::Ping,
        })
    }

    /// A stream that the peer may send on, or that it may speak of as a receiver.
    fn stream_for_peer(&self, input: &mut Input<'_>, sends: bool) -> Option<u64> {
        let (side, dir) = (self.rig.peer.side as u64, u64::from(sends && input.one_in(4)));
        if input.one_in(2) {
            let is_fit = |id: &&u64| **id & 2 == 0 || (**id & 1 == side) == sends;
            return self
                .streams
                .keys()
                .rev()
                .filter(is_fit)
                .take(1 + input.below(8) as usize)
                .last()
                .copied();
        }
        let limit = self.limits.get(8 + dir)?.max(self.rig.monitor.from_engine.streams[dir as usize]);
        let opened =
            self.streams.keys().rev().find(|id| *id & 3 == dir << 1 | side).map_or(0, |id| id / 4 + 1);
        let index = if input.one_in(32) { input.number(10) } else { opened.saturating_sub(input.below(4)) };
        Some(index.min(limit.checked_sub(1)?) << 2 | dir << 1 | side)
    }

    /// Stream data within the engine's limits, in any order.
    fn data(&mut self, input: &mut Input<'_>) -> Option<Frame> {
        let (id, credit) = (self.stream_for_peer(input, true)?, &self.rig.monitor.from_engine);
        let used: u64 = self.streams.values().map(|stream| stream.end).sum();
        let left = self.limits.get(4)?.max(credit.data).saturating_sub(used);
        let limit = self.limits.get(5)?.max(credit.stream_data.get(&id).copied().unwrap_or(0));
        let known = self.streams.entry(id).or_default();
        let limit = if known.is_final { known.end } else { limit.min(known.end + left) };
        let offset = match input.below(8) {
            0..4 => known.end,
            4 => known.read,
            5 => known.end.saturating_sub(input.number(14)),
            6 => known.end + input.number(4),
            _ => known.end + input.number(17),
        };
        let end = (offset + input.number(11)).min(limit);
        let fin = input.one_in(8) && end >= known.end;
        (known.end, known.is_final) = (known.end.max(end), known.is_final || fin);
        Some(stream(id, offset.min(end), (end - offset.min(end)) as usize, fin))
    }

    /// Acknowledges some of the engine's packets.
    fn ack(&mut self, space: Space, input: &mut Input<'_>) -> Option<Frame> {
        let received = &self.rig.peer.levels[space as usize].received;
        let (behind, count, holes) = (input.number(6) * input.below(2), 1 + input.number(9), input.byte());
        let newest = received.iter().rev().skip(behind as usize).take(count as usize);
        let mut numbers: Vec<_> =
            newest.copied().filter(|it| holes < 128 || holes >> (it % 7) & 1 == 1).collect();
        numbers.reverse();
        let Frame::Ack { ranges, .. } = Frame::ack_of(numbers.into_iter()) else { unreachable!() };
        if space == Space::Data && self.rig.config.repair && input.one_in(2) {
            let elapsed =
                self.rig.packets.first().map_or(0, |first| (self.rig.now - first.at).as_micros() as u64);
            self.frames.push(Frame::Timestamp(if input.one_in(8) {
                input.number(62)
            } else {
                elapsed / 128
            }));
        }
        let marked = self.rig.packets.iter().filter(|packet| packet.sent.ecn.is_some()).count() as u64;
        let ecn = match input.below(8) {
            0..5 => Some([marked, 0, 0]),
            5 => Some([marked - marked / 8, 0, marked / 8]),
            6 => Some([input.number(62), input.below(2), input.number(62)]),
            _ => None,
        };
        let bits = input.pick(&[8, 12, 12, 62]);
        (!ranges.is_empty()).then(|| Frame::Ack { ranges, delay: input.number(bits), ecn })
    }

    /// What the network does, and changes of the peer's address, keys and ID.
    fn disturb(&mut self, input: &mut Input<'_>) {
        let rig = &mut self.rig;
        match input.below(10) {
            0 | 1 => self.from = rig.peer.address,
            2 => self.from = address(input.pick(&[1, 2, 3]), input.pick(&[1000, 1001])),
            3 => {
                let ip = Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1);
                self.from = SocketAddrV6::new(ip, 1000, input.below(2) as u32, 0).into();
            }
            4 => rig.ecn = EcnCodepoint::from_bits(input.byte()),
            5 => rig.peer.generation = rig.peer.engine_generation + usize::from(input.one_in(2)),
            6 => rig
                .monitor
                .ids
                .values()
                .last()
                .into_iter()
                .for_each(|(id, _)| rig.peer.engine_id = id.clone()),
            _ => {
                let at = input.below(self.history.len() as u64) as usize;
                let mut datagram = self.history.get(at).cloned().unwrap_or_default();
                if let Some(byte) = datagram.get_mut(input.number(10) as usize).filter(|_| input.one_in(2)) {
                    *byte ^= input.byte();
                }
                rig.deliver(self.from, &datagram);
            }
        }
    }

    /// What either end does with its paths.
    fn use_paths(&mut self, input: &mut Input<'_>) {
        let rig = &mut self.rig;
        let newest = rig.monitor.path_ids.keys().last().map_or(2, |(path, _)| *path).max(2);
        let path = newest.saturating_sub(input.pick(&[0, 0, 1, 1, 1, 2, 3]));
        let frame = match input.below(32) {
            0..5 => {
                let sequence = input.pick(&[0, 0, 1, 2, 3]) + u64::from(path == 0);
                new_path_id(path, sequence, input.below(sequence + 1))
            }
            5..9 => {
                self.path = path;
                if rig.peer.side.is_client() {
                    self.from = address(1 + path as u8 % 4, 1000);
                }
                Frame::Padding(input.pick(&[1, 400, 1200]))
            }
            9..16 => return rig.answer_on_every_path(),
            16 | 17 => Frame::PathAbandon(if input.one_in(4) { path } else { path.max(1) }, input.number(62)),
            18 | 19 => Frame::PathBackup(path, input.number(6)),
            20 | 21 => Frame::PathAvailable(path, input.number(6)),
            22 => {
                let bits = input.pick(&[3, 10, 33]);
                Frame::MaxPathId(input.number(bits))
            }
            23 => Frame::PathsBlocked(path + u64::from(input.one_in(16))),
            24 => Frame::PathIdsBlocked(path, if input.one_in(8) { input.number(4) } else { 0 }),
            25..28 => match rig.ack_of_path(path) {
                Some(ack) => ack,
                None => return,
            },
            _ => {
                let hosts = input.pick(&[&[1, 2][..], &[1, 2], &[2, 1], &[1], &[2], &[2, 3], &[3, 1, 2]]);
                let now = rig.now;
                rig.quic().set_local_addresses(now, &Vec::from_iter(hosts.iter().copied().map(local_ip)));
                return rig.flush();
            }
        };
        self.frames.push(frame);
        self.send(Space::Data, input);
    }

    /// A step of the handshake, in or out of its order.
    fn shake_hands(&mut self, input: &mut Input<'_>) {
        let (space, rig) = (input.pick(&SPACES), &mut self.rig);
        match input.below(12) {
            0 | 1 => rig.send_flight(),
            2 => rig.handshake(),
            3 if rig.peer.side.is_server() && rig.peer.levels[0].flight.is_empty() => {
                let original = rig.peer.parameters.bytes(0).unwrap_or_default();
                let retry = wire::retry(
                    original,
                    &rig.peer.engine_id,
                    b"retry id",
                    &vec![1; input.number(11) as usize],
                );
                if rig.receive(rig.peer.address, &retry) {
                    rig.peer.use_initial_id(b"retry id");
                    rig.peer.parameters.set_bytes(0x10, b"retry id");
                }
                rig.flush();
            }
            3..8 => {
                rig.peer.run_tls();
                let level = &mut rig.peer.levels[space as usize];
                let offset = if input.one_in(2) {
                    input.below(level.flight.len() as u64) as usize
                } else {
                    level.sent
                };
                let data: Vec<_> =
                    level.flight[offset..].iter().take(input.number(11) as usize).copied().collect();
                level.sent = level.sent.max(if offset <= level.sent { offset + data.len() } else { 0 });
                self.frames = vec![Frame::Crypto(offset as u64, data)];
            }
            8 | 9 => {
                self.frames.clear();
                let ack = self.ack(space, input);
                self.frames.extend(ack);
            }
            10 if input.one_in(8) => {
                let offset = rig.peer.levels[space as usize].sent as u64 + input.number(15) * input.below(2);
                self.frames.push(Frame::Crypto(offset, input.bytes(8)));
            }
            10 if rig.peer.side.is_server() && space == Space::Data => self.frames.push(Frame::HandshakeDone),
            _ => self.frames = vec![Frame::Ping],
        }
        self.send(space, input);
    }

    /// A call of the application's.
    fn apply(&mut self, input: &mut Input<'_>) {
        let (now, quic) = (self.rig.now, &mut self.rig.connection.as_mut().unwrap().1);
        for dir in [Dir::Bi, Dir::Uni] {
            while let Some(id) = quic.accept(dir) {
                self.streams.entry(id.into()).or_default().is_readable = true;
            }
        }
        let action = input.byte();
        if action < 32 || self.streams.is_empty() {
            if let Some(id) = quic.open(input.pick(&[Dir::Bi, Dir::Uni])) {
                self.streams.entry(id.into()).or_default().is_readable = id.dir() == Dir::Bi;
            }
            return self.rig.flush();
        }
        let (&number, known) =
            self.streams.iter_mut().rev().take(1 + input.below(12) as usize).last().unwrap();
        let id = stream_id(number);
        match action {
            ..112 => {
                let bits = input.pick(&[8, 12, 16, 19]);
                known.written += self.rig.write(number, known.written, input.number(bits) as usize) as u64;
            }
            112..176 if known.is_readable => {
                let max = if input.one_in(2) { input.number(14) as usize } else { usize::MAX };
                match quic.read(id, max) {
                    Ok(Some(bytes)) => {
                        let is_right = bytes == content(number, known.read, bytes.len());
                        known.read += bytes.len() as u64;
                        assert!(
                            self.is_garbled || is_right && known.read <= known.end,
                            "{id} has wrong bytes"
                        );
                    }
                    Ok(None) => assert!(
                        self.is_garbled || known.is_stopped || known.is_final && known.read == known.end,
                        "{id} ends early"
                    ),
                    Err(error) => known.is_stopped |= error != larkwire_quic::ReadError::Blocked,
                }
            }
            176..196 => _ = quic.finish(id),
            196..202 => quic.reset(id, 9u32.into()),
            202..208 => {
                known.is_stopped = true;
                quic.stop(id, 9u32.into());
            }
            208..228 => {
                let urgency = Some(input.below(9) as u8).filter(|urgency| *urgency < 8);
                let size = input.one_in(2).then(|| input.number(20));
                let message = Class::Message { urgency, incremental: input.one_in(2), size, in_burst: false };
                let feedback = Class::Feedback { pressing: input.one_in(2) };
                let class = input.pick(&[message, message, Class::Control, feedback]);
                // An application does not turn a message into a control stream, or back.
                if known.written == 0 || class == message && !known.is_control {
                    known.is_control = class != message;
                    quic.classify(id, class);
                }
            }
            228..232 => quic.update_keys(),
            232..236 => quic.ping(),
            236..240 => quic.allow_parity(),
            240..242 => quic.pause_repair(input.one_in(2)),
            242..245 if quic.side().is_client() => quic.network_changed(now),
            245..248 => quic.set_held(input.number(17) as usize),
            248..251 => {
                quic.set_receive_limit(input.below(self.rig.config.connection_window.into()) as usize)
            }
            251..255 => quic.set_send_buffer(input.below(self.rig.config.send_buffer.into()) as usize),
            255 if input.one_in(4) => {
                quic.close(now, 1u32.into(), vec![b'x'; input.number(11) as usize].into())
            }
            _ => {}
        }
        if !input.one_in(4) {
            self.rig.flush();
        }
    }

    /// Whatever came before, a peer that answers everything must get all that was written.
    fn finish_honestly(&mut self) {
        let rig = &mut self.rig;
        if !rig.is_open() || !rig.events.contains(&Event::Connected) || rig.peer.parameters.bytes(1).is_some()
        {
            return;
        }
        rig.peer.address = rig.quic().remote_address();
        let mut frames = vec![if rig.peer.side.is_server() { Frame::HandshakeDone } else { Frame::Ping }];
        for _ in 0..200 {
            for frame in rig.frames() {
                if let Frame::PathChallenge(data) = frame {
                    frames.push(Frame::PathResponse(data));
                }
            }
            rig.peer.generation = rig.peer.engine_generation;
            frames.extend(rig.peer.ack(Space::Data));
            frames.push(Frame::Padding(100));
            if !rig.send(std::mem::take(&mut frames)) || !rig.is_open() || rig.quic().memory().unacked == 0 {
                return;
            }
            for _ in 0..1000 {
                if rig.packets.iter().any(|it| it.is_eliciting()) || !rig.step(rig.now + ms(1 << 40)) {
                    break;
                }
            }
            let timed_out = Event::ConnectionLost { reason: ConnectionError::TimedOut };
            assert!(!rig.events.contains(&timed_out), "written bytes are never sent");
            rig.wait(ms(5));
        }
    }

    fn check_memory(&mut self) {
        let Some((_, quic)) = &self.rig.connection else { return };
        let (memory, config) = (quic.memory(), self.rig.config.clone());
        assert!(memory.unread + memory.credit <= config.connection_window.max(config.receive_limit) as usize);
        assert!(memory.unacked <= config.buffer_bytes() - config.receive_bytes());
        let unread = (memory.unread / 8 * 14).min(config.receive_bytes());
        let parity = if quic.takes_parity() { PARITY_BYTES } else { 0 };
        // The record of sent packets grows by up to 2 * 184 bytes for each 256 that are held, and shrinks only when idle.
        let written: u64 = self.streams.values().map(|stream| stream.written).sum();
        let record = written.min(config.send_buffer.into()) as usize * 3 / 2;
        let bound =
            FIXED_BYTES + record + parity + unread + memory.unacked + memory.streams * STREAM_STATE_BYTES;
        let held = self.rig.weigh();
        assert!(held <= bound, "{held} bytes are held for {memory:?}");
    }
}
