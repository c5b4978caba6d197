//! The most memory that streams can take under a [`Config`].

use super::assembler::assembler_bytes;
use crate::config::Config;

/// What control streams may hold together, beside the send buffer.
pub(super) const CONTROL_BUFFER_BYTES: u64 = 32 * 1024;

impl Config {
    /// The most memory that unread stream data takes up, however the peer cuts it into fragments.
    pub fn receive_bytes(&self) -> usize {
        assembler_bytes(self.connection_window.max(self.receive_limit) as usize)
    }

    /// The most memory that stream data takes up, in both directions together.
    pub fn buffer_bytes(&self) -> usize {
        self.receive_bytes()
            + self.send_buffer as usize
            + self.send_buffer as usize / 32
            + CONTROL_BUFFER_BYTES as usize
    }
}
