//! Moves a client to an edge that is nearer or less loaded, while it is in use.
//!
//! A *survey* probes a sample of the edges together with the current one. The probes share the radio's queue, so
//! the differences between their round trips are the edges' own.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::context::Context;
use super::edges::{Edges, NEAR_MS, Target, WORTH_A_MOVE_MS};
use super::link::{Link, Transport};
use super::prober::{Echo, MAX_TARGETS, Prober};
use crate::probe::Load;

/// How many edges a survey takes in, beside the current one.
const SAMPLE: usize = MAX_TARGETS - 1;
/// How much longer than the current edge the others may take to answer.
const PROBE_WAIT: Duration = Duration::from_millis(400);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
/// How many more surveys must not contradict the first, and how many of them must agree with it.
const CONFIRMATIONS: (u32, u32) = (4, 2);
/// An edge is left for its load from this percentage on, and for one that has this many points less.
const LOAD_TO_LEAVE: (u8, u8) = (50, 20);

/// Gives a link that is better than `link`, once there is one. It sends nothing while the app sends nothing.
pub(super) async fn find_better(context: &Context, edges: &Mutex<Edges>, link: &Link) -> Link {
    loop {
        if edges.lock().begin_survey()
            && let Some(target) = choose(context, edges, link).await
        {
            match Link::dial(context, target.clone(), Transport::Quic, false).await {
                Ok(better) if edges.lock().lists(&target) => return better,
                _ => edges.lock().demote(&target),
            }
        }
        link.is_used().await;
    }
}

async fn choose(context: &Context, edges: &Mutex<Edges>, link: &Link) -> Option<Target> {
    let names = edges.lock().unresolved_names(SAMPLE);
    join_all(names.iter().map(async |host| {
        if let Ok(Ok(found)) = timeout(LOOKUP_TIMEOUT, host.look_up()).await {
            edges.lock().update(host, found);
        }
    }))
    .await;
    let sample = edges.lock().sample(&link.target, SAMPLE);
    if sample.is_empty() {
        return None;
    }
    let mut prober = Prober::new(context.quic.network.clone());
    let (own, echoes) = survey(&mut prober, link, &sample).await?;
    let found: Vec<_> = echoes.iter().map(|echo| (echo, lead(&own, echo))).collect();
    edges.lock().on_survey(&own, found.iter().copied());

    let target_of = |echo: &Echo| sample.iter().find(|target| target.address == echo.edge).cloned();
    let may_go = |echo: &Echo| {
        echo.load != Some(Load::DRAINING)
            && target_of(echo).is_some_and(|target| edges.lock().is_trusted(&target))
    };
    let open: Vec<_> = found.into_iter().filter(|(echo, _)| may_go(echo)).collect();
    let nearest = open.iter().map(|(_, lead)| *lead).max()?.max(0);
    // The less loaded of two random ones, so that clients do not all rush to one edge. The sample is in random order.
    let near = sample.iter().filter_map(|target| open.iter().find(|(echo, _)| echo.edge == target.address));
    let (echo, _) =
        near.filter(|(_, lead)| *lead >= nearest - NEAR_MS).take(2).min_by_key(|(echo, _)| echo.load)?;
    let target = target_of(echo)?;
    let is_better = if nearest > WORTH_A_MOVE_MS {
        has_room(&own, echo) && is_nearer(&mut prober, link, &target).await
    } else {
        rand::random_bool(share_to_move(own.load, echo.load))
    };
    is_better.then_some(target)
}

/// Gives the echo of the current edge and those of the others, unless the first is lost.
async fn survey(prober: &mut Prober, link: &Link, others: &[Target]) -> Option<(Echo, Vec<Echo>)> {
    let (own, began) = (link.target.address, Instant::now());
    // It goes first, so that a stall in between cannot make another look nearer.
    for edge in [own, own].into_iter().chain(others.iter().map(|target| target.address)) {
        prober.send(edge).await;
    }
    let mut echoes = Vec::<Echo>::new();
    let has = |echoes: &[Echo], edge: SocketAddr| echoes.iter().position(|echo| echo.edge == edge);
    let hear_all = async {
        while echoes.len() <= others.len() {
            let echo = prober.echo().await;
            if echo.sent >= began && has(&echoes, echo.edge).is_none() {
                echoes.push(echo);
            }
        }
    };
    _ = timeout(link.rtt() + PROBE_WAIT, hear_all).await;
    let own = echoes.swap_remove(has(&echoes, own)?);
    Some((own, echoes))
}

/// One packet can be held up by itself, so a move rests on several.
async fn is_nearer(prober: &mut Prober, link: &Link, target: &Target) -> bool {
    let ((tries, needed), mut agreed) = (CONFIRMATIONS, 0);
    for _ in 0..tries {
        let Some((own, echoes)) = survey(prober, link, std::slice::from_ref(target)).await else { continue };
        if echoes.iter().any(|echo| lead(&own, echo) <= NEAR_MS / 2) {
            return false;
        }
        agreed += echoes.len() as u32;
        if agreed == needed {
            return true;
        }
    }
    false
}

/// By how many milliseconds `other` is nearer.
fn lead(own: &Echo, other: &Echo) -> i32 {
    own.rtt.as_millis() as i32 - other.rtt.as_millis() as i32
}

/// Whether nearness is worth `other`'s load. Clients that an edge sheds for its load must not come straight back.
fn has_room(own: &Echo, other: &Echo) -> bool {
    own.load.zip(other.load).is_none_or(|(own, other)| other.0 < 90 || other <= own)
}

/// The share of an edge's clients that would even the two loads out, were all of them to compare now.
fn share_to_move(own: Option<Load>, other: Option<Load>) -> f64 {
    let (least, gap) = LOAD_TO_LEAVE;
    match own.zip(other) {
        Some((Load(own), Load(other))) if own >= least && own.saturating_sub(other) >= gap => {
            f64::from(own - other) / f64::from(own) / 2.0
        }
        _ => 0.0,
    }
}
