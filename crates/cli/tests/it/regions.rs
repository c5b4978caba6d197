//! A region's shards are lost for a while and then for good, under edges that keep running.

use larkwire::tls::ClientTls;
use larkwire::{Body, ConnectOptions, Connection};
use larkwire_lab::stage::{Process, Stage};
use larkwire_runtime::payment::Slots;
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;

use crate::postgres::{PORT, Postgres};
use crate::stores::eventually;
use crate::{ANY_PORT, databases, stage, text};

/// The commands under a numbered step of the runbook.
fn step(number: u32) -> String {
    let manual = include_str!("../../../../docs/runbooks/regions.md");
    let runbook = manual.split("\n## Replace shards that are lost for good\n").nth(1).unwrap();
    let from_step = runbook.split(&format!("\n{number}. ")).nth(1).unwrap();
    let own = from_step.split(&format!("\n{}. ", number + 1)).next().unwrap();
    own.split("```").nth(1).unwrap().into()
}

/// A third-party client's key in the first or the last of three shards.
fn key_on(shard: usize) -> String {
    let slots = [0..300, 0..0, 724..1024];
    let mut keys = std::iter::repeat_with(|| format!("{:032x}", rand::random::<u128>()));
    keys.find(|key| slots[shard].contains(&Slots::of(key.as_bytes()))).unwrap()
}

async fn pay(stage: &Stage, edge: &Process, key: &str) -> u16 {
    let options = ConnectOptions::new(ClientTls::from_pem_file(stage.certificate()).unwrap());
    let client = Connection::connect(edge.address(), "localhost", &options).await.unwrap();
    let request = http::Request::post("https://localhost/bytes/1").header("authorization", "Bearer ann");
    let request = request.header("idempotency-key", key).body(Body::empty()).unwrap();
    client.send(request).await.unwrap().status().as_u16()
}

/// Payments of Larkwire's client, and those on the shard that stays.
async fn assert_that_others_pay(stage: &Stage, edges: &[Process]) {
    for edge in edges {
        for _ in 0..3 {
            let mut request = stage.command(["request", &format!("https://{}/bytes/1", edge.address())]);
            let paid =
                request.args(["--keyed", "-d", "x", "--ca"]).arg(stage.certificate()).output().await.unwrap();
            assert!(paid.status.success(), "{}", text(&paid.stderr));
        }
        let key = key_on(0);
        // A busy machine can miss one commit's time.
        eventually("a payment on the first shard", async || match pay(stage, edge, &key).await {
            status @ (200 | 409 | 503) => status == 200,
            status => panic!("it got {status}"),
        })
        .await;
    }
}

/// Stands for a name that now leads to another server.
async fn point(name: &str, server: &Postgres) {
    let listener = TcpListener::bind((name, PORT)).await.unwrap();
    let host = server.host.clone();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let mut server = TcpStream::connect((host.as_str(), PORT)).await.unwrap();
            [&client, &server].iter().for_each(|line| line.set_nodelay(true).unwrap());
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut client, &mut server).await });
        }
    });
}

#[tokio::test]
#[ignore = "needs PostgreSQL and curl"]
async fn the_runbook_replaces_a_regions_shards_under_running_edges() {
    let (_folder, stage) = stage();
    let [home, lost, new] = ["eu", "us", "us"].map(|it| Postgres::start(&[&format!("larkwire.region={it}")]));
    let [first] = databases(&home, ["a"]).await;
    let list = format!("{first} {}", databases(&lost, ["b", "c"]).await.join(" "));
    let new_list = format!("{first} {}", databases(&new, ["b", "c"]).await.join(" "));
    assert!(stage.command(["ledger", "init", "--ledger", &list]).status().await.unwrap().success());
    let mut backend = stage.command(["backend", "--plain", "--listen", ANY_PORT]);
    let backend = stage.serve("backend", &mut backend).await.unwrap();
    let mut edges = Vec::new();
    for name in ["one", "other"] {
        let mut edge = stage.edge(ANY_PORT, backend.address(), &list);
        edges.push(stage.serve(name, edge.args(["--workers", "1"])).await.unwrap());
    }
    let until_paid =
        async |edge, key: &str| eventually(key, async || pay(&stage, edge, key).await == 200).await;
    let [kept, paid, refused] = [0, 2, 2].map(key_on);
    until_paid(&edges[0], &kept).await;
    until_paid(&edges[0], &paid).await;

    lost.crash();
    assert_eq!(pay(&stage, &edges[1], &refused).await, 503);
    assert_that_others_pay(&stage, &edges).await;
    lost.run(&["larkwire.region=us"]);
    until_paid(&edges[1], &paid).await;
    until_paid(&edges[0], &refused).await;

    let program = std::path::Path::new(env!("CARGO_BIN_EXE_larkwire")).parent().unwrap();
    let admins = Vec::from_iter(edges.iter().map(|edge| edge.addresses()[1].to_string()));
    let follow = async |number, host: &str| {
        let mut shell = Command::new("sh");
        shell.args(["-ec", &step(number)]).current_dir(stage.file("")).kill_on_drop(true);
        shell.env("PATH", format!("{}:{}", program.display(), std::env::var("PATH").unwrap()));
        shell.envs([("LARKWIRE_LEDGER", &*list), ("NEW_LIST", &new_list), ("EDGES", &admins.join(" "))]);
        let output = shell.env("HOST", host).env("no_proxy", "*").output().await.unwrap();
        assert!(output.status.success(), "step {number}: {}", text(&output.stderr));
        assert_that_others_pay(&stage, &edges).await;
    };
    let executions = async || -> serde_json::Map<String, serde_json::Value> {
        let mut curl = Command::new("curl");
        curl.args(["-s", "--noproxy", "*", &format!("http://{}/_backend/executions", backend.address())]);
        serde_json::from_slice(&curl.output().await.unwrap().stdout).unwrap()
    };
    lost.crash();
    follow(3, "localhost").await;
    point(&lost.host, &new).await;
    follow(5, "localhost").await;
    assert_eq!(pay(&stage, &edges[0], &paid).await, 412);
    let export = format!("{kept}\n{paid}\n{refused}\n");
    std::fs::write(stage.file("paid.csv"), export).unwrap();
    follow(6, "localhost").await;
    // Larkwire's client pays at the edges' address, which is a second host.
    std::fs::write(stage.file("paid.csv"), Vec::from_iter(executions().await.keys().cloned()).join("\n"))
        .unwrap();
    follow(6, "127.0.0.1").await;
    follow(7, "localhost").await;

    for edge in &edges {
        until_paid(edge, &key_on(2)).await;
        until_paid(edge, &kept).await;
        assert_eq!(pay(&stage, edge, &paid).await, 410);
    }
    let executions = executions().await;
    assert!(executions.contains_key(&paid) && executions.values().all(|runs| runs == 1), "{executions:?}");
}
