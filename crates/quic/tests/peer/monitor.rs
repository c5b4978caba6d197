//! The rules for senders, checked on every packet that the engine sends in any test or fuzzing run.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::LazyLock;

use super::keyholder::{Draft, Packet, Peer};
use super::wire::{Frame, Space};

/// The bytes that both ends write: a stream's byte depends only on its ID and offset.
pub(crate) fn content(id: u64, offset: u64, len: usize) -> &'static [u8] {
    const PERIOD: u64 = 65521;
    static BYTES: LazyLock<Vec<u8>> = LazyLock::new(|| {
        (0..1 << 21)
            .map(|at| ((at % PERIOD).pow(2).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8)
            .collect()
    });
    &BYTES[((id % PERIOD * 977 + offset % PERIOD) % PERIOD) as usize..][..len]
}

/// What the engine has sent of one stream.
#[derive(Debug, Default)]
pub(crate) struct Sent {
    pub(crate) end: u64,
    pub(crate) is_final: bool,
    reset: Option<Frame>,
}

/// The highest limits that one end has sent in frames.
#[derive(Debug, Default)]
pub(crate) struct Credit {
    pub(crate) data: u64,
    pub(crate) stream_data: BTreeMap<u64, u64>,
    pub(crate) streams: [u64; 2],
}

#[derive(Default)]
pub(crate) struct Monitor {
    /// By address: bytes from it, and bytes to it.
    pub(crate) traffic: BTreeMap<SocketAddr, (usize, usize)>,
    /// The addresses that the engine can have had proof of.
    pub(crate) proven: BTreeSet<SocketAddr>,
    /// Where the handshake came from.
    pub(crate) first_address: Option<SocketAddr>,
    pub(crate) challenges: BTreeMap<[u8; 8], SocketAddr>,
    pub(crate) streams: BTreeMap<u64, Sent>,
    pub(crate) from_peer: Credit,
    pub(crate) from_engine: Credit,
    /// The engine's connection IDs after its first, and the reset token of each.
    pub(crate) ids: BTreeMap<u64, (Vec<u8>, [u8; 16])>,
    /// The same for further paths, by path and sequence number, and the peer's packets there.
    pub(crate) path_ids: BTreeMap<(u64, u64), Vec<u8>>,
    path_numbers: BTreeSet<(u64, u64)>,
    /// The highest path ID that the peer has allowed in a frame.
    max_path: u64,
    /// By space: the peer's packet numbers.
    numbers: [BTreeSet<u64>; 3],
    /// By space: the highest number that the peer has acknowledged.
    acked: [Option<u64>; 3],
    has_sent_handshake: bool,
    has_closed: bool,
}

impl Credit {
    fn on_frame(&mut self, frame: &Frame) {
        let (held, limit) = match *frame {
            Frame::MaxData(limit) => (&mut self.data, limit),
            Frame::MaxStreamData(id, limit) => (self.stream_data.entry(id).or_default(), limit),
            Frame::MaxStreams(dir, limit) => (&mut self.streams[dir as usize], limit),
            _ => return,
        };
        *held = limit.max(*held);
    }
}

impl Monitor {
    /// The peer has sealed a packet. The engine may believe it from now on, though it need not.
    pub(crate) fn on_sealed(&mut self, draft: &Draft, frames: &[Frame]) {
        match draft.path {
            0 => self.numbers[draft.space as usize].insert(draft.number),
            path => self.path_numbers.insert((path, draft.number)),
        };
        if draft.space == Space::Handshake {
            self.proven.extend(self.first_address);
        }
        for frame in frames {
            self.from_peer.on_frame(frame);
            match if let Frame::OnPath(0, plain) = frame { plain } else { frame } {
                Frame::MaxPathId(path) => self.max_path = self.max_path.max(*path),
                Frame::PathResponse(data) => self.proven.extend(self.challenges.get(data)),
                Frame::Ack { ranges, .. } => {
                    let acked = &mut self.acked[draft.space as usize];
                    *acked = Some(*ranges[0].end()).max(*acked);
                }
                _ => {}
            }
        }
    }

