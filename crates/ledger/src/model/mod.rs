//! A seeded simulation of the whole library in virtual time: real edges' ledgers, operators' commands and SQLite's batches.
//!
//! Phones race and retry at any edge, long after their results have expired. Batches are lost, lose their answers or come
//! late. Processes pause, are cut off, and die at any step. Stores go down, are restored, rolled back, replaced and copied,
//! and the ledger grows. No payment may be granted twice, and with any one [`Safeguard`] taken out, some seed must show one.
//!
//! `LARKWIRE_SEEDS=FIRST..END` runs other seeds.

mod operators;
mod settling;
mod world;

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use rand::SeedableRng;
use tokio::task::{LocalSet, spawn_local};
use tokio::time::{sleep, sleep_until};

use self::world::{Edge, Machine, Process, World, below, one_in, pick, up_to};
use crate::operator::{Operator, State};
use crate::safeguard::{Safeguard, TAKEN_OUT};
use crate::{Attempt, Caller, Decision, Key, Payment, Reclaim, Response, Status, random};

const LENGTH: Duration = Duration::from_secs(45);
const SEEDS: Range<u64> = 0..400;
/// From this seed on, edges keep witnesses, and nobody announces a restore for which they were stopped.
const WITNESSED: u64 = 1_000_000_000;
/// A safeguard's absence has to show within so many.
const SEEDS_TO_NOTICE: u64 = 3000;

/// One thing that a user pays for, and what the backend knows of it.
struct Purchase {
    attempt: Attempt,
    reclaim: Reclaim,
    has_run: Cell<bool>,
    /// Whether a claim that was no takeover has been forwarded.
    was_forwarded: Cell<bool>,
    /// An operator has said that it is not retried any more.
    is_given_up: Cell<bool>,
    /// The edges that are at work on it.
    at: RefCell<Vec<Rc<Process>>>,
}

impl Purchase {
    fn is_at_a_live_edge(&self) -> bool {
        self.at.borrow().iter().any(|process| process.is_alive())
    }

    fn give_up_unless_dated(&self) {
        self.is_given_up.set(!self.attempt.is_dated());
    }
}

impl World {
    /// The latest purchases are all retried at once, as when a change has just been made.
    fn retry_all(self: &Rc<Self>) {
        for purchase in self.purchases.borrow().iter().rev().take(60) {
            if let Some(edge) = pick(&self.live_edges()) {
                spawn_local(serve(self.clone(), edge, purchase.clone()));
            }
        }
    }

    fn purchase_with(&self, key: &Key) -> Rc<Purchase> {
        self.purchases.borrow().iter().find(|it| it.attempt.key.text() == key.text()).unwrap().clone()
    }
}

fn receipt(purchase: &Purchase) -> Response {
    Response { status: 201, headers: Vec::new(), body: purchase.attempt.key.text().to_vec().into() }
}

/// A phone, from its first attempt to its last retry. It goes on even after it has had its answer.
async fn buy(world: Rc<World>, host: String, delay: Duration) {
    sleep(delay).await;
    let Some(stamp) = pick(&world.live_edges()).and_then(|edge| edge.ledger.stamp()) else { return };
    let text = format!("{:016x}", random::number());
    let (stamp, key_may_be_older) =
        pick(&[(Some(stamp), false), (Some(stamp), false), (Some(stamp), true), (None, false)]).unwrap();
    let purchase = Rc::new(Purchase {
        attempt: Attempt {
            key: Key::new(&host, Some(b"ann"), text.as_bytes()).unwrap().named_by("sub"),
            caller: Caller::new([], Some(text.as_bytes())),
            stamp,
            reading: Vec::new(),
            key_may_be_older,
        },
        reclaim: if one_in(3) { Reclaim::InDoubt } else { Reclaim::Never },
        has_run: false.into(),
        was_forwarded: false.into(),
        is_given_up: false.into(),
        at: RefCell::default(),
    });
    world.purchases.borrow_mut().push(purchase.clone());
    let patience = pick(&[300, 3000, 10_000]).unwrap();
    for _ in 0..8 {
        let mut edges = world.live_edges();
        // Two equal copies give equal answers, so only a later stamp can tell them apart.
        if let Some((clone, copied_at)) = &*world.clone.borrow()
            && purchase.attempt.is_dated()
            && stamp.is_some_and(|stamp| stamp.millis() > *copied_at)
        {
            edges.push(clone.clone());
        }
        if let Some(edge) = pick(&edges)
            && world.goes_on()
        {
            spawn_local(serve(world.clone(), edge, purchase.clone()));
        }
        sleep(up_to(if one_in(4) { 5 } else { patience })).await;
    }
}

