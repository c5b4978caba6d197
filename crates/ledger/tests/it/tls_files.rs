//! Where and when the files of a PostgreSQL URL are read.

use std::path::Path;

use larkwire_ledger::location_in;
use rcgen::generate_simple_self_signed;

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
