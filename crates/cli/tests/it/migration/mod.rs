//! A ledger of 0.5.0 is migrated under load, beside the released program, which `LARKWIRE_0_5_0` names.
//!
//! `stored.rs` has the ledgers of every release.

mod held;
mod rig;
mod steps;

use std::time::SystemTime;

use larkwire_lab::history;
use serde_json::Value;

use self::rig::Program::{New, Old};
use self::rig::{Ended, Order, Rig, Stores};
use self::steps::Step;
use crate::{SERVER_NAME, text};

macro_rules! migrations {
    ($($name:ident: $stores:ident;)*) => {$(
        #[tokio::test]
        #[ignore = "needs the released 0.5.0 and PostgreSQL"]
        async fn $name() {
            migrate_under_load(Stores::$stores).await;
        }
    )*};
}

migrations! {
    sqlite: Sqlite;
    postgresql: Postgres;
    postgresql_shards_with_a_gatherer: PostgresShards;
}

/// The edge that is upgraded before the migration, and one that the operator has overlooked.
const EARLY: usize = 0;
const LATE: usize = 1;

const DRAWN: Order = Order::per_user("drawn", None);
const OWN: Order = Order::per_user("own", Some("17"));
const SECOND: Order = OWN.prepared_again("second");
/// The other user's order has the same number.
const WAITING: Order = Order::per_user("waiting", Some("17")).under_another_login();