/// What an edge does with one attempt.
async fn serve(world: Rc<World>, edge: Rc<Edge>, purchase: Rc<Purchase>) {
    let process = Rc::new(edge.process.clone());
    purchase.at.borrow_mut().push(process.clone());
    let mut attempt = purchase.attempt.clone();
    // An app's own key comes in a new call, with a new stamp.
    if attempt.key_may_be_older {
        attempt.stamp = edge.ledger.stamp();
    }
    let had_run = purchase.has_run.get();
    let check = |holds: bool, what: &str| {
        world.check(holds || purchase.is_given_up.get(), || format!("{what}: {attempt:?}"));
    };
    let work = async {
        if one_in(8) {
            let status = edge.ledger.status(&attempt).await;
            return check(!had_run || status != Ok(Status::Absent), "a payment that ran is absent");
        }
        let claim = match edge
            .ledger
            .claim(&attempt, &Payment::new("POST", "/pay", b""), purchase.reclaim)
            .await
        {
            Ok(Decision::Claimed(claim)) => claim,
            Ok(Decision::Refused(Status::Completed(response))) => {
                return check(purchase.has_run.get() && response == receipt(&purchase), "a wrong replay");
            }
            Ok(Decision::Refused(status)) => {
                return check(!matches!(status, Status::Taken | Status::Mismatch), "the owner is refused");
            }
            Err(_) => return,
        };
        sleep(up_to(pick(&[10, 10, 500, 9000]).unwrap())).await;
        if !process.step().await {
            return;
        }
        match below(10) {
            // The backend refuses the connection.
            0 | 1 => return drop(claim.release().await),
            // It never gets the request, and gives no answer.
            2 => return claim.abandon(),
            _ => {}
        }
        if !claim.is_reclaimed() {
            check(!had_run && !purchase.was_forwarded.replace(true), "a payment runs twice");
        }
        purchase.has_run.set(true);
        sleep(up_to(100)).await;
        if process.step().await && !one_in(10) {
            let _ = claim.complete(&receipt(&purchase)).await;
        }
    };
    process.run(work).await;
    purchase.at.borrow_mut().retain(|other| !Rc::ptr_eq(other, &process));
}

/// Returns how many payments ran, or the first promise that was broken.
async fn simulate(keeps_witnesses: bool) -> Result<usize, String> {
    let is_file = one_in(6);
    let stores = if is_file { 1 } else { 1 + below(2) };
    // Memory is spared a sync at each edge's start.
    let folder = || tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    let world = World::new(
        (0..stores).map(|_| Machine::new(is_file)).collect(),
        LENGTH,
        keeps_witnesses.then(folder),
    );
    if !world.init().await {
        return Ok(0);
    }
    spawn_local(world.clone().trouble_edges());
    spawn_local(world.clone().settle_doubts());
    spawn_local(world.clone().change_stores());
    if one_in(3) {
        spawn_local(world.clone().declare_hosts());
    }
    while world.goes_on() {
        spawn_local(buy(world.clone(), "pay.example".into(), Duration::ZERO));
        sleep(up_to(500)).await;
    }
    if world.violation.borrow().is_none() {
        // Once all is quiet, no claim may wait for an edge that knows nothing of it.
        sleep_until(world.end + Duration::from_secs(24)).await;
        let listed = world.listed.borrow().clone();
        world.check(world.may_have_lost.get() || !listed.iter().any(Machine::is_lost), || {
            "a false alarm".into()
        });
        let process = world.process(&listed, u64::MAX);
        if let Ok(mut operator) = Operator::open(&process.location).await {
            let claims = operator.list().await.unwrap();
            world.check(claims.iter().all(|claim| claim.state != State::Running), || {
                format!("{claims:?} runs for ever")
            });
        }
    }
    let ran = world.purchases.borrow().iter().filter(|purchase| purchase.has_run.get()).count();
    world.violation.take().map_or(Ok(ran), Err)
}

