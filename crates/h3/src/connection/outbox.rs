//! Bytes that a stream has taken from the application but QUIC has no room for yet.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::quic::{Quic, StreamId};

/// A tail up to this size is copied, so that it does not keep its whole chunk in memory while it waits. The edge reads
/// no longer chunks.
const SHORT_TAIL_BYTES: usize = 64 * 1024;

/// The unwritten tail of a stream. It is empty, and takes no memory, unless flow control is holding it up.
#[derive(Debug, Default)]
pub(super) struct Outbox(VecDeque<Bytes>);

impl Outbox {
    /// Writes `chunks` behind what is waiting, and keeps what does not fit. Says whether any byte went out.
    pub(super) fn send(&mut self, quic: &mut Quic, id: StreamId, mut chunks: &mut [Bytes]) -> bool {
        let progress = self.0.is_empty() && write(quic, id, &mut chunks);
        self.0.extend(chunks.iter_mut().map(std::mem::take).filter(|chunk| !chunk.is_empty()));
        progress
    }

    /// Writes what is waiting, as far as it fits. Says whether any byte went out.
    pub(super) fn flush(&mut self, quic: &mut Quic, id: StreamId) -> bool {
        let mut chunks = self.0.make_contiguous();
        let progress = write(quic, id, &mut chunks);
        let left = chunks.len();
        self.0.drain(..self.0.len() - left);
        progress
    }

    /// Keeps a chunk for a stream that is not open yet.
    pub(super) fn push(&mut self, chunk: Bytes) {
        self.0.push_back(chunk);
    }

    /// Drops the chunks that lie within the last `most` bytes, and says how long they were.
    pub(super) fn drop_last(&mut self, most: u64) -> u64 {
        let mut dropped = 0;
        while let Some(chunk) = self.0.pop_back_if(|chunk| dropped + chunk.len() as u64 <= most) {
            dropped += chunk.len() as u64;
        }
        dropped
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn len(&self) -> usize {
        self.0.iter().map(Bytes::len).sum()
    }

    /// The memory that the waiting chunks take, with their handles.
    pub(super) fn memory_bytes(&self) -> usize {
        self.len() + self.0.capacity() * size_of::<Bytes>()
    }
}

/// Writes until QUIC refuses, since only a refusal makes it report when there is room again.
///
/// A stream that the peer has stopped refuses too. QUIC reports that as an event of its own.
fn write(quic: &mut Quic, id: StreamId, chunks: &mut &mut [Bytes]) -> bool {
    let mut progress = false;
    while !chunks.is_empty() && quic.write(id, chunks).is_ok() {
        progress = true;
    }
    if let Some(tail) = chunks.first_mut().filter(|tail| progress && tail.len() <= SHORT_TAIL_BYTES) {
        *tail = Bytes::copy_from_slice(tail);
    }
    progress
}
