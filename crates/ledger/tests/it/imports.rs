//! Keys that an operator imports stay used.

use larkwire_ledger::operator::Operator;
use larkwire_ledger::{Attempt, Key, Status};

use crate::support::*;

on_shards!(
    imported_keys_do_not_run_again_after_a_loss_or_a_spread,
    a_handle_whose_stamp_still_vouches_is_barred_too,
    an_import_that_a_change_overtakes_says_so
);

async fn import(operator: &mut Operator, attempts: &[Attempt]) -> usize {
    let mut keys = operator.paid_keys().unwrap();
    attempts.iter().for_each(|attempt| keys.add(&attempt.key).unwrap());
    operator.import(keys).await.unwrap()
}

fn of_user(user: &str) -> Attempt {
    let key = Key::new("users.example", Some(user.as_bytes()), b"order-7").unwrap().named_by("sub");
    Attempt { key, ..attempt("") }
}

async fn imported_keys_do_not_run_again_after_a_loss_or_a_spread(store: fn() -> Store) {
    let stores = [store(), store(), store()];
    let location = listed(&stores[..2]);
    larkwire_ledger::init(&location, &[("users.example".into(), "sub".into())]).await.unwrap();
    pay(&open(&location).await, &attempt("held")).await;
    let mut operator = Operator::after_restore(&location, &[]).await.unwrap();
    let lost = Vec::from_iter((0..1500).map(|n| attempt(&format!("lost-{n}"))).chain([of_user("ann")]));
    for _ in 0..2 {
        assert_eq!(
            import(&mut operator, &[&lost[..], &lost[..9], &[attempt("held")]].concat()).await,
            lost.len() + 1
        );
    }
    assert!(
        operator.paid_keys().unwrap().add(&Key::new("users.example", None, &[b'7'; 16]).unwrap()).is_err()
    );
    operator.accept_loss().await.unwrap();
    join_shards(&listed(&stores)).await;
    spread_shards(&listed(&stores)).await;

    let edge = open(&listed(&stores)).await;
    let refusals = futures_util::future::join_all(lost.iter().map(|attempt| refusal(&edge, attempt))).await;
    assert!(refusals.iter().all(|status| *status == Status::Forgotten));
    assert_eq!(refusal(&edge, &attempt("held")).await, paid());
    pay_all(&edge, &[attempt("new"), of_user("bob")]).await;
}

async fn an_import_that_a_change_overtakes_says_so(store: fn() -> Store) {
    let store = store();
    init(&store.location()).await;
    let mut operator = Operator::open(&store.location()).await.unwrap();
    let mut keys = operator.paid_keys().unwrap();
    keys.add(&key("lost")).unwrap();
    Operator::open(&store.location()).await.unwrap().make_per_user("pay.example", "sub").await.unwrap();
    assert!(operator.import(keys).await.unwrap_err().to_string().contains("run it again"));
}

/// As after a rollback that nobody has announced.
async fn a_handle_whose_stamp_still_vouches_is_barred_too(store: fn() -> Store) {
    let store = store();
    init(&store.location()).await;
    let edge = open(&store.location()).await;
    let [lost, waiting] = ["lost", "waiting"].map(|name| stamped(name, &edge));
    import(&mut Operator::open(&store.location()).await.unwrap(), std::slice::from_ref(&lost)).await;
    assert_eq!(refusal(&edge, &lost).await, Status::Forgotten);
    pay(&edge, &waiting).await;
}
