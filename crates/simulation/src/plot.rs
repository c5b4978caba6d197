//! A run from its start to its end: a minute of requests and faults, and then a calm in which everything must end.

use std::time::Duration;

use larkwire_ledger::operator::{State, Unsettled};
use tokio::task::spawn_local;
use tokio::time::sleep;

use crate::draw::up_to;
use crate::faults;
use crate::kernel::{self, Machine};
use crate::story::{self, WORLD};
use crate::world::requests::payment;
use crate::world::settings::Settling;
use crate::world::{CALM_AT, World, memory, requests, world};

/// How long the calm may last. An edge's longest wait is a minute, and a call's is 75 s.
const PATIENCE: Duration = Duration::from_secs(400);
/// A sweep asks about an old claim every 30 s, once the edges and the backends have started again.
const SETTLING: Duration = Duration::from_secs(45);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A backend that was sick is tried again within this time, and so is an edge that was dead.
const RECOVERY: Duration = Duration::from_secs(30);

pub(crate) fn play(seed: u64) {
    kernel::start(seed);
    Machine::named("world".into()).spawn(async {
        World::make();
        note!(WORLD, "{:?}", world().settings);
        let patience = spawn_local(lose_patience());
        start().await;
        faults::play().await;
        note!(WORLD, "the faults have ended");
        if world().settings.settling == Settling::Always {
            doubts_settle_in_time().await;
        }
        wait_for_all().await;
        sleep(RECOVERY).await;
        requests::call_last_round().await;
        wait_for_all().await;
        world().keys.check_edges().await;
        world().homes.check();
        patience.abort();
        memory::check_for_leaks().await;
        story::pass()
    });
    kernel::run()
}

async fn start() {
    let world = world();
    world.operator.init().await;
    spawn_local(world.issuer.keep_rotating());
    spawn_local(world.keys.keep_visiting());
    for backend in &world.backends {
        spawn_local(backend.supervise(requests::serve_others));
    }
    for edge in &world.edges {
        spawn_local(edge.supervise());
    }
    for phone in &world.phones {
        spawn_local(phone.supervise(requests::run_app));
    }
    // With `settle_path`, nobody has to.
    if world.settings.settling != Settling::Always {
        spawn_local(keep_resolving_doubts());
    }
}

/// Waits until every request has ended, every edge serves, and every doubt has settled.
async fn wait_for_all() {
    let world = world();
    while world.oldest_open().is_some() || !world.edges.iter().all(|edge| edge.is_at_rest()) {
        sleep(LOOK_EVERY).await;
    }
    while let Some(doubt) = world.operator.list().await.first() {
        let subject = payment::subject_of(&doubt.key);
        note!(subject, "its claim is {:?}", doubt.state);
        let _open = world.open(&subject);
        sleep(10 * LOOK_EVERY).await;
    }
}

/// Only a void can wait for more than the end of the faults: for evidence that its handler keeps rows.
async fn doubts_settle_in_time() {
    let world = world();
    let has_not_run = |claim: &Unsettled| !matches!(payment::look_up(&claim.key), payment::Finding::Ran(_));
    let left = check_doubts_end(world.operator.list().await, has_not_run, "the last fault").await;
    if !left.is_empty() {
        story::count("a void waits for evidence");
        world.operator.allow_voids().await;
        payment::prove_handlers().await;
        let may_be_pruned = |_: &Unsettled| world.settings.key_retention < SETTLING;
        check_doubts_end(left, may_be_pruned, "its handler was proved").await;
    }
    if world.settings.key_retention < SETTLING {
        spawn_local(keep_resolving_doubts());
    }
}

/// Gives those of `claims` that are left.
async fn check_doubts_end(
    claims: Vec<Unsettled>,
    may_stay: impl Fn(&Unsettled) -> bool,
    since: &str,
) -> Vec<Unsettled> {
    sleep(SETTLING).await;
    let mut left = world().operator.list().await;
    left.retain(|claim| claims.iter().any(|earlier| earlier.id() == claim.id()));
    for claim in &left {
        check!(
            payment::subject_of(&claim.key),
            claim.state == State::Running || may_stay(claim),
            "its doubt is open, {SETTLING:?} after {since}"
        );
    }
    left
}

async fn keep_resolving_doubts() {
    loop {
        sleep(up_to(20_000)).await;
        world().operator.resolve_doubts().await;
    }
}

async fn lose_patience() {
    sleep(CALM_AT + PATIENCE).await;
    let subject = world().oldest_open().unwrap_or(WORLD.into());
    story::fail(&subject, format_args!("it has not ended, {PATIENCE:?} after the last fault"));
}
