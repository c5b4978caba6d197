//! On a per-user host, handles with the app's own keys go from one login to another.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use larkwire_ledger::operator::{Operator, Resolution};
use larkwire_ledger::{Attempt, Decision, Key, Ledger, Payment, Reclaim, Stamp, Status};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::*;

on_new_stores!(
    each_handle_hears_of_one_payment_whoever_is_signed_in,
    of_logins_that_race_at_two_edges_one_runs,
    a_handle_stays_its_first_users_though_that_attempt_did_not_run,
    an_expired_handle_is_answered_only_from_the_row_that_it_made,
    a_doubt_that_no_operator_may_free_is_taken_over_after_its_pin_has_expired,
    a_loss_that_the_backend_covers_bars_a_new_pin_and_no_pinned_handle,
    a_payment_takes_two_batches_and_its_pin_one_more,
    on_a_shared_host_only_its_payer_takes_a_doubt_over,
    a_doubt_that_names_no_user_needs_the_credentials_that_made_it,
    so_does_a_receipt_whose_user_is_named_another_way,
);

mod sharded {
    use super::a_pin_holds_while_its_slot_moves_and_afterwards;

    on_shards!(a_pin_holds_while_its_slot_moves_and_afterwards);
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

/// The record is the same whether the payer's token was renewed or another user has signed in, so both are refused.
async fn so_does_a_receipt_whose_user_is_named_another_way(store: fn() -> Store) {
    let store = store();
    let edge = open(&store.location()).await;
    let namings: [fn(Key) -> Key; 4] = [
        |key| Key::new(key.host(), None, key.text()).unwrap(),
        |key| key,
        |key| key.named_by("email"),
        |key| key.issued_by(b"another issuer"),
    ];
    for (first, as_stored) in namings.iter().enumerate() {
        for (second, as_asked) in namings.iter().enumerate().filter(|(second, _)| *second != first) {
            let named = |naming: fn(Key) -> Key, user, token| {
                let attempt = signed_in(&format!("paid-{first}-{second}"), user, token);
                Attempt { key: naming(attempt.key), ..attempt }
            };
            pay(&edge, &named(*as_stored, "alice", "hers")).await;
            assert_eq!(edge.status(&named(*as_asked, "alice", "hers")).await, Ok(paid()));
            assert_eq!(edge.status(&named(*as_asked, "bob", "his")).await, Ok(Status::RanForAnother));
            assert_eq!(refusal(&edge, &named(*as_asked, "bob", "his")).await, Status::RanForAnother);
            assert_eq!(refusal(&edge, &named(*as_asked, "alice", "renewed")).await, Status::RanForAnother);
        }
    }
    assert_eq!(edge.status(&signed_in("paid-1-0", "alice", "renewed")).await, Ok(paid()));
}

/// What the model knows of a handle.
struct Purchase {
    handle: Handle,
    cents: u8,
    /// The user of its first payment request.
    pinned: Option<usize>,
}

async fn each_handle_hears_of_one_payment_whoever_is_signed_in(store: fn() -> Store) {
    let store = store();
    let edges = [per_user(&store.location()).await, open(&store.location()).await];
    for seed in 0..12 {
        play(&edges, seed).await;
    }
}

/// Users sign in and out, and prepare, send and ask about handles for one order number.
async fn play(edges: &[Ledger; 2], seed: usize) {
    let mut random = StdRng::seed_from_u64(seed as u64);
    let users = [3, 12][seed % 2];
    let mut purchases: Vec<Purchase> = Vec::new();
    let mut rows: BTreeMap<usize, (u8, Status)> = BTreeMap::new();
    for step in 0..8 * users {
        let edge = &edges[random.random_range(0..2)];
        if step % 4 == 0 {
            let handle = Handle::prepare(edge, seed, step);
            purchases.push(Purchase { handle, cents: random.random_range(0..2), pinned: None });
        }
        let chosen = random.random_range(0..purchases.len());
        let purchase = &mut purchases[chosen];
        let user = match purchase.pinned {
            Some(user) if random.random_bool(0.4) => user,
            _ => random.random_range(0..users),
        };
        let attempt = purchase.handle.under(user);
        let row = rows.get(&user).cloned();
        let is_anothers = purchase.pinned.is_some_and(|pinned| pinned != user);
        let check =
            |status: &Status, expected: Status| assert_eq!(*status, expected, "seed {seed}, step {step}");

        if random.random_bool(0.4) {
            let expected = match row {
                Some((cents, status)) if purchase.pinned == Some(user) && cents == purchase.cents => status,
                None if !is_anothers => Status::Absent,
                _ => Status::Taken,
            };
            check(&edge.status(&attempt).await.unwrap(), expected);
            continue;
        }

        let expected = match row {
            _ if is_anothers => Status::Taken,
            Some((cents, _)) if cents != purchase.cents => Status::Mismatch,
            Some((_, status)) => status,
            None => Status::Absent,
        };
        purchase.pinned.get_or_insert(user);
        let payment = Payment::new("POST", "/", &[purchase.cents]);
        match edge.claim(&attempt, &payment, Reclaim::Never).await.unwrap() {
            Decision::Refused(status) => check(&status, expected),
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
                rows.extend(status.map(|status| (user, (purchase.cents, status))));
            }
        }
        edge.flush().await.unwrap();
    }
}

