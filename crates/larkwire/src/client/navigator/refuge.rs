//! Leaves a full edge, but only for one that shows room.
//!
//! A client that took each shed request to another edge would double its load just when all edges are full, and tip
//! them in turn. So it sends a few probes, which cost an edge next to nothing, and moves whole or not at all.

use std::time::Duration;

use super::action::LinkId;
use super::board::Board;
use super::echo::{Echo, share_to_move};
use super::edges::Target;
use super::health::Fault;
use super::round::Round;
use crate::probe::Load;

/// The mean time between looks. It is longer than an edge's load takes to show those that have come.
pub(super) const PAUSE: Duration = Duration::from_secs(3);
/// How many of the best edges are probed.
const BEST: usize = 2;
/// An edge has room up to this load.
const ROOMY: Load = Load(80);
/// Room is not worth a round trip that is longer by more than this.
const FARTHEST: Duration = Duration::from_millis(50);

/// Probes the best few others, and one that has failed: the edge whose loss has filled the rest may be back.
pub(super) fn look(board: &mut Board, link: LinkId) -> Option<Round> {
    let own = board.target(link).clone();
    let mut others = board.edges.targets(board.now, Some(&own));
    others.retain(|target| target.address != own.address);
    let (failed, mut sample): (Vec<_>, Vec<_>) =
        others.into_iter().partition(|target| board.edges.is_avoided(board.now, target));
    sample.truncate(BEST);
    sample.extend(board.edges.draw(failed, 1));
    (!sample.is_empty()).then(|| Round::begin(board, link, sample))
}

/// The edge to move to, if any.
pub(super) fn choose(board: &mut Board, link: LinkId, round: &Round) -> Option<Target> {
    let rtt = round.own.map_or(board.vitals(link).hearing.rtt, |own| own.rtt);
    let is_fit = |echo: &&Echo| has_room(echo.load) && echo.rtt <= rtt + FARTHEST;
    let fit = round.echoes.iter().filter(is_fit).filter_map(|echo| Some((round.target_of(echo)?, echo.load)));
    // One that cannot answer a probe is as full as can be.
    let own_load = round.own.map_or(Some(Load(100)), |own| own.load);
    if !has_room(own_load) {
        // All of its clients look, so only as many go as would even the loads out.
        let (target, load) = fit.min_by_key(|(_, load)| *load)?;
        let own_load = own_load.min(Some(Load(100)));
        return board.draw(share_to_move(own_load, load.or(Some(Load(0))))).then(|| target.clone());
    }
    if !board.vitals(link).is_shed {
        return None;
    }
    // It sheds for a cause that its load does not show, and others may too. So no edge is tried twice.
    let trusted = fit.filter(|(target, _)| board.edges.is_trusted(board.now, target));
    let (target, _) = trusted.min_by_key(|(_, load)| *load)?;
    let own = board.target(link).clone();
    board.edges.demote(board.now, &own, Fault::Failure);
    Some(target.clone())
}

/// A server that answers and tells no load is given the benefit of the doubt.
fn has_room(load: Option<Load>) -> bool {
    load.is_none_or(|load| load <= ROOMY)
}
