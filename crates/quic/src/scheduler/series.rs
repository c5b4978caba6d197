//! Tells a series of messages on one stream from one message that comes in pieces. See journal/long-streams.md.

/// A download may rest after its head, or now and then, when its backend is slow.
const RESTS_OF_A_SERIES: u8 = 3;

/// A stream rests when all of it has been acknowledged, and its writer has had no more to give.
#[derive(Debug, Default)]
pub(crate) struct Series {
    rested_at: u64,
    rests: u8,
    has_more: bool,
}

impl Series {
    /// A write is about to follow `written` bytes, all of them acknowledged.
    pub(crate) fn on_rest(&mut self, written: u64) {
        if !self.has_more && written > self.rested_at {
            self.rested_at = written;
            self.rests = self.rests.saturating_add(1);
        }
    }

    pub(crate) fn on_write(&mut self, has_more: bool) {
        self.has_more = has_more;
    }

    pub(crate) fn message_start(&self) -> Option<u64> {
        (self.rests >= RESTS_OF_A_SERIES).then_some(self.rested_at)
    }
}
