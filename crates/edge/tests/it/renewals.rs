//! Certificates that follow their files, and secrets that are rotated.

use std::fs;
use std::path::Path;

use larkwire::tls::ClientTls;
use larkwire_edge::{Config, Edge};
use rustls::HandshakeKind;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::support::{
    Mock, PREAMBLE, Site, client_tls, config, connect, eventually, folder, get, one_route, round_trip,
    write_certificate,
};

async fn until_it_shows(site: &Site, folder: &Path) {
    eventually("the new certificate", async || connect(site.edge.local_addr(), folder).await.is_ok()).await;
}

fn copy(name: &str, from: &Path, to: &Path) {
    fs::copy(from.join(name), to.join(name)).unwrap();
}

/// Makes one request over TCP, which brings the client its next ticket.
async fn visit(site: &Site, client: &TlsConnector) -> std::io::Result<HandshakeKind> {
    let tcp = TcpStream::connect(site.edge.local_addr()).await?;
    let tls = client.connect("localhost".try_into().unwrap(), tcp).await?;
    let kind = tls.get_ref().1.handshake_kind().unwrap();
    round_trip(tls, "GET / HTTP/1.1\r\nhost: api.test\r\nconnection: close\r\n\r\n").await;
    Ok(kind)
}

fn over_tcp(trust: &ClientTls) -> TlsConnector {
    trust.fresh_sessions().config(&[b"http/1.1"]).into()
}

#[tokio::test]
async fn a_renewal_counts_once_its_certificate_and_key_agree_and_costs_no_connection() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("fine");
    let (own, old, new) = (site.folder.path(), folder(), folder());
    copy("cert.pem", own, old.path());

    copy("cert.pem", new.path(), own);
    site.metric("larkwire_reload_failed 1").await;
    connect(site.edge.local_addr(), old.path()).await.unwrap();
    copy("key.pem", new.path(), own);
    until_it_shows(&site, new.path()).await;
    site.metric("larkwire_reload_failed 0").await;
    visit(&site, &over_tcp(&client_tls(new.path()))).await.unwrap();
    assert_eq!(site.ask(get("/")).await.body, "fine");
}

#[tokio::test]
async fn a_certificate_that_is_missing_expired_or_not_yet_valid_replaces_none() {
    let (site, _backend) = Site::with_mock("").await;
    let (own, old) = (site.folder.path(), folder());
    for name in ["cert.pem", "key.pem"] {
        copy(name, own, old.path());
    }
    for years in [None, Some([2001, 2002]), Some([2201, 2202])] {
        fs::remove_file(own.join("cert.pem")).unwrap();
        if let Some(years) = years {
            let key = rcgen::KeyPair::generate().unwrap();
            let mut params = rcgen::CertificateParams::new(["localhost".to_owned()]).unwrap();
            [params.not_before, params.not_after] = years.map(|year| rcgen::date_time_ymd(year, 1, 1));
            fs::write(own.join("key.pem"), key.serialize_pem()).unwrap();
            fs::write(own.join("cert.pem"), params.self_signed(&key).unwrap().pem()).unwrap();
        }
        site.metric("larkwire_reload_failed 1").await;
        connect(site.edge.local_addr(), old.path()).await.unwrap();
        for name in ["cert.pem", "key.pem"] {
            copy(name, old.path(), own);
        }
        site.metric("larkwire_reload_failed 0").await;
    }
}

/// Kubernetes updates a Secret so. A renewal does not read the secret's file, which would need a new edge.
#[tokio::test]
async fn a_swapped_link_renews_the_files_that_the_last_reload_named_and_tickets_stay_good() {
    let (own, first, second) = (folder(), folder(), folder());
    let link = |to: &Path| {
        std::os::unix::fs::symlink(to, own.path().join("next")).unwrap();
        fs::rename(own.path().join("next"), own.path().join("tls")).unwrap();
    };
    link(first.path());
    fs::write(own.path().join("secret"), [1; 32]).unwrap();
    let mut backend = Mock::start();
    backend.always("fine");
    let settings = format!("secret_file = 'secret'\n{}", one_route(&[&backend.url], ""));
    let edge = Edge::start(config(own.path(), &settings)).await.unwrap();
    let linked =
        PREAMBLE.replace("'cert.pem", "'tls/cert.pem").replace("'key.pem", "'tls/key.pem") + &settings;
    let phone = connect(edge.local_addr(), own.path()).await.unwrap();
    assert!(edge.reload(&Config::parse(&linked, own.path()).unwrap()).unwrap().is_empty());
    let site = Site { edge, phone, folder: folder() };
    until_it_shows(&site, first.path()).await;
    let client = over_tcp(&client_tls(first.path()));
    assert_eq!(visit(&site, &client).await.unwrap(), HandshakeKind::Full);

    fs::write(own.path().join("secret"), [2; 32]).unwrap();
    link(second.path());
    until_it_shows(&site, second.path()).await;
    assert_eq!(visit(&site, &client).await.unwrap(), HandshakeKind::Resumed);
}

