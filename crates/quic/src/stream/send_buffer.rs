//! What has been written to a stream, until the peer acknowledges it.
//!
//! A first transmission, a retransmission, a copy and parity all refer to ranges of this one buffer, and an
//! acknowledgement of any of them settles the range. In those ranges the stream's end counts as one more byte.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;

use crate::range_set::RangeSet;

/// Past this many chunks, neighbours that are this short together are joined, so that their handles take little.
const FEW_CHUNKS: usize = 4;
const JOINED_BYTES: usize = 512;

#[derive(Debug, Default)]
pub(crate) struct SendBuffer {
    /// The application's own chunks, each with its offset, from `acked` or a little before up to `written`.
    chunks: VecDeque<(u64, Bytes)>,
    /// Everything below this is acknowledged.
    acked: u64,
    /// What is acknowledged beyond it.
    ahead: RangeSet,
    /// Everything below this has been sent.
    pub(crate) sent: u64,
    written: u64,
    finished: bool,
}

impl SendBuffer {
    pub(crate) fn written(&self) -> u64 {
        self.written
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.finished
    }

    /// Bytes kept in memory. A chunk stays whole until its last byte is acknowledged.
    pub(crate) fn held(&self) -> u64 {
        self.chunks.front().map_or(0, |(first, _)| self.written - first)
    }

    /// Bytes that have never been sent.
    pub(crate) fn queued(&self) -> u64 {
        self.written.saturating_sub(self.sent)
    }

    /// Bytes from the first that is not acknowledged.
    pub(crate) fn unacknowledged(&self) -> u64 {
        self.written.saturating_sub(self.acked)
    }

    pub(crate) fn unsent(&self) -> Range<u64> {
        self.sent..self.written + u64::from(self.finished)
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.acked > self.written
    }

    pub(crate) fn push(&mut self, chunk: Bytes) {
        let (offset, is_many) = (self.written, self.chunks.len() >= FEW_CHUNKS);
        self.written += chunk.len() as u64;
        match self.chunks.back_mut() {
            _ if chunk.is_empty() => {}
            Some((_, last)) if is_many && last.len() + chunk.len() <= JOINED_BYTES => {
                *last = [&last[..], &chunk].concat().into();
            }
            _ => self.chunks.push_back((offset, chunk)),
        }
    }

    pub(crate) fn finish(&mut self) {
        self.finished = true;
    }

    /// Drops the data, and leaves the stream as long as what was sent of it.
    pub(crate) fn abandon(&mut self) {
        let end = self.sent.min(self.written);
        *self = Self { acked: end, sent: end, written: end, ..Self::default() };
    }

    /// The first part of `range` that is not acknowledged.
    pub(crate) fn unacked_in(&self, range: Range<u64>) -> Option<Range<u64>> {
        self.ahead.first_gap_in(range.start.max(self.acked)..range.end.min(self.unsent().end))
    }

    #[inline]
    pub(crate) fn on_acked(&mut self, range: Range<u64>) {
        if range.start > self.acked {
            return self.ahead.insert(range);
        }
        self.acked = self.ahead.absorb_into(self.acked.max(range.end));
        if self.acked >= self.written {
            // Control streams last as long as the connection, and are mostly idle.
            self.chunks = VecDeque::new();
        }
        while self.chunks.pop_front_if(|(offset, chunk)| *offset + chunk.len() as u64 <= self.acked).is_some()
        {
        }
    }

    pub(crate) fn still_holds(&self, offset: u64) -> bool {
        self.written - self.held() <= offset
    }

    /// Appends `len` bytes from `offset` on, all of which it [still holds](Self::still_holds).
    #[inline]
    pub(crate) fn copy_to(&self, mut offset: u64, len: usize, out: &mut Vec<u8>) {
        let end = offset + len as u64;
        let mut index = self.chunks.partition_point(|(start, _)| *start <= offset).saturating_sub(1);
        while offset < end {
            let (start, chunk) = &self.chunks[index];
            let part = &chunk[(offset - start) as usize..chunk.len().min((end - start) as usize)];
            out.extend_from_slice(part);
            (offset, index) = (offset + part.len() as u64, index + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chunk_is_charged_until_all_of_it_is_acknowledged() {
        let mut buffer = SendBuffer::default();
        [16_000, 16_000].into_iter().for_each(|len| buffer.push(vec![0; len].into()));
        let held = [15_999, 16_000, 31_999, 32_000].map(|end| {
            buffer.on_acked(0..end);
            buffer.held()
        });
        assert_eq!(held, [32_000, 16_000, 16_000, 0]);
    }
}
