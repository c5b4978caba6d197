//! Which ledger an edge pays at after a take-over or a restart.

use std::fs;

use larkwire_lab::stage::Process;
use larkwire_ledger::operator::Operator;
use tokio::process::Command;

use super::copies::{back_up, client, drawn};
use super::open_work::{SOON, stall_ledger};
use super::site::{Site, payment};
use crate::postgres::Postgres;
use crate::{ANY_PORT, databases, text};

/// The status of a third party's payment, on a new connection.
async fn pay(site: &Site, path: &str) -> u16 {
    site.connect().await.send(payment(path)).await.unwrap().status().as_u16()
}

async fn operate(site: &Site, location: &str, words: &str) -> String {
    let mut command = site.stage.command(["ledger", "--ledger", location]);
    let output = command.args(words.split(' ')).output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    text(&output.stdout).into()
}

/// A site whose first edge has stopped.
async fn vacant_site() -> Site {
    let (site, mut edge) = Site::new("ledger = 'unused.db'").await;
    edge.terminate().await.unwrap();
    site
}

pub(super) async fn start_0_4_0(site: &Site, name: &str, command: &Command) -> Process {
    let mut old = Command::new(std::env::var("LARKWIRE_0_4_0").expect("LARKWIRE_0_4_0"));
    old.args(command.as_std().get_args())
        .env_remove("LARKWIRE_LEDGER")
        .env_remove("RUST_LOG")
        .kill_on_drop(true);
    site.stage.serve(name, &mut old).await.unwrap()
}

#[tokio::test]
async fn an_heir_on_a_copy_exits_and_leaves_no_alarm_behind() {
    let (site, mut edge) = Site::new("").await;
    back_up(&site);
    // Only the old edge's word can show that the copy is behind.
    fs::remove_dir_all(site.stage.file("witnesses")).unwrap();
    let error = site.take_over("heir", "ledger = 'backup.db'").await.unwrap_err().to_string();
    assert!(error.contains("lacks commits"), "{error}");
    assert_eq!(pay(&site, "/before").await, 200);
    edge.kill().await.unwrap();
    let _edge = site.take_over("restarted", "").await.unwrap();
    assert_eq!([pay(&site, "/before").await, pay(&site, "/after").await], [200, 200]);
    assert_eq!(site.backend.count("/before"), 1);
}

#[tokio::test]
async fn a_killed_edges_payments_run_again_only_once_its_witness_is_discarded() {
    let (site, mut edge) = Site::new("").await;
    assert_eq!(pay(&site, "/ride").await, 200);
    edge.kill().await.unwrap();
    fs::rename(site.stage.file("ledger.db"), site.stage.file("moved.db")).unwrap();
    for (settings, status) in [("ledger = 'moved.db'", 503), ("", 503)] {
        let mut edge = site.take_over("restarted", settings).await.unwrap();
        assert_eq!(pay(&site, "/ride").await, status);
        assert!(edge.terminate().await.unwrap().success());
    }
    site.logged("restarted", "larkwire ledger witness --discard").await;
    let said = operate(&site, site.stage.file("ledger.db").to_str().unwrap(), "witness --discard").await;
    assert!(said.starts_with("Discarded: shard 0"), "{said}");
    let _edge = site.take_over("afresh", "").await.unwrap();
    assert_eq!((pay(&site, "/ride").await, site.backend.count("/ride")), (200, 2));
}

