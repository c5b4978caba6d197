//! One ledger over three regions, in virtual time.

use std::ops::Range;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use larkwire_ledger::simulation::Simulated;
use larkwire_ledger::{Attempt, Decision, Ledger, Options, Origin, Reclaim, SLOTS, Status};
use larkwire_runtime::payment::Slots;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep};

use crate::support::*;

const REGIONS: [&str; 3] = ["eu", "us", "asia"];
const ZONES: usize = 3;
const SHARDS: usize = REGIONS.len() * ZONES;
const ROUND_TRIPS: [[u64; 3]; 3] = [[2, 100, 240], [100, 2, 160], [240, 160, 2]];
const COMMIT: Duration = Duration::from_millis(3);
const PHONES_ROUND_TRIP: Duration = Duration::from_millis(120);

async fn stores() -> Simulated {
    let stores = Simulated::new(SHARDS);
    for shard in 0..SHARDS {
        stores.place(shard, REGIONS[shard / ZONES], &format!("zone-{shard}"));
    }
    init(&stores.location()).await;
    stores
}

fn seen_from(region: usize, stores: &Simulated) -> Simulated {
    stores.from_afar(|shard| Duration::from_millis(ROUND_TRIPS[region][shard / ZONES]), COMMIT)
}

/// An edge in the region's first zone.
async fn edge_in(region: usize, ways: &Simulated) -> Ledger {
    let ledger = Ledger::open(&ways.location(), Options::default()).await.unwrap();
    ledger.in_region(Some(REGIONS[region])).in_zone(Some(&format!("zone-{}", region * ZONES)))
}

async fn cut(ways: &Simulated, shards: Range<usize>) -> impl Sized + use<> {
    join_all(shards.map(|shard| ways.stall(shard))).await
}

fn slots(edge: &Ledger) -> Vec<bool> {
    (0..SLOTS).map(edge.preferred_slots().unwrap()).collect()
}

fn draw(name: &str, slots: &[bool], edge: &Ledger) -> Attempt {
    let mut attempts = (0..).map(|n| stamped(&format!("{name}/{n}"), edge));
    attempts.find(|attempt| slots[Slots::of(attempt.key.text())]).unwrap()
}

/// Pays as a client does that has last heard `heard`. Returns the wait, and how many keys it drew.
async fn pay_drawn(name: &str, mut heard: Vec<bool>, edge: &Ledger) -> (Duration, usize) {
    let began = Instant::now();
    for draws in 1..5 {
        let attempt = draw(&format!("{name}/{draws}"), &heard, edge);
        sleep(PHONES_ROUND_TRIP).await;
        match edge.claim_from(Origin::Steerable, &attempt, &payment(), Reclaim::Never).await {
            Ok(Decision::Claimed(claim)) => {
                claim.complete(&receipt("paid")).await.unwrap();
                return (began.elapsed(), draws);
            }
            Ok(Decision::Refused(status)) => assert_eq!(status, Status::Remote),
            Err(_) => {}
        }
        heard = slots(edge);
        assert!(!heard[Slots::of(attempt.key.text())], "the client would pause, and keep its key");
    }
    panic!("every key was refused");
}

/// The shards on which new payments at `edge` end up.
async fn shards_used(name: &str, edge: &Ledger, stores: &Simulated) -> Vec<usize> {
    let results = |shard| -> i64 {
        stores.with_database(shard, |db| {
            db.query_row("SELECT count(*) FROM results", [], |row| row.get(0)).unwrap()
        })
    };
    let before = Vec::from_iter((0..SHARDS).map(results));
    join_all((0..60).map(async |n| pay_drawn(&format!("{name}/{n}"), slots(edge), edge).await)).await;
    (0..SHARDS).filter(|&shard| results(shard) > before[shard]).collect()
}

#[tokio::test(start_paused = true)]
async fn drawn_keys_pay_in_the_edges_region_or_else_in_the_nearest_that_works() {
    let stores = stores().await;
    let ways = seen_from(2, &stores);
    let edge = edge_in(2, &ways).await;
    assert_eq!(shards_used("all", &edge, &stores).await, [7, 8]);
    let mut cuts = Vec::new();
    for (lost, used) in [(7..9, vec![6]), (6..7, vec![3, 4, 5]), (3..6, vec![0, 1, 2])] {
        cuts.push(cut(&ways, lost.clone()).await);
        sleep(Duration::from_secs(2)).await;
        assert_eq!(shards_used(&format!("{lost:?}"), &edge, &stores).await, used);
    }
    drop(cuts);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(shards_used("healed", &edge, &stores).await, [7, 8]);
}

