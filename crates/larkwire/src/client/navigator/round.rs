//! Compares some edges with the current one.

use std::task::Poll;
use std::time::{Duration, Instant};

use super::action::{Action, LinkId};
use super::board::Board;
use super::echo::Echo;
use super::edges::Target;

/// How much longer than the current edge the others may take to answer.
const PROBE_WAIT: Duration = Duration::from_millis(400);

/// One probe to each of some edges, and two to the current one.
pub(super) struct Round {
    pub(super) others: Vec<Target>,
    began: Instant,
    pub(super) own: Option<Echo>,
    pub(super) echoes: Vec<Echo>,
}

impl Round {
    pub(super) fn begin(board: &mut Board, link: LinkId, others: Vec<Target>) -> Self {
        let own = board.target(link).address;
        // It goes first, so that a stall in between cannot make another look nearer.
        for edge in [own, own].into_iter().chain(others.iter().map(|target| target.address)) {
            board.act(Action::Probe(edge));
        }
        board.wake(board.now + board.vitals(link).hearing.rtt + PROBE_WAIT);
        Self { others, began: board.now, own: None, echoes: Vec::new() }
    }

    pub(super) fn advance(&mut self, board: &mut Board, link: LinkId) -> Poll<()> {
        for echo in board.news.echoes.iter().filter(|echo| echo.sent >= self.began) {
            if echo.edge == board.target(link).address {
                self.own.get_or_insert(*echo);
            } else if self.target_of(echo).is_some()
                && self.echoes.iter().all(|known| known.edge != echo.edge)
            {
                self.echoes.push(*echo);
            }
        }
        let has_all = self.own.is_some() && self.echoes.len() == self.others.len();
        let ends = self.began + board.vitals(link).hearing.rtt + PROBE_WAIT;
        if has_all || board.is_due(ends) { Poll::Ready(()) } else { Poll::Pending }
    }

    pub(super) fn target_of(&self, echo: &Echo) -> Option<&Target> {
        self.others.iter().find(|target| target.address == echo.edge)
    }
}
