//! Lets an acknowledgement share a packet that leaves anyway (RFC 9000 section 13.2.1).
//!
//! noq writes an ACK frame only once it is due, so a quick response would be followed by a packet with nothing
//! else. It cannot be asked for one, but its timer can be run early.

use std::time::{Duration, Instant};

/// noq's `max_ack_delay`. A peer that asks for another gets its acknowledgements by the timer.
const ACK_DELAY: Duration = Duration::from_millis(25);
/// noq counts from when the endpoint took the packet in, which may be this long before the connection did.
const HANDOVER: Duration = Duration::from_millis(4);

#[derive(Debug, Default)]
pub(super) struct Lift {
    /// When the oldest packet came that has yet to be acknowledged.
    owed_since: Option<Instant>,
}

impl Lift {
    pub(super) fn on_eliciting(&mut self, now: Instant) {
        self.owed_since.get_or_insert(now);
    }

    pub(super) fn on_ack_sent(&mut self) {
        self.owed_since = None;
    }

    /// The time to tell noq that it is, given when its next timer is due. That is taken for the acknowledgement's
    /// if it falls where that one would. About one in a hundred is a loss timer, which costs a needless retransmission.
    pub(super) fn early_timeout(&self, next_timer: Instant) -> Option<Instant> {
        let latest = self.owed_since? + ACK_DELAY;
        (latest - HANDOVER..=latest).contains(&next_timer).then_some(next_timer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timer_runs_early_only_if_it_is_due_when_an_acknowledgement_is() {
        let (now, mut lift) = (Instant::now(), Lift::default());
        let runs = |lift: &Lift| {
            [10, 24, 25, 26].map(|ms| lift.early_timeout(now + Duration::from_millis(ms)).is_some())
        };
        lift.on_eliciting(now);
        lift.on_eliciting(now + ACK_DELAY / 2);
        assert_eq!(runs(&lift), [false, true, true, false]);
        lift.on_ack_sent();
        assert_eq!(runs(&lift), [false; 4]);
    }
}
