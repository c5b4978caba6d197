//! Finds an edge that is nearer or less loaded, while the client is in use.
//!
//! With a directory that is [`Homing`]. Without, a survey probes a sample of the app's edges together with the current
//! one. The probes share the radio's queue, so the differences between their round trips are the edges' own.

use std::task::Poll;
use std::time::{Duration, Instant};

use super::action::{Haste, LinkId, Transport};
use super::board::{Board, Stage};
use super::echo::{Echo, share_to_move};
use super::edges::{NEAR_MS, Target, WORTH_A_MOVE_MS};
use super::health::Fault;
use super::homing::Homing;
use super::refuge;
use super::round::Round;

/// How many edges a survey takes in, beside the current one.
const SAMPLE: usize = 16;
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
/// How many more rounds must not contradict the first. One packet can be held up by itself.
const CONFIRMING_ROUNDS: u32 = 4;
/// How many of them must agree with it.
const AGREEING_ROUNDS: u32 = 2;

pub(super) enum Survey {
    Homing(Homing),
    LookingUp {
        until: Instant,
    },
    Comparing(Round),
    Confirming {
        round: Round,
        rounds: u32,
        agreed: u32,
    },
    /// The current edge is full.
    SeekingRoom(Round),
    Dialling(LinkId),
}

impl Survey {
    pub(super) fn begin(board: &mut Board, link: LinkId) -> Self {
        if let Some(homing) = Homing::begin(board, link) {
            return Self::Homing(homing);
        }
        board.edges.draw_unresolved_names(SAMPLE).into_iter().for_each(|host| board.look_up(host));
        Self::LookingUp { until: board.now + LOOKUP_TIMEOUT }
    }

    pub(super) fn dial(&self) -> Option<LinkId> {
        if let Self::Dialling(dial) = self { Some(*dial) } else { None }
    }

    pub(super) fn hear(&mut self, board: &Board, link: LinkId) {
        if let Self::Homing(homing) = self {
            homing.hear(board, link);
        }
    }

    /// Ends with a link that is better than `link`, if it has found one.
    pub(super) fn advance(&mut self, board: &mut Board, link: LinkId) -> Poll<Option<LinkId>> {
        let next = match self {
            Self::Homing(homing) => {
                let better = std::task::ready!(homing.advance(board, link)).zip(board.edges.chart());
                let target = better.map(|(address, chart)| Target { host: chart.host.clone(), address });
                target.map(|target| Self::Dialling(board.dial(target, Transport::Quic, Haste::Leisurely)))
            }
            Self::LookingUp { until } => {
                if board.open_lookups() > 0 && !board.is_due(*until) {
                    return Poll::Pending;
                }
                let own = board.target(link).clone();
                let sample = board.edges.sample(board.now, &own, SAMPLE);
                (!sample.is_empty()).then(|| Self::Comparing(Round::begin(board, link, sample)))
            }
            Self::Comparing(round) => {
                std::task::ready!(round.advance(board, link));
                choose(board, link, round)
            }
            Self::SeekingRoom(round) => {
                std::task::ready!(round.advance(board, link));
                let target = refuge::choose(board, link, round);
                target.map(|target| Self::Dialling(board.dial(target, Transport::Quic, Haste::Usual)))
            }
            Self::Confirming { round, rounds, agreed } => {
                std::task::ready!(round.advance(board, link));
                let lead = round.own.zip(round.echoes.first()).map(|(own, other)| lead(&own, other));
                let agreed = *agreed + u32::from(lead.is_some());
                let rounds = *rounds + 1;
                let target = round.others[0].clone();
                if lead.is_some_and(|lead| lead <= NEAR_MS / 2) {
                    None
                } else if agreed == AGREEING_ROUNDS {
                    Some(Self::Dialling(board.dial(target, Transport::Quic, Haste::Leisurely)))
                } else if rounds < CONFIRMING_ROUNDS {
                    Some(Self::Confirming { round: Round::begin(board, link, vec![target]), rounds, agreed })
                } else {
                    None
                }
            }
            Self::Dialling(dial) => match board.stage(*dial) {
                Stage::Dialling { .. } | Stage::Reached => return Poll::Pending,
                Stage::Open(_) if board.is_usable(*dial) => return Poll::Ready(Some(*dial)),
                Stage::Open(_) | Stage::Failed(_) => {
                    let target = board.target(*dial).clone();
                    board.edges.demote(board.now, &target, Fault::Failure);
                    None
                }
            },
        };
        let Some(next) = next else { return Poll::Ready(None) };
        *self = next;
        Poll::Pending
    }
}

/// What follows the first round.
fn choose(board: &mut Board, link: LinkId, round: &Round) -> Option<Survey> {
    let own = round.own?;
    board.edges.on_survey(board.now, &own, round.echoes.iter().map(|echo| (echo, lead(&own, echo))));
    // The sample is in random order.
    let echo_of = |target: &Target| round.echoes.iter().find(|echo| echo.edge == target.address);
    let mut open = Vec::from_iter(round.others.iter().filter_map(|target| Some((target, echo_of(target)?))));
    open.retain(|(target, echo)| !echo.is_shut() && board.edges.is_trusted(board.now, target));
    let nearest = open.iter().map(|(_, echo)| lead(&own, echo)).max()?.max(0);
    // The less loaded of two random ones, so that clients do not all rush to one edge.
    let near = open.into_iter().filter(|(_, echo)| lead(&own, echo) >= nearest - NEAR_MS);
    let (target, echo) = near.take(2).min_by_key(|(_, echo)| echo.load)?;
    if nearest > WORTH_A_MOVE_MS {
        let round = has_room(&own, echo).then(|| Round::begin(board, link, vec![target.clone()]))?;
        return Some(Survey::Confirming { round, rounds: 0, agreed: 0 });
    }
    let moves = board.draw(share_to_move(own.load, echo.load));
    moves.then(|| Survey::Dialling(board.dial(target.clone(), Transport::Quic, Haste::Leisurely)))
}

/// By how many milliseconds `other` is nearer.
fn lead(own: &Echo, other: &Echo) -> i32 {
    own.rtt.as_millis() as i32 - other.rtt.as_millis() as i32
}

/// Whether nearness is worth `other`'s load. Clients that an edge sheds for its load must not come straight back.
fn has_room(own: &Echo, other: &Echo) -> bool {
    own.load.zip(other.load).is_none_or(|(own, other)| other.0 < 90 || other <= own)
}