    /// RFC 9000 section 8.
    pub(crate) fn on_bytes_sent(&mut self, to: SocketAddr, len: usize) {
        let to = SocketAddr::new(to.ip(), to.port());
        let (received, sent) = self.traffic.entry(to).or_default();
        *sent += len;
        assert!(
            *sent <= 3 * *received || self.proven.contains(&to),
            "{sent} bytes for {received} went to {to}"
        );
    }

    /// `packets` are those of one datagram that the peer could open.
    pub(crate) fn on_datagram(&mut self, peer: &Peer, packets: &[Packet]) {
        for packet in packets {
            let size = packet.sent.size;
            assert!(
                size as u64 <= peer.parameters.get(3).unwrap_or(1500).max(1200),
                "a datagram is too long"
            );
            assert_eq!(packet.destination, packets[0].destination, "one datagram is for two IDs");
            let is_closing =
                packet.frames.iter().any(|it| matches!(it, Frame::Close(..) | Frame::ApplicationClose(..)));
            assert!(is_closing || !self.has_closed, "{packet:?} follows CONNECTION_CLOSE");
            self.has_closed = is_closing;
            self.check_header(peer, packet);
            packet.frames.iter().for_each(|frame| self.check_frame(peer, packet, frame));
        }
    }

    fn check_header(&mut self, peer: &Peer, packet: &Packet) {
        let Packet { space, first, .. } = *packet;
        assert!(first & 0x40 != 0, "the fixed bit is clear");
        assert!(first & if space == Space::Data { 0x38 } else { 0x0c } == 0, "a reserved or spin bit is set");
        assert!(
            space != Space::Data || usize::from(first >> 2 & 1) == packet.generation % 2,
            "the wrong key phase"
        );
        assert!(!packet.frames.is_empty(), "a packet has no frames");
        let unacked =
            self.acked[space as usize].map_or(packet.number + 1, |it| packet.number.saturating_sub(it));
        assert!(
            packet.path > 0 || 2 * unacked < 1 << (8 * ((first & 3) + 1)),
            "a packet number is too short"
        );
        if space == Space::Initial {
            let engine_is_client = peer.side.is_server();
            assert!(
                packet.sent.size >= 1200 || !(engine_is_client || packet.is_eliciting()),
                "a short Initial"
            );
            assert!(engine_is_client || packet.token.is_empty(), "a server's Initial has a token");
            assert!(
                !engine_is_client || !self.has_sent_handshake || self.has_closed,
                "Initial follows Handshake"
            );
        }
        self.has_sent_handshake |= space == Space::Handshake;
    }

