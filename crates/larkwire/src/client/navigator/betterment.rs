//! Looks for a link that is better than one that answers: another edge, TCP where UDP makes no progress, or QUIC again.
//!
//! Each try waits for a request or for the edge to ask, so nothing is sent while the app sends nothing.

use std::task::Poll;
use std::time::{Duration, Instant};

use super::action::{Action, Direction, Haste, LinkId, Transport};
use super::board::{Board, Stage};
use super::event::Measurement;
use super::progress::{Finding, MOST_SCRAPS, Watch};
use super::refuge;
use super::search::{Found, Search};
use super::survey::Survey;
use super::suspicion::PING_INTERVAL;
use crate::client::backoff::doubled;

/// How long each try at returning from TCP to QUIC waits for a handshake.
const RETURN_WINDOW: Duration = Duration::from_millis(1500);
/// How long a QUIC link must then go on answering pings. On some networks a handshake is all of a flow that passes.
const PROBATION: Duration = Duration::from_secs(1);
/// The mean pause after such a try doubles from the first of these to the second.
const RETURN_PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(60)];
/// The same, after a try at TCP.
const TCP_PAUSES: [Duration; 2] = [Duration::from_secs(60), Duration::from_secs(1800)];
/// How many times faster than a slow QUIC link TCP must be.
const MARGIN: f64 = 2.0;
/// What arrives in less time may be one burst, over either of them.
const BURST: Duration = Duration::from_millis(500);
/// How long QUIC is left alone after TCP has been that much faster.
const POLICED_SPELL: Duration = Duration::from_secs(300);

pub(super) struct Betterment {
    /// It is the link's first turn, which counts as a use.
    is_new: bool,
    survey: Option<Survey>,
    /// When it may next look for an edge with room.
    next_look: Instant,
    redial: Redial,
    watch: Watch,
    /// The try at the other transport.
    attempt: Option<Attempt>,
    attempts: u32,
    next_attempt: Instant,
}

/// The one dial to an edge that has taken over from the link's.
#[derive(Clone, Copy, PartialEq)]
enum Redial {
    Unasked,
    Dialling(LinkId),
    Over,
}

enum Attempt {
    SeekingQuic { search: Box<Search>, until: Instant },
    QuicOnProbation { link: LinkId, next_ping: Instant, until: Instant },
    DiallingTcp { link: LinkId, trial: Option<Trial> },
    MeasuringTcp { link: LinkId, trial: Trial },
}

/// What a measurement must show before TCP is taken.
#[derive(Clone, Copy)]
enum Trial {
    /// TCP is much faster in this direction than QUIC, whose best rate this was.
    Outruns(Direction, f64),
    /// QUIC brings only scraps, even when it is asked for more.
    StaysStarved,
}

impl Trial {
    fn direction(self) -> Direction {
        match self {
            Self::Outruns(direction, _) => direction,
            Self::StaysStarved => Direction::Down,
        }
    }

    fn is_passed_by(self, Measurement { tcp_bytes, quic_bytes, took }: Measurement) -> bool {
        let Self::Outruns(_, best) = self else { return quic_bytes < 4 * MOST_SCRAPS };
        let rate = if took < BURST { best } else { best.max(quic_bytes as f64 / took.as_secs_f64()) };
        tcp_bytes as f64 > MARGIN * rate * took.max(BURST).as_secs_f64()
    }
}

impl Betterment {
    pub(super) fn new(board: &Board) -> Self {
        Self {
            is_new: true,
            survey: None,
            next_look: board.now,
            redial: Redial::Unasked,
            watch: Watch::default(),
            attempt: None,
            attempts: 0,
            next_attempt: board.now,
        }
    }

    pub(super) fn awaits_echoes(&self) -> bool {
        self.survey.is_some() || matches!(self.attempt, Some(Attempt::SeekingQuic { .. }))
    }

    pub(super) fn list_links(&self, held: &mut Vec<LinkId>) {
        held.extend(self.survey.as_ref().and_then(Survey::dial));
        if let Redial::Dialling(link) = self.redial {
            held.push(link);
        }
        match &self.attempt {
            Some(Attempt::SeekingQuic { search, .. }) => held.extend(search.dials()),
            Some(
                Attempt::QuicOnProbation { link, .. }
                | Attempt::DiallingTcp { link, .. }
                | Attempt::MeasuringTcp { link, .. },
            ) => held.push(*link),
            None => {}
        }
    }

    /// Takes in the turn's news, and sends nothing.
    pub(super) fn hear(&mut self, board: &Board, own: LinkId) {
        if let Some(survey) = &mut self.survey {
            survey.hear(board, own);
        }
    }

    pub(super) fn is_surveying(&self) -> bool {
        self.survey.is_some()
    }

