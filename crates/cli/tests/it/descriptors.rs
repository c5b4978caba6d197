//! An edge at its limit on open files.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use http::Request;
use larkwire::tls::ClientTls;
use larkwire::{Body, ConnectOptions, Connection};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::process::Command;
use tokio::task::JoinSet;

use crate::{ANY_PORT, stage};

#[tokio::test]
async fn idle_connections_of_one_pool_give_way_to_a_payment_in_another() {
    let (_folder, stage) = stage();
    let mut command = stage.command(["backend", "--listen", ANY_PORT, "--payment-ms", "400"]);
    let backend = stage.serve("backend", &mut command).await.unwrap();
    let pool = format!("backends = ['http://{}']\nidle_timeout = '1h'", backend.address());
    let settings = format!(
        "listen = '{ANY_PORT}'\ncert = 'cert.pem'\nkey = 'key.pem'\nledger = 'ledger.db'\nworkers = 1\n\
         [pool.maps]\n{pool}\n[pool.pay]\n{pool}\n[[route]]\npool = 'maps'\n[[route]]\npath = '/pay'\npool = 'pay'"
    );
    std::fs::write(stage.file("edge.toml"), settings).unwrap();
    let mut command = Command::new("bash");
    command.args([
        "-c",
        "ulimit -n 100; exec \"$@\"",
        "-",
        env!("CARGO_BIN_EXE_larkwire"),
        "edge",
        "--config",
    ]);
    let edge = stage
        .serve("edge", command.arg(stage.file("edge.toml")).env_remove("LARKWIRE_LEDGER"))
        .await
        .unwrap();
    let options = ConnectOptions::new(ClientTls::from_pem_file(stage.certificate()).unwrap());
    let client = Connection::connect(edge.address(), "localhost", &options).await.unwrap();

    // The backend holds each request that has a key, so each of a burst needs a connection.
    let burst = async |count, method: &str, path: &str| {
        let send = |n| {
            let request = Request::builder().method(method).uri(format!("https://localhost{path}"));
            client.send(
                request
                    .header("idempotency-key", format!("the-key-of-{path}-{n}"))
                    .body(Body::from("7"))
                    .unwrap(),
            )
        };
        let responses = (0..count).map(send).collect::<JoinSet<_>>().join_all().await;
        responses.into_iter().filter(|response| response.as_ref().unwrap().status().is_success()).count()
    };
    assert!(burst(150, "GET", "/tile").await > 50);
    assert_eq!(burst(40, "POST", "/pay").await, 40);
    assert!(!std::fs::read_to_string(stage.file("edge.log")).unwrap().contains("left its pool"));
}

#[tokio::test]
async fn long_polls_leave_descriptors_for_a_payment_in_another_pool() {
    const POLLS: usize = 3500;
    let (_folder, stage) = stage();
    let till = stage.serve("backend", &mut stage.command(["backend", "--listen", ANY_PORT])).await.unwrap();
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = socket.listen(4096).unwrap();
    let settings = format!(
        "listen = '{ANY_PORT}'\ncert = 'cert.pem'\nkey = 'key.pem'\nledger = 'ledger.db'\nworkers = 1\n\
         [pool.polls]\nbackends = ['http://{}']\n[pool.pay]\nbackends = ['http://{}']\n\
         [[route]]\npool = 'polls'\nhead_timeout = '1h'\n[[route]]\npath = '/pay'\npool = 'pay'",
        listener.local_addr().unwrap(),
        till.address()
    );
    let held = Arc::new(AtomicUsize::new(0));
    let counted = held.clone();
    tokio::spawn(async move {
        let mut polls = Vec::new();
        while let Ok((mut stream, _)) = listener.accept().await {
            if stream.read_u8().await.is_ok_and(|first| first == b'G') {
                counted.fetch_add(1, Relaxed);
            } else {
                _ = stream.write_all(b"HTTP/1.1 200 \r\ncontent-length: 0\r\n\r\n").await;
            }
            polls.push(stream);
        }
    });
    std::fs::write(stage.file("edge.toml"), settings).unwrap();
    let mut command = Command::new("bash");
    command.args([
        "-c",
        "ulimit -n 3000; exec \"$@\"",
        "-",
        env!("CARGO_BIN_EXE_larkwire"),
        "edge",
        "--config",
    ]);
    command.arg(stage.file("edge.toml")).env_remove("LARKWIRE_LEDGER");
    let edge = stage.serve("edge", &mut command).await.unwrap();
    let options = ConnectOptions::new(ClientTls::from_pem_file(stage.certificate()).unwrap());

    // A refused poll is sent again, until the edge has taken all that it will.
    let mut polls = JoinSet::new();
    for _ in 0..POLLS / 50 {
        let phone = Connection::connect(edge.address(), "localhost", &options).await.unwrap();
        for _ in 0..50 {
            let phone = phone.clone();
            polls.spawn(async move {
                loop {
                    let poll = Request::get("https://localhost/poll").header("priority", "u=3");
                    _ = phone.send(poll.body(Body::empty()).unwrap()).await;
                    tokio::time::sleep(Duration::from_millis(500)).await;
                }
            });
        }
    }
    let most = 3000 / 2 + 1024;
    let filled = async {
        while held.load(Relaxed) < most {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), filled).await.unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(held.load(Relaxed), most);
    let payer = Connection::connect(edge.address(), "localhost", &options).await.unwrap();
    let payment = Request::post("https://localhost/pay").header("idempotency-key", "the-key-of-the-payment");
    assert!(payer.send(payment.body(Body::from("7")).unwrap()).await.unwrap().status().is_success());
}
