//! Processes that follow one another, and share nothing but a folder of tickets.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use base64::Engine;
use futures_util::future::join_all;
use larkwire::client::Builder;
use larkwire::tls::{ClientTls, ServerTls, rustls};
use larkwire::{ErrorKind, Server};
use larkwire_h3::quic::EarlyData::{self, Accepted, Rejected, Unused};
use rcgen::PublicKeyData;
use tempfile::TempDir;
use tokio::time::{Instant, sleep};

use crate::returns::{Fleet, OTHER, read};
use crate::support::*;

struct Phone {
    fleet: Fleet,
    home: TempDir,
}

impl Phone {
    fn new() -> Self {
        Self::with(Identity::new())
    }

    fn with(identity: Identity) -> Self {
        let fleet = Fleet { identity, ..Fleet::new() };
        fleet.wire.keep_ip_address();
        Self { fleet, home: TempDir::new().unwrap() }
    }

    fn edge(&self) -> Server {
        self.fleet.serve(EDGE, self.fleet.identity.server())
    }

    fn folder(&self) -> PathBuf {
        self.home.path().join("cache/tickets")
    }

    fn app(&self) -> Builder {
        self.fleet.client().ticket_folder(self.folder())
    }

    fn files(&self) -> Vec<PathBuf> {
        fs::read_dir(self.folder()).unwrap().map(|entry| entry.unwrap().path()).collect()
    }

    fn ticket(&self) -> PathBuf {
        let [file] = self.files().try_into().expect("one ticket is kept");
        file
    }
}

/// Runs an app for one read. Gives what came of early data, and how many round trips the answer took.
async fn launch(app: Builder) -> (EarlyData, u128) {
    let client = app.build().unwrap();
    let began = Instant::now();
    read(&client, "/").await;
    let round_trips = began.elapsed().as_micros() / (2 * DELAY).as_micros();
    let early_data = client.connection().unwrap().stats().quic.early_data;
    client.close().await;
    (early_data, round_trips)
}

#[tokio::test(start_paused = true)]
async fn each_launch_after_the_first_is_answered_in_one_round_trip_and_its_read_runs_once() {
    let phone = Phone::new();
    let _edge = phone.edge();
    assert_eq!(launch(phone.app()).await, (Unused, 2));
    for _ in 0..20 {
        let before = phone.ticket();
        assert_eq!(launch(phone.app()).await, (Accepted, 1));
        assert!(!before.exists());
    }
    assert_eq!(phone.fleet.runs.load(Relaxed), 21);
    let mode = |path: PathBuf| fs::metadata(path).unwrap().permissions().mode() & 0o777;
    assert_eq!((mode(phone.folder()), mode(phone.ticket())), (0o700, 0o600));
}

#[tokio::test(start_paused = true)]
async fn so_it_is_at_the_edges_successor_and_at_another_edge() {
    let phone = Phone::new();
    let before = phone.edge();
    let client = phone.app().build().unwrap();
    read(&client, "/").await;
    before.drain(Duration::from_secs(30)).await;
    drop(client);
    let _after = phone.edge();
    assert_eq!(launch(phone.app()).await, (Accepted, 1));

    let _other = phone.fleet.serve(OTHER, phone.fleet.identity.server());
    let app = phone.fleet.client_of(OTHER).ticket_folder(phone.folder());
    assert_eq!(launch(app).await, (Accepted, 1));
}

#[tokio::test(start_paused = true)]
async fn from_a_new_address_the_read_waits_for_the_handshake_and_is_not_sent_again() {
    let phone = Phone { fleet: Fleet::new(), ..Phone::new() };
    let _edge = phone.edge();
    launch(phone.app()).await;
    assert_eq!(launch(phone.app()).await, (Accepted, 2));
}

#[tokio::test(start_paused = true)]
async fn a_ticket_survives_the_retry_of_an_edge_that_never_kept_it() {
    let phone = Phone { fleet: Fleet::new(), ..Phone::new() };
    let _before = phone.edge();
    launch(phone.app()).await;
    // With so little memory, every address must be proved first.
    let tls = phone.fleet.identity.server().with_secret(b"fleet");
    let after = phone.fleet.serve_with(EDGE, Server::builder(tls).memory_budget(3 << 20));
    assert_eq!(launch(phone.app()).await, (Accepted, 2));
    assert!(after.stats().retries > 0);
}

