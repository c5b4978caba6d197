//! A ledger over several stores: setting it up, growing it under load, and listing it wrongly.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use larkwire_ledger::operator::{Operator, Resolution};
use larkwire_ledger::simulation::Simulated;
use larkwire_ledger::{Attempt, Decision, Error, Growth, Ledger, Options, Origin, Reclaim, Share, Status};
use parking_lot::Mutex;

use crate::support::*;

on_shards!(
    edges_wait_for_init_and_then_share_one_ledger,
    a_ledger_grows_under_load_and_grants_no_key_twice,
    an_edge_with_a_wrong_list_of_shards_claims_nothing,
    a_doubt_keeps_its_slot_looking_back_until_it_is_settled,
    a_loss_on_one_shard_stops_only_its_own_old_stamps_and_unstamped_keys,
    a_key_that_expired_before_its_slot_moved_is_not_taken_for_new,
    an_edge_does_not_shard_a_ledger_that_is_in_use,
    a_join_creates_no_ledger_and_takes_no_other_ledgers_store,
);

/// Enough for every shard to get some.
const KEYS: usize = 60;

fn list(stores: &[String]) -> String {
    larkwire_ledger::join_locations(stores).unwrap()
}

fn numbered(n: usize) -> Attempt {
    attempt(&format!("key-{n}"))
}

async fn join(stores: &[String]) {
    Growth::open(&list(stores)).await.unwrap().join(None).await.unwrap();
}

async fn spread(stores: &[String]) -> Vec<Share> {
    let mut growth = Growth::open_joined(&list(stores)).await.unwrap();
    growth.spread().await.unwrap();
    growth.shares()
}

async fn edges_wait_for_init_and_then_share_one_ledger(store: fn() -> Store) {
    let servers = [(); 4].map(|()| store());
    let stores = &servers.each_ref().map(Store::location);
    let location = list(&stores[..3]);
    let edges = join_all((0..3).map(async |_| Ledger::open(&location, options()).await.unwrap())).await;
    assert!(edges.iter().all(|edge| !edge.is_available() && edge.stamp().is_none()));
    assert!(Operator::open(&location).await.is_err());
    assert_eq!(larkwire_ledger::init(&location, &[]).await, Ok(true));
    assert_eq!(larkwire_ledger::init(&location, &[]).await, Ok(false));
    let shares = Growth::open_joined(&location).await.unwrap().shares();
    assert!(shares.iter().all(|share| share.slots > 340 && share.moving == 0));
    for n in 0..KEYS {
        until("a stamp", async || edges[n % 3].stamp().is_some()).await;
        pay(&edges[(n + 1) % 3], &stamped(&format!("key-{n}"), &edges[n % 3])).await;
        assert_eq!(refusal(&edges[(n + 2) % 3], &numbered(n)).await, paid());
    }
    let counts = join_all(servers[..3].iter().map(Store::results)).await;
    assert!(counts.iter().sum::<usize>() == KEYS && !counts.contains(&0), "{counts:?}");
}

/// Edges that keep asking for the same keys, old and new, and count those that they are granted.
#[derive(Default)]
struct Load {
    grants: Mutex<BTreeMap<usize, u32>>,
    asked: AtomicUsize,
    stop: AtomicBool,
}

impl Load {
    fn add(
        self: &Arc<Self>,
        edge: &Ledger,
        stamp: Option<larkwire_ledger::Stamp>,
    ) -> Vec<tokio::task::JoinHandle<()>> {
        let work = |(load, edge): (Arc<Self>, Ledger)| async move {
            while !load.stop.load(Relaxed) {
                // Four attempts race for each new key, and every fifth goes back to an old one.
                let turn = load.asked.fetch_add(1, Relaxed);
                let n = if turn % 5 == 4 { rand::random_range(0..=turn / 5) } else { turn / 5 };
                match edge.claim(&Attempt { stamp, ..numbered(n) }, &payment(), Reclaim::Never).await {
                    Ok(Decision::Claimed(claim)) => {
                        *load.grants.lock().entry(n).or_default() += 1;
                        tokio::time::sleep(Duration::from_millis(rand::random_range(0..20))).await;
                        claim.complete(&receipt("paid")).await.unwrap();
                    }
                    Ok(Decision::Refused(status)) => {
                        assert!(status == paid() || status == Status::Running, "{status:?}")
                    }
                    Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
                }
            }
        };
        (0..6).map(|_| tokio::spawn(work((self.clone(), edge.clone())))).collect()
    }

    async fn goes_on(&self) {
        let goal = self.grants.lock().len() + 150;
        until("more keys are granted", async || self.grants.lock().len() > goal).await;
    }
}

