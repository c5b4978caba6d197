//! The commands for backups, restores and new clusters, run as the manual prints them.

use std::process::Command;

use larkwire_ledger::operator::Operator;
use larkwire_ledger::{Ledger, Status};

use crate::support::*;

/// The two blocks of commands under a heading: one backs up, and one restores.
fn commands(heading: &str) -> [String; 2] {
    let manual = include_str!("../../../../docs/runbooks/backups.md");
    let section = manual.split(&format!("\n### {heading}\n\n")).nth(1).unwrap().split("\n#").next().unwrap();
    let blocks = section.split("\n\n").filter(|block| block.starts_with("    ")).map(String::from);
    Vec::from_iter(blocks).try_into().unwrap()
}

async fn follow(heading: &str, location: &str, edge_stays: bool, run: impl Fn(&str)) {
    let ([back_up, restore], kept, lost) = (commands(heading), many("kept"), many("lost"));
    let edge = open(location).await;
    pay_all(&edge, &kept).await;
    run(&back_up);
    pay_all(&edge, &lost).await;
    if !edge_stays {
        edge.close().await.unwrap();
    }
    run(&restore);
    Operator::after_restore(location, &[]).await.unwrap();

    let edge: Ledger = if edge_stays { edge } else { open(location).await };
    until_status(&edge, &lost[0], Status::MayBeLost).await;
    assert_eq!([replays(&edge, &kept).await, replays(&edge, &lost).await], [kept.len(), 0]);
    pay(&edge, &stamped("new", &edge)).await;
}

#[tokio::test]
#[ignore = "needs sqlite3; run crates/ledger/cluster/test.sh"]
async fn a_sqlite_file_is_backed_up_and_restored() {
    for edge_stays in [true, false] {
        let (folder, path) = sqlite_file();
        let run = |script: &str| {
            assert!(
                Command::new("sh").args(["-ec", script]).current_dir(&folder).status().unwrap().success()
            );
        };
        follow("SQLite", &path, edge_stays, run).await;
    }
}

#[tokio::test]
#[ignore = "needs sqlite3; run crates/ledger/cluster/test.sh"]
async fn a_lost_or_damaged_file_replaces_no_backup_and_is_restored() {
    let [back_up, restore] = commands("SQLite");
    for length in [None, Some(0), Some(50), Some(20_000)] {
        let (folder, path) = sqlite_file();
        let run =
            |script: &str| Command::new("sh").args(["-c", script]).current_dir(&folder).status().unwrap();
        let edge = open(&path).await;
        pay(&edge, &attempt("kept")).await;
        edge.close().await.unwrap();
        assert!(run(&back_up).success());
        match length {
            None => std::fs::remove_file(&path).unwrap(),
            Some(length) => {
                std::fs::File::options().write(true).open(&path).unwrap().set_len(length).unwrap()
            }
        }
        assert!(!run(&back_up).success(), "{length:?}");
        assert!(run(&restore).success(), "{length:?}");
        Operator::after_restore(&path, &[]).await.unwrap();
        assert_eq!(refusal(&open(&path).await, &attempt("kept")).await, paid());
    }
}

#[tokio::test]
#[ignore = "needs sqlite3; run crates/ledger/cluster/test.sh"]
async fn a_damaged_backup_replaces_no_ledger() {
    let [back_up, restore] = commands("SQLite");
    let (folder, path) = sqlite_file();
    let run = |script: &str| Command::new("sh").args(["-c", script]).current_dir(&folder).output().unwrap();
    let edge = open(&path).await;
    pay_all(&edge, &many("kept")).await;
    assert!(run(&back_up).status.success());
    edge.close().await.unwrap();
    let backup = folder.path().join("backup.db");
    let whole = std::fs::read(&backup).unwrap();
    let ledger = std::fs::read(&path).unwrap();
    for (cut, zeros) in [(1, 0), (2048, 0), (4096, 4096)] {
        std::fs::write(&backup, [&whole[..whole.len() - cut], &vec![0; zeros]].concat()).unwrap();
        let output = run(&restore);
        assert!(!output.status.success(), "{cut} {zeros}");
        assert!(String::from_utf8_lossy(&output.stderr).contains("Nothing was restored"), "{output:?}");
        assert!(std::fs::read(&path).unwrap() == ledger, "{cut} {zeros}");
    }
}

#[tokio::test]
#[ignore = "needs sqlite3 and root; run crates/ledger/cluster/test.sh"]
async fn the_operators_sqliterc_changes_no_backup_or_restore() {
    let (folder, path) = sqlite_file();
    std::fs::create_dir(folder.path().join("home")).unwrap();
    std::fs::write(folder.path().join("home/.sqliterc"), ".headers on\n.mode box\n").unwrap();
    let run = |script: &str| {
        // sqlite3 takes the home folder from the user's account, and not from $HOME.
        let script = format!("mount --bind home \"$(getent passwd $(id -u) | cut -d: -f6)\"\n{script}");
        let mut shell = Command::new("unshare");
        assert!(
            shell.args(["--mount", "sh", "-ec", &script]).current_dir(&folder).status().unwrap().success()
        );
    };
    follow("SQLite", &path, false, run).await;
}

