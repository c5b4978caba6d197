//! A seeded simulation of the whole library in virtual time: real edges' ledgers, operators' commands and SQLite's batches.
//!
//! Phones race and retry at any edge and under any login, long after their results have expired. Batches are lost, lose their answers or come
//! late. Processes pause, are cut off, and die at any step. Stores go down, are restored, rolled back, replaced and copied,
//! and the ledger grows and is migrated. No payment may be granted twice, and with any one [`Safeguard`] taken out, some seed must show one.
//!
//! `LARKWIRE_SEEDS=FIRST..END` runs other seeds.

mod operators;
mod purchase;
mod settling;
mod upgrade;
mod world;

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use rand::SeedableRng;
use tokio::task::{LocalSet, spawn_local};
use tokio::time::{sleep, sleep_until};

use self::purchase::{PER_USER_HOST, Purchase, SHARED_HOST, buy, serve};
use self::world::{Machine, World, below, one_in, pick, up_to};
use crate::operator::{Operator, State};
use crate::safeguard::{Safeguard, TAKEN_OUT};
use crate::{Key, random};

const LENGTH: Duration = Duration::from_secs(45);
const SEEDS: Range<u64> = 0..400;
/// From this seed on, edges keep witnesses, and nobody announces a restore for which they were stopped.
const WITNESSED: u64 = 1_000_000_000;
/// A safeguard's absence has to show within so many.
const SEEDS_TO_NOTICE: u64 = 3000;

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
        self.purchases.borrow().iter().find(|it| it.text.as_bytes() == key.text()).unwrap().clone()
    }
}

fn any_host() -> String {
    if one_in(3) { PER_USER_HOST.into() } else { SHARED_HOST.into() }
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
        spawn_local(buy(world.clone(), any_host(), Duration::ZERO));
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
    let ran = world.purchases.borrow().iter().filter(|purchase| purchase.has_run()).count();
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
    it_fails_if_a_copy_that_is_noticed_goes_on: Copy,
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
    it_fails_if_a_claim_passes_a_loss_without_the_backends_table: PassedLoss,
    it_fails_without_pins: Pin,
    it_fails_if_a_pin_passes_a_loss: LostPin,
    it_fails_if_a_store_takes_a_pin_under_another_identity: PinIdentity,
    it_fails_without_an_earlier_handles_trail: Trail,
    it_fails_if_every_earlier_handle_counts_as_noted: Unnoted,
    it_fails_if_a_receipt_goes_to_any_login: Owner,
    it_fails_without_readings: Reading,
    it_fails_if_a_used_host_changes_its_scope: UsedHost,
    it_fails_if_a_host_takes_keys_while_it_is_declared: PendingScope,
);
