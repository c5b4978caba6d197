//! An edge on a ledger that 0.1.0 wrote, and the rows that it leaves for 0.1.0 edges beside it.

use larkwire::payment::Verdict::{Replayed, Taken, Unknown};
use larkwire_ledger::Release;
use larkwire_ledger::operator::{Entry, Operator, Resolution};
use tempfile::TempDir;

use crate::support::{Mock, Site, folder, one_route, payment, request, with};

/// A folder whose `ledger.db` is that ledger.
pub(crate) fn format_1() -> TempDir {
    let folder = folder();
    let ledger = rusqlite::Connection::open(folder.path().join("ledger.db")).unwrap();
    ledger.execute_batch(include_str!("format-1.sql")).unwrap();
    folder
}

/// A settled row.
pub(crate) struct Row {
    pub(crate) position: i64,
    /// Earlier releases wrote no such row.
    pub(crate) is_copy: bool,
}

/// Cuts the rows that `keep` chooses down to what `release` writes, and deletes the others.
pub(crate) fn rewrite_as(release: Release, site: &Site, keep: impl Fn(Row) -> bool) {
    type FirstRecord<'a> = (Vec<[u8; 16]>, [u8; 32], u16, u8, [u8; 8], &'a [u8]);
    type Later<'a> = ([u8; 16], usize, Option<[u8; 16]>, Option<&'a [u8]>, [bool; 3]);
    let ledger = rusqlite::Connection::open(site.folder.path().join("ledger.db")).unwrap();
    let mut rows = ledger.prepare("SELECT position, record FROM settled").unwrap();
    let rows: Vec<(i64, Vec<u8>)> = rows.query_map([], |row| row.try_into()).unwrap().flatten().collect();
    for (position, record) in rows {
        let later = postcard::take_from_bytes::<FirstRecord<'_>>(&record).unwrap().1;
        let (.., [_, _, is_copy]) = postcard::from_bytes::<Later<'_>>(later).unwrap();
        let length = record.len() - later.len() + if release == Release::Second { 16 } else { 0 };
        let changed = match keep(Row { position, is_copy }) {
            true => ledger
                .execute("UPDATE settled SET record = ? WHERE position = ?", (&record[..length], position)),
            false => ledger.execute("DELETE FROM settled WHERE position = ?", [position]),
        };
        changed.unwrap();
    }
    ledger.execute("DELETE FROM proofs", []).unwrap();
}

async fn upgraded(rules: &str) -> (Site, Mock, Operator) {
    let (folder, mut backend) = (format_1(), Mock::start());
    backend.always("paid again");
    let operator = Operator::open(folder.path().join("ledger.db").to_str().unwrap()).await.unwrap();
    (Site::start_in(folder, &one_route(&[&backend.url], rules)).await, backend, operator)
}

fn both_spellings(key: &str) -> [String; 2] {
    [key.into(), format!("\"{key}\"")]
}

fn crash(key: &str) -> http::Request<larkwire::Body> {
    request("POST", "/crash", &[("idempotency-key", key), ("authorization", "Bearer ann")], "10 EUR")
}

#[tokio::test]
async fn a_key_that_was_stored_in_either_spelling_is_found_by_both() {
    let (site, backend, mut operator) = upgraded("").await;
    for key in ["settled-in-quotes", "settled-with-none"].into_iter().flat_map(both_spellings) {
        let replay = site.ask(with(payment(), &[("idempotency-key", &key)])).await;
        assert_eq!((replay.gist(), &*replay.body), ((201, Some(Replayed)), "paid"), "{key}");
        let mut entries = async || operator.find(key.as_bytes()).await.unwrap();
        crate::support::eventually(&key, async || {
            matches!(entries().await[..], [Entry::Settled { status: 201, .. }])
        })
        .await;
    }
    for key in both_spellings("doubted-in-quotes") {
        assert_eq!(site.ask(crash(&key)).await.verdict, Some(Unknown));
    }
    assert_eq!(backend.requests(), 0);
}

#[tokio::test]
async fn a_doubt_in_quotes_is_taken_over_once_by_the_bare_key() {
    let (site, backend, mut operator) = upgraded("backend_deduplicates = true").await;
    let [bare, quoted] = both_spellings("doubted-in-quotes");
    assert_eq!(site.ask(crash(&bare)).await.gist(), (200, None));
    assert_eq!((site.ask(crash(&quoted)).await.verdict, backend.requests()), (Some(Replayed), 1));
    assert!(operator.list().await.unwrap().is_empty());
}

