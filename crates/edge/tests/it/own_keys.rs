//! Larkwire's client does not vouch for the age of a key that the app chose.

use larkwire::Outcome;
use larkwire::client::{Keyed, Status};
use larkwire::payment::{DRAWN, Handle};
use larkwire_ledger::operator::Operator;

use crate::support::*;

#[tokio::test]
async fn after_lost_commits_an_apps_own_key_is_unknown_and_a_drawn_one_runs() {
    let (site, mut backend) = Site::with_mock("").await;
    let ledger = site.folder.path().join("ledger.db");
    let mut operator = Operator::open(ledger.to_str().unwrap()).await.unwrap();
    let identity = format!("{:016x}", operator.change_identity().await.unwrap().ledger);
    eventually("the edge to learn the new identity", async || {
        let answer = site.ask(request("OPTIONS", "/", &[("larkwire-query", "stamp")], ())).await;
        answer.headers["larkwire-stamp"].to_str().unwrap().starts_with(&identity)
    })
    .await;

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
    let ledger = site.folder.path().join("ledger.db");
    let mut operator = Operator::open(ledger.to_str().unwrap()).await.unwrap();
    let identity = format!("{:016x}", operator.change_identity().await.unwrap().ledger);
    let stamp = async || {
        let answer = site.ask(request("OPTIONS", "/", &[("larkwire-query", "stamp")], ())).await;
        answer.headers["larkwire-stamp"].to_str().unwrap().to_owned()
    };
    eventually("the edge to learn the new identity", async || stamp().await.starts_with(&identity)).await;

    let mut retry = request("POST", "/pay", &[], "10 EUR");
    let handle = Handle::new(Some(stamp().await.parse().unwrap()));
    handle.apply(retry.headers_mut());
    // Clients up to 0.2.0 send an app's own key in this way.
    let mut old = request("POST", "/pay", &[], "10 EUR");
    handle.apply(old.headers_mut());
    old.headers_mut().remove(DRAWN);
    assert_eq!(site.ask(old).await.status, 412);
    let (paid, _) = tokio::join!(site.ask(retry), async { backend.next().await.respond(PAID).await });
    assert_eq!(paid.status, 201);
}
