//! Where and when the files of a PostgreSQL URL are read.

use std::path::Path;

use larkwire_ledger::{Ledger, location_in};
use rcgen::{BasicConstraints, CertificateParams, IsCa, KeyPair, generate_simple_self_signed};

use crate::support::*;

#[test]
fn relative_paths_start_at_the_folder() {
    let url = |query| format!("postgres://app:a?sslkey=b@db/pay?{query}");
    let place = |location: &str| location_in(Path::new("/etc/a&b"), location).unwrap();
    assert_eq!(place("ledger.db"), "/etc/a&b/ledger.db");
    assert_eq!(
        place(&url("sslrootcert=ca.pem&sslcert=/c.pem&sslkey=%2Fk.pem")),
        url("sslrootcert=%2Fetc%2Fa%26b/ca.pem&sslcert=/c.pem&sslkey=%2Fk.pem")
    );
    for same in [url("sslrootcert=system&sslmode=require"), "postgres://db/pay".into()] {
        assert_eq!(place(&same), same);
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_new_connection_reads_renewed_certificates() {
    let server = Postgres::create();
    let renew = || {
        let own = generate_simple_self_signed([server.host.clone()]).unwrap();
        server.write("server.key", &own.signing_key.serialize_pem());
        server.write("server.crt", &own.cert.pem())
    };
    let roots = renew();
    server.run(&["ssl=on"]);
    let ledger = open(&format!("{}?sslrootcert={roots}", server.url())).await;
    let admin = server.admin().await;
    renew();
    admin.batch_execute("SELECT pg_reload_conf(), pg_sleep(1)").await.unwrap();
    let end =
        "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE application_name = 'larkwire'";
    admin.batch_execute(end).await.unwrap();
    pay(&ledger, &attempt("a")).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_server_may_show_the_authority_that_is_trusted_if_that_has_its_name() {
    // As `openssl req -x509` makes them.
    let authority = |name: &str| {
        let key = KeyPair::generate().unwrap();
        let mut certificate = CertificateParams::new([name.to_owned()]).unwrap();
        certificate.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        (certificate.self_signed(&key).unwrap().pem(), key.serialize_pem())
    };
    let server = Postgres::create();
    let serve = |name: &str| {
        let (certificate, key) = authority(name);
        server.write("server.key", &key);
        let roots = server.write("server.crt", &certificate);
        server.run(&["ssl=on"]);
        roots
    };
    let url = |roots: &str| format!("{}?sslmode=verify-full&sslrootcert={roots}", server.url());
    let refusal = async |roots: &str| match Ledger::open(&url(roots), options()).await {
        Ok(edge) => edge.flush().await.unwrap_err().to_string(),
        Err(error) => error.to_string(),
    };

    let roots = serve("elsewhere");
    assert!(refusal(&roots).await.contains("not valid for name"));
    server.crash();
    let roots = serve(&server.host);
    let stranger = server.write("stranger.crt", &authority(&server.host).0);
    assert!(refusal(&stranger).await.contains("UnknownIssuer"));
    pay(&open(&url(&roots)).await, &attempt("a")).await;
}
