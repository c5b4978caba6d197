//! What is remembered of a frame until it is acknowledged (RFC 9000 section 13.3).
//!
//! Only the subject is kept. The data stays in its send buffer, and a limit is read anew each time it is sent.

use std::collections::VecDeque;

use super::{PathControl, StreamRange};
use crate::path_id::PathId;
use crate::scheduler::Care;
use crate::stream_id::{Dir, StreamId};

#[derive(Debug, Clone, Copy)]
pub(crate) struct SentFrame {
    pub(crate) content: Content,
    pub(crate) role: Role,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Content {
    Stream(StreamRange),
    StreamControl(StreamControl),
    Control(Control),
    Crypto {
        offset: u64,
        len: u16,
    },
    /// A PING that repair repeats until one is acknowledged.
    Ping,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    First(Care),
    Retransmission(Care),
    /// Another frame answers for the same content, so losing this one changes nothing.
    Copy,
}

/// A frame about streams or their credit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum StreamControl {
    MaxData,
    MaxStreamData(StreamId),
    MaxStreams(Dir),
    ResetStream(StreamId),
    StopSending(StreamId),
    DataBlocked,
    StreamDataBlocked(StreamId),
    StreamsBlocked(Dir),
}

/// A frame about the connection itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Control {
    HandshakeDone,
    NewToken,
    AckFrequency,
    Striping,
    NewConnectionId(PathId, u64),
    RetireConnectionId(PathId, u64),
    Path(PathControl),
}

impl Control {
    /// A PATH_NEW_CONNECTION_ID frame at its longest. Only NEW_TOKEN can be longer.
    pub(crate) const MAX_BYTES: usize = 80;

    pub(crate) fn most_bytes(self, token_bytes: usize) -> usize {
        if self == Self::NewToken { 1 + 2 + token_bytes } else { Self::MAX_BYTES }
    }
}

/// Frames that wait to be sent. Each waits once at the most, so the state that they speak of bounds their number.
#[derive(Debug)]
pub(crate) struct Pending<T>(VecDeque<T>);

impl<T> Default for Pending<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T: PartialEq> Pending<T> {
    pub(crate) fn shrink_to_fit(&mut self) {
        self.0.shrink_to_fit();
    }

    pub(crate) fn push(&mut self, frame: T) {
        if !self.0.contains(&frame) {
            self.0.push_back(frame);
        }
    }

    pub(crate) fn remove(&mut self, frame: &T) {
        self.0.retain(|waiting| waiting != frame);
    }

    pub(crate) fn retain(&mut self, is_wanted: impl FnMut(&T) -> bool) {
        self.0.retain(is_wanted);
    }

    pub(crate) fn pop(&mut self) -> Option<T> {
        let frame = self.0.pop_front();
        if self.0.is_empty() {
            self.0.shrink_to(4);
        }
        frame
    }

    pub(crate) fn pop_if(&mut self, is_wanted: impl FnOnce(&T) -> bool) -> Option<T> {
        if is_wanted(self.0.front()?) { self.pop() } else { None }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
