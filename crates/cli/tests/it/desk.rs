//! Runs an operator's commands on a ledger with doubts.

use std::ffi::OsStr;
use std::time::Duration;

use larkwire_lab::stage::Stage;
use larkwire_ledger::{
    Attempt, Caller, Claim, Decision, Key, Ledger, Options, Payment, Reclaim, Response, Status,
};
use serde_json::Value;
use tempfile::TempDir;

use crate::stage;

pub(crate) const HOST: &str = "rides.example";
/// It keeps keys for each user.
pub(crate) const USERS_HOST: &str = "wallet.example";
pub(crate) const A: &str = "0b9f6c1e-5d0a-4a57-9f0e-3c1d2b7a8e44";
pub(crate) const B: &str = "7c2e91d4-66b1-4f0c-8a3d-5e9b0f1a2c77";
/// It has been paid.
pub(crate) const C: &str = "e41a07b3-2f9c-4d68-b150-98c6d3e2f0ab";
pub(crate) const RAN: Status = Status::Unstored { status: 201 };
pub(crate) const AT_HOST: &str = "--host rides.example";

/// An operator's folder, with a ledger that `LARKWIRE_LEDGER` names.
pub(crate) struct Desk {
    pub(crate) ledger: Ledger,
    pub(crate) stage: Stage,
    _folder: TempDir,
}

impl Desk {
    pub(crate) async fn with_doubts(keys: &[&str]) -> Self {
        let (_folder, stage) = stage();
        let file = stage.file("ledger.db").display().to_string();
        larkwire_ledger::init(&file, &[(USERS_HOST.into(), "sub".into())]).await.unwrap();
        // An earlier edge has set the retention, and this one lets an operator shorten it.
        Ledger::open(&file, Options::default()).await.unwrap().close().await.unwrap();
        let options = Options {
            timeout: Duration::from_secs(60),
            retention: Duration::from_secs(1),
            ..Options::default()
        };
        let ledger = Ledger::open(&file, options).await.unwrap();
        let desk = Self { ledger, stage, _folder };
        desk.pay(&attempt(HOST, C)).await;
        for key in keys {
            desk.doubt(&attempt(HOST, key)).await;
        }
        desk
    }

    pub(crate) async fn claim(&self, attempt: &Attempt) -> Claim {
        match self
            .ledger
            .claim(attempt, &Payment::new("POST", "/charges", b""), Reclaim::Never)
            .await
            .unwrap()
        {
            Decision::Claimed(claim) => claim,
            Decision::Refused(status) => panic!("{status:?}"),
        }
    }

    pub(crate) async fn pay(&self, attempt: &Attempt) {
        self.claim(attempt).await.complete_unstored(201).await.unwrap();
    }

    pub(crate) async fn doubt(&self, attempt: &Attempt) {
        self.claim(attempt).await.abandon();
        self.ledger.flush().await.unwrap();
    }

    pub(crate) async fn status(&self, key: impl AsRef<[u8]>) -> Status {
        self.ledger.status(&attempt(HOST, key)).await.unwrap()
    }

    pub(crate) async fn statuses(&self, [first, second]: [&str; 2]) -> [Status; 2] {
        [self.status(first).await, self.status(second).await]
    }

    pub(crate) fn write(&self, name: &str, content: impl AsRef<[u8]>) {
        std::fs::write(self.stage.file(name), content).unwrap();
    }

    pub(crate) async fn list(&self, flags: &str) -> String {
        self.run(&format!("list --json {flags}")).await.unwrap()
    }

    /// A field of the only doubt with that key.
    pub(crate) async fn shown(&self, key: &str, field: &str) -> String {
        let list = self.list("").await;
        let mut doubts = list.lines().map(|line| line.parse::<Value>().unwrap());
        doubts.find(|doubt| doubt["key"] == key).unwrap()[field].as_str().unwrap().into()
    }

    pub(crate) async fn reconcile(&self, export: &str, flags: &str) -> Result<String, String> {
        self.write("records", export);
        self.run(&format!("reconcile records {flags}")).await
    }

    pub(crate) async fn refuses(&self, export: &str, flags: &str, cause: &str) {
        let output = self.reconcile(export, flags).await.expect_err(export);
        assert!(output.contains(cause), "{export}\n{output}");
    }

    /// Standard output, or all output if the command fails.
    pub(crate) async fn run(&self, words: &str) -> Result<String, String> {
        self.run_with(words.split_whitespace()).await
    }

    pub(crate) async fn run_with(
        &self,
        args: impl IntoIterator<Item: AsRef<OsStr>>,
    ) -> Result<String, String> {
        let (printed, said) = self.output(args).await;
        printed.map_err(|printed| printed + &said)
    }

    pub(crate) async fn output(
        &self,
        args: impl IntoIterator<Item: AsRef<OsStr>>,
    ) -> (Result<String, String>, String) {
        let output = self.at_desk(self.stage.command(["ledger"]).args(args)).await;
        let [printed, said] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        (if output.status.success() { Ok(printed) } else { Err(printed) }, said)
    }

    pub(crate) async fn shell(&self, line: &str) {
        let script = line.replacen("larkwire", "\"$0\"", 1);
        let mut shell = tokio::process::Command::new("sh");
        let output = self.at_desk(shell.args(["-c", &script, env!("CARGO_BIN_EXE_larkwire")])).await;
        assert!(output.status.success(), "{line}: {output:?}");
    }

    async fn at_desk(&self, command: &mut tokio::process::Command) -> std::process::Output {
        command.current_dir(self.stage.file("")).env("LARKWIRE_LEDGER", "ledger.db").output().await.unwrap()
    }
}

pub(crate) fn attempt(host: &str, key: impl AsRef<[u8]>) -> Attempt {
    let key = Key::new(host, None, key.as_ref()).unwrap();
    Attempt {
        key,
        caller: Caller::new([], Some(b"the-retry-secret")),
        stamp: None,
        reading: Vec::new(),
        key_may_be_older: false,
    }
}

pub(crate) fn of_user(user: &str, key: &str) -> Attempt {
    let key = Key::new(USERS_HOST, Some(user.as_bytes()), key.as_bytes()).unwrap().named_by("sub");
    Attempt { key, ..attempt(HOST, C) }
}

pub(crate) fn receipt(body: &'static str, is_json: bool) -> Status {
    let headers = is_json.then(|| ("content-type".into(), "application/json".into())).into_iter().collect();
    Status::Completed(Response { status: 201, headers, body: body.into() })
}