fn run(seed: u64, without: Option<Safeguard>) -> Result<usize, String> {
    random::SEEDED.set(Some(SeedableRng::seed_from_u64(seed)));
    TAKEN_OUT.set(without);
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    LocalSet::new().block_on(&runtime, simulate(seed >= WITNESSED))
}

fn seeds(usual: Range<u64>) -> Range<u64> {
    let Ok(seeds) = std::env::var("LARKWIRE_SEEDS") else { return usual };
    let (first, end) = seeds.split_once("..").expect("write FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn no_payment_runs_twice() {
    check_all(seeds(SEEDS));
}

#[test]
fn no_payment_runs_twice_after_a_restore_that_only_witnesses_notice() {
    check_all(seeds(WITNESSED..WITNESSED + SEEDS.end));
}

fn check_all(seeds: Range<u64>) {
    let ran =
        seeds.clone().map(|seed| run(seed, None).unwrap_or_else(|broken| panic!("seed {seed}: {broken}")));
    let (count, ran) = (seeds.count(), ran.sum::<usize>());
    println!("{ran} payments ran");
    assert!(ran > 50 * count, "only {ran} payments ran, so the faults leave too little to check");
}

#[test]
fn a_seed_always_gives_the_same_run() {
    assert_eq!([0, 1, 2].map(|seed| run(seed, None)), [0, 1, 2].map(|seed| run(seed, None)));
}

macro_rules! is_needed {
    ($($test:ident: $safeguard:ident),* $(,)?) => {
        /// It does not compile unless every safeguard has its test.
        const _: fn(Safeguard) = |safeguard| match safeguard { $(Safeguard::$safeguard)|* | settling::safeguards!() => {} };

        $(#[test]
        fn $test() {
            let noticed = |seed| Some((seed, run(seed, Some(Safeguard::$safeguard)).err()?));
            let first = if Safeguard::$safeguard == Safeguard::KeptWitness { WITNESSED } else { 0 };
            let (seed, broken) = seeds(first..first + SEEDS_TO_NOTICE).find_map(noticed).expect("no seed shows that it is missing");
            println!("{:?}: seed {seed}: {broken:.40}", Safeguard::$safeguard);
            assert_eq!(run(seed, None).err(), None, "seed {seed} fails with it too");
        })*
    };
}

is_needed!(
    it_fails_without_the_identity: Identity,
    it_fails_if_a_rolled_back_shard_honours_the_charters_identity: Intact,
    it_fails_if_a_lost_slot_honours_a_former_identity: LostSlots,
    it_fails_if_a_former_identity_outlasts_a_later_loss: LaterLoss,
    it_fails_without_the_horizon: Horizon,
    it_fails_without_the_refusal_after_a_loss: Loss,
    it_fails_without_the_claims_own_view: SameTransaction,
    it_fails_without_kept_addresses: KeptAddress,
    it_fails_without_late_dates: LateDate,
    it_fails_without_a_stamps_heartbeat: Heartbeat,
    it_fails_if_a_takeover_frees_its_key: Takeover,
    it_fails_if_a_silent_edge_counts_as_dead: DeadEdge,
    it_fails_without_tokens: Token,
    it_fails_without_sequence_numbers: Sequence,
    it_fails_if_a_batch_can_skip_one_in_flight: Chain,
    it_fails_without_the_witness: Witness,
    it_fails_without_a_kept_witness: KeptWitness,
    it_fails_without_the_charters_version: CharterVersion,
    it_fails_without_looking_back: LookBack,
    it_fails_unless_the_old_shard_lets_go: LetGo,
    it_fails_if_a_slot_leaves_its_claims: HeldSlot,
    it_fails_if_a_slot_leaves_its_horizon: MovedHorizon,
    it_fails_if_a_slot_leaves_its_loss: MovedLoss,
    it_fails_if_a_used_host_changes_its_scope: UsedHost,
    it_fails_if_a_host_takes_keys_while_it_is_declared: PendingScope,
);
