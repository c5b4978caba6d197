//! On a per-user host, handles with the app's own keys go from one login to another.

use std::collections::BTreeMap;

use larkwire_ledger::operator::Operator;
use larkwire_ledger::{Attempt, Decision, Key, Ledger, Payment, Reclaim, Stamp, Status};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::*;

on_new_stores!(
    each_handle_hears_of_one_payment_whoever_is_signed_in,
    a_crowd_is_searched_only_for_a_handle_that_may_have_met_an_earlier_release,
    a_doubt_is_not_taken_over_if_its_handle_has_paid_for_another_user,
    on_a_shared_host_only_its_payer_takes_a_doubt_over,
    a_doubt_that_names_no_user_needs_the_credentials_that_made_it,
);

mod sharded {
    use super::a_payment_without_a_note_is_found_after_its_slot_has_moved;

    on_shards!(a_payment_without_a_note_is_found_after_its_slot_has_moved);
}

pub(crate) async fn per_user(location: &str) -> Ledger {
    let ledger = open(location).await;
    Operator::open(location).await.unwrap().make_per_user("a", "sub").await.unwrap();
    ledger
}

pub(crate) struct Handle {
    order: usize,
    secret: String,
    stamp: Option<Stamp>,
}

impl Handle {
    pub(crate) fn prepare(ledger: &Ledger, order: usize, number: usize) -> Self {
        Self { order, secret: format!("secret {number} for order {order}"), stamp: ledger.stamp() }
    }

    pub(crate) fn under(&self, user: usize) -> Attempt {
        let user = format!("user-{user}");
        let key = Key::new("a", Some(user.as_bytes()), self.order.to_string().as_bytes()).unwrap();
        Attempt {
            key: key.named_by("sub"),
            caller: caller(&user, &self.secret),
            stamp: self.stamp,
            reading: Vec::new(),
            key_may_be_older: true,
        }
    }
}

/// One handle's attempt at a key that a shared host takes.
fn signed_in(text: &str, user: &str, token: &str) -> Attempt {
    let anonymous = attempt(text);
    let key = Key::new(anonymous.key.host(), Some(user.as_bytes()), anonymous.key.text()).unwrap();
    Attempt { key: key.named_by("sub"), caller: caller(token, "the handle's secret"), ..anonymous }
}

async fn on_a_shared_host_only_its_payer_takes_a_doubt_over(store: fn() -> Store) {
    let store = store();
    let edge = open(&store.location()).await;
    let retry = async |attempt| edge.claim(&attempt, &payment(), Reclaim::InDoubt).await.unwrap();
    leave_in_doubt(&edge, &signed_in("ride", "alice", "first")).await;
    assert_eq!(refused(retry(signed_in("ride", "bob", "his")).await), Status::Taken);
    let namesake = signed_in("ride", "alice", "foreign");
    let namesake = Attempt { key: namesake.key.issued_by(b"another issuer"), ..namesake };
    assert_eq!(refused(retry(namesake).await), Status::InDoubt);
    assert!(granted(retry(signed_in("ride", "alice", "renewed")).await).is_reclaimed());
}

/// Edges up to 0.4.0 wrote such rows on every route.
async fn a_doubt_that_names_no_user_needs_the_credentials_that_made_it(store: fn() -> Store) {
    let store = store();
    let edge = open(&store.location()).await;
    let retry = async |attempt| edge.claim(&attempt, &payment(), Reclaim::InDoubt).await.unwrap();
    let unnamed = |text| Attempt { key: key(text), ..signed_in(text, "alice", "hers") };
    leave_in_doubt(&edge, &unnamed("doubt")).await;
    assert_eq!(refused(retry(signed_in("doubt", "bob", "his")).await), Status::InDoubt);
    assert!(granted(retry(signed_in("doubt", "alice", "hers")).await).is_reclaimed());
}

