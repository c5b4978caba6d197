//! How far a path has come in its life, and whether it can be relied on. Only a connection with several asks.

use super::Path;
use crate::frame::{AbandonReason, PathStatus};
use crate::time::{Span, Time};

/// What an answer may take beyond the shortest round trip and the peer's delay. Most copies on the same path have
/// left by then.
const LATE_MARGIN: Span = Span::from_millis(100);
/// The least silence beyond that round trip that makes a path failing. Wi-Fi pauses for less when it scans.
const FAILING_MARGIN: Span = Span::from_millis(300);
/// How long a path that has failed must answer in time before it is used again, and how often.
const TRIAL: Span = Span::from_secs(2);
const TRIAL_ANSWERS: u8 = 4;
/// That time doubles, so many times at most, for a path that fails again this soon.
const MOST_RELAPSES: u8 = 3;
const RELAPSE: Span = Span::from_secs(10);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    /// It has only connection IDs.
    Unused,
    /// Its first challenge has had no answer yet.
    Validating,
    Open,
    /// It is to be abandoned, once the packet at hand has been read.
    Ending(AbandonReason),
    /// Our PATH_ABANDON is on its way.
    Abandoning(AbandonReason),
    /// The peer has that frame, so the ID makes way for a new one. The peer's own may never come.
    Abandoned,
}

#[derive(Debug)]
pub(crate) struct Standing {
    pub(crate) stage: Stage,
    /// Frames are in flight here that no other path answers for.
    pub(crate) has_originals: bool,
    /// When a challenge was last answered.
    pub(crate) proven_at: Option<Time>,
    peer_status: Option<PathStatus>,
    trial: Option<Trial>,
    /// When it last passed a trial.
    trusted_at: Option<Time>,
    relapses: u8,
}

/// What a path that has failed has shown since.
#[derive(Debug)]
struct Trial {
    prompt_since: Time,
    answers: u8,
    /// When the packet left whose answer was counted last.
    counted: Time,
}

impl Trial {
    fn new(now: Time) -> Self {
        Self { prompt_since: now, answers: 0, counted: now }
    }
}

impl Standing {
    pub(super) fn new(stage: Stage) -> Self {
        Self {
            stage,
            has_originals: false,
            proven_at: None,
            peer_status: None,
            trial: None,
            trusted_at: None,
            relapses: 0,
        }
    }

    /// Whether packets may cross it.
    pub(crate) fn is_live(&self) -> bool {
        matches!(self.stage, Stage::Validating | Stage::Open)
    }

    pub(crate) fn has_ended(&self) -> bool {
        matches!(self.stage, Stage::Ending(_) | Stage::Abandoning(_) | Stage::Abandoned)
    }

    pub(crate) fn end(&mut self, reason: AbandonReason) {
        if !self.has_ended() {
            self.stage = Stage::Ending(reason);
        }
    }

    /// RFC 10069 section 4.3.
    pub(crate) fn on_peer_status(&mut self, status: PathStatus) {
        if self.peer_status.is_none_or(|known| known.sequence < status.sequence) {
            self.peer_status = Some(status);
        }
    }

    /// Whether the peer wants it used only when no other path works.
    pub(crate) fn is_backup(&self) -> bool {
        self.peer_status.is_some_and(|status| status.is_backup)
    }

    pub(crate) fn is_on_trial(&self) -> bool {
        self.trial.is_some()
    }

    pub(crate) fn has_answered_on_trial(&self) -> bool {
        self.trial.as_ref().is_some_and(|trial| trial.answers > 0)
    }

    pub(crate) fn on_failed(&mut self, now: Time) {
        let is_relapse = self.trusted_at.is_some_and(|at| now < at + RELAPSE);
        self.relapses = if is_relapse { (self.relapses + 1).min(MOST_RELAPSES) } else { 0 };
        self.trial = Some(Trial::new(now));
    }

    pub(crate) fn trust(&mut self, now: Time) {
        if self.trial.take().is_some() {
            self.trusted_at = Some(now);
        }
    }
}

impl Path {
    /// When the first packet left that is newer than all that the peer has acknowledged.
    pub(crate) fn awaited_since(&self) -> Option<Time> {
        let largest = self.sent.largest_acked();
        let first =
            self.sent.in_flight().find(|packet| Some(packet.number) > largest && !packet.is_mtu_probe);
        first.map(|packet| packet.sent.at)
    }

    /// How long an answer may take before urgent frames try another path. It goes by the shortest recent round trip,
    /// since the smoothed one follows a failing link all the way down.
    pub(crate) fn late_after(&self) -> Span {
        self.rtt.recent_min() + self.peer_ack_delay + LATE_MARGIN.max(self.rtt.recent_min() / 4)
    }

    /// The same before all data does. By then a ping that left when the path was late is overdue too.
    pub(crate) fn failing_after(&self) -> Span {
        (self.late_after() + self.rtt.recent_min() * 5 / 4).max(self.rtt.recent_min() + FAILING_MARGIN)
    }

    pub(crate) fn late_at(&self) -> Option<Time> {
        Some(self.awaited_since()? + self.late_after())
    }

    pub(crate) fn failing_at(&self) -> Option<Time> {
        Some(self.awaited_since()? + self.failing_after())
    }

    pub(crate) fn is_late(&self, now: Time) -> bool {
        self.late_at().is_some_and(|at| at <= now)
    }

    pub(crate) fn is_failing(&self, now: Time) -> bool {
        self.failing_at().is_some_and(|at| at <= now)
    }

    /// Ends its trial if it has answered in time for long enough, and starts that again if it has not.
    pub(crate) fn review_trial(&mut self, now: Time) {
        if !self.standing.is_on_trial() {
            return;
        }
        let is_failing = self.is_failing(now);
        let was_late = self.rtt.latest() > self.late_after();
        let answered = self.contact.acked_sent_at;
        let Some(trial) = &mut self.standing.trial else { return };
        let is_news = answered > trial.counted;
        if is_failing || is_news && was_late {
            *trial = Trial::new(now);
        } else if is_news {
            trial.counted = answered;
            trial.answers = trial.answers.saturating_add(1);
            let length = TRIAL * (1 << self.standing.relapses);
            if trial.answers >= TRIAL_ANSWERS && answered >= trial.prompt_since + length {
                self.trust(now);
            }
        }
    }

    pub(crate) fn trust(&mut self, now: Time) {
        if self.standing.is_on_trial() {
            // What was measured as it failed says nothing of it now.
            self.controller.on_new_path(now);
            self.controller.seed_rtt(now, self.rtt.latest());
        }
        self.standing.trust(now);
    }
}
