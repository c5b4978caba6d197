//! Larkwire's client does not vouch for the age of a key that the app chose.

use larkwire::Outcome;
use larkwire::client::{Keyed, Status};
use larkwire::payment::{DRAWN, Handle, Verdict};
use larkwire_ledger::operator::Operator;

use crate::scopes::{paying_backend, question};
use crate::support::*;
use crate::users::ledger_in;

async fn stamp(site: &Site) -> String {
    let answer = site.ask(request("OPTIONS", "/", &[("larkwire-query", "stamp")], ())).await;
    answer.headers.get("larkwire-stamp").map_or("", |stamp| stamp.to_str().unwrap()).to_owned()
}

async fn lose_commits(site: &Site) -> Operator {
    let mut operator = Operator::open(&ledger_in(&site.folder)).await.unwrap();
    let identity = operator.change_identity().await.unwrap().ledger;
    site.metric(&format!("larkwire_ledger_info{{id=\"{identity:016x}\"}} 1")).await;
    operator
}

#[tokio::test]
async fn the_gauge_is_down_after_lost_commits_until_an_operator_accepts_them() {
    let backend = paying_backend();
    let site = Site::start(&one_route(&[&backend.url], "")).await;
    let mut operator = lose_commits(&site).await;
    site.metric("larkwire_ledger_up 0").await;
    assert_eq!(site.ask(payment()).await.gist(), (412, Some(Verdict::Stale)));
    operator.accept_loss().await.unwrap();
    site.metric("larkwire_ledger_up 1").await;
    assert_eq!(site.ask(payment()).await.gist(), (200, None));
}

#[tokio::test]
async fn a_key_whose_response_has_expired_is_answered_as_one_that_may_have_run() {
    let backend = paying_backend();
    let site = Site::start(&format!("key_retention = '1s'\n{}", one_route(&[&backend.url], ""))).await;
    site.ask(payment()).await;
    eventually("the response to expire", async || site.ask(payment()).await.body.starts_with("forgotten"))
        .await;
    for request in [payment(), question(payment()), with(payment(), &[("authorization", "Bearer fresh")])] {
        assert_eq!(site.ask(request).await.gist(), (410, Some(Verdict::Unknown)));
    }
    let error = site.client().send(payment()).await.unwrap_err();
    assert_eq!((error.outcome(), backend.requests()), (Outcome::OutcomeUnknown, 1));
}

#[tokio::test]
async fn after_lost_commits_an_apps_own_key_is_unknown_and_a_drawn_one_runs() {
    let (site, mut backend) = Site::with_mock("").await;
    lose_commits(&site).await;

    let (client, own) = (site.client(), || request("POST", "/pay", &[("idempotency-key", KEY)], "10 EUR"));
    let error = soon("a refusal", client.send(own())).await.unwrap_err();
    assert_eq!((error.outcome(), error.status().unwrap().as_u16()), (Outcome::OutcomeUnknown, 412));
    let handle = String::from(error.handle().unwrap().clone()).parse().unwrap();
    assert_eq!(soon("a refusal", client.resume(&handle, own())).await.unwrap_err().status().unwrap(), 412);
    assert!(matches!(client.status(&handle, own()).await, Ok(Status::Unknown)));
    assert_eq!(backend.requests(), 0);

    let mut drawn = request("POST", "/pay", &[], "10 EUR");
    drawn.extensions_mut().insert(Keyed);
    let (paid, _) = tokio::join!(client.send(drawn), async { backend.next().await.respond(PAID).await });
    assert_eq!(paid.unwrap().status(), 201);
}

#[tokio::test]
async fn a_stamp_vouches_only_for_a_key_that_the_client_says_it_drew() {
    let (site, mut backend) = Site::with_mock("").await;
    lose_commits(&site).await;

    let mut retry = request("POST", "/pay", &[], "10 EUR");
    let handle = Handle::new(Some(stamp(&site).await.parse().unwrap()));
    handle.apply(retry.headers_mut());
    let mut unvouched = request("POST", "/pay", &[], "10 EUR");
    handle.apply(unvouched.headers_mut());
    unvouched.headers_mut().remove(DRAWN);
    let answer = site.ask(unvouched).await;
    assert_eq!(answer.gist(), (412, Some(Verdict::Stale)));
    assert_eq!(answer.headers["larkwire-reason"], "may_be_lost");
    let (paid, _) = tokio::join!(site.ask(retry), async { backend.next().await.respond(PAID).await });
    assert_eq!(paid.status, 201);
}

#[test]
fn the_key_of_a_handle_that_does_not_say_is_the_apps_own() {
    let [key, secret] = ["dGhlLXJlbnQtZm9yLWphbnVhcnk", "c2l4dGVlbi1ieXRlcy1vZi1zZWNyZXQ"];
    let stamp = "0000000000000001.1800000000";
    // 0.3.0 and 0.4.0 stored the first again as the second.
    for stored in [format!("v1:{key}:{secret}:{stamp}"), format!("v2:{key}:{secret}::drawn:{stamp}")] {
        let mut headers = http::HeaderMap::new();
        stored.parse::<larkwire::payment::Handle>().unwrap().apply(&mut headers);
        assert_eq!(headers["larkwire-drawn"], "no");
    }
}

#[tokio::test]
async fn a_drawn_key_that_has_expired_does_not_run_again_without_its_handle() {
    tokio::join!(send_an_expired_drawn_key(true), send_an_expired_drawn_key(false));
}

async fn send_an_expired_drawn_key(is_prepared: bool) {
    let backend = paying_backend();
    let site = Site::start(&format!("key_retention = '3s'\n{}", one_route(&[&backend.url], ""))).await;
    let mut keyed = payment();
    keyed.headers_mut().remove("idempotency-key");
    let client = site.client();
    if is_prepared {
        client.prepare(&mut keyed).await.unwrap();
    } else {
        keyed.extensions_mut().insert(larkwire::client::Keyed);
    }
    let response = client.send(keyed).await.unwrap();
    let key = response.extensions().get::<Handle>().unwrap().key().to_str().unwrap();
    let bare = || with(payment(), &[("idempotency-key", key)]);
    let has_expired = async || matches!(site.ask(question(bare())).await.status, 404 | 412);
    eventually("the response to expire", has_expired).await;
    for request in [question(bare()), bare()] {
        assert_eq!(site.ask(request).await.gist(), (412, Some(Verdict::Unknown)));
    }
    let error = site.client().send(bare()).await.unwrap_err();
    assert_eq!((error.outcome(), backend.requests()), (Outcome::OutcomeUnknown, 1));
}
