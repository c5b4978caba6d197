//! A Reed-Solomon code over the last packets of a burst.
//!
//! Earlier losses are retransmitted while the burst is still going, and cost it nothing. A loss in the last
//! round trip costs a whole round trip more, unless parity mends it. docs/protocol.md gives the format.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};

use crate::quic::tap::frame::{Frame, PARITY, Reader, cut, frames, put_varint};

/// The widest span of packet numbers that one block covers.
pub(in crate::quic) const MAX_BLOCK_PACKETS: usize = 192;
/// A packet's frames fill several shards, so that a parity packet has room for a header beside most of a
/// packet's worth.
const SHARD_BYTES: usize = 64;
const MAX_SHARDS_PER_PACKET: usize = 24;
/// The most that a PARITY frame adds to its shards.
const HEADER_BYTES: usize = 20 + MAX_BLOCK_PACKETS / 8;
/// Packets kept through this long a pause belong to a burst that is over.
const KEEP_FOR: Duration = Duration::from_millis(500);

/// Makes PARITY frames of at most `room` bytes, enough to rebuild any `losses` of `sources`. Those are
/// packet numbers, in order, with the packets' STREAM frames.
pub(in crate::quic) fn protect(sources: &[(u64, Vec<u8>)], losses: usize, room: usize) -> Vec<Vec<u8>> {
    try_protect(sources, losses, room).unwrap_or_default()
}

fn try_protect(sources: &[(u64, Vec<u8>)], losses: usize, room: usize) -> Option<Vec<Vec<u8>>> {
    let first = sources.first()?.0;
    let width = sources.iter().map(|(_, frames)| frames.len().div_ceil(SHARD_BYTES)).max()?;
    let per_frame = (room - HEADER_BYTES) / SHARD_BYTES;
    let mut block = Block {
        first,
        members: Vec::new(),
        width,
        parity_shards: (losses * width).next_multiple_of(per_frame),
    };
    let mut encoder =
        ReedSolomonEncoder::new(sources.len() * width, block.parity_shards, SHARD_BYTES).ok()?;
    for (number, frames) in sources {
        let bit = (number - first) as usize;
        block.members.resize(bit / 8 + 1, 0);
        block.members[bit / 8] |= 1 << (bit % 8);
        shards(frames, width).try_for_each(|shard| encoder.add_original_shard(shard)).ok()?;
    }
    let encoded = encoder.encode().ok()?;
    let parity: Vec<_> = encoded.recovery_iter().collect();
    Some(parity.chunks(per_frame).enumerate().map(|(n, shards)| block.frame(n * per_frame, shards)).collect())
}

/// The receiving end: keeps recent packets' STREAM frames, and rebuilds missing ones.
#[derive(Debug, Default)]
pub(in crate::quic) struct Recovery {
    /// In order of arrival.
    kept: VecDeque<(u64, Vec<u8>)>,
    kept_at: Option<Instant>,
    /// The newest block, and its parity by index, until it is mended or found whole.
    block: Option<Block>,
    parity: Option<Vec<(usize, [u8; SHARD_BYTES])>>,
}

impl Recovery {
    /// Takes in a decrypted packet. A PARITY frame in it, which noq does not know, becomes a PING, and the
    /// STREAM frames that it lets us rebuild are put in front. noq then checks those like any others.
    ///
    /// Nothing is kept until the link has shown itself to be `lossy`.
    pub(in crate::quic) fn on_packet(
        &mut self,
        now: Instant,
        number: u64,
        payload: &mut BytesMut,
        lossy: bool,
    ) {
        if self.kept_at.take_if(|at| now - *at > KEEP_FOR).is_some() {
            *self = Self::default();
        }
        let (mut source, mut parity_frames) = (Vec::new(), Vec::new());
        for (place, frame) in frames(payload) {
            match frame {
                Frame::Stream(piece, data) if lossy => {
                    source.reserve(piece.frame_len());
                    piece.encode(data, &mut source);
                }
                Frame::Ping => source.clear(),
                Frame::Parity(body) => {
                    self.on_parity(body);
                    parity_frames.push(place);
                }
                _ => {}
            }
        }
        if !source.is_empty() {
            // Small messages trickle on between bursts, and must not keep the last one in memory.
            if source.len() > 1000 || self.kept_at.is_none() {
                self.kept_at = Some(now);
            }
            self.kept.drain(..self.kept.len().saturating_sub(MAX_BLOCK_PACKETS));
            self.kept.push_back((number, source));
        }
        cut(payload, &parity_frames);
        if !parity_frames.is_empty()
            && let Some(mut rebuilt) = self.rebuild()
        {
            rebuilt.extend_from_slice(payload);
            *payload = rebuilt;
        }
    }

