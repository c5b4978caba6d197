//! `purge_list`, from a file and from a URL. Pauses and cuts are in the simulation.

use std::fs;

use larkwire_edge::{Config, Edge};

use crate::cache::{CACHED, PUBLIC, Rig, response, take_over};
use crate::support::{Mock, PREAMBLE, Site, config, folder, get, one_route};

fn settings(list: &str, backend: &Mock) -> String {
    format!("purge_list = '{list}'\n{}", one_route(&[&backend.url], CACHED))
}

/// It has read the list.
async fn with_file(text: &str, position: u64) -> Rig {
    let folder = folder();
    fs::write(folder.path().join("purges"), text).unwrap();
    let backend = Mock::start();
    let site = Site::start_in(folder, &settings("purges", &backend)).await;
    site.metric(&format!("larkwire_purge_list_position {position}")).await;
    Rig(site, backend)
}

async fn publish(site: &Site, text: &str, awaited: &str) {
    fs::write(site.folder.path().join("next"), text).unwrap();
    fs::rename(site.folder.path().join("next"), site.folder.path().join("purges")).unwrap();
    site.metric(&format!("larkwire_purge_list_{awaited}")).await;
}

async fn fill(rig: &mut Rig, targets: &[&str]) {
    for target in targets {
        rig.miss(target, &[], PUBLIC, "old").await;
    }
}

#[tokio::test]
async fn each_new_line_is_applied_once_and_a_line_that_was_missed_empties_the_cache() {
    let mut rig = with_file("1 /\n", 1).await;
    fill(&mut rig, &["/t/1", "/t/1/2", "/t/10", "/f/1", "https://other.test/f/1"]).await;
    publish(&rig.0, "1 /\n2 /t/1\n3 /f API.test\n", "position 3").await;
    fill(&mut rig, &["/t/1", "/t/1/2", "/f/1"]).await;
    publish(&rig.0, "3 /f api.test\n4 /none", "position 4").await;
    for kept in ["/t/1", "/t/10", "/f/1", "https://other.test/f/1"] {
        rig.hit(kept, &[]).await;
    }
    publish(&rig.0, "6 /none", "position 6").await;
    fill(&mut rig, &["/t/10", "https://other.test/f/1"]).await;
}

#[tokio::test]
async fn a_list_that_stays_empty_raises_the_alert_and_empties_the_cache_once() {
    let mut rig = with_file("1 /fonts\n", 1).await;
    fill(&mut rig, &["/t"]).await;
    publish(&rig.0, "# purges\n", "failing 1").await;
    fill(&mut rig, &["/t"]).await;
    publish(&rig.0, "2 /fonts\n", "failing 0").await;
    rig.hit("/t", &[]).await;
}

#[tokio::test]
async fn a_list_that_is_gone_or_bad_stops_no_hit_and_no_other_purge() {
    let mut rig = with_file("1 /\n", 1).await;
    fill(&mut rig, &["/a", "/b", "/c"]).await;
    fs::remove_file(rig.0.folder.path().join("purges")).unwrap();
    rig.0.metric("larkwire_purge_list_failing 1").await;
    rig.hit("/a", &[]).await;
    publish(&rig.0, "1 /\n", "failing 0").await;
    publish(&rig.0, "<html>Sign in</html>", "failing 1").await;
    publish(&rig.0, "1 /\n2 a\n3 /b\n", "position 3").await;
    rig.0.metric("larkwire_purge_list_failing 1").await;
    rig.hit("/a", &[]).await;
    fill(&mut rig, &["/b"]).await;
    publish(&rig.0, "1 /\n2 /a\n3 /b\n", "failing 0").await;
    fill(&mut rig, &["/a"]).await;
    rig.hit("/c", &[]).await;
}

