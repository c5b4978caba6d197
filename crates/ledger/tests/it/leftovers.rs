//! An attempt that loses the key's own row takes its other rows back, unless its edge is killed first.

use larkwire_ledger::operator::Operator;
use larkwire_ledger::{Attempt, Key, Ledger, Payment, Reclaim, Status};

use crate::support::*;

const BARE: &str = "a-key-of-16-bytes";
const QUOTED: &str = "\"a-key-of-16-bytes\"";

/// Gives the ledger the rows of `loser` but for the key's own, which `winner` takes.
async fn leave_behind(store: &Store, ledger: &Ledger, loser: &Attempt, winner: impl AsyncFnOnce()) {
    let claim = claim(ledger, loser).await;
    let rows = "CREATE TABLE left_behind AS SELECT * FROM claims WHERE token & 0xffffff = 0xc091e5";
    store.execute(rows).await.unwrap();
    assert_eq!(store.number("SELECT count(*) FROM left_behind").await, 1);
    claim.release().await.unwrap();
    winner().await;
    let undo = unsettle("id IN (SELECT id FROM left_behind)")
        + "; INSERT INTO claims SELECT id, token, session, TRUE, record FROM left_behind";
    store.execute(&undo).await.unwrap();
}

#[tokio::test]
async fn what_a_refused_attempt_left_is_neither_taken_over_nor_called_completed() {
    let anns = || Key::new("pay.example", Some(b"ann"), BARE.as_bytes()).unwrap().named_by("sub");
    for (first, second) in [(key(BARE), key(QUOTED)), (anns(), anns())] {
        for expected in [Status::Taken, Status::Mismatch] {
            let store = Store::sqlite();
            let ledger = open(&store.location()).await;
            let loser = Attempt { key: second.clone(), ..attempt("") };
            let mut winner = (Attempt { key: first.clone(), ..attempt("") }, payment());
            match expected {
                Status::Taken => winner.0.caller = caller("Bearer another", "another-secret"),
                _ => winner.1 = Payment::new("POST", "/charges", b"amount=13"),
            }
            let win = async || {
                let claim = granted(ledger.claim(&winner.0, &winner.1, Reclaim::Never).await.unwrap());
                claim.complete(&receipt("paid")).await.unwrap();
            };
            leave_behind(&store, &ledger, &loser, win).await;

            let retry = async || refused(ledger.claim(&loser, &payment(), Reclaim::InDoubt).await.unwrap());
            assert_eq!(retry().await, expected);
            Operator::open(&store.location()).await.unwrap().settle_leftovers().await.unwrap();
            assert_eq!(retry().await, expected);
            assert_eq!(refused(ledger.claim(&winner.0, &winner.1, Reclaim::InDoubt).await.unwrap()), paid());
        }
    }
}

#[tokio::test]
async fn what_an_attempt_in_quotes_left_does_not_change_a_takeovers_spelling() {
    let store = Store::sqlite();
    let ledger = open(&store.location()).await;
    let [bare, quoted] = [BARE, QUOTED].map(|text| Attempt { key: key(text), ..attempt("") });
    leave_behind(&store, &ledger, &quoted, async || leave_in_doubt(&ledger, &bare).await).await;
    let takeover = granted(ledger.claim(&quoted, &payment(), Reclaim::InDoubt).await.unwrap());
    assert_eq!(takeover.first_spelling(), Some(BARE.as_bytes()));
}

#[tokio::test]
async fn a_retry_that_a_row_of_another_scope_refuses_writes_nothing() {
    let store = Store::sqlite();
    let ledger = open(&store.location()).await;
    pay(&ledger, &attempt(BARE)).await;
    let watch = "CREATE TABLE written (id BLOB);
        CREATE TRIGGER watch AFTER INSERT ON claims BEGIN INSERT INTO written VALUES (NEW.id); END";
    store.execute(watch).await.unwrap();
    let key = Key::new("pay.example", Some(b"ann"), key(BARE).text()).unwrap().named_by("sub");
    let retry = Attempt { key, caller: caller("Bearer fresh", "another-secret"), ..attempt("") };
    assert_eq!(refusal(&ledger, &retry).await, Status::Taken);
    assert_eq!(store.number("SELECT count(*) FROM written").await, 0);
}