#[tokio::test]
async fn a_new_key_in_quotes_is_also_where_an_old_edge_looks_and_is_settled_as_one() {
    let (site, mut backend) = Site::with_mock("running_wait = '1h'").await;
    let [bare, quoted] = both_spellings("doubted-in-quotes");
    let first = site.send(crash(&quoted));
    drop(backend.next().await);
    first.await.unwrap();
    assert_eq!(site.ask(crash(&bare)).await.verdict, Some(Unknown));

    let claims = |folder: &TempDir| -> Vec<Vec<u8>> {
        let ledger = rusqlite::Connection::open(folder.path().join("ledger.db")).unwrap();
        let mut ids = ledger.prepare("SELECT id FROM claims").unwrap();
        ids.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect()
    };
    assert!(claims(&site.folder).contains(&claims(&format_1())[0]));

    let mut operator = Operator::open(site.folder.path().join("ledger.db").to_str().unwrap()).await.unwrap();
    let [claim] = operator.list().await.unwrap().try_into().unwrap();
    assert_eq!(claim.key.text(), bare.as_bytes());
    operator.resolve(&claim, Resolution::DidNotRun { destroyed_machine: None }).await.unwrap();
    assert!(claims(&site.folder).is_empty());
}

#[tokio::test]
async fn an_old_record_opens_to_its_caller_and_not_to_a_shared_cookie() {
    let (site, backend, _) = upgraded("").await;
    let language = [("idempotency-key", "known-by-language"), ("cookie", "lang=en")];
    for (key, secret, verdict) in
        [("bob", "the-secret-of-bob", Taken), ("ann", "the-secret-of-ann", Replayed)]
    {
        let caller = [("x-api-key", key), ("larkwire-secret", secret)];
        assert_eq!(
            site.ask(with(request("POST", "/pay", &language, "10 EUR"), &caller)).await.verdict,
            Some(verdict)
        );
    }
    let all_three =
        [("idempotency-key", "known-by-all-three"), ("cookie", "lb=1; lang=en"), ("x-api-key", "ann")];
    assert_eq!((site.ask(with(payment(), &all_three)).await.verdict, backend.requests()), (Some(Taken), 0));
}

/// What 0.2.0 wrote for Ann, who sent `x-app-version`, and for one of two users who share a token.
#[tokio::test]
async fn a_record_of_0_2_0_opens_to_its_caller_unless_that_release_overlooked_who_it_was() {
    let (folder, mut backend) = (format_1(), Mock::start());
    backend.always("paid again");
    let ledger = rusqlite::Connection::open(folder.path().join("ledger.db")).unwrap();
    ledger.execute_batch(include_str!("written-by-0.2.0.sql")).unwrap();
    let site = Site::start_in(folder, &one_route(&[&backend.url], "")).await;
    for (key, header, verdict) in [
        ("with-an-app-version", ("x-app-version", "7"), Taken),
        ("with-an-app-version", ("x-user-timezone", "Europe/Berlin"), Taken),
        ("with-an-app-version", ("x-account-type", "personal"), Taken),
        ("with-an-app-version", ("x-login-method", "passkey"), Taken),
        ("with-an-app-version", ("x-correlation-guid", "1234"), Taken),
        ("with-an-app-version", ("x-request-uuid", "1234"), Taken),
        ("with-an-app-version", ("x-request-user-uuid", "bob"), Taken),
        ("with-an-app-version", ("x-account-number", "2"), Taken),
        ("with-an-app-version", ("kunde", "bob"), Taken),
        ("with-an-app-version", ("x-shop", "2"), Taken),
        ("with-an-app-version", ("cookie", "firma=2"), Taken),
        ("with-a-known-user", ("x-user-id", "ann"), Replayed),
        ("with-a-known-user", ("x-user-id", "bob"), Taken),
        ("with-a-tenant-slug", ("x-tenant-slug", "bob"), Taken),
    ] {
        let retry = with(payment(), &[("idempotency-key", key), header]);
        assert_eq!(site.ask(retry).await.verdict, Some(verdict), "{key} {header:?}");
    }
    assert_eq!(backend.requests(), 0);
}

#[tokio::test]
async fn a_record_of_0_1_0_does_not_open_to_a_user_whom_that_release_overlooked() {
    let (site, ..) = upgraded("").await;
    let retry = |header| with(payment(), &[("idempotency-key", "settled-with-none"), header]);
    for name in [
        "x-user-id",
        "kunde",
        "x-shop",
        "x-api-key",
        "x-client-id",
        "x-device-owner",
        "x-source",
        "x-device-id",
    ] {
        assert_eq!(site.ask(retry((name, "bob"))).await.verdict, Some(Taken), "{name}");
    }
}

/// An edge of 0.2.0 takes over each row of a doubt and drops its annex, so only the rows themselves show the spelling.
#[tokio::test]
async fn a_bare_key_stays_bare_after_a_failed_takeover_by_0_2_0() {
    let (folder, mut backend, key) = (format_1(), Mock::start(), "doubted-with-no-quotes");
    let ledger = rusqlite::Connection::open(folder.path().join("ledger.db")).unwrap();
    ledger.execute("DELETE FROM claims", []).unwrap();
    let site = Site::start_in(folder, &one_route(&[&backend.url], "backend_deduplicates = true")).await;
    let first = site.send(crash(key));
    drop(backend.next().await);
    first.await.unwrap();
    // Such an annex has 20 bytes.
    ledger.execute("UPDATE claims SET record = substr(record, 1, length(record) - 20)", []).unwrap();
    let _retry = site.send(crash(key));
    assert!(backend.next().await.lines().contains(&format!("idempotency-key: {key}")));
}