async fn a_ledger_grows_under_load_and_grants_no_key_twice(store: fn() -> Store) {
    let servers = [(); 4].map(|()| store());
    let stores = &servers.each_ref().map(Store::location);
    init(&stores[0]).await;
    let (load, first) = (Arc::new(Load::default()), open(&stores[0]).await);
    let stamp = first.stamp();
    let mut workers = load.add(&first, stamp);
    load.goes_on().await;
    // The edges of each earlier step stay, with their shorter lists.
    for count in [3, 4] {
        join(&stores[..count]).await;
        for stamp in [stamp, None] {
            workers.extend(load.add(&open(&list(&stores[..count])).await, stamp));
        }
        load.goes_on().await;
        assert!(spread(&stores[..count]).await.iter().all(|share| share.moving == 0));
        load.goes_on().await;
    }
    load.stop.store(true, Relaxed);
    join_all(workers).await.into_iter().for_each(Result::unwrap);

    let last = open(&list(stores)).await;
    let grants = load.grants.lock().clone();
    assert_eq!(grants.iter().find(|(_, count)| **count > 1), None);
    assert_eq!(last.stamp().unwrap().ledger, stamp.unwrap().ledger);
    let replays =
        join_all(grants.keys().map(|&n| numbered(n)).map(async |attempt| last.status(&attempt).await)).await;
    assert!(replays.iter().all(|status| *status == Ok(paid())));
    assert!(matches!(first.status(&numbered(0)).await, Err(Error::Unusable(_))));
}

async fn an_edge_with_a_wrong_list_of_shards_claims_nothing(store: fn() -> Store) {
    let servers = [(); 4].map(|()| store());
    let stores = &servers.each_ref().map(Store::location);
    let other = Simulated::new(2);
    init(&other.location()).await;
    init(&list(&stores[..3])).await;
    pay(&open(&list(&stores[..3])).await, &attempt("a")).await;
    let [a, b, c, empty] = stores.each_ref().map(String::as_str);
    let lists: [&[&str]; 6] = [&[a], &[b], &[a, b], &[a, c, b], &[a, b, b], &[a, &other.location_of([1]), c]];
    for wrong in lists {
        let options = Options { timeout: Duration::from_secs(2), ..options() };
        if let Ok(edge) = Ledger::open(&wrong.join("\n"), options).await {
            for n in 0..KEYS {
                assert!(edge.claim(&numbered(n), &payment(), Reclaim::Never).await.is_err(), "{wrong:?}");
            }
            assert!(edge.stamp().is_none() && !edge.is_available());
        }
        assert!(Operator::open(&wrong.join("\n")).await.is_err(), "{wrong:?}");
    }

    // A join that is cut short leaves tables, and no shard.
    Growth::open(&list(stores)).await.unwrap();
    assert!(!Ledger::open(&list(stores), options()).await.unwrap().is_available());
    assert!(Operator::open(&list(stores)).await.is_err());

    // An empty store looks like a shard that has lost its disk. It takes no key, and the others take only their own.
    let whole = open(&list(&stores[..3])).await;
    for wrong in [[a, b, empty], [empty, b, c]] {
        let (edge, mut refused, mut taken) =
            (Ledger::open(&wrong.join("\n"), options()).await.unwrap(), 0, 0);
        for n in 0..KEYS {
            match edge.claim(&numbered(n), &payment(), Reclaim::Never).await {
                Ok(decision) => {
                    assert_eq!(whole.status(&numbered(n)).await, Ok(Status::Running));
                    granted(decision).release().await.unwrap();
                    taken += 1;
                }
                Err(error) => refused += usize::from(error.to_string().contains("has not joined")),
            }
        }
        assert!(refused > 0 && taken > 0 && refused + taken == KEYS && !edge.is_available());
        assert!(Operator::open(&wrong.join("\n")).await.is_err(), "{wrong:?}");
    }

    // Only an operator's word lets the empty store stand in for a shard, and old stamps are then void there.
    let (before, replaced) = (open(&list(&stores[..3])).await.stamp(), [a, b, empty].join("\n"));
    assert!(Growth::open(&replaced).await.unwrap().join(None).await.is_err());
    Growth::open(&replaced).await.unwrap().join(Some(2)).await.unwrap();
    let edge = open(&replaced).await;
    for attempt in many("b") {
        let is_lost = edge.status(&attempt).await == Ok(Status::MayBeLost);
        if is_lost {
            assert_eq!(
                refusal(&edge, &Attempt { stamp: before, ..attempt.clone() }).await,
                Status::WrongLedger
            );
        }
        pay(&edge, &Attempt { stamp: if is_lost { edge.stamp() } else { before }, ..attempt }).await;
    }
    assert!(servers[3].results().await > 0);
}

