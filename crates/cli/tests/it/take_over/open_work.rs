//! A take-over that meets a second event while the old edge still has work.

use std::fs;
use std::time::Duration;

use http::Method;
use larkwire_lab::stage::Process;
use nix::sys::signal::Signal;
use tokio::time::{sleep, timeout};

use super::assert_serves;
use super::site::{Site, fetch, payment, request, until};

pub(super) const SOON: Duration = Duration::from_secs(40);

/// The ledger commits nothing until this is dropped.
pub(super) fn stall_ledger(site: &Site) -> rusqlite::Connection {
    let lock = rusqlite::Connection::open(site.stage.file("ledger.db")).unwrap();
    lock.execute_batch("BEGIN IMMEDIATE").unwrap();
    lock
}

/// Starts a payment that the backend holds. The task ends when that is answered or cut.
pub(super) async fn begin_payment(site: &Site) -> tokio::task::JoinHandle<Option<u16>> {
    let connection = site.connect().await;
    let call =
        tokio::spawn(async move { Some(connection.send(payment("/held")).await.ok()?.status().as_u16()) });
    until("the payment", || site.backend.count("/held") > 0).await;
    call
}

async fn edge_with_an_unstored_response() -> (Site, Process, rusqlite::Connection) {
    let (site, edge) = Site::new("").await;
    let call = begin_payment(&site).await;
    let stall = stall_ledger(&site);
    site.backend.release.cancel();
    assert_eq!(call.await.unwrap(), Some(409));
    (site, edge, stall)
}

#[tokio::test]
async fn a_response_that_is_given_up_is_logged_with_its_key() {
    let (site, mut edge, _stall) = edge_with_an_unstored_response().await;
    edge.signal(Signal::SIGTERM).unwrap();
    site.logged("first", "draining").await;
    assert!(!edge.terminate().await.unwrap().success());
    let log = fs::read_to_string(site.stage.file("first.log")).unwrap();
    assert!(log.lines().any(|line| line.contains("in doubt") && line.contains("the-key-of-/held")), "{log}");
}

#[tokio::test]
async fn a_drain_waits_to_take_back_a_claim_that_never_ran() {
    let (site, mut edge) = Site::new("").await;
    let stall = stall_ledger(&site);
    assert_eq!(site.connect().await.send(payment("/fare")).await.unwrap().status(), 503);
    edge.signal(Signal::SIGTERM).unwrap();
    timeout(Duration::from_secs(20), edge.wait()).await.expect_err("it stays");
    drop(stall);
    assert!(edge.wait().await.unwrap().success());
    let _edge = site.take_over("second", "").await.unwrap();
    assert_eq!(fetch(&site.connect().await, payment("/fare")).await, "1");
}

#[tokio::test]
async fn tcp_can_be_turned_off_and_on_while_the_old_edge_lives() {
    let (site, _first) = Site::new("").await;
    let (_connection, held) = site.hold(request(Method::GET, "/slow")).await;
    let _second = site.take_over("second", "tcp = false").await.unwrap();
    until("the port's close", || std::net::TcpListener::bind(site.address).is_ok()).await;
    site.backend.go_on.notify_one();
    held.await.unwrap();
    let _held = site.hold(request(Method::GET, "/held")).await;
    let _third = site.take_over("third", "").await.unwrap();
    assert_serves(&site).await;
}

#[tokio::test]
async fn the_admin_address_can_be_widened_and_narrowed_on_its_port() {
    let (site, mut first) = Site::new("").await;
    let _held = site.hold(request(Method::GET, "/held")).await;
    let port = site.admin.port();
    let ask = async |host| site.curl(&["-m", "40", &format!("http://{host}:{port}/ready")]).await;
    let mut second = site.take_over("second", &format!("admin = '0.0.0.0:{port}'")).await.unwrap();
    assert_eq!([ask("127.0.0.1").await, ask("127.0.0.2").await], ["ready\n"; 2]);
    let unrelated = format!("listen = '{}'\nadmin = '0.0.0.0:{port}'", crate::ANY_PORT);
    let error = site.take_over("unrelated", &unrelated).await.unwrap_err().to_string();
    assert!(error.contains("admin address"), "{error}");

    site.backend.release.cancel();
    first.wait().await.unwrap();
    let _third = site.take_over("third", &format!("admin = '{}'", site.admin)).await.unwrap();
    second.wait().await.unwrap();
    assert_eq!(ask("127.0.0.1").await, "ready\n");
    std::net::TcpStream::connect(("127.0.0.2", port)).unwrap_err();
}

