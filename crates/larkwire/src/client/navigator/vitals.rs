//! What the navigator knows of an open link, and when its silence begins to mean something.

use std::time::{Duration, Instant};

use super::action::Transport;
use crate::directory::Edition;

/// How much later than a round trip an answer may be, for delayed acknowledgements and jitter.
const ANSWER_SLACK: Duration = Duration::from_millis(45);
/// The same at a full edge, whose rounds are longer. A suspicion would send it dozens of pings, and lengthen them further.
const FULL_ANSWER_SLACK: Duration = Duration::from_millis(250);
/// Stalls up to this are taken for runs of loss.
const LONGEST_RUN_OF_LOSS: Duration = Duration::from_millis(700);
/// A quarter of the rest adds to the slack, up to this, as a radio that stalls is late at other times too.
const MOST_STALL_SLACK: Duration = Duration::from_millis(250);
/// Over TCP a ping also waits behind lost and queued bytes, and at an overloaded edge behind others' packets.
const QUEUED_ANSWER_SLACK: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub(in crate::client) struct Vitals {
    pub(in crate::client) hearing: Hearing,
    pub(in crate::client) traffic: Traffic,
    pub(in crate::client) takes_requests: bool,
    /// A new edge has taken over its address.
    pub(in crate::client) is_asked_to_redial: bool,
    pub(in crate::client) is_closed: bool,
    /// It would survive a new socket.
    pub(in crate::client) can_move: bool,
    /// It has ended, or may have, only because nothing was sent on it for long.
    pub(in crate::client) has_idled_out: bool,
    /// How many requests it has been given.
    pub(in crate::client) requests: u64,
    pub(in crate::client) open_requests: usize,
    /// An upload that was answered early is still on its way.
    pub(in crate::client) is_delivering: bool,
    /// Some open request has no effect and no body.
    pub(in crate::client) has_open_reads: bool,
    /// Some open response cannot be fetched again, and waits to hear whether its edge is dead.
    pub(in crate::client) is_watched_for_death: bool,
    /// Any response has come over it.
    pub(in crate::client) has_served: bool,
    /// Its edge has just said that it is full.
    pub(in crate::client) is_full: bool,
    /// Its edge has just shed a request.
    pub(in crate::client) is_shed: bool,
    /// That of the directory which its edge has announced.
    pub(in crate::client) edition: Option<Edition>,
}

/// How a link's edge answers.
#[derive(Clone, Copy, Debug)]
pub(in crate::client) struct Hearing {
    pub(in crate::client) transport: Transport,
    pub(in crate::client) rtt: Duration,
    /// Since when the edge owes an answer. Over TCP that is when a ping leaves, which may be yet to come.
    pub(in crate::client) owed_since: Option<Instant>,
    /// Since when requests have been open without a break, and the process awake.
    pub(in crate::client) listening_since: Instant,
    /// When the last answer came.
    pub(in crate::client) answered_at: Instant,
    /// When the newest packet that has been answered left.
    pub(in crate::client) answered_sent_at: Instant,
    /// The longest recent silence that the edge ended.
    pub(in crate::client) longest_stall: Duration,
    /// The path has of late kept packets for long, and then delivered them.
    pub(in crate::client) is_erratic: bool,
    /// The edge has named a ration.
    pub(in crate::client) is_busy: bool,
    /// It has said that it is full.
    pub(in crate::client) is_full: bool,
}

/// Counts since a QUIC link began.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::client) struct Traffic {
    pub(in crate::client) received_bytes: u64,
    /// The edge's packets that have not come, though later ones have.
    pub(in crate::client) missed_packets: u64,
    pub(in crate::client) acknowledged_bytes: u64,
    pub(in crate::client) lost_bytes: u64,
    /// What the app has written and the edge has yet to acknowledge. It is no count, and falls again.
    pub(in crate::client) backlog_bytes: u64,
}

impl Hearing {
    /// The least time that the pings after an overdue answer are given, before it counts as silence.
    pub(in crate::client) const PING_TIME: Duration = Duration::from_millis(150);

    pub(in crate::client) fn silent_for(&self, now: Instant) -> Duration {
        self.owed_since.map_or(Duration::ZERO, |since| now.saturating_duration_since(since))
    }

    /// Whether an answer is overdue, which on a lossy link is an everyday event.
    pub(in crate::client) fn is_unanswered(&self, now: Instant) -> bool {
        self.unanswered_at().is_some_and(|time| time <= now)
    }

    /// Whether an answer is overdue by more than loss usually explains.
    pub(in crate::client) fn is_silent(&self, now: Instant) -> bool {
        self.silent_at().is_some_and(|time| time <= now)
    }

    pub(super) fn unanswered_at(&self) -> Option<Instant> {
        Some(self.owed_since? + self.answer_time())
    }

    /// The pings that follow an overdue answer need a round trip too. Until then, one lost packet explains it all.
    pub(in crate::client) fn silent_at(&self) -> Option<Instant> {
        let ping_time = match self.transport {
            Transport::Quic => Self::PING_TIME.max(self.rtt * 9 / 8),
            Transport::Tcp => Self::PING_TIME,
        };
        Some(self.unanswered_at()? + ping_time)
    }

    pub(super) fn answer_time(&self) -> Duration {
        if self.transport == Transport::Tcp || self.is_busy {
            return self.rtt + QUEUED_ANSWER_SLACK;
        }
        let stall_slack = self.longest_stall.saturating_sub(LONGEST_RUN_OF_LOSS) / 4;
        let slack = if self.is_full { FULL_ANSWER_SLACK } else { ANSWER_SLACK };
        self.rtt + slack + stall_slack.min(MOST_STALL_SLACK)
    }

    pub(super) fn is_prone_to_stalls(&self) -> bool {
        self.longest_stall > LONGEST_RUN_OF_LOSS || self.is_erratic
    }

    /// A silence that is longer than `usual`, and than this link's stalls. A tunnel sets no such precedent.
    pub(super) fn beyond_stalls(&self, usual: Duration) -> Duration {
        const LONGEST_STALL: Duration = Duration::from_secs(5);
        usual.max(self.longest_stall.min(LONGEST_STALL) * 3 / 2)
    }
}
