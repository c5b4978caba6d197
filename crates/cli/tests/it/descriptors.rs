//! An edge at its limit on open files.

use http::Request;
use larkwire::tls::ClientTls;
use larkwire::{Body, ConnectOptions, Connection};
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