    fn check_frame(&mut self, peer: &Peer, packet: &Packet, frame: &Frame) {
        use Frame::{Ack, Close, Crypto, Padding, Ping};
        let is_basic = matches!(frame, Padding(_) | Ping | Ack { .. } | Crypto(..) | Close(..));
        assert!(is_basic || packet.space == Space::Data, "{frame:?} is out of place");
        self.from_engine.on_frame(frame);
        match frame {
            Frame::Raw(bytes) => panic!("a frame is malformed: {bytes:x?}"),
            Ack { ranges, .. } => {
                let numbers = &self.numbers[packet.space as usize];
                for range in ranges {
                    let sent = numbers.range(range.clone()).count() as u64;
                    assert_eq!(
                        sent,
                        range.end() - range.start() + 1,
                        "{range:?} is acknowledged, and was not sent"
                    );
                }
            }
            Frame::Stream { id, offset, data, fin } => {
                assert!(data == content(*id, *offset, data.len()), "stream {id} has wrong bytes at {offset}");
                assert!(
                    self.extend(peer, *id, offset + data.len() as u64, *fin).reset.is_none(),
                    "data after a reset"
                );
            }
            Frame::StreamDataBlocked(id, _) => assert!(self.extend(peer, *id, 0, false).reset.is_none()),
            Frame::ResetStream(id, _, size) => {
                assert_eq!(self.extend(peer, *id, *size, true).reset.get_or_insert(frame.clone()), frame);
            }
            Frame::NewConnectionId { sequence, id, token, .. } => {
                let is_unique =
                    |(other, it): (&u64, &(Vec<u8>, _))| other == sequence || it.0 != *id && it.1 != *token;
                assert!(self.ids.iter().all(is_unique), "an ID or its token is issued twice");
                assert_eq!(*self.ids.entry(*sequence).or_insert((id.clone(), *token)), (id.clone(), *token));
            }
            Frame::PathChallenge(data) => {
                let to = SocketAddr::new(packet.sent.destination.ip(), packet.sent.destination.port());
                assert!(self.challenges.insert(*data, to).is_none(), "a challenge is repeated");
            }
            Frame::OnPath(path, plain) => {
                self.check_path(peer, *path);
                match &**plain {
                    Ack { ranges, .. } => {
                        assert!(
                            ranges
                                .iter()
                                .cloned()
                                .flatten()
                                .all(|it| self.path_numbers.contains(&(*path, it)))
                        )
                    }
                    Frame::NewConnectionId { sequence, id, .. } => {
                        assert_eq!(self.path_ids.entry((*path, *sequence)).or_insert(id.clone()), id)
                    }
                    _ => {}
                }
            }
            Frame::PathAbandon(path, _) | Frame::PathBackup(path, _) | Frame::PathAvailable(path, _) => {
                self.check_path(peer, *path)
            }
            Frame::MaxPathId(_) => self.check_path(peer, 0),
            Frame::NewToken(token) => assert!(peer.side.is_client() && !token.is_empty()),
            Frame::HandshakeDone => assert!(peer.side.is_client() && peer.levels[1].sent > 0),
            Frame::ImmediateAck | Frame::AckFrequency(_) => {
                assert!(peer.parameters.get(0xff04_de1b).is_some())
            }
            Frame::Timestamp(_) => assert_eq!(peer.parameters.get(0x4c57_0010), Some(1)),
            _ => {}
        }
    }

    /// RFC 10069 sections 2 and 4.
    fn check_path(&self, peer: &Peer, path: u64) {
        let first = peer.parameters.get(0x3e).expect("a multipath frame went to a peer that takes none");
        assert!(path <= first.max(self.max_path), "path {path} is over the peer's limit");
    }

    /// The engine has used a stream up to `end` (RFC 9000 section 4).
    fn extend(&mut self, peer: &Peer, id: u64, end: u64, is_final: bool) -> &mut Sent {
        let first = |id| peer.parameters.get(id).unwrap_or(0);
        let (is_peers, dir) = (id & 1 == peer.side as u64, id >> 1 & 1);
        assert!(!is_peers || dir == 0, "stream {id} is written against its direction");
        assert!(
            is_peers || id / 4 < first(8 + dir).max(self.from_peer.streams[dir as usize]),
            "too many streams"
        );
        let limit = self.from_peer.stream_data.get(&id).copied().unwrap_or(0);
        assert!(end <= limit.max(first(if is_peers { 5 } else { 6 + dir })), "stream {id} is past its limit");
        let others: u64 = self.streams.iter().filter(|(other, _)| **other != id).map(|(_, it)| it.end).sum();
        assert!(others + end <= first(4).max(self.from_peer.data), "the connection is past its limit");
        let sent = self.streams.entry(id).or_default();
        assert!(
            (!sent.is_final || end <= sent.end) && (!is_final || end >= sent.end),
            "stream {id} has two sizes"
        );
        (sent.end, sent.is_final) = (sent.end.max(end), sent.is_final || is_final);
        sent
    }
}
