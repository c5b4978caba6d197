use std::convert::Infallible;
use std::fs;
use std::net::SocketAddr;

use http::{Request, Response};
use larkwire::tls::ServerTls;
use larkwire::{Body, Server};
use larkwire_lab::backend::{RECEIVED, SHAREABLE};
use larkwire_lab::history::Fingerprint;
use larkwire_lab::report::Report;
use larkwire_lab::stage::Stage;
use serde_json::json;
use tokio::process::Command;

use crate::{ANY_PORT, SERVER_NAME, stage, text};

/// Writes a workload in which each of these phones sends one request at once, whose right body is its path.
fn write_workload(stage: &Stage, requests: impl IntoIterator<Item = (u32, &'static str, &'static str)>) {
    let line = |(phone, method, path): (u32, &str, &str)| {
        let headers = [
            ["x-a", "1"],
            ["cookie", "a=1"],
            ["x-b", "2"],
            ["x-a", "3"],
            ["cookie", "b=2"],
            ["authorization", "t"],
        ];
        let line = json!({"phone": phone, "at_ms": phone, "method": method, "path": path, "headers": headers,
            "request_bytes": if method == "POST" { 3000 } else { 0 }, "response_bytes": path.len(), "class": "other"});
        format!("{line}\n")
    };
    fs::write(stage.file("workload"), requests.into_iter().map(line).collect::<String>()).unwrap();
}

/// Replays that workload with at most 128 open files, and returns the exit code and the report.
async fn replay(stage: &Stage, server: SocketAddr, flags: &str) -> (Option<i32>, Report) {
    let script = format!(
        "ulimit -n 128 && exec \"$0\" fleet --edge {server} --ca cert.pem --server-name {SERVER_NAME} \
         --workload workload --cold --json {flags}"
    );
    let mut command = Command::new("sh");
    let output =
        command.args(["-c", &script, env!("CARGO_BIN_EXE_larkwire")]).current_dir(stage.file("")).output();
    let output = output.await.unwrap();
    let report =
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{}", text(&output.stderr)));
    (output.status.code(), report)
}

#[tokio::test]
async fn more_phones_than_open_files_leave_a_history_that_passes_every_rule() {
    let (_folder, stage) = stage();
    let mut command = stage.command(["backend", "--listen", ANY_PORT, "--history"]);
    let backend = stage.serve("backend", command.arg(stage.file("backend"))).await.unwrap();
    let mut command = stage.edge(ANY_PORT, backend.address(), stage.file("ledger"));
    let edge = stage.serve("edge", command.args(["--workers", "2"])).await.unwrap();
    write_workload(
        &stage,
        (0..400).map(|phone| (phone, ["GET", "HEAD", "DELETE", "POST"][phone as usize % 4], "/a?b=c")),
    );

    let (code, report) =
        replay(&stage, edge.address(), "--link clean --history phones --audit --client-keys").await;
    assert_eq!((code, report.requests, report.failed, report.wrong), (Some(0), 400, 0, 0), "{report}");
    assert!(report.other_ms.p50 >= 240.0, "the link's delay is missing: {report}");

    let check =
        stage.command(["check"]).args(["phones", "backend"].map(|name| stage.file(name))).output().await;
    let findings = text(&check.as_ref().unwrap().stdout);
    assert!(findings.contains("100 sent, 100 answered, 100 executed, 0 executed twice"), "{findings}");
    assert_eq!(findings.matches("\n  ok ").count(), 8, "{findings}");

    let mut again = stage.command(["check", "backend", "phones", "./backend"]);
    assert_eq!(text(&again.current_dir(stage.file("")).output().await.unwrap().stdout), findings);
}