async fn a_doubt_keeps_its_slot_looking_back_until_it_is_settled(store: fn() -> Store) {
    let servers = [(); 4].map(|()| store());
    let stores = &servers.each_ref().map(Store::location);
    init(&stores[0]).await;
    let alone = open(&stores[0]).await;
    let quoted = |n| {
        let key =
            larkwire_ledger::Key::new("pay.example", None, format!("\"in-quotes-number-{n}\"").as_bytes());
        Attempt { key: key.unwrap(), ..attempt("") }
    };
    for n in 0..KEYS {
        leave_in_doubt(&alone, &numbered(n)).await;
        pay(&alone, &quoted(n)).await;
    }
    join(&stores[..3]).await;
    let moving: usize = spread(&stores[..3]).await.iter().map(|share| share.moving).sum();
    assert!((1..KEYS).contains(&moving));

    let (edge, mut operator) =
        (open(&list(&stores[..3])).await, Operator::open(&list(&stores[..3])).await.unwrap());
    assert_eq!(edge.count_in_doubt().await, Ok(KEYS as u64));
    for n in 0..KEYS {
        assert_eq!(refusal(&edge, &numbered(n)).await, Status::InDoubt);
    }
    granted(edge.claim(&numbered(0), &payment(), Reclaim::InDoubt).await.unwrap())
        .complete(&receipt("paid"))
        .await
        .unwrap();
    edge.flush().await.unwrap();
    let doubts = operator.list().await.unwrap();
    assert_eq!(doubts.len(), KEYS - 1);
    for claim in doubts {
        operator.resolve(&claim, Resolution::Ran(receipt("paid"))).await.unwrap();
    }
    assert!(spread(&stores[..3]).await.iter().all(|share| share.moving == 0));
    for n in 0..KEYS {
        assert_eq!([refusal(&edge, &numbered(n)).await, refusal(&edge, &quoted(n)).await], [paid(), paid()]);
        assert_eq!(operator.find(quoted(n).key.text()).await.unwrap().len(), 1);
    }
}

async fn a_loss_on_one_shard_stops_only_its_own_old_stamps_and_unstamped_keys(store: fn() -> Store) {
    let servers = [(); 4].map(|()| store());
    let stores = &servers.each_ref().map(Store::location);
    init(&list(&stores[..3])).await;
    let edge = open(&list(&stores[..3])).await;
    let stamp = edge.stamp();
    let new = Operator::open(&list(&stores[..3])).await.unwrap().change_identity_of(1).await.unwrap();
    until("the edge has the new identity", async || edge.stamp().is_some_and(|it| it.ledger == new.ledger))
        .await;
    let mut unstamped = Vec::new();
    for n in 0..KEYS {
        unstamped.push(edge.status(&numbered(n)).await.unwrap());
        let earlier =
            if unstamped.last() == Some(&Status::Absent) { Status::Absent } else { Status::WrongLedger };
        assert_eq!(edge.status(&Attempt { stamp, ..numbered(n) }).await, Ok(earlier));
        pay(&edge, &Attempt { stamp: edge.stamp(), ..numbered(n) }).await;
    }
    assert_eq!(
        unstamped.iter().filter(|status| **status == Status::MayBeLost).count(),
        servers[1].results().await
    );
    assert!(unstamped.contains(&Status::Absent));
}

async fn a_key_that_expired_before_its_slot_moved_is_not_taken_for_new(store: fn() -> Store) {
    let servers = [(); 4].map(|()| store());
    let stores = &servers.each_ref().map(Store::location);
    init(&stores[0]).await;
    let first = open(&stores[0]).await;
    let stamp = first.stamp();
    join_all((0..KEYS).map(async |n| pay(&first, &Attempt { stamp, ..numbered(n) }).await)).await;
    first.close().await.unwrap();
    let brief = open_with(&stores[0], Options { retention: Duration::from_secs(1), ..options() }).await;
    shorten_retention(&stores[0]).await;
    until("the keys have expired", async || servers[0].results().await == 0).await;
    drop(brief);
    // The new shards have expired nothing, and with the longer retention they will not for a day.
    join(&stores[..3]).await;
    spread(&stores[..3]).await;
    let edge = open(&list(&stores[..3])).await;
    for n in 0..KEYS {
        assert_eq!(refusal(&edge, &Attempt { stamp, ..numbered(n) }).await, Status::TooOld);
    }
}

