//! The ledgers of every release are migrated under load, by the changelog's steps, with the released programs.
//!
//! `LARKWIRE_RELEASED`, `LARKWIRE_0_2_0` and `LARKWIRE_0_3_0` name those. `interop/build-released.sh` builds them.

mod held;
mod rig;

use std::time::{Duration, SystemTime};

use larkwire_lab::history;
use serde_json::Value;
use tokio::time::sleep;

use self::rig::{Ended, Program, Rig, Stores};
use crate::text;

macro_rules! migrations {
    ($($name:ident: $release:literal, $stores:ident;)*) => {$(
        #[tokio::test]
        #[ignore = "needs the released programs and PostgreSQL"]
        async fn $name() {
            migrate_under_load($release, Stores::$stores).await;
        }
    )*};
}

migrations! {
    sqlite_of_0_1_0: "LARKWIRE_RELEASED", Sqlite;
    postgresql_of_0_1_0: "LARKWIRE_RELEASED", Postgres;
    sqlite_of_0_2_0: "LARKWIRE_0_2_0", Sqlite;
    postgresql_of_0_2_0: "LARKWIRE_0_2_0", Postgres;
    sqlite_shards_of_0_2_0: "LARKWIRE_0_2_0", SqliteShards;
    postgresql_shards_of_0_2_0: "LARKWIRE_0_2_0", PostgresShards;
    sqlite_of_0_3_0: "LARKWIRE_0_3_0", Sqlite;
    postgresql_of_0_3_0: "LARKWIRE_0_3_0", Postgres;
    sqlite_shards_of_0_3_0: "LARKWIRE_0_3_0", SqliteShards;
    postgresql_shards_of_0_3_0: "LARKWIRE_0_3_0", PostgresShards;
}

/// The edge that is upgraded before the migration, and the one that is upgraded after it.
const EARLY: usize = 0;
const LATE: usize = 1;

async fn migrate_under_load(release: &str, stores: Stores) {
    let mut rig = Rig::start(release, stores).await;
    let mut fleets = [rig.start_fleet(Program::Old), rig.start_fleet(Program::New)];
    rig.wait_for_load().await;
    assert_eq!(rig.pay(Program::Old, LATE, "confirmed").await, Ended::Paid);

    rig.restart(EARLY, Program::New).await;
    assert_eq!(rig.try_briefly(Program::New, EARLY, "too-early").await, Ended::Failed);

    // The backend has this one for longer than the migration waits.
    rig.held.hold("caught");
    let mut caught = rig.payment(Program::Old, LATE, "caught").spawn().unwrap();
    rig.held.wait_for("caught").await;
    kill_migrations(&rig).await;
    let migrated: Value = rig.operate("migrate --drain 2s --json").await.parse().unwrap();
    assert!(fleets.iter_mut().all(|fleet| fleet.try_wait().unwrap().is_none()), "the load has ended");
    rig.follow(&migrated);
    rig.held.release();

    // An edge of the earlier release runs nothing, whether it has stayed up or starts now.
    assert_eq!(rig.try_briefly(Program::Old, LATE, "too-late").await, Ended::Failed);
    assert_ne!(rig.try_briefly(Program::Old, LATE, "caught").await, Ended::Paid);
    if rig.kill_and_start_old(LATE).await {
        assert_eq!(rig.try_briefly(Program::Old, LATE, "too-late").await, Ended::Failed);
    }
    assert_eq!(["too-early", "too-late"].map(|name| rig.held.runs(name)), [0, 0]);
    rig.restart(LATE, Program::New).await;
    let upgraded_at = SystemTime::now();
    caught.kill().await.unwrap();

    for program in [Program::Old, Program::New] {
        assert_eq!(rig.pay(program, EARLY, "confirmed").await, Ended::Replayed);
        // The route says that its backend deduplicates, and still no retry takes an old doubt over.
        assert_eq!(rig.pay(program, LATE, "caught").await, Ended::Failed);
    }
    for (name, edge) in [("too-early", EARLY), ("too-late", LATE)] {
        assert_eq!(rig.pay(Program::New, edge, name).await, Ended::Paid, "{name}");
    }
    let doubts =
        Vec::from_iter(rig.operate("list --json").await.lines().map(|it| it.parse::<Value>().unwrap()));
    let doubt =
        doubts.iter().find(|doubt| doubt["request"] == "POST /held/caught").expect("it is not listed");
    rig.operate(&format!("resolve {} --ran --body cert.pem", doubt["key"].as_str().unwrap())).await;
    assert_eq!(rig.pay(Program::Old, LATE, "caught").await, Ended::Replayed);
    assert_eq!(["confirmed", "caught", "too-early", "too-late"].map(|name| rig.held.runs(name)), [1; 4]);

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

/// Kills it at ever later moments, until one is past its end.
async fn kill_migrations(rig: &Rig) {
    let mut patience = Duration::from_millis(4);
    loop {
        let mut migration = rig.command("migrate --drain 2s").spawn().unwrap();
        sleep(patience).await;
        if let Some(status) = migration.try_wait().unwrap() {
            return assert!(status.success());
        }
        migration.kill().await.unwrap();
        patience = patience.mul_f64(rand::random_range(1.5..2.5));
    }
}
