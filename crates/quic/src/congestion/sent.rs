//! The controller's record of a packet in flight.

use crate::time::{Span, Time};

/// Packets that leave within this time leave together.
const TOGETHER: Span = Span::from_millis(1);

/// What the controller needs to know of a packet when its fate is known.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Sent {
    pub(crate) at: Time,
    pub(crate) size: u16,
    /// The next packet left with it.
    pub(crate) followed: bool,
    /// So did the one before.
    pub(super) preceded: bool,
    /// All bytes sent up to and including this packet.
    pub(super) total_bytes: u64,
    /// It is part of a load that can show the link's rate.
    pub(super) busy: bool,
    /// Numbers the stretches in which the sender never paused, be it for the window or for data.
    pub(super) train: u32,
    /// Next to nothing else was in flight.
    pub(super) alone: bool,
    pub(super) load: Load,
}

/// Whether a packet can have caused its own loss.
#[derive(Debug, Clone, Copy)]
pub(super) enum Load {
    /// No: only a few were in flight, and none left just ahead of it.
    Light,
    /// Most likely not: the rate was below what the link had just delivered.
    UnderCeiling,
    Full,
}

impl Sent {
    /// A packet that the controller does not count.
    pub(crate) fn uncounted(at: Time, size: u16) -> Self {
        Self {
            at,
            size,
            followed: false,
            preceded: false,
            total_bytes: 0,
            busy: false,
            train: 0,
            alone: false,
            load: Load::Full,
        }
    }

    pub(super) fn ends_burst(&self) -> bool {
        self.preceded && !self.followed
    }

    /// Takes in the packet with the next number.
    pub(crate) fn precede(&mut self, next: &mut Self) {
        self.followed = next.at - self.at < TOGETHER;
        next.preceded = self.followed;
        // A group of copies can overflow a shallow buffer. Its packets also share their runs of losses, so they
        // would make the radio's rate of runs seem better known, and lower, than it is for a burst.
        if self.followed && matches!(next.load, Load::Light) {
            next.load = Load::Full;
        }
    }
}
