//! The open streams of a connection, by ID.

use std::cell::Cell;

use super::receive::RecvStream;
use super::send::SendStream;
use crate::prefetch::prefetch;
use crate::stream_id::StreamId;
use crate::time::Time;

/// Each half is dropped once it is over, and the stream with the last. Most streams have only one for most of their lives.
#[derive(Debug)]
pub(super) struct Stream {
    pub(super) send: Option<Box<SendStream>>,
    pub(super) recv: Option<Box<RecvStream>>,
    /// When the peer last acknowledged some of it. That outlives the sending half, since the wait for an answer begins then.
    pub(super) acked_at: Time,
}

/// Sorted, as streams open in order. Unlike a hash table it has no worst case for the peer to aim at.
#[derive(Debug, Default)]
pub(super) struct Table {
    streams: Vec<(StreamId, Stream)>,
    /// Where the last search ended. Most searches are for the same stream again.
    hint: Cell<usize>,
}

impl Table {
    pub(super) fn len(&self) -> usize {
        self.streams.len()
    }

    pub(super) fn prefetch(&self) {
        prefetch(&self.streams[..self.streams.len().min(32)]);
    }

    pub(super) fn insert(&mut self, id: StreamId, stream: Stream) {
        let at = self.find(id).unwrap_or_else(|at| at);
        self.hint.set(at);
        self.streams.insert(at, (id, stream));
    }

    /// Removes a stream if both of its halves are over, and says whether it did.
    pub(super) fn remove_if_over(&mut self, id: StreamId) -> bool {
        let is_over = |&at: &usize| self.streams[at].1.send.is_none() && self.streams[at].1.recv.is_none();
        self.find(id).ok().filter(is_over).map(|at| self.streams.remove(at)).is_some()
    }

    #[inline]
    pub(super) fn get(&self, id: StreamId) -> Option<&Stream> {
        Some(&self.streams[self.find(id).ok()?].1)
    }

    #[inline]
    pub(super) fn get_mut(&mut self, id: StreamId) -> Option<&mut Stream> {
        let at = self.find(id).ok()?;
        Some(&mut self.streams[at].1)
    }

    #[inline]
    pub(super) fn send(&self, id: StreamId) -> Option<&SendStream> {
        self.get(id)?.send.as_deref()
    }

    #[inline]
    pub(super) fn send_mut(&mut self, id: StreamId) -> Option<&mut SendStream> {
        self.get_mut(id)?.send.as_deref_mut()
    }

    #[inline]
    pub(super) fn recv_mut(&mut self, id: StreamId) -> Option<&mut RecvStream> {
        self.get_mut(id)?.recv.as_deref_mut()
    }

    pub(super) fn shrink(&mut self) {
        if self.streams.capacity() > 4 * self.streams.len().max(4) {
            self.streams.shrink_to(16);
        }
    }

    pub(super) fn rest(&mut self) {
        self.streams.shrink_to_fit();
        for send in self.streams.iter_mut().filter_map(|(_, stream)| stream.send.as_mut()) {
            send.lost.rest();
        }
    }

    #[inline]
    fn find(&self, id: StreamId) -> Result<usize, usize> {
        if self.streams.get(self.hint.get()).is_some_and(|(hinted, _)| *hinted == id) {
            return Ok(self.hint.get());
        }
        self.streams.binary_search_by_key(&id, |(id, _)| *id).inspect(|at| self.hint.set(*at))
    }
}
