//! Puts a stream's bytes back in order (RFC 9000 section 2.2).
//!
//! Each byte goes straight to its place in one buffer, which runs from the first unread byte to the last that has
//! arrived. Flow control counts just that stretch, so duplicates, overlaps and tiny fragments cost no memory.

use bytes::Bytes;

use crate::range_set::RangeSet;

/// Bytes that were read may stay in the buffer up to this many, and a quarter of what is unread.
const SLACK_BYTES: usize = 64;
/// A stream may have this many gaps, and one more for so many bytes. Loss makes far fewer.
const FREE_GAPS: usize = 8;
const BYTES_PER_GAP: usize = 512;

/// The most memory that `unread` bytes take: a quarter more that is read, a quarter of that as room to grow, and
/// the list of gaps.
pub(super) fn assembler_bytes(unread: usize) -> usize {
    unread / 8 * 14
}

#[derive(Debug, Default)]
pub(crate) struct Assembler {
    buffer: Vec<u8>,
    /// Where in the buffer the first unread byte is, and its offset in the stream.
    start: usize,
    read: u64,
    /// Everything below this offset has arrived.
    contiguous: u64,
    /// What has arrived beyond it.
    ahead: RangeSet,
}

/// The data would make one gap too many. Its packet must go unacknowledged, so that it is sent again.
#[derive(Debug)]
pub(crate) struct TooFragmented;

impl Assembler {
    pub(crate) fn read_offset(&self) -> u64 {
        self.read
    }

    pub(crate) fn contiguous(&self) -> u64 {
        self.contiguous
    }

    pub(crate) fn has_gaps(&self) -> bool {
        !self.ahead.is_empty()
    }

    /// The caller bounds how far `offset` is ahead of what has been read.
    #[inline]
    pub(crate) fn insert(&mut self, offset: u64, data: &[u8]) -> Result<(), TooFragmented> {
        let end = offset + data.len() as u64;
        if end <= self.contiguous || data.is_empty() {
            return Ok(());
        }
        let offset = offset.max(self.contiguous);
        let data = &data[data.len() - (end - offset) as usize..];
        let at = self.start + (offset - self.read) as usize;
        let len = self.buffer.len().max(at + data.len());
        if offset == self.contiguous {
            self.contiguous = self.ahead.absorb_into(end);
        } else if self.ahead.len() < FREE_GAPS + (len - self.start) / BYTES_PER_GAP
            || !self.ahead.is_apart_from(&(offset..end))
        {
            self.ahead.insert(offset..end);
        } else {
            return Err(TooFragmented);
        }
        if len > self.buffer.capacity() {
            self.buffer.reserve_exact(len.max(self.buffer.len() / 4 * 5) - self.buffer.len());
        }
        self.buffer.resize(self.buffer.len().max(at), 0);
        let (over, beyond) = data.split_at(data.len().min(self.buffer.len() - at));
        self.buffer[at..at + over.len()].copy_from_slice(over);
        self.buffer.extend_from_slice(beyond);
        Ok(())
    }

    /// The bytes that can be read.
    #[inline]
    pub(crate) fn peek(&self) -> &[u8] {
        &self.buffer[self.start..][..(self.contiguous - self.read) as usize]
    }

    /// Takes the first `len` bytes of [`Self::peek`]. If that is all that is held, nothing is copied.
    pub(crate) fn take(&mut self, len: usize) -> Bytes {
        if self.start + len < self.buffer.len() {
            let bytes = Bytes::copy_from_slice(&self.peek()[..len]);
            self.consume(len);
            return bytes;
        }
        self.read += len as u64;
        let mut bytes = Bytes::from(std::mem::take(&mut self.buffer));
        bytes::Buf::advance(&mut bytes, std::mem::take(&mut self.start));
        bytes
    }

    /// Drops the first `len` bytes of [`Self::peek`].
    #[inline]
    pub(crate) fn consume(&mut self, len: usize) {
        (self.start, self.read) = (self.start + len, self.read + len as u64);
        let unread = self.buffer.len() - self.start;
        if unread == 0 || self.start > SLACK_BYTES + unread / 4 {
            self.buffer = self.buffer[std::mem::take(&mut self.start)..].to_vec();
        }
    }
}
