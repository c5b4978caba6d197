//! Lost answers, late batches, unreplicated commits, unsafe settings and TLS.

use std::time::Duration;

use larkwire_ledger::{Error, Ledger, Options, Reclaim, Status};
use rcgen::generate_simple_self_signed;

use crate::sqlite::assert_unusable;
use crate::support::*;

fn impatient() -> Options {
    Options { timeout: Duration::from_secs(3), ..options() }
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_commit_whose_answer_is_lost_is_recognised_on_the_next_try() {
    let server = Postgres::start(&[]);
    let relay = Relay::start(&server).await;
    let ledger = open(&relay.url).await;
    let attempt = stamped("a", &ledger);

    relay.trap("claim", Hold::Answer, false);
    let claim = claim(&ledger, &attempt).await;
    relay.deliver().await;
    relay.trap("settle", Hold::Answer, false);
    claim.complete(&receipt("paid")).await.unwrap();
    relay.deliver().await;
    assert_eq!(refusal(&ledger, &attempt).await, paid());
    assert_eq!(ledger.stamp().unwrap().ledger, attempt.stamp.unwrap().ledger);
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_claim_of_unknown_fate_is_released_when_the_store_is_back() {
    let server = Postgres::start(&[]);
    let relay = Relay::start(&server).await;
    let (ledger, other) = (open_with(&relay.url, impatient()).await, open(&server.url()).await);

    relay.trap("claim", Hold::Answer, true);
    assert!(ledger.claim(&attempt("a"), &payment(), Reclaim::Never).await.is_err());
    relay.deliver().await;
    assert_ne!(other.status(&attempt("a")).await.unwrap(), Status::Absent);
    relay.end_outage();
    until_status(&other, &attempt("a"), Status::Absent).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_claim_that_arrives_after_its_release_takes_no_effect() {
    let server = Postgres::start(&[]);
    let relay = Relay::start(&server).await;
    let ledger = open_with(&relay.url, impatient()).await;

    relay.trap("claim", Hold::Batch, true);
    assert!(ledger.claim(&attempt("a"), &payment(), Reclaim::Never).await.is_err());
    relay.end_outage();
    until("the release is durable", async || ledger.flush().await.is_ok()).await;
    relay.deliver().await;
    assert_eq!(open(&server.url()).await.status(&attempt("a")).await, Ok(Status::Absent));
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn an_edge_starts_without_the_store_and_a_response_outlasts_an_outage() {
    let server = Postgres::create();
    let ledger = Ledger::open(&server.url(), impatient()).await.unwrap();
    assert!(!ledger.is_available() && ledger.stamp().is_none());
    server.run(&[]);
    init(&server.url()).await;
    until("the store answers", async || ledger.is_available()).await;

    let claim = claim(&ledger, &attempt("a")).await;
    server.crash();
    assert!(matches!(claim.complete(&receipt("paid")).await, Err(Error::Unavailable(_))));
    server.run(&[]);
    until_status(&ledger, &attempt("a"), paid()).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn nothing_is_written_or_read_on_the_strength_of_a_cancelled_wait_for_the_standby() {
    let server = Postgres::start(&["client_min_messages=error"]);
    let (writer, reader) =
        (open_with(&server.url(), impatient()).await, open_with(&server.url(), impatient()).await);
    let claim = claim(&writer, &attempt("a")).await;

    server.reload("synchronous_standby_names = 'absent'").await;
    let admin = server.admin().await;
    let cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    until("commits wait", async || !admin.query(cancel, &[]).await.unwrap().is_empty()).await;
    tokio::spawn(async move { while admin.query(cancel, &[]).await.is_ok() {} });

    assert!(claim.complete(&receipt("paid")).await.is_err());
    let admin = server.admin().await;
    let visible = async || admin.query("SELECT FROM larkwire.results", &[]).await.unwrap().len() == 1;
    until("the response is committed locally", visible).await;
    until("the cause is named", async || {
        reader.status(&attempt("a")).await.unwrap_err().to_string().contains("may not be replicated")
    })
    .await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn nothing_is_confirmed_until_the_checkpointer_has_read_that_commits_must_wait() {
    let server = Postgres::start(&[]);
    init(&server.url()).await;
    let admin = server.admin().await;
    let pause = pause_checkpointer(&admin).await;
    server.reload("synchronous_standby_names = 'absent'").await;
    let is_set = "SELECT WHERE current_setting('synchronous_standby_names') <> ''";
    until("the setting shows", async || !admin.query(is_set, &[]).await.unwrap().is_empty()).await;

    let ledger = Ledger::open(&server.url(), impatient()).await.unwrap();
    until("the cause is named", async || {
        let refusal = ledger.claim(&attempt("a"), &payment(), Reclaim::Never).await.unwrap_err();
        refusal.to_string().contains("do not wait for a standby")
    })
    .await;

    drop(pause);
    let waiting = "SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query LIKE '%larkwire.apply_batches(%'";
    until("a batch is sent, and waits", async || !admin.query(waiting, &[]).await.unwrap().is_empty()).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn settings_that_can_lose_a_commit_are_refused() {
    let server = Postgres::start(&[]);
    init(&server.url()).await;
    server.crash();
    for (settings, cause) in [
        (&["fsync=off"][..], "fsync"),
        (&["full_page_writes=off"], "full_page_writes"),
        (&["synchronous_commit=off"], "synchronous_commit"),
        (&["synchronous_commit=local", "synchronous_standby_names=a"], "synchronous_commit"),
        (&["synchronous_commit=remote_write", "synchronous_standby_names=a"], "synchronous_commit"),
    ] {
        server.run(settings);
        assert_unusable(&server.url(), cause).await;
        server.crash();
    }

    server.run(&[]);
    let two_hosts = server.url().replace('@', &format!("@{}:1,", server.host));
    assert_unusable(&two_hosts, "synchronous_standby_names").await;
    let ledger = open_with(&server.url(), impatient()).await;
    server
        .admin()
        .await
        .batch_execute("SELECT pg_create_physical_replication_slot('standby')")
        .await
        .unwrap();
    assert_unusable(&server.url(), "synchronous_standby_names").await;
    server.admin().await.batch_execute("SELECT pg_drop_replication_slot('standby')").await.unwrap();
    until("the edge commits again", async || ledger.flush().await.is_ok()).await;

    server.reload("fsync = off").await;
    let refuses = async || ledger.flush().await.is_err_and(|error| error.to_string().contains("fsync"));
    until("an open connection notices the reload", refuses).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_restored_or_wiped_store_runs_no_payment_again() {
    let server = Postgres::start(&[]);
    let ledger = open_with(&server.url(), Options { timeout: Duration::from_secs(10), ..options() }).await;
    let kept = stamped("kept", &ledger);
    pay(&ledger, &kept).await;
    server.call("pg_basebackup", &["-d", &server.url(), "-D", "backup", "--checkpoint=fast", "--no-sync"]);
    let lost = stamped("lost", &ledger);
    pay(&ledger, &lost).await;

    server.crash();
    server.call("sh", &["-c", "rm -r data && mv backup data"]);
    server.run(&[]);
    assert_eq!(refusal(&ledger, &lost).await, Status::WrongLedger);
    assert_eq!(refusal(&ledger, &kept).await, paid());

    let wiped = stamped("wiped", &ledger);
    pay(&ledger, &wiped).await;
    let admin = server.admin().await;
    let wipe = async || admin.batch_execute("DROP SCHEMA larkwire CASCADE").await.is_ok();
    until("the wipe gets its locks", wipe).await;
    let refuses = async || ledger.flush().await.is_err_and(|error| error.to_string().contains("ledger init"));
    until("the edge has made no ledger of its own", refuses).await;
    init(&server.url()).await;
    until("the edge has found the new one", async || ledger.flush().await.is_ok()).await;
    assert_eq!(refusal(&ledger, &wiped).await, Status::WrongLedger);
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_later_format_a_wrong_login_and_a_missing_database_are_named() {
    let server = Postgres::start(&[]);
    let _ledger = open(&server.url()).await;
    server.admin().await.batch_execute("UPDATE larkwire.ledger SET format = 4").await.unwrap();
    assert_unusable(&server.url(), "format 4").await;
    assert_unusable(&server.url().replace("//postgres@", "//nobody@"), "nobody").await;
    assert_unusable(&format!("{}_typo", server.url()), "postgres_typo").await;
    let roots = server.write("roots.crt", &generate_simple_self_signed([]).unwrap().cert.pem());
    assert_unusable(&format!("{}?sslrootcert={roots}", server.url()), "does not support TLS").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn tls_checks_the_server_and_can_present_a_client_certificate() {
    let server = Postgres::create();
    let [own, client, other] = [(); 3].map(|()| generate_simple_self_signed([server.host.clone()]).unwrap());
    let roots = server.write("server.crt", &own.cert.pem());
    server.write("server.key", &own.signing_key.serialize_pem());
    let certificate = server.write("client.crt", &client.cert.pem());
    let key = server.write("client.key", &client.signing_key.serialize_pem());
    let marked = |name, pem: String| server.write(name, &format!("\u{feff}{pem}"));
    let marked = format!(
        "sslrootcert={}&sslcert={}&sslkey={}",
        marked("marked-server.crt", own.cert.pem()),
        marked("marked-client.crt", client.cert.pem()),
        marked("marked-client.key", client.signing_key.serialize_pem()),
    );
    let other_roots = server.write("other.crt", &other.cert.pem());
    server.write("pg_hba.conf", "hostssl all all all trust clientcert=verify-ca");
    server.run(&["ssl=on", "ssl_ca_file=client.crt"]);

    let url = |query: &str| format!("{}?sslcert={certificate}&sslkey={key}&{query}", server.url());
    pay(&open(&url(&format!("sslmode=verify-full&sslrootcert={roots}"))).await, &attempt("a")).await;
    pay(&open(&format!("{}?{marked}", server.url())).await, &attempt("b")).await;
    assert_unusable(&url(&format!("sslmode=require&sslrootcert={other_roots}")), "certificate").await;
    assert_unusable(&url("sslmode=disable"), "pg_hba.conf").await;
    assert_unusable(&format!("{}?sslrootcert={roots}", server.url()), "client certificate").await;
}
