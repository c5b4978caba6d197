//! A restored dump refuses the handles from before it, and nothing else is taken for one.

use larkwire_ledger::operator::{Operator, Resolution};
use larkwire_ledger::{Attempt, Decision, Key, Ledger, Reclaim, Response, Start, Status};

use crate::support::*;

fn handle(name: &str, giver: &Ledger) -> Attempt {
    Attempt { reading: giver.reading(), ..stamped(name, giver) }
}

fn copy_of(original: &Postgres) -> Postgres {
    let copy = Postgres::start(&[]);
    copy.call("pg_dump", &["--schema=larkwire", "--file=backup", &original.url()]);
    copy.call("psql", &["-1", "-v", "ON_ERROR_STOP=1", "-f", "backup", &copy.url()]);
    copy
}

async fn free(server: &Postgres) {
    let mut operator = Operator::open(&server.url()).await.unwrap();
    let doubt = operator.list().await.unwrap().remove(0);
    operator.resolve(&doubt, Resolution::DidNotRun { dead_edge: None }).await.unwrap();
}

/// The later copies are made in the same way on new servers, and so have the same OIDs.
#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_restored_dump_refuses_earlier_handles_that_it_lacks() {
    let mut original = Postgres::start(&[]);
    for round in 0..3 {
        let edge = open(&original.url()).await;
        let waiting = handle(&format!("waiting-{round}"), &edge);
        let copy = copy_of(&original);
        pay(&edge, &waiting).await;

        let there = open(&copy.url()).await;
        assert_eq!(there.status(&waiting).await.unwrap(), Status::WrongLedger);
        assert_eq!(refusal(&there, &waiting).await, Status::WrongLedger);
        assert_eq!(there.identity(), edge.identity());
        let new = [attempt(&format!("undated-{round}")), handle(&format!("new-{round}"), &there)];
        pay_all(&open(&copy.url()).await, &new).await;
        original = copy;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_restored_dump_answers_what_it_holds_and_runs_what_was_freed() {
    let original = Postgres::start(&[]);
    let edge = open(&original.url()).await;
    let [ran, before, after] = ["ran", "before", "after"].map(|name| handle(name, &edge));
    pay(&edge, &ran).await;
    leave_in_doubt(&edge, &before).await;
    free(&original).await;
    leave_in_doubt(&edge, &after).await;
    edge.close().await.unwrap();
    let copy = copy_of(&original);
    free(&copy).await;

    let there = open(&copy.url()).await;
    assert_eq!(refusal(&there, &ran).await, paid());
    pay(&there, &before).await;
    let Decision::Claimed(claim) = there.claim(&after, &payment(), Reclaim::Never).await.unwrap() else {
        panic!("a freed doubt was refused");
    };
    let declined = Response { status: 402, ..receipt("declined") };
    claim.complete(&declined).await.unwrap();
    assert_eq!(refusal(&there, &after).await, Status::Completed(declined));
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn an_edge_that_outlasts_a_move_refuses_only_its_earlier_handles() {
    let server = Postgres::start(&[]);
    let edge = open(&server.url()).await;
    let waiting = handle("waiting", &edge);
    server.crash();
    server.run(&["port=15433"]);
    let aside = server.url().replace(&PORT.to_string(), "15433");
    server.call("pg_dump", &["--schema=larkwire", "--file=backup", &aside]);
    server.call("psql", &["-1", "-c", "DROP SCHEMA larkwire CASCADE", "-f", "backup", &aside]);
    server.crash();
    server.run(&[]);

    until_status(&edge, &waiting, Status::WrongLedger).await;
    pay_all(&edge, &[attempt("undated"), handle("new", &edge)]).await;
    let travels = handle("travels", &edge);
    pay(&open(&server.url()).await, &travels).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn upkeep_upgrades_and_failovers_end_no_handle() {
    let server = Postgres::start(&[]);
    let edge = open(&server.url()).await;
    let waiting = handle("waiting", &edge);
    edge.close().await.unwrap();
    let assert_can_run = async |server: &Postgres, after: &str| {
        let edge = open(&server.url()).await;
        assert_eq!(edge.status(&waiting).await.unwrap(), Status::Absent, "after {after}");
        edge.close().await.unwrap();
    };
    // The first leaves it as 0.4.0 makes it.
    for sql in ["DROP TABLE larkwire.homes, larkwire.copied_runs", "VACUUM FULL", "VACUUM FREEZE"] {
        server.admin().await.batch_execute(sql).await.unwrap();
        assert_can_run(&server, sql).await;
    }
    server.crash();
    server.run(&[]);
    assert_can_run(&server, "a crash").await;

    server.call("pg_ctl", &["stop", "-D", "data"]);
    server.call("mv", &["data", "former"]);
    server.call("initdb", &["--no-sync", "--auth=trust", "--username=postgres", "--locale=C", "data"]);
    let program = std::path::PathBuf::from(server.command("pg_upgrade").get_program());
    let programs = program.parent().unwrap().to_str().unwrap();
    server.call("pg_upgrade", &["-b", programs, "-d", "former", "-D", "data", "-U", "postgres"]);
    server.run(&[]);
    assert_can_run(&server, "pg_upgrade").await;

    let standby = server.start_standby();
    server.crash();
    standby.call("pg_ctl", &["promote", "-D", "data"]);
    pay(&open(&standby.url()).await, &waiting).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_login_that_may_make_no_table_still_pays() {
    let server = Postgres::start(&[]);
    init(&server.url()).await;
    let grants = "DROP TABLE larkwire.homes, larkwire.copied_runs; CREATE ROLE edge LOGIN;
        GRANT USAGE ON SCHEMA larkwire TO edge; GRANT ALL ON ALL TABLES IN SCHEMA larkwire TO edge";
    server.admin().await.batch_execute(grants).await.unwrap();
    for name in ["without the tables", "with them"] {
        let edge = Ledger::open(&server.url().replace("postgres@", "edge@"), options()).await.unwrap();
        pay(&edge, &handle(name, &edge)).await;
        Operator::open(&server.url()).await.unwrap();
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_doubt_that_is_freed_after_a_move_runs_under_a_new_login() {
    let original = Postgres::start(&[]);
    let edge = open(&original.url()).await;
    Operator::open(&original.url()).await.unwrap().make_per_user("a", "sub").await.unwrap();
    let doubt = handle("doubt", &edge);
    let under = |user: &str| Attempt {
        key: Key::new("a", Some(user.as_bytes()), b"doubt").unwrap().named_by("sub"),
        caller: caller(user, "secret"),
        ..doubt.clone()
    };
    leave_in_doubt(&edge, &under("guest")).await;
    edge.close().await.unwrap();
    let copy = copy_of(&original);
    free(&copy).await;
    pay(&open(&copy.url()).await, &under("member")).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn only_the_shard_that_has_moved_refuses_earlier_handles() {
    let stores = [Store::postgres(), Store::postgres()];
    init(&listed(&stores)).await;
    let handles = |name, giver: &Ledger| {
        let fit = |it| Attempt { stamp: giver.stamp(), reading: giver.reading(), ..it };
        Vec::from_iter(many(name).into_iter().map(fit))
    };
    let edge = open(&listed(&stores)).await;
    edge.flush().await.unwrap();
    let earlier = handles("earlier", &edge);
    edge.close().await.unwrap();
    stores[1].back_up();
    stores[1].restore();

    let edge = open(&listed(&stores)).await;
    for attempt in &earlier {
        if edge.status(attempt).await.unwrap() != Status::WrongLedger {
            pay(&edge, attempt).await;
        }
    }
    assert!(stores[0].results().await > 0);
    assert_eq!(stores[1].results().await, 0);
    pay_all(&edge, &handles("new", &edge)).await;
}

/// They are from an edge that starts while the second shard is down.
async fn handles_in_an_outage(name: &str, stores: &[Store; 2]) -> Vec<Attempt> {
    let Store::Postgres(server) = &stores[1] else { unreachable!() };
    server.crash();
    let giver = Ledger::open(&listed(stores), options()).await.unwrap();
    until("it has a stamp", async || giver.stamp().is_some()).await;
    assert_eq!(giver.reading()[2..], [0, 0]);
    let fit = |it| Attempt { stamp: giver.stamp(), reading: giver.reading(), ..it };
    let handles = Vec::from_iter(many(name).into_iter().map(fit));
    server.run(&[]);
    giver.close().await.ok();
    handles
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_restored_dump_refuses_earlier_handles_from_an_edge_that_had_not_reached_its_shard() {
    let stores = [Store::postgres(), Store::postgres()];
    init(&listed(&stores)).await;
    let earlier = handles_in_an_outage("earlier", &stores).await;
    let edge = open(&listed(&stores)).await;
    for attempt in &earlier {
        until_status(&edge, attempt, Status::Absent).await;
    }
    edge.close().await.unwrap();
    stores[1].back_up();
    stores[1].restore();

    let edge = open(&listed(&stores)).await;
    for attempt in &earlier {
        match edge.status(attempt).await.unwrap() {
            Status::WrongLedger => assert_eq!(refusal(&edge, attempt).await, Status::WrongLedger),
            _ => _ = pay(&edge, attempt).await,
        }
    }
    assert!(stores[0].results().await > 0);
    assert_eq!(stores[1].results().await, 0);
    edge.close().await.unwrap();

    for store in &stores {
        store.age(DAY / 12).await;
    }
    let later = handles_in_an_outage("later", &stores).await;
    pay_all(&open(&listed(&stores)).await, &later).await;
}

#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
#[tokio::test]
#[should_panic(expected = "known bug F1641")]
async fn a_restored_dump_runs_new_handles_from_an_edge_that_had_not_reached_its_shard() {
    let stores = [Store::postgres(), Store::postgres()];
    init(&listed(&stores)).await;
    open(&listed(&stores)).await.close().await.unwrap();
    stores[1].back_up();
    stores[1].restore();
    open(&listed(&stores)).await.close().await.unwrap();

    let handles = handles_in_an_outage("new", &stores).await;
    let edge = open(&listed(&stores)).await;
    for attempt in &handles {
        assert_ne!(edge.status(attempt).await.unwrap(), Status::WrongLedger, "known bug F1641");
    }
    pay_all(&edge, &handles).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_logical_replica_is_refused_until_it_stops_following() {
    let (original, copy) = (Postgres::start(&["wal_level=logical"]), Postgres::start(&[]));
    let elder = open(&original.url()).await;
    copy.call("pg_dump", &["--schema=larkwire", "--schema-only", "--file=schema", &original.url()]);
    copy.call("psql", &["-1", "-v", "ON_ERROR_STOP=1", "-f", "schema", &copy.url()]);
    let (source, sink) = (original.admin().await, copy.admin().await);
    source.batch_execute("CREATE PUBLICATION move FOR ALL TABLES").await.unwrap();
    let subscribe = format!("CREATE SUBSCRIPTION move CONNECTION '{}' PUBLICATION move", original.url());
    sink.batch_execute(&subscribe).await.unwrap();
    let behind = "SELECT FROM pg_subscription_rel WHERE srsubstate NOT IN ('s', 'r')";
    until("the copy has every table", async || sink.query(behind, &[]).await.unwrap().is_empty()).await;

    // A new edge, the heir of 0.4.0, and that of a later release.
    for testimony in [None, Some(Vec::new()), Some(elder.testimony(PATIENT).await)] {
        let start = Start { elder: testimony, ..Start::default() };
        let Err(error) = Ledger::open_with(&copy.url(), options(), &start).await else {
            panic!("the copy was taken for the ledger");
        };
        assert!(error.to_string().contains("logical replication"), "{error}");
    }
    let start = Start { elder: Some(elder.testimony(PATIENT).await), ..Start::default() };
    let heir = Ledger::open_with(&original.url(), options(), &start).await.unwrap();
    pay(&heir, &attempt("before")).await;

    heir.close().await.unwrap();
    elder.close().await.unwrap();
    let results = "SELECT FROM larkwire.results";
    let count = source.query(results, &[]).await.unwrap().len();
    until("the copy has caught up", async || sink.query(results, &[]).await.unwrap().len() == count).await;
    sink.batch_execute("DROP SUBSCRIPTION move").await.unwrap();
    let there = open(&copy.url()).await;
    assert_eq!(refusal(&there, &attempt("before")).await, paid());
    pay(&there, &handle("after", &there)).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn the_owners_first_command_ends_no_handle_that_another_login_gave_out_after_a_move() {
    let store = Store::postgres();
    let as_edge = store.location().replace("postgres@", "edge@");
    init(&store.location()).await;
    let grants = r#"DROP TABLE homes, copied_runs; CREATE ROLE "Pay ers"; CREATE ROLE edge LOGIN IN ROLE "Pay ers";
        GRANT USAGE ON SCHEMA larkwire TO edge; GRANT ALL ON ALL TABLES IN SCHEMA larkwire TO "Pay ers""#;
    store.execute(grants).await.unwrap();
    Operator::open(&store.location()).await.unwrap();
    let give = async |name| {
        let edge = open(&as_edge).await;
        let handle = handle(name, &edge);
        edge.close().await.unwrap();
        handle
    };
    let earlier = give("earlier").await;
    store.back_up();
    store.restore();
    let later = give("later").await;
    Operator::open(&store.location()).await.unwrap();

    let edge = open(&as_edge).await;
    assert_eq!(refusal(&edge, &earlier).await, Status::WrongLedger);
    pay(&edge, &later).await;
}

/// Runs a key at the original, and asks the copy about it.
async fn assert_runs_once(attempt: &Attempt, original: &Ledger, copy: &Postgres) {
    pay(original, attempt).await;
    let status = open(&copy.url()).await.status(attempt).await.unwrap();
    assert_ne!(status, Status::Absent, "known bug F1166");
}

#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
#[tokio::test]
#[should_panic(expected = "known bug F1166")]
async fn a_handle_runs_once_at_a_ledger_and_its_base_backup() {
    let original = Postgres::start(&[]);
    let edge = open(&original.url()).await;
    let waiting = handle("waiting", &edge);
    edge.close().await.unwrap();
    let copy = original.start_standby();
    copy.call("pg_ctl", &["promote", "-D", "data"]);
    assert_runs_once(&waiting, &open(&original.url()).await, &copy).await;
}

#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
#[tokio::test]
#[should_panic(expected = "known bug F1166")]
async fn a_handle_with_no_reading_runs_once_at_a_ledger_and_its_dump() {
    let original = Postgres::start(&[]);
    let edge = open(&original.url()).await;
    let waiting = stamped("waiting", &edge);
    assert_runs_once(&waiting, &edge, &copy_of(&original)).await;
}

#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
#[tokio::test]
#[should_panic(expected = "known bug F1166")]
async fn a_freed_handle_runs_once_at_a_ledger_and_its_dump() {
    let original = Postgres::start(&[]);
    let edge = open(&original.url()).await;
    let freed = handle("freed", &edge);
    leave_in_doubt(&edge, &freed).await;
    free(&original).await;
    assert_runs_once(&freed, &edge, &copy_of(&original)).await;
}

#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
#[tokio::test]
#[should_panic(expected = "known bug F1166")]
async fn a_late_handle_from_an_outage_runs_once_at_a_ledger_and_its_dump() {
    let stores = [Store::postgres(), Store::postgres()];
    init(&listed(&stores)).await;
    open(&listed(&stores)).await.close().await.unwrap();
    let Store::Postgres(original) = &stores[1] else { unreachable!() };
    let copy = Store::Postgres(copy_of(original));
    let with_copy = listed([&stores[0], &copy]);
    open(&with_copy).await.close().await.unwrap();
    for store in [&stores[0], &stores[1], &copy] {
        store.age(DAY / 12).await;
    }

    let handles = handles_in_an_outage("late", &stores).await;
    let edge = open(&listed(&stores)).await;
    pay_all(&edge, &handles).await;
    edge.close().await.unwrap();
    let there = open(&with_copy).await;
    for attempt in &handles {
        assert_ne!(there.status(attempt).await.unwrap(), Status::Absent, "known bug F1166");
    }
}

#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
#[tokio::test]
#[should_panic(expected = "known bug F1645")]
async fn a_shard_that_was_moved_before_it_had_slots_runs_handles_from_after_the_move() {
    let stores = [Store::postgres(), Store::postgres()];
    let location = listed(&stores);
    init(&stores[0].location()).await;
    join_shards(&location).await;
    open(&location).await.close().await.unwrap();
    stores[1].back_up();
    stores[1].restore();
    let edge = open(&location).await;
    let fit = |it| Attempt { stamp: edge.stamp(), reading: edge.reading(), ..it };
    let handles = Vec::from_iter(many("later").into_iter().map(fit));
    spread_shards(&location).await;
    for attempt in &handles {
        assert_eq!(edge.status(attempt).await.unwrap(), Status::Absent, "known bug F1645");
    }
}
