use base64::prelude::{BASE64_STANDARD, Engine};
use larkwire_edge::Config;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};

use crate::support::{PREAMBLE, folder};

/// Lines 6 to 8.
const BASE: &str = "[pool.api]\nbackends = ['http://127.0.0.1:1']\n[[route]]\n";

fn error(text: &str) -> String {
    Config::parse(text, folder().path()).err().expect("an error").to_string()
}

#[test]
fn the_example_is_valid_however_it_was_saved() {
    let example =
        std::fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/edge.toml")).unwrap();
    for text in [example.clone(), format!("\u{feff}{}", example.replace('\n', "\r\n"))] {
        Config::parse(&text, folder().path()).unwrap();
    }
}

#[test]
fn a_chain_whose_second_certificate_has_lost_a_line_is_refused() {
    let folder = folder();
    let file = folder.path().join("cert.pem");
    let leaf = std::fs::read_to_string(&file).unwrap();
    std::fs::write(&file, leaf.clone() + &leaf.replace(leaf.lines().nth(2).unwrap(), "")).unwrap();
    let error = Config::parse(&format!("{PREAMBLE}{BASE}"), folder.path()).err().unwrap().to_string();
    assert!(error.contains("is damaged"), "{error}");
}

#[test]
fn a_chain_whose_signatures_do_not_fit_its_keys_is_refused() {
    let params = || {
        let mut params = CertificateParams::new(["localhost".to_owned()]).unwrap();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.use_authority_key_identifier_extension = true;
        params
    };
    let new_key = || KeyPair::generate().unwrap();
    let root = CertifiedIssuer::self_signed(params(), new_key()).unwrap();
    let namesake = CertifiedIssuer::self_signed(params(), new_key()).unwrap();
    let middle = CertifiedIssuer::signed_by(params(), new_key(), &root).unwrap();
    let key = new_key();
    let leaf = params().signed_by(&key, &middle).unwrap();
    let folder = folder();
    std::fs::write(folder.path().join("key.pem"), key.serialize_pem()).unwrap();
    let is_refused = |issuers: &[&[u8]]| {
        let pem = |der| {
            format!(
                "-----BEGIN CERTIFICATE-----\n{}\n-----END CERTIFICATE-----\n",
                BASE64_STANDARD.encode(der)
            )
        };
        let chain = leaf.pem() + &issuers.iter().map(pem).collect::<String>();
        std::fs::write(folder.path().join("cert.pem"), chain).unwrap();
        let parsed = Config::parse(&format!("{PREAMBLE}{BASE}"), folder.path());
        parsed.inspect_err(|error| assert!(error.to_string().contains("is damaged"), "{error}")).is_err()
    };
    let changed = |at: usize| {
        let mut der = middle.der().to_vec();
        der[at] ^= 1;
        der
    };
    assert!(!is_refused(&[middle.der()]));
    assert!(!is_refused(&[root.der(), middle.der()]));
    assert!(!is_refused(&[middle.der(), namesake.der()]));
    let key_at = memchr::memmem::find(middle.der(), middle.key().public_key_raw()).unwrap();
    assert!(is_refused(&[&changed(key_at + 9)]));
    assert!(is_refused(&[&changed(middle.der().len() - 5), root.der()]));
}

#[test]
fn a_size_may_have_a_unit_and_a_key_set_may_have_a_byte_order_mark() {
    let folder = folder();
    let keys =
        r#"{"keys": [{"kty": "OKP", "crv": "Ed25519", "x": "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"}]}"#;
    std::fs::write(folder.path().join("keys.json"), format!("\u{feff}{keys}\r\n")).unwrap();
    for more in [
        "[http3]\ntable_bytes = 8192",
        "[http3]\ntable_bytes = '8KiB'",
        "user = { jwks = 'keys.json', any_audience = true }",
    ] {
        Config::parse(&format!("{PREAMBLE}{BASE}{more}"), folder.path()).expect(more);
    }
}

