//! The same world, with a backend that keeps a row for each attempt. Edges, retries and sweeps ask it at any time, and
//! no operator settles anything.
//!
//! Nothing may be charged twice, a void attempt never runs, a receipt is its own attempt's, and once all is quiet no
//! claim is left that could be asked about.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use rand::SeedableRng;
use tokio::task::{LocalSet, spawn_local};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::world::{Edge, Machine, World, below, one_in, pick, up_to};
use super::{LENGTH, seeds};
use crate::safeguard::{Safeguard, TAKEN_OUT};
use crate::shards::Stores;
use crate::{
    Attempt, AttemptId, Author, Caller, Claim, Decision, Inquiry, Kept, Key, Marks, Payment, Reclaim,
    Standing, Status, Word, format2, random,
};

const ROUTE: &str = "/";
/// Its route's handlers keep no rows.
const CARELESS_ROUTE: &str = "/tips/";

struct Shop {
    world: Rc<World>,
    reclaim: Reclaim,
    /// Until then handlers keep no rows, and the route has no `settle_path`.
    adoption: Instant,
    /// The attempts in the table.
    rows: RefCell<BTreeSet<AttemptId>>,
    fares: RefCell<Vec<Rc<Fare>>>,
    /// A bar on the careless route has committed, and no store can have lost it.
    is_barred: Cell<bool>,
}

/// One payment, and what the backend knows of it.
struct Fare {
    attempt: Attempt,
    route: &'static str,
    /// The attempt in its row, and whether that has a response.
    row: Cell<Option<(AttemptId, bool)>>,
    /// Each attempt that has been granted, and whether it has charged.
    attempts: RefCell<BTreeMap<AttemptId, bool>>,
    /// Those whose claims were made under the setting.
    askable: RefCell<BTreeSet<AttemptId>>,
    voided: RefCell<BTreeSet<AttemptId>>,
}

impl Shop {
    fn check(&self, holds: bool, what: &str) {
        self.world.check(holds, || what.into());
    }

    async fn ride(self: Rc<Self>) {
        let Some(stamp) = pick(&self.world.live_edges()).and_then(|edge| edge.ledger.stamp()) else { return };
        let text = format!("{:016x}", random::number());
        let is_careless = one_in(8) && self.is_barred.get();
        let fare = Rc::new(Fare {
            attempt: Attempt {
                key: Key::new("rides.example", None, text.as_bytes()).unwrap(),
                caller: Caller::new([], Some(text.as_bytes())),
                stamp: Some(stamp),
                reading: Vec::new(),
                key_may_be_older: false,
            },
            route: if is_careless { CARELESS_ROUTE } else { ROUTE },
            row: Cell::default(),
            attempts: RefCell::default(),
            askable: RefCell::default(),
            voided: RefCell::default(),
        });
        self.fares.borrow_mut().push(fare.clone());
        let patience = pick(&[300, 3000]).unwrap();
        for _ in 0..=below(6) {
            if let Some(edge) = pick(&self.world.live_edges())
                && self.world.goes_on()
            {
                let (shop, fare) = (self.clone(), fare.clone());
                spawn_local(async move { edge.process.run(shop.serve(&edge, &fare)).await });
            }
            sleep(up_to(patience)).await;
        }
    }

    async fn serve(self: &Rc<Self>, edge: &Edge, fare: &Rc<Fare>) {
        let mut payment = Payment::new("POST", "/pay", b"");
        let mut reclaim = Reclaim::Never;
        if Instant::now() >= self.adoption {
            payment = payment.settled_through(fare.route);
            if fare.route == ROUTE {
                reclaim = self.reclaim;
            }
        }
        match edge.ledger.claim(&fare.attempt, &payment, reclaim).await {
            Ok(Decision::Claimed(claim)) => self.forward(edge, fare, claim).await,
            Ok(Decision::Refused(Status::Running | Status::InDoubt)) => {
                if let Ok(Standing::Askable(inquiry)) = edge.ledger.inquiry(&fare.attempt.key).await {
                    self.ask(edge, &inquiry).await;
                }
            }
            Ok(Decision::Refused(Status::AtBackend(question, _))) => {
                self.check(
                    fare.row.get() == Some((question.attempt(), true)),
                    "a receipt is another attempt's",
                );
            }
            Ok(Decision::Refused(_)) | Err(_) => {}
        }
    }

