//! An app whose process is stopped while its answer arrives, and that wakes after every limit has passed.

use std::process::{Command, Stdio};
use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response};
use http_body::Frame;
use http_body_util::StreamBody;
use larkwire::proto::Config;
use larkwire::tls::ServerTls;
use larkwire::{Body, Client, Server, Timeouts};
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::Firewall;

const LIMIT: Duration = Duration::from_secs(4);
const APP: &str = "LARKWIRE_TEST_APP";
/// More than a socket's buffer holds.
const BODY_BYTES: usize = 600_000;

#[tokio::test]
async fn an_answer_that_arrived_while_the_app_was_suspended_is_read_before_any_limit_ends_it() {
    if let Ok(settings) = std::env::var(APP) {
        return app(serde_json::from_str(&settings).unwrap()).await;
    }
    let cases = [false, true].into_iter().flat_map(|over_tcp| [(over_tcp, false), (over_tcp, true)]);
    futures_util::future::join_all(cases.map(|(over_tcp, in_body)| suspend(over_tcp, in_body))).await;
}

async fn app((edge, root, over_tcp): (String, String, bool)) {
    let firewall = if over_tcp { Firewall::blocking() } else { Firewall::default() };
    let builder = Client::builder()
        .edge(edge)
        .edge_host("api.test")
        .root_pem(root)
        .network(std::sync::Arc::new(firewall));
    let builder = builder.config(Config { silence_limit: LIMIT, ..Config::client() }).tcp_fallback(over_tcp);
    let client = builder.timeouts(Timeouts { head: LIMIT, body_stall: LIMIT }).build().unwrap();
    // Nothing can repeat it, so only its first answer will do.
    let request = Request::post("https://api.test/").body("12.50").unwrap();
    let body = client.send(request).await.unwrap().into_body().bytes(BODY_BYTES).await.unwrap();
    assert_eq!(body.len(), BODY_BYTES);
}

async fn suspend(over_tcp: bool, in_body: bool) {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let (root, key) = (made.cert.pem(), made.signing_key.serialize_pem());
    let (waits, mut waiting) = mpsc::unbounded_channel();
    let service = tower::service_fn(move |_: Request<Body>| {
        let (go, stopped) = tokio::sync::oneshot::channel::<()>();
        waits.send(go).unwrap();
        async move {
            let rest = async {
                _ = stopped.await;
                Bytes::from(vec![0; BODY_BYTES])
            };
            Ok::<_, larkwire::Error>(Response::new(if in_body {
                let frame = async { Ok::<_, larkwire::Error>(Frame::data(rest.await)) };
                Body::new(StreamBody::new(futures_util::stream::once(frame)))
            } else {
                rest.await.into()
            }))
        }
    });
    let server = Server::builder(ServerTls::from_pem(root.as_bytes(), key.as_bytes()).unwrap());
    let server =
        server.workers(1).tcp(true).bind(([127, 0, 0, 1], 0).into()).unwrap().serve(service).unwrap();

    let settings = serde_json::to_string(&(server.local_addr().to_string(), root, over_tcp)).unwrap();
    let mut app = tokio::process::Command::new(std::env::current_exe().unwrap());
    let app =
        app.arg("suspension::").env(APP, settings).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let id = app.id().unwrap().to_string();
    let signal =
        |name| assert!(Command::new("sh").args(["-c", "kill $0 $1", name, &id]).status().unwrap().success());

    let go = tokio::time::timeout(LIMIT * 10, waiting.recv()).await.unwrap();
    sleep(Duration::from_millis(300)).await;
    signal("-STOP");
    drop(go);
    sleep(LIMIT + Duration::from_secs(3)).await;
    signal("-CONT");
    let output = app.wait_with_output().await.unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "over TCP: {over_tcp}, in its body: {in_body}\n{said}");
}
