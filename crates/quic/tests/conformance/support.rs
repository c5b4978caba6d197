//! What the test files share.

pub(crate) use std::time::Duration;

pub(crate) use larkwire_quic::Side::{Client, Server};
pub(crate) use larkwire_quic::{
    ConnectionError, DatagramEvent, Dir, EcnCodepoint, Event, FourTuple, Side, TransportErrorCode as Code,
};

pub(crate) use crate::peer::keyholder::Packet;
pub(crate) use crate::peer::monitor::content;
pub(crate) use crate::peer::wire::Frame::{self, *};
pub(crate) use crate::peer::wire::Space::{Data, Handshake, Initial};
pub(crate) use crate::peer::wire::{self, MAX_VARINT, varints};
pub(crate) use crate::peer::{Policy, Rig, address, ms, new_id, stream, stream_id, tls};

/// The engine's.
pub(crate) const SIDES: [Side; 2] = [Server, Client];

/// Checks that a 1-RTT packet with `frames` makes the engine close with `code`.
#[track_caller]
pub(crate) fn assert_rejects(side: Side, frames: &[Frame], code: Code) {
    let mut rig = Rig::connected(side);
    rig.send(frames);
    assert_eq!(rig.close_code(), Some(code.into()), "{side:?} and {frames:?}");
}

/// With no copies and no early resends, so that what leaves is what the RFCs call for.
pub(crate) fn standard(side: Side) -> Rig {
    Rig::connected_with(side, |rig| rig.config.repair = false)
}

impl Rig {
    /// Has the engine open a stream.
    pub(crate) fn open(&mut self, dir: Dir) -> u64 {
        self.quic().open(dir).expect("a stream is allowed").into()
    }

    /// Has the engine send `len` bytes on a new stream, to a peer that acknowledges all.
    pub(crate) fn transfer(&mut self, len: usize) -> u64 {
        let (id, mut written) = (self.open(Dir::Uni), 0);
        for _ in 0..1000 {
            written += self.write(id, written as u64, len - written);
            self.round_trip();
            if written == len && self.quic().memory().unacked == 0 {
                return id;
            }
        }
        panic!("only {written} bytes were taken");
    }

    /// Has the engine send until its window is full. Nothing is acknowledged.
    pub(crate) fn fill_window(&mut self) {
        for _ in 0..4 {
            let id = self.open(Dir::Uni);
            self.write(id, 0, 200_000);
            self.wait(ms(200));
        }
    }

    pub(crate) fn read(&mut self, id: u64) -> Vec<u8> {
        let bytes = self.quic().read(stream_id(id), usize::MAX).ok().flatten().unwrap_or_default();
        self.flush();
        bytes.into()
    }

    /// How many of the frames that the engine has sent are of a kind.
    pub(crate) fn count(&self, is_kind: impl Fn(&Frame) -> bool) -> usize {
        self.packets.iter().flat_map(|packet| &packet.frames).filter(|frame| is_kind(frame)).count()
    }

    pub(crate) fn has_sent(&self, frame: &Frame) -> bool {
        self.count(|sent| sent == frame) > 0
    }

    /// The packets with a frame of a kind.
    pub(crate) fn with(&self, is_kind: impl Fn(&Frame) -> bool) -> Vec<Packet> {
        self.packets.iter().filter(|packet| packet.frames.iter().any(&is_kind)).cloned().collect()
    }

    pub(crate) fn has_acked(&self, number: u64) -> bool {
        self.count(
            |it| matches!(it, Ack { ranges, .. } if ranges.iter().any(|range| range.contains(&number))),
        ) > 0
    }

    pub(crate) fn lost(&self) -> Option<&ConnectionError> {
        self.events
            .iter()
            .find_map(|it| if let Event::ConnectionLost { reason } = it { Some(reason) } else { None })
    }

    /// Answers the last challenge that went to the peer's address, and returns its packet.
    pub(crate) fn answer_challenge(&mut self) -> Packet {
        let mut challenges = self.with(|frame| matches!(frame, PathChallenge(_))).into_iter();
        let packet = challenges.rfind(|it| it.sent.destination == self.peer.address).expect("a challenge");
        let data =
            packet.frames.iter().find_map(|it| if let PathChallenge(data) = it { Some(*data) } else { None });
        self.send([PathResponse(data.unwrap())]);
        packet
    }
}