#[tokio::test]
async fn in_a_rotation_each_step_resumes_the_sessions_of_its_neighbours_and_the_last_retires_the_first() {
    let mut backend = Mock::start();
    backend.always("fine");
    let shared = folder();
    fs::write(shared.path().join("new"), [2; 32]).unwrap();
    fs::write(shared.path().join("old"), [1; 32]).unwrap();
    // The second begins with the secret that an edge draws from its key.
    for steps in [
        [
            "secret_file = 'old'",
            "secret_file = 'old'\nold_secret_file = 'new'",
            "secret_file = 'new'\nold_secret_file = 'old'",
            "secret_file = 'new'",
        ],
        [
            "",
            "old_secret_file = 'new'",
            "secret_file = 'new'\nold_secret_file = 'key.pem'",
            "secret_file = 'new'",
        ],
    ] {
        let mut sites = Vec::new();
        for step in steps {
            let own = folder();
            for name in ["cert.pem", "key.pem", "old", "new"] {
                copy(name, shared.path(), own.path());
            }
            sites.push(Site::start_in(own, &format!("{step}\n{}", one_route(&[&backend.url], ""))).await);
        }
        for (from, to) in [(0, 1), (1, 0), (1, 2), (2, 1), (2, 3), (3, 2), (0, 2), (0, 3), (1, 3)] {
            let client = over_tcp(&client_tls(shared.path()));
            visit(&sites[from], &client).await.unwrap();
            let expected = if from < 2 && to == 3 { HandshakeKind::Full } else { HandshakeKind::Resumed };
            assert_eq!(visit(&sites[to], &client).await.unwrap(), expected, "{from} to {to} of {steps:?}");
        }
    }
}

#[tokio::test]
async fn the_settings_hash_is_that_of_the_file_in_force() {
    let backend = Mock::start();
    let settings = |top| format!("{top}\n{}", one_route(&[&backend.url], ""));
    let line = |top| {
        let hash =
            ring::digest::digest(&ring::digest::SHA256, format!("{PREAMBLE}{}", settings(top)).as_bytes());
        let digits: String = hash.as_ref().iter().map(|byte| format!("{byte:02x}")).collect();
        format!("larkwire_settings_info{{sha256=\"{digits}\"}} 1")
    };
    let site = Site::start(&settings("")).await;
    fs::write(site.folder.path().join("old"), [1; 32]).unwrap();
    let reload = |top| site.edge.reload(&config(site.folder.path(), &settings(top))).unwrap();
    assert_eq!(
        reload("old_secret_file = 'old'\nload_balancer_config = 1"),
        ["old_secret_file", "load_balancer_config"]
    );
    site.metric(&line("")).await;
    assert!(reload("access_log = true").is_empty());
    site.metric(&line("access_log = true")).await;
    write_certificate(site.folder.path());
    until_it_shows(&site, site.folder.path()).await;
    site.metric(&line("access_log = true")).await;
}

#[test]
fn a_bad_setting_for_a_rotation_is_refused_with_its_line() {
    let folder = folder();
    fs::write(folder.path().join("short"), "hunter2").unwrap();
    for (setting, expected) in [
        ("old_secret_file = 'short'", "at least 32 random bytes"),
        ("old_secret_file = 'none'", "cannot read"),
        ("load_balancer_config = 7", "from 0 to 6"),
    ] {
        let text = format!("{PREAMBLE}{setting}\n{}", one_route(&["http://127.0.0.1:1"], ""));
        let error = Config::parse(&text, folder.path()).err().unwrap().to_string();
        assert!(error.contains("line 6:") && error.contains(expected), "{error}");
    }
}

