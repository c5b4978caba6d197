//! Decides which attempts to connect become connections, and when.
//!
//! A handshake costs as much as ten requests, and anyone can ask for one from a forged address. So attempts
//! wait in a queue that gets a slice of each turn, and when too many are unproven the rest must first answer a
//! Retry, which costs the server no state (RFC 9000 section 8.1.2).

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use larkwire_h3::quic::Incoming;

/// How many attempts may wait or be in their handshake before a new one must prove its address.
const UNPROVEN: usize = 1024;
/// How many may wait at all. Past that they are dropped, and their clients send them again.
const QUEUE: usize = 4096;
/// Larkwire's client replaces a dial that has had no answer for a second. If so long a queue were taken in order, every
/// handshake would be for a dial that is gone, and the queue would never shrink (journal/handshake-storms.md).
const LATE: Duration = Duration::from_millis(500);
/// By then a client has sent its attempt again, or given up.
const STALE: Duration = Duration::from_secs(3);

/// One worker's waiting attempts.
pub(super) struct HandshakeQueue {
    queue: VecDeque<(Instant, Incoming)>,
    unproven_limit: usize,
}

/// What to do with an attempt.
pub(super) enum Decision {
    Accept(Incoming),
    Retry(Incoming),
    Ignore(Incoming),
}

impl HandshakeQueue {
    /// Forged attempts can hold at most an eighth of `memory`, at about half a mebibyte each.
    pub(super) fn new(memory: usize) -> Self {
        Self { queue: VecDeque::new(), unproven_limit: UNPROVEN.min(memory >> 22) }
    }

    /// Queues an attempt, or says what to do with it at once, while so many are `handshaking`.
    pub(super) fn push(
        &mut self,
        now: Instant,
        incoming: Incoming,
        handshaking: usize,
        overloaded: bool,
    ) -> Option<Decision> {
        let crowded = overloaded || self.queue.len() + handshaking >= self.unproven_limit;
        if crowded && !incoming.remote_address_validated() {
            return Some(Decision::Retry(incoming));
        }
        if self.queue.len() >= QUEUE {
            return Some(Decision::Ignore(incoming));
        }
        self.queue.push_back((now, incoming));
        None
    }

    /// The attempt that has waited longest, or the newest while the queue is [`LATE`].
    pub(super) fn next(&mut self, now: Instant) -> Option<Decision> {
        let longest_wait = self.queue.front().map(|(since, _)| now - *since)?;
        if longest_wait >= STALE {
            self.queue.pop_front().map(|(_, incoming)| Decision::Ignore(incoming))
        } else if longest_wait >= LATE {
            self.queue.pop_back().map(|(_, incoming)| Decision::Accept(incoming))
        } else {
            self.queue.pop_front().map(|(_, incoming)| Decision::Accept(incoming))
        }
    }

    /// Whether one more handshake may be kept through a tunnel, while so many are `handshaking`. Forged ones thus hold
    /// only a quarter of the places for long.
    pub(super) fn can_afford_to_wait(&self, handshaking: usize) -> bool {
        handshaking < self.unproven_limit / 4
    }

    pub(super) fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }
}