#[tokio::test]
async fn a_default_ledger_takes_undated_keys_only_while_it_is_named() {
    let site = vacant_site().await;
    let start_unnamed = async || {
        let mut command = site.command("unnamed", "");
        let file = site.stage.file("unnamed.toml");
        fs::write(&file, fs::read_to_string(&file).unwrap().replace("ledger = ", "# ")).unwrap();
        command.arg("--take-over").env("XDG_STATE_HOME", site.stage.file("state"));
        site.stage.serve("unnamed", &mut command).await
    };
    let _unnamed = start_unnamed().await.unwrap();
    assert_eq!(pay(&site, "/ride").await, 503);
    site.logged("unnamed", "LARKWIRE_LEDGER").await;
    assert_eq!(client(&site).send(drawn("/drawn")).await.unwrap().status(), 200);

    let _named = site.take_over("named", "ledger = 'state/larkwire/ledger.db'").await.unwrap();
    assert!(start_unnamed().await.unwrap_err().to_string().contains("Set `ledger`"));
    assert_eq!((pay(&site, "/ride").await, site.backend.count("/ride")), (200, 1));
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn in_an_outage_an_heir_takes_over_only_at_the_same_location() {
    let server = Postgres::start(&[]);
    let urls = databases(&server, ["live", "staging"]).await;
    for url in &urls {
        larkwire_ledger::init(url, &[]).await.unwrap();
    }
    let [live, staging] = urls.each_ref().map(|url| format!("ledger = '{url}'"));
    let (site, _edge) = Site::new(&live).await;
    assert_eq!(pay(&site, "/ride").await, 200);
    server.crash();
    site.logged("first", "does not commit").await;
    let error = site.take_over("stray", &staging).await.unwrap_err().to_string();
    assert!(error.contains("cannot check"), "{error}");

    let _heir = site.take_over("heir", &live).await.unwrap();
    server.run(&[]);
    site.logged("heir", "the ledger is back").await;
    assert_eq!([pay(&site, "/ride").await, pay(&site, "/next").await], [200, 200]);
    assert_eq!(site.backend.count("/ride"), 1);
    // The name that the log gives a store finds its witnesses, as its URL does.
    let listed = operate(&site, &urls[0], "witness --json").await;
    let first: serde_json::Value = serde_json::from_str(listed.lines().next().unwrap()).unwrap();
    assert!(operate(&site, first["store"].as_str().unwrap(), "witness").await.starts_with("Seen"));
}

#[tokio::test]
#[ignore = "needs PostgreSQL and the program of 0.4.0"]
async fn an_upgrade_from_0_4_0_and_the_way_back_raise_no_alarm() {
    let server = Postgres::start(&[]);
    let [url] = databases(&server, ["ledger"]).await;
    larkwire_ledger::init(&url, &[]).await.unwrap();
    for settings in [String::new(), format!("ledger = '{url}'")] {
        let site = vacant_site().await;
        let mut old = site.command("old", &settings);
        old.arg("--take-over");
        let mut edges = Vec::new();
        for round in 0..4 {
            edges.push(match round % 2 {
                0 => start_0_4_0(&site, "old", &old).await,
                _ => site.take_over("new", &settings).await.unwrap(),
            });
            assert_eq!(
                [pay(&site, "/ride-0").await, pay(&site, &format!("/ride-{round}")).await],
                [200, 200]
            );
        }
        assert_eq!(site.backend.count("/ride-0"), 1);
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL and the program of 0.4.0"]
async fn edges_and_gatherers_of_0_4_0_and_of_today_pay_together() {
    let server = Postgres::start(&[]);
    let admin = server.admin().await;
    let [with_old, with_new] = databases(&server, ["with_old", "with_new"]).await;
    for (url, is_old) in [(with_old, true), (with_new, false)] {
        larkwire_ledger::init(&url, &[]).await.unwrap();
        let for_edges = format!("{url}?application_name=edge");
        let (site, _new) = Site::new(&format!("ledger = '{for_edges}'")).await;
        let gather = &mut site.stage.command(["ledger", "gather", "--listen", ANY_PORT, "--ledger", &url]);
        let _gatherer = match is_old {
            true => start_0_4_0(&site, "gatherer", gather).await,
            false => site.stage.serve("gatherer", gather).await.unwrap(),
        };
        let other = vacant_site().await;
        let _old =
            start_0_4_0(&other, "old", &other.command("old", &format!("ledger = '{for_edges}'"))).await;
        let sql = "SELECT FROM pg_stat_activity WHERE application_name = 'edge'";
        let gathered = async {
            while !admin.query(sql, &[]).await.unwrap().is_empty() {
                tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            }
        };
        tokio::time::timeout(std::time::Duration::from_secs(120), gathered)
            .await
            .expect("both use the gatherer");

        for (site, path) in [(&site, "/at-new"), (&other, "/at-old"), (&site, "/at-old"), (&other, "/at-new")]
        {
            assert_eq!(pay(site, path).await, 200);
        }
        assert_eq!([site.backend.count("/at-old"), other.backend.count("/at-new")], [0, 0]);

        let phone = site.connect().await;
        let giver = larkwire_ledger::Ledger::open(&url, Default::default()).await.unwrap();
        let stamp = giver.stamp().unwrap();
        for (run, status) in [(giver.reading()[0] ^ 1, 412), (giver.reading()[0], 200)] {
            let mut request = payment("/stamped");
            let headers = request.headers_mut();
            headers.insert("larkwire-stamp", format!("{:x}.{}", stamp.ledger, stamp.time).parse().unwrap());
            headers.insert("larkwire-reading", format!("{run:x}.1").parse().unwrap());
            assert_eq!(phone.send(request).await.unwrap().status(), status);
        }
    }
}

#[tokio::test]
#[ignore = "needs the program of 0.4.0"]
async fn a_loss_that_0_4_0_has_announced_is_not_declared_again() {
    let (site, mut edge) = Site::new("").await;
    back_up(&site);
    assert_eq!(pay(&site, "/lost").await, 200);
    edge.terminate().await.unwrap();
    let file = site.stage.file("ledger.db").display().to_string();
    fs::rename(site.stage.file("backup.db"), &file).unwrap();
    let mut old = Command::new(std::env::var("LARKWIRE_0_4_0").expect("LARKWIRE_0_4_0"));
    assert!(
        old.args(["ledger", "--ledger", &file, "identity", "--change"]).status().await.unwrap().success()
    );

    let identity = async || Operator::open(&file).await.unwrap().stamp().await.unwrap().ledger;
    let announced = identity().await;
    let _edge = site.take_over("restarted", "").await.unwrap();
    assert_eq!(pay(&site, "/lost").await, 412);
    assert_eq!(identity().await, announced);
}

#[tokio::test]
#[ignore = "needs the program of 0.4.0"]
async fn an_heir_goes_on_if_its_elder_of_0_4_0_dies_after_its_offer() {
    let site = vacant_site().await;
    let mut old = start_0_4_0(&site, "old", &site.command("old", "")).await;
    assert_eq!(pay(&site, "/ride").await, 200);
    // This keeps the old edge from moving the ledger's clock.
    let stall = stall_ledger(&site);
    let death = async {
        site.logged("heir", "waiting to see").await;
        old.kill().await.unwrap();
        drop(stall);
    };
    let (heir, ()) = tokio::join!(site.take_over("heir", ""), death);
    let _heir = heir.unwrap();
    assert_eq!((pay(&site, "/ride").await, site.backend.count("/ride")), (200, 1));
}

#[tokio::test]
#[ignore = "needs the program of 0.4.0"]
async fn an_edge_of_0_4_0_is_taken_over_under_load() {
    let site = vacant_site().await;
    let old = start_0_4_0(&site, "old", &site.command("old", &format!("admin = '{}'", site.admin))).await;
    let (_connection, held) = site.hold(payment("/held")).await;
    let is_over = std::cell::Cell::new(false);
    let releases = async {
        let last = super::replace_under_load(&site, old).await;
        is_over.set(true);
        last
    };
    let payments = async {
        let mut paths = Vec::new();
        while !is_over.get() {
            let path = format!("/fare-{}", paths.len());
            assert_eq!(pay(&site, &path).await, 200);
            paths.push(path);
        }
        for path in paths {
            assert_eq!((pay(&site, &path).await, site.backend.count(&path)), (200, 1));
        }
    };
    let backend = async {
        site.logged("old", "another edge has taken over").await;
        site.backend.release.cancel();
    };
    tokio::join!(releases, payments, backend);
    assert_eq!(held.await.unwrap(), "1");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn an_old_edge_whose_ledger_has_moved_exits_and_does_not_replace_its_heir() {
    let server = Postgres::start(&[]);
    let admin = server.admin().await;
    let play = async |name: &str, url: String, heir_dies: bool| {
        larkwire_ledger::init(&url, &[]).await.unwrap();
        let (site, mut first) = Site::new(&format!("ledger = '{url}'")).await;
        assert_eq!(pay(&site, "/before").await, 200);
        for sql in [
            format!("ALTER DATABASE {name} ALLOW_CONNECTIONS false"),
            format!("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = '{name}'"),
            format!("ALTER DATABASE {name} RENAME TO {name}_moved"),
            format!("ALTER DATABASE {name}_moved ALLOW_CONNECTIONS true"),
        ] {
            admin.batch_execute(&sql).await.unwrap();
        }
        assert_eq!(pay(&site, "/refused").await, 503);
        let mut heir = site.take_over("heir", &format!("ledger = '{url}_moved'")).await.unwrap();
        assert_eq!(pay(&site, "/after").await, 200);
        if heir_dies {
            site.logged("first", "draining").await;
            heir.kill().await.unwrap();
        }
        assert!(tokio::time::timeout(3 * SOON, first.wait()).await.expect(name).unwrap().success());
    };
    let [lives, dies] = databases(&server, ["lives", "dies"]).await;
    tokio::join!(play("lives", lives, false), play("dies", dies, true));
}
