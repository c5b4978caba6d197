//! Chooses the main path: the preferred one, unless it is failing and another has just shown that it works.
//!
//! Each end judges by its own packets. A client also tells the server its choice, which the server prefers.

use super::Multipath;
use crate::config::SecondPath;
use crate::connection::Quic;
use crate::frame::{AbandonReason, Control, PathControl};
use crate::path::{BackOff, Path, Stage};
use crate::path_id::PathId;
use crate::repair::Detours;
use crate::stream_id::Side;
use crate::time::{Span, Time};

/// The pings that a late main path gets, and their spacing, so that a few losses do not pass for a failure.
const LATE_PINGS: u8 = 6;
const LATE_PING_GAP: Span = Span::from_millis(5);
/// For so long after a client has gone round the main path, the server does so at once.
const ECHO: Span = Span::from_millis(500);
/// The least time between the pings that try a path which stands by.
const PROBE_GAP: Span = Span::from_millis(100);
/// It grows with the path's silence, but only to these while the main path is failing, or is the second choice.
const LONGEST_PROBE_GAP_IN_NEED: Span = Span::from_millis(500);
const LONGEST_PROBE_GAP_IF_PREFERRED: Span = Span::from_secs(4);
/// A path is failing too once its backlog would take `CRAWL_BACKLOG` seconds, if another is `FASTER` times as fast.
/// One that has not been measured counts as that only beside a path below `CRAWL_RATE` bytes a second.
const CRAWL_RATE: f64 = 100_000.0;
const CRAWL_BACKLOG: f64 = 1.0;
const FASTER: f64 = 3.0;
const PATIENCE_BEFORE_A_SLOW_PATH: Span = Span::from_secs(1);

/// What speaks against the main path.
#[derive(Debug, Default)]
pub(super) struct Doubt {
    /// Since when it has seemed to be failing.
    since: Option<Time>,
    /// How often it has been pinged since it became late.
    pings: u8,
    /// When a server last got data by another path.
    bypassed_at: Option<Time>,
}

impl Multipath {
    /// A client that goes round the main path has found it late, and the response need not find that out again.
    pub(in crate::connection) fn on_stream_frame(&mut self, now: Time, side: Side, path: PathId) {
        if side.is_server() && path != self.main {
            self.doubt.bypassed_at = Some(now);
        }
    }

    pub(in crate::connection) fn has_sound_spare(&self, now: Time) -> bool {
        let is_sound = |path: &Path| !path.standing.is_on_trial() && !path.is_failing(now);
        self.others.iter().any(|path| path.standing.stage == Stage::Open && is_sound(path))
    }

    pub(in crate::connection) fn on_immediate_ack(&mut self, path: PathId) {
        if path != self.main {
            self.asked_on = Some(path);
        }
    }
}

impl Quic {
    /// The path that gets the copies, and that would take over.
    pub(super) fn second_path(&self) -> Option<&Path> {
        let usable = self.other_paths().iter().filter(|path| path.can_send() && path.route.is_validated());
        usable.min_by_key(|path| (path.is_failing(self.now), self.rank(path)))
    }

    /// Since when the second path has owed an answer, or else when it will be asked for one.
    pub(in crate::connection) fn second_path_asked_at(&self) -> Option<Time> {
        let second = self.second_path().filter(|path| path.standing.stage == Stage::Open)?;
        second.awaited_since().or(self.path.failing_at())
    }

