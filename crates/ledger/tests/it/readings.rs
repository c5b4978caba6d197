//! Edges and operators read a key alike.

use std::collections::BTreeSet;

use larkwire_ledger::operator::{Entry, Operator, Resolution};
use larkwire_ledger::{Attempt, Decision, Key, Ledger, Migration, Reclaim, Status, migrate};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::*;

on_new_stores!(
    among_crowds_of_users_each_key_has_one_reading,
    an_old_doubt_that_was_taken_over_is_freed_once_its_edges_are_dead,
);

mod sharded {
    use super::*;
    on_shards!(only_the_shards_that_hold_a_key_speak_for_it);
}

const HOST: &str = "pay.example";
const USERS: usize = 40;
const ORDERS: usize = 3;

/// A user's number and an order's.
type Order = (usize, usize);

fn orders() -> impl Iterator<Item = Order> {
    (0..USERS).flat_map(|user| (0..ORDERS).map(move |order| (user, order)))
}

fn attempt_of((user, order): Order) -> Attempt {
    let key = Key::new(HOST, Some(user.to_string().as_bytes()), order.to_string().as_bytes()).unwrap();
    Attempt { key: key.named_by("sub"), ..attempt("") }
}

fn hash<const N: usize>(parts: &[&[u8]]) -> [u8; N] {
    let input = parts.iter().flat_map(|part| [&(part.len() as u64).to_be_bytes(), *part].concat());
    *ring::digest::digest(&ring::digest::SHA256, &Vec::from_iter(input)).as_ref().first_chunk().unwrap()
}

/// The address of a user's key and its record, as SQL.
fn literals(store: &Store, key: &Key, record: &[u8]) -> [String; 2] {
    let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
    let scoped = hash::<8>(&[b"scoped key", HOST.as_bytes(), key.text(), key.user().unwrap()]);
    let id = hex(&hash::<8>(&[b"key", key.text()])) + &hex(&scoped);
    match store {
        Store::Postgres(_) => [format!("'{id}'"), format!("'\\x{}'", hex(record))],
        _ => [format!("x'{id}'"), format!("x'{}'", hex(record))],
    }
}

/// Stores the result that 0.3.0 did for an undated key.
fn old_result(store: &Store, key: &Key) -> String {
    let of = |part: &[u8]| hash::<8>(&[b"scope", key.text(), part]);
    let user = Some((of(b"sub"), hash::<16>(&[b"scope", key.text(), key.user().unwrap()]), of(b"")));
    let annex = (1_usize, None::<()>, None::<()>, [false; 4], of(HOST.as_bytes()), [7_u8; 4], user);
    let lock = (vec![[7_u8; 16]], [7_u8; 16]);
    let mark = 0xf19c_006c_7770_66e7_u64.to_be_bytes();
    let record = postcard::to_stdvec(&(lock, [7_u8; 16], 201_u16, 0_u8, [7_u8; 16], annex, mark)).unwrap();
    let [id, record] = literals(store, key, &record);
    format!("INSERT INTO settled (id, settled_at, record) SELECT {id}, now, {record} FROM ledger;")
}

async fn of_format_1(store: fn() -> Store) -> Store {
    let store = crate::migration::dumped(store).await;
    store.execute("DELETE FROM claims; DELETE FROM sessions; DELETE FROM settled").await.unwrap();
    store
}

/// `used` have been paid, and `fresh` are those whose responses are within the retention.
async fn compare(edge: &Ledger, location: &str, used: &BTreeSet<Order>, fresh: &BTreeSet<Order>) {
    let mut operator = Operator::open(location).await.unwrap();
    for order in orders() {
        let attempt = attempt_of(order);
        let status = edge.status(&attempt).await.unwrap();
        let named = Key::new(HOST, attempt.key.user(), attempt.key.text()).unwrap();
        let entry = operator.get(&named).await.unwrap();
        let is_right = match (&status, &entry) {
            (Status::Completed(_), Some(Entry::Settled { replayable: true, .. })) => fresh.contains(&order),
            _ if fresh.contains(&order) => false,
            (Status::Absent, None) => !used.contains(&order),
            (Status::Taken, Some(Entry::Settled { .. })) => used.contains(&order),
            (Status::Forgotten, Some(Entry::Forgotten)) => true,
            _ => false,
        };
        assert!(is_right, "{order:?}: {status:?} to an edge, and {entry:?} to an operator");
    }
}