#[tokio::test]
#[ignore = "needs root, to give the edge its own /etc/hosts"]
async fn the_directory_keeps_names_that_have_stopped_resolving() {
    let (site, _first) = Site::new("").await;
    let hosts = site.stage.file("hosts");
    fs::write(&hosts, "127.0.1.1 edge-1.test\n127.0.1.2 edge-2.test\n").unwrap();
    fs::write(site.stage.file("nsswitch.conf"), "hosts: files\n").unwrap();
    fs::write(site.stage.file("edges.txt"), "edge-1.test paris\nedge-2.test paris\n").unwrap();
    let take_over = async |name| {
        let edge = site.command(name, "directory = 'edges.txt'\nlisted_as = 'edge-1.test'");
        let edge = edge.as_std();
        let script =
            "for f in hosts nsswitch.conf; do mount --bind $f /etc/$f || exit; done; exec \"$@\" --take-over";
        let mut command = tokio::process::Command::new("unshare");
        command.args(["--mount", "sh", "-c", script, "sh"]).arg(edge.get_program()).args(edge.get_args());
        command.envs(edge.get_envs().filter_map(|(name, value)| Some((name, value?))));
        command.env_remove("RUST_LOG").env_remove("LARKWIRE_LEDGER");
        site.stage.serve(name, command.current_dir(hosts.parent().unwrap()).kill_on_drop(true)).await.unwrap()
    };
    let is_whole = async || {
        site.curl(&[&format!("http://{}/metrics", site.admin)])
            .await
            .contains("\nlarkwire_directory_addresses 2\n")
    };
    let second = take_over("second").await;
    timeout(SOON, async { while !is_whole().await {} }).await.unwrap();
    fs::write(&hosts, "").unwrap();
    second.signal(Signal::SIGHUP).unwrap();
    site.logged("second", "cannot look up").await;
    sleep(Duration::from_secs(1)).await;
    assert!(is_whole().await, "after a reload");
    let _third = take_over("third").await;
    site.logged("third", "cannot look up").await;
    assert!(is_whole().await, "after a take-over");
}

#[tokio::test]
async fn requests_that_the_edge_cuts_are_not_blamed_on_their_clients() {
    for is_replaced in [false, true] {
        let (site, mut first) = Site::new("access_log = true\ndrain_timeout = '1s'").await;
        let connection = site.connect().await;
        tokio::spawn(async move { connection.send(request(Method::GET, "/held")).await.is_ok() });
        let _curls = ["--http1.1", "--http2"].map(|protocol| {
            let mut curl = tokio::process::Command::new("curl");
            curl.args([protocol, "--silent", "--noproxy", "*", "--cacert"]).arg(site.stage.root());
            curl.arg(format!("https://{}/held", site.address)).kill_on_drop(true).spawn().unwrap()
        });
        until("the requests", || site.backend.count("/held") == 3).await;
        let mut later = Vec::new();
        if is_replaced {
            later.push(site.take_over("second", "").await.unwrap());
            later.push(site.take_over("third", "").await.unwrap());
        } else {
            first.signal(Signal::SIGTERM).unwrap();
        }
        first.wait().await.unwrap();
        let log = fs::read_to_string(site.stage.file("first.log")).unwrap();
        assert_eq!(log.matches("end=\"closed\"").count(), 3, "{log}");
        assert!(log.contains("open requests are cut"), "{log}");
    }
}

#[tokio::test]
async fn the_narrow_admin_address_answers_after_the_edge_that_widened_it_has_gone() {
    let (site, _first) = Site::new("drain_timeout = '1s'").await;
    site.hold(request(Method::POST, "/held")).await.1.abort();
    let wide = format!("admin = '0.0.0.0:{}'", site.admin.port());
    let mut second = site.take_over("second", &wide).await.unwrap();
    let _third = site.take_over("third", &wide).await.unwrap();
    second.wait().await.unwrap();
    let url = format!("http://{}/ready", site.admin);
    timeout(Duration::from_secs(10), site.curl(&[&url])).await.unwrap();
}

#[tokio::test]
#[should_panic(expected = "known bug F1221")]
async fn an_edge_whose_doors_name_was_taken_can_be_taken_over() {
    use nix::sys::socket::{AddressFamily, SockFlag, SockType, UnixAddr, bind, socket};
    let (site, mut first) = Site::new("").await;
    first.terminate().await.unwrap();
    let holder = socket(AddressFamily::Unix, SockType::SeqPacket, SockFlag::SOCK_CLOEXEC, None).unwrap();
    let name = UnixAddr::new_abstract(format!("larkwire-edge/{}", site.address).as_bytes()).unwrap();
    bind(std::os::fd::AsRawFd::as_raw_fd(&holder), &name).unwrap();
    let _second = site.take_over("second", "").await.unwrap();
    site.take_over("third", "").await.expect("known bug F1221");
}

#[tokio::test]
#[should_panic(expected = "known bug F1586")]
async fn a_rate_limit_outlasts_a_take_over() {
    let limited = "[[route]]\npath = '/login'\nrate_limit = { requests = 1, per = '1h', by = 'address' }";
    let (site, mut first) = Site::new("").await;
    let serve = async |name| {
        let mut command = site.command(name, "");
        let file = site.stage.file(format!("{name}.toml"));
        fs::write(&file, format!("{}\n{limited}", fs::read_to_string(&file).unwrap())).unwrap();
        site.stage.serve(name, command.arg("--take-over")).await.unwrap()
    };
    let log_in = async || site.connect().await.send(request(Method::POST, "/login")).await.unwrap().status();
    let mut second = serve("second").await;
    first.wait().await.unwrap();
    assert_eq!(log_in().await, 200);
    assert_eq!(log_in().await, 429);
    let _third = serve("third").await;
    second.wait().await.unwrap();
    assert_eq!(log_in().await, 429, "known bug F1586");
}
