//! An edge whose output is full, closed or unread.

use std::fs::File;
use std::net::SocketAddr;
use std::process::Stdio;
use std::time::Duration;

use http::Request;
use larkwire::tls::ClientTls;
use larkwire::{Body, ConnectOptions, Connection};
use larkwire_lab::stage::Process;
use nix::sys::signal::Signal;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::process::Command;
use tokio::time::{sleep, timeout};

use crate::{ANY_PORT, stage};

const HANG: Duration = Duration::from_secs(120);

/// Logs 3 MB, reloads and stops an edge that `shell` starts. Each step must work, and the loss be counted.
async fn survives(shell: &str, log: Stdio) {
    let (_folder, stage) = stage();
    let backend =
        stage.serve("backend", &mut stage.command(["backend", "--listen", ANY_PORT])).await.unwrap();
    let settings = format!(
        "listen = '{ANY_PORT}'\ncert = 'cert.pem'\nkey = 'key.pem'\nledger = 'ledger.db'\nworkers = 1\n\
         access_log = true\n[pool.api]\nbackends = ['http://{}']\n[[route]]",
        backend.address()
    );
    std::fs::write(stage.file("edge.toml"), settings).unwrap();
    let mut command = Command::new("bash");
    command.args(["-c", shell, "-", env!("CARGO_BIN_EXE_larkwire"), "edge", "--config", "edge.toml"]);
    command.current_dir(stage.file("")).env_remove("RUST_LOG").env_remove("LARKWIRE_LEDGER");
    let (output, announce) = tokio::net::unix::pipe::pipe().map(|(write, read)| (read, write)).unwrap();
    let mut edge = Process::start(command.stdout(announce.into_blocking_fd().unwrap()).stderr(log)).unwrap();

    let run = async {
        let line = BufReader::new(output).lines().next_line().await.unwrap().unwrap();
        let addresses: Vec<SocketAddr> = line.split(' ').filter_map(|word| word.parse().ok()).collect();
        let options = ConnectOptions::new(ClientTls::from_pem_file(stage.certificate()).unwrap());
        let client = Connection::connect(addresses[0], "localhost", &options).await.unwrap();
        let long = format!("https://localhost/{}", "x".repeat(10_000));
        for n in 0..300 {
            let response = client.send(Request::get(&long).body(Body::empty()).unwrap()).await.unwrap();
            response.into_body().bytes(1 << 20).await.unwrap();
            if n == 250 {
                edge.signal(Signal::SIGHUP).unwrap();
            }
        }
        while dropped_lines(addresses[1]).await == 0 {
            sleep(Duration::from_millis(10)).await;
        }
        assert!(edge.terminate().await.unwrap().success());
    };
    timeout(HANG, run).await.unwrap();
}

async fn dropped_lines(admin: SocketAddr) -> u64 {
    let (mut stream, mut text) = (TcpStream::connect(admin).await.unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.unwrap();
    stream.read_to_string(&mut text).await.unwrap();
    text.lines()
        .find_map(|line| line.strip_prefix("larkwire_log_lines_dropped_total ")?.parse().ok())
        .unwrap()
}

#[tokio::test]
async fn a_full_disk_does_not_end_the_edge() {
    survives("exec \"$@\"", File::create("/dev/full").unwrap().into()).await;
}

#[tokio::test]
async fn a_log_that_nobody_reads_does_not_freeze_the_edge() {
    let (_unread, log) = std::io::pipe().unwrap();
    survives("exec \"$@\"", log.into()).await;
}

#[tokio::test]
async fn a_log_whose_reader_has_left_does_not_end_the_edge() {
    survives("exec \"$@\"", std::io::pipe().unwrap().1.into()).await;
}

#[tokio::test]
async fn a_log_at_the_limit_on_file_size_does_not_end_the_edge() {
    survives("ulimit -f 1024; exec \"$@\" 2>edge.log", Stdio::null()).await;
}

#[tokio::test]
async fn an_edge_serves_though_it_cannot_say_where() {
    let (_folder, stage) = stage();
    let backend = std::net::TcpListener::bind(ANY_PORT).unwrap();
    let mut command = stage.edge(ANY_PORT, backend.local_addr().unwrap(), stage.file("ledger.db"));
    command.stdout(File::create("/dev/full").unwrap()).stderr(Stdio::null());
    let mut edge = Process::start(&mut command).unwrap();
    // The ledger is opened once the signals are handled.
    while !stage.file("ledger.db").exists() {
        sleep(Duration::from_millis(10)).await;
    }
    assert!(timeout(HANG, edge.terminate()).await.unwrap().unwrap().success());
}

#[tokio::test]
async fn a_head_that_cannot_be_read_is_counted_and_is_in_the_access_log_if_that_is_on() {
    for is_on in [true, false] {
        let (_folder, stage) = stage();
        let settings = format!(
            "listen = '{ANY_PORT}'\ncert = 'cert.pem'\nkey = 'key.pem'\nledger = 'ledger.db'\nworkers = 1\n\
             access_log = {is_on}\n[pool.api]\nbackends = ['http+unix://{}']\n[[route]]",
            stage.file("unused.sock").display()
        );
        std::fs::write(stage.file("edge.toml"), settings).unwrap();
        let mut command = stage.command(["edge", "--config"]);
        command.arg(stage.file("edge.toml")).env_remove("RUST_LOG").env_remove("LARKWIRE_LEDGER");
        let mut edge = stage.serve("edge", &mut command).await.unwrap();
        let [address, admin] = edge.addresses().try_into().unwrap();
        let curl = async |arguments: &[&str], url: String| {
            let mut curl = Command::new("curl");
            curl.args(["-s", "--noproxy", "*", "-w", "%{http_code}", "--cacert"]).arg(stage.root());
            String::from_utf8(curl.args(arguments).arg(url).output().await.unwrap().stdout).unwrap()
        };
        let url = format!("https://{address}/");
        for protocol in ["--http1.1", "--http2"] {
            assert_eq!(curl(&[&[protocol][..], &["-Hx: y"; 2000]].concat(), url.clone()).await, "431");
        }
        assert_eq!(curl(&["--http1.1", "-XNO METHOD"], url).await, "400");
        let counted = async {
            while !curl(&[], format!("http://{admin}/metrics"))
                .await
                .contains("unreadable_requests_total 3\n")
            {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(HANG, counted).await.unwrap();
        assert!(edge.terminate().await.unwrap().success());
        let log = std::fs::read_to_string(stage.file("edge.log")).unwrap();
        let lines = ["status=431", "status=400"].map(|status| log.matches(status).count());
        assert_eq!(lines, if is_on { [2, 1] } else { [0, 0] }, "{log}");
    }
}