#[tokio::test(start_paused = true)]
async fn of_processes_that_start_together_one_uses_the_ticket() {
    let phone = Phone::new();
    let _edge = phone.edge();
    launch(phone.app()).await;
    let launches = join_all((0..5).map(|_| launch(phone.app()))).await;
    assert_eq!(launches, [(Accepted, 1), (Unused, 2), (Unused, 2), (Unused, 2), (Unused, 2)]);
    assert_eq!(launch(phone.app()).await, (Accepted, 1));
    assert_eq!(phone.files().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_running_app_does_not_offer_a_ticket_that_another_process_has_used() {
    let phone = Phone::new();
    let _edge = phone.edge();
    let running = phone.app().build().unwrap();
    read(&running, "/").await;
    running.close().await;
    assert_eq!(launch(phone.app()).await, (Accepted, 1));
    fs::remove_file(phone.ticket()).unwrap();
    sleep(Duration::from_secs(1)).await;
    read(&running, "/").await;
    assert_eq!(running.connection().unwrap().stats().quic.early_data, Unused);
}

#[tokio::test(start_paused = true)]
async fn a_ticket_that_is_restored_from_a_backup_is_turned_down_and_loses_no_request() {
    let phone = Phone::new();
    let _edge = phone.edge();
    launch(phone.app()).await;
    let (ticket, backup) = (phone.ticket(), phone.home.path().join("backup"));
    fs::copy(&ticket, &backup).unwrap();
    launch(phone.app()).await;
    fs::remove_file(phone.ticket()).unwrap();
    fs::rename(backup, ticket).unwrap();
    assert_eq!(launch(phone.app()).await, (Rejected, 2));
    assert_eq!(phone.fleet.runs.load(Relaxed), 3);
}

#[tokio::test(start_paused = true)]
async fn a_ticket_that_is_damaged_or_open_to_others_costs_one_round_trip_once() {
    let phone = Phone::new();
    let _edge = phone.edge();
    launch(phone.app()).await;
    for damage in 0..40 {
        let ticket = phone.ticket();
        let mut bytes = fs::read(&ticket).unwrap();
        let at = bytes.len() * damage / 40;
        match damage % 4 {
            0 => bytes.truncate(at),
            1 => bytes[at] ^= 1,
            2 => bytes.insert(at, 0),
            _ => fs::set_permissions(&ticket, fs::Permissions::from_mode(0o644)).unwrap(),
        }
        fs::write(ticket, bytes).unwrap();
        assert_eq!(launch(phone.app()).await, (Unused, 2));
    }
    assert_eq!(launch(phone.app()).await, (Accepted, 1));
}

#[tokio::test(start_paused = true)]
async fn a_folder_that_cannot_be_made_costs_the_round_trip_and_other_files_are_left_alone() {
    let phone = Phone::new();
    let _edge = phone.edge();
    let notes = phone.home.path().join("notes.ticket1");
    fs::write(&notes, "mine").unwrap();
    for (folder, expected) in [(notes.as_path(), (Unused, 2)), (phone.home.path(), (Accepted, 1))] {
        launch(phone.fleet.client().ticket_folder(folder)).await;
        assert_eq!(launch(phone.fleet.client().ticket_folder(folder)).await, expected);
    }
    assert_eq!(fs::read(notes).unwrap(), b"mine");
}

#[tokio::test(start_paused = true)]
async fn a_ticket_opens_no_way_round_new_pins_or_roots() {
    let phone = Phone::new();
    let _edge = phone.edge();
    let pin = |identity: &Identity| {
        let key = rcgen::KeyPair::from_pem(&identity.key).unwrap().subject_public_key_info();
        let hash = ring::digest::digest(&ring::digest::SHA256, &key);
        format!("sha256/{}", base64::engine::general_purpose::STANDARD.encode(hash))
    };
    launch(phone.app()).await;
    let stranger = Identity::new();
    for app in [phone.app().pin(pin(&stranger)), phone.app().tls(stranger.client())] {
        let error = app.build().unwrap().send(get("/")).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Tls);
        assert!(error.to_string().contains("invalid peer certificate"), "{error}");
    }
    assert_eq!(phone.fleet.runs.load(Relaxed), 1);
    let pinned = phone.app().pin(pin(&phone.fleet.identity));
    assert_eq!(launch(pinned.clone()).await, (Unused, 2));
    assert_eq!(launch(pinned).await, (Accepted, 1));
    assert_eq!(launch(phone.app()).await, (Accepted, 1));
}

#[tokio::test]
async fn a_ticket_does_not_outlive_its_certificate() {
    let mut params = rcgen::CertificateParams::new([NAME.to_owned()]).unwrap();
    let expiry = std::time::SystemTime::now() + Duration::from_secs(4);
    params.not_after = expiry.into();
    let key = rcgen::KeyPair::generate().unwrap();
    let certificate = params.self_signed(&key).unwrap().pem();
    let phone = Phone::with(Identity { certificate, key: key.serialize_pem() });
    let _edge = phone.edge();
    launch(phone.app()).await;
    phone.ticket();
    sleep(Duration::from_secs(5)).await;
    let error = phone.app().build().unwrap().send(get("/")).await.unwrap_err();
    assert!(error.to_string().contains("expired"), "{error}");
    assert_eq!(phone.fleet.runs.load(Relaxed), 1);
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_the_app_forgets_leaves_no_ticket() {
    let phone = Phone::new();
    let _edge = phone.edge();
    let client = phone.app().build().unwrap();
    let peer = client.peer(&get("/")).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    phone.ticket();
    client.forget_peer(&peer);
    assert_eq!(phone.files(), [] as [PathBuf; 0]);
}

#[tokio::test(start_paused = true)]
async fn the_folder_holds_32_tickets_however_many_servers_there_are() {
    let names = Vec::from_iter((0..40).map(|number| format!("{number}.example")));
    let made = rcgen::generate_simple_self_signed([&names[..], &[NAME.to_owned()]].concat()).unwrap();
    let phone = Phone::with(Identity { certificate: made.cert.pem(), key: made.signing_key.serialize_pem() });
    let _edge = phone.edge();
    for name in names {
        launch(phone.app().server_name(name)).await;
    }
    assert_eq!(phone.files().len(), 32);
}

#[tokio::test(start_paused = true)]
async fn every_cipher_suite_group_and_kind_of_key_serves_and_its_keys_can_be_updated() {
    let provider = larkwire::tls::provider();
    let suites = provider.cipher_suites.iter().filter(|suite| suite.tls13().is_some());
    let keys = [&rcgen::PKCS_ED25519, &rcgen::PKCS_ECDSA_P256_SHA256, &rcgen::PKCS_ECDSA_P384_SHA384];
    for ((suite, kind), group) in suites.zip(keys).zip(provider.kx_groups.iter().cycle()) {
        let key = rcgen::KeyPair::generate_for(kind).unwrap();
        let made = rcgen::CertificateParams::new([NAME.to_owned()]).unwrap().self_signed(&key).unwrap();
        let phone = Phone::with(Identity { certificate: made.pem(), key: key.serialize_pem() });
        let mut only = (*provider).clone();
        // The second is for Initial packets.
        only.cipher_suites = vec![*suite, provider.cipher_suites[0]];
        only.kx_groups = vec![*group];
        let key = rustls::pki_types::PrivatePkcs8KeyDer::from(key.serialize_der());
        let config = rustls::ServerConfig::builder_with_provider(only.into());
        let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let mut config = config.with_single_cert(vec![made.der().clone()], key.into()).unwrap();
        config.ignore_client_order = true;
        let _edge = phone.fleet.serve(EDGE, ServerTls::from_rustls(config, b"secret"));
        launch(phone.app()).await;
        // A server that asks for another key share takes no early data.
        let has_share = group.name() == rustls::NamedGroup::X25519;
        assert_eq!(launch(phone.app()).await.0, if has_share { Accepted } else { Rejected });

        let client = phone.app().build().unwrap();
        for _ in 0..4 {
            read(&client, "/").await;
            sleep(Duration::from_secs(2)).await;
            client.connection().unwrap().update_keys();
        }
        assert_eq!(client.stats().dials, 1);
    }
}

#[test]
fn a_rustls_configuration_is_refused_a_folder() {
    let own = ClientTls::from_rustls((*Identity::new().client().config(&[])).clone());
    let error = larkwire::Client::builder().tls(own).ticket_folder("tickets").build().unwrap_err();
    assert!(error.to_string().contains("cannot save its tickets"), "{error}");
}
