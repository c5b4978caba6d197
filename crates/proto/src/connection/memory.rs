//! The bounds on a connection's memory, summed from its parts.

use super::Connection;
use super::our_streams::MAX_QUEUED_INSTRUCTIONS;
use super::receive::held_overshoot;
use crate::config::Config;
use crate::quic;

/// QUIC's and TLS's state for a connection that has been busy, as a counting allocator sees it.
const CONNECTION_STATE_BYTES: usize = 96 * 1024;

impl Connection {
    /// Whether `bytes` fit in the memory that the peer may fill with stream data, and has not. Any packet can
    /// change that.
    pub fn has_spare_receive_bytes(&mut self, bytes: usize) -> bool {
        let limit = self.config.quic.receive_bytes().checked_sub(self.held + bytes);
        limit.is_some_and(|limit| self.quic.is_unread_within(limit))
    }
}

impl Config {
    /// The most memory that one connection takes to receive: its own state and that of every stream that
    /// the peer may open, the header table, header blocks that are partial or blocked, unread bodies, and
    /// instructions that the peer will not take.
    pub fn decoder_memory_bound(&self) -> usize {
        CONNECTION_STATE_BYTES
            + quic::STREAM_STATE_BYTES * self.quic.bidi_streams as usize
            + self.headers.memory_bound()
            + self.quic.receive_bytes()
            + held_overshoot(self.headers.section_bytes)
            + MAX_QUEUED_INSTRUCTIONS
    }

    /// The most memory that one connection takes, apart from [`queued_bytes`](crate::Connection::queued_bytes).
    pub fn memory_bound(&self) -> usize {
        self.decoder_memory_bound() + self.encoder_table_bytes + self.quic.buffer_bytes()
            - self.quic.receive_bytes()
    }
}
