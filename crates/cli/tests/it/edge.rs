//! `larkwire edge` as a process: its signals, its logs and `--check`.

use std::fs;
use std::time::Duration;

use larkwire_lab::stage::{Process, Stage};
use nix::sys::signal::Signal;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

struct Site {
    stage: Stage,
    backend: Process,
    _folder: TempDir,
}

impl Site {
    async fn new() -> Self {
        let folder = TempDir::new().unwrap();
        let stage =
            Stage::new(env!("CARGO_BIN_EXE_larkwire").into(), folder.path().into(), "api.test").unwrap();
        let backend =
            stage.serve("backend", &mut stage.command(["backend", "--listen", "127.0.0.1:0"])).await;
        Self { backend: backend.unwrap(), stage, _folder: folder }
    }

    /// Writes the config file, with `top` from line 1, and returns the command that reads it.
    fn configure(&self, top: &str, route: &str) -> tokio::process::Command {
        let text = format!(
            "{top}\nlisten = '127.0.0.1:0'\ncert = 'cert.pem'\nkey = 'key.pem'\nledger = 'ledger.db'\nworkers = 1\n\
             [pool.api]\nbackends = ['http://{}']\n[[route]]\n{route}",
            self.backend.address()
        );
        fs::write(self.stage.file("edge.toml"), text).unwrap();
        let mut command = self.stage.command(["edge", "--log-format", "json", "--config"]);
        command.arg(self.stage.file("edge.toml")).env_remove("RUST_LOG").env_remove("LARKWIRE_LEDGER");
        command.env("SSLKEYLOGFILE", self.stage.file("secrets"));
        command
    }

    async fn request(&self, edge: &Process, path: &str, more: &[&str]) -> String {
        let mut command =
            self.stage.command(["request", &format!("https://{}{path}", edge.address()), "--ca"]);
        let output = command.arg(self.stage.certificate()).args(more).output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    fn log(&self) -> String {
        fs::read_to_string(self.stage.file("edge.log")).unwrap()
    }

    async fn logged(&self, text: &str) {
        let wait = async {
            while !self.log().contains(text) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), wait).await.expect(text);
    }
}

#[tokio::test]
async fn check_names_a_bad_line_and_starts_nothing() {
    let site = Site::new().await;
    assert!(site.configure("", "").arg("--check").output().await.unwrap().status.success());
    assert!(!site.stage.file("ledger.db").exists());

    let output = site.configure("tcp = 'yes'", "").arg("--check").output().await.unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("edge.toml, line 1: `tcp`"), "{output:?}");
}

#[tokio::test]
async fn check_holds_a_chains_last_signature_against_the_systems_roots() {
    use rcgen::{CertificateParams, CertifiedIssuer, DnType, IsCa, KeyIdMethod, KeyPair};
    let params = |name: &str, key_identifier: u8| {
        let mut params = CertificateParams::new(["localhost".to_owned()]).unwrap();
        params.distinguished_name.push(DnType::CommonName, name);
        params.is_ca = IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        params.use_authority_key_identifier_extension = true;
        params.key_identifier_method = KeyIdMethod::PreSpecified(vec![key_identifier]);
        params
    };
    let new_key = || KeyPair::generate().unwrap();
    let new_root =
        |name, identifier| CertifiedIssuer::self_signed(params(name, identifier), new_key()).unwrap();
    let root = new_root("root", 1);
    let middle = CertifiedIssuer::signed_by(params("middle", 2), new_key(), &root).unwrap();
    let key = new_key();
    let leaf = params("leaf", 3).signed_by(&key, &middle).unwrap();
    let good = leaf.pem() + &middle.pem();
    // Eight letters from the end of its Base64, which is within the signature.
    let end = good.rfind("-----END").unwrap();
    let (at, letter) = good[..end].rmatch_indices(|it: char| it.is_ascii_alphanumeric()).nth(8).unwrap();
    let mut damaged = good.clone();
    damaged.replace_range(at..=at, if letter == "A" { "B" } else { "A" });

    let site = Site::new().await;
    let [chain_file, key_file, roots_file] =
        ["chain.pem", "chain.key", "roots.pem"].map(|it| site.stage.file(it));
    std::fs::write(&key_file, key.serialize_pem()).unwrap();
    let more = format!("[[certificate]]\ncert = {chain_file:?}\nkey = {key_file:?}");
    for (chain, roots, is_refused) in [
        (&good, root.pem(), false),
        (&good, new_root("root", 9).pem(), false),
        (&good, new_root("stranger", 1).pem(), false),
        (&good, "no roots".into(), false),
        (&damaged, root.pem(), true),
    ] {
        std::fs::write(&chain_file, chain).unwrap();
        std::fs::write(&roots_file, roots).unwrap();
        let output = site
            .configure("", &more)
            .arg("--check")
            .env("SSL_CERT_FILE", &roots_file)
            .output()
            .await
            .unwrap();
        assert_eq!(output.status.success(), !is_refused, "{output:?}");
        assert_eq!(String::from_utf8_lossy(&output.stderr).contains("is damaged"), is_refused, "{output:?}");
    }
}

