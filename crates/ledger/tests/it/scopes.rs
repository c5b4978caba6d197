//! A host has one scope for good, and the ledger holds it.

use larkwire_ledger::operator::Operator;
use larkwire_ledger::{Attempt, Caller, Decision, Error, Key, Reclaim, Status};

use crate::support::*;

on_both_stores![
    on_a_shared_host_a_user_only_locks_the_response,
    on_a_per_user_host_each_user_has_every_key,
    a_handle_runs_for_one_user_only,
    a_short_key_pays_as_soon_as_its_host_is_per_user,
    a_host_that_has_had_a_key_stays_shared,
];

const LONG: &str = "the-very-same-key";

/// Its only credential is one that all users share.
fn of(host: &str, claim: &str, user: &str, text: &str) -> Attempt {
    let key = Key::new(host, Some(user.as_bytes()), text.as_bytes()).unwrap().named_by(claim);
    Attempt { key, caller: Caller::new([("x-api-key", &b"the-apps-key"[..])], None), ..attempt("") }
}

fn of_nobody(host: &str) -> Attempt {
    Attempt { key: Key::new(host, None, LONG.as_bytes()).unwrap(), ..of(host, "", "", LONG) }
}

async fn on_a_shared_host_a_user_only_locks_the_response(location: &str) {
    let ledger = open(location).await;
    let with_secret = |attempt| Attempt {
        caller: Caller::new([("x-api-key", &b"the-apps-key"[..])], Some(SECRET.as_bytes())),
        ..attempt
    };
    let anns = of("a", "sub", "ann", LONG);
    pay(&ledger, &with_secret(anns.clone())).await;
    assert_eq!(refusal(&ledger, &of("A", "sub", "ann", LONG)).await, paid());
    let bobs = of("a", "sub", "bob", LONG);
    assert_eq!(refusal(&ledger, &bobs).await, Status::Taken);
    assert_eq!(refusal(&ledger, &with_secret(bobs)).await, Status::RanForAnother);
    let of_another_issuer = Attempt { key: anns.key.clone().issued_by(b"another"), ..anns };
    // However a route names its users by now, the key is found. Nothing then shows that the caller is the payer.
    for other in [of("a", "email", "ann", LONG), of_another_issuer, of_nobody("a")] {
        assert_eq!(refusal(&ledger, &other).await, Status::Taken);
        assert_eq!(refusal(&ledger, &with_secret(other)).await, Status::RanForAnother);
    }
    pay(&ledger, &of("b", "sub", "ann", LONG)).await;
    assert_eq!(refusal(&ledger, &of("a", "sub", "ann", "17")).await, Status::ShortKey);
}

async fn on_a_per_user_host_each_user_has_every_key(location: &str) {
    let ledger = open(location).await;
    let mut operator = Operator::open(location).await.unwrap();
    for host in ["A.", "a", "ab"] {
        operator.make_per_user(host, "sub").await.unwrap();
    }
    assert!(operator.make_per_user("a", "email").await.unwrap_err().to_string().contains("for good"));
    assert!(operator.make_per_user("https://a", "sub").await.is_err());

    // The edge may have yet to hear of it.
    for (host, user) in [("a", ""), ("a", "b"), ("ab", "")] {
        pay(&ledger, &of(host, "sub", user, LONG)).await;
        pay(&ledger, &of(host, "sub", user, "17")).await;
        assert_eq!(refusal(&ledger, &of(host, "sub", user, "17")).await, paid());
    }
    for disagreeing in [of("a", "email", "b", LONG), of_nobody("a")] {
        let error = ledger.claim(&disagreeing, &payment(), Reclaim::Never).await.unwrap_err();
        assert!(matches!(&error, Error::Unusable(why) if why.contains("`sub`")), "{error}");
        assert_eq!(ledger.status(&disagreeing).await, Err(error));
    }
    let checks = [("a", Some("sub")), ("a", Some("email")), ("a", None), ("b", None)];
    assert_eq!(
        checks.map(|(host, claim)| ledger.check_scope(host, claim).is_ok()),
        [true, false, false, true]
    );
    assert_eq!(ledger.per_user_hosts(), [("a".into(), "sub".into()), ("ab".into(), "sub".into())]);
}

