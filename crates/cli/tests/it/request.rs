use std::net::{SocketAddr, UdpSocket};
use std::os::unix::fs::{MetadataExt, PermissionsExt};

use http::{Request, Response};
use larkwire::payment::{self, LedgerId, Stamp, Verdict};
use larkwire::tls::ServerTls;
use larkwire::{Body, Server};
use larkwire_lab::stage::Stage;
use tokio::net::TcpListener;

use crate::{ANY_PORT, SERVER_NAME, stage, text};

/// Returns the exit code, standard output and standard error.
async fn request(stage: &Stage, edge: SocketAddr, path: &str, args: &[&str]) -> (i32, String, String) {
    let mut command =
        stage.command(["request", &format!("https://{edge}{path}"), "--server-name", SERVER_NAME]);
    let output = command.arg("--ca").arg(stage.certificate()).args(args).output().await.unwrap();
    (output.status.code().unwrap(), text(&output.stdout).into(), text(&output.stderr).into())
}

#[tokio::test]
async fn any_response_exits_with_0_and_a_stored_payment_runs_once() {
    let (_folder, stage) = stage();
    let backend =
        stage.serve("backend", &mut stage.command(["backend", "--listen", ANY_PORT])).await.unwrap();
    let mut edge = stage.edge(ANY_PORT, backend.address(), stage.file("ledger"));
    let edge = stage.serve("edge", &mut edge).await.unwrap();
    let request = async |path, args: &[&str]| request(&stage, edge.address(), path, args).await;

    let (code, out, _) = request("/bytes/12", &["-i", "--http3-only", "-H", "Accept: */*"]).await;
    assert!(code == 0 && out.starts_with("HTTP/3 200\r\n") && out.ends_with("\r\n\r\n/bytes/12/by"), "{out}");
    let (code, out, _) = request("/bytes/12", &["-sI"]).await;
    assert!(code == 0 && out.contains(" 200\r\n") && out.ends_with("\r\n\r\n"), "{out}");
    let (code, out, _) = request("/pay", &["-i", "-X", "POST", "-H", "idempotency-key: short"]).await;
    assert!(code == 0 && out.contains(" 400\r\n"), "{out}");

    let handle = stage.file("handle");
    let pay = ["-i", "-d", "12.50", "--handle", handle.to_str().unwrap()];
    assert!(!request("/pay", &pay).await.1.contains("replayed"));
    assert_eq!(handle.metadata().unwrap().permissions().mode() & 0o077, 0);
    assert!(request("/pay", &pay).await.1.contains("larkwire-verdict: replayed"));
    assert_eq!(request("/pay", &["--status", pay[3], pay[4]]).await.1, "/pay");
    assert!(request("/_backend/executions", &[]).await.1.ends_with("\":1}"));

    let another = [&pay[..], &["-H", "idempotency-key: the-rent-for-february"]].concat();
    let (code, out, error) = request("/pay", &another).await;
    assert!(code == 4 && out.is_empty() && error.contains("needs a new handle"), "{error}");

    std::fs::write(&handle, "").unwrap();
    let (code, _, error) = request("/pay", &pay).await;
    assert!(code == 1 && error.contains("not a valid payment handle"), "{error}");
}

#[tokio::test]
async fn a_server_that_never_answers_exits_with_3() {
    let (_folder, stage) = stage();
    let silent = UdpSocket::bind(ANY_PORT).unwrap();
    let args = ["-d", "12.50", "--timeout", "0.5", "--http3-only"];
    let (code, _, error) = request(&stage, silent.local_addr().unwrap(), "/pay", &args).await;
    assert!(code == 3 && error.contains("not processed"), "{error}");
}

#[tokio::test]
async fn a_backend_that_dies_holding_a_payment_exits_with_4() {
    // An edge for each, since one that has seen this backend fail its probe sends it no payment.
    for (flags, has_key) in [(&["-d", "12.50"][..], false), (&["-d", "12.50", "--keyed"], true)] {
        let (_folder, stage) = stage();
        let backend = TcpListener::bind(ANY_PORT).await.unwrap();
        let mut edge = stage.edge(ANY_PORT, backend.local_addr().unwrap(), stage.file("ledger"));
        let edge = stage.serve("edge", &mut edge).await.unwrap();
        tokio::spawn(async move {
            while let Ok((stream, _)) = backend.accept().await {
                tokio::spawn(async move { stream.peek(&mut [0]).await });
            }
        });
        let (code, _, error) = request(&stage, edge.address(), "/pay", flags).await;
        assert!(code == 4 && error.contains("outcome unknown"), "{error}");
        assert_eq!(error.contains("idempotency key"), has_key, "{error}");
    }
}

/// A server that announces a ledger.
fn serve(stage: &Stage, answer: fn(Request<Body>) -> http::Result<Response<Body>>) -> Server {
    let stamp = Stamp { ledger: LedgerId::new(7).unwrap(), time: 1 };
    let service = tower::service_fn(move |request: Request<Body>| {
        std::future::ready(match request.headers().contains_key(payment::QUERY) {
            true => Response::builder().status(204).header(payment::STAMP, stamp).body(Body::empty()),
            false => answer(request),
        })
    });
    let server = Server::builder(ServerTls::from_pem_files(stage.certificate(), stage.key()).unwrap());
    let server = server.workers(1).extra_settings(Stamp::to_settings(Some(stamp)));
    server.bind(ANY_PORT.parse().unwrap()).unwrap().serve(service).unwrap()
}

