//! What many edges do to a server, and to each other.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::future::{join, join_all};
use larkwire_ledger::Ledger;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::support::*;

/// A slow machine only widens the gaps, so both bounds follow from the time that has passed.
#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn an_edge_among_400_asks_a_standby_one_cheap_question_at_most_once_a_second() {
    const LOOKS: usize = 6;
    let server = Postgres::start(&["max_connections=450", "log_statement=all", "log_line_prefix=%a:"]);
    larkwire_ledger::init(&server.url(), &[]).await.unwrap();
    server.reload("default_transaction_read_only = on").await;
    let mut others = Vec::new();
    for _ in 0..400 {
        others.push(connect(&server.url()).await);
    }

    let start = Instant::now();
    let edge = Ledger::open(&format!("{}?application_name=edge", server.url()), options()).await.unwrap();
    until("it has looked", async || server.log().matches("edge:LOG").count() >= LOOKS).await;
    // Its second look counts the sessions, and its third is the first to plan a pause by them.
    assert!(start.elapsed() >= Duration::from_secs(LOOKS as u64 - 3), "it took {:?}", start.elapsed());
    let surveys = server.log().split_once("edge:LOG").unwrap().1.matches("pg_is_in_recovery").count();
    let timeouts = start.elapsed().as_secs() / 5;
    assert!(surveys as u64 <= 1 + timeouts, "it asked for all the facts {surveys} times");

    drop(others);
    server.reload("default_transaction_read_only = off").await;
    until("it is back", async || edge.flush().await.is_ok()).await;
}

/// After a cut, the sockets that edges have closed still deliver what was written to them.
#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn overtaken_batches_cost_no_other_edge_its_link_to_the_gatherer() {
    let server = Postgres::start(&["log_connections=on"]);
    let _gatherer = Gathering::start(&server.url()).await;
    let admin = server.admin().await;
    let logins = |role: &str| server.log().matches(&format!("authorized: user={role} ")).count();
    let open_as = async |kind: &str| {
        let mut edges = Vec::new();
        for role in (0..6).map(|n| format!("{kind}{n}")) {
            admin.batch_execute(&format!("CREATE ROLE {role} LOGIN SUPERUSER")).await.unwrap();
            let ledger = open(&gathered(&server.url().replace("postgres@", &format!("{role}@")))).await;
            edges.push((ledger, logins(&role), role));
        }
        edges
    };
    let overtaken = open_as("overtaken").await;
    let runs = admin.query("SELECT id FROM larkwire.runs", &[]).await.unwrap();
    let bystanders = open_as("bystander").await;

    let done = AtomicBool::new(false);
    let payments = join_all(bystanders.iter().map(async |(ledger, _, role)| {
        for n in (0..).take_while(|_| !done.load(Relaxed)) {
            pay(ledger, &attempt(&format!("{role}.{n}"))).await;
        }
        ledger.flush().await.unwrap();
    }));
    let batches = join_all(overtaken.iter().map(async |(ledger, ..)| while ledger.flush().await.is_ok() {}));
    let overtake = async {
        let advance = "UPDATE larkwire.runs SET sequence = sequence + 1000000 WHERE id = $1";
        for (earlier, run) in runs.iter().enumerate() {
            admin.execute(advance, &[&run.get::<_, i64>(0)]).await.unwrap();
            pay(&bystanders[0].0, &attempt(&format!("after {earlier}"))).await;
        }
        let have_left = async || overtaken.iter().all(|(_, before, role)| logins(role) > *before);
        until("the overtaken edges have lost their links", have_left).await;
        done.store(true, Relaxed);
    };
    tokio::select! {
        _ = batches => panic!("the overtaken edges gave up first"),
        _ = join(payments, overtake) => {}
    }
    for (_, before, role) in &bystanders {
        assert_eq!(logins(role), *before, "{role} had to log in again");
    }
}

/// A login costs a server the same whether or not its edge still waits for it. Only ten fit in an edge's 5 s here.
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
#[tokio::test]
async fn a_server_that_is_slow_at_logins_lets_a_whole_fleet_in() {
    const EDGES: usize = 30;
    let server = Postgres::start(&[]);
    larkwire_ledger::init(&server.url(), &[]).await.unwrap();
    let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("postgres://postgres@{}/postgres", door.local_addr().unwrap());
    let admit = async {
        for _ in 0..EDGES * 3 / 2 {
            let (mut near, _) = door.accept().await.unwrap();
            let mut far = TcpStream::connect((server.host.as_str(), PORT)).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut near, &mut far).await });
            sleep(Duration::from_millis(500)).await;
        }
    };
    let log_in = async |_| Ledger::open(&url, options()).await.unwrap().flush().await.unwrap();
    tokio::select! {
        _ = join_all((0..EDGES).map(log_in)) => {}
        () = admit => panic!("the server's time goes on logins that their edges have given up"),
    }
}
