//! Which ledger an edge pays at after a take-over or a restart.

use std::fs;

use super::copies::{back_up, client, drawn};
use super::open_work::SOON;
use super::site::{Site, payment};
use crate::postgres::Postgres;
use crate::{databases, text};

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

#[tokio::test]
async fn a_new_edge_on_a_copy_exits_and_leaves_no_alarm_behind() {
    let (site, mut edge) = Site::new("").await;
    back_up(&site);
    // Only the old edge's word can show that the copy is behind.
    fs::remove_dir_all(site.stage.file("witnesses")).unwrap();
    let error = site.take_over("new", "ledger = 'backup.db'").await.unwrap_err().to_string();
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
async fn in_an_outage_a_new_edge_takes_over_only_at_the_same_location() {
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

    let _new_edge = site.take_over("new", &live).await.unwrap();
    server.run(&[]);
    site.logged("new", "the ledger is back").await;
    assert_eq!([pay(&site, "/ride").await, pay(&site, "/next").await], [200, 200]);
    assert_eq!(site.backend.count("/ride"), 1);
    // The name that the log gives a store finds its witnesses, as its URL does.
    let listed = operate(&site, &urls[0], "witness --json").await;
    let first: serde_json::Value = serde_json::from_str(listed.lines().next().unwrap()).unwrap();
    assert!(operate(&site, first["store"].as_str().unwrap(), "witness").await.starts_with("Seen"));
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn an_old_edge_whose_ledger_has_moved_exits() {
    let server = Postgres::start(&[]);
    let admin = server.admin().await;
    let play = async |name: &str, url: String| {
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
        let _new = site.take_over("new", &format!("ledger = '{url}_moved'")).await.unwrap();
        assert_eq!(pay(&site, "/after").await, 200);
        assert!(tokio::time::timeout(3 * SOON, first.wait()).await.expect(name).unwrap().success());
    };
    let [url] = databases(&server, ["ledger"]).await;
    play("ledger", url).await;
}
