//! Backends that ask the edge for a certificate.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use larkwire::payment::Verdict::Unavailable;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::version::{TLS12, TLS13};
use rustls::{RootCertStore, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

use crate::support::{PREAMBLE, Site, config, eventually, folder, get, one_route, payment, request};

const MUTUAL: &str =
    "pool.ca = 'cert.pem'\npool.server_name = 'localhost'\npool.cert = 'own.pem'\npool.key = 'own-key.pem'";
const KINDS: [(&str, Manner); 6] = [
    ("https", Manner::Usual),
    ("https", Manner::Curt),
    ("https", Manner::Ticketless),
    ("https", Manner::Tls12),
    ("h2", Manner::Usual),
    ("h2", Manner::Tls12),
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Manner {
    Usual,
    /// It refuses a certificate by closing with no alert, as Python's asyncio does.
    Curt,
    Ticketless,
    Tls12,
}

struct Authority(CertifiedIssuer<'static, KeyPair>);

/// It answers with the serial number of its client's certificate, and the host that it was given.
struct Backend {
    url: String,
    requests: Arc<AtomicUsize>,
}

impl Authority {
    fn new() -> Self {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        Self(CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap())
    }

    /// Writes the edge's own certificate and key.
    fn issue(&self, folder: &Path, serial: u8) {
        let key = KeyPair::generate().unwrap();
        let mut params = CertificateParams::new(["edge.test".to_owned()]).unwrap();
        params.serial_number = Some(vec![serial].into());
        fs::write(folder.join("own.pem"), params.signed_by(&key, &self.0).unwrap().pem()).unwrap();
        fs::write(folder.join("own-key.pem"), key.serialize_pem()).unwrap();
    }

    async fn backend(&self, folder: &Path, scheme: &str, manner: Manner) -> Backend {
        let mut roots = RootCertStore::empty();
        roots.add(self.0.der().clone()).unwrap();
        let provider = larkwire::tls::provider();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone());
        let mut tls = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[if manner == Manner::Tls12 { &TLS12 } else { &TLS13 }])
            .unwrap()
            .with_client_cert_verifier(verifier.build().unwrap())
            .with_single_cert(
                vec![CertificateDer::from_pem_file(folder.join("cert.pem")).unwrap()],
                PrivateKeyDer::from_pem_file(folder.join("key.pem")).unwrap(),
            )
            .unwrap();
        tls.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        if manner == Manner::Ticketless {
            tls.send_tls13_tickets = 0;
        }
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("{scheme}://{}", listener.local_addr().unwrap());
        let backend = Backend { url, requests: Arc::default() };
        let (acceptor, requests) = (TlsAcceptor::from(Arc::new(tls)), backend.requests.clone());
        tokio::spawn(async move {
            while let Ok((tcp, _)) = listener.accept().await {
                tokio::spawn(serve(acceptor.clone(), tcp, manner, requests.clone()));
            }
        });
        backend
    }
}

/// It reads on after the backend has gone, so that no reset overtakes an alert.
async fn relay(mut tcp: TcpStream, backend: tokio::io::DuplexStream) {
    let ((mut from_edge, mut to_edge), (mut from_backend, mut to_backend)) =
        (tcp.split(), tokio::io::split(backend));
    let up = async {
        _ = tokio::io::copy(&mut from_edge, &mut to_backend).await;
        _ = to_backend.shutdown().await;
        from_edge.read_to_end(&mut Vec::new()).await
    };
    let down = async { (tokio::io::copy(&mut from_backend, &mut to_edge).await, to_edge.shutdown().await) };
    _ = tokio::join!(up, down);
}

async fn serve(acceptor: TlsAcceptor, tcp: TcpStream, manner: Manner, requests: Arc<AtomicUsize>) {
    use x509_cert::der::Decode;
    let (inner, outer) = tokio::io::duplex(1 << 16);
    let relay = tokio::spawn(relay(tcp, outer));
    let Ok(tls) = acceptor.accept(inner).await else {
        // On this runtime's one thread, the relay has yet to pass the alert on.
        if manner == Manner::Curt {
            relay.abort();
        }
        return;
    };
    let session = tls.get_ref().1;
    let shown = x509_cert::Certificate::from_der(&session.peer_certificates().unwrap()[0]).unwrap();
    let serial = shown.tbs_certificate.serial_number.as_bytes()[0];
    let is_http2 = session.alpn_protocol() == Some(b"h2");
    let service = service_fn(move |request: http::Request<hyper::body::Incoming>| {
        requests.fetch_add(usize::from(request.method() != "OPTIONS"), SeqCst);
        let named = request.headers().get("host").map(|host| host.to_str().unwrap());
        let text = format!("{serial} {}", request.uri().host().or(named).unwrap());
        async move {
            http_body_util::BodyExt::collect(request.into_body()).await?;
            Ok::<_, hyper::Error>(http::Response::new(text))
        }
    });
    let io = TokioIo::new(tls);
    _ = if is_http2 {
        hyper::server::conn::http2::Builder::new(TokioExecutor::new()).serve_connection(io, service).await
    } else {
        hyper::server::conn::http1::Builder::new().serve_connection(io, service).await
    };
}

/// The wait for a ticket is a part of `connect_timeout`, which is otherwise a minute here.
fn pool_of(backend: &Backend, manner: Manner, rules: &str) -> String {
    let settings = one_route(&[&backend.url], rules);
    if manner == Manner::Ticketless { settings.replace("'1m'", "'8s'") } else { settings }
}

#[tokio::test]
async fn a_backend_is_shown_the_pools_certificate_and_host_and_after_a_reload_the_new_ones() {
    for (scheme, manner) in KINDS {
        let (folder, authority) = (folder(), Authority::new());
        authority.issue(folder.path(), 1);
        let backend = authority.backend(folder.path(), scheme, manner).await;
        let settings = |host| pool_of(&backend, manner, &format!("{MUTUAL}\npool.host = '{host}'"));
        let site = Site::start_in(folder, &settings("inner.test")).await;
        assert_eq!(site.ask(get("/")).await.body, "1 inner.test");
        assert_eq!(site.ask(payment()).await.body, "1 inner.test");

        authority.issue(site.folder.path(), 2);
        site.edge.reload(&config(site.folder.path(), &settings("inner.test"))).unwrap();
        assert_eq!(site.ask(get("/")).await.body, "2 inner.test");
        site.edge.reload(&config(site.folder.path(), &settings("other.test"))).unwrap();
        assert_eq!(site.ask(get("/")).await.body, "2 other.test");
    }
}

#[tokio::test]
async fn a_pools_certificate_follows_its_files() {
    let (folder, authority) = (folder(), Authority::new());
    authority.issue(folder.path(), 1);
    let backend = authority.backend(folder.path(), "h2", Manner::Usual).await;
    let site = Site::start_in(folder, &one_route(&[&backend.url], MUTUAL)).await;
    assert_eq!(site.ask(get("/")).await.body, "1 api.test");
    authority.issue(site.folder.path(), 2);
    eventually("the new certificate", async || {
        let answer = site.ask(request("POST", "/", &[], "7")).await;
        assert_eq!(answer.status, 200);
        answer.body == "2 api.test"
    })
    .await;
}

#[tokio::test]
async fn a_write_whose_backend_refuses_the_certificate_is_not_processed() {
    for (scheme, manner) in KINDS {
        for rules in [MUTUAL, "pool.ca = 'cert.pem'\npool.server_name = 'localhost'"] {
            let folder = folder();
            Authority::new().issue(folder.path(), 1);
            let backend = Authority::new().backend(folder.path(), scheme, manner).await;
            let site = Site::start_in(folder, &pool_of(&backend, manner, rules)).await;
            for write in [payment(), request("POST", "/", &[], vec![7; 3_000_000])] {
                assert_eq!(site.ask(write).await.gist(), (503, Some(Unavailable)), "{scheme} {manner:?}");
            }
            site.backend_is(&backend.url, false).await;
            assert_eq!(backend.requests.load(SeqCst), 0);
        }
    }
}

#[tokio::test]
async fn a_payment_goes_on_to_a_backend_that_accepts_the_certificate() {
    let (folder, authority) = (folder(), Authority::new());
    authority.issue(folder.path(), 1);
    let stranger = Authority::new().backend(folder.path(), "https", Manner::Curt).await;
    let friend = authority.backend(folder.path(), "https", Manner::Curt).await;
    let site = Site::start_in(folder, &one_route(&[&stranger.url, &friend.url], MUTUAL)).await;
    assert_eq!(site.ask(payment()).await.body, "1 api.test");
    site.backend_is(&stranger.url, false).await;
    assert_eq!(friend.requests.load(SeqCst), 1);
}

#[test]
fn a_pools_bad_setting_is_refused_with_its_line() {
    let folder = folder();
    Authority::new().issue(folder.path(), 1);
    for (scheme, setting, expected) in [
        ("https", "cert = 'own.pem'", "line 9: `cert`: mutual TLS needs both"),
        ("https", "key = 'own-key.pem'", "line 9: `key`: mutual TLS needs both"),
        ("https", "cert = 'own.pem'\nkey = 'key.pem'", "line 9: `cert`: cannot use own.pem with key.pem"),
        ("https", "cert = 'own.pem'\nkey = 'none.pem'", "line 10: `key`: cannot read"),
        ("http", "cert = 'own.pem'\nkey = 'own-key.pem'", "line 9: `cert`: no backend of this pool uses TLS"),
        ("http", "host = 'https://a.test'", "line 9: `host`: `https://a.test` is not a host"),
        ("http", "host = 'me@a.test'", "line 9: `host`"),
        ("http", "host = 'a.test:http'", "line 9: `host`"),
        ("http", "host = '$host'", "line 9: `host`"),
        ("http", "host = ''", "line 9: `host`"),
        ("http", "sticky_by = 'x-device'", "`sticky_by` needs `sticky = true`"),
    ] {
        let text =
            format!("{PREAMBLE}[[route]]\n[pool.main]\nbackends = ['{scheme}://127.0.0.1:1']\n{setting}");
        let error = larkwire_edge::Config::parse(&text, folder.path()).err().unwrap().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
