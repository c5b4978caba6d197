//! The commands that look after a ledger's stores, and the state in which an edge leaves them.

use std::time::Duration;

use larkwire::tls::ClientTls;
use larkwire::{Body, ConnectOptions, Connection};
use larkwire_lab::stage::{Process, Stage};
use larkwire_ledger::{Ledger, Options};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::postgres::Postgres;
use crate::{ANY_PORT, databases, stage, text};

/// All that `larkwire ledger` prints.
async fn operate(stage: &Stage, stores: &[&String], words: &str) -> Result<String, String> {
    let list = stores.iter().map(|store| format!("--ledger={store}"));
    let output = stage.command(["ledger"]).args(words.split(' ')).args(list).output().await.unwrap();
    let printed = [text(&output.stdout), text(&output.stderr)].concat();
    if output.status.success() { Ok(printed) } else { Err(printed) }
}

/// The status with which an edge answers one payment of a third-party client.
async fn pay(stage: &Stage, edge: &Process) -> u16 {
    let options = ConnectOptions::new(ClientTls::from_pem_file(stage.certificate()).unwrap());
    let client = Connection::connect(edge.address(), "localhost", &options).await.unwrap();
    let key = format!("{:032x}", rand::random::<u128>());
    let request = http::Request::post("https://localhost/bytes/1").header("idempotency-key", key);
    client.send(request.body(Body::empty()).unwrap()).await.unwrap().status().as_u16()
}

async fn is_up(edge: &Process) -> bool {
    let mut admin = TcpStream::connect(edge.addresses()[1]).await.unwrap();
    admin.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.unwrap();
    let mut metrics = String::new();
    admin.read_to_string(&mut metrics).await.unwrap();
    metrics.contains("\nlarkwire_ledger_up 1")
}

fn warnings(stage: &Stage) -> String {
    let log = std::fs::read_to_string(stage.file("edge.log")).unwrap();
    log.lines().filter(|line| line.contains("WARN") || line.contains("ERROR")).collect()
}

pub(crate) async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait).await.expect(what);
}

