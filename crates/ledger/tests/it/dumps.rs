//! A copy of a PostgreSQL ledger counts as a loss, and nothing else is taken for one.

use larkwire_ledger::operator::Operator;
use larkwire_ledger::{Attempt, Ledger, Start, Status};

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

/// Runs two keys at the original, and has a copy refuse them until its move is confirmed.
async fn assert_fails_closed(original: &Ledger, earlier: &[Attempt], copy: &str, name: &str) {
    let undated = attempt(&format!("undated-{name}"));
    pay_all(original, &[earlier, std::slice::from_ref(&undated)].concat()).await;
    let there = open(copy).await;
    assert_eq!(refusal(&there, &undated).await, Status::MayBeLost, "{name}");
    pay(&there, &handle(&format!("new-{name}"), &there)).await;
    accept_loss(copy).await;
    pay(&open(copy).await, &attempt(&format!("confirmed-{name}"))).await;
    for handle in earlier {
        assert_eq!(refusal(&there, handle).await, Status::WrongLedger, "{name}");
    }
    there.close().await.unwrap();
}

/// One with a reading, and one without.
fn handles(name: &str, giver: &Ledger) -> [Attempt; 2] {
    [handle(&format!("read-{name}"), giver), stamped(&format!("unread-{name}"), giver)]
}

