//! Edges share the work of asking about claims that have been left.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use larkwire_ledger::operator::Operator;
use larkwire_ledger::{Belief, Deployment, Freed, Growth, Ledger, Reclaim, Standing, Status};
use tokio::time::Instant;

use crate::support::{Store, attempt, granted, init, listed, open, payment, until};

on_new_stores!(every_left_claim_of_the_route_is_found_and_a_bar_holds_at_another_edge);

async fn leave(ledger: &Ledger, name: &str, route: &str) {
    let claim = ledger.claim(&attempt(name), &payment().settled_through(route), Reclaim::Never).await;
    granted(claim.unwrap()).abandon();
}

async fn every_left_claim_of_the_route_is_found_and_a_bar_holds_at_another_edge(store: fn() -> Store) {
    let stores = [store()];
    init(&listed(&stores)).await;
    let (first, second) = (open(&listed(&stores)).await, open(&listed(&stores)).await);
    let names = Vec::from_iter((0..700).map(|number| format!("left-{number}")));
    join_all(names.iter().map(|name| leave(&first, name, "/pay/"))).await;
    leave(&first, "of another route", "/tip/").await;
    let running = first.claim(&attempt("running"), &payment().settled_through("/pay/"), Reclaim::Never).await;
    let _running = granted(running.unwrap());
    first.bar_voids("/pay/").await;
    first.flush().await.unwrap();

    let routes = BTreeMap::from([("/pay/".to_owned(), String::new())]);
    let mut found = Vec::new();
    until("a turn", async || {
        found = second.sweep(0, &routes).await.unwrap();
        !found.is_empty()
    })
    .await;
    assert_eq!(found.len(), names.len());
    let deployment = Deployment::new("/pay/");
    assert!(matches!(found[0].weigh_void(deployment).await, Ok(Belief::Barred)));

    assert_eq!(Operator::open(&listed(&stores)).await.unwrap().allow_voids("/pay/").await, Ok(true));
    let Standing::Askable(inquiry) = second.inquiry(&attempt(&names[0]).key).await.unwrap() else { panic!() };
    for _ in ["freed", "found free"] {
        let Ok(Belief::Void(void)) = inquiry.weigh_void(deployment).await else { panic!() };
        assert_eq!(void.free().await, Ok(Freed::Unused));
    }
    assert_eq!(first.status(&attempt(&names[0])).await, Ok(Status::Absent));
}

#[tokio::test(start_paused = true)]
async fn a_new_shard_has_the_bars_before_its_first_claim() {
    let [first, second, replacement] = [(); 3].map(|()| Store::simulated());
    init(&listed([&first])).await;
    let edge = open(&listed([&first])).await;
    edge.bar_voids("/pay/").await;
    edge.close().await.unwrap();
    let both = listed([&first, &second]);
    Growth::open(&both).await.unwrap().join(None).await.unwrap();
    Growth::open_joined(&both).await.unwrap().spread().await.unwrap();

    let without_the_first = listed([&replacement, &second]);
    Growth::open(&without_the_first).await.unwrap().join([0]).await.unwrap();
    assert_eq!(Operator::open(&without_the_first).await.unwrap().barred_routes().await, Ok(1));
}

#[tokio::test(start_paused = true)]
async fn four_hundred_edges_ask_about_a_claim_as_often_as_one_would() {
    let stores = [Store::simulated()];
    init(&listed(&stores)).await;
    let location = listed(&stores);
    let edges = join_all((0..400).map(|_| open(&location))).await;
    leave(&edges[0], "stuck", "/").await;
    let routes = BTreeMap::from([("/".to_owned(), String::new())]);
    let end = Instant::now() + Duration::from_secs(20);
    let sweep = async |edge: &Ledger| {
        let mut questions = 0;
        while Instant::now() < end {
            questions += edge.sweep(0, &routes).await.unwrap().len();
        }
        questions
    };
    let questions = join_all(edges.iter().map(sweep)).await;
    assert!((9..=14).contains(&questions.iter().sum::<usize>()), "{questions:?}");
    assert!(
        questions.iter().filter(|&&count| count > 0).count() > 3,
        "an edge that is cut off would keep its turn"
    );
}
