//! An edge that is stopped for longer than its time limits first reads what has arrived meanwhile. It is not dead.

use std::time::Duration;

use larkwire_lab::stage::{Process, Stage};
use nix::sys::signal::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;
use tokio::time::sleep;

use crate::{ANY_PORT, stage, text};

const RESPONSE: &str = "HTTP/1.1 201 Created\r\ncontent-length: 4\r\n\r\npaid";

#[tokio::test]
async fn a_payment_that_was_answered_during_a_pause_is_no_doubt() {
    tokio::join!(pause_after(0), pause_after(RESPONSE.len() - 2));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_paused_edge_on_this_machine_cannot_be_called_dead() {
    let ((_folder, stage), backend) = (stage(), TcpListener::bind(ANY_PORT).await.unwrap());
    let (edge, mut pay) = edge_and_payment(&stage, &backend).await;
    let _phone = pay.arg("--ca").arg(stage.certificate()).kill_on_drop(true).spawn().unwrap();
    let _open = accept_payment(&backend).await;
    let operate = async |words: &[&str]| {
        let mut command = stage.command(["ledger", "--ledger"]);
        command.arg(stage.file("ledger.db")).args(words).output().await.unwrap()
    };
    // The edge must not hold the ledger's lock as it stops.
    let lock = rusqlite::Connection::open(stage.file("ledger.db")).unwrap();
    lock.busy_timeout(Duration::from_secs(60)).unwrap();
    lock.execute_batch("BEGIN IMMEDIATE; UPDATE runs SET heard = 0").unwrap();
    edge.signal(Signal::SIGSTOP).unwrap();
    let claim: serde_json::Value = {
        sleep(Duration::from_secs(1)).await;
        lock.execute_batch("COMMIT").unwrap();
        text(&operate(&["list", "--json"]).await.stdout).parse().unwrap()
    };
    let [key, id, dead] = ["key", "claim", "edge"].map(|field| claim[field].as_str().unwrap());
    let free = ["resolve", key, "--did-not-run", "--claim", id, "--dead-edge", dead];
    let refusal = operate(&free).await;
    assert!(text(&refusal.stderr).contains("still lives"), "{refusal:?}");
    edge.signal(Signal::SIGKILL).unwrap();
    crate::stores::eventually("the key is freed", async || operate(&free).await.status.success()).await;
}

async fn edge_and_payment(stage: &Stage, backend: &TcpListener) -> (Process, Command) {
    let config = format!(
        "listen = '{ANY_PORT}'\ncert = 'cert.pem'\nkey = 'key.pem'\nledger = 'ledger.db'\nworkers = 1\n\
         [pool.api]\nbackends = ['http://{}']\nconnect_timeout = '1m'\n\
         [[route]]\nhead_timeout = '6s'\nbody_timeout = '6s'",
        backend.local_addr().unwrap()
    );
    std::fs::write(stage.file("edge.toml"), config).unwrap();
    let mut command = stage.command(["edge", "--config"]);
    command.arg(stage.file("edge.toml")).env_remove("RUST_LOG").env_remove("LARKWIRE_LEDGER");
    let edge = stage.serve("edge", &mut command).await.unwrap();
    let pay =
        stage.command(["request", &format!("https://{}/pay", edge.address()), "--keyed", "-d", "10 EUR"]);
    (edge, pay)
}

/// The edge is stopped once it has had so many bytes of the response.
async fn pause_after(bytes: usize) {
    let ((_folder, stage), backend) = (stage(), TcpListener::bind(ANY_PORT).await.unwrap());
    let (edge, mut pay) = edge_and_payment(&stage, &backend).await;
    let serve = async {
        let mut tcp = accept_payment(&backend).await;
        tcp.write_all(&RESPONSE.as_bytes()[..bytes]).await.unwrap();
        sleep(Duration::from_millis(500)).await;
        edge.signal(Signal::SIGSTOP).unwrap();
        sleep(Duration::from_millis(500)).await;
        tcp.write_all(&RESPONSE.as_bytes()[bytes..]).await.unwrap();
        sleep(Duration::from_secs(7)).await;
        edge.signal(Signal::SIGCONT).unwrap();
        tcp
    };
    let (output, _open) = tokio::join!(pay.arg("--ca").arg(stage.certificate()).output(), serve);
    let output = output.unwrap();
    assert_eq!(text(&output.stdout), "paid", "after {bytes} bytes: {output:?}");
}

/// Answers health probes until the payment has come whole.
async fn accept_payment(backend: &TcpListener) -> TcpStream {
    loop {
        let (mut tcp, mut request) = (backend.accept().await.unwrap().0, Vec::new());
        while let Ok(byte) = tcp.read_u8().await {
            request.push(byte);
            if request.ends_with(b"10 EUR") {
                return tcp;
            } else if request.starts_with(b"OPTIONS") && request.ends_with(b"\r\n\r\n") {
                tcp.write_all(b"HTTP/1.1 204 \r\nconnection: close\r\n\r\n").await.ok();
                break;
            }
        }
    }
}
