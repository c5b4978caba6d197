//! Raises the peer's stream limit as it is needed.
//!
//! Few phones come near the limit, while a download on a lossy link wants all the send buffer that it can
//! get. So the memory of the streams that the peer may not yet open is lent to the send buffer.
//! What the application sets aside comes out of that loan first, and then out of the buffer itself.

use noq_proto::{Connection, Dir};

use super::Config;
use super::tap::Tap;

/// QUIC's state and HTTP/3's for one open request, less its data, as a counting allocator sees it.
pub const STREAM_STATE_BYTES: usize = 704;
const MARGIN: u32 = 128;
const LEAST_STEP: u32 = 16;
/// However much is set aside, this much of the send buffer stays.
pub const LEAST_SEND_BUFFER: u32 = 16 * 1024;

/// The memory of streams that the peer cannot open yet.
#[derive(Debug, Clone, Copy)]
pub struct UnopenedStreams {
    /// Of all those beyond its limit.
    pub forbidden_bytes: usize,
    /// Of those for which it has shown no need. The limit rises once the difference is free.
    pub unneeded_bytes: usize,
}

#[derive(Debug)]
pub(super) struct StreamLimit {
    current: u32,
    wanted: u32,
    most: u32,
    send_buffer: u64,
    aside: u64,
}

impl StreamLimit {
    pub(super) fn new(config: &Config) -> Self {
        let first = config.first_bidi_streams();
        Self {
            current: first,
            wanted: first,
            most: config.bidi_streams,
            send_buffer: config.send_buffer.into(),
            aside: 0,
        }
    }

    /// The bytes that the send buffer may borrow.
    pub(super) fn loan(&self) -> u64 {
        u64::from(self.most - self.wanted) * STREAM_STATE_BYTES as u64
    }

    pub(super) fn unopened(&self) -> UnopenedStreams {
        let forbidden_bytes = (self.most - self.current) as usize * STREAM_STATE_BYTES;
        UnopenedStreams { forbidden_bytes, unneeded_bytes: self.loan() as usize }
    }

    pub(super) fn set_send_buffer(&mut self, bytes: u32, tap: &Tap) {
        self.send_buffer = bytes.into();
        self.fit(tap);
    }

    pub(super) fn set_aside(&mut self, bytes: usize, tap: &Tap) {
        if std::mem::replace(&mut self.aside, bytes as u64) != bytes as u64 {
            self.fit(tap);
        }
    }

    /// The peer has `open` streams here. As many again are on their way, or their credit is.
    pub(super) fn on_open(&mut self, open: u64) {
        if 5 * open / 2 > self.wanted.into() {
            // Where requests share the buffer's memory, a margin for those on their way is all that it affords.
            let enough =
                if self.aside == 0 { self.most } else { (open as u32 + MARGIN).next_multiple_of(32) };
            self.wanted = (self.wanted + self.wanted / 3).min(enough).clamp(self.wanted, self.most);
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
        let used = self.aside + tap.lock().schedule.held() + u64::from(LEAST_SEND_BUFFER);
        let owed = used.saturating_sub(self.send_buffer).div_ceil(STREAM_STATE_BYTES as u64);
        (u64::from(self.most).saturating_sub(owed) as u32).min(self.wanted)
    }

    /// Sizes the send buffer, and says whether it and what is set aside leave the wanted streams their memory.
    fn fit(&self, tap: &Tap) -> bool {
        let left = (self.send_buffer + self.loan()).saturating_sub(self.aside);
        let least = self.send_buffer.min(LEAST_SEND_BUFFER.into());
        let schedule = &mut tap.lock().schedule;
        schedule.set_send_buffer(left.max(least));
        schedule.reduce_loan(0) && left >= least
    }
}
