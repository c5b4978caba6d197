//! A ledger over several stores: setting it up, growing it under load, and listing it wrongly.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use larkwire_ledger::operator::{Operator, Resolution};
use larkwire_ledger::{Attempt, Decision, Error, Growth, Ledger, Options, Origin, Reclaim, Share, Status};
use parking_lot::Mutex;

use crate::support::*;

/// Makes tests of each `async fn name(stores: &[String; 4])`, on SQLite and on PostgreSQL.
macro_rules! on_four_stores {
    ($($name:ident),* $(,)?) => {
        mod sqlite {
            $(#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
            async fn $name() {
                let files = [(); 4].map(|()| crate::support::sqlite_file());
                super::$name(&files.each_ref().map(|file| file.1.clone())).await;
            })*
        }
        mod postgres {
            $(#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
            #[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
            async fn $name() {
                let servers = [(); 4].map(|()| crate::support::Postgres::start(&[]));
                super::$name(&servers.each_ref().map(crate::support::Postgres::url)).await;
            })*
        }
    };
}

on_four_stores!(
    edges_that_start_together_on_empty_stores_make_one_ledger,
    a_ledger_grows_under_load_and_grants_no_key_twice,
    an_edge_with_a_wrong_list_of_shards_claims_nothing,
    a_doubt_keeps_its_slot_looking_back_until_it_is_settled,
    a_program_that_knows_of_no_map_is_shut_out_before_any_slot_moves,
    a_loss_on_one_shard_voids_old_stamps_and_stops_only_its_own_unstamped_keys,
    a_key_that_expired_before_its_slot_moved_is_not_taken_for_new,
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

/// Runs SQL as a program would that knows nothing of shards, and returns the number that it selects.
async fn raw(store: &str, sqlite: &str, postgres: &str) -> Result<i64, String> {
    if store.starts_with("postgres") {
        let rows = connect(store).await.query(postgres, &[]).await.map_err(|error| format!("{error:?}"))?;
        return Ok(rows[0].get(0));
    }
    let file = rusqlite::Connection::open(store).unwrap();
    file.query_row(sqlite, [], |row| row.get(0)).map_err(|error| error.to_string())
}

async fn settled_on(store: &str) -> usize {
    raw(store, "SELECT count(*) FROM settled", "SELECT count(*) FROM larkwire.settled").await.unwrap()
        as usize
}

async fn edges_that_start_together_on_empty_stores_make_one_ledger(stores: &[String; 4]) {
    let location = list(&stores[..3]);
    let edges = join_all((0..3).map(|_| open(&location))).await;
    // This waits for the first edge to finish.
    until("the slots are spread", async || {
        let growth = Growth::open_joined(&location).await;
        growth.is_ok_and(|growth| growth.shares().iter().all(|share| share.slots > 340 && share.moving == 0))
    })
    .await;
    for n in 0..KEYS {
        until("a stamp", async || edges[n % 3].stamp().is_some()).await;
        pay(&edges[(n + 1) % 3], &stamped(&format!("key-{n}"), &edges[n % 3])).await;
        assert_eq!(refusal(&edges[(n + 2) % 3], &numbered(n)).await, paid());
    }
    let counts = join_all(stores[..3].iter().map(|store| settled_on(store))).await;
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

async fn a_ledger_grows_under_load_and_grants_no_key_twice(stores: &[String; 4]) {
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

async fn an_edge_with_a_wrong_list_of_shards_claims_nothing(stores: &[String; 4]) {
    let others = [(); 2].map(|()| sqlite_file());
    join(&[others[0].1.clone(), others[1].1.clone()]).await;
    join(&stores[..3]).await;
    pay(&open(&list(&stores[..3])).await, &attempt("a")).await;
    let [a, b, c, empty] = stores.each_ref().map(String::as_str);
    let lists: [&[&str]; 7] =
        [&[a], &[b], &[a, b], &[a, c, b], &[a, b, b], &[a, &others[1].1, c], &[a, b, c, empty]];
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

    // Only an operator's word lets the empty store stand in for a shard, and old stamps are then void.
    let (before, replaced) = (open(&list(&stores[..3])).await.stamp(), [a, b, empty].join("\n"));
    assert!(Growth::open(&replaced).await.unwrap().join(None).await.is_err());
    Growth::open(&replaced).await.unwrap().join(Some(2)).await.unwrap();
    let edge = open(&replaced).await;
    assert_eq!(refusal(&edge, &Attempt { stamp: before, ..attempt("b") }).await, Status::WrongLedger);
    pay(&edge, &stamped("b", &edge)).await;
}

async fn a_doubt_keeps_its_slot_looking_back_until_it_is_settled(stores: &[String; 4]) {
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

async fn a_program_that_knows_of_no_map_is_shut_out_before_any_slot_moves(stores: &[String; 4]) {
    let heartbeat = async |store: &str| {
        let postgres = format!(
            "SELECT count(*) FROM larkwire.apply({}, 1, 0, 1, false, '{{}}', '{{}}', '{{}}', '{{}}')",
            rand::random::<u32>()
        );
        raw(store, "REPLACE INTO sessions VALUES (1, 1, 0) RETURNING 1", &postgres).await
    };
    let claim_in_sql = async || {
        let postgres = "INSERT INTO larkwire.claims SELECT gen_random_uuid(), 1, 1, false, '' WHERE false";
        let sqlite = "WITH rows AS (SELECT 1 WHERE 0) INSERT INTO claims SELECT x'00', 1, 1, 0, x'' FROM rows RETURNING 1";
        raw(&stores[0], sqlite, &format!("WITH rows AS ({postgres}) SELECT 1::bigint"))
            .await
            .is_err_and(|error| error.contains("upgrade"))
    };
    let edge = open(&stores[0]).await;
    let running = claim(&edge, &attempt("running")).await;
    join(&stores[..2]).await;
    assert!(heartbeat(&stores[0]).await.is_ok() && !claim_in_sql().await);
    assert!(heartbeat(&stores[1]).await.unwrap_err().contains("upgrade"));

    let two = stores[..2].to_vec();
    let spreading = tokio::spawn(async move { spread(&two).await });
    until("new claims are refused", claim_in_sql).await;
    // It may still settle what it holds.
    assert!(heartbeat(&stores[0]).await.is_ok() && !spreading.is_finished());
    running.complete(&receipt("paid")).await.unwrap();
    spreading.await.unwrap();
    assert!(heartbeat(&stores[0]).await.unwrap_err().contains("upgrade"));
}

async fn a_loss_on_one_shard_voids_old_stamps_and_stops_only_its_own_unstamped_keys(stores: &[String; 4]) {
    join(&stores[..3]).await;
    let edge = open(&list(&stores[..3])).await;
    let stamp = edge.stamp();
    let new = Operator::open(&list(&stores[..3])).await.unwrap().change_identity_of(1).await.unwrap();
    until("the edge has the new identity", async || edge.stamp().is_some_and(|it| it.ledger == new.ledger))
        .await;
    let mut unstamped = Vec::new();
    for n in 0..KEYS {
        assert_eq!(refusal(&edge, &Attempt { stamp, ..numbered(n) }).await, Status::WrongLedger);
        unstamped.push(edge.status(&numbered(n)).await.unwrap());
        pay(&edge, &Attempt { stamp: edge.stamp(), ..numbered(n) }).await;
    }
    assert_eq!(
        unstamped.iter().filter(|status| **status == Status::MayBeLost).count(),
        settled_on(&stores[1]).await
    );
    assert!(unstamped.contains(&Status::Absent));
}

async fn a_key_that_expired_before_its_slot_moved_is_not_taken_for_new(stores: &[String; 4]) {
    let first = open(&stores[0]).await;
    let stamp = first.stamp();
    join_all((0..KEYS).map(async |n| pay(&first, &Attempt { stamp, ..numbered(n) }).await)).await;
    first.close().await.unwrap();
    let brief = open_with(&stores[0], Options { retention: Duration::from_secs(1), ..options() }).await;
    shorten_retention(&stores[0]).await;
    until("the keys have expired", async || settled_on(&stores[0]).await == 0).await;
    drop(brief);
    // The new shards have expired nothing, and with the longer retention they will not for a day.
    join(&stores[..3]).await;
    spread(&stores[..3]).await;
    let edge = open(&list(&stores[..3])).await;
    for n in 0..KEYS {
        assert_eq!(refusal(&edge, &Attempt { stamp, ..numbered(n) }).await, Status::TooOld);
    }
}

#[tokio::test]
async fn an_edge_that_starts_while_a_shard_is_down_pays_on_the_others_under_a_stamp_that_lasts() {
    let files = [(); 3].map(|()| sqlite_file());
    let stores = files.each_ref().map(|file| file.1.clone());
    join(&stores).await;
    let before = open(&list(&stores)).await.stamp().unwrap();
    let lock = rusqlite::Connection::open(&stores[0]).unwrap();
    lock.execute_batch("BEGIN IMMEDIATE").unwrap();

    let edge = Ledger::open(&list(&stores), Options::default()).await.unwrap();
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
async fn an_edge_does_not_shard_a_ledger_that_is_in_use() {
    let files = [(); 2].map(|()| sqlite_file());
    let [used, empty] = files.each_ref().map(|file| file.1.clone());
    let alone = open(&used).await;
    pay(&alone, &attempt("a")).await;
    for wrong in [list(&[used.clone(), empty.clone()]), list(&[empty, used])] {
        let edge =
            Ledger::open(&wrong, Options { timeout: Duration::from_secs(2), ..options() }).await.unwrap();
        assert!(edge.claim(&attempt("a"), &payment(), Reclaim::Never).await.is_err());
    }
    pay(&alone, &attempt("b")).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn new_keys_are_drawn_from_shards_that_are_led_from_other_zones_while_one_of_those_works() {
    let servers = ["larkwire.zone=a", "larkwire.zone=b", "port=15432"].map(|zone| Postgres::start(&[zone]));
    let stores = servers.each_ref().map(Postgres::url);
    join(&stores).await;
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

#[tokio::test]
async fn a_ledger_that_is_listed_before_another_ledgers_shards_runs_none_of_its_keys_again() {
    let [own, mistyped, second, third] = [(); 4].map(|()| Store::sqlite());
    pay_all(&open(&own.location()).await, &many("paid")).await;
    join_shards(&listed([&mistyped, &second, &third])).await;
    let edge = Ledger::open(&listed([&own, &second, &third]), Options::default()).await.unwrap();
    for attempt in many("paid") {
        let error = edge.claim(&attempt, &payment(), Reclaim::Never).await.unwrap_err();
        assert!(error.to_string().contains("shard 0 holds keys"), "{error}");
    }
    // Nor does it pass for a backup, since that ledger never had keys in one store.
    let error = Operator::after_restore(&listed([&own, &second, &third]), &[0]).await.err().unwrap();
    assert!(error.to_string().contains("another ledger"), "{error}");
}