async fn among_crowds_of_users_each_key_has_one_reading(store: fn() -> Store) {
    for (seed, was_per_user) in [(1, true), (2, false)] {
        let mut random = StdRng::seed_from_u64(seed);
        let mut stores = vec![of_format_1(store).await];
        let mut used = BTreeSet::from_iter(orders().filter(|order| order.1 > 0 && random.random_bool(0.6)));
        let old_rows = used.len() as i64;
        let sql = String::from_iter(used.iter().map(|&order| old_result(&stores[0], &attempt_of(order).key)));
        stores[0].execute(&sql).await.unwrap();
        let per_user = Vec::from_iter(was_per_user.then(|| (HOST.into(), "sub".into())));
        migrate(&listed(&stores), &Migration { per_user, ..Migration::default() }).await.unwrap();
        Operator::open(&listed(&stores)).await.unwrap().make_per_user(HOST, "sub").await.unwrap();
        stores[0].age(DAY / 2).await;
        if let Store::Postgres(_) = stores[0] {
            stores.push(store());
            join_shards(&listed(&stores)).await;
        }
        let location = listed(&stores);
        let edge = open(&location).await;

        let mut fresh = BTreeSet::new();
        for order in orders().filter(|_| random.random_bool(0.7)) {
            let decision = edge.claim(&attempt_of(order), &payment(), Reclaim::Never).await.unwrap();
            assert_eq!(matches!(decision, Decision::Claimed(_)), used.insert(order), "{order:?}");
            if let Decision::Claimed(claim) = decision {
                claim.complete(&receipt("paid")).await.unwrap();
                fresh.insert(order);
            }
        }
        compare(&edge, &location, &used, &fresh).await;

        stores[0].age(DAY * 3 / 4).await;
        until("old rows expire", async || stores[0].number("SELECT kept FROM ledger").await == old_rows)
            .await;
        compare(&edge, &location, &used, &fresh).await;
        if stores.len() > 1 {
            spread_shards(&location).await;
            compare(&edge, &location, &used, &fresh).await;
        }

        for store in &stores {
            store.age(2 * DAY).await;
            until("all rows expire", async || store.results().await == 0).await;
        }
        for edge in [edge, open(&location).await] {
            compare(&edge, &location, &used, &BTreeSet::new()).await;
        }
    }
}

/// A migrated ledger with a user's doubt.
async fn with_an_old_doubt(store: fn() -> Store, was_taken_over: bool) -> (Store, Key) {
    let store = of_format_1(store).await;
    let anns = Key::new(HOST, Some(b"ann"), key("doubt").text()).unwrap();
    let lock = (vec![[7_u8; 16]], [7_u8; 16]);
    let record = (lock, [7_u8; 16], &anns, "POST /", ("machine", 7_u32, None::<()>), 7_u64, was_taken_over);
    let [id, record] = literals(&store, &anns, &postcard::to_stdvec(&record).unwrap());
    store.execute(&format!("INSERT INTO claims VALUES ({id}, 7, 7, TRUE, {record})")).await.unwrap();
    migrate(&store.location(), &Migration::default()).await.unwrap();
    (store, anns)
}

async fn an_old_doubt_that_was_taken_over_is_freed_once_its_edges_are_dead(store: fn() -> Store) {
    let (store, _) = with_an_old_doubt(store, true).await;
    let mut operator = Operator::open(&store.location()).await.unwrap();
    let doubt = operator.list().await.unwrap().remove(0);
    operator.resolve(&doubt, Resolution::DidNotRun { dead_edge: None }).await.unwrap_err();
    operator.resolve(&doubt, Resolution::DidNotRun { dead_edge: Some(doubt.claimant.id()) }).await.unwrap();
    pay(&open(&store.location()).await, &attempt("doubt")).await;
}

async fn only_the_shards_that_hold_a_key_speak_for_it(store: fn() -> Store) {
    for restored in [1, 0] {
        let stores = [store(), store()];
        let location = listed(&stores);
        init(&stores[0].location()).await;
        join_shards(&location).await;
        let edge = open(&location).await;
        let attempts = many("paid");
        let mut claims = Vec::new();
        for attempt in &attempts {
            claims.push(claim(&edge, attempt).await);
        }
        stores[restored].back_up();
        for claim in claims {
            claim.complete(&receipt("paid")).await.unwrap();
        }
        spread_shards(&location).await;
        edge.close().await.unwrap();
        stores[restored].restore();

        let mut operator = Operator::after_restore(&location, &[restored]).await.unwrap();
        let edge = open(&location).await;
        let mut unsettled = 0;
        for attempt in &attempts {
            let text = attempt.key.text();
            let entries = operator.find(text).await.unwrap();
            match (edge.status(attempt).await.unwrap(), &entries[..]) {
                (Status::Completed(_), [Entry::Settled { .. }]) | (Status::MayBeLost, []) => {}
                (Status::Running | Status::InDoubt, [Entry::Unsettled(_)]) => unsettled += 1,
                readings => panic!("{readings:?}"),
            }
        }
        assert_eq!(operator.list().await.unwrap().len(), unsettled);
        assert_eq!(stores[0].number("SELECT count(*) FROM unsettled").await, unsettled as i64);
    }
}