#[tokio::test]
#[should_panic(expected = "known bug F1321")]
async fn a_receipt_that_names_no_user_goes_to_no_other_login() {
    let store = Store::sqlite();
    let edge = open(&store.location()).await;
    pay(&edge, &Attempt { key: key("paid"), ..signed_in("paid", "alice", "hers") }).await;
    assert_eq!(edge.status(&signed_in("paid", "alice", "renewed")).await, Ok(paid()));
    assert_ne!(edge.status(&signed_in("paid", "bob", "his")).await, Ok(paid()), "known bug F1321");
}

/// Leaves the store as if an edge of 0.4.0 had done the `work`: with no notes, which are short, and a run with no mark.
pub(crate) async fn at_0_4_0<T>(store: &Store, work: impl Future<Output = T>) -> T {
    store.execute("CREATE TABLE earlier AS SELECT id FROM results").await.unwrap();
    let done = work.await;
    let sql = "DELETE FROM results WHERE length(record) < 32 AND id NOT IN (SELECT id FROM earlier);
               DROP TABLE earlier;
               DELETE FROM runs WHERE id = 4;
               INSERT INTO runs SELECT 4, 1, now";
    let identity = if let Store::Postgres(_) = store { "" } else { ", identity" };
    store.execute(&format!("{sql}{identity} FROM ledger")).await.unwrap();
    done
}

/// What the model knows of a handle.
struct Purchase {
    handle: Handle,
    cents: u8,
    /// The user under whom it has run, or has heard of its payment.
    bound: Option<usize>,
}

async fn each_handle_hears_of_one_payment_whoever_is_signed_in(store: fn() -> Store) {
    let store = store();
    let edges = [per_user(&store.location()).await, open(&store.location()).await];
    for seed in 0..12 {
        play(&store, &edges, seed, seed >= 4).await;
    }
}

/// Users sign in and out, and prepare, send and ask about handles for one order number.
async fn play(store: &Store, edges: &[Ledger; 2], seed: usize, has_earlier_release: bool) {
    let mut random = StdRng::seed_from_u64(seed as u64);
    let users = [3, 12][seed % 2];
    let mut purchases: Vec<Purchase> = Vec::new();
    let mut rows: BTreeMap<usize, (u8, Status)> = BTreeMap::new();
    for step in 0..8 * users {
        let edge = &edges[random.random_range(0..2)];
        if step % 4 == 0 {
            let handle = Handle::prepare(edge, seed, step);
            purchases.push(Purchase { handle, cents: random.random_range(0..2), bound: None });
        }
        let chosen = random.random_range(0..purchases.len());
        let purchase = &mut purchases[chosen];
        let user = match purchase.bound {
            Some(user) if random.random_bool(0.4) => user,
            _ => random.random_range(0..users),
        };
        let attempt = purchase.handle.under(user);
        let row = rows.get(&user).cloned();
        let is_anothers = purchase.bound.is_some_and(|bound| bound != user);
        let check =
            |status: &Status, expected: Status| assert_eq!(*status, expected, "seed {seed}, step {step}");

        if random.random_bool(0.4) {
            let expected = match row {
                Some((_, status)) if purchase.bound == Some(user) => status,
                None if !is_anothers => Status::Absent,
                _ => Status::Taken,
            };
            check(&edge.status(&attempt).await.unwrap(), expected);
            continue;
        }

        let expected = match row {
            Some((cents, _)) if cents != purchase.cents => Status::Mismatch,
            _ if is_anothers => Status::Taken,
            Some((_, status)) => status,
            None => Status::Absent,
        };
        let payment = Payment::new("POST", "/", &[purchase.cents]);
        let claim = edge.claim(&attempt, &payment, Reclaim::Never);
        let decision = match has_earlier_release && expected == Status::Absent && random.random_bool(0.5) {
            true => at_0_4_0(store, claim).await,
            false => claim.await,
        };
        match decision.unwrap() {
            Decision::Refused(status) => {
                check(&status, expected);
                if matches!(status, Status::Completed(_) | Status::InDoubt) {
                    purchase.bound = Some(user);
                }
            }
            Decision::Claimed(claim) => {
                check(&Status::Absent, expected);
                let response = receipt(&step.to_string());
                let status = match random.random_range(0..6) {
                    0 => claim.release().await.map(|()| None).unwrap(),
                    1 => {
                        claim.abandon();
                        Some(Status::InDoubt)
                    }
                    _ => claim.complete(&response).await.map(|()| Some(Status::Completed(response))).unwrap(),
                };
                if let Some(status) = status {
                    rows.insert(user, (purchase.cents, status));
                    purchase.bound = Some(user);
                }
            }
        }
        edge.flush().await.unwrap();
    }
}