/// No batch fails either, as one did when two edges wrote the same note.
async fn of_logins_that_race_at_two_edges_one_runs(store: fn() -> Store) {
    let store = store();
    let edges = [per_user(&store.location()).await, open(&store.location()).await];
    if let Store::Postgres(_) = store {
        // A sequence is no part of a transaction, so it also counts the writes of those that fail.
        let count = "CREATE SEQUENCE tries;
            CREATE FUNCTION try() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM nextval('larkwire.tries'); RETURN NEW; END $$;
            CREATE TRIGGER try BEFORE INSERT ON results FOR EACH ROW EXECUTE FUNCTION try()";
        store.execute(count).await.unwrap();
    }
    for order in 0..50 {
        let handle = Handle::prepare(&edges[0], order, 0);
        let send = async |user: usize| {
            let attempt = Attempt { key_may_be_older: order % 2 == 0, ..handle.under(user) };
            edges[user % 2].claim(&attempt, &payment(), Reclaim::Never).await.unwrap()
        };
        let decisions = join_all((0..4).map(send)).await;
        let taken = decisions.iter().filter(|it| matches!(it, Decision::Refused(Status::Taken))).count();
        let claimed = decisions.iter().filter(|it| matches!(it, Decision::Claimed(_))).count();
        assert_eq!((claimed, taken), (1, 3), "order {order}");
    }
    if let Store::Postgres(_) = store {
        assert_eq!(store.number("SELECT last_value FROM tries").await, 50 * 4);
    }
}

async fn a_handle_stays_its_first_users_though_that_attempt_did_not_run(store: fn() -> Store) {
    let store = store();
    let edge = per_user(&store.location()).await;
    let handle = Handle::prepare(&edge, 1, 0);
    // A question pins nothing.
    assert_eq!(edge.status(&handle.under(1)).await, Ok(Status::Absent));
    claim(&edge, &handle.under(0)).await.release().await.unwrap();
    assert_eq!(refusal(&edge, &handle.under(1)).await, Status::Taken);
    pay(&edge, &Handle::prepare(&edge, 1, 1).under(1)).await;
    pay(&edge, &handle.under(0)).await;
}

async fn an_expired_handle_is_answered_only_from_the_row_that_it_made(store: fn() -> Store) {
    let store = store();
    let edge = per_user(&store.location()).await;
    let handle = Handle::prepare(&edge, 1, 0);
    leave_in_doubt(&edge, &handle.under(0)).await;
    store.age(30 * DAY).await;
    until("the pin expires", async || store.results().await == 0).await;
    edge.flush().await.unwrap();
    pay(&edge, &Handle::prepare(&edge, 1, 1).under(1)).await;
    leave_in_doubt(&edge, &Handle::prepare(&edge, 1, 2).under(2)).await;
    let retry =
        async |user| refused(edge.claim(&handle.under(user), &payment(), Reclaim::InDoubt).await.unwrap());
    assert_eq!(retry(0).await, Status::InDoubt);
    for user in 1..4 {
        assert_eq!(retry(user).await, Status::TooOld);
    }
    assert_eq!(edge.status(&handle.under(1)).await, Ok(Status::Taken));
}

