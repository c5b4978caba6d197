//! A void frees a key only on evidence about that attempt's handler, its backends and its age.

use std::time::Duration;

use http::Request;
use larkwire::Body;
use larkwire::payment::Verdict::{self, Running, Unavailable};
use larkwire_ledger::operator::Operator;

use crate::settling::{IMPATIENT, NOT_YET, field, forward, operator, question, result, void};
use crate::support::{Mock, PAID, Site, eventually, one_route, request, with};

fn pay_at(target: &str) -> Request<Body> {
    let key = format!("{:032x}", rand::random::<u128>());
    request("POST", target, &[("idempotency-key", &key), ("authorization", "Bearer ann")], "10 EUR")
}

/// The next forward and its attempt. Sweeps' questions meanwhile settle nothing.
async fn next_forward(backend: &mut Mock) -> (crate::support::Exchange, String) {
    loop {
        let exchange = backend.next().await;
        if exchange.lines()[0] != "POST /settle HTTP/1.1" {
            let attempt = field(&exchange, "larkwire-attempt");
            return (exchange, attempt);
        }
        exchange.respond(NOT_YET).await;
    }
}

/// Gives its attempt.
async fn pay_soundly(site: &Site, backend: &mut Mock, target: &str) -> String {
    let sent = site.send(pay_at(target));
    let (call, attempt) = next_forward(backend).await;
    call.respond(result(201, &attempt, "paid")).await;
    assert_eq!(sent.await.unwrap().gist(), (201, None));
    attempt
}

/// Breaks a call, and voids its attempt.
async fn verdict_after_void(site: &Site, backend: &mut Mock, target: &str) -> Verdict {
    let mut sent = site.send(pay_at(target));
    let (_, attempt) = next_forward(backend).await;
    loop {
        tokio::select! {
            answer = &mut sent => return answer.unwrap().verdict.unwrap(),
            asked = backend.next() => {
                let is_own = field(&asked, "larkwire-settle") == attempt;
                asked.respond(if is_own { void(&attempt) } else { NOT_YET.into() }).await;
            }
        }
    }
}

/// Leaves a claim to the sweeps, and gives its attempt.
async fn leave(site: &Site, backend: &mut Mock) -> String {
    let sent = site.send(pay_at("/pay"));
    let (_, attempt) = forward(backend).await;
    question(backend, &attempt).await.respond(NOT_YET).await;
    sent.await.unwrap();
    attempt
}

async fn claims(site: &Site) -> usize {
    operator(site).await.list().await.unwrap().len()
}

#[tokio::test]
async fn a_void_waits_until_its_handler_has_named_an_attempt() {
    let (site, mut backend) = Site::with_mock(IMPATIENT).await;
    assert_eq!(verdict_after_void(&site, &mut backend, "/pay").await, Running);
    pay_soundly(&site, &mut backend, "/pay").await;
    let swept = backend.next().await;
    let attempt = field(&swept, "larkwire-settle");
    swept.respond(void(&attempt)).await;
    eventually("the void", async || claims(&site).await == 0).await;
}

#[tokio::test]
async fn a_proof_covers_its_handlers_other_ids_and_no_other_handler() {
    let (site, mut backend) = Site::with_mock(IMPATIENT).await;
    pay_soundly(&site, &mut backend, "/rides/7/pay").await;
    assert_eq!(verdict_after_void(&site, &mut backend, "/rides/8/pay").await, Unavailable);
    for other in ["/rides/7/tip", "https://other.test/rides/7/pay", "/rides/7/pay?_method=PUT"] {
        assert_eq!(verdict_after_void(&site, &mut backend, other).await, Running, "{other}");
    }
}

#[tokio::test]
async fn a_renamed_route_leaves_its_proofs_behind_with_its_bar() {
    let (site, mut backend) = Site::with_mock(IMPATIENT).await;
    pay_soundly(&site, &mut backend, "/pay").await;
    let unnamed = site.send(pay_at("/pay"));
    backend.next().await.respond(PAID).await;
    unnamed.await.unwrap();
    let renamed = site.sibling(&one_route(&[&backend.url], &format!("{IMPATIENT}\nhost = 'api.test'"))).await;
    for edge in [&site, &renamed] {
        assert_eq!(verdict_after_void(edge, &mut backend, "/pay").await, Running);
    }
}

#[tokio::test]
async fn a_loss_of_commits_cancels_proofs_and_allowances() {
    let (site, mut backend) = Site::with_mock(IMPATIENT).await;
    pay_soundly(&site, &mut backend, "/pay").await;
    operator(&site).await.allow_voids("/").await.unwrap();
    let attempt = leave(&site, &mut backend).await;
    Operator::after_restore(site.folder.path().join("ledger.db").to_str().unwrap(), &[0]).await.unwrap();
    question(&mut backend, &attempt).await.respond(void(&attempt)).await;
    site.metric("larkwire_settle_questions_total{answer=\"unproven_void\"} 1").await;
}

