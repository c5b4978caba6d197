//! The same world, with a backend that keeps a row for each attempt. Edges, retries and sweeps ask it at any time, and
//! no operator settles anything.
//!
//! Beside its sound handler are one that keeps no rows, and one that stops keeping them. Another service's edges ask too,
//! and the backend prunes its rows.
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
    Attempt, AttemptId, Author, Belief, Caller, Claim, Decision, Deployment, Handler, Inquiry, Kept, Key,
    Mark, Marks, Payment, Reclaim, Standing, Status, Void, Word, format2, random,
};

const ROUTE: &str = "/";
/// Its handler keeps rows at first, and none once the route has been barred.
const CARELESS_ROUTE: &str = "/tips/";
const LONG_RETENTION: Duration = Duration::from_secs(3600);
const SOUND: &str = "/pay";
/// A handler on [`ROUTE`] that keeps no rows, and whose calls all break.
const ROWLESS: &str = "/old-pay";
const REGIONS: [&str; 2] = ["east", "west"];
/// The backends of a service that has a table of its own, and routes of the same names.
const ANOTHER_SERVICE: &str = "shop";

struct Shop {
    world: Rc<World>,
    reclaim: Reclaim,
    /// Until then handlers keep no rows, and the route has no `settle_path`.
    adoption: Instant,
    /// The attempts in the table.
    rows: RefCell<BTreeSet<AttemptId>>,
    fares: RefCell<Vec<Rc<Fare>>>,
    /// A bar on the careless route has committed.
    is_barred: Cell<bool>,
    is_barring: Cell<bool>,
}

/// One payment, and what the backend knows of it.
struct Fare {
    attempt: Attempt,
    route: &'static str,
    path: &'static str,
    keeps_rows: bool,
    /// When its row was inserted.
    row_since: Cell<Option<Instant>>,
    /// The longest that an edge has had when it claimed the key.
    retention: Cell<Duration>,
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

    fn new_fare(&self, edge: &Edge, route: &'static str, path: &'static str) -> Option<Rc<Fare>> {
        let text = format!("{:016x}", random::number());
        let fare = Rc::new(Fare {
            attempt: Attempt {
                key: Key::new("rides.example", None, text.as_bytes()).unwrap(),
                caller: Caller::new([], Some(text.as_bytes())),
                stamp: Some(edge.ledger.stamp()?),
                reading: Vec::new(),
                key_may_be_older: false,
            },
            route,
            path,
            keeps_rows: path != ROWLESS && !(route == CARELESS_ROUTE && self.is_barred.get()),
            row_since: Cell::default(),
            retention: Cell::default(),
            row: Cell::default(),
            attempts: RefCell::default(),
            askable: RefCell::default(),
            voided: RefCell::default(),
        });
        self.fares.borrow_mut().push(fare.clone());
        Some(fare)
    }

