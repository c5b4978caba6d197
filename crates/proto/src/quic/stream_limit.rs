//! Raises the peer's stream limit as it is needed.
//!
//! Few phones come near the limit, while a download on a lossy link wants all the send buffer that it can
//! get. So the memory of the streams that the peer may not yet open is lent to the send buffer.

use noq_proto::{Connection, Dir};

use super::Config;
use super::tap::Tap;

/// QUIC's state and HTTP/3's for one open request, less its data, as a counting allocator sees it.
pub const STREAM_STATE_BYTES: usize = 704;
const LEAST_STEP: u32 = 16;
/// However much is set aside, this much of the send buffer stays.
pub const LEAST_SEND_BUFFER: u32 = 16 * 1024;

#[derive(Debug)]
pub(super) struct StreamLimit {
    current: u32,
    wanted: u32,
    most: u32,
    send_buffer: u64,
    configured: u64,
}

impl StreamLimit {
    pub(super) fn new(config: &Config) -> Self {
        let first = config.first_bidi_streams();
        Self {
            current: first,
            wanted: first,
            most: config.bidi_streams,
            send_buffer: config.send_buffer.into(),
            configured: config.send_buffer.into(),
        }
    }

    /// The bytes that the send buffer may borrow.
    pub(super) fn loan(&self) -> u64 {
        u64::from(self.most - self.wanted) * STREAM_STATE_BYTES as u64
    }

    pub(super) fn set_send_buffer(&mut self, bytes: u32, tap: &Tap) {
        if std::mem::replace(&mut self.send_buffer, bytes.into()) != bytes.into() {
            self.fit(tap);
        }
    }

    /// The peer has `open` streams here. As many again are on their way, or their credit is.
    pub(super) fn on_open(&mut self, open: u64) {
        if 5 * open / 2 > self.wanted.into() {
            self.wanted = (self.wanted + self.wanted / 3).clamp(self.wanted, self.most);
        }
    }

    /// Gives the peer the streams that it should have by now.
    pub(super) fn apply(&mut self, noq: &mut Connection, tap: &Tap) {
        if self.wanted != self.current {
            self.raise(noq, tap);
        }
        // noq returns streams an eighth of the limit at a time, however few the peer has left (against RFC 9000
        // section 4.6). So once half of those that are free are held back, it is made to return them.
        let free = u64::from(self.current).saturating_sub(noq.streams().remote_open_streams(Dir::Bi));
        if (1..=u64::from(self.current / 4)).contains(&free)
            && 2 * tap.lock().announced_streams_left() <= free
        {
            // A lower limit takes no stream back, and makes any number worth announcing.
            noq.set_max_concurrent_streams(Dir::Bi, 0u32.into());
            noq.set_max_concurrent_streams(Dir::Bi, self.current.into());
        }
    }

    /// Raises the limit, as far as the memory has been given back.
    fn raise(&mut self, noq: &mut Connection, tap: &Tap) {
        let limit = if self.fit(tap) { self.wanted } else { self.affordable(tap) };
        if limit == self.wanted || limit >= self.current + LEAST_STEP {
            self.current = limit;
            noq.set_max_concurrent_streams(Dir::Bi, self.current.into());
        }
    }

    fn affordable(&self, tap: &Tap) -> u32 {
        let used = tap.lock().schedule.held() + u64::from(LEAST_SEND_BUFFER);
        let owed = used.saturating_sub(self.send_buffer).div_ceil(STREAM_STATE_BYTES as u64);
        (u64::from(self.most).saturating_sub(owed) as u32).min(self.wanted)
    }

    /// Sizes the send buffer, and says whether it and what is set aside leave the wanted streams their memory.
    fn fit(&self, tap: &Tap) -> bool {
        // A buffer that has been cut for want of memory borrows nothing.
        let left = self.send_buffer + if self.send_buffer < self.configured { 0 } else { self.loan() };
        let least = self.send_buffer.min(LEAST_SEND_BUFFER.into());
        let schedule = &mut tap.lock().schedule;
        schedule.set_send_buffer(left.max(least));
        schedule.reduce_loan(0) && left >= least
    }
}