#[tokio::test]
async fn other_backends_void_an_attempt_only_if_they_have_its_services_table() {
    let (site, mut own) = Site::with_mock(IMPATIENT).await;
    let paid = pay_soundly(&site, &mut own, "/pay").await;
    operator(&site).await.allow_voids("/").await.unwrap();
    let attempt = leave(&site, &mut own).await;

    let mut others = Mock::start();
    let other = site.sibling(&one_route(&[&others.url], IMPATIENT)).await;
    question(&mut others, &attempt).await.respond(void(&attempt)).await;
    question(&mut others, &paid).await.respond(void(&paid)).await;
    other.metric("larkwire_settle_questions_total{answer=\"unproven_void\"} 1").await;
    assert_eq!(claims(&site).await, 1);

    question(&mut others, &attempt).await.respond(void(&attempt)).await;
    question(&mut others, &paid).await.respond(result(201, &paid, "paid")).await;
    eventually("the void", async || claims(&site).await == 0).await;
}

#[tokio::test]
async fn a_route_that_has_moved_to_another_service_voids_none_of_the_formers_attempts() {
    let (site, mut former) = Site::with_mock(IMPATIENT).await;
    let paid = pay_soundly(&site, &mut former, "/pay").await;
    let attempt = leave(&site, &mut former).await;
    let mut successor = Mock::start();
    let moved = site.sibling(&one_route(&[&successor.url], IMPATIENT)).await;
    pay_soundly(&moved, &mut successor, "/pay").await;
    question(&mut successor, &attempt).await.respond(void(&attempt)).await;
    question(&mut successor, &paid).await.respond(void(&paid)).await;
    moved.metric("larkwire_settle_questions_total{answer=\"unproven_void\"} 1").await;
}

#[tokio::test]
async fn a_void_comes_too_late_after_the_claims_own_retention() {
    let mut backend = Mock::start();
    let routes = one_route(&[&backend.url], IMPATIENT);
    let site = Site::start(&routes).await;
    operator(&site).await.allow_voids("/").await.unwrap();
    let brief = site.sibling(&format!("key_retention = '1s'\n{routes}")).await;
    let attempt = leave(&brief, &mut backend).await;
    tokio::time::sleep(Duration::from_millis(1100)).await;
    question(&mut backend, &attempt).await.respond(void(&attempt)).await;
    let line = "larkwire_settle_questions_total{answer=\"late_void\"} 1";
    tokio::select! {
        () = site.metric(line) => {}
        () = brief.metric(line) => {}
    }
    assert_eq!(claims(&site).await, 1);
}

#[tokio::test]
async fn a_redirect_that_only_mends_slashes_bars_nothing() {
    let (site, mut backend) = Site::with_mock(IMPATIENT).await;
    for (target, location, barred) in [
        ("/pay//", "https://api.test/pay", 0),
        ("/pay%2F", "/pay", 0),
        ("/pay", "/pay/", 0),
        ("/pay", "/pay/7", 1),
    ] {
        let sent = site.send(pay_at(target));
        backend
            .next()
            .await
            .respond(format!("HTTP/1.1 307 \r\nlocation: {location}\r\ncontent-length: 0\r\n\r\n"))
            .await;
        assert_eq!(sent.await.unwrap().status, 307);
        assert_eq!(operator(&site).await.barred_routes().await, Ok(barred), "{target}");
    }
}

#[tokio::test]
async fn a_sweep_asks_a_canary_if_the_routes_own_pool_does_not_answer() {
    let (stopped, mut canary) = (Mock::start(), Mock::start());
    let url = stopped.url.clone();
    drop(stopped);
    let rules =
        format!("{IMPATIENT}\ncanary = [{{ pool = 'new', header = 'authorization', shares_keys = true }}]");
    let pools = format!("[pool.new]\nbackends = [{:?}]\n", canary.url);
    let site = Site::start(&format!("{pools}{}pool = 'main'\n", one_route(&[&url], &rules))).await;
    let attempt = leave(&site, &mut canary).await;
    question(&mut canary, &attempt).await.respond(result(201, &attempt, "paid")).await;
    eventually("the result", async || claims(&site).await == 0).await;
}

#[tokio::test]
async fn a_proof_covers_no_other_version_of_the_api() {
    let (site, mut backend) = Site::with_mock(IMPATIENT).await;
    pay_soundly(&site, &mut backend, "/pay").await;
    let sent = site.send(with(pay_at("/pay"), &[("api-version", "1")]));
    let (_, attempt) = forward(&mut backend).await;
    question(&mut backend, &attempt).await.respond(void(&attempt)).await;
    assert_eq!(sent.await.unwrap().verdict, Some(Running));
}

#[tokio::test]
async fn a_proxy_that_gets_another_constant_header_may_lead_to_another_service() {
    let mut proxy = Mock::start();
    let url = proxy.url.clone();
    let service =
        |name| one_route(&[&url], &format!("{IMPATIENT}\nrequest_headers.set = {{ x-service = '{name}' }}"));
    let rides = Site::start(&service("rides")).await;
    pay_soundly(&rides, &mut proxy, "/pay").await;
    leave(&rides, &mut proxy).await;
    let shop = rides.sibling(&service("shop")).await;
    let answer = async {
        loop {
            let asked = proxy.next().await;
            let is_shops = field(&asked, "x-service") == "shop";
            let answer = if is_shops { void(&field(&asked, "larkwire-settle")) } else { NOT_YET.into() };
            asked.respond(answer).await;
        }
    };
    tokio::select! {
        () = shop.metric("larkwire_settle_questions_total{answer=\"unproven_void\"} 1") => {}
        () = answer => {}
    }
    assert_eq!(claims(&rides).await, 1);
}
