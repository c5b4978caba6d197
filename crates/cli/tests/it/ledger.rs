use larkwire_ledger::{
    Attempt, Caller, Claim, Decision, Key, Ledger, Options, Payment, Reclaim, Response, Status,
};
use serde_json::Value;

use crate::postgres::Postgres;
use crate::{databases, stage, text};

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
    assert!(run(&["resolve", KEY, "--ran"]).await.unwrap_err().contains("--host"));
    run(&["resolve", KEY, "--did-not-run", "--claim", shown["claim"].as_str().unwrap()]).await.unwrap();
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

#[tokio::test]
async fn one_command_settles_many_doubts_from_the_backends_records() {
    let (_folder, stage) = stage();
    settle_many_doubts(&[stage.file("ledger.db").display().to_string()]).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn one_command_settles_the_doubts_of_many_shards() {
    let server = Postgres::start(&[]);
    settle_many_doubts(&databases(&server, ["a", "b", "c"]).await).await;
}

async fn settle_many_doubts(shards: &[String]) {
    let (_folder, stage) = stage();
    let run = async |args: &[&str]| {
        let mut command = stage.command(["ledger"]);
        let output =
            command.args(args).args(shards.iter().flat_map(|it| ["--ledger", it])).output().await.unwrap();
        (output.status.success(), [text(&output.stdout), text(&output.stderr)].concat())
    };
    let file = |name: &str, content: &[u8]| {
        std::fs::write(stage.file(name), content).unwrap();
        stage.file(name).display().to_string()
    };
    assert!(run(&["init"]).await.0);
    let options = Options { timeout: std::time::Duration::from_secs(60), ..Options::default() };
    let ledger = Ledger::open(&shards.join("\n"), options).await.unwrap();
    let key = |n: usize| format!("{KEY}-{n}");
    let status = async |n| ledger.status(&attempt("rides.example", &key(n))).await.unwrap();
    let doubt = async |host, n| {
        claim(&ledger, &attempt(host, &key(n))).await.abandon();
        ledger.flush().await.unwrap();
    };
    for n in 0..300 {
        doubt("rides.example", n).await;
    }
    doubt("food.example", 9).await;

    for (content, cause) in [
        (format!("key,status\n{},201\n{},paid\n", key(0), key(1)).into_bytes(), "line 3: `status`"),
        (format!("key,ran\n{},yes\n{},\n", key(0), key(1)).into_bytes(), "`ran`"),
        (format!("key\n{}\0\n", key(0)).into_bytes(), "line 2: its key"),
        (format!("key\n\x1b[32m{}\x1b[0m\n", key(0)).into_bytes(), "control character"),
        (format!("key\n{}\n", key(0).repeat(7)).into_bytes(), "over 255 bytes"),
        (format!("id,cents\n{},740\n", key(0)).into_bytes(), "names no column"),
        (format!("{{\"key\":\"{}\",\"ran\":1}}\n{{\"key\":", key(0)).into_bytes(), "EOF"),
        ("\u{feff}key\n".encode_utf16().flat_map(u16::to_le_bytes).collect(), "UTF-16"),
    ] {
        let (succeeded, output) = run(&["reconcile", &file("bad", &content)]).await;
        assert!(!succeeded && output.contains(cause), "{output}");
    }
    let csv = format!(
        "\u{feff}Idempotency-Key;status;body;cents\r\n{};201;\"paid; \"\"in full\"\"\";740\r\n\"\"\"{}\"\"\";200;;5\r\n\r\n",
        key(0),
        key(1)
    );
    let csv = file("records.csv", csv.as_bytes());
    assert!(
        run(&["reconcile", &csv, "--host=rides.example", "--dry-run"])
            .await
            .1
            .contains("Would settle 2 of 300")
    );
    assert_eq!(status(0).await, Status::InDoubt);
    assert!(run(&["reconcile", &csv, "--host=rides.example"]).await.0);
    let paid = Response { status: 201, headers: vec![], body: "paid; \"in full\"".into() };
    assert_eq!(
        [status(0).await, status(1).await],
        [Status::Completed(paid), Status::Unstored { status: 200 }]
    );

    // Key 6 is in doubt anew after the export, and key 300 for the first time.
    let listed = run(&["list", "--json"]).await.1;
    let listed = Vec::from_iter(listed.lines().map(|line| line.parse::<Value>().unwrap()));
    let number = |doubt: &Value| doubt["key"].as_str().unwrap()[KEY.len() + 1..].parse::<usize>().unwrap();
    let row = |doubt: &Value| {
        format!("{},{}\n", doubt["attempt"].as_str().unwrap(), (100..250).contains(&number(doubt)))
    };
    let records =
        file("all.csv", format!("attempt,ran\n{}", String::from_iter(listed.iter().map(row))).as_bytes());
    let sixth = listed.iter().find(|doubt| number(doubt) == 6).unwrap()["claim"].as_str().unwrap();
    assert!(run(&["resolve", &key(6), "--did-not-run", "--claim", sixth]).await.0);
    doubt("rides.example", 6).await;
    doubt("rides.example", 300).await;
    let (succeeded, output) = run(&["reconcile", &records]).await;
    assert!(succeeded && output.contains("Settled 298 of 300"), "{output}");
    let expected = [Status::Absent, Status::Unstored { status: 200 }, Status::InDoubt, Status::InDoubt];
    assert_eq!([status(99).await, status(100).await, status(6).await, status(300).await], expected);
    assert_eq!(run(&["list", "--json"]).await.1.lines().count(), 2);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn while_a_shard_is_down_the_commands_use_the_others_and_name_it() {
    let (_folder, stage) = stage();
    let servers = [Postgres::start(&[]), Postgres::start(&[])];
    let location = servers.each_ref().map(Postgres::url).join(" ");
    let run = async |words: &str| {
        let output =
            stage.command(["ledger", "--ledger", &location]).args(words.split(' ')).output().await.unwrap();
        assert!(words == "init" || text(&output.stderr).contains("Shard 0 is out of reach"), "{output:?}");
        (output.status.success(), text(&output.stdout).to_owned())
    };
    assert!(run("init").await.0);
    let options = Options { timeout: std::time::Duration::from_secs(60), ..Options::default() };
    let ledger = Ledger::open(&location, options).await.unwrap();
    for n in 0..24 {
        claim(&ledger, &attempt("rides.example", &format!("{KEY}-{n}"))).await.abandon();
    }
    ledger.flush().await.unwrap();
    servers[0].crash();

    let (is_whole, listed) = run("list --json").await;
    assert!(!is_whole && (1..24).contains(&listed.lines().count()), "{listed}");
    let first: Value = listed.lines().next().unwrap().parse().unwrap();
    let key = first["key"].as_str().unwrap();
    assert!(run(&format!("show {key}")).await.0 && run(&format!("resolve {key} --ran")).await.0);
    assert_eq!(ledger.status(&attempt("rides.example", key)).await, Ok(Status::Unstored { status: 200 }));
}

fn attempt(host: &str, key: &str) -> Attempt {
    let key = Key::new(host, None, key.as_bytes()).unwrap();
    Attempt {
        key,
        caller: Caller::new([], Some(b"the-retry-secret")),
        stamp: None,
        reading: Vec::new(),
        key_may_be_older: false,
    }
}

async fn claim(ledger: &Ledger, attempt: &Attempt) -> Claim {
    match ledger.claim(attempt, &Payment::new("POST", "/charges", b""), Reclaim::Never).await.unwrap() {
        Decision::Claimed(claim) => claim,
        Decision::Refused(status) => panic!("{status:?}"),
    }
}

#[tokio::test]
async fn a_start_that_fails_leaves_a_clean_stop_clean() {
    let (_folder, stage) = crate::stage();
    let taken = std::net::TcpListener::bind(crate::ANY_PORT).unwrap();
    let (address, file) = (taken.local_addr().unwrap(), stage.file("ledger.db"));
    let mut edge = stage.edge(&address.to_string(), address, &file);
    let output = edge.output().await.unwrap();
    assert!(crate::text(&output.stderr).contains("cannot listen"), "{output:?}");
    let notes =
        rusqlite::Connection::open(file)
            .unwrap()
            .query_row("SELECT count(*) FROM in_use", [], |row| row.get(0));
    assert_eq!(notes, Ok(0));
}