/// The later copies are made in the same way on new servers, and so have the same OIDs.
#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_restored_dump_fails_closed_and_answers_what_it_holds() {
    let mut original = Postgres::start(&[]);
    for round in ["0", "1", "2"] {
        let edge = open(&original.url()).await;
        let ran = handle(&format!("ran-{round}"), &edge);
        pay(&edge, &ran).await;
        let earlier = handles(round, &edge);
        let copy = copy_of(&original);
        assert_fails_closed(&edge, &earlier, &copy.url(), round).await;
        assert_eq!(refusal(&open(&copy.url()).await, &ran).await, paid());
        original = copy;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_base_backup_fails_closed() {
    let original = Postgres::start(&[]);
    let edge = open(&original.url()).await;
    let earlier = handles("earlier", &edge);
    edge.close().await.unwrap();
    let copy = original.start_standby();
    copy.call("pg_ctl", &["promote", "-D", "data"]);
    assert_fails_closed(&open(&original.url()).await, &earlier, &copy.url(), "backup").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_copy_of_a_stopped_servers_folder_or_of_its_database_fails_closed() {
    let (original, copy) = (Postgres::start(&[]), Postgres::create());
    let edge = open(&original.url()).await;
    let earlier = [handles("folder", &edge), handles("database", &edge)];
    edge.close().await.unwrap();
    let template = original.url().replace("/postgres", "/template1").replacen("/template1", "/postgres", 1);
    original.call("psql", &[&template, "-c", "CREATE DATABASE twin TEMPLATE postgres"]);
    original.call("pg_ctl", &["stop", "-D", "data"]);
    copy.call("cp", &["-a", &original.folder.path().join("data").display().to_string(), "."]);
    original.run(&[]);
    copy.run(&[]);

    let edge = open(&original.url()).await;
    assert_fails_closed(&edge, &earlier[0], &copy.url(), "folder").await;
    assert_fails_closed(&edge, &earlier[1], &template.replace("template1", "twin"), "database").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_move_by_base_backup_can_be_confirmed_before_any_edge_starts() {
    let original = Postgres::start(&[]);
    let edge = open(&original.url()).await;
    let earlier = handle("earlier", &edge);
    edge.close().await.unwrap();
    let copy = original.start_standby();
    copy.call("pg_ctl", &["promote", "-D", "data"]);
    Operator::open(&copy.url()).await.unwrap().list().await.unwrap();
    accept_loss(&copy.url()).await;
    let there = Ledger::open(&copy.url(), options()).await.unwrap();
    pay(&there, &attempt("undated")).await;
    assert_eq!(refusal(&there, &earlier).await, Status::WrongLedger);
}

/// A limit. It has the same blocks and the same address as an original that was stopped and started, which must pay.
#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_clone_that_answers_at_the_originals_address_goes_unnoticed() {
    let server = Postgres::start(&[]);
    open(&server.url()).await.close().await.unwrap();
    server.call("pg_basebackup", &["-d", &server.url(), "-D", "clone", "--checkpoint=fast", "--no-sync"]);
    pay(&open(&server.url()).await, &attempt("undated")).await;
    server.crash();
    server.call("sh", &["-c", "rm -r data && mv clone data"]);
    server.run(&[]);
    assert_eq!(open(&server.url()).await.status(&attempt("undated")).await, Ok(Status::Absent));
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_server_keeps_each_name_by_which_it_was_reached_through_a_crash() {
    let server = Postgres::start(&[]);
    let other_name = server
        .url()
        .replace(&server.host, &u32::from(server.host.parse::<std::net::Ipv4Addr>().unwrap()).to_string())
        + "?sslmode=disable";
    open(&server.url()).await.close().await.unwrap();
    // After a restart, a command that comes by a new name declares nothing.
    server.crash();
    server.run(&[]);
    assert_eq!(Operator::open(&other_name).await.unwrap().lost_shards().await, Ok(vec![]));
    open(&server.url()).await.close().await.unwrap();
    Operator::open(&other_name).await.unwrap();
    for (name, url) in [("other", other_name), ("first", server.url())] {
        server.crash();
        server.run(&[]);
        pay(&open(&url).await, &attempt(name)).await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_dump_that_0_5_0_has_noticed_counts_as_confirmed_and_refuses_earlier_handles() {
    let store = Store::postgres();
    let edge = open(&store.location()).await;
    let earlier = handle("earlier", &edge);
    edge.close().await.unwrap();
    // What that release left at a copy. An update would give the homes one `xmin`.
    let noticed = "DO $$ DECLARE home uuid := gen_random_uuid(); writer xid; BEGIN
        DROP TABLE places, unbroken;
        INSERT INTO copied_runs SELECT id, sequence FROM runs UNION ALL SELECT 0, now FROM ledger;
        DELETE FROM homes;
        INSERT INTO homes VALUES (home, true) RETURNING xmin INTO writer;
        UPDATE homes SET written_by = writer;
        BEGIN INSERT INTO homes VALUES (home, true, writer); EXCEPTION WHEN OTHERS THEN RAISE; END;
    END $$";
    store.execute(noticed).await.unwrap();

    let edge = open(&store.location()).await;
    assert_eq!(refusal(&edge, &earlier).await, Status::WrongLedger);
    pay_all(&edge, &[attempt("undated"), handle("later", &edge)]).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn an_edge_that_outlasts_a_move_refuses_its_earlier_handles() {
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
    assert_eq!(refusal(&edge, &attempt("undated")).await, Status::MayBeLost);
    pay(&edge, &handle("new", &edge)).await;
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
        for attempt in [&waiting, &attempt("undated")] {
            assert_eq!(edge.status(attempt).await.unwrap(), Status::Absent, "after {after}");
        }
        edge.close().await.unwrap();
    };
    // The first leaves it as 0.4.0 makes it.
    for sql in [
        "DROP TABLE larkwire.homes, larkwire.copied_runs, larkwire.places, larkwire.unbroken",
        "VACUUM FULL",
        "VACUUM FREEZE",
    ] {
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

    server.crash();
    server.run(&["synchronous_standby_names=*", "larkwire.safe_failovers=on"]);
    let standby = server.start_standby();
    open(&server.url_with(&standby)).await.close().await.unwrap();
    server.crash();
    standby.call("pg_ctl", &["promote", "-D", "data"]);
    standby.admin().await.batch_execute("DROP SCHEMA larkwire_standby").await.unwrap();
    pay_all(&open(&standby.url()).await, &[waiting, attempt("undated")]).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_login_that_may_make_no_table_still_pays() {
    let server = Postgres::start(&[]);
    init(&server.url()).await;
    let grants = "DROP TABLE larkwire.homes, larkwire.copied_runs, larkwire.places, larkwire.unbroken; CREATE ROLE edge LOGIN;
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
    assert_eq!(Operator::open(&listed(&stores)).await.unwrap().lost_shards().await, Ok(vec![1]));
    accept_loss(&listed(&stores)).await;
    edge.flush().await.unwrap();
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

    accept_loss(&listed(&stores)).await;
    let later = handles_in_an_outage("later", &stores).await;
    pay_all(&open(&listed(&stores)).await, &later).await;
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

    // A new edge, and one that takes over.
    for testimony in [None, Some(elder.testimony(PATIENT).await)] {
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
    let grants = r#"DROP TABLE homes, copied_runs, places, unbroken; CREATE ROLE "Pay ers"; CREATE ROLE edge LOGIN IN ROLE "Pay ers";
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

#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
#[tokio::test]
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
        assert_ne!(there.status(attempt).await.unwrap(), Status::Absent);
    }
}

#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
#[tokio::test]
async fn a_shard_that_was_moved_before_it_had_slots_runs_handles_from_after_the_move() {
    let stores = [Store::postgres(), Store::postgres()];
    let location = listed(&stores);
    init(&stores[0].location()).await;
    join_shards(&location).await;
    open(&location).await.close().await.unwrap();
    stores[1].back_up();
    stores[1].restore();
    accept_loss(&location).await;
    let edge = open(&location).await;
    let fit = |it| Attempt { stamp: edge.stamp(), reading: edge.reading(), ..it };
    let handles = Vec::from_iter(many("later").into_iter().map(fit));
    spread_shards(&location).await;
    for attempt in &handles {
        assert_eq!(edge.status(attempt).await.unwrap(), Status::Absent);
    }
}
