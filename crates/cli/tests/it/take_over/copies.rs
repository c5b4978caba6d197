//! One call pays once, though its retry meets a copy of the ledger at an edge with no witness.

use std::fs;
use std::time::Duration;

use larkwire::client::Keyed;
use larkwire::payment::{Handle, Reading};
use larkwire::{Client, Outcome};
use larkwire_lab::stage::Process;

use super::site::{Site, until};
use crate::databases;
use crate::postgres::Postgres;

pub(super) fn client(site: &Site) -> Client {
    let root = fs::read(site.stage.root()).unwrap();
    Client::builder().edge(site.address.to_string()).root_pem(root).build().unwrap()
}

pub(super) fn drawn(path: &str) -> http::Request<()> {
    http::Request::post(format!("https://localhost{path}")).extension(Keyed).body(()).unwrap()
}

pub(super) fn back_up(site: &Site) {
    let ledger = rusqlite::Connection::open(site.stage.file("ledger.db")).unwrap();
    ledger.execute("VACUUM INTO ?", [site.stage.file("backup.db").to_str()]).unwrap();
}

async fn start_with_no_witness(site: &Site, settings: &str) -> Process {
    fs::remove_dir_all(site.stage.file("witnesses")).unwrap();
    site.backend.release.cancel();
    site.take_over("on-the-copy", settings).await.unwrap()
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_dump_runs_no_payment_that_began_after_it() {
    let server = Postgres::start(&[]);
    let [original, copy] = databases(&server, ["original", "duplicate"]).await;
    larkwire_ledger::init(&original, &[]).await.unwrap();
    server.call("pg_dump", &["--schema=larkwire", "--file=backup", &original]);
    server.call("psql", &["--set=ON_ERROR_STOP=1", "--file=backup", &copy]);
    let (site, mut edge) = Site::new(&format!("ledger = '{original}'")).await;
    let client = client(&site);
    let mut request = drawn("/stored");
    let stored = String::from(client.prepare(&mut request).await.unwrap());
    client.send(request).await.unwrap();

    let fail = async {
        until("it runs", || site.backend.count("/held") == 1).await;
        edge.kill().await.unwrap();
        start_with_no_witness(&site, &format!("ledger = '{copy}'")).await
    };
    let (answer, _edge) = tokio::join!(client.send(drawn("/held")), fail);
    assert_eq!(answer.unwrap_err().outcome(), Outcome::OutcomeUnknown);
    let error = client.resume(&stored.parse::<Handle>().unwrap(), drawn("/stored")).await.unwrap_err();
    assert!(error.to_string().contains("wrong_ledger"), "{error}");
    assert_eq!([site.backend.count("/held"), site.backend.count("/stored")], [1, 1]);
}

#[tokio::test]
async fn a_snapshot_runs_no_later_payment_of_an_app_that_was_connected_before_it() {
    let (site, mut edge) = Site::new("").await;
    let client = client(&site);
    client.send(drawn("/earlier")).await.unwrap();
    back_up(&site);
    tokio::time::sleep(Reading::REFRESH_AFTER + Duration::from_secs(1)).await;

    let fail = async {
        until("it runs", || site.backend.count("/held") == 1).await;
        // Whatever the edge has said so far reaches the app before this answer.
        client.send(http::Request::post("https://localhost/ride").body(()).unwrap()).await.unwrap();
        edge.kill().await.unwrap();
        for file in ["ledger.db-wal", "ledger.db-shm"] {
            fs::remove_file(site.stage.file(file)).unwrap();
        }
        // As after a snapshot, it is the same file.
        fs::write(site.stage.file("ledger.db"), fs::read(site.stage.file("backup.db")).unwrap()).unwrap();
        start_with_no_witness(&site, "").await
    };
    let (answer, _edge) = tokio::join!(client.send(drawn("/held")), fail);
    assert_eq!(site.backend.count("/held"), 1);
    assert!(answer.unwrap_err().to_string().contains("wrong_ledger"));
}