async fn a_doubt_that_no_operator_may_free_is_taken_over_after_its_pin_has_expired(store: fn() -> Store) {
    let store = store();
    let edge = per_user(&store.location()).await;
    let handle = Handle::prepare(&edge, 1, 0);
    let retry = async |user| edge.claim(&handle.under(user), &payment(), Reclaim::InDoubt).await.unwrap();
    leave_in_doubt(&edge, &handle.under(0)).await;
    granted(retry(0).await).abandon();
    store.age(30 * DAY).await;
    until("the pin expires", async || store.results().await == 0).await;
    edge.flush().await.unwrap();
    assert_eq!(refused(retry(1).await), Status::TooOld);
    assert!(granted(retry(0).await).is_reclaimed());
}

async fn a_loss_that_the_backend_covers_bars_a_new_pin_and_no_pinned_handle(store: fn() -> Store) {
    let store = store();
    let edge = per_user(&store.location()).await;
    let [pinned, lost] = [1, 2].map(|order| Handle::prepare(&edge, order, 0));
    claim(&edge, &pinned.under(0)).await.release().await.unwrap();
    store.back_up();
    pay_all(&edge, &[pinned.under(0), lost.under(0)]).await;
    edge.close().await.unwrap();
    store.restore();
    Operator::after_restore(&store.location(), &[]).await.unwrap();
    let edge = open(&store.location()).await;
    let covered = payment().settled_through("pay");
    let retry = async |attempt| edge.claim(&attempt, &covered, Reclaim::InDoubt).await.unwrap();
    for user in [0, 1] {
        assert_eq!(refused(retry(lost.under(user)).await), Status::WrongLedger);
    }
    assert_eq!(refused(retry(pinned.under(1)).await), Status::Taken);
    assert_eq!(edge.status(&pinned.under(0)).await, Ok(Status::MayBeLost));
    assert!(!granted(retry(pinned.under(0)).await).is_reclaimed());
}

/// 0.5.0 took two on a shared host. On a per-user host it took three for a drawn key, and four for an app's own.
async fn a_payment_takes_two_batches_and_its_pin_one_more(store: fn() -> Store) {
    let store = store();
    let edge = per_user(&store.location()).await;
    let batches = async |attempt: &dyn Fn(usize) -> Attempt| {
        let mut counts = Vec::new();
        for number in 0..9 {
            let attempt = Attempt { reading: edge.reading(), ..attempt(number) };
            // A reading ends with the number of its edge's last batch.
            let before = *edge.reading().last().unwrap();
            pay(&edge, &attempt).await;
            counts.push(edge.reading().last().unwrap() - before);
        }
        // A heartbeat can add one to any count, and so can work that misses the batch of its neighbour.
        counts.into_iter().min().unwrap()
    };
    assert_eq!(batches(&|number| stamped(&format!("shared-{number}"), &edge)).await, 2);
    let drawn =
        |number| Attempt { key_may_be_older: false, ..Handle::prepare(&edge, 100 + number, 0).under(0) };
    assert_eq!(batches(&drawn).await, 3);
    for user in 100..110 {
        pay(&edge, &Handle::prepare(&edge, 1, user).under(user)).await;
    }
    assert_eq!(batches(&|user| Handle::prepare(&edge, 1, user).under(user)).await, 3);
}

async fn a_pin_holds_while_its_slot_moves_and_afterwards(store: fn() -> Store) {
    let stores = [store(), store()];
    init(&stores[0].location()).await;
    let edge = per_user(&stores[0].location()).await;
    let handles = Vec::from_iter((0..32).map(|order| Handle::prepare(&edge, order, 0)));
    for handle in &handles {
        // The doubts keep their slots moving.
        leave_in_doubt(&edge, &handle.under(0)).await;
    }
    join_shards(&listed(&stores)).await;
    let edge = open(&listed(&stores)).await;
    let mut operator = Operator::open(&listed(&stores)).await.unwrap();
    for _ in 0..2 {
        spread_shards(&listed(&stores)).await;
        for handle in &handles {
            assert_eq!(refusal(&edge, &handle.under(1)).await, Status::Taken);
        }
        for doubt in operator.list().await.unwrap() {
            operator.resolve(&doubt, Resolution::DidNotRun { dead_edge: None }).await.unwrap();
        }
    }
    pay_all(&edge, &Vec::from_iter(handles.iter().map(|handle| handle.under(0)))).await;
}