#[tokio::test]
async fn an_edge_may_add_ids_and_join_traces_only_if_the_fleet_is_told_so() {
    let (_folder, stage) = stage();
    let mut command = stage.command(["backend", "--listen", ANY_PORT, "--history"]);
    let backend = stage.serve("backend", command.arg(stage.file("backend"))).await.unwrap();
    let collector = std::net::TcpListener::bind(ANY_PORT).unwrap();
    let settings = format!(
        "listen = '{ANY_PORT}'\ncert = 'cert.pem'\nkey = 'key.pem'\nledger = 'ledger.db'\nworkers = 1\n\
         send_request_id = true\notlp.endpoint = 'http://{}'\n[pool.api]\nbackends = ['http://{}']\n[[route]]",
        collector.local_addr().unwrap(),
        backend.address()
    );
    fs::write(stage.file("edge.toml"), settings).unwrap();
    let mut command = stage.command(["edge", "--config"]);
    command.arg(stage.file("edge.toml")).env_remove("LARKWIRE_LEDGER");
    let edge = stage.serve("edge", &mut command).await.unwrap();
    let own = [["x-request-id", "7"], ["traceparent", &format!("00-{:032x}-{:016x}-01", 1, 2)]];
    let line = |phone: usize| {
        let line = json!({"phone": phone, "at_ms": 0, "method": "POST", "path": format!("/{phone}"),
            "headers": own[..phone], "request_bytes": 9, "response_bytes": 2, "class": "other"});
        format!("{line}\n")
    };
    fs::write(stage.file("workload"), String::from_iter((0..3).map(line))).unwrap();

    let (code, report) = replay(&stage, edge.address(), "--edges-trace --history phones --client-keys").await;
    assert_eq!((code, report.requests, report.failed, report.wrong), (Some(0), 3, 0, 0), "{report}");
    let mut check = stage.command(["check", "phones", "backend"]);
    let check = check.current_dir(stage.file("")).output().await.unwrap();
    assert!(check.status.success(), "{}", text(&check.stdout));

    let (code, report) = replay(&stage, edge.address(), "").await;
    assert_eq!((code, report.wrong), (Some(1), 3), "{report}");
    assert!(report.notes.concat().contains("--edges-trace"), "{report}");
}

#[tokio::test]
async fn light_phones_wait_for_their_links_and_check_each_body() {
    async fn answer(request: Request<Body>) -> Result<Response<Body>, Infallible> {
        let response = match request.uri().path() {
            "/other" => Response::builder().body("/0ther".into()),
            "/refused" => Response::builder().status(404).body(Body::empty()),
            path => Response::builder().body(path.to_owned().into()),
        };
        Ok(response.unwrap())
    }
    let (_folder, stage) = stage();
    let tls = ServerTls::from_pem_files(stage.certificate(), stage.key()).unwrap();
    let listener = Server::builder(tls).workers(2).bind(ANY_PORT.parse().unwrap()).unwrap();
    let server = listener.serve(tower::service_fn(answer)).unwrap();
    let paths = ["/right", "/right", "/other", "/refused"];
    write_workload(&stage, (0..200).map(|phone| (phone, "GET", paths[phone as usize % 4])));

    let flags =
        "--light --link clean --loss-percent 3 --reorder-percent 10 --duplicate-percent 10 --threads 2";
    let (code, report) = replay(&stage, server.local_addr(), flags).await;
    let counts = (report.requests, report.failed, report.wrong, report.unfinished);
    assert_eq!((code, counts), (Some(1), (200, 50, 50, 0)), "{report}");
    assert_eq!(report.answers.iter().sum::<u64>(), 100, "{report}");
    // A handshake and a request take two round trips.
    assert!(report.other_ms.p50 >= 240.0, "the link's delay is missing: {report}");
}

#[tokio::test]
async fn any_server_will_do_and_each_wrong_answer_is_counted() {
    async fn answer(request: Request<Body>) -> Result<Response<Body>, Infallible> {
        let (mut head, response) = (request.into_parts().0, Response::builder());
        let path = head.uri.path().to_owned();
        head.headers.remove("x-b");
        let altered = Fingerprint::of(&head.method, &head.uri, &head.headers, b"");
        let response = match path.as_str() {
            "/short" => response.body("/sh".into()),
            "/long" => response.body("/long/".into()),
            "/other" => response.body("/0ther".into()),
            "/altered" => response.header(RECEIVED, altered.to_string()).body(path.into()),
            "/altered-tile" | "/cached" | "/cached-short" => {
                let tile = response.header(RECEIVED, altered.to_string()).header("cache-control", SHAREABLE);
                match path.as_str() {
                    "/altered-tile" => tile.body(path.into()),
                    _ => tile.header("age", 3).body("/cached".into()),
                }
            }
            "/cached-private" => {
                response.header(RECEIVED, altered.to_string()).header("age", 3).body(path.into())
            }
            "/refused" => response.status(404).body(Body::empty()),
            _ => response.body(path.into()),
        };
        Ok(response.unwrap())
    }
    let (_folder, stage) = stage();
    let tls = ServerTls::from_pem_files(stage.certificate(), stage.key()).unwrap();
    let listener = Server::builder(tls).workers(1).bind(ANY_PORT.parse().unwrap()).unwrap();
    let server = listener.serve(tower::service_fn(answer)).unwrap();
    let paths = ["/right", "/short", "/long", "/other", "/altered", "/refused"];
    let cached = ["/altered-tile", "/cached", "/cached-short", "/cached-private"];
    write_workload(&stage, paths.into_iter().chain(cached).map(|path| (0, "GET", path)));

    let (code, report) = replay(&stage, server.local_addr(), "").await;
    assert_eq!((code, report.requests, report.failed, report.wrong), (Some(1), 10, 1, 7), "{report}");
    assert_eq!(report.counters["answers_from_a_cache"], 2);
    assert!(report.link_bytes.up > 0 && report.link_bytes.down > 0);
}