async fn start_edge(stage: &Stage, stores: &[&String]) -> [Process; 2] {
    let backend =
        stage.serve("backend", &mut stage.command(["backend", "--listen", ANY_PORT])).await.unwrap();
    let location = larkwire_ledger::join_locations(stores).unwrap();
    let mut command = stage.edge(ANY_PORT, backend.address(), location);
    [stage.serve("edge", command.args(["--workers", "1"]).env_remove("RUST_LOG")).await.unwrap(), backend]
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn only_init_creates_a_ledger_on_postgresql() {
    let ((_folder, stage), server) = (stage(), Postgres::start(&[]));
    let [a, b, c] = &databases(&server, ["a", "b", "c"]).await;
    let [edge, _backend] = start_edge(&stage, &[a, b]).await;
    assert_eq!((pay(&stage, &edge).await, is_up(&edge).await), (503, false));
    eventually("a warning", async || warnings(&stage).contains("ledger init")).await;
    for command in ["join", "spread", "list", "identity --change"] {
        let refusal = operate(&stage, &[a, b], command).await.unwrap_err();
        assert!(refusal.contains("ledger init"), "{command}: {refusal}");
    }
    operate(&stage, &[a, b], "migrate").await.unwrap_err();

    assert!(operate(&stage, &[a, b], "init").await.unwrap().contains("Created"));
    eventually("payments", async || is_up(&edge).await && pay(&stage, &edge).await == 200).await;
    let identity = operate(&stage, &[a, b], "identity").await;
    assert!(operate(&stage, &[a, b], "init").await.unwrap().contains("exists already"));
    assert!(operate(&stage, &[a, b], "migrate").await.unwrap().contains("already"));
    // A mistyped first store makes no second ledger.
    for command in ["join", "init"] {
        operate(&stage, &[c, b], command).await.unwrap_err();
    }
    assert_eq!(operate(&stage, &[a, b], "identity").await, identity);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn an_edge_that_cannot_follow_a_spread_either_pays_or_shows_that_it_does_not() {
    let ((_folder, stage), server) = (stage(), Postgres::start(&[]));
    let admin = server.admin().await;
    admin.batch_execute("CREATE ROLE edge LOGIN SUPERUSER").await.unwrap();
    let [a, b, c] = &databases(&server, ["a", "b", "c"]).await;
    let own = [a, b, c].map(|url| url.replace("//postgres@", "//edge@"));
    operate(&stage, &[&own[0]], "init").await.unwrap();
    operate(&stage, &own.each_ref(), "join").await.unwrap();
    let [edge, _backend] = start_edge(&stage, &own.each_ref()).await;
    eventually("payments", async || is_up(&edge).await && pay(&stage, &edge).await == 200).await;

    // The connections that it has go on working.
    admin.batch_execute("ALTER ROLE edge NOLOGIN").await.unwrap();
    operate(&stage, &[a, b, c], "spread").await.unwrap();
    for _ in 0..30 {
        if pay(&stage, &edge).await != 200 {
            assert!(!is_up(&edge).await);
            eventually("a warning", async || !warnings(&stage).is_empty()).await;
            break;
        }
    }
    admin.batch_execute("ALTER ROLE edge LOGIN").await.unwrap();
    eventually("payments", async || is_up(&edge).await && pay(&stage, &edge).await == 200).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn an_edge_warns_of_a_shard_that_has_not_joined() {
    let ((_folder, stage), server) = (stage(), Postgres::start(&[]));
    let [a, b, c] = &databases(&server, ["a", "b", "c"]).await;
    operate(&stage, &[a, b], "init").await.unwrap();
    let [edge, _backend] = start_edge(&stage, &[a, b]).await;
    eventually("payments", async || pay(&stage, &edge).await == 200).await;
    assert_eq!(warnings(&stage), "");
    let [edge, _backend] = start_edge(&stage, &[a, b, c]).await;
    eventually("a warning", async || warnings(&stage).contains("shard 2")).await;
    assert!(!is_up(&edge).await);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn two_lost_shards_are_replaced_together() {
    let ((_folder, stage), server) = (stage(), Postgres::start(&[]));
    let [a, b, c, d, e] = &databases(&server, ["a", "b", "c", "d", "e"]).await;
    operate(&stage, &[a, b, c], "init").await.unwrap();
    let run = async |words| operate(&stage, &[a, d, e], words).await;
    assert!(run("join --replace 1").await.unwrap_err().contains("--replace 2"));
    let said = run("join --replace 1 --replace 2").await.unwrap();
    assert!(said.split_once("--accept-loss").unwrap().0.contains("ledger import"), "{said}");
    assert!(run("identity --json").await.unwrap().contains(r#""lost_shards":[1,2]"#));
    assert!(run("identity --old-stores-stopped").await.unwrap_err().contains("no timer"));
    assert!(run("identity --accept-loss").await.unwrap_err().contains("any host"));
    assert!(!run("identity --accept-loss --no-import *").await.unwrap().contains("--accept-loss"));
    assert!(operate(&stage, &[a, d, c], "shards").await.unwrap_err().contains("replaced"));
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn stores_on_both_sides_of_the_subcommand_all_count() {
    let ((_folder, stage), server) = (stage(), Postgres::start(&[]));
    let [a, b, c] = &databases(&server, ["a", "b", "c"]).await;
    operate(&stage, &[c], &format!("--ledger {a} --ledger {b} init")).await.unwrap();
    let shards = operate(&stage, &[a, b, c], "shards").await.unwrap();
    assert!(shards.ends_with("shard 2: 341 of 1024 slots, 0 moving\n"), "{shards}");
}

#[tokio::test]
async fn no_command_makes_shards_of_sqlite_files() {
    let (_folder, stage) = stage();
    let [a, b] = &["a.db", "b.db"].map(|name| stage.file(name).display().to_string());
    operate(&stage, &[a], "init").await.unwrap();
    for command in ["init", "join", "spread"] {
        let refusal = operate(&stage, &[a, b], command).await.unwrap_err();
        assert!(refusal.contains("SQLite") && !stage.file("b.db").exists(), "{command}: {refusal}");
    }
}

#[tokio::test]
async fn a_hosts_scope_is_declared_once() {
    let (_folder, stage) = stage();
    let file = stage.file("ledger.db").display().to_string();
    let run = async |words: &str| operate(&stage, &[&file], words).await;
    for bad in ["a.test", "a.test=", "=sub", "https://a.test=sub", "*.test=sub"] {
        run(&format!("init --per-user {bad}")).await.unwrap_err();
    }
    assert!(!stage.file("ledger.db").exists());
    run("init --per-user A.test:8443=sub").await.unwrap();
    for command in ["init", "migrate", "scope"] {
        run(&format!("{command} --per-user a.test=sub")).await.unwrap();
        run(&format!("{command} --per-user a.test=email")).await.unwrap_err();
    }
    let hosts = run("scope --per-user b.test=https://b.test/id --json").await.unwrap();
    let hosts = Vec::from_iter(hosts.lines().map(|line| line.parse::<serde_json::Value>().unwrap()));
    assert_eq!(
        hosts,
        [json!({"host": "a.test", "claim": "sub"}), json!({"host": "b.test", "claim": "https://b.test/id"})]
    );
}

#[tokio::test]
async fn only_an_operator_shortens_the_retention() {
    let (_folder, stage) = stage();
    let path = stage.file("ledger.db").display().to_string();
    Ledger::open(&path, Options::default()).await.unwrap().close().await.unwrap();
    let run = async |args: &[&str]| {
        let mut command = stage.command(["ledger", "retention", "--json", "--ledger", &path]);
        text(&command.args(args).output().await.unwrap().stdout).trim().to_owned()
    };
    assert_eq!(run(&["--shorten", "0s"]).await, "");
    assert_eq!(run(&["--shorten", "48h"]).await, r#"{"seconds":86400}"#);
    assert_eq!(run(&["--shorten", "1h"]).await, r#"{"seconds":3600}"#);
}