async fn migrate_under_load(stores: Stores) {
    let mut rig = Rig::start(stores).await;
    let mut fleets = [rig.start_fleet(Old), rig.start_fleet(New)];
    rig.wait_for_load().await;
    for (order, ending) in [(DRAWN, Ended::Paid), (OWN, Ended::Paid), (SECOND, Ended::Replayed)] {
        assert_eq!(rig.pay(Old, LATE, order).await, ending, "{order:?}");
    }

    // On format 2, each release reads what the other writes. Only 0.5.0 serves handles on a per-user host.
    rig.restart(EARLY, New).await;
    for (name, first, second) in [("old-first", LATE, EARLY), ("new-first", EARLY, LATE)] {
        assert_eq!(rig.pay(Old, first, Order::shared(name)).await, Ended::Paid);
        assert_eq!(rig.pay(New, second, Order::shared(name)).await, Ended::Replayed);
    }
    assert_eq!(rig.try_briefly(New, EARLY, WAITING).await, Ended::Failed);
    assert_eq!(rig.held.runs("waiting"), 0);
    assert!(text(&rig.command(New, "spread").output().await.unwrap().stderr).contains("ledger migrate"));

    // The backend has this one while its edge is shut out.
    rig.held.hold("caught");
    let mut caught = rig.payment(Old, LATE, Order::shared("caught")).spawn().unwrap();
    rig.held.wait_for("caught").await;
    let refusal = rig.command(New, "migrate").output().await.unwrap();
    assert!(text(&refusal.stderr).contains("still at work"), "{refusal:?}");
    for (step, name) in Step::all(&rig).into_iter().zip(["a", "b", "c", "d", "e", "f"]) {
        step.stop_at(&rig).await;
        assert_eq!(rig.pay(New, EARLY, Order::shared(name)).await, Ended::Paid, "{step:?}");
        let stolen = rig.try_briefly(New, EARLY, SECOND.under_another_login()).await;
        assert!(matches!(stolen, Ended::Failed | Ended::Taken), "{step:?}: {stolen:?}");
    }
    rig.operate(New, "migrate").await;
    assert!(fleets.iter_mut().all(|fleet| fleet.try_wait().unwrap().is_none()), "the load has ended");
    rig.held.release();

    // A program of 0.5.0 does nothing, whether it has stayed up or starts now.
    let too_late = Order::shared("too-late");
    assert_eq!(rig.try_briefly(Old, LATE, too_late).await, Ended::Failed);
    assert_ne!(rig.try_briefly(Old, LATE, Order::shared("caught")).await, Ended::Paid);
    assert!(!rig.kill_and_start_old(LATE).await);
    assert!(text(&rig.command(Old, "list").output().await.unwrap().stderr).contains("upgrade larkwire"));
    assert_eq!(rig.held.runs("too-late"), 0);
    rig.restart(LATE, New).await;
    let upgraded_at = SystemTime::now();
    caught.kill().await.unwrap();

    for order in [DRAWN, OWN, SECOND] {
        assert_eq!(rig.pay(New, EARLY, order.under_another_login()).await, Ended::Taken, "{order:?}");
        assert_eq!(rig.pay(Old, LATE, order).await, Ended::Replayed, "{order:?}");
    }
    for order in [WAITING, too_late] {
        assert_eq!(rig.pay(New, LATE, order).await, Ended::Paid, "{order:?}");
    }
    assert_eq!(rig.try_briefly(New, LATE, Order::shared("caught")).await, Ended::Failed);
    let doubts =
        Vec::from_iter(rig.operate(New, "list --json").await.lines().map(|it| it.parse::<Value>().unwrap()));
    let doubt =
        doubts.iter().find(|doubt| doubt["request"] == "POST /held/caught").expect("it is not listed");
    rig.operate(New, &format!("resolve {} --ran --body cert.pem", doubt["key"].as_str().unwrap())).await;
    assert_eq!(rig.pay(Old, LATE, Order::shared("caught")).await, Ended::Replayed);
    for name in ["drawn", "own", "old-first", "new-first", "waiting", "caught", "too-late"] {
        assert_eq!(rig.held.runs(name), 1, "{name}");
    }

    for fleet in fleets {
        let output = fleet.wait_with_output().await.unwrap();
        let report: Value =
            text(&output.stdout).parse().unwrap_or_else(|_| panic!("{}", text(&output.stderr)));
        assert_eq!([&report["wrong"], &report["unfinished"]], [0, 0], "{report}");
        // A failure counts as the slowest wait, so this is a number only if other traffic went on.
        assert!(report["tile_ms"]["p99"].as_f64().is_some_and(|wait| wait < 60_000.0), "{report}");
    }
    assert_eq!(rig.unpaid_since(upgraded_at), Vec::<String>::new());
    let findings = history::check_files(&rig.histories().await).unwrap();
    assert!(findings.violations.is_empty(), "{findings}");
    let payments = findings.payments;
    assert_eq!((payments.executed_twice, payments.replayed_in_audit > 0), (0, true), "{findings}");
    // A payment of the load may be refused, but one that ran or may have has an answer, unless it is listed as a doubt.
    let doubts_of_the_load = doubts.len() as u64 - 1;
    let unanswered = payments.unknown.max(payments.executed - payments.confirmed);
    assert!(unanswered <= doubts_of_the_load, "{findings}\n{doubts:?}");
    // Only phones of earlier releases give up. Today's have an answer to every payment that the fence did not catch.
    let unpaid = rig.unpaid_since(SystemTime::UNIX_EPOCH);
    assert!(unpaid.len() as u64 <= doubts_of_the_load, "{unpaid:?}\n{doubts:?}");
}

#[tokio::test]
#[ignore = "needs the released 0.5.0 and PostgreSQL"]
async fn a_shard_that_joins_before_the_migration_serves_0_5_0() {
    let ((_folder, stage), server) = (crate::stage(), crate::postgres::Postgres::start(&[]));
    let [first, second] = crate::databases(&server, ["a", "b"]).await;
    let both = format!("{first} {second}");
    let old = std::env::var("LARKWIRE_0_5_0").unwrap();
    let new = env!("CARGO_BIN_EXE_larkwire");
    for (program, verb, stores, succeeds) in [
        (&*old, "init", &first, true),
        (new, "join", &both, true),
        (&*old, "shards", &both, true),
        (new, "migrate", &both, true),
        (&*old, "shards", &second, false),
    ] {
        let mut command = tokio::process::Command::new(program);
        let output = command
            .args(["ledger", verb, "--ledger", stores])
            .current_dir(stage.file(""))
            .output()
            .await
            .unwrap();
        assert_eq!(output.status.success(), succeeds, "{verb}: {output:?}");
        assert_eq!(text(&output.stderr).contains("upgrade larkwire"), !succeeds, "{verb}: {output:?}");
    }
}

