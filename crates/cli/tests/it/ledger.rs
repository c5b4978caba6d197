use larkwire_ledger::{
    Attempt, Caller, Claim, Decision, Key, Ledger, Options, Payment, Reclaim, Response, Status,
};
use serde_json::Value;

use crate::{stage, text};

const KEY: &str = "0b9f6c1e-5d0a-4a57-9f0e-3c1d2b7a8e44";

#[tokio::test]
async fn an_operator_finds_and_settles_payments_in_doubt() {
    let (_folder, stage) = stage();
    let path = stage.file("ledger.db").display().to_string();
    let run = async |args: &[&str]| {
        let output = stage.command(["ledger"]).args(args).args(["--ledger", &path]).output().await.unwrap();
        let [out, error] = [&output.stdout, &output.stderr].map(|bytes| text(bytes).to_owned());
        if output.status.success() { Ok(out) } else { Err(error) }
    };
    assert!(run(&["list"]).await.unwrap_err().contains(&path));

    let options = Options { timeout: std::time::Duration::from_secs(60), ..Options::default() };
    let ledger = Ledger::open(&path, options).await.unwrap();
    let (rides, food) = (attempt("rides.example", KEY), attempt("food.example", KEY));
    for attempt in [&rides, &food, &attempt("rides.example", "\x1b[2J-clears-the-screen")] {
        claim(&ledger, attempt).await.abandon();
    }
    ledger.flush().await.unwrap();

    let listed = run(&["list"]).await.unwrap();
    assert!(listed.contains("POST /charges on food.example") && !listed.contains('\x1b'), "{listed}");
    let shown: Value =
        run(&["show", KEY, "--host", "food.example", "--json"]).await.unwrap().parse().unwrap();
    assert_eq!((&shown["state"], &shown["pid"]), (&"abandoned".into(), &std::process::id().into()));

    assert!(run(&["resolve", KEY]).await.unwrap_err().contains("--did-not-run"));
    assert!(run(&["resolve", KEY, "--did-not-run"]).await.unwrap_err().contains("--host"));
    run(&["resolve", KEY, "--did-not-run", "--host", "food.example"]).await.unwrap();
    assert_eq!(ledger.status(&food).await, Ok(Status::Absent));

    let body = stage.file("receipt").display().to_string();
    std::fs::write(&body, b"paid\xff\r\n").unwrap();
    run(&["resolve", KEY, "--ran", "--status", "201", "--body", &body, "-H", "X-Receipt: 7"]).await.unwrap();
    let headers = vec![("x-receipt".into(), "7".into())];
    let receipt = Response { status: 201, headers, body: b"paid\xff\r\n"[..].into() };
    assert_eq!(ledger.status(&rides).await, Ok(Status::Completed(receipt)));
    assert!(run(&["resolve", KEY, "--did-not-run"]).await.unwrap_err().contains("already settled"));
    assert_eq!(run(&["list", "--json"]).await.unwrap().lines().count(), 1);

    let before = run(&["identity"]).await.unwrap();
    assert_ne!(run(&["identity", "--change"]).await.unwrap(), before);
}

fn attempt(host: &str, key: &str) -> Attempt {
    let key = Key::new(host, None, key.as_bytes()).unwrap();
    Attempt { key, caller: Caller::new([], Some(b"the-retry-secret")), stamp: None }
}

async fn claim(ledger: &Ledger, attempt: &Attempt) -> Claim {
    match ledger.claim(attempt, &Payment::new("POST", "/charges", b""), Reclaim::Never).await.unwrap() {
        Decision::Claimed(claim) => claim,
        Decision::Refused(status) => panic!("{status:?}"),
    }
}