#[tokio::test]
async fn check_of_two_hundred_chains_takes_seconds_and_finds_damage_in_the_last() {
    use rcgen::{CertificateParams, CertifiedIssuer, IsCa, KeyPair};
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    let root = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
    let site = Site::new().await;
    let (mut more, mut last) = (String::new(), None);
    for host in (0..200).map(|n| format!("h{n}.test")) {
        let (key, file) = (KeyPair::generate().unwrap(), site.stage.file(format!("{host}.pem")));
        let mut params = CertificateParams::new([host]).unwrap();
        params.use_authority_key_identifier_extension = true;
        let leaf = params.signed_by(&key, &root).unwrap().pem();
        let rest = root.pem() + &key.serialize_pem();
        std::fs::write(&file, leaf.clone() + &rest).unwrap();
        more += &format!("[[certificate]]\ncert = {file:?}\nkey = {file:?}\n");
        last = Some((file, leaf, rest));
    }
    let check = async || {
        let output = site.configure("", &more).arg("--check").kill_on_drop(true).output();
        tokio::time::timeout(std::time::Duration::from_secs(60), output).await.unwrap().unwrap()
    };
    assert!(check().await.status.success());

    let (file, mut leaf, rest) = last.unwrap();
    let end = leaf.rfind("-----END").unwrap();
    let (at, letter) = leaf[..end].rmatch_indices(|it: char| it.is_ascii_alphanumeric()).nth(8).unwrap();
    leaf.replace_range(at..=at, if letter == "A" { "B" } else { "A" });
    std::fs::write(file, leaf + &rest).unwrap();
    let errors = String::from_utf8(check().await.stderr).unwrap();
    assert!(errors.contains("h199.test.pem") && errors.contains("is damaged"), "{errors}");
}

#[tokio::test]
async fn sighup_applies_a_good_file_and_ignores_a_bad_one_and_sigterm_exits_cleanly() {
    let site = Site::new().await;
    let mut edge = site.stage.serve("edge", &mut site.configure("", "path = '/old'")).await.unwrap();
    assert!(site.request(&edge, "/bytes/8", &[]).await.starts_with("no_route"));

    for (route, logged) in [("path = '/bytes'", "\"reloaded\""), ("path = 7", "not reloaded")] {
        site.configure("", route);
        edge.signal(Signal::SIGHUP).unwrap();
        site.logged(logged).await;
        assert_eq!(site.request(&edge, "/bytes/8", &[]).await, "/bytes/8");
    }
    assert!(edge.terminate().await.unwrap().success());
}

#[tokio::test]
async fn logs_are_json_and_hold_no_credential_query_or_body() {
    let site = Site::new().await;
    let mut command = site.configure("access_log = true", "");
    let mut edge = site.stage.serve("edge", command.env("RUST_LOG", "debug")).await.unwrap();
    let secrets = ["-H", "authorization: Bearer hunter2", "-H", "cookie: sid=hunter2", "-d", "card=hunter2"];
    site.request(&edge, "/pay?token=hunter2", &secrets).await;
    edge.terminate().await.unwrap();

    let log = site.log();
    assert!(!log.contains("hunter2"), "{log}");
    let lines: Vec<serde_json::Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(lines.iter().any(|line| line["target"] == "access" && line["fields"]["path"] == "/pay"), "{log}");
}

#[tokio::test]
async fn tls_secrets_and_traces_are_written_only_on_request() {
    for asked in [false, true] {
        let site = Site::new().await;
        fs::create_dir(site.stage.file("traces")).unwrap();
        let traced = asked && cfg!(feature = "qlog");
        let top = &format!("key_log = {asked}\n{}", if traced { "qlog_dir = 'traces'" } else { "" });
        let mut edge = site.stage.serve("edge", &mut site.configure(top, "")).await.unwrap();
        site.request(&edge, "/bytes/8", &[]).await;
        edge.terminate().await.unwrap();
        assert_eq!(site.stage.file("secrets").exists(), asked);
        assert_eq!(fs::read_dir(site.stage.file("traces")).unwrap().next().is_some(), traced);
    }
}

