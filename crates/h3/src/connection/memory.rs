//! The bounds on a connection's memory, summed from its parts.

use std::time::Instant;

use super::our_streams::MAX_QUEUED_INSTRUCTIONS;
use super::{Connection, earliest};
use crate::config::Config;
use crate::quic;

/// QUIC's and TLS's state for a connection that has been busy, as a counting allocator sees it.
const CONNECTION_STATE_BYTES: usize = 48 * 1024;
/// The part of that which is for the two header tables and what the encoder has learned.
const USUAL_TABLE_BYTES: usize = 22 * 1024;
/// The control stream and the two of QPACK, from each end.
const CRITICAL_STREAMS: usize = 6;

impl Connection {
    /// What it holds now beyond an idle connection's state: open streams, header blocks that wait, header tables that
    /// have grown, and data that is unread, unsent or unacknowledged.
    pub fn buffered_bytes(&self) -> usize {
        let quic = self.quic.memory();
        let heads = self.held + self.early.held_bytes();
        // A peer can cut its data into fragments that take nearly twice their size.
        let data = heads + self.queued + quic.unacked + quic.sent_packets + 2 * quic.unread;
        let tables = self.encoder.memory_bytes() + self.decoder.memory_bytes();
        // They are hundreds of short blocks, which an allocator rounds up, and which leave holes as they are replaced.
        data + tables.saturating_sub(USUAL_TABLE_BYTES) * 7 / 4
            + quic.streams.saturating_sub(CRITICAL_STREAMS) * quic::STREAM_STATE_BYTES
    }

    /// Packs its header tables and gives back its spare room, for a connection that has been idle for a while.
    /// The next request takes longer, and nothing else changes.
    ///
    /// Even a few bytes count, if they were allocated among a burst's: they keep the allocator's whole page.
    pub fn rest(&mut self) {
        self.quic.rest();
        self.encoder.rest();
        self.decoder.rest();
        self.requests.shrink_to_fit();
        self.early_priorities.shrink_to_fit();
        self.unread_heads.shrink_to_fit();
        self.answered_writes.retain(|id| self.quic.is_delivering(*id));
        self.answered_writes.shrink_to_fit();
        self.last_words.shrink_to_fit();
        self.events.shrink_to_fit();
    }

    /// Lets data for sending and unread data take so much memory each, within any lower limit that is configured.
    /// What is already written, or already granted to the peer, stays.
    pub fn set_memory_limits(&mut self, send: usize, receive: usize) {
        let quic = &self.config.quic;
        let configured = match quic.receive_limit {
            0 => u32::MAX,
            limit => limit.max(quic.connection_window),
        };
        self.quic.set_send_buffer(send.min(quic.send_buffer as usize));
        self.quic.set_receive_limit((receive / 2).min(configured as usize));
    }

    /// Since when the peer has left a packet unanswered or, with no request open, has sent nothing. An open request
    /// may be quiet for long, and pings find out whether its peer is still there.
    pub fn silent_since(&self) -> Option<Instant> {
        let idle_since = self.requests.is_empty().then(|| self.quic.heard_at());
        earliest([idle_since, self.quic.unanswered_since()])
    }
}

impl Config {
    /// The most memory that one connection takes to receive: its own state and that of every stream that
    /// the peer may open, the header table, header blocks that are partial or blocked, unread bodies, and
    /// instructions that the peer will not take.
    ///
    /// [`Connection::set_memory_limits`] can allow more unread data, but no more header blocks.
    pub fn decoder_memory_bound(&self) -> usize {
        CONNECTION_STATE_BYTES
            + quic::STREAM_STATE_BYTES * self.quic.bidi_streams as usize
            + self.headers.memory_bound()
            + self.quic.receive_bytes()
            + MAX_QUEUED_INSTRUCTIONS
    }

    /// The most memory that one connection takes, apart from [`queued_bytes`](crate::Connection::queued_bytes).
    pub fn memory_bound(&self) -> usize {
        self.decoder_memory_bound()
            + self.encoder_table_bytes.max(self.flood_table_bytes)
            + quic::record_bytes(self.quic.send_buffer as usize)
            + self.quic.buffer_bytes()
            - self.quic.receive_bytes()
    }
}
