//! Batches that are held up between an edge and PostgreSQL.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use larkwire_ledger::{Attempt, Key, Reclaim};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpSocket};
use tokio::time::sleep;

use crate::support::*;

const SYNC: &[u8] = b"S\0\0\0\x04";

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    /// The link goes silent just before the end of a batch with a claim.
    LostRequest,
    /// From the first batch with several reads on, nobody takes the answers.
    UnreadAnswer,
    /// It carries 500 kB a second to the server.
    Slow,
    /// It carries 125 kB a second.
    Crawling,
}

/// Returns the URL of a link to `server` with that fault, and whether it has gone silent.
async fn link(server: &Postgres, fault: Fault) -> (String, Arc<AtomicBool>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("postgres://postgres@{}/postgres", listener.local_addr().unwrap());
    let (address, silent) =
        (format!("{}:{PORT}", server.host).parse().unwrap(), Arc::new(AtomicBool::new(false)));
    let shared = silent.clone();
    tokio::spawn(async move {
        while let Ok((edge, _)) = listener.accept().await {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_recv_buffer_size(1 << 16).unwrap();
            let (from_server, to_server) = socket.connect(address).await.unwrap().into_split();
            let (from_edge, to_edge) = edge.into_split();
            tokio::spawn(pump(from_edge, to_server, Some(fault), shared.clone()));
            tokio::spawn(pump(from_server, to_edge, None, shared.clone()));
        }
    });
    (url, silent)
}

async fn pump(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    fault: Option<Fault>,
    silent: Arc<AtomicBool>,
) {
    let mut buffer = vec![0; 1 << 16];
    while let Ok(read @ 1..) = from.read(&mut buffer).await {
        // The rest of a batch that came in several pieces still has to arrive, or nothing would answer it.
        if silent.load(Relaxed) && fault != Some(Fault::UnreadAnswer) {
            break;
        }
        let mut data = &buffer[..read];
        let count = |kind: &[u8]| data.windows(kind.len()).filter(|text| *text == kind).count();
        match fault {
            Some(Fault::LostRequest) if count(b"\0\0\0\x05claim") > 0 => {
                let find = |text: &[u8], from| (from..read).find(|&at| data[at..].starts_with(text)).unwrap();
                data = &data[..find(SYNC, find(b"\0\0\0\x05claim", 0))];
                silent.store(true, Relaxed);
            }
            Some(Fault::UnreadAnswer) if count(b"\0\0\0\x04read") > 100 => silent.store(true, Relaxed),
            Some(Fault::Slow) => sleep(Duration::from_micros(2 * read as u64)).await,
            Some(Fault::Crawling) => sleep(Duration::from_micros(8 * read as u64)).await,
            _ => {}
        }
        if to.write_all(data).await.is_err() {
            return;
        }
    }
    if silent.load(Relaxed) {
        std::future::pending().await
    }
}

const STRANDED: &str = "SELECT FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND wait_event = $1";

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn the_key_of_an_edge_that_is_lost_in_the_middle_of_a_batch_is_freed() {
    let server = Postgres::start(&[]);
    let (url, _) = link(&server, Fault::LostRequest).await;
    let (lost, admin) = (open(&url).await, server.admin().await);
    tokio::spawn(async move { lost.claim(&attempt("a"), &payment(), Reclaim::Never).await.map(drop) });
    until("its batch is stranded", async || {
        !admin.query(STRANDED, &[&"ClientRead"]).await.unwrap().is_empty()
    })
    .await;
    pay(&open(&server.url()).await, &attempt("a")).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_batch_whose_answer_nobody_takes_is_ended() {
    let server = Postgres::start(&[]);
    let (url, silent) = link(&server, Fault::UnreadAnswer).await;
    let (healthy, paused, admin) = (open(&server.url()).await, open(&url).await, server.admin().await);
    let large = attempt("large");
    claim(&healthy, &large).await.complete(&receipt(&"x".repeat(60_000))).await.unwrap();
    tokio::spawn(async move {
        while !silent.load(Relaxed) {
            join_all((0..500).map(|_| paused.status(&large))).await;
        }
    });
    let is_stranded = async || !admin.query(STRANDED, &[&"ClientWrite"]).await.unwrap().is_empty();
    until("its batch is stranded", is_stranded).await;
    until("it is ended", async || !is_stranded().await).await;
    assert!(!server.log().contains("timed out"), "only TCP's limit ended it, which a Unix socket lacks");
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_burst_that_a_slow_link_cannot_carry_in_one_batch_is_stored_in_several() {
    let server = Postgres::start(&[]);
    let edge = open(&link(&server, Fault::Slow).await.0).await;
    let claims = join_all((0..70).map(async |key| claim(&edge, &attempt(&key.to_string())).await)).await;
    let response = receipt(&"x".repeat(60_000));
    for stored in join_all(claims.into_iter().map(|claim| claim.complete(&response))).await {
        stored.unwrap();
    }
    pay(&edge, &attempt("small")).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_spread_ends_over_a_link_that_cannot_carry_a_full_batch_in_time() {
    let stores = [Store::postgres(), Store::postgres()];
    let Store::Postgres(new) = &stores[1] else { unreachable!() };
    larkwire_ledger::init(&stores[0].location(), &[("pay.example".into(), "sub".into())]).await.unwrap();
    let edge = open(&stores[0].location()).await;
    let response = receipt(&"x".repeat(60_000));
    // All users' rows of one text are in one slot, and this one's moves.
    for user in 0..18 {
        let key = Key::new("pay.example", Some(&[user]), b"2").unwrap().named_by("sub");
        claim(&edge, &Attempt { key, ..attempt("") }).await.complete(&response).await.unwrap();
    }
    join_shards(&listed(&stores)).await;
    spread_shards(&format!("{}\n{}", stores[0].location(), link(new, Fault::Crawling).await.0)).await;
    assert_eq!(stores[1].results().await, 18);
}