#[tokio::test(start_paused = true)]
async fn an_edge_that_starts_while_a_shard_is_down_pays_on_the_others_under_a_stamp_that_lasts() {
    let stores = Simulated::new(3);
    init(&stores.location()).await;
    let before = open(&stores.location()).await.stamp().unwrap();
    let lock = stores.stall(0).await;

    let edge = Ledger::open(&stores.location(), Options::default()).await.unwrap();
    let only_others_are_open =
        async || edge.open_slots().is_some_and(|open| !open(0) && open(512) && open(1023));
    until("the other shards are reached", only_others_are_open).await;
    let stamp = edge.stamp();
    assert_eq!(stamp.unwrap().ledger, before.ledger);
    let mut refused = Vec::new();
    for attempt in (0..KEYS).map(|n| Attempt { stamp, ..numbered(n) }) {
        match edge.claim_from(Origin::Steerable, &attempt, &payment(), Reclaim::Never).await {
            Ok(decision) => granted(decision).complete(&receipt("paid")).await.unwrap(),
            Err(_) => refused.push(attempt),
        }
    }
    assert!((1..KEYS).contains(&refused.len()));

    drop(lock);
    until("the shard is back", async || edge.open_slots().is_some_and(|open| open(0))).await;
    for attempt in refused {
        pay(&edge, &attempt).await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn new_keys_are_drawn_from_shards_that_are_led_from_other_zones_while_one_of_those_works() {
    let servers = ["larkwire.zone=a", "larkwire.zone=b", "port=15432"].map(|zone| Postgres::start(&[zone]));
    let stores = servers.each_ref().map(Postgres::url);
    init(&list(&stores)).await;
    let anywhere = open(&list(&stores)).await;
    let edge = anywhere.clone().in_zone(Some("a"));
    let prefers = async |edge: &Ledger, shards: [bool; 3]| {
        let is_so = async || {
            edge.preferred_slots().is_some_and(|is_preferred| [0, 512, 1023].map(is_preferred) == shards)
        };
        until(&format!("it prefers {shards:?}"), is_so).await;
    };
    prefers(&anywhere, [true, true, true]).await;
    prefers(&edge, [false, true, true]).await;
    for n in 0..KEYS {
        let attempt = Attempt { stamp: edge.stamp(), ..numbered(n) };
        pay(&edge, &attempt).await;
    }

    servers[1].crash();
    prefers(&edge, [false, false, true]).await;
    servers[2].crash();
    prefers(&edge, [true, false, false]).await;
    servers[1].run(&["larkwire.zone=a"]);
    prefers(&edge, [true, true, false]).await;
}

async fn an_edge_does_not_shard_a_ledger_that_is_in_use(store: fn() -> Store) {
    let [used, empty] = [store(), store()];
    init(&used.location()).await;
    let alone = open(&used.location()).await;
    pay_all(&alone, &many("paid")).await;
    let longer = Ledger::open(&listed([&used, &empty]), options()).await.unwrap();
    assert_eq!(replays(&longer, &many("paid")).await, many("paid").len());
    assert_eq!(longer.shards_available(), [true, false]);
    assert!(Ledger::open(&listed([&empty, &used]), options()).await.is_err());
    assert!(larkwire_ledger::init(&listed([&used, &empty]), &[]).await.is_err());
    pay(&alone, &attempt("b")).await;
}

async fn a_join_creates_no_ledger_and_takes_no_other_ledgers_store(store: fn() -> Store) {
    let [own, mistyped, second] = [store(), store(), store()];
    init(&own.location()).await;
    pay_all(&open(&own.location()).await, &many("paid")).await;
    let error = Growth::open(&listed([&mistyped, &second])).await.err().unwrap();
    assert!(error.to_string().contains("ledger init"), "{error}");

    // An edge whose first store is out of reach has nowhere to run that store's keys.
    let cut_off = format!("postgres://postgres@127.0.0.1:1/postgres\n{}", second.location());
    let edge =
        Ledger::open(&cut_off, Options { timeout: Duration::from_secs(1), ..options() }).await.unwrap();
    for attempt in many("paid") {
        assert!(edge.claim(&attempt, &payment(), Reclaim::Never).await.is_err());
    }

    init(&listed([&mistyped, &second])).await;
    let mixed = listed([&own, &second]);
    crate::sqlite::assert_unusable(&mixed, "different ledgers").await;
    assert!(Growth::open(&mixed).await.is_err() && Operator::after_restore(&mixed, &[0]).await.is_err());
}
