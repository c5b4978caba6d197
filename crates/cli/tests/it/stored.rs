//! What each release has stored opens whole: its ledgers, its handles and its saved state. From 0.6.0 on, so do its
//! witnesses and its purge list, and its claims settle by the rows that a backend wrote for it.
//!
//! `tests/stored/freeze.py` makes a release's fixtures with its own programs. They never change afterwards.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, UNIX_EPOCH};

use axum::response::IntoResponse;
use http::{HeaderMap, Request, StatusCode};
use http_body_util::BodyExt;
use larkwire::Client;
use larkwire::client::SavedState;
use larkwire::payment::{Handle, VERDICT};
use larkwire_lab::stage::{Process, Stage};
use larkwire_ledger::WitnessFolder;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::net::TcpListener;

use crate::postgres::Postgres;
use crate::settling::until_metric;
use crate::{ANY_PORT, databases, stage, text};

const SHARED: &str = "shared.test";
const PER_USER: &str = "users.test";
const SETTLING: &str = "settling.test";

macro_rules! releases {
    ($($module:ident: $version:literal,)*) => {$(
        mod $module {
            #[tokio::test]
            async fn a_sqlite_ledger_answers_every_payment() {
                super::open_on_sqlite(super::Release($version)).await;
            }

            #[tokio::test]
            #[ignore = "needs PostgreSQL"]
            async fn a_postgresql_ledger_answers_every_payment() {
                super::open_on_postgresql(super::Release($version)).await;
            }

            #[test]
            fn saved_state_loses_nothing() {
                super::read_saved_state(super::Release($version));
            }
        }
    )*};
}

releases! {
    of_0_1_0: "0.1.0",
    of_0_2_0: "0.2.0",
    of_0_3_0: "0.3.0",
    of_0_4_0: "0.4.0",
    of_0_5_0: "0.5.0",
    of_0_6_0: "0.6.0",
}

#[test]
fn the_witnesses_of_0_6_0_are_found_and_read() {
    let folder = WitnessFolder(Release("0.6.0").file("witnesses"));
    for shard in 0..2 {
        let found = folder.list(&format!("postgres://postgres@127.0.0.1:24436/shard{shard}")).unwrap();
        assert!(matches!(&found[..], [witness] if witness.shard == shard && witness.clock > 0), "{found:?}");
    }
}

#[tokio::test]
async fn format_2_takes_no_response_from_an_operator() {
    let (_folder, stage) = stage();
    fs::copy(Release("0.5.0").file("sqlite.db"), stage.file("ledger.db")).unwrap();
    fs::write(stage.file("receipt"), "paid").unwrap();
    let run = async |words: &[&str]| {
        let mut command = stage.command(["ledger", "--ledger=ledger.db"]);
        command.args(words).current_dir(stage.file("")).output().await.unwrap()
    };
    let doubts = run(&["list", "--json"]).await;
    let doubt: Value = text(&doubts.stdout).lines().next().unwrap().parse().unwrap();
    let [key, attempt] = ["key", "attempt"].map(|field| doubt[field].as_str().unwrap());
    let resolve = ["resolve", key, "--attempt", attempt, "--ran", "--body=receipt"];
    let refusal = run(&resolve).await;
    assert!(text(&refusal.stderr).contains("ledger migrate"), "{refusal:?}");
    assert!(run(&["migrate"]).await.status.success());
    assert!(run(&resolve).await.status.success());
}

