//! Pins, and authorities with less common keys. The certificates and pins come from `openssl`.

use std::process::Command;

use http::Request;
use larkwire::client::Builder;
use larkwire::tls::{ClientTls, ServerTls};
use larkwire::{Body, Client, Error, ErrorKind, Outcome, Server};
use tempfile::TempDir;

use crate::Firewall;

struct Authorities(TempDir);

impl Authorities {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn run(&self, script: &str) -> String {
        let output = Command::new("sh").args(["-ec", script]).current_dir(&self.0).output().unwrap();
        assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// Writes NAME.pem and NAME.key. The one named `leaf` is a server's.
    fn issue(&self, name: &str, curve: &str, issuer: Option<&str>, hash: &str) {
        let issuer =
            issuer.map_or_else(String::new, |issuer| format!("-CA {issuer}.pem -CAkey {issuer}.key"));
        self.run(&format!(
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:{curve} -nodes -keyout {name}.key \
             -out {name}.pem -subj /CN={name} -{hash} {issuer} -addext subjectAltName=IP:127.0.0.1 \
             -addext basicConstraints=CA:{}",
            name != "leaf"
        ));
    }

    fn pem(&self, names: &[&str]) -> String {
        self.run(&format!("cat {}.pem", names.join(".pem ")))
    }

    fn pin(&self, name: &str) -> String {
        let key = format!("openssl pkey -in {name}.key -pubout -outform der");
        format!("sha256/{}", self.run(&format!("{key} | openssl dgst -sha256 -binary | openssl base64")))
    }

    fn serve(&self, chain: &[&str]) -> Server {
        let tls = ServerTls::from_pem(self.pem(chain).as_bytes(), self.run("cat leaf.key").as_bytes());
        let service = tower::service_fn(async |_| http::Response::builder().body(Body::empty()));
        let server = Server::builder(tls.unwrap()).workers(1).tcp(true);
        server.bind(([127, 0, 0, 1], 0).into()).unwrap().serve(service).unwrap()
    }

    /// `root` signs `middle`, which signs `leaf`. `stranger` signs nothing.
    fn three_levels() -> Self {
        let made = Self::new();
        for (name, issuer) in
            [("root", None), ("middle", Some("root")), ("leaf", Some("middle")), ("stranger", None)]
        {
            made.issue(name, "P-256", issuer, "sha256");
        }
        made
    }
}

async fn get(builder: Builder, server: &Server) -> Result<(), Error> {
    let client = builder.edge(server.local_addr()).edge_host("api.test").build().unwrap();
    client.send(Request::get("https://api.test/").body(()).unwrap()).await.map(drop)
}

#[tokio::test]
async fn a_pin_must_be_of_a_key_that_vouches_for_the_server_over_quic_and_tcp() {
    let made = Authorities::three_levels();
    // The stranger is both trusted and sent along, and still has signed nothing.
    let server = made.serve(&["leaf", "middle", "stranger"]);
    let direct = Client::builder().root_pem(made.pem(&["root", "stranger"]));
    let over_tcp = direct.clone().network(std::sync::Arc::new(Firewall::blocking())).tcp_fallback(true);
    for builder in [direct, over_tcp] {
        let builder = builder.pin(made.pin("stranger"));
        for name in ["leaf", "middle", "root"] {
            get(builder.clone().pin(made.pin(name)), &server).await.expect(name);
        }
        let error = get(builder, &server).await.unwrap_err();
        assert_eq!((error.outcome(), error.kind()), (Outcome::NotProcessed, ErrorKind::Tls));
        assert!(error.to_string().contains(made.pin("leaf").trim()), "{error}");
    }
}

#[tokio::test]
async fn a_pin_neither_stands_in_for_trust_nor_is_passed_by_resumption() {
    let made = Authorities::three_levels();
    let server = made.serve(&["leaf", "middle"]);
    let untrusting = Client::builder().root_pem(made.pem(&["stranger"])).pin(made.pin("leaf"));
    assert_eq!(get(untrusting, &server).await.unwrap_err().kind(), ErrorKind::Tls);

    let shared = Client::builder().tls(ClientTls::from_pem(made.pem(&["root"]).as_bytes()).unwrap());
    get(shared.clone(), &server).await.unwrap();
    assert_eq!(get(shared.pin(made.pin("stranger")), &server).await.unwrap_err().kind(), ErrorKind::Tls);
}

#[test]
fn a_pin_is_read_as_okhttp_and_curl_write_it_or_refused() {
    let hash = format!("/{}=", "A".repeat(42));
    let build =
        |pin: String| Client::builder().root_pem(crate::Site::new().identity.cert.pem()).pin(pin).build();
    for good in [format!("sha256/{hash}"), format!("sha256//{hash}"), format!("\u{feff}sha256/{hash}\r\n")] {
        build(good).unwrap();
    }
    for bad in [hash.clone(), format!("sha1/{hash}"), "sha256/AAAA".into(), String::new()] {
        assert!(build(bad).unwrap_err().to_string().contains("sha256/"));
    }
}

#[tokio::test]
async fn a_root_may_have_any_nist_curve_and_sign_with_any_sha2_hash() {
    let (made, impostor) = (Authorities::new(), Authorities::new());
    for curve in ["P-256", "P-384", "P-521"] {
        impostor.issue("root", curve, None, "sha256");
        for hash in ["sha256", "sha384", "sha512"] {
            made.issue("root", curve, None, hash);
            made.issue("leaf", "P-256", Some("root"), hash);
            let server = made.serve(&["leaf"]);
            let trusting = |root: &Authorities| Client::builder().root_pem(root.pem(&["root"]));
            get(trusting(&made), &server).await.unwrap_or_else(|error| panic!("{curve} {hash}: {error}"));
            assert_eq!(get(trusting(&impostor), &server).await.unwrap_err().kind(), ErrorKind::Tls);
        }
    }
}