    async fn forward(self: &Rc<Self>, edge: &Edge, fare: &Rc<Fare>, claim: Claim) {
        let attempt = claim.attempt();
        let inquiry = edge.ledger.own_inquiry(&claim);
        self.check(fare.attempts.borrow_mut().insert(attempt, false).is_none(), "two claims have one name");
        self.check(!claim.is_reclaimed(), "a claim was taken over, so nobody will ask about its attempt");
        if inquiry.is_some() {
            fare.askable.borrow_mut().insert(attempt);
        }
        if !edge.process.step().await {
            return;
        }
        // A proxy may hold a copy for long, and repeat it.
        let copies = (0..pick(&[0, 1, 1, 1, 1, 2]).unwrap())
            .map(|_| spawn_local(self.clone().handle(fare.clone(), attempt)));
        let answers = timeout(up_to(pick(&[50, 2000]).unwrap()), join_all(copies)).await.unwrap_or_default();
        if !edge.process.step().await {
            return;
        }
        if answers.into_iter().any(|has_result| has_result.unwrap()) {
            let kept = if fare.row.get().is_some() { Kept::AtBackend } else { Kept::Nowhere };
            _ = claim.settlement(201.into(), kept).store().await;
        } else if let Some(inquiry) = inquiry {
            self.ask(edge, &inquiry).await;
        }
    }

    /// Returns whether it answers with a result.
    async fn handle(self: Rc<Self>, fare: Rc<Fare>, attempt: AttemptId) -> bool {
        sleep(up_to(pick(&[10, 10, 500, 9000]).unwrap())).await;
        if !fare.askable.borrow().contains(&attempt) || fare.route == CARELESS_ROUTE {
            self.charge(&fare, attempt);
            return !one_in(3);
        }
        if fare.row.get().is_some() || !self.rows.borrow_mut().insert(attempt) {
            return false;
        }
        fare.row.set(Some((attempt, false)));
        sleep(up_to(300)).await;
        if one_in(8) {
            return false;
        }
        self.finish(&fare);
        !one_in(4)
    }

    /// The call to a processor that deduplicates, and the saving of its response.
    fn finish(&self, fare: &Fare) {
        if let Some((attempt, false)) = fare.row.get() {
            self.charge(fare, attempt);
            fare.row.set(Some((attempt, true)));
        }
    }

    fn charge(&self, fare: &Fare, attempt: AttemptId) {
        self.check(!fare.voided.borrow().contains(&attempt), "a void attempt runs");
        fare.attempts.borrow_mut().insert(attempt, true);
        let charges = fare.attempts.borrow().values().filter(|&&has_charged| has_charged).count();
        self.check(charges == 1, "a payment runs twice");
    }

    async fn ask(&self, edge: &Edge, inquiry: &Inquiry) {
        let key = inquiry.question().key();
        let Some(fare) = self.fares.borrow().iter().find(|fare| fare.attempt.key == *key).cloned() else {
            return;
        };
        let attempt = inquiry.question().attempt();
        let was_barred = self.is_barred.get() && !self.world.may_have_lost.get();
        let mut marks = (None, None);
        // Otherwise a proxy answers in the backend's place.
        if !one_in(5) {
            sleep(up_to(30)).await;
            self.rows.borrow_mut().insert(attempt);
            sleep(up_to(30)).await;
            match fare.row.get() {
                Some((author, true)) => marks.0 = Some(author.to_string()),
                Some((_, false)) => self.finish(&fare),
                None => marks.1 = Some(attempt.to_string()),
            }
        }
        sleep(up_to(pick(&[10, 10, 3000]).unwrap())).await;
        if !edge.process.step().await {
            return;
        }
        let marks = Marks {
            result: marks.0.as_deref().map(str::as_bytes),
            void: marks.1.as_deref().map(str::as_bytes),
        };
        match attempt.judge(marks) {
            Word::Ran(author) => {
                self.check(
                    (author == Author::This) == (fare.row.get() == Some((attempt, true))),
                    "a wrong author",
                );
                _ = inquiry.store(author, 201.into()).await;
            }
            Word::Void if fare.route == CARELESS_ROUTE && !was_barred => {}
            Word::Void => {
                let Ok(Some(void)) = inquiry.believe_void().await else { return };
                if fare.route == CARELESS_ROUTE && self.world.may_have_lost.get() {
                    return;
                }
                self.check(
                    fare.attempts.borrow().get(&attempt) != Some(&true),
                    "an attempt that ran is void",
                );
                fare.voided.borrow_mut().insert(attempt);
                _ = void.free().await;
            }
            Word::Nothing => {}
        }
    }

    /// One edge has seen a success of the careless route.
    async fn bar(self: Rc<Self>) {
        sleep(up_to(5000)).await;
        let Some(edge) = pick(&self.world.live_edges()) else { return };
        let shards = self.world.listed.borrow().len();
        let bar = async {
            edge.ledger.bar_voids(CARELESS_ROUTE).await;
            edge.ledger.flush().await
        };
        let has_committed = edge.process.run(bar).await == Some(Ok(()));
        self.is_barred.set(has_committed && edge.ledger.shards_available().len() == shards);
    }

