//! The directory, from the operator's file to a client's saved state.

use std::fs;
use std::time::Duration;

use larkwire_lab::stage::{Process, Stage};
use larkwire_lab::workload::SERVER_NAME;

use crate::{ANY_PORT, stage, text};

async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), wait).await.expect(what);
}

async fn logged(stage: &Stage, name: &str, words: &str) {
    until(words, async || fs::read_to_string(stage.file(format!("{name}.log"))).unwrap().contains(words))
        .await;
}

/// Makes a request through `seed`, and gives the edge that the next will start at.
async fn request(stage: &Stage, seed: &Process) -> String {
    let url = format!("https://{SERVER_NAME}/");
    let mut command = stage.command(["request", &url, "--edge", &seed.address().to_string(), "--ca"]);
    let output = command.arg(stage.root()).arg("--state").arg(stage.file("state")).output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    let state: serde_json::Value = serde_json::from_slice(&fs::read(stage.file("state")).unwrap()).unwrap();
    state["v3"]["chart"]["last"].as_str().unwrap_or_default().into()
}

#[tokio::test]
async fn an_edge_that_joins_the_file_is_found_and_then_serves_with_the_seed_gone() {
    let (_folder, stage) = stage();
    let backend =
        stage.serve("backend", &mut stage.command(["backend", "--listen", ANY_PORT])).await.unwrap();
    let file = stage.file("edges.txt");
    fs::write(&file, format!("{} nowhere", backend.address())).unwrap();
    let edge = async |name| {
        let mut command = stage.edge(ANY_PORT, backend.address(), stage.file("ledger.db"));
        command
            .args(["--workers", "1", "--log-format", "json", "--directory"])
            .arg(&file)
            .env_remove("RUST_LOG");
        stage.serve(name, &mut command).await.unwrap()
    };
    let mut far = edge("far").await;
    let near = edge("near").await;
    let link = ["link", "--listen", ANY_PORT, "--to", &far.address().to_string(), "--rtt-ms", "200"];
    let seed = stage.serve("link", &mut stage.command(link)).await.unwrap();
    assert_eq!(request(&stage, &seed).await, seed.address().to_string());

    let port = near.address().port();
    fs::write(&file, format!("\u{feff}{},Oslo\r\nlocalhost:{port},New York\r\n", seed.address())).unwrap();
    until("the move", async || request(&stage, &seed).await == near.address().to_string()).await;

    fs::write(&file, "oslo").unwrap();
    logged(&stage, "near", "line 1: it names no city").await;
    far.kill().await.unwrap();
    assert_eq!(request(&stage, &seed).await, near.address().to_string());
}

#[tokio::test]
async fn check_refuses_a_bad_line_a_missing_one_and_a_zone_that_the_file_contradicts() {
    let (_folder, stage) = stage();
    let file = stage.file("edges.txt");
    for (content, flags, cause) in [
        ("192.0.2.1 oslo a eu", "--listed-as 192.0.2.1:443 --zone a", ""),
        ("192.0.2.1 oslo\n192.0.2.2", "--zone a", "edges.txt: line 2: it names no city"),
        ("192.0.2.1 oslo", "--listed-as 192.0.2.2", "has no line for 192.0.2.2:443"),
        ("192.0.2.1 oslo a eu", "--listed-as 192.0.2.1 --zone b", "`zone` is \"b\", but"),
        ("192.0.2.1 oslo a eu", "--listed-as 192.0.2.1 --region us", "says \"eu\""),
    ] {
        fs::write(&file, content).unwrap();
        let mut command = stage.edge(ANY_PORT, "127.0.0.1:1".parse().unwrap(), stage.file("ledger.db"));
        let output = command
            .args(flags.split(' '))
            .args(["--check", "--directory"])
            .arg(&file)
            .output()
            .await
            .unwrap();
        assert_eq!(output.status.success(), cause.is_empty(), "{output:?}");
        assert!(text(&output.stderr).contains(cause), "{output:?}");
    }
}
