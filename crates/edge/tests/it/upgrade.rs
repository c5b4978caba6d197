//! An edge on ledgers that 0.1.0 and 0.2.0 wrote. Their rows can only replay or refuse.

use http::Request;
use larkwire::Body;
use larkwire::payment::Verdict::{Absent, Completed, Replayed, Taken, Unavailable, Unknown};
use larkwire_edge::Edge;
use larkwire_ledger::Migration;
use larkwire_ledger::operator::{Operator, Resolution};
use tempfile::TempDir;

use crate::scopes::{EMAIL, Issuer, SUB, paying_backend, question, to, verdict};
use crate::support::{
    Mock, SECRET, Site, config, eventually, folder, get, one_route, payment, request, with,
};
use crate::users::{EDDSA, ledger_in, signed};

const STATED: &str = "refused_statuses = [401]";

/// A folder whose `ledger.db` has the rows of both releases.
fn format_1() -> TempDir {
    let folder = folder();
    let ledger = rusqlite::Connection::open(ledger_in(&folder)).unwrap();
    for dump in [
        include_str!("format-1.sql"),
        include_str!("written-by-0.2.0.sql"),
        include_str!("scopes-of-0.2.0.sql"),
    ] {
        ledger.execute_batch(dump).unwrap();
    }
    folder
}

async fn migrate(folder: &TempDir, claim: Option<&str>) {
    let per_user = Vec::from_iter(claim.map(|claim| ("api.test".into(), claim.into())));
    larkwire_ledger::migrate(&ledger_in(folder), &Migration { per_user, ..Migration::default() })
        .await
        .unwrap();
}

/// An edge with these rules, on a migrated ledger whose host is shared or is per user by `claim`.
async fn migrated(issuer: &Issuer, rules: &str, claim: Option<&str>) -> (Site, Mock) {
    let (folder, backend) = (format_1(), paying_backend());
    migrate(&folder, claim).await;
    (Site::start_in(folder, &issuer.route(&backend, &format!("{STATED}\n{rules}"))).await, backend)
}

/// Every way to set the host up.
const SCOPES: [(&str, Option<&str>); 5] =
    [("", None), (SUB, None), (EMAIL, None), (SUB, Some("sub")), (EMAIL, Some("email"))];

fn both_spellings(key: &str) -> [String; 2] {
    [key.into(), format!("\"{key}\"")]
}

fn under(key: &str, request: Request<Body>) -> Request<Body> {
    with(request, &[("idempotency-key", key)])
}

#[tokio::test]
async fn an_edge_does_not_start_on_an_earlier_releases_ledger_until_every_route_states_its_refusals() {
    let (folder, backend) = (format_1(), paying_backend());
    let half_stated = one_route(&[&backend.url], &format!("{STATED}\n[[route]]\npath = '/tiles'"));
    for is_migrated in [false, true] {
        if is_migrated {
            migrate(&folder, None).await;
        }
        let error = Edge::start(config(folder.path(), &half_stated)).await.err().unwrap().to_string();
        assert!(error.contains("the route /tiles/ must state `refused_statuses`"), "{error}");
    }
    let site = Site::start_in(folder, &format!("{half_stated}refused_statuses = []")).await;
    let error = site.edge.reload(&config(site.folder.path(), &half_stated)).unwrap_err().to_string();
    assert!(error.contains("`refused_statuses`"), "{error}");
    assert_eq!(site.ask(payment()).await.gist(), (200, None));
}

#[tokio::test]
async fn an_edge_that_is_upgraded_first_serves_other_traffic_and_pays_once_the_ledger_is_migrated() {
    let backend = paying_backend();
    let site = Site::start_in(format_1(), &one_route(&[&backend.url], STATED)).await;
    assert_eq!((site.ask(payment()).await.gist(), backend.requests()), ((503, Some(Unavailable)), 0));
    assert_eq!(site.ask(get("/tile")).await.status, 200);
    site.metric("larkwire_ledger_up 0").await;
    migrate(&site.folder, None).await;
    eventually("a payment", async || site.ask(payment()).await.gist() == (200, None)).await;
    site.metric("larkwire_ledger_up 1").await;
}