#[derive(Clone, Copy)]
struct Release(&'static str);

/// One line of a fixture's list.
#[derive(Clone, Debug, Deserialize)]
struct Payment {
    host: String,
    kind: String,
    key: String,
    handle: Option<Handle>,
    /// What the backend got as `larkwire-payment` and `larkwire-attempt`, and so has in its table.
    payment: Option<String>,
    attempt: Option<String>,
}

#[derive(Deserialize)]
struct Tokens {
    payer: String,
    other: String,
}

#[derive(Debug, PartialEq)]
struct Answer {
    status: u16,
    verdict: Option<String>,
    body: String,
}

/// Today's programs, on a release's ledger.
struct Site {
    release: Release,
    stage: Stage,
    stores: Vec<String>,
    /// How often each `HOST/pay/KIND` has run since the upgrade.
    runs: Arc<Mutex<HashMap<String, u32>>>,
    _folder: TempDir,
}

fn read_saved_state(release: Release) {
    let stored: Value = release.json("saved-state.json");
    let state: SavedState = release.json("saved-state.json");
    assert_eq!(serde_json::to_value(&state).unwrap(), stored);
}

async fn open_on_sqlite(release: Release) {
    let (folder, stage) = stage();
    let file = stage.file("ledger.db");
    fs::copy(release.file("sqlite.db"), &file).unwrap();
    // An upgrade finds the file where the release left it, so it must not pass for a copy.
    if release.notes_its_home() {
        let born = fs::metadata(&file).unwrap().created().unwrap().duration_since(UNIX_EPOCH).unwrap();
        let database = rusqlite::Connection::open(&file).unwrap();
        database.execute("UPDATE last_home SET file = ?", [format!("born {}", born.as_nanos())]).unwrap();
    }
    let stores = vec![file.display().to_string()];
    Site { release, stage, stores, runs: Arc::default(), _folder: folder }.upgrade("sqlite.jsonl").await;
}

async fn open_on_postgresql(release: Release) {
    let (folder, stage) = stage();
    let server = Postgres::start(&[]);
    let mut stores = Vec::new();
    for (shard, url) in databases(&server, ["a", "b"]).await.into_iter().enumerate() {
        let dump = release.file(&format!("postgresql-{shard}.sql"));
        if !dump.exists() {
            break;
        }
        let dump = server.write("dump.sql", &fs::read_to_string(dump).unwrap());
        server.call("psql", &[&url, "--set=ON_ERROR_STOP=1", "--file", &dump]);
        // As on SQLite. A home is a row that names the transaction which wrote it, and one from a subtransaction.
        if release.notes_its_home() {
            let at_home = "DO $$ DECLARE home uuid := gen_random_uuid(); writer xid; BEGIN
                DELETE FROM larkwire.homes;
                INSERT INTO larkwire.homes VALUES (home, false) RETURNING xmin INTO writer;
                UPDATE larkwire.homes SET written_by = writer;
                BEGIN INSERT INTO larkwire.homes VALUES (home, false, writer); EXCEPTION WHEN OTHERS THEN RAISE; END;
            END $$";
            server.call("psql", &[&url, "--command", at_home]);
        }
        // With no address noted, the first that is used becomes the ledger's own.
        if release.settles() {
            server.call("psql", &[&url, "--command", "DELETE FROM larkwire.places"]);
        }
        stores.push(url);
    }
    Site { release, stage, stores, runs: Arc::default(), _folder: folder }.upgrade("postgresql.jsonl").await;
}

impl Release {
    fn file(self, name: &str) -> PathBuf {
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored").join(self.0).join(name)
    }

    fn json<T: DeserializeOwned>(self, name: &str) -> T {
        serde_json::from_slice(&fs::read(self.file(name)).unwrap()).unwrap()
    }

    fn has_users(self) -> bool {
        self.0 != "0.1.0"
    }

    fn is_of_format_1(self) -> bool {
        matches!(self.0, "0.1.0" | "0.2.0" | "0.3.0")
    }

    fn notes_its_home(self) -> bool {
        !self.is_of_format_1() && self.0 != "0.4.0"
    }

    fn settles(self) -> bool {
        self.notes_its_home() && self.0 != "0.5.0"
    }
}

impl Site {
    async fn upgrade(&self, list: &str) {
        let list = fs::read_to_string(self.release.file(list)).unwrap();
        let payments: Vec<Payment> = list.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        let tokens: Tokens = self.release.json("tokens.json");

        let scope = format!("--per-user={PER_USER}=sub");
        let names_users = self.release.is_of_format_1() && self.release.has_users();
        let migrate: &[&str] = if names_users { &["migrate", &scope] } else { &["migrate"] };
        self.kill_at_ever_later_moments(migrate).await;
        let said = self.ledger(migrate).await;
        assert_eq!(said.contains("without a trace"), self.release.is_of_format_1(), "{said}");
        if self.release.settles() {
            let said = self.ledger(&["voids", "--allow", &format!("{SETTLING}/pay/unnamed/")]).await;
            assert!(said.contains("again. No route's voids are barred"), "{said}");
            self.ledger(&["voids", "--allow", SETTLING]).await;
        }
        // No void is believed of a claim that is older than the retention, which is a year at most.
        let is_timely = self.ledger(&["list", "--json"]).await.lines().all(|doubt| {
            let claimed_at = serde_json::from_str::<Value>(doubt).unwrap()["claimed_at"].as_u64().unwrap();
            UNIX_EPOCH.elapsed().unwrap().as_secs() < claimed_at + 365 * 24 * 3600
        });
        let edge = self.start_edge(&payments).await;
        let client = Client::builder()
            .edge(edge.address())
            .server_name("localhost")
            .root_pem(fs::read(self.stage.certificate()).unwrap())
            .restore(self.release.json("saved-state.json"))
            .build()
            .unwrap();

        // The edge settles the others by itself.
        let doubts = self.ledger(&["list", "--json"]).await;
        assert_eq!(
            doubts.lines().filter(|doubt| !doubt.contains(SETTLING)).count(),
            payments.iter().filter(|it| it.kind == "doubt").count(),
            "{doubts}"
        );
        for payment in &payments {
            self.check(&client, payment, &tokens, is_timely).await;
        }
        if self.release.settles() {
            until_metric(&edge, "larkwire_purge_list_position 42").await;
            until_metric(&edge, "larkwire_purge_list_failing 0").await;
        }
    }

    async fn check(&self, client: &Client, payment: &Payment, tokens: &Tokens, is_timely: bool) {
        let first_receipt = format!("first receipt of {}", payment.kind);
        let answer = retry(client, payment, &tokens.payer).await;
        let (expected, runs) = match payment.kind.as_str() {
            // Those records do not say which of the caller's headers they cover, so only a handle opens them.
            "third_party" if matches!(self.release.0, "0.1.0" | "0.2.0") => {
                (Answer { status: 403, verdict: Some("taken".into()), body: answer.body.clone() }, 0)
            }
            "paid" | "own_key" | "third_party" | "resolved" | "named" | "unnamed" | "settled"
            | "unsettled" => (Answer::replay(201, &first_receipt), 0),
            "declined" => (Answer::replay(402, &first_receipt), 0),
            "large" => (Answer::failure(410), 0),
            "imported" => (Answer::failure(410), 0),
            "void" if is_timely => {
                assert_eq!(answer, Answer::new_receipt(), "{payment:?}");
                (Answer::replay(201, "new receipt"), 1)
            }
            "doubt" | "void" => {
                assert_eq!(answer, Answer::failure(502), "{payment:?}");
                self.free(&payment.key).await;
                assert_eq!(retry(client, payment, &tokens.payer).await, Answer::new_receipt(), "{payment:?}");
                (Answer::replay(201, "new receipt"), 1)
            }
            "refused" | "freed" => {
                assert_eq!(answer, Answer::new_receipt(), "{payment:?}");
                (Answer::replay(201, "new receipt"), 1)
            }
            other => panic!("no rule for the kind {other}"),
        };
        if runs == 0 {
            assert_eq!(answer, expected, "{payment:?}");
        }
        assert_eq!(retry(client, payment, &tokens.payer).await, expected, "{payment:?}");

        // Another user of a per-user host may use the same key, but not the same handle.
        if payment.host == PER_USER && self.release.has_users() && payment.handle.is_some() {
            let answer = retry(client, payment, &tokens.other).await;
            assert!(matches!(answer.status, 403 | 410 | 412), "{payment:?}: {answer:?}");
        }
        let url = format!("{}/pay/{}", payment.host, payment.kind);
        assert_eq!(self.runs.lock().unwrap().get(&url).copied().unwrap_or(0), runs, "{payment:?}");
    }

    async fn free(&self, key: &str) {
        let doubts = self.ledger(&["list", "--json"]).await;
        let mut doubts = doubts.lines().map(|line| line.parse::<Value>().unwrap());
        let doubt = doubts.find(|doubt| doubt["key"] == key).expect("the doubt is listed");
        self.ledger(&["resolve", key, "--did-not-run", "--claim", doubt["claim"].as_str().unwrap()]).await;
    }

    async fn start_edge(&self, payments: &[Payment]) -> Process {
        let listener = TcpListener::bind(ANY_PORT).await.unwrap();
        let backend = listener.local_addr().unwrap();
        let runs = self.runs.clone();
        let table: Arc<[Payment]> = payments.into();
        let rows = table.clone();
        let pay = async move |request: axum::extract::Request| {
            let headers = request.headers();
            let host = headers["host"].to_str().unwrap();
            *runs.lock().unwrap().entry(format!("{host}{}", request.uri().path())).or_default() += 1;
            // A backend knows an earlier attempt at the same key only by this.
            let row =
                rows.iter().find(|row| row.host == host && headers["idempotency-key"] == row.key).unwrap();
            assert!(
                row.payment.as_ref().is_none_or(|payment| headers["larkwire-payment"] == payment),
                "{row:?}"
            );
            (StatusCode::CREATED, [("larkwire-result", headers["larkwire-attempt"].clone())], "new receipt")
        };
        let app = axum::Router::new()
            .route("/pay/{kind}", axum::routing::post(pay))
            .route("/settle", axum::routing::post(async move |headers: HeaderMap| settle(&table, &headers)));
        tokio::spawn(axum::serve(listener, app).into_future());

        let made =
            rcgen::generate_simple_self_signed(["localhost", SHARED, PER_USER, SETTLING].map(String::from))
                .unwrap();
        fs::write(self.stage.certificate(), made.cert.pem()).unwrap();
        fs::write(self.stage.key(), made.signing_key.serialize_pem()).unwrap();
        let mut settings = format!(
            "listen = '{ANY_PORT}'\nadmin = '{ANY_PORT}'\ncert = 'cert.pem'\nkey = 'key.pem'\nworkers = 1\n\
             ledger = {}\npool.main.backends = ['http://{backend}']\n\
             [[route]]\nhost = '{SHARED}'\nrefused_statuses = [401]\n\
             [[route]]\nhost = '{PER_USER}'\nrefused_statuses = [401]\n",
            json!(self.stores)
        );
        if self.release.has_users() {
            settings += &format!(
                "user = {{ jwks = {}, claim = 'sub', any_audience = true }}",
                json!(self.release.file("keys.json"))
            );
        }
        if self.release.settles() {
            settings = format!(
                "key_retention = '365d'\npurge_list = {}\n{settings}\n\
                 [[route]]\nhost = '{SETTLING}'\nsettle_path = '/settle'\n\
                 [[route]]\nhost = '{SETTLING}'\npath = '/pay/unnamed'\nsettle_path = '/settle'\n",
                json!(self.release.file("purges.txt"))
            );
        }
        let file = self.stage.file("edge.toml");
        fs::write(&file, settings).unwrap();
        self.stage.serve("edge", self.stage.command(["edge", "--config"]).arg(file)).await.unwrap()
    }

    /// Returns once a run has ended by itself.
    async fn kill_at_ever_later_moments(&self, words: &[&str]) {
        let mut patience = Duration::from_millis(2);
        loop {
            let mut run = self.command(words).spawn().unwrap();
            if let Ok(status) = tokio::time::timeout(patience, run.wait()).await {
                return assert!(status.unwrap().success());
            }
            run.kill().await.unwrap();
            patience = patience.mul_f64(1.2);
        }
    }

    fn command(&self, words: &[&str]) -> tokio::process::Command {
        let mut command = self.stage.command(["ledger"]);
        command.args(words).args(self.stores.iter().map(|store| format!("--ledger={store}")));
        command
    }

    async fn ledger(&self, words: &[&str]) -> String {
        let output = self.command(words).output().await.unwrap();
        assert!(output.status.success(), "{words:?}: {}", text(&output.stderr));
        text(&output.stdout).into()
    }
}

/// Answers from the rows that the backend wrote for the release. It knows no other attempt or payment.
fn settle(table: &[Payment], headers: &HeaderMap) -> axum::response::Response {
    let field = |name| headers[name].to_str().ok();
    let attempt = headers["larkwire-settle"].clone();
    let row = table.iter().find(|row| {
        row.attempt.as_deref() == field("larkwire-settle")
            && row.payment.as_deref() == field("larkwire-payment")
    });
    match row.map(|row| row.kind.as_str()) {
        Some("void") => (StatusCode::NO_CONTENT, [("larkwire-void", attempt)]).into_response(),
        Some(kind) => {
            (StatusCode::CREATED, [("larkwire-result", attempt)], format!("first receipt of {kind}"))
                .into_response()
        }
        None => StatusCode::SERVICE_UNAVAILABLE.into_response(),
    }
}

/// From the payment's handle, or else with its key alone.
async fn retry(client: &Client, payment: &Payment, token: &str) -> Answer {
    let request = Request::post(format!("https://{}/pay/{}", payment.host, payment.kind))
        .header("authorization", format!("Bearer {token}"))
        .header("idempotency-key", &payment.key)
        .body("10")
        .unwrap();
    let ended = match &payment.handle {
        Some(handle) => client.resume(handle, request).await,
        None => client.send(request).await,
    };
    match ended {
        Ok(response) => Answer {
            status: response.status().as_u16(),
            verdict: response.headers().get(VERDICT).map(|verdict| verdict.to_str().unwrap().into()),
            body: text(&response.into_body().collect().await.unwrap().to_bytes()).into(),
        },
        Err(error) => {
            Answer::failure(error.status().unwrap_or_else(|| panic!("{payment:?}: {error}")).into())
        }
    }
}

impl Answer {
    fn replay(status: u16, body: &str) -> Self {
        Self { status, verdict: Some("replayed".into()), body: body.into() }
    }

    fn new_receipt() -> Self {
        Self { verdict: None, ..Self::replay(201, "new receipt") }
    }

    fn failure(status: u16) -> Self {
        Self { status, verdict: None, body: String::new() }
    }
}