    /// Ignores a malformed frame: retransmission does the same job.
    fn on_parity(&mut self, body: &[u8]) {
        let Some((block, index, shards)) = Block::read(body) else { return };
        if self.block.as_ref() != Some(&block) {
            self.parity = Some(Vec::new());
        }
        if let Some(parity) = &mut self.parity {
            let room = block.parity_shards - parity.len();
            parity.extend((index..).zip(shards.iter().copied()).take(room));
            parity.sort_by_key(|(index, _)| *index);
            parity.dedup_by_key(|(index, _)| *index);
        }
        self.block = Some(block);
    }

    fn rebuild(&mut self) -> Option<BytesMut> {
        let block = self.block.as_ref()?;
        let find = |number| self.kept.iter().find(|(kept, _)| *kept == number).map(|(_, frames)| frames);
        let sources: Vec<_> = self.parity.is_some().then(|| block.numbers().map(find).collect())?;
        let missing: Vec<_> = (0..sources.len()).filter(|&n| sources[n].is_none()).collect();
        let parity = self.parity.take_if(|parity| parity.len() >= missing.len() * block.width)?;
        missing.first()?;

        let mut decoder =
            ReedSolomonDecoder::new(sources.len() * block.width, block.parity_shards, SHARD_BYTES).ok()?;
        for (n, frames) in sources.iter().enumerate().filter_map(|(n, frames)| Some((n, (*frames)?))) {
            let mut shards = (n * block.width..).zip(shards(frames, block.width));
            shards.try_for_each(|(index, shard)| decoder.add_original_shard(index, shard)).ok()?;
        }
        parity.iter().try_for_each(|(index, shard)| decoder.add_recovery_shard(*index, shard)).ok()?;
        let decoded = decoder.decode().ok()?;

        let mut rebuilt = BytesMut::new();
        for n in missing {
            let shards =
                (n * block.width..(n + 1) * block.width).map(|index| decoded.restored_original(index));
            let source = shards.collect::<Option<Vec<_>>>()?.concat();
            for (_, frame) in frames(&source) {
                if let Frame::Stream(piece, data) = frame {
                    piece.encode(data, &mut rebuilt);
                }
            }
        }
        Some(rebuilt)
    }
}

/// Which packets a run of PARITY frames covers, and how.
#[derive(Debug, PartialEq, Eq)]
struct Block {
    first: u64,
    /// A bit for each packet number from `first` on, set if the packet is covered.
    members: Vec<u8>,
    /// Shards for each packet.
    width: usize,
    parity_shards: usize,
}

impl Block {
    fn frame(&self, index: usize, shards: &[&[u8]]) -> Vec<u8> {
        let mut body = Vec::new();
        let fields = [self.width, self.parity_shards, index, self.members.len()].map(|field| field as u64);
        [self.first].into_iter().chain(fields).for_each(|field| put_varint(field, &mut body));
        body.extend_from_slice(&self.members);
        let len = body.len() + shards.len() * SHARD_BYTES;
        let mut frame = Vec::with_capacity(len + 4);
        put_varint(PARITY, &mut frame);
        put_varint(len as u64, &mut frame);
        frame.extend_from_slice(&body);
        shards.iter().for_each(|shard| frame.extend_from_slice(shard));
        frame
    }

    /// Reads a frame's body: the block, the index of the first shard, and the shards.
    fn read(body: &[u8]) -> Option<(Self, usize, &[[u8; SHARD_BYTES]])> {
        let mut rest = Reader(body);
        let first = rest.varint()?;
        let mut at_most =
            |limit: usize| rest.varint().filter(|&field| field <= limit as u64).map(|field| field as usize);
        let width = at_most(MAX_SHARDS_PER_PACKET)?;
        let parity_shards = at_most(MAX_BLOCK_PACKETS / 2 * MAX_SHARDS_PER_PACKET)?;
        let index = at_most(parity_shards)?;
        let members = rest.counted().filter(|members| members.len() <= MAX_BLOCK_PACKETS / 8)?.to_vec();
        Some((Self { first, members, width, parity_shards }, index, rest.0.as_chunks().0))
    }

    fn numbers(&self) -> impl Iterator<Item = u64> {
        let bits = (0..self.members.len() * 8).filter(|bit| self.members[bit / 8] >> (bit % 8) & 1 == 1);
        bits.map(|bit| self.first + bit as u64)
    }
}

/// `frames` cut into `width` shards, and filled up with zeros, which read as PADDING frames.
fn shards(frames: &[u8], width: usize) -> impl Iterator<Item = [u8; SHARD_BYTES]> {
    frames.chunks(SHARD_BYTES).chain(std::iter::repeat(&[][..])).take(width).map(|part| {
        let mut shard = [0; SHARD_BYTES];
        shard[..part.len()].copy_from_slice(part);
        shard
    })
}