/// 0.4.0 wrote the same rows as 0.5.0, but no notes, and its runs have no mark.
#[tokio::test]
#[ignore = "needs the released 0.5.0"]
async fn a_handle_that_may_have_met_0_4_0_runs_only_if_no_other_user_has_its_key() {
    let mut rig = Rig::start(Stores::Sqlite).await;
    assert_eq!(rig.pay(Old, LATE, OWN).await, Ended::Paid);
    assert_eq!(rig.pay(Old, LATE, SECOND).await, Ended::Replayed);
    let file = rusqlite::Connection::open(&rig.stores[0]).unwrap();
    assert_eq!(file.execute("DELETE FROM results WHERE length(record) < 32", []), Ok(2));
    file.execute("INSERT INTO runs SELECT 4, 1, now, identity FROM ledger", []).unwrap();
    rig.restart(EARLY, New).await;
    let unshared = Order::per_user("unshared", Some("18"));
    for order in [WAITING, unshared] {
        assert_eq!(rig.try_briefly(New, EARLY, order).await, Ended::Failed);
    }
    rig.operate(New, "migrate --shut-out").await;
    // An edge that has run since before the migration goes on giving earlier stamps for a second or two.
    rig.restart(EARLY, New).await;

    assert_eq!(rig.pay(New, EARLY, SECOND.under_another_login()).await, Ended::Taken);
    assert_eq!(rig.pay(New, EARLY, SECOND).await, Ended::Replayed);
    assert_eq!(rig.pay(New, EARLY, unshared).await, Ended::Paid);
    // Nothing tells this handle from the second one. A new one for the same order runs.
    assert_eq!(rig.pay(New, EARLY, WAITING).await, Ended::Taken);
    assert_eq!(rig.pay(New, EARLY, WAITING.prepared_again("later")).await, Ended::Paid);
    assert_eq!(["own", "waiting"].map(|name| rig.held.runs(name)), [1, 1]);
}

/// Such an error is replayed after a restore, which would be wrong if it had been freed and paid since the backup.
#[tokio::test]
#[ignore = "needs the released 0.5.0"]
async fn the_command_of_0_5_0_cannot_correct_an_error_that_this_release_stored() {
    let mut rig = Rig::start(Stores::Sqlite).await;
    rig.restart(EARLY, New).await;
    for (name, edge, is_final) in [("declined-by-0-5-0", LATE, false), ("declined-by-this-one", EARLY, true)]
    {
        let order = Order::shared(name).with_key(name);
        assert_eq!(rig.pay(New, edge, order).await, Ended::Declined);
        let show = format!("show {name} --host {SERVER_NAME} --json");
        let shown: Value = rig.operate(Old, &show).await.parse().unwrap();
        assert_eq!(shown["claim"].is_null(), is_final, "{shown}");
        let claim = shown["claim"].as_str().map(|claim| format!("--claim {claim}")).unwrap_or_default();
        let free = format!("resolve {name} --host {SERVER_NAME} --did-not-run {claim}");
        assert_eq!(rig.command(Old, &free).output().await.unwrap().status.success(), !is_final);
    }
    let order = Order::shared("declined-by-this-one").with_key("declined-by-this-one");
    assert_eq!(rig.pay(Old, LATE, order).await, Ended::Replayed);
    assert_eq!(rig.held.runs("declined-by-this-one"), 1);
    let show = format!("show declined-by-this-one --host {SERVER_NAME} --json");
    let shown: Value = rig.operate(New, &show).await.parse().unwrap();
    assert_eq!(shown["by_operator"], false, "{shown}");
}
