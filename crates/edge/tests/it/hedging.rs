//! Pools in which one backend is frozen, slow or failing.

use futures_util::future::join_all;
use larkwire::payment::Verdict;

use crate::support::{KEY, Mock, Site, eventually, get, one_route, payment, request, soon, with};

const HEDGE: &str = "hedge = true";
const UNAVAILABLE: &str = "HTTP/1.1 503 \r\ncontent-length: 0\r\n\r\n";

/// The first request goes to the first backend.
async fn two_backends(rules: &str) -> (Site, Mock, Mock) {
    let (first, second) = (Mock::start(), Mock::start());
    let rules = format!("head_timeout = '1h'\nrequire_key = false\n{rules}");
    (Site::start(&one_route(&[&first.url, &second.url], &rules)).await, first, second)
}

#[tokio::test]
async fn a_late_safe_request_is_answered_by_another_backend_and_cancelled_at_the_first() {
    let (site, mut late, mut quick) = two_backends(HEDGE).await;
    quick.always("quick");
    let (answer, held) = (site.send(get("/")), late.next().await);
    assert_eq!(soon("an answer", answer).await.unwrap().body, "quick");
    held.closed().await;
}

#[tokio::test]
async fn a_first_attempt_can_still_win_and_a_failed_hedge_harms_nothing() {
    let (site, mut first, mut second) = two_backends(HEDGE).await;
    let (answer, held) = (site.send(get("/")), first.next().await);
    let mut hedge = second.next().await;
    hedge.write(UNAVAILABLE).await;
    hedge.closed().await;
    held.ok("first").await;
    assert_eq!(answer.await.unwrap().body, "first");
}

#[tokio::test]
async fn a_read_that_ran_only_as_a_hedge_does_not_end_as_not_processed() {
    // It never answers a TLS hello, so the first attempt sends nothing.
    let mute = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let first = format!("https://{}", mute.local_addr().unwrap());
    let mut second = Mock::start();
    let site = Site::start(&one_route(&[&first, &second.url], HEDGE)).await;
    let answer = site.send(get("/"));
    let hedge = second.next().await;
    second.stop_listening();
    hedge.reset();
    drop(mute);
    assert_eq!(answer.await.unwrap().gist(), (502, Some(Verdict::Unknown)));
}

#[tokio::test]
async fn nothing_keyed_or_unsafe_reaches_a_second_backend_even_when_the_first_is_out() {
    let cases = [
        (payment(), HEDGE),
        (request("POST", "/", &[], "x"), HEDGE),
        (request("PUT", "/", &[], "x"), HEDGE),
        (with(get("/"), &[("idempotency-key", KEY)]), HEDGE),
        (with(get("/"), &[("x-http-method-override", "DELETE")]), HEDGE),
        (get("/"), "hedge = false"),
        (get("/"), ""),
    ];
    let case = async |(request, rules)| {
        let (site, mut frozen, spare) = two_backends(rules).await;
        frozen.set_healthy(false);
        let (answer, held) = (site.send(request), frozen.next().await);
        site.backend_is(&frozen.url, false).await;
        tokio::time::sleep(std::time::Duration::from_millis(1500)).await;
        held.ok("thawed").await;
        assert_eq!((&*answer.await.unwrap().body, spare.requests()), ("thawed", 0));
    };
    join_all(cases.map(case)).await;
}

#[tokio::test]
async fn requests_at_a_frozen_backend_all_move_whatever_the_budget() {
    let (site, mut frozen, mut well) = two_backends(HEDGE).await;
    frozen.set_healthy(false);
    let answers: Vec<_> = (0..60).map(|_| site.send(get("/"))).collect();
    let _held = frozen.next().await;
    site.backend_is(&frozen.url, false).await;
    well.always("well");
    assert!(soon("answers", join_all(answers)).await.into_iter().all(|it| it.unwrap().body == "well"));
}

#[tokio::test]
async fn a_backend_that_answers_503_is_ejected_and_returns_when_it_works() {
    let (site, mut failing, mut well) = two_backends(HEDGE).await;
    well.always("well");
    let (script, mut next) = (std::sync::Mutex::new(UNAVAILABLE), failing.take_exchanges());
    let post = || site.ask(request("POST", "/", &[], ()));
    let is_up = async |up: u8| {
        post().await;
        let line = format!("larkwire_backend_up{{backend=\"{}\",pool=\"main\"}} {up}", failing.url);
        site.admin("/metrics").await.contains(&line)
    };
    let serve = async {
        while let Some(exchange) = next.recv().await {
            let response = *script.lock().unwrap();
            exchange.respond(response).await;
        }
    };
    let check = async {
        assert_eq!(site.ask(get("/")).await.body, "well", "a safe request is offered to another backend");
        eventually("an ejection", async || is_up(0).await).await;
        let mut failed = 0;
        for _ in 0..200 {
            failed += usize::from(post().await.status == 503);
        }
        assert!(failed < 10, "{failed}");
        *script.lock().unwrap() = "HTTP/1.1 204 \r\n\r\n";
        eventually("a return", async || is_up(1).await).await;
    };
    tokio::select! {
        () = serve => unreachable!(),
        () = check => {}
    }
}
