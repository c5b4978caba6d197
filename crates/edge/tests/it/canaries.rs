//! Routes that share their requests out among pools.

use larkwire::payment::Verdict::Unknown;
use larkwire_edge::Config;

use crate::discovery::saying;
use crate::support::{Mock, PREAMBLE, Site, config, folder, get, payment, with};

fn settings(stable: &str, next: &[&str], route: &str, canary: &str) -> String {
    format!(
        "[pool.stable]\nbackends = ['{stable}']\n[pool.next]\nbackends = {next:?}\n\
         [[route]]\npool = 'stable'\n{route}\n[[route.canary]]\npool = 'next'\n{canary}"
    )
}

fn reload(site: &Site, settings: &str) {
    site.edge.reload(&config(site.folder.path(), settings)).unwrap();
}

#[tokio::test]
async fn a_canary_gets_its_percentage() {
    let (stable, next) = (saying("stable"), saying("next"));
    let at = |percent| settings(&stable.url, &[&next.url], "", &format!("percent = {percent}"));
    let site = Site::start(&at("0")).await;
    for (percent, expected) in [("0", 0..=0), ("2.5", 3..=7), ("50", 97..=103), ("100", 200..=200)] {
        reload(&site, &at(percent));
        let before = next.requests();
        for _ in 0..200 {
            site.ask(get("/")).await;
        }
        assert!(expected.contains(&(next.requests() - before)), "{percent}: {}", next.requests() - before);
    }
}

#[tokio::test]
async fn a_user_stays_with_a_canary_that_grows() {
    let (stable, next) = (saying("stable"), saying("next"));
    let at =
        |percent| settings(&stable.url, &[&next.url], "split_by = 'x-user'", &format!("percent = {percent}"));
    let site = Site::start(&at(0)).await;
    let mut moved = Vec::new();
    for percent in [20, 50, 80] {
        reload(&site, &at(percent));
        let before = std::mem::take(&mut moved);
        for user in 0..50 {
            let answer = site.ask(with(get("/"), &[("x-user", &user.to_string())])).await;
            moved.extend((answer.body == "next").then_some(user));
        }
        assert!(before.len() < moved.len() && before.iter().all(|user| moved.contains(user)));
    }
}

#[tokio::test]
async fn a_header_chooses_a_canary_even_an_empty_one_which_gets_no_other_requests() {
    let stable = saying("stable");
    let site =
        Site::start(&settings(&stable.url, &[], "", "percent = 100\nheader = 'X-Build'\nvalue = 'beta'"))
            .await;
    assert_eq!(site.ask(with(get("/"), &[("x-build", "store")])).await.body, "stable");
    assert!(site.ask(with(get("/"), &[("x-build", "beta")])).await.body.starts_with("no_backends"));
    let over_tcp = site.send_http1("GET / HTTP/1.1\r\nhost: a\r\nX-Build: beta\r\nconnection: close\r\n\r\n");
    assert!(over_tcp.await.unwrap().contains("no_backends"));
}

#[tokio::test]
async fn a_payments_retry_does_not_run_at_the_other_pool() {
    for is_answered in [true, false] {
        let (stable, mut next) = (saying("again"), Mock::start());
        let url = next.url.clone();
        let at = |percent| settings(&stable.url, &[&url], "", &format!("percent = {percent}"));
        let site = Site::start(&at(100)).await;
        let (first, exchange) = (site.send(payment()), next.next().await);
        if is_answered {
            drop(exchange.ok("paid").await)
        } else {
            exchange.reset()
        }
        first.await.unwrap();
        reload(&site, &at(0));
        let retry = site.ask(payment()).await;
        assert!(if is_answered { retry.body == "paid" } else { retry.gist() == (502, Some(Unknown)) });
        assert_eq!(stable.requests(), 0);
    }
}

#[tokio::test]
async fn payments_that_may_be_sent_again_reach_only_a_canary_that_shares_their_keys() {
    let (stable, next) = (saying("stable"), saying("next"));
    let stating = |more| {
        let canary = format!("percent = 100\nheader = 'x-beta'\n{more}");
        settings(&stable.url, &[&next.url], "backend_deduplicates = true", &canary)
    };
    let unstated = Config::parse(&format!("{PREAMBLE}{}", stating("")), folder().path());
    assert!(unstated.err().unwrap().to_string().contains("`shares_keys = true`"));
    for (statement, pool) in [("shares_keys = false", "stable"), ("shares_keys = true", "next")] {
        let site = Site::start(&stating(statement)).await;
        assert_eq!(site.ask(with(payment(), &[("x-beta", "1")])).await.body, pool);
        assert_eq!(site.ask(get("/")).await.body, "next");
    }
}

#[test]
fn a_canary_that_makes_no_sense_is_refused() {
    for (canary, expected) in [
        ("", "a `percent`, a `header` or both"),
        ("percent = -1", "from 0 to 100"),
        ("percent = nan", "from 0 to 100"),
        ("percent = 60\n[[route.canary]]\npool = 'next'\npercent = 41", "add up to 100"),
        ("percent = 1\nvalue = 'x'", "name the `header`"),
        ("percent = 1\n[[route.canary]]\npool = 'stable'\npercent = 1", "besides the route's own: next"),
    ] {
        let text = format!("{PREAMBLE}{}", settings("http://127.0.0.1:1", &[], "", canary));
        let message = Config::parse(&text, folder().path()).err().expect(canary).to_string();
        assert!(message.contains(expected) && message.contains("line "), "{message}");
    }
}
