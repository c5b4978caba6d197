use std::net::SocketAddr;

use bytes::Bytes;
use http::{Request, Response, Version};
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use larkwire_lab::backend::{EXECUTIONS_PATH, RECEIVED};
use larkwire_lab::history::Fingerprint;

use crate::{ANY_PORT, stage, text};

fn payment(backend: SocketAddr) -> Request<Bytes> {
    let request = Request::post(format!("http://{backend}/bytes/12")).header("idempotency-key", "the-key");
    request.body("amount=12".into()).unwrap()
}

async fn send(request: Request<Bytes>, version: Version) -> Response<Bytes> {
    let client = Client::builder(TokioExecutor::new()).http2_only(version == Version::HTTP_2).build_http();
    let (head, body) = client.request(request.map(Full::new)).await.unwrap().into_parts();
    Response::from_parts(head, body.collect().await.unwrap().to_bytes())
}

#[tokio::test]
async fn it_answers_alike_in_both_versions_of_http_and_records_every_execution() {
    let (_folder, stage) = stage();
    let mut command = stage.command(["backend", "--listen", ANY_PORT, "--history"]);
    let process = stage.serve("backend", command.arg(stage.file("history"))).await.unwrap();
    let (backend, sent) = (process.address(), payment(process.address()));
    let fingerprint = Fingerprint::of(sent.method(), sent.uri(), sent.headers(), sent.body());

    for version in [Version::HTTP_11, Version::HTTP_2] {
        let response = send(payment(backend), version).await;
        assert_eq!((response.version(), text(response.body())), (version, "/bytes/12/by"));
        assert_eq!(response.headers()[RECEIVED], fingerprint.to_string());
    }

    let query = Request::get(format!("http://{backend}{EXECUTIONS_PATH}")).body(Bytes::new()).unwrap();
    assert_eq!(send(query, Version::HTTP_11).await.body(), r#"{"the-key":2}"#);
    let check = stage.command(["check"]).arg(stage.file("history")).output().await.unwrap();
    assert_eq!(check.status.code(), Some(1));
    assert!(text(&check.stdout).contains("BROKEN     no key was executed twice"), "{check:?}");
}

#[tokio::test]
async fn only_tiles_are_shareable_and_some_responses_state_no_length() {
    let (_folder, stage) = stage();
    let backend =
        stage.serve("backend", &mut stage.command(["backend", "--listen", ANY_PORT])).await.unwrap();
    let for_an_hour = Some("public, max-age=3600");
    for (path, marks, has_length) in [
        ("/tiles/v3/16/1/2.mvt", for_an_hour, true),
        ("/map/v4/16/1/2.mvt", for_an_hour, true),
        ("/v3/quotes/1", None, true),
        ("/v3/cars/1", None, false),
    ] {
        for version in [Version::HTTP_11, Version::HTTP_2] {
            let request = Request::get(format!("http://{}{path}", backend.address())).body(Bytes::new());
            let response = send(request.unwrap(), version).await;
            let header = |name| response.headers().get(name).map(|value| value.to_str().unwrap());
            assert_eq!(
                (header("cache-control"), header("content-length").is_some()),
                (marks, has_length),
                "{path}"
            );
            assert!(response.body().starts_with(path.as_bytes()));
        }
    }
}
