//! A path's challenges and responses (RFC 9000 section 8.2).

use std::collections::VecDeque;

use super::{FourTuple, Path};
use crate::cid::ConnectionId;
use crate::time::Time;

/// How many frames may wait for other paths' turn. The oldest makes way, and its sender asks again.
const MAX_QUEUED: usize = 4;

/// Exists only while there is something to do.
#[derive(Debug, Default)]
pub(crate) struct Migration {
    pub(crate) validation: Option<Validation>,
    pub(crate) queued: VecDeque<PathFrame>,
    /// The address that has had the peer's next ID, in an answer to its probe.
    pub(crate) probed: Option<FourTuple>,
}

/// Of the current path.
#[derive(Debug)]
pub(crate) struct Validation {
    /// The data of each challenge so far, and whether its datagram was long enough to prove the MTU.
    pub(crate) challenges: Vec<([u8; 8], bool)>,
    pub(crate) next_at: Time,
    pub(crate) deadline: Time,
    /// The last addresses that were validated. A new path has none.
    pub(crate) fallback: Option<FourTuple>,
}

/// A PATH_RESPONSE, or the PATH_CHALLENGE for a path that was left.
#[derive(Debug)]
pub(crate) struct PathFrame {
    pub(crate) kind: u64,
    pub(crate) data: [u8; 8],
    pub(crate) to: FourTuple,
    /// What to use if `to` is not the current path by then: the peer's ID, and the most that may be sent.
    pub(crate) off_path: Option<(ConnectionId, usize)>,
}

impl Migration {
    pub(crate) fn push(&mut self, frame: PathFrame) {
        self.queued.drain(..self.queued.len().saturating_sub(MAX_QUEUED - 1));
        self.queued.push_back(frame);
    }
}

impl Path {
    pub(crate) fn challenge_due(&self) -> Option<Time> {
        Some(self.migration.as_ref()?.validation.as_ref()?.next_at)
    }

    pub(crate) fn validation_deadline(&self) -> Option<Time> {
        Some(self.migration.as_ref()?.validation.as_ref()?.deadline)
    }
}
