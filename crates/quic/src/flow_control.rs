//! The credit that we give the peer: for bytes on the connection, and for streams (RFC 9000 section 4).

use crate::config::Config;
use crate::error::{TransportError, TransportErrorCode as Code, ensure};
use crate::frame::MAX_STREAM_COUNT;
use crate::time::{Span, Time};

/// Whether to raise a limit from `announced` to `target`, when the peer has `used` so much.
///
/// The gain must be a part of what the peer has left. So updates are few while it has plenty, and prompt once
/// unread data holds most of the window.
pub(crate) fn is_worth_announcing(used: u64, announced: u64, target: u64, part: u64) -> bool {
    target > announced && (target - announced) * part >= announced - used
}

/// The part for bytes: with nothing unread, credit returns a quarter of a window at a time.
pub(crate) const BYTES_PART: u64 = 3;
/// The same while the window may be what holds the peer back. Its last bytes wait for a whole step of credit, and
/// the least slip can cost them one more, so a step of the usual window is under two packets.
const PRESSED_BYTES_PART: u64 = 63;
/// The part for streams.
const STREAMS_PART: u64 = 7;

/// The connection's receive window, which grows with the path.
#[derive(Debug)]
pub(crate) struct ReceiveWindow {
    /// The sum of the highest offsets of all streams.
    received: u64,
    /// The part of that which was read or discarded.
    consumed: u64,
    announced: u64,
    /// Bytes that the application has read, but wants counted as unread.
    held: u64,
    size: u64,
    first_size: u64,
    first_stream_size: u64,
    first_stream_credit: u64,
    /// By how much more the streams' windows may together pass their first credit.
    lendable: u64,
    limit: u64,
    /// A round trip's reading takes a quarter of it or more, and it cannot grow.
    is_pressed: bool,
    /// When `consumed` was last compared with the clock, and what it was.
    epoch: (Time, u64),
}

impl ReceiveWindow {
    pub(crate) fn new(config: &Config) -> Self {
        let size = config.connection_window.into();
        Self {
            received: 0,
            consumed: 0,
            announced: size,
            held: 0,
            size,
            first_size: size,
            first_stream_size: config.stream_window.into(),
            first_stream_credit: config.first_stream_credit(),
            lendable: config.stream_growth_limit.into(),
            limit: size.max(config.receive_limit.into()),
            is_pressed: false,
            epoch: (Time::START, 0),
        }
    }

    /// RFC 9000 section 4.1.
    pub(crate) fn on_received(&mut self, bytes: u64) -> Result<(), TransportError> {
        let is_within = bytes <= self.credit();
        ensure(is_within, Code::FLOW_CONTROL_ERROR, "more data than the connection's limit")?;
        self.received += bytes;
        Ok(())
    }

    pub(crate) fn on_consumed(&mut self, bytes: u64) {
        self.consumed += bytes;
    }

    pub(crate) fn set_held(&mut self, bytes: u64) {
        self.held = bytes;
    }

    /// Credit that is already given stays.
    pub(crate) fn set_limit(&mut self, bytes: u64) {
        self.limit = bytes;
        self.size = self.size.max(self.first_size).min(bytes);
    }

    pub(crate) fn needs_update(&self) -> bool {
        let part = if self.is_pressed { PRESSED_BYTES_PART } else { BYTES_PART };
        is_worth_announcing(self.received, self.announced, self.target(), part)
    }

    /// Doubles the window if a round trip's reading takes a quarter of it or more, since the peer could then soon
    /// be waiting for credit.
    pub(crate) fn grow(&mut self, now: Time, rtt: Span) {
        let (since, before) = self.epoch;
        let read = self.consumed - before;
        if read >= self.size / 4 {
            let is_narrow =
                (now - since).as_secs_f64() * self.size as f64 <= 4.0 * read as f64 * rtt.as_secs_f64();
            self.is_pressed = is_narrow && self.size == self.limit;
            if is_narrow {
                self.size = (2 * self.size).min(self.limit);
            }
            self.epoch = (now, self.consumed);
        }
    }

    pub(crate) fn raise(&mut self) {
        self.announced = self.announced.max(self.target());
    }

    pub(crate) fn announced(&self) -> u64 {
        self.announced
    }

    pub(crate) fn first_stream_credit(&self) -> u64 {
        self.first_stream_credit
    }

    /// How much of a stream of unknown length is read before its window grows. Most end sooner, and cost no frame.
    pub(crate) fn growth_threshold(&self) -> u64 {
        if self.first_stream_credit < self.first_stream_size { self.first_stream_credit / 2 } else { 0 }
    }

    /// The limit that a stream is due, which has `read` so much and has `borrowed` so much beyond its first credit.
    pub(crate) fn stream_limit(&self, read: u64, borrowed: u64) -> u64 {
        read + self.stream_size(read).min(self.first_stream_credit + borrowed + self.lendable)
    }

    /// A stream that had `borrowed` so much now has a window of `size`. Returns what it has borrowed for that.
    pub(crate) fn lend(&mut self, borrowed: u64, size: u64) -> u64 {
        let needed = size.saturating_sub(self.first_stream_credit);
        debug_assert!(needed <= borrowed + self.lendable);
        self.lendable = self.lendable + borrowed - needed;
        needed
    }

    /// The window of a stream that has `read` so much. It grows by no more than that, and keeps its proportion
    /// to the connection's.
    fn stream_size(&self, read: u64) -> u64 {
        if self.size == self.first_size {
            return self.first_stream_size;
        }
        (self.first_stream_size * self.size / self.first_size.max(1))
            .min(self.first_stream_size + read)
            .max(1)
    }

    /// Bytes that have arrived and are not read, with the gaps among them.
    pub(crate) fn unread(&self) -> u64 {
        self.received - self.consumed
    }

    /// Bytes that the peer may still send.
    pub(crate) fn credit(&self) -> u64 {
        self.announced - self.received
    }

    /// Streams that are left unread take nothing from the others' window, until they reach the limit together.
    fn target(&self) -> u64 {
        (self.received + self.size).min(self.consumed + self.limit.saturating_sub(self.held))
    }
}

/// How many streams of one direction the peer has opened, and may open.
#[derive(Debug)]
pub(crate) struct StreamCredit {
    pub(crate) opened: u64,
    /// How many of them the application has been given.
    pub(crate) accepted: u64,
    announced: u64,
    /// The number that have closed, plus the number that may be open at once.
    target: u64,
}

impl StreamCredit {
    pub(crate) fn new(at_once: u32) -> Self {
        Self { opened: 0, accepted: 0, announced: at_once.into(), target: at_once.into() }
    }

    /// RFC 9000 section 4.6.
    pub(crate) fn check(&self, index: u64) -> Result<(), TransportError> {
        ensure(index < self.announced, Code::STREAM_LIMIT_ERROR, "more streams than the limit")
    }

    pub(crate) fn on_closed(&mut self) {
        self.target = (self.target + 1).min(MAX_STREAM_COUNT);
    }

    pub(crate) fn needs_update(&self) -> bool {
        is_worth_announcing(self.opened, self.announced, self.target, STREAMS_PART)
    }

    pub(crate) fn raise(&mut self) {
        self.announced = self.target;
    }

    pub(crate) fn announced(&self) -> u64 {
        self.announced
    }
}