    /// Gives a link that is better than `own`, once there is one.
    pub(super) fn advance(&mut self, board: &mut Board, own: LinkId) -> Option<LinkId> {
        let is_used = std::mem::take(&mut self.is_new) || board.was_used(own);
        let transport = board.transport(own);
        if let Some(successor) = self.redial(board, own) {
            return Some(successor);
        }
        if transport == Transport::Quic
            && let Some(better) = self.survey(board, own, is_used)
        {
            return Some(better);
        }
        if self.attempt.is_none() && board.now >= self.next_attempt {
            self.attempt = match transport {
                Transport::Quic if board.settings.has_tcp => self.try_tcp(board, own),
                Transport::Tcp
                    if is_used && board.settings.has_udp && !board.network.shuns_udp(board.now) =>
                {
                    Some(Attempt::SeekingQuic {
                        search: Box::new(Search::new(board).beside_tcp()),
                        until: board.now + RETURN_WINDOW,
                    })
                }
                Transport::Quic | Transport::Tcp => None,
            };
        }
        let Poll::Ready(better) = self.attempt.as_mut()?.advance(board, own) else { return None };
        let pauses = if transport == Transport::Tcp { RETURN_PAUSES } else { TCP_PAUSES };
        self.attempt = None;
        self.next_attempt = board.after_about(doubled(pauses, self.attempts));
        self.attempts += 1;
        better.filter(|better| board.is_usable(*better))
    }

    fn redial(&mut self, board: &mut Board, own: LinkId) -> Option<LinkId> {
        let vitals = board.vitals(own);
        // An unused link is let go, or frequent releases would keep an idle phone connected for good.
        if self.redial == Redial::Unasked && vitals.is_asked_to_redial && vitals.requests > 0 {
            self.redial =
                Redial::Dialling(board.dial(board.target(own).clone(), Transport::Quic, Haste::Usual));
        }
        let Redial::Dialling(link) = self.redial else { return None };
        if matches!(board.stage(link), Stage::Dialling { .. } | Stage::Reached) {
            return None;
        }
        self.redial = Redial::Over;
        board.is_usable(link).then_some(link)
    }

    fn survey(&mut self, board: &mut Board, own: LinkId, is_used: bool) -> Option<LinkId> {
        let vitals = board.vitals(own);
        if self.survey.is_none() && (vitals.is_full || vitals.is_shed) && board.now >= self.next_look {
            self.next_look = board.after_about(refuge::PAUSE);
            self.survey = refuge::look(board, own).map(Survey::SeekingRoom);
        }
        if self.survey.is_none() && is_used && board.edges.begin_survey(board.now) {
            self.survey = Some(Survey::begin(board, own));
        }
        let Poll::Ready(better) = self.survey.as_mut()?.advance(board, own) else { return None };
        self.survey = None;
        better
    }

    fn try_tcp(&mut self, board: &mut Board, own: LinkId) -> Option<Attempt> {
        let trial = match self.watch.advance(board, own) {
            _ if board.network.shuns_udp(board.now) => None,
            Some(Finding::Starved) if board.settings.has_edges => Some(Trial::StaysStarved),
            Some(Finding::Stuck | Finding::Starved) => {
                board.network.on_no_progress(board.now);
                None
            }
            // Only an edge can be asked to carry bytes that run nothing.
            Some(Finding::Slow(..)) if !board.settings.has_edges => return None,
            Some(Finding::Slow(direction, rate)) => Some(Trial::Outruns(direction, rate)),
            None => return None,
        };
        let link = board.dial(board.target(own).clone(), Transport::Tcp, Haste::Usual);
        Some(Attempt::DiallingTcp { link, trial })
    }
}

impl Attempt {
    fn advance(&mut self, board: &mut Board, own: LinkId) -> Poll<Option<LinkId>> {
        match self {
            Self::SeekingQuic { search, until } => {
                if board.is_due(*until) {
                    return Poll::Ready(None);
                }
                if let Some(Found::Link(link)) = search.advance(board) {
                    let until = board.now + PROBATION + board.vitals(link).hearing.rtt;
                    *self = Self::QuicOnProbation { link, next_ping: board.now, until };
                }
            }
            Self::QuicOnProbation { link, next_ping, until } => {
                if !board.is_usable(*link) || board.vitals(*link).hearing.is_silent(board.now) {
                    return Poll::Ready(None);
                }
                if board.is_due(*until) {
                    return Poll::Ready(Some(*link));
                }
                if board.is_due(*next_ping) {
                    board.act(Action::Ping(*link));
                    *next_ping = board.now + PING_INTERVAL;
                    board.wake(*next_ping);
                }
            }
            &mut Self::DiallingTcp { link, trial } => match (board.stage(link), trial) {
                (Stage::Dialling { .. } | Stage::Reached, _) => {}
                (Stage::Failed(_), _) => return Poll::Ready(None),
                (Stage::Open(_), None) => return Poll::Ready(Some(link)),
                (Stage::Open(_), Some(trial)) => {
                    board.act(Action::Measure { link, beside: own, direction: trial.direction() });
                    *self = Self::MeasuringTcp { link, trial };
                }
            },
            &mut Self::MeasuringTcp { link, trial } => {
                let Some(measurement) = board.measured(link) else { return Poll::Pending };
                if !trial.is_passed_by(measurement) {
                    return Poll::Ready(None);
                }
                let until = board.after_about(POLICED_SPELL);
                board.network.shun_udp_until(until);
                return Poll::Ready(Some(link));
            }
        }
        Poll::Pending
    }
}
