//! A Reed-Solomon code over the last packets of a burst.
//!
//! Earlier losses are retransmitted while the burst is still going, and cost it nothing. A loss in the last
//! round trip costs a whole round trip more, unless parity mends it. docs/reference/protocol.md gives the format.
//!
//! Each packet is a *row* of shards, and each *column* is a code of its own. A PARITY frame needs a header,
//! so it holds a little less than a row, and the next frame goes on where it stopped.

mod code;

use std::collections::{BTreeMap, VecDeque};

use self::code::{Points, SHARD_BYTES, Shard, Subsets};
use crate::coding::{Reader, put_varint};
use crate::frame::{PARITY, StreamRange};
use crate::prefetch::prefetch;
use crate::time::{Span, Time};

/// The widest span of packet numbers that one block covers.
pub(crate) const MAX_BLOCK_PACKETS: usize = 192;
/// The code's points that are left for rows of parity.
const MAX_PARITY_ROWS: usize = 256 - MAX_BLOCK_PACKETS;
const MAX_WIDTH: usize = 24;
/// The most that a PARITY frame adds to its shards.
const HEADER_BYTES: usize = 18 + MAX_BLOCK_PACKETS / 8;
/// Packets kept through this long a pause belong to a burst that is over.
const KEEP_FOR: Span = Span::from_millis(500);

/// Makes PARITY frames of at most `room` bytes, enough to rebuild any `losses` of `sources`. Those are
/// packet numbers, in order, with the packets' STREAM frames.
pub(crate) fn protect(sources: &[(u64, Vec<u8>)], losses: usize, room: usize) -> Vec<Vec<u8>> {
    let Some(block) = Block::covering(sources) else { return Vec::new() };
    let per_frame = (room - HEADER_BYTES) / SHARD_BYTES;
    let count = (losses * block.width).next_multiple_of(per_frame).min(block.most_parity());
    let points = Points::new(&block.points().collect::<Vec<_>>());
    let rows: Vec<_> =
        (0..count).step_by(block.width).map(|index| points.weights_at(block.parity_point(index))).collect();

    let (mut parity, mut known) = (vec![[0; SHARD_BYTES]; count], Subsets::default());
    for column in 0..block.width {
        // A column takes one line from each of many packets, which the processor cannot foresee.
        sources
            .iter()
            .filter_map(|(_, frames)| frames.get((column + 2) * SHARD_BYTES - 1))
            .for_each(prefetch);
        known.load(sources.len(), |at| shard(&sources[at].1, column));
        for (shard, weights) in parity.iter_mut().skip(column).step_by(block.width).zip(&rows) {
            *shard = known.weigh(weights);
        }
    }
    parity.chunks(per_frame).enumerate().map(|(n, shards)| block.frame(n * per_frame, shards)).collect()
}

/// The receiving end: keeps recent packets' STREAM frames, and rebuilds missing ones.
#[derive(Debug, Default)]
pub(crate) struct Decoder {
    /// The source of the packet that is being read.
    source: Vec<u8>,
    /// In order of arrival.
    kept: VecDeque<(u64, Vec<u8>)>,
    kept_at: Option<Time>,
    /// The newest block, and its parity by index, until it is mended or found whole.
    block: Option<Block>,
    parity: Option<BTreeMap<usize, Shard>>,
    /// The packet that is being read has added to that parity.
    has_new_parity: bool,
}

impl Decoder {
    pub(crate) fn on_stream(&mut self, range: StreamRange, data: &[u8]) {
        // No block reaches past the widest row, and a datagram can be forty times as long.
        let room = (MAX_WIDTH * SHARD_BYTES).saturating_sub(self.source.len());
        if room > 0 {
            let kept = &data[..data.len().min(room)];
            self.source.reserve_exact(range.frame_len() - (data.len() - kept.len()));
            range.put_header(true, &mut self.source);
            self.source.extend_from_slice(kept);
        }
    }

    /// The STREAM frames before a PING are copies, which parity does not cover.
    pub(crate) fn on_ping(&mut self) {
        self.source.clear();
    }

    /// Packet `number` has been read. Returns the frames that it lets us rebuild, which are to be checked and
    /// processed like any others, if they are STREAM frames.
    pub(crate) fn on_packet(&mut self, now: Time, number: u64) -> Option<Vec<Vec<u8>>> {
        if self.kept_at.take_if(|at| now - *at > KEEP_FOR).is_some() {
            self.kept = VecDeque::new();
        }
        if !self.source.is_empty() {
            // Small messages trickle on between bursts, and must not keep the last one in memory.
            if self.source.len() > 1000 || self.kept_at.is_none() {
                self.kept_at = Some(now);
            }
            let oldest = if self.kept.len() > MAX_BLOCK_PACKETS { self.kept.pop_front() } else { None };
            let mut spare = oldest.unwrap_or_default().1;
            spare.clear();
            self.kept.push_back((number, std::mem::replace(&mut self.source, spare)));
        }
        std::mem::take(&mut self.has_new_parity).then(|| self.rebuild())?
    }

    /// Ignores a malformed frame: retransmission does the same job.
    pub(crate) fn on_parity(&mut self, body: &[u8]) {
        let Some((block, index, shards)) = Block::read(body) else { return };
        if self.block.as_ref() != Some(&block) {
            self.parity = Some(BTreeMap::new());
        }
        if let Some(parity) = &mut self.parity {
            parity.extend((index..).zip(shards.iter().copied()));
        }
        (self.block, self.has_new_parity) = (Some(block), true);
    }

