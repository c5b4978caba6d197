//! Notices a link that cuts the ends off bursts, as a policer or a short buffer does.
//!
//! A radio's run of losses ends anywhere. Such a link's ends with the burst, since the pause before the next gives it
//! room again. So this counts the runs that end exactly there, against the bursts whose ends arrive.

use super::Sent;
use crate::time::{Span, Time};

/// What a cut burst adds to the evidence. One whose end arrives takes 1 away, so the evidence grows only while more
/// than one in five is cut. A radio that loses 8% in runs of two seems to cut one in 25.
const CUT: u8 = 4;
/// Three in a row are enough.
const PROOF: u8 = 3 * CUT;
/// A policer's bucket refills between loads, and hides it for the start of each.
const MEMORY: Span = Span::from_secs(60);

#[derive(Debug, Default)]
pub(super) struct TailDrops {
    evidence: u8,
    /// The `total_bytes` of the packet that was lost last, if it ended a burst.
    lost_end: Option<u64>,
    proven_at: Option<Time>,
}

impl TailDrops {
    pub(super) fn on_acked(&mut self, sent: &Sent) {
        if sent.ends_burst() {
            self.evidence = self.evidence.saturating_sub(1);
        }
    }

    /// Takes in the lost packets in order. Each shows whether the run before it has ended.
    pub(super) fn on_lost(&mut self, now: Time, sent: &Sent) {
        if self.lost_end.is_some_and(|end| end + u64::from(sent.size) < sent.total_bytes) {
            self.evidence = (self.evidence + CUT).min(PROOF);
            if self.evidence == PROOF {
                self.proven_at = Some(now);
            }
        }
        self.lost_end = sent.ends_burst().then_some(sent.total_bytes);
    }

    pub(super) fn are_recent(&self, now: Time) -> bool {
        self.proven_at.is_some_and(|at| now - at < MEMORY)
    }
}