async fn a_short_key_pays_as_soon_as_its_host_is_per_user(location: &str) {
    let ledger = open(location).await;
    let mut operator = Operator::open(location).await.unwrap();
    for host in ["a", "b", "c"] {
        operator.make_per_user(host, "sub").await.unwrap();
        pay(&ledger, &of(host, "sub", "ann", "17")).await;
    }
}

async fn a_host_that_has_had_a_key_stays_shared(location: &str) {
    let ledger = open(location).await;
    pay(&ledger, &of("a", "sub", "ann", LONG)).await;
    let mut operator = Operator::open(location).await.unwrap();
    assert!(operator.make_per_user("a", "sub").await.unwrap_err().to_string().contains("has had a key"));
    assert!(operator.per_user_hosts().is_empty());
    assert_eq!(refusal(&ledger, &of("a", "sub", "ann", LONG)).await, paid());
}

async fn a_handle_runs_for_one_user_only(location: &str) {
    let [ledger, other] = [open(location).await, open(location).await];
    Operator::open(location).await.unwrap().make_per_user("a", "sub").await.unwrap();
    for key_may_be_older in [false, true] {
        let handle = |user, number: u8, secret| Attempt {
            caller: caller(user, secret),
            stamp: ledger.stamp(),
            key_may_be_older,
            ..of("a", "sub", user, &format!("{key_may_be_older}-{number}"))
        };
        let [guest, member] = ["guest", "member"].map(|user| handle(user, 0, SECRET));
        let first = claim(&ledger, &guest).await;
        assert_eq!(refusal(&other, &member).await, Status::Taken);
        first.complete(&receipt("paid")).await.unwrap();
        assert_eq!(other.status(&member).await, Ok(Status::Taken));
        assert_eq!(refusal(&other, &member).await, Status::Taken);
        assert_eq!(refusal(&other, &guest).await, paid());
        if key_may_be_older {
            // A handle that has been given another's receipt is bound as if it had paid.
            let replayed = "the-secret-of-a-second-handle";
            assert_eq!(refusal(&ledger, &handle("guest", 0, replayed)).await, paid());
            assert_eq!(refusal(&other, &handle("member", 0, replayed)).await, Status::Taken);
            // A question has no body that could show it to be about that payment.
            ledger.status(&handle("guest", 0, "the-secret-of-a-new-handle")).await.unwrap();
            pay(&other, &handle("member", 0, "the-secret-of-a-new-handle")).await;
        }

        for number in 2..20 {
            let [guest, member] = ["guest", "member"].map(|user| handle(user, number, SECRET));
            let payment = payment();
            let race = tokio::join!(
                ledger.claim(&guest, &payment, Reclaim::Never),
                other.claim(&member, &payment, Reclaim::Never)
            );
            assert!(!matches!(race, (Ok(Decision::Claimed(_)), Ok(Decision::Claimed(_)))));
        }
    }
}

#[tokio::test]
async fn an_unpaid_handle_is_not_told_of_another_logins_payment_with_its_key() {
    let store = Store::sqlite();
    let ledger = open(&store.location()).await;
    Operator::open(&store.location()).await.unwrap().make_per_user("a", "sub").await.unwrap();
    let as_bob = |secret| Attempt {
        caller: caller("bob", secret),
        stamp: ledger.stamp(),
        key_may_be_older: true,
        ..of("a", "sub", "bob", "1")
    };
    pay(&ledger, &as_bob(SECRET)).await;
    assert_eq!(ledger.status(&as_bob("the-secret-of-anns-handle")).await, Ok(Status::Taken));
    assert_eq!(ledger.status(&as_bob(SECRET)).await, Ok(paid()));
    // A question with no handle is about the user's key.
    assert_eq!(ledger.status(&Attempt { stamp: None, ..as_bob("") }).await, Ok(paid()));
}