    async fn sweep(self: Rc<Self>, edge: Rc<Edge>, until: Instant) {
        let routes = BTreeSet::from([ROUTE.to_owned(), CARELESS_ROUTE.to_owned()]);
        let sweep = async |shard| {
            while Instant::now() < until {
                let found = edge.ledger.sweep(shard, &routes).await.unwrap_or_default();
                join_all(found.iter().map(|inquiry| self.ask(&edge, inquiry))).await;
            }
        };
        edge.process.run(join_all((0..edge.ledger.shards_available().len()).map(sweep))).await;
    }
}

/// Returns how many attempts were voided, or the first promise that was broken.
async fn simulate() -> Result<usize, String> {
    let is_file = one_in(4);
    let stores = if is_file { 1 } else { 1 + below(2) };
    let world = World::new((0..stores).map(|_| Machine::new(is_file)).collect(), LENGTH, None);
    if !world.init().await {
        return Ok(0);
    }
    // Until the table has every key that may be retried, the route must not say that it deduplicates.
    let (reclaim, adoption) = match below(3) {
        0 => (Reclaim::InDoubt, Duration::ZERO),
        _ => (Reclaim::Never, up_to(10_000)),
    };
    let shop = Rc::new(Shop {
        world: world.clone(),
        reclaim,
        adoption: Instant::now() + adoption,
        rows: RefCell::default(),
        fares: RefCell::default(),
        is_barred: false.into(),
    });
    spawn_local(world.clone().trouble_edges());
    if one_in(2) {
        spawn_local(world.clone().change_stores());
    } else {
        spawn_local(shop.clone().bar());
    }
    let mut sweeping = Vec::<Rc<Edge>>::new();
    while world.goes_on() {
        for edge in world.live_edges() {
            if !sweeping.iter().any(|other| Rc::ptr_eq(other, &edge)) {
                spawn_local(shop.clone().sweep(edge.clone(), world.end));
                sweeping.push(edge);
            }
        }
        sweeping.retain(|edge| edge.process.is_alive());
        spawn_local(shop.clone().ride());
        sleep(up_to(300)).await;
    }
    if world.violation.borrow().is_none() && !world.is_closed.get() {
        sleep_until(world.end + Duration::from_secs(20)).await;
        let listed = world.listed.borrow().clone();
        // The world puts a ledger back in format 2 to migrate it, and may end before it has.
        let command = world.process(&listed, u64::MAX);
        if let Ok(mut stores) = Stores::open_whole(&command.location).await {
            _ = format2::upgrade(&mut stores).await;
        }
        if let Some(edge) = world.start_edge(&listed, u64::MAX, None).await {
            shop.clone().sweep(edge.clone(), Instant::now() + Duration::from_secs(90)).await;
            let fares = shop.fares.borrow().clone();
            for fare in fares.iter().filter(|fare| fare.route == ROUTE) {
                let claim = edge.ledger.inquiry(&fare.attempt.key).await;
                shop.check(
                    !matches!(claim, Ok(Standing::Askable(_))),
                    "a claim is left that could be asked about",
                );
            }
        }
    }
    let voided = shop.fares.borrow().iter().map(|fare| fare.voided.borrow().len()).sum();
    world.violation.take().map_or(Ok(voided), Err)
}

fn run(seed: u64, without: Option<Safeguard>) -> Result<usize, String> {
    random::SEEDED.set(Some(SeedableRng::seed_from_u64(seed)));
    TAKEN_OUT.set(without);
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    LocalSet::new().block_on(&runtime, simulate())
}

#[test]
fn payments_settle_themselves_and_none_runs_twice() {
    let seeds = seeds(0..200);
    let voided =
        seeds.clone().map(|seed| run(seed, None).unwrap_or_else(|broken| panic!("seed {seed}: {broken}")));
    let voided: usize = voided.sum();
    assert!(
        voided > 10 * seeds.count(),
        "only {voided} attempts were voided, which leaves too little to check"
    );
}

#[test]
fn each_safeguard_of_settling_is_needed() {
    use Safeguard::{BeganUnder, NamedVoid, NoTakeover, OwnReceipt, RandomAttempt, Sweep, VoidBar};

    for safeguard in [BeganUnder, NoTakeover, RandomAttempt, NamedVoid, VoidBar, OwnReceipt, Sweep] {
        let noticed = |seed| Some((seed, run(seed, Some(safeguard)).err()?));
        let (seed, broken) =
            (0..1000).find_map(noticed).unwrap_or_else(|| panic!("no seed misses {safeguard:?}"));
        println!("{safeguard:?}: seed {seed}: {broken}");
        assert_eq!(run(seed, None).err(), None, "seed {seed} fails with {safeguard:?} too");
    }
}

/// Those that the test above takes out.
macro_rules! safeguards {
    () => {
        Safeguard::BeganUnder
            | Safeguard::NoTakeover
            | Safeguard::RandomAttempt
            | Safeguard::NamedVoid
            | Safeguard::VoidBar
            | Safeguard::OwnReceipt
            | Safeguard::Sweep
    };
}
pub(super) use safeguards;
