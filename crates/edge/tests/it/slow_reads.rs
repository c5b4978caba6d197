//! Reads that a backend is slow to answer, and that are in no queue there.

use futures_util::future::join_all;
use larkwire::payment::Verdict::Unavailable;
use tokio::task::JoinHandle;

use crate::support::{Answer, Exchange, Mock, Site, connect, get, payment, request, soon};

/// Well above the 1,024 places of a backend's queue.
const READS: usize = 2500;

/// Has the backend take so many reads of this `priority`, and answer none.
async fn hold(site: &Site, backend: &mut Mock, priority: &str) -> Vec<(JoinHandle<Answer>, Exchange)> {
    let mut held = Vec::new();
    while held.len() < READS {
        let phone = connect(site.edge.local_addr(), site.folder.path()).await.unwrap();
        for _ in 0..50 {
            let phone = phone.clone();
            let read = request("GET", "/slow", &[("priority", priority)], ());
            let mut answer = tokio::spawn(async move { Answer::read(phone.send(read).await.unwrap()).await });
            tokio::select! {
                exchange = backend.next() => held.push((answer, exchange)),
                // A busy machine may delay the probe that makes room.
                refused = &mut answer => assert_eq!(refused.unwrap().gist(), (503, Some(Unavailable))),
            }
        }
    }
    held
}

async fn others_are_served_beside(priority: &str) {
    let (site, mut backend) = Site::with_mock("head_timeout = '1h'").await;
    let held = soon("a place for each", hold(&site, &mut backend, priority)).await;
    backend.always("quick");
    assert_eq!(site.ask(get("/other")).await.body, "quick");
    assert_eq!(site.ask(payment()).await.body, "quick");
    let (answers, exchanges): (Vec<_>, Vec<_>) = held.into_iter().unzip();
    join_all(exchanges.into_iter().map(|exchange| exchange.ok("late"))).await;
    assert!(join_all(answers).await.into_iter().all(|answer| answer.unwrap().body == "late"));
}

#[tokio::test]
async fn long_polls_use_up_no_places() {
    others_are_served_beside("u=3").await;
}

#[tokio::test]
async fn nor_do_the_tiles_of_a_slow_origin() {
    others_are_served_beside("u=5").await;
}

#[tokio::test]
async fn a_backend_that_answers_nothing_gets_no_more_than_its_queue() {
    let (site, mut backend) = Site::with_mock("head_timeout = '1h'").await;
    backend.set_healthy(false);
    let mut held = Vec::new();
    for _ in 0..READS / 50 {
        let phone = connect(site.edge.local_addr(), site.folder.path()).await.unwrap();
        for _ in 0..50 {
            let phone = phone.clone();
            let mut answer = tokio::spawn(async move { phone.send(get("/slow")).await.unwrap() });
            tokio::select! {
                exchange = backend.next() => held.push((answer, exchange)),
                refused = &mut answer => {
                    assert_eq!(refused.unwrap().headers()["larkwire-reason"], "backend_busy");
                    return assert_eq!(held.len(), 1024);
                }
            }
        }
    }
    panic!("{} reads were let through", held.len());
}
