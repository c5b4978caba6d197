//! Finds out why an edge has sent its link away, before the next request needs one.
//!
//! An edge says the same when it drains and when a new process takes its port, and only a probe tells which. In a release
//! clients had better stay than crowd the edges that have had their turn. In a drain they must know how many others drain too.

use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use super::action::{Action, LinkId, Transport};
use super::board::Board;
use super::edges::Target;

pub(super) struct Farewell {
    target: Target,
    /// How long a probe may take.
    wait: Duration,
    until: Instant,
    has_asked_around: bool,
}

impl Farewell {
    pub(super) fn begin(board: &mut Board, link: LinkId) -> Option<Self> {
        let target = board.target(link).clone();
        if !is_farewell(board, link) || !board.edges.answers_probes || !board.edges.lists(&target) {
            return None;
        }
        (0..2).for_each(|_| board.act(Action::Probe(target.address)));
        let wait = board.vitals(link).hearing.answer_time();
        board.wake(board.now + wait);
        Some(Self { target, wait, until: board.now + wait, has_asked_around: false })
    }

    pub(super) fn advance(&mut self, board: &mut Board) -> ControlFlow<()> {
        if !board.edges.is_avoided(board.now, &self.target) {
            board.edges.prefer(&self.target);
            return ControlFlow::Break(());
        }
        let own = self.target.address;
        let is_shut =
            !self.has_asked_around && board.news.echoes.iter().any(|echo| echo.edge == own && echo.is_shut());
        if !is_shut && !board.is_due(self.until) {
            return ControlFlow::Continue(());
        }
        if std::mem::replace(&mut self.has_asked_around, true) {
            return ControlFlow::Break(());
        }
        let siblings = board.edges.chart().and_then(|chart| Some(chart.addresses(chart.city_of(own)?)));
        for sibling in siblings.unwrap_or_default() {
            board.probe_if_allowed(sibling, own);
        }
        self.until = board.now + 2 * self.wait;
        board.wake(self.until);
        ControlFlow::Continue(())
    }
}

/// Whether a link that takes no more requests was told so by its edge, which still lives.
pub(super) fn is_farewell(board: &Board, link: LinkId) -> bool {
    let vitals = board.vitals(link);
    board.transport(link) == Transport::Quic && !vitals.is_closed && !vitals.has_idled_out
}
