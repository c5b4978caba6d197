//! `larkwire edge --take-over` and `--reload`.

mod cache;
mod copies;
mod finishing;
mod hangs;
mod ledgers;
mod open_work;
mod reloads;
mod site;
mod supervised;
mod two_paths;

use std::cell::Cell;
use std::fs;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use http::Method;
use larkwire::Client;
use larkwire_lab::stage::Process;
use nix::sys::signal::Signal;
use nix::sys::socket::{self, AddressFamily, SockFlag, SockType, UnixAddr};
use tokio::time::{sleep, timeout};

use self::site::{Site, fetch, payment, request, until};
use crate::text;

/// Dials the edge as a new edge would, and says `hello`.
fn knock(site: &Site, hello: &[u8]) -> UnixStream {
    let line =
        socket::socket(AddressFamily::Unix, SockType::SeqPacket, SockFlag::SOCK_CLOEXEC, None).unwrap();
    let door = UnixAddr::new_abstract(format!("larkwire-edge/{}", site.address).as_bytes()).unwrap();
    socket::connect(std::os::fd::AsRawFd::as_raw_fd(&line), &door).unwrap();
    let mut line = UnixStream::from(line);
    line.write_all(hello).unwrap();
    line
}

fn next_note(mut line: &UnixStream) -> Vec<u8> {
    let mut note = vec![0; 4096];
    let length = line.read(&mut note).unwrap();
    note[..length].into()
}

/// New connections of both kinds, enough to reach every worker.
async fn assert_serves(site: &Site) {
    for _ in 0..12 {
        fetch(&site.connect().await, request(Method::POST, "/ride")).await;
    }
    site.curl(&["--http1.1", "-H", "connection: close", &format!("https://{}/[1-12]", site.address)]).await;
    assert_eq!(site.curl(&[&format!("http://{}/ready", site.admin)]).await, "ready\n");
}

#[tokio::test]
async fn an_edge_with_any_other_settings_lets_the_old_one_finish_its_payment() {
    let (site, mut edge) = Site::new("workers = 1").await;
    fs::write(site.stage.file("secret"), [7; 40]).unwrap();
    for (number, settings) in
        ["workers = 4", "workers = 2\nsecret_file = 'secret'", "workers = 3", "workers = 5"]
            .iter()
            .enumerate()
    {
        let path = format!("/slow/{number}");
        let (connection, answer) = site.hold(payment(&path)).await;
        let mut old = std::mem::replace(&mut edge, site.take_over("new", settings).await.unwrap());
        assert_eq!(edge.addresses(), [site.address, site.admin]);
        assert_serves(&site).await;
        connection.going_away().await;
        connection.rebind().unwrap();
        site.backend.go_on.notify_one();
        assert_eq!(answer.await.unwrap(), "1");
        assert_eq!(fetch(&site.connect().await, payment(&path)).await, "1");
        assert!(old.wait().await.unwrap().success());
    }
    assert_serves(&site).await;
    let metrics = site.curl(&[&format!("http://{}/metrics", site.admin)]).await;
    assert!(metrics.contains("larkwire_draining 0"), "{metrics}");
}

#[tokio::test]
async fn no_write_fails_or_runs_twice_on_any_protocol() {
    let (site, mut edge) = Site::new("").await;
    let is_over = Cell::new(false);
    let rounds: [Cell<usize>; 4] = Default::default();
    let phone = async {
        let root = fs::read(site.stage.root()).unwrap();
        let builder = Client::builder().edge(site.address).server_name("localhost").root_pem(root);
        let client = builder.tcp_fallback(false).build().unwrap();
        while !is_over.get() {
            let path = format!("/h3/{}", rounds[0].replace(rounds[0].get() + 1));
            let response = client.send(request(Method::POST, &path)).await.unwrap();
            assert_eq!(response.into_body().bytes(1024).await.unwrap(), "1");
            sleep(Duration::from_millis(2)).await;
        }
    };
    let curl = async |protocol: &str, rounds: &Cell<usize>| {
        while !is_over.get() {
            let url =
                format!("https://{}/{protocol}/{}/[1-10]", site.address, rounds.replace(rounds.get() + 1));
            assert_eq!(site.curl(&[protocol, "-d", "x", &url]).await, "1".repeat(10));
        }
    };
    let balancer = async {
        while !is_over.get() {
            site.curl(&[&format!("http://{}/ready", site.admin)]).await;
            rounds[3].update(|rounds| rounds + 1);
        }
    };
    let releases = async {
        for settings in ["workers = 3", "workers = 1", "workers = 2"] {
            let before = rounds.clone();
            until("traffic", || rounds.iter().zip(&before).all(|(now, then)| now.get() > then.get() + 1))
                .await;
            let new_edge = site.take_over("new", settings).await.unwrap();
            assert!(std::mem::replace(&mut edge, new_edge).wait().await.unwrap().success());
        }
        is_over.set(true);
    };
    tokio::join!(phone, curl("--http2", &rounds[1]), curl("--http1.1", &rounds[2]), balancer, releases);
}