async fn a_crowd_is_searched_only_for_a_handle_that_may_have_met_an_earlier_release(store: fn() -> Store) {
    // More than one page holds.
    const USERS: usize = 300;
    let store = store();
    let edge = per_user(&store.location()).await;
    let handles = Vec::from_iter((0..USERS).map(|user| Handle::prepare(&edge, 1, user)));
    let attempts = Vec::from_iter(handles.iter().enumerate().map(|(user, handle)| handle.under(user)));
    at_0_4_0(&store, pay_all(&edge, &attempts)).await;
    store.age(DAY / 2).await;
    edge.flush().await.unwrap();
    for handle in handles.iter().step_by(7) {
        assert_eq!(edge.status(&handle.under(USERS)).await, Ok(Status::Taken));
    }
    assert_eq!(refusal(&edge, &handles[0].under(USERS)).await, Status::Taken);
    let unpaid = Handle { stamp: handles[0].stamp, ..Handle::prepare(&edge, 1, USERS) };
    pay(&edge, &unpaid.under(USERS)).await;

    // Only a search gets as far as the last row.
    let damage = "UPDATE results SET record = substr(record, 1, 1)
                  WHERE id = (SELECT id FROM results WHERE length(record) > 32 ORDER BY id DESC LIMIT 1)";
    store.execute(damage).await.unwrap();
    let early = Handle { stamp: handles[0].stamp, ..Handle::prepare(&edge, 1, USERS + 1) };
    assert!(edge.status(&early.under(USERS + 1)).await.is_err());
    pay(&edge, &Handle::prepare(&edge, 1, USERS + 1).under(USERS + 1)).await;
}

async fn a_doubt_is_not_taken_over_if_its_handle_has_paid_for_another_user(store: fn() -> Store) {
    let store = store();
    let edge = per_user(&store.location()).await;
    let handle = Handle::prepare(&edge, 1, 0);
    // The second user's claim is as an edge leaves it that dies before it has looked under the first.
    leave_in_doubt(&edge, &handle.under(2)).await;
    store.execute("CREATE TABLE aside AS SELECT * FROM unsettled; DELETE FROM unsettled").await.unwrap();
    pay(&edge, &handle.under(1)).await;
    store.execute("INSERT INTO unsettled SELECT * FROM aside").await.unwrap();
    let retry = edge.claim(&handle.under(2), &payment(), Reclaim::InDoubt).await;
    assert_eq!(refused(retry.unwrap()), Status::InDoubt);
}

async fn a_payment_without_a_note_is_found_after_its_slot_has_moved(store: fn() -> Store) {
    const USERS: usize = 8;
    let stores = [store(), store()];
    init(&stores[0].location()).await;
    let edge = per_user(&stores[0].location()).await;
    let handles = Vec::from_iter((0..8 * USERS).map(|number| Handle::prepare(&edge, number / USERS, number)));
    let attempts = Vec::from_iter(handles.iter().enumerate().map(|(number, it)| it.under(number % USERS)));
    at_0_4_0(&stores[0], pay_all(&edge, &attempts)).await;
    join_shards(&listed(&stores)).await;
    spread_shards(&listed(&stores)).await;
    let edge = open(&listed(&stores)).await;
    for handle in &handles {
        assert_eq!(refusal(&edge, &handle.under(USERS)).await, Status::Taken);
    }
}