#[tokio::test]
async fn no_old_key_runs_again_in_any_scope_or_spelling_and_none_opens_without_its_secret() {
    let keys = [
        "settled-in-quotes",
        "settled-with-none",
        "doubted-in-quotes",
        "known-by-language",
        "known-by-all-three",
        "with-an-app-version",
        "with-a-known-user",
        "with-a-tenant-slug",
        "paid-with-no-user",
        "paid-by-subject-7",
        "paid-by-a-number",
        "quoted-by-a-number",
        "sent-to-another-host",
        "zstd-sent-to-another-host",
        "moved-within-the-host",
    ];
    for (rules, claim) in SCOPES {
        let issuer = Issuer::new();
        let (site, backend) =
            migrated(&issuer, &format!("{rules}\nbackend_deduplicates = true"), claim).await;
        let number = signed(&issuer.0, EDDSA, r#""sub":112233445566778899001,"email":"n@example.com""#);
        for key in keys.into_iter().flat_map(both_spellings) {
            let mut retries = vec![
                issuer.payment_of("7"),
                question(issuer.payment_of("7")),
                to("/crash", issuer.payment_of("7")),
                issuer.payment_with(&[("sub", "a new name"), ("email", "new@example.com")]),
                with(payment(), &[("authorization", &number)]),
            ];
            if rules.is_empty() {
                retries.extend([payment(), with(payment(), &[("x-user-id", "ann")])]);
            }
            for retry in retries {
                let answer = site.ask(under(&key, retry)).await;
                assert!(
                    matches!(answer.verdict, Some(Taken | Unknown)),
                    "{key} {rules} {claim:?}: {answer:?}"
                );
            }
        }
        assert_eq!(backend.requests(), 0);
        assert_eq!(verdict(&site, question(issuer.payment_of("7"))).await, Some(Absent));
        assert_eq!(verdict(&site, issuer.payment_of("7")).await, None);
    }
}

#[tokio::test]
async fn an_old_record_answers_its_secret_in_any_scope_and_spelling_and_gives_its_receipt_only_to_its_user() {
    for (rules, claim) in SCOPES {
        let issuer = Issuer::new();
        let (site, backend) = migrated(&issuer, rules, claim).await;
        for key in ["known-by-language", "paid-with-no-user", "paid-by-subject-7"]
            .into_iter()
            .flat_map(both_spellings)
        {
            let retry = |secret| with(under(&key, issuer.payment_of("7")), &[(SECRET.0, secret)]);
            // Only its address shows whose it is.
            let is_shown = rules == if key.contains("subject") { SUB } else { "" };
            let expected = if is_shown { (201, Some(Replayed)) } else { (410, Some(Completed)) };
            let replay = site.ask(retry(SECRET.1)).await;
            assert_eq!(
                (replay.gist(), replay.body == "paid"),
                (expected, is_shown),
                "{key} {rules} {claim:?}"
            );
            assert_eq!(verdict(&site, question(retry(SECRET.1))).await, expected.1, "{key} {rules}");
            assert_eq!(verdict(&site, retry("the-secret-of-bob")).await, Some(Taken), "{key} {rules}");
        }
        assert_eq!(backend.requests(), 0);
    }
}

#[tokio::test]
async fn an_old_doubt_is_never_taken_over_and_an_operator_can_free_it() {
    let (site, backend) = migrated(&Issuer::new(), "backend_deduplicates = true", None).await;
    let crash =
        |key: &str| under(key, request("POST", "/crash", &[("authorization", "Bearer ann")], "10 EUR"));
    for key in both_spellings("doubted-in-quotes") {
        assert!(matches!(verdict(&site, crash(&key)).await, Some(Taken | Unknown)));
    }
    assert_eq!(backend.requests(), 0);
    let mut operator = Operator::open(&ledger_in(&site.folder)).await.unwrap();
    let [claim] = operator.list().await.unwrap().try_into().unwrap();
    assert_eq!(claim.key.text(), b"doubted-in-quotes");
    operator.resolve(&claim, Resolution::DidNotRun { dead_edge: None }).await.unwrap();
    let [bare, quoted] = both_spellings("doubted-in-quotes");
    assert_eq!(site.ask(crash(&quoted)).await.gist(), (200, None));
    assert_eq!((verdict(&site, crash(&bare)).await, backend.requests()), (Some(Replayed), 1));
}
