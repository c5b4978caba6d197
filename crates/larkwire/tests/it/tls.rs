//! Trust, resumption and reloading.

use std::sync::Arc;

use larkwire::tls::{self, ClientTls, ServerTls};
use larkwire::{Connection, ErrorKind, Outcome, Server};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn an_untrusted_certificate_or_a_wrong_name_is_refused() {
    let site = Site::new(echo());
    let mut untrusting = site.options();
    untrusting.tls = Identity::new().client();
    for (name, options) in [(NAME, untrusting), ("other.test", site.options())] {
        let error = Connection::connect(EDGE, name, &options).await.unwrap_err();
        assert_eq!((error.outcome(), error.kind()), (Outcome::NotProcessed, ErrorKind::Tls));
        assert!(error.to_string().contains("certificate"), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_authority_may_serve_only_if_it_is_itself_trusted_current_and_rightly_named() {
    let authority = |last_year| {
        let mut params = rcgen::CertificateParams::new([NAME.to_owned()]).unwrap();
        params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        params.not_after = rcgen::date_time_ymd(last_year, 1, 1);
        let key = rcgen::KeyPair::generate().unwrap();
        Identity { certificate: params.self_signed(&key).unwrap().pem(), key: key.serialize_pem() }
    };
    let (current, other, expired) = (authority(4000), authority(4000), authority(2000));
    let site = Site::new(echo());
    for (served, trusted, name, problem) in [
        (&current, &current, NAME, None),
        (&current, &current, "other.test", Some("not valid for name")),
        (&current, &other, NAME, Some("UnknownIssuer")),
        (&expired, &expired, NAME, Some("expired")),
    ] {
        site.server.set_tls(served.server());
        let mut options = site.options();
        options.tls = trusted.client();
        match (Connection::connect(EDGE, name, &options).await, problem) {
            (Err(error), Some(problem)) => assert!(error.to_string().contains(problem), "{error}"),
            (connected, _) => assert_eq!((connected.err().map(|error| error.kind()), problem), (None, None)),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_handshake_takes_one_round_trip() {
    let site = Site::new(echo());
    let began = tokio::time::Instant::now();
    site.connect().await;
    assert!(began.elapsed() < 3 * DELAY, "it took {:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_new_certificate_serves_new_connections_and_disturbs_no_old_one() {
    let mut site = Site::new(echo());
    let old = site.connect().await;
    let renewed = Identity::new();
    site.server.set_tls(renewed.server());
    assert_eq!(site.try_connect().await.unwrap_err().kind(), ErrorKind::Tls);
    site.identity = renewed;
    for connection in [old, site.connect().await] {
        assert_eq!(fetch(&connection, post("hello")).await.unwrap(), "hello");
    }
}

#[tokio::test(start_paused = true)]
async fn a_ticket_from_one_edge_resumes_on_another_with_the_same_secret() {
    // The other edges have certificates that the phone does not trust, so only resumption can succeed.
    let (identity, wire) = (Identity::new(), Wire::default());
    let edge = |port, identity: &Identity, secret: &[u8]| {
        wire.serve(Server::builder(identity.server().with_secret(secret)), (EDGE.ip(), port).into(), echo())
    };
    let edges = [
        edge(1, &identity, b"fleet"),
        edge(2, &Identity::new(), b"fleet"),
        edge(3, &Identity::new(), b"other"),
    ];
    let mut options = larkwire::ConnectOptions::new(identity.client());
    options.network = Arc::new(wire.clone());
    for (edge, resumes) in edges.iter().zip([true, true, false]) {
        let connection = Connection::connect(edge.local_addr(), NAME, &options).await;
        assert_eq!(connection.is_ok(), resumes);
        tokio::time::sleep(10 * DELAY).await;
    }
}

#[tokio::test(start_paused = true)]
async fn new_settings_reach_new_connections() {
    let site = Site::with(echo(), |builder| builder.extra_settings(vec![(0x4242, 1)]));
    let old = site.connect().await;
    site.server.set_extra_settings(vec![(0x4242, 2)]);
    site.server.set_tls(site.identity.server());
    assert_eq!((old.peer_setting(0x4242), site.connect().await.peer_setting(0x4242)), (Some(1), Some(2)));
}

#[test]
fn pem_files_work_as_editors_save_them() {
    let Identity { certificate, key } = Identity::new();
    let windows = |text: &str| format!("\u{feff}{}", text.trim_end().replace('\n', "\r\n"));
    ServerTls::from_pem(windows(&certificate).as_bytes(), windows(&key).as_bytes()).unwrap();
    ClientTls::from_pem(windows(&certificate).as_bytes()).unwrap();
    let both = format!("subject=edge.test\n{key}\n{certificate}");
    ServerTls::from_pem(both.as_bytes(), both.as_bytes()).unwrap();
}

#[test]
fn unusable_pem_files_are_named_for_what_they_lack() {
    let (ours, other) = (Identity::new(), Identity::new());
    let error = |chain: &str, key: &str| ServerTls::from_pem(chain.as_bytes(), key.as_bytes()).unwrap_err();
    assert!(matches!(error(&ours.key, &ours.certificate), tls::Error::Missing("certificate")));
    assert!(error(&ours.certificate, &ours.certificate).to_string().contains("private key"));
    assert!(matches!(error(&ours.certificate, &other.key), tls::Error::KeyMismatch));
    assert!(ClientTls::from_pem_file("no-such.pem").unwrap_err().to_string().contains("no-such.pem"));
}

#[tokio::test(start_paused = true)]
async fn a_chain_is_served_whole_however_its_files_were_joined() {
    let site = Site::new(echo());
    let (leaf, issuer) = (&site.identity.certificate, Identity::new().certificate);
    for chain in [
        format!("{leaf}{issuer}"),
        format!("{leaf}{issuer}# {}", issuer.replace('\n', "\n# ")),
        format!("{}{issuer}", leaf.trim_end()),
        format!("\u{feff}{leaf}\u{feff}{issuer}"),
        format!("{leaf}  {}", issuer.replace('\n', "\t\n  ")),
        format!("{leaf}{issuer}").replace('\n', " "),
        format!("Bag Attributes\n{leaf}---\n# ---------- issuer -------\n{issuer}\0").replace('\n', "\r"),
    ] {
        site.server.set_tls(ServerTls::from_pem(chain.as_bytes(), site.identity.key.as_bytes()).unwrap());
        let client = larkwire::Client::builder().edge(EDGE.to_string()).server_name(NAME);
        let client = client.tls(site.identity.client()).network(Arc::new(site.wire.clone())).build().unwrap();
        assert_eq!(client.peer(&get("/")).await.unwrap().certificates.len(), 2, "{chain}");
    }
}

#[test]
fn a_chain_with_a_section_that_cannot_be_read_is_refused() {
    let (ours, issuer) = (Identity::new(), Identity::new().certificate);
    for (damaged, problem) in [
        (issuer[1..].to_owned(), "BEGIN"),
        (issuer.replacen("BEGIN", "begin", 1), "BEGIN"),
        (issuer.replacen("BEGIN ", "BEGIN\u{a0}", 1), "BEGIN"),
        (issuer.replace("-----", "\u{2014}\u{2013}"), "BEGIN"),
        (issuer[..200].to_owned(), "END"),
        (format!("{}\n{issuer}", &issuer[..200]), "END"),
        (issuer.replace("CERTIFICATE", "TRUSTED CERTIFICATE"), "openssl x509"),
        (issuer.replace("CERTIFICATE", "PKCS7"), "openssl pkcs7"),
    ] {
        let chain = format!("{}{damaged}", ours.certificate);
        let error = ServerTls::from_pem(chain.as_bytes(), ours.key.as_bytes()).unwrap_err();
        assert!(error.to_string().contains(problem), "{error}: {damaged}");
    }
}
