//! A SQLite ledger cannot tell a reboot from the start of a clone, so both must be safe.

use larkwire_ledger::operator::{Operator, Resolution};
use larkwire_ledger::{Attempt, Ledger, Stamp, Status};

use crate::support::*;

/// Leaves the file as an earlier boot would have.
const REBOOT: &str = "UPDATE boots SET id = 'before-' || id; UPDATE ledger SET ticked_at = 1";

async fn reboot(store: &Store, edge: Ledger) -> Ledger {
    edge.close().await.unwrap();
    store.execute(REBOOT).await.unwrap();
    open(&store.location()).await
}

#[tokio::test]
async fn a_handle_from_one_clone_of_a_machine_runs_on_no_other() {
    let store = Store::sqlite();
    open(&store.location()).await.close().await.unwrap();
    // The file stays the same one, as it seems to in a copy of its blocks.
    store.back_up();
    let original = open(&store.location()).await;
    store.upkeep().await;
    store.upkeep().await;
    let mut handles = vec![stamped("original", &original)];
    original.close().await.unwrap();
    for name in ["first", "second"] {
        store.restore();
        store.execute(REBOOT).await.unwrap();
        let clone = open(&store.location()).await;
        for handle in &handles {
            assert_eq!(refusal(&clone, handle).await, Status::WrongLedger);
        }
        handles.push(stamped(name, &clone));
        pay(&clone, &handles[handles.len() - 1]).await;
        clone.close().await.unwrap();
    }
}

#[tokio::test]
async fn reboots_refuse_no_payment_and_void_no_handle() {
    let (store, second) = (Store::sqlite(), Store::sqlite());
    let mut edge = open(&store.location()).await;
    let confirmed = stamped("confirmed", &edge);
    pay(&edge, &confirmed).await;
    let mut stamps = Vec::new();
    for _ in 0..3 {
        stamps.push(edge.stamp());
        edge = reboot(&store, edge).await;
        assert_ne!(edge.stamp().unwrap().ledger, stamps[stamps.len() - 1].unwrap().ledger);
    }
    stamps.extend([edge.stamp(), None]);
    let handles = |name: &str| {
        let handle = |(index, &stamp)| Attempt {
            stamp,
            key_may_be_older: true,
            ..attempt(&format!("{name}-{index}"))
        };
        Vec::from_iter(stamps.iter().enumerate().map(handle))
    };
    let other = open(&store.location()).await;
    pay_all(&other, &handles("alone")).await;
    assert_eq!(refusal(&edge, &confirmed).await, paid());
    assert_eq!(replays(&edge, &handles("alone")).await, stamps.len());

    // They outlast the ledger's growth, and shards keep their identities.
    let shards = listed([&store, &second]);
    join_shards(&shards).await;
    spread_shards(&shards).await;
    for edge in [edge, other] {
        edge.close().await.unwrap();
    }
    store.execute(REBOOT).await.unwrap();
    pay_all(&open(&shards).await, &handles("grown")).await;
}

#[tokio::test]
async fn a_reboot_neither_ends_a_loss_nor_lets_a_stamp_pass_one() {
    let store = Store::sqlite();
    let edge = open(&store.location()).await;
    let first = stamped("first", &edge);
    let edge = reboot(&store, edge).await;
    let second = stamped("second", &edge);
    Operator::after_restore(&store.location(), &[]).await.unwrap();
    edge.flush().await.unwrap();
    assert_eq!(refusal(&edge, &first).await, Status::WrongLedger);
    let edge = reboot(&store, edge).await;
    for handle in [first, second] {
        assert_eq!(refusal(&edge, &handle).await, Status::WrongLedger);
    }
    assert_eq!(refusal(&edge, &attempt("unstamped")).await, Status::MayBeLost);
}

#[tokio::test]
async fn a_doubt_from_before_a_reboot_runs_once_it_is_freed_however_late() {
    let store = Store::sqlite();
    let edge = open(&store.location()).await;
    let handle = stamped("doubt", &edge);
    leave_in_doubt(&edge, &handle).await;
    let edge = reboot(&store, edge).await;
    store.age(2 * DAY).await;
    let mut operator = Operator::open(&store.location()).await.unwrap();
    let doubt = operator.list().await.unwrap().remove(0);
    operator.resolve(&doubt, Resolution::DidNotRun { destroyed_machine: None }).await.unwrap();
    edge.flush().await.unwrap();
    assert_eq!(refusal(&edge, &Attempt { stamp: handle.stamp, ..attempt("other") }).await, Status::TooOld);
    pay(&edge, &handle).await;
}

#[tokio::test]
async fn a_ledger_keeps_its_identity_if_it_has_been_used_since_the_boot() {
    let store = Store::sqlite();
    let edge = open(&store.location()).await;
    // As under an edge of an earlier release, or in a container with a boot ID of its own.
    store.execute("DELETE FROM boots").await.unwrap();
    let identity = |stamp: Option<Stamp>| stamp.unwrap().ledger;
    let before = identity(edge.stamp());
    assert_eq!(identity(open(&store.location()).await.stamp()), before);
}