#[tokio::test]
async fn a_list_that_is_short_for_one_reading_repeats_no_purge() {
    let mut lists = Mock::start();
    let backend = Mock::start();
    let mut rig = Rig(Site::start(&settings(&format!("{}/purges", lists.url), &backend)).await, backend);
    let (text, latest) = tokio::sync::watch::channel(("", "1 /\n2 /fonts\n".to_owned()));
    tokio::spawn(async move {
        let mut known = latest.borrow().1.clone();
        loop {
            let exchange = lists.next().await;
            let (short, whole) = latest.borrow().clone();
            let is_new = std::mem::replace(&mut known, whole.clone()) != whole;
            exchange.ok(if is_new { short } else { &whole }).await;
        }
    });
    rig.0.metric("larkwire_purge_list_position 2").await;
    fill(&mut rig, &["/t"]).await;
    for (number, short) in (3..).zip(["", "1 /\n", "1 /\n2 /"]) {
        text.send_modify(|text| *text = (short, format!("{}{number} /fonts\n", text.1)));
        rig.0.metric(&format!("larkwire_purge_list_position {number}")).await;
        rig.hit("/t", &[]).await;
    }
}

#[tokio::test]
async fn a_url_is_asked_whether_its_list_has_changed() {
    let mut lists = Mock::start();
    let backend = Mock::start();
    let site = Site::start(&settings(&format!("{}/purges?key=1", lists.url), &backend)).await;
    let mut rig = Rig(site, backend);
    let (text, latest) = tokio::sync::watch::channel("1 /");
    let (unchanged, mut was_unchanged) = tokio::sync::watch::channel(false);
    tokio::spawn(async move {
        loop {
            let exchange = lists.next().await;
            assert_eq!(exchange.lines()[0], "GET /purges?key=1 HTTP/1.1");
            let text = *latest.borrow();
            let tag = format!("\"{}\"", text.len());
            let reply = if exchange.lines().contains(&format!("if-none-match: {tag}")) {
                unchanged.send_replace(true);
                "HTTP/1.1 304 \r\n\r\n".into()
            } else {
                response(if text.is_empty() { 503 } else { 200 }, &format!("etag: {tag}"), text)
            };
            exchange.respond(reply).await;
        }
    });
    was_unchanged.wait_for(|it| *it).await.unwrap();
    rig.0.metric("larkwire_purge_list_position 1").await;
    fill(&mut rig, &["/a", "/b"]).await;
    text.send("").unwrap();
    rig.0.metric("larkwire_purge_list_failing 1").await;
    rig.hit("/a", &[]).await;
    text.send("1 /\n2 /a").unwrap();
    rig.0.metric("larkwire_purge_list_position 2").await;
    fill(&mut rig, &["/a"]).await;
    rig.hit("/b", &[]).await;
}

#[tokio::test]
async fn a_new_edge_keeps_the_old_ones_cache_but_for_what_the_list_has_gained() {
    let mut rig = with_file("1 /\n", 1).await;
    fill(&mut rig, &["/a", "/b"]).await;
    let folder = rig.0.folder.path().to_owned();
    // The old edge never sees this list.
    fs::write(folder.join("longer"), "1 /\n2 /a\n").unwrap();
    let _old = take_over(&mut rig.0, &settings("longer", &rig.1)).await;
    rig.0.metric("larkwire_purge_list_position 2").await;
    rig.hit("/b", &[]).await;
    assert_eq!(rig.forward(get("/a"), &response(200, PUBLIC, "new")).await.0.body, "new");
}

#[tokio::test]
async fn a_check_names_what_is_wrong_with_the_list() {
    let folder = folder();
    let backend = Mock::start();
    let check =
        |list| Edge::check(&config(folder.path(), &settings(list, &backend))).unwrap_err().to_string();
    assert!(check("purges").contains("purges: No such file"));
    fs::write(folder.path().join("purges"), "1 /a\n\n2 /b/*\n").unwrap();
    assert!(check("purges").contains("purges: line 3: a prefix begins with `/` and has no wildcard"));
    let text = format!("{PREAMBLE}{}", settings("s3://bucket/purges", &backend));
    let error = Config::parse(&text, folder.path()).err().unwrap().to_string();
    assert!(error.contains("line 6: `purge_list`: write a URL"), "{error}");
}
