//! Gatherers that die, pause or belong to another ledger, and strangers at their door.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use larkwire_ledger::operator::Operator;
use larkwire_ledger::{Attempt, Decision, Gatherer, Ledger, Options, Reclaim, Status};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use rustls::{ClientConfig, RootCertStore};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio_postgres::Client;
use tokio_rustls::TlsConnector;

use crate::support::*;

fn impatient() -> Options {
    Options { timeout: Duration::from_secs(3), ..options() }
}

/// The certificate and key of the gatherer that is serving, if there is one.
async fn credential(admin: &Client) -> Option<(Vec<u8>, Vec<u8>)> {
    let live = "SELECT certificate, key FROM larkwire.gatherers JOIN pg_stat_activity USING (pid)";
    admin.query_opt(live, &[]).await.ok()?.map(|row| (row.get(0), row.get(1)))
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn racing_edges_see_no_error_and_win_each_key_once_while_gatherers_come_and_go() {
    let server = Postgres::start(&[]);
    let url = format!("{}?application_name=edge", server.url());
    let (edges, done) = (join_all((0..4).map(|_| open(&url))).await, AtomicBool::new(false));
    let race = async |key: String| {
        let wins = join_all(edges.iter().map(async |edge| {
            let decision = edge.claim(&stamped(&key, &edges[0]), &payment(), Reclaim::Never).await;
            let Decision::Claimed(claim) = decision.unwrap() else { return 0 };
            claim.complete(&receipt("paid")).await.map(|()| 1).unwrap()
        }));
        assert_eq!(wins.await.iter().sum::<u32>(), 1, "key {key}");
        assert_eq!(refusal(&edges[0], &attempt(&key)).await, paid());
    };
    let load = join_all((0..8).map(async |phone| {
        for n in (0..).take_while(|_| !done.load(Relaxed)) {
            race(format!("{phone}.{n}")).await;
        }
    }));
    let faults = async {
        for _ in 0..3 {
            let gatherer = Gathering::start(&server.url()).await;
            until_gathered(&edges[0], &url).await;
            drop(gatherer);
            join_all(edges.iter().map(async |edge| edge.flush().await.unwrap())).await;
        }
        done.store(true, Relaxed);
    };
    tokio::join!(load, faults);
    assert!(Operator::open(&server.url()).await.unwrap().list().await.unwrap().is_empty());
}

/// Makes claims that a silent gatherer never answers, and waits until the edge has gone on without it.
async fn claims_in_vain(ledger: &Ledger) -> [Attempt; 3] {
    let attempts = ["a", "b", "c"].map(attempt);
    for result in
        join_all(attempts.iter().map(async |it| ledger.claim(it, &payment(), Reclaim::Never).await)).await
    {
        assert!(result.is_err());
    }
    until("the releases are durable", async || ledger.flush().await.is_ok()).await;
    attempts
}

/// A question to the server that was open at the pause times out after it, and the gatherer then drops the batches that it
/// held. So only the next test is sure to see them refused.
#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_paused_gatherer_is_left_and_the_claims_that_it_held_take_no_effect() {
    let server = Postgres::start(&[]);
    let gatherer = Gathering::start(&server.url()).await;
    let ledger = open_with(&gathered(&server.url()), impatient()).await;

    let pause = gatherer.pause().await;
    let attempts = claims_in_vain(&ledger).await;
    drop(pause);

    let other = open(&gathered(&server.url())).await;
    for attempt in &attempts {
        assert_eq!(other.status(attempt).await, Ok(Status::Absent));
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn claims_that_reach_a_gatherer_after_their_edge_has_left_are_refused_and_close_no_other_link() {
    let server = Postgres::start(&[]);
    larkwire_ledger::init(&server.url(), &[]).await.unwrap();
    let gatherer = Gathering::start(&server.url()).await;
    let admin = server.admin().await;
    let hold = gatherer.put_behind_a_relay(&admin).await;
    let ledger = open_with(&gathered(&server.url()), impatient()).await;
    let before = credential(&admin).await.unwrap();

    hold.send_replace(true);
    let attempts = claims_in_vain(&ledger).await;
    hold.send_replace(false);

    until("the batch is refused", async || server.log().contains("a later batch has overtaken")).await;
    let other = open(&gathered(&server.url())).await;
    assert_eq!(credential(&admin).await, Some(before), "one edge's stale batch closed every edge's link");
    for attempt in &attempts {
        assert_eq!(other.status(attempt).await, Ok(Status::Absent));
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_gatherer_confirms_nothing_on_the_strength_of_a_cancelled_wait_for_the_standby() {
    let server = Postgres::start(&[]);
    let (_gatherer, admin) = (Gathering::start(&server.url()).await, server.admin().await);
    let ledger = open_with(&gathered(&server.url()), impatient()).await;
    let claim = claim(&ledger, &attempt("a")).await;

    server.reload("synchronous_standby_names = 'absent'").await;
    let waiting = "SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    until("a heartbeat waits", async || !admin.query(waiting, &[]).await.unwrap().is_empty()).await;
    let cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    tokio::spawn(async move { while admin.query(cancel, &[]).await.is_ok() {} });
    assert!(claim.complete(&receipt("paid")).await.is_err());
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_gatherer_that_loses_one_connection_starts_afresh_with_a_new_key() {
    let server = Postgres::start(&[]);
    let (_gatherer, admin) = (Gathering::start(&server.url()).await, server.admin().await);
    let ledger = open(&gathered(&server.url())).await;
    let before = credential(&admin).await.unwrap();

    let end_one =
        "SELECT pg_terminate_backend(max(pid)) FROM pg_stat_activity WHERE application_name = 'gatherer'";
    admin.batch_execute(end_one).await.unwrap();
    until("it has a new key", async || credential(&admin).await.is_some_and(|now| now != before)).await;
    pay(&ledger, &attempt("a")).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn an_edge_does_not_rush_back_to_a_gatherer_whose_commits_fail() {
    let server = Postgres::start(&[]);
    let _gatherer = Gathering::start(&server.url()).await;
    let ledger = open(&gathered(&server.url())).await;
    let bar = "ALTER TABLE larkwire.runs ADD CONSTRAINT barred
        CHECK (current_setting('application_name') <> 'gatherer')";
    let start = Instant::now();
    server.admin().await.batch_execute(bar).await.unwrap();

    for n in 0..200 {
        pay(&ledger, &attempt(&n.to_string())).await;
    }
    let returns = server.log().matches("violates check constraint").count() as u64 - 1;
    assert!(returns <= start.elapsed().as_secs(), "it went back {returns} times");
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn lost_commits_are_noticed_through_a_gatherer() {
    let server = Postgres::start(&[]);
    let _gatherer = Gathering::start(&server.url()).await;
    let ledger = open(&gathered(&server.url())).await;
    let attempts = ["a", "b", "c"].map(|name| stamped(name, &ledger));
    join_all(attempts.iter().map(|attempt| pay(&ledger, attempt))).await;

    let roll_back = "DELETE FROM larkwire.results; UPDATE larkwire.runs SET sequence = sequence - 1";
    server.admin().await.batch_execute(roll_back).await.unwrap();
    for status in join_all(attempts.iter().map(|attempt| refusal(&ledger, attempt))).await {
        assert_eq!(status, Status::WrongLedger);
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_ledger_stored_in_format_1_answers_through_a_gatherer() {
    let server = Postgres::start(&[]);
    server.admin().await.batch_execute(include_str!("format-1-postgres.sql")).await.unwrap();
    let _gatherer = Gathering::start(&server.url()).await;
    larkwire_ledger::migrate(&server.url(), &Default::default()).await.unwrap();
    crate::migration::assert_holds_the_dumped_keys(&gathered(&server.url())).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_restored_dump_does_not_lead_edges_to_the_original_ledger() {
    let (original, copy) = (Postgres::start(&[]), Postgres::start(&[]));
    let _gatherer = Gathering::start(&original.url()).await;
    let witness = open(&gathered(&original.url())).await;
    copy.call("pg_dump", &["-d", &original.url(), "-f", "dump.sql"]);
    copy.call("psql", &["-d", &copy.url(), "-f", "dump.sql"]);
    accept_loss(&copy.url()).await;

    let (ledger, admin) = (open(&copy.url()).await, copy.admin().await);
    let looked_again = "SELECT FROM pg_stat_user_tables WHERE relname = 'gatherers' AND seq_scan >= 2";
    until("the edge has passed the row over", async || {
        !admin.query(looked_again, &[]).await.unwrap().is_empty()
    })
    .await;
    pay(&ledger, &attempt("a")).await;
    assert_eq!(witness.status(&attempt("a")).await, Ok(Status::Absent));
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
#[allow(deprecated, reason = "the gatherer has only ring")]
async fn only_the_ledgers_owner_can_get_the_key_that_opens_a_link() {
    let server = Postgres::start(&["log_statement=all"]);
    let (gatherer, admin) = (Gathering::start(&server.url()).await, server.admin().await);
    let _ledger = open(&gathered(&server.url())).await;
    let (certificate, key) = credential(&admin).await.unwrap();

    let in_hex: String = key.iter().map(|byte| format!("{byte:02x}")).collect();
    assert!(server.log().contains("larkwire.gatherers") && !server.log().contains(&in_hex));

    let is_greeted = async |own: Option<(Vec<u8>, Vec<u8>)>| {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from(certificate.clone())).unwrap();
        let builder = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::ring::default_provider()));
        let builder = builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
        let config = match own {
            None => builder.with_no_client_auth(),
            Some((own, key)) => {
                builder.with_client_auth_cert(vec![own.into()], PrivatePkcs8KeyDer::from(key).into()).unwrap()
            }
        };
        let socket = TcpStream::connect(gatherer.address).await.unwrap();
        let link =
            TlsConnector::from(Arc::new(config)).connect("gatherer.invalid".try_into().unwrap(), socket);
        link.await.unwrap().read_u32().await.is_ok()
    };
    let forged = rcgen::generate_simple_self_signed(["gatherer.invalid".into()]).unwrap();
    assert!(is_greeted(Some((certificate.clone(), key))).await);
    assert!(!is_greeted(Some((forged.cert.der().to_vec(), forged.signing_key.serialize_der()))).await);
    assert!(!is_greeted(None).await);

    admin.batch_execute("CREATE ROLE auditor IN ROLE pg_read_all_data; SET ROLE auditor").await.unwrap();
    assert!(admin.query("SELECT key FROM larkwire.gatherers", &[]).await.unwrap().is_empty());
}

#[tokio::test]
async fn a_gatherer_refuses_a_file_and_an_address_that_names_no_machine() {
    for (location, address, cause) in [
        ("ledger.db", "127.0.0.1:0", "postgres://"),
        ("postgres://localhost/pay", "0.0.0.0:0", "cannot connect"),
    ] {
        let error = Gatherer::bind(location, address.parse().unwrap()).await.err().unwrap().to_string();
        assert!(error.contains(cause), "{error}");
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_gatherer_that_outlasts_a_restore_is_used_again() {
    let store = Store::postgres();
    let Store::Postgres(server) = &store else { unreachable!() };
    init(&server.url()).await;
    let _gatherer = Gathering::start(&server.url()).await;
    open(&gathered(&server.url())).await.close().await.unwrap();
    let without_its_row = "--exclude-table-data=larkwire.gatherers";
    server.call("pg_dump", &["--schema=larkwire", without_its_row, "--file=backup", &server.url()]);
    store.restore();
    accept_loss(&server.url()).await;
    pay(&open(&gathered(&server.url())).await, &attempt("after")).await;
}
