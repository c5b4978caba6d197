//! Requests that wait for a connection's memory, behind a slow link.

use std::future::pending;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::stream::repeat_with;
use http::{Request, Response};
use larkwire::Body;
use larkwire_lab::link::{LinkSpec, RateChange, Rates};
use tokio::time::Instant;

use crate::world::{World, pass, streamed};

const TILE_BYTES: usize = 8 * 1024;

#[tokio::test(start_paused = true)]
async fn a_long_backlog_is_served_at_the_links_rate_after_a_slow_spell() {
    let mut world = World::new(1, async |_, _| Response::new(vec![0; TILE_BYTES].into()));
    world.start_with(0, |builder| builder.connection_memory(1 << 20));
    let rural = LinkSpec { loss: 0.0, ..LinkSpec::rural() };
    world.link = LinkSpec {
        rates: Rates { down_kbit: 200, ..rural.rates },
        rate_changes: vec![RateChange { at: Duration::from_secs(3), rates: rural.rates }],
        ..rural
    };
    // A bare connection retries nothing, like a stock client.
    let phone = world.connected_phone().await;
    let (connection, began) = (phone.client.connection().unwrap(), Instant::now());
    let tiles = (0..340).map(async |number| {
        let request = Request::get(format!("https://api.test/{number}")).header("priority", "u=5");
        connection.send(request.body(Body::empty()).unwrap()).await?.into_body().bytes(TILE_BYTES).await
    });
    let failed = join_all(tiles).await.iter().filter(|tile| tile.is_err()).count();
    println!("{failed} tiles failed, and the rest took {:.1?}", began.elapsed());
    assert_eq!(failed, 0);
}

#[tokio::test(start_paused = true)]
async fn tiles_are_not_slowed_for_memory_that_long_polls_hold() {
    let mut world = World::new(1, async |_, request: Request<Body>| match &request.uri().path()[..2] {
        "/p" => pending().await,
        "/d" => Response::new(streamed(repeat_with(|| Ok(vec![0; 4096].into())))),
        _ => Response::new(vec![0; TILE_BYTES].into()),
    });
    world.start_with(0, |builder| builder.connection_memory(1 << 20));
    world.link = LinkSpec { loss: 0.0, ..LinkSpec::city() };
    let phone = world.connected_phone().await;
    let connection = phone.client.connection().unwrap();
    let fetch = |path: &str| {
        let request = Request::get(format!("https://api.test/{path}")).header("priority", "u=5, i");
        let response = connection.send(request.body(Body::empty()).unwrap());
        async { response.await?.into_body().bytes(usize::MAX).await }
    };
    for path in [["poll"; 60].as_slice(), &["download"; 8]].concat() {
        tokio::spawn(fetch(path));
    }
    pass(2000).await;
    let tiles = join_all((0..100).map(|_| fetch("tile"))).await;
    assert_eq!(tiles.iter().filter(|tile| tile.is_err()).count(), 0);
}