#[tokio::test]
async fn the_stored_handle_follows_a_redirect_that_has_freed_its_key() {
    let (_folder, stage) = stage();
    let server = serve(&stage, |request| match request.uri().host() {
        Some("new.test") => {
            Response::builder().status(303).header("location", "/receipt").body("paid".into())
        }
        _ => Response::builder()
            .status(308)
            .header(payment::VERDICT, Verdict::Invalid)
            .header("location", request.headers()["x-location"].clone())
            .body(Body::empty()),
    });
    let file = stage.file("handle");
    for location in ["https://new.test/pay", "//new.test/pay", "https://new.test:8443/a b"] {
        let pay = async |url| {
            let mut command = stage.command(["request", url, "-d", "12.50", "--server-name", SERVER_NAME]);
            command.arg("--edge").arg(server.local_addr().to_string()).arg("--ca").arg(stage.certificate());
            command.args(["--edge-host", "old.test,new.test", "-H", &format!("x-location: {location}")]);
            let output = command.arg("--handle").arg(&file).output().await.unwrap();
            assert!(output.status.success(), "{location}: {output:?}");
            output.stdout
        };
        assert_eq!(pay("https://old.test/pay").await, b"");
        let stored = file.metadata().unwrap();
        assert_eq!(stored.mode() & 0o077, 0);
        assert_eq!(pay("https://new.test/pay").await, b"paid");
        assert_eq!(file.metadata().unwrap().ino(), stored.ino(), "an unchanged handle was stored again");
        std::fs::remove_file(&file).unwrap();
    }
}

#[tokio::test]
async fn a_closed_output_is_no_success_while_it_can_cut_an_upload() {
    let (_folder, stage) = stage();
    let server = serve(&stage, |request| match request.uri().path() {
        "/sized" => Response::builder().body("accepted".into()),
        _ => {
            let ticks = std::iter::repeat_with(|| http_body::Frame::data(bytes::Bytes::from("tick\n")));
            let ticks = futures_util::stream::iter(ticks.map(Ok::<_, std::convert::Infallible>));
            Response::builder().status(202).body(Body::new(http_body_util::StreamBody::new(ticks)))
        }
    });
    let streamed = ["-d", "12.50", "-H", "larkwire-stream: ?1"];
    for (path, body, code) in [
        ("endless", &streamed[..], 4),
        ("sized", &streamed, 0),
        ("sized", &["-d", "12.50"], 0),
        ("endless", &[], 0),
    ] {
        let url = format!("https://{}/{path}", server.local_addr());
        let mut command = stage.command(["request", &url, "--server-name", SERVER_NAME]);
        command.arg("--ca").arg(stage.certificate()).args(body).stdout(std::io::pipe().unwrap().1);
        assert_eq!(command.status().await.unwrap().code(), Some(code), "{path} {body:?}");
    }
}

#[tokio::test]
async fn no_indexing_has_every_field_come_never_indexed() {
    let (_folder, stage) = stage();
    let tls = ServerTls::from_pem_files(stage.certificate(), stage.key()).unwrap();
    let service = tower::service_fn(async |request: Request<Body>| {
        let larkwire::HeaderList(fields) = request.extensions().get().unwrap();
        let is_spelled = fields.iter().all(|field| field.sensitivity == larkwire::Sensitivity::NeverIndex);
        Ok::<_, std::convert::Infallible>(Response::new(Body::from(is_spelled.to_string())))
    });
    let server =
        Server::builder(tls).workers(1).bind(ANY_PORT.parse().unwrap()).unwrap().serve(service).unwrap();
    for (flag, printed) in [("--silent", "false"), ("--no-indexing", "true")] {
        let args = ["--http3-only", "-H", "x-shop: 7", flag];
        assert_eq!(request(&stage, server.local_addr(), "/links/7", &args).await.1, printed);
    }
}

#[tokio::test]
async fn a_record_is_printed_whether_or_not_the_request_succeeds() {
    let (_folder, stage) = stage();
    let backend =
        stage.serve("backend", &mut stage.command(["backend", "--listen", ANY_PORT])).await.unwrap();
    let mut edge = stage.edge(ANY_PORT, backend.address(), stage.file("ledger"));
    let edge = stage.serve("edge", &mut edge).await.unwrap();
    let record = |error: &str| error.lines().next().unwrap().parse::<serde_json::Value>().unwrap();

    std::fs::write(stage.file("video"), vec![7; 1_000_000]).unwrap();
    let data = format!("@{}", stage.file("video").display());
    let (code, _, error) =
        request(&stage, edge.address(), "/videos", &["-d", &data, "--record", "--tcp-only"]).await;
    let sent = record(&error);
    assert!(code == 0 && sent["ending"] == "complete" && sent["request_body_bytes"] == 1_000_000, "{error}");
    assert_eq!(sent["attempts"][0]["protocol"], "HTTP/2");
    assert_eq!(sent["attempts"][0]["edge"], edge.address().to_string());

    let silent = UdpSocket::bind(ANY_PORT).unwrap();
    let args = ["--timeout", "0.5", "--http3-only", "--record"];
    let (code, _, error) = request(&stage, silent.local_addr().unwrap(), "/", &args).await;
    assert!(code == 3 && record(&error)["ending"] == "not_processed", "{error}");
}