    pub(super) fn choose_main_path(&mut self) {
        let now = self.now;
        let Some(second) = self.second_path() else { return };
        let is_failing = self.path.is_failing(now) || self.crawls_beside(second);
        let is_wanted_back = second.standing.is_on_trial() && self.crawling_rate().is_some();
        let is_preferred = self.rank(second) < self.rank(&self.path);
        let id = second.id;
        self.act_on_lateness();

        let Some(multipath) = &mut self.multipath else { return };
        let doubted_since = is_failing.then(|| multipath.doubt.since.unwrap_or(now));
        multipath.doubt.since = doubted_since;
        let Some(second) = multipath.other_mut(id) else { return };
        second.review_trial(now);
        let is_fit = second.standing.stage == Stage::Open && !second.is_late(now);
        let has_just_answered = doubted_since.is_some_and(|since| second.contact.acked_sent_at >= since)
            && second.rtt.latest() < second.failing_after();
        // However late that answer was, the main path has yet to give one for a packet that was overdue before.
        let has_overtaken = second.standing.stage == Stage::Open
            && self.path.failing_at().is_some_and(|at| second.contact.acked_sent_at >= at);
        // A short stall of a fast path costs less than a move to a slow one.
        let is_worth_waiting_for = is_far_faster(&self.path, second)
            && self.path.failing_at().is_some_and(|at| now < at + PATIENCE_BEFORE_A_SLOW_PATH);
        let is_missed = second.standing.has_answered_on_trial()
            && (is_far_faster(second, &self.path) || self.path.is_late(now));
        // Another stack may send every path's acknowledgements on one, dead or not, until that is abandoned. Only
        // a challenge is sure to be answered where it was made.
        let needs_a_challenge = second.standing.stage == Stage::Open
            && second.back_off == BackOff::Doubling
            && self.path.failing_at().is_some_and(|at| now > at + self.path.failing_after());
        if needs_a_challenge && second.standing.proven_at > doubted_since {
            self.path.standing.end(AbandonReason::Unreachable);
            self.make_main(id);
            self.settle_paths();
        } else if needs_a_challenge && second.challenge_due().is_none() {
            self.on_path(id, Self::challenge_path);
        } else if (has_overtaken || is_fit && has_just_answered) && !is_worth_waiting_for {
            self.path.standing.on_failed(now);
            self.resend_oldest(usize::MAX);
            self.make_main(id);
        } else if is_fit && is_preferred && (!second.standing.is_on_trial() || is_missed) {
            self.make_main(id);
        } else if doubted_since == Some(now) && second.sent.timed_from != Some(now) {
            second.contact.pings = true;
        } else if is_failing || second.is_late(now) || is_preferred || is_wanted_back {
            // Only beside other traffic, so that an idle connection stays silent.
            let silence = second.awaited_since().map_or(Span::ZERO, |since| now - since);
            let mut gap = PROBE_GAP.max(silence / 4);
            if is_failing || is_wanted_back {
                gap = gap.min(LONGEST_PROBE_GAP_IN_NEED);
            } else if is_preferred {
                gap = gap.min(LONGEST_PROBE_GAP_IF_PREFERRED);
            }
            second.contact.pings |=
                second.sent.timed_from.map(|last| last + gap) <= self.path.sent.timed_from;
        }
    }

    /// When the choice may next change, short of news.
    pub(super) fn choice_times(&self) -> [Option<Time>; 3] {
        let (Some(multipath), Some(_)) = (&self.multipath, self.second_path()) else { return [None; 3] };
        [self.late_ping_at(), self.path.failing_at(), multipath.detours.due()]
    }

    pub(super) fn make_main(&mut self, id: PathId) {
        self.path.standing.has_originals = true;
        self.path.data_at = None;
        self.take_in_hand(id).expect("the new main path is one of the connection's");
        self.path.trust(self.now);
        self.repair.on_new_main_path();
        self.has_endpoint_news = true;
        if let Some(multipath) = &mut self.multipath {
            multipath.main = id;
            multipath.doubt = Doubt::default();
            multipath.detours = Detours::default();
        }
        self.announce_statuses();
    }

    /// Has a client ask the server to use the main path, and to keep the others in reserve (RFC 10069 section 3.3).
    pub(super) fn announce_statuses(&mut self) {
        let (Some(multipath), Side::Client) = (&mut self.multipath, self.side) else { return };
        multipath.status_sequence = multipath.status_sequence.saturating_add(1);
        for path in
            std::iter::once(&self.path).chain(&multipath.others).filter(|path| path.standing.is_live())
        {
            self.control.push(Control::Path(PathControl::Status {
                path: path.id,
                sequence: multipath.status_sequence,
                is_backup: path.id != multipath.main,
            }));
        }
    }

    /// Lower is preferred.
    fn rank(&self, path: &Path) -> (bool, Option<usize>) {
        (path.standing.is_backup(), path.place_among(&self.local_addresses))
    }

    /// The main path's rate, if that is too low for its backlog.
    fn crawling_rate(&self) -> Option<f64> {
        let rate = self.path.controller.limited_rate()?;
        (self.streams.has_waiting() && self.streams.held() as f64 > CRAWL_BACKLOG * rate).then_some(rate)
    }

    fn crawls_beside(&self, second: &Path) -> bool {
        let Some(rate) = self.crawling_rate() else { return false };
        !second.standing.is_on_trial()
            && second.controller.limited_rate().map_or(rate < CRAWL_RATE, |other| other > FASTER * rate)
    }

    fn late_ping_at(&self) -> Option<Time> {
        let pings = self.multipath.as_ref()?.doubt.pings;
        if pings >= LATE_PINGS {
            return None;
        }
        Some(self.path.late_at()? + LATE_PING_GAP * pings.into())
    }

    fn act_on_lateness(&mut self) {
        let now = self.now;
        let is_late = self.path.is_late(now);
        let is_ping_due = self.late_ping_at().is_some_and(|at| at <= now);
        let is_sparing = self.peer.second_path == SecondPath::WhenLate;
        let Some(Multipath { doubt, detours, .. }) = self.multipath.as_deref_mut() else { return };
        if is_ping_due {
            doubt.pings += 1;
            self.path.contact.pings = true;
        } else if !is_late {
            doubt.pings = 0;
        }
        if is_sparing && doubt.bypassed_at.is_some_and(|at| now < at + ECHO) {
            detours.hurry(now);
        }
    }
}

fn is_far_faster(path: &Path, other: &Path) -> bool {
    other.controller.limited_rate().is_some_and(|rate| path.controller.rate() > FASTER * rate)
}