#[tokio::test]
async fn check_refuses_one_port_for_clients_and_for_the_admin() {
    let site = Site::new().await;
    let file = site.stage.file("one-port.toml");
    let text = "listen = '0.0.0.0:8443'\nadmin = '127.0.0.1:8443'\ncert = 'cert.pem'\nkey = 'key.pem'\nledger = 'ledger.db'\n\
                [pool.api]\nbackends = ['http://127.0.0.1:1']\n[[route]]\n";
    std::fs::write(&file, text).unwrap();
    let output = site.stage.command(["edge", "--check", "--config"]).arg(file).output().await.unwrap();
    assert!(!output.status.success() && crate::text(&output.stderr).contains("has that port"), "{output:?}");
}

#[tokio::test]
async fn check_refuses_a_ledger_with_which_the_edge_cannot_start() {
    let site = Site::new().await;
    for (top, ledger, cause) in [
        ("", "postgres://u@127.0.0.1:1/db?sslmode=require&sslrootcert=missing.pem", "missing.pem"),
        ("", "postgres://u@127.0.0.1:1/db?sslmod=require", "sslmod"),
        ("", "postgres://u@127.0.0.1:54e2/db", "port"),
        ("key_retention = '500ms'", "./ledger.db", "retention"),
        ("", "./cert.pem", "not a database"),
        ("", "./cert.pem/ledger.db", "not a directory"),
        ("", ".", "is a directory"),
    ] {
        let mut command = site.configure(top, "");
        command.current_dir(site.stage.file(".")).args(["--check", "--ledger", ledger]);
        let output = command.output().await.unwrap();
        assert!(!output.status.success() && crate::text(&output.stderr).contains(cause), "{output:?}");
    }
}

#[tokio::test]
async fn a_clean_stop_leaves_the_ledger_whole_in_its_one_file() {
    let site = Site::new().await;
    let mut edge = site.stage.serve("edge", &mut site.configure("", "")).await.unwrap();
    assert!(edge.terminate().await.unwrap().success());
    assert!(site.stage.file("ledger.db").exists() && !site.stage.file("ledger.db-wal").exists());
    assert!(site.configure("", "").arg("--check").output().await.unwrap().status.success());
}

/// Two attempts at one payment and one at another, at an edge with these flags before a backend that gives only 401.
async fn verdicts_on_401(site: &Site, flags: &[&str], key: &str) -> Vec<String> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let backend = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let _ = stream.read(&mut [0; 4096]).await;
            let _ =
                stream.write_all(b"HTTP/1.1 401 \r\ncontent-length: 0\r\nconnection: close\r\n\r\n").await;
        }
    });
    let mut command = site.stage.command(["edge", "--listen", "127.0.0.1:0", "--backend", &backend]);
    command.current_dir(site.stage.file("")).env_remove("RUST_LOG");
    command.args(["--cert", "cert.pem", "--key", "key.pem", "--ledger", "ledger.db", "--workers", "1"]);
    let mut edge = site.stage.serve("edge", command.args(flags)).await.unwrap();
    let mut verdicts = Vec::new();
    for key in [key, key, &format!("{key}-2")] {
        let more = ["-i", "-X", "POST", "-H", &format!("idempotency-key: {key}"), "-H", "authorization: ann"];
        let head = site.request(&edge, "/pay", &more).await;
        let verdict = head.lines().find_map(|line| line.strip_prefix("larkwire-verdict: "));
        verdicts.push(verdict.unwrap_or("none").to_owned());
    }
    edge.terminate().await.unwrap();
    verdicts
}

#[tokio::test]
async fn only_the_flag_lets_a_401_free_a_key_and_an_edge_without_it_says_so_once() {
    for (flags, verdicts, warnings) in [
        (&[][..], ["none", "replayed", "none"], 1),
        (&["--refused-statuses", "none"], ["none", "replayed", "none"], 0),
        (&["--refused-statuses", "401,429"], ["invalid"; 3], 0),
    ] {
        let site = Site::new().await;
        assert_eq!(verdicts_on_401(&site, flags, "the-key-of-a-payment").await, verdicts, "{flags:?}");
        assert_eq!(site.log().lines().filter(|line| line.contains("refused_statuses")).count(), warnings);
    }
}

#[tokio::test]
async fn the_flag_takes_no_redirect() {
    let site = Site::new().await;
    for (statuses, cause) in
        [("401,303", "303 is a redirect"), ("200", "not an error"), ("4xx", "such as 401,429")]
    {
        let mut command =
            site.stage.command(["edge", "--listen", "127.0.0.1:0", "--backend", "http://127.0.0.1:1"]);
        command.args(["--cert", "cert.pem", "--key", "key.pem", "--check", "--refused-statuses", statuses]);
        let output = command.output().await.unwrap();
        assert!(!output.status.success() && crate::text(&output.stderr).contains(cause), "{output:?}");
    }
}