    async fn ride(self: Rc<Self>) {
        let (route, path) = match below(12) {
            0 | 1 => (CARELESS_ROUTE, SOUND),
            2 if self.reclaim == Reclaim::Never => (ROUTE, ROWLESS),
            _ => (ROUTE, SOUND),
        };
        let edge = pick(&self.world.live_edges());
        let Some(fare) = edge.and_then(|edge| self.new_fare(&edge, route, path)) else { return };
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
        let region = pick(&REGIONS).unwrap();
        if Instant::now() >= self.adoption {
            payment = payment.settled_through(Handler::new(
                fare.route,
                [fare.path.as_bytes()],
                Deployment::new(region),
            ));
            if fare.route == ROUTE {
                reclaim = self.reclaim;
            }
        }
        match edge.ledger.claim(&fare.attempt, &payment, reclaim).await {
            Ok(Decision::Claimed(claim)) => self.forward(edge, region, fare, claim).await,
            Ok(Decision::Refused(Status::Running | Status::InDoubt)) => {
                if let Ok(Standing::Askable(inquiry)) = edge.ledger.inquiry(&fare.attempt.key).await {
                    self.ask(edge, region, &inquiry).await;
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

    async fn forward(self: &Rc<Self>, edge: &Edge, region: &str, fare: &Rc<Fare>, claim: Claim) {
        let attempt = claim.attempt();
        let inquiry = edge.ledger.own_inquiry(&claim);
        self.check(fare.attempts.borrow_mut().insert(attempt, false).is_none(), "two claims have one name");
        self.check(!claim.is_reclaimed(), "a claim was taken over, so nobody will ask about its attempt");
        fare.retention.update(|longest| longest.max(claim.driver.options.retention));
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
            if let Some(inquiry) = inquiry
                && fare.row.get().is_some()
                && self.may_prove(fare)
            {
                inquiry.prove();
            }
            _ = claim.settlement(201.into(), kept).store().await;
        } else if let Some(inquiry) = inquiry {
            self.ask(edge, region, &inquiry).await;
        }
    }

    /// Returns whether it answers with a result.
    async fn handle(self: Rc<Self>, fare: Rc<Fare>, attempt: AttemptId) -> bool {
        sleep(up_to(pick(&[10, 10, 500, 9000]).unwrap())).await;
        if !fare.askable.borrow().contains(&attempt) || !fare.keeps_rows {
            self.charge(&fare, attempt);
            return fare.path != ROWLESS && !one_in(3);
        }
        if fare.row.get().is_some() || !self.rows.borrow_mut().insert(attempt) {
            return false;
        }
        fare.row.set(Some((attempt, false)));
        fare.row_since.set(Some(Instant::now()));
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

    /// The careless route's handler gives no result once it has begun to lose its rows.
    fn may_prove(&self, fare: &Fare) -> bool {
        fare.route == ROUTE || !self.is_barring.get()
    }

    /// The row that the settling handler of `backends` finds for the payment.
    fn find_row(&self, backends: &str, fare: &Fare) -> Option<(AttemptId, bool)> {
        let is_pruned = fare.row_since.get().is_some_and(|since| since.elapsed() > fare.retention.get());
        if backends == ANOTHER_SERVICE || is_pruned { None } else { fare.row.get() }
    }

    async fn ask(&self, edge: &Edge, backends: &str, inquiry: &Inquiry) {
        let key = inquiry.question().key();
        let Some(fare) = self.fares.borrow().iter().find(|fare| fare.attempt.key == *key).cloned() else {
            return;
        };
        let attempt = inquiry.question().attempt();
        let mut marks = Marks::default();
        // Otherwise a proxy answers in the backend's place.
        if !one_in(5) {
            sleep(up_to(30)).await;
            if backends != ANOTHER_SERVICE {
                self.rows.borrow_mut().insert(attempt);
            }
            sleep(up_to(30)).await;
            match self.find_row(backends, &fare) {
                Some((author, true)) => marks.result = Mark::Of(author),
                Some((_, false)) => self.finish(&fare),
                None if one_in(10) => {
                    marks = Marks { result: Mark::parse([&b"undefined"[..]]), void: Mark::Of(attempt) }
                }
                None => marks.void = Mark::Of(attempt),
            }
        }
        sleep(up_to(pick(&[10, 10, 3000]).unwrap())).await;
        if !edge.process.step().await {
            return;
        }
        match attempt.judge(marks) {
            Word::Ran(author) => {
                self.check(fare.row.get().is_some(), "a payment that has not run has a result");
                self.check(
                    (author == Author::This) == (fare.row.get() == Some((attempt, true))),
                    "a wrong author",
                );
                if self.may_prove(&fare) {
                    _ = inquiry.store(author, 201.into()).await;
                }
            }
            Word::Void => {
                let Some(void) = self.believe_void(backends, inquiry).await else { return };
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

    async fn believe_void<'a>(&self, backends: &str, inquiry: &'a Inquiry) -> Option<Void<'a>> {
        match inquiry.weigh_void(Deployment::new(backends)).await.ok()? {
            Belief::Void(void) => Some(void),
            Belief::IfShared(sample) => {
                let row = Some((sample.attempt(), true));
                let is_known = self.fares.borrow().iter().any(|fare| self.find_row(backends, fare) == row);
                sample.confirm(if is_known { Word::Ran(Author::This) } else { Word::Void })
            }
            Belief::Barred | Belief::Unproven | Belief::TooLate => None,
        }
    }

    /// One edge has seen a success of the careless route that names no attempt.
    async fn bar(self: Rc<Self>) {
        sleep(up_to(25_000)).await;
        let Some(edge) = pick(&self.world.live_edges()) else { return };
        self.is_barring.set(true);
        let bar = async {
            edge.ledger.bar_voids(CARELESS_ROUTE).await;
            edge.ledger.flush().await
        };
        let has_committed = edge.process.run(bar).await == Some(Ok(()));
        let shards = self.world.listed.borrow().len();
        self.is_barred.set(has_committed && edge.ledger.shards_available().len() == shards);
    }

    async fn sweep(self: Rc<Self>, edge: Rc<Edge>, backends: &str, until: Instant) {
        let routes =
            BTreeMap::from([ROUTE, CARELESS_ROUTE].map(|route| (route.to_owned(), backends.to_owned())));
        let sweep = async |shard| {
            while Instant::now() < until {
                let found = edge.ledger.sweep(shard, &routes).await.unwrap_or_default();
                join_all(found.iter().map(|inquiry| self.ask(&edge, backends, inquiry))).await;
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
    if !one_in(4) {
        world.retention.set(LONG_RETENTION);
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
        is_barring: false.into(),
    });
    spawn_local(world.clone().trouble_edges());
    if one_in(2) {
        spawn_local(world.clone().change_stores());
    }
    spawn_local(shop.clone().bar());
    let mut sweeping = Vec::<Rc<Edge>>::new();
    while world.goes_on() {
        for edge in world.live_edges() {
            if !sweeping.iter().any(|other| Rc::ptr_eq(other, &edge)) {
                let backends = pick(&[REGIONS[0], REGIONS[1], ANOTHER_SERVICE]).unwrap();
                spawn_local(shop.clone().sweep(edge.clone(), backends, world.end));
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
            let fares = shop.fares.borrow().clone();
            // A proof that comes later settles the doubts that have waited for one.
            for _ in 0..30 {
                if let Some(fare) = shop.new_fare(&edge, ROUTE, SOUND) {
                    shop.serve(&edge, &fare).await;
                }
            }
            shop.clone().sweep(edge.clone(), REGIONS[0], Instant::now() + Duration::from_secs(90)).await;
            let must_settle = |fare: &&Rc<Fare>| {
                (fare.route, fare.path) == (ROUTE, SOUND) && fare.retention.get() == LONG_RETENTION
            };
            for fare in fares.iter().filter(must_settle) {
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
    use Safeguard::*;

    let of_attempts = [BeganUnder, NoTakeover, RandomAttempt, NamedVoid, NamedResult, OwnReceipt, Sweep];
    for safeguard in of_attempts.into_iter().chain([VoidBar, VoidProof, LostProof, SameService, TimelyVoid]) {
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
            | Safeguard::VoidProof
            | Safeguard::LostProof
            | Safeguard::SameService
            | Safeguard::TimelyVoid
            | Safeguard::NamedResult
            | Safeguard::OwnReceipt
            | Safeguard::Sweep
    };
}
pub(super) use safeguards;
