//! Tells when a link has rested for so long that its edge may have restarted, and forgotten it.
//!
//! That edge could answer a write only with a reset, which proves nothing: a copy may have reached it before.
//! A link is *proven* as of when the newest packet left that the edge has answered. Nothing else ends a rest: a request
//! may have gone nowhere, and a packet that has just been read may have lain in the socket.

use std::time::Duration;

use tokio::time::Instant;

use super::moment::Moment;

const SHORTEST_REST: Duration = Duration::from_secs(3);
/// A rest counts from the last request, though the edge may answer for this much longer as that settles.
const SETTLING: Duration = Duration::from_secs(1);
/// This long is a rest whatever the app's pace, and also while open requests have the edge pinged now and then.
const LONGEST_REST: Duration = Duration::from_secs(10);
/// Under 1% of writes may be held, even if they come at random.
const SWINGS_IN_A_REST: u32 = 8;
/// A packet is timed by the start of its driver's turn, which may be just before it was asked for.
const TURN: Duration = Duration::from_millis(100);

/// How a link has been used.
#[derive(Clone, Copy)]
pub(super) struct Usage {
    pub(super) requests: u64,
    pub(super) last_request: Moment,
    /// When the last request left that followed a rest.
    woken_at: Option<Instant>,
    last_write: Option<Instant>,
    pace: Option<Pace>,
}

/// Of the times between recent writes.
#[derive(Clone, Copy)]
struct Pace {
    last: Duration,
    longest: Duration,
    /// The greatest change from one to the next.
    swing: Duration,
}

#[derive(Clone, Copy)]
pub(super) struct Proof {
    pub(super) as_of: Instant,
    pub(super) is_idle: bool,
}

impl Proof {
    pub(super) fn covers(self, time: Instant) -> bool {
        self.as_of + TURN >= time
    }
}

impl Usage {
    pub(super) fn new() -> Self {
        Self { requests: 0, last_request: Moment::now(), woken_at: None, last_write: None, pace: None }
    }

    pub(super) fn follows_a_rest(&self, proof: Proof) -> bool {
        self.is_resting(proof) || self.woken_at.is_some_and(|at| !proof.covers(at))
    }

    pub(super) fn on_request(&mut self, is_write: bool, proof: Option<Proof>) {
        let now = Instant::now();
        if proof.is_some_and(|proof| self.is_resting(proof)) {
            self.woken_at = Some(now);
        }
        self.requests += 1;
        self.last_request = Moment::now();
        if is_write && let Some(last) = self.last_write.replace(now) {
            let gap = now - last;
            self.pace = match self.pace {
                _ if gap > LONGEST_REST => None,
                None => Some(Pace { last: gap, longest: gap, swing: Duration::ZERO }),
                Some(Pace { last, longest, swing }) => Some(Pace {
                    last: gap,
                    longest: gap.max(longest * 3 / 4),
                    swing: gap.abs_diff(last).max(swing * 3 / 4),
                }),
            };
        }
    }

    /// A write that comes at the app's usual pace follows no rest.
    fn is_resting(&self, proof: Proof) -> bool {
        // An app that connects ahead does so to have its first request go at once.
        let usual = if self.requests > 0 && proof.is_idle {
            self.pace.map_or(Duration::ZERO, |pace| pace.longest * 3 / 2 + pace.swing * SWINGS_IN_A_REST)
        } else {
            LONGEST_REST
        };
        let unproven = proof.as_of.elapsed() + self.last_request.time_asleep();
        self.last_request.elapsed().clamp(unproven, unproven + SETTLING)
            > usual.clamp(SHORTEST_REST, LONGEST_REST)
    }
}
