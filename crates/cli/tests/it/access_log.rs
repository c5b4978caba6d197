//! Every request gets one line in the access log, however it ends.

use std::fs;
use std::time::Duration;

use http::Request;
use http_body_util::BodyExt;
use larkwire::tls::ClientTls;
use larkwire::{Body, ConnectOptions, Connection};
use larkwire_lab::stage::{Process, Stage};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::{ANY_PORT, stage};

const TRACE: &str = "4bf92f3577b34da6a3ce929d0e0e4736";
const HALF: &[u8] =
    b"HTTP/1.1 200 OK\r\ncontent-length: 8\r\ncache-control: public, max-age=3600\r\n\r\nhalf";
const PAUSE: Duration = Duration::from_millis(100);

struct Site {
    stage: Stage,
    client: Connection,
    backend: String,
    /// The backend's connections on which a request has begun.
    asked: mpsc::UnboundedReceiver<TcpStream>,
    heads: mpsc::UnboundedReceiver<String>,
    edge: Process,
    _folder: TempDir,
}

impl Site {
    async fn start(route: &str) -> Self {
        let (folder, stage) = stage();
        let listener = TcpListener::bind(ANY_PORT).await.unwrap();
        let backend = format!("http://{}", listener.local_addr().unwrap());
        let (ask, asked) = mpsc::unbounded_channel();
        let (tell, heads) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            while let Ok((mut stream, _)) = listener.accept().await {
                let (ask, tell) = (ask.clone(), tell.clone());
                tokio::spawn(async move {
                    let mut head = [0; 4096];
                    if stream.read(&mut head).await.is_ok()
                        && (head.starts_with(b"GET /a") || head.starts_with(b"POST"))
                    {
                        _ = tell.send(String::from_utf8_lossy(&head).into_owned());
                        ask.send(stream).unwrap();
                    }
                });
            }
        });
        let settings = format!(
            "listen = '{ANY_PORT}'\ncert = 'cert.pem'\nkey = 'key.pem'\nledger = 'ledger.db'\nworkers = 1\n\
             access_log = true\nsend_request_id = true\n[pool.api]\nbackends = ['{backend}']\n[[route]]\n{route}"
        );
        fs::write(stage.file("edge.toml"), settings).unwrap();
        let mut command = stage.command(["edge", "--log-format", "json", "--config"]);
        command.arg(stage.file("edge.toml")).env_remove("RUST_LOG").env_remove("LARKWIRE_LEDGER");
        let edge = stage.serve("edge", &mut command).await.unwrap();
        let options = ConnectOptions::new(ClientTls::from_pem_file(stage.root()).unwrap());
        let client = Connection::connect(edge.address(), "localhost", &options).await.unwrap();
        Self { stage, client, backend, asked, heads, edge, _folder: folder }
    }

    /// Returns once the client has half of its body.
    async fn answer_half(&mut self) -> (Body, TcpStream) {
        let (response, stream) = tokio::join!(self.client.send(request(TRACE)), async {
            let mut stream = self.asked.recv().await.unwrap();
            stream.write_all(HALF).await.unwrap();
            stream
        });
        let mut body = response.unwrap().into_body();
        body.frame().await.unwrap().unwrap();
        (body, stream)
    }

    /// Waits for the log to have `count` lines, and checks the last.
    async fn assert_line(&self, count: usize, expected: Value) -> Value {
        let wait = async {
            loop {
                let log = fs::read_to_string(self.stage.file("edge.log")).unwrap();
                let lines = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
                let lines = Vec::from_iter(lines.filter(|line| line["target"] == "access"));
                if lines.len() >= count {
                    assert_eq!(lines.len(), count, "{log}");
                    return lines[count - 1]["fields"].clone();
                }
                sleep(Duration::from_millis(10)).await;
            }
        };
        let line = timeout(Duration::from_secs(60), wait).await.unwrap();
        for (name, value) in expected.as_object().unwrap() {
            assert_eq!(line[name], *value, "{name} in {line}");
        }
        line
    }
}

fn request(trace: &str) -> Request<Body> {
    let traceparent = format!("00-{trace}-00f067aa0ba902b7-01");
    Request::get("https://localhost/a").header("traceparent", traceparent).body(Body::empty()).unwrap()
}

fn time(line: &Value, name: &str) -> Duration {
    Duration::from_micros(line[name].as_u64().unwrap())
}

#[tokio::test]
async fn a_whole_response_is_timed_to_its_end_and_a_hit_names_no_backend() {
    let mut site = Site::start("cache = true").await;
    let (body, mut stream) = site.answer_half().await;
    sleep(PAUSE).await;
    stream.write_all(b"more").await.unwrap();
    body.bytes(8).await.unwrap();
    let whole =
        |backend| json!({"trace_id": TRACE, "backend": backend, "status": 200, "bytes": 8, "end": "whole"});
    let line = site.assert_line(1, whole(Some(&site.backend))).await;
    assert!(time(&line, "whole_us") - time(&line, "head_us") >= PAUSE, "{line}");

    site.client.send(request(TRACE)).await.unwrap().into_body().bytes(8).await.unwrap();
    site.assert_line(2, whole(None)).await;
}