#[tokio::test]
async fn an_edge_that_cannot_start_says_why_and_the_old_one_goes_on() {
    let (site, _edge) = Site::new("workers = 1").await;
    let phone = site.connect().await;
    let taken = std::net::TcpListener::bind(crate::ANY_PORT).unwrap();
    for (settings, cause) in [
        ("cert = 'missing.pem'", "missing.pem"),
        ("ledger = 'another.db'", "a payment could run on both"),
        (&format!("workers = 6\nadmin = '{}'", taken.local_addr().unwrap()), "admin address"),
        (&format!("ledger = 'postgres://ann@{}/ledger'", taken.local_addr().unwrap()), "this edge cannot"),
    ] {
        let error = site.take_over("new", settings).await.unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
        fetch(&phone, request(Method::POST, "/ride")).await;
        assert_serves(&site).await;
    }
}

#[tokio::test]
async fn a_new_edge_may_hang_up_after_any_note_and_one_of_another_version_is_told_so() {
    let (site, mut edge) = Site::new("").await;
    let phone = site.connect().await;
    let hello = |version| [0x0a, 7, 0x0a, 1, version, 0x10, 3, 0x20, 1];
    assert!(text(&next_note(&knock(&site, &hello(1)))).contains("by version 2, and the new one by [1]"));
    assert_eq!(next_note(&knock(&site, b"\xff"))[0], 0x1a, "a refusal");
    // The offer, four single sockets, three for UDP, two for TCP and two feeds.
    for notes in 0..=12 {
        let line = knock(&site, &hello(2));
        for number in 0..notes {
            assert_eq!(next_note(&line)[0], if number == 0 { 0x12 } else { 0x22 });
        }
        fetch(&phone, request(Method::POST, "/ride")).await;
    }
    assert_serves(&site).await;
    let _new_edge = site.take_over("new", "").await.unwrap();
    assert!(edge.wait().await.unwrap().success());
    assert_serves(&site).await;
}

/// Waits until someone has dialled the edge's door, whose name the kernel then lists twice.
async fn until_dialled(site: &Site) {
    let name = format!("@larkwire-edge/{}\n", site.address);
    let count = || String::from_utf8_lossy(&fs::read("/proc/net/unix").unwrap()).matches(&name).count();
    until("a call at the door", || count() > 1).await;
}

#[tokio::test]
async fn a_new_edge_goes_on_if_the_old_edge_dies_before_its_offer() {
    let (site, mut first) = Site::new("").await;
    first.signal(Signal::SIGSTOP).unwrap();
    let (second, ()) = tokio::join!(site.take_over("second", ""), async {
        until_dialled(&site).await;
        first.kill().await.unwrap();
    });
    let _second = second.unwrap();
    fetch(&site.connect().await, payment("/fares")).await;
}

