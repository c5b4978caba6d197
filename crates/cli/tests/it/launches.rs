//! Runs of `larkwire request` that share a folder of tickets, against edges that are processes of their own.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use larkwire_lab::stage::{Process, Stage};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

use crate::{ANY_PORT, SERVER_NAME, stage, text};

/// Over IPv4 the relay would give each run an IP address of its own.
const EDGE_PORT: &str = "[::1]:0";

/// The `early-data` header of each request for /ride, in their order.
type Seen = Arc<Mutex<Vec<bool>>>;

async fn backend() -> (SocketAddr, Seen) {
    let listener = TcpListener::bind(ANY_PORT).await.unwrap();
    let address = listener.local_addr().unwrap();
    let seen = Seen::default();
    let log = seen.clone();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let log = log.clone();
            tokio::spawn(async move {
                let mut stream = BufReader::new(stream);
                let mut head = String::new();
                while stream.read_line(&mut head).await.is_ok_and(|read| read > 2) {}
                if head.contains(" /ride ") {
                    log.lock().unwrap().push(head.to_lowercase().contains("early-data: 1"));
                }
                _ = stream
                    .write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\nconnection: close\r\n\r\nok")
                    .await;
            });
        }
    });
    (address, seen)
}

/// Gives the address of a relay to `edge` with a round trip of 200 ms, within which an early read is sure to be seen.
async fn link(stage: &Stage, edge: SocketAddr) -> Process {
    let words = ["link", "--listen", ANY_PORT, "--to", &edge.to_string(), "--rtt-ms", "200"];
    stage.serve("link", &mut stage.command(words)).await.unwrap()
}

async fn launch(stage: &Stage, link: &Process, args: &[&str]) {
    let url = format!("https://{}/ride", link.address());
    let mut command = stage.command(["request", &url, "--server-name", SERVER_NAME, "--http3-only"]);
    command.arg("--ca").arg(stage.certificate()).arg("--tickets").arg(stage.file("tickets"));
    let output = command.args(args).output().await.unwrap();
    assert_eq!(text(&output.stdout), "ok", "{}", text(&output.stderr));
}

#[tokio::test]
async fn a_read_runs_early_after_a_take_over_and_at_another_edge_but_only_under_hedge() {
    let (_folder, stage) = stage();
    if !larkwire::tls::SAVES_TICKETS {
        let output =
            stage.command(["request", "https://localhost/", "--tickets", "any"]).output().await.unwrap();
        return assert!(text(&output.stderr).contains("--features saved-tickets"));
    }
    let (backend, seen) = backend().await;
    let edge = async |listen: &str, ledger: &str, flags: &[&str]| {
        stage.serve("edge", stage.edge(listen, backend, stage.file(ledger)).args(flags)).await.unwrap()
    };
    let mut first = edge(EDGE_PORT, "first", &["--hedge"]).await;
    let to_first = link(&stage, first.address()).await;
    launch(&stage, &to_first, &[]).await;
    launch(&stage, &to_first, &[]).await;

    let _successor = edge(&first.address().to_string(), "first", &["--hedge", "--take-over"]).await;
    first.wait().await.unwrap();
    launch(&stage, &to_first, &[]).await;
    launch(&stage, &to_first, &["-X", "POST"]).await;

    let other = edge(EDGE_PORT, "other", &["--hedge"]).await;
    launch(&stage, &link(&stage, other.address()).await, &[]).await;
    let careful = edge(EDGE_PORT, "careful", &[]).await;
    launch(&stage, &link(&stage, careful.address()).await, &[]).await;
    assert_eq!(*seen.lock().unwrap(), [false, true, true, false, true, false]);
}
