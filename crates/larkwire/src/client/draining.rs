//! Watches a link that takes no new requests, until its last one ends.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::context::Context;
use super::edges::Edges;
use super::link::{Link, PING_INTERVAL};
use super::prober::Prober;

/// How long such a link is silent before it tries a new socket, which costs it its window.
const REBIND_AFTER: Duration = Duration::from_secs(1);
/// How often a link that owes no answer is checked for its last request's end.
const IDLE_CHECK: Duration = Duration::from_secs(1);
/// In how many rounds of probes other edges must answer, and this one not, before it is taken for dead.
const ROUNDS_TO_DEATH: u32 = 7;

/// There is no reason to be patient with `link`: at its first silence, the requests that can be repeated try
/// elsewhere too. `has_failed` says that another edge has already answered while it did not.
pub(super) async fn see_out(context: Arc<Context>, edges: Arc<Mutex<Edges>>, link: Link, has_failed: bool) {
    let mut network_changes = context.network_changes.subscribe();
    while link.open_requests() > 0 && !link.is_closed() {
        let silence = async {
            link.falls_silent().await;
            link.abandon();
            tokio::select! {
                () = ping_until_heard(&link) => link.set_dead(false),
                () = find_dead(&context, &edges, &link, has_failed) => {}
            }
        };
        let last_request = async {
            while link.open_requests() > 0 && !link.is_closed() {
                sleep(IDLE_CHECK).await;
            }
        };
        tokio::select! {
            () = silence => {}
            () = last_request => {}
            Ok(()) = network_changes.changed() => link.change_network(),
        }
    }
}

async fn ping_until_heard(link: &Link) {
    let mut is_rebound = false;
    while link.is_silent() {
        // The fault may be in the socket or its NAT mapping, and some requests have no other edge.
        if !is_rebound && link.silent_for() >= REBIND_AFTER.max(link.longest_stall()) {
            link.rebind();
            is_rebound = true;
        }
        link.ping();
        sleep(PING_INTERVAL).await;
    }
}

/// Decides that the edge is dead, for the responses that nothing could replace. It never returns.
///
/// Silence alone is too little. It may be a tunnel, so other edges must answer. Or the edge may be waiting to
/// validate the client's new address, which takes seconds if its challenges are lost, so probes must fail too.
async fn find_dead(context: &Context, edges: &Mutex<Edges>, link: &Link, has_failed: bool) {
    let (mut prober, own, mut rounds) = (Prober::new(context.quic.network.clone()), link.target.address, 0);
    loop {
        let round_ends = Instant::now() + PING_INTERVAL;
        if link.quic().is_some() && link.is_watched_for_death() {
            let others = edges.lock().targets(Some(&link.target)).into_iter().map(|target| target.address);
            let others: Vec<_> = others.filter(|address| *address != own).take(2).collect();
            for edge in [own].into_iter().chain(others) {
                prober.send(edge).await;
            }
        }
        // A TCP connection cannot follow a new address, so a live edge would not save it.
        let (mut others_answer, mut own_answers) = (has_failed && link.quic().is_none(), false);
        loop {
            tokio::select! {
                echo = prober.echo() => if echo.edge == own { own_answers = true } else { others_answer = true },
                () = sleep_until(round_ends) => break,
            }
        }
        rounds = if own_answers { 0 } else { rounds + u32::from(others_answer) };
        link.set_dead(rounds >= ROUNDS_TO_DEATH);
    }
}
