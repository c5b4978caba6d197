//! What the two edges of a take-over serve from their caches.

use std::fs;
use std::time::Duration;

use http::Method;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::open_work::{SOON, begin_payment};
use super::site::{Http1, Site, fetch, request};

pub(super) async fn read(site: &Site, path: &str) -> String {
    fetch(&site.connect().await, request(Method::GET, path)).await
}

pub(super) async fn is_stored(site: &Site, path: &str) -> bool {
    read(site, path).await == read(site, path).await
}

pub(super) async fn until_stored(site: &Site, path: &str) {
    let wait = async {
        while !is_stored(site, path).await {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(SOON, wait).await.expect(path);
}

async fn purge(site: &Site, prefix: &str) {
    site.curl(&["-XPOST", &format!("http://{}/purge?prefix={prefix}", site.admin)]).await;
}

#[tokio::test]
async fn the_new_edge_has_the_routes_that_have_had_no_write_and_stores_no_other_until_the_writes_end() {
    let (site, mut first) = Site::new("").await;
    let map = async |style: &str| {
        let mut request = request(Method::GET, "/maps/1");
        request.headers_mut().insert("x-style", style.parse().unwrap());
        fetch(&site.connect().await, request).await
    };
    assert_eq!([map("day").await, map("night").await], ["1", "2"]);
    assert_eq!(site.connect().await.send(request(Method::PUT, "/maps/refused")).await.unwrap().status(), 405);
    assert_eq!(read(&site, "/tiles/held").await, "1");
    let (_connection, write) = site.hold(request(Method::PUT, "/tiles/held")).await;
    let mut download = site.connect().await.send(request(Method::GET, "/endless")).await.unwrap();

    let _second = site.take_over("second", "").await.unwrap();
    assert_eq!([map("night").await, map("day").await, map("dusk").await], ["2", "1", "3"]);
    assert_eq!([read(&site, "/tiles/held").await, read(&site, "/tiles/held").await], ["3", "4"]);
    sleep(Duration::from_secs(17)).await;
    assert!(!is_stored(&site, "/tiles/held").await);
    site.backend.release.cancel();
    assert_eq!(write.await.unwrap(), "2");
    until_stored(&site, "/tiles/held").await;
    assert!(first.status().unwrap().is_none());
    drop(std::mem::take(download.body_mut()));
}

#[tokio::test]
async fn the_old_edge_serves_nothing_from_its_cache_and_starts_no_write_where_the_new_one_stores() {
    let (site, _first) = Site::new("").await;
    assert_eq!(read(&site, "/maps/1").await, "1");
    fetch(&site.connect().await, request(Method::PUT, "/tiles/1")).await;
    let mut kept = Vec::new();
    for _ in 0..4 {
        kept.push(Http1::connect(&site).await);
    }
    let mut admin = BufReader::new(TcpStream::connect(site.admin).await.unwrap());
    admin.write_all(b"GET /health HTTP/1.1\r\nhost: a\r\n\r\n").await.unwrap();
    while (&mut admin).lines().next_line().await.unwrap().unwrap() != "alive" {}

    let _second = site.take_over("second", "").await.unwrap();
    assert!(kept[0].ask("GET /maps/1").await.ends_with("\r\n\r\n2"));
    assert!(kept[1].ask("PUT /maps/1").await.contains("larkwire-verdict: unavailable"));
    assert!(kept[2].ask("PUT /tiles/1").await.starts_with("HTTP/1.1 200"));
    assert_eq!(read(&site, "/maps/1").await, "1");
    admin.write_all(b"POST /purge?prefix=/ HTTP/1.1\r\nhost: a\r\n\r\n").await.unwrap();
    assert!(admin.lines().next_line().await.unwrap().unwrap().contains("200"));
    assert_eq!(read(&site, "/maps/1").await, "3");
    until_stored(&site, "/tiles/1").await;
    assert!(kept[3].ask("PUT /tiles/1").await.contains("larkwire-verdict: unavailable"));
}

#[tokio::test]
async fn what_is_purged_or_written_after_the_snapshot_is_not_served() {
    let (site, _first) = Site::new("").await;
    let _call = begin_payment(&site).await;
    let _second = site.take_over("second", "").await.unwrap();
    for path in ["/maps/kept", "/maps/purged", "/tiles/written"] {
        assert_eq!(read(&site, path).await, "1");
    }
    let (third, ()) = tokio::join!(site.take_over("third", ""), async {
        site.logged("second", "a take-over waits").await;
        purge(&site, "/maps/purged").await;
        fetch(&site.connect().await, request(Method::PUT, "/tiles/written")).await;
        site.backend.release.cancel();
    });
    let _third = third.unwrap();
    for (path, body) in [("/maps/kept", "1"), ("/maps/purged", "2"), ("/tiles/written", "3")] {
        assert_eq!(read(&site, path).await, body);
    }
}

#[tokio::test]
async fn a_write_at_the_old_edge_counts_on_a_route_that_only_the_new_one_caches() {
    for is_reloaded in [false, true] {
        let (site, mut first) = Site::new("").await;
        let mut command = site.command("second", "");
        let config = site.stage.file("second.toml");
        let cached = fs::read_to_string(&config).unwrap();
        fs::write(&config, cached.replace("cache = true", "")).unwrap();
        let second = site.stage.serve("second", command.arg("--take-over")).await.unwrap();
        first.wait().await.unwrap();
        let (_connection, write) = site.hold(request(Method::PUT, "/tiles/held")).await;
        if is_reloaded {
            fs::write(&config, cached).unwrap();
            second.signal(nix::sys::signal::Signal::SIGHUP).unwrap();
            site.logged("second", "reloaded").await;
            assert!(is_stored(&site, "/tiles/held").await);
        }
        let _third = site.take_over("third", "").await.unwrap();
        assert!(!is_stored(&site, "/tiles/held").await);
        site.backend.release.cancel();
        write.await.unwrap();
        until_stored(&site, "/tiles/held").await;
    }
}