    fn rebuild(&mut self) -> Option<Vec<Vec<u8>>> {
        let (block, parity) = self.block.as_ref().zip(self.parity.as_ref())?;
        let mut kept = [None; MAX_BLOCK_PACKETS];
        for (number, frames) in &self.kept {
            let point =
                number.checked_sub(block.first).and_then(|point| kept.get_mut(usize::try_from(point).ok()?));
            point.into_iter().for_each(|slot| *slot = Some(&frames[..]));
        }
        let (mut present, mut missing) = (Vec::new(), Vec::new());
        for point in block.points() {
            match kept[usize::from(point)] {
                Some(frames) => present.push((point, frames)),
                None => missing.push(point),
            }
        }
        if parity.len() < missing.len() * block.width {
            return None;
        }
        let sources = block.mend(&present, &missing, parity)?;
        self.parity = None;
        Some(sources)
    }
}

/// Which packets a run of PARITY frames covers, and how.
#[derive(Debug, PartialEq, Eq)]
struct Block {
    first: u64,
    /// A bit for each packet number from `first` on, set if the packet is covered.
    members: Vec<u8>,
    /// Shards in a row, from 1 to [`MAX_WIDTH`].
    width: usize,
}

impl Block {
    fn covering(sources: &[(u64, Vec<u8>)]) -> Option<Self> {
        let first = sources.first()?.0;
        let width = sources.iter().map(|(_, frames)| frames.len().div_ceil(SHARD_BYTES)).max()?;
        let mut members = Vec::new();
        for (number, _) in sources {
            let bit = (number - first) as usize;
            members.resize(bit / 8 + 1, 0);
            members[bit / 8] |= 1 << (bit % 8);
        }
        Some(Self { first, members, width }).filter(Self::is_in_range)
    }

    fn frame(&self, index: usize, shards: &[Shard]) -> Vec<u8> {
        let mut body = Vec::new();
        let fields = [self.width, index, self.members.len()].map(|field| field as u64);
        [self.first].into_iter().chain(fields).for_each(|field| put_varint(field, &mut body));
        body.extend_from_slice(&self.members);
        let len = body.len() + shards.len() * SHARD_BYTES;
        let mut frame = Vec::with_capacity(len + 4);
        put_varint(PARITY, &mut frame);
        put_varint(len as u64, &mut frame);
        frame.extend_from_slice(&body);
        frame.extend_from_slice(shards.as_flattened());
        frame
    }

    /// Reads a frame's body: the block, the index of the first shard, and the shards.
    fn read(body: &[u8]) -> Option<(Self, usize, &[Shard])> {
        let mut rest = Reader(body);
        let first = rest.varint()?;
        let (width, index) = (rest.varint()?.try_into().ok()?, usize::try_from(rest.varint()?).ok()?);
        let block =
            Some(Self { first, members: rest.counted()?.to_vec(), width }).filter(Self::is_in_range)?;
        let (shards, []) = rest.0.as_chunks() else { return None };
        (shards.len() <= block.most_parity().checked_sub(index)?).then_some((block, index, shards))
    }

    /// The sources at the `missing` points, once every column has as many shards of `parity`.
    fn mend(
        &self,
        present: &[(u8, &[u8])],
        missing: &[u8],
        parity: &BTreeMap<usize, Shard>,
    ) -> Option<Vec<Vec<u8>>> {
        let mut columns = vec![Vec::new(); self.width];
        for (&index, shard) in parity {
            columns[index % self.width].push((self.parity_point(index), shard));
        }
        if columns.iter().any(|stand_ins| stand_ins.len() < missing.len()) {
            return None;
        }
        let mut sources: Vec<_> =
            missing.iter().map(|_| Vec::with_capacity(self.width * SHARD_BYTES)).collect();
        // Neighbouring columns mostly have the same rows, and so share their weights.
        let (mut weighed, mut weights, mut known) = (Vec::new(), Vec::new(), Subsets::default());
        for (column, stand_ins) in columns.iter().enumerate().filter(|_| !missing.is_empty()) {
            let rows = stand_ins[..missing.len()].iter().map(|(point, _)| *point);
            if !rows.clone().eq(weighed.iter().copied()) {
                weighed = rows.clone().collect();
                let basis =
                    Points::new(&present.iter().map(|(point, _)| *point).chain(rows).collect::<Vec<_>>());
                weights = missing.iter().map(|&point| basis.weights_at(point)).collect();
            }
            known.load(present.len() + missing.len(), |at| match present.get(at) {
                Some((_, frames)) => shard(frames, column),
                None => *stand_ins[at - present.len()].1,
            });
            for (source, weights) in sources.iter_mut().zip(&weights) {
                source.extend_from_slice(&known.weigh(weights));
            }
        }
        Some(sources)
    }

    fn is_in_range(&self) -> bool {
        (1..=MAX_WIDTH).contains(&self.width) && self.members.len() <= MAX_BLOCK_PACKETS / 8
    }

    fn most_parity(&self) -> usize {
        MAX_PARITY_ROWS * self.width
    }

    /// Each member's point, which is its distance from `first`.
    fn points(&self) -> impl Iterator<Item = u8> {
        let bits = (0..self.members.len() * 8).filter(|bit| self.members[bit / 8] >> (bit % 8) & 1 == 1);
        bits.map(|bit| bit as u8)
    }

    fn parity_point(&self, index: usize) -> u8 {
        (MAX_BLOCK_PACKETS + index / self.width) as u8
    }
}

/// One column of `frames`, filled up with zeros, which read as PADDING frames.
fn shard(frames: &[u8], column: usize) -> Shard {
    let rest = frames.get(column * SHARD_BYTES..).unwrap_or_default();
    rest.first_chunk().copied().unwrap_or_else(|| {
        let mut shard = [0; SHARD_BYTES];
        shard[..rest.len()].copy_from_slice(rest);
        shard
    })
}

#[cfg(test)]
mod tests;