#[test]
fn the_settings_in_the_example_for_kubernetes_are_valid() {
    let manifest = include_str!("../../../../deploy/kubernetes.yml");
    let settings = manifest.split_once("edge.toml: |\n").unwrap().1.split_once("\n---").unwrap().0;
    let folder = folder();
    for (from, to) in [("cert.pem", "tls/tls.crt"), ("key.pem", "tls/tls.key"), ("key.pem", "secret/current")]
    {
        assert!(manifest.contains(&format!("path: {to} ")), "{to} is not mounted");
        fs::create_dir_all(folder.path().join(to).parent().unwrap()).unwrap();
        fs::copy(folder.path().join(from), folder.path().join(to)).unwrap();
    }
    Config::parse(&format!("ledger = 'ledger.db'\n{settings}"), folder.path()).unwrap();
}

const VALID: [i32; 2] = [2001, 2201];
const EXPIRED: [i32; 2] = [2001, 2002];

/// Writes a chain with these years: the first certificate's, and then one for each issue of its intermediate.
fn write_chain(folder: &Path, name: &str, first: [i32; 2], intermediates: &[[i32; 2]]) {
    let params = |name: &str, years: [i32; 2]| {
        let mut params = rcgen::CertificateParams::new([name.to_owned()]).unwrap();
        params.distinguished_name.push(rcgen::DnType::CommonName, name);
        [params.not_before, params.not_after] = years.map(|year| rcgen::date_time_ymd(year, 1, 1));
        params
    };
    let [key, middle_key, root_key] = [(); 3].map(|()| rcgen::KeyPair::generate().unwrap());
    let root = rcgen::Issuer::new(params("root", VALID), &root_key);
    let middle = rcgen::Issuer::new(params("middle", VALID), &middle_key);
    let mut chain = params(&format!("{name}.test"), first).signed_by(&key, &middle).unwrap().pem();
    for &years in intermediates {
        chain += &params("middle", years).signed_by(&middle_key, &root).unwrap().pem();
    }
    fs::write(folder.join(format!("{name}.key")), key.serialize_pem()).unwrap();
    fs::write(folder.join(format!("{name}.pem")), chain).unwrap();
}

fn with_a_second_certificate(backend: &Mock) -> String {
    format!("[[certificate]]\ncert = 'shop.pem'\nkey = 'shop.key'\n{}", one_route(&[&backend.url], ""))
}

async fn take_over(site: &Site, settings: &str) -> Result<Edge, larkwire_edge::StartError> {
    let text = PREAMBLE.replace("127.0.0.1:0", &site.edge.local_addr().to_string()) + settings;
    Edge::take_over(Config::parse(&text, site.folder.path()).unwrap(), || ()).await
}

#[tokio::test]
async fn no_kind_of_change_takes_a_chain_that_is_out_of_date() {
    for (first, intermediate) in [(VALID, EXPIRED), (EXPIRED, VALID), (VALID, [2200, 2201])] {
        let (own, backend) = (folder(), Mock::start());
        let settings = with_a_second_certificate(&backend);
        write_chain(own.path(), "shop", VALID, &[VALID]);
        let site = Site::start_in(own, &settings).await;
        write_chain(site.folder.path(), "shop", first, &[intermediate]);
        site.metric("larkwire_reload_failed 1").await;
        let changed = config(site.folder.path(), &settings);
        for error in [
            Edge::check(&changed).unwrap_err().to_string(),
            site.edge.reload(&changed).unwrap_err().to_string(),
            format!("{:?}", take_over(&site, &settings).await.err().unwrap()),
        ] {
            assert!(error.contains("shop.test") && error.contains("valid only from"), "{error}");
        }
    }
}

#[tokio::test]
async fn a_chain_that_has_expired_in_service_stops_no_start_and_no_other_change() {
    let (own, backend) = (folder(), Mock::start());
    let settings = with_a_second_certificate(&backend);
    write_chain(own.path(), "shop", EXPIRED, &[VALID]);
    let site = Site::start_in(own, &settings).await;
    site.edge.reload(&config(site.folder.path(), &settings)).unwrap();
    write_certificate(site.folder.path());
    until_it_shows(&site, site.folder.path()).await;
    take_over(&site, &settings).await.unwrap();
}

#[tokio::test]
async fn an_expired_intermediate_does_not_count_beside_its_successor() {
    let (own, backend) = (folder(), Mock::start());
    write_chain(own.path(), "shop", VALID, &[EXPIRED, VALID]);
    Edge::check(&config(own.path(), &with_a_second_certificate(&backend))).unwrap();
}