#[tokio::test(start_paused = true)]
async fn a_payment_leaves_a_silent_region_at_its_second_key_whenever_it_starts() {
    let stores = stores().await;
    for (phase, delay) in (0..1000).step_by(170).flat_map(|phase| [0, 300, 900].map(|delay| (phase, delay))) {
        let ways = seen_from(0, &stores);
        let edge = edge_in(0, &ways).await;
        sleep(Duration::from_millis(2000 + phase)).await;
        let heard = slots(&edge);
        let _cut = cut(&ways, 0..ZONES).await;
        sleep(Duration::from_millis(delay)).await;
        let (wait, draws) = pay_drawn(&format!("{phase}/{delay}"), heard, &edge).await;
        assert!(
            draws == 2 && wait < Duration::from_millis(950),
            "{phase}, {delay}: {draws} keys in {wait:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_phone_that_was_sent_abroad_is_called_home_and_a_fixed_key_stays_there() {
    let stores = stores().await;
    let ways = seen_from(0, &stores);
    let edge = edge_in(0, &ways).await;
    let outage = cut(&ways, 0..ZONES).await;
    sleep(Duration::from_secs(2)).await;
    let abroad = slots(&edge);
    drop(outage);
    sleep(Duration::from_millis(100)).await;

    let (wait, draws) = pay_drawn("steerable", abroad.clone(), &edge).await;
    assert!(draws == 2 && wait < 2 * PHONES_ROUND_TRIP + Duration::from_millis(20), "{draws} in {wait:?}");
    let fixed = draw("fixed", &abroad, &edge);
    drop(granted(edge.claim_from(Origin::Drawn, &fixed, &payment(), Reclaim::Never).await.unwrap()));
}

#[tokio::test(start_paused = true)]
async fn a_key_waits_out_a_failover_and_fails_at_once_in_a_longer_outage() {
    let stores = stores().await;
    let ways = seen_from(0, &stores);
    let edge = edge_in(0, &ways).await;
    let home = slots(&edge);
    let claim = async |name: &str| {
        let began = Instant::now();
        let decision = edge.claim(&draw(name, &home, &edge), &payment(), Reclaim::Never).await;
        (decision.map(|it| drop(granted(it))).is_ok(), began.elapsed().as_secs())
    };
    let outage = cut(&ways, 0..ZONES).await;
    sleep(Duration::from_secs(2)).await;
    tokio::spawn(sleep(Duration::from_secs(2)).map(|()| drop(outage)));
    assert_eq!(claim("held").await, (true, 2));

    sleep(Duration::from_secs(1)).await;
    let _outage = cut(&ways, 0..ZONES).await;
    assert_eq!(claim("in the first seconds").await, (false, 5));
    sleep(Duration::from_secs(1)).await;
    assert_eq!(claim("later").await, (false, 0));

    let [lost, abroad] = [&home, &slots(&edge)].map(|slots| draw("asked about", slots, &edge));
    assert!(!edge.is_stranded(&lost));
    sleep(Duration::from_secs(55)).await;
    assert!(edge.is_stranded(&lost) && !edge.is_stranded(&abroad));
    // The fault may be this edge's own.
    let _isolation = cut(&ways, ZONES..SHARDS).await;
    sleep(Duration::from_secs(7)).await;
    assert!(!edge.is_stranded(&lost));
}

#[tokio::test(start_paused = true)]
async fn drawn_keys_leave_a_shard_that_keeps_stalling_and_return_once_it_is_steady() {
    let stores = stores().await;
    let ways = seen_from(0, &stores);
    let edge = edge_in(0, &ways).await;
    let heard = slots(&edge);
    let stall = async |shards| {
        let _stall = cut(&ways, shards).await;
        sleep(Duration::from_millis(1500)).await;
    };
    // One stall, as of a failover, says nothing of the next.
    stall(1..2).await;
    sleep(Duration::from_millis(100)).await;
    assert_eq!(slots(&edge), heard);
    for _ in 0..4 {
        stall(1..2).await;
        sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(shards_used("between two stalls", &edge, &stores).await, [2]);
    // A phone that heard the earlier list loses one round trip, and waits for no stall.
    let stalling = Vec::from_iter(heard.iter().zip(slots(&edge)).map(|(was, is)| *was && !is));
    let (wait, draws) = pay_drawn("told earlier", stalling, &edge).await;
    assert!(draws == 2 && wait < 2 * PHONES_ROUND_TRIP + Duration::from_millis(20), "{draws} in {wait:?}");
    sleep(Duration::from_secs(20)).await;
    assert_eq!(slots(&edge), heard);

    // Stalls that all of the region's shards share send nobody abroad.
    for _ in 0..4 {
        stall(0..ZONES).await;
        sleep(Duration::from_millis(1100)).await;
    }
    assert!(shards_used("all stall", &edge, &stores).await.iter().all(|&shard| shard < ZONES));
}

#[tokio::test(start_paused = true)]
async fn edges_that_start_on_both_sides_of_a_cut_pay_and_no_key_runs_on_both() {
    let stores = stores().await;
    let ways = [0, 1].map(|region| seen_from(region, &stores));
    let cuts = [cut(&ways[0], ZONES..SHARDS).await, cut(&ways[1], 0..ZONES).await];
    let edges = [edge_in(0, &ways[0]).await, edge_in(1, &ways[1]).await];
    assert_eq!(shards_used("inside", &edges[0], &stores).await, [1, 2]);
    assert_eq!(shards_used("outside", &edges[1], &stores).await, [4, 5]);

    let attempts = Vec::from_iter((0..40).map(|n| stamped(&format!("crossing/{n}"), &edges[n % 2])));
    for attempt in &attempts {
        let claim = async |edge: &Ledger| edge.claim(attempt, &payment(), Reclaim::Never).await;
        let mut answers = Vec::from_iter(join_all(edges.iter().map(claim)).await.into_iter().flatten());
        assert_eq!(answers.len(), 1, "only the side with its home answers");
        granted(answers.remove(0)).complete(&receipt("paid")).await.unwrap();
    }
    drop(cuts);
    sleep(Duration::from_secs(1)).await;
    for edge in &edges {
        assert_eq!(replays(edge, &attempts).await, attempts.len());
    }
}

#[tokio::test(start_paused = true)]
async fn a_distant_ledger_adds_two_round_trips_at_any_rate() {
    let round_trip = Duration::from_millis(100);
    let mut random = StdRng::seed_from_u64(1);
    for (rate, commit) in [(1, COMMIT), (25, COMMIT), (300, COMMIT), (5000, COMMIT), (5000, 4 * COMMIT)] {
        let ways = Simulated::new(1).from_afar(|_| round_trip, commit);
        init(&ways.location()).await;
        let edge = Ledger::open(&ways.location(), Options::default()).await.unwrap();
        let count = rate.max(200);
        let payments = (0..count).map(|n| {
            let due = Duration::from_millis(random.random_range(0..1000 * count / rate));
            let edge = edge.clone();
            tokio::spawn(async move {
                sleep(due).await;
                let began = Instant::now();
                pay(&edge, &stamped(&n.to_string(), &edge)).await;
                began.elapsed()
            })
        });
        let longest = join_all(payments).await.into_iter().map(Result::unwrap).max().unwrap();
        // Each of its two commits can wait for one other.
        assert!(longest <= 2 * round_trip + 4 * commit, "{longest:?} at {rate} a second");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stopping_edge_waits_for_a_silent_shard_only_if_it_holds_an_outcome_for_it() {
    let stores = stores().await;
    let ways = seen_from(0, &stores);
    let edge = edge_in(0, &ways).await;
    let attempt = draw("held", &slots(&edge), &edge);
    let running = claim(&edge, &attempt).await;
    let _abroad = cut(&ways, ZONES..SHARDS).await;
    let at_home = cut(&ways, 0..ZONES).await;
    running.complete(&receipt("paid")).await.unwrap_err();

    let began = Instant::now();
    let outage = Duration::from_secs(20);
    tokio::spawn(sleep(outage).map(|()| drop(at_home)));
    edge.store_outcomes(PATIENT).await;
    assert_eq!(began.elapsed().as_secs(), outage.as_secs());
    assert_eq!(refusal(&edge, &attempt).await, paid());
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_server_names_its_region() {
    let servers = ["larkwire.region=eu", "larkwire.region=us"].map(|region| Postgres::start(&[region]));
    let location = servers.each_ref().map(Postgres::url).join("\n");
    init(&location).await;
    for (region, preferred) in [("eu", [true, false]), ("us", [false, true])] {
        let edge = open(&location).await.in_region(Some(region));
        until("both answer, and its own is preferred", async || {
            [0, SLOTS - 1].map(edge.open_slots().unwrap()) == [true; 2]
                && [0, SLOTS - 1].map(edge.preferred_slots().unwrap()) == preferred
        })
        .await;
    }
}

/// The simulation runs only SQLite's batches.
#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn postgresql_takes_a_batch_that_follows_another_only_after_that_one() {
    let server = Postgres::start(&[]);
    init(&server.url()).await;
    let admin = server.admin().await;
    // The run has the mark of format 3.
    let send = async |sequence: i64, follows: bool| {
        let sql =
            "SELECT FROM larkwire.apply_batches(false, ARRAY[19510, $1::bigint, 0, 9, 0], ARRAY[$2::boolean],
            '{}', '{}', '{}', '{}', '{}', '{}')";
        admin.query(sql, &[&sequence, &follows]).await.is_ok()
    };
    assert!(!send(2, true).await && send(3, false).await && send(4, true).await);
    assert!(!send(6, true).await && send(7, false).await && !send(5, true).await);
}