#[tokio::test]
async fn a_request_that_is_abandoned_before_or_after_its_head_says_so() {
    let mut site = Site::start("").await;
    let _stream = tokio::select! {
        _ = site.client.send(request(TRACE)) => unreachable!("nothing has answered"),
        stream = async { (site.asked.recv().await, sleep(PAUSE).await) } => stream,
    };
    let expected = json!({"trace_id": TRACE, "backend": site.backend, "status": null, "end": "abandoned"});
    assert!(time(&site.assert_line(1, expected).await, "whole_us") >= PAUSE);

    let (body, _stream) = site.answer_half().await;
    drop(body);
    site.assert_line(2, json!({"backend": site.backend, "status": 200, "bytes": 4, "end": "abandoned"}))
        .await;
}

#[tokio::test]
async fn a_response_that_its_backend_cuts_says_so() {
    let mut site = Site::start("").await;
    let (body, stream) = site.answer_half().await;
    drop(stream);
    body.bytes(8).await.unwrap_err();
    site.assert_line(1, json!({"status": 200, "bytes": 4, "end": "cut"})).await;
}

#[tokio::test]
async fn a_refusal_names_its_reason_and_only_digits_pass_for_a_trace_id() {
    let site = Site::start("path = '/other'").await;
    let response = site.client.send(request("a secret that is thirty.two long")).await.unwrap();
    response.into_body().bytes(1000).await.unwrap();
    site.assert_line(1, json!({"trace_id": null, "backend": null, "reason": "no_route", "end": "whole"}))
        .await;
}

const SHAREABLE: &[u8] =
    b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\ncache-control: public, max-age=3600\r\n\r\nok";

impl Site {
    /// Sends a request by a client that exits as soon as it has the response, which the backend gives after a pause.
    /// Returns the head that the backend has got.
    async fn ask_by_command(&mut self, flags: &[&str]) -> String {
        let mut command =
            self.stage.command(["request", "--http3-only", &format!("https://{}/a", self.edge.address())]);
        let (output, _stream) =
            tokio::join!(command.arg("--ca").arg(self.stage.root()).args(flags).output(), async {
                let mut stream = self.asked.recv().await.unwrap();
                sleep(PAUSE).await;
                stream.write_all(SHAREABLE).await.unwrap();
                stream
            });
        assert_eq!(output.unwrap().stdout, b"ok");
        self.heads.recv().await.unwrap()
    }
}

#[tokio::test]
async fn a_requests_time_is_split_and_its_backend_gets_its_id() {
    let mut site = Site::start("cache = true").await;
    let head = site.ask_by_command(&[]).await;
    let line = site.assert_line(1, json!({"cache": "miss", "claim_us": null, "store_us": null})).await;
    let id = line["request_id"].as_str().unwrap();
    assert!(id.len() == 32 && head.contains(&format!("\r\nx-request-id: {id}\r\n")), "{head}");
    assert!(time(&line, "backend_us") >= PAUSE, "{line}");
    assert!(time(&line, "queue_us") + time(&line, "backend_us") <= time(&line, "head_us"), "{line}");
    assert!(time(&line, "delivered_us") >= PAUSE && line["rtt_us"].is_u64(), "{line}");

    let hit = Request::get(format!("https://{}/a", site.edge.address())).header("x-request-id", "trip-7");
    let hit = hit.header("accept-encoding", "gzip").body(Body::empty()).unwrap();
    site.client.send(hit).await.unwrap().into_body().bytes(2).await.unwrap();
    let line = site.assert_line(2, json!({"cache": "hit", "request_id": "trip-7", "backend_us": null})).await;
    assert!(line["delivered_us"].is_u64(), "{line}");

    let key = ["-H", "idempotency-key: 0123456789abcdef", "-H", "authorization: Bearer ann", "-d", ""];
    let head = site.ask_by_command(&[&key[..], &["-H", "x-request-id: two words"]].concat()).await;
    assert!(head.contains("\r\nx-request-id: two words\r\n"), "{head}");
    let line = site.assert_line(3, json!({"method": "POST", "cache": null})).await;
    assert!(line["request_id"].as_str().is_some_and(|new| new.len() == 32 && new != id), "{line}");
    let parts: Duration =
        ["queue_us", "claim_us", "backend_us", "store_us"].map(|name| time(&line, name)).iter().sum();
    assert!(time(&line, "backend_us") >= PAUSE && parts <= time(&line, "head_us"), "{line}");
}

#[tokio::test]
async fn a_response_that_is_never_acknowledged_has_its_line_by_the_time_that_the_edge_stops() {
    let mut site = Site::start("").await;
    let mut command =
        site.stage.command(["request", "--http3-only", &format!("https://{}/a", site.edge.address())]);
    let mut phone = Process::start(command.arg("--ca").arg(site.stage.root())).unwrap();
    let mut stream = site.asked.recv().await.unwrap();
    phone.kill().await.unwrap();
    stream.write_all(SHAREABLE).await.unwrap();
    site.edge.signal(nix::sys::signal::Signal::SIGTERM).unwrap();
    site.assert_line(1, json!({"status": 200, "delivered_us": null, "rtt_us": null})).await;
}