#[tokio::test]
async fn a_new_edge_goes_on_if_the_old_edge_dies_before_it_yields() {
    let (site, mut first) = Site::new("").await;
    // With an empty pool, the new_edge holds the ports and does not say that it is ready.
    let mut command = site.command("second", "");
    let [config, backends] = ["second.toml", "backends.txt"].map(|name| site.stage.file(name));
    let settings = fs::read_to_string(&config).unwrap();
    let list = settings.lines().find(|line| line.starts_with("backends")).unwrap();
    fs::write(&config, settings.replace(list, "backends_file = 'backends.txt'")).unwrap();
    fs::write(&backends, "").unwrap();
    let (second, ()) = tokio::join!(site.stage.serve("second", command.arg("--take-over")), async {
        until_dialled(&site).await;
        assert_serves(&site).await;
        first.kill().await.unwrap();
        fs::write(&backends, list.split('\'').nth(1).unwrap()).unwrap();
    });
    let _second = second.unwrap();
    // Having started over, it has the empty pool until its next look at the file.
    let connection = site.connect().await;
    let staffed = async {
        while connection.send(request(Method::GET, "/")).await.unwrap().status() == 503 {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(Duration::from_secs(120), staffed).await.unwrap();
    fetch(&connection, payment("/fares")).await;
}

#[tokio::test]
async fn of_several_that_start_at_once_one_is_left() {
    let (site, first) = Site::new("").await;
    let new_edges = ["a", "b", "c"].map(|name| site.take_over(name, ""));
    let mut edges = futures_util::future::try_join_all(new_edges).await.unwrap();
    edges.push(first);
    while edges.len() > 1 {
        let waits = edges.iter_mut().map(|edge| Box::pin(edge.wait()));
        let (status, index, _) = futures_util::future::select_all(waits).await;
        assert!(status.unwrap().success());
        edges.remove(index);
    }
    assert_serves(&site).await;
}

#[tokio::test]
async fn stopping_the_new_edge_stops_the_old_one_gently_too() {
    let (site, mut first) = Site::new("").await;
    let (_connection, answer) = site.hold(payment("/held")).await;
    let mut second = site.take_over("second", "").await.unwrap();
    second.signal(Signal::SIGTERM).unwrap();
    site.logged("first", "draining").await;
    timeout(Duration::from_secs(2), second.wait()).await.expect_err("it waits for the old edge");
    site.backend.release.cancel();
    assert!(second.wait().await.unwrap().success());
    assert_eq!(answer.await.unwrap(), "1");
    assert!(first.wait().await.unwrap().success());
}

#[tokio::test]
async fn a_keyed_write_whose_client_has_left_clears_the_cache_when_it_has_run() {
    let (site, mut first) = Site::new("").await;
    let tile = async || fetch(&site.connect().await, request(Method::GET, "/tiles/held")).await;
    let (connection, write) = site.hold(payment("/tiles/held")).await;
    write.abort();
    _ = write.await;
    fetch(&connection, request(Method::GET, "/after-the-cancellation")).await;
    assert_eq!(tile().await, "2");
    let _second = site.take_over("second", "").await.unwrap();
    site.backend.release.cancel();
    assert!(first.wait().await.unwrap().success());
    assert_eq!(tile().await, "3");
}

#[tokio::test]
async fn a_reload_starts_a_new_edge_only_for_a_setting_that_needs_one() {
    let (site, mut first) = Site::new("").await;
    let mut edge = site.take_over("edge", "").await.unwrap();
    first.wait().await.unwrap();
    let reload = async |settings| {
        let mut command = site.command("edge", settings);
        command.arg("--reload").stdout(std::process::Stdio::piped()).stderr(std::process::Stdio::null());
        // An edge that it starts lives as long as this value, whose standard input it shares.
        let mut process = Process::start(&mut command).unwrap();
        let said = process.rest_of_output().await.unwrap();
        (process.wait().await.unwrap().success(), said, process)
    };
    let phone = site.connect().await;
    assert!(matches!(reload("access_log = true").await, (true, said, _) if said == "reloaded\n"));
    fetch(&phone, request(Method::GET, "/logged")).await;
    site.logged("edge", "/logged").await;
    assert!(!reload("workers = 0").await.0);
    assert!(!reload("ledger = 'another.db'").await.0);
    fetch(&phone, request(Method::GET, "/")).await;

    let (has_worked, said, _tether) = reload("workers = 3").await;
    assert!(has_worked && said.contains("has taken over"), "{said}");
    assert!(edge.wait().await.unwrap().success());
    assert_serves(&site).await;
}

#[tokio::test]
#[ignore = "needs root, to be another user"]
async fn another_user_gets_no_socket() {
    let (site, _edge) = Site::new("").await;
    let script = format!(
        "import socket\nline = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)\n\
         line.connect('\\0larkwire-edge/{}')\nprint(socket.recv_fds(line, 999, 1)[:2], line.recv(999))",
        site.address
    );
    let mut stranger = tokio::process::Command::new("/usr/bin/python3");
    let output = stranger.args(["-c", &script]).uid(65534).current_dir("/").output().await.unwrap();
    assert!(text(&output.stdout).ends_with("both edges must run as one user', []) b''\n"), "{output:?}");
    assert_serves(&site).await;
}
