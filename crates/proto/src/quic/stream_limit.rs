//! Raises the peer's stream limit as it is needed.
//!
//! Few phones come near the limit, while a download on a lossy link wants all the send buffer that it can
//! get. So the memory of the streams that the peer may not yet open is lent to the send buffer.

use noq_proto::{Connection, Dir};

use super::Config;
use super::tap::Tap;

/// QUIC's state and HTTP/3's for one open request, less its data, as a counting allocator sees it.
pub const STREAM_STATE_BYTES: usize = 704;
const FIRST_LIMIT: u32 = 176;

#[derive(Debug)]
pub(super) struct StreamLimit {
    pub(super) current: u32,
    wanted: u32,
    most: u32,
}

impl StreamLimit {
    pub(super) fn new(config: &Config) -> Self {
        let first = config.bidi_streams.min(FIRST_LIMIT);
        Self { current: first, wanted: first, most: config.bidi_streams }
    }

    /// The bytes that the send buffer may borrow.
    pub(super) fn loan(&self) -> u64 {
        u64::from(self.most - self.wanted) * STREAM_STATE_BYTES as u64
    }

    /// The peer has `open` streams here. As many again are on their way, or their credit is.
    pub(super) fn on_open(&mut self, open: u64) {
        if 5 * open / 2 > self.wanted.into() {
            self.wanted = (self.wanted + self.wanted / 3).min(self.most);
        }
    }

    /// Raises the limit, once the send buffer has given the memory back.
    pub(super) fn apply(&mut self, noq: &mut Connection, tap: &Tap) {
        if self.wanted > self.current && tap.lock().schedule.reduce_loan(self.loan()) {
            self.current = self.wanted;
            noq.set_max_concurrent_streams(Dir::Bi, self.current.into());
        }
    }
}