#[tokio::test]
async fn each_stay_of_a_whole_trip_has_a_new_connection_and_its_history_passes() {
    let (_folder, stage) = stage();
    let read = |at_ms, start| {
        json!({"phone": 0, "at_ms": at_ms, "method": "GET", "path": "/me", "headers": [], "request_bytes": 0,
            "response_bytes": 2000, "class": "ride", "start": start, "no_length": true})
    };
    // It is cancelled before its answer can have crossed the link.
    let tile = json!({"phone": 0, "at_ms": 0, "method": "GET", "path": "/tile", "headers": [], "request_bytes": 0,
        "response_bytes": 900_000, "class": "tile", "cancel_after_ms": 600});
    let lines = [read(0, "launch"), tile, read(2500, "return"), read(5000, "restart")];
    fs::write(stage.file("workload"), lines.map(|line| format!("{line}\n")).concat()).unwrap();
    let mut command =
        stage.command(["backend", "--listen", ANY_PORT, "--history", "backend", "--workload", "workload"]);
    let backend = stage.serve("backend", command.current_dir(stage.file(""))).await.unwrap();
    let mut command = stage.edge(ANY_PORT, backend.address(), stage.file("ledger"));
    let edge = stage.serve("edge", command.args(["--workers", "1"])).await.unwrap();

    let (code, report) = replay(&stage, edge.address(), "--link clean --history phones").await;
    assert_eq!((code, report.requests, report.failed, report.cancelled), (Some(0), 4, 0, 1), "{report}");
    let trips = report.trips.as_ref().unwrap();
    let stays = [&trips.launch, &trips.return_, &trips.restart].map(|it| it.first_answer_ms.count);
    // On a machine so busy that a read outlasts the gap, the next stay rightly keeps its connection.
    assert_eq!(stays.iter().sum::<u64>() + trips.stays_on_an_old_connection, 3, "{report}");
    assert_eq!(stays.iter().sum::<u64>(), report.counters["connections"], "{report}");

    let check =
        stage.command(["check", "phones", "backend"]).current_dir(stage.file("")).output().await.unwrap();
    assert!(check.status.success(), "{}", text(&check.stdout));
}

#[tokio::test]
async fn a_phone_whose_first_network_has_faded_gets_its_answer_over_the_second() {
    let (_folder, stage) = stage();
    let backend =
        stage.serve("backend", &mut stage.command(["backend", "--listen", ANY_PORT])).await.unwrap();
    let mut command = stage.edge(ANY_PORT, backend.address(), stage.file("ledger"));
    let edge = stage.serve("edge", command.args(["--workers", "1"])).await.unwrap();
    write_workload(&stage, [(0, "GET", "/a")]);

    let (code, report) = replay(
        &stage,
        edge.address(),
        "--outage 0:900000 --second-link='--rtt-ms 20' --second-path handover",
    )
    .await;
    assert_eq!((code, report.failed, report.counters["handovers"]), (Some(0), 0, 1), "{report}");
    assert!(report.other_ms.max >= 3_000.0 && report.link_bytes.second > Some(0), "{report}");

    for choice in ["", "--second-path always"] {
        let flags = format!("--outage 0:900000 --second-link='--rtt-ms 20' {choice}");
        let (code, report) = replay(&stage, edge.address(), &flags).await;
        assert_eq!((code, report.failed, report.counters.get("handovers")), (Some(0), 0, None), "{report}");
        assert!(report.link_bytes.second > Some(0), "{report}");
    }
}
