//! Stores to test on, and shorthand for one caller's payments.

mod cluster;
mod gathering;
mod postgres;
mod relay;
mod stores;

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use larkwire_ledger::operator::Operator;
use larkwire_ledger::{
    Attempt, Caller, Claim, Decision, Key, Ledger, Options, Payment, Reclaim, Response, Status,
};
use tempfile::TempDir;

pub(crate) use self::cluster::Run;
pub(crate) use self::gathering::{Gathering, gathered, until_gathered};
pub(crate) use self::postgres::{PORT, Postgres, connect, pause_checkpointer};
pub(crate) use self::relay::{Hold, Relay};
pub(crate) use self::stores::{DAY, Store, init, join_shards, listed, spread_shards};

pub(crate) const TOKEN: &str = "Bearer first-token";
pub(crate) const SECRET: &str = "the-retry-secret";
/// Long enough for a loaded machine. No test passes by waiting it out.
pub(crate) const PATIENT: Duration = Duration::from_secs(60);

pub(crate) fn sqlite_file() -> (TempDir, String) {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("ledger.db").display().to_string();
    (folder, path)
}

pub(crate) fn options() -> Options {
    Options { timeout: PATIENT, ..Options::default() }
}

/// Each ledger is a session of its own, as an edge process is.
pub(crate) async fn open(location: &str) -> Ledger {
    open_with(location, options()).await
}

pub(crate) async fn open_with(location: &str, options: Options) -> Ledger {
    let own_name = gathering::with_own_name(location);
    let ledger = Ledger::open(own_name.as_deref().unwrap_or(location), options).await.unwrap();
    until("the store answers", async || {
        // A lone server gets its ledger while the edge waits. It may have to come up first.
        if !ledger.is_available() && location.starts_with("postgres") && !location.contains('\n') {
            let _ = larkwire_ledger::init(location, &[]).await;
        }
        ledger.is_available()
    })
    .await;
    if let Some(url) = own_name {
        until_gathered(&ledger, &url).await;
    }
    ledger
}

/// Lets an edge with a retention of 1 s expire every key.
pub(crate) async fn shorten_retention(location: &str) {
    let mut operator = Operator::open(location.split('?').next().unwrap()).await.unwrap();
    operator.shorten_retention(Duration::from_secs(1)).await.unwrap();
}

pub(crate) async fn accept_loss(location: &str) {
    Operator::open(location).await.unwrap().accept_loss().await.unwrap();
}

pub(crate) fn key(name: &str) -> Key {
    Key::new("pay.example", None, format!("{name:-<16}").as_bytes()).unwrap()
}

pub(crate) fn caller(token: &str, secret: &str) -> Caller {
    Caller::new([("authorization", token.as_bytes())], Some(secret.as_bytes()))
}

pub(crate) fn attempt(name: &str) -> Attempt {
    Attempt {
        key: key(name),
        caller: caller(TOKEN, SECRET),
        stamp: None,
        reading: Vec::new(),
        key_may_be_older: false,
    }
}

/// Enough attempts for each of a few shards to get some.
pub(crate) fn many(name: &str) -> Vec<Attempt> {
    (0..24).map(|n| attempt(&format!("{name}-{n}"))).collect()
}

pub(crate) async fn pay_all(ledger: &Ledger, attempts: &[Attempt]) {
    join_all(attempts.iter().map(|attempt| pay(ledger, attempt))).await;
}

/// Retries each attempt, none of which may be granted, and counts those that are replayed.
pub(crate) async fn replays(ledger: &Ledger, attempts: &[Attempt]) -> usize {
    let statuses = join_all(attempts.iter().map(|attempt| refusal(ledger, attempt))).await;
    statuses.iter().filter(|status| **status == paid()).count()
}

pub(crate) fn stamped(name: &str, ledger: &Ledger) -> Attempt {
    Attempt { stamp: Some(ledger.stamp().unwrap()), ..attempt(name) }
}

pub(crate) fn payment() -> Payment {
    Payment::new("POST", "/charges?card=4111111111111111", b"amount=12")
}

pub(crate) fn receipt(body: &str) -> Response {
    let headers = vec![("set-cookie".into(), "a=1".into()), ("set-cookie".into(), "b=2".into())];
    Response { status: 201, headers, body: body.to_owned().into() }
}

pub(crate) async fn claim(ledger: &Ledger, attempt: &Attempt) -> Claim {
    granted(ledger.claim(attempt, &payment(), Reclaim::Never).await.unwrap())
}

pub(crate) async fn refusal(ledger: &Ledger, attempt: &Attempt) -> Status {
    refused(ledger.claim(attempt, &payment(), Reclaim::Never).await.unwrap())
}

pub(crate) async fn pay(ledger: &Ledger, attempt: &Attempt) {
    claim(ledger, attempt).await.complete(&receipt("paid")).await.unwrap();
}

pub(crate) fn paid() -> Status {
    Status::Completed(receipt("paid"))
}

/// A claim that may be taken over once it is in doubt.
pub(crate) async fn deduplicated_claim(ledger: &Ledger, attempt: &Attempt) -> Claim {
    let claim = granted(ledger.claim(attempt, &payment(), Reclaim::InDoubt).await.unwrap());
    assert!(!claim.is_reclaimed());
    claim
}

pub(crate) async fn leave_in_doubt(ledger: &Ledger, attempt: &Attempt) {
    deduplicated_claim(ledger, attempt).await.abandon();
    ledger.flush().await.unwrap();
}

pub(crate) fn granted(decision: Decision) -> Claim {
    match decision {
        Decision::Claimed(claim) => claim,
        Decision::Refused(status) => panic!("the claim was refused: {status:?}"),
    }
}

pub(crate) fn refused(decision: Decision) -> Status {
    match decision {
        Decision::Claimed(_) => panic!("the claim was granted"),
        Decision::Refused(status) => status,
    }
}

pub(crate) async fn until(what: &str, mut condition: impl AsyncFnMut() -> bool) {
    let start = Instant::now();
    while !condition().await {
        assert!(start.elapsed() < PATIENT, "waited in vain until {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

pub(crate) async fn until_status(ledger: &Ledger, attempt: &Attempt, status: Status) {
    let expected = Ok(status);
    until(&format!("the status is {expected:?}"), async || ledger.status(attempt).await == expected).await;
}