#[test]
#[ignore = "needs sqlite3 and root; run crates/ledger/cluster/test.sh"]
fn a_backup_that_has_no_room_takes_none() {
    let [back_up, _] = commands("SQLite");
    let script = format!(
        "mount -t tmpfs -o size=6m tmpfs $0 && cd $0 || exit 2
         sqlite3 ledger.db 'PRAGMA application_id = 1279349323; CREATE TABLE rows AS SELECT randomblob(4000000)'
         {back_up}
         test $? != 0 && ls"
    );
    let folder = tempfile::tempdir().unwrap();
    let output =
        Command::new("unshare").args(["--mount", "sh", "-c", &script]).arg(folder.path()).output().unwrap();
    assert_eq!(output.stdout, b"ledger.db\n", "{output:?}");
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_dump_that_was_cut_short_is_not_restored() {
    let ([back_up, restore], server) = (commands("A PostgreSQL dump"), Postgres::start(&[]));
    let edge = open(&server.url()).await;
    pay(&edge, &attempt("kept")).await;
    let script = format!(
        "export URL={} PATH=$(ls -d /usr/lib/postgresql/*/bin | tail -1):$PATH
         {back_up}
         sed -i '/^COPY larkwire.results/,$d' backup.sql
         if {restore}
         then exit 1; fi",
        server.url()
    );
    server.call("sh", &["-ec", &script]);
    assert_eq!(refusal(&edge, &attempt("kept")).await, paid());
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_postgres_ledger_is_backed_up_and_restored() {
    for heading in ["A PostgreSQL server", "A PostgreSQL dump"] {
        for edge_stays in [true, false] {
            let server = Postgres::start(&[]);
            let address =
                format!("listen_addresses = '{}'\nport = {PORT}\nunix_socket_directories = ''", server.host);
            server.write("postgresql.auto.conf", &address);
            let setting = format!(
                "export URL={} PGDATA=data PATH=$(ls -d /usr/lib/postgresql/*/bin | tail -1):$PATH",
                server.url()
            );
            let run = |script: &str| server.call("sh", &["-ec", &format!("{setting}\n{script}")]);
            follow(heading, &server.url(), edge_stays, run).await;
        }
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn an_edge_that_waits_for_a_restore_holds_no_table_that_it_will_drop() {
    let server = Postgres::start(&[]);
    let (edge, restore) = (open(&server.url()).await, connect(&server.url()).await);
    let waiting = "FROM pg_locks WHERE relation = 'larkwire.runs'::regclass AND NOT granted";
    let held = format!(
        "SELECT FROM pg_locks WHERE granted AND pid IN (SELECT pid {waiting})
         AND relation IN ('larkwire.unsettled'::regclass, 'larkwire.results'::regclass)"
    );
    // PostgreSQL keeps a plan from its sixth use on, and then takes the locks from that.
    for round in 0..8 {
        pay(&edge, &attempt(&format!("paid-{round}"))).await;
        restore.batch_execute("BEGIN; LOCK larkwire.runs").await.unwrap();
        let waits = format!("SELECT {waiting}");
        until("the edge waits", async || !restore.query(&waits, &[]).await.unwrap().is_empty()).await;
        assert!(restore.query(&held, &[]).await.unwrap().is_empty(), "round {round}");
        restore.batch_execute("COMMIT").await.unwrap();
    }
}

#[tokio::test]
async fn a_backup_that_was_copied_over_a_file_with_a_log_is_refused() {
    let store = Store::sqlite();
    let Store::Sqlite(folder, path) = &store else { unreachable!() };
    let edge = open(path).await;
    pay_all(&edge, &many("kept")).await;
    store.back_up();
    for round in 0..20 {
        pay_all(&edge, &many(&format!("lost-{round}"))).await;
    }
    // A checkpoint, and then a log that holds only some of the pages, as a killed edge leaves it.
    store.execute("PRAGMA wal_checkpoint(TRUNCATE)").await.unwrap();
    pay_all(&edge, &many("last")).await;
    let copy = folder.path().join("backup").display().to_string();
    std::fs::copy(format!("{path}-wal"), format!("{copy}-wal")).unwrap();
    let error = Operator::after_restore(&copy, &[]).await.err().unwrap().to_string();
    assert!(error.contains("damaged") || error.contains("malformed"), "{error}");
}

/// Runs Python beside the test cluster's modules, with an empty folder as its last argument.
fn run_in_rig(arguments: &[&str]) {
    let mut folder = tempfile::tempdir().unwrap();
    let mut python = Command::new("python3");
    python.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/cluster"));
    let status = python.arg("-B").args(arguments).arg(folder.path()).status().unwrap();
    folder.disable_cleanup(!status.success());
    assert!(status.success(), "the logs are in {}", folder.path().display());
}

#[test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
fn three_shards_are_set_up_and_backed_up() {
    run_in_rig(&["manual.py"]);
}

#[test]
#[ignore = "needs etcd; run crates/ledger/cluster/test.sh"]
fn the_test_cluster_starts_no_patroni_while_a_new_etcd_passes_for_version_3_0() {
    const START_ONE_LATE: &str = "
import sys, unittest, commands, nodes
args = commands.parser().parse_args([sys.argv[1], 'up', '--direct'])
cluster = commands.create(args.folder, args)
first, second, late = cluster.nodes()
def check_has_a_leader():
    if nodes.fetch(f'http://{first.listen(nodes.ETCD)}/version').get('etcdcluster') != '3.0.0':
        raise nodes.ClusterError('etcd has no first version')
try:
    for node in cluster.nodes():
        node.prepare()
    first.start_etcd()
    second.start_etcd()
    nodes.retry(check_has_a_leader, 60)
    unittest.TestCase().assertRaises(nodes.ClusterError, first.check_etcd)
    late.start_etcd()
    nodes.retry(first.check_etcd, 60)
finally:
    commands.down(cluster)
";
    run_in_rig(&["-c", START_ONE_LATE]);
}