#[test]
fn a_memory_budget_that_would_admit_no_phone_is_refused() {
    let eight_workers = PREAMBLE.replace("workers = 1", "workers = 8");
    for (size, preamble) in [("512", PREAMBLE), ("'4MiB'", &eight_workers)] {
        let message = error(&format!("memory_budget = {size}\n{preamble}{BASE}"));
        assert!(message.contains("line 1: `memory_budget`") && message.contains("under 1 MiB"), "{message}");
    }
}

#[test]
fn a_bad_setting_is_named_with_its_line() {
    for (more, expected) in [
        ("requre_key = false", "line 9: `requre_key`: unknown field"),
        ("require_key = 'no'", "line 9: `require_key`: invalid type"),
        ("head_timeout = 5", "line 9: `head_timeout`: write a time with its unit"),
        ("head_timeout = '5'", "line 9: `head_timeout`: `5` is not a time"),
        ("path = '/v2/*'", "line 9: `path`: `/v2/*` is not a plain path prefix"),
        ("host = 'https://a.test'", "line 9: `host`: `https://a.test` is not a host name"),
        ("refused_statuses = [200]", "line 9: `refused_statuses`: 200 is not an error status"),
        ("refused_statuses = [401, 303]", "line 9: `refused_statuses`: 303 is a redirect, which is stored"),
        ("refused_statuses = [301]", "take it out, and pay at the final URL"),
        ("require_key = true", "line 8: a route with `require_key` must state `refused_statuses`"),
        ("caller_headers = ['x y']", "line 9: `caller_headers`: `x y` is not a header name"),
        ("pool = 'apl'", "line 9: `pool`: name one of the pools: api"),
        ("user = { jwks = 'none.json' }", "line 9: `user`: cannot read"),
        ("[[route]]\npath = '/'", "line 9: the route on line 8 has the same host and path"),
        ("[http3]\ntable_bytes = '64KiB'", "line 10: `table_bytes`: a table must be under 64 KiB"),
        ("host = 'a.*.test'", "or a wildcard such as"),
        ("host = '*'", "or a wildcard such as"),
        ("[pool.b]\nbackends_file = 'none.txt'", "line 10: `backends_file`: cannot read"),
        ("[pool.b]\nbackends_file = 'cert.pem'", "cert.pem: line 1: write a backend as"),
        ("[pool.b]\nbackends = ['http+srv://_b._tcp.test:80']", "SRV records give the ports"),
        ("[pool.b]\nbackends = ['http+unix://app.sock']", "the socket's whole path"),
        ("[pool.b]\nbackends = ['http://b']\ngrpc_health = ''", "`grpc_health` needs HTTP/2"),
        (
            "[pool.b]\nbackends = []\nresolvers = ['dns.test']",
            "line 11: `resolvers`: `dns.test` is not an address",
        ),
        ("[pool.empty]", "line 9: add `backends"),
        ("[pool.b]\nbackends = ['localhost:80']", "line 10: `backends`: write a backend as http://"),
        ("[pool.b]\nbackends = ['http://b:80800']", "line 10: `backends`: "),
        ("[pool.b]\nbackends = ['http://b/api']", "line 10: `backends`: requests keep their own path"),
    ] {
        let message = error(&format!("{PREAMBLE}{BASE}{more}"));
        assert!(message.contains(expected), "{more}: {message}");
    }
}

#[test]
fn a_missing_setting_or_unusable_file_is_named() {
    assert!(error(BASE).contains("add `listen"));
    assert!(error(PREAMBLE).contains("add `[[route]]`"));
    let with_key = |key| error(&format!("{}{BASE}", PREAMBLE.replace("key.pem", key)));
    assert!(with_key("none.pem").contains("line 3: `key`: cannot read"));
    assert!(with_key("cert.pem").contains("cannot use cert.pem with cert.pem"));
}

#[test]
fn a_mistyped_ledger_is_refused_without_showing_its_password() {
    for value in
        ["'postgres://edge:hunter2@db/unclosed", "'postgres:/e:hunter2@db'", "'host=db password=hunter2'"]
    {
        let message = error(&format!("ledger = {value}"));
        assert!(message.contains("line 1: `ledger`") && !message.contains("hunter2"), "{message}");
    }
}
